//! Commands never destroy a file that cannot be made again, whatever their arguments and whatever else runs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileTypeExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::rewinding::state_in;
use crate::support::*;
use crate::upload::uploads_are_open;

/// Every file under `dir`.
pub fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let (mut files, mut folders) = (BTreeMap::new(), vec![dir.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                folders.push(path);
            } else {
                files.insert(path.clone(), fs::read(path).unwrap());
            }
        }
    }
    files
}

/// A folder with the accounts, and three payments in `p0` to `p2`.
pub fn folder_with_payments(curve: &str) -> Folder {
    let (dir, fixtures) = (Folder::new(), repository().join("crates/payments/tests/fixtures").join(curve));
    fs::copy(fixtures.join("accounts.json"), dir.path().join("accounts")).unwrap();
    let payments: Vec<Value> = serde_json::from_slice(&fs::read(fixtures.join("payments.json")).unwrap()).unwrap();
    for (index, payment) in payments.iter().enumerate() {
        fs::write(dir.path().join(format!("p{index}")), format!("[{payment}]")).unwrap();
    }
    dir
}

/// The same on BN254, with a state that has had the first.
pub fn folder_with_a_state() -> Folder {
    let dir = folder_with_payments("bn254");
    succeeds(&mut tutti(dir.path(), "payments pack --state state --genesis accounts p0 --out batch"));
    dir
}

/// Starts a command, and returns once it waits for a lock.
async fn start_and_see_it_wait(command: &mut Command) -> Running {
    let mut running = Running(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let pid = running.0.id().to_string();
    eventually("the command waits for a lock", async || {
        assert!(running.0.try_wait().unwrap().is_none(), "{command:?} did not wait for its turn");
        let is_waiter = |line: &str| line.contains("->") && line.split_whitespace().any(|word| word == pid);
        fs::read_to_string("/proc/locks").unwrap().lines().any(is_waiter)
    })
    .await;
    running
}

#[test]
fn setup_keeps_the_credentials_after_their_first_token_is_retired() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    let setup = format!("setup {TINY} --curve bn254 --insecure-test-keys");
    succeeds(&mut run(&setup));
    succeeds(&mut run("credentials add-token alice --role admin"));
    succeeds(&mut run("credentials remove-token admin"));
    let credentials = dir.path().join("credentials");
    fs::remove_file(credentials.join("token")).unwrap();

    let before = contents(&credentials);
    succeeds(&mut run(&format!("{setup} --keys keys/v2")));
    assert!(contents(&credentials) == before, "the setup of new keys has changed the credentials");
    fails_saying(&mut run(&setup), "keys");
    fails_saying(&mut run("up --dir ."), "credentials/token");
    assert!(contents(&credentials) == before, "a command that failed has changed the credentials");
}

#[tokio::test]
async fn changes_to_the_credentials_take_turns_and_none_undoes_another() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), &format!("credentials {args}"));
    succeeds(&mut tutti(dir.path(), &format!("setup {TINY} --curve bn254 --insecure-test-keys")));
    succeeds(&mut run("add-token leaked --role admin"));

    let other_command = File::open(dir.path().join("credentials")).unwrap();
    other_command.lock().unwrap();
    let mut changes = Vec::new();
    for args in ["remove-token leaked", "add-token fresh --role read", "add-worker one", "rotate begin"] {
        changes.push(start_and_see_it_wait(&mut run(args)).await);
    }
    other_command.unlock().unwrap();
    changes.iter_mut().for_each(|change| assert!(change.0.wait().unwrap().success()));
    let shown = succeeds(&mut run("show"));
    assert!(shown.contains("fresh") && !shown.contains("leaked"), "{shown}");
}

#[test]
fn no_output_replaces_an_input_a_state_or_a_key() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("setup --curve bn254 --slices 2 --rows-log2 15 --insecure-test-keys"));
    succeeds(&mut run("generate --seed 1 --accounts 10 --out batch"));
    symlink("state", dir.path().join("link")).unwrap();
    fs::write(dir.path().join("marked"), "\u{feff}[]").unwrap();
    let before = contents(dir.path());
    for args in [
        "payments pack --state state --unchecked p1 --out state",
        "payments pack --state state p1 --out keys/../state",
        "payments pack --state state p1 --out link",
        "payments pack --state state p1 --out p1",
        "payments pack --state state p1 --out p2",
        "payments pack --state state p1 --out accounts",
        "payments pack --state state p1 --out state.undo/record",
        "payments pack --state state p1 --out generator.state",
        "payments pack --state new --genesis accounts p0 --out ./new",
        "payments pack --state new --genesis accounts p0 --out accounts",
        "payments pack --state new --genesis accounts p0 --out new.undo/genesis",
        "payments pack --state state p1 --out marked",
        "payments open batch batch.json",
        "generate --seed 2 --out generator.state",
        "generate --seed 2 --out state",
        "generate --seed 2 --out keys/manifest.json",
        "generate --seed 2 --out credentials/authority/nodes.key",
        "generate --seed 2 --out credentials/coordinator/tokens",
        "generate --seed 2 --out credentials/token",
        "generate --seed 2 --out credentials/ledger/cert.pem",
        "export-verifier --force --out keys/verifying-key.hex",
        "export-verifier --force --out both.sol --settlement both.sol",
        "circom pack p1 --out p1",
        "prove p0 p1 --out p1",
    ] {
        fails_saying(&mut run(args), "would destroy");
        assert!(contents(dir.path()) == before, "`{args}` has changed a file");
    }
}

