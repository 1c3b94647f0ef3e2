//! A circom circuit, from its source to a proof on chain.

#[path = "../../../circom/tests/compiler/mod.rs"]
pub mod compiler;

use std::io::Write;
use std::path::Path;

use revm::primitives::U256;
use rustix::process::Signal;
use serde_json::{Value, json};
use tutti_circuit::batch::without_checksum;

use crate::on_chain::{Chain, SpecId, compile, deploy_verifier, receipt, unhex};
use crate::support::*;

/// In a batch of MACI in 7 slices, where the lengths of the slices' inputs start.
const LENGTHS_OFFSET: usize = 36;

#[tokio::test]
async fn a_published_circuit_is_split_over_workers_that_fail() {
    let r1cs = compiler::published("maci-small");
    let witness = |seed: u32| r1cs.with_extension(format!("{seed}.wtns")).display().to_string();
    let flags = format!("--circuit {} --rows-log2 15 --workers 4", r1cs.display());
    let mut cluster = Cluster::start(&flags).await;
    assert!(cluster.greeting().await.contains("nobody has audited"));
    let pack = |cluster: &Cluster, seed| {
        succeeds(&mut cluster.tutti(&format!("circom pack {} --out batch", witness(seed))));
        std::fs::read(cluster.dir().join("batch")).unwrap()
    };
    let [first, second] = [1, 2].map(|seed| pack(&cluster, seed));
    let submit = async |cluster: &Cluster, batch: &[u8], name| {
        cluster.client.submit(batch.to_vec().into(), name).await.unwrap().batch_id
    };

    cluster.proof(submit(&cluster, &first, "calm").await).await;
    let public: Vec<String> =
        serde_json::from_slice(&std::fs::read(r1cs.with_extension("1.public.json")).unwrap()).unwrap();
    assert_eq!(receipt(&cluster, 1).inputs(), Vec::from_iter(public.iter().map(|text| text.parse::<U256>().unwrap())));
    succeeds(&mut cluster.frozen_verifier("receipt-1"));

    // `pack` refuses a bad witness, so these two are made by hand. The coordinator confirms each fault itself.
    let reason = cluster.failure(submit(&cluster, &with_last_slice_of(&first, &second), "swapped").await).await;
    assert!(reason.contains("must be a copy of"), "{reason}");
    let mut flipped = without_checksum(&first);
    let last_slice = flipped.len() - last_slice_bytes(&first);
    flipped[last_slice] ^= 1;
    let reason = cluster.failure(submit(&cluster, &flipped, "flipped").await).await;
    assert!(reason.contains("slice 6"), "{reason}");

    // One worker lies, one dies, and one finds its slices' files damaged.
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &["--misbehave=flip:r3".into()]);
    cluster.ready().await;
    cluster.end("worker-1", Signal::KILL).await;
    let damaged = files_under(&cluster.data_dir("worker-2"), "slice-");
    assert!(!damaged.is_empty());
    damaged.iter().for_each(|file| std::fs::write(file, "damaged").unwrap());
    cluster.proof(submit(&cluster, &second, "faulty").await).await;
}

