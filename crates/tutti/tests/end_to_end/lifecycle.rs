//! Stopping, resuming, draining and restarting.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::load::Load;
use crate::support::*;

#[tokio::test]
async fn a_killed_cluster_resumes_and_proves_what_it_had_acknowledged() {
    let cluster = Cluster::start(&format!("{TINY} {ALWAYS_ADMIT}")).await;
    let first = cluster.prove(1).await;
    fails_saying(&mut cluster.tutti("up --dir ."), "already runs");
    let waiting = cluster.generate(2);
    cluster.pause_workers();
    assert_eq!(cluster.client.submit(waiting, "batch-2").await.unwrap().batch_id, 2);
    let dir = cluster.stop(Signal::KILL).await;

    fails_saying(&mut tutti(dir.path(), "up --dir . --slices 8"), "use a new --dir");
    fails_saying(&mut tutti(dir.path(), "up --dir . --members 3"), "use a new --dir");
    let cluster = Cluster::start_in(dir, "").await;
    assert_eq!(cluster.proof(1).await.state, first.state);
    cluster.proof(2).await;
    assert_eq!([cluster.submit(2).await, cluster.submit(3).await], [2, 3]);
    assert!(!cluster.stop(Signal::TERM).await.path().join("cluster.json").exists());
}

#[tokio::test]
async fn a_cluster_resumes_with_another_worker_in_place_of_a_revoked_one() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    succeeds(&mut cluster.tutti("revoke worker-0"));
    let cluster = Cluster::start_in(cluster.stop(Signal::TERM).await, "").await;
    assert_eq!(cluster.names("worker"), ["worker-2", "worker-1"]);
    cluster.prove(1).await;
}

#[tokio::test]
async fn a_cluster_with_no_queue_resumes_without_its_revoked_worker() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    succeeds(&mut cluster.tutti("revoke worker-0"));
    succeeds(&mut cluster.tutti("queue remove default"));
    let cluster = Cluster::start_in(cluster.stop(Signal::TERM).await, "").await;
    assert_eq!(cluster.names("worker"), ["worker-1"], "the revoked worker is started again");
}

/// The playbooks go by these names.
#[tokio::test]
async fn the_status_names_the_live_workers_with_a_queue_or_without() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    let are_alive = async |cluster: &Cluster, names: &[&str], queues: usize| {
        eventually("the status names just the live workers", async || {
            let printed = cluster.tutti("status --json").output().unwrap().stdout;
            let status: Value = serde_json::from_slice(&printed).unwrap_or_default();
            status["alive_workers"] == Value::from(names) && status["queues"].as_array().map(Vec::len) == Some(queues)
        })
        .await
    };
    are_alive(&cluster, &["worker-0", "worker-1"], 1).await;
    succeeds(&mut cluster.tutti("queue remove default"));
    cluster.end("worker-0", Signal::KILL).await;
    are_alive(&cluster, &["worker-1"], 0).await;
    cluster.restart("worker-0", &[]);
    are_alive(&cluster, &["worker-0", "worker-1"], 0).await;
}

#[tokio::test]
async fn a_drained_worker_gives_up_its_slices() {
    let cluster = Cluster::start(&format!("{TINY} --workers 5")).await;
    let serving = async || {
        let snapshot: Value = cluster.client.get("v1/cluster").await.unwrap();
        let workers = snapshot["workers"].as_array().unwrap().iter().filter(|worker| worker["slices"][0].is_u64());
        workers.map(|worker| worker["name"].as_str().unwrap().to_owned()).collect::<Vec<_>>()
    };
    let worker = serving().await.remove(0);
    succeeds(&mut cluster.tutti(&format!("drain {worker}")));
    eventually("it has no slices", async || !serving().await.contains(&worker)).await;
    cluster.prove(1).await;
    fails_saying(&mut cluster.tutti("drain nobody"), "404");
}

#[tokio::test]
async fn a_worker_that_does_not_answer_is_not_said_to_be_drained() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    signal(cluster.pid("worker-0"), Signal::STOP);
    // Its other threads go on until the one that got the signal has had a core.
    let worker = procfs::process::Process::new(cluster.pid("worker-0") as i32).unwrap();
    eventually("it has stopped", async || worker.stat().unwrap().state == 'T').await;
    let answer = cluster.request("coordinator-0", "POST", "/v1/workers/worker-0/drain").send().await.unwrap();
    signal(cluster.pid("worker-0"), Signal::CONT);
    // It is 404 if the leader has given up its link.
    assert!([503, 404].contains(&answer.status().as_u16()), "{answer:?}");
}

