//! A bit flips in a coordinator's memory. That may cost time, but it neither fails a valid batch nor stops the queue.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use ark_ff::PrimeField;
use procfs::process::{MMPermissions, Process};
use rustix::process::{Pid, Signal, kill_process};
use tutti_client::State;

use crate::on_chain::unhex;
use crate::support::*;
use crate::upload::{Upload, uploads_are_open};

/// Flips a bit of `bytes` in the memory of the leader and of its executors, and returns its name.
async fn flip_in_leader(cluster: &Cluster, bytes: &[u8]) -> String {
    let leader = cluster.client.status().await.unwrap().leader;
    // An executor need not hold them, and may have ended meanwhile.
    cluster.children(&leader).into_iter().for_each(|executor| _ = flip_in_process(executor, bytes));
    flip_in(cluster, &leader, bytes);
    leader
}

fn flip_in(cluster: &Cluster, node: &str, bytes: &[u8]) {
    assert!(flip_in_process(cluster.pid(node), bytes).unwrap() > 0, "{node} does not hold these bytes");
}

/// Flips the lowest bit of the middle byte of `bytes`, wherever a process's memory holds them, and counts those places.
fn flip_in_process(pid: u32, bytes: &[u8]) -> anyhow::Result<usize> {
    let process = Pid::from_raw(pid as i32).unwrap();
    kill_process(process, Signal::STOP)?;
    let memory = std::fs::File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
    let middle = bytes.len() / 2;
    let mut copies = 0;
    for map in Process::new(pid as i32)?.smaps()? {
        let (start, end) = map.address;
        if !map.perms.contains(MMPermissions::WRITE) || map.extension.map.get("Rss") == Some(&0) {
            continue;
        }
        let mut held = vec![0; (end - start) as usize];
        if memory.read_exact_at(&mut held, start).is_ok() {
            for at in memchr::memmem::find_iter(&held, bytes) {
                memory.write_all_at(&[bytes[middle] ^ 1], start + (at + middle) as u64)?;
                copies += 1;
            }
        }
    }
    kill_process(process, Signal::CONT)?;
    Ok(copies)
}

#[tokio::test]
async fn a_bad_bit_in_a_batch_does_not_fail_it() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3 {ALWAYS_ADMIT}")).await;
    // With no worker there, the inputs are still to be sent when the bit flips.
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
    }
    let id = cluster.submit(1).await;
    let batch = std::fs::read(cluster.dir().join("batch")).unwrap();
    flip_in_leader(&cluster, &batch[batch.len() - 64..]).await;
    cluster.names("worker").iter().for_each(|worker| cluster.restart(worker, &[]));
    cluster.proof(id).await;
}

/// Any point has a proof, so the verifier cannot tell that this one is not the client's.
#[tokio::test]
async fn a_bad_bit_in_a_free_public_input_is_not_published() {
    let mut cluster =
        Cluster::start(&format!("--payments 2 --curve bls12-381 --blobs --workers 2 {ALWAYS_ADMIT}")).await;
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
    }
    let id = cluster.submit(1).await;
    let batch = std::fs::read(cluster.dir().join("batch")).unwrap();
    let point = &batch[batch.len() - 32..];
    flip_in_leader(&cluster, point).await;
    cluster.names("worker").iter().for_each(|worker| cluster.restart(worker, &[]));
    let State::Published { public_inputs, .. } = cluster.proof(id).await.state else { unreachable!() };
    assert!(public_inputs.iter().any(|word| unhex(word) == point), "{public_inputs:?}");
}

#[tokio::test]
async fn a_bad_bit_in_the_end_of_the_chain_does_not_fail_the_next_batch() {
    let cluster = Cluster::start("--circuit payments --slices 1 --rows-log2 15 --workers 1 --coordinators 3").await;
    let State::Published { public_inputs, .. } = cluster.prove(1).await.state else { unreachable!() };
    let end_state = Vec::from_iter(public_inputs[2..].iter().flat_map(|word| unhex(word)));
    flip_in_leader(&cluster, &tutti_ledger::digest(&end_state)).await;
    cluster.prove(2).await;
}

