//! A batch that crashes or hangs the circuit's `split` is refused, and no trouble of the machine is blamed on a batch.

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};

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
async fn open_upload(cluster: &Cluster, coordinator: &str) -> Upload {
    let upload = Upload::begin(cluster, coordinator, &cluster.generate_early(1, Poison::Harmless)).await;
    eventually("the upload has given its inputs", async || {
        let batches = cluster.client.snapshot().await.unwrap().batches;
        batches.iter().any(|batch| batch.open && batch.slices.iter().any(|slice| slice.has_input))
    })
    .await;
    upload
}

pub async fn kill_executors(cluster: &Cluster, coordinator: &str) {
    for executor in cluster.children(coordinator) {
        let _ = kill_process(Pid::from_raw(executor as i32).unwrap(), Signal::KILL); // It may have ended meanwhile.
        eventually("the executor has ended", async || has_ended(executor)).await;
    }
}

/// Leaves a coordinator no room for another open file, and so for another process. Returns the limit that it had.
fn deny_files(cluster: &Cluster, coordinator: &str) -> Rlimit {
    let no_files = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    prlimit(Pid::from_raw(cluster.pid(coordinator) as i32), Resource::Nofile, no_files).unwrap()
}

/// On a crowded machine, an executor can be killed before it is seen to pass its limit, which gives 503.
async fn is_refused(cluster: &Cluster, poison: Poison, words: &str) {
    let batch = poisoned(cluster, poison);
    eventually("the batch is refused", async || {
        let answer = Upload::begin(cluster, COORDINATOR, &batch).await.seal().await;
        let is_final = answer.status != 503;
        if is_final {
            answer.assert_is(400, words);
        }
        is_final
    })
    .await;
}

#[tokio::test]
async fn a_batch_that_aborts_in_its_split_takes_no_coordinator_with_it() {
    let cluster = start("--coordinator-flag=--check-time=1").await;
    cluster.prove(2).await;
    let bystander = open_upload(&cluster, COORDINATOR).await;
    is_refused(&cluster, Poison::Abort, "SIGABRT").await;
    is_refused(&cluster, Poison::Panic, "panicked").await;
    is_refused(&cluster, Poison::Loop, "--check-time").await;
    is_refused(&cluster, Poison::Deadlock, "--check-time").await;
    // With its marker in front, it aborts while the upload is open.
    let early = [b"POISON", &[b'x', Poison::Abort as u8][..], &cluster.generate(1)].concat();
    Upload::begin(&cluster, COORDINATOR, &early).await.answer().await.assert_is(400, "SIGABRT");
    assert_eq!(bystander.seal().await.id(), 2);
    cluster.proof(2).await;
    assert!(is_running(cluster.pid(COORDINATOR)) && !cluster.log(COORDINATOR).contains("stepping aside"));
}

/// It has time to spare, since a slow machine can take over a second to fill the memory.
#[tokio::test]
async fn a_batch_that_eats_memory_in_its_split_takes_no_coordinator_with_it() {
    let cluster = start("--coordinator-flag=--check-time=1000 --coordinator-flag=--check-memory=512").await;
    cluster.prove(2).await;
    is_refused(&cluster, Poison::EatMemory, "--check-memory").await;
    assert_eq!(cluster.prove(3).await.batch_id, 2);
    assert!(is_running(cluster.pid(COORDINATOR)) && !cluster.log(COORDINATOR).contains("stepping aside"));
}

#[tokio::test]
async fn a_split_that_crashes_on_everything_blames_no_batch() {
    let cluster = start("").await;
    let fault = cluster.dir().join("broken-split");
    for (id, problem) in [(1, "has split no batch"), (2, "has split before")] {
        let batch = cluster.generate(id);
        std::fs::write(&fault, "").unwrap();
        Upload::begin(&cluster, COORDINATOR, &batch).await.seal().await.assert_is(503, "no fault of the batch");
        assert!(cluster.has_problem(problem).await);
        std::fs::remove_file(&fault).unwrap();
        assert_eq!(cluster.prove(id).await.batch_id, id);
        assert!(!cluster.has_problem(problem).await);
    }
}

#[tokio::test]
async fn a_spell_of_crashes_in_splits_is_not_blamed_on_a_batch() {
    let cluster = start(ALWAYS_ADMIT).await;
    cluster.prove(1).await;
    let batch = cluster.generate(2);
    for crashes in 2..=4 {
        std::fs::write(cluster.dir().join("split-script"), vec![Poison::Abort as u8; crashes]).unwrap();
        let answer = Upload::begin(&cluster, COORDINATOR, &batch).await.seal().await;
        match answer.status {
            202 => _ = cluster.proof(answer.id()).await,
            _ => answer.assert_is(503, "no fault of the batch"),
        }
    }
}