#[test]
fn no_output_replaces_a_circuit_and_no_batch_replaces_json() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), args);
    for name in ["multiply.circom", "multiply.r1cs", "multiply.wtns"] {
        fs::copy(repository().join("crates/circom/tests/multiply").join(name), dir.path().join(name)).unwrap();
    }
    for (name, head) in [("other.wtns", "wtns"), ("a.wasm", "\0asm"), ("a.sym", "1,1,0,main.c"), ("a.ptau", "ptau")] {
        fs::write(dir.path().join(name), head).unwrap();
    }
    succeeds(&mut run("setup --curve bn254 --slices 2 --rows-log2 15 --insecure-test-keys"));
    succeeds(&mut run("setup --dir circom --circuit multiply.r1cs --insecure-test-keys"));
    let pack = "circom pack --dir circom multiply.wtns";
    // An earlier batch may be replaced.
    succeeds(&mut run(&format!("{pack} --out batch")));

    let before = contents(dir.path());
    let key = dir.path().join("circom/keys/objects").read_dir().unwrap().next().unwrap().unwrap().file_name();
    let key = format!("circom/keys/objects/{}", key.display());
    for command in [pack, "generate --seed 1 --accounts 10", "payments pack --state state p1"] {
        for out in ["multiply.r1cs", "multiply.circom", "other.wtns", "a.wasm", "a.sym", "a.ptau", "accounts", &key] {
            fails_saying(&mut run(&format!("{command} --out {out}")), "would destroy");
            assert!(contents(dir.path()) == before, "`{command} --out {out}` has changed a file");
        }
    }
}

#[test]
fn the_standard_output_gets_only_the_batch_by_any_of_its_names() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), args);
    symlink("/dev/stdout", dir.path().join("link")).unwrap();
    let pack = |out: &str| {
        let output = run(&format!("payments pack --state state --unchecked p1 --out {out}")).output().unwrap();
        assert!(output.status.success());
        (output.stdout, String::from_utf8(output.stderr).unwrap())
    };
    let (batch, summary) = pack("-");
    assert!(summary.contains("public_inputs"));
    for out in ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", "link"] {
        assert!(pack(out) == (batch.clone(), summary.clone()), "{out} has more than the batch");
    }
    let file = dir.path().join("redirected");
    succeeds(run("payments pack --state state --unchecked p1 --out /dev/fd/1").stdout(File::create(&file).unwrap()));
    assert!(fs::read(file).unwrap() == batch);
}

#[test]
fn a_link_to_a_redirected_standard_output_does_not_lose_the_summary() {
    let dir = folder_with_a_state();
    symlink("/dev/stdout", dir.path().join("link")).unwrap();
    let file = dir.path().join("redirected");
    for out in ["/proc/self/fd/1", "link"] {
        let mut pack = tutti(dir.path(), &format!("payments pack --state state --unchecked p1 --out {out}"));
        let output = pack.stdout(File::create(&file).unwrap()).output().unwrap();
        let summary: Value = serde_json::from_slice(&output.stderr).expect("a summary");
        assert_eq!(summary["bytes"], file.metadata().unwrap().len());
    }
}

#[test]
fn both_contracts_can_go_to_the_standard_output() {
    let dir = Folder::new();
    let run = |args: &str| succeeds(&mut tutti(dir.path(), args));
    run("setup --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys");
    run("export-verifier --force --out verifier --settlement settlement");
    let printed = run("export-verifier --force --out /dev/stdout --settlement /dev/stdout");
    for name in ["verifier", "settlement"] {
        assert!(printed.contains(fs::read_to_string(dir.path().join(name)).unwrap().trim()), "no {name}");
    }
}

#[test]
fn a_redirected_standard_output_loses_nothing_that_was_written_to_it() {
    let dir = folder_with_a_state();
    let (run, file) = (|args: &str| tutti(dir.path(), args), dir.path().join("redirected"));
    succeeds(&mut run("setup --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys"));
    let both = "export-verifier --force --out /dev/stdout --settlement /dev/stdout";
    succeeds(run(both).stdout(File::create(&file).unwrap()));
    let piped = run(both).output().unwrap().stdout;
    assert!(fs::read(&file).unwrap() == piped, "one contract has replaced the other");
    let mut shared = File::create(&file).unwrap();
    succeeds(run(both).stdout(shared.try_clone().unwrap()));
    std::io::Write::write_all(&mut shared, b"later output").unwrap();
    assert!(fs::read(&file).unwrap().starts_with(&piped), "later output has spoilt a contract");
}

