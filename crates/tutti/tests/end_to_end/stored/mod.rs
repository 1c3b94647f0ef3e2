//! What users stored with an earlier program opens whole. `make.py` had that program write each fixture, which is the
//! folder of a `tutti up` that was killed: test keys, credentials, a payments state, the nodes' disks and a backup.
//!
//! ```text
//! default    payments on bn254      1 proven   2 failed   3 waits   4 waits, and is cancelled
//! inkwell    random on bls12-381    1 to 3 pruned         4 and 5 proven
//! ```
//!
//! Batch N has the idempotency key `key-N`, and the name `stolen` is revoked. The replicated ledger is from etcd 3.4.

mod answers;
mod before_queues;
mod circom;
mod folders;
mod left_over;
mod mistakes;

use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use serde_json::Value;

use crate::support::*;

/// The commit of the program that wrote the fixtures.
const WRITER: &str = "0ae5b47";

/// Unpacks the fixture of this kind of ledger, or the part of it under `path`.
fn unpack_part(kind: &str, path: &str, dir: &Path) {
    unpack_fixture(&format!("{WRITER}-{kind}"), path, dir);
}

fn unpack_fixture(name: &str, path: &str, dir: &Path) {
    let named = |end| repository().join(format!("crates/tutti/tests/end_to_end/stored/{name}.tar.{end}"));
    let fixture = ["gz", "xz"].map(named).into_iter().find(|fixture| fixture.exists()).unwrap();
    succeeds(Command::new("tar").args(["--no-same-owner", "-xf"]).arg(fixture).arg(path).current_dir(dir));
}

fn unpack(kind: &str) -> Folder {
    unpack_cluster(&format!("{WRITER}-{kind}"))
}

fn unpack_cluster(name: &str) -> Folder {
    let folder = Folder::new();
    unpack_fixture(name, ".", folder.path());
    // A fixture has no logs, and `tutti up` tells by this one that a coordinator has run in the folder.
    std::fs::create_dir(folder.path().join("logs")).unwrap();
    std::fs::write(folder.path().join("logs/coordinator-0.log"), "").unwrap();
    folder
}

fn file(cluster: &Cluster, name: &str) -> Bytes {
    std::fs::read(cluster.dir().join(name)).unwrap().into()
}

/// The outcomes in this file, which the earlier program printed, must be the first that are listed, with every field.
async fn assert_lists(cluster: &Cluster, file_name: &str, queue: &str, after: u64) {
    let stored = file(cluster, file_name);
    let stored: Vec<Value> = serde_json::Deserializer::from_slice(&stored).into_iter().map(Result::unwrap).collect();
    let listed: Vec<Value> = cluster.client.get(&format!("v1/queues/{queue}/outcomes?after={after}")).await.unwrap();
    assert_eq!(stored.len(), 2);
    assert_eq!(listed[..2], stored);
}

async fn assert_holds_all_that_was_stored(cluster: &Cluster) {
    let inkwell = cluster.client.clone().for_queue("inkwell");
    assert_lists(cluster, "outcomes", "default", 0).await;
    assert_lists(cluster, "inkwell-outcomes", "inkwell", 3).await;
    fails_saying(&mut cluster.tutti("outcomes --queue inkwell"), "up to id 3 were pruned");

    let (first, waiting) = (cluster.proof(1).await, cluster.proof(3).await);
    let [first, waiting] = [first, waiting].map(|batch| batch.into_receipt().unwrap().public_inputs);
    assert_eq!(waiting[..2], first[2..], "batch 3 starts where batch 1 ended");
    assert!(cluster.failure(4).await.contains("cancelled"));

    for (id, name) in [(1, "batch-1"), (2, "batch-1"), (3, "batch-3")] {
        assert_eq!(cluster.client.submit(file(cluster, name), &format!("key-{id}")).await.unwrap().batch_id, id);
    }
    assert_eq!(cluster.client.submit_rewinding(file(cluster, "batch-3"), "key-4").await.unwrap().batch_id, 4);
    for id in 1..=5 {
        let repeated = inkwell.submit(file(cluster, &format!("inkwell-{id}")), &format!("key-{id}")).await;
        assert_eq!(repeated.unwrap().batch_id, id);
    }
    fails_saying(&mut cluster.tutti("submit batch-3 --idempotency-key key-1"), "another batch");
    assert_eq!(cluster.client.status().await.unwrap().credentials.unwrap().revoked, ["stolen"]);

    let as_reader = |args: &str| cluster.tutti(&format!("{args} --url {} --token-file reader-token", cluster.url()));
    succeeds(&mut as_reader("receipt 1"));
    fails_saying(&mut as_reader("cancel 1"), "role");
}

