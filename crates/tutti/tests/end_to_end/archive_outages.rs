//! What real coordinators answer when they lack the archive, or a body.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn a_leader_that_alone_loses_its_archive_gives_way_and_is_named_until_that_is_mended() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let dir = cluster.dir().to_owned();
    let mount = |name: &str| dir.join(format!("mount-of-{name}"));
    for name in cluster.names("coordinator") {
        cluster.end(&name, Signal::TERM).await;
        symlink(dir.join("archive"), mount(&name)).unwrap();
        cluster.restart(&name, &[format!("--archive={}", mount(&name).display())]);
    }
    let readyz = async |name: &str| Some(cluster.request(name, "GET", "/readyz").send().await.ok()?.status().as_u16());
    for name in cluster.names("coordinator") {
        eventually("it is ready", async || readyz(&name).await == Some(200)).await;
    }
    cluster.prove(1).await;

    let leader = cluster.client.status().await.unwrap().leader;
    fs::remove_file(mount(&leader)).unwrap();
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    eventually("it is named", async || cluster.has_problem(&format!("{leader} cannot serve")).await).await;
    assert_eq!(readyz(&leader).await, Some(503));

    symlink(dir.join("archive"), mount(&leader)).unwrap();
    eventually("its gauge falls", async || {
        let metrics = cluster.request(&leader, "GET", "/metrics").send().await.unwrap().text().await.unwrap();
        metrics.contains("\ntutti_archive_behind 0")
    })
    .await;
    eventually("it is no longer named", async || !cluster.has_problem("the archive").await).await;
}

#[tokio::test]
async fn a_repeat_brings_back_a_body_of_which_no_copy_is_left() {
    for coordinators in [1, 3] {
        let mut cluster =
            Cluster::start(&format!("{TINY} --workers 1 --coordinators {coordinators} {ALWAYS_ADMIT}")).await;
        cluster.end("worker-0", Signal::KILL).await;
        assert_eq!(cluster.submit(1).await, 1);
        let keepers = [cluster.names("coordinator"), cluster.names("ledger")].concat();
        for name in &keepers {
            cluster.end(name, Signal::TERM).await;
        }
        let holders = ["archive", "data"].into_iter().flat_map(|top| fs::read_dir(cluster.dir().join(top)).unwrap());
        let removed = holders.filter(|it| fs::remove_dir_all(it.as_ref().unwrap().path().join("bodies")).is_ok());
        assert!(removed.count() > coordinators);
        cluster.names("").iter().for_each(|name| cluster.restart(name, &[]));

        assert_eq!(cluster.submit(1).await, 1);
        cluster.proof(1).await;
    }
}

#[tokio::test]
async fn the_status_names_a_fault_that_only_a_standby_has_met() {
    let flags = format!("{TINY} --workers 2 --coordinators 3 --coordinator-flag=--keep-outcomes=1");
    let cluster = Cluster::start(&flags).await;
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().rfind(|name| *name != leader).unwrap();
    // A file in place of its folder of second copies.
    let folder = cluster.data_dir(&standby).join("pruned-outcomes");
    eventually("the folder is replaced", async || {
        let _ = fs::remove_dir_all(&folder);
        fs::write(&folder, "").is_ok()
    })
    .await;
    let body = cluster.generate(1);
    for id in 1..=66 {
        cluster.client.submit(body.clone(), &format!("key-{id}")).await.unwrap();
        cluster.client.outcome(id).await.unwrap();
    }
    eventually("it is named", async || cluster.has_problem(&format!("on {standby}, the archive")).await).await;
}

/// Makes each read of `file` take `delay`, by giving each reader a named pipe of its own. `spare` is a free path.
fn slow_down(file: PathBuf, spare: PathBuf, delay: Duration) {
    let bytes = fs::read(&file).unwrap();
    let lay_pipe =
        move |file: &Path| Command::new("mkfifo").arg(&spare).status().and_then(|_| fs::rename(&spare, file));
    lay_pipe(&file).unwrap();
    thread::spawn(move || {
        while let Ok(mut pipe) = fs::File::options().write(true).open(&file)
            && lay_pipe(&file).is_ok()
        {
            let bytes = bytes.clone();
            thread::spawn(move || {
                thread::sleep(delay);
                pipe.write_all(&bytes)
            });
        }
    });
}

/// Each status reads that entry.
fn slow_down_last_entry(dir: &Path, delay: Duration) {
    let tops = fs::read_dir(dir.join("archive")).unwrap();
    let log = tops.flat_map(|top| fs::read_dir(top.unwrap().path().join("log"))).flatten();
    slow_down(log.map(|entry| entry.unwrap().path()).max().unwrap(), dir.join("pipe"), delay);
}

#[tokio::test]
async fn a_slow_archive_does_not_take_the_status_away() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 1")).await;
    cluster.prove(1).await;
    slow_down_last_entry(cluster.dir(), Duration::from_millis(4500));
    for _ in 0..2 {
        assert_eq!(cluster.request("coordinator-0", "GET", "/v1/status").send().await.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn a_cluster_whose_status_takes_over_a_second_comes_up() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let first = cluster.prove(1).await;
    let dir = cluster.stop(Signal::TERM).await;
    slow_down_last_entry(dir.path(), Duration::from_millis(1200));
    assert_eq!(Cluster::start_in(dir, "").await.proof(1).await.state, first.state);
}
