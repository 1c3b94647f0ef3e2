//! Changing a running cluster's keys: to another circuit, capacity or curve.

use std::cell::{Cell, RefCell};

use alloy_sol_types::{SolError, SolValue, sol};
use bytes::Bytes;
use revm::primitives::Address;
use rustix::process::Signal;
use tutti_client::api::KeyRole;
use tutti_client::{Client, Error, QueueSettings, State};

use crate::chain::restore;
use crate::keys::real_keys;
use crate::on_chain::{Chain, InvalidProof, SpecId, compile, deploy_verifier_for, receipt, settleCall, unhex};
use crate::support::*;

const PAYMENTS: &str = "--circuit payments --rows-log2 15";

sol! {
    function allow(address verifier, bool isAllowed);
    function changeVerifier(address verifier);
    error NotGovernor();
    error NotAllowed();
}

/// The folder of the set of keys with this name.
fn folder(name: &str) -> String {
    if name == "first" { "keys".into() } else { format!("keys/{name}") }
}

fn generate(cluster: &Cluster, keys: &str, seed: u64) -> Bytes {
    succeeds(&mut cluster.tutti(&format!("generate --dir . --keys {} --seed {seed} --out batch", folder(keys))));
    std::fs::read(cluster.dir().join("batch")).unwrap().into()
}

fn verifying_key(cluster: &Cluster, keys: &str) -> String {
    std::fs::read_to_string(cluster.dir().join(folder(keys)).join("verifying-key.hex")).unwrap().trim().into()
}

/// Runs `tutti keys …`, and lets the test's clients go on meanwhile.
async fn keys_command(cluster: &Cluster, args: &str) -> String {
    let mut command = cluster.tutti(&format!("keys {args}"));
    tokio::task::spawn_blocking(move || succeeds(&mut command)).await.unwrap()
}

/// Waits for a batch's proof, and checks that it names these keys and verifies under them.
async fn proven_under(cluster: &Cluster, keys: &str, id: u64) {
    let batch = tokio::time::timeout(PATIENCE, cluster.client.outcome(id)).await.expect("an outcome").unwrap();
    assert!(matches!(batch.state, State::Published { .. }), "{batch:?}");
    let sets = cluster.client.key_sets().await.unwrap().sets;
    assert_eq!(batch.key.as_ref(), Some(&sets.iter().find(|set| set.name == keys).unwrap().key), "batch {id}");
    std::fs::write(cluster.dir().join(format!("receipt-{id}")), serde_json::to_vec(&batch).unwrap()).unwrap();
    succeeds(&mut cluster.tutti(&format!("verify --key {}/verifying-key.hex receipt-{id}", folder(keys))));
}

/// Waits until each worker has this many sets of keys on its disk.
async fn disks_hold(cluster: &Cluster, count: usize) {
    let sets_on = |worker: &String| {
        let entries = std::fs::read_dir(cluster.data_dir(worker)).into_iter().flatten().flatten();
        entries
            .filter(|entry| entry.file_name().to_str().unwrap().rsplit_once('-').is_some_and(|it| it.0 == "keys"))
            .count()
    };
    let what = format!("each disk holds {count} sets of keys");
    eventually(&what, async || cluster.names("worker").iter().all(|worker| sets_on(worker) == count)).await;
}

/// Clients that each send a batch as soon as their last one has its outcome. None may be refused.
struct Clients {
    client: Client,
    /// Each id, with the keys that its batch was packed for.
    saved: RefCell<Vec<(u64, &'static str)>>,
}

impl Clients {
    async fn send(&self, keys: &'static str, batch: &Bytes, stop: &Cell<bool>) {
        while !stop.get() {
            let submitted = self.client.submit(batch.clone(), &format!("{:x}", rand::random::<u64>())).await.unwrap();
            assert_eq!(submitted.refusals, 0, "batch {}", submitted.batch_id);
            self.saved.borrow_mut().push((submitted.batch_id, keys));
            self.client.outcome(submitted.batch_id).await.unwrap();
        }
    }

