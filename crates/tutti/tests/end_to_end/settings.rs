//! A user whose settings name a fleet, and who runs another cluster beside it.

use std::process::{Command, Stdio};

use crate::support::*;

/// A command fails at once if it follows any of these.
const FLEET: &str = "
    url = 'http://127.0.0.1:1'
    token-file = 'missing'
    keys = 'missing'
    archive = 'missing'
    members = ['127.0.0.1:1', '127.0.0.1:2', '127.0.0.1:3']
    coordinators = ['127.0.0.1:4']
    [coordinator]
    ledger = 'no address'
    [worker]
    hang-limit = 'no number'
";

#[tokio::test]
async fn a_local_cluster_and_the_commands_that_name_it_ignore_a_fleets_settings() {
    let dir = Folder::new();
    std::fs::write(dir.path().join("fleet.toml"), FLEET).unwrap();
    let as_user = |mut command: Command| {
        command.env("TUTTI_CONFIG", dir.path().join("fleet.toml"));
        command
    };
    let run = |args: &str| as_user(tutti(dir.path(), args));

    let mut up = run(&format!("up --dir sandbox {TINY} --workers 1 --threads 1"));
    up.env("TUTTI_LEDGER", "no address").env("TUTTI_HANG_LIMIT", "no number");
    let mut up = Running(up.stderr(Stdio::null()).spawn().unwrap());
    let description = dir.path().join("sandbox/cluster.json");
    eventually("the cluster is up", async || {
        assert!(up.0.try_wait().unwrap().is_none(), "a node has followed the fleet's settings");
        description.exists()
    })
    .await;

    succeeds(&mut run("generate --dir sandbox --seed 1 --out batch"));
    succeeds(run("submit --dir sandbox batch --wait").env("TUTTI_URL", "http://127.0.0.1:2"));
    succeeds(run("receipt 1").env("TUTTI_DIR", "sandbox"));

    let description: serde_json::Value = serde_json::from_slice(&std::fs::read(description).unwrap()).unwrap();
    let url = description["urls"][0].as_str().unwrap();
    succeeds(run(&format!("receipt 1 --url {url} --token-file sandbox/credentials/token")).env("TUTTI_TOKEN", "stale"));

    // Whoever starts a node again by hand has the same settings. With none to read, it gets as far as its help.
    for node in description["processes"].as_array().unwrap() {
        let argv: Vec<String> = serde_json::from_value(node["argv"].clone()).unwrap();
        succeeds(Command::new(&argv[0]).args(&argv[1..]).arg("--help").env("TUTTI_CONFIG", "missing.toml"));
    }
}

/// Makes test keys, which differ for each number of rows.
fn set_up(dir: &Folder, rows_log2: u32, flags: &str) {
    let circuit = format!("--circuit random --slices 2 --rows-log2 {rows_log2}");
    succeeds(&mut tutti(dir.path(), &format!("setup --curve bn254 --insecure-test-keys {circuit} {flags}")));
}

#[test]
fn a_fleets_folder_does_not_guess_which_keys_are_in_service() {
    let dir = Folder::new();
    let export = |flags: &str| tutti(dir.path(), &format!("export-verifier --force {flags}"));
    for (fleet, store) in [("near", "near/keys/v2"), ("far", "mirror/v2")] {
        set_up(&dir, 8, &format!("--dir {fleet}"));
        succeeds(&mut export(&format!("--dir {fleet}")));
        set_up(&dir, 9, &format!("--dir {fleet} --keys {store}"));
        fails_saying(&mut export(&format!("--dir {fleet}")), "which is in service");
        succeeds(&mut export(&format!("--dir {fleet} --keys {fleet}/keys")));
    }
    succeeds(&mut export("--dir near --queue v2"));
    set_up(&dir, 10, "--dir near --keys near/keys/v3");
    fails_saying(&mut export("--dir near --queue v2"), "which is in service");
}

#[test]
fn a_queue_is_not_given_the_keys_at_the_top_of_the_store() {
    let dir = Folder::new();
    let export = |flags: &str| tutti(dir.path(), &format!("export-verifier --force {flags}"));
    set_up(&dir, 8, "--keys store");
    set_up(&dir, 9, "--keys store/inkwell");
    std::fs::write(dir.path().join("fleet.toml"), "keys = 'store'\nqueue = 'inkwell'").unwrap();

    fails_saying(&mut export("--keys store --queue inkwell"), "store/inkwell");
    fails_saying(export("").env("TUTTI_KEYS", "store").env("TUTTI_QUEUE", "inkwell"), "store/inkwell");
    fails_saying(&mut export("--config fleet.toml"), "store/inkwell");
    succeeds(&mut export("--config fleet.toml --keys store/inkwell"));
    succeeds(&mut export("--config fleet.toml --keys store --queue default"));
}

