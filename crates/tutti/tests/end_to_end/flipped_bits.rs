//! Bits flip in the ledger's copies: in the archive, and in the mirrors of three coordinators.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::process::Signal;
use tutti_client::State;

use crate::queues::Queue;
use crate::support::*;
use crate::tokens::ask_until_answered;

async fn start() -> Cluster {
    Cluster::start(&format!("{TINY} --coordinators 3 {ALWAYS_ADMIT}")).await
}

/// The archive's folder, and then each mirror's.
pub fn copies(cluster: &Cluster) -> Vec<PathBuf> {
    let mirrors = cluster.names("coordinator").into_iter().map(|name| cluster.data_dir(&name));
    std::iter::once(cluster.archive()).chain(mirrors).map(|root| root.join("chain")).collect()
}

/// The files at any depth. A cluster may delete some meanwhile.
pub fn files_in(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// Each of a copy's objects that holds `bytes`, with its contents and their place there.
fn holders(copy: &Path, bytes: &[u8]) -> Vec<(PathBuf, Vec<u8>, usize)> {
    let find = |path: PathBuf| {
        let contents = fs::read(&path).ok().filter(|_| !path.to_string_lossy().contains("partial"))?;
        memchr::memmem::find(&contents, bytes).map(|at| (path, contents, at))
    };
    files_in(copy).into_iter().filter_map(find).collect()
}

/// Flips these bits in the middle of `bytes`, wherever a copy holds them.
fn flip(copy: &Path, bytes: &[u8], bits: u8) {
    let holders = holders(copy, bytes);
    assert!(!holders.is_empty(), "{} lacks these bytes", copy.display());
    for (path, mut contents, at) in holders {
        contents[at + bytes.len() / 2] ^= bits;
        fs::write(path, contents).unwrap();
    }
}

/// Damages `bytes` in a copy beyond what its CRCs can mend.
pub fn destroy(copy: &Path, bytes: &[u8]) {
    flip(copy, bytes, 0xff);
}

async fn until_all_hold(cluster: &Cluster, bytes: &[u8]) {
    eventually("every copy has the bytes", async || copies(cluster).iter().all(|it| !holders(it, bytes).is_empty()))
        .await;
}

/// Saves a batch that no worker proves until it is woken, and kills the coordinators, which have it in memory.
async fn save_and_stop(cluster: &Cluster, seed: u64) -> (u64, Bytes) {
    let batch = cluster.generate(seed);
    cluster.pause_workers();
    let id = cluster.client.submit(batch.clone(), &seed.to_string()).await.unwrap().batch_id;
    until_all_hold(cluster, &batch).await;
    cluster.end_all("coordinator").await;
    (id, batch)
}

fn resume(cluster: &mut Cluster) {
    cluster.restart_all("coordinator");
    cluster.signal_workers(Signal::CONT);
}

#[tokio::test]
async fn a_new_leader_proves_a_batch_from_whichever_copy_is_good() {
    let mut cluster = start().await;
    for (seed, good) in (0..).zip(copies(&cluster)) {
        let (id, body) = save_and_stop(&cluster, seed).await;
        copies(&cluster).iter().filter(|copy| **copy != good).for_each(|copy| destroy(copy, &body));
        resume(&mut cluster);
        cluster.proof(id).await;
    }
}

#[tokio::test]
async fn one_bad_bit_in_every_copy_of_a_body_or_an_outcome_loses_neither() {
    let mut cluster = start().await;
    let (id, body) = save_and_stop(&cluster, 1).await;
    copies(&cluster).iter().for_each(|copy| flip(copy, &body, 1));
    resume(&mut cluster);
    let published = cluster.proof(id).await.state;
    let State::Published { proof, .. } = &published else { unreachable!() };
    cluster.prove(2).await;
    until_all_hold(&cluster, proof.as_bytes()).await;
    cluster.end_all("coordinator").await;
    copies(&cluster).iter().for_each(|copy| flip(copy, proof.as_bytes(), 1));
    resume(&mut cluster);
    assert_eq!(cluster.proof(id).await.state, published);
    until_all_hold(&cluster, proof.as_bytes()).await;
}

#[tokio::test]
async fn an_outcome_with_one_good_copy_is_served_by_every_coordinator_and_mended() {
    let mut cluster = start().await;
    let State::Published { proof, .. } = cluster.prove(1).await.state else { unreachable!() };
    cluster.prove(2).await;
    for good in copies(&cluster) {
        until_all_hold(&cluster, proof.as_bytes()).await;
        cluster.end_all("coordinator").await;
        copies(&cluster).iter().filter(|copy| **copy != good).for_each(|copy| destroy(copy, proof.as_bytes()));
        resume(&mut cluster);
        for name in cluster.names("coordinator") {
            eventually("it serves", async || cluster.status_code(&name, "/v1/batches/1").await == Some(200)).await;
            let answer = ask_until_answered(&cluster, &name, "GET", "/v1/batches/1", cluster.token()).await;
            assert!(answer.text().await.unwrap().contains(&proof), "{name}");
        }
    }
    until_all_hold(&cluster, proof.as_bytes()).await;
}

#[tokio::test]
async fn a_running_mirror_mends_its_copy_and_the_status_tells_only_the_operator() {
    let cluster = start().await;
    Queue::add(&cluster, "inkwell", &format!("{TINY} --curve bn254"), "--background");
    let body = cluster.generate(1);
    cluster.hold([body.clone()]).await;
    until_all_hold(&cluster, &body).await;
    destroy(&cluster.data_dir("coordinator-1").join("chain"), &body);
    until_all_hold(&cluster, &body).await;
    eventually("the status tells of it", async || cluster.has_problem("on coordinator-1").await).await;

    let token = succeeds(&mut cluster.tutti("credentials add-token inkwell --role read --queue inkwell"));
    for coordinator in cluster.names("coordinator") {
        eventually("the token is known", async || {
            let answer =
                ask_until_answered(&cluster, &coordinator, "GET", "/v1/queues/inkwell/status", token.trim()).await;
            let (status, text) = (answer.status(), answer.text().await.unwrap());
            assert!(!text.contains("default") && !text.contains("on coordinator-1"), "{text}");
            status == 200
        })
        .await;
    }
}

/// A cluster whose new leader needs a body that is destroyed in every copy, with that batch's id and body.
async fn with_no_good_copy() -> (Cluster, u64, Bytes) {
    let mut cluster = start().await;
    let (id, body) = save_and_stop(&cluster, 0).await;
    copies(&cluster).iter().for_each(|copy| destroy(copy, &body));
    resume(&mut cluster);
    (cluster, id, body)
}

#[tokio::test]
async fn with_no_good_copy_a_repeat_through_a_standby_saves_the_body_again() {
    let (cluster, id, body) = with_no_good_copy().await;
    let standby = cluster.standbys().await.remove(0);
    eventually("the repeat is acknowledged", async || {
        let repeat = cluster.request(&standby, "POST", "/v1/batches").header("idempotency-key", "0").body(body.clone());
        repeat.send().await.is_ok_and(|answer| answer.status() == 202)
    })
    .await;
    cluster.proof(id).await;
    assert!(!cluster.has_problem("body").await);
}

#[tokio::test]
async fn with_no_good_copy_the_status_advises_a_cancel_and_that_frees_the_queue() {
    let (cluster, id, _) = with_no_good_copy().await;
    eventually("the status says what to do", async || cluster.has_problem("cancel the batch").await).await;
    succeeds(&mut cluster.tutti(&format!("cancel {id}")));
    cluster.prove(7).await;
}
