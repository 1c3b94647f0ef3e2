//! Keys with several sizes, from a ceremony to a chain.

use alloy_sol_types::{SolError, SolValue};
use serde_json::{Value, json};

use crate::audit::compile_into;
use crate::blobs::anvil::{Anvil, Refused, Transaction, UnknownKey, to_hex};
use crate::ceremony::fingerprint;
use crate::circom::compiler;
use crate::on_chain::{Chain, InvalidProof, Receipt, SpecId, compile, unhex};
use crate::support::*;

fn read(cluster: &Cluster, file: &str) -> String {
    std::fs::read_to_string(cluster.dir().join(file)).unwrap()
}

/// Has `batch` proven, and checks that just this size's key verifies it. Returns the receipt and that key's digest.
async fn prove_at(cluster: &Cluster, size: usize) -> (Receipt, String) {
    let saved: Value = serde_json::from_str(&succeeds(&mut cluster.tutti("submit batch --rewind"))).unwrap();
    let outcome = tokio::time::timeout(PATIENCE, cluster.client.outcome(saved["batch_id"].as_u64().unwrap())).await;
    let outcome = serde_json::to_string(&outcome.expect("an outcome").unwrap()).unwrap();
    std::fs::write(cluster.dir().join("receipt"), &outcome).unwrap();
    succeeds(&mut cluster.tutti("verify --key keys/verifying-keys.txt receipt"));
    let mut keys = Vec::from_iter(read(cluster, "keys/verifying-keys.txt").lines().map(str::to_owned));
    let key = keys.remove(size);
    std::fs::write(cluster.dir().join("other-keys"), keys.join("\n")).unwrap();
    fails_saying(&mut cluster.tutti("verify --key other-keys receipt"), "REJECTED");

    let digest = to_hex(&tutti_verifier::key_digest(&unhex(&key)));
    assert_eq!(serde_json::from_str::<Value>(&outcome).unwrap()["key"], digest);
    (serde_json::from_str(&outcome).unwrap(), digest)
}

/// The receipt as a router takes it.
fn routed(receipt: &Receipt, digest: &str) -> Receipt {
    Receipt { proof: format!("{digest}{}", &receipt.proof[2..]), ..receipt.clone() }
}

#[tokio::test]
async fn a_ceremonys_sizes_pass_their_audit_and_each_proves_the_steps_that_fit_it() {
    const STEPS: &str = "--circuit quintic.r1cs --steps 24 --rows-log2 6";
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    compiler::compile("quintic", "bn128", "--O1", dir.path());
    succeeds(&mut run("ceremony new c --curve bn254 --slices 64 --rows-log2 6"));
    let ada = fingerprint(&mut run("ceremony contribute c --name Ada"));
    let audit = format!("audit {STEPS} --trust {ada}");
    fails_saying(&mut run(&format!("setup --ceremony c {STEPS} --sizes 25")), "use fewer sizes");
    succeeds(&mut run(&format!("setup --ceremony c {STEPS} --sizes 3")));
    succeeds(&mut run(&format!("{audit} --sizes 3 --key keys/verifying-keys.txt")));
    fails_saying(&mut run(&format!("{audit} --sizes 2")), "check --sizes");

    // One key too many: in a verifier's own list, and then in the store's.
    succeeds(&mut run("setup --ceremony c --dir other --circuit random --slices 2 --rows-log2 6"));
    let text = |file: &str| std::fs::read_to_string(dir.path().join(file)).unwrap();
    let (list, strangers) = (text("keys/verifying-keys.txt"), text("other/keys/verifying-key.hex"));
    assert!(list.ends_with(&text("keys/verifying-key.hex")));
    for (file, audit) in [("longer", "audit --key longer"), ("keys/verifying-keys.txt", "audit")] {
        std::fs::write(dir.path().join(file), format!("{list}{strangers}")).unwrap();
        fails_saying(&mut run(audit), "this list of 4 keys is not the one");
    }
    std::fs::write(dir.path().join("keys/verifying-keys.txt"), &list).unwrap();
    succeeds(&mut run(&audit));

    let cluster = Cluster::start_in(dir, "--workers 2").await;
    assert_eq!(cluster.client.verifying_keys().await.unwrap(), Vec::from_iter(list.lines()));
    succeeds(&mut cluster.tutti("export-verifier --curve bn254 --out V.sol"));
    succeeds(&mut cluster.tutti(&format!("{audit} --key V.sol")));
    let (source, mut chain) = (read(&cluster, "V.sol"), Chain::new(SpecId::OSAKA));
    let codes = [0, 1, 2].map(|size| compile_into(cluster.dir(), &source, &format!("TuttiVerifier{size}")));
    let router_code = compile_into(cluster.dir(), &source, "TuttiRouter");
    let verifiers = Vec::from_iter(codes.iter().map(|code| chain.deploy(code)));
    let router = chain.deploy(&[router_code.clone(), verifiers.abi_encode()].concat());

    let node = Anvil::empty().await;
    let deployed = vec![node.deploy(&codes[0]).await, node.deploy(&codes[1]).await, node.deploy(&codes[2]).await];
    let audit_of = |contract| cluster.tutti(&format!("{audit} --contract {contract} --rpc {} --compiled .", node.url));
    succeeds(&mut audit_of(node.deploy(&[router_code, deployed.abi_encode()].concat()).await));
    fails_saying(&mut audit_of(deployed[2]), "give the router's address");
    let lax = compile(&source.replace("revert WrongVerifiers();", "{}"), "TuttiRouter");
    for (list, words) in
        [([&deployed[..], &deployed[..1]].concat(), "has 4 verifiers"), (vec![deployed[0]; 3], "another key")]
    {
        fails_saying(&mut audit_of(node.deploy(&[lax.clone(), list.abi_encode()].concat()).await), words);
    }

    let mut last_digest = None::<String>;
    for (steps, size) in [(1, 0), (24, 2), (10, 1)] {
        let inputs = json!({ "step_in": [1, 2], "steps": vec![json!({ "value": 3 }); steps] });
        std::fs::write(cluster.dir().join("steps.json"), inputs.to_string()).unwrap();
        succeeds(&mut cluster.tutti("circom pack steps.json --out batch"));
        let (receipt, digest) = prove_at(&cluster, size).await;
        let path = format!("/v1/key?digest={digest}");
        let served = cluster.request("coordinator-0", "GET", &path).send().await.unwrap().text().await.unwrap();
        assert_eq!(list.lines().nth(size), Some(&*served));

        let mut verify = |receipt: &Receipt| chain.call(router, &receipt.to_call()).map_err(|reverted| reverted.data);
        let gas = verify(&routed(&receipt, &digest)).unwrap();
        assert_eq!(verify(&receipt), Err(UnknownKey.abi_encode()));
        if let Some(other) = last_digest.replace(digest) {
            assert_eq!(verify(&routed(&receipt, &other)), Err(InvalidProof.abi_encode()));
        }
        println!("the router adds {} gas", gas - chain.call(verifiers[size], &receipt.to_call()).unwrap());
    }
}

