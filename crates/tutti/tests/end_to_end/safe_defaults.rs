//! What the program chooses when no flag does, and what it refuses to choose: journal/safe-defaults.md.

use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tutti_client::Error;

use crate::circom::compiler;
use crate::keys::real_keys;
use crate::support::*;

const PAYMENTS: &str = "--slices 2 --rows-log2 15";

fn manifest(store: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(store.join("manifest.json")).unwrap()).unwrap()
}

async fn up_with_only(dir: Folder, flags: &str) -> Cluster {
    Cluster::launch_with_only(env!("CARGO_BIN_EXE_tutti"), dir, flags).await
}

/// A folder with `factors.r1cs`, which is for BN254, and `a.wtns`.
fn circom_on_bn254() -> Folder {
    let dir = Folder::new();
    let r1cs = compiler::compile("factors", "bn128", "--O1", dir.path());
    compiler::witness(&r1cs, r#"{"product": 35, "factors": [5, 7]}"#, "a.wtns");
    dir
}

#[tokio::test]
async fn up_bench_and_setup_take_bls12_381() {
    let cluster = up_with_only(Folder::new(), &format!("{PAYMENTS} --workers 2")).await;
    cluster.prove(1).await;
    succeeds(&mut cluster.frozen_verifier("receipt-1"));
    succeeds(&mut cluster.tutti(&format!("bench --dir bench {TINY} --batches 1 --threads 1")));
    assert!(succeeds(&mut cluster.tutti(&format!("setup --dir real {TINY}"))).contains("doubt every pairing curve"));
    for store in ["keys", "bench/keys", "real/keys"] {
        assert_eq!(manifest(&cluster.dir().join(store))["curve"], "bls12-381", "{store}");
    }
}

#[tokio::test]
async fn a_folder_with_keys_on_bn254_resumes_with_no_flag_for_the_curve() {
    // No launch here names a curve, so launch.json has none, just as when BN254 was the default.
    let mut dir = real_keys();
    for (seed, flags) in [(1, TINY), (2, ""), (3, TINY)] {
        let cluster = up_with_only(dir, flags).await;
        assert_eq!(cluster.prove(seed).await.batch_id, seed);
        dir = cluster.stop(Signal::TERM).await;
    }
    fails_saying(&mut tutti(dir.path(), "up --dir . --curve bls12-381"), "not what the flags ask for");
}

#[test]
fn a_circom_file_does_not_choose_bn254_for_real_keys() {
    let dir = circom_on_bn254();
    let run = |args: &str| tutti(dir.path(), args);
    fails_saying(&mut run("setup --dir real --circuit factors.r1cs"), "give --curve bn254");
    assert!(!dir.path().join("real").exists());
    assert!(succeeds(&mut run("setup --dir real --circuit factors.r1cs --curve bn254")).contains("as insecure"));
    succeeds(&mut run("setup --dir test --circuit factors.r1cs --insecure-test-keys"));
}

#[test]
fn prove_gives_a_receipt_on_bn254_with_no_flag_but_a_contract_only_by_name() {
    let dir = circom_on_bn254();
    let run = |args: &str| tutti(dir.path(), args);
    let file = |name: &str| std::fs::read(dir.path().join("factors.tutti").join(name)).ok();
    let output = run("prove factors.r1cs a.wtns").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("as insecure"), "{output:?}");
    std::fs::write(dir.path().join("receipt"), output.stdout).unwrap();
    succeeds(&mut run("verify --key factors.tutti/keys/verifying-key.hex receipt"));
    assert_eq!((file("TuttiVerifier.sol"), file("calldata.hex")), (None, None));

    succeeds(&mut run("prove factors.r1cs a.wtns --curve bn254"));
    let first_call = file("calldata.hex").unwrap();
    assert!(file("TuttiVerifier.sol").is_some());
    succeeds(&mut run("prove factors.r1cs a.wtns"));
    assert_ne!(file("calldata.hex").unwrap(), first_call, "the call data is that of an earlier proof");
}

#[test]
fn real_keys_for_payments_need_a_chain_id() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), &format!("{args} {PAYMENTS}"));
    succeeds(&mut run("ceremony new c --curve bn254"));
    let ada = crate::ceremony::fingerprint(&mut tutti(dir.path(), "ceremony contribute c --name Ada"));
    for setup in ["setup", "setup --circuit payments --curve bn254", "setup --ceremony c"] {
        fails_saying(&mut run(setup), "need --chain-id");
        assert!(!dir.path().join("keys").exists());
    }
    assert!(succeeds(&mut run("setup --ceremony c --chain-id 4242")).contains("the chain id 4242."));
    fails_saying(&mut run("audit"), "as --chain-id");
    succeeds(&mut run(&format!("audit --chain-id 4242 --trust {ada}")));
    succeeds(&mut run("bench --dir . --batches 1 --warmups 0 --threads 1"));
    assert!(succeeds(&mut run("setup --dir shared --chain-id 7")).contains("any test cluster"));
}

#[tokio::test]
async fn keys_that_no_batch_of_the_rollup_fits_are_added_only_by_force() {
    let cluster = up_with_only(Folder::new(), &format!("{PAYMENTS} --chain-id 4242 --blobs --workers 1")).await;
    let setup = |name: &str, flags: &str| {
        succeeds(&mut cluster.tutti(&format!("setup --keys keys/{name} --insecure-test-keys {flags}")));
    };
    for (name, flags, words) in [
        ("chain", format!("{PAYMENTS} --blobs"), "the chain id 7 in place of the chain id 4242"),
        ("blobs", format!("{PAYMENTS} --chain-id 4242"), "no blobs in place of blobs"),
        ("curve", format!("{PAYMENTS} --chain-id 4242 --curve bn254"), "the curve bn254 in place of"),
        ("circuit", TINY.into(), "no chain id in place of"),
    ] {
        setup(name, &flags);
        fails_saying(&mut cluster.tutti(&format!("keys add {name}")), words);
    }
    assert_eq!(cluster.client.key_sets().await.unwrap().sets.len(), 1);
    for step in ["add --force blobs", "add blobs", "remove blobs"] {
        succeeds(&mut cluster.tutti(&format!("keys {step}")));
    }
    setup("larger", "--slices 4 --rows-log2 15 --chain-id 4242 --blobs");
    succeeds(&mut cluster.tutti("keys add larger"));
}

