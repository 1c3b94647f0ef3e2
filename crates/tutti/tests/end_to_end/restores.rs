//! Backups, and the restores that follow the loss of every copy.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::archive::{assert_nothing_is_lost, use_fully};
use crate::support::*;

async fn is_lost(cluster: &Cluster, id: u64) -> bool {
    cluster.client.get::<Value>(&format!("v1/batches/{id}")).await.unwrap()["lost"] == true
}

/// A backup ends at an attested entry, so the last change may take a moment to reach it.
async fn back_up(cluster: &Cluster, out: &str, last_id: u64, waiting: u64) {
    eventually("the backup has the last change", async || {
        succeeds(&mut cluster.ledger(&format!("backup --out {out}")));
        has(cluster, out, last_id, waiting)
    })
    .await;
}

fn has(cluster: &Cluster, backup: &str, last_id: u64, waiting: u64) -> bool {
    let said = cluster.tutti(&format!("ledger status --json --from {backup}")).output().unwrap().stdout;
    let queue = &serde_json::from_slice::<Value>(&said).unwrap_or_default()["queues"]["default"];
    queue["last_id"] == last_id && queue["waiting"] == waiting
}

#[tokio::test]
async fn a_backup_of_a_running_cluster_has_every_kind_of_change() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let first = use_fully(&cluster).await;
    assert_eq!(cluster.submit(4).await, 4);
    back_up(&cluster, "backup", 4, 2).await;
    cluster.lose_every_copy().await;
    // Coordinators that remember nothing wait for the restore.
    cluster.restart_all("coordinator");
    for name in cluster.names("coordinator") {
        eventually("it answers", async || cluster.status_code(&name, "/v1/batches/1").await.is_some()).await;
        assert_eq!(cluster.status_code(&name, "/v1/batches/1").await, Some(503));
    }
    fails_saying(&mut cluster.ledger("restore --from backup --last-id 4 --yes"), "--waiting");
    succeeds(&mut cluster.ledger("restore --from backup --last-id 4 --waiting prove --yes"));
    cluster.signal_workers(Signal::CONT);
    assert_nothing_is_lost(&cluster, first).await;
}

#[tokio::test]
async fn a_restored_ledger_keeps_its_proofs_and_uses_no_id_twice_and_a_late_backup_brings_proofs_back() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    succeeds(&mut cluster.tutti("queue add earlier --keys-folder first --background --force"));
    succeeds(&mut cluster.tutti("queue remove earlier"));
    let first = cluster.prove(1).await;
    back_up(&cluster, "backup", 1, 0).await;
    cluster.client.revoke_by_force("thief").await.unwrap();
    let second = cluster.prove(2).await;
    back_up(&cluster, "late", 2, 0).await;
    cluster.lose_every_copy().await;

    fails_saying(&mut cluster.stopped_ledger("restore --from backup --last-id 0 --yes"), "--last-id default=1");
    fails_saying(&mut cluster.stopped_ledger("restore --from backup"), "add --last-id");
    fails_saying(&mut cluster.stopped_ledger("restore --from missing --last-id 2 --yes"), "missing");
    let mut restore = cluster.stopped_ledger("restore --from backup --last-id 2");
    fails_saying(&mut restore, "nothing was changed");
    assert!(!cluster.archive().join("chain").exists() && !cluster.data_dir("coordinator-0").join("chain").exists());
    let mut asking = restore.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    asking.stdin.take().unwrap().write_all(b"yes\n").unwrap();
    let said = String::from_utf8(asking.wait_with_output().unwrap().stdout).unwrap();
    assert!(said.contains("The next id is 3.") && said.contains("--rewind"), "{said}");

    cluster.restart_all("coordinator");
    assert_eq!(cluster.proof(1).await.state, first.state);
    // Batch 2 was proven, so nothing may say that it was not.
    assert!(is_lost(&cluster, 2).await);
    for command in ["receipt 2", "cancel 2"] {
        fails_saying(&mut cluster.tutti(command), "may have been proven");
    }
    assert_eq!(cluster.prove(3).await.batch_id, 3);

    // A queue may have been added after the backup, and have given out ids.
    let add = "queue add later --keys-folder first --background --force";
    fails_saying(&mut cluster.tutti(add), "--last-id later=ID");
    succeeds(&mut cluster.tutti(&format!("{add} --new")));
    // So may one that was removed, for which a restore demands no id.
    fails_saying(&mut cluster.tutti(&add.replace("later", "earlier")), "--last-id earlier=ID");
    succeeds(&mut cluster.tutti(&format!("{} --new", add.replace("later", "earlier"))));

    succeeds(&mut cluster.ledger("restore --from late"));
    eventually("the proof is back", async || !is_lost(&cluster, 2).await).await;
    assert_eq!((cluster.proof(2).await.state, cluster.submit(2).await), (second.state, 2));
    assert_eq!(cluster.client.snapshot().await.unwrap().revoked, ["thief"]);
}

