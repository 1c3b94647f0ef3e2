//! Only the coordinator's own check fails a batch, and no trouble with that check does.

use std::time::Duration;

use procfs::process::Stat;
use rustix::process::Signal;
use tutti_client::State;

use crate::support::*;

/// Replaces every worker with one that calls each input invalid, under a name that the cluster never had.
async fn bring_in_false_accusers(cluster: &mut Cluster) {
    for name in cluster.names("worker") {
        cluster.end(&name, Signal::KILL).await;
        cluster.restart(&name, &[format!("--name=invented-{name}"), "--misbehave=refuse".into()]);
    }
    cluster.ready().await;
}

async fn bring_back_sound_workers(cluster: &mut Cluster) {
    for name in cluster.names("worker") {
        cluster.end(&name, Signal::KILL).await;
        cluster.restart(&name, &[]);
    }
}

/// Waits until the status has a problem with these words. The batch must not get an outcome meanwhile.
async fn waits_with_problem(cluster: &Cluster, id: u64, words: &str) {
    eventually(&format!("the status says `{words}`"), async || {
        let batch = cluster.client.batch(id).await.unwrap();
        assert!(matches!(batch.state, State::Accepted | State::Proving), "{batch:?}");
        cluster.has_problem(words).await
    })
    .await;
}

#[tokio::test]
async fn refusals_under_many_names_do_not_fail_a_valid_batch() {
    let mut cluster = Cluster::start(TINY).await;
    bring_in_false_accusers(&mut cluster).await;
    let id = cluster.submit(1).await;
    waits_with_problem(&cluster, id, "quarantine").await;
    bring_back_sound_workers(&mut cluster).await;
    cluster.proof(id).await;
}

#[tokio::test]
async fn a_check_needs_neither_the_key_store_nor_the_program_on_disk() {
    let cluster = Cluster::start("--payments 4").await;
    succeeds(&mut cluster.tutti("generate --seed 1 --flaw signature:3 --out forged"));
    let program = cluster.dir().join("program");
    succeeds(std::process::Command::new("cp").arg(env!("CARGO_BIN_EXE_tutti")).arg(&program));
    cluster.end("coordinator-0", Signal::KILL).await;
    let coordinator = std::process::Command::new(&program)
        .args(&cluster.argv("coordinator-0")[1..])
        .stderr(cluster.new_log("copy"))
        .spawn();
    let _coordinator = Running(coordinator.unwrap());
    cluster.ready().await;

    std::fs::remove_file(&program).unwrap();
    std::fs::write(&program, "not a program").unwrap();
    std::fs::rename(cluster.dir().join("keys"), cluster.dir().join("moved")).unwrap();
    fails_saying(&mut cluster.tutti("submit forged --wait"), "payment 3");
}

#[tokio::test]
async fn killing_or_pausing_a_check_does_not_fail_a_valid_batch() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --coordinator-flag=--check-time=3")).await;
    bring_in_false_accusers(&mut cluster).await;
    let id = cluster.submit_poisoned(1, Poison::Slow, 2).await;
    let coordinator = cluster.pid("coordinator-0");
    for how in [Signal::KILL, Signal::KILL, Signal::TERM, Signal::TERM, Signal::STOP] {
        let check = busy_executor(coordinator).await;
        signal(check, how);
        eventually("the check has ended", async || has_ended(check)).await;
    }
    waits_with_problem(&cluster, id, "cannot check").await;

    // A pause of the whole machine, for longer than the limit.
    let check = busy_executor(coordinator).await;
    [coordinator, check].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    tokio::time::sleep(Duration::from_secs(4)).await;
    [check, coordinator].into_iter().for_each(|pid| signal(pid, Signal::CONT));
    eventually("the check has passed", async || cluster.log("coordinator-0").contains("slice=2 is_valid=true")).await;
    assert!(!cluster.log("coordinator-0").contains("ran for more than"), "the pause was held against the batch");
    bring_back_sound_workers(&mut cluster).await;
    cluster.proof(id).await;
}

#[tokio::test]
async fn a_limit_that_even_a_proven_batch_passes_fails_nothing() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --coordinator-flag=--check-time=1")).await;
    cluster.proof(cluster.submit_poisoned(1, Poison::Slow, 2).await).await;
    bring_in_false_accusers(&mut cluster).await;
    let id = cluster.submit_poisoned(2, Poison::Slow, 2).await;
    waits_with_problem(&cluster, id, "even on a proven batch").await;
    bring_back_sound_workers(&mut cluster).await;
    cluster.proof(id).await;
    eventually("the check is dropped", async || !cluster.has_problem("cannot check").await).await;
}