/// A command with a shell's redirections.
fn redirected(dir: &Path, line: &str) -> Command {
    let mut shell = program("bash", dir, "-c");
    shell.arg(format!(r#"exec "$0" {line}"#)).arg(env!("CARGO_BIN_EXE_tutti"));
    shell
}

#[test]
fn a_redirected_stream_keeps_what_it_had_by_any_of_its_names() {
    let dir = folder_with_a_state();
    let (run, file) = (|line: &str| succeeds(&mut redirected(dir.path(), line)), dir.path().join("redirected"));
    run("setup --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys");
    symlink("/dev/fd/3", dir.path().join("link")).unwrap();
    for command in ["payments pack --state state --unchecked p1", "export-verifier --force"] {
        run(&format!("{command} --out result"));
        let result = fs::read(dir.path().join("result")).unwrap();
        fs::remove_file(dir.path().join("result")).unwrap();
        for out in ["/dev/fd/3 3>>", "/proc/self/fd/3 3>>", "link 3>>", "/proc/self/fd/1 >>"] {
            fs::write(&file, "earlier").unwrap();
            run(&format!("{command} --out {out}redirected"));
            assert!(fs::read(&file).unwrap() == [b"earlier", &result[..]].concat(), "{command} --out {out}");
        }
        run(&format!("{command} --out /dev/stderr 2>redirected"));
        assert!(fs::read(&file).unwrap().windows(result.len()).any(|part| part == result), "{command} wrote over it");
    }
    fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
    run("export-verifier --force --out /dev/stdout >redirected");
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o644, "a contract is no secret");
}

#[test]
fn a_batch_is_private_in_the_file_that_the_standard_output_goes_to() {
    let dir = folder_with_a_state();
    let (run, file) = (|line: &str| succeeds(&mut redirected(dir.path(), line)), dir.path().join("redirected"));
    for name in ["multiply.r1cs", "multiply.wtns"] {
        fs::copy(repository().join("crates/circom/tests/multiply").join(name), dir.path().join(name)).unwrap();
    }
    run("setup --dir circom --circuit multiply.r1cs --insecure-test-keys");
    run("setup --dir payments --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys");
    let mode_after = |command: &str, out: &str| {
        File::create(&file).unwrap().set_permissions(fs::Permissions::from_mode(0o644)).unwrap();
        run(&format!("{command} --out {out} >redirected"));
        file.metadata().unwrap().permissions().mode() & 0o777
    };
    for out in ["-", "/dev/stdout"] {
        for command in ["circom pack --dir circom multiply.wtns", "generate --dir payments --seed 1"] {
            assert_eq!(mode_after(command, out), 0o600, "{command} --out {out}");
        }
        assert_eq!(mode_after("export-verifier --dir payments --force", out), 0o644, "a contract is no secret");
    }
}

#[test]
fn a_result_goes_where_a_link_leads_though_nothing_is_there_yet() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run("setup --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys"));
    symlink("volume/result", dir.path().join("link")).unwrap();
    fails_saying(&mut run("export-verifier --force --out link"), "cannot write link");
    fs::create_dir(dir.path().join("volume")).unwrap();
    fails_saying(&mut run("payments pack --state volume/result --genesis accounts p0 --out link"), "would destroy");
    succeeds(&mut run("export-verifier --force --out link"));
    assert!(dir.path().join("link").is_symlink() && dir.path().join("volume/result").is_file());
}

#[test]
fn a_file_in_an_open_folder_is_no_stream() {
    let dir = folder_with_a_state();
    for out in ["result", "/dev/fd/3/new", "/dev/fd/3/batch"] {
        succeeds(&mut redirected(dir.path(), &format!("payments pack --state state --unchecked p1 --out {out} 3<.")));
    }
    let [result, new, replaced] = ["result", "new", "batch"].map(|name| fs::read(dir.path().join(name)).unwrap());
    assert!(new == result && replaced == result);
}

#[test]
fn a_redirected_stream_spoils_no_state_and_no_other_output() {
    let dir = folder_with_a_state();
    succeeds(&mut tutti(dir.path(), "setup --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys"));
    fs::write(dir.path().join("both"), "").unwrap();
    let before = contents(dir.path());
    for (line, words) in [
        ("export-verifier --force --out /dev/stdout >>state", "would destroy"),
        ("payments pack --state state p1 --out /proc/self/fd/3 3>>state", "would destroy"),
        ("payments pack --state state p1 --out - >>p1", "would destroy"),
    ] {
        fails_saying(&mut redirected(dir.path(), line), words);
        assert!(contents(dir.path()) == before, "`{line}` has changed a file");
    }
}

