//! A cluster's proofs are masked from their batches' seeds whatever fails, and nothing secret gets out beside them.
//! docs/protocol/HIDING.md says what is secret.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::process::Signal;
use serde_json::{Value, json};
use tutti::Builtin;
use tutti_circuit::batch::from_word;
use tutti_keys::{KeySet, KeyStore};
use tutti_ledger::admin;
use tutti_protocol::Verdict;
use tutti_prover::{Bn254, Budget, Combiner, Prover, Round, Seed, Task};
use tutti_store::{BODIES, Store};

use crate::flipped_bits::files_in;
use crate::support::*;
use crate::upload::{Upload, uploads_are_open};

/// A log needs no longer run of digits, in hex or in decimal, than a 64-bit number and a little slack.
const DIGITS_MAX: usize = 24;

/// The ledger is paused at the seal, so the rounds run ahead of the save. Then the save ends, or its leader dies first.
#[tokio::test]
async fn rounds_that_run_ahead_of_a_save_give_only_the_proof_of_the_saved_seed() {
    /// A busy machine may give the save up before the rounds have run. The test then tries again with the next id.
    const PAUSE_MAX: Duration = Duration::from_secs(3);
    let flags =
        format!("{TINY} --curve bn254 --workers 1 --coordinators 3 --members 3 --log-level debug {ALWAYS_ADMIT}");
    let cluster = Cluster::start(&flags).await;
    let signal_ledger = |how| cluster.names("ledger").iter().for_each(|name| cluster.signal_with_children(name, how));
    let mut id = 0;
    for is_leader_killed in [false, true] {
        eventually("the last round has begun before the save has ended", async || {
            id += 1;
            let (leader, body) = (cluster.client.status().await.unwrap().leader, cluster.generate(id));
            let rounds = || cluster.log(&leader).matches("round started").count();
            let all_rounds = rounds() + Round::ALL.len();
            let headers = format!("authorization: Bearer {}\r\ntransfer-encoding: chunked", cluster.token());
            let mut upload = Upload::with_head(&cluster, &leader, &format!("PUT /v1/batches/{id}"), &headers).await;
            upload.send(&body).await;
            uploads_are_open(&cluster, 1).await;
            signal_ledger(Signal::STOP);
            upload.write(b"0\r\n\r\n").await;
            let end = Instant::now() + PAUSE_MAX;
            eventually("the pause is over", async || {
                (rounds() >= all_rounds && seed_of(&cluster, &body).await.is_some()) || Instant::now() > end
            })
            .await;
            let first_seed = seed_of(&cluster, &body).await;
            // If the batch is saved anew, its seed stays on the disks until it has been read.
            cluster.pause_workers();
            let has_run_ahead = rounds() >= all_rounds && first_seed.is_some();
            if has_run_ahead && is_leader_killed {
                cluster.end(&leader, Signal::KILL).await;
            }
            signal_ledger(Signal::CONT);

            let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
            eventually("the batch is saved", async || {
                let again = cluster.request(&standby, "PUT", &format!("/v1/batches/{id}")).body(body.clone());
                again.timeout(PATIENCE).send().await.is_ok_and(|answer| answer.status() == 202)
            })
            .await;
            // With the workers paused, only the rounds that ran ahead can have given the batch its outcome.
            let seed = saved_seed(&cluster, id).await.or(first_seed);
            cluster.signal_workers(Signal::CONT);
            let tutti_client::State::Published { proof, .. } = cluster.proof(id).await.state else { unreachable!() };
            let Some(seed) = seed else { return false };
            assert_eq!(proof, prove_alone(&cluster, id, &body, seed, &mut Secrets::default()).await.1);
            has_run_ahead
        })
        .await;
    }
}