#[tokio::test]
async fn a_leader_that_has_proven_nothing_fails_no_batch_on_a_check_that_no_worker_confirms() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 2 --coordinator-flag=--check-time=1")).await;
    bring_in_false_accusers(&mut cluster).await;
    let id = cluster.submit_poisoned(1, Poison::Slow, 0).await;
    waits_with_problem(&cluster, id, "workers have not confirmed").await;
    bring_back_sound_workers(&mut cluster).await;
    cluster.proof(id).await;
}

/// Restarts a node, whose next witnesses go wrong in these ways whatever their input.
async fn make_faulty(cluster: &mut Cluster, name: &str, faults: &[Poison]) {
    make_faulty_with(cluster, name, faults, &[]).await;
}

async fn make_faulty_with(cluster: &mut Cluster, name: &str, faults: &[Poison], variables: &[(&str, &str)]) {
    // The node that is about to end may still write to its own file.
    let script = cluster.dir().join(format!("script-after-{}", cluster.pid(name)));
    std::fs::write(&script, Vec::from_iter(faults.iter().rev().map(|&fault| fault as u8))).unwrap();
    cluster.end(name, Signal::KILL).await;
    cluster.restart_with_variables(name, &[], &[variables, &[("POISON_SCRIPT", script.to_str().unwrap())]].concat());
    cluster.ready().await;
}

#[tokio::test]
async fn a_check_that_goes_wrong_once_does_not_bear_out_a_false_refusal() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    make_faulty(&mut cluster, "coordinator-0", &[Poison::Refuse]).await;
    bring_in_false_accusers(&mut cluster).await;
    let id = cluster.submit(1).await;
    waits_with_problem(&cluster, id, "quarantine").await;
    bring_back_sound_workers(&mut cluster).await;
    cluster.proof(id).await;
}

#[tokio::test]
async fn a_spell_of_crashes_on_the_leader_does_not_bear_out_those_of_a_lone_worker() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    make_faulty(&mut cluster, "coordinator-0", &[Poison::Abort; 2]).await;
    make_faulty(&mut cluster, "worker-0", &[Poison::Abort; 3]).await;
    cluster.prove(1).await;
}

#[tokio::test]
async fn a_kill_from_outside_on_a_worker_does_not_bear_out_the_leaders_crashes() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    make_faulty(&mut cluster, "coordinator-0", &[Poison::Abort, Poison::Harmless, Poison::Abort].repeat(1000)).await;
    make_faulty(&mut cluster, "worker-0", &[Poison::Loop; 1000]).await;
    let id = cluster.submit(1).await;
    waits_with_problem(&cluster, id, "workers have not confirmed").await;
    // Only a long try gets this much time.
    signal(executor_busy_for(cluster.pid("worker-0"), Duration::from_secs(3)).await, Signal::KILL);
    eventually("the worker has seen the kill", async || cluster.log("worker-0").contains("was killed")).await;
    let checks = || cluster.log("coordinator-0").matches("a check has no answer yet").count();
    let before = checks();
    eventually("the leader has checked again, or has failed the batch", async || {
        checks() > before || cluster.client.batch(id).await.unwrap().state.is_final()
    })
    .await;
    make_faulty(&mut cluster, "worker-0", &[]).await;
    make_faulty(&mut cluster, "coordinator-0", &[]).await;
    cluster.proof(id).await;
}

#[tokio::test]
async fn a_worker_that_is_refused_memory_does_not_bear_out_the_leaders_crashes() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    make_faulty(&mut cluster, "coordinator-0", &[Poison::Abort, Poison::Harmless, Poison::Abort].repeat(1000)).await;
    make_faulty(&mut cluster, "worker-0", &[Poison::NoMemory; 1000]).await;
    let id = cluster.submit(1).await;
    waits_with_problem(&cluster, id, "workers have not confirmed").await;
    // The third try is a long one.
    eventually("a long try has ended", async || cluster.log("worker-0").matches("gave up on").count() >= 3).await;
    assert!(
        cluster.log("worker-0").contains("memory allocation of 4096 bytes failed"),
        "an executor's words are logged"
    );
    make_faulty(&mut cluster, "worker-0", &[]).await;
    make_faulty(&mut cluster, "coordinator-0", &[]).await;
    cluster.proof(id).await;
}