#[test]
fn settings_that_name_no_cluster_do_not_guess_which_keys_of_a_store_are_in_service() {
    let dir = Folder::new();
    let export = |keys: &str| {
        let mut command = tutti(dir.path(), "export-verifier --force");
        command.env("TUTTI_KEYS", keys);
        command
    };
    set_up(&dir, 8, "--keys store");
    succeeds(&mut export("store"));
    set_up(&dir, 9, "--keys store/v2");
    fails_saying(&mut export("store"), "which is in service");
    fails_saying(&mut export("http://127.0.0.1:1"), "which is in service");
    succeeds(&mut export("store/v2"));
    succeeds(export("store").args(["--keys", "store"]));
}

#[tokio::test]
async fn a_fleets_settings_mean_the_keys_that_are_in_service() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let (dir, keys) = (Folder::new(), cluster.dir().join("keys").display().to_string());
    let settings = format!("keys = '{keys}'\nurl = '{}'\ntoken = '{}'", cluster.url(), cluster.token());
    std::fs::write(dir.path().join("fleet.toml"), settings).unwrap();
    let export = |flags: &str| tutti(dir.path(), &format!("export-verifier --force --config fleet.toml {flags}"));
    let contract = |command: &mut Command| {
        succeeds(command);
        std::fs::read_to_string(dir.path().join("TuttiVerifier.sol")).unwrap()
    };
    set_up(&dir, 9, &format!("--keys {keys}/v2"));
    set_up(&dir, 10, "--keys foreign");
    let [first, second] = ["", "/v2"].map(|folder| contract(&mut export(&format!("--keys {keys}{folder}"))));
    assert!(first != second);

    succeeds(&mut cluster.tutti("keys add v2"));
    assert!(contract(&mut export("")) == first);
    assert!(contract(export("").env("TUTTI_KEYS", format!("{keys}/v2"))) == second);
    succeeds(&mut cluster.tutti("keys switch v2"));
    assert!(contract(&mut export("")) == second, "that is the contract of the keys before the switch");
    assert!(contract(&mut export(&format!("--keys {keys}"))) == first);

    succeeds(&mut cluster.tutti("queue add inkwell --keys-folder v2 --background --force"));
    succeeds(&mut cluster.tutti("keys switch first"));
    let variables = [("TUTTI_KEYS", &*keys), ("TUTTI_URL", cluster.url()), ("TUTTI_QUEUE", "inkwell")];
    assert!(contract(export("").envs(variables)) == second);
    assert!(contract(&mut export("--queue inkwell")) == second);
    fails_saying(export("").env("TUTTI_KEYS", "foreign"), "other keys");
}

#[tokio::test]
async fn the_coordinators_variable_does_not_hide_a_setting_for_queues() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let file = cluster.dir().join("fleet.toml");
    for settings in ["[queue]\nbacklog-max = 1000", "backlog-max = 3"] {
        std::fs::write(&file, settings).unwrap();
        let mut set = cluster.tutti("queue set default --force");
        succeeds(set.env("TUTTI_CONFIG", &file).env("TUTTI_BACKLOG_MAX", "2"));
        let listed = succeeds(&mut cluster.tutti("queue list --json"));
        assert!(listed.contains(r#""backlog_max": 1000"#), "{settings}: {listed}");
    }
}

#[test]
fn a_members_folder_is_not_taken_for_a_mirror() {
    let dir = Folder::new();
    let settings = "members = ['127.0.0.1:7702', '127.0.0.2:7702', '127.0.0.3:7702']\n[ledger]\ndata-dir = 'member'";
    std::fs::write(dir.path().join("fleet.toml"), settings).unwrap();
    for command in ["restore --last-id 1", "backup --out backup"] {
        let mut command = tutti(dir.path(), &format!("ledger {command}"));
        fails_saying(command.env("TUTTI_CONFIG", "fleet.toml"), "--members needs --credentials");
    }
    let mut restore = tutti(dir.path(), "ledger restore --last-id 1 --archive archive --config fleet.toml");
    assert!(!restore.output().unwrap().status.success() && !dir.path().join("member").exists());
}
