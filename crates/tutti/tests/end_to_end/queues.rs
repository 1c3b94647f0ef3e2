//! Several queues on one fleet, as docs/operating/queues.md describes. The simulator tests the order in which they are served.

use std::collections::BTreeSet;
use std::process::Command;

use bytes::Bytes;
use rustix::process::Signal;
use serde_json::Value;
use tutti_client::{Batch, Client, State};
use tutti_keys::{KeyStore, SliceKeys};

use crate::chain::restore;
use crate::circom::{compiler, files_under};
use crate::support::*;
use crate::tokens::{add_token, ask_until_answered, until_every_coordinator_says};

const PAYMENTS: &str = "--circuit payments --curve bn254 --slices 2 --rows-log2 15";

/// A queue other than `default`, with test keys in the folder of its name.
pub struct Queue<'a> {
    cluster: &'a Cluster,
    name: &'a str,
    client: Client,
}

impl<'a> Queue<'a> {
    /// Makes keys with the flags in `circuit`, and adds the queue with those in `settings`.
    pub fn add(cluster: &'a Cluster, name: &'a str, circuit: &str, settings: &str) -> Self {
        make_keys(cluster, name, circuit);
        succeeds(&mut cluster.tutti(&format!("queue add {name} --dir . {settings}")));
        Queue::named(cluster, name)
    }

    pub fn named(cluster: &'a Cluster, name: &'a str) -> Self {
        Queue { cluster, name, client: cluster.client.clone().for_queue(name) }
    }

    fn tutti(&self, args: &str) -> Command {
        self.cluster.tutti(&format!("{args} --dir . --queue {}", self.name))
    }

    fn generate(&self, seed: u64) -> Bytes {
        succeeds(&mut self.tutti(&format!("generate --seed {seed} --out batch")));
        std::fs::read(self.cluster.dir().join("batch")).unwrap().into()
    }

    pub async fn submit(&self, seed: u64) -> u64 {
        self.client.submit(self.generate(seed), &format!("batch-{seed}")).await.unwrap().batch_id
    }

    pub async fn prove(&self, seed: u64) -> u64 {
        self.proof(self.submit(seed).await).await
    }

    /// Waits for a batch's proof, verifies it under this queue's key, and returns its id.
    async fn proof(&self, id: u64) -> u64 {
        let batch = self.outcome(id).await;
        assert!(matches!(batch.state, State::Published { .. }), "{batch:?}");
        std::fs::write(self.cluster.dir().join("receipt"), serde_json::to_vec(&batch).unwrap()).unwrap();
        succeeds(&mut self.cluster.tutti(&format!("verify --key keys/{}/verifying-key.hex receipt", self.name)));
        id
    }

    async fn outcome(&self, id: u64) -> Batch {
        tokio::time::timeout(PATIENCE, self.client.outcome(id)).await.expect("an outcome").unwrap()
    }
}

fn make_keys(cluster: &Cluster, folder: &str, circuit: &str) {
    succeeds(&mut cluster.tutti(&format!("setup --dir . --keys keys/{folder} --insecure-test-keys {circuit}")));
}

/// What `tutti queue list` says of one queue, or null.
fn listed(cluster: &Cluster, name: &str) -> Value {
    let queues: Vec<Value> = serde_json::from_str(&succeeds(&mut cluster.tutti("queue list --json"))).unwrap();
    queues.into_iter().find(|queue| queue["name"] == name).unwrap_or_default()
}

/// The folders of slices' keys on a worker's disk.
fn key_folders(cluster: &Cluster, worker: &str) -> BTreeSet<String> {
    let entries = std::fs::read_dir(cluster.data_dir(worker)).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with("keys-")).collect()
}