/// With the store out of reach, a worker that lacks a slice's file must not take that for the batch's fault.
#[tokio::test]
async fn stand_ins_hold_their_slices_and_a_missing_file_fails_no_batch() {
    let dir = Folder::new();
    let r1cs = compiler::compile("quintic", "bls12381", "--O1", dir.path());
    compiler::witness(&r1cs, r#"{"step_in": [1, 2], "value": 3}"#, "witness.wtns");
    let cluster = Cluster::start_in(dir, "--circuit quintic.r1cs --rows-log2 6 --workers 4").await;
    succeeds(&mut cluster.tutti("circom pack witness.wtns --out batch"));
    let [objects, hidden] = ["keys/objects", "hidden"].map(|name| cluster.dir().join(name));
    std::fs::rename(&objects, &hidden).unwrap();
    cluster.end("worker-0", Signal::KILL).await;
    succeeds(&mut cluster.tutti("submit batch --wait"));

    files_under(&cluster.dir().join("data"), "slice-").iter().for_each(|file| std::fs::write(file, "damaged").unwrap());
    succeeds(&mut cluster.tutti("submit batch"));
    let logs_say = |words| cluster.names("worker").iter().any(|worker| cluster.log(worker).contains(words));
    eventually("a worker misses its file", async || logs_say("cannot read the circuit's file")).await;
    std::fs::rename(&hidden, &objects).unwrap();
    cluster.proof(2).await;
}

#[tokio::test]
async fn an_invalid_batch_fails_while_the_key_store_is_down() {
    let dir = Folder::new();
    let r1cs = compiler::compile("factors", "bn128", "--O1", dir.path());
    compiler::witness(&r1cs, r#"{"product": 35, "factors": [5, 7]}"#, "witness.wtns");
    let cluster = Cluster::start_in(dir, "--circuit factors.r1cs --workers 1").await;
    succeeds(&mut cluster.tutti("circom pack witness.wtns --out batch"));
    succeeds(&mut cluster.tutti("submit batch --wait"));
    let manifest = std::fs::read(cluster.dir().join("keys/manifest.json")).unwrap();
    let manifest: Value = serde_json::from_slice(&manifest).unwrap();
    let slices = manifest["shape"]["active"].as_u64().unwrap() as usize;
    let has_copy = |slice| {
        let hash = manifest["assets"][format!("slice-{slice}")].as_str().unwrap();
        let copies = cluster.data_dir("coordinator-0").join("circuit-files");
        copies.join(manifest["digest"].as_str().unwrap()).join(hash).exists()
    };
    eventually("the coordinator has the slices' files", async || (0..slices).all(has_copy)).await;
    std::fs::rename(cluster.dir().join("keys/objects"), cluster.dir().join("hidden")).unwrap();

    let mut batch = without_checksum(&std::fs::read(cluster.dir().join("batch")).unwrap());
    batch[LENGTHS_OFFSET + 4 * slices + 31] ^= 1;
    let reason = cluster.failure(cluster.client.submit(batch.into(), "bad").await.unwrap().batch_id).await;
    assert!(reason.contains("slice"), "{reason}");
}

#[tokio::test]
async fn a_running_cluster_goes_over_to_a_circom_circuit_with_its_files_fetched_ahead() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --worker-memory 256")).await;
    let r1cs = compiler::compile("quintic", "bls12381", "--O1", cluster.dir());
    compiler::witness(&r1cs, r#"{"step_in": [1, 2], "value": 3}"#, "witness.wtns");
    succeeds(&mut cluster.tutti("setup --keys keys/v2 --circuit quintic.r1cs --rows-log2 6"));
    cluster.prove(1).await;
    succeeds(&mut cluster.tutti("circom pack --keys keys/v2 witness.wtns --out batch"));
    succeeds(&mut cluster.tutti("keys add v2 --force"));
    succeeds(&mut cluster.tutti("keys switch v2"));

    // The workers go over without the store.
    let [objects, hidden] = ["keys/v2/objects", "hidden"].map(|name| cluster.dir().join(name));
    std::fs::rename(&objects, &hidden).unwrap();
    std::fs::write(cluster.dir().join("receipt"), succeeds(&mut cluster.tutti("submit batch --wait"))).unwrap();
    succeeds(&mut cluster.tutti("verify --key keys/v2/verifying-key.hex receipt"));
    std::fs::rename(&hidden, &objects).unwrap();

    // The leader checks a bad batch against the new circuit. The last byte of the first public input is changed.
    let mut batch = without_checksum(&std::fs::read(cluster.dir().join("batch")).unwrap());
    let slices = cluster.client.status().await.unwrap().circuit.unwrap().shape.active as usize;
    batch[LENGTHS_OFFSET + 4 * slices + 31] ^= 1;
    let reason = cluster.failure(cluster.client.submit(batch.into(), "bad").await.unwrap().batch_id).await;
    assert!(reason.contains("slice"), "{reason}");
}

#[test]
fn one_command_proves_and_keeps_the_keys() {
    let dir = Folder::new();
    let tutti = |args| tutti(dir.path(), args);
    let r1cs = compiler::compile("factors", "bn128", "--O1", dir.path());
    compiler::witness(&r1cs, r#"{"product": 35, "factors": [5, 7]}"#, "a.wtns");
    compiler::witness(&r1cs, r#"{"product": 36, "factors": [6, 6]}"#, "b.wtns");
    let read = |name: &str| std::fs::read_to_string(dir.path().join("factors.tutti").join(name)).unwrap();

    let output = tutti("prove factors.r1cs a.wtns --curve bn254").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("nobody has audited"), "{output:?}");
    let receipt: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(receipt["public_inputs"], json!([0, 35].map(|value| format!("0x{value:064x}"))));
    let mut chain = Chain::new(SpecId::OSAKA);
    let verifier = chain.deploy(&compile(&read("TuttiVerifier.sol"), "TuttiVerifier"));
    chain.send(verifier, &unhex(&read("calldata.hex"))).unwrap();

    // Each run masks its proof afresh.
    let again: Value = serde_json::from_str(&succeeds(&mut tutti("prove factors.r1cs a.wtns"))).unwrap();
    assert_ne!(again["proof"], receipt["proof"]);

    // The contract that was deployed takes the next proof too.
    succeeds(&mut tutti("prove factors.r1cs b.wtns --batch-id 2 --out receipt.json"));
    succeeds(&mut tutti("verify --key factors.tutti/keys/verifying-key.hex receipt.json"));
    let mut call = unhex(&read("calldata.hex"));
    chain.send(verifier, &call).unwrap();
    call[4 + 5 * 32 - 1] ^= 1;
    assert!(chain.send(verifier, &call).is_err(), "another output was accepted");

    let mut wrong = std::fs::read(dir.path().join("a.wtns")).unwrap();
    wrong[76 + 2 * 32] += 1;
    std::fs::write(dir.path().join("wrong.wtns"), wrong).unwrap();
    fails_saying(&mut tutti("prove factors.r1cs wrong.wtns"), "(main.factors[0]) * (main.factors[1]) = main.product");
    std::fs::rename(compiler::compile("poseidon", "bn128", "--O1", dir.path()), r1cs).unwrap();
    fails_saying(&mut tutti("prove factors.r1cs a.wtns"), "keys for another circuit");
}

#[test]
fn first_proofs_at_once_all_succeed_with_the_keys_that_are_kept() {
    let dir = Folder::new();
    let r1cs = compiler::compile("factors", "bn128", "--O1", dir.path());
    compiler::witness(&r1cs, r#"{"product": 35, "factors": [5, 7]}"#, "a.wtns");
    let run = |args: String| succeeds(&mut tutti(dir.path(), &args));
    std::thread::scope(|scope| {
        for receipt in 0..3 {
            scope.spawn(move || run(format!("prove factors.r1cs a.wtns --rows-log2 12 --out receipt-{receipt}")));
        }
    });
    for receipt in 0..3 {
        run(format!("verify --key factors.tutti/keys/verifying-key.hex receipt-{receipt}"));
    }
}

#[test]
fn gadgets_for_another_field_get_no_keys_and_no_proof() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    let r1cs = compiler::compile("poseidon", "bls12381", "--O1", dir.path());
    compiler::witness(&r1cs, r#"{"step_in": [1, 2], "value": 3}"#, "witness.wtns");
    for args in [
        "circom info poseidon.r1cs",
        "prove poseidon.r1cs witness.wtns --dir a",
        "setup --dir b --circuit poseidon.r1cs",
        "setup --dir c --circuit poseidon.r1cs --steps 2 --insecure-test-keys",
        "up --dir d --circuit poseidon.r1cs --detach",
    ] {
        fails_saying(&mut run(args), "compile it again with `--prime bn128`");
    }
    assert!(files_under(dir.path(), "manifest.json").is_empty());
    compiler::compile("poseidon", "bn128", "--O1", dir.path());
    succeeds(&mut run("circom info poseidon.r1cs"));
}

#[test]
fn info_says_if_no_receipt_can_hold_the_public_inputs() {
    let dir = Folder::new();
    let changes = [("signal input product;", "signal input product, many[3000];"), ("[product]", "[product, many]")];
    compiler::compile_changed("factors", &changes, dir.path());
    fails_saying(&mut tutti(dir.path(), "circom info factors.r1cs"), "a receipt holds at most 3000");
}

/// Keys for one circuit's gates, in a store that names another circuit as their source.
#[test]
fn an_audit_does_not_take_the_stores_word_for_a_circuits_source() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("ceremony new c --curve bn254 --slices 4 --rows-log2 8"));
    let ada = succeeds(&mut run("ceremony contribute c --name Ada")).split_whitespace().last().unwrap().to_owned();
    let [honest, other] = ["factors", "poseidon"].map(|name| {
        let r1cs = compiler::compile(name, "bn128", "--O1", dir.path());
        succeeds(&mut run(&format!("setup --ceremony c --dir {name} --circuit {name}.r1cs --slices 2")));
        tutti_circom::Files::find(&r1cs).digest(false).unwrap()
    });
    let path = dir.path().join("poseidon/keys/manifest.json");
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert_eq!(manifest["params"]["source"], other);
    manifest["params"]["source"] = json!(honest);
    manifest["digest"] = json!(serde_json::from_value::<tutti_keys::Manifest>(manifest.clone()).unwrap().digest());
    std::fs::write(path, manifest.to_string()).unwrap();

    let audit = |flags: &str| run(&format!("audit --trust {ada} {flags}"));
    succeeds(&mut audit("--dir factors --circuit factors.r1cs"));
    fails_saying(&mut audit("--dir poseidon --circuit factors.r1cs"), "audit failed");
    fails_saying(&mut audit("--dir poseidon"), "give --circuit");
    fails_saying(&mut run("audit --dir poseidon"), "give --circuit");
}

#[test]
fn up_does_not_resume_with_another_wasm_than_it_is_given() {
    let dir = Folder::new();
    compiler::compile_changed("ratio", &[], dir.path());
    succeeds(&mut tutti(dir.path(), "setup --circuit ratio.r1cs --insecure-test-keys --publish-wasm"));
    compiler::compile_changed("ratio", &[(": 7 ", ": 9 ")], dir.path());
    let up = tutti(dir.path(), "up --dir . --circuit ratio.r1cs --workers 1 --detach").output().unwrap();
    tutti(dir.path(), "down --dir .").output().unwrap();
    assert!(!up.status.success() && String::from_utf8_lossy(&up.stderr).contains("holds another wasm"), "{up:?}");
}

#[test]
fn an_audit_reads_exactly_the_file_that_it_is_given() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("ceremony new c --curve bn254 --slices 4 --rows-log2 8"));
    let ada = crate::ceremony::fingerprint(&mut run("ceremony contribute c --name Ada"));
    let [_, other] = ["factors", "poseidon"].map(|name| compiler::compile(name, "bn128", "--O1", dir.path()));
    succeeds(&mut run("setup --ceremony c --circuit poseidon.r1cs --slices 2"));
    std::fs::copy(&other, dir.path().join("factors.r1cs.r1cs")).unwrap();
    fails_saying(&mut run(&format!("audit --circuit factors.r1cs --trust {ada}")), "audit failed");
    fails_saying(&mut run("audit --circuit ./poseidon"), "is no file");

    let sum = succeeds(std::process::Command::new("sha256sum").arg(other.canonicalize().unwrap()));
    let said = succeeds(&mut run(&format!("audit --circuit poseidon.r1cs --trust {ada}")));
    assert!(said.contains(&sum), "{said}");
}

