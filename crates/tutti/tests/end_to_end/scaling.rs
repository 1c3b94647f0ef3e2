//! The number that an autoscaler follows.

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn a_lone_coordinator_that_restarts_with_no_workers_wants_as_many_as_before() {
    let mut cluster =
        Cluster::start(&format!("{TINY} --coordinator-flag=--cadence=3600 --coordinator-flag=--deadline=3600")).await;
    assert_eq!(cluster.client.status().await.unwrap().workers.wanted, 4, "nothing has been measured");
    cluster.prove(1).await;
    let hints = cluster.data_dir("coordinator-0").join("hints");
    let is_on_disk = || String::from_utf8_lossy(&std::fs::read(&hints).unwrap_or_default()).contains("workers_wanted");
    eventually("the load is on disk", async || is_on_disk()).await;

    cluster.signal_workers(Signal::KILL);
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    let status = cluster.client.status().await.unwrap();
    // One worker would do, and the other is a spare.
    assert_eq!((status.admitting, status.workers.alive, status.workers.wanted), (false, 0, 2));
    let metrics = cluster.request("coordinator-0", "GET", "/metrics").send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("\ntutti_workers_wanted 2\n"), "{metrics}");
}

#[tokio::test]
async fn a_scenario_sets_up_the_queues_of_a_running_cluster_and_leaves_its_faults_to_the_operator() {
    let cluster = Cluster::start("--curve bn254 --payments 2 --workers 3 --zones 3 --spot-percent 50").await;
    let mut workers = cluster.client.snapshot().await.unwrap().workers;
    workers.sort_by_key(|worker| worker.name.clone());
    let found = serde_json::to_string(&Vec::from_iter(workers.iter().map(|it| (&it.zone, it.transient)))).unwrap();
    assert_eq!(found, r#"[["zone-0",true],["zone-1",true],["zone-2",false]]"#);

    let scenario = r#"
        duration = 1
        workers = 3
        rollups = [{ queues = ["default", "other"], payments = 2, cadence = 1, deadline = 60 }]
        faults = [{ fault = "churn", at = [0, 0], for = 45 }]"#;
    std::fs::write(cluster.dir().join("scenario.toml"), scenario).unwrap();
    let (tutti, url) = (env!("CARGO_BIN_EXE_tutti"), cluster.url());
    let flags = "--scenario scenario.toml --token-file credentials/token --keys keys --out out";
    let output =
        succeeds(&mut program("timeout", cluster.dir(), &format!("-s KILL 600 {tutti} bench --url {url} {flags}")));
    assert!(output.contains("All 2 proofs verified") && output.contains("from 0 to 45: vanish"), "{output}");
    assert!(cluster.dir().join("out/faults.json").exists());
}

#[tokio::test]
async fn a_cluster_resumes_with_its_zones_and_spot_workers() {
    let kind_of_worker = async |cluster: &Cluster| {
        let worker = cluster.client.snapshot().await.unwrap().workers.remove(0);
        serde_json::to_string(&(worker.zone, worker.transient)).unwrap()
    };
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --zones 2 --spot-percent 100")).await;
    let before = kind_of_worker(&cluster).await;
    assert_eq!(before, r#"["zone-0",true]"#);
    let cluster = Cluster::start_in(cluster.stop(Signal::TERM).await, "").await;
    assert_eq!(kind_of_worker(&cluster).await, before);
}

/// Each fault falls while its batch fills, or in its proof.
#[test]
fn the_benchmark_takes_spot_workers_and_zones_away() {
    let (dir, tutti) = (Folder::new(), env!("CARGO_BIN_EXE_tutti"));
    let bench = format!("-s KILL 900 {tutti} bench --curve bn254 {TINY} --threads 1 --fill-time 1 --fill 100");
    let run = |flags| program("timeout", dir.path(), &format!("{bench} {flags}"));
    fails_saying(&mut run("--fault lose-other-zone"), "--zones 3");
    fails_saying(&mut run("--workers 1 --fault calm,vanish"), "--fault vanish would leave no worker");
    let output =
        succeeds(&mut run("--coordinators 3 --batches 5 --fault churn,churn,slow-zone,lose-zone,lose-other-zone"));
    assert!(output.contains("All 5 proofs verified"), "{output}");
}