#[tokio::test]
async fn one_fleet_proves_on_two_curves_and_for_a_circom_circuit_and_no_node_restarts() {
    let cluster = Cluster::start(&format!("{TINY} --workers 3")).await;
    let r1cs = compiler::compile("quintic", "bls12381", "--O1", cluster.dir());
    compiler::witness(&r1cs, r#"{"step_in": [1, 2], "value": 3}"#, "witness.wtns");
    let strong = Queue::add(&cluster, "strong", &format!("{TINY} --curve bls12-381"), "--background");
    let hashes = Queue::add(&cluster, "hashes", "--circuit quintic.r1cs --rows-log2 6", "--cadence 300");

    let ids = (cluster.submit(1).await, strong.submit(1).await);
    succeeds(&mut hashes.tutti("circom pack witness.wtns --out batch"));
    succeeds(&mut hashes.tutti("submit batch --wait"));
    assert_eq!((cluster.proof(ids.0).await.batch_id, strong.proof(ids.1).await, hashes.proof(1).await), (1, 1, 1));
    fails_saying(&mut strong.tutti("submit batch"), "the cluster answered 4");

    let bench = "bench --token-file credentials/token --keys keys --queues default,strong --batches 2 --out out";
    let report = succeeds(&mut cluster.tutti(&format!("{bench} --every 0.1 --stagger --url {}", cluster.url())));
    assert!(report.contains("All 2 proofs of strong verified"), "{report}");
    assert!(cluster.dir().join("out/default/receipts/4.json").exists());

    assert!(succeeds_once_answered(&mut cluster.tutti("status")).contains("background"));
    for worker in cluster.names("worker") {
        assert_eq!(cluster.log(&worker).matches("started threads=").count(), 1, "{}", cluster.log(&worker));
    }
    assert_eq!(cluster.client.status().await.unwrap().epoch, 1);
}

#[tokio::test]
async fn a_worker_with_room_makes_shifted_copies_of_a_second_queues_keys() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --worker-memory 1000 --log-level debug")).await;
    let second = Queue::add(&cluster, "second", "--circuit random --slices 16 --rows-log2 6", "--background");
    let has_copies = async || cluster.log("worker-0").contains("making shifted copies of a key slice=15 ");
    eventually("a key that only the second queue has gets its copies", has_copies).await;
    second.prove(1).await;
    cluster.prove(1).await;
}