#[test]
fn an_audit_passes_only_for_the_bytes_whose_hash_it_has_printed() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("ceremony new c --curve bn254 --slices 4 --rows-log2 8"));
    let ada = crate::ceremony::fingerprint(&mut run("ceremony contribute c --name Ada"));
    let files = tutti_circom::Files::find(&compiler::compile("fees", "bn128", "--O1", dir.path()));
    succeeds(&mut run("setup --ceremony c --circuit fees.r1cs --steps 2 --slices 2"));
    let audit = || run(&format!("audit --circuit fees.r1cs --steps 2 --trust {ada}"));
    succeeds(&mut audit());

    let [r1cs, wasm] = [&files.r1cs, &files.wasm].map(|path| std::fs::read(path).unwrap());
    std::fs::rename(compiler::compile("factors", "bn128", "--O1", dir.path()), &files.r1cs).unwrap();
    std::fs::remove_file(&files.wasm).unwrap();
    succeeds(std::process::Command::new("mkfifo").arg(&files.wasm));
    // The audit hashes the other circuit, and then waits at the wasm until the pipe is closed.
    std::thread::spawn(move || {
        let mut pipe = std::fs::File::create(&files.wasm).unwrap();
        for (path, bytes) in [(&files.r1cs, &r1cs), (&files.wasm, &wasm)] {
            std::fs::remove_file(path).unwrap();
            std::fs::write(path, bytes).unwrap();
        }
        pipe.write_all(&wasm).unwrap();
    });
    fails_saying(&mut audit(), "have changed");
}

