//! Batches that name their ids keep their order whatever happens. Others keep it while they end at one coordinator, or chain.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::splitting::kill_executors;
use crate::stalls::Stalls;
use crate::support::*;
use crate::upload::{Upload, uploads_are_open};

fn flags() -> String {
    format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT} --coordinator-flag=--backlog-max=100")
}

async fn start() -> Cluster {
    Cluster::start(&flags()).await
}

/// The leader, and a standby.
async fn roles(cluster: &Cluster) -> (String, String) {
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    (leader, standby)
}

/// Sends a whole batch, and does not wait for its answer.
async fn send(cluster: &Cluster, coordinator: &str, batch: &[u8]) -> Upload {
    send_to(cluster, coordinator, "POST /v1/batches", batch).await
}

async fn send_to(cluster: &Cluster, coordinator: &str, route: &str, batch: &[u8]) -> Upload {
    let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), batch.len());
    let mut upload = Upload::with_head(cluster, coordinator, route, &headers).await;
    upload.write(batch).await;
    upload
}

/// Nothing shows from outside when a coordinator has read an upload. So they are sent well apart, and only a stall that
/// was measured excuses another order.
#[tokio::test]
async fn uploads_that_wait_at_one_coordinator_for_a_leader_keep_their_order() {
    /// A coordinator looks for a leader every 100 ms, so each upload would do that a little before the one before it.
    const GAP: Duration = Duration::from_millis(270);
    let cluster = start().await;
    let (batch, stalls) = (cluster.generate(1), Stalls::watch(cluster.dir()));
    eventually("the uploads get their ids in order", async || {
        let ((leader, standby), began) = (roles(&cluster).await, Instant::now());
        signal(cluster.pid(&leader), Signal::STOP);
        let (mut uploads, mut ids) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            uploads.push(send(&cluster, &standby, &batch).await);
            tokio::time::sleep(GAP).await;
        }
        for mut upload in uploads {
            ids.push(upload.id_if_saved().await);
        }
        signal(cluster.pid(&leader), Signal::CONT);
        let is_in_order = ids.is_sorted() && !ids.contains(&None);
        assert!(is_in_order || !stalls.around(began).is_zero(), "their ids are {ids:?}");
        is_in_order
    })
    .await;
}

/// The earlier upload's split hangs until the test ends it. A split begins only after the seal.
#[tokio::test]
async fn an_upload_that_is_quick_to_split_does_not_overtake_a_slow_one() {
    /// Ample for an upload that does not wait to be saved. One that does is in order, however long this is.
    const HEAD_START: Duration = Duration::from_secs(2);
    let cluster = Cluster::start_poisoned(&format!("{} --coordinator-flag=--check-time=1000", flags())).await;
    let (batch, script) = (cluster.generate(1), cluster.dir().join("split-script"));
    for is_standby in [false, true] {
        eventually("both uploads are saved", async || {
            let (leader, standby) = roles(&cluster).await;
            let coordinator = if is_standby { standby } else { leader };
            // Saved batches are split again until they are published.
            eventually("none waits", async || cluster.client.status().await.unwrap().queues[0].backlog == 0).await;
            std::fs::write(&script, [Poison::Deadlock as u8]).unwrap();
            let mut earlier = send(&cluster, &coordinator, &batch).await;
            let hangs = eventually("its split hangs", async || std::fs::read(&script).unwrap().is_empty());
            tokio::select! {
                () = hangs => {}
                _ = earlier.until_answered() => return false,
            }
            let mut later = send(&cluster, &coordinator, &batch).await;
            let _ = tokio::time::timeout(HEAD_START, later.until_answered()).await;
            for name in cluster.names("coordinator") {
                kill_executors(&cluster, &name).await;
            }
            let Some((earlier, later)) = earlier.id_if_saved().await.zip(later.id_if_saved().await) else {
                return false;
            };
            assert!(earlier < later, "the later upload has overtaken");
            true
        })
        .await;
    }
}