    /// Waits until a few more batches that were packed for these keys are saved.
    async fn goes_on(&self, keys: &str) {
        let count = || self.saved.borrow().iter().filter(|(_, packed_for)| *packed_for == keys).count();
        let before = count();
        eventually("more batches are saved", async || count() >= before + 3).await;
    }
}

#[tokio::test]
async fn one_crash_in_a_split_does_not_send_a_batch_to_the_old_keys() {
    let cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 --curve bn254 {TINY}")));
    keys_command(&cluster, "add v2").await;
    keys_command(&cluster, "switch v2").await;
    // It fits both sets. Once it has been proven, it is the control too.
    let batch = generate(&cluster, "first", 1);
    for (key, script) in [("sound", &[][..]), ("crashes once", &[Poison::Abort as u8])] {
        std::fs::write(cluster.dir().join("split-script"), script).unwrap();
        proven_under(&cluster, "v2", cluster.client.submit(batch.clone(), key).await.unwrap().batch_id).await;
    }
}

/// No batch has been saved under the new keys, so only the circuit's example can show that its crashes are for this batch.
#[tokio::test]
async fn a_batch_that_crashes_the_new_circuit_is_saved_under_the_old_keys() {
    let cluster = Cluster::start_poisoned(&format!("{TINY} --workers 1")).await;
    succeeds(&mut cluster.tutti("setup --keys keys/v2 --curve bn254 --circuit random-plain --slices 8 --rows-log2 7"));
    keys_command(&cluster, "add v2").await;
    keys_command(&cluster, "switch v2").await;
    std::fs::write(cluster.dir().join("strict-split"), "").unwrap();
    let submitted = cluster.client.clone().with_patience(PATIENCE).submit(generate(&cluster, "first", 1), "old").await;
    proven_under(&cluster, "first", submitted.unwrap().batch_id).await;
}

#[tokio::test]
async fn another_circuit_on_another_curve_takes_over_under_load_and_no_batch_is_refused() {
    let mut cluster = Cluster::start_in(real_keys(), "--workers 4 --worker-memory 256").await;
    succeeds(
        &mut cluster.tutti("setup --keys keys/v2 --curve bls12-381 --circuit random-plain --slices 8 --rows-log2 7"),
    );
    let [old, new] = ["first", "v2"].map(|keys| generate(&cluster, keys, 1));
    let load = Clients { client: cluster.client.clone(), saved: RefCell::default() };
    let [stop_old, stop_new, has_old_stopped] = [(); 3].map(|()| Cell::new(false));

    let operator = async {
        load.goes_on("first").await;
        keys_command(&cluster, "add v2 --force").await;
        cluster.end("worker-0", Signal::KILL).await;
        cluster.wipe("worker-0");
        cluster.restart("worker-0", &[]);
        let too_soon = cluster.client.submit(new.clone(), "too soon").await;
        assert!(matches!(too_soon, Err(Error::Rejected { status: 422, .. })), "{too_soon:?}");
        keys_command(&cluster, "switch v2").await;
        load.goes_on("first").await;

        // Batches for the two circuits now come mixed, and a worker dies among them.
        let mixed = async {
            load.goes_on("v2").await;
            cluster.end("worker-1", Signal::KILL).await;
            cluster.restart("worker-1", &[]);
            load.goes_on("first").await;
            stop_old.set(true);
            eventually("the old clients have stopped", async || has_old_stopped.get()).await;
            keys_command(&cluster, "remove first").await;
            load.goes_on("v2").await;
            stop_new.set(true);
        };
        tokio::join!(mixed, load.send("v2", &new, &stop_new), load.send("v2", &new, &stop_new));
    };
    let clients = async {
        tokio::join!(load.send("first", &old, &stop_old), load.send("first", &old, &stop_old));
        has_old_stopped.set(true);
    };
    tokio::time::timeout(PATIENCE, async { tokio::join!(operator, clients) }).await.unwrap();

    let mut saved = load.saved.take();
    saved.sort_unstable();
    assert!(saved.iter().map(|&(id, _)| id).eq(1..=saved.len() as u64));
    for &(id, keys) in &saved {
        proven_under(&cluster, keys, id).await;
    }
    let too_late = cluster.client.submit(old, "too late").await;
    assert!(matches!(too_late, Err(Error::Rejected { status: 422, .. })), "{too_late:?}");
    disks_hold(&cluster, 1).await;

    let sets = cluster.client.key_sets().await.unwrap().sets;
    assert_eq!([sets[0].role, sets[1].role], [KeyRole::Removed, KeyRole::Current]);
    let key = async |query: &str| {
        cluster.request("coordinator-0", "GET", &format!("/v1/key{query}")).send().await.unwrap().text().await.unwrap()
    };
    assert_eq!(key("").await, verifying_key(&cluster, "v2"));
    for set in &sets {
        assert_eq!(key(&format!("?digest={}", set.key)).await, verifying_key(&cluster, &set.name));
    }

    // Every node starts again with its old arguments, though only the manifest is left of the keys that those name.
    std::fs::remove_dir_all(cluster.dir().join("keys/objects")).unwrap();
    for node in cluster.names("") {
        cluster.end(&node, Signal::KILL).await;
    }
    cluster.wipe("worker-0");
    cluster.names("").iter().for_each(|node| cluster.restart(node, &[]));
    cluster.ready().await;
    let id = cluster.client.submit(new, "last").await.unwrap().batch_id;
    proven_under(&cluster, "v2", id).await;
}

#[tokio::test]
async fn payments_keep_their_state_at_a_new_capacity_though_leaders_die_and_settle_under_both_verifiers() {
    let mut cluster =
        Cluster::start(&format!("{PAYMENTS} --slices 2 --workers 3 --worker-memory 512 --coordinators 3")).await;
    succeeds(
        &mut cluster.tutti(&format!("setup --keys keys/v2 --curve bn254 --insecure-test-keys {PAYMENTS} --slices 4")),
    );
    // Batch 4 is packed for the old capacity, and arrives after the switch.
    let batches =
        (1..).zip(["first", "first", "first", "first", "v2", "v2"]).map(|(seed, keys)| generate(&cluster, keys, seed));
    let batches: Vec<_> = batches.collect();
    let client = cluster.client.clone();
    let submit = async |id: u64| {
        let submitted = client.submit(batches[id as usize - 1].clone(), &id.to_string()).await.unwrap();
        assert_eq!(submitted.batch_id, id);
    };
    let replace_leader = async |cluster: &mut Cluster| {
        let leader = client.status().await.unwrap().leader;
        cluster.end(&leader, Signal::KILL).await;
        cluster.wipe(&leader);
        cluster.restart(&leader, &[]);
    };

    submit(1).await;
    keys_command(&cluster, "add v2").await;
    replace_leader(&mut cluster).await;
    eventually("the keys are fetched", async || client.key_sets().await.unwrap().fetching.unwrap().ready).await;
    submit(2).await;
    submit(3).await;
    keys_command(&cluster, "switch v2").await;
    submit(4).await;
    replace_leader(&mut cluster).await;
    submit(5).await;
    client.outcome(3).await.unwrap();
    replace_leader(&mut cluster).await;
    submit(6).await;
    for id in 1..=6 {
        proven_under(&cluster, if id < 4 { "first" } else { "v2" }, id).await;
    }
    assert_eq!(client.key_sets().await.unwrap().sets[1].first_batch_id, Some(4));

    let mut chain = Chain::new(SpecId::OSAKA);
    let [old, new] = ["first", "v2"].map(|keys| deploy_verifier_for(&mut chain, &cluster, &folder(keys)));
    let (governor, operator, genesis) = (chain.sender, Address::repeat_byte(2), receipt(&cluster, 1).inputs());
    let code = compile(include_str!("../../../../contracts/Settlement.sol"), "Settlement");
    let contract = chain.deploy(&[code, (old, operator, genesis[0], genesis[1]).abi_encode()].concat());
    macro_rules! call {
        ($sender:expr, $call:expr) => {{
            chain.sender = $sender;
            chain.call(contract, &$call).map(drop).map_err(|reverted| reverted.data)
        }};
    }
    let settle = |id| {
        let receipt = receipt(&cluster, id);
        let (inputs, proof) = (receipt.inputs(), unhex(&receipt.proof).into());
        settleCall { batchId: id, newRoot: inputs[2], newPaymentsHash: inputs[3], proof }
    };
    (1..=3).for_each(|id| call!(operator, settle(id)).unwrap());
    assert_eq!(call!(operator, settle(4)), Err(InvalidProof.abi_encode()));
    assert_eq!(call!(operator, changeVerifierCall { verifier: new }), Err(NotAllowed.abi_encode()));
    assert_eq!(call!(operator, allowCall { verifier: new, isAllowed: true }), Err(NotGovernor.abi_encode()));
    call!(governor, allowCall { verifier: new, isAllowed: true }).unwrap();
    call!(governor, allowCall { verifier: old, isAllowed: false }).unwrap();
    assert_eq!(call!(operator, settle(4)), Err(NotAllowed.abi_encode()));
    call!(operator, changeVerifierCall { verifier: new }).unwrap();
    (4..=6).for_each(|id| call!(operator, settle(id)).unwrap());
}

#[tokio::test]
async fn the_chain_of_states_crosses_a_new_capacity_and_starts_afresh_on_a_new_curve() {
    let cluster = Cluster::start(&format!("{PAYMENTS} --slices 2 --workers 1 --worker-memory 512")).await;
    for (name, curve) in [("small", "bn254"), ("strong", "bls12-381")] {
        succeeds(
            &mut cluster
                .tutti(&format!("setup --keys keys/{name} --curve {curve} --insecure-test-keys {PAYMENTS} --slices 1")),
        );
    }
    let submit = async |batch: &Bytes| {
        cluster.client.submit(batch.clone(), &format!("{:x}", rand::random::<u64>())).await.unwrap().batch_id
    };
    let first = generate(&cluster, "small", 1);
    proven_under(&cluster, "first", submit(&first).await).await;

    keys_command(&cluster, "add small").await;
    keys_command(&cluster, "switch small").await;
    assert!(cluster.failure(cluster.submit_next(first.clone()).await).await.contains("that of batch 1"));
    // A batch that is too large for the new keys goes under the previous ones, on the same chain.
    let large = generate(&cluster, "first", 2);
    proven_under(&cluster, "first", submit(&large).await).await;
    // So if it is damaged, its size is not what is wrong with it.
    let cut_short = cluster.client.submit(large.slice(..large.len() - 1), "damaged").await;
    assert!(matches!(cut_short, Err(Error::Rejected { status: 400, .. })), "{cut_short:?}");
    keys_command(&cluster, "remove first").await;
    let [next, late] = [3, 4].map(|seed| generate(&cluster, "small", seed));
    proven_under(&cluster, "small", submit(&next).await).await;

    keys_command(&cluster, "add strong --force").await;
    keys_command(&cluster, "switch strong").await;
    std::fs::remove_file(cluster.dir().join("generator.state")).unwrap();
    proven_under(&cluster, "strong", submit(&generate(&cluster, "strong", 5)).await).await;
    assert!(cluster.failure(cluster.submit_next(next.clone()).await).await.contains("that of batch 4"));
    proven_under(&cluster, "small", submit(&late).await).await;
}

#[tokio::test]
async fn a_restore_in_the_middle_of_a_change_keeps_the_keys_the_chain_a_cancel_and_a_revocation() {
    let flags = "--slices 2 --workers 2 --worker-memory 512";
    let mut cluster = Cluster::start(&format!("{PAYMENTS} {flags} {ALWAYS_ADMIT}")).await;
    succeeds(
        &mut cluster
            .tutti(&format!("setup --keys keys/small --curve bn254 --insecure-test-keys {PAYMENTS} --slices 1")),
    );
    let packed_for = ["first", "small", "small", "first", "small", "small"];
    let batches = Vec::from_iter((1..).zip(packed_for).map(|(seed, keys)| generate(&cluster, keys, seed)));
    let batch = |number: usize| batches[number - 1].clone();
    let client = cluster.client.clone();
    let submit = async |number, key: &str| client.submit(batch(number), key).await.unwrap().batch_id;
    cluster.proof(submit(1, "one").await).await;
    keys_command(&cluster, "add small").await;
    keys_command(&cluster, "switch small").await;
    proven_under(&cluster, "small", submit(2, "two").await).await;
    cluster.ready().await;
    client.revoke("worker-0").await.unwrap();

    // Ids 3 to 6 wait, for one set of keys and the other by turns. The cancelled one would otherwise be proven.
    cluster.hold([3, 4, 4, 5].map(batch)).await;
    client.cancel(4).await.unwrap();
    succeeds(&mut cluster.ledger("backup --out backup"));
    cluster.end("coordinator-0", Signal::KILL).await;
    restore(&cluster, 20).await;
    cluster.restart("coordinator-0", &[]);
    cluster.signal_workers(Signal::CONT);

    assert_eq!(submit(1, "one").await, 1);
    assert!(cluster.failure(4).await.contains("cancelled"));
    for (keys, id) in [("small", 3), ("first", 5), ("small", 6)] {
        proven_under(&cluster, keys, id).await;
    }
    let status = client.status().await.unwrap();
    assert_eq!(status.last_published, 20);
    assert_eq!(status.credentials.unwrap().revoked, ["worker-0"]);

    // The ids that the restore lost may have been proven, so the next batch must rewind.
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    keys_command(&cluster, "remove first").await;
    assert!(cluster.failure(cluster.submit_next(batch(5)).await).await.contains("rewind"));
    proven_under(&cluster, "small", client.submit_rewinding(batch(6), "six").await.unwrap().batch_id).await;
}

#[tokio::test]
async fn a_clusters_folder_means_the_keys_that_are_in_service() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let flags = "--curve bn254 --insecure-test-keys --circuit random --slices 2 --rows-log2 9";
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 {flags}")));
    assert_eq!(cluster.generate(1), generate(&cluster, "first", 1));
    for step in ["add v2", "switch v2", "remove first"] {
        keys_command(&cluster, step).await;
    }
    assert_eq!(cluster.generate(1), generate(&cluster, "v2", 1));
    let [by_folder, by_name] = ["--dir .", "--keys keys/v2"].map(|keys| {
        succeeds(&mut cluster.tutti(&format!("export-verifier {keys} --force --out contract")));
        std::fs::read_to_string(cluster.dir().join("contract")).unwrap()
    });
    assert!(by_folder == by_name);