#[tokio::test]
async fn rollups_of_one_shape_share_their_keys_and_nothing_else() {
    let cluster = Cluster::start(&format!("{PAYMENTS} --workers 2")).await;
    let before = key_folders(&cluster, "worker-0");
    let inkwell =
        Queue::add(&cluster, "inkwell", &format!("{PAYMENTS} --chain-id 8"), "--cadence 900 --deadline 900 --force");

    // The same seeds give the same idempotency keys, and each queue's batches follow on only from its own.
    for id in [1, 2] {
        assert_eq!(cluster.prove(id).await.batch_id, id);
        assert_eq!(inkwell.prove(id).await, id);
    }
    assert_eq!((key_folders(&cluster, "worker-0"), before.len()), (before, 1));
    assert_eq!(succeeds(&mut inkwell.tutti("submit batch --idempotency-key batch-2")).trim(), r#"{"batch_id":2}"#);
    fails_saying(&mut inkwell.tutti("submit batch --wait --id 3"), "that of batch 2");
    fails_saying(&mut cluster.tutti("submit batch"), "422");
    assert_eq!(cluster.prove(3).await.batch_id, 3);

    // These payments are signed for the chain id of `default`.
    let fixtures = repository().join("crates/payments/tests/fixtures/bn254");
    let payments: Vec<Value> = serde_json::from_slice(&std::fs::read(fixtures.join("payments.json")).unwrap()).unwrap();
    std::fs::write(cluster.dir().join("payments.json"), serde_json::to_vec(&payments[..2]).unwrap()).unwrap();
    let pack =
        format!("payments pack --state state --genesis {}/accounts.json payments.json --out batch", fixtures.display());
    fails_saying(&mut inkwell.tutti(&pack), "for another circuit");
    succeeds(&mut Queue::named(&cluster, "default").tutti(&pack));
}

#[tokio::test]
async fn a_queue_is_added_if_it_fits_and_removed_if_it_is_empty_and_its_ids_carry_on() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 {ALWAYS_ADMIT}")).await;
    make_keys(&cluster, "huge", "--circuit random --curve bn254 --slices 64 --rows-log2 16");
    let too_much = "queue add huge --cadence 1 --deadline 1";
    fails_saying(&mut cluster.tutti(&format!("{too_much} --dry-run")), "does not fit");
    fails_saying(&mut cluster.tutti(too_much), "409: the queue does not fit: with it, the fleet needs");
    succeeds(&mut cluster.tutti("queue add huge --background --dry-run"));
    assert!(listed(&cluster, "huge").is_null());
    fails_saying(&mut cluster.tutti("queue add nowhere"), "422");

    let side = Queue::add(&cluster, "side", "--circuit random --curve bn254 --slices 2 --rows-log2 7", "");
    succeeds(&mut cluster.tutti("queue set side --deadline 1 --force"));
    fails_saying(&mut cluster.tutti("queue add side --backlog-max 5"), "409");
    succeeds(&mut cluster.tutti("queue add side --backlog-max 5 --update"));
    assert_eq!(listed(&cluster, "side")["backlog_max"], 5);
    cluster.pause_workers();
    side.submit(1).await;
    side.submit(2).await;
    succeeds(&mut side.tutti("cancel 2"));
    fails_saying(&mut cluster.tutti("queue remove side"), "409");
    eventually("the queue is late", async || listed(&cluster, "side")["late"] == true).await;
    cluster.signal_workers(Signal::CONT);
    side.proof(1).await;
    side.outcome(2).await;
    eventually("the miss is counted", async || listed(&cluster, "side")["deadlines_missed"] == 1).await;
    let metrics = cluster.request("coordinator-0", "GET", "/metrics").send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("tutti_deadlines_missed_total{queue=\"side\"} 1\n"), "{metrics}");

    succeeds(&mut cluster.tutti("queue remove side"));
    fails_saying(&mut side.tutti("submit batch"), "404");
    assert_eq!(succeeds(&mut side.tutti("outcomes")).lines().count(), 2);
    eventually("its keys are off the disk", async || key_folders(&cluster, "worker-0").len() == 1).await;

    // Without force, it must fit to come back.
    succeeds(&mut cluster.tutti("queue add side"));
    succeeds(&mut cluster.tutti("queue remove side"));

    // It comes back with other keys, in a folder of another name, and is then the only queue.
    make_keys(&cluster, "side-2", &format!("{TINY} --curve bls12-381"));
    succeeds(&mut cluster.tutti("queue add side --keys-folder side-2 --force"));
    succeeds(&mut cluster.tutti("queue remove default"));
    let cluster = Cluster::start_in(cluster.stop(Signal::TERM).await, "").await;
    assert!(succeeds_once_answered(&mut cluster.tutti("status")).contains("the queue `side`"));
    let side = Queue::named(&cluster, "side");
    assert_eq!(side.submit(3).await, 3);
    assert!(matches!(side.outcome(3).await.state, State::Published { .. }));
}

#[tokio::test]
async fn a_queue_whose_keys_are_missing_holds_up_no_other() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    succeeds(&mut cluster.tutti("setup --keys keys/bare --circuit random --curve bn254 --slices 2 --rows-log2 7"));
    let manifest = KeyStore::open(cluster.dir().join("keys/bare").to_str().unwrap()).unwrap().manifest().await.unwrap();
    let SliceKeys::Stored(slice_keys) = manifest.slice_keys else { panic!("real keys are stored") };
    let [key, hidden] =
        [format!("keys/bare/objects/{}", slice_keys[1]), "hidden".into()].map(|name| cluster.dir().join(name));
    std::fs::rename(&key, &hidden).unwrap();
    cluster.client.add_queue("bare", &Default::default()).await.unwrap();

    let bare = Queue::named(&cluster, "bare");
    let upload = cluster.request("coordinator-0", "POST", "/v1/queues/bare/batches").body(bare.generate(1));
    assert_eq!(upload.send().await.unwrap().status(), 503);
    fails_once_answered(&mut bare.tutti("status"), "batches are refused");
    cluster.prove(1).await;
    let token = succeeds(&mut cluster.tutti("credentials add-token other --role read --queue default"));
    let ask = async || ask_until_answered(&cluster, "coordinator-0", "GET", "/v1/status", token.trim()).await;
    eventually("the token is known", async || ask().await.status() == 200).await;
    eventually("a worker names the store", async || listed(&cluster, "bare").to_string().contains("keys/bare")).await;
    let status = ask().await.text().await.unwrap();
    assert!(!status.contains("bare"), "{status}");

    std::fs::rename(&hidden, &key).unwrap();
    assert_eq!(bare.prove(1).await, 1);
    let upload = cluster.request("coordinator-0", "POST", "/v1/queues/bare/batches").body(bare.generate(2));
    assert_eq!(upload.send().await.unwrap().headers()["location"], "/v1/queues/bare/batches/2");
}