/// The stored payments state packs a batch that the stored chain takes, and each queue goes on from its last id.
async fn assert_goes_on(cluster: &Cluster) {
    succeeds(&mut cluster.tutti("payments pack --state state payment-2.json --out batch-5"));
    assert_eq!(cluster.client.submit(file(cluster, "batch-5"), "key-5").await.unwrap().batch_id, 5);
    cluster.proof(5).await;
    let receipt = succeeds(&mut cluster.tutti("submit --queue inkwell inkwell-1 --wait"));
    assert_eq!(serde_json::from_str::<Value>(&receipt).unwrap()["batch_id"], 6);
}

#[tokio::test]
async fn an_embedded_ledger_opens_whole() {
    let cluster = Cluster::start_in(unpack("embedded"), "").await;
    assert_holds_all_that_was_stored(&cluster).await;
    assert_goes_on(&cluster).await;
    let token = crate::joining::Token::add(&cluster, "join-token");
    token.start_worker(&cluster, "spot", "spot").until_logged("following a leader", 1).await;
}

#[tokio::test]
async fn a_replicated_ledger_opens_whole() {
    let cluster = Cluster::start_in(unpack("replicated"), "").await;
    assert_holds_all_that_was_stored(&cluster).await;
    assert_goes_on(&cluster).await;
}

/// No worker runs between the import and the loss, so the archive must have been given the waiting body too.
async fn assert_outlasts_its_old_disks(kind: &str, data_dirs: &[&str]) {
    let folder = unpack(kind);
    let coordinators = data_dirs.iter().filter(|dir| dir.starts_with("coordinator")).count();
    let mut init = tutti(folder.path(), "ledger init --archive archive");
    if coordinators > 1 {
        // Nobody listens on these ports yet.
        let addresses = Vec::from_iter((0..coordinators).map(|_| format!("127.0.0.1:{}", tutti_testing::free_port())));
        init.args(["--credentials", "credentials", "--coordinators", &addresses.join(",")]);
    }
    let summary = succeeds(init.args(data_dirs.iter().map(|dir| format!("--data-dir=data/{dir}"))));
    assert!(summary.contains("default: last id 4, outcomes 2, waiting 2, idempotency keys 4"), "{summary}");
    std::fs::remove_dir_all(folder.path().join("data")).unwrap();

    let cluster = Cluster::start_in(folder, "").await;
    assert_holds_all_that_was_stored(&cluster).await;
    assert_goes_on(&cluster).await;
}

#[tokio::test]
async fn an_embedded_ledger_is_imported_by_init_and_survives_the_loss_of_its_disk() {
    assert_outlasts_its_old_disks("embedded", &["coordinator-0"]).await;
}

#[tokio::test]
async fn a_replicated_ledger_is_imported_by_init_and_survives_the_loss_of_all_its_disks() {
    assert_outlasts_its_old_disks("replicated", &["coordinator-0", "coordinator-1", "coordinator-2", "ledger-1"]).await;
}

#[tokio::test]
async fn a_backup_is_restored_whole() {
    let folder = unpack("embedded");
    std::fs::remove_dir_all(folder.path().join("data")).unwrap();
    let restore = "ledger restore --from backup --last-id default=4 --last-id inkwell=5 --archive archive --yes";
    fails_saying(&mut tutti(folder.path(), restore), "--waiting prove");
    succeeds(tutti(folder.path(), restore).args(["--waiting", "prove"]));
    let cluster = Cluster::start_in(folder, "").await;
    assert_holds_all_that_was_stored(&cluster).await;
    assert_goes_on(&cluster).await;
}

#[test]
fn a_payments_state_goes_back_by_its_stored_undo_records() {
    let folder = unpack("embedded");
    succeeds(&mut tutti(folder.path(), "payments rewind --state state --back 1"));
    succeeds(&mut tutti(folder.path(), "payments pack --keys keys --state state payment-1.json --out again"));
    let read = |name| std::fs::read(folder.path().join(name)).unwrap();
    // A batch has since got another mark at its start, and a checksum at its end.
    let again = read("again");
    assert_eq!([b"tutti/b1", &again[8..again.len() - 32]].concat(), read("batch-3"));
}

/// `make_beyond.py` made the fixture.
#[tokio::test]
async fn a_saved_batch_that_would_now_be_refused_fails_in_its_turn() {
    let cluster = Cluster::start_in(unpack_cluster("55409c0c-beyond"), "").await;
    let why = cluster.failure(1).await;
    assert!(why.contains("--accounts-max 32"), "{why}");
    cluster.proof(2).await;
}
