//! A bit flips on the disk of one ledger member of three, while it runs.
//!
//! The guards are paused while a bit flips, or they would replace a damaged copy before anything else met it.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::Signal;
use tutti_client::State;

use crate::queues::Queue;
use crate::support::*;
use crate::tokens::ask_until_answered;

async fn start(flags: &str) -> Cluster {
    Cluster::start(&format!("{TINY} --coordinators 3 {ALWAYS_ADMIT} {flags}")).await
}

fn signal_guards(cluster: &Cluster, which: Signal) {
    cluster.names("ledger").iter().for_each(|guard| signal(cluster.pid(guard), which));
}

/// Flips a bit in the middle of `bytes`, wherever a member's database holds them. etcd maps the file, so it sees that.
async fn flip(cluster: &Cluster, member: usize, bytes: &[u8]) {
    let path = cluster.data_dir(&format!("ledger-{member}")).join("etcd/member/snap/db");
    let etcd = cluster.children(&format!("ledger-{member}"));
    let middle = bytes.len() / 2;
    let mut flipped = bytes.to_vec();
    flipped[middle] ^= 1;
    // etcd moves pages as it writes, so a whole copy may appear just after the search. Look again until none does.
    eventually("the member holds only the flipped bytes", async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let database = std::fs::read(&path).unwrap();
        let starts_of = |bytes: &[u8]| Vec::from_iter(memchr::memmem::find_iter(&database, bytes));
        let whole = starts_of(bytes);
        tutti_testing::overwrite_beside(&etcd, &path, &whole, bytes, &flipped);
        whole.is_empty() && !starts_of(&flipped).is_empty()
    })
    .await;
}

/// The file in which a member has this body whole.
async fn file_of(cluster: &Cluster, member: usize, body: &[u8]) -> PathBuf {
    let (folder, mut found) = (cluster.data_dir(&format!("ledger-{member}")).join("bodies"), None);
    eventually("the member has the body", async || {
        let mut paths = fs::read_dir(&folder).into_iter().flatten().flatten().map(|entry| entry.path());
        found = paths.find(|path| path.extension().is_some() && fs::read(path).is_ok_and(|all| all.ends_with(body)));
        found.is_some()
    })
    .await;
    found.unwrap()
}

/// Saves a batch that no worker will prove until it is woken, pauses the guards, and flips a bit in these members' copies.
async fn save_and_flip(cluster: &Cluster, seed: u64, members: &[usize]) -> (u64, Vec<u8>) {
    cluster.ready().await;
    let batch = cluster.generate(seed);
    cluster.pause_workers();
    let id = cluster.client.submit(batch.clone(), &seed.to_string()).await.unwrap().batch_id;
    let mut paths = Vec::new();
    for member in 0..3 {
        paths.push(file_of(cluster, member, &batch).await);
    }
    signal_guards(cluster, Signal::STOP);
    for &member in members {
        let mut file = fs::read(&paths[member]).unwrap();
        file[batch.len() / 2] ^= 1;
        fs::write(&paths[member], file).unwrap();
    }
    (id, batch.to_vec())
}

/// Kills every coordinator, since any of them may have a body in its memory, and starts them again.
async fn restart_coordinators(cluster: &mut Cluster) {
    for name in cluster.names("coordinator") {
        cluster.end(&name, Signal::KILL).await;
    }
    for name in cluster.names("coordinator") {
        cluster.restart(&name, &[]);
    }
}

#[tokio::test]
async fn a_new_leader_proves_a_batch_from_the_good_copy() {
    let mut cluster = start(NO_ARCHIVE).await;
    let logs = |cluster: &Cluster| String::from_iter(cluster.names("coordinator").iter().map(|name| cluster.log(name)));
    let complaints = |cluster: &Cluster| logs(cluster).matches("cannot read a saved").count();
    for (seed, damaged) in (0..).zip([[0, 1], [0, 2], [1, 2]]) {
        let (id, _) = save_and_flip(&cluster, seed, &damaged).await;
        let before = complaints(&cluster);
        restart_coordinators(&mut cluster).await;
        // No guard can mend its copy while the one with the good copy sleeps.
        damaged.iter().for_each(|member| signal(cluster.pid(&format!("ledger-{member}")), Signal::CONT));
        eventually("a leader has met the damage", async || complaints(&cluster) > before).await;
        signal_guards(&cluster, Signal::CONT);
        cluster.signal_workers(Signal::CONT);
        cluster.proof(id).await;
    }
    let logs = logs(&cluster);
    assert!(!logs.contains("backup") && !logs.contains("tutti cancel"), "{logs}");
}

#[tokio::test]
async fn the_status_names_a_bad_copy_and_it_is_repaired() {
    let cluster = start("").await;
    cluster.ready().await;
    let id = cluster.client.submit(cluster.generate(1), "1").await.unwrap().batch_id;
    signal_guards(&cluster, Signal::STOP);
    let published = cluster.proof(id).await.state;
    let State::Published { proof, .. } = &published else { unreachable!() };

    let members = Vec::from_iter(cluster.flag("ledger-0", "--members").split(',').map(|it| it.parse().unwrap()));
    let ledger = tutti_ledger::Ledger::etcd(&members, &cluster.dir().join("credentials")).unwrap();
    // With two bad copies of an outcome, reading it is still right, whichever member is asked.
    for good in 0..3 {
        for member in (0..3).filter(|&member| member != good) {
            flip(&cluster, member, proof.as_bytes()).await;
        }
        fails_once_answered(&mut cluster.ledger("status"), "has a damaged copy of outcome/");
        assert_eq!(cluster.client.batch(id).await.unwrap().state, published);
        succeeds(&mut cluster.ledger("repair"));
        eventually("a scrub finds nothing", async || ledger.scrub().await == Ok(Vec::new())).await;
    }
    signal_guards(&cluster, Signal::CONT);
    eventually("the status succeeds", async || cluster.ledger("status").output().unwrap().status.success()).await;
}