#[test]
fn a_batch_that_goes_to_a_device_has_its_blobs_beside_the_state() {
    let (dir, fixtures) = (Folder::new(), repository().join("crates/payments/tests/fixtures/bls12-381"));
    let run = |args: &str| succeeds(&mut tutti(dir.path(), args));
    for name in ["accounts.json", "payments.json"] {
        fs::copy(fixtures.join(name), dir.path().join(name)).unwrap();
    }
    run("setup --curve bls12-381 --blobs --slices 4 --rows-log2 15 --insecure-test-keys");
    // It stands for a terminal.
    symlink("/dev/null", dir.path().join("device")).unwrap();
    for (state, command) in [
        ("state", "payments pack --state state --genesis accounts.json payments.json"),
        ("generator.state", "generate --seed 1 --accounts 10"),
    ] {
        run(&format!("{command} --out device"));
        assert!(!dir.path().join("device.blobs").exists(), "`{command}` has written beside a device");
        assert_eq!(contents(&dir.path().join(format!("{state}.blobs"))).len(), 2, "the blobs and their openings");
    }
}

#[test]
fn a_dash_names_the_standard_output_and_never_a_file() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), args);
    for name in ["multiply.r1cs", "multiply.wtns"] {
        fs::copy(repository().join("crates/circom/tests/multiply").join(name), dir.path().join(name)).unwrap();
    }
    succeeds(&mut run("setup --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys"));
    succeeds(&mut run("setup --dir circom --circuit multiply.r1cs --insecure-test-keys"));
    assert!(succeeds(&mut run("export-verifier --force --out -")).contains("contract TuttiVerifier"));
    assert!(succeeds(&mut run("prove --dir circom multiply.r1cs multiply.wtns --out -")).contains("public_inputs"));
    let generated = run("generate --seed 1 --accounts 10 --out -").output().unwrap();
    assert!(generated.status.success() && !generated.stdout.is_empty());
    assert!(!dir.path().join("-").exists());
}

#[test]
fn a_file_named_as_the_standard_output_does_not_stop_a_packer() {
    let dir = folder_with_a_state();
    for name in ["multiply.r1cs", "multiply.wtns"] {
        fs::copy(repository().join("crates/circom/tests/multiply").join(name), dir.path().join(name)).unwrap();
    }
    succeeds(&mut tutti(dir.path(), "setup --dir circom --circuit multiply.r1cs --insecure-test-keys"));
    fs::write(dir.path().join("-"), "{}").unwrap();
    for pack in ["circom pack --dir circom multiply.wtns", "payments pack --state state p1"] {
        succeeds(tutti(dir.path(), &format!("{pack} --out -")).stdout(Stdio::null()));
    }
    assert_eq!(fs::read(dir.path().join("-")).unwrap(), b"{}");
}

#[test]
fn lines_and_lists_of_payments_can_be_mixed() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), &format!("payments {args} --state state"));
    let read = |name: &str| fs::read_to_string(dir.path().join(name)).unwrap();
    let line = |name: &str| format!("{}\n", serde_json::from_str::<Value>(&read(name)).unwrap()[0]);
    let pack = |payments: String, input: &str| {
        let path = dir.path().join("mixed");
        fs::write(&path, payments).unwrap();
        let mut pack = run(&format!("pack {input} --out batch"));
        pack.stdin(File::open(path).unwrap());
        pack
    };
    for input in ["-", "mixed"] {
        for payments in [line("p1") + &read("p2"), read("p1") + &line("p2"), read("p1") + "[] " + &read("p2") + "\n"] {
            let packed: Value = serde_json::from_str(&succeeds(&mut pack(payments, input))).unwrap();
            assert_eq!(packed["payments"], 2);
            succeeds(&mut run("rewind --back 1"));
        }
        for rest in ["[", "]", "7", "[[]]", "{}", ","] {
            fails_saying(&mut pack(read("p1") + rest, input), "gives the format");
        }
    }
}

#[test]
fn dots_name_neither_a_queue_nor_a_worker() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), args);
    succeeds(&mut run(&format!("setup {TINY} --curve bn254 --insecure-test-keys")));
    for name in [".", ".."] {
        fails_saying(&mut run(&format!("generate --queue {name} --seed 1 --out batch")), "a queue's name has");
        // No request could revoke it.
        fails_saying(&mut run(&format!("credentials add-worker {name}")), "cannot be a name");
    }
}

