//! Mirrors and an archive from before spares and bundles, which `make_folders.py` describes.

use rustix::process::Signal;

use super::*;

const UP: &str = "--coordinators 3 --workers 1 --coordinator-flag=--workers-needed=0";

#[tokio::test]
async fn mirrors_of_plain_files_open_whole_and_then_shut_the_earlier_program_out() {
    let cluster = Cluster::start_in(unpack_cluster("f2d7d8c3-folders"), UP).await;
    let stored: Value = serde_json::from_slice(&file(&cluster, "receipt-1")).unwrap();
    let receipt: Value = serde_json::from_str(&succeeds(&mut cluster.tutti("receipt 1"))).unwrap();
    assert_eq!(receipt["proof"], stored["proof"]);
    cluster.proof(2).await;
    assert_eq!(cluster.client.submit(file(&cluster, "batch-2"), "key-2").await.unwrap().batch_id, 2);
    assert_eq!(cluster.prove(3).await.batch_id, 3);

    // That program refuses a copy whose label begins with a number above 5. It may still read the archive.
    assert!(file(&cluster, "data/coordinator-0/chain/label")[0] > 5);
    assert_eq!(file(&cluster, "archive/chain/label")[0], 5);
    cluster.stop(Signal::TERM).await;
}

#[tokio::test]
async fn mirrors_of_plain_files_refill_an_archive() {
    let dir = unpack_cluster("f2d7d8c3-folders");
    std::fs::remove_dir_all(dir.path().join("archive/chain")).unwrap();
    let disks = [0, 1, 2].map(|number| format!("--data-dir data/coordinator-{number}")).join(" ");
    succeeds(&mut tutti(dir.path(), &format!("ledger init --new-archive --archive archive {disks}")));
    let cluster = Cluster::start_in(dir, UP).await;
    cluster.proof(1).await;
    cluster.proof(2).await;
}
