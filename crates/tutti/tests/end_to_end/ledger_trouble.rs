//! What a coordinator says when its ledger is out of reach, short of members or full.

use std::fs::File;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;
use tutti_ledger::Address;

use crate::support::*;

/// Far above the few seconds that it should take, and far below the wait that the client asks for.
const NOTICE_TIME_MAX: Duration = Duration::from_secs(30);

/// An address that leads to `member`'s port for coordinators. While `is_cut`, it passes nothing on and closes nothing.
async fn relay(member: Address, is_cut: watch::Receiver<bool>) -> Address {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address { client_port: listener.local_addr().unwrap().port(), ..member.clone() };
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect((member.host.as_str(), member.client_port)).await.unwrap();
            let mut is_cut = is_cut.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_cut.wait_for(|&is_cut| is_cut) => {}
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
                }
                let _ = is_cut.wait_for(|&is_cut| !is_cut).await;
            });
        }
    });
    address
}

async fn status_code(cluster: &Cluster, coordinator: &str, path: &str) -> Option<u16> {
    Some(cluster.request(coordinator, "GET", path).send().await.ok()?.status().as_u16())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_is_cut_off_ends_its_streams_and_waits_and_is_not_ready() {
    const CUT_OFF: &str = "coordinator-2";
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 {ALWAYS_ADMIT}")).await;
    let is_cut = watch::Sender::new(false);
    let mut relays = Vec::new();
    for member in cluster.flag(CUT_OFF, "--ledger").split(',') {
        relays.push(relay(member.parse().unwrap(), is_cut.subscribe()).await.to_string());
    }
    cluster.end(CUT_OFF, Signal::TERM).await;
    cluster.restart(CUT_OFF, &[format!("--ledger={}", relays.join(","))]);
    cluster.answers(CUT_OFF);

    let batch = cluster.generate(1);
    cluster.pause_workers();
    cluster.client.submit(batch, "batch-1").await.unwrap();
    let wait = tokio::spawn(cluster.request(CUT_OFF, "GET", "/v1/batches/1?wait=200").send());
    let stream = cluster.request(CUT_OFF, "GET", "/v1/outcomes/stream").send().await.unwrap();
    assert_eq!(stream.status(), 200);
    let stream = tokio::spawn(stream.text());
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(!wait.is_finished() && !stream.is_finished(), "a ledger with no news is not a silent one");

    is_cut.send_replace(true);
    cluster.signal_workers(Signal::CONT);
    let _ = timeout(NOTICE_TIME_MAX, stream).await.expect("the stream ends");
    let answer = timeout(NOTICE_TIME_MAX, wait).await.expect("the wait ends").unwrap().unwrap();
    assert_eq!(answer.status(), 503);
    assert_eq!(status_code(&cluster, CUT_OFF, "/readyz").await, Some(503));
    assert_eq!(status_code(&cluster, CUT_OFF, "/healthz").await, Some(200));
    cluster.proof(1).await;
    assert_eq!(status_code(&cluster, "coordinator-0", "/readyz").await, Some(200));

    is_cut.send_replace(false);
    eventually("it is ready again", async || status_code(&cluster, CUT_OFF, "/readyz").await == Some(200)).await;
}

#[tokio::test]
async fn with_one_member_down_and_a_second_restarted_the_error_names_the_one_to_start() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let batch = cluster.generate(1);
    cluster.end("ledger-0", Signal::KILL).await;
    cluster.end("ledger-1", Signal::KILL).await;
    cluster.restart("ledger-1", &[]);

    let down: Address = cluster.flag("ledger-0", "--members").split(',').next().unwrap().parse().unwrap();
    let advice = format!("Start `tutti ledger` at {}:{},", down.host, down.client_port);
    let explains = async |method, path| {
        let request = || cluster.request("coordinator-0", method, path).body(batch.clone()).send();
        eventually("the error says what is wrong", async || {
            let Ok(answer) = request().await else { return false };
            let text = answer.text().await.unwrap();
            assert!(!text.contains("two of"), "{text}");
            text.contains("has restarted") && text.contains(&advice)
        })
        .await;
    };
    tokio::join!(explains("GET", "/v1/outcomes"), explains("GET", "/v1/status"), explains("POST", "/v1/batches"));
    fails_once_answered(&mut cluster.ledger("status"), &advice);

    cluster.wipe("ledger-0");
    cluster.restart("ledger-0", &[]);
    cluster.prove(1).await;
}