#[tokio::test]
async fn no_output_replaces_a_ledger_or_its_backup() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    succeeds(&mut cluster.ledger("backup --out backup"));
    cluster.end("coordinator-0", rustix::process::Signal::KILL).await;
    for copy in [cluster.dir().join("backup"), cluster.archive(), cluster.data_dir("coordinator-0")] {
        let file = copy.join("chain/label");
        let before = fs::read(&file).unwrap();
        fails_saying(cluster.tutti("generate --seed 2 --out").arg(&file), "would destroy");
        assert!(fs::read(&file).unwrap() == before);
    }
}

#[tokio::test]
async fn a_backup_is_not_put_in_the_place_of_a_stream() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    cluster.end("coordinator-0", rustix::process::Signal::KILL).await;
    // It stands for /dev/stdout, which a test must not put at risk.
    let link = cluster.dir().join("link");
    symlink("/proc/self/fd/1", &link).unwrap();
    for out in ["link", "-"] {
        let mut backup = cluster.stopped_ledger(&format!("backup --out {out}"));
        backup.stdout(File::create(cluster.dir().join("redirected")).unwrap());
        fails_saying(&mut backup, "a backup is a folder or a bucket");
    }
    assert!(link.is_symlink());
}

#[test]
fn a_link_to_a_state_stays_a_link_and_a_socket_is_not_replaced() {
    let dir = folder_with_a_state();
    let (state, link) = (dir.path().join("state"), dir.path().join("link"));
    symlink("state", &link).unwrap();
    fs::set_permissions(&state, fs::Permissions::from_mode(0o600)).unwrap();
    let before = state_in(&state);

    // It stands for /dev/null, which a test must not put at risk.
    let socket = dir.path().join("socket");
    let _listener = std::os::unix::net::UnixListener::bind(&socket).unwrap();
    fails_saying(&mut tutti(dir.path(), "payments pack --state link p1 --out socket"), "cannot write socket");
    assert!(socket.metadata().unwrap().file_type().is_socket());

    succeeds(&mut tutti(dir.path(), "payments pack --state link p1 --out batch"));
    assert!(link.is_symlink() && state_in(&state) != before);
    assert_eq!(state.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    succeeds(&mut tutti(dir.path(), "payments rewind --state state --back 1"));
    assert!(state_in(&link) == before);
}

#[tokio::test]
async fn packs_of_one_state_take_turns_and_no_rewind_comes_between() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), &format!("payments {args}"));
    let mut first = run("pack --state state - --out -");
    let mut first = Running(first.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let (mut payments, mut batch) = (first.0.stdin.take().unwrap(), first.0.stdout.take().unwrap());
    // The batch's header shows that it has read the state.
    batch.read_exact(&mut [0]).unwrap();

    fails_saying(&mut run("rewind --state state --back 1"), "another command is changing state");
    let mut second = start_and_see_it_wait(&mut run("pack --state state p2 --out batch")).await;
    payments.write_all(&fs::read(dir.path().join("p1")).unwrap()).unwrap();
    drop(payments);
    batch.read_to_end(&mut Vec::new()).unwrap();
    assert!(first.0.wait().unwrap().success() && second.0.wait().unwrap().success());
    succeeds(&mut run("rewind --state state --back 3"));
}

#[tokio::test]
async fn piped_payments_outlast_an_upload_that_is_refused_after_its_seal() {
    let flags = "--circuit payments --slices 2 --rows-log2 15 --workers 1";
    let mut cluster = Cluster::start_in(folder_with_a_state(), flags).await;
    succeeds(&mut cluster.tutti("submit batch --wait"));
    cluster.end("worker-0", rustix::process::Signal::KILL).await;
    eventually("batches are refused", async || !cluster.client.status().await.unwrap().admitting).await;
    for payments in ["p1", "p2"] {
        let mut pack = cluster.tutti("payments pack --state state - --out -");
        let path = cluster.dir().join(payments);
        let mut pack = Running(
            pack.stdin(File::open(&path).unwrap()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap(),
        );
        fs::remove_file(path).unwrap();
        fails_saying(cluster.tutti("submit - --timeout 1").stdin(pack.0.stdout.take().unwrap()), "error: ");
        assert!(pack.0.wait().unwrap().success());
    }
    // A sealed upload outlives its client for a few seconds, and would be saved if the worker came back in that time.
    uploads_are_open(&cluster, 0).await;
    // An empty batch ends where the last one did, and must not replace its payments.
    succeeds(cluster.tutti("payments pack --state state - --out empty").stdin(joined(cluster.dir(), &[])));
    let packed = state_in(&cluster.dir().join("state"));

    let rewind = cluster.tutti("payments rewind --state state").output().unwrap();
    let said = String::from_utf8(rewind.stderr).unwrap();
    let kept = Vec::from_iter(said.split_whitespace().filter(|word| word.ends_with(".json")));
    assert_eq!(kept.len(), 2, "the payments of the refused batches are lost: {said}");
    cluster.restart("worker-0", &[]);
    for payments in &kept {
        succeeds(&mut cluster.tutti(&format!("payments pack --state state {payments} --out batch")));
        succeeds(&mut cluster.tutti("submit batch --wait"));
    }
    assert!(state_in(&cluster.dir().join("state")) == packed);

    succeeds(&mut cluster.tutti("payments prune --state state --keep 1"));
    assert_eq!(Vec::from_iter(kept.iter().map(|path| cluster.dir().join(path).exists())), [false, true]);
}

#[test]
fn a_rewind_lists_no_piped_payments_that_were_since_packed_in_other_batches() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), &format!("payments {args} --state state"));
    let payment =
        |name: &str| serde_json::from_slice::<Value>(&fs::read(dir.path().join(name)).unwrap()).unwrap()[0].take();
    fs::write(dir.path().join("both"), format!("[{},{}]", payment("p1"), payment("p2"))).unwrap();
    let files_listed = |batches: u32| {
        let rewind = run(&format!("rewind --back {batches}")).output().unwrap();
        assert!(rewind.status.success());
        String::from_utf8(rewind.stderr).unwrap().matches(".json").count()
    };
    succeeds(run("pack - --out batch").stdin(File::open(dir.path().join("both")).unwrap()));
    assert_eq!(files_listed(1), 1);
    succeeds(&mut run("pack p1 --out batch"));
    succeeds(&mut run("pack p2 --out batch"));
    assert_eq!(files_listed(1), 0, "the file has a payment that was not undone");
}