    let dir = cluster.stop(Signal::TERM).await;
    fails_saying(&mut tutti(dir.path(), "export-verifier --dir . --force"), "which is in service");
    let cluster = Cluster::start_in(dir, "").await;
    let greeting = cluster.greeting().await;
    assert!(greeting.contains("--key ./keys/v2/verifying-key.hex"), "{greeting}");
}

#[tokio::test]
async fn a_queue_that_is_added_again_has_the_keys_that_it_had() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let flags = "--curve bn254 --insecure-test-keys --circuit random --slices 2 --rows-log2 9";
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 {flags}")));
    keys_command(&cluster, "add v2").await;
    for (step, role_of_first) in [("switch v2", KeyRole::Previous), ("remove first", KeyRole::Removed)] {
        keys_command(&cluster, step).await;
        for step in ["remove default", "add default --force", "add default --force"] {
            succeeds(&mut cluster.tutti(&format!("queue {step}")));
        }
        let sets = cluster.client.key_sets().await.unwrap().sets;
        assert_eq!(Vec::from_iter(sets.iter().map(|set| set.role)), [role_of_first, KeyRole::Current]);
    }
}

#[tokio::test]
async fn a_queue_that_is_added_again_follows_its_folder_back_to_earlier_keys() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let (store, inkwell) = (cluster.dir().join("keys"), cluster.client.clone().for_queue("inkwell"));
    let flags = "--curve bn254 --insecure-test-keys --circuit random --slices 2 --rows-log2";
    for rows_log2 in [8, 9] {
        succeeds(&mut cluster.tutti(&format!("setup --keys keys/rows-{rows_log2} {flags} {rows_log2}")));
    }
    let settings = QueueSettings { background: Some(true), force: true, ..QueueSettings::default() };
    let mut served = Vec::new();
    for folder in ["rows-8", "rows-9", "rows-8"] {
        std::fs::rename(store.join(folder), store.join("inkwell")).unwrap();
        cluster.client.add_queue("inkwell", &settings).await.unwrap();
        let sets = inkwell.key_sets().await.unwrap().sets;
        served.push(sets.into_iter().find(|set| set.role == KeyRole::Current).unwrap().key);
        cluster.client.remove_queue("inkwell").await.unwrap();
        std::fs::rename(store.join("inkwell"), store.join(folder)).unwrap();
    }
    assert_ne!(served[1], served[0]);
    assert_eq!(served[2], served[0]);
}