#[tokio::test]
async fn a_late_copy_of_a_drain_spares_a_worker_that_has_restarted() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    let drain = async |cluster: &Cluster, ticket: &str| {
        let mut answer = None;
        eventually("the worker is connected", async || {
            let request = cluster.request("coordinator-0", "POST", "/v1/workers/worker-0/drain");
            let request = request.header(tutti_client::api::TICKET_HEADER, ticket);
            ![404, 503].contains(&answer.insert(request.send().await.unwrap()).status().as_u16())
        })
        .await;
        answer.unwrap()
    };
    let ticket = drain(&cluster, "none").await.headers()[tutti_client::api::TICKET_HEADER].clone();
    cluster.end("worker-0", Signal::KILL).await;
    eventually("the leader has missed it", async || {
        let request = cluster.request("coordinator-0", "POST", "/v1/workers/worker-0/drain");
        request.header(tutti_client::api::TICKET_HEADER, "none").send().await.unwrap().status() == 404
    })
    .await;
    cluster.restart("worker-0", &[]);
    assert_eq!(drain(&cluster, ticket.to_str().unwrap()).await.status(), 412);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_restarts_in_turn_with_no_batch_failed_or_refused() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 5 --coordinators 3")).await;
    let load = Load::start_unrefused(&cluster);
    // A refusal fails the test, unless the machine was seen to stall. That restart then shows nothing, and is made again.
    for name in [cluster.names("worker"), cluster.names("coordinator")].concat() {
        let what = format!("{name} restarts with no batch put off");
        eventually(&what, async || restarts_unnoticed(&mut cluster, &name, &load).await).await;
    }
    eventually("the leader restarts with no batch put off", async || {
        let leader = cluster.client.status().await.unwrap().leader;
        restarts_unnoticed(&mut cluster, &leader, &load).await
    })
    .await;
    load.finish(&cluster).await;
}

async fn restarts_unnoticed(cluster: &mut Cluster, name: &str, load: &Load) -> bool {
    let before = load.times_put_off();
    cluster.end(name, Signal::TERM).await;
    cluster.restart(name, &[]);
    match name.starts_with("coordinator") {
        true => cluster.answers(name),
        false => cluster.ready().await,
    }
    load.goes_on().await;
    load.times_put_off() == before
}

#[tokio::test]
async fn no_other_test_can_draw_the_ports_of_a_cluster_that_is_stopped() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let port: u16 = cluster.url().rsplit_once(':').unwrap().1.parse().unwrap();
    let dir = cluster.stop(Signal::TERM).await;
    assert!(is_taken(port));
    assert!(Cluster::start_in(dir, "").await.url().ends_with(&format!(":{port}")));
}

#[tokio::test]
async fn three_coordinators_resume_name_what_is_down_and_take_wiped_nodes_back() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3 --members 3")).await;
    let first = cluster.prove(1).await;
    let mut cluster = Cluster::start_in(cluster.stop(Signal::INT).await, "").await;
    for name in ["ledger-1", "worker-1"] {
        cluster.end(name, Signal::KILL).await;
        cluster.wipe(name);
    }
    cluster.end("coordinator-2", Signal::KILL).await;
    let member = cluster.flag("ledger-1", "--members").split(',').nth(1).unwrap().to_owned();
    eventually("the status names the ledger's member", async || cluster.has_problem(&member).await).await;
    let status = String::from_utf8(cluster.tutti("status --timeout 240").output().unwrap().stdout).unwrap();
    assert!(status.contains("does not answer: restart it"), "{status}");

    ["ledger-1", "worker-1", "coordinator-2"].iter().for_each(|name| cluster.restart(name, &[]));
    assert!(succeeds(&mut cluster.ledger("init")).contains("nothing was changed"));
    cluster.ready().await;
    assert_eq!(cluster.proof(1).await.state, first.state);
    assert_eq!(cluster.prove(2).await.batch_id, 2);
}

#[tokio::test]
async fn a_cluster_resumes_in_another_folder_on_other_ports_with_any_number_of_coordinators() {
    for members in ["", "--members 3"] {
        let mut cluster = Cluster::start(&format!("{TINY} --workers 1 {members}")).await;
        let first = cluster.prove(1).await;
        for (id, coordinators) in (2..).zip([3, 5, 1, 3]) {
            let (url, before) = (cluster.url().to_owned(), cluster.stop(Signal::KILL).await);
            let launch: Value =
                serde_json::from_slice(&std::fs::read(before.path().join("launch.json")).unwrap()).unwrap();
            let ports = [&launch["ports"][0][0], &launch["member_ports"][0]].map(Value::as_u64);
            let _taken =
                ports.map(|port| port.map(|port| std::net::TcpListener::bind(("127.0.0.1", port as u16)).unwrap()));
            let dir = Folder::new();
            std::fs::rename(before.path(), dir.path()).unwrap();

            cluster = Cluster::start_in(dir, &format!("--coordinators {coordinators}")).await;
            assert_ne!(cluster.url(), url);
            assert_eq!((cluster.proof(1).await.state, cluster.prove(id).await.batch_id), (first.state.clone(), id));
            cluster.copies_work().await;
            assert!(succeeds(&mut cluster.ledger("status")).contains(&format!("with {coordinators} mirror")));
        }
    }
}

/// For this long after its start, a leader takes missing workers to be on their way.
const CONNECTING_TIME: Duration = Duration::from_secs(10);
/// Meanwhile it holds a batch for this long before it refuses it.
const CONNECTING_WAIT_MAX: Duration = Duration::from_secs(3);