/// A lone coordinator on a small disk of its own, and an empty file there.
struct SmallDisk {
    _coordinator: Running,
    filler: File,
    cluster: Cluster,
}

impl SmallDisk {
    /// It has proven one batch.
    async fn start(flags: &str) -> Option<SmallDisk> {
        let unshare = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--mount"]);
            command
        };
        if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
            eprintln!("SKIPPED: this test needs a kernel that lets users make namespaces");
            return None;
        }
        let cluster = Cluster::start(flags).await;
        cluster.end("coordinator-0", Signal::TERM).await;
        let disk = cluster.data_dir("coordinator-0");
        let mut on_small_disk = unshare();
        on_small_disk.args(["sh", "-c", r#"mount -t tmpfs -o size=16m disk "$0" && exec "$@""#]).arg(&disk);
        let coordinator = Running(
            on_small_disk.args(cluster.argv("coordinator-0")).stderr(cluster.new_log("small-disk")).spawn().unwrap(),
        );
        cluster.prove(1).await;
        let filler = File::create(format!("/proc/{}/root{}/filler", coordinator.0.id(), disk.display())).unwrap();
        Some(SmallDisk { _coordinator: coordinator, filler, cluster })
    }
}

fn fill(mut filler: &File) {
    std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
}

#[tokio::test]
async fn saved_batches_outlast_a_disk_that_another_program_fills_and_the_status_says_what_frees_them() {
    let Some(SmallDisk { cluster, filler, .. }) = &SmallDisk::start(&format!("{TINY} {ALWAYS_ADMIT}")).await else {
        return;
    };
    // Far more outcomes than fit in what the ledger's file has to spare.
    cluster.hold(Vec::from_iter((2..=16).map(|seed| cluster.generate(seed)))).await;
    fill(filler);
    cluster.signal_workers(Signal::CONT);
    eventually("the leader has published all that it can", async || {
        fill(filler);
        let log = std::fs::read_to_string(cluster.dir().join("logs/small-disk.log")).unwrap();
        log.contains("cannot publish yet") || log.contains("published queue=default batch=16")
    })
    .await;
    fill(filler);
    assert!(cluster.has_problem("If it does not, or there is none, free space").await);
    let refusal = cluster.request("coordinator-0", "POST", "/v1/batches").body(cluster.generate(17)).send().await;
    assert_eq!(refusal.unwrap().status(), 503);
    cluster.proof(1).await;

    filler.set_len(0).unwrap();
    for id in 2..=16 {
        cluster.proof(id).await;
    }
    assert_eq!(cluster.prove(17).await.batch_id, 17);
}

#[tokio::test]
async fn with_the_ledgers_disk_full_the_status_does_not_say_that_batches_are_admitted() {
    let Some(SmallDisk { cluster, filler, .. }) = &SmallDisk::start(TINY).await else { return };
    fill(filler);
    let status: Value = cluster.client.get("v1/status").await.unwrap();
    assert_eq!(status["admitting"], false);
    let snapshot: Value = cluster.client.get("v1/cluster").await.unwrap();
    let list: Value = cluster.client.get("v1/queues").await.unwrap();
    for queue in [&status["queues"][0], &snapshot["queues"][0], &list[0]] {
        assert!(queue["admitting"] == false && queue["problems"].to_string().contains("the ledger is full"), "{queue}");
    }
    fails_once_answered(&mut cluster.tutti("status"), "the ledger is full");

    filler.set_len(0).unwrap();
    assert!(cluster.client.status().await.unwrap().admitting);
    cluster.prove(2).await;
}

