//! Disks that are old or empty, beside a sound archive. The workers come back with empty disks and new names, so only the
//! archive remembers anything.

use std::process::Command;

use rustix::process::Signal;
use tutti_client::Batch;

use crate::old_ledger::{cluster_with_old_copies, go_back, keep_copy, lose_the_machines, old_copy};
use crate::support::*;

const LONE: &str = "coordinator-0";

/// Ends every node in this role, and empties its disk.
async fn lose_all(cluster: &Cluster, role: &str) {
    for node in cluster.names(role) {
        cluster.end(&node, Signal::KILL).await;
        cluster.wipe(&node);
    }
}

fn start_coordinators(cluster: &mut Cluster) {
    cluster.names("coordinator").iter().for_each(|coordinator| cluster.restart(coordinator, &[]));
}

fn start_workers_under_new_names(cluster: &mut Cluster) {
    for worker in cluster.names("worker") {
        cluster.restart(&worker, &[format!("--name=pod-{:08x}", rand::random::<u32>())]);
    }
}

/// Each coordinator's first answer, other than 503, must be the batch as it was.
async fn assert_kept(cluster: &Cluster, batch: &Batch) {
    let path = format!("/v1/batches/{}", batch.batch_id);
    for coordinator in cluster.names("coordinator") {
        eventually("the coordinator answers", async || {
            assert!(!has_ended(cluster.pid(&coordinator)), "{coordinator} has ended");
            let Ok(answer) = cluster.request(&coordinator, "GET", &path).send().await else { return false };
            let (status, text) = (answer.status(), answer.text().await.unwrap());
            if status != 503 {
                assert_eq!(status, 200, "{text}");
                assert_eq!(serde_json::from_str::<Batch>(&text).unwrap().state, batch.state);
            }
            status == 200
        })
        .await;
    }
}

#[tokio::test]
async fn a_replicated_ledger_that_has_gone_back_with_all_its_coordinators_loses_nothing() {
    let mut cluster = cluster_with_old_copies("").await;
    let second = cluster.prove(2).await;
    cluster.client.revoke("worker-0").await.unwrap();
    lose_all(&cluster, "worker").await;
    lose_all(&cluster, "coordinator").await;
    go_back(&mut cluster).await;
    start_coordinators(&mut cluster);
    start_workers_under_new_names(&mut cluster);

    assert_kept(&cluster, &second).await;
    assert_eq!(cluster.client.status().await.unwrap().credentials.unwrap().revoked, ["worker-0"]);
    assert_eq!(cluster.prove(3).await.batch_id, 3);
}

#[tokio::test]
async fn a_replicated_ledger_that_has_gone_back_reuses_no_id_before_its_first_worker_comes() {
    let mut cluster = cluster_with_old_copies(&format!("--workers 1 {ALWAYS_ADMIT}")).await;
    let second = cluster.prove(2).await;
    lose_all(&cluster, "worker").await;
    lose_all(&cluster, "coordinator").await;
    go_back(&mut cluster).await;
    start_coordinators(&mut cluster);
    assert_eq!([cluster.submit(12).await, cluster.submit(13).await], [3, 4]);

    start_workers_under_new_names(&mut cluster);
    cluster.proof(4).await;
    assert_kept(&cluster, &second).await;
}

#[tokio::test]
async fn a_new_ledger_that_was_made_in_place_of_a_restore_is_the_old_one() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let first = cluster.prove(1).await;
    lose_all(&cluster, "worker").await;
    lose_the_machines(&mut cluster).await;

    // The operator does not even name the archive.
    succeeds(&mut cluster.ledger("init"));
    start_coordinators(&mut cluster);
    start_workers_under_new_names(&mut cluster);
    assert_kept(&cluster, &first).await;
    assert_eq!(cluster.prove(2).await.batch_id, 2);
}

#[tokio::test]
async fn a_lone_coordinator_with_an_old_or_a_new_disk_loses_nothing() {
    let mut cluster = Cluster::start(TINY).await;
    let disk = cluster.data_dir(LONE);
    cluster.prove(1).await;
    cluster.end(LONE, Signal::KILL).await;
    keep_copy(&disk);
    cluster.restart(LONE, &[]);
    let mut last = cluster.prove(2).await;

    let mut put_old_disk_back = Command::new("mv");
    put_old_disk_back.args([old_copy(&disk), disk.clone()]);
    let mut make_new_ledger = cluster.tutti("ledger init --data-dir");
    make_new_ledger.arg(&disk);
    for (id, step) in (3..).zip([Some(put_old_disk_back), None, Some(make_new_ledger)]) {
        lose_all(&cluster, "").await;
        if let Some(mut step) = step {
            succeeds(&mut step);
        }
        start_coordinators(&mut cluster);
        start_workers_under_new_names(&mut cluster);
        assert_kept(&cluster, &last).await;
        last = cluster.prove(id).await;
        assert_eq!(last.batch_id, id);
    }
}

#[tokio::test]
async fn a_lone_coordinator_that_needs_no_worker_reuses_no_id_while_it_has_none() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 {ALWAYS_ADMIT}")).await;
    let first = cluster.prove(1).await;
    lose_all(&cluster, "").await;
    start_coordinators(&mut cluster);
    assert_eq!([cluster.submit(2).await, cluster.submit(1).await], [2, 1]);
    assert_kept(&cluster, &first).await;
}

#[tokio::test]
async fn ids_outlast_every_disk_and_a_rotation_until_a_new_ledger_is_made_on_purpose() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    let first = cluster.prove(1).await;
    lose_all(&cluster, "").await;
    for step in ["begin", "switch", "finish"] {
        succeeds(&mut cluster.tutti(&format!("credentials rotate {step}")));
    }
    start_coordinators(&mut cluster);
    start_workers_under_new_names(&mut cluster);
    assert_kept(&cluster, &first).await;
    assert_eq!(cluster.prove(2).await.batch_id, 2);

    lose_all(&cluster, "coordinator").await;
    std::fs::remove_dir_all(cluster.flag(LONE, "--archive")).unwrap();
    start_coordinators(&mut cluster);
    eventually("the coordinator has ended", async || has_ended(cluster.pid(LONE))).await;
    assert!(cluster.log(LONE).contains("tutti ledger init"), "{}", cluster.log(LONE));
    succeeds(cluster.tutti("ledger init --archive archive --data-dir").arg(cluster.data_dir(LONE)));
    start_coordinators(&mut cluster);
    assert_eq!(cluster.prove(3).await.batch_id, 1);
}
