//! A setup ceremony from its start to a proof on the EVM, in folders and on S3, and with its processes killed.

use std::fs::{Permissions, set_permissions};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};
use tutti_api::KeyKind;

use crate::audit::compile_into;
use crate::blobs::anvil::Anvil;
use crate::keys::{S3, free_port};
use crate::on_chain::{Chain, SpecId, receipt};
use crate::support::*;

/// Contributes, and returns the fingerprint.
pub fn fingerprint(command: &mut Command) -> String {
    succeeds(command).split_whitespace().last().unwrap().to_owned()
}

async fn from_the_start_to_the_evm(curve: &str, circuit: &str, other_circuit: &str) {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    let new = format!("ceremony new c --curve {curve} --slices 4 --rows-log2 15 --total-rows-log2 16");
    succeeds(&mut run(&new));
    fails_saying(&mut run(&new), "already");
    fails_saying(&mut run(&format!("setup --ceremony c {circuit}")), "nobody has contributed");
    let ada = fingerprint(&mut run("ceremony contribute c --name Ada"));
    let ben = fingerprint(&mut run("ceremony contribute c --name Ben --out upload"));
    let impostor = fingerprint(&mut run("ceremony contribute c --name Ben --out late"));
    succeeds(&mut run("ceremony accept c upload"));
    assert!(succeeds(&mut run("ceremony accept c upload")).contains("Nothing was added"));
    fails_saying(&mut run("ceremony accept c late"), "came first");
    let listing = succeeds(&mut run("ceremony check c"));
    assert!(listing.contains(&format!("{ada}  Ada")) && listing.contains(&format!("{ben}  Ben")), "{listing}");
    assert_eq!(std::fs::read_dir(dir.path().join("cache/tutti")).unwrap().count(), 0);

    fails_saying(&mut run("setup --ceremony c --circuit random --slices 4 --rows-log2 15"), "larger than the ceremony");
    assert!(succeeds(&mut run(&format!("setup --ceremony c {circuit}"))).contains("from 2 contributions"));
    // The table serves another circuit too, and an audit needs no table.
    succeeds(&mut run(&format!("setup --ceremony c --dir other {other_circuit}")));
    std::fs::remove_dir_all(dir.path().join("c")).unwrap();
    fails_saying(&mut run(&format!("audit {circuit}")), "give --trust");
    std::fs::write(dir.path().join("settings.toml"), "[audit]\ncontract = '0xdead'").unwrap();
    fails_saying(run("audit").env("TUTTI_CONFIG", "settings.toml"), "give --rpc too");
    succeeds(&mut run(&format!("audit {circuit} --trust {ada} --trust {ben}")));
    fails_saying(&mut run(&format!("audit {circuit} --trust {impostor}")), "not in the chain");
    fails_saying(&mut run(&format!("audit {other_circuit}")), "not this circuit's");
    fails_saying(&mut run("audit --key other/keys/verifying-key.hex"), "not the one");

    let cluster = Cluster::start_in(dir, "--workers 2").await;
    assert_eq!(cluster.client.status().await.unwrap().keys, Some(KeyKind::Ceremony { contributions: 2 }));
    assert!(succeeds_once_answered(&mut cluster.tutti("status")).contains("Ceremony keys"));
    cluster.prove(1).await;
    succeeds(&mut cluster.frozen_verifier("receipt-1"));

    succeeds(&mut cluster.tutti(&format!("export-verifier --curve {curve} --key keys/verifying-key.hex --out V.sol")));
    let source = std::fs::read_to_string(cluster.dir().join("V.sol")).unwrap();
    assert!(source.starts_with("// Ceremony keys, from 2 contributions"));
    let audit = |flags: &str| cluster.tutti(&format!("audit --trust {ada} {flags}"));
    succeeds(&mut audit(&format!("{circuit} --key V.sol")));
    std::fs::write(cluster.dir().join("V.sol"), source.replace("!= 1) revert", "> 1) revert")).unwrap();
    fails_saying(&mut cluster.tutti("audit --key V.sol"), "is not what");

    let mut chain = Chain::new(SpecId::OSAKA);
    let code = compile_into(cluster.dir(), &source, "TuttiVerifier");
    let verifier = chain.deploy(&code);
    chain.call(verifier, &receipt(&cluster, 1).to_call()).unwrap();
    let node = Anvil::empty().await;
    let contract = format!("--contract {} --rpc {} --compiled .", node.deploy(&code).await, node.url);
    succeeds(&mut audit(&format!("{circuit} {contract}")));
    fails_saying(&mut audit(&format!("--dir other {other_circuit} {contract}")), "holds another key");
}

