//! A batch that crashes or hangs the circuit's code fails, and takes no worker with it.

use procfs::process::Stat;
use rustix::process::Signal;
use tutti_client::{FailureCode, State};

use crate::circom::compiler;
use crate::queues::Queue;
use crate::support::*;

const FLAGS: &str = "--circuit random --slices 4 --rows-log2 8 --workers 8 \
                     --coordinator-flag=--check-time=1 --coordinator-flag=--check-memory=512";

/// A slow machine can take over a second to fill the memory, and the batch would then fail for its time.
fn with_time_to_spare() -> String {
    FLAGS.replace("--check-time=1", "--check-time=1000")
}

/// The workers' child processes that have not ended.
fn executors(cluster: &Cluster) -> Vec<Stat> {
    let workers: Vec<_> = cluster.names("worker").iter().map(|name| cluster.pid(name) as i32).collect();
    let stats = procfs::process::all_processes().unwrap().filter_map(|process| process.ok()?.stat().ok());
    stats.filter(|stat| workers.contains(&stat.ppid) && stat.state != 'Z').collect()
}

/// Checks that no worker has ended or been quarantined, and waits until none is hung or still at work.
async fn every_worker_is_back(cluster: &Cluster) {
    assert!(cluster.names("worker").iter().all(|name| is_running(cluster.pid(name))), "a worker has ended");
    assert!(!cluster.log("coordinator-0").contains("quarantined"));
    eventually("every worker is back", async || {
        let is_idle = executors(cluster).iter().all(|executor| executor.state == 'S');
        is_idle && cluster.client.status().await.unwrap().ready && !cluster.has_problem("hung").await
    })
    .await;
}

async fn fails_and_the_next_is_proven(poison: Poison, words: &str) {
    let flags = if matches!(poison, Poison::EatMemory) { with_time_to_spare() } else { FLAGS.into() };
    let cluster = Cluster::start_poisoned(&flags).await;
    cluster.prove(1).await;
    let id = cluster.submit_poisoned(2, poison, 2).await;
    let reason = cluster.failure(id).await;
    let code = if words.starts_with("--check") { FailureCode::OverLimit } else { FailureCode::CircuitCrashed };
    assert_eq!(cluster.client.batch(id).await.unwrap().code, Some(code));
    assert!(reason.starts_with("slice 2: ") && reason.contains(words), "{reason}");
    cluster.prove(3).await;
    every_worker_is_back(&cluster).await;
}

#[tokio::test]
async fn a_batch_that_aborts_fails() {
    fails_and_the_next_is_proven(Poison::Abort, "SIGABRT").await;
}

#[tokio::test]
async fn a_batch_that_panics_fails() {
    fails_and_the_next_is_proven(Poison::Panic, "the input is poison").await;
}

#[tokio::test]
async fn a_batch_that_eats_all_memory_fails() {
    fails_and_the_next_is_proven(Poison::EatMemory, "--check-memory").await;
}

/// The test does what the kernel would do on workers that have 1000 MiB to spare.
#[tokio::test]
async fn a_batch_that_eats_all_memory_fails_though_its_executors_are_killed_below_their_limit() {
    let cluster = Cluster::start_poisoned(&with_time_to_spare()).await;
    let id = cluster.submit_poisoned(1, Poison::EatMemory, 2).await;
    let workers = Vec::from_iter(cluster.names("worker").iter().map(|name| cluster.pid(name) as i32));
    eventually("the batch has its outcome", async || {
        for executor in executors(&cluster).iter().filter(|it| workers.contains(&it.ppid)) {
            if executor.rss * procfs::page_size() > 1000 << 20 {
                // It may have ended meanwhile.
                let _ =
                    rustix::process::kill_process(rustix::process::Pid::from_raw(executor.pid).unwrap(), Signal::KILL);
            }
        }
        cluster.client.batch(id).await.unwrap().state.is_final()
    })
    .await;
    assert!(cluster.failure(id).await.contains("--check-memory"));
}

#[tokio::test]
async fn a_batch_that_eats_all_memory_fails_though_the_workers_have_none_to_spare() {
    let mut cluster =
        Cluster::start_poisoned(&format!("{TINY} --workers 1 --coordinator-flag=--check-memory=600")).await;
    cluster.prove(1).await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart_with_variables("worker-0", &[], &[("POISON_SMALL_MACHINE", "1")]);
    cluster.ready().await;
    let id = cluster.submit_poisoned(2, Poison::EatMemory, 0).await;
    assert!(cluster.failure(id).await.contains("--check-memory"));
}

#[tokio::test]
async fn a_layout_that_panics_stops_no_worker() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    cluster.end("worker-0", Signal::KILL).await;
    let switch = cluster.dir().join("broken-layout");
    std::fs::write(&switch, "").unwrap();
    cluster.restart("worker-0", &[]);
    eventually("the status names the panic", async || {
        assert!(!has_ended(cluster.pid("worker-0")), "the worker has ended");
        cluster.has_problem("panicked").await
    })
    .await;
    std::fs::remove_file(switch).unwrap();
    cluster.prove(1).await;
}

