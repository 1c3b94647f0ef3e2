//! Large uploads that go on from where a coordinator's copy of them ends.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use rand::RngCore;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tutti_client::api::ContentDigest;
use tutti_client::{Client, Rewind};

use crate::support::*;
use crate::upload::Upload;

pub const MIB: usize = 1 << 20;
const THREE: &str = "--coordinators 3 --log-level debug";

/// A cluster whose batches may end in this many MiB and a half.
pub async fn start_with_ballast(mib: usize, flags: &str) -> Cluster {
    let (dir, mut ballast) = (Folder::new(), vec![0; mib * MIB + MIB / 2]);
    rand::rng().fill_bytes(&mut ballast);
    std::fs::write(dir.path().join("ballast"), ballast).unwrap();
    Cluster::launch(env!("CARGO_BIN_EXE_tutti-poisoned"), dir, &format!("{TINY} --workers 2 {ALWAYS_ADMIT} {flags}"))
        .await
}

pub fn large_batch(cluster: &Cluster, seed: u64) -> Bytes {
    [&cluster.generate(seed)[..], &std::fs::read(cluster.dir().join("ballast")).unwrap()].concat().into()
}

/// Sends these bytes as batch `id`, and leaves the upload open.
pub async fn begin(cluster: &Cluster, coordinator: &str, id: u64, bytes: &[u8]) -> Upload {
    let headers = format!("authorization: Bearer {}\r\ntransfer-encoding: chunked", cluster.token());
    let mut upload = Upload::with_head(cluster, coordinator, &format!("PUT /v1/batches/{id}"), &headers).await;
    upload.send(bytes).await;
    upload
}

/// Makes a request say that it leaves this prefix out.
pub fn leaving_out(request: reqwest::RequestBuilder, prefix: &[u8]) -> reqwest::RequestBuilder {
    let request = request.header("upload-complete", "?1").header("upload-offset", prefix.len());
    request.header("tutti-prefix-digest", ContentDigest::of(prefix).to_string())
}

pub async fn offset(request: reqwest::RequestBuilder) -> Option<usize> {
    request.send().await.unwrap().headers().get("upload-offset")?.to_str().unwrap().parse().ok()
}

async fn all_hold(cluster: &Cluster, id: u64, bytes: usize) {
    for coordinator in cluster.names("coordinator") {
        let held = async || offset(cluster.request(&coordinator, "HEAD", &format!("/v1/uploads/{id}"))).await;
        eventually(&format!("{coordinator} holds the upload"), async || held().await == Some(bytes)).await;
    }
}

/// The status and `Upload-Complete` of the first answer that is not a 503.
async fn answer(request: impl Fn() -> reqwest::RequestBuilder) -> (u16, String) {
    let mut answer = Default::default();
    eventually("it is answered", async || {
        let Ok(response) = request().send().await else { return false };
        answer = (response.status().as_u16(), response.headers()["upload-complete"].to_str().unwrap().into());
        answer.0 != 503
    })
    .await;
    answer
}

#[tokio::test]
async fn an_upload_is_resumed_only_by_its_own_token_in_its_own_queue_and_with_its_own_bytes() {
    let cluster = start_with_ballast(3, THREE).await;
    let (batch, standby) = (large_batch(&cluster, 1), &cluster.standbys().await[0]);
    let other_token = crate::tokens::add_token(&cluster, "other", "submit").await;
    let as_other = |method, path| cluster.request_as(&other_token, standby, method, path);
    succeeds(&mut cluster.tutti("queue add second --keys-folder first --force"));
    let _open = begin(&cluster, &cluster.leader().await, 1, &batch[..3 * MIB + 1000]).await;
    all_hold(&cluster, 1, 3 * MIB).await;

    let own = |method, path| cluster.request(standby, method, path);
    let (prefix, rest) = (&batch[..3 * MIB], batch.slice(3 * MIB..));
    let strangers: [&dyn Fn(&'static str) -> reqwest::RequestBuilder; 4] = [
        &|method| as_other(method, "/v1/uploads/1"),
        &|method| own(method, "/v1/queues/second/uploads/1"),
        &|method| own(method, "/v1/uploads/2"),
        &|method| own(method, "/v1/uploads/1").header("idempotency-key", "another"),
    ];
    for stranger in strangers {
        assert_eq!(offset(stranger("GET")).await, Some(0));
        assert_eq!(answer(|| leaving_out(stranger("PATCH"), prefix).body(rest.clone())).await, (409, "?0".into()));
    }
    let is_unknown = async || own("GET", "/v1/queues/no-such/uploads/1").send().await.unwrap().status() == 404;
    eventually("a queue that does not exist gets 404", is_unknown).await;
    let resume = |prefix: &[u8], rest: &Bytes| leaving_out(own("PATCH", "/v1/uploads/1"), prefix).body(rest.clone());
    // The two batches differ only in their first MiB, so a splice of them would be a valid batch.
    assert_eq!(offset(resume(&large_batch(&cluster, 2)[..3 * MIB], &rest)).await, Some(0));
    assert_eq!(offset(resume(&batch[..3 * MIB + 1], &rest.slice(1..))).await, Some(3 * MIB));
    for (header, value) in [("upload-complete", "?0"), ("content-digest", &*ContentDigest::of(&rest).to_string())] {
        let request = || {
            let headers = [(header.parse().unwrap(), value.parse().unwrap())];
            resume(prefix, &rest).headers(reqwest::header::HeaderMap::from_iter(headers))
        };
        assert_eq!(answer(request).await.0, 400);
    }
    let wrong_digest = resume(prefix, &rest).header("repr-digest", ContentDigest::of(&rest).to_string());
    assert_eq!(wrong_digest.send().await.unwrap().status(), 503);
    let unknowing = own("PUT", "/v1/batches/1").header("upload-complete", "?0").body(batch.clone());
    assert_eq!(unknowing.send().await.unwrap().status(), 400);
    assert_eq!(cluster.client.status().await.unwrap().last_accepted, 0);

    // Any offset will do that is no more than is held, and a repeat is known by its whole body.
    let digest = ContentDigest::of(&batch).to_string();
    for offset in [3 * MIB - 7, 3 * MIB] {
        let request = || resume(&batch[..offset], &batch.slice(offset..)).header("repr-digest", &digest);
        assert_eq!(answer(request).await, (202, "?1".into()));
    }
    assert_eq!(answer(|| resume(prefix, &rest.slice(1..))).await, (409, "?1".into()));
    cluster.proof(1).await;
    assert_eq!(cluster.client.submit_as(1, batch, Rewind::No).await.unwrap().batch_id, 1);
}

/// A client of the cluster, and a count of all that it sends.
async fn counted_client(cluster: &Cluster) -> (Client, Arc<AtomicUsize>) {
    let (sent, mut urls) = (Arc::new(AtomicUsize::new(0)), Vec::new());
    for coordinator in cluster.names("coordinator") {
        let (listener, address) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.flag(&coordinator, "--api"));
        urls.push(format!("http://{}", listener.local_addr().unwrap()).parse().unwrap());
        let sent = sent.clone();
        tokio::spawn(async move {
            loop {
                tokio::spawn(relay(listener.accept().await.unwrap().0, address.clone(), sent.clone()));
            }
        });
    }
    (Client::new(urls, cluster.token(), None).unwrap().with_patience(PATIENCE), sent)
}

