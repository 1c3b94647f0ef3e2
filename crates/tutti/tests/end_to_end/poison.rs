//! A batch that kills or hangs whoever builds its witness fails, and takes few workers with it.

use rustix::process::Signal;
use tutti_client::State;

use crate::support::*;

const FLAGS: &str = "--circuit random --slices 4 --rows-log2 8 --workers 8 --worker-flag=--hang-limit=5 \
                     --coordinator-flag=--check-time=1 --coordinator-flag=--check-memory=100";
/// Two, and as many again if a crowded host makes the leader's check slow.
const DEATHS_MAX: usize = 4;

/// Starts the workers that have ended, as a supervisor would, and returns how many.
fn revive_workers(cluster: &mut Cluster) -> usize {
    let ended: Vec<_> = cluster.names("worker").into_iter().filter(|name| has_ended(cluster.pid(name))).collect();
    ended.iter().for_each(|name| cluster.restart(name, &[]));
    ended.len()
}

/// Waits for a batch to fail, while reviving workers. Returns the reason.
async fn failure(cluster: &mut Cluster, id: u64, deaths_max: usize) -> String {
    let mut deaths = 0;
    let mut failure = None;
    eventually("the batch has failed", async || {
        deaths += revive_workers(cluster);
        assert!(deaths <= deaths_max, "the batch has killed {deaths} workers");
        match cluster.client.batch(id).await.unwrap().state {
            State::Failed { reason } => failure = Some(reason),
            State::Published { .. } => panic!("a poisoned batch was proven"),
            State::Accepted | State::Proving => {}
        }
        failure.is_some()
    })
    .await;
    failure.unwrap()
}

async fn fails_and_the_next_is_proven(poison: Poison, words: &str) -> Cluster {
    let mut cluster = Cluster::start_poisoned(FLAGS).await;
    cluster.prove(1).await;
    let id = cluster.submit_poisoned(2, poison, 2).await;
    let reason = failure(&mut cluster, id, DEATHS_MAX).await;
    assert!(reason.starts_with("slice 2: ") && reason.contains(words), "{reason}");
    revive_workers(&mut cluster);
    cluster.prove(3).await;
    cluster
}

#[tokio::test]
async fn a_batch_that_aborts_its_workers_fails() {
    fails_and_the_next_is_proven(Poison::Abort, "SIGABRT").await;
}

#[tokio::test]
async fn a_batch_that_panics_its_workers_fails() {
    fails_and_the_next_is_proven(Poison::Panic, "the input is poison").await;
}

#[tokio::test]
async fn a_batch_that_eats_all_memory_fails() {
    fails_and_the_next_is_proven(Poison::EatMemory, "--check-memory").await;
}

#[tokio::test]
async fn a_batch_that_deadlocks_its_workers_fails() {
    fails_and_the_next_is_proven(Poison::Deadlock, "--check-time").await;
}

#[tokio::test]
async fn a_batch_that_loops_fails_and_its_workers_come_back() {
    let mut cluster = fails_and_the_next_is_proven(Poison::Loop, "--check-time").await;
    let has_given_up =
        |cluster: &Cluster| cluster.names("worker").iter().any(|name| cluster.log(name).contains("hung"));
    eventually("the hung workers have exited, and have been started again", async || {
        revive_workers(&mut cluster);
        has_given_up(&cluster) && cluster.client.status().await.unwrap().ready && !cluster.has_problem("hung").await
    })
    .await;
}

#[tokio::test]
async fn a_new_leader_fails_the_poison_that_the_last_one_left() {
    // The first leader's check never ends, so the batch is sure to outlive it.
    let mut cluster = Cluster::start_poisoned(&FLAGS.replace("--check-time=1", "--check-time=1000")).await;
    let id = cluster.submit_poisoned(1, Poison::Loop, 2).await;
    let next = cluster.submit(2).await;
    eventually("a check is ordered", async || cluster.log("coordinator-0").contains("checking a suspect")).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &["--check-time=1".into()]);
    assert!(failure(&mut cluster, id, 2 * DEATHS_MAX).await.starts_with("slice 2: "));
    cluster.proof(next).await;
}

#[tokio::test]
async fn unrelated_deaths_during_a_witness_fail_nothing() {
    let mut cluster = Cluster::start_poisoned(TINY).await;
    let id = cluster.submit_poisoned(1, Poison::Slow, 2).await;
    // Each worker dies again and again, always sooner than it could have built the slow witness.
    eventually("the leader has checked the slice", async || {
        for name in cluster.names("worker") {
            cluster.end(&name, Signal::KILL).await;
        }
        revive_workers(&mut cluster);
        cluster.ready().await;
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        cluster.log("coordinator-0").contains("slice=2 is_valid=true")
    })
    .await;
    cluster.proof(id).await;
}