/// The files of payments that a rewind names.
fn files_named_by(rewind: &mut Command) -> Vec<String> {
    let output = rewind.output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    said.split_whitespace().filter(|word| word.ends_with(".json")).map(String::from).collect()
}

/// Joins files of `folder_with_a_state` into one, and opens it.
fn joined(dir: &Path, names: &[&str]) -> File {
    let list = |name: &&str| serde_json::from_slice::<Vec<Value>>(&fs::read(dir.join(name)).unwrap()).unwrap();
    fs::write(dir.join("joined"), Value::from_iter(names.iter().flat_map(list)).to_string()).unwrap();
    File::open(dir.join("joined")).unwrap()
}

#[test]
fn a_rewind_names_the_payments_of_a_packer_that_died_at_its_seal() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), &format!("payments {args} --state state"));
    let state = dir.path().join("state");
    succeeds(&mut run("pack p1 --out batch"));
    let before = fs::read(&state).unwrap();
    succeeds(run("pack - --out batch").stdin(joined(dir.path(), &["p2"])));
    let packed = state_in(&state);
    // That is all that the packer writes after the seal.
    fs::write(&state, before).unwrap();

    let named = files_named_by(&mut run("rewind --back 0"));
    assert_eq!(named.len(), 1, "nothing leads to the only copy of its payments");
    assert_eq!(files_named_by(&mut run("rewind --back 1")), named);
    for payments in ["p1", &named[0]] {
        succeeds(&mut run(&format!("pack {payments} --out batch")));
    }
    assert!(state_in(&state) == packed);
}