/// The worker has one thread, and memory for two slices of the four, so it must lay some out for each batch.
#[tokio::test]
async fn a_layout_that_never_ends_hangs_no_worker() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    let ink = Queue::add(&cluster, "ink", "--circuit random --curve bn254 --rows-log2 8 --slices 2", "--force");
    ink.prove(1).await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &["--memory=38".into(), "--threads=1".into()]);
    cluster.prove(1).await;
    let switch = cluster.dir().join("endless-layout");
    std::fs::write(&switch, "").unwrap();
    let id = cluster.submit(2).await;
    eventually("the status names the layout", async || cluster.has_problem("layout").await).await;

    Queue::named(&cluster, "ink").prove(2).await;
    assert!(!cluster.client.batch(id).await.unwrap().state.is_final());
    std::fs::remove_file(switch).unwrap();
    cluster.proof(id).await;
    every_worker_is_back(&cluster).await;
}

#[tokio::test]
async fn a_batch_that_deadlocks_fails() {
    fails_and_the_next_is_proven(Poison::Deadlock, "--check-time").await;
}

#[tokio::test]
async fn a_batch_that_loops_fails() {
    fails_and_the_next_is_proven(Poison::Loop, "--check-time").await;
}

/// A cluster whose leader fails to make its circuit's example.
async fn start_without_example(flags: &str) -> Cluster {
    let mut cluster = Cluster::start_poisoned(flags).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart_with_variables("coordinator-0", &[], &[("POISON_NO_EXAMPLE", "1")]);
    cluster.ready().await;
    cluster
}

/// The leader has proven nothing, so only the batch behind the poisoned one can show that its machine is sound.
#[tokio::test]
async fn a_batch_that_aborts_on_every_slice_waits_for_a_control_and_fails() {
    let cluster = start_without_example(FLAGS).await;
    let id = cluster.submit_poisoned(1, Poison::Abort, u8::MAX).await;
    eventually("the status asks for a control", async || cluster.has_problem("submit a valid batch").await).await;
    cluster.prove(2).await;
    assert!(cluster.failure(id).await.contains("SIGABRT"));
    every_worker_is_back(&cluster).await;
}

/// A valid batch under a broken release gives the leader the same evidence: journal/inquiry.md.
#[tokio::test]
async fn a_batch_that_aborts_on_every_slice_waits_for_its_cancel_if_no_example_can_be_made() {
    let cluster = start_without_example(&format!("{TINY} --workers 1")).await;
    let id = cluster.submit_poisoned(1, Poison::Abort, u8::MAX).await;
    assert!(!fails_with_no_other_batch(&cluster, id).await, "a batch has failed with no control");
    cluster.client.cancel(id).await.unwrap();
    cluster.prove(2).await;
}

/// `tutti setup` now refuses such a circuit, but a coordinator takes keys that were made for one earlier.
#[tokio::test]
#[should_panic(expected = "known issue: a crashing batch holds its queue")]
async fn a_batch_that_aborts_on_every_slice_fails_under_earlier_keys_whose_example_fails() {
    let cluster = start_without_example(&format!("{TINY} --workers 1")).await;
    let id = cluster.submit_poisoned(1, Poison::Abort, u8::MAX).await;
    assert!(fails_with_no_other_batch(&cluster, id).await, "known issue: a crashing batch holds its queue");
}

/// Waits until a batch has failed, or the status asks for a control, and says whether it has failed.
async fn fails_with_no_other_batch(cluster: &Cluster, id: u64) -> bool {
    let has_failed = async || matches!(cluster.client.batch(id).await.unwrap().state, State::Failed { .. });
    eventually("it has failed, or needs a control", async || {
        has_failed().await || cluster.has_problem("submit a valid batch").await
    })
    .await;
    has_failed().await
}

#[tokio::test]
async fn a_batch_that_aborts_on_every_slice_fails_with_none_behind_it() {
    for flags in [format!("{TINY} --workers 1"), format!("{TINY} --workers 3"), "--payments 4 --workers 2".into()] {
        let cluster = Cluster::start_poisoned(&flags).await;
        assert!(cluster.failure(cluster.submit_poisoned(1, Poison::Abort, u8::MAX).await).await.contains("SIGABRT"));
    }
}

