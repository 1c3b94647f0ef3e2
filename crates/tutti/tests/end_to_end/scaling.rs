//! The number that an autoscaler follows.

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn a_lone_coordinator_that_restarts_with_no_workers_wants_as_many_as_before() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinator-flag=--cadence=3600 --coordinator-flag=--deadline=3600")).await;
    assert_eq!(cluster.client.status().await.unwrap().workers.wanted, 4, "nothing has been measured");
    cluster.prove(1).await;
    eventually("the load is recorded", async || cluster.log("coordinator-0").contains("recorded the load")).await;

    cluster.signal_workers(Signal::KILL);
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    let status = cluster.client.status().await.unwrap();
    // One worker would do, and the other is a spare.
    assert_eq!((status.admitting, status.workers.alive, status.workers.wanted), (false, 0, 2));
    let metrics = cluster.request("coordinator-0", "GET", "/metrics").send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("\ntutti_workers_wanted 2\n"), "{metrics}");
}
