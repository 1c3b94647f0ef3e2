//! An audit passes only what it has compared with something of the auditor's own.

use std::fs;
use std::path::Path;

use alloy_sol_types::SolValue;
use serde_json::{Value, json};

use crate::blobs::anvil::Anvil;
use crate::ceremony::fingerprint;
use crate::circom::compiler;
use crate::on_chain::compile;
use crate::support::*;

const STEPS: &str = "--circuit ratio.r1cs --steps 8 --rows-log2 5 --sizes 2";

/// The contract's creation code, which is also saved as `solc --bin -o DIR` would save it.
pub fn compile_into(dir: &Path, source: &str, contract: &str) -> Vec<u8> {
    let code = compile(source, contract);
    fs::write(dir.join(format!("{contract}.bin")), hex::encode(&code)).unwrap();
    code
}

/// A folder with a ceremony's keys for a circuit, and the command that audits them in full.
fn keys_for(circuit: &str) -> (Folder, String) {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    compiler::compile("ratio", "bn128", "--O1", dir.path());
    succeeds(&mut run("ceremony new c --curve bn254 --slices 16 --rows-log2 8"));
    let audit = format!("audit --trust {} {circuit}", fingerprint(&mut run("ceremony contribute c --name Ada")));
    let publishing = if circuit.contains(".r1cs") { "--publish-wasm" } else { "" };
    succeeds(&mut run(&format!("setup --ceremony c {circuit} {publishing}")));
    succeeds(&mut run(&audit));
    (dir, audit)
}

#[track_caller]
fn fails_with_manifest(dir: &Path, audit: &str, words: &str, change: impl FnOnce(&mut Value)) {
    let path = dir.join("keys/manifest.json");
    let before = fs::read(&path).unwrap();
    let mut manifest: Value = serde_json::from_slice(&before).unwrap();
    change(&mut manifest);
    manifest["digest"] = json!(serde_json::from_value::<tutti_keys::Manifest>(manifest.clone()).unwrap().digest());
    fs::write(&path, manifest.to_string()).unwrap();
    fails_saying(&mut tutti(dir, audit), words);
    fs::write(&path, before).unwrap();
}

#[test]
fn an_audit_names_the_flag_that_it_lacks() {
    let (dir, audit) = keys_for(TINY);
    let run = |args: &str| tutti(dir.path(), args);
    fails_saying(&mut run("audit"), "give --circuit");
    fails_saying(&mut run(&audit.replace(TINY, "")), "give --circuit");
    fails_saying(&mut run(&format!("audit {TINY}")), "give --trust");
    fails_saying(&mut run(&format!("{audit} --chain-id 4242")), "has no chain id");
    fails_saying(&mut run(&format!("{audit} --contract 0x00 --rpc unused")), "give --compiled");
    fails_with_manifest(dir.path(), &audit, "claims 50 contributions", |it| {
        it["ceremony"]["contributions"] = json!(50)
    });
}

#[test]
fn an_audit_compares_the_wasm_that_workers_and_packers_run() {
    for (circuit, files) in
        [(STEPS, &["common", "step.wasm", "signals"][..]), ("--circuit ratio.r1cs --slices 2", &["circuit.wasm"])]
    {
        let (dir, audit) = keys_for(circuit);
        for file in files {
            let swap = |manifest: &mut Value| manifest["assets"][file] = manifest["assets"]["slice-0"].clone();
            fails_with_manifest(dir.path(), &audit, &format!("`{file}` is not what your circuit gives"), swap);
        }
        if circuit == STEPS {
            let starve = |manifest: &mut Value| manifest["params"]["in_cluster"]["limits"]["fuel_max"] = json!(1);
            fails_with_manifest(dir.path(), &audit, "was made for", starve);
        }
    }
}

