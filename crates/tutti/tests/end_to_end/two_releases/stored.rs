//! What the older release has stored opens whole in the newer: from the disks, from the archive, and from a backup.
//!
//! ```text
//! 1 to 64 pruned into the archive    65 and 66 proven    67 waits    68 waits, and is cancelled
//! ```
//!
//! Batch N has the idempotency key `key-N`, and the name `stolen` is revoked.

use std::ops::RangeInclusive;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use rustix::process::Signal;
use tutti_client::Batch;

use super::{Release, has_pruned};
use crate::stored::lose_all_disks;
use crate::support::*;

/// What the older release's clients have kept.
struct Kept {
    body: Bytes,
    proofs: Vec<Batch>,
    reader_token: String,
}

#[tokio::test]
#[ignore = "needs a second build; run `cargo xtask upgrade-test`"]
async fn an_embedded_ledger_opens_whole() {
    assert_opens_whole(1).await;
}

#[tokio::test]
#[ignore = "needs a second build; run `cargo xtask upgrade-test`"]
async fn a_replicated_ledger_opens_whole() {
    assert_opens_whole(3).await;
}

async fn assert_opens_whole(coordinators: u32) {
    let [old, new] = Release::both();
    let flags =
        format!("--coordinators {coordinators} --workers 2 {ALWAYS_ADMIT} --coordinator-flag=--keep-outcomes=2");
    let (folder, kept) = store(&old, &flags).await;
    shell(folder.path(), "cp -a archive stored-archive");

    let mut cluster = Cluster::launch(&new.program, folder, &flags).await;
    kept.assert_served(&cluster, 1..=66).await;

    lose_all_disks(&cluster, &cluster.names("")).await;
    shell(cluster.dir(), "rm -r archive && mv stored-archive archive");
    restore(&mut cluster, &new, "").await;
    kept.assert_served(&cluster, 1..=66).await;

    // A backup lacks the outcomes that were pruned.
    lose_all_disks(&cluster, &cluster.names("")).await;
    shell(cluster.dir(), "rm -r archive && mkdir archive");
    restore(&mut cluster, &new, "--from backup --last-id 68 --new-archive").await;
    kept.assert_served(&cluster, 65..=66).await;
}

/// Has the older release write all of it, and then kills that cluster.
async fn store(old: &Release, flags: &str) -> (Folder, Kept) {
    let cluster = old.new_cluster(flags).await;
    let run = |args: &str| succeeds(&mut program(&old.program, cluster.dir(), args));
    let reader_token = run("credentials add-token reader --role read").trim().into();
    cluster.client.revoke_by_force("stolen").await.unwrap();
    run("generate --seed 1 --out batch");
    let body = std::fs::read(cluster.dir().join("batch")).unwrap().into();
    let mut kept = Kept { body, proofs: Vec::new(), reader_token };
    for id in 1..=66 {
        kept.send(&cluster, id).await;
        kept.proofs.push(cluster.client.outcome(id).await.unwrap());
    }
    has_pruned(&cluster, 1).await;
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
    }
    for id in [67, 68] {
        run(&format!("submit batch --idempotency-key key-{id}"));
    }
    run("cancel 68 --timeout 240");
    for coordinator in cluster.names("coordinator") {
        cluster.end(&coordinator, Signal::KILL).await;
    }
    run(&format!("ledger backup --out backup {}", ledger_flags(&cluster)));
    (cluster.stop(Signal::KILL).await, kept)
}

/// Makes the ledger again on empty disks, and starts every node.
async fn restore(cluster: &mut Cluster, release: &Release, flags: &str) {
    cluster.names("ledger").iter().for_each(|member| cluster.restart(member, &[]));
    let args = format!("ledger restore --archive archive {flags} {}", ledger_flags(cluster));
    succeeds(&mut program(&release.program, cluster.dir(), &args));
    for node in [cluster.names("coordinator"), cluster.names("worker")].concat() {
        cluster.restart(&node, &[]);
    }
    cluster.ready().await;
}

/// How `tutti ledger` finds either kind of ledger.
fn ledger_flags(cluster: &Cluster) -> String {
    match cluster.names("ledger").first() {
        Some(member) => format!("--members {} --credentials credentials", cluster.flag(member, "--members")),
        None => "--data-dir data/coordinator-0".into(),
    }
}

impl Kept {
    async fn send(&self, cluster: &Cluster, id: u64) {
        assert_eq!(cluster.client.submit(self.body.clone(), &format!("key-{id}")).await.unwrap().batch_id, id);
    }

    async fn assert_served(&self, cluster: &Cluster, proven: RangeInclusive<u64>) {
        for proof in self.proofs.iter().filter(|proof| proven.contains(&proof.batch_id)) {
            assert_eq!(cluster.proof(proof.batch_id).await.state, proof.state);
        }
        cluster.proof(67).await;
        assert!(cluster.failure(68).await.contains("cancelled"));
        for id in 1..=68 {
            self.send(cluster, id).await;
        }
        assert_eq!(cluster.client.status().await.unwrap().credentials.unwrap().revoked, ["stolen"]);
        let access = format!("--url {} --token {} --timeout 240", cluster.url(), self.reader_token);
        let as_reader = |args: &str| {
            let mut command = cluster.tutti(&format!("{args} {access}"));
            command.args(cluster.description["ca"].as_str().map(|file| format!("--ca={file}")));
            command
        };
        succeeds(&mut as_reader("receipt 66"));
        fails_saying(&mut as_reader("cancel 66"), "role");
        assert_eq!(cluster.prove(2).await.batch_id, 69);
    }
}

fn shell(dir: &Path, script: &str) {
    succeeds(Command::new("sh").args(["-c", script]).current_dir(dir));
}