/// A lone coordinator has nobody to hand over to, so these batches are proven only if it reads its keys again.
#[tokio::test]
async fn a_leader_with_a_bad_bit_in_its_key_reads_it_again() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    let key = unhex(std::fs::read_to_string(cluster.dir().join("keys/verifying-key.hex")).unwrap().trim());
    let in_montgomery_form = |end: usize| {
        let coordinate = ark_bn254::Fq::from_be_bytes_mod_order(&key[end - 32..end]);
        coordinate.0.0.map(u64::to_ne_bytes).concat()
    };
    // The key ends with `[τx]₂` and `[τy]₂`. With the first damaged, every slice's replies seem wrong. With the second,
    // the proof fails though each slice passes. With the key's bytes damaged, only the receipt's last check fails.
    let (tau_x, tau_y) = (in_montgomery_form(key.len() - 128), in_montgomery_form(key.len()));
    for (seed, bytes) in [(1, tau_x), (2, tau_y), (3, key)] {
        cluster.ready().await;
        let leader = flip_in_leader(&cluster, &bytes).await;
        cluster.prove(seed).await;
        assert_eq!(cluster.log(&leader).matches("stepping aside").count() as u64, seed);
    }
}

#[tokio::test]
async fn a_leader_with_a_bad_bit_in_its_key_hands_over_once() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let key = unhex(std::fs::read_to_string(cluster.dir().join("keys/verifying-key.hex")).unwrap().trim());
    // On a crowded machine a standby could take over before the leader has met its bad bit. So they sleep until it has.
    let standbys = ["coordinator-1", "coordinator-2"].map(|name| cluster.pid(name));
    standbys.iter().for_each(|&standby| signal(standby, Signal::STOP));
    cluster.ready().await;
    let leader = flip_in_leader(&cluster, &key).await;
    let id = cluster.submit(1).await;
    eventually("the leader meets its bad bit", async || cluster.log(&leader).contains("stepping aside")).await;
    standbys.iter().for_each(|&standby| signal(standby, Signal::CONT));
    cluster.proof(id).await;
    assert_eq!(cluster.log(&leader).matches("stepping aside").count(), 1);
    cluster.answers(&leader);
}

