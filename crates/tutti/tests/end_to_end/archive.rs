//! The archive, on real processes: in a folder, and on a real S3 server.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use tutti_client::Batch;

use crate::keys::free_port;
use crate::support::*;

/// SeaweedFS, with an empty bucket `bucket`.
struct Seaweed {
    endpoint: String,
    _server: Running,
    _dir: Folder,
}

impl Seaweed {
    async fn start() -> Seaweed {
        let (dir, port) = (Folder::new(), free_port());
        let mut server = Command::new("weed");
        server.args(["server", "-dir=.", "-ip=127.0.0.1", "-s3", "-s3.port.iceberg=0", "-master.telemetry=false"]);
        server.args(["-master.volumeSizeLimitMB=16", "-volume.max=64", "-volume.minFreeSpace=10MiB"]);
        server.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", &format!("-s3.port={port}")]);
        let ports = ["master.port", "volume.port", "filer.port"].into_iter();
        let ports = ports.chain(["master.port.grpc", "volume.port.grpc", "filer.port.grpc", "s3.port.grpc"]);
        server.args(ports.map(|flag| format!("-{flag}={}", free_port())));
        server.envs(Self::CREDENTIALS).current_dir(dir.path()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut server = Running(server.spawn().expect("`weed` starts; run `cargo xtask test`"));
        let endpoint = format!("http://127.0.0.1:{port}");
        // Its first conditional write takes about 20 s.
        let script = format!(
            "import boto3, uuid; s3 = boto3.client('s3', endpoint_url='{endpoint}', region_name='us-east-1')\n\
             if not s3.list_buckets()['Buckets']: s3.create_bucket(Bucket='bucket')\n\
             s3.put_object(Bucket='bucket', Key=uuid.uuid4().hex, Body=b'x' * 9999, IfNoneMatch='*')"
        );
        eventually("the bucket takes objects", async || {
            assert!(server.0.try_wait().unwrap().is_none(), "SeaweedFS has ended");
            Command::new(python()).args(["-c", &script]).envs(Self::CREDENTIALS).output().unwrap().status.success()
        })
        .await;
        Seaweed { endpoint, _server: server, _dir: dir }
    }

    const CREDENTIALS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")];

    fn variables(&self) -> Vec<(&str, &str)> {
        [&Self::CREDENTIALS[..], &[("AWS_ENDPOINT", &self.endpoint)]].concat()
    }
}

/// Makes one change of each kind, and returns the outcome of batch 1. Batch 2 is cancelled, and batch 3 waits.
async fn use_fully(cluster: &Cluster) -> Batch {
    let first = cluster.prove(1).await;
    cluster.pause_workers();
    assert_eq!((cluster.submit(2).await, cluster.submit(3).await), (2, 3));
    succeeds(&mut cluster.tutti("cancel --dir . 2"));
    succeeds(&mut cluster.tutti("revoke --dir . thief --force"));
    first
}

async fn assert_nothing_is_lost(cluster: &Cluster, first: Batch) {
    assert_eq!(cluster.proof(1).await, first);
    assert!(cluster.failure(2).await.contains("cancel"));
    cluster.proof(3).await;
    assert_eq!((cluster.submit(3).await, cluster.submit(4).await), (3, 4));
    assert_eq!(cluster.client.snapshot().await.unwrap().revoked, ["thief"]);
}

async fn lose_every_disk(cluster: &Cluster) {
    for name in cluster.names("") {
        let children = cluster.children(&name);
        cluster.end(&name, Signal::KILL).await;
        eventually("its children have ended", async || children.iter().all(|&child| has_ended(child))).await;
        cluster.wipe(&name);
    }
}

#[tokio::test]
async fn a_replicated_ledger_that_has_lost_every_disk_is_restored_with_no_last_id() {
    for command in ["restore", "init"] {
        let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3 {ALWAYS_ADMIT}")).await;
        let first = use_fully(&cluster).await;
        eventually("the archive has every change", async || !cluster.has_problem("the archive").await).await;
        lose_every_disk(&cluster).await;
        cluster.names("").iter().for_each(|name| cluster.restart(name, &[]));
        assert!(succeeds(&mut cluster.ledger(&format!("{command} --archive archive"))).contains("The next id is 4."));
        assert_nothing_is_lost(&cluster, first).await;
    }
}

#[tokio::test]
async fn up_gets_a_replicated_ledger_back_when_every_folder_is_lost() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinators 3")).await;
    let first = cluster.prove(1).await;
    let dir = cluster.stop(Signal::TERM).await;
    fs::remove_dir_all(dir.path().join("data")).unwrap();
    assert_eq!(Cluster::start_in(dir, "").await.proof(1).await, first);
}

