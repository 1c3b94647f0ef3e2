//! Bad input gets a clear error, and loses nothing.

use std::process::Stdio;

use bytes::Bytes;
use rustix::process::Signal;
use tutti_circuit::random::{Params, Random};
use tutti_client::{Client, Error, State};

use crate::support::*;

async fn rejection(client: &Client, batch: impl Into<Bytes>, key: &str) -> u16 {
    match client.submit(batch.into(), key).await {
        Err(Error::Rejected { status, detail, .. }) if !detail.is_empty() => status,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_bad_batch_is_turned_away_and_takes_no_id() {
    let cluster = Cluster::start(TINY).await;
    let (client, good) = (&cluster.client, cluster.generate(1));
    let other = Random::<ark_bn254::Fr>::new(Params { rows_log2: 8, slices: 4, plain: true }).unwrap().generate(1);
    let stranger = Client::new(vec![cluster.url().parse().unwrap()], "not the token", None).unwrap();

    assert_eq!(rejection(client, "", "a").await, 400);
    assert_eq!(rejection(client, good.slice(..good.len() - 1), "b").await, 400);
    assert_eq!(rejection(client, [&good[..], &[0; 1 << 16]].concat(), "c").await, 413);
    assert_eq!(rejection(client, other, "d").await, 422);
    assert_eq!(rejection(&stranger, good, "e").await, 401);
    assert!(matches!(client.batch(1).await, Err(Error::Rejected { status: 404, .. })));
    assert_eq!(cluster.prove(1).await.batch_id, 1);

    assert_eq!(cluster.submit(1).await, 1, "the same key and body give the same id");
    assert_eq!(rejection(client, cluster.generate(2), "batch-1").await, 422);
}

#[tokio::test]
async fn a_huge_batch_is_turned_away_while_it_is_still_being_sent() {
    let cluster = Cluster::start(TINY).await;
    std::fs::write(cluster.dir().join("huge"), vec![0; 64 << 20]).unwrap();
    fails_saying(&mut cluster.tutti("submit huge --timeout 60"), "413");
}

#[tokio::test]
async fn a_batch_whose_slices_disagree_fails_in_its_place() {
    let cluster = Cluster::start(TINY).await;
    let circuit = Random::<ark_bn254::Fr>::new(Params { rows_log2: 8, slices: 4, plain: false }).unwrap();
    std::fs::write(cluster.dir().join("broken"), circuit.generate_with_broken_copy(1, 2)).unwrap();
    fails_saying(&mut cluster.tutti("submit broken --wait"), "slice");
    cluster.prove(2).await;
    let outcomes = cluster.client.outcomes_after(0).await.unwrap();
    let states: Vec<_> = outcomes.iter().map(|batch| &batch.state).collect();
    assert!(matches!(states[..], [State::Failed { .. }, State::Published { .. }]), "{states:?}");
}

#[tokio::test]
async fn an_invalid_payment_fails_its_batch_and_is_named() {
    let cluster = Cluster::start("--payments 4").await;
    succeeds(&mut cluster.tutti("generate --seed 1 --flaw signature:3 --out forged"));
    fails_saying(&mut cluster.tutti("submit forged --wait"), "payment 3");
    assert_eq!(cluster.prove(1).await.batch_id, 2);
}

#[tokio::test]
async fn with_too_few_workers_status_says_so_and_submit_waits() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinator-flag=--workers-needed=3")).await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.end("worker-1", Signal::KILL).await;
    eventually("batches are refused", async || !cluster.client.status().await.unwrap().admitting).await;
    fails_once_answered(&mut cluster.tutti("status"), "2 alive, 3 needed");

    cluster.generate(1);
    fails_once_answered(&mut cluster.tutti("submit batch --timeout 1"), "workers");
    let mut waiting =
        Running(cluster.tutti("submit batch").stdout(Stdio::null()).stderr(cluster.new_log("submit")).spawn().unwrap());
    cluster.restart("worker-0", &[]);
    assert!(waiting.0.wait().unwrap().success());
    cluster.proof(1).await;
}
