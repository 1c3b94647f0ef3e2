//! Coordinators that were started without `--ledger`, so that each keeps a ledger of its own.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::support::*;

const FIRST: &str = "coordinator-0";
const WORKERS: [&str; 2] = ["worker-0", "worker-1"];

/// A second coordinator beside a cluster's only one.
struct Second {
    _process: Running,
    api: String,
    listen: String,
}

impl Second {
    fn start(cluster: &Cluster) -> Second {
        // No other test uses this address, so the ports of the first coordinator are free on it.
        let [api, listen] =
            ["--api", "--listen"].map(|flag| cluster.flag(FIRST, flag).replace("127.0.0.1", "127.0.19.1"));
        let flags =
            "--name second --workers 2 --workers-needed 0 --keys keys --credentials credentials --data-dir second";
        succeeds(&mut cluster.tutti("ledger init --data-dir second"));
        let mut command = cluster.tutti(&format!("coordinator {flags} --api {api} --listen {listen}"));
        Second { _process: Running(command.stderr(Stdio::null()).spawn().unwrap()), api, listen }
    }

    async fn ask(&self, cluster: &Cluster, method: &str, path: &str) -> Option<(u16, String)> {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap();
        let mut request = http.request(method.parse().unwrap(), format!("http://{}{path}", self.api));
        if method == "POST" {
            request = request.body(cluster.generate(9));
        }
        let answer = request.bearer_auth(cluster.token()).send().await.ok()?;
        Some((answer.status().as_u16(), answer.text().await.ok()?))
    }

    /// Waits until the status says why no worker serves this coordinator. It must then give no id.
    async fn assert_unserved(&self, cluster: &Cluster, why: &str) {
        eventually(&format!("the second coordinator's status says `{why}`"), async || {
            let Some((200, status)) = self.ask(cluster, "GET", "/v1/status").await else { return false };
            assert!(status.contains(r#""alive":0"#), "{status}");
            status.contains(why)
        })
        .await;
        for (method, path) in [("POST", "/v1/batches"), ("GET", "/v1/batches/1"), ("GET", "/readyz")] {
            assert_eq!(self.ask(cluster, method, path).await.unwrap().0, 503, "{path}");
        }
    }
}

#[tokio::test]
async fn workers_serve_one_ledger_whichever_they_reach_first() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    cluster.prove(1).await;
    for worker in WORKERS {
        cluster.end(worker, Signal::KILL).await;
    }
    let second = Second::start(&cluster);
    let first = cluster.flag(FIRST, "--listen");

    // The workers reach only the second coordinator, and list the two in different orders.
    signal(cluster.pid(FIRST), Signal::STOP);
    cluster.restart(WORKERS[0], &[format!("--coordinators={},{first}", second.listen)]);
    cluster.restart(WORKERS[1], &[format!("--coordinators={first},{}", second.listen)]);
    second.assert_unserved(&cluster, &format!("has not reached {first}")).await;

    signal(cluster.pid(FIRST), Signal::CONT);
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    eventually("the first coordinator names the second", async || cluster.has_problem(&second.listen).await).await;
    let why = format!("2 of this coordinator's workers serve the ledger at {first}");
    second.assert_unserved(&cluster, &why).await;

    cluster.end(FIRST, Signal::KILL).await;
    let has_noticed = |worker: &&str| cluster.log(worker).contains("disconnected");
    eventually("the workers have lost the first coordinator", async || WORKERS.iter().all(has_noticed)).await;
    second.assert_unserved(&cluster, &why).await;
    cluster.restart(FIRST, &[]);
    assert_eq!(cluster.prove(3).await.batch_id, 3);
}

/// Proves a batch, and ends the coordinator once a worker must have the mark of its id: that was sent before the proof's
/// later rounds were.
async fn prove_and_end(cluster: &Cluster, seed: u64) -> u64 {
    let id = cluster.prove(seed).await.batch_id;
    cluster.end(FIRST, Signal::KILL).await;
    id
}

fn begin_anew(cluster: &Cluster) {
    cluster.wipe(FIRST);
    succeeds(cluster.tutti("ledger init --data-dir").arg(cluster.data_dir(FIRST)));
}

/// Starts the coordinator, which must end with this advice.
async fn assert_refuses(cluster: &mut Cluster, advice: &str) {
    cluster.restart(FIRST, &[]);
    assert_ends(cluster, advice).await;
}

async fn assert_ends(cluster: &Cluster, advice: &str) {
    eventually("the coordinator has ended", async || has_ended(cluster.pid(FIRST))).await;
    let log = cluster.log(FIRST);
    // Another thread may log a line while the process ends.
    let error = log.lines().rfind(|line| line.starts_with("error: "));
    assert!(error.is_some_and(|error| error.contains(advice)), "{log}");
}

#[tokio::test]
async fn a_lone_coordinator_with_an_old_or_a_new_disk_reuses_no_id_that_a_worker_remembers() {
    let mut cluster = Cluster::start(&format!("{TINY} {NO_ARCHIVE}")).await;
    let (disk, old) = (cluster.data_dir(FIRST), cluster.dir().join("old"));
    let ledger = |cluster: &Cluster, args| succeeds(cluster.tutti(&format!("ledger {args} --data-dir")).arg(&disk));
    prove_and_end(&cluster, 1).await;
    succeeds(Command::new("cp").arg("-a").args([&disk, &old]));
    cluster.restart(FIRST, &[]);
    assert_eq!(prove_and_end(&cluster, 2).await, 2);

    cluster.wipe(FIRST);
    std::fs::rename(old, &disk).unwrap();
    assert_refuses(&mut cluster, "--last-id 2").await;
    ledger(&cluster, "backup --out backup");
    ledger(&cluster, "restore --from backup --last-id 2");
    cluster.restart(FIRST, &[]);
    assert_eq!(prove_and_end(&cluster, 3).await, 3);

    begin_anew(&cluster);
    assert_refuses(&mut cluster, "--last-id 3").await;
    ledger(&cluster, "restore --from backup --last-id 3");
    cluster.restart(FIRST, &[]);
    assert_eq!(prove_and_end(&cluster, 4).await, 4);
}

#[tokio::test]
async fn a_lone_coordinator_with_a_new_disk_still_has_its_batches() {
    let mut cluster = Cluster::start(TINY).await;
    let id = prove_and_end(&cluster, 1).await;
    cluster.wipe(FIRST);
    cluster.restart(FIRST, &[]);
    let has_batch = async || {
        let answer = cluster.request(FIRST, "GET", &format!("/v1/batches/{id}")).send().await;
        answer.is_ok_and(|answer| answer.status() == 200)
    };
    eventually("it has the batch, or has ended", async || has_ended(cluster.pid(FIRST)) || has_batch().await).await;
    assert!(has_batch().await);
}

#[tokio::test]
async fn ids_are_remembered_through_a_restart_of_every_node_and_a_rotation_until_the_marks_are_disowned() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 {NO_ARCHIVE}")).await;
    cluster.prove(1).await;
    let has_saved_mark = |worker: &&str| cluster.has_saved_mark(worker, 1);
    eventually("the workers have saved the mark", async || WORKERS.iter().all(has_saved_mark)).await;
    for node in [FIRST, WORKERS[0], WORKERS[1]] {
        cluster.end(node, Signal::KILL).await;
    }
    for step in ["begin", "switch", "finish"] {
        succeeds(&mut cluster.tutti(&format!("credentials rotate {step}")));
    }
    begin_anew(&cluster);
    WORKERS.iter().for_each(|worker| cluster.restart(worker, &[]));
    assert_refuses(&mut cluster, "--last-id 1").await;
    assert!(cluster.log(FIRST).contains("`tutti credentials disown-marks`"));

