//! A ledger with no archive that has gone back, because old disks were put in place of its own. `lost_disks` has an archive.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tutti_client::State;
use tutti_ledger::credentials::Identity;
use tutti_ledger::store::{EtcdStore, MemoryStore, Store, Transaction, only};
use tutti_ledger::{Address, Error, Halt, LastIds, Ledger, Options};

use crate::support::*;

const MEMBERS: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];

pub fn old_copy(path: &Path) -> PathBuf {
    path.with_added_extension("old")
}

pub fn keep_copy(path: &Path) {
    succeeds(Command::new("cp").arg("-a").arg(path).arg(old_copy(path)));
}

fn verifying_key(cluster: &Cluster) -> Vec<u8> {
    let text = std::fs::read_to_string(cluster.dir().join("keys/verifying-key.hex")).unwrap();
    hex::decode(text.trim().trim_start_matches("0x")).unwrap()
}

/// A cluster that has proven batch 1. From then on only two members work, and each has a copy of its disk as it was.
pub async fn cluster_with_old_copies(flags: &str) -> Cluster {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3 {flags}")).await;
    cluster.prove(1).await;
    cluster.end(MEMBERS[2], Signal::KILL).await;
    for member in &MEMBERS[..2] {
        cluster.signal_with_children(member, Signal::STOP);
        keep_copy(&cluster.data_dir(member));
        cluster.signal_with_children(member, Signal::CONT);
    }
    cluster
}

/// Starts all three members, two of them from their old copies, so that no disk holds what came after batch 1.
pub async fn go_back(cluster: &mut Cluster) {
    for member in &MEMBERS[..2] {
        cluster.end(member, Signal::KILL).await;
    }
    for member in &MEMBERS[..2] {
        cluster.wipe(member);
        std::fs::rename(old_copy(&cluster.data_dir(member)), cluster.data_dir(member)).unwrap();
    }
    MEMBERS.iter().for_each(|member| cluster.restart(member, &[]));
}

/// Offers a new batch to one coordinator until it says that the ledger has gone back. It must never give an id.
async fn assert_refuses(cluster: &Cluster, coordinator: &str) {
    let batch = cluster.generate(9);
    eventually("the coordinator says that the ledger has gone back", async || {
        let request = cluster.request(coordinator, "POST", "/v1/batches").body(batch.clone());
        let Ok(answer) = request.send().await else { return false };
        let status = answer.status();
        let text = answer.text().await.unwrap_or_default();
        assert_eq!(status, 503, "{text}");
        text.contains("gone back") && text.contains("--last-id 2")
    })
    .await;
    for path in ["/v1/batches/2", "/v1/outcomes", "/v1/status"] {
        assert_eq!(cluster.request(coordinator, "GET", path).send().await.unwrap().status(), 503, "{path}");
    }
}

#[tokio::test]
async fn standbys_stop_a_forgetful_leader_from_giving_out_a_published_id_again() {
    let mut cluster = cluster_with_old_copies(NO_ARCHIVE).await;
    cluster.prove(2).await;
    let leader = cluster.client.status().await.unwrap().leader;
    let key = tutti_ledger::digest(&verifying_key(&cluster));
    for coordinator in cluster.names("coordinator") {
        eventually("every coordinator has seen batch 2, though nobody asked it to look", async || {
            let empty = Ledger::new(Arc::new(MemoryStore::default()), Options::default());
            let marked = empty.with_mark_file(&cluster.data_dir(&coordinator).join("high-water-mark"), key);
            matches!(marked.all_progress().await, Err(Error::WentBack(Halt { last_ids, .. })) if last_ids.of("default") == 2)
        })
        .await;
    }
    // The leader's machine goes back too.
    cluster.end(&leader, Signal::KILL).await;
    let _ = std::fs::remove_dir_all(cluster.data_dir(&leader));
    go_back(&mut cluster).await;
    cluster.restart(&leader, &[]);
    assert_refuses(&cluster, &leader).await;
    fails_once_answered(&mut cluster.tutti("status"), "tutti ledger restore");
    let says_so =
        async || cluster.ledger("status").output().unwrap().stderr.windows(9).any(|text| text == b"gone back");
    eventually("the ledger's status says that it has gone back", says_so).await;

    // The advice works, with no coordinator restarted.
    succeeds(&mut cluster.ledger("backup --out backup"));
    fails_saying(&mut cluster.ledger("restore --last-id 2"), "back it up");
    fails_saying(&mut cluster.ledger("restore --from backup --last-id 1"), "id 2");
    succeeds(&mut cluster.ledger("restore --from backup --last-id 2"));
    assert_eq!(cluster.prove(3).await.batch_id, 3);
    cluster.proof(1).await;
    assert!(matches!(cluster.client.batch(2).await.unwrap().state, State::Failed { .. }));
}

