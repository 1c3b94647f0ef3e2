//! `PUT /v1/batches/ID`, `at-least`, and a rewind that names the end of the chain.

use std::process::Stdio;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use rustix::process::Signal;
use serde_json::Value;
use tutti_client::{Batch, Error, Rewind, State};

use crate::stalls::Stalls;
use crate::support::*;
use crate::upload::{Answer, Upload, uploads_are_open};

const PAYMENTS: &str = "--circuit payments --slices 2 --rows-log2 15 --workers 1";
const LONG_BACKLOG: &str = "--coordinator-flag=--backlog-max=100";

async fn answer(request: reqwest::RequestBuilder) -> Answer {
    let response = request.send().await.unwrap();
    let status = response.status().as_u16();
    Answer { status, body: serde_json::from_slice(&response.bytes().await.unwrap()).unwrap_or(Value::Null) }
}

async fn put(cluster: &Cluster, coordinator: &str, path: &str, batch: &Bytes) -> Answer {
    answer(cluster.request(coordinator, "PUT", path).body(batch.clone())).await
}

/// Begins a chunked upload with all of a batch but its seal.
async fn open(cluster: &Cluster, coordinator: &str, id: u64, batch: &[u8]) -> Upload {
    let headers = format!("authorization: Bearer {}\r\ntransfer-encoding: chunked", cluster.token());
    let mut upload = Upload::with_head(cluster, coordinator, &format!("PUT /v1/batches/{id}"), &headers).await;
    upload.send(batch).await;
    upload
}

#[track_caller]
fn assert_refused(answer: Answer, status: u16, last_accepted: u64) {
    assert_eq!((answer.status, answer.body["last_accepted"].as_u64()), (status, Some(last_accepted)), "{answer:?}");
}

/// The state at which a proof of payments ends.
fn end_of(proof: Batch) -> String {
    let State::Published { public_inputs, .. } = proof.state else { panic!("{proof:?}") };
    public_inputs[2..4].join(",")
}

#[tokio::test]
async fn a_batch_is_saved_under_its_id_or_not_at_all_on_every_coordinator() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let other = cluster.generate(100);
    for (id, coordinator) in (1..).zip(cluster.names("coordinator")) {
        let (batch, path) = (cluster.generate(id), format!("/v1/batches/{id}"));
        assert_eq!(put(&cluster, &coordinator, &path, &batch).await.id(), id);
        for coordinator in cluster.names("coordinator") {
            let in_queue = format!("/v1/queues/default/batches/{id}");
            assert_eq!(put(&cluster, &coordinator, &in_queue, &batch).await.id(), id);
            assert_eq!(open(&cluster, &coordinator, id, &batch).await.seal().await.id(), id);
            assert_refused(put(&cluster, &coordinator, &path, &other).await, 409, id);
        }
        cluster.proof(id).await;
        assert_eq!(put(&cluster, &coordinator, &path, &batch).await.id(), id);
    }
    let coordinators = cluster.names("coordinator");
    for refusal in join_all(coordinators.iter().map(|name| put(&cluster, name, "/v1/batches/5", &other))).await {
        assert_refused(refusal, 409, 3);
    }
    for id in ["0", "x", "-1", "4?rewind-from=0x12"] {
        assert_eq!(put(&cluster, "coordinator-0", &format!("/v1/batches/{id}"), &other).await.status, 400);
    }
    assert_eq!(cluster.submit(4).await, 4, "a refusal saves nothing, and POST takes the next id");
}

#[tokio::test]
async fn an_id_whose_entry_is_packed_still_knows_its_batch() {
    let flags = format!("{TINY} --workers 1 {LONG_BACKLOG}");
    let cluster = Cluster::start(&flags).await;
    let [first, later] = [1, 2].map(|seed| cluster.generate(seed));
    cluster.client.submit_as(1, first.clone(), Rewind::No).await.unwrap();
    let mut last = 1;
    eventually("the first entries are packed", async || {
        last += 1;
        cluster.client.submit_as(last, later.clone(), Rewind::No).await.unwrap();
        cluster.archive().join("chain/packs").exists()
    })
    .await;
    assert_eq!(put(&cluster, "coordinator-0", "/v1/batches/1", &first).await.id(), 1);
    assert_refused(put(&cluster, "coordinator-0", "/v1/batches/1", &later).await, 409, last);
}

