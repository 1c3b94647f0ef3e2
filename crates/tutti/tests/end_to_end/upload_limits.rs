//! An upload may be slow, but only so many may be open, and only for so long.

use std::time::Duration;

use rustix::process::Signal;

use crate::support::*;
use crate::upload::{Upload, uploads_are_open};

const COORDINATOR: &str = "coordinator-0";
/// How many uploads that do not say their length a queue may have open.
const OPEN_MAX: u32 = 4;

#[tokio::test]
async fn a_stranger_holds_no_room_for_uploads() {
    let cluster = Cluster::start(TINY).await;
    let headers = format!("authorization: Bearer {}\r\ntransfer-encoding: chunked", "0".repeat(64));
    let (batch, mut strangers) = (cluster.generate(1), Vec::new());
    for _ in 0..2 * OPEN_MAX {
        let mut stranger = Upload::with_headers(&cluster, COORDINATOR, &headers).await;
        stranger.send(&batch).await;
        assert_eq!(stranger.answer().await.status, 401);
        strangers.push(stranger);
    }
    uploads_are_open(&cluster, 0).await;
    assert_eq!(Upload::begin(&cluster, COORDINATOR, &batch).await.seal().await.id(), 1);
}

#[tokio::test]
async fn when_too_many_uploads_are_open_the_silent_ones_give_way_and_a_slow_one_stays() {
    let cluster = Cluster::start(TINY).await;
    let batch = cluster.generate(1);
    let mut slow = Upload::begin(&cluster, COORDINATOR, &batch[..1]).await;
    let mut silent = Vec::new();
    for _ in 1..OPEN_MAX {
        silent.push(Upload::begin(&cluster, COORDINATOR, &batch[..1]).await);
    }
    uploads_are_open(&cluster, OPEN_MAX).await;
    let another = async || Upload::begin(&cluster, COORDINATOR, &batch).await.seal().await;
    another().await.assert_is(429, "too many uploads");
    // Uploads that say their length have room of their own.
    assert_eq!(cluster.submit(2).await, 1);

    let mut sent = 1;
    let trickle = async {
        loop {
            slow.send(&batch[sent..=sent]).await;
            sent += 1;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = trickle => {}
        () = eventually("another upload gets room", async || another().await.status == 202) => {}
    }
    silent[0].answer().await.assert_is(408, "another needed its room");
    slow.send(&batch[sent..]).await;
    cluster.proof(slow.seal().await.id()).await;
}

#[tokio::test]
async fn a_saved_batch_that_is_sent_again_gets_its_id_though_the_limit_is_now_lower() {
    let mut cluster = Cluster::start(TINY).await;
    assert_eq!(cluster.submit(1).await, 1);
    cluster.end(COORDINATOR, Signal::KILL).await;
    cluster.restart(COORDINATOR, &["--batch-max=0".into()]);
    assert_eq!(cluster.submit(1).await, 1);
    fails_saying(&mut cluster.tutti("submit batch --idempotency-key another"), "--batch-max");
}

#[tokio::test]
async fn an_upload_that_stays_open_for_too_long_is_refused_even_if_it_keeps_sending() {
    let cluster = Cluster::start(&format!("{TINY} --coordinator-flag=--upload-time-max=3")).await;
    let batch = cluster.generate(1);
    let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), batch.len());
    let mut silent = Upload::with_headers(&cluster, COORDINATOR, &headers).await;
    let mut slow = Upload::begin(&cluster, COORDINATOR, &batch[..1]).await;
    for byte in &batch[1..9] {
        tokio::time::sleep(Duration::from_millis(500)).await;
        slow.send(&[*byte]).await;
    }
    slow.answer().await.assert_is(408, "--upload-time-max");
    silent.answer().await.assert_is(408, "--upload-time-max");
    uploads_are_open(&cluster, 0).await;
    assert_eq!(cluster.prove(1).await.batch_id, 1);
}
