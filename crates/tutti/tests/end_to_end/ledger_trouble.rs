//! What a coordinator says when its archive, or most mirrors, are out of reach.

use std::time::Duration;

use rustix::process::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::support::*;

/// Far above the few seconds that it should take, and far below the wait that the client asks for.
const NOTICE_TIME_MAX: Duration = Duration::from_secs(30);

/// An address that leads to `member`. While `is_cut`, it passes nothing on and closes nothing.
async fn relay(member: String, is_cut: watch::Receiver<bool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let Ok(mut far) = TcpStream::connect(&member).await else { continue };
            let mut is_cut = is_cut.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_cut.wait_for(|&is_cut| is_cut) => {}
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
                }
                let _ = is_cut.wait_for(|&is_cut| !is_cut).await;
            });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_is_cut_off_ends_its_streams_and_waits_and_is_not_ready() {
    const CUT_OFF: &str = "coordinator-2";
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 --members 3 {ALWAYS_ADMIT}")).await;
    let is_cut = watch::Sender::new(false);
    let mut relays = Vec::new();
    for member in cluster.flag(CUT_OFF, "--ledger").split(',') {
        relays.push(relay(member.into(), is_cut.subscribe()).await);
    }
    cluster.end(CUT_OFF, Signal::TERM).await;
    cluster.restart(CUT_OFF, &[format!("--ledger={}", relays.join(","))]);
    cluster.answers(CUT_OFF);

    let batch = cluster.generate(1);
    cluster.pause_workers();
    cluster.client.submit(batch, "batch-1").await.unwrap();
    let wait = tokio::spawn(cluster.request(CUT_OFF, "GET", "/v1/batches/1?wait=200").send());
    let stream = cluster.request(CUT_OFF, "GET", "/v1/outcomes/stream").send().await.unwrap();
    assert_eq!(stream.status(), 200);
    let stream = tokio::spawn(stream.text());
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(!wait.is_finished() && !stream.is_finished(), "a ledger with no news is not a silent one");

    is_cut.send_replace(true);
    let _ = timeout(NOTICE_TIME_MAX, stream).await.expect("the stream ends");
    let answer = timeout(NOTICE_TIME_MAX, wait).await.expect("the wait ends").unwrap().unwrap();
    assert_eq!(answer.status(), 503);
    assert_eq!(cluster.status_code(CUT_OFF, "/readyz").await, Some(503));
    assert_eq!(cluster.status_code(CUT_OFF, "/healthz").await, Some(200));
    cluster.signal_workers(Signal::CONT);
    cluster.proof(1).await;
    eventually("it serves the published proof", async || {
        cluster.status_code(CUT_OFF, "/v1/batches/1").await == Some(200)
    })
    .await;
    assert_eq!(cluster.status_code("coordinator-0", "/readyz").await, Some(200));

    is_cut.send_replace(false);
    eventually("it is ready again", async || cluster.status_code(CUT_OFF, "/readyz").await == Some(200)).await;
}

#[tokio::test]
async fn a_coordinator_that_starts_without_its_ledger_says_why() {
    const LATE: &str = "coordinator-0";
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 --members 3")).await;
    let first_key = format!("/v1/key?digest={}", cluster.client.key_sets().await.unwrap().sets[0].key);
    for node in ["ledger-1", "ledger-2", LATE] {
        cluster.end(node, Signal::KILL).await;
    }
    cluster.restart(LATE, &[]);
    eventually("it answers", async || cluster.status_code(LATE, "/healthz").await == Some(200)).await;
    let text_of = async |cluster: &Cluster, path| {
        let answer = cluster.request(LATE, "GET", path).send().await.unwrap();
        assert_eq!(answer.status(), 503, "{path}");
        answer.text().await.unwrap()
    };
    eventually("it says why", async || text_of(&cluster, "/v1/status").await.contains("archive")).await;
    assert!(!text_of(&cluster, "/readyz").await.contains("archive"), "that route needs no token");
    text_of(&cluster, "/v1/key").await;
    for path in ["/", "/metrics", "/openapi.yaml", &first_key] {
        assert_eq!(cluster.status_code(LATE, path).await, Some(200), "{path}");
    }

    ["ledger-1", "ledger-2"].iter().for_each(|member| cluster.restart(member, &[]));
    cluster.answers(LATE);
    cluster.prove(1).await;
}

#[tokio::test]
async fn no_id_is_told_while_only_one_mirror_has_the_batch() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let (first, batch) = (cluster.prove(1).await, cluster.generate(2));
    let (leader, standbys) = (cluster.leader().await, cluster.standbys().await);
    let is_acknowledged = async |patience| {
        let upload = cluster.request(&leader, "PUT", "/v1/batches/2").timeout(patience).body(batch.clone());
        upload.send().await.is_ok_and(|answer| answer.status() == 202)
    };
    standbys.iter().for_each(|name| tutti_testing::pause(cluster.pid(name)));
    assert!(!is_acknowledged(Duration::from_secs(5)).await);
    assert_eq!(cluster.status_code(&leader, "/v1/batches/2").await, Some(503));
    let proof = cluster.request(&leader, "GET", "/v1/batches/1").send().await.unwrap().bytes().await.unwrap();
    assert_eq!(serde_json::from_slice::<tutti_client::Batch>(&proof).unwrap(), first);

    signal(cluster.pid(&standbys[0]), Signal::CONT);
    eventually("a repeat gets the id", async || is_acknowledged(PATIENCE).await).await;
    signal(cluster.pid(&standbys[1]), Signal::CONT);
    cluster.proof(2).await;
}