/// Otherwise small uploads would all end together once the ledger answers, and in any order. A coordinator says
/// "100 Continue" when it begins to read a body.
#[tokio::test]
async fn an_upload_is_read_while_its_key_is_looked_up() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 --members 3")).await;
    let (token, length) = (cluster.token(), cluster.generate(1).len());
    let signal_ledger = |how| cluster.names("ledger").iter().for_each(|name| cluster.signal_with_children(name, how));
    for framing in [format!("content-length: {length}"), "transfer-encoding: chunked".into()] {
        let headers =
            format!("authorization: Bearer {token}\r\nidempotency-key: k\r\nexpect: 100-continue\r\n{framing}");
        eventually("a body is read while the ledger is paused", async || {
            let (leader, _) = roles(&cluster).await;
            signal_ledger(Signal::STOP);
            let mut upload = Upload::with_headers(&cluster, &leader, &headers).await;
            let is_read = upload.until_answered().await.starts_with(b"HTTP/1.1 100");
            signal_ledger(Signal::CONT);
            is_read
        })
        .await;
    }
}

#[tokio::test]
async fn an_upload_that_ended_at_a_paused_coordinator_keeps_its_place() {
    let cluster = start().await;
    let batches = [cluster.generate(1), cluster.generate(2)];
    let (leader, standby) = roles(&cluster).await;
    pause(&cluster, &standby).await;
    let mut earlier = send_to(&cluster, &standby, "PUT /v1/batches/1", &batches[0]).await;

    // While the earlier batch is held up, the later one can only be refused.
    let refusal = send_to(&cluster, &leader, "PUT /v1/batches/2", &batches[1]).await.answer().await;
    assert_eq!((refusal.status, refusal.body["last_accepted"].as_u64()), (409, Some(0)), "{refusal:?}");

    let mut later = send_to(&cluster, &leader, "PUT /v1/batches/2", &batches[1]).await;
    uploads_are_open(&cluster, 1).await;
    signal(cluster.pid(&standby), Signal::CONT);
    assert_eq!([earlier.answer().await.id(), later.answer().await.id()], [1, 2]);
}

/// A cluster whose batches chain, with a proof of the first. The next two are returned.
async fn start_chain() -> (Cluster, [bytes::Bytes; 2]) {
    let flags = "--circuit payments --slices 2 --rows-log2 15 --workers 1 --coordinators 3";
    let cluster = Cluster::start(&format!("{flags} {ALWAYS_ADMIT}")).await;
    cluster.prove(0).await;
    let batches = [1, 2].map(|seed| cluster.generate(seed));
    (cluster, batches)
}

#[tokio::test]
async fn a_chained_post_does_not_overtake_one_that_ended_at_a_paused_coordinator() {
    let (cluster, batches) = start_chain().await;
    let (leader, standby) = roles(&cluster).await;
    pause(&cluster, &standby).await;
    let mut earlier = send(&cluster, &standby, &batches[0]).await;
    send(&cluster, &leader, &batches[1]).await.answer().await.assert_is(429, "may be on its way");

    signal(cluster.pid(&standby), Signal::CONT);
    assert_eq!(earlier.answer().await.id(), 2);
    assert_eq!(send(&cluster, &leader, &batches[1]).await.answer().await.id(), 3);
    cluster.proof(2).await;
    cluster.proof(3).await;
}

#[tokio::test]
async fn a_chained_post_does_not_overtake_one_that_is_slow_to_reach_the_leader() {
    let (cluster, batches) = start_chain().await;
    let (leader, standby) = roles(&cluster).await;
    let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), batches[0].len());
    let mut earlier = Upload::with_headers(&cluster, &standby, &headers).await;
    let (most, rest) = batches[0].split_at(batches[0].len() - 1);
    earlier.write(most).await;
    uploads_are_open(&cluster, 1).await;
    send(&cluster, &leader, &batches[1]).await.answer().await.assert_is(429, "may be on its way");

    let (later, ()) = tokio::join!(cluster.client.submit(batches[1].clone(), "later"), earlier.write(rest));
    assert_eq!([earlier.answer().await.id(), later.unwrap().batch_id], [2, 3]);
    cluster.proof(3).await;
}

