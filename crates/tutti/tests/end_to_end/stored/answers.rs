//! Each request gets the answer that it got from the program of 7d0ced82, and each batch that waited gets the very proof
//! that that program made of it. `make_ledgers.py` says what the fixtures hold.

use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;

use super::{file, unpack_cluster};
use crate::support::*;

/// The fields of a queue's status, or of a listed queue, that the ledger decides and that no worker changes.
const LASTING_FIELDS: [&str; 7] =
    ["name", "keys", "cadence_s", "deadline_s", "backlog_max", "last_accepted", "last_pruned"];

/// A set of keys has this field too now.
const NEW_FIELD: &str = "smaller_keys";

#[derive(Debug, Deserialize)]
struct Exchange {
    method: String,
    path: String,
    file: Option<String>,
    key: Option<String>,
    status: u16,
    body: Value,
}

/// A standby may answer 503 until it has heard the leader.
async fn ask(cluster: &Cluster, coordinator: &str, exchange: &Exchange) -> (u16, Value) {
    let mut answer = (0, String::new());
    eventually(&format!("{coordinator} answers {exchange:?}"), async || {
        let mut request = cluster.request(coordinator, &exchange.method, &format!("/v1/{}", exchange.path));
        if let Some(key) = &exchange.key {
            request = request.header("idempotency-key", key);
        }
        if let Some(name) = &exchange.file {
            request = request.body(file(cluster, name));
        }
        let response = request.send().await.unwrap();
        answer = (response.status().as_u16(), response.text().await.unwrap());
        answer.0 != 503
    })
    .await;
    (answer.0, serde_json::from_str(&answer.1).unwrap_or(Value::String(answer.1)))
}

fn exchanges(cluster: &Cluster, name: &str) -> Vec<Exchange> {
    serde_json::from_slice(&file(cluster, name)).unwrap()
}

/// The earlier program answered the repeat of a lost batch with its lost id, under which no proof will come.
fn repeats_a_lost_batch(exchange: &Exchange, all: &[Exchange]) -> bool {
    let batch = match exchange.method.as_str() {
        "POST" => format!("{}/{}", exchange.path, exchange.body["batch_id"]),
        _ => exchange.path.clone(),
    };
    exchange.status == 202 && all.iter().any(|read| read.path == batch && read.body["lost"] == true)
}

async fn assert_answers_as_before(cluster: &Cluster) {
    let coordinators = cluster.names("coordinator");
    for later in exchanges(cluster, "later.json") {
        let (_, found) = ask(cluster, &coordinators[0], &later).await;
        for field in ["batch_id", "state", "public_inputs", "proof", "key", "reason", "lost"] {
            assert_eq!(found[field], later.body[field], "{field} of {}", later.path);
        }
    }
    let all = exchanges(cluster, "answers.json");
    let unchanged = all.iter().filter(|exchange| !repeats_a_lost_batch(exchange, &all));
    for (earlier, coordinator) in unchanged.zip(coordinators.iter().cycle()) {
        let (status, found) = ask(cluster, coordinator, earlier).await;
        assert_eq!(status, earlier.status, "{earlier:?} gets {found}");
        let lasting = |queue: &Value| LASTING_FIELDS.map(|field| queue[field].clone());
        match earlier.path.rsplit('/').next().unwrap() {
            _ if status >= 400 => assert_eq!(found["last_accepted"], earlier.body["last_accepted"], "{earlier:?}"),
            "queues" => {
                let of_all = |queues: &Value| Vec::from_iter(queues.as_array().unwrap().iter().map(lasting));
                assert_eq!(of_all(&found), of_all(&earlier.body));
            }
            "status" => {
                assert_eq!(lasting(&found)[1..], lasting(&earlier.body)[1..]); // Another coordinator may lead.
                assert_eq!(found["credentials"]["revoked"], earlier.body["credentials"]["revoked"]);
                assert!(found["epoch"].as_u64() > earlier.body["epoch"].as_u64());
            }
            "outcomes?after=0" => {
                assert!(found.as_array().unwrap().starts_with(earlier.body.as_array().unwrap()), "{}", earlier.path);
            }
            "keys" => {
                let mut sets = found["sets"].clone();
                sets.as_array_mut()
                    .unwrap()
                    .iter_mut()
                    .for_each(|set| drop(set.as_object_mut().unwrap().remove(NEW_FIELD)));
                assert_eq!(sets, earlier.body["sets"]);
            }
            _ => assert_eq!(found, earlier.body, "{earlier:?}"),
        }
    }

    let token = String::from_utf8(file(cluster, "inkwell-token").into()).unwrap();
    let key = cluster.client.outcome(3).await.unwrap().key.unwrap();
    let of_another_queue = format!("/v1/queues/inkwell/key?digest={key}");
    let refusal = cluster.request_as(token.trim(), &coordinators[0], "GET", &of_another_queue).send().await.unwrap();
    assert_eq!(refusal.status(), 404);
}

