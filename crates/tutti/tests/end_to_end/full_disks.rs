//! A mirror's disk that another program fills.

use std::fs::File;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

/// A lone coordinator on a small disk of its own, and an empty file there.
struct SmallDisk {
    _coordinator: Running,
    filler: File,
    cluster: Cluster,
}

impl SmallDisk {
    /// It has proven one batch.
    async fn start(flags: &str) -> Option<SmallDisk> {
        let unshare = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--mount"]);
            command
        };
        if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
            eprintln!("SKIPPED: this test needs a kernel that lets users make namespaces");
            return None;
        }
        let cluster = Cluster::start(flags).await;
        cluster.end("coordinator-0", Signal::TERM).await;
        let disk = cluster.data_dir("coordinator-0");
        let mut on_small_disk = unshare();
        on_small_disk.args(["sh", "-c", r#"mount -t tmpfs -o size=208m disk "$0" && exec "$@""#]).arg(&disk);
        let coordinator = Running(
            on_small_disk.args(cluster.argv("coordinator-0")).stderr(cluster.new_log("small-disk")).spawn().unwrap(),
        );
        cluster.prove(1).await;
        let filler = File::create(format!("/proc/{}/root{}/filler", coordinator.0.id(), disk.display())).unwrap();
        Some(SmallDisk { _coordinator: coordinator, filler, cluster })
    }
}

fn fill(mut filler: &File) {
    std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
}

#[tokio::test]
async fn saved_batches_outlast_a_disk_that_another_program_fills_and_the_status_says_what_frees_them() {
    let Some(SmallDisk { cluster, filler, .. }) = &SmallDisk::start(&format!("{TINY} {ALWAYS_ADMIT}")).await else {
        return;
    };
    cluster.hold(Vec::from_iter((2..=16).map(|seed| cluster.generate(seed)))).await;
    fill(filler);
    cluster.signal_workers(Signal::CONT);
    eventually("the status says that the disk is full", async || {
        fill(filler);
        let status = cluster.request("coordinator-0", "GET", "/v1/status").send().await.unwrap();
        status.text().await.unwrap().contains("disk is full")
    })
    .await;
    fill(filler);
    let refusal = cluster.request("coordinator-0", "POST", "/v1/batches").body(cluster.generate(17)).send().await;
    assert_eq!(refusal.unwrap().status(), 503);
    cluster.proof(1).await;

    filler.set_len(0).unwrap();
    for id in 2..=16 {
        cluster.proof(id).await;
    }
    assert_eq!(cluster.prove(17).await.batch_id, 17);
}

#[tokio::test]
async fn with_the_ledgers_disk_full_the_status_does_not_say_that_batches_are_admitted() {
    let Some(SmallDisk { cluster, filler, .. }) = &SmallDisk::start(TINY).await else { return };
    // Less than the reserve stays free.
    std::io::copy(&mut std::io::Read::take(std::io::repeat(0), 100 << 20), &mut &*filler).unwrap();
    eventually("it admits no batch", async || !cluster.client.status().await.unwrap().admitting).await;
    let status: Value = cluster.client.get("v1/status").await.unwrap();
    assert_eq!(status["admitting"], false);
    let snapshot: Value = cluster.client.get("v1/cluster").await.unwrap();
    let list: Value = cluster.client.get("v1/queues").await.unwrap();
    for queue in [&status["queues"][0], &snapshot["queues"][0], &list[0]] {
        assert!(queue["admitting"] == false && queue["problems"].to_string().contains("disk is full"), "{queue}");
    }
    fails_once_answered(&mut cluster.tutti("status"), "disk is full");

    filler.set_len(0).unwrap();
    eventually("it admits batches", async || cluster.client.status().await.unwrap().admitting).await;
    cluster.prove(2).await;
}