#[tokio::test]
async fn a_coordinator_remembers_an_unproven_id_across_its_own_crash() {
    let mut cluster = cluster_with_old_copies(&format!("{ALWAYS_ADMIT} {NO_ARCHIVE}")).await;
    let batch = cluster.generate(2);
    cluster.ready().await;
    cluster.pause_workers();
    assert_eq!(cluster.client.submit(batch, "batch-2").await.unwrap().batch_id, 2);
    let leader = cluster.client.status().await.unwrap().leader;
    for coordinator in cluster.names("coordinator") {
        cluster.end(&coordinator, Signal::KILL).await;
    }
    cluster.signal_workers(Signal::CONT);
    go_back(&mut cluster).await;
    cluster.restart(&leader, &[]);
    assert_refuses(&cluster, &leader).await;

    // The message has every queue's last id, so a token for one queue is not shown it.
    let token = succeeds(&mut cluster.tutti("credentials add-token inkwell --role submit --queue inkwell"));
    for route in ["", "/inkwell/outcomes", "/inkwell/key", "/inkwell/batches/1"] {
        eventually("the token is known", async || {
            let answer =
                cluster.request_as(token.trim(), &leader, "GET", &format!("/v1/queues{route}")).send().await.unwrap();
            let (status, text) = (answer.status(), answer.text().await.unwrap());
            assert!(!text.contains("last-id") && !text.contains("default"), "{route}: {text}");
            status == 503
        })
        .await;
    }
}

#[tokio::test]
async fn coordinators_remember_a_revocation_across_their_own_crash() {
    let mut cluster = cluster_with_old_copies(NO_ARCHIVE).await;
    cluster.client.revoke("worker-0").await.unwrap();
    for coordinator in cluster.names("coordinator") {
        cluster.end(&coordinator, Signal::KILL).await;
    }
    cluster.wipe(MEMBERS[2]);
    go_back(&mut cluster).await;
    for coordinator in cluster.names("coordinator") {
        cluster.restart(&coordinator, &[]);
    }
    eventually("the coordinators say that the ledger has gone back", async || {
        let Ok(answer) = cluster.request("coordinator-0", "GET", "/v1/status").send().await else { return false };
        assert_eq!(answer.status(), 503);
        answer.text().await.unwrap_or_default().contains("repeat every revocation")
    })
    .await;
}

#[tokio::test]
async fn a_revocation_that_is_listed_after_a_restore_outlasts_the_coordinators() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 {ALWAYS_ADMIT} {NO_ARCHIVE}")).await;
    cluster.prove(1).await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    cluster.client.revoke("worker-0").await.unwrap();
    cluster.end("worker-0", Signal::KILL).await;
    // Whichever coordinator leads after the restore must have heard of it.
    let coordinators = cluster.names("coordinator");
    for coordinator in &coordinators {
        cluster.end(coordinator, Signal::KILL).await;
    }
    cluster.restart(&coordinators[0], &[]);
    let revoked = async |cluster: &Cluster| cluster.client.status().await.unwrap().credentials.unwrap().revoked;
    assert_eq!(revoked(&cluster).await, ["worker-0"]);

    for member in MEMBERS {
        cluster.end(member, Signal::KILL).await;
        cluster.wipe(member);
    }
    MEMBERS.iter().for_each(|member| cluster.restart(member, &[]));
    succeeds(&mut cluster.ledger("restore --from backup --last-id 1"));
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    assert_eq!(revoked(&cluster).await, ["worker-0"]);

    cluster.end(&coordinators[0], Signal::KILL).await;
    cluster.restart(&coordinators[1], &[]);
    assert_eq!(revoked(&cluster).await, ["worker-0"]);
}

