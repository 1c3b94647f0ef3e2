//! `--mark-file`, which notices that every copy has gone back.

use std::fs;

use crate::old_ledger::assert_halted;
use crate::support::*;

#[test]
fn a_coordinator_does_not_start_with_a_mark_file_that_it_can_never_write() {
    let dir = Folder::new();
    succeeds(&mut tutti(dir.path(), &format!("setup {TINY} --curve bn254 --insecure-test-keys")));
    std::os::unix::fs::symlink("other-disk/mark", dir.path().join("link")).unwrap();
    // It has no keys, so it ends either way.
    let coordinator =
        "coordinator --credentials credentials --archive archive --data-dir data --keys missing --workers 1";
    let start = |mark: &str| {
        tutti(dir.path(), &format!("{coordinator} --api 127.0.0.1:0 --listen 127.0.0.1:0 --mark-file {mark}"))
    };
    // Not even root can make a file in /proc.
    fails_saying(&mut start("/proc/mark"), "cannot write the --mark-file");
    for mark in ["link", "credentials"] {
        fails_saying(&mut start(mark), "must name the file itself");
    }
    for mark in ["mark", "other-disk/mark"] {
        fails_saying(&mut start(mark), "missing");
    }
    assert_eq!(dir.path().join("other-disk").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_mark_halts_a_ledger_whose_every_copy_has_gone_back_until_it_is_restored() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 {ALWAYS_ADMIT}")).await;
    let (first, mark) = (cluster.prove(1).await, ["--mark-file=elsewhere/mark".to_owned()]);
    let copies = [cluster.archive(), cluster.data_dir("coordinator-0")];
    cluster.end_all("coordinator").await;
    copies.iter().for_each(|copy| keep_copy(copy));
    cluster.restart("coordinator-0", &mark);
    cluster.pause_workers();
    assert_eq!(cluster.submit(2).await, 2);
    cluster.end_all("").await;
    copies.iter().for_each(|copy| put_back(copy));
    cluster.restart("coordinator-0", &mark);
    cluster.restart_all("worker");
    assert_halted(&cluster, "coordinator-0").await;

    succeeds(&mut cluster.ledger("restore --last-id 2 --waiting lose --yes"));
    assert_eq!((cluster.prove(3).await.batch_id, cluster.proof(1).await), (3, first));
}

#[tokio::test]
async fn the_status_names_each_mark_that_could_not_be_saved() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    cluster.end_all("coordinator").await;
    for name in cluster.names("coordinator") {
        cluster.restart(&name, &[format!("--mark-file=marks/{name}/mark")]);
    }
    cluster.prove(1).await;
    cluster.names("coordinator").iter().for_each(|name| cluster.answers(name));
    let (marks, away) = (cluster.dir().join("marks"), cluster.dir().join("away"));
    fs::rename(&marks, &away).unwrap();
    cluster.prove(2).await;
    for name in cluster.names("coordinator") {
        eventually("the status names the mark", async || {
            let problems = cluster.client.status().await.unwrap().problems;
            problems.iter().any(|problem| problem.contains(&name) && problem.contains("mark"))
        })
        .await;
    }
    fs::rename(&away, &marks).unwrap();
    cluster.prove(3).await;
    eventually("no mark is a problem", async || !cluster.has_problem("mark").await).await;
}
