//! The commands as a new user meets them.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::support::*;

#[test]
fn the_demo_proves_its_batches_and_cleans_up() {
    let dir = Folder::new();
    let output = succeeds(tutti(dir.path(), "demo").env("TMPDIR", dir.path()));
    assert_eq!(output.matches("verified").count(), 4, "{output}");
    assert!(output.contains("INSECURE") && output.contains("on bls12-381"), "{output}");
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn payments_follow_on_and_satisfy_the_frozen_verifier() {
    let cluster = Cluster::start("--slices 2 --workers 3").await;
    let receipts = [1, 2].map(|seed| {
        cluster.generate(seed);
        let receipt = succeeds(&mut cluster.tutti("submit batch --wait"));
        std::fs::write(cluster.dir().join("receipt"), &receipt).unwrap();
        serde_json::from_str::<Value>(&receipt).unwrap()
    });
    let [first, second] = receipts.each_ref().map(|receipt| receipt["public_inputs"].as_array().unwrap());
    assert_eq!(first[2..], second[..2], "a batch starts where the last one ended");
    succeeds(&mut cluster.frozen_verifier("receipt"));
    // A thousand workers must fit on a host. Threads of the blocking pool come by a race, and go when they are idle.
    let worker = procfs::process::Process::new(cluster.pid("worker-0") as i32).unwrap();
    eventually("a worker of one thread has only its lasting ones", async || {
        let threads = worker.tasks().unwrap().filter_map(|thread| thread.ok()?.stat().ok());
        let mut names = Vec::from_iter(threads.map(|thread| thread.comm));
        names.sort();
        names == ["keys", "keys", "log", "prove", "stderr", "tutti"]
    })
    .await;

    let mut forged = receipts[1].clone();
    forged["batch_id"] = 3.into();
    std::fs::write(cluster.dir().join("forged"), forged.to_string()).unwrap();
    fails_saying(&mut cluster.tutti("verify --key keys/verifying-key.hex receipt forged"), "forged: REJECTED");
}

#[tokio::test]
async fn fewer_workers_than_slices_prove_plain_gates_on_the_other_curve() {
    let cluster = Cluster::start("--circuit random-plain --curve bls12-381 --slices 8 --rows-log2 8 --workers 3").await;
    cluster.prove(1).await;
    succeeds(&mut cluster.frozen_verifier("receipt-1"));
}

#[tokio::test]
async fn a_cluster_is_found_by_folder_by_url_by_the_environment_or_by_a_file() {
    let (cluster, elsewhere) = (Cluster::start(TINY).await, Folder::new());
    let (url, token) = (cluster.url(), cluster.token());
    let status = |flags: &str| tutti(elsewhere.path(), &format!("status {flags}"));
    std::fs::write(elsewhere.path().join("tutti.toml"), format!("url = ['{url}']\n[status]\ntoken = '{token}'"))
        .unwrap();

    assert!(succeeds(status("--dir").arg(cluster.dir())).contains("INSECURE"));
    succeeds(&mut status(&format!("--url {url} --token {token}")));
    succeeds(status("").env("TUTTI_URL", url).env("TUTTI_TOKEN", token));
    succeeds(&mut status("--config tutti.toml"));
    fails_saying(status("--config tutti.toml").env("TUTTI_TOKEN", "wrong"), "401");
    fails_saying(&mut status(""), "give --dir");
}

#[tokio::test]
async fn a_wait_for_readiness_ends_at_its_timeout() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 {ALWAYS_ADMIT}")).await;
    cluster.end("worker-0", rustix::process::Signal::KILL).await;
    eventually("the leader has noticed", async || !cluster.client.status().await.unwrap().ready).await;
    let mut status = cluster.tutti("status --wait-ready --timeout 1");
    let mut status = Running(status.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    eventually("the wait has ended", async || status.0.try_wait().unwrap().is_some()).await;
    assert_eq!(status.0.wait().unwrap().code(), Some(1));
}

#[tokio::test]
async fn outcomes_are_followed_from_an_id() {
    let cluster = Cluster::start(TINY).await;
    cluster.prove(1).await;
    cluster.prove(2).await;
    let mut follower = Running(cluster.tutti("outcomes --after 1 --follow").stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(follower.0.stdout.take().unwrap()).lines();
    let mut ids = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()["batch_id"].as_u64());
    assert_eq!(ids.next(), Some(Some(2)));
    let request = reqwest::Client::new().get(format!("{}/v1/outcomes/stream", cluster.url()));
    let mut stream = request.bearer_auth(cluster.token()).header("last-event-id", 1).send().await.unwrap();
    cluster.prove(3).await;
    assert_eq!(ids.next(), Some(Some(3)));

    let mut events = String::new();
    while !events.contains("id: 3") {
        events += std::str::from_utf8(&stream.chunk().await.unwrap().unwrap()).unwrap();
    }
    assert_eq!(events.lines().filter(|line| line.starts_with("id:")).collect::<Vec<_>>(), ["id: 2", "id: 3"]);
}

#[test]
fn the_benchmark_injects_faults_and_keeps_its_raw_results() {
    let dir = Folder::new();
    let faults = "--batches 5 --fault calm,pause,freeze,kill,slow";
    let bench = format!(
        "bench --curve bn254 --circuit random --rows-log2 12 --workers 6 --threads 1 {faults} --dir . --out out"
    );
    assert!(succeeds(&mut tutti(dir.path(), &bench)).contains("All 5 proofs verified"));
    assert_eq!(std::fs::read_to_string(dir.path().join("out/batches.jsonl")).unwrap().lines().count(), 5);
    succeeds(&mut tutti(dir.path(), "verify --key out/verifying-key.hex out/receipts/6.json"));
}

#[test]
fn the_benchmark_strikes_several_workers_at_once() {
    let dir = Folder::new();
    let faults = "--batches 3 --fault uneven,uneven,kill-many";
    let bench = format!("bench --curve bn254 --circuit random --rows 2^18 --workers 21 --threads 1 {faults} --out out");
    assert!(succeeds(&mut tutti(dir.path(), &bench)).contains("All 3 proofs verified"));
    let victims = |line: &str| -> Vec<String> {
        let record: serde_json::Value = serde_json::from_str(line).unwrap();
        record["strike"]["victim"].as_str().unwrap_or_default().split_whitespace().map(String::from).collect()
    };
    let victims =
        Vec::from_iter(std::fs::read_to_string(dir.path().join("out/batches.jsonl")).unwrap().lines().map(victims));
    assert_eq!([victims[0].len(), victims[1].len()], [7, 7]);
    assert!(victims[0].iter().all(|victim| !victims[1].contains(victim)), "{victims:?}");
    // A batch may be done before its fault is due.
    assert!(matches!(victims[2].len(), 0 | 2), "{victims:?}");
}

#[test]
fn the_benchmark_plays_a_scenario_with_every_fault() {
    let dir = Folder::new();
    let scenario = r#"
        duration = 8
        workers = 3
        full = { start = 4, end = 7 }
        rollups = [
            { queues = ["default"], payments = 40, cadence = 4, deadline = 60 },
            { queues = ["a", "b"], payments = 20, cadence = 8, deadline = 60, stagger = true },
        ]
        faults = [
            { fault = "churn", at = [0, 1], for = 1 },
            { fault = "slow-worker", at = [0], every = 4, for = 1 },
            { fault = "kill-leader", at = [2], for = 1 },
            { fault = "slow-zone", at = [5], for = 1 },
            { fault = "lose-zone", at = [6], for = 2 },
        ]"#;
    std::fs::write(dir.path().join("scenario.toml"), scenario).unwrap();
    let bench = "bench --scenario scenario.toml --scale 0.1 --curve bn254 --threads 1";
    fails_saying(&mut tutti(dir.path(), &format!("{bench} --coordinators 1")), "needs --coordinators 3");

    let bounded = format!("-s KILL 900 {} {bench} --dir . --out out", env!("CARGO_BIN_EXE_tutti"));
    let output = succeeds(&mut program("timeout", dir.path(), &bounded));
    assert!(output.contains("All 4 proofs verified"), "{output}");
    assert_eq!(output.lines().filter(|line| line.trim_start().starts_with("at ")).count(), 7, "{output}");
    let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
    let summary: Value = serde_json::from_str(&read("out/summary.json")).unwrap();
    assert_eq!(["default", "a", "b"].map(|queue| summary["by_queue"][queue]["waits"]["batches"].clone()), [2, 1, 1]);
    let first: Value = serde_json::from_str(read("out/default/batches.jsonl").lines().next().unwrap()).unwrap();
    assert_eq!((&first["batch_id"], &first["upload"]), (&2.into(), &"filled to 100%".into()));
    let logs = std::fs::read_dir(dir.path().join("logs")).unwrap().map(|log| log.unwrap().file_name());
    assert_eq!(logs.filter(|name| name.to_string_lossy().starts_with("worker-")).count(), 5, "two were replaced");
}

#[tokio::test]
async fn the_benchmark_drives_a_running_cluster_past_a_full_backlog() {
    let cluster = Cluster::start(&format!("{TINY} --coordinator-flag=--backlog-max=2")).await;
    let bench =
        format!("bench --url {} --token-file credentials/token --keys keys --batches 5 --every 0", cluster.url());
    assert!(succeeds(&mut cluster.tutti(&bench)).contains("All 5 proofs verified"));
}

#[test]
fn completions_know_the_flags() {
    assert!(succeeds(&mut tutti(&repository(), "completions bash")).contains("--rows-log2"));
}

#[tokio::test]
async fn part_filled_and_empty_batches_are_proven_and_follow_on() {
    let cluster = Cluster::start("--payments 4").await;
    let mut last_end = None;
    for (flags, moves) in [("--accounts 20 --fill 3", true), ("--fill 0", false), ("--accounts 20", true)] {
        succeeds(&mut cluster.tutti(&format!("generate --seed 1 {flags} --out batch")));
        let receipt: Value = serde_json::from_str(&succeeds(&mut cluster.tutti("submit batch --wait"))).unwrap();
        let (start, end) = receipt["public_inputs"].as_array().unwrap().split_at(2);
        assert_eq!(start[0] != end[0], moves, "{flags}");
        assert!(last_end.replace(end.to_vec()).is_none_or(|last_end| last_end == start), "{flags}");
    }
    for (flags, words) in [("--accounts 21", "20 accounts"), ("--fill 5", "at most 4"), ("--flaw nonce:4", "--flaw")] {
        fails_saying(&mut cluster.tutti(&format!("generate --seed 1 {flags} --out batch")), words);
    }
}