#[tokio::test]
async fn a_step_circuit_is_proven_on_bn254() {
    prove_steps("poseidon", "bn254", "bn128", 9).await;
}

/// Here a step spans slices.
#[tokio::test]
async fn a_step_circuit_is_proven_on_bls12_381() {
    prove_steps("quintic", "bls12-381", "bls12381", 7).await;
}

async fn prove_steps(name: &str, curve: &str, prime: &str, rows_log2: u32) {
    let dir = Folder::new();
    let r1cs = compiler::compile(name, prime, "--O1", dir.path());
    let info = succeeds(&mut tutti(dir.path(), &format!("circom info {name}.r1cs --steps 9")));
    assert!(info.contains(&format!("A step on {curve} takes 165 rows")), "{info}");
    let flags = format!("--circuit {name}.r1cs --steps 9 --rows-log2 {rows_log2} --workers 3");
    let cluster = Cluster::start_in(dir, &flags).await;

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

    // The same flags resume, and others are refused. The keys hold the circuit, so its files can go.
    let dir = Cluster::start_in(cluster.stop(Signal::TERM).await, &flags).await.stop(Signal::TERM).await;
    fails_saying(&mut tutti(dir.path(), "up --dir . --steps 10"), "not what the flags ask for");
    std::fs::remove_file(r1cs).unwrap();
    std::fs::remove_dir_all(dir.path().join(format!("{name}_js"))).unwrap();
    let cluster = Cluster::start_in(dir, "--coordinator-flag=--batch-max=0").await;
    fails_saying(&mut cluster.tutti("submit batch"), "raise the coordinators' --batch-max");
    let cluster = Cluster::start_in(cluster.stop(Signal::TERM).await, "").await;
    fails_saying(&mut cluster.tutti("submit batch --wait --id 2"), "the last proof, that of batch 1, ended");
    inputs["steps"][3]["step_out"] = json!([0, 4]);
    std::fs::write(cluster.dir().join("inputs.json"), inputs.to_string()).unwrap();
    fails_saying(&mut cluster.tutti("circom pack inputs.json --out batch"), "step 3: its step_out is not the one");

    pack(&cluster, &json!({"step_in": [claimed[2], claimed[3]], "steps": [{"value": 5}]}));
    succeeds(&mut cluster.tutti("submit batch --wait"));
}