#[tokio::test]
async fn proofs_depend_on_their_seeds_alone_and_no_secret_gets_out() {
    let flags = format!("{TINY} --curve bn254 --workers 4 --coordinators 3 --log-level trace {ALWAYS_ADMIT}");
    let mut cluster = Cluster::start_poisoned(&flags).await;
    let mut secrets = Secrets::default();

    // Batch 1 meets no fault. Batch 2 is proven by another leader than the one that drew its seed, and loses a worker.
    let mut seeds = vec![hold_for_seed(&cluster, 1).await];
    cluster.signal_workers(Signal::CONT);
    cluster.proof(1).await;
    seeds.push(hold_for_seed(&cluster, 2).await);
    let first_leader = cluster.client.status().await.unwrap().leader;
    cluster.end(&first_leader, Signal::KILL).await;
    cluster.signal_workers(Signal::CONT);
    cluster.end("worker-0", Signal::KILL).await;
    cluster.proof(2).await;
    cluster.restart(&first_leader, &[]);

    // One worker's lie spoils a whole proof, which is then rejected. The other's is found in round 4.
    cluster.end("worker-1", Signal::KILL).await;
    cluster.restart("worker-0", &["--misbehave=stale:Z".into()]);
    cluster.restart("worker-1", &["--misbehave=flip:values".into()]);
    let mut last_id = 2;
    eventually("both liars have been caught", async || {
        last_id += 1;
        seeds.push(hold_for_seed(&cluster, last_id).await);
        cluster.signal_workers(Signal::CONT);
        cluster.proof(last_id).await;
        let logs: String = cluster.names("coordinator").iter().map(|name| cluster.log(name)).collect();
        ["worker-0", "worker-1"].iter().all(|liar| logs.contains(&format!("quarantined a worker worker={liar}")))
    })
    .await;

    for (id, &seed) in (1..).zip(&seeds) {
        assert_eq!(seeds.iter().filter(|other| **other == seed).count(), 1, "each batch has a seed of its own");
        let (public_inputs, proof) = prove_alone(&cluster, id, &cluster.generate(id), seed, &mut secrets).await;
        let receipt = json!({ "batch_id": id, "public_inputs": public_inputs, "proof": proof });
        let printed = succeeds(&mut cluster.tutti(&format!("receipt {id}")));
        assert_eq!(serde_json::from_str::<Value>(&printed).unwrap(), receipt);
        let answer = get(&cluster, &format!("/v1/batches/{id}/receipt")).await;
        assert_eq!(serde_json::from_str::<Value>(&answer).unwrap(), receipt);
    }

    // Of all that the cluster says, only a failure's reason may quote the witness.
    for poison in [Poison::Refuse, Poison::Panic] {
        last_id = cluster.submit_poisoned(last_id + 1, poison, 1).await;
        let reason = cluster.failure(last_id).await;
        let quoted = hex::decode(reason.rsplit(' ').next().unwrap()).expect(&reason);
        secrets.add("a quoted input", &quoted);
        assert!(secrets.found_in(reason.as_bytes()).is_some());
        fails_saying(&mut cluster.tutti(&format!("receipt {last_id}")), "has no receipt");
    }

    let timelines = (1..=last_id).map(|id| format!("/v1/batches/{id}/timeline"));
    let others = ["/metrics", "/v1/status", "/v1/cluster", &format!("/v1/batches/{last_id}/receipt")].map(String::from);
    for path in timelines.chain(others) {
        assert_eq!(secrets.found_in(get(&cluster, &path).await.as_bytes()), None, "{path}");
    }
    // The test does not know the rejected proof, nor the challenges that led to it. But they would be long numbers.
    for node in cluster.names("") {
        let log = cluster.log(&node);
        assert_eq!(secrets.found_in(log.as_bytes()), None, "{node}");
        assert_eq!(log.lines().find(|line| has_long_number(line)), None, "{node}");
    }

    secrets.add("a seed", hold_for_seed(&cluster, last_id + 1).await.expose());
    succeeds(&mut cluster.ledger("backup --out backup"));
    succeeds(&mut cluster.tutti("ledger fork --from backup --archive fork"));
    let mut with_secrets = files_in(cluster.dir());
    with_secrets.retain(|file| std::fs::read(file).is_ok_and(|bytes| secrets.found_in(&bytes).is_some()));
    for place in ["backup", "fork", "archive", "data/coordinator-0"] {
        assert!(with_secrets.iter().any(|file| file.starts_with(cluster.dir().join(place))), "{place} has seeds");
    }
    for file in with_secrets {
        let mode = file.metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "others can read {}", file.display());
    }
}

/// Pauses the workers, saves the next batch, and reads its seed. That is deleted once the batch has its outcome.
async fn hold_for_seed(cluster: &Cluster, id: u64) -> Seed {
    let body = cluster.generate(id);
    cluster.hold([body.clone()]).await;
    seed_of(cluster, &body).await.unwrap()
}

/// The seed with which a batch is saved in the members, or `None` if it has its outcome.
async fn saved_seed(cluster: &Cluster, id: u64) -> Option<Seed> {
    let members = cluster.flag("ledger-0", "--members").split(',').map(String::from).collect();
    let tls = tutti_store::remote::Tls::load(&cluster.dir().join("credentials")).unwrap();
    let (copies, mut seed) = (admin::Copies::new(Arc::new(tutti_members::Client::new(members, tls))), None);
    eventually("the ledger shows the batch", async || {
        let Some(view) = admin::status(&copies).await.ok().and_then(|status| status.view) else { return false };
        seed = view.body("default", id).await.ok().map(|(_, seed)| seed);
        seed.is_some() || view.state().progress("default").last_published >= id
    })
    .await;
    seed
}

/// The seed of the latest upload of this body that a mirror has. A seal begins with it.
async fn seed_of(cluster: &Cluster, body: &[u8]) -> Option<Seed> {
    let mut seeds = Vec::new();
    for name in cluster.names("coordinator") {
        let mirror = tutti_store::Folder::new(cluster.data_dir(&name));
        let read = async |name| mirror.get(name).await.ok().flatten().unwrap_or_default();
        let names = mirror.list(BODIES).await.unwrap_or_default();
        for seal in &names {
            let Some((upload, _)) = seal[BODIES.len()..].split_once("/seal-") else { continue };
            let first = names.iter().find(|name| name.starts_with(&format!("{BODIES}{upload}/"))).unwrap();
            let order = Vec::from_iter(upload.split('-').map(|number| number.parse::<u64>().unwrap()));
            if read(first).await.starts_with(body) {
                seeds.extend(read(seal).await.first_chunk().map(|seed| (order, *seed)));
            }
        }
    }
    seeds.into_iter().max().map(|(_, seed)| Seed::insecure(seed))
}

