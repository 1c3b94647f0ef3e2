//! A bit flips in a coordinator's memory. That may cost time, but it neither fails a valid batch nor stops the queue.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use ark_ff::PrimeField;
use procfs::process::{MMPermissions, Process};
use rustix::process::{Pid, Signal, kill_process};
use tutti_circuit::batch::without_checksum;
use tutti_client::State;

use crate::on_chain::unhex;
use crate::support::*;
use crate::tokens::ask_until_answered;
use crate::upload::{Upload, uploads_are_open};

/// Flips a bit of `bytes` in the memory of the leader and of its executors, and returns its name.
async fn flip_in_leader(cluster: &Cluster, bytes: &[u8]) -> String {
    let leader = cluster.client.status().await.unwrap().leader;
    // An executor need not hold them, and may have ended meanwhile.
    cluster.children(&leader).into_iter().for_each(|executor| _ = flip_in_process(executor, bytes, |_| true));
    flip_in(cluster, &leader, bytes);
    leader
}

fn flip_in(cluster: &Cluster, node: &str, bytes: &[u8]) {
    flip_where(cluster, node, bytes, |_| true);
}

/// As [`flip_in`], in those copies that are chosen by what comes before them.
fn flip_where(cluster: &Cluster, node: &str, bytes: &[u8], is_chosen: impl Fn(&[u8]) -> bool) {
    assert!(flip_in_process(cluster.pid(node), bytes, is_chosen).unwrap() > 0, "{node} does not hold these bytes");
}

/// Flips the lowest bit of the middle byte of `bytes`, wherever a process's memory holds them, and counts those places.
fn flip_in_process(pid: u32, bytes: &[u8], is_chosen: impl Fn(&[u8]) -> bool) -> anyhow::Result<usize> {
    flip_bit_in_process(pid, bytes, (bytes.len() / 2, 1), is_chosen)
}