#[test]
fn an_audit_fails_a_manifest_that_leaves_a_file_out_or_has_other_slices_or_hints() {
    let (dir, audit) = keys_for(STEPS);
    for file in ["step.wasm", "common", "signals", "constraints-0", "hints-1", "names-0"] {
        let leave_out = |manifest: &mut Value| _ = manifest["assets"].as_object_mut().unwrap().remove(file).unwrap();
        fails_with_manifest(dir.path(), &audit, &format!("leaves out the file `{file}`"), leave_out);
    }
    for file in ["slice-0", "slice-1", "hints-0", "names-0"] {
        let swap = |manifest: &mut Value| manifest["assets"][file] = manifest["assets"]["common"].clone();
        fails_with_manifest(dir.path(), &audit, &format!("`{file}` is not what your circuit gives"), swap);
    }
}

#[test]
fn an_audits_errors_do_not_show_the_nodes_url() {
    let (dir, audit) = keys_for(TINY);
    let node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let flags = format!("--contract 0x00 --compiled . --rpc http://{}/v3/the-secret", node.local_addr().unwrap());
    std::thread::spawn(move || drop(node.accept()));
    let said = String::from_utf8(tutti(dir.path(), &format!("{audit} {flags}")).output().unwrap().stderr).unwrap();
    assert!(said.contains("cannot ask 0x00") && !said.contains("the-secret"), "{said}");
}

#[test]
fn an_audit_fails_a_contract_that_lacks_a_size() {
    let (dir, audit) = keys_for(STEPS);
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("export-verifier --curve bn254 --key keys/verifying-key.hex --out One.sol"));
    for file in ["One.sol", "keys/verifying-key.hex"] {
        fails_saying(&mut run(&format!("{audit} --key {file}")), "this list of 1 key is not the one");
    }
    let from_windows = succeeds(&mut run("export-verifier --curve bn254 --out -")).replace('\n', "\r\n");
    fs::write(dir.path().join("All.sol"), from_windows).unwrap();
    succeeds(&mut run(&format!("{audit} --key All.sol")));
}

#[tokio::test]
async fn an_audit_fails_a_contract_that_answers_rightly_and_is_another() {
    let ((dir, audit), node) = (keys_for(STEPS), Anvil::empty().await);
    let source = succeeds(&mut tutti(dir.path(), "export-verifier --curve bn254 --out -"));
    let [first, second, _] =
        ["TuttiVerifier0", "TuttiVerifier1", "TuttiRouter"].map(|name| compile_into(dir.path(), &source, name));
    let verifiers = vec![node.deploy(&first).await, node.deploy(&second).await];
    let changed = |from: &str, to: &str, contract: &str| {
        assert!(source.contains(from));
        compile(&source.replace(from, to), contract)
    };
    let audit_of = async |router: &[u8], verifiers: Vec<_>| {
        let router = node.deploy(&[router, &verifiers.abi_encode()].concat()).await;
        tutti(dir.path(), &format!("{audit} --contract {router} --rpc {} --compiled .", node.url))
    };
    // A comment changes only the metadata.
    let honest = changed("// Ceremony keys", "// Our keys", "TuttiRouter");
    succeeds(&mut audit_of(&honest, verifiers.clone()).await);

    // Only the constructor differs, and that is not part of the deployed code.
    let hiding = changed("list = verifiers_;", "list = verifiers_; verifierOf[0] = verifiers_[0];", "TuttiRouter");
    fails_saying(&mut audit_of(&hiding, verifiers.clone()).await, "may hold another key");
    let lax_router = changed("revert UnknownKey();", "return;", "TuttiRouter");
    fails_saying(&mut audit_of(&lax_router, verifiers.clone()).await, "is not that of ./TuttiRouter.bin");
    let lax = node.deploy(&changed("!= 1) revert", "> 1) revert", "TuttiVerifier1")).await;
    fails_saying(&mut audit_of(&honest, vec![verifiers[0], lax]).await, "is not that of ./TuttiVerifier1.bin");
}