/// A cluster for a circom circuit, of which nobody can make a valid batch up, and a valid batch for it.
pub async fn start_circom() -> (Cluster, Vec<u8>) {
    let dir = Folder::new();
    let r1cs = compiler::compile("factors", "bn128", "--O1", dir.path());
    compiler::witness(&r1cs, r#"{"product": 35, "factors": [5, 7]}"#, "witness.wtns");
    let cluster =
        Cluster::launch(env!("CARGO_BIN_EXE_tutti-poisoned"), dir, "--circuit factors.r1cs --workers 1").await;
    succeeds(&mut cluster.tutti("circom pack witness.wtns --out batch"));
    let batch = std::fs::read(cluster.dir().join("batch")).unwrap();
    (cluster, batch)
}

#[tokio::test]
async fn a_batch_that_aborts_on_every_slice_fails_though_its_circuit_knows_no_valid_batch() {
    let (cluster, batch) = start_circom().await;
    let poisoned = [&batch[..], b"POISON", &[Poison::Abort as u8, u8::MAX]].concat();
    let id = cluster.client.submit(poisoned.into(), "poisoned").await.unwrap().batch_id;
    assert!(fails_with_no_other_batch(&cluster, id).await, "with no control, a poisoned batch waits for an operator");
}

#[tokio::test]
async fn a_batch_that_aborts_fails_once_a_second_worker_has_come_and_fetched_its_key() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 2")).await;
    cluster.end("worker-1", Signal::KILL).await;
    cluster.wipe("worker-1");
    let id = cluster.submit_poisoned(1, Poison::Abort, 2).await;
    eventually("the status asks for a worker", async || cluster.has_problem("workers have not confirmed").await).await;
    cluster.restart("worker-1", &[]);
    assert!(cluster.failure(id).await.contains("SIGABRT"));
}

#[tokio::test]
async fn a_new_leader_fails_the_poison_that_the_last_one_left() {
    // The first leader's check never ends, so the batch is sure to outlive it.
    let mut cluster = Cluster::start_poisoned(&with_time_to_spare()).await;
    let id = cluster.submit_poisoned(1, Poison::Loop, 2).await;
    let next = cluster.submit(2).await;
    eventually("a check is ordered", async || cluster.log("coordinator-0").contains("checking a suspect")).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &["--check-time=1".into()]);
    assert!(cluster.failure(id).await.starts_with("slice 2: "));
    cluster.proof(next).await;
    every_worker_is_back(&cluster).await;
}

#[tokio::test]
async fn a_witness_that_its_circuit_expects_to_be_slow_is_not_stopped() {
    let mut cluster = Cluster::start_poisoned(TINY).await;
    std::fs::write(cluster.dir().join("expects-slow"), "").unwrap();
    for name in cluster.names("worker") {
        cluster.end(&name, Signal::KILL).await;
        cluster.restart(&name, &[]);
    }
    cluster.ready().await;
    // The leader learns that witnesses are quick.
    cluster.prove(1).await;
    cluster.proof(cluster.submit_poisoned(2, Poison::Slow, 2).await).await;
    for name in cluster.names("worker") {
        assert!(!cluster.log(&name).contains("ran for more than"), "{}", cluster.log(&name));
    }
}

#[tokio::test]
async fn unrelated_deaths_during_a_witness_fail_nothing() {
    let mut cluster = Cluster::start_poisoned(TINY).await;
    let mut id = cluster.submit_poisoned(1, Poison::Slow, 2).await;
    // Workers and executors die again and again, sooner than they could have built the slow witness.
    let pause = async || tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    eventually("the leader has checked the slice", async || {
        // If this test was held up, one has built it after all, and that batch needs no check any more.
        if cluster.client.batch(id).await.unwrap().state.is_final() {
            cluster.proof(id).await;
            id = cluster.submit_poisoned(id + 1, Poison::Slow, 2).await;
        }
        let orphans = executors(&cluster);
        for name in cluster.names("worker") {
            cluster.end(&name, Signal::KILL).await;
            cluster.restart(&name, &[]);
        }
        eventually("their executors have ended", async || orphans.iter().all(|stat| has_ended(stat.pid as u32))).await;
        cluster.ready().await;
        pause().await;
        for executor in executors(&cluster).iter().filter(|executor| executor.state == 'R') {
            // It may have ended meanwhile.
            let _ = rustix::process::kill_process(rustix::process::Pid::from_raw(executor.pid).unwrap(), Signal::KILL);
        }
        pause().await;
        cluster.log("coordinator-0").contains("slice=2 is_valid=true")
    })
    .await;
    cluster.proof(id).await;
}

#[test]
fn a_limit_on_memory_that_could_confirm_no_crash_is_refused() {
    fails_saying(&mut tutti(Folder::new().path(), "coordinator --check-memory 511"), "511 is not in 512..");
}

#[test]
fn no_keys_are_made_for_a_circuit_whose_example_fails() {
    let dir = Folder::new();
    let mut setup =
        program(env!("CARGO_BIN_EXE_tutti-poisoned"), dir.path(), &format!("setup --insecure-test-keys {TINY}"));
    fails_saying(setup.env("POISON_NO_EXAMPLE", "1"), "Circuit::example");
    std::fs::write(dir.path().join("script"), [Poison::Refuse as u8]).unwrap();
    fails_saying(setup.env_remove("POISON_NO_EXAMPLE").env("POISON_SCRIPT", "script"), "Circuit::example");
    succeeds(&mut setup);
}
