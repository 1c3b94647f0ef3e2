//! Proving a batch while its upload is still open.

use std::collections::BTreeMap;

use rustix::process::Signal;
use tutti_circuit::batch::without_checksum;
use tutti_client::State;

use crate::support::*;
use crate::upload::{Upload, uploads_are_open};

const COORDINATOR: &str = "coordinator-0";

/// Its workers log each task. A batch from `generate_early` gives three of its four slices before the seal.
async fn start(flags: &str) -> Cluster {
    Cluster::start_poisoned(&format!("{TINY} --log-level debug {flags}")).await
}

/// Waits until the open batch has the first round's replies for all the slices that have come, and no task is left.
async fn early_work_is_done(cluster: &Cluster) {
    eventually("the open batch has had its early work", async || {
        let batches = cluster.client.snapshot().await.unwrap().batches;
        let mut open = batches.iter().filter(|batch| batch.open && batch.id.is_none());
        open.any(|batch| batch.slices.iter().all(|slice| !slice.has_input || slice.rounds_done == 1))
    })
    .await;
    cluster.workers_are_idle().await;
}

/// How often the workers have computed each task, as `slice=… task=…`.
fn tasks_computed(cluster: &Cluster) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for worker in cluster.names("worker") {
        for line in cluster.log(&worker).lines() {
            if let Some((_, task)) = line.split_once("computing ") {
                *counts.entry(task.split(" cores=").next().unwrap().to_owned()).or_default() += 1;
            }
        }
    }
    assert!(!counts.is_empty(), "the workers have logged no task");
    counts
}

async fn nothing_is_left(cluster: &Cluster) {
    uploads_are_open(cluster, 0).await;
    assert!(cluster.client.snapshot().await.unwrap().batches.is_empty());
    assert_eq!(cluster.client.status().await.unwrap().last_accepted, 0);
}

async fn leader_and_standby(cluster: &Cluster) -> (String, String) {
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    (leader, standby)
}

#[tokio::test]
async fn work_is_done_before_the_seal_and_only_the_seal_gives_an_id() {
    let cluster = start("--coordinators 3").await;
    let (leader, standby) = leader_and_standby(&cluster).await;
    for (coordinator, seed) in [(leader, 1), (standby, 2)] {
        let upload = Upload::begin(&cluster, &coordinator, &cluster.generate_early(seed, Poison::Harmless)).await;
        early_work_is_done(&cluster).await;
        assert!(succeeds_once_answered(&mut cluster.tutti("status")).contains("1 still being uploaded"));
        // A batch that begins later and ends sooner is not held up, and gets the earlier id.
        let whole = cluster.prove(seed + 10).await.batch_id;
        assert_eq!([whole, upload.seal().await.id()], [2 * seed - 1, 2 * seed]);
        let stats = cluster.proof(2 * seed).await.stats.unwrap();
        assert!(stats.proving.work_before_seal > 0.0 && stats.from_seal_ms < stats.total_ms, "{stats:?}");
        // The wait is in whole milliseconds, each end rounded down.
        assert!(stats.proving.rounds_ms.iter().sum::<f64>() <= stats.from_seal_ms as f64 + 2.0, "{stats:?}");
    }
}

/// The first worker has an hour, so only a hand-over can end it. The last has nobody to hand over to.
#[tokio::test]
async fn an_open_upload_keeps_no_worker_from_stopping() {
    let mut cluster = start(&format!("--workers 2 {ALWAYS_ADMIT}")).await;
    for (worker, seconds) in [("worker-0", 3600), ("worker-1", 1)] {
        cluster.end(worker, Signal::KILL).await;
        cluster.restart(worker, &[format!("--drain-timeout={seconds}")]);
    }
    cluster.ready().await;
    let upload = Upload::begin(&cluster, COORDINATOR, &cluster.generate_early(1, Poison::Harmless)).await;
    early_work_is_done(&cluster).await;
    cluster.end("worker-0", Signal::TERM).await;
    cluster.end("worker-1", Signal::TERM).await;
    assert!(cluster.log("worker-0").contains("dismissed"));
    assert!(cluster.log("worker-1").contains("--drain-timeout is up"));
    cluster.restart("worker-0", &[]);
    cluster.proof(upload.seal().await.id()).await;
}

