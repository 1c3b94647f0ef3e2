//! A leader that is short of workers, with no `--workers-needed` to tell it so.

use std::time::Duration;

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn a_leader_that_is_cut_off_from_a_large_minority_of_workers_is_replaced() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 8 --coordinators 3")).await;
    let leader = cluster.client.status().await.unwrap().leader;
    let standbys = cluster.names("coordinator").into_iter().filter(|name| *name != leader);
    let addresses = Vec::from_iter(standbys.map(|name| cluster.flag(&name, "--listen"))).join(",");
    for worker in ["worker-0", "worker-1", "worker-2"] {
        cluster.end(worker, Signal::KILL).await;
        cluster.restart(worker, &[format!("--coordinators={addresses}")]);
    }
    eventually("a standby leads all the workers", async || {
        let status = cluster.client.status().await.unwrap();
        status.leader != leader && status.workers.alive == 8
    })
    .await;
    cluster.prove(1).await;
}

/// Each coordinator reaches six workers of eight, so each standby sees only four that have a leader.
#[tokio::test]
async fn coordinators_that_are_cut_off_from_different_workers_do_not_take_turns() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 8 --coordinators 3")).await;
    let addresses = Vec::from_iter(cluster.names("coordinator").iter().map(|name| cluster.flag(name, "--listen")));
    for (number, worker) in cluster.names("worker").iter().enumerate().take(6) {
        let mut reached = addresses.clone();
        reached.remove(number / 2);
        cluster.end(worker, Signal::KILL).await;
        cluster.restart(worker, &[format!("--coordinators={}", reached.join(","))]);
    }
    let epoch = async || cluster.client.status().await.ok().map(|status| status.epoch);
    // A standby waits 2 s before it takes the seat. A busy host may cost an election too, so one quiet spell will do.
    eventually("one coordinator leads for 8 s", async || {
        let before = epoch().await;
        tokio::time::sleep(Duration::from_secs(8)).await;
        before.is_some() && epoch().await == before
    })
    .await;
    cluster.prove(1).await;
}

/// No core proves four such slices in a second, so the cadence takes every worker. An empty queue soon admits one batch
/// all the same, to measure the workers again.
#[tokio::test]
async fn with_too_few_workers_for_the_cadence_batches_are_refused_until_they_return() {
    let mut cluster =
        Cluster::start("--circuit random --slices 4 --rows-log2 18 --workers 2 --coordinator-flag=--cadence=1").await;
    cluster.prove(1).await;
    cluster.end("worker-0", Signal::KILL).await;
    eventually("the worker is missed", async || cluster.client.status().await.unwrap().workers.alive == 1).await;

    let (batch, leader) = (cluster.generate(2), cluster.client.status().await.unwrap().leader);
    let mut last_id = 1;
    let refusal = loop {
        let request = cluster.request(&leader, "POST", "/v1/batches").header("Idempotency-Key", last_id);
        let answer = request.body(batch.clone()).send().await.unwrap();
        if answer.status() != 202 {
            break answer;
        }
        last_id += 1;
    };
    assert!(refusal.status() == 503 && refusal.headers().contains_key("Retry-After"), "{refusal:?}");
    assert!(refusal.text().await.unwrap().contains("1 workers are alive and 2 are needed"));
    cluster.restart("worker-0", &[]);
    assert_eq!(cluster.prove(3).await.batch_id, last_id + 1);
}
