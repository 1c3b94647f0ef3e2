//! The dashboard, in a real browser.

use std::process::Command;

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn the_dashboard_shows_a_cluster_and_its_troubles() {
    // A name comes from a worker, so it must never be taken for markup.
    let mut cluster = Cluster::start(&format!("{TINY} --workers 6")).await;
    cluster.end("worker-5", Signal::KILL).await;
    cluster.restart("worker-5", &["--host=<img/src=x>".into()]);
    cluster.ready().await;
    cluster.prove(1).await;

    // Batch 2 needs stand-ins, and batch 3 is held in its first round.
    let workers = cluster.names("worker");
    let batches = [2, 3].map(|seed| cluster.generate(seed));
    workers[..3].iter().for_each(|worker| signal(cluster.pid(worker), Signal::STOP));
    cluster.client.submit(batches[0].clone(), "helped").await.unwrap();
    cluster.proof(2).await;
    workers[..3].iter().for_each(|worker| signal(cluster.pid(worker), Signal::CONT));
    cluster.ready().await;
    workers.iter().for_each(|worker| signal(cluster.pid(worker), Signal::STOP));
    cluster.client.submit(batches[1].clone(), "held").await.unwrap();

    succeeds(
        Command::new("node").arg(repository().join("tests/js/dashboard.js")).args([cluster.url(), cluster.token()]),
    );
}
