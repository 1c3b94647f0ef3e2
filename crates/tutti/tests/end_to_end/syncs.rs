//! What a batch costs a mirror's disk.

use std::fs;
use std::process::Command;

use bytes::Bytes;
use rustix::process::Signal;

use crate::resuming::{large_batch, start_with_ballast};
use crate::support::*;

const NAME: &str = "coordinator-0";

/// The files and folders of the mirror's ledger that have been synced, once for each sync.
fn synced(cluster: &Cluster) -> Vec<String> {
    let trace = fs::read_to_string(cluster.dir().join("trace")).unwrap_or_default();
    let paths = trace.lines().filter_map(|line| Some(line.split_once(&format!("/{NAME}/"))?.1.split_once('>')?.0));
    paths.filter(|path| path.starts_with("chain") || path.starts_with("spare-files")).map(String::from).collect()
}

/// How many syncs a batch takes from its upload to its outcome, besides one for each of the log's entries.
async fn cost(cluster: &Cluster, batch: Bytes, key: &str) -> usize {
    let before = synced(cluster).len();
    cluster.proof(cluster.client.submit(batch, key).await.unwrap().batch_id).await;
    let mut syncs = synced(cluster).split_off(before);
    let count = syncs.len();
    syncs.retain(|path| path.contains("chain+log+"));
    syncs.dedup();
    count - syncs.len()
}

#[tokio::test]
async fn a_mirror_syncs_once_for_each_entry_and_once_for_a_body_of_any_size() {
    let mut cluster = start_with_ballast(5, "").await;
    let (wrapper, program) = (cluster.dir().join("traced"), cluster.argv(NAME).remove(0));
    let strace = "strace -D -f -qq -y --seccomp-bpf --trace=fsync,fdatasync,syncfs -o trace";
    fs::write(cluster.dir().join("script"), format!("#!/bin/sh\nexec {strace} '{program}' \"$@\"\n")).unwrap();
    // A file that this process has written may still be open in another test's child, and could then not be run.
    succeeds(Command::new("install").args(["script", "traced"]).current_dir(cluster.dir()));
    cluster.end(NAME, Signal::KILL).await;
    cluster.use_program(NAME, wrapper.to_str().unwrap());
    cluster.restart(NAME, &[]);
    cluster.ready().await;

    // The first batches come before the spares, and now and then a batch meets the making of more.
    let (mut seed, mut least) = (0, [usize::MAX; 2]);
    while least.iter().any(|&syncs| syncs > 1) && seed < 40 {
        seed += 1;
        let batch = if seed % 2 == 0 { cluster.generate(seed) } else { large_batch(&cluster, seed) };
        let syncs = cost(&cluster, batch, &seed.to_string()).await;
        least[seed as usize % 2] = least[seed as usize % 2].min(syncs);
    }
    assert_eq!(least, [1, 1], "{:?}", synced(&cluster));
}