/// With no batch under the new keys, the last outcome is under the old ones, which have left the workers' disks.
#[tokio::test]
async fn going_back_at_once_after_a_removal_refuses_no_batch() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    let flags = "--curve bn254 --insecure-test-keys --circuit random --slices 2 --rows-log2 9";
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 {flags}")));
    cluster.prove(1).await;
    for step in ["add v2", "switch v2", "remove first", "add first"] {
        keys_command(&cluster, step).await;
    }
    assert_eq!(cluster.client.queues().await.unwrap()[0].keys, "v2");

    let batch = generate(&cluster, "first", 2);
    keys_command(&cluster, "switch first").await;
    let submitted = cluster.client.submit(batch, "back").await.unwrap();
    assert_eq!(submitted.refusals, 0);
    proven_under(&cluster, "first", submitted.batch_id).await;
}

#[tokio::test]
async fn with_too_few_workers_a_change_of_keys_admits_no_batch() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinator-flag=--workers-needed=2")).await;
    let flags = "--curve bn254 --insecure-test-keys --circuit random --slices 2 --rows-log2 9";
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 {flags}")));
    let [old, new] = ["first", "v2"].map(|keys| generate(&cluster, keys, 1));
    let refuses = async |cluster: &Cluster| {
        eventually("the status says so", async || !cluster.client.status().await.unwrap().admitting).await;
        for batch in [&old, &new] {
            let answer =
                cluster.request("coordinator-0", "POST", "/v1/batches").body(batch.clone()).send().await.unwrap();
            assert_eq!(answer.status(), 503);
            assert!(answer.headers().contains_key("retry-after"));
        }
        assert_eq!(cluster.client.status().await.unwrap().workers.needed, 2);
    };
    keys_command(&cluster, "add v2").await;
    cluster.end("worker-0", Signal::KILL).await;
    // Until then the leader rightly counts two, and admits a batch as soon as the other worker has the new keys.
    eventually("the worker is missed", async || cluster.client.status().await.unwrap().workers.alive == 1).await;
    keys_command(&cluster, "switch v2 --force").await;
    assert!(!cluster.client.status().await.unwrap().admitting);
    refuses(&cluster).await;

    // Now a worker dies after the switch.
    cluster.restart("worker-0", &[]);
    cluster.ready().await;
    cluster.end("worker-1", Signal::KILL).await;
    refuses(&cluster).await;

    cluster.restart("worker-1", &[]);
    let id = cluster.client.submit(new.clone(), "new").await.unwrap().batch_id;
    assert_eq!(id, 1);
    proven_under(&cluster, "v2", id).await;
}