#[tokio::test]
async fn an_old_embedded_ledger_is_refused_and_a_new_one_must_be_deliberate() {
    let cluster = Cluster::start(&format!("{TINY} {NO_ARCHIVE}")).await;
    cluster.prove(1).await;
    let data_dir = cluster.data_dir("coordinator-0");
    let file = data_dir.join("ledger.redb");
    keep_copy(&file);
    cluster.prove(2).await;
    let dir = cluster.stop(Signal::KILL).await;

    let up = || {
        let mut command = Command::new("timeout");
        command.arg(PATIENCE.as_secs().to_string()).args([env!("CARGO_BIN_EXE_tutti"), "up", "--dir=.", NO_ARCHIVE]);
        command.current_dir(dir.path());
        command
    };
    std::fs::rename(old_copy(&file), &file).unwrap();
    fails_saying(&mut up(), "--last-id 2");
    std::fs::remove_file(&file).unwrap();
    fails_saying(&mut up(), "it is empty");

    std::fs::remove_dir_all(&data_dir).unwrap();
    fails_saying(&mut up(), "tutti ledger init");
    succeeds(tutti(dir.path(), "ledger init --data-dir").arg(data_dir));
    assert_eq!(Cluster::start_in(dir, NO_ARCHIVE).await.prove(1).await.batch_id, 1);
}

/// Every coordinator and member loses its disk. The members start again.
pub async fn lose_the_machines(cluster: &mut Cluster) {
    let machines = [cluster.names("coordinator"), cluster.names("ledger")].concat();
    lose_the_disks(cluster, &machines).await;
}

async fn lose_the_disks(cluster: &mut Cluster, machines: &[String]) {
    for node in machines {
        cluster.end(node, Signal::KILL).await;
    }
    machines.iter().filter(|node| cluster.data_dir(node).exists()).for_each(|node| cluster.wipe(node));
    MEMBERS.iter().for_each(|member| cluster.restart(member, &[]));
}

#[tokio::test]
async fn coordinators_that_remember_nothing_wait_for_the_restore_of_a_lost_ledger() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 {NO_ARCHIVE}")).await;
    let first = cluster.prove(1).await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
    }
    lose_the_machines(&mut cluster).await;

    // This restore starts the members' store, and then fails.
    fails_saying(&mut cluster.ledger("restore --from backup --last-id 0"), "goes up to 1");
    let logged = cluster.log("coordinator-0").len();
    cluster.restart("coordinator-0", &[]);
    let waits = async || cluster.log("coordinator-0")[logged..].contains("If it replaces one that was lost");
    eventually("the coordinator waits for the restore", waits).await;

    succeeds(&mut cluster.ledger("restore --from backup --last-id 1"));
    cluster.names("worker").iter().for_each(|worker| cluster.restart(worker, &[]));
    assert_eq!(cluster.proof(1).await.state, first.state);
    assert_eq!(cluster.prove(2).await.batch_id, 2);
}

