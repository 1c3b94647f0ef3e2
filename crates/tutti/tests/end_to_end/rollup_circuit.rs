//! The circuit `rollup`, from its flags to a chain.

use alloy_sol_types::{SolError, SolValue};
use serde_json::Value;

use crate::ceremony::fingerprint;
use crate::on_chain::{Chain, InvalidProof, Receipt, SpecId, compile};
use crate::support::*;

/// Two sizes, of 2 and 6 operations.
const SMALL: &str = "--circuit rollup --curve bls12-381 --payments 6 --sizes 2 --rows-log2 15";

#[tokio::test]
async fn each_size_is_proven_for_the_frozen_verifier_and_the_exported_contract() {
    let cluster = Cluster::start(&format!("{SMALL} --workers 3")).await;
    let read = |file: &str| std::fs::read_to_string(cluster.dir().join(file)).unwrap();
    // The second time replaces both files.
    for _ in 0..2 {
        succeeds(&mut cluster.tutti("export-verifier --force --out V.sol --settlement Rollup.sol"));
    }
    assert_eq!(read("Rollup.sol"), tutti_solidity::rollup());
    let mut chain = Chain::new(SpecId::OSAKA);
    let verifiers = [0, 1].map(|size| chain.deploy(&compile(&read("V.sol"), &format!("TuttiVerifier{size}"))));
    let router = chain.deploy(&[compile(&read("V.sol"), "TuttiRouter"), verifiers.to_vec().abi_encode()].concat());

    for (fill, size) in [(1, 0), (0, 0), (6, 1)] {
        succeeds(&mut cluster.tutti(&format!("generate --seed 1 --fill {fill} --out batch")));
        let outcome = succeeds(&mut cluster.tutti("submit batch --wait"));
        std::fs::write(cluster.dir().join("receipt"), &outcome).unwrap();
        let receipt: Receipt = serde_json::from_str(&outcome).unwrap();
        assert_eq!((receipt.inputs().len(), receipt.inputs()[6].to::<u32>()), (10, fill));
        chain.call(verifiers[size], &receipt.to_call()).unwrap();

        let key = serde_json::from_str::<Value>(&outcome).unwrap()["key"].clone();
        let mut call =
            Receipt { proof: format!("{}{}", key.as_str().unwrap(), &receipt.proof[2..]), ..receipt }.to_call();
        chain.call(router, &call).unwrap();
        // Another domain.
        call.publicInputs[7] = call.publicInputs[4];
        assert_eq!(chain.call(router, &call).map_err(|reverted| reverted.data), Err(InvalidProof.abi_encode()));
    }
    // The last batch has the largest size, whose key the frozen verifier is given.
    succeeds(&mut cluster.frozen_verifier("receipt"));

    for (flaw, why) in
        [("signature:3", "operation 3 is invalid: the signature"), ("overdraft:4", "operation 4 is invalid")]
    {
        succeeds(&mut cluster.tutti(&format!("generate --seed 2 --flaw {flaw} --out flawed")));
        fails_saying(&mut cluster.tutti("submit flawed --wait"), why);
    }
    let filled = succeeds(&mut cluster.tutti(&format!(
        "bench --url {} --token-file credentials/token --keys keys --warmups 0 --batches 1 --fill-time 0.2 --fill 100",
        cluster.url()
    )));
    assert!(filled.contains("verified"), "{filled}");
}

#[test]
fn a_ceremonys_keys_pass_their_audit() {
    const TINY: &str = "--circuit rollup --payments 2 --rows-log2 14";
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("ceremony new c --curve bls12-381 --slices 8 --rows-log2 14"));
    let ada = fingerprint(&mut run("ceremony contribute c --name Ada"));
    succeeds(&mut run(&format!("setup --ceremony c {TINY}")));
    succeeds(&mut run(&format!("audit {TINY} --trust {ada}")));
    fails_saying(&mut run(&format!("audit --trust {ada}")), "names the circuit `rollup`");
    fails_saying(
        &mut run(&format!("audit {} --trust {ada}", TINY.replace("payments 2", "payments 4"))),
        "the audit failed",
    );
}

#[test]
fn flags_that_the_circuit_cannot_honour_are_refused() {
    let dir = Folder::new();
    for (flags, why) in [
        ("--curve bn254", "needs the curve bls12-381"),
        ("--chain-id 1", "drop --chain-id"),
        ("--accounts-max 1000", "--accounts-max is only for"),
        ("--rows-log2 12", "does not fit in slices of 2^12 rows"),
        ("--payments 49153", "do not fit in the 6 blobs"),
        ("--slices 4", "use more slices"),
    ] {
        fails_saying(&mut tutti(dir.path(), &format!("setup --insecure-test-keys --circuit rollup {flags}")), why);
    }
    let forecast = "size --circuit rollup --payments 49152 --sizes 12 --workers 72 --threads 8 --row-time 9";
    let forecast = succeeds(&mut tutti(dir.path(), forecast));
    assert!(forecast.contains("`rollup` on bls12-381") && !forecast.contains("bn254"), "{forecast}");
}