#[tokio::test]
async fn a_backup_that_follows_outlasts_members_and_mirrors() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 --members 3")).await;
    let metrics = format!("127.0.0.1:{}", tutti_testing::free_port());
    let mut follow = cluster.ledger(&format!("backup --out backup --follow --metrics {metrics}"));
    let mut follower = Running(follow.stdout(Stdio::null()).spawn().unwrap());
    let age = async || {
        let page = reqwest::get(format!("http://{metrics}/metrics")).await.ok()?.text().await.ok()?;
        page.lines().find_map(|line| line.strip_prefix("tutti_backup_age_seconds ")?.parse::<f64>().ok())
    };
    cluster.prove(1).await;
    eventually("the backup has an age", async || age().await.is_some_and(f64::is_finite)).await;
    cluster.end(&cluster.leader().await, Signal::KILL).await;
    let second = cluster.prove(2).await;
    eventually("the backup has the proof", async || has(&cluster, "backup", 2, 0)).await;
    signal(follower.0.id(), Signal::TERM);
    assert!(follower.0.wait().unwrap().success());

    for role in ["coordinator", "ledger"] {
        cluster.end_all(role).await;
        cluster.names(role).iter().for_each(|name| cluster.wipe(name));
        cluster.restart_all(role);
    }
    for name in cluster.names("coordinator") {
        eventually("it answers", async || cluster.status_code(&name, "/healthz").await.is_some()).await;
    }
    follower = Running(follow.spawn().unwrap());
    eventually("a backup that cannot follow says so", async || age().await == Some(f64::INFINITY)).await;
    drop(follower);
    eventually("the status names the cure", async || {
        let said = String::from_utf8(cluster.ledger("status").output().unwrap().stderr).unwrap();
        said.contains("`tutti ledger restore`")
    })
    .await;
    succeeds(&mut cluster.ledger("restore --from backup --last-id 5 --yes"));
    assert_eq!((cluster.proof(2).await, cluster.prove(3).await.batch_id), (second, 6));
}

#[tokio::test]
async fn workers_go_over_to_a_restored_ledger_while_a_coordinator_is_paused_and_that_one_follows() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    cluster.prove(1).await;
    back_up(&cluster, "backup", 1, 0).await;
    cluster.signal_with_children("coordinator-2", Signal::STOP);
    for name in ["coordinator-0", "coordinator-1"] {
        cluster.end(name, Signal::KILL).await;
        cluster.wipe(name);
    }
    fs::remove_dir_all(cluster.archive()).unwrap();
    for name in ["coordinator-0", "coordinator-1"] {
        cluster.restart(name, &[]);
        eventually("it answers", async || cluster.status_code(name, "/healthz").await.is_some()).await;
    }
    succeeds(&mut cluster.ledger("restore --from backup --last-id 3 --lost --yes"));
    assert_eq!(cluster.prove(2).await.batch_id, 4);

    cluster.signal_with_children("coordinator-2", Signal::CONT);
    assert_ne!(cluster.status_code("coordinator-2", "/v1/batches/4").await, Some(404));
    cluster.answers("coordinator-2");
    cluster.end("coordinator-0", Signal::KILL).await;
    assert_eq!(cluster.prove(3).await.batch_id, 5);
}

