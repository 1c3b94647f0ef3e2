//! A bucket, on a real server and on one that gives rare answers.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::AmazonS3Builder;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ClientOptions, RetryConfig};
use tutti_store::{Bucket, Fault, Store};
use tutti_testing::Seaweed;

fn bucket(variables: &[(&str, &str)], prefix: &str) -> Bucket {
    #[allow(deprecated, reason = "ring is the only provider that is linked")]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
    // SeaweedFS lets rival creates through seconds apart.
    let options = ClientOptions::new().with_allow_http(true).with_timeout(Duration::from_secs(240));
    let builder = AmazonS3Builder::new().with_bucket_name("bucket").with_client_options(options);
    let builder =
        variables.iter().fold(builder, |it, (key, value)| it.with_config(key.to_lowercase().parse().unwrap(), *value));
    let client = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() }).build().unwrap();
    Bucket::new(Arc::new(client), prefix.into())
}

/// A bucket whose server gives these statuses in turn, and repeats the request in each answer.
fn answering(statuses: &'static [u16]) -> Bucket {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (status, mut stream) in statuses.iter().zip(listener.incoming().flatten()) {
            let head = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let request = Vec::from_iter(head).swap_remove(0);
            let headers = "Connection: close\r\nETag: 1\r\nLast-Modified: Sun, 10 Jan 2027 00:00:00 GMT";
            write!(stream, "HTTP/1.1 {status} X\r\n{headers}\r\nContent-Length: {}\r\n\r\n{request}", request.len())
                .unwrap();
        }
    });
    bucket(&[("AWS_ENDPOINT", &endpoint), ("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")], "")
}

#[tokio::test]
async fn a_real_server_passes_the_suite_under_a_prefix_that_begins_anothers() {
    let server = Seaweed::start();
    let neighbour = bucket(&server.variables(), "some/prefix-2");
    neighbour.put("chain/label", "theirs".into()).await.unwrap();
    tutti_testing::store::check(&bucket(&server.variables(), "some/prefix")).await;
    assert_eq!(neighbour.list("").await.unwrap(), ["chain/label"]);
}

#[tokio::test]
async fn a_conflict_of_writes_does_not_say_that_the_name_is_taken() {
    assert_eq!(answering(&[412]).create("name", Bytes::new()).await, Ok(false));
    assert_eq!(answering(&[409, 200]).create("name", Bytes::new()).await, Ok(false));
    assert!(matches!(answering(&[409, 404]).create("name", Bytes::new()).await, Err(Fault::Down(_))));
}

#[tokio::test]
async fn a_refusal_is_not_absence_and_names_no_object() {
    let name = "chain/bodies/1-1/0-5ec2e7";
    let (get, put) = (answering(&[403]).get(name).await, answering(&[500]).put(name, Bytes::new()).await);
    for (fault, status) in [(get.unwrap_err(), "403"), (put.unwrap_err(), "500")] {
        assert!(fault.to_string().contains(status) && !fault.to_string().contains("5ec2e7"), "{fault}");
    }
}

#[test]
fn a_mistyped_place_is_refused() {
    for place in ["", "~/archive", "s3:/bucket", "s3://", "ftp://user:password@127.0.0.1/archive"] {
        let error = tutti_store::open(place, |_| Err("no client is made")).err().unwrap().to_string();
        assert!(error.contains("s3://BUCKET/PREFIX") && !error.contains("password"), "{error}");
    }
}

#[tokio::test]
async fn an_object_is_damaged_only_if_its_body_always_breaks_off_at_the_same_byte() {
    let breaking_off_at = |ends: &'static [usize]| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (&end, mut stream) in ends.iter().cycle().zip(listener.incoming().flatten()) {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let headers = "Connection: close\r\nETag: 1\r\nLast-Modified: Sun, 10 Jan 2027 00:00:00 GMT";
                write!(stream, "HTTP/1.1 200 X\r\n{headers}\r\nContent-Length: 5\r\n\r\n{}", &"whole"[..end]).unwrap();
            }
        });
        bucket(&[("AWS_ENDPOINT", &endpoint), ("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")], "")
    };
    assert_eq!(breaking_off_at(&[0]).get("name").await, Err(Fault::Damaged));
    assert_eq!(breaking_off_at(&[0, 0, 0, 5]).get("name").await, Ok(Some("whole".into())));
    assert!(matches!(breaking_off_at(&[0, 2]).get("name").await, Err(Fault::Down(_))));
}

#[tokio::test(start_paused = true)]
async fn a_listing_is_timed_by_its_silences_and_not_by_its_length() {
    let pause = Duration::from_secs(1);
    let slow =
        ThrottledStore::new(InMemory::new(), ThrottleConfig { wait_list_per_entry: pause, ..Default::default() });
    let bucket = Bucket::new(Arc::new(slow), "".into());
    for number in 0..10 {
        bucket.put(&format!("packs/{number}"), Bytes::new()).await.unwrap();
    }
    assert_eq!(bucket.list_within("packs/", 2 * pause).await.unwrap().len(), 10);
    assert_eq!(bucket.list_within("packs/", pause / 2).await, Err(Fault::silent_for(pause / 2)));
}

#[tokio::test(start_paused = true)]
async fn a_look_up_of_some_names_reads_few_others() {
    let pause = Duration::from_secs(1);
    let slow =
        ThrottledStore::new(InMemory::new(), ThrottleConfig { wait_list_per_entry: pause, ..Default::default() });
    let bucket = Bucket::new(Arc::new(slow), "".into());
    let names = Vec::from_iter((0..10_000).map(|number| format!("packs/{number:05}.index")));
    for name in &names {
        bucket.put(name, Bytes::new()).await.unwrap();
    }
    let began = tokio::time::Instant::now();
    assert_eq!(bucket.has_each(&names[5_000..5_100], 2 * pause).await.unwrap(), [true; 100]);
    assert!(began.elapsed() < 110 * pause);
}