#[tokio::test]
async fn a_worker_keeps_to_its_memory_while_it_makes_larger_keys_and_after_a_switch() {
    const BUDGET_MIB: u64 = 200;
    /// What a worker usually maps of its program. The test counts this, since kernels differ in how much they map.
    const PROGRAM_MIB: u64 = 24;
    let flags = format!("--slices 8 --workers 1 --worker-memory {BUDGET_MIB}");
    let cluster = Cluster::start(&format!("--circuit payments --rows-log2 16 {flags}")).await;
    let keeps_to_budget = |when: &str| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid("worker-0"))).unwrap();
        let kib = |field: &str| -> u64 {
            status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next()?.parse().ok()).unwrap()
        };
        let peak_mib = (kib("VmHWM:") - kib("RssFile:")).div_ceil(1024) + PROGRAM_MIB;
        assert!(peak_mib <= BUDGET_MIB, "{peak_mib} MiB {when}");
    };
    let setup = "setup --curve bn254 --insecure-test-keys";
    succeeds(&mut cluster.tutti(&format!("{setup} --keys keys/large --circuit payments --rows-log2 18 --slices 1")));
    succeeds(&mut cluster.tutti(&format!("{setup} --keys keys/small {PAYMENTS} --payments 18")));
    cluster.prove(1).await;
    keys_command(&cluster, "add large").await;
    eventually("the keys are made", async || cluster.client.key_sets().await.unwrap().fetching.unwrap().ready).await;
    keeps_to_budget("with larger keys made");

    for step in ["remove large", "add small", "switch small"] {
        keys_command(&cluster, step).await;
    }
    let submitted = cluster.client.submit(generate(&cluster, "small", 2), "2").await.unwrap();
    proven_under(&cluster, "small", submitted.batch_id).await;
    keeps_to_budget("after the switch");

    // Each set's runs fill the whole budget, so they must push out the other's caches and keys.
    let flags = "--curve bls12-381 --insecure-test-keys --circuit random --slices 8 --rows-log2 16";
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/other {flags}")));
    for step in ["remove first", "add other --force"] {
        keys_command(&cluster, step).await;
    }
    for (seed, keys, warm) in [(3, "other", "other"), (4, "small", "other"), (5, "other", "small")] {
        keys_command(&cluster, &format!("switch {warm}")).await;
        let submitted = cluster.client.submit(generate(&cluster, keys, seed), &seed.to_string()).await.unwrap();
        proven_under(&cluster, keys, submitted.batch_id).await;
    }
    keeps_to_budget("with batches for a set that is not warm");
}