#[test]
fn an_etcd_whose_files_the_guard_cannot_read_is_refused() {
    let dir = Folder::new();
    std::fs::write(dir.path().join("script"), "#!/bin/sh\necho 'etcd Version: 3.6.4'\n").unwrap();
    // A copy is run, since another test's child may have inherited the file while it was open for writing.
    succeeds(Command::new("install").args(["script", "etcd"]).current_dir(dir.path()));
    let member = "ledger --member 0 --members a:1,b:1,c:1 --credentials . --data-dir . --etcd ./etcd";
    fails_saying(&mut tutti(dir.path(), member), "3.6.4");
    fails_saying(&mut tutti(dir.path(), "up --dir cluster --coordinators 3 --etcd ./etcd"), "only of etcd 3.4");
}

#[tokio::test]
async fn a_coordinator_that_starts_without_its_ledger_says_why() {
    const LATE: &str = "coordinator-0";
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3")).await;
    let first_key = format!("/v1/key?digest={}", cluster.client.key_sets().await.unwrap().sets[0].key);
    for node in ["ledger-1", "ledger-2", LATE] {
        cluster.end(node, Signal::KILL).await;
    }
    cluster.restart(LATE, &[]);
    eventually("it answers", async || status_code(&cluster, LATE, "/healthz").await == Some(200)).await;
    let text_of = async |cluster: &Cluster, path| {
        let answer = cluster.request(LATE, "GET", path).send().await.unwrap();
        assert_eq!(answer.status(), 503, "{path}");
        answer.text().await.unwrap()
    };
    eventually("it says why", async || text_of(&cluster, "/v1/status").await.contains("the ledger has no quorum"))
        .await;
    assert!(!text_of(&cluster, "/readyz").await.contains("quorum"), "that route needs no token");
    text_of(&cluster, "/v1/key").await;
    for path in ["/", "/metrics", "/openapi.yaml", &first_key] {
        assert_eq!(status_code(&cluster, LATE, path).await, Some(200), "{path}");
    }

    ["ledger-1", "ledger-2"].iter().for_each(|member| cluster.restart(member, &[]));
    cluster.answers(LATE);
    cluster.prove(1).await;
}

#[tokio::test]
async fn no_id_is_told_while_one_member_has_the_body_and_a_stopped_member_shows_at_once() {
    /// After this long, a status stops waiting for a member.
    const MEMBER_WAIT_MAX: Duration = Duration::from_millis(250);
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT} {NO_ARCHIVE}")).await;
    let batch = cluster.generate(1);
    cluster.pause_workers();
    let is_acknowledged = async || {
        let upload = cluster.request("coordinator-0", "PUT", "/v1/batches/1").timeout(PATIENCE).body(batch.clone());
        upload.send().await.is_ok_and(|answer| answer.status() == 202)
    };
    eventually("the batch is saved", &is_acknowledged).await;
    // A guard that is paused shows no body, and its etcd runs on.
    let signal_guards = |how| ["ledger-1", "ledger-2"].map(|name| signal(cluster.pid(name), how));
    signal_guards(Signal::STOP);
    eventually("a repeat gets no id", async || !is_acknowledged().await).await;
    signal_guards(Signal::CONT);
    eventually("a repeat gets the id again", &is_acknowledged).await;

    let working = async || Some(cluster.client.status().await.ok()?.ledger.iter().filter(|it| it.works).count());
    eventually("all the members work", async || working().await == Some(3)).await;
    cluster.end("ledger-2", Signal::KILL).await;
    let guard: Address = cluster.flag("ledger-2", "--members").split(',').nth(2).unwrap().parse().unwrap();
    let is_closed = async || TcpStream::connect((guard.host.as_str(), guard.guard_port)).await.is_err();
    eventually("its port is closed", is_closed).await;
    let asked = std::time::Instant::now();
    assert!(working().await != Some(3) || asked.elapsed() >= MEMBER_WAIT_MAX, "a stopped member shows as working");
}
