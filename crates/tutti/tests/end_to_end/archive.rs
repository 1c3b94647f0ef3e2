//! Each kind of archive, on real processes: a folder, a real S3 server and members.

use std::fs;

use rustix::process::Signal;
use tutti_client::Batch;
use tutti_testing::Seaweed;

use crate::support::*;

/// Makes one change of each kind, and returns the outcome of batch 1. Batch 2 is cancelled, and batch 3 waits.
pub async fn use_fully(cluster: &Cluster) -> Batch {
    let first = cluster.prove(1).await;
    cluster.pause_workers();
    assert_eq!((cluster.submit(2).await, cluster.submit(3).await), (2, 3));
    succeeds(&mut cluster.tutti("cancel --dir . 2"));
    succeeds(&mut cluster.tutti("revoke --dir . thief --force"));
    first
}

pub async fn assert_nothing_is_lost(cluster: &Cluster, first: Batch) {
    assert_eq!(cluster.proof(1).await, first);
    assert!(cluster.failure(2).await.contains("cancel"));
    cluster.proof(3).await;
    assert_eq!((cluster.submit(3).await, cluster.submit(4).await), (3, 4));
    assert_eq!(cluster.client.snapshot().await.unwrap().revoked, ["thief"]);
}

/// Every coordinator and worker loses its disk, and the archive alone remembers.
async fn outlasts_every_mirror(dir: Folder, flags: &str) -> Cluster {
    let mut cluster = Cluster::start_in(dir, &format!("{TINY} --workers 2 {ALWAYS_ADMIT} {flags}")).await;
    let first = use_fully(&cluster).await;
    for role in ["worker", "coordinator"] {
        cluster.end_all(role).await;
        cluster.names(role).iter().for_each(|name| cluster.wipe(name));
    }
    ["coordinator", "worker"].iter().for_each(|role| cluster.restart_all(role));
    assert_nothing_is_lost(&cluster, first).await;
    cluster.copies_work().await;
    cluster
}

#[tokio::test]
async fn a_folder_gives_any_number_of_coordinators_their_ledger_back() {
    for count in [1, 3, 5] {
        outlasts_every_mirror(Folder::new(), &format!("--coordinators {count}")).await;
    }
}

#[tokio::test]
async fn members_give_any_number_of_coordinators_their_ledger_back() {
    for (coordinators, members) in [(1, 3), (3, 3), (5, 5)] {
        outlasts_every_mirror(Folder::new(), &format!("--coordinators {coordinators} --members {members}")).await;
    }
}

#[tokio::test]
async fn a_real_s3_server_gives_any_number_of_coordinators_their_ledger_back_and_keeps_backups() {
    let s3 = Seaweed::start();
    let with_count = async |count: u8| {
        let mut dir = Folder::new();
        dir.variables.extend(s3.variables().into_iter().map(|(name, value)| (name.into(), value.into())));
        let flags = format!("--coordinators {count} --coordinator-flag=--archive=s3://bucket/some/prefix-{count}");
        let cluster = outlasts_every_mirror(dir, &flags).await;
        succeeds(&mut cluster.ledger(&format!("backup --out s3://bucket/backup-{count}")));
        let checked = succeeds(&mut cluster.tutti(&format!("ledger status --from s3://bucket/backup-{count}")));
        assert!(checked.contains("default is at batch 4") && !cluster.archive().exists(), "{checked}");
    };
    for count in [1, 3, 5] {
        with_count(count).await;
    }
}

#[tokio::test]
async fn up_gets_its_ledger_back_when_every_nodes_folder_is_lost() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let first = cluster.prove(1).await;
    let dir = cluster.stop(Signal::TERM).await;
    fs::remove_dir_all(dir.path().join("data")).unwrap();
    assert_eq!(Cluster::start_in(dir, "").await.proof(1).await, first);
}

#[tokio::test]
async fn a_lost_archive_is_filled_from_running_mirrors_only_when_the_operator_asks() {
    for flags in ["--coordinators 1", "--coordinators 3", "--coordinators 3 --members 3"] {
        let mut cluster = Cluster::start(&format!("{TINY} --workers 2 {ALWAYS_ADMIT} {flags}")).await;
        let first = use_fully(&cluster).await;
        if flags.contains("--members") {
            cluster.end_all("ledger").await;
            cluster.names("ledger").iter().for_each(|member| cluster.wipe(member));
            cluster.restart_all("ledger");
        } else {
            fs::rename(cluster.archive(), cluster.dir().join("lost")).unwrap();
        }
        assert_eq!(cluster.status_code("coordinator-0", "/v1/batches/4").await, Some(503));
        fails_saying(&mut cluster.ledger("init"), "--new-archive");
        let status = cluster.ledger("status").output().unwrap();
        let said = String::from_utf8(status.stderr).unwrap();
        assert!(!status.status.success() && said.matches("the archive cannot be used").count() == 1, "{said}");
        succeeds(&mut cluster.ledger("init --new-archive"));

        // The new archive alone has everything.
        cluster.end_all("coordinator").await;
        cluster.names("coordinator").iter().for_each(|name| cluster.wipe(name));
        cluster.restart_all("coordinator");
        cluster.signal_workers(Signal::CONT);
        assert_nothing_is_lost(&cluster, first).await;
    }
}