async fn relay(mut client: TcpStream, address: String, sent: Arc<AtomicUsize>) -> std::io::Result<()> {
    let mut server = TcpStream::connect(address).await?;
    let ((mut from_client, mut to_client), (mut from_server, mut to_server)) = (client.split(), server.split());
    let up = async {
        let mut buffer = vec![0; 1 << 16];
        while let count @ 1.. = from_client.read(&mut buffer).await? {
            sent.fetch_add(count, Relaxed);
            to_server.write_all(&buffer[..count]).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = up => ended,
        ended = tokio::io::copy(&mut from_server, &mut to_client) => ended.map(drop),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_sends_a_killed_or_frozen_leaders_successor_only_the_rest_which_alone_is_left_to_split() {
    let mut cluster = start_with_ballast(12, THREE).await;
    let (client, sent) = counted_client(&cluster).await;
    for (id, fault) in [(1, Signal::KILL), (2, Signal::STOP)] {
        let batch = large_batch(&cluster, id);
        let logs = |cluster: &Cluster| Vec::from_iter(cluster.names("coordinator").iter().map(|it| cluster.log(it)));
        let before = logs(&cluster);
        let new_lines_with = |cluster: &Cluster, words: &str| {
            logs(cluster).iter().zip(&before).filter(|(log, before)| log[before.len()..].contains(words)).count()
        };
        client.prefer_leader().await;
        let (mut writer, upload) = client.open_batch_as(id, Rewind::No);
        let upload = tokio::spawn(upload);
        writer.write(batch.slice(..12 * MIB + 1000));
        all_hold(&cluster, id, 12 * MIB).await;
        eventually("both standbys have split it", async || new_lines_with(&cluster, "split ahead chunks=12") >= 2)
            .await;

        let leader = cluster.leader().await;
        sent.store(0, Relaxed);
        signal(cluster.pid(&leader), fault);
        writer.write(batch.slice(12 * MIB + 1000..));
        writer.seal();
        assert_eq!(upload.await.unwrap().unwrap().batch_id, id);
        assert!(sent.load(Relaxed) < 6 * MIB, "{sent:?} bytes were sent");
        assert_ne!(new_lines_with(&cluster, "going on with a standby's split"), 0);
        cluster.proof(id).await;
        if fault == Signal::KILL {
            cluster.restart(&leader, &[]);
            cluster.answers(&leader);
        }
    }
}

/// The next leader's split is of the first body, which begins as the second does not.
#[tokio::test]
async fn a_standbys_split_serves_no_other_body_under_the_same_id() {
    let cluster = start_with_ballast(2, THREE).await;
    let (first, second, leader) = (large_batch(&cluster, 1), large_batch(&cluster, 2), cluster.leader().await);
    let standbys = cluster.standbys().await;
    let _open = begin(&cluster, &leader, 1, &first[..2 * MIB]).await;
    for standby in &standbys {
        eventually("it has split ahead", async || cluster.log(standby).contains("split ahead chunks=2")).await;
    }
    cluster.end(&leader, Signal::KILL).await;
    cluster.client.submit_as(1, second, Rewind::No).await.unwrap();
    cluster.proof(1).await;
    assert!(standbys.iter().all(|standby| !cluster.log(standby).contains("going on with a standby's split")));
}

#[tokio::test]
async fn an_abandoned_upload_is_soon_held_by_no_coordinator() {
    let cluster = start_with_ballast(2, THREE).await;
    let open = begin(&cluster, &cluster.leader().await, 1, &large_batch(&cluster, 1)[..2 * MIB]).await;
    all_hold(&cluster, 1, 2 * MIB).await;
    let standby = &cluster.standbys().await[0];
    eventually("it has split ahead", async || cluster.log(standby).contains("split ahead chunks=2")).await;
    drop(open);
    all_hold(&cluster, 1, 0).await;
    eventually("its executor has ended", async || cluster.children(standby).is_empty()).await;
}