#[tokio::test]
async fn steps_have_values_that_belong_to_one_batch() {
    let dir = Folder::new();
    compiler::compile("fees", "bn128", "--O1", dir.path());
    let cluster = Cluster::start_in(dir, "--circuit fees.r1cs --steps 2 --rows-log2 4 --workers 2").await;
    let words = |values: [u32; 7]| json!(values.map(|value| format!("{value:#066x}")));

    let piped = r#"{"step_in": [50], "batch_constants": [3, 10]} {"amount": 1} {"amount": 2}"#;
    std::fs::write(cluster.dir().join("piped"), piped).unwrap();
    let mut piping = cluster.tutti("circom pack - --out batch");
    succeeds(piping.stdin(std::fs::File::open(cluster.dir().join("piped")).unwrap()));
    succeeds(&mut cluster.tutti("submit batch"));
    cluster.proof(1).await;
    assert_eq!(json!(receipt(&cluster, 1).public_inputs), words([50, 53, 2, 3, 10, 9, 12]));

    // Only the state carries over.
    pack(&cluster, &json!({"step_in": [53], "batch_constants": [5, 7], "steps": [{"amount": 4}]}));
    succeeds(&mut cluster.tutti("submit batch"));
    cluster.proof(2).await;
    assert_eq!(json!(receipt(&cluster, 2).public_inputs), words([53, 57, 1, 5, 7, 20, 4]));
}

