//! A bit flips on the disk of one ledger member of three, while it runs.
//!
//! The guards are paused at first, or they would replace a damaged copy before anything else met it.

use std::time::Duration;

use rustix::process::Signal;
use tutti_client::State;

use crate::queues::Queue;
use crate::support::*;
use crate::tokens::ask_until_answered;

/// A cluster whose etcd members run, and whose guards sleep.
async fn unguarded_cluster() -> Cluster {
    unguarded_cluster_with("").await
}

async fn unguarded_cluster_with(flags: &str) -> Cluster {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3 {ALWAYS_ADMIT} {flags}")).await;
    cluster.names("ledger").iter().for_each(|guard| signal(cluster.pid(guard), Signal::STOP));
    cluster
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

/// Saves a batch that no worker will prove until it is woken, and flips a bit in one member's copy.
async fn save_and_flip(cluster: &Cluster, member: usize) -> u64 {
    cluster.ready().await;
    let batch = cluster.generate(member as u64);
    cluster.pause_workers();
    let id = cluster.client.submit(batch.clone(), &member.to_string()).await.unwrap().batch_id;
    flip(cluster, member, &batch).await;
    id
}

/// Coordinators read from etcd's leader, so one of the three rounds puts the bad copy in their way.
#[tokio::test]
async fn a_new_leader_proves_a_batch_from_the_good_copies() {
    let mut cluster = unguarded_cluster().await;
    for member in 0..3 {
        let id = save_and_flip(&cluster, member).await;
        let leader = cluster.client.status().await.unwrap().leader;
        cluster.end(&leader, Signal::KILL).await;
        cluster.restart(&leader, &[]);
        cluster.signal_workers(Signal::CONT);
        cluster.proof(id).await;
    }
    let logs: String = cluster.names("coordinator").iter().map(|name| cluster.log(name)).collect();
    assert!(logs.contains("repaired a member") && !logs.contains("backup"), "{logs}");
}

#[tokio::test]
async fn the_status_names_a_bad_copy_and_it_is_repaired() {
    let cluster = unguarded_cluster().await;
    let id = save_and_flip(&cluster, 1).await;
    fails_once_answered(&mut cluster.ledger("status"), "member 1 has a damaged copy of the body of batch 1");
    succeeds(&mut cluster.ledger("repair"));
    succeeds_once_answered(&mut cluster.ledger("status"));
    cluster.signal_workers(Signal::CONT);
    let published = cluster.proof(id).await.state;
    let State::Published { proof, .. } = &published else { unreachable!() };

    // With two bad copies of an outcome, reading it is still right, whichever member is asked.
    for good in 0..3 {
        for member in (0..3).filter(|&member| member != good) {
            flip(&cluster, member, proof.as_bytes()).await;
        }
        fails_once_answered(&mut cluster.ledger("status"), "has a damaged copy of outcome/");
        assert_eq!(cluster.client.batch(id).await.unwrap().state, published);
        succeeds(&mut cluster.ledger("repair"));
        succeeds_once_answered(&mut cluster.ledger("status"));
    }
}

#[tokio::test]
async fn a_guard_that_is_awake_mends_its_copy_and_both_statuses_tell_of_it() {
    let cluster = unguarded_cluster().await;
    let id = save_and_flip(&cluster, 1).await;
    cluster.names("ledger").iter().for_each(|guard| signal(cluster.pid(guard), Signal::CONT));
    let tells = |line: &str| line.contains("ledger-1") && line.contains("replaced a damaged copy (the entry");
    let status_tells = async || cluster.client.status().await.is_ok_and(|s| s.problems.iter().any(|line| tells(line)));
    eventually("the cluster's status tells of it", status_tells).await;
    eventually("the ledger's status tells of it, and succeeds", async || {
        let status = cluster.ledger("status --quick").output().unwrap();
        status.status.success() && String::from_utf8_lossy(&status.stdout).lines().any(tells)
    })
    .await;
    cluster.signal_workers(Signal::CONT);
    cluster.proof(id).await;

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
    let cluster = unguarded_cluster_with(flags).await;
    let id = save_and_flip(&cluster, 0).await;
    let batch = std::fs::read(cluster.dir().join("batch")).unwrap();
    flip(&cluster, 1, &batch).await;
    flip(&cluster, 2, &batch).await;
    cluster.end(&cluster.client.status().await.unwrap().leader, Signal::KILL).await;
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
    succeeds(&mut cluster.tutti(&format!("cancel {id}")));
    cluster.prove(7).await;
}