#[tokio::test]
async fn an_upload_that_is_never_sealed_gets_no_id_and_leaves_nothing_behind() {
    let cluster = start("--coordinators 3").await;
    let (leader, standby) = leader_and_standby(&cluster).await;
    let batch = cluster.generate_early(1, Poison::Harmless);
    for coordinator in [leader, standby] {
        let begin = async || {
            let upload = Upload::begin(&cluster, &coordinator, &batch).await;
            early_work_is_done(&cluster).await;
            upload
        };
        drop(begin().await);
        nothing_is_left(&cluster).await;

        begin().await.break_off().await.assert_is(408, "broke off");
        nothing_is_left(&cluster).await;

        // The answer does not wait for the end of the body.
        let mut malformed = begin().await;
        malformed.send(b"!").await;
        malformed.answer().await.assert_is(413, "");
        nothing_is_left(&cluster).await;

        Upload::begin(&cluster, &coordinator, &batch[..batch.len() / 2]).await.seal().await.assert_is(400, "");
        nothing_is_left(&cluster).await;

        let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), batch.len());
        let mut short = Upload::with_headers(&cluster, &coordinator, &headers).await;
        short.write(&batch[..batch.len() - 1]).await;
        uploads_are_open(&cluster, 1).await;
        short.break_off().await.assert_is(408, "broke off");
        nothing_is_left(&cluster).await;
    }
    assert_eq!(cluster.prove(2).await.batch_id, 1);
}

#[tokio::test]
async fn a_batch_that_is_invalid_or_crashes_or_hangs_gets_its_id_at_the_seal_and_fails_in_its_turn() {
    let cluster = start("--workers 8 --coordinator-flag=--check-time=1").await;
    let cases = [(Poison::Refuse, "refused"), (Poison::Abort, "SIGABRT"), (Poison::Deadlock, "--check-time")];
    for ((poison, words), seed) in cases.into_iter().zip(1..) {
        let upload = Upload::begin(&cluster, COORDINATOR, &cluster.generate_early(seed, poison)).await;
        eventually("a worker is given the poison", async || {
            let batches = cluster.client.snapshot().await.unwrap().batches;
            batches.iter().any(|batch| batch.open && batch.slices[2].has_input)
        })
        .await;
        let before = cluster.prove(seed + 10).await.batch_id;
        uploads_are_open(&cluster, 1).await;
        assert_eq!(upload.seal().await.id(), before + 1);
        let reason = cluster.failure(before + 1).await;
        assert!(reason.starts_with("slice 2: ") && reason.contains(words), "{reason}");
    }
    cluster.prove(20).await;
    assert!(!cluster.log(COORDINATOR).contains("quarantined"));
}

#[tokio::test]
async fn after_a_lost_connection_only_the_part_that_differs_is_worked_on_again() {
    let cluster = start("").await;
    let early = cluster.generate_early(1, Poison::Harmless);
    let (marker, packed) = early.split_at(8);
    let mut batch = [marker, &without_checksum(packed)].concat();
    let send_again = async |upload: Upload, batch: &[u8]| {
        drop(upload);
        uploads_are_open(&cluster, 0).await;
        let upload = Upload::begin(&cluster, COORDINATOR, batch).await;
        early_work_is_done(&cluster).await;
        upload
    };
    let upload = Upload::begin(&cluster, COORDINATOR, &batch).await;
    early_work_is_done(&cluster).await;
    let mut expected = tasks_computed(&cluster);
    let upload = send_again(upload, &batch).await;
    assert_eq!(tasks_computed(&cluster), expected);

    // The last word is the value that leaves slice 3, and is the second public input too.
    let last_word = *batch.last_chunk::<32>().unwrap();
    for start in Vec::from_iter(memchr::memmem::find_iter(&batch, &last_word)) {
        batch[start + 31] ^= 1;
    }
    let upload = send_again(upload, &batch).await;
    expected.iter_mut().filter(|(task, _)| task.starts_with("slice=3 ")).for_each(|(_, count)| *count += 1);
    assert_eq!(tasks_computed(&cluster), expected);
    let State::Published { public_inputs, .. } = cluster.proof(upload.seal().await.id()).await.state else {
        unreachable!()
    };
    assert_eq!(public_inputs[1], format!("0x{}", hex::encode(batch.last_chunk::<32>().unwrap())));
}