#[test]
fn a_restore_takes_an_empty_archive_for_a_new_one_only_when_told() {
    let dir = tempfile::tempdir().unwrap();
    let restore = "ledger restore --data-dir data --archive unmounted --last-id 7";
    fails_saying(&mut tutti(dir.path(), restore), "add --new-archive");
    assert!(succeeds(&mut tutti(dir.path(), &format!("{restore} --new-archive"))).contains("The next id is 8"));
}

#[tokio::test]
async fn a_lone_coordinator_gets_its_ledger_back_from_a_real_s3_server() {
    let (s3, flags) = (Seaweed::start(), format!("{TINY} --workers 2 {ALWAYS_ADMIT} --coordinator-flag=--no-archive"));
    let (s3, mut cluster) = tokio::join!(s3, Cluster::start(&flags));
    cluster.end("coordinator-0", Signal::TERM).await;
    let nodes = cluster.description["processes"].as_array_mut().unwrap().iter_mut();
    let arguments = nodes.flat_map(|node| node["argv"].as_array_mut().unwrap());
    arguments.filter(|it| *it == "--no-archive").for_each(|it| *it = "--archive=s3://bucket/some/prefix".into());
    cluster.restart_with_variables("coordinator-0", &[], &s3.variables());
    cluster.ready().await;
    let first = use_fully(&cluster).await;

    lose_every_disk(&cluster).await;
    cluster.names("").iter().for_each(|name| cluster.restart_with_variables(name, &[], &s3.variables()));
    assert_nothing_is_lost(&cluster, first).await;
}

#[tokio::test]
async fn a_cluster_answers_503_without_its_archive_unless_it_was_told_to_serve_on() {
    for (coordinators, flag) in [(1, ""), (3, ""), (3, "--coordinator-flag=--serve-without-archive")] {
        let cluster = Cluster::start(format!("{TINY} --workers 2 --coordinators {coordinators} {flag}").trim()).await;
        let names_flag = succeeds(&mut cluster.tutti("status --dir .")).contains("--serve-without-archive");
        assert_eq!(names_flag, !flag.is_empty());
        cluster.prove(1).await;
        let (archive, away) = (cluster.dir().join("archive"), cluster.dir().join("away"));
        fs::rename(&archive, &away).unwrap();
        if flag.is_empty() {
            let read = cluster.request("coordinator-0", "GET", "/v1/batches/2");
            let upload = cluster.request("coordinator-0", "PUT", "/v1/batches/2").body(cluster.generate(2));
            for request in [read, upload] {
                assert_eq!(request.send().await.unwrap().status(), 503);
            }
            let status = async || {
                cluster.request("coordinator-0", "GET", "/v1/status").send().await.unwrap().text().await.unwrap()
            };
            eventually("the status names the archive", async || status().await.contains("is empty or missing")).await;
        } else {
            cluster.prove(2).await;
            eventually("the status says so", async || cluster.has_problem("is empty or missing").await).await;
        }
        fs::rename(&away, &archive).unwrap();
        assert_eq!(cluster.prove(2).await.batch_id, 2);
        eventually("the archive has caught up", async || !cluster.has_problem("the archive").await).await;
        assert!(succeeds(&mut cluster.tutti("ledger restore --data-dir copy --archive archive")).contains("id is 3."));
    }
}

