//! A batch that crashes or hangs the circuit's `split` is refused, and no trouble of the machine is blamed on a batch.

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};

use crate::checks::busy_executor;
use crate::support::*;
use crate::upload::{Upload, uploads_are_open};

const COORDINATOR: &str = "coordinator-0";

async fn start(flags: &str) -> Cluster {
    Cluster::start_poisoned(&format!("{TINY} --workers 1 {flags}")).await
}

fn poisoned(cluster: &Cluster, poison: Poison) -> Vec<u8> {
    [&cluster.generate(1)[..], b"POISON", &[b'x', poison as u8]].concat()
}

/// An open upload, once its executor has split all that has come.
async fn open_upload(cluster: &Cluster) -> Upload {
    let upload = Upload::begin(cluster, COORDINATOR, &cluster.generate_early(1, Poison::Harmless)).await;
    eventually("the upload has given its inputs", async || {
        let batches = cluster.client.snapshot().await.unwrap().batches;
        batches.iter().any(|batch| batch.slices.iter().any(|slice| slice.has_input))
    })
    .await;
    upload
}

async fn kill_executors(cluster: &Cluster) {
    for executor in cluster.children(COORDINATOR) {
        signal(executor, Signal::KILL);
        eventually("the executor has ended", async || has_ended(executor)).await;
    }
}

#[tokio::test]
async fn a_batch_that_aborts_in_its_split_takes_no_coordinator_with_it() {
    let cluster = start("--coordinator-flag=--check-time=1 --coordinator-flag=--check-memory=100").await;
    let bystander = open_upload(&cluster).await;
    for (poison, words) in [
        (Poison::Abort, "SIGABRT"),
        (Poison::Panic, "panicked"),
        (Poison::Loop, "--check-time"),
        (Poison::Deadlock, "--check-time"),
        (Poison::EatMemory, "--check-memory"),
    ] {
        let batch = poisoned(&cluster, poison);
        // On a crowded machine, an executor that eats memory can be killed before it is seen to pass its limit.
        eventually("the batch is refused", async || {
            let answer = Upload::begin(&cluster, COORDINATOR, &batch).await.seal().await;
            let is_final = answer.status != 503;
            if is_final {
                answer.assert_is(400, words);
            }
            is_final
        })
        .await;
    }
    // With its marker in front, it aborts while the upload is open.
    let early = [b"POISON", &[b'x', Poison::Abort as u8][..], &cluster.generate(1)].concat();
    Upload::begin(&cluster, COORDINATOR, &early).await.answer().await.assert_is(400, "SIGABRT");
    assert_eq!(bystander.seal().await.id(), 1);
    cluster.proof(1).await;
    assert!(!has_ended(cluster.pid(COORDINATOR)) && !cluster.log(COORDINATOR).contains("stepping aside"));
}

#[tokio::test]
async fn an_upload_outlasts_the_executor_that_splits_it() {
    let cluster = start("").await;
    let upload = open_upload(&cluster).await;
    kill_executors(&cluster).await;
    cluster.proof(upload.seal().await.id()).await;

    // The next finds an idle one that has been killed.
    kill_executors(&cluster).await;
    let next = Upload::begin(&cluster, COORDINATOR, &cluster.generate(2)).await;
    cluster.proof(next.seal().await.id()).await;
}

#[tokio::test]
async fn killing_or_pausing_a_split_is_not_blamed_on_its_batch() {
    let cluster = start("--coordinator-flag=--check-time=1000").await;
    // An abort from outside looks like the batch's own. One is not enough to blame it.
    for signals in [&[Signal::KILL, Signal::TERM][..], &[Signal::STOP, Signal::ABORT, Signal::KILL]] {
        let mut upload = Upload::begin(&cluster, COORDINATOR, &poisoned(&cluster, Poison::Loop)).await;
        upload.send(&[]).await;
        for &how in signals {
            let executor = busy_executor(cluster.pid(COORDINATOR)).await;
            signal(executor, how);
            eventually("the executor has ended", async || has_ended(executor)).await;
        }
        upload.answer().await.assert_is(503, "no fault of the batch");
    }
    assert_eq!(cluster.prove(2).await.batch_id, 1);
}

#[tokio::test]
async fn a_leader_that_cannot_start_a_process_says_so_and_blames_no_batch() {
    let cluster = start("").await;
    let upload = open_upload(&cluster).await;
    kill_executors(&cluster).await;
    let leader = Pid::from_raw(cluster.pid(COORDINATOR) as i32);
    let no_files = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(leader, Resource::Nofile, no_files).unwrap();
    upload.seal().await.assert_is(503, "no fault of the batch");
    prlimit(leader, Resource::Nofile, usual).unwrap();
    assert!(cluster.has_problem("cannot start a process").await);
    assert_eq!(cluster.prove(2).await.batch_id, 1);
    assert!(!cluster.has_problem("cannot start a process").await);
}

#[tokio::test]
async fn stalled_uploads_take_only_a_few_processes_and_hold_up_no_other() {
    const STALLED: u32 = 24;
    let cluster = start("").await;
    let batch = cluster.generate(1);
    let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), batch.len());
    let mut stalled = Vec::new();
    for _ in 0..STALLED {
        let mut upload = Upload::with_headers(&cluster, COORDINATOR, &headers).await;
        upload.write(&batch[..1]).await;
        stalled.push(upload);
    }
    uploads_are_open(&cluster, STALLED).await;
    assert_eq!(cluster.prove(2).await.batch_id, 1);
    assert!(cluster.children(COORDINATOR).len() < STALLED as usize / 2);

    let mut last = stalled.pop().unwrap();
    last.write(&batch[1..]).await;
    cluster.proof(last.answer().await.id()).await;
    drop(stalled);
    eventually("only the idle executors are left", async || cluster.children(COORDINATOR).len() <= 2).await;
}