#[tokio::test]
async fn a_leader_that_cannot_open_a_queues_keys_says_so_and_gets_them_from_a_standby() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let ink = Queue::add(&cluster, "ink", "--circuit random --curve bn254 --rows-log2 8 --slices 2", "--force");
    ink.prove(1).await;
    let (client, batch) = (ink.client.clone(), ink.generate(2));

    restart_without_keys(&mut cluster, |_| ()).await;
    eventually("the status says that only the leader is at fault", async || {
        let status = client.status().await.unwrap();
        status.ready && !status.admitting && status.problems.iter().any(|it| it.contains("cannot open the keys `ink`"))
    })
    .await;

    cluster.restart("coordinator-1", &[]);
    let id = client.submit(batch, "second").await.unwrap().batch_id;
    let outcome = Queue::named(&cluster, "ink").outcome(id).await;
    assert!(matches!(outcome.state, State::Published { .. }), "{outcome:?}");
}

/// A leader and a standby that have never had the keys of `ink`, whose folder `spoil` may replace, and a saved batch in
/// `default`. It also gives a batch for `ink`.
async fn busy_cluster_without_keys(spoil: impl Fn(&std::path::Path)) -> (Cluster, Bytes) {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let own = cluster.generate(1);
    let ink = Queue::add(&cluster, "ink", "--circuit random --curve bn254 --rows-log2 8 --slices 2", "--force");
    let (client, batch) = (ink.client.clone(), ink.generate(1));
    cluster.hold([own]).await;
    restart_without_keys(&mut cluster, spoil).await;
    eventually("the leader knows of its standby", async || {
        let status = client.status().await.unwrap();
        let is_known = |name| status.coordinators.iter().any(|it| it.name == name && !it.url.is_empty());
        !status.admitting && WITHOUT_KEYS.into_iter().all(is_known)
    })
    .await;
    (cluster, batch)
}

const WITHOUT_KEYS: [&str; 2] = ["coordinator-0", "coordinator-2"];

/// Stops the coordinators, and takes the keys of `ink` from the key store. Two start again with empty disks, so only the
/// third has a copy of those keys.
async fn restart_without_keys(cluster: &mut Cluster, spoil: impl Fn(&std::path::Path)) {
    eventually("the third has opened the keys", async || has_opened_ink(cluster, "coordinator-1").await).await;
    cluster.end_all("coordinator").await;
    std::fs::rename(cluster.dir().join("keys/ink"), cluster.dir().join("hidden")).unwrap();
    spoil(&cluster.dir().join("keys/ink"));
    for name in WITHOUT_KEYS {
        cluster.wipe(name);
        cluster.restart(name, &[]);
    }
}

async fn has_opened_ink(cluster: &Cluster, name: &str) -> bool {
    let metrics = cluster.request(name, "GET", "/metrics").send().await.unwrap().text().await.unwrap();
    metrics.contains("tutti_key_sets_unopened{queue=\"ink\"} 0")
}

async fn has_given_way_after_an_upload(cluster: &Cluster, batch: &Bytes) -> bool {
    let _refused = cluster.request("coordinator-0", "POST", "/v1/queues/ink/batches").body(batch.clone()).send().await;
    WITHOUT_KEYS.into_iter().any(|name| cluster.log(name).contains("giving the seat up"))
}

#[tokio::test]
async fn one_queues_missing_folder_does_not_change_the_leader_of_a_busy_one() {
    let (cluster, batch) = busy_cluster_without_keys(|_| ()).await;
    for _ in 0..5 {
        assert!(!has_given_way_after_an_upload(&cluster, &batch).await);
    }
}