#[tokio::test]
async fn a_change_that_cannot_work_is_named_and_can_be_called_off() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --worker-memory 100")).await;
    for (name, rows_log2) in [("huge", 19), ("v2", 9)] {
        let flags = format!("--curve bn254 --insecure-test-keys --circuit random --slices 1 --rows-log2 {rows_log2}");
        succeeds(&mut cluster.tutti(&format!("setup --keys keys/{name} {flags}")));
    }
    fails_saying(&mut cluster.tutti("keys add nothing"), "is missing");
    fails_saying(&mut cluster.tutti("keys add ../keys"), "cannot name");
    fails_saying(&mut cluster.tutti("keys switch v2"), "tutti keys add v2");
    fails_saying(&mut cluster.tutti("keys remove first"), "is the current set");

    keys_command(&cluster, "add huge").await;
    eventually("the status says why", async || cluster.has_problem("needs --memory").await).await;
    fails_once_answered(&mut cluster.tutti("keys switch huge --timeout 3"), "keys `huge`");
    fails_saying(&mut cluster.tutti("keys add v2"), "tutti keys remove huge");
    keys_command(&cluster, "remove huge").await;

    keys_command(&cluster, "add v2").await;
    disks_hold(&cluster, 2).await;
    keys_command(&cluster, "switch v2").await;
    let id = cluster.client.submit(generate(&cluster, "v2", 1), "new").await.unwrap().batch_id;
    proven_under(&cluster, "v2", id).await;
    keys_command(&cluster, "switch first").await;
    let listed = keys_command(&cluster, "remove v2").await;
    assert!(listed.contains("removed") && !listed.contains("huge"), "{listed}");
    disks_hold(&cluster, 1).await;
    proven_under(&cluster, "first", cluster.submit(2).await).await;
}