/// Repeats a `POST` as a client must, and gives its final answer.
async fn final_answer(cluster: &Cluster, coordinator: &str, batch: &[u8]) -> crate::upload::Answer {
    let mut last = None;
    eventually("the answer is final", async || {
        last = Some(send(cluster, coordinator, batch).await.answer().await);
        last.as_ref().is_some_and(|answer| ![429, 503].contains(&answer.status))
    })
    .await;
    last.unwrap()
}

/// A sender that is one batch ahead must get as far as reading why the batch before has failed.
#[tokio::test]
async fn the_child_of_a_failed_batch_is_refused_for_good_while_a_coordinator_is_silent_and_can_follow_its_parent() {
    let (cluster, batches) = start_chain().await;
    let (leader, standby) = roles(&cluster).await;
    cluster.hold(batches.clone()).await;
    cluster.client.cancel(2).await.unwrap();
    cluster.failure(3).await;
    pause(&cluster, &standby).await;
    let _filling = Upload::begin(&cluster, &leader, &batches[0]).await;
    final_answer(&cluster, &leader, &batches[1]).await.assert_is(409, "where batch 1 ends");
    for (id, batch) in (4..).zip(&batches) {
        assert_eq!(final_answer(&cluster, &leader, batch).await.id(), id);
    }
    cluster.signal_workers(Signal::CONT);
    cluster.proof(5).await;
}

/// The client hangs up long before a hold is over, and sends its batch again.
#[tokio::test]
async fn a_repeat_does_not_begin_the_hold_again() {
    let (cluster, batches) = start_chain().await;
    let (leader, _) = roles(&cluster).await;
    eventually("an impatient client is told that the batch does not fit", async || {
        let mut upload = send(&cluster, &leader, &batches[1]).await;
        tokio::time::timeout(Duration::from_millis(1500), upload.answer())
            .await
            .is_ok_and(|answer| answer.status == 409)
    })
    .await;
}

#[tokio::test]
async fn a_chains_first_batch_is_not_overtaken_while_it_arrives() {
    let cluster =
        Cluster::start(&format!("--circuit payments --slices 2 --rows-log2 15 --workers 1 {ALWAYS_ADMIT}")).await;
    let batches = [1, 2].map(|seed| cluster.generate(seed));
    let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), batches[0].len());
    let mut first = Upload::with_headers(&cluster, "coordinator-0", &headers).await;
    uploads_are_open(&cluster, 1).await;
    send(&cluster, "coordinator-0", &batches[1]).await.answer().await.assert_is(429, "an earlier upload");
    first.write(&batches[0]).await;
    assert_eq!([first.answer().await.id(), final_answer(&cluster, "coordinator-0", &batches[1]).await.id()], [1, 2]);
    cluster.proof(2).await;
}

async fn start_with_no_proof() -> Cluster {
    Cluster::start(&format!("--circuit payments --slices 2 --rows-log2 15 --workers 1 {ALWAYS_ADMIT}")).await
}

/// An upload of stated length, none of which has been sent.
async fn open_whole(cluster: &Cluster, coordinator: &str, batch: &[u8], key: &str) -> Upload {
    let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), batch.len());
    Upload::with_headers(cluster, coordinator, &format!("{headers}\r\nidempotency-key: {key}")).await
}

#[tokio::test]
async fn no_descendant_of_a_failed_first_batch_is_proven() {
    let cluster = start_with_no_proof().await;
    let batches = [1, 2, 3].map(|seed| cluster.generate(seed));
    cluster.hold([batches[0].clone()]).await;
    cluster.client.cancel(1).await.unwrap();
    cluster.failure(1).await;
    cluster.signal_workers(Signal::CONT);
    for (id, batch) in (2..).zip(&batches[1..]) {
        assert_eq!(final_answer(&cluster, "coordinator-0", batch).await.id(), id);
        cluster.failure(id).await;
    }
    cluster.proof(final_answer(&cluster, "coordinator-0", &batches[0]).await.id()).await;
}