#[tokio::test]
async fn batches_of_several_sizes_settle_with_their_blobs() {
    let flags = "--curve bls12-381 --blobs --payments 3 --sizes 2 --accounts-max 1000 --rows-log2 14 --workers 2";
    let cluster = Cluster::start(flags).await;
    succeeds(&mut cluster.tutti("export-verifier --force --out Verifier.sol --settlement Settlement.sol"));
    let mut transactions = Vec::new();
    for (payments, size) in [(1, 0), (3, 1), (0, 0)] {
        succeeds(&mut cluster.tutti(&format!("generate --seed 1 --fill {payments} --out batch")));
        let (receipt, digest) = prove_at(&cluster, size).await;
        let blobs = std::fs::read(cluster.dir().join("batch.blobs")).unwrap();
        let openings = serde_json::from_str(&read(&cluster, "batch.blobs.json")).unwrap();
        transactions.push((receipt.inputs()[0], Transaction::new(&routed(&receipt, &digest), &blobs, &openings)));
    }
    let [verifier, settlement] = ["Verifier.sol", "Settlement.sol"].map(|file| read(&cluster, file));
    let chain = Anvil::start(&verifier, &settlement, transactions[0].0).await;
    for (_, transaction) in &transactions {
        let mut without_key = transaction.clone();
        without_key.call.proof = without_key.call.proof.slice(32..);
        assert_eq!(chain.settle(&without_key).await, Err(Refused::UnknownKey));
        chain.settle(transaction).await.unwrap();
    }
}

#[tokio::test]
async fn a_smaller_sizes_key_outlives_its_set_and_the_ledgers_disk() {
    const SIZED: &str = "--curve bn254 --payments 4 --rows-log2 14 --sizes 2";
    let mut cluster = Cluster::start(&format!("{TINY} --curve bn254 --workers 1 {ALWAYS_ADMIT}")).await;
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/sized --insecure-test-keys {SIZED} --accounts-max 64")));
    succeeds_once_answered(&mut cluster.tutti("queue add sized"));
    succeeds(&mut cluster.tutti("generate --queue sized --seed 1 --fill 1 --out batch"));
    let receipt: Value =
        serde_json::from_str(&succeeds(&mut cluster.tutti("submit --queue sized batch --wait"))).unwrap();
    let smallest = read(&cluster, "keys/sized/verifying-keys.txt").lines().next().unwrap().to_owned();
    succeeds_once_answered(&mut cluster.tutti("queue remove sized"));
    cluster.end("coordinator-0", rustix::process::Signal::KILL).await;
    std::fs::remove_dir_all(cluster.dir().join("keys/sized")).unwrap();
    cluster.wipe("coordinator-0");
    cluster.restart("coordinator-0", &[]);
    cluster.ready().await;
    let path = format!("/v1/queues/sized/key?digest={}", receipt["key"].as_str().unwrap());
    assert_eq!(cluster.request("coordinator-0", "GET", &path).send().await.unwrap().text().await.unwrap(), smallest);
}