#[tokio::test]
async fn a_leader_whose_folder_stays_missing_borrows_the_keys_and_keeps_its_seat() {
    let (mut cluster, batch) = busy_cluster_without_keys(|_| ()).await;
    cluster.restart("coordinator-1", &[]); // It has its own copy of the keys.
    eventually("the leader takes a batch", async || {
        assert!(!has_given_way_after_an_upload(&cluster, &batch).await);
        Queue::named(&cluster, "ink").client.batch(1).await.is_ok()
    })
    .await;
    for name in WITHOUT_KEYS {
        eventually("it has the keys", async || has_opened_ink(&cluster, name).await).await;
    }
}

#[tokio::test]
async fn a_leader_that_cannot_borrow_its_keys_gives_way_though_another_queue_is_busy() {
    let (mut cluster, batch) = busy_cluster_without_keys(|_| ()).await;
    // The third gets a store of its own, and a file where it would keep its copy.
    let store = cluster.dir().join("other-store");
    succeeds(Command::new("cp").arg("-r").arg(cluster.dir().join("keys")).arg(&store));
    std::fs::rename(cluster.dir().join("hidden"), store.join("ink")).unwrap();
    let copy = format!("store-{:.16}", tutti_keys::Hash::of(store.to_str().unwrap().as_bytes()));
    std::fs::write(cluster.data_dir("coordinator-1").join(copy), "").unwrap();
    cluster.restart("coordinator-1", &[format!("--keys={}", store.display())]);
    eventually("a leader gives way", async || has_given_way_after_an_upload(&cluster, &batch).await).await;
}

#[tokio::test]
async fn one_queues_unreadable_folder_does_not_change_the_leader_of_a_busy_one() {
    let (cluster, batch) =
        busy_cluster_without_keys(|folder| std::os::unix::fs::symlink(folder, folder).unwrap()).await;
    for _ in 0..5 {
        assert!(!has_given_way_after_an_upload(&cluster, &batch).await);
    }
}

/// Restarts the only worker with no memory, to learn the least `--memory` that holds either of these sets of keys.
async fn memory_for_either(cluster: &mut Cluster, sets: [&str; 2], threads: &str) -> u32 {
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &["--memory=1".into(), threads.into()]);
    let needs = || sets.map(|keys| advised_mib(&cluster.log("worker-0"), keys, "needs --memory "));
    eventually("the worker says what each set needs", async || needs().iter().all(Option::is_some)).await;
    needs().into_iter().flatten().max().unwrap()
}

/// The number after `words`, in the first line of a worker's log that has them and names these keys.
fn advised_mib(log: &str, keys: &str, words: &str) -> Option<u32> {
    let mut lines = log.lines().filter(|line| line.contains(&format!("\"{keys}\"")));
    lines.find_map(|line| line.split_once(words))?.1.split(' ').next()?.parse().ok()
}

#[tokio::test]
async fn a_worker_with_memory_for_one_queue_serves_both_whichever_keys_it_opens_sooner() {
    let mut cluster = Cluster::start("--circuit random --rows-log2 15 --slices 1 --workers 1").await;
    Queue::add(&cluster, "side", "--circuit random --curve bn254 --rows-log2 15 --slices 2", "--background --force");
    let for_either = memory_for_either(&mut cluster, ["first", "side"], "--threads=1").await;

    cluster.end("worker-0", Signal::KILL).await;
    cluster.wipe("worker-0");
    let [manifest, hidden] = ["keys/manifest.json", "hidden"].map(|name| cluster.dir().join(name));
    std::fs::rename(&manifest, &hidden).unwrap();
    let logged = cluster.log("worker-0").len();
    cluster.restart("worker-0", &[format!("--memory={for_either}")]);
    let says = |words: &str| cluster.log("worker-0")[logged..].contains(words);
    eventually("the later queue's keys are open", async || says("ready to prove keys=\"side\"")).await;
    std::fs::rename(hidden, manifest).unwrap();
    cluster.prove(1).await;
    Queue::named(&cluster, "side").prove(1).await;
    assert_eq!(cluster.children("worker-0").len(), 1, "one set has had to give way");
}

