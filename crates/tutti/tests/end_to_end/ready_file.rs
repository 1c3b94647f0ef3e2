//! `worker --ready-file`, on which a rollout waits.

use std::fs;

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn a_worker_is_ready_only_once_it_has_its_keys() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let [file, store] = ["ready", "late-store"].map(|name| cluster.dir().join(name));
    let flags = [format!("--ready-file={}", file.display()), format!("--keys={}", store.display())];
    let keys = cluster.flag("worker-0", "--keys");
    cluster.end("worker-0", Signal::KILL).await;
    cluster.wipe("worker-0");

    fs::write(&file, "data").unwrap();
    fails_saying(cluster.tutti("").args(&cluster.argv("worker-0")[1..]).arg(&flags[0]), "is not empty");

    fs::write(&file, "").unwrap();
    cluster.restart("worker-0", &flags);
    let has_failed_often =
        async || cluster.log("worker-0").lines().filter(|line| line.contains("late-store")).count() >= 3;
    eventually("the worker has tried its store three times", has_failed_often).await;
    assert!(!file.exists());

    std::os::unix::fs::symlink(keys, store).unwrap();
    eventually("the worker is ready", async || file.exists()).await;
    cluster.prove(1).await;
}