#[tokio::test]
async fn a_ceremony_on_bn254_gives_keys_that_pass_their_audit_and_prove_payments() {
    let payments = "--circuit payments --slices 2 --rows-log2 15";
    from_the_start_to_the_evm("bn254", &format!("{payments} --chain-id 7"), &format!("{payments} --chain-id 8")).await;
}

#[tokio::test]
async fn a_ceremony_on_bls12_381_gives_keys_that_pass_their_audit_and_prove() {
    from_the_start_to_the_evm("bls12-381", TINY, &TINY.replace("random", "random-plain")).await;
}

#[test]
fn an_audit_tells_apart_two_capacities_with_the_same_gates() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("ceremony new c --curve bn254 --slices 2 --rows-log2 16"));
    let ada = fingerprint(&mut run("ceremony contribute c --name Ada"));
    succeeds(&mut run("setup --ceremony c --slices 2 --rows-log2 16 --payments-per-slice 2 --payments 4 --chain-id 7"));
    succeeds(&mut run(&format!("audit --trust {ada} --chain-id 7 --payments-per-slice 2 --payments 4")));
    fails_saying(
        &mut run(&format!("audit --trust {ada} --chain-id 7 --payments-per-slice 2 --payments 3")),
        "was made for",
    );
}

/// The manifest's list of assets is the key store's word too, so an empty one must not make its circuit trusted.
#[test]
fn no_contributor_vouches_for_a_circom_key_that_lists_no_assets() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("ceremony new c --curve bn254 --slices 2 --rows-log2 8"));
    let ada = fingerprint(&mut run("ceremony contribute c --name Ada"));
    succeeds(&mut run("setup --ceremony c --circuit random --slices 2 --rows-log2 8"));
    succeeds(&mut run(&format!("audit --trust {ada} --circuit random")));

    let path = dir.path().join("keys/manifest.json");
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert_eq!(manifest["circuit"], "random");
    manifest["circuit"] = json!("circom");
    manifest["digest"] = json!(serde_json::from_value::<tutti_keys::Manifest>(manifest.clone()).unwrap().digest());
    std::fs::write(path, manifest.to_string()).unwrap();
    fails_saying(&mut run(&format!("audit --trust {ada}")), "give --circuit");
}

#[test]
fn a_contributor_uses_only_a_private_folder_and_resumes_only_when_asked() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    let set_mode = |name: &str, mode| set_permissions(dir.path().join(name), Permissions::from_mode(mode)).unwrap();
    succeeds(&mut run("ceremony new c --curve bn254 --slices 2 --rows-log2 4"));
    succeeds(&mut run("ceremony contribute c --name Ben --out taken"));
    // This leaves a finished contribution in Ada's name in the folder, as an attacker would.
    let contribute = |flags: &str| run(&format!("ceremony contribute c --name Ada --work shared/work {flags}"));
    fails_saying(&mut contribute("--out taken"), "already holds");

    fails_saying(&mut contribute(""), "give --resume");
    for name in ["shared/work", "shared"] {
        set_mode(name, 0o777);
        fails_saying(&mut contribute("--resume"), "is not private");
        set_mode(name, 0o700);
    }
    let resumed = contribute("--resume").output().unwrap();
    assert!(resumed.status.success() && String::from_utf8_lossy(&resumed.stderr).contains("No secrets are drawn"));
}

#[test]
fn a_contributor_whose_run_ends_after_her_upload_still_gets_her_fingerprint() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), &format!("ceremony {args}"));
    let contribute =
        |flags: &str| run(&format!("contribute c --name Ada --out upload --work work --allow-swap {flags}"));
    succeeds(&mut run("new c --curve bn254 --slices 2 --rows-log2 4"));
    // The run ends at its first word to her, as a kill at that moment would end it.
    let full_disk = std::fs::File::options().write(true).open("/dev/full").unwrap();
    fails_saying(contribute("").stdout(full_disk), "failed printing");
    let uploaded = succeeds(&mut run("show upload"));

    fails_saying(&mut contribute(""), "give --resume");
    assert!(uploaded.contains(&format!("{}  Ada", fingerprint(&mut contribute("--resume")))));
    assert_eq!(files_in(&dir.path().join("work"), ""), 0);
    succeeds(&mut run("accept c upload"));
}

#[test]
fn a_contributor_gets_her_fingerprint_even_if_the_ceremony_has_her_contribution_already() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), &format!("ceremony {args}"));
    succeeds(&mut run("new c --curve bn254 --slices 2 --rows-log2 4"));
    for (name, out, meanwhile) in
        [("Ada", "", "contribute c --name Ben --allow-swap"), ("Cleo", "--out upload", "accept c upload")]
    {
        let contribute = |flag: &str| run(&format!("contribute c --name {name} {out} --work work --allow-swap {flag}"));
        let full_disk = std::fs::File::options().write(true).open("/dev/full").unwrap();
        fails_saying(contribute("").stdout(full_disk), "failed printing");
        succeeds(&mut run(meanwhile));
        let listing = succeeds(&mut run("show c"));

        fails_saying(&mut contribute(""), "give --resume");
        assert!(listing.contains(&format!("{}  {name}", fingerprint(&mut contribute("--resume")))));
        assert_eq!(files_in(&dir.path().join("work"), ""), 0);
        assert!(succeeds(&mut run("check c")).starts_with(&listing));
    }
}