/// The same, for the bit of this mask in the byte at this index.
fn flip_bit_in_process(
    pid: u32,
    bytes: &[u8],
    (index, mask): (usize, u8),
    is_chosen: impl Fn(&[u8]) -> bool,
) -> anyhow::Result<usize> {
    let process = Pid::from_raw(pid as i32).unwrap();
    tutti_testing::pause(pid);
    let memory = std::fs::File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
    let mut copies = 0;
    for map in Process::new(pid as i32)?.smaps()? {
        let (start, end) = map.address;
        if !map.perms.contains(MMPermissions::WRITE) || map.extension.map.get("Rss") == Some(&0) {
            continue;
        }
        let mut held = vec![0; (end - start) as usize];
        if memory.read_exact_at(&mut held, start).is_ok() {
            for at in memchr::memmem::find_iter(&held, bytes).filter(|&at| is_chosen(&held[..at])) {
                memory.write_all_at(&[bytes[index] ^ mask], start + (at + index) as u64)?;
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
    let batch = without_checksum(&std::fs::read(cluster.dir().join("batch")).unwrap());
    flip_in_leader(&cluster, &batch[batch.len() - 64..]).await;
    cluster.names("worker").iter().for_each(|worker| cluster.restart(worker, &[]));
    cluster.proof(id).await;
}

#[tokio::test]
async fn a_bad_bit_that_takes_a_public_input_out_of_its_field_holds_no_batch() {
    let flags = "--circuit payments --slices 2 --rows-log2 15 --workers 2 --coordinators 3";
    let mut cluster = Cluster::start(&format!("{flags} {ALWAYS_ADMIT}")).await;
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
    }
    let id = cluster.submit(1).await;
    let batch = without_checksum(&std::fs::read(cluster.dir().join("batch")).unwrap());
    let leader = cluster.pid(&cluster.client.status().await.unwrap().leader);
    // The batch ends with its last public input, and four bytes more.
    assert!(flip_bit_in_process(leader, &batch[batch.len() - 36..][..32], (0, 0x80), |_| true).unwrap() > 0);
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
    let batch = without_checksum(&std::fs::read(cluster.dir().join("batch")).unwrap());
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
    flip_in_leader(&cluster, &tutti_records::digest(&end_state)).await;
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
    cluster.ready().await;
    // On a crowded machine a standby can take over before the leader has met its bad bit. The next leader then gets one.
    let (mut seed, mut leader) = (0, String::new());
    eventually("a leader meets its bad bit", async || {
        seed += 1;
        leader = flip_in_leader(&cluster, &key).await;
        cluster.prove(seed).await;
        cluster.log(&leader).contains("stepping aside")
    })
    .await;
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
        let mut upload = Upload::with_head(&cluster, &name, "POST /v1/batches?rewind=true", &headers).await;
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
        let again = cluster.client.submit_rewinding(batch.clone(), &key).await;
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
    assert!(
        idle.iter().flat_map(|&executor| flip_in_process(executor, &chain_id.to_ne_bytes(), |_| true)).sum::<usize>()
            > 0
    );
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
async fn a_bad_bit_in_a_standbys_last_entry_does_not_halt_the_ledger() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    cluster.prove(1).await;
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    let State::Published { proof, .. } = cluster.proof(1).await.state else { unreachable!() };
    eventually("the standby has the proof", async || cluster.status_code(&standby, "/v1/batches/1").await == Some(200))
        .await;
    flip_in(&cluster, &standby, proof.as_bytes());

    eventually("the standby answers again", async || {
        let Ok(read) = cluster.request(&standby, "GET", "/v1/batches/1").send().await else { return false };
        let (status, text) = (read.status(), read.text().await.unwrap_or_default());
        assert!(status != 200 || text.contains(&proof), "a damaged receipt is served");
        status == 200
    })
    .await;
    cluster.prove(2).await;
}

/// Adds a queue with the keys in this folder, or only tries that out.
async fn add_queue(cluster: &Cluster, name: &str, keys: &str, is_dry_run: bool) {
    let path = format!("/v1/queues/{name}?force=true&keys={keys}&dry_run={is_dry_run}");
    assert_eq!(ask_until_answered(cluster, "coordinator-0", "PUT", &path, cluster.token()).await.status(), 200);
}

#[tokio::test]
async fn a_bad_bit_in_a_queues_name_does_not_deny_the_queue() {
    const QUEUE: &str = "a-name-that-nothing-else-has";
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    add_queue(&cluster, QUEUE, "first", false).await;
    let client = cluster.client.clone().for_queue(QUEUE);
    flip_in_leader(&cluster, QUEUE.as_bytes()).await;
    assert_eq!(client.submit(cluster.generate(1), "first").await.unwrap().batch_id, 1);
    assert!(matches!(client.outcome(1).await.unwrap().state, State::Published { .. }));
}

#[tokio::test]
async fn a_bad_bit_in_a_streams_queue_shows_no_other_queues_outcomes() {
    let [own, other] = ["queue-of-b-and-none", "queue-of-c-and-none"];
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    for queue in [own, other] {
        add_queue(&cluster, queue, "first", false).await;
    }
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    let path = format!("/v1/queues/{own}/outcomes/stream");
    let mut stream = ask_until_answered(&cluster, &standby, "GET", &path, cluster.token()).await;
    assert_eq!(stream.status(), 200);
    flip_in(&cluster, &standby, own.as_bytes());

    cluster.client.clone().for_queue(other).submit(cluster.generate(1), "first").await.unwrap();
    while let Ok(Some(events)) = stream.chunk().await {
        assert!(!String::from_utf8_lossy(&events).contains("data:"), "a stream shows another queue's outcome");
    }
}

#[tokio::test]
async fn a_bad_bit_in_open_keys_is_not_saved_with_a_new_queue() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    succeeds(&mut cluster.tutti("setup --keys keys/other --circuit random --curve bn254 --slices 2 --rows-log2 7"));
    let key = std::fs::read_to_string(cluster.dir().join("keys/other/verifying-key.hex")).unwrap();
    add_queue(&cluster, "other", "other", true).await;
    flip_in_leader(&cluster, &unhex(key.trim())).await;
    add_queue(&cluster, "other", "other", false).await;
    let saved = ask_until_answered(&cluster, "coordinator-0", "GET", "/v1/queues/other/key", cluster.token()).await;
    assert!(saved.text().await.unwrap() == key.trim(), "a damaged verifying key is saved");
}

/// A proof is checked against that key, but a failure only names it.
#[tokio::test]
async fn a_bad_bit_in_the_leaders_key_is_not_published_with_a_failure() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 {ALWAYS_ADMIT}")).await;
    let name = cluster.client.key_sets().await.unwrap().sets.remove(0).key;
    cluster.hold([cluster.generate(1)]).await;
    let key = unhex(std::fs::read_to_string(cluster.dir().join("keys/verifying-key.hex")).unwrap().trim());
    // The copies that follow their length are in records with checksums. Damage to those would be noticed first.
    let length = [key.len() as u8 | 0x80, (key.len() >> 7) as u8];
    flip_where(&cluster, "coordinator-0", &key, |before| !before.ends_with(&length));
    cluster.client.cancel(1).await.unwrap();
    assert_eq!(cluster.client.outcome(1).await.unwrap().key, Some(name));
}