/// The last command in backticks that `up` advises as it fails.
fn advice_of_up(dir: &Folder) -> String {
    let output = tutti(dir.path(), "up --dir .").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{said}");
    said.rsplit("`tutti ").next().unwrap().split('`').next().unwrap().into()
}

#[tokio::test]
async fn up_takes_no_empty_folder_for_a_new_ledger_and_its_advice_works_as_typed() {
    for count in [1, 3] {
        let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators {count}")).await;
        let first = cluster.prove(1).await;
        fails_saying(&mut cluster.stopped_ledger("repair"), "stop its coordinator");
        let dir = cluster.stop(Signal::KILL).await;
        fs::remove_dir_all(dir.path().join("archive")).unwrap();
        let advice = advice_of_up(&dir);
        fails_saying(&mut tutti(dir.path(), &advice.replace("--new-archive", "")), "--new-archive");
        succeeds(&mut tutti(dir.path(), &advice));
        let cluster = Cluster::start_in(dir, "").await;
        assert_eq!((cluster.proof(1).await, cluster.prove(2).await.batch_id), (first, 2));

        let dir = cluster.stop(Signal::KILL).await;
        ["archive", "data"].iter().for_each(|copy| fs::remove_dir_all(dir.path().join(copy)).unwrap());
        let init = advice_of_up(&dir).replace("--last-id ID", "--last-id 7");
        assert!(succeeds(&mut tutti(dir.path(), &init)).contains("The next id is 8."));
        assert_eq!(Cluster::start_in(dir, "").await.prove(3).await.batch_id, 8);
    }
}

#[tokio::test]
async fn up_keeps_emptied_members_running_until_its_advice_is_followed() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 --members 3")).await;
    let first = cluster.prove(1).await;
    let dir = cluster.stop(Signal::KILL).await;
    (0..3).for_each(|k| fs::remove_dir_all(dir.path().join(format!("data/ledger-{k}"))).unwrap());
    let path = dir.path().to_owned();
    let follow_advice = async {
        let said = || fs::read_to_string(path.join("up.log")).unwrap();
        eventually("`up` says what to do", async || said().contains("--new-archive") && said().ends_with("`\n")).await;
        succeeds(&mut tutti(&path, said().rsplit("`tutti ").next().unwrap().split('`').next().unwrap()));
    };
    let (cluster, ()) = tokio::join!(Cluster::start_in(dir, ""), follow_advice);
    assert_eq!((cluster.proof(1).await, cluster.prove(2).await.batch_id), (first, 2));
}

#[tokio::test]
async fn up_starts_a_cluster_whose_archive_has_a_damaged_label() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let first = cluster.prove(1).await;
    let dir = cluster.stop(Signal::KILL).await;
    fs::write(dir.path().join("archive/chain/label"), "destroyed").unwrap();
    fails_saying(&mut tutti(dir.path(), "ledger init --archive archive"), "damaged");
    let cluster = Cluster::start_in(dir, "").await;
    assert_eq!((cluster.proof(1).await, cluster.prove(2).await.batch_id), (first, 2));
}

#[test]
fn a_coordinator_needs_an_archive_that_is_apart_from_its_mirror() {
    let dir = crate::keys::real_keys();
    let coordinator = "coordinator --keys keys --credentials credentials --workers 1 --api-tls --api 127.0.0.1:0 --listen 127.0.0.1:0";
    for command in [coordinator, "ledger init"] {
        let run = |flags| tutti(dir.path(), &format!("{command} --data-dir data {flags}"));
        fails_saying(&mut run(""), "--archive");
        fails_saying(&mut run("--archive data/archive"), "would be lost with it");
        fails_saying(&mut run("--archive ftp://127.0.0.1/archive"), "a folder or s3://");
        fails_saying(&mut run("--archive s3:/bucket"), "neither a folder");
        fails_saying(&mut run("--archive archive --coordinators 127.0.0.1:1,127.0.0.1:2"), "third");
    }
}

#[tokio::test]
async fn the_status_names_a_standby_that_has_another_archive() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let standby = cluster.standbys().await.remove(0);
    succeeds(&mut cluster.tutti("ledger init --archive anothers"));
    for archive in ["missing", "anothers"] {
        cluster.end(&standby, Signal::TERM).await;
        cluster.restart(&standby, &[format!("--archive={archive}")]);
        eventually("the status says so", async || {
            let problems = cluster.client.status().await.unwrap().problems;
            problems.iter().any(|problem| problem.contains(&standby) && problem.contains("archive"))
        })
        .await;
        eventually("it answers", async || cluster.status_code(&standby, "/healthz").await.is_some()).await;
        assert_eq!(cluster.status_code(&standby, "/v1/batches/9").await, Some(503));
    }
    cluster.prove(1).await;
    assert!(!cluster.dir().join("missing").exists());
    assert!(!succeeds(&mut cluster.tutti("ledger status --archive anothers")).contains("default"));
}