async fn assert_opens_whole(kind: &str, flags: &str) -> Cluster {
    let cluster = Cluster::start_in(unpack_cluster(&format!("7d0ced82-{kind}")), flags).await;
    assert_answers_as_before(&cluster).await;
    let inkwell = cluster.client.clone().for_queue("inkwell");
    let next = inkwell.status().await.unwrap().last_accepted + 1;
    let receipt = succeeds(&mut cluster.tutti("submit --queue inkwell random --wait"));
    assert_eq!(serde_json::from_str::<Value>(&receipt).unwrap()["batch_id"], next);
    cluster
}

#[tokio::test]
async fn an_embedded_ledger_answers_as_before_and_is_imported_only_once() {
    let folder = assert_opens_whole("embedded", "").await.stop(Signal::TERM).await;
    let cluster = Cluster::start_in(folder, "").await;
    assert_eq!(cluster.client.clone().for_queue("inkwell").status().await.unwrap().last_accepted, 72);

    // The old file is still there, and lacks that batch.
    let folder = cluster.stop(Signal::TERM).await;
    std::fs::remove_dir_all(folder.path().join("archive")).unwrap();
    let init = "ledger init --archive archive --data-dir data/coordinator-0";
    fails_saying(&mut tutti(folder.path(), init), "--new-archive");
}

#[tokio::test]
async fn an_embedded_ledger_with_an_archive_answers_as_before() {
    assert_opens_whole("embedded-archived", "").await;
}

#[tokio::test]
async fn a_replicated_ledger_answers_as_before() {
    assert_opens_whole("replicated", "").await;
}

#[tokio::test]
async fn a_replicated_ledger_with_an_archive_answers_as_before() {
    assert_opens_whole("replicated-archived", "").await;
}

#[tokio::test]
async fn a_replicated_ledger_with_an_archive_answers_as_before_from_members() {
    assert_opens_whole("replicated-archived", "--members 3").await;
}

#[tokio::test]
async fn a_restored_ledger_answers_as_before_but_saves_a_lost_batch_again() {
    let cluster = assert_opens_whole("restored", "").await;
    let next = cluster.client.clone().for_queue("inkwell").status().await.unwrap().last_accepted + 1;
    let all = exchanges(&cluster, "answers.json");
    let repeats = Vec::from_iter(all.iter().filter(|exchange| repeats_a_lost_batch(exchange, &all)));
    let [by_key, by_id] = repeats[..] else { panic!("{repeats:?}") };
    assert_eq!(ask(&cluster, "coordinator-0", by_id).await.0, 410);
    let (status, saved) = ask(&cluster, "coordinator-0", by_key).await;
    assert_eq!((status, saved["batch_id"].as_u64()), (202, Some(next)));
}

/// These are the steps of docs/operating/upgrading.md.
#[tokio::test]
async fn a_backup_and_its_archive_answer_as_before() {
    let folder = unpack_cluster("7d0ced82-embedded-archived");
    std::fs::remove_file(folder.path().join("data/coordinator-0/ledger.redb")).unwrap();
    std::fs::rename(folder.path().join("archive"), folder.path().join("earlier")).unwrap();
    let init = || tutti(folder.path(), "ledger init --archive archive --data-dir data/coordinator-0 --from backup");
    fails_saying(&mut init(), "had an archive");
    assert!(succeeds(init().args(["--from", "earlier"])).contains("inkwell: last id 71"));
    assert!(succeeds(&mut init()).contains("nothing was changed"));
    assert_answers_as_before(&Cluster::start_in(folder, "").await).await;
}

#[tokio::test]
async fn the_leader_halts_if_the_earlier_program_writes_to_the_archive_again() {
    let cluster = Cluster::start_in(unpack_cluster("7d0ced82-embedded-archived"), "").await;
    let entries = |folder: std::path::PathBuf| std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let log = entries(cluster.archive()).find(|top| !top.ends_with("chain")).unwrap().join("log");
    let last = entries(log.clone()).max().unwrap();
    let slot = u64::from_str_radix(last.file_name().unwrap().to_str().unwrap(), 16).unwrap();
    std::fs::copy(last, log.join(format!("{:016x}", slot + 1))).unwrap();
    let is_halted = async || cluster.status_code("coordinator-0", "/v1/batches/1").await == Some(503);
    eventually("the ledger is halted", is_halted).await;
}