#[tokio::test]
async fn of_several_batches_that_race_for_an_id_one_is_saved() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT} {LONG_BACKLOG}")).await;
    let coordinators = cluster.names("coordinator");
    let batches = [1, 2, 3].map(|seed| cluster.generate(seed));
    for id in 1..=5 {
        let path = format!("/v1/batches/{id}");
        let rivals = coordinators.iter().zip(&batches).map(|(name, batch)| put(&cluster, name, &path, batch));
        let mut statuses = Vec::from_iter(join_all(rivals).await.iter().map(|answer| answer.status));
        statuses.sort();
        assert_eq!(statuses, [202, 409, 409]);
    }
}

/// Four uploads of unknown length fill a queue's room, at the standby and at the leader. All six must be saved, unless the
/// machine was seen to stall the cluster. The round then counts only if no upload gave up before the two that needed room
/// were saved.
#[tokio::test]
async fn uploads_that_wait_for_an_id_leave_room_for_it() {
    /// How long an upload waits for the ids before its own.
    const WAIT: Duration = Duration::from_secs(5);
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT} {LONG_BACKLOG}")).await;
    let (batch, stalls) = (cluster.generate(1), Stalls::watch(cluster.dir()));
    eventually("the two that need room are saved before any other gives up", async || {
        let status = cluster.client.status().await.unwrap();
        let standby = cluster.names("coordinator").into_iter().find(|name| *name != status.leader).unwrap();
        let (first, began, mut uploads) = (status.last_accepted + 1, Instant::now(), Vec::new());
        for id in (first..first + 6).rev() {
            uploads.push((id, open(&cluster, &standby, id, &batch).await));
            if uploads.len() == 4 {
                uploads_are_open(&cluster, 4).await;
            }
        }
        let seal = async |(id, mut upload): (u64, Upload)| {
            let sealed = Instant::now();
            upload.send(&[]).await;
            (id, upload.answer_if_any(PATIENCE).await, sealed.elapsed())
        };
        let mut counts = true;
        for (id, answer, waited) in join_all(uploads.into_iter().map(seal)).await {
            let is_saved = answer.as_ref().is_some_and(|answer| answer.status == 202);
            assert!(is_saved || !stalls.around(began).is_zero(), "batch {id}: {answer:?}");
            match answer {
                Some(answer) if answer.status == 409 => {
                    let last_accepted = answer.body["last_accepted"].as_u64().unwrap();
                    assert!(last_accepted < id - 1 && waited >= WAIT, "batch {id}, after {waited:?}: {answer:?}");
                    counts &= last_accepted > first;
                }
                Some(answer) if answer.status != 503 => assert_eq!(answer.id(), id),
                _ => counts = false,
            }
        }
        counts
    })
    .await;
}

#[tokio::test]
async fn a_pipelined_chain_keeps_its_order_though_the_backlog_is_short_and_the_leader_dies() {
    let flags = format!("{PAYMENTS} --coordinators 3 {ALWAYS_ADMIT} --coordinator-flag=--backlog-max=2");
    let cluster = Cluster::start(&flags).await;
    let leader = cluster.client.status().await.unwrap().leader;
    let batches = Vec::from_iter((1..=6).map(|id| (id, cluster.generate(id))));
    let uploads = batches.into_iter().rev().map(|(id, batch)| cluster.client.submit_as(id, batch, Rewind::No));
    let kill = async {
        eventually("a batch is saved", async || cluster.client.status().await.unwrap().last_accepted > 0).await;
        cluster.end(&leader, Signal::KILL).await;
    };
    let (answers, ()) = tokio::join!(join_all(uploads), kill);
    for (id, answer) in (1..=6).rev().zip(answers) {
        assert_eq!(answer.unwrap().batch_id, id);
        cluster.proof(id).await;
    }
}

#[tokio::test]
async fn every_read_refuses_an_id_that_was_not_given_out() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    let get = async |path: String| cluster.request("coordinator-0", "GET", &path).send().await.unwrap().status();
    let of_a_queue = ["batches/1", "batches/1/receipt", "batches/1/timeline", "outcomes", "outcomes/stream"];
    let of_a_queue = of_a_queue.into_iter().chain(["key", "keys", "status"]);
    let routes = of_a_queue.flat_map(|route| [route.into(), format!("queues/default/{route}")]);
    for route in routes.chain(["queues".into(), "cluster".into()]) {
        for (at_least, status) in [("0", 200), ("1", 200), ("2", 503), ("x", 400)] {
            assert_eq!(get(format!("/v1/{route}?at-least={at_least}")).await, status, "{route} {at_least}");
        }
    }
    assert_eq!(get("/v1/batches/2?at-least=1".into()).await, 404);
    assert_refused(answer(cluster.request("coordinator-0", "GET", "/v1/batches/2?at-least=2")).await, 503, 1);
    assert_refused(
        answer(cluster.request("coordinator-0", "GET", "/v1/queues/lost/outcomes?at-least=1")).await,
        503,
        0,
    );

    assert!(matches!(cluster.client.at_least(2).outcome(2).await, Err(Error::WentBack { batch_id: 2 })));
    let beyond = cluster.client.at_least(2).submit_as(3, cluster.generate(3), Rewind::No).await;
    assert!(matches!(beyond, Err(Error::WentBack { batch_id: 2 })), "{beyond:?}");
    assert_eq!(succeeds(&mut cluster.tutti("outcomes --at-least 1")).lines().count(), 1);
    fails_saying(&mut cluster.tutti("outcomes --at-least 2"), "has gone back");
}

