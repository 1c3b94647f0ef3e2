//! Coordinators that were given another archive, so that each keeps a ledger of its own.

use std::fs;
use std::process::Stdio;

use rustix::process::Signal;

use crate::support::*;

const FIRST: &str = "coordinator-0";
const WORKERS: [&str; 2] = ["worker-0", "worker-1"];

/// A second coordinator beside a cluster's own, with a ledger of its own.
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
            "--name second --workers 2 --workers-needed {workers_needed} --keys keys --credentials credentials --data-dir second --archive second-archive"
        );
        succeeds(&mut cluster.tutti("ledger init --archive second-archive"));
        let mut command = cluster.tutti(&format!("coordinator {flags} --api {api} --listen {listen}"));
        Second { _process: Running(command.stderr(Stdio::null()).spawn().unwrap()), api, listen }
    }

    fn request(&self, cluster: &Cluster, method: &str, path: &str) -> reqwest::RequestBuilder {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap();
        http.request(method.parse().unwrap(), format!("http://{}{path}", self.api)).bearer_auth(cluster.token())
    }

    /// Waits until the status says that no worker serves this coordinator. It must then give no id.
    async fn assert_unserved(&self, cluster: &Cluster) {
        eventually("the second coordinator answers", async || {
            let answer = self.request(cluster, "GET", "/v1/status").send().await.and_then(|it| it.error_for_status());
            let Ok(answer) = answer else { return false };
            let status = answer.text().await.unwrap();
            assert!(status.contains(r#""alive":0"#), "{status}");
            true
        })
        .await;
        let upload = self.request(cluster, "POST", "/v1/batches").body(cluster.generate(9));
        assert_eq!(upload.send().await.unwrap().status(), 503);
        for path in ["/v1/batches/1", "/readyz"] {
            assert_eq!(self.request(cluster, "GET", path).send().await.unwrap().status(), 503, "{path}");
        }
    }
}

#[tokio::test]
async fn workers_serve_the_ledger_of_most_coordinators_whichever_they_reach_first() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    cluster.prove(1).await;
    cluster.end_all("worker").await;
    cluster.end("coordinator-2", Signal::KILL).await;
    let second = Second::start(&cluster, 1);
    let own = [FIRST, "coordinator-1"].map(|name| cluster.flag(name, "--listen")).join(",");

    // The workers reach only the second ledger, and list the two in different orders.
    [FIRST, "coordinator-1"].iter().for_each(|name| cluster.signal_with_children(name, Signal::STOP));
    let before = WORKERS.map(|worker| cluster.log(worker).len());
    cluster.restart(WORKERS[0], &[format!("--coordinators={},{own}", second.listen)]);
    cluster.restart(WORKERS[1], &[format!("--coordinators={own},{}", second.listen)]);
    for (worker, before) in WORKERS.into_iter().zip(before) {
        eventually("it has reached the second", async || cluster.log(worker)[before..].contains(" connected")).await;
    }
    second.assert_unserved(&cluster).await;

    [FIRST, "coordinator-1"].iter().for_each(|name| cluster.signal_with_children(name, Signal::CONT));
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    second.assert_unserved(&cluster).await;

    cluster.end_all("coordinator").await;
    let has_noticed = |worker: &&str| cluster.log(worker).contains("disconnected");
    eventually("the workers have lost the first ledger", async || WORKERS.iter().all(has_noticed)).await;
    second.assert_unserved(&cluster).await;
    cluster.restart_all("coordinator");
    assert_eq!(cluster.prove(3).await.batch_id, 3);
}

#[tokio::test]
async fn a_stray_ledger_neither_denies_nor_takes_a_batch_of_a_client_that_names_its_own() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    let ledger = cluster.client.status().await.unwrap().ledger_id;
    let second = Second::start(&cluster, 0);
    let code = async |request: reqwest::RequestBuilder| Some(request.send().await.ok()?.status().as_u16());
    eventually("it leads", async || code(second.request(&cluster, "GET", "/v1/status")).await == Some(200)).await;
    for (method, path) in [("GET", "/v1/batches/1"), ("GET", "/v1/outcomes"), ("POST", "/v1/batches")] {
        let request = second.request(&cluster, method, path).body(cluster.generate(2));
        assert_eq!(code(request.header(tutti_client::api::LEDGER_HEADER, &ledger)).await, Some(503), "{path}");
    }
    let both = format!("--url http://{},{} --token-file credentials/token", second.api, cluster.url());
    succeeds(&mut cluster.tutti(&format!("submit batch --wait {both} --ledger-id {ledger}")));
    cluster.proof(2).await;
    let status = second.request(&cluster, "GET", "/v1/status").send().await.unwrap().text().await.unwrap();
    assert!(status.contains(r#""last_accepted":0"#) && !status.contains(r#""last_accepted":1"#), "{status}");
}

#[tokio::test]
async fn a_stray_ledger_that_no_worker_reaches_denies_no_batch() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    let second = Second::start(&cluster, 1);
    second.assert_unserved(&cluster).await;
    let list = second.request(&cluster, "GET", "/v1/outcomes").send().await.unwrap();
    assert!(list.text().await.unwrap().contains("no worker has served"));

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

async fn prove_and_end(cluster: &Cluster, seed: u64) -> u64 {
    let id = cluster.prove(seed).await.batch_id;
    cluster.end(FIRST, Signal::KILL).await;
    id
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