#[tokio::test]
async fn a_coordinator_with_a_bad_bit_in_its_limits_for_uploads_restarts() {
    let mib = 0x7654_3217_u64;
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinator-flag=--batch-max={mib}")).await;
    let leader = flip_in_leader(&cluster, &(mib << 20).to_ne_bytes()).await;
    eventually("it restarts", async || cluster.log(&leader).contains("its limits for uploads")).await;
    cluster.prove(1).await;
}

/// A leader's scheduler holds this limit too, and its own check may restart the leader first. A standby has no scheduler.
#[tokio::test]
async fn a_standby_with_a_bad_bit_in_its_time_limit_for_uploads_restarts() {
    let seconds = 0x7654_3217_u64;
    let limit = format!("--coordinator-flag=--upload-time-max={seconds}");
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {limit}")).await;
    let coordinators = cluster.names("coordinator");
    eventually("all have started", async || coordinators.iter().all(|name| cluster.log(name).contains("serving")))
        .await;
    // Two of these are standbys, whichever leads.
    coordinators.iter().for_each(|name| flip_in(&cluster, name, &seconds.to_ne_bytes()));
    let has_noticed = |name: &String| cluster.log(name).contains("its limits for uploads");
    eventually("a standby restarts", async || coordinators.iter().any(has_noticed)).await;
    cluster.prove(1).await;
}

/// A coordinator keeps checking that its ledger belongs to the first verifying key.
#[tokio::test]
async fn a_coordinator_with_a_bad_bit_in_its_first_key_knows_its_ledger_after_an_outage() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 --members 3")).await;
    let key = unhex(std::fs::read_to_string(cluster.dir().join("keys/verifying-key.hex")).unwrap().trim());
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
    let is_ready = async |cluster: &Cluster| {
        cluster.request(&standby, "GET", "/readyz").send().await.is_ok_and(|answer| answer.status() == 200)
    };
    eventually("it has started", async || is_ready(&cluster).await).await;
    flip_in(&cluster, &standby, &key);
    for member in cluster.names("ledger") {
        cluster.end(&member, Signal::KILL).await;
    }
    eventually("it refuses a read", async || cluster.status_code(&standby, "/v1/batches/1").await == Some(503)).await;
    eventually("it has lost the ledger", async || !is_ready(&cluster).await).await;
    cluster.names("ledger").iter().for_each(|member| cluster.restart(member, &[]));
    eventually("it is ready again", async || {
        let log = cluster.log(&standby);
        assert!(!log.contains("this ledger began with the key"), "it takes the ledger for another cluster's");
        is_ready(&cluster).await
    })
    .await;
}

/// One bit makes the default `--backlog-max` 0, and then every batch is refused.
#[tokio::test]
async fn a_leader_with_a_bad_bit_in_its_settings_restarts() {
    let count = 0x7654_3217_u32;
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinator-flag=--backlog-max={count}")).await;
    let leader = flip_in_leader(&cluster, &count.to_ne_bytes()).await;
    eventually("it steps aside", async || cluster.log(&leader).contains("its scheduler's settings")).await;
    eventually("it has its settings back", async || {
        let queues = cluster.client.get::<serde_json::Value>("v1/queues").await;
        queues.is_ok_and(|queues| queues.to_string().contains(&count.to_string()))
    })
    .await;
    cluster.prove(1).await;
}