#[test]
fn a_rewind_takes_the_state_forward_though_its_first_packer_wrote_none() {
    let dir = folder_with_a_state();
    let run = |args: &str| tutti(dir.path(), &format!("payments {args}"));
    let mut pack = run("pack --state new --genesis accounts - --out -");
    let mut pack = Running(pack.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let mut batch = pack.0.stdout.take().unwrap();
    // The batch's header shows that it has read the genesis. A folder in the state's place stops it after the seal.
    batch.read_exact(&mut [0]).unwrap();
    fs::create_dir(dir.path().join("new")).unwrap();
    pack.0.stdin.take().unwrap().write_all(&fs::read(dir.path().join("p0")).unwrap()).unwrap();
    batch.read_to_end(&mut Vec::new()).unwrap();
    assert!(!pack.0.wait().unwrap().success());
    fs::remove_dir(dir.path().join("new")).unwrap();

    let end: Value = serde_json::from_str(&succeeds(&mut run("rewind --state state --back 0"))).unwrap();
    let public_inputs = ["root", "payments_hash", "root", "payments_hash"].map(|name| &end[name]);
    let receipt = serde_json::json!({ "batch_id": 1, "public_inputs": public_inputs, "proof": "0x" });
    fs::write(dir.path().join("receipt"), receipt.to_string()).unwrap();
    succeeds(&mut run("rewind --state new --receipt receipt"));
    assert!(state_in(&dir.path().join("new")) == state_in(&dir.path().join("state")));
    fails_saying(&mut run("rewind --state other --receipt receipt"), "there is no state");
}

#[test]
fn a_batchs_blobs_outlast_the_next_batch_of_that_name() {
    let (dir, fixtures) = (Folder::new(), repository().join("crates/payments/tests/fixtures/bls12-381"));
    let run = |args: &str| succeeds(&mut tutti(dir.path(), args));
    for name in ["accounts.json", "payments.json"] {
        fs::copy(fixtures.join(name), dir.path().join(name)).unwrap();
    }
    run("setup --curve bls12-381 --blobs --slices 4 --rows-log2 15 --insecure-test-keys");
    let pack = "payments pack --state state";
    for (state, first, next) in [
        ("state", &*format!("{pack} --genesis accounts.json payments.json"), &*format!("{pack} -")),
        ("generator.state", "generate --seed 1 --accounts 10", "generate --seed 2"),
    ] {
        run(&format!("{first} --out batch"));
        let [blobs, openings] =
            ["batch.blobs", "batch.blobs.json"].map(|name| fs::read(dir.path().join(name)).unwrap());
        let point = serde_json::from_slice::<Value>(&openings).unwrap()["point"].take();
        succeeds(tutti(dir.path(), &format!("{next} --out batch")).stdin(joined(dir.path(), &[])));
        let kept = fs::read(dir.path().join(format!("{state}.blobs/{}.blobs", point.as_str().unwrap())));
        assert!(kept.is_ok_and(|kept| kept == blobs), "`{next}` has destroyed the blobs of the batch before");
    }
}

#[tokio::test]
async fn a_prune_deletes_an_undone_batchs_payments_only_once_none_of_them_can_be_packed() {
    let flags = "--circuit payments --slices 2 --rows-log2 15 --workers 1";
    let cluster = Cluster::start_in(folder_with_a_state(), flags).await;
    let run = |args: &str| cluster.tutti(&format!("payments {args} --state state"));
    let prove = |payments: &str| {
        succeeds(&mut run(&format!("pack {payments} --out batch")));
        succeeds(&mut cluster.tutti("submit batch --wait"));
    };
    succeeds(&mut cluster.tutti("submit batch --wait"));
    succeeds(run("pack - --out batch").stdin(joined(cluster.dir(), &["p1", "p2"])));
    let undone = cluster.dir().join(files_named_by(&mut run("rewind --back 1")).remove(0));
    let outlasts_a_prune = |keep: u32| {
        succeeds(&mut run(&format!("prune --keep {keep} --timeout {}", PATIENCE.as_secs())));
        undone.exists()
    };

    prove("p1");
    assert!(outlasts_a_prune(0), "its last payment is in no batch");
    succeeds(&mut run("pack p2 --out batch"));
    assert!(outlasts_a_prune(0), "its last payment has no proof");
    succeeds(&mut cluster.tutti("submit batch --wait"));
    assert!(outlasts_a_prune(1), "its last payment can still be undone");
    succeeds(&mut run("rewind --back 1"));
    assert!(outlasts_a_prune(1), "its last payment has been undone");
    succeeds(&mut run("rewind"));
    assert!(!outlasts_a_prune(0), "it is left for ever");
}

#[test]
fn a_piped_batch_that_gets_no_id_is_kept_in_a_file() {
    let dir = folder_with_a_state();
    let before = contents(dir.path());
    let mut submit = tutti(dir.path(), "submit - --url http://127.0.0.1:1 --token any --timeout 1");
    fails_saying(submit.stdin(File::open(dir.path().join("batch")).unwrap()), "The batch is kept in ");
    let mut new = contents(dir.path());
    new.retain(|path, _| !before.contains_key(path));
    let (path, kept) = new.pop_first().unwrap();
    assert!(kept == before[&dir.path().join("batch")] && new.is_empty());
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

/// The URL of a gateway that reads each upload to its seal, and then answers 400. It hangs up on other requests.
fn gateway_that_refuses(words: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = move |client: TcpStream| {
        let mut lines = BufReader::new(&client).lines().map_while(Result::ok);
        let is_upload = lines.next().is_some_and(|first| first.starts_with("POST"));
        if is_upload && lines.any(|line| line == "0") && lines.next().is_some() {
            let _ = write!(&client, "HTTP/1.1 400 Bad Request\r\ncontent-length: {}\r\n\r\n{words}", words.len());
        }
    };
    std::thread::spawn(move || {
        for client in listener.incoming().map_while(Result::ok) {
            std::thread::spawn(move || answer(client));
        }
    });
    url
}

#[tokio::test]
async fn a_piped_batch_that_gets_a_400_is_kept_unless_a_coordinator_calls_it_malformed() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let (dir, batch) = (Folder::new(), cluster.dir().join("junk"));
    fs::write(&batch, "junk").unwrap();
    let submit = |url: &str, seconds: u64, words: &str| {
        let args = format!("submit - --url {url} --token {} --timeout {seconds}", cluster.token());
        fails_saying(tutti(dir.path(), &args).stdin(File::open(&batch).unwrap()), words);
        Vec::from_iter(contents(dir.path()).into_values())
    };
    assert!(submit(cluster.url(), PATIENCE.as_secs(), "malformed").is_empty());
    assert_eq!(submit(&gateway_that_refuses("header too large"), 3, "no coordinator answered"), [b"junk"]);
}

#[test]
fn a_piped_batch_with_a_bad_idempotency_key_is_kept_in_a_file() {
    let dir = folder_with_a_state();
    let batch = dir.path().join("batch");
    for (number, key) in (1..).zip(["", " ", "é", &"k".repeat(256)]) {
        let mut submit =
            tutti(dir.path(), "submit - --url http://127.0.0.1:1 --token any --timeout 1 --idempotency-key");
        fails_saying(submit.arg(key).stdin(File::open(&batch).unwrap()), "so nothing was sent");
        let copies = contents(dir.path()).into_values().filter(|bytes| *bytes == fs::read(&batch).unwrap());
        assert_eq!(copies.count(), 1 + number);
    }
}

#[test]
fn made_up_payments_do_not_move_on_without_their_batch() {
    // The second program's circuits know nothing of when their batch is written.
    for path in [env!("CARGO_BIN_EXE_tutti"), env!("CARGO_BIN_EXE_tutti-poisoned")] {
        let dir = Folder::new();
        let run = |args: &str| program(path, dir.path(), args);
        let state = || fs::read(dir.path().join("generator.state")).unwrap();
        succeeds(&mut run("setup --curve bn254 --slices 2 --rows-log2 15 --insecure-test-keys"));
        succeeds(&mut run("generate --seed 1 --accounts 10 --out batch"));
        let before = state();
        for out in ["missing/batch", "/dev/full"] {
            fails_saying(&mut run(&format!("generate --seed 2 --out {out}")), "cannot write");
            assert!(state() == before, "the state has moved on, with no batch in {out}");
        }
        succeeds(&mut run("generate --seed 2 --out batch"));
        assert!(state() != before);
    }
}

#[test]
fn a_cluster_does_not_start_over_a_users_files() {
    let dir = Folder::new();
    for name in ["lock", "cluster.json"] {
        fs::write(dir.path().join(name), "{}").unwrap();
    }
    let before = contents(dir.path());
    // It starts its cluster as `up` does, and ends by itself.
    fails_saying(&mut tutti(dir.path(), &format!("bench --dir . {TINY} --batches 1")), "move that file away");
    assert!(contents(dir.path()) == before);
}

#[test]
fn a_real_verifying_key_is_not_replaced_when_its_manifest_is_missing() {
    let dir = Folder::new();
    let run = |args: &str| tutti(dir.path(), &format!("{args} {TINY} --curve bn254"));
    succeeds(&mut run("setup"));
    fs::remove_file(dir.path().join("keys/manifest.json")).unwrap();

    let before = contents(&dir.path().join("keys"));
    for args in ["setup --insecure-test-keys", "setup", "bench --dir . --batches 1", "up --dir ."] {
        fails_saying(&mut run(args), "verifying key of another setup");
        // A setup may have added files that are named by their hashes, and that no manifest names.
        let after = contents(&dir.path().join("keys"));
        assert!(before.iter().all(|(path, bytes)| after.get(path) == Some(bytes)), "`{args}` has changed a file");
        assert!(!dir.path().join("keys/manifest.json").exists(), "`{args}` has made keys");
    }
}

#[tokio::test]
async fn a_prune_keeps_recent_payments_behind_a_record_that_is_damaged_or_missing() {
    let flags = "--circuit payments --slices 2 --rows-log2 15 --workers 1";
    let cluster = Cluster::start_in(folder_with_a_state(), flags).await;
    let run = |args: &str| cluster.tutti(&format!("payments {args} --state state"));
    succeeds(&mut cluster.tutti("submit batch --wait"));
    let mut packed = String::new();
    for payments in ["p1", "p2"] {
        packed = succeeds(run("pack - --out batch").stdin(joined(cluster.dir(), &[payments])));
        succeeds(&mut cluster.tutti("submit batch --wait"));
    }
    let (log, packed) = (cluster.dir().join("state.undo"), serde_json::from_str::<Value>(&packed).unwrap());
    let kept_after_a_prune = || {
        succeeds(&mut run(&format!("prune --timeout {}", PATIENCE.as_secs())));
        fs::read_dir(&log).unwrap().flatten().filter(|file| file.path().extension() == Some("json".as_ref())).count()
    };
    assert_eq!(kept_after_a_prune(), 2);

    let last_record = log.join(&packed["public_inputs"][3].as_str().unwrap()[2..]);
    let mut bytes = fs::read(&last_record).unwrap();
    bytes[80] ^= 1; // In the checkpoint at which it ends.
    fs::write(&last_record, bytes).unwrap();
    assert_eq!(kept_after_a_prune(), 2);
    fs::remove_file(last_record).unwrap();
    assert_eq!(kept_after_a_prune(), 2);
}
