//! One group of copies forgets, and nothing is lost. The workers come back with empty disks and new names, so only the
//! other group remembers anything.

use std::path::PathBuf;

use rustix::process::Signal;
use tutti_client::Batch;

use crate::support::*;

const LONE: &str = "coordinator-0";

/// Ends every node in this role, and empties its disk.
async fn lose_all(cluster: &Cluster, role: &str) {
    cluster.end_all(role).await;
    cluster.names(role).iter().for_each(|node| cluster.wipe(node));
}

fn start_workers_under_new_names(cluster: &mut Cluster) {
    for worker in cluster.names("worker") {
        cluster.restart(&worker, &[format!("--name=pod-{:08x}", rand::random::<u32>())]);
    }
}

/// Each coordinator's first answer, other than 503, must be the batch as it was.
pub async fn assert_kept(cluster: &Cluster, batch: &Batch) {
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

fn disks(cluster: &Cluster, role: &str) -> Vec<PathBuf> {
    cluster.names(role).iter().map(|name| cluster.data_dir(name)).collect()
}

/// These copies go back to before a proof, an idempotency key and a revocation.
async fn goes_back(flags: &str, copies: fn(&Cluster) -> Vec<PathBuf>) {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 {ALWAYS_ADMIT} {flags}")).await;
    let (keepers, copies) = (["coordinator", "ledger"], copies(&cluster));
    cluster.prove(1).await;
    for role in keepers {
        cluster.end_all(role).await;
    }
    copies.iter().for_each(|copy| keep_copy(copy));
    keepers.iter().for_each(|role| cluster.restart_all(role));
    let second = cluster.prove(2).await;
    cluster.client.revoke_by_force("worker-0").await.unwrap();

    cluster.end_all("").await;
    lose_all(&cluster, "worker").await;
    copies.iter().for_each(|copy| put_back(copy));
    keepers.iter().for_each(|role| cluster.restart_all(role));
    assert_eq!([cluster.submit(12).await, cluster.submit(2).await, cluster.submit(13).await], [3, 2, 4]);
    start_workers_under_new_names(&mut cluster);
    cluster.proof(4).await;
    assert_kept(&cluster, &second).await;
    assert_eq!(cluster.client.status().await.unwrap().credentials.unwrap().revoked, ["worker-0"]);
    cluster.copies_work().await;
}

#[tokio::test]
async fn mirrors_that_all_go_back_lose_nothing_and_reuse_no_id() {
    for flags in ["--coordinators 1", "--coordinators 3", "--coordinators 3 --members 3"] {
        goes_back(flags, |cluster| disks(cluster, "coordinator")).await;
    }
}

#[tokio::test]
async fn an_archive_that_goes_back_loses_nothing_and_reuses_no_id() {
    for flags in ["--coordinators 1", "--coordinators 3"] {
        goes_back(flags, |cluster| vec![cluster.archive()]).await;
    }
    goes_back("--coordinators 3 --members 3", |cluster| disks(cluster, "ledger")).await;
}

#[tokio::test]
async fn an_archive_that_goes_back_under_a_running_leader_is_filled_again() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    cluster.prove(1).await;
    let while_paused = |change: fn(&std::path::Path)| {
        cluster.names("coordinator").iter().for_each(|name| cluster.signal_with_children(name, Signal::STOP));
        change(&cluster.archive());
        cluster.names("coordinator").iter().for_each(|name| cluster.signal_with_children(name, Signal::CONT));
    };
    while_paused(keep_copy);
    let second = cluster.prove(2).await;
    while_paused(put_back);
    assert_eq!(cluster.prove(3).await.batch_id, 3);

    // Now the other group's turn may come.
    cluster.copies_work().await;
    lose_all(&cluster, "coordinator").await;
    cluster.restart_all("coordinator");
    assert_kept(&cluster, &second).await;
    assert_eq!(cluster.prove(4).await.batch_id, 4);
}

#[tokio::test]
async fn a_new_ledger_that_was_made_in_place_of_a_restore_is_the_old_one() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let first = cluster.prove(1).await;
    lose_all(&cluster, "").await;
    assert!(succeeds(&mut cluster.ledger("init")).contains("nothing was changed"));
    cluster.restart_all("coordinator");
    start_workers_under_new_names(&mut cluster);
    assert_kept(&cluster, &first).await;
    assert_eq!(cluster.prove(2).await.batch_id, 2);
}

#[tokio::test]
async fn a_lone_coordinator_that_needs_no_worker_reuses_no_id_while_it_has_none() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 {ALWAYS_ADMIT}")).await;
    let first = cluster.prove(1).await;
    lose_all(&cluster, "").await;
    cluster.restart_all("coordinator");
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
    cluster.restart_all("coordinator");
    start_workers_under_new_names(&mut cluster);
    assert_kept(&cluster, &first).await;
    assert_eq!(cluster.prove(2).await.batch_id, 2);

    lose_all(&cluster, "coordinator").await;
    std::fs::remove_dir_all(cluster.archive().join("chain")).unwrap();
    cluster.restart_all("coordinator");
    eventually("the coordinator says what it waits for", async || {
        let Ok(answer) = cluster.request(LONE, "GET", "/v1/status").send().await else { return false };
        assert_eq!(answer.status(), 503);
        answer.text().await.unwrap().contains("tutti ledger init")
    })
    .await;
    succeeds(&mut cluster.ledger("init"));
    assert_eq!(cluster.prove(3).await.batch_id, 1);
}