/// Work that was kept from the valid body would make a proof of the invalid one.
#[tokio::test]
async fn a_body_that_is_invalid_the_second_time_fails() {
    let cluster = start("").await;
    let upload = Upload::begin(&cluster, COORDINATOR, &cluster.generate_early(1, Poison::Harmless)).await;
    early_work_is_done(&cluster).await;
    drop(upload);
    uploads_are_open(&cluster, 0).await;
    let upload = Upload::begin(&cluster, COORDINATOR, &cluster.generate_early(1, Poison::Refuse)).await;
    assert!(cluster.failure(upload.seal().await.id()).await.starts_with("slice 2: "));
}

#[tokio::test]
async fn no_early_task_is_repeated_when_the_leader_is_killed_before_the_seal() {
    let mut cluster = start("--coordinators 3").await;
    for (seed, is_through_standby) in [(1, true), (2, false)] {
        let (leader, standby) = leader_and_standby(&cluster).await;
        let batch = cluster.generate_early(seed, Poison::Harmless);
        let mut upload = Upload::begin(&cluster, if is_through_standby { &standby } else { &leader }, &batch).await;
        early_work_is_done(&cluster).await;
        let before = tasks_computed(&cluster);
        cluster.end(&leader, Signal::KILL).await;
        // A standby sends the body to the next leader by itself, and its client notices nothing.
        if !is_through_standby {
            upload = Upload::begin(&cluster, &standby, &batch).await;
        }
        early_work_is_done(&cluster).await;
        assert_eq!(tasks_computed(&cluster), before);
        assert_eq!(upload.seal().await.id(), seed);
        cluster.proof(seed).await;
        cluster.restart(&leader, &[]);
        cluster.answers(&leader);
    }
}

#[tokio::test]
async fn a_leader_that_stops_while_an_upload_is_open_refuses_no_other() {
    let cluster = start("--coordinators 3").await;
    let (leader, standby) = leader_and_standby(&cluster).await;
    let open = Upload::begin(&cluster, &standby, &cluster.generate_early(1, Poison::Harmless)).await;
    early_work_is_done(&cluster).await;
    let whole = cluster.generate_early(2, Poison::Harmless);
    signal(cluster.pid(&leader), Signal::TERM);
    eventually("the leader is stopping", async || cluster.log(&leader).contains("stopping")).await;
    let answer = cluster.request(&standby, "POST", "/v1/batches").body(whole).send().await.unwrap();
    assert_eq!(answer.status(), 202);
    assert_eq!(open.seal().await.id(), 2);
    cluster.proof(2).await;
}

/// The leader waits for an upload that has said its length, since that is probably whole.
#[tokio::test]
async fn a_leader_that_stops_while_it_waits_for_a_slow_upload_refuses_no_other() {
    let cluster = start("--coordinators 3").await;
    let (leader, standby) = leader_and_standby(&cluster).await;
    let [slow, whole] = [1, 2].map(|seed| cluster.generate_early(seed, Poison::Harmless));
    let headers = format!("authorization: Bearer {}\r\ncontent-length: {}", cluster.token(), slow.len());
    let mut open = Upload::with_headers(&cluster, &standby, &headers).await;
    open.write(&slow[..1]).await;
    uploads_are_open(&cluster, 1).await;
    signal(cluster.pid(&leader), Signal::TERM);
    eventually("the leader is stopping", async || cluster.log(&leader).contains("stopping")).await;
    eventually("another batch is saved", async || {
        let request = cluster.request(&standby, "POST", "/v1/batches").header("idempotency-key", "whole");
        let Ok(answer) = request.body(whole.clone()).send().await else { return false };
        assert_ne!(answer.status(), 429);
        answer.status() == 202
    })
    .await;
}