#[tokio::test]
async fn workers_run_steps_that_give_their_states_and_a_bad_one_is_named() {
    let dir = Folder::new();
    compiler::compile("ratio", "bn128", "--O1", dir.path());
    let cluster = Cluster::start_in(dir, "--circuit ratio.r1cs --steps 8 --sizes 2 --rows-log2 4 --workers 2").await;
    let inputs = |first: u32, steps: &[(u32, u32, u32)]| {
        let steps = Vec::from_iter(steps.iter().map(|(a, b, end)| json!({"a": a, "b": b, "step_out": [end]})));
        json!({"step_in": [first], "steps": steps})
    };
    // A wrong state, a broken constraint, and a trap in the wasm.
    for (id, (bad, words)) in (1..).zip([((4, 2, 9), "its step_out"), ((2, 0, 4), "an assertion"), ((1, 0, 4), "zero")])
    {
        pack(&cluster, &inputs(0, &[(6, 2, 3), (0, 5, 4), bad]));
        fails_saying(&mut cluster.tutti("circom pack inputs.json --run-steps --out checked"), words);
        succeeds(&mut cluster.tutti("submit batch"));
        let reason = cluster.failure(id).await;
        assert!(reason.contains("step 2: ") && reason.contains(words), "{reason}");
    }

    // The last step needs the wasm, which a worker that starts again finds on its own disk.
    let claimed = pack(&cluster, &inputs(0, &[(6, 2, 3), (0, 5, 4), (0, 0, 12)]));
    let manifest = std::fs::read(cluster.dir().join("keys/manifest.json")).unwrap();
    let common = serde_json::from_slice::<Value>(&manifest).unwrap()["assets"]["common"].take();
    std::fs::remove_file(cluster.dir().join("keys/objects").join(common.as_str().unwrap())).unwrap();
    let mut cluster = cluster;
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
        cluster.restart(&worker, &[]);
    }
    cluster.ready().await;
    succeeds(&mut cluster.tutti("submit batch"));
    cluster.proof(4).await;
    assert_eq!(json!(receipt(&cluster, 4).public_inputs), claimed);
}

#[tokio::test]
async fn a_step_that_breaks_only_an_assert_fails_unless_its_batch_skips_those() {
    let dir = Folder::new();
    compiler::compile_changed("ratio", &[("signal input a, b;", "signal input a, b; assert(a != 8);")], dir.path());
    let cluster = Cluster::start_in(dir, "--circuit ratio.r1cs --steps 2 --rows-log2 5 --workers 1").await;
    pack(&cluster, &json!({"step_in": [0], "steps": [{"a": 8, "b": 2, "step_out": [4]}]}));
    succeeds(&mut cluster.tutti("submit batch"));
    let reason = cluster.failure(1).await;
    assert!(reason.contains("step 0: an assertion failed"), "{reason}");

    succeeds(&mut cluster.tutti("circom pack inputs.json --skip-asserts --out solved"));
    succeeds(&mut cluster.tutti("submit solved"));
    cluster.proof(2).await;
}

#[tokio::test]
async fn a_batch_for_keys_that_were_made_again_in_place_is_told_the_cause_and_the_cure() {
    let (dir, circuit) = (Folder::new(), "--circuit ratio.r1cs --steps 4 --rows-log2 4");
    compiler::compile("ratio", "bn128", "--O1", dir.path());
    succeeds(&mut tutti(dir.path(), &format!("setup --dir . {circuit} --insecure-test-keys")));
    // An earlier release's keys have the same verifying key, but do not let the cluster run the steps.
    let path = dir.path().join("keys/manifest.json");
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    manifest["params"].as_object_mut().unwrap().remove("in_cluster").unwrap();
    manifest["digest"] = json!(serde_json::from_value::<tutti_keys::Manifest>(manifest.clone()).unwrap().digest());
    std::fs::write(path, manifest.to_string()).unwrap();
    let inputs = json!({"step_in": [0], "steps": [{"a": 6, "b": 2, "step_out": [3]}]});
    let cluster = Cluster::start_in(dir, "--workers 1").await;
    pack(&cluster, &inputs);
    succeeds(&mut cluster.tutti("submit batch"));
    cluster.proof(1).await;
    let dir = cluster.stop(Signal::TERM).await;

    std::fs::remove_dir_all(dir.path().join("keys")).unwrap();
    let cluster = Cluster::start_in(dir, circuit).await;
    pack(&cluster, &inputs);
    // A key store that is slow to answer leaves the refusal its usual words.
    eventually("the refusal names the cause and the cure", async || {
        let batch = std::fs::read(cluster.dir().join("batch")).unwrap();
        let said = cluster.client.submit(batch.into(), "refused").await.unwrap_err().to_string();
        said.contains("were replaced in the key store") && said.contains("`tutti keys add NAME`")
    })
    .await;

    succeeds(&mut program("cp", cluster.dir(), "-r keys new"));
    std::fs::rename(cluster.dir().join("new"), cluster.dir().join("keys/new")).unwrap();
    for command in ["keys add new", "keys switch new", "submit batch --rewind"] {
        succeeds(&mut cluster.tutti(command));
    }
    cluster.proof(2).await;
}

