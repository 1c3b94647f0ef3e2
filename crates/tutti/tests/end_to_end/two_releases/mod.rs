//! Two releases in one cluster. `cargo xtask upgrade-test` gives the two programs, and runs this.

mod stored;

use rustix::process::Signal;
use serde_json::Value;

use crate::load::Load;
use crate::support::*;

struct Release {
    program: String,
    name: String,
}

impl Release {
    fn from_variable(variable: &str) -> Release {
        let program = std::env::var(variable).expect("run `cargo xtask upgrade-test`");
        let version = succeeds(std::process::Command::new(&program).arg("--version"));
        Release { program, name: version.split_whitespace().last().unwrap().into() }
    }

    /// The older release and the newer. Two builds of an unfinished release have the same name.
    fn both() -> [Release; 2] {
        let [old, new] = ["OLD_RELEASE", "NEW_RELEASE"].map(Release::from_variable);
        assert!(std::fs::read(&old.program).unwrap() != std::fs::read(&new.program).unwrap(), "they are one program");
        [old, new]
    }

    /// A cluster whose keys and credentials this release has made.
    async fn new_cluster(&self, flags: &str) -> Cluster {
        let dir = Folder::new();
        succeeds(&mut program(&self.program, dir.path(), &format!("setup --curve bn254 {TINY}")));
        Cluster::launch(&self.program, dir, flags).await
    }
}

/// Stops these nodes together, starts them with `release`, and waits until the cluster is whole, as an operator would.
async fn restart(cluster: &mut Cluster, nodes: &[&str], how: Signal, release: &Release) {
    for node in nodes {
        cluster.end(node, how).await;
    }
    for node in nodes {
        cluster.use_program(node, &release.program);
        cluster.restart(node, &[]);
    }
    is_whole(cluster, nodes, release).await;
}

/// Waits until every node works, and the status lists `nodes` under `release`.
async fn is_whole(cluster: &Cluster, nodes: &[&str], release: &Release) {
    eventually("the status shows their release", async || {
        let status = run(cluster.tutti("status --json")).await.stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        let names = status["releases"][&release.name].as_array().cloned().unwrap_or_default();
        let is_listed = |node: &&str| names.contains(&listed_name(cluster, node).into());
        status["ready"] == true && nodes.iter().all(is_listed)
    })
    .await;
    // If both releases have one name, that status may be from before the restart.
    cluster.ready().await;
    eventually("every coordinator answers", async || cluster.client.unready().await.is_empty()).await;
    if !cluster.names("ledger").is_empty() {
        eventually("the ledger is whole", async || run(cluster.ledger("status")).await.status.success()).await;
    }
}

/// The status knows a ledger member by its address.
fn listed_name(cluster: &Cluster, node: &str) -> String {
    let Some(place) = node.strip_prefix("ledger-") else { return node.into() };
    let members = cluster.flag(node, "--members");
    let address = members.split(',').nth(place.parse().unwrap()).unwrap();
    format!("ledger {}", address.split('/').next().unwrap())
}

/// Waits until the archive has this many files of pruned outcomes. Each holds 64.
async fn has_pruned(cluster: &Cluster, files: usize) {
    let list = |dir| std::fs::read_dir(dir).into_iter().flatten().flatten();
    let archived = || list(cluster.dir().join("archive")).flat_map(|ledger| list(ledger.path().join("outcomes")));
    eventually("outcomes are pruned", async || archived().count() >= files).await;
}

/// Runs a command, and lets the load go on meanwhile.
async fn run(command: std::process::Command) -> std::process::Output {
    tokio::process::Command::from(command).output().await.unwrap()
}

/// Has `leader` take the seat, by killing the others, and then has batches sent through each of them.
async fn prove_under(cluster: &mut Cluster, load: &Load, leader: &str) {
    let standbys: Vec<_> = cluster.names("coordinator").into_iter().filter(|name| name != leader).collect();
    for standby in &standbys {
        cluster.end(standby, Signal::KILL).await;
    }
    load.goes_on().await;
    for standby in &standbys {
        cluster.restart(standby, &[]);
    }
    eventually("the standbys answer", async || cluster.client.unready().await.is_empty()).await;
    load.goes_on().await;
    load.goes_on().await;
}

#[tokio::test]
#[ignore = "needs a second build; run `cargo xtask upgrade-test`"]
async fn a_cluster_is_upgraded_and_taken_back_under_load() {
    let [old, new] = Release::both();
    let mut cluster = old.new_cluster("--coordinators 3 --workers 4").await;
    let [rack_a, rack_b] = [["worker-0", "worker-1"], ["worker-2", "worker-3"]];
    let load = Load::start(&cluster);

    restart(&mut cluster, &rack_a, Signal::TERM, &new).await;
    for node in ["ledger-0", "coordinator-0", "ledger-1", "coordinator-1"] {
        restart(&mut cluster, &[node], Signal::TERM, &new).await;
        load.goes_on().await;
    }
    // Every role now has both releases. Each leads in turn, and then each proves with the other's workers alone.
    for (leader, own_rack, release) in [("coordinator-2", rack_b, &old), ("coordinator-0", rack_a, &new)] {
        prove_under(&mut cluster, &load, leader).await;
        for worker in own_rack {
            cluster.end(worker, Signal::KILL).await;
        }
        load.goes_on().await;
        own_rack.iter().for_each(|worker| cluster.restart(worker, &[]));
        is_whole(&cluster, &own_rack, release).await;
    }
    for nodes in [&["ledger-2"][..], &["coordinator-2"], &rack_b] {
        restart(&mut cluster, nodes, Signal::TERM, &new).await;
    }
    load.goes_on().await;

    for nodes in [&rack_a[..], &rack_b, &["coordinator-0"], &["coordinator-1"], &["coordinator-2"], &["ledger-0"]] {
        restart(&mut cluster, nodes, Signal::KILL, &old).await;
        load.goes_on().await;
    }
    load.finish(&cluster).await;

    // After a power cut, guards of both releases must agree on who starts.
    let members = cluster.names("ledger");
    for member in &members {
        cluster.end(member, Signal::KILL).await;
    }
    members.iter().for_each(|member| cluster.restart(member, &[]));
    cluster.prove(2).await;

    // Nodes dial again after a message that they cannot read, which could hide one.
    for node in cluster.names("") {
        assert!(!cluster.log(&node).contains("malformed message"), "{node} got a message that it cannot read");
    }
}

#[tokio::test]
#[ignore = "needs a second build; run `cargo xtask upgrade-test`"]
async fn a_lone_coordinator_is_upgraded_taken_back_and_upgraded_again_while_it_prunes() {
    let [old, new] = Release::both();
    let mut cluster = old.new_cluster("--workers 4 --coordinator-flag=--keep-outcomes=2").await;
    let load = Load::start(&cluster);
    has_pruned(&cluster, 1).await;
    for (how, release) in [(Signal::TERM, &new), (Signal::KILL, &old), (Signal::KILL, &new)] {
        for nodes in [&["worker-0", "worker-1"][..], &["coordinator-0"], &["worker-2", "worker-3"]] {
            load.goes_on().await;
            restart(&mut cluster, nodes, how, release).await;
        }
    }
    has_pruned(&cluster, 2).await;
    for proof in load.finish(&cluster).await {
        assert_eq!(cluster.client.outcome(proof.batch_id).await.unwrap().state, proof.state);
    }
}