    succeeds(&mut cluster.tutti("credentials disown-marks"));
    begin_anew(&cluster);
    cluster.restart(FIRST, &[]);
    assert_eq!(cluster.prove(2).await.batch_id, 1);
}

#[tokio::test]
async fn a_worker_whose_saved_mark_is_damaged_gets_a_new_one() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    eventually("the worker has saved the mark", async || cluster.has_saved_mark(WORKERS[0], 1)).await;
    cluster.end(WORKERS[0], Signal::KILL).await;
    for file in cluster.data_dir(WORKERS[0]).join("marks").read_dir().unwrap() {
        std::fs::write(file.unwrap().path(), vec![0; 2 << 20]).unwrap();
    }
    cluster.restart(WORKERS[0], &[]);
    eventually("the worker has saved the mark again", async || cluster.has_saved_mark(WORKERS[0], 1)).await;
    cluster.prove(2).await;
}

#[tokio::test]
async fn a_lone_coordinator_that_needs_no_worker_gives_no_id_before_they_have_had_time_to_dial() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 {ALWAYS_ADMIT} {NO_ARCHIVE}")).await;
    prove_and_end(&cluster, 1).await;
    cluster.signal_workers(Signal::STOP);
    begin_anew(&cluster);
    let (batch, began, log_bytes) = (cluster.generate(2), Instant::now(), cluster.log(FIRST).len());
    cluster.restart(FIRST, &[]);
    let is_held = async || cluster.log(FIRST)[log_bytes..].contains("a batch waits for the workers");
    tokio::select! {
        () = eventually("the batch is held", is_held) => {}
        // On a slow machine, the workers' time may be up before the batch comes.
        _ = cluster.client.submit(batch, "batch-2") => assert!(began.elapsed() >= Duration::from_secs(15)),
    }
    cluster.signal_workers(Signal::CONT);
    assert_ends(&cluster, "--last-id 1").await;
}

#[tokio::test]
async fn a_restore_that_was_not_told_of_default_does_not_bring_it_back_at_id_1() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 {NO_ARCHIVE}")).await;
    for node in [FIRST, WORKERS[0]] {
        cluster.end(node, Signal::KILL).await;
        cluster.wipe(node);
    }
    succeeds(cluster.tutti("ledger restore --last-id inkwell=1 --data-dir").arg(cluster.data_dir(FIRST)));
    for node in [FIRST, WORKERS[0]] {
        cluster.restart(node, &[]);
    }
    let add = |queue: &str| cluster.tutti(&format!("queue add {queue} --keys-folder first --force"));
    eventually("the other queue is added", async || add("inkwell").output().unwrap().status.success()).await;
    assert!(!succeeds(&mut cluster.tutti("queue list")).contains("default"));
    fails_saying(&mut add("default"), "--last-id default=ID");
    succeeds(add("default").arg("--new"));
}

#[tokio::test]
async fn workers_serve_a_lone_coordinator_that_has_a_new_disk_and_was_told_the_last_id() {
    let mut cluster = Cluster::start(&format!("{TINY} {NO_ARCHIVE}")).await;
    prove_and_end(&cluster, 1).await;
    cluster.wipe(FIRST);
    succeeds(cluster.tutti("ledger restore --last-id 1 --data-dir").arg(cluster.data_dir(FIRST)));
    cluster.restart(FIRST, &[]);
    assert_eq!(cluster.prove(2).await.batch_id, 2);
}