#[tokio::test]
async fn two_sets_of_keys_that_fit_only_without_their_idle_executors_take_turns() {
    const THREADS: u32 = 8;
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    Queue::add(&cluster, "side", "--circuit random --curve bn254 --rows-log2 8 --slices 2", "--background");
    let threads = format!("--threads={THREADS}");
    let for_either = memory_for_either(&mut cluster, ["first", "side"], &threads).await;

    // The other's template takes far less than a MiB, and each of its executors more than half of one.
    cluster.end("worker-0", Signal::KILL).await;
    let logged = cluster.log("worker-0").len();
    cluster.restart("worker-0", &[threads, format!("--memory={}", for_either + THREADS / 2)]);
    let log = || cluster.log("worker-0").split_off(logged);
    eventually("the first set is open", async || log().contains("ready to prove keys=\"first\"")).await;
    Queue::named(&cluster, "side").prove(1).await;
    cluster.prove(1).await;
    Queue::named(&cluster, "side").prove(2).await;
    // Each of the two sets would otherwise have an executor for each thread.
    assert!(cluster.children("worker-0").len() < 2 * THREADS as usize);
}

#[tokio::test]
async fn a_set_of_keys_that_a_worker_cannot_open_keeps_no_memory_from_the_next() {
    let dir = Folder::new();
    let r1cs = compiler::compile("quintic", "bls12381", "--O1", dir.path());
    compiler::witness(&r1cs, r#"{"step_in": [1, 2], "value": 3}"#, "witness.wtns");
    let mut cluster = Cluster::start_in(dir, "--circuit quintic.r1cs --rows-log2 15 --workers 1").await;
    succeeds(&mut cluster.tutti("circom pack witness.wtns --out waiting"));
    let circuit = "--circuit random --curve bn254 --rows-log2 14 --slices 1";
    Queue::add(&cluster, "side", circuit, "--background --force");
    let for_either = memory_for_either(&mut cluster, ["first", "side"], "--threads=1").await;
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &[format!("--memory={for_either}")]);
    succeeds(&mut cluster.tutti("submit waiting --wait"));

    let [objects, hidden] = ["keys/objects", "hidden"].map(|name| cluster.dir().join(name));
    std::fs::rename(&objects, &hidden).unwrap();
    files_under(&cluster.data_dir("worker-0"), "slice-").iter().for_each(|file| std::fs::remove_file(file).unwrap());
    succeeds(&mut cluster.tutti("submit waiting"));
    Queue::named(&cluster, "side").prove(1).await;

    std::fs::rename(&hidden, &objects).unwrap();
    cluster.proof(2).await;
}

#[tokio::test]
async fn a_worker_leaves_room_for_another_queues_idle_executor() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --worker-memory 100")).await;
    Queue::add(&cluster, "side", "--circuit random --curve bn254 --rows-log2 8 --slices 2", "--background");
    let counts = || {
        let log = cluster.log("worker-0");
        Vec::from_iter(log.lines().filter_map(|line| line.split_once("runs_max=")?.1.parse::<u32>().ok()))
    };
    eventually("both sets are open", async || counts().len() >= 2).await;
    let (alone, beside) = (counts()[0], counts()[1]);
    // The other's template takes under 1% of the room for runs, and its executor about 2%.
    assert!(beside < alone - alone / 64, "{alone} runs fit alone, and {beside} beside another queue");
}

#[tokio::test]
async fn only_a_token_for_all_queues_finds_them_in_the_metrics() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let tenant = add_token(&cluster, "tenant", "read").await;
    Queue::add(&cluster, "inkwell", &format!("{TINY} --curve bn254"), "--force");
    let read = async |token| {
        cluster.request_as(token, "coordinator-0", "GET", "/metrics").send().await.unwrap().text().await.unwrap()
    };
    eventually("the operator sees the queue", async || read(cluster.token()).await.contains("inkwell")).await;
    for token in ["none", &tenant] {
        let text = read(token).await;
        assert!(!text.contains("inkwell") && text.contains("\ntutti_queues_withheld 1\n"), "{text}");
    }
}

