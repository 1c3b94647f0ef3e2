//! Keys for circom circuits that an earlier program made, by `make_circom.py`.
//!
//! ```text
//! crossed        steps whose state comes out with its two fields in the other order
//! renamed        steps whose state comes out with another name for a field
//! audited        the same, from a ceremony, with its contributor's fingerprint
//! lax, strict    steps with the same constraints, of which `strict` asserts that `a` is not 8
//! gadget         circomlib's Poseidon on BLS12-381
//! ```

use std::fs;

use rustix::process::Signal;

use super::unpack_fixture;
use crate::circom::compiler;
use crate::support::*;

/// A cluster's folder, with `lax` as its first keys, and the other sets in its key store.
fn folder() -> Folder {
    let dir = Folder::new();
    unpack_fixture("55409c0c-circom", ".", dir.path());
    unpack_fixture("0ae5b47-gadget", ".", dir.path());
    fs::rename(dir.path().join("lax"), dir.path().join("keys")).unwrap();
    for name in ["crossed", "renamed", "strict", "gadget"] {
        fs::rename(dir.path().join(name), dir.path().join("keys").join(name)).unwrap();
    }
    dir
}

#[test]
fn keys_that_cross_a_states_fields_get_no_batch_and_no_contract() {
    let dir = folder();
    let run = |args: &str| tutti(dir.path(), args);
    fs::write(dir.path().join("steps.json"), r#"{"step_in": [10, 1000], "steps": [{"fee": 1}]}"#).unwrap();
    for command in [
        "circom pack steps.json --out batch --keys keys/SET",
        "export-verifier --force --keys keys/SET",
        "export-verifier --force --key keys/SET/verifying-key.hex",
    ] {
        fails_saying(&mut run(&command.replace("SET", "crossed")), "`step_out.count` the next one's `step_in.balance`");
        succeeds(&mut run(&command.replace("SET", "renamed")));
    }
}

#[test]
fn keys_for_a_gadget_of_bn254s_on_bls12_381_get_no_contract() {
    let dir = folder();
    let run = |args: &str| tutti(dir.path(), args);
    fails_saying(&mut run("export-verifier --force --keys keys/gadget"), "circomlib's Poseidon");
    compiler::compile("poseidon", "bls12381", "--O1", dir.path());
    fs::create_dir(dir.path().join("poseidon.tutti")).unwrap();
    fs::rename(dir.path().join("keys/gadget"), dir.path().join("poseidon.tutti/keys")).unwrap();
    fs::write(dir.path().join("input.json"), "{}").unwrap();
    fails_saying(&mut run("prove poseidon.r1cs input.json"), "circomlib's Poseidon");
}

#[tokio::test]
async fn unsound_keys_enter_no_service_and_each_batch_is_run_by_its_own_wasm() {
    let cluster = Cluster::start_in(folder(), "--workers 1").await;
    let run = |args: &str| cluster.tutti(args);
    fails_saying(&mut run("queue add crossed"), "`step_out.count` the next one's");
    fails_saying(&mut run("queue add gadget"), "circomlib's Poseidon");
    fails_saying(&mut run("keys add gadget"), "circomlib's Poseidon");
    fails_saying(&mut run("keys add crossed"), "`step_out.count` the next one's");

    compiler::compile_changed("ratio", &[("input a, b;", "input a, b; assert(a != 8);")], cluster.dir());
    succeeds(&mut run("setup --keys keys/v2 --circuit ratio.r1cs --steps 2 --insecure-test-keys"));
    fs::write(cluster.dir().join("steps.json"), r#"{"step_in": [1], "steps": [{"a": 8, "b": 2, "step_out": [5]}]}"#)
        .unwrap();
    succeeds(&mut run("circom pack steps.json --keys keys --out lax"));
    succeeds(&mut run("circom pack steps.json --keys keys/v2 --out strict"));
    succeeds(&mut run("keys add v2"));
    fails_saying(&mut run("submit strict --wait"), "for another circuit");
    succeeds(&mut run("keys switch v2"));
    fails_saying(&mut run("submit strict --wait"), "an assertion failed");
    succeeds(&mut run("submit lax --wait"));
}

#[test]
fn keys_whose_fields_come_out_with_other_names_still_pass_their_audit() {
    let dir = Folder::new();
    unpack_fixture("55409c0c-ceremony", ".", dir.path());
    let trust = fs::read_to_string(dir.path().join("audited/fingerprint")).unwrap();
    let audit = |fields: &str| {
        let after = format!("After() {{ {fields} }}");
        let changes = [("After() { signal balance; signal count; }", &*after), ("out.balance", "out.left")];
        compiler::compile_changed("ledger", &changes, dir.path());
        tutti(dir.path(), &format!("audit --keys audited --circuit ledger.r1cs --steps 2 --trust {trust}"))
    };
    succeeds(&mut audit("signal left; signal count;"));
    fails_saying(&mut audit("signal count; signal left;"), "`step_out.count` would become");
}

#[tokio::test]
async fn of_two_earlier_sets_that_differ_only_in_their_wasm_neither_judges_the_others_batch() {
    let cluster = Cluster::start_in(folder(), "--workers 1").await;
    let steps = r#"{"step_in": [1], "steps": [{"a": 8, "b": 2, "step_out": [5]}]}"#;
    fs::write(cluster.dir().join("steps.json"), steps).unwrap();
    succeeds(&mut cluster.tutti("keys add strict"));
    // A batch for these keys cannot name its wasm, so the packer runs the steps, and the cluster runs none.
    fails_saying(&mut cluster.tutti("circom pack steps.json --keys keys/strict --out batch"), "an assertion failed");
    succeeds(&mut cluster.tutti("circom pack steps.json --keys keys --out batch"));
    succeeds(&mut cluster.tutti("keys switch strict"));
    succeeds(&mut cluster.tutti("submit batch --wait"));
}

#[tokio::test]
async fn a_batch_for_crossed_keys_gets_no_proof_even_if_it_was_packed_or_saved_earlier() {
    const FLAW: &str = "`step_out.count` the next one's";
    let dir = Folder::new();
    unpack_fixture("55409c0c-circom", ".", dir.path());
    fs::rename(dir.path().join("crossed"), dir.path().join("keys")).unwrap();
    fs::write(dir.path().join("steps.json"), r#"{"step_in": [10, 1000], "steps": [{"fee": 1}]}"#).unwrap();
    let mut cluster = Cluster::start_in(dir, &format!("--workers 1 {ALWAYS_ADMIT}")).await;
    succeeds(&mut cluster.tutti("circom pack steps.json --out batch --allow-unsound-keys"));
    fails_saying(&mut cluster.tutti("submit batch"), FLAW);
    let status = cluster.client.status().await.unwrap();
    assert!(status.last_accepted == 0 && status.problems.concat().contains("--allow-unsound-keys"), "{status:?}");
    assert!(!status.admitting);

    // With the flag, the coordinator does as the earlier program did.
    cluster.end("coordinator-0", Signal::TERM).await;
    cluster.restart("coordinator-0", &["--allow-unsound-keys".into()]);
    succeeds(&mut cluster.tutti("submit batch --wait"));
    cluster.end("worker-0", Signal::KILL).await;
    succeeds(&mut cluster.tutti("submit batch --rewind"));

    cluster.end("coordinator-0", Signal::TERM).await;
    cluster.restart("coordinator-0", &[]);
    cluster.restart("worker-0", &[]);
    fails_saying(&mut cluster.tutti("receipt 2"), "has failed");
    assert!(format!("{:?}", cluster.client.outcome(2).await.unwrap()).contains("--allow-unsound-keys"));
    succeeds(&mut cluster.tutti("receipt 1"));
}

#[tokio::test]
async fn earlier_keys_need_the_key_store_only_until_they_are_vetted_once() {
    let dir = folder();
    fs::write(dir.path().join("steps.json"), r#"{"step_in": [1], "steps": [{"a": 8, "b": 2}]}"#).unwrap();
    succeeds(&mut tutti(dir.path(), "circom pack steps.json --keys keys --out batch"));
    let manifest: serde_json::Value =
        serde_json::from_slice(&fs::read(dir.path().join("keys/manifest.json")).unwrap()).unwrap();
    let names = dir.path().join("keys/objects").join(manifest["assets"]["names-0"].as_str().unwrap());
    let aside = dir.path().join("names");
    fs::rename(&names, &aside).unwrap();
    fails_saying(&mut tutti(dir.path(), "up --dir . --workers 1"), "cannot read the circuit's file `names-0`");
    fs::rename(&aside, &names).unwrap();
    let mut cluster = Cluster::start_in(dir, "--workers 1").await;
    succeeds(&mut cluster.tutti("submit batch --wait"));

    cluster.end("coordinator-0", Signal::TERM).await;
    fs::remove_file(names).unwrap();
    cluster.restart("coordinator-0", &[]);
    succeeds(&mut cluster.tutti("submit batch --rewind --wait"));
}