#[test]
fn a_contributor_whose_standard_output_is_closed_still_gets_her_fingerprint() {
    let dir = Folder::new();
    let run = |args: &str| succeeds(&mut tutti(dir.path(), &format!("ceremony {args}")));
    run("new c --curve bn254 --slices 2 --rows-log2 4");
    let script = r#"exec "$0" ceremony contribute c --name Ada --allow-swap 2>&1 >&-"#;
    let said = fingerprint(program("bash", dir.path(), "-c").args([script, env!("CARGO_BIN_EXE_tutti")]));
    assert!(run("show c").contains(&format!("{said}  Ada")), "her last word was {said}");
}

#[test]
fn setup_picks_a_shape_that_the_table_serves() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("ceremony new c --curve bn254 --slices 4 --rows-log2 12"));
    succeeds(&mut run("ceremony contribute c --name Ada"));
    // Left to itself, setup takes more slices than that for this fleet, and larger ones for no fleet.
    let circuit = "--circuit random --rows 2^14";
    assert!(!succeeds(&mut run(&format!("size --row-time 7 --curve bn254 {circuit} --workers 8"))).contains("2^12"));
    for command in ["size --row-time 7 --workers 8", "setup --dir for-8 --workers 8", "setup --dir for-any"] {
        let said = succeeds(&mut run(&format!("{command} --ceremony c {circuit}")));
        assert!(said.contains("4 slices of 2^12 rows"), "{said}");
    }
    fails_saying(&mut run("size --ceremony c --workers 8 --circuit random --rows 2^15"), "larger than the ceremony");
}

#[test]
fn keys_of_a_single_party_say_so_and_fail_the_audit() {
    let dir = Folder::new();
    assert!(succeeds(&mut tutti(dir.path(), &format!("setup --curve bn254 {TINY}"))).contains("Single-party"));
    fails_saying(&mut tutti(dir.path(), "audit"), "no ceremony");
    succeeds(&mut tutti(dir.path(), "export-verifier --curve bn254"));
    assert!(std::fs::read_to_string(dir.path().join("TuttiVerifier.sol")).unwrap().starts_with("// Single-party"));
}

#[tokio::test]
async fn a_ceremony_on_s3_is_checked_and_finalised_by_several_processes() {
    let (dir, s3) = (Folder::new(), S3::start().await);
    let run = |args: &str| s3.tutti(dir.path(), args);
    let in_parts = |args: &str| {
        std::thread::scope(|scope| {
            for mut part in [1, 2].map(|part| run(&format!("{args} --part {part}/2"))) {
                scope.spawn(move || succeeds(&mut part));
            }
        });
        let last = run(args).output().unwrap();
        let said = String::from_utf8_lossy(&last.stderr);
        assert!(last.status.success() && said.contains("100% was done before"), "{said}");
    };
    succeeds(&mut run("ceremony new s3://bucket/c --curve bn254 --slices 4 --rows-log2 12"));
    succeeds(&mut run("ceremony contribute s3://bucket/c --name Ada"));
    let ben = fingerprint(&mut run("ceremony contribute s3://bucket/c --name Ben --out s3://bucket/upload"));
    in_parts("ceremony accept s3://bucket/c s3://bucket/upload --work s3://bucket/work");
    in_parts("setup --ceremony s3://bucket/c --keys s3://bucket/keys --circuit random --slices 4 --rows-log2 12");
    succeeds(&mut run(&format!("audit --keys s3://bucket/keys --circuit random --trust {ben}")));
}

/// How many files lie under `dir`, in folders whose path holds `name`.
fn files_in(dir: &Path, name: &str) -> usize {
    let paths = std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_output = |path: &Path| path.to_str().is_some_and(|path| path.contains(name) && !path.contains('#'));
    paths.map(|path| if path.is_dir() { files_in(&path, name) } else { is_output(&path).into() }).sum()
}