#[tokio::test]
async fn a_key_in_quotes_is_the_same_key() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let batch = cluster.generate(1);
    let send = async |coordinator: &str, method, path, key: &str| {
        answer(cluster.request(coordinator, method, path).header("idempotency-key", key).body(batch.clone())).await
    };
    for (id, coordinator) in (1..).zip(cluster.names("coordinator")) {
        assert_eq!(send(&coordinator, "POST", "/v1/batches", &format!(r#""a\"{id}""#)).await.id(), id);
        assert_eq!(send(&coordinator, "POST", "/v1/batches", &format!(r#"a"{id}"#)).await.id(), id);
    }
    send("coordinator-0", "PUT", "/v1/batches/4", r#"a"1"#).await.assert_is(422, "another id");
    assert_eq!(send("coordinator-0", "PUT", "/v1/batches/4", "b").await.id(), 4);
    assert_eq!(send("coordinator-0", "POST", "/v1/batches", "b").await.id(), 4);
}

async fn with_key(cluster: &Cluster, coordinator: &str, route: &str, key: &str, batch: &Bytes) -> Answer {
    let (method, path) = route.split_once(' ').unwrap();
    answer(cluster.request(coordinator, method, path).header("idempotency-key", key).body(batch.clone())).await
}

#[tokio::test]
async fn a_key_whose_text_is_in_quotes_is_another_key() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 {ALWAYS_ADMIT} {LONG_BACKLOG}")).await;
    let [one, two] = [1, 2].map(|seed| cluster.generate(seed));
    let send = async |key, batch| with_key(&cluster, "coordinator-0", "POST /v1/batches", key, batch).await;
    for _ in 0..2 {
        for (key, batch, id) in [(r#""\"a\"""#, &one, 1), ("a", &two, 2), (r#""a""#, &two, 2)] {
            assert_eq!(send(key, batch).await.id(), id, "{key}");
        }
        for (key, id) in [(r#""\"b\"""#, 3), (r#""b""#, 4)] {
            assert_eq!(send(key, &one).await.id(), id, "{key}");
        }
    }
    send(r#""a""#, &one).await.assert_is(422, "another batch");
    send(r#""\"\\\"a\\\"\"""#, &one).await.assert_is(400, "three pairs");
}

#[tokio::test]
async fn a_key_holds_though_its_upload_names_an_id() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let [one, two] = [1, 2].map(|seed| cluster.generate(seed));
    for name in cluster.names("coordinator") {
        let send = async |route, key, batch| with_key(&cluster, &name, route, key, batch).await;
        assert_eq!(send("PUT /v1/batches/1", "one", &one).await.id(), 1);
        assert_eq!(send("PUT /v1/batches/2", "two", &two).await.id(), 2);
        // A key that is refused stays free, and one that gets an id keeps it.
        assert_refused(send("PUT /v1/batches/1", &name, &two).await, 409, 2);
        assert_eq!(send("PUT /v1/batches/2", &name, &two).await.id(), 2);
        assert_eq!(send("POST /v1/batches", &name, &two).await.id(), 2);
        send("POST /v1/batches", &name, &one).await.assert_is(422, "another batch");
        send("PUT /v1/batches/2", "one", &two).await.assert_is(422, "another batch");
        send("PUT /v1/batches/1?rewind=true", "one", &one).await.assert_is(422, "rewind");
    }
}

#[tokio::test]
async fn a_rewind_is_saved_only_if_the_chain_ends_where_its_client_says() {
    let cluster = Cluster::start(&format!("{PAYMENTS} --coordinators 3 {ALWAYS_ADMIT}")).await;
    let batches = [1, 2, 3].map(|seed| cluster.generate(seed));
    std::fs::write(cluster.dir().join("first"), &batches[0]).unwrap();
    let mut ends = Vec::new();
    for (id, batch) in (1..=2).zip(&batches) {
        cluster.client.submit_as(id, batch.clone(), Rewind::No).await.unwrap();
        ends.push(end_of(cluster.proof(id).await));
    }
    for coordinator in cluster.names("coordinator") {
        let path = format!("/v1/batches/3?rewind-from={}", ends[0]);
        let refusal = put(&cluster, &coordinator, &path, &batches[0]).await;
        assert_eq!((refusal.status, refusal.body["last_proof"].as_u64()), (409, Some(2)), "{refusal:?}");
    }
    let submit = |flags: String| cluster.tutti(&format!("submit first {flags}"));
    fails_saying(&mut submit(format!("--id 3 --rewind-from {}", ends[0])), "that of batch 2");

    // The chain ends at the named state now, but a batch that waits may move it.
    cluster.pause_workers();
    cluster.client.submit_as(3, batches[2].clone(), Rewind::No).await.unwrap();
    let path = format!("/v1/batches/4?rewind-from={}", ends[1]);
    put(&cluster, "coordinator-0", &path, &batches[0]).await.assert_is(429, "until batch 3 has its outcome");
    cluster.client.cancel(3).await.unwrap();
    cluster.signal_workers(Signal::CONT);

    let receipt = succeeds(&mut submit(format!("--id 4 --rewind-from {} --wait", ends[1])));
    assert_eq!(end_of(serde_json::from_str(&receipt).unwrap()), ends[0]);
    // A repeat is not checked against the chain, which it has moved itself.
    assert_eq!(put(&cluster, "coordinator-0", &path, &batches[0]).await.id(), 4);
    fails_saying(&mut submit("--id 4".into()), "another choice of rewinding");

    // With no id, from a file or a pipe, and with a key from a flag, from the environment or from nowhere.
    let ways = ["first", "-"].into_iter().flat_map(|file| ["flag", "variable", "none"].map(|key| (file, key)));
    for (id, (file, key)) in (4..).zip(ways) {
        let submit = |state: &str| {
            let mut command = cluster.tutti(&format!("submit {file} --wait --rewind-from {state}"));
            match key {
                "flag" => command.arg(format!("--idempotency-key={id}")),
                "variable" => command.env("TUTTI_IDEMPOTENCY_KEY", id.to_string()),
                _ => &mut command,
            };
            command.stdin(std::fs::File::open(cluster.dir().join("first")).unwrap());
            command
        };
        fails_saying(&mut submit(&ends[1]), &format!("that of batch {id}, does not end"));
        assert!(succeeds(&mut submit(&ends[0])).contains("published"));
    }
}

#[tokio::test]
async fn a_killed_rewind_that_is_run_again_abandons_no_later_proof() {
    let cluster = Cluster::start(&format!("{PAYMENTS} {ALWAYS_ADMIT}")).await;
    let batch = cluster.generate(1);
    let submit = || {
        let mut command = cluster.tutti("submit batch --rewind --wait");
        command.env("XDG_CACHE_HOME", cluster.dir().join("cache"));
        command
    };
    cluster.pause_workers();
    let killed = Running(submit().spawn().unwrap());
    eventually("it is saved", async || cluster.client.status().await.unwrap().last_accepted == 1).await;
    drop(killed);
    cluster.client.cancel(1).await.unwrap();
    cluster.signal_workers(rustix::process::Signal::CONT);
    cluster.client.submit_as(2, batch, Rewind::No).await.unwrap();
    cluster.proof(2).await;
    fails_saying(&mut submit(), "Nothing new was saved");
    assert_eq!(cluster.client.status().await.unwrap().last_accepted, 2);
}

#[tokio::test]
async fn the_command_names_an_id_for_a_file_or_a_pipe() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    for (name, seed) in [("one", 1), ("two", 2)] {
        std::fs::write(cluster.dir().join(name), cluster.generate(seed)).unwrap();
    }
    fails_saying(&mut cluster.tutti("submit two --id 2"), "the last id given out is 0");
    let from_pipe = || Stdio::from(std::fs::File::open(cluster.dir().join("one")).unwrap());
    assert_eq!(succeeds(cluster.tutti("submit - --id 1").stdin(from_pipe())).trim(), r#"{"batch_id":1}"#);
    assert_eq!(succeeds(&mut cluster.tutti("submit one --id 1")).trim(), r#"{"batch_id":1}"#);
    fails_saying(&mut cluster.tutti("submit two --id 1"), "id 1 belongs to another batch");
    assert!(succeeds(&mut cluster.tutti("submit two --id 2 --wait")).contains("published"));
}