/// The third member cannot join the others until that repair is done.
#[tokio::test]
async fn two_members_are_repaired_while_the_third_is_down() {
    let mut cluster = start(NO_ARCHIVE).await;
    cluster.ready().await;
    let mut proofs = Vec::new();
    for seed in 0..2 {
        let id = cluster.client.submit(cluster.generate(seed), &seed.to_string()).await.unwrap().batch_id;
        let State::Published { proof, .. } = cluster.proof(id).await.state else { unreachable!() };
        proofs.push(proof);
    }
    // A coordinator's read would repair the outcomes too.
    for name in cluster.names("coordinator") {
        cluster.end(&name, Signal::KILL).await;
    }
    cluster.end("ledger-2", Signal::TERM).await;
    let guards = ["ledger-0", "ledger-1"];
    for guard in guards {
        signal(cluster.pid(guard), Signal::STOP);
        // A guard pauses its etcd to give way, and the ledger now needs both.
        cluster.children(guard).into_iter().for_each(|etcd| signal(etcd, Signal::CONT));
    }
    for (member, proof) in proofs.iter().enumerate() {
        flip(&cluster, member, proof.as_bytes()).await;
    }

    let mut repair = cluster.ledger("repair");
    eventually("the repair leaves no damage, and names the member that is down", async || {
        let output = repair.output().unwrap();
        let words = "no damage was found, but member 2's copy cannot be checked";
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(words)
    })
    .await;
    guards.iter().for_each(|guard| signal(cluster.pid(guard), Signal::CONT));
    cluster.restart("ledger-2", &[]);
    eventually("the status succeeds", async || cluster.ledger("status").output().unwrap().status.success()).await;
}

async fn both_statuses_tell(cluster: &Cluster, member: &str, words: &str) {
    let tells = |line: &str| line.contains(member) && line.contains(words);
    let status_tells = async || cluster.client.status().await.is_ok_and(|s| s.problems.iter().any(|line| tells(line)));
    eventually("the cluster's status tells of it", status_tells).await;
    eventually("the ledger's status tells of it, and succeeds", async || {
        let status = cluster.ledger("status --quick").output().unwrap();
        status.status.success() && String::from_utf8_lossy(&status.stdout).lines().any(tells)
    })
    .await;
}

#[tokio::test]
async fn a_guard_that_is_awake_mends_its_copy_and_both_statuses_tell_of_it() {
    let cluster = start("").await;
    let (id, body) = save_and_flip(&cluster, 1, &[1]).await;
    signal_guards(&cluster, Signal::CONT);
    both_statuses_tell(&cluster, "ledger-1", "replaced a damaged copy (the body of batch 1").await;
    file_of(&cluster, 1, &body).await;
    cluster.signal_workers(Signal::CONT);
    let State::Published { proof, .. } = cluster.proof(id).await.state else { unreachable!() };
    signal_guards(&cluster, Signal::STOP);
    flip(&cluster, 2, proof.as_bytes()).await;
    signal_guards(&cluster, Signal::CONT);
    both_statuses_tell(&cluster, "ledger-2", "replaced a damaged copy (the entry").await;

    // The damaged entry's key names its queue, so a token for another queue is not shown it.
    Queue::add(&cluster, "inkwell", &format!("{TINY} --curve bn254"), "--background");
    let token = succeeds(&mut cluster.tutti("credentials add-token inkwell --role read --queue inkwell"));
    for coordinator in cluster.names("coordinator") {
        eventually("the token is known", async || {
            let answer =
                ask_until_answered(&cluster, &coordinator, "GET", "/v1/queues/inkwell/status", token.trim()).await;
            let (status, text) = (answer.status(), answer.text().await.unwrap());
            assert!(!text.contains("default"), "{text}");
            status == 200
        })
        .await;
    }
}

/// A cluster whose new leader needs a body that is damaged on every member, with that batch's id.
async fn with_no_good_copy(flags: &str) -> (Cluster, u64) {
    let mut cluster = start(flags).await;
    let (id, _) = save_and_flip(&cluster, 0, &[0, 1, 2]).await;
    restart_coordinators(&mut cluster).await;
    signal_guards(&cluster, Signal::CONT);
    cluster.signal_workers(Signal::CONT);
    (cluster, id)
}

#[tokio::test]
async fn with_no_good_copy_in_the_ledger_the_archives_is_proven() {
    let (cluster, id) = with_no_good_copy("").await;
    cluster.proof(id).await;
}

#[tokio::test]
async fn with_no_good_copy_the_log_advises_a_cancel_and_that_frees_the_queue() {
    let (cluster, id) = with_no_good_copy(NO_ARCHIVE).await;
    let advises = async || cluster.names("coordinator").iter().any(|name| cluster.log(name).contains("tutti cancel 1"));
    eventually("the log says what to do", advises).await;
    eventually("the ledger's status names the body", async || {
        let said = cluster.ledger("status").output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("member 1 has a damaged copy of the body of batch 1")
    })
    .await;
    succeeds(&mut cluster.tutti(&format!("cancel {id}")));
    cluster.prove(7).await;
}