#[test]
fn a_plain_circuits_input_needs_no_snarkjs() {
    let dir = Folder::new();
    let run = |args| tutti(dir.path(), args);
    let write = |input: &str| std::fs::write(dir.path().join("input.json"), input).unwrap();
    let wasm = tutti_circom::Files::find(&compiler::compile("factors", "bn128", "--O1", dir.path())).wasm;
    for (input, words) in [
        (r#"{"product": 36, "factors": [5, 7]}"#, "the input has no witness: an assertion failed"),
        (r#"{"product": 35}"#, "takes 3 input values, not 1"),
        (r#"{"product": 35, "factors": [5]}"#, "`factors` takes 2 values, not 1"),
        (r#"{"product": 35, "factor": [5, 7]}"#, "no input named `factor`"),
        ("[35]", "the input is not {"),
    ] {
        write(input);
        fails_saying(&mut run("prove factors.r1cs input.json"), words);
    }
    write(r#"{"product": 35, "factors": [5, "0x7"]}"#);
    let receipt: Value = serde_json::from_str(&succeeds(&mut run("prove factors.r1cs input.json"))).unwrap();
    assert_eq!(receipt["public_inputs"], json!([0, 35].map(|value| format!("0x{value:064x}"))));
    fails_saying(&mut run("prove factors.r1cs input.json --step-fuel 100"), "more than 100 wasm instructions");

    // The keys have the wasm only if setup was told to publish it.
    succeeds(&mut run("setup --dir bare --circuit factors.r1cs --insecure-test-keys"));
    succeeds(&mut run("setup --dir public --circuit factors.r1cs --insecure-test-keys --publish-wasm"));
    std::fs::rename(wasm, dir.path().join("moved.wasm")).unwrap();
    fails_saying(&mut run("setup --dir late --circuit factors.r1cs --publish-wasm"), "compiled with --wasm");
    succeeds(&mut run("circom pack --dir public input.json --out batch"));
    fails_saying(&mut run("circom pack --dir factors.tutti input.json --out batch"), "give --wasm");
    fails_saying(&mut run("prove factors.r1cs input.json"), "factors_js/factors.wasm; compile with --wasm");
    fails_saying(&mut run("circom pack --dir bare input.json --out batch"), "give --wasm");
    succeeds(&mut run("circom pack --dir bare input.json --wasm moved.wasm --out batch"));
}

#[test]
fn a_billion_rows_of_steps_are_sized_without_cutting_them() {
    let dir = Folder::new();
    compiler::compile("smt", "bn128", "--O1", dir.path());
    let said = succeeds(&mut tutti(dir.path(), "size --circuit smt.r1cs --steps 170000 --workers 512 --row-time 5"));
    assert!(said.contains("--slices 4096 --rows-log2 18") && said.contains("  witness  "), "{said}");
}

/// Writes the file `batch`, and returns its public inputs.
fn pack(cluster: &Cluster, inputs: &Value) -> Value {
    std::fs::write(cluster.dir().join("inputs.json"), inputs.to_string()).unwrap();
    let packed = succeeds(&mut cluster.tutti("circom pack inputs.json --out batch"));
    serde_json::from_str::<Value>(&packed).unwrap()["public_inputs"].take()
}

fn last_slice_bytes(batch: &[u8]) -> usize {
    u32::from_be_bytes(*batch[LENGTHS_OFFSET + 4 * 6..].first_chunk().unwrap()) as usize
}

fn with_last_slice_of(batch: &[u8], other: &[u8]) -> Vec<u8> {
    let (bytes, [batch, other]) = (last_slice_bytes(other), &[batch, other].map(without_checksum));
    let mut mixed = [&batch[..batch.len() - last_slice_bytes(batch)], &other[other.len() - bytes..]].concat();
    mixed[LENGTHS_OFFSET + 4 * 6..][..4].copy_from_slice(&(bytes as u32).to_be_bytes());
    mixed
}

/// The files at any depth whose names start with `prefix`.
pub fn files_under(dir: &Path, prefix: &str) -> Vec<std::path::PathBuf> {
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    let matches = |entry: std::fs::DirEntry| match entry.file_name().to_string_lossy().starts_with(prefix) {
        true => vec![entry.path()],
        false => files_under(&entry.path(), prefix),
    };
    entries.flat_map(matches).collect()
}