/// As with a broken release. The circuit's own example crashes too.
#[tokio::test]
async fn a_valid_batch_waits_while_every_node_crashes_on_every_input() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    for name in ["coordinator-0", "worker-0"] {
        make_faulty(&mut cluster, name, &[Poison::Abort; 100_000]).await;
    }
    let id = cluster.submit(1).await;
    waits_with_problem(&cluster, id, "nothing has passed a check here").await;
    make_faulty(&mut cluster, "worker-0", &[]).await;
    make_faulty(&mut cluster, "coordinator-0", &[]).await;
    cluster.proof(id).await;
}

/// The leader sees just what it sees of a batch that is poisoned on every slice, so it may fail neither batch.
#[tokio::test]
async fn a_valid_batch_waits_while_every_node_crashes_and_no_example_can_be_made() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    make_faulty_with(&mut cluster, "coordinator-0", &[Poison::Abort; 100_000], &[("POISON_NO_EXAMPLE", "1")]).await;
    make_faulty(&mut cluster, "worker-0", &[Poison::Abort; 100_000]).await;
    let id = cluster.submit(1).await;
    waits_with_problem(&cluster, id, "nothing has passed a check here").await;
    make_faulty(&mut cluster, "worker-0", &[]).await;
    make_faulty(&mut cluster, "coordinator-0", &[]).await;
    cluster.proof(id).await;
}

/// A broken release of a circuit whose example is dummy inputs.
#[tokio::test]
async fn a_valid_circom_batch_waits_while_every_node_crashes_on_every_input() {
    let (mut cluster, batch) = crate::poison::start_circom().await;
    for name in ["coordinator-0", "worker-0"] {
        make_faulty(&mut cluster, name, &[Poison::Abort; 100_000]).await;
    }
    let id = cluster.client.submit(batch.into(), "valid").await.unwrap().batch_id;
    waits_with_problem(&cluster, id, "nothing has passed a check here").await;
    make_faulty(&mut cluster, "worker-0", &[]).await;
    make_faulty(&mut cluster, "coordinator-0", &[]).await;
    cluster.proof(id).await;
}

#[tokio::test]
async fn a_check_dies_with_its_coordinator() {
    let mut cluster = Cluster::start_poisoned(&format!("{TINY} --coordinator-flag=--check-time=1000")).await;
    bring_in_false_accusers(&mut cluster).await;
    cluster.submit_poisoned(1, Poison::Loop, 2).await;
    let check = busy_executor(cluster.pid("coordinator-0")).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    eventually("the check has ended", async || has_ended(check)).await;
}

/// A running child of the coordinator that has had a fifth of a second of processor time, which only a poisoned batch takes.
pub async fn busy_executor(coordinator: u32) -> u32 {
    executor_busy_for(coordinator, Duration::from_millis(200)).await
}

async fn executor_busy_for(parent: u32, time: Duration) -> u32 {
    let is_busy_check = |stat: &Stat| {
        let is_busy = stat.utime + stat.stime > procfs::ticks_per_second() * time.as_millis() as u64 / 1000;
        stat.ppid == parent as i32 && stat.state == 'R' && is_busy
    };
    let mut found = None;
    eventually("a check is under way", async || {
        let processes = procfs::process::all_processes().unwrap().flatten();
        found = processes.filter_map(|process| process.stat().ok()).find(is_busy_check);
        found.is_some()
    })
    .await;
    found.unwrap().pid as u32
}

#[tokio::test]
async fn a_lone_worker_that_is_always_wrong_is_restarted_and_named() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &["--misbehave=flip:values".into()]);
    cluster.ready().await;
    let starts = |cluster: &Cluster| cluster.log("worker-0").matches("ready to prove").count();
    let starts_before = starts(&cluster);
    let id = cluster.submit(1).await;
    eventually("the worker is named", async || cluster.has_problem("worker-0: suspended").await).await;
    eventually("it has opened its keys afresh", async || starts(&cluster) > starts_before).await;
    bring_back_sound_workers(&mut cluster).await;
    cluster.proof(id).await;
}