#[tokio::test]
async fn a_worker_whose_disk_names_unknown_keys_waits_for_a_leader_and_then_deletes_them() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    let data_dir = cluster.data_dir("worker-0");
    let mut unknown = Vec::new();
    let folders = std::fs::read_dir(&data_dir).unwrap().map(|entry| entry.unwrap().path());
    for folder in Vec::from_iter(folders.filter(|folder| !folder.ends_with("marks"))) {
        let kind = folder.file_name().unwrap().to_str().unwrap().split('-').next().unwrap();
        std::fs::rename(&folder, unknown.push_mut(data_dir.join(format!("{kind}-0123456789abcdef")))).unwrap();
    }
    cluster.restart("worker-0", &[]);
    eventually("the worker waits", async || cluster.log("worker-0").contains("trying until it answers")).await;
    assert!(unknown.len() == 2 && unknown.iter().all(|folder| folder.exists()));
    cluster.restart("coordinator-0", &[]);
    cluster.answers("coordinator-0");
    cluster.prove(1).await;
    assert!(!unknown.iter().any(|folder| folder.exists()));
}

#[tokio::test]
async fn sets_with_one_srs_share_their_keys_and_take_turns_in_one_process() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let flags = "--curve bn254 --insecure-test-keys --circuit random-plain --slices 4 --rows-log2 8";
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 {flags}")));
    keys_command(&cluster, "add v2").await;
    for (seed, keys) in (1..).zip(["v2", "first", "v2"]) {
        keys_command(&cluster, &format!("switch {keys}")).await;
        let submitted = cluster.client.submit(generate(&cluster, keys, seed), &seed.to_string()).await.unwrap();
        proven_under(&cluster, keys, submitted.batch_id).await;
    }
    keys_command(&cluster, "remove first").await;
    let id = cluster.client.submit(generate(&cluster, "v2", 4), "last").await.unwrap().batch_id;
    proven_under(&cluster, "v2", id).await;
    let log = cluster.log("worker-0");
    assert_eq!(["ready to prove", "fetched a key"].map(|words| log.matches(words).count()), [2, 4], "{log}");
}