/// A ledger that was out of reach may have gone back meanwhile. Only a coordinator that has seen more can tell, so each
/// gives the others two seconds to halt it. A slow machine only makes the wait longer.
#[tokio::test]
async fn after_an_outage_of_the_ledger_no_id_is_given_out_at_once() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3 {ALWAYS_ADMIT}")).await;
    let batch = cluster.generate(1);
    let leader = cluster.client.status().await.unwrap().leader;
    let terms_ended = || cluster.log(&leader).matches("no longer leading").count();
    let before = terms_ended();
    MEMBERS.iter().for_each(|member| cluster.signal_with_children(member, Signal::STOP));
    eventually("the term has ended", async || terms_ended() > before).await;

    let outage_ended = Instant::now();
    MEMBERS.iter().for_each(|member| cluster.signal_with_children(member, Signal::CONT));
    eventually("the batch is saved", async || {
        let answer = cluster.request(&leader, "POST", "/v1/batches").body(batch.clone()).send().await;
        answer.is_ok_and(|answer| answer.status() == 202)
    })
    .await;
    assert!(outage_ended.elapsed() >= Duration::from_secs(2), "{:?}", outage_ended.elapsed());
}

/// Restores the file `backup` in one write, so that every coordinator misses both the halt and the restore.
async fn restore_between_two_polls(cluster: &Cluster, last_id: u64) {
    let restored = Arc::new(MemoryStore::default());
    let (backup, last_ids) = (cluster.dir().join("backup"), LastIds::from([("default".into(), last_id)]));
    let ledger = Ledger::new(restored.clone(), Options::default());
    ledger.restore(Some(&backup), &last_ids, |_| "lost".into()).await.unwrap();
    let puts = restored.scan("a".into().."z".into(), usize::MAX);
    let starts = std::iter::once("a".to_owned()).chain(puts.iter().map(|(key, _)| only(key).end));
    let ends = puts.iter().map(|(key, _)| key.clone()).chain(["z".to_owned()]);
    let deletes = starts.zip(ends).map(|(start, end)| start..end).collect();
    let replace = Transaction { checks: vec![("progress/restore".into(), None)], deletes, puts, checksum: None };

    let members: Result<Vec<Address>, _> = cluster.flag(MEMBERS[0], "--members").split(',').map(str::parse).collect();
    let etcd = EtcdStore::new(&members.unwrap(), &Identity::load(&cluster.dir().join("credentials")).unwrap()).unwrap();
    eventually("the ledger is replaced", async || etcd.commit(replace.clone()).await.is_ok()).await;
}

#[tokio::test]
async fn coordinators_that_miss_a_restore_are_served_beside_one_that_knows_of_it() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 {NO_ARCHIVE}")).await;
    cluster.prove(1).await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    restore_between_two_polls(&cluster, 1).await;

    // The workers learn of the restore from this one, and from then on serve only coordinators that name it too.
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    cluster.answers("coordinator-0");
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    cluster.end("coordinator-0", Signal::KILL).await;
    assert_eq!(cluster.prove(3).await.batch_id, 3);
}

#[tokio::test]
async fn coordinators_that_miss_a_restore_wait_again_for_an_outcome_that_it_took_back() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3 {ALWAYS_ADMIT} {NO_ARCHIVE}")).await;
    cluster.hold([cluster.generate(1)]).await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    cluster.signal_workers(Signal::CONT);
    let first = cluster.proof(1).await;
    let answers = async |coordinator: &str, path| {
        cluster.request(coordinator, "GET", path).send().await.is_ok_and(|answer| answer.status() == 200)
    };
    for coordinator in cluster.names("coordinator") {
        eventually("it has seen the outcome", async || answers(&coordinator, "/v1/outcomes/stream").await).await;
    }
    cluster.pause_workers();
    restore_between_two_polls(&cluster, 1).await;

    for coordinator in cluster.names("coordinator") {
        eventually("it waits for as long as it is asked to", async || {
            let began = Instant::now();
            answers(&coordinator, "/v1/batches/1?wait=2").await && began.elapsed() >= Duration::from_secs(2)
        })
        .await;
    }
    cluster.signal_workers(Signal::CONT);
    assert_eq!(cluster.proof(1).await.state, first.state);
}