#[tokio::test]
async fn a_client_streams_payments_past_a_killed_leader_and_a_paused_one() {
    let flags = "--circuit payments --slices 4 --rows-log2 15 --coordinators 3 --log-level debug";
    let mut cluster = Cluster::start(flags).await;
    let batch = cluster.generate(1);
    // Four bytes and the checksum end the batch.
    let (middle, end) = (batch.len() * 3 / 4, batch.len() - 4 - 32);

    // The answer to a malformed batch does not wait for its end, and reaches a client that goes on sending.
    for coordinator in cluster.names("coordinator") {
        let mut malformed = Upload::begin(&cluster, &coordinator, &batch[..end]).await;
        malformed.send(&[0xfe; 12]).await;
        malformed.answer().await.assert_is(400, "impossible sizes");
        malformed.send(&vec![0; 16 << 20]).await;
        nothing_is_left(&cluster).await;
    }

    let (mut writer, upload) = cluster.client.open_batch("streamed", false);
    let upload = tokio::spawn(upload);
    for (part, slices, fault) in [(batch.slice(..middle), 1, Signal::KILL), (batch.slice(middle..), 3, Signal::STOP)] {
        writer.write(part);
        eventually("the slices have come", async || {
            let batches = cluster.client.snapshot().await.unwrap().batches;
            batches.iter().any(|batch| batch.slices.iter().filter(|slice| slice.has_input).count() >= slices)
        })
        .await;
        early_work_is_done(&cluster).await;
        let (before, leader) = (tasks_computed(&cluster), cluster.client.status().await.unwrap().leader);
        signal(cluster.pid(&leader), fault);
        eventually("another leads", async || cluster.client.status().await.unwrap().leader != leader).await;
        early_work_is_done(&cluster).await;
        assert_eq!(tasks_computed(&cluster), before);
        if fault == Signal::KILL {
            cluster.restart(&leader, &[]);
            cluster.answers(&leader);
        }
    }
    writer.seal();
    assert_eq!(upload.await.unwrap().unwrap().batch_id, 1);
    cluster.proof(1).await;
}

#[tokio::test]
async fn replies_outlive_the_leader_and_the_worker_that_had_them() {
    let mut cluster = start(&format!("--coordinators 3 --workers 1 {ALWAYS_ADMIT}")).await;
    let (mut writer, upload) = cluster.client.open_batch("streamed", false);
    let upload = tokio::spawn(upload);
    writer.write(cluster.generate_early(1, Poison::Harmless).into());
    early_work_is_done(&cluster).await;
    eventually("both standbys have replies", async || {
        let leader = cluster.leader().await;
        cluster.names("coordinator").iter().all(|it| *it == leader || cluster.log(it).contains("was forwarded replies"))
    })
    .await;
    let (early, leader) = (tasks_computed(&cluster), cluster.leader().await);
    cluster.end("worker-0", Signal::KILL).await;
    cluster.end(&leader, Signal::KILL).await;
    cluster.restart("worker-0", &[]);
    writer.seal();
    cluster.proof(upload.await.unwrap().unwrap().batch_id).await;
    let all = tasks_computed(&cluster);
    assert!(early.iter().any(|(task, count)| all[task] == *count), "every task was computed again: {all:?}");
    assert!(early.iter().any(|(task, count)| all[task] > *count), "the logs lack the first tasks, or the second");
}

#[tokio::test]
async fn a_batch_that_is_open_while_the_keys_change_is_proven_under_keys_that_it_fits() {
    let cluster = start("--workers 2 --worker-memory 256").await;
    let other_circuit = "--circuit random-plain --slices 4 --rows-log2 7";
    let batch = cluster.generate_early(1, Poison::Harmless);
    // The new keys are first for the batch's own circuit, and then for another.
    for (keys, circuit, expected) in [("v2", TINY, "v2"), ("v3", other_circuit, "v2")] {
        succeeds(&mut cluster.tutti(&format!("setup --keys keys/{keys} --curve bn254 {circuit}")));
        let upload = Upload::begin(&cluster, COORDINATOR, &batch).await;
        early_work_is_done(&cluster).await;
        succeeds(&mut cluster.tutti(&format!("keys add {keys}")));
        succeeds(&mut cluster.tutti(&format!("keys switch {keys}")));
        let outcome = cluster.client.outcome(upload.seal().await.id()).await.unwrap();
        std::fs::write(cluster.dir().join("receipt"), serde_json::to_vec(&outcome).unwrap()).unwrap();
        succeeds(&mut cluster.tutti(&format!("verify --key keys/{expected}/verifying-key.hex receipt")));
        if keys == "v2" {
            succeeds(&mut cluster.tutti("keys remove first"));
        }
    }

    let upload = Upload::begin(&cluster, COORDINATOR, &batch).await;
    early_work_is_done(&cluster).await;
    succeeds(&mut cluster.tutti("keys remove v2"));
    upload.seal().await.assert_is(422, "");
    uploads_are_open(&cluster, 0).await;
}