#[tokio::test]
async fn the_next_manifest_copied_over_the_current_one_on_one_mirror_stops_no_worker() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    let flags = "--curve bn254 --insecure-test-keys --circuit random --slices 4 --rows-log2 9";
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 {flags}")));
    let (bad, sound) = (cluster.dir().join("bad-mirror"), cluster.dir().join("keys"));
    succeeds(std::process::Command::new("cp").arg("-r").args([&sound, &bad]));
    let mirrors = [format!("--keys={},{}", bad.display(), sound.display())];
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
        cluster.restart(&worker, &mirrors);
    }
    cluster.prove(1).await;

    std::fs::copy(bad.join("v2/manifest.json"), bad.join("manifest.json")).unwrap();
    keys_command(&cluster, "add v2").await;
    keys_command(&cluster, "switch v2").await;
    let id = cluster.client.submit(generate(&cluster, "v2", 2), "new").await.unwrap().batch_id;
    proven_under(&cluster, "v2", id).await;
    keys_command(&cluster, "switch first").await;
    proven_under(&cluster, "first", cluster.submit(3).await).await;

    // Workers with empty disks get past the bad mirror too.
    for worker in cluster.names("worker") {
        assert!(is_running(cluster.pid(&worker)) && !cluster.log(&worker).contains("refused: "), "{worker}");
        cluster.end(&worker, Signal::KILL).await;
        cluster.wipe(&worker);
        cluster.restart(&worker, &mirrors);
    }
    proven_under(&cluster, "first", cluster.submit(4).await).await;
}

#[tokio::test]
async fn a_forced_switch_to_keys_that_are_too_large_ends_no_worker_and_can_be_undone() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --worker-memory 100")).await;
    let flags = "--curve bn254 --insecure-test-keys --circuit random --slices 1 --rows-log2 19";
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/huge {flags}")));
    cluster.prove(1).await;

    keys_command(&cluster, "add huge").await;
    keys_command(&cluster, "switch huge --force").await;
    eventually("the status says why", async || cluster.has_problem("needs --memory").await).await;
    keys_command(&cluster, "switch first").await;
    proven_under(&cluster, "first", cluster.submit(2).await).await;
    assert!(cluster.names("worker").iter().all(|worker| is_running(cluster.pid(worker))));
}

#[tokio::test]
async fn a_restore_with_no_backup_goes_on_after_the_first_keys_are_deleted() {
    let mut cluster = Cluster::start_in(real_keys(), "--workers 2").await;
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 --curve bn254 {TINY}")));
    for step in ["add v2", "switch v2", "remove first"] {
        keys_command(&cluster, step).await;
    }
    cluster.lose_every_copy().await;
    std::fs::remove_dir_all(cluster.dir().join("keys/objects")).unwrap();
    succeeds(&mut cluster.stopped_ledger("init --last-id 2"));

    cluster.restart("coordinator-0", &[]);
    eventually("the coordinator says what to do", async || {
        assert!(!has_ended(cluster.pid("coordinator-0")), "{}", cluster.log("coordinator-0"));
        cluster.log("coordinator-0").contains("tutti queue add default --keys-folder")
    })
    .await;
    let is_added =
        async || cluster.tutti("queue add default --keys-folder v2 --force").output().unwrap().status.success();
    eventually("the queue is added", is_added).await;
    let batch = generate(&cluster, "v2", 1);
    assert_eq!(cluster.client.submit(batch, "after the restore").await.unwrap().batch_id, 3);
    proven_under(&cluster, "v2", 3).await;
}

#[tokio::test]
async fn a_backup_from_before_a_change_of_keys_goes_on_after_the_old_keys_are_deleted() {
    let mut cluster = Cluster::start_in(real_keys(), "--workers 2").await;
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 --curve bn254 {TINY}")));
    let old = generate(&cluster, "first", 1);
    proven_under(&cluster, "first", cluster.client.submit(old, "before the backup").await.unwrap().batch_id).await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.restart("coordinator-0", &[]);
    let steps = ["add v2", "switch v2", "remove first"];
    for step in steps {
        keys_command(&cluster, step).await;
    }
    cluster.end("coordinator-0", Signal::KILL).await;
    std::fs::remove_dir_all(cluster.dir().join("keys/objects")).unwrap();
    restore(&cluster, 1).await;

    cluster.restart("coordinator-0", &[]);
    eventually("the coordinator says what to do", async || {
        assert!(!has_ended(cluster.pid("coordinator-0")), "{}", cluster.log("coordinator-0"));
        cluster.log("coordinator-0").contains("repeat `tutti keys add`")
    })
    .await;
    proven_under(&cluster, "first", 1).await;
    for step in steps {
        keys_command(&cluster, step).await;
    }
    assert_eq!(cluster.client.submit(generate(&cluster, "v2", 2), "after the restore").await.unwrap().batch_id, 2);
    proven_under(&cluster, "v2", 2).await;
}