#[tokio::test]
async fn workers_go_over_to_a_ledger_that_was_restored_with_no_backup_while_a_coordinator_is_paused() {
    restore_beside_a_paused_coordinator(&[]).await;
}

#[tokio::test]
async fn workers_go_over_to_a_restored_ledger_while_one_coordinator_is_paused_and_another_is_down() {
    restore_beside_a_paused_coordinator(&["coordinator-1"]).await;
}

async fn restore_beside_a_paused_coordinator(down: &[&str]) {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 --workers 1 {NO_ARCHIVE}")).await;
    cluster.prove(1).await;
    // Each coordinator names its ledger as soon as it has a link.
    eventually("every coordinator has a link to the worker", async || {
        let coordinators = cluster.client.status().await.unwrap().coordinators;
        coordinators.iter().filter(|coordinator| coordinator.workers_linked == 1).count() == 3
    })
    .await;
    for name in down {
        cluster.end(name, Signal::KILL).await;
    }
    signal(cluster.pid("coordinator-2"), Signal::STOP);
    lose_the_disks(&mut cluster, &MEMBERS.map(String::from)).await;
    succeeds(&mut cluster.ledger("restore --last-id 1"));
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    signal(cluster.pid("coordinator-2"), Signal::CONT);
    assert_eq!(cluster.prove(3).await.batch_id, 3);
}

#[test]
fn a_coordinator_does_not_start_with_a_mark_file_that_it_can_never_write() {
    let dir = Folder::new();
    succeeds(&mut tutti(dir.path(), &format!("setup {TINY} --curve bn254 --insecure-test-keys")));
    std::os::unix::fs::symlink("other-disk/mark", dir.path().join("link")).unwrap();
    // It has no keys, so it ends either way.
    let coordinator = "coordinator --credentials credentials --data-dir data --keys missing --workers 1 --mark-file";
    let start = |mark: &str| tutti(dir.path(), &format!("{coordinator} {mark}"));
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
async fn the_status_names_a_mark_that_could_not_be_saved() {
    let cluster = Cluster::start(&format!("{TINY} {ALWAYS_ADMIT}")).await;
    // Each mark is first written under this name.
    let obstacle = cluster.data_dir("coordinator-0").join("high-water-mark.partial");
    eventually("no mark is being written", async || std::fs::create_dir(&obstacle).is_ok()).await;
    let is_named = async || cluster.has_problem("could not save its latest high-water mark").await;

    cluster.prove(1).await;
    eventually("the status names the mark", is_named).await;
    std::fs::remove_dir(&obstacle).unwrap();
    cluster.prove(2).await;
    eventually("the mark is no problem", async || !is_named().await).await;
}

#[tokio::test]
async fn the_status_names_a_standbys_mark_that_fails_and_one_that_hangs() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let leader = cluster.client.status().await.unwrap().leader;
    let mut standbys = cluster.names("coordinator");
    standbys.retain(|name| *name != leader);
    let [obstacle, pipe] = [0, 1].map(|k| cluster.data_dir(&standbys[k]).join("high-water-mark.partial"));
    eventually("no mark is being written", async || std::fs::create_dir(&obstacle).is_ok()).await;
    // Opening a pipe blocks, as a hung disk does, until its other end is open.
    let make_pipe = async || Command::new("mkfifo").arg(&pipe).output().unwrap().status.success();
    eventually("no mark is being written", make_pipe).await;

    cluster.prove(1).await;
    for standby in &standbys {
        let problem = format!("{standby} could not save its latest high-water mark");
        eventually(&problem, async || cluster.has_problem(&problem).await).await;
    }
    assert!(cluster.has_problem("the write has not ended").await);

    std::fs::remove_dir(obstacle).unwrap();
    let moved = cluster.dir().join("pipe");
    std::fs::rename(pipe, &moved).unwrap();
    let _other_end = std::fs::File::options().read(true).write(true).open(moved).unwrap();
    cluster.prove(2).await;
    eventually("no mark is a problem", async || !cluster.has_problem("high-water mark").await).await;
}