/// Proves a batch in this process, with no fault. Returns its public inputs and its proof as a receipt has them, and
/// adds to `secrets` all that was used on the way.
async fn prove_alone(
    cluster: &Cluster,
    id: u64,
    batch: &Bytes,
    seed: Seed,
    secrets: &mut Secrets,
) -> (Vec<String>, String) {
    let keys = KeySet::open(KeyStore::open(cluster.dir().join("keys").to_str().unwrap()).unwrap()).await.unwrap();
    let (circuit, key) = (keys.circuit::<Bn254>(&Builtin).unwrap(), keys.coordinator_key::<Bn254>().await.unwrap());
    let (split, key) = (circuit.split(batch).unwrap(), Arc::new(key));
    let public_inputs: Vec<_> = split.public_inputs.iter().copied().map(tutti_verifier::encoding::word).collect();
    secrets.add("a seed", seed.expose());
    secrets.add("a batch's digest", &tutti_records::digest(batch));

    let prover = Prover::<Bn254>::new(circuit, &Budget::new(usize::MAX, 1));
    let mut slices = Vec::new();
    for (slice, input) in (0..).zip(&split.inputs) {
        secrets.add("an input's digest", &tutti_records::digest(input));
        for word in input.as_chunks().0.iter().filter(|word| !public_inputs.contains(word)) {
            secrets.add("a private input", word);
        }
        slices.push((prover.start(slice, input).unwrap(), keys.slice_key::<Bn254>(slice).await.unwrap(), Vec::new()));
    }
    let mut combiner = Combiner::new(key.clone(), id, split.public_inputs, seed);
    let mut replies = vec![Task::no_replies(); slices.len()];
    for round in Round::ALL {
        for ((run, slice_key, challenges), replies) in slices.iter_mut().zip(&mut replies) {
            for task in key.replies_of(round) {
                replies[task as usize] = run.run(task, Some(slice_key), challenges).unwrap();
                secrets.add("a reply", &replies[task as usize]);
            }
        }
        match combiner.combine(round, &replies) {
            Verdict::Next(challenges) => {
                for ((.., so_far), next) in slices.iter_mut().zip(challenges) {
                    // Later challenges hold values that the proof itself shows.
                    if round < Round::Values {
                        secrets.add("a challenge or a carry", &next);
                    }
                    so_far.push(next);
                }
            }
            Verdict::Proven(proof) => {
                let to_hex = |bytes: &[u8]| format!("0x{}", hex::encode(bytes));
                return (public_inputs.iter().map(|word| to_hex(word)).collect(), to_hex(&proof));
            }
            verdict => panic!("{verdict:?}"),
        }
    }
    unreachable!("the last round has no next")
}

/// The first bytes of each way to write each secret word, with what the word is.
#[derive(Default)]
struct Secrets(std::collections::HashMap<[u8; Secrets::PREFIX_BYTES], &'static str>);

impl Secrets {
    const PREFIX_BYTES: usize = 20;

    fn add(&mut self, what: &'static str, bytes: &[u8]) {
        // A small value, such as the first carry, would be found everywhere.
        for word in bytes.as_chunks::<32>().0.iter().filter(|word| word[..8] != [0; 8]) {
            let as_bytes = format!("{:?}", Bytes::copy_from_slice(word)).split_off(2);
            let texts = [hex::encode(word), hex::encode_upper(word), format!("{word:?}").split_off(1), as_bytes];
            let in_decimal = from_word::<ark_bn254::Fr>(word).map(|scalar| scalar.to_string());
            for form in texts.into_iter().chain(in_decimal).map(String::into_bytes).chain([word.to_vec()]) {
                self.0.insert(*form.first_chunk().unwrap(), what);
            }
        }
    }

    fn found_in(&self, bytes: &[u8]) -> Option<&'static str> {
        // Much of a cache's file is zeros, which are quicker to skip than to look up.
        let mut windows = bytes.array_windows().filter(|window| **window != [0; Secrets::PREFIX_BYTES]);
        windows.find_map(|window| self.0.get(window).copied())
    }
}

/// Whether a line has many digits in a row, or many bytes as `Debug` prints them.
fn has_long_number(line: &str) -> bool {
    let longest = |is_part: fn(char) -> bool| line.split(|c| !is_part(c)).map(str::len).max().unwrap_or(0);
    longest(|c| c.is_ascii_hexdigit()) > DIGITS_MAX
        || longest(|c| c.is_ascii_digit() || ", ".contains(c)) > 3 * DIGITS_MAX
        || line.matches("\\x").count() > DIGITS_MAX / 4
}

/// The body of the answer, whatever its status.
async fn get(cluster: &Cluster, path: &str) -> String {
    let leader = cluster.client.status().await.unwrap().leader;
    cluster.request(&leader, "GET", path).send().await.unwrap().text().await.unwrap()
}