#[tokio::test]
async fn a_rollup_of_steps_changes_its_curve_or_its_chain_only_by_force() {
    let dir = Folder::new();
    for (store, name, prime, steps) in [
        ("keys", "quintic", "bls12381", 2),
        ("keys/larger", "quintic", "bls12381", 3),
        ("keys/curve", "quintic", "bn128", 2),
        ("keys/shorter", "fees", "bls12381", 2),
    ] {
        compiler::compile(name, prime, "--O1", dir.path());
        let setup = format!("setup --keys {store} --circuit {name}.r1cs --steps {steps} --insecure-test-keys");
        succeeds(&mut tutti(dir.path(), &setup));
    }
    let cluster = up_with_only(dir, "--workers 1").await;
    fails_saying(&mut cluster.tutti("keys add curve"), "the curve bn254 in place of the curve bls12-381");
    fails_saying(&mut cluster.tutti("keys add shorter"), "would begin a new chain");
    for step in
        ["keys add larger", "keys remove larger", "keys add curve --force", "keys remove curve", "queue remove default"]
    {
        succeeds(&mut cluster.tutti(step));
    }
    fails_saying(&mut cluster.tutti("queue add default --keys-folder shorter"), "would begin a new chain");
}

#[tokio::test]
async fn test_keys_follow_real_ones_only_by_force() {
    let cluster = Cluster::start_in(real_keys(), "--workers 1").await;
    let run = |args: &str| cluster.tutti(args);
    succeeds(&mut run(&format!("setup --keys keys/test --insecure-test-keys {TINY}")));
    let added = cluster.client.add_keys("test").await;
    assert!(matches!(added, Err(Error::Rejected { status: 409, .. })), "{added:?}");

    succeeds(&mut run("queue remove default"));
    fails_saying(&mut run("queue add default --keys-folder test"), "anyone can forge");
    succeeds(&mut run("queue add default"));

    succeeds(&mut run("keys add test --force"));
    fails_saying(&mut run("keys switch test"), "anyone can forge");
    assert!(!cluster.client.status().await.unwrap().insecure_keys);
    for step in ["switch test --force", "switch test", "switch first"] {
        succeeds(&mut run(&format!("keys {step}")));
    }
    fails_saying(&mut run("keys switch test"), "anyone can forge");
}

/// In a namespace of its own, the program is shown a `/proc/meminfo` with swap, and may not lock its memory.
#[test]
fn no_command_draws_secrets_that_could_reach_swap() {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        eprintln!("SKIPPED: this test needs a kernel that lets users make namespaces");
        return;
    }
    let dir = circom_on_bn254();
    let meminfo = std::fs::read_to_string("/proc/meminfo").unwrap();
    let lines = meminfo.lines().map(|line| if line.starts_with("SwapTotal:") { "SwapTotal: 1024 kB" } else { line });
    std::fs::write(dir.path().join("meminfo"), Vec::from_iter(lines).join("\n")).unwrap();
    let with_swap = |args: &str| {
        let mut command = unshare();
        command.args(["sh", "-c", r#"ulimit -l 64 && mount --bind meminfo /proc/meminfo && exec "$@""#, "sh"]);
        command.arg(env!("CARGO_BIN_EXE_tutti")).args(args.split_whitespace()).current_dir(dir.path());
        command.env("XDG_CACHE_HOME", dir.path().join("cache"));
        command
    };
    succeeds(&mut with_swap("ceremony new c --curve bls12-381 --slices 4 --rows-log2 8"));
    for args in [&format!("setup {TINY}"), "prove factors.r1cs a.wtns", "ceremony contribute c --name Ada"] {
        fails_saying(&mut with_swap(args), "--allow-swap");
        succeeds(&mut with_swap(&format!("{args} --allow-swap")));
    }
    // These draw none.
    succeeds(&mut with_swap("prove factors.r1cs a.wtns"));
    succeeds(&mut with_swap(&format!("setup --dir test --insecure-test-keys {TINY}")));
    succeeds(&mut with_swap(&format!("setup --dir public --ceremony c {TINY}")));
}

#[test]
fn a_password_in_a_url_is_refused_and_not_shown() {
    let dir = real_keys();
    let node = "--name one --data-dir one --credentials credentials";
    for url in [
        "http://ada:sesame@127.0.0.1:1/keys",
        "keys,http://sesame@127.0.0.1:1",
        "http://ada:sesame,x@127.0.0.1:1",
        "http://ada:sesame/x@127.0.0.1:1",
        "http://127.0.0.1:1/keys?token=sesame",
    ] {
        for args in [
            format!("setup {TINY} --keys {url}"),
            format!(
                "coordinator {node} --archive archive --workers 1 --api 127.0.0.1:0 --listen 127.0.0.1:0 --keys {url}"
            ),
            format!("worker {node} --coordinators 127.0.0.1:1 --keys {url}"),
            format!("generate --seed 1 --out batch --keys {url}"),
            format!("ceremony show {url}"),
        ] {
            let output = tutti(dir.path(), &args).output().unwrap();
            let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
            assert!(
                !output.status.success() && said.contains("password") && !said.contains("sesame"),
                "{args}: {said}"
            );
        }
    }
}