/// A control passes after the first crash, which is then the only thing against the batch.
#[tokio::test]
async fn one_crash_in_a_split_does_not_refuse_a_batch() {
    let cluster = start(ALWAYS_ADMIT).await;
    cluster.prove(1).await;
    let batch = cluster.generate(2);
    std::fs::write(cluster.dir().join("split-script"), [Poison::Abort as u8]).unwrap();
    cluster.proof(Upload::begin(&cluster, COORDINATOR, &batch).await.seal().await.id()).await;

    // Nor does it in a second try, after the first has met an executor that was killed.
    kill_executors(&cluster, COORDINATOR).await;
    std::fs::write(cluster.dir().join("split-script"), [Poison::Abort as u8]).unwrap();
    cluster.proof(Upload::begin(&cluster, COORDINATOR, &batch).await.seal().await.id()).await;
}

#[tokio::test]
async fn an_upload_outlasts_the_executor_that_splits_it() {
    let cluster = start("").await;
    let upload = open_upload(&cluster, COORDINATOR).await;
    kill_executors(&cluster, COORDINATOR).await;
    cluster.proof(upload.seal().await.id()).await;

    // The next finds an idle one that has been killed.
    kill_executors(&cluster, COORDINATOR).await;
    let next = Upload::begin(&cluster, COORDINATOR, &cluster.generate(2)).await;
    cluster.proof(next.seal().await.id()).await;
}

#[tokio::test]
async fn killing_or_pausing_a_split_is_not_blamed_on_its_batch() {
    let cluster = start("--coordinator-flag=--check-time=1000").await;
    cluster.prove(2).await;
    // A crash raises most of these signals too.
    for signals in [
        [Signal::KILL, Signal::TERM],
        [Signal::ABORT, Signal::ABORT],
        [Signal::STOP, Signal::ABORT],
        [Signal::ILL, Signal::FPE],
        [Signal::SEGV, Signal::BUS],
        [Signal::TRAP, Signal::KILL],
    ] {
        let mut upload = Upload::begin(&cluster, COORDINATOR, &poisoned(&cluster, Poison::Loop)).await;
        upload.send(&[]).await;
        for how in signals {
            let executor = busy_executor(cluster.pid(COORDINATOR)).await;
            signal(executor, how);
            eventually("the executor has ended", async || has_ended(executor)).await;
        }
        upload.answer().await.assert_is(503, "no fault of the batch");
    }
    assert_eq!(cluster.prove(3).await.batch_id, 2);
}

/// Its two splits take over a minute, in which they only sleep. A starved leader counts that time slowly.
#[tokio::test]
async fn a_standby_waits_for_the_answer_to_an_upload_that_hangs_its_split() {
    let cluster = start("--coordinators 3 --coordinator-flag=--check-time=31").await;
    cluster.prove(2).await;
    let before = cluster.client.status().await.unwrap();
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != before.leader).unwrap();
    let mut upload = Upload::begin(&cluster, &standby, &poisoned(&cluster, Poison::Deadlock)).await;
    upload.send(&[]).await;
    match upload.answer_if_any(4 * PATIENCE).await {
        Some(answer) => assert!(matches!(answer.status, 400 | 503), "{answer:?}"),
        // Only a change of leader leaves it in doubt.
        None => assert_ne!(cluster.client.status().await.unwrap().epoch, before.epoch, "it got no answer"),
    }
}

#[tokio::test]
async fn a_leader_that_cannot_start_a_process_says_so_and_blames_no_batch() {
    let cluster = start("").await;
    let upload = open_upload(&cluster, COORDINATOR).await;
    kill_executors(&cluster, COORDINATOR).await;
    let usual = deny_files(&cluster, COORDINATOR);
    upload.seal().await.assert_is(503, "no fault of the batch");
    prlimit(Pid::from_raw(cluster.pid(COORDINATOR) as i32), Resource::Nofile, usual).unwrap();
    assert!(cluster.has_problem("cannot start a process").await);
    assert_eq!(cluster.prove(2).await.batch_id, 1);
    assert!(!cluster.has_problem("cannot start a process").await);
}

#[tokio::test]
async fn a_leader_that_cannot_start_a_process_gives_way_to_a_standby() {
    let cluster = start("--coordinators 3").await;
    let leader = cluster.client.status().await.unwrap().leader;
    let mut upload = open_upload(&cluster, &leader).await;
    kill_executors(&cluster, &leader).await;
    deny_files(&cluster, &leader);
    upload.send(&[]).await;
    eventually("another leads", async || cluster.client.status().await.is_ok_and(|now| now.leader != leader)).await;
    cluster.prove(2).await;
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