/// Pauses the workers and restarts the only coordinator. Returns a time from before its start.
async fn restart_without_workers(cluster: &mut Cluster) -> Instant {
    cluster.signal_workers(Signal::STOP);
    cluster.end("coordinator-0", Signal::KILL).await;
    let start = Instant::now();
    cluster.restart("coordinator-0", &[]);
    start
}

#[tokio::test]
async fn a_restarted_leader_does_not_ask_for_more_workers_while_its_own_redial() {
    let mut cluster = Cluster::start(TINY).await;
    let mut problems = String::new();
    eventually("the status is read soon after a restart", async || {
        let start = restart_without_workers(&mut cluster).await;
        problems = cluster.client.status().await.unwrap().problems.join("\n");
        start.elapsed() < CONNECTING_TIME
    })
    .await;
    assert!(problems.contains("still connecting") && !problems.contains("start more"), "{problems}");
    eventually("it gives up on them", async || cluster.has_problem("start more workers").await).await;
}

#[tokio::test]
async fn a_restarted_leader_holds_a_batch_for_a_moment_while_its_workers_redial() {
    let mut cluster = Cluster::start(TINY).await;
    let batch = cluster.generate(1);
    // On a busy machine the workers may come too late. That is the only excuse for a refusal.
    eventually("a batch is held until the workers are back", async || {
        let start = restart_without_workers(&mut cluster).await;
        assert!(!cluster.client.status().await.unwrap().admitting);
        let sent = Instant::now();
        let request = cluster.request("coordinator-0", "POST", "/v1/batches").body(batch.clone());
        let submit = async { (request.send().await.unwrap().status(), Instant::now()) };
        let wake_workers = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            cluster.signal_workers(Signal::CONT);
        };
        let ((status, answered), ()) = tokio::join!(submit, wake_workers);
        let was_late = answered >= sent + CONNECTING_WAIT_MAX || answered >= start + CONNECTING_TIME;
        assert!(status.is_success() || (status == 503 && was_late), "{status} after {:?}", answered - sent);
        status.is_success()
    })
    .await;
}

/// A worker that joins late has to answer a probe before it counts. That is no reason to refuse the batches that wait.
#[tokio::test]
async fn held_batches_are_not_refused_as_the_last_worker_joins() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinator-flag=--backlog-max=1000")).await;
    let batch = cluster.generate(1);
    for _ in 0..3 {
        let start = restart_without_workers(&mut cluster).await;
        assert!(!cluster.client.status().await.unwrap().admitting);
        tokio::time::sleep(Duration::from_secs(2)).await;
        let submit = async |delay_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let sent = Instant::now();
            let request = cluster.request("coordinator-0", "POST", "/v1/batches").body(batch.clone());
            let status = request.send().await.unwrap().status();
            let was_late = sent.elapsed() >= CONNECTING_WAIT_MAX || start.elapsed() >= CONNECTING_TIME;
            assert!(status.is_success() || (status == 503 && was_late), "{status} after {:?}", sent.elapsed());
        };
        let wake_worker = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            cluster.signal_workers(Signal::CONT);
        };
        tokio::join!(futures::future::join_all((0..40).map(submit)), wake_worker);
    }
}

#[tokio::test]
async fn a_cluster_that_needs_no_workers_saves_batches_until_its_backlog_is_full() {
    let cluster = Cluster::start(&format!("{TINY} {ALWAYS_ADMIT} --coordinator-flag=--backlog-max=2")).await;
    cluster.prove(1).await;
    cluster.pause_workers();
    eventually("no worker counts as alive", async || cluster.client.status().await.unwrap().workers.alive == 0).await;
    assert_eq!([cluster.submit(2).await, cluster.submit(3).await], [2, 3]);
    let third = cluster.request("coordinator-0", "POST", "/v1/batches").body(cluster.generate(4));
    assert_eq!(third.send().await.unwrap().status(), 429);
    cluster.signal_workers(Signal::CONT);
    cluster.proof(2).await;
    cluster.proof(3).await;
}

#[test]
fn a_detached_cluster_is_ready_when_up_returns_and_gone_when_down_does() {
    let dir = Folder::new();
    let tutti = |args: &str| tutti(dir.path(), args);
    fails_saying(&mut tutti("down"), "has never run");
    fails_saying(&mut tutti("up --dir . --detach --circuit no-such"), "there is no circuit");
    succeeds(&mut tutti(&format!("up --dir . --detach {TINY}")));
    let description = std::fs::read(dir.path().join("cluster.json"));
    let [status, again, down] =
        ["status --timeout 240", "up --dir . --detach", "down"].map(|args| tutti(args).output().unwrap());
    assert!(status.status.success() && down.status.success(), "{status:?} {down:?}");
    assert!(String::from_utf8_lossy(&again.stderr).contains("already runs") && !again.status.success(), "{again:?}");
    let description: serde_json::Value = serde_json::from_slice(&description.unwrap()).unwrap();
    let nodes = description["processes"].as_array().unwrap();
    assert!(nodes.iter().all(|node| has_ended(node["pid"].as_u64().unwrap() as u32)));
    succeeds(&mut tutti("down"));
}
