//! A circom circuit, from its source to a proof on chain.

#[path = "../../../circom/tests/compiler/mod.rs"]
mod compiler;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::on_chain::{Chain, SpecId, deploy_verifier, receipt};
use crate::support::*;

#[tokio::test]
async fn a_step_circuit_is_proven_on_bn254() {
    prove_steps("bn254", "bn128").await;
}

#[tokio::test]
async fn a_step_circuit_is_proven_on_bls12_381() {
    prove_steps("bls12-381", "bls12381").await;
}

async fn prove_steps(curve: &str, prime: &str) {
    let dir = Folder::new();
    let r1cs = compiler::compile("poseidon", prime, "--O1", dir.path());
    let info = succeeds(&mut tutti(dir.path(), "circom info poseidon.r1cs"));
    assert!(info.contains(&format!("A step on {curve} takes 166 rows")), "{info}");
    let flags = format!("--circuit poseidon.r1cs --curve {curve} --steps 9");
    fails_saying(&mut tutti(dir.path(), &format!("up --dir . {flags} --rows-log2 7")), "use --rows-log2 8 or more");
    let cluster = Cluster::start_in(dir, &format!("{flags} --rows-log2 9")).await;

    // Of three slices of three steps, one is full, one part-filled and one only padding.
    let mut inputs = json!({"step_in": [7, 0], "steps": [{"value": 1}, {"value": 2}, {"value": 3}, {"value": 4}]});
    let claimed = pack(&cluster, &inputs);
    succeeds(&mut cluster.tutti("submit batch"));
    cluster.proof(1).await;
    assert_eq!(json!(receipt(&cluster, 1).public_inputs), claimed);
    assert_eq!(claimed[4], format!("0x{:064x}", 4), "the count of steps");
    succeeds(&mut cluster.frozen_verifier("receipt-1"));
    let mut chain = Chain::new(SpecId::OSAKA);
    let verifier = deploy_verifier(&mut chain, &cluster);
    chain.call(verifier, &receipt(&cluster, 1).to_call()).unwrap();

    // The keys hold the circuit, so its files can go.
    std::fs::remove_file(r1cs).unwrap();
    let cluster = Cluster::start_in(cluster.stop(Signal::TERM).await, "").await;
    inputs["steps"][3]["step_out"] = json!([0, 4]);
    pack(&cluster, &inputs);
    fails_saying(&mut cluster.tutti("submit batch --wait"), "the last proof, that of batch 1, ended");
    fails_saying(&mut cluster.tutti("submit batch --wait --rewind"), "step 3: its step_out is not the one");

    pack(&cluster, &json!({"step_in": [claimed[2], claimed[3]], "steps": [{"value": 5}]}));
    succeeds(&mut cluster.tutti("submit batch --wait"));
}

/// Writes the file `batch`, and returns its public inputs.
fn pack(cluster: &Cluster, inputs: &Value) -> Value {
    std::fs::write(cluster.dir().join("inputs.json"), inputs.to_string()).unwrap();
    let packed = succeeds(&mut cluster.tutti("circom pack inputs.json --out batch"));
    serde_json::from_str::<Value>(&packed).unwrap()["public_inputs"].take()
}