#[tokio::test]
async fn a_crashed_contributor_dumps_nothing_and_each_killed_step_carries_on() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("ceremony new c --curve bn254 --slices 8 --rows-log2 16"));

    let script = r#"ulimit -c hard && exec "$0" ceremony contribute c --name Ada --threads 1 --work work"#;
    let mut crashing = Command::new("bash");
    crashing.args(["-c", script, env!("CARGO_BIN_EXE_tutti")]).current_dir(dir.path()).stderr(Stdio::null());
    let mut crashing = Running(crashing.spawn().unwrap());
    eventually("the secrets are in use", async || files_in(dir.path(), "/new/") > 0).await;
    signal(crashing.0.id(), Signal::ABORT);
    let status = crashing.0.wait().unwrap();
    assert!(status.signal().is_some() && !status.core_dumped(), "{status}");
    fails_saying(&mut run("ceremony check c"), "nobody has contributed");
    let ada = fingerprint(&mut run("ceremony contribute c --name Ada --threads 4 --work work"));

    let setup = "setup --ceremony c --circuit random --slices 8 --rows-log2 14";
    for (command, threads, outputs) in
        [("ceremony check c", "--threads", "/check-"), (setup, "--setup-threads", "/along/")]
    {
        let killed = Running(run(&format!("{command} {threads} 1")).stderr(Stdio::null()).spawn().unwrap());
        eventually("a job is done", async || files_in(dir.path(), outputs) > 0).await;
        drop(killed);
        let resumed = run(&format!("{command} {threads} 4")).output().unwrap();
        let said = String::from_utf8_lossy(&resumed.stderr);
        assert!(resumed.status.success() && said.contains("% was done before"), "{said}");
    }
    succeeds(&mut run(&format!("audit --circuit random --trust {ada}")));
}

#[test]
fn an_accept_can_be_run_again_after_the_next_contribution() {
    let dir = Folder::new();
    let run = |args: &str| succeeds(&mut tutti(dir.path(), &format!("ceremony {args}")));
    run("new c --curve bn254 --slices 2 --rows-log2 4");
    run("contribute c --name Ada --out upload --allow-swap");
    run("accept c upload");
    run("contribute c --name Ben --allow-swap");
    assert!(run("accept c upload").contains("Nothing was added"));
    assert!(run("check c").contains("Ben"));
}

#[test]
fn an_upload_that_lacks_its_last_record_gets_an_error() {
    let dir = Folder::new();
    let command = |args: &str| tutti(dir.path(), &format!("ceremony {args}"));
    let run = |args: &str| succeeds(&mut command(args));
    run("new c --curve bn254 --slices 2 --rows-log2 4");
    run("contribute c --name Ada --allow-swap");
    run("contribute c --name Ben --out upload --allow-swap");
    let records = dir.path().join("upload/chain").read_dir().unwrap();
    std::fs::remove_file(records.map(|record| record.unwrap().path()).max().unwrap()).unwrap();

    let accepted = command("accept c upload").output().unwrap();
    assert!(!run("check c").contains("Ben"));
    assert!(!accepted.status.success(), "an upload that was cut short has passed");
}

#[tokio::test]
async fn an_upload_that_was_cut_short_gets_an_error_from_a_web_server_too() {
    let (dir, port) = (Folder::new(), free_port());
    let command = |args: &str| tutti(dir.path(), &format!("ceremony {args}"));
    let run = |args: &str| succeeds(&mut command(args));
    let mut server = program("python3", dir.path(), &format!("-m http.server --bind 127.0.0.1 {port}"));
    let _server = Running(server.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    eventually("the web server listens", async || TcpStream::connect(format!("127.0.0.1:{port}")).is_ok()).await;
    let accept = format!("accept c http://127.0.0.1:{port}/upload");
    run("new c --curve bn254 --slices 2 --rows-log2 4");
    run("contribute c --name Ada --out upload --allow-swap");
    run(&accept);
    run("contribute c --name Ben --out whole --allow-swap");
    let table = dir.path().join("whole/tables").read_dir().unwrap().next().unwrap().unwrap();
    std::fs::rename(table.path(), dir.path().join("upload/tables").join(table.file_name())).unwrap();
    fails_saying(&mut command(&accept), "cut short");

    std::fs::rename(dir.path().join("whole/chain/00002"), dir.path().join("upload/chain/00002")).unwrap();
    assert!(run(&accept).contains("Ben"));
}

#[test]
fn an_upload_that_was_cut_short_in_the_folder_of_an_earlier_one_gets_an_error() {
    let dir = Folder::new();
    let command = |args: &str| tutti(dir.path(), &format!("ceremony {args}"));
    let run = |args: &str| succeeds(&mut command(args));
    run("new c --curve bn254 --slices 2 --rows-log2 4");
    run("contribute c --name Ada --out upload --allow-swap");
    run("accept c upload");
    run("contribute c --name Ben --out whole --allow-swap");
    let table = dir.path().join("whole/tables").read_dir().unwrap().next().unwrap().unwrap();
    std::fs::rename(table.path(), dir.path().join("upload/tables").join(table.file_name())).unwrap();
    fails_saying(&mut command("accept c upload"), "cut short");
}