#[tokio::test]
async fn a_chains_first_batch_goes_before_its_child_though_that_began_earlier() {
    let cluster = start_with_no_proof().await;
    let batches = [1, 2].map(|seed| cluster.generate(seed));
    let mut child = open_whole(&cluster, "coordinator-0", &batches[1], "child").await;
    uploads_are_open(&cluster, 1).await;
    let first = cluster.client.submit(batches[0].clone(), "first");
    let (first, ()) = tokio::join!(first, async {
        send(&cluster, "coordinator-0", &batches[0]).await.answer().await.assert_is(429, "an earlier upload");
        child.write(&batches[1]).await;
    });
    assert_eq!(first.unwrap().batch_id, 1);
    assert_eq!(cluster.client.submit(batches[1].clone(), "child").await.unwrap().batch_id, 2);
    cluster.proof(2).await;
}

/// Each copy takes the place of the one before it, as a client's hedges do.
#[tokio::test]
async fn no_copy_of_a_post_is_refused_for_good_while_the_batch_before_it_is_arriving() {
    let (cluster, batches) = start_chain().await;
    let (leader, _) = roles(&cluster).await;
    let mut earlier = open_whole(&cluster, &leader, &batches[0], "earlier").await;
    uploads_are_open(&cluster, 1).await;
    let began = Instant::now();
    // A lone misfit would get its 409 after 5 s.
    while began.elapsed() < Duration::from_secs(8) {
        let mut replaced = open_whole(&cluster, &leader, &batches[1], "later").await;
        let mut last = open_whole(&cluster, &leader, &batches[1], "later").await;
        for copy in [&mut last, &mut replaced] {
            copy.write(&batches[1]).await;
            assert_ne!(copy.answer_if_any(PATIENCE).await.map(|answer| answer.status), Some(409));
        }
    }
    earlier.write(&batches[0]).await;
    earlier.until_answered().await;
}

#[tokio::test]
async fn a_repeated_post_is_not_refused_for_good_while_the_batch_before_it_comes_from_a_pipe() {
    let (cluster, batches) = start_chain().await;
    let (leader, _) = roles(&cluster).await;
    let mut pipe = Upload::begin(&cluster, &leader, &batches[0]).await;
    uploads_are_open(&cluster, 1).await;
    // A lone misfit would get its 409 after 5 s, and this one may after 30 s.
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(7) {
        let answer = send(&cluster, &leader, &batches[1]).await.answer().await;
        assert!(answer.status != 409 || began.elapsed() > Duration::from_secs(30), "{answer:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    pipe.send(&[]).await;
    pipe.until_answered().await;
}

#[tokio::test]
async fn a_post_is_not_refused_for_good_while_the_batch_before_it_waits_out_a_429() {
    let cluster = start_with_no_proof().await;
    cluster.prove(0).await;
    let [first, second, third] = [1, 2, 3].map(|seed| cluster.generate(seed));
    let mut slow = open_whole(&cluster, "coordinator-0", &first, "slow").await;
    uploads_are_open(&cluster, 1).await;
    let sent = Instant::now();
    let refusal = send(&cluster, "coordinator-0", &second).await.answer().await;
    slow.write(&first).await;
    // Only a stall gives other answers.
    let is_awaited = (refusal.status, slow.answer().await.status) == (429, 202);
    // A lone misfit would get its 409 after 5 s, and the second batch is forgotten after 30 s.
    let began = Instant::now();
    while is_awaited && began.elapsed() < Duration::from_secs(7) {
        let answer = send(&cluster, "coordinator-0", &third).await.answer().await;
        let is_in_time = sent.elapsed() < Duration::from_secs(30);
        assert!(answer.status != 409 || !is_in_time, "{answer:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_stale_post_is_refused_for_good_though_a_batch_waits() {
    let (cluster, batches) = start_chain().await;
    cluster.hold([batches[0].clone()]).await;
    let (leader, _) = roles(&cluster).await;
    final_answer(&cluster, &leader, &cluster.generate(3)).await.assert_is(409, "where batch 2 ends");
}

async fn pause(cluster: &Cluster, node: &str) {
    signal(cluster.pid(node), Signal::STOP);
    let is_paused = || procfs::process::Process::new(cluster.pid(node) as i32).unwrap().stat().unwrap().state == 'T';
    eventually("the node is paused", async || is_paused()).await;
}