#[tokio::test]
async fn a_fork_has_the_backups_proofs_and_never_touches_the_live_ledger() {
    let live = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let first = live.prove(1).await;
    back_up(&live, "backup", 1, 0).await;
    fails_saying(&mut live.ledger("fork --from backup"), "has a ledger already");

    // Test keys are the same everywhere, so the backup fits a new cluster.
    let dir = Folder::new();
    succeeds(live.tutti("ledger fork --from backup --archive").arg(dir.path().join("archive")));
    let trial = Cluster::start_in(dir, &format!("{TINY} --workers 1")).await;
    assert_eq!(trial.proof(1).await.state, first.state);
    assert_eq!([trial.prove(2).await.batch_id, trial.prove(3).await.batch_id, live.prove(4).await.batch_id], [2, 3, 2]);

    let backup = live.dir().join("backup");
    fails_saying(trial.ledger("backup").arg("--out").arg(&backup), "another ledger");
    assert!(has(&live, "backup", 1, 0));
}

#[tokio::test]
async fn a_check_of_a_backup_finds_each_lost_entry_and_no_backup_replaces_a_file_or_a_copy() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    back_up(&cluster, "backup", 1, 0).await;
    let mut entries = Vec::from_iter(
        cluster
            .dir()
            .join("backup/chain/log")
            .read_dir()
            .unwrap()
            .flat_map(|era| era.unwrap().path().read_dir().unwrap().map(|entry| entry.unwrap().path())),
    );
    entries.sort();
    assert!(entries.len() > 4, "{entries:?}");
    // Each entry is in its child's object too.
    for pair in entries.windows(2) {
        let (mut check, bytes) =
            (cluster.tutti("ledger status --from backup"), [0, 1].map(|k| fs::read(&pair[k]).unwrap()));
        pair.iter().for_each(|entry| fs::write(entry, "destroyed").unwrap());
        fails_saying(&mut check, "is no whole backup");
        fails_saying(&mut cluster.tutti("ledger fork --from backup --archive trial"), "is no whole backup");
        pair.iter().zip(bytes).for_each(|(entry, bytes)| fs::write(entry, bytes).unwrap());
        succeeds(&mut check);
    }
    for out in ["batch", "-", "archive", "./archive/"] {
        fails_saying(&mut cluster.ledger(&format!("backup --out {out}")), "give another --out");
    }
}

#[tokio::test]
async fn ids_that_carry_on_with_no_backup_do_not_bring_default_back_at_id_1() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.lose_every_copy().await;
    succeeds(&mut cluster.stopped_ledger("init --last-id inkwell=1"));
    succeeds(&mut cluster.stopped_ledger("init --last-id inkwell=1"));
    fails_saying(&mut cluster.stopped_ledger("init --last-id inkwell=2"), "tutti ledger restore --last-id inkwell=2");
    cluster.restart_all("coordinator");
    let add = |queue: &str| cluster.tutti(&format!("queue add {queue} --keys-folder first --force"));
    eventually("the other queue is added", async || add("inkwell").output().unwrap().status.success()).await;
    assert!(!succeeds(&mut cluster.tutti("queue list")).contains("default"));
    fails_saying(&mut add("default"), "--last-id default=ID");
    succeeds(add("default").arg("--new"));
}

#[tokio::test]
async fn running_workers_serve_a_ledger_whose_ids_carry_on_with_no_backup() {
    for count in [1, 3] {
        let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators {count}")).await;
        cluster.prove(1).await;
        cluster.lose_every_copy().await;
        succeeds(&mut cluster.ledger("init --last-id 1"));
        cluster.restart_all("coordinator");
        assert_eq!(cluster.prove(2).await.batch_id, 2);
        assert!(is_lost(&cluster, 1).await);
    }
}
