//! Coordinators that were started without `--ledger`, so that each keeps a ledger of its own.

use std::fs;
use std::process::Stdio;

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
    fn start(cluster: &Cluster, workers_needed: u32) -> Second {
        // No other test uses this address, so the ports of the first coordinator are free on it.
        let [api, listen] =
            ["--api", "--listen"].map(|flag| cluster.flag(FIRST, flag).replace("127.0.0.1", "127.0.19.1"));
        let flags = format!(
            "--name second --workers 2 --workers-needed {workers_needed} --keys keys --credentials credentials --data-dir second"
        );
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
    let second = Second::start(&cluster, 0);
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

#[tokio::test]
async fn a_stray_ledger_that_no_worker_reaches_denies_no_batch() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    let second = Second::start(&cluster, 1);
    second.assert_unserved(&cluster, "").await;
    assert!(second.ask(&cluster, "GET", "/v1/outcomes").await.unwrap().1.contains("no worker has served"));

    // The cluster's own ledger needs no worker to answer.
    for node in [WORKERS[0], FIRST] {
        cluster.end(node, Signal::KILL).await;
    }
    cluster.restart(FIRST, &[]);
    cluster.proof(1).await;
}

/// As if the cluster had moved to another ledger, and its old coordinator were started again, in no worker's list.
#[tokio::test]
async fn a_stray_ledger_with_ids_of_its_own_denies_no_batch() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    prove_and_end(&cluster, 1).await;
    cluster.end(WORKERS[0], Signal::KILL).await;
    cluster.restart(FIRST, &[]);
    cluster.proof(1).await;
    let status_of = async |cluster: &Cluster, path| cluster.request(FIRST, "GET", path).send().await.unwrap().status();
    for path in ["/v1/batches/2", "/v1/queues/newer/batches/1", "/readyz"] {
        assert_eq!(status_of(&cluster, path).await, 503, "{path}");
    }

    cluster.restart(WORKERS[0], &[]);
    eventually("a worker serves it", async || status_of(&cluster, "/v1/batches/2").await == 404).await;
}

/// The first ledger is the stray one here. It looks just as if it had been made later, with a slow clock.
#[tokio::test]
async fn an_older_ledger_that_was_never_used_takes_no_worker() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.end(WORKERS[0], Signal::KILL).await;
    let second = Second::start(&cluster, 0);
    let is_saved = async || matches!(second.ask(&cluster, "POST", "/v1/batches").await, Some((202, _)));
    eventually("the second coordinator saves a batch", is_saved).await;
    let knows_of_it = async || matches!(second.ask(&cluster, "GET", "/v1/batches/9").await, Some((404, _)));
    eventually("it takes its ledger to be in use", knows_of_it).await;

    cluster.restart(WORKERS[0], &[format!("--coordinators={},{}", cluster.flag(FIRST, "--listen"), second.listen)]);
    eventually("that batch is proven", async || {
        let (_, answer) = second.ask(&cluster, "GET", "/v1/batches/1").await.unwrap();
        assert!(!answer.contains("serve the ledger at"), "{answer}");
        answer.contains("published")
    })
    .await;
}

#[tokio::test]
async fn a_new_worker_serves_a_replicated_ledger_only_if_most_of_its_coordinators_keep_it() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let is_known = async || cluster.client.status().await.unwrap().coordinators.len() == 3;
    eventually("the ledger knows all three coordinators", is_known).await;
    let first_key = cluster.client.key_sets().await.unwrap().sets[0].key.clone();
    for node in [WORKERS[0], "coordinator-1", "coordinator-2"] {
        cluster.end(node, Signal::KILL).await;
    }

    // These stand for the coordinators of an older ledger, which do not answer.
    let silent = [(); 5].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let others = silent.each_ref().map(|listener| listener.local_addr().unwrap().to_string()).join(",");
    let before = cluster.log(WORKERS[0]).len();
    cluster.restart(WORKERS[0], &[format!("--coordinators={},{others}", cluster.flag(FIRST, "--listen"))]);
    eventually("the worker waits for the others", async || {
        assert!(!cluster.log(WORKERS[0])[before..].contains("following a leader"));
        cluster.has_problem("has not reached").await
    })
    .await;
    assert_eq!(cluster.request(FIRST, "GET", "/v1/batches/1").send().await.unwrap().status(), 503);
    // Only the first key, asked for by its digest, is the same whichever ledger is the cluster's.
    for route in ["/v1/key", "/v1/verifying-keys"] {
        for (query, status) in [(format!("?digest={first_key}"), 200), ("?digest=0x00".into(), 503), ("".into(), 503)] {
            let path = format!("{route}{query}");
            assert_eq!(cluster.request(FIRST, "GET", &path).send().await.unwrap().status(), status, "{path}");
        }
    }

    // One coordinator of the ledger's own three is enough.
    cluster.end(WORKERS[0], Signal::KILL).await;
    cluster.restart(WORKERS[0], &[]);
    cluster.prove(1).await;
}

#[tokio::test]
async fn one_coordinator_of_a_ledger_that_came_back_from_its_archive_is_enough() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    cluster.prove(1).await;
    let members = cluster.names("ledger");
    for node in [cluster.names("worker"), cluster.names("coordinator"), members.clone()].concat() {
        cluster.end(&node, Signal::KILL).await;
    }
    members.iter().for_each(|member| cluster.wipe(member));
    members.iter().for_each(|member| cluster.restart(member, &[]));
    let restore = format!("restore --archive {}", cluster.flag(FIRST, "--archive"));
    eventually("the ledger is restored", async || cluster.ledger(&restore).output().unwrap().status.success()).await;

    // The second time, the coordinator finds a roster that names only itself.
    for id in [2, 3] {
        let before = cluster.log(WORKERS[0]).len();
        [FIRST, WORKERS[0]].iter().for_each(|node| cluster.restart(node, &[]));
        eventually("the worker serves", async || cluster.log(WORKERS[0])[before..].contains("following a leader"))
            .await;
        assert_eq!(cluster.prove(id).await.batch_id, id);
        for node in [WORKERS[0], FIRST] {
            cluster.end(node, Signal::KILL).await;
        }
    }
}

async fn prove_and_end(cluster: &Cluster, seed: u64) -> u64 {
    let id = cluster.prove(seed).await.batch_id;
    cluster.end(FIRST, Signal::KILL).await;
    id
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

#[tokio::test]
async fn credentials_and_a_workers_folder_from_when_workers_kept_marks_still_open() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    prove_and_end(&cluster, 1).await;
    cluster.end(WORKERS[0], Signal::KILL).await;
    let key = cluster.dir().join("credentials/coordinator/key.pem");
    let with_secret =
        format!("{}\nSecret for marks: {}\n", fs::read_to_string(&key).unwrap().trim_end(), "5a".repeat(32));
    fs::write(key, with_secret).unwrap();
    let marks = cluster.data_dir(WORKERS[0]).join("marks");
    fs::create_dir(&marks).unwrap();
    fs::write(marks.join(format!("{}.mark", cluster.flag(FIRST, "--listen").replace(':', "_"))), [7; 100]).unwrap();

    [FIRST, WORKERS[0]].iter().for_each(|node| cluster.restart(node, &[]));
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    for step in ["begin", "switch", "finish"] {
        succeeds(&mut cluster.tutti(&format!("credentials rotate {step}")));
    }
}