#[tokio::test]
async fn a_removed_queues_tokens_do_not_reach_a_later_queue_with_other_keys() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    Queue::add(&cluster, "inkwell", &format!("{TINY} --curve bn254"), "--force");
    let token = succeeds(&mut cluster.tutti("credentials add-token tenant --role submit --queue inkwell"));
    let token = token.trim();
    until_every_coordinator_says(&cluster, token, 403).await;
    succeeds(&mut cluster.tutti("queue remove inkwell --dir ."));
    succeeds(&mut cluster.tutti("setup --keys keys/other --circuit random --curve bn254 --slices 2 --rows-log2 7"));
    let add = async |path| ask_until_answered(&cluster, "coordinator-0", "PUT", path, cluster.token()).await.status();
    assert_eq!(add("/v1/queues/inkwell?force=true&keys=other").await, 409);
    assert_eq!(add("/v1/queues/inkwell?force=true").await, 200, "its own tenant may come back");

    succeeds(&mut cluster.tutti("queue remove inkwell --dir ."));
    succeeds(&mut cluster.tutti("credentials remove-token tenant"));
    until_every_coordinator_says(&cluster, token, 401).await;
    assert_eq!(add("/v1/queues/inkwell?force=true&keys=other").await, 200);

    let second = succeeds(&mut cluster.tutti("credentials add-token second --role submit --queue inkwell"));
    until_every_coordinator_says(&cluster, second.trim(), 403).await;
    succeeds(&mut cluster.tutti("queue remove inkwell --dir ."));
    assert_eq!(add("/v1/queues/inkwell?force=true&keys=inkwell").await, 409, "the second tenant's token is left");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_is_held_to_its_queue_on_every_coordinator_and_queues_outlive_their_leader() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let inkwell = Queue::add(&cluster, "inkwell", &format!("{TINY} --curve bls12-381"), "--deadline 77");
    let token = succeeds(&mut cluster.tutti("credentials add-token inkwell --role admin --queue inkwell"));
    cluster.pause_workers();
    cluster.submit(1).await;
    inkwell.submit(1).await;

    let reads = ["status", "key", "keys", "outcomes", "outcomes/stream", "batches/1", "batches/1/timeline"];
    let writes = ["batches", "batches/1/cancel", "keys/inkwell/add"];
    for coordinator in cluster.names("coordinator") {
        let ask =
            async |method, path: &str| ask_until_answered(&cluster, &coordinator, method, path, token.trim()).await;
        eventually("the token is known", async || ask("GET", "/v1/queues/inkwell/key").await.status() == 200).await;
        for (method, route) in reads.map(|it| ("GET", it)).into_iter().chain(writes.map(|it| ("POST", it))) {
            for path in [format!("/v1/{route}"), format!("/v1/queues/default/{route}")] {
                assert_eq!(ask(method, &path).await.status(), 403, "{method} {path} on {coordinator}");
            }
        }
        let changes = [
            ("DELETE", "queues/default"),
            ("PATCH", "queues/inkwell"),
            ("POST", "queues/inkwell/keys/first/add"),
            ("POST", "workers/worker-0/drain"),
        ];
        for (method, route) in changes {
            assert_eq!(ask(method, &format!("/v1/{route}")).await.status(), 403, "{method} {route} on {coordinator}");
        }
        for path in ["/v1/queues", "/v1/cluster", "/v1/queues/inkwell/status"] {
            let text = ask("GET", path).await.text().await.unwrap();
            assert!(text.contains("inkwell") && !text.contains("default"), "{path} on {coordinator}: {text}");
        }
    }

    cluster.end(&cluster.client.status().await.unwrap().leader, Signal::KILL).await;
    cluster.signal_workers(Signal::CONT);
    cluster.proof(1).await;
    inkwell.proof(1).await;
    assert_eq!((inkwell.submit(1).await, inkwell.prove(2).await), (1, 2));
    assert_eq!(inkwell.client.status().await.unwrap().deadline_ms, 77_000);
}

#[tokio::test]
async fn the_ids_that_a_restore_skipped_count_as_given_out_and_not_as_backlog() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 {ALWAYS_ADMIT}")).await;
    cluster.hold([cluster.generate(1)]).await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    for name in ["coordinator-0", "worker-0"] {
        cluster.end(name, Signal::KILL).await;
    }
    restore(&cluster, 30).await;
    cluster.restart("coordinator-0", &[]);

    let status = cluster.client.status().await.unwrap();
    assert_eq!((status.last_accepted, status.backlog, status.queues[0].last_accepted), (30, 1, 30));
    assert_eq!(cluster.client.queues().await.unwrap()[0].last_accepted, 30);
}