#[tokio::test]
async fn an_empty_folder_is_no_new_ledger_unless_the_operator_asks() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    cluster.end("coordinator-0", Signal::KILL).await;
    let argv = cluster.argv("coordinator-0");
    let start = |argv: &[&String]| {
        let mut command = Command::new(argv[0]);
        command.args(&argv[1..]);
        command
    };
    let without_archive = Vec::from_iter(argv.iter().filter(|it| !it.starts_with("--archive")));
    fails_saying(&mut start(&without_archive), "this ledger has had an archive");

    fs::remove_dir_all(cluster.dir().join("archive")).unwrap();
    let init = "ledger init --data-dir data/coordinator-0 --archive archive";
    fails_saying(&mut cluster.tutti(init), "this ledger has had an archive");
    succeeds(&mut cluster.tutti(&format!("{init} --new-archive")));
    cluster.restart("coordinator-0", &[]);
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    cluster.end("coordinator-0", Signal::KILL).await;
    fs::write(cluster.dir().join("settings.toml"), "archive = 'archive'").unwrap();
    assert!(succeeds(&mut cluster.tutti("ledger restore --data-dir copy --config settings.toml")).contains("id is 3."));

    cluster.wipe("coordinator-0");
    fs::remove_dir_all(cluster.dir().join("archive")).unwrap();
    fails_saying(&mut start(&Vec::from_iter(&argv)), "run `tutti ledger init`");
    fails_saying(&mut cluster.tutti("ledger restore --data-dir other --archive archive"), "holds no ledger");
    succeeds(&mut cluster.tutti(init));
    cluster.restart("coordinator-0", &[]);
    assert_eq!(cluster.prove(3).await.batch_id, 1);
}

#[test]
fn real_keys_need_an_archive_that_is_apart_from_the_ledger() {
    let dir = crate::keys::real_keys();
    let start = |flags| {
        tutti(dir.path(), &format!("coordinator --keys keys --credentials credentials --workers 1 --api-tls {flags}"))
    };
    fails_saying(&mut start("--data-dir data"), "these keys are real, so give every coordinator --archive");
    fails_saying(&mut start("--data-dir data --archive data/archive"), "would be lost with it");
    fails_saying(&mut start("--data-dir data --archive ftp://127.0.0.1/archive"), "a folder or s3://");
    fails_saying(&mut start("--data-dir data --archive s3:/bucket"), "neither a folder");
}

#[tokio::test]
async fn old_outcomes_leave_the_ledger_and_are_still_served() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 2 --coordinator-flag=--keep-outcomes=1")).await;
    let (first, body) = (cluster.prove(1).await, cluster.generate(1));
    for id in 2..=66 {
        cluster.client.submit(body.clone(), &format!("again-{id}")).await.unwrap();
        cluster.client.outcome(id).await.unwrap();
    }
    let top = fs::read_dir(cluster.dir().join("archive")).unwrap().next().unwrap().unwrap().path();
    let count = |folder| fs::read_dir(top.join(folder)).map_or(0, Iterator::count);
    eventually("the archive has old outcomes, and no body", async || (count("outcomes"), count("bodies")) == (1, 0))
        .await;
    cluster.end("coordinator-0", Signal::KILL).await;
    cluster.wipe("coordinator-0");
    cluster.restart("coordinator-0", &[]);
    assert_eq!(cluster.proof(1).await, first);
    assert_eq!((cluster.submit(1).await, cluster.client.status().await.unwrap().last_pruned), (1, 0));
    let all =
        cluster.request("coordinator-0", "GET", "/v1/outcomes?after=0").send().await.unwrap().bytes().await.unwrap();
    let all: Vec<Value> = serde_json::from_slice(&all).unwrap();
    assert_eq!(Vec::from_iter(all.iter().map(|it| it["batch_id"].as_u64().unwrap())), Vec::from_iter(1..=66));
}

#[tokio::test]
async fn a_cluster_that_has_neither_an_archive_nor_declined_one_takes_no_real_keys() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 {NO_ARCHIVE}")).await;
    cluster.end("coordinator-0", Signal::TERM).await;
    for node in cluster.description["processes"].as_array_mut().unwrap() {
        node["argv"].as_array_mut().unwrap().retain(|it| it != "--no-archive");
    }
    cluster.restart("coordinator-0", &[]);
    cluster.ready().await;
    succeeds(&mut cluster.tutti(&format!("setup --dir . --keys keys/real --curve bn254 {TINY}")));
    for command in ["keys add real", "queue add real"] {
        fails_once_answered(&mut cluster.tutti(&format!("{command} --dir .")), "give every coordinator --archive");
    }
}

#[tokio::test]
async fn the_status_names_a_standby_that_has_another_archive() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    eventually("the archive has every change", async || !cluster.has_problem("the archive").await).await;
    let leader = cluster.client.status().await.unwrap().leader;
    let standby = cluster.names("coordinator").into_iter().rfind(|name| *name != leader).unwrap();
    cluster.end(&standby, Signal::TERM).await;
    cluster.restart(&standby, &[format!("--archive={}", cluster.dir().join("elsewhere").display())]);
    eventually("the status says so", async || cluster.has_problem("elsewhere is empty or missing").await).await;
}