/// Each coordinator has an upload, so one passes its copy on to the next leader, whichever leads before and after.
#[tokio::test]
async fn a_bad_bit_in_a_standbys_copy_of_an_open_upload_is_not_saved() {
    let circuit = "--circuit payments --slices 2 --rows-log2 15";
    let cluster = Cluster::start(&format!("{circuit} --workers 1 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let (batch, mut uploads) = (cluster.generate(1), BTreeMap::new());
    for name in cluster.names("coordinator") {
        let token = cluster.token();
        let headers = format!("authorization: Bearer {token}\r\nidempotency-key: {name}\r\ntransfer-encoding: chunked");
        let mut upload = Upload::with_headers(&cluster, &name, &headers).await;
        upload.send(&batch).await;
        uploads.insert(name, upload);
    }
    eventually("each body has come through to the leader", async || {
        let batches = cluster.client.snapshot().await.unwrap().batches;
        batches.iter().filter(|batch| batch.slices.iter().any(|slice| slice.has_input)).count() == 3
    })
    .await;
    let signature = &batch[140..172];
    uploads.keys().for_each(|name| flip_in(&cluster, name, signature));
    let leader = cluster.client.status().await.unwrap().leader;
    cluster.end(&leader, Signal::KILL).await;
    uploads.remove(&leader);
    uploads_are_open(&cluster, 2).await;
    let keys = Vec::from_iter(uploads.keys().cloned());
    futures::future::join_all(uploads.into_values().map(Upload::seal)).await;

    // If a damaged body was saved under a key, the true one now gets 422.
    for key in keys {
        let again = cluster.client.submit(batch.clone(), &key).await;
        let is_conflict = matches!(again, Err(tutti_client::Error::Rejected { status: 422, .. }));
        assert!(!is_conflict, "a standby's damaged upload is saved and acknowledged");
        again.unwrap();
    }
}

#[tokio::test]
async fn a_bad_bit_in_the_leaders_circuit_is_not_blamed_on_a_batch() {
    let chain_id = 0x1122_3344_5566_7788_u64;
    let circuit = format!("--circuit payments --slices 1 --rows-log2 15 --chain-id {chain_id}");
    let cluster = Cluster::start(&format!("{circuit} --workers 1")).await;
    cluster.prove(1).await;
    flip_in_leader(&cluster, &chain_id.to_ne_bytes()).await;
    let submitted = cluster.client.submit(cluster.generate(2), "second").await;
    let is_blamed = matches!(submitted, Err(tutti_client::Error::Rejected { status: 422, .. }));
    assert!(!is_blamed, "a damaged circuit refuses every valid batch, and its leader stays");
    cluster.proof(submitted.unwrap().batch_id).await;
}

#[tokio::test]
async fn a_bad_bit_in_an_idle_executors_circuit_is_not_blamed_on_a_batch() {
    let chain_id = 0x1122_3344_5566_7788_u64;
    let circuit = format!("--circuit payments --slices 1 --rows-log2 15 --chain-id {chain_id}");
    let cluster = Cluster::start(&format!("{circuit} --workers 1")).await;
    cluster.prove(1).await;
    // There are two if the client gave up on a slow answer and sent its batch again.
    let idle = cluster.children("coordinator-0");
    assert!(idle.iter().flat_map(|&executor| flip_in_process(executor, &chain_id.to_ne_bytes())).sum::<usize>() > 0);
    let upload = Upload::begin(&cluster, "coordinator-0", &cluster.generate(2)).await;
    cluster.proof(upload.seal().await.id()).await;
    eventually("the damaged executors have ended", async || idle.iter().copied().all(has_ended)).await;
}

/// Only the first few of the waiting batches are in memory. The last must be split again when its turn comes.
#[tokio::test]
async fn a_bad_bit_in_the_leaders_circuit_holds_no_saved_batch() {
    let chain_id = 0x1122_3344_5566_7788_u64;
    let circuit = format!("--circuit payments --slices 1 --rows-log2 15 --chain-id {chain_id}");
    let mut cluster = Cluster::start(&format!("{circuit} --workers 1 {ALWAYS_ADMIT}")).await;
    cluster.end("worker-0", Signal::KILL).await;
    for seed in 1..=5 {
        cluster.submit(seed).await;
    }
    flip_in_leader(&cluster, &chain_id.to_ne_bytes()).await;
    cluster.restart("worker-0", &[]);
    cluster.proof(5).await;
}

#[tokio::test]
async fn a_bad_bit_in_a_standbys_mark_does_not_halt_the_ledger() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    cluster.prove(1).await;
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    // After the key's digest and two bytes for no restore, a mark has the revision's number and its digest. Adding the
    // queue, saving the batch and publishing it make three revisions.
    let last_digest = || {
        let mark = std::fs::read(cluster.data_dir(&standby).join("high-water-mark")).ok()?;
        (mark[32..35] == [0, 0, 3]).then(|| mark[35..67].to_vec())
    };
    eventually("the standby has the last revision", async || last_digest().is_some()).await;
    flip_in(&cluster, &standby, &last_digest().unwrap());

    // Each read compares the ledger with the mark.
    eventually("the standby answers again", async || {
        let Ok(read) = cluster.request(&standby, "GET", "/v1/batches/1").send().await else { return false };
        let (status, text) = (read.status(), read.text().await.unwrap_or_default());
        assert!(!text.contains("has gone back"), "a damaged mark halts a sound ledger");
        status == 200
    })
    .await;
    cluster.prove(2).await;
}
