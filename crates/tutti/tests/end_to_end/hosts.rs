//! `bench/hosts/node`, which plays one machine's part in a benchmark.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn a_benchmarks_stop_leaves_the_keys_and_nothing_that_would_halt_the_next_ledger() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    cluster.prove(1).await;

    // Where the script puts a coordinator's disk, a lone worker's, and that of one of several on a host.
    let state = cluster.dir().join("state");
    let disks = [("coordinator-0", "ledger-mirror"), ("worker-0", "lone"), ("worker-1", "several/1")]
        .map(|(name, folder)| (name, state.join("7700").join(folder)));
    for (name, disk) in &disks {
        cluster.end(name, Signal::KILL).await;
        fs::create_dir_all(disk).unwrap();
        fs::rename(cluster.data_dir(name), disk).unwrap();
    }
    let mut stop = Command::new("bash");
    // The nodes have ended, so it need kill nothing.
    stop.args(["-c", "pkill() { :; }; source \"$0\" stop"]).arg(repository().join("bench/hosts/node"));
    succeeds(stop.env("KIT", cluster.dir()).env("STATE", &state).env("PORT", "7700"));

    for (name, disk) in &disks[1..] {
        let left =
            Vec::from_iter(disk.read_dir().unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()));
        assert!(left.iter().any(|file| file.starts_with("keys-")), "{name} has lost its keys");
    }
    fs::remove_dir_all(cluster.archive()).unwrap();
    succeeds(cluster.tutti("ledger init --archive archive --data-dir").arg(&disks[0].1));
    for (name, disk) in &disks {
        cluster.restart(name, &[format!("--data-dir={}", disk.display())]);
    }
    cluster.ready().await;
    assert_eq!(cluster.prove(2).await.batch_id, 1);
}
