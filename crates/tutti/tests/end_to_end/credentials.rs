//! Revoking a worker, and rotating the authorities and a token, while a client sends batches and nodes are killed.
//!
//! Each node has a folder of its own, with only the credentials that its machine would get.

use rustix::process::Signal;
use tutti_api::Status;

use crate::load::{Access, Load};
use crate::support::*;

const CLUSTER: &str = "--coordinators 3 --workers 4 --api-tls";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_worker_stays_out_through_changes_of_leader_and_empty_disks() {
    let mut cluster = Cluster::start(&format!("{TINY} {CLUSTER}")).await;
    give_workers_their_own_certificates(&mut cluster).await;
    let load = Load::start(&cluster);

    let mut impostor = cluster.argv("worker-1");
    impostor.retain(|arg| !arg.starts_with("--credentials") && !arg.starts_with("--data-dir"));
    impostor.push(own_credentials(&cluster, "worker-0"));
    let impostor = start_stray(&cluster, "impostor", &impostor, "has the certificate of \"worker-0\"").await;
    drop(impostor);

    assert!(cluster.client.revoke("worker-0").await.unwrap().was_connected);
    until_refused_by(&cluster, &cluster.names("coordinator"), 0).await;
    for coordinator in leader_first(&cluster).await {
        cluster.end(&coordinator, Signal::KILL).await;
        cluster.wipe(&coordinator);
        let log_bytes = cluster.log("worker-0").len();
        cluster.restart(&coordinator, &[]);
        until_refused_by(&cluster, &[coordinator], log_bytes).await;
        load.goes_on().await;
        let status = status(&cluster).await;
        assert!(status.workers.alive <= 3);
        assert_eq!(status.credentials.unwrap().revoked, ["worker-0"]);
    }

    // The machine comes back under a new name, which it takes from its new certificate.
    cluster.end("worker-0", Signal::KILL).await;
    succeeds(&mut cluster.tutti("credentials add-worker successor"));
    copy(&cluster, "workers/successor.pem", "machines/worker-0/worker/own.pem");
    let mut successor = cluster.argv("worker-0");
    successor.retain(|arg| ["--credentials", "--data-dir", "--name"].iter().all(|flag| !arg.starts_with(flag)));
    successor.push(own_credentials(&cluster, "worker-0"));
    let _successor = start_stray(&cluster, "successor", &successor, "connected").await;
    until_ready(&cluster).await;
    load.finish(&cluster).await;
}

/// A leader that is asked to stop hands over at once, which is sooner than a standby's next look at the revocations.
#[tokio::test]
async fn a_new_leader_knows_every_revocation_from_its_first_moment() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 --workers 1")).await;
    let token = crate::joining::Token::add(&cluster, "spot");
    for (worker, is_connected) in [("retired-0", true), ("retired-1", true), ("retired-2", true), ("away", false)] {
        cluster.names("coordinator").iter().for_each(|name| cluster.answers(name));
        let leader = cluster.client.status().await.unwrap().leader;
        let standby = cluster.names("coordinator").into_iter().find(|name| *name != leader).unwrap();
        if is_connected {
            let process = token.start_worker(&cluster, worker, worker);
            process.until_logged(" connected", 3).await;
            cluster.client.revoke(worker).await.unwrap();
        } else {
            cluster.client.revoke_by_force(worker).await.unwrap();
        }
        cluster.end(&leader, Signal::TERM).await;
        eventually("another coordinator leads", async || {
            let answer = cluster.request(&standby, "GET", "/v1/status").send().await.unwrap();
            let Ok(status) = serde_json::from_slice::<Status>(&answer.bytes().await.unwrap()) else { return false };
            assert!(status.credentials.unwrap().revoked.contains(&worker.to_owned()));
            true
        })
        .await;
        cluster.restart(&leader, &[]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_authority_and_a_token_are_replaced_while_batches_are_proven() {
    let mut cluster = Cluster::start(&format!("{TINY} {CLUSTER} --members 3")).await;
    give_workers_their_own_certificates(&mut cluster).await;
    for file in ["workers/worker-0.pem", "ledger/cert.pem", "ledger/key.pem", "api-ca.pem"] {
        copy(&cluster, file, &format!("old/{file}"));
    }
    let load = Load::start(&cluster);
    let old_token = cluster.token().to_owned();

    succeeds(&mut cluster.tutti("credentials rotate begin --days 30"));
    let new_token = succeeds(&mut cluster.tutti("credentials add-token successor --role admin"));
    roll_out(&mut cluster, &load, Signal::TERM).await;
    assert_eq!(status(&cluster).await.credentials.unwrap().workers_on_old_authority, cluster.names("worker"));
    load.use_token(new_token.trim());
    cluster.description["token"] = new_token.trim().into();
    load.goes_on().await;

    succeeds(&mut cluster.tutti("credentials rotate switch"));
    succeeds(&mut cluster.tutti("credentials remove-token admin"));
    cluster.end("worker-3", Signal::KILL).await;
    cluster.restart("worker-3", &[own_credentials(&cluster, "worker-3")]);
    roll_out(&mut cluster, &load, Signal::KILL).await;
    let credentials = status(&cluster).await.credentials.unwrap();
    assert!(credentials.rotating && credentials.workers_on_old_authority.is_empty(), "{credentials:?}");

    succeeds(&mut cluster.tutti("credentials rotate finish"));
    roll_out(&mut cluster, &load, Signal::TERM).await;
    load.finish(&cluster).await;

    let status = status(&cluster).await;
    let credentials = status.credentials.unwrap();
    assert!(!credentials.rotating);
    assert!(status.problems.iter().any(|problem| problem.contains("certificates expire on")), "{:?}", status.problems);
    let metrics = Access::of(&cluster)
        .request("GET", &format!("{}/metrics", cluster.url()))
        .send()
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    assert!(metrics.contains(&format!("expiry_timestamp_seconds{{authority=\"nodes\"}} {}", credentials.expires_at)));

    // The thieves of the old credentials trust the new authorities, so that it is the cluster that has to refuse.
    let url = cluster.url();
    fails_saying(
        &mut cluster.tutti(&format!("status --url {url} --token {old_token} --ca credentials/api-ca.pem")),
        "401",
    );
    fails_saying(&mut cluster.tutti(&format!("status --url {url} --token x --ca old/api-ca.pem")), "certificate");
    copy(&cluster, "ledger/ca.pem", "old/ledger/ca.pem");
    let output = cluster.ledger("status --json").output().unwrap();
    let mut thief = cluster.tutti("");
    thief.args(
        cluster.ledger("status --json").get_args().map(|it| if it == "credentials" { "old".as_ref() } else { it }),
    );
    for (output, answers) in [(output, true), (thief.output().unwrap(), false)] {
        let said: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let members = said["members"].as_array().unwrap();
        assert_eq!(members.iter().filter(|member| member["role"] == "silent").count(), if answers { 0 } else { 3 });
        // One mirror's answer would name the ledger.
        assert_eq!(said["ledger"].is_string(), answers, "{said}");
    }
    copy(&cluster, "worker/ca.pem", "old/worker/ca.pem");
    std::fs::rename(cluster.dir().join("old/workers/worker-0.pem"), cluster.dir().join("old/worker/own.pem")).unwrap();
    let mut thief = cluster.argv("worker-0");
    thief.retain(|arg| !arg.starts_with("--credentials") && !arg.starts_with("--data-dir"));
    thief.push("--credentials=old".into());
    start_stray(&cluster, "thief", &thief, "TLS failed").await;
}

/// As a thief's coordinator would, this one keeps the old certificate.
#[tokio::test]
async fn a_worker_leaves_a_coordinator_that_a_rotation_has_left_behind() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    for step in ["begin", "switch", "finish"] {
        succeeds(&mut cluster.tutti(&format!("credentials rotate {step}")));
    }
    eventually("the worker cannot dial it again", async || cluster.log("worker-0").contains("TLS failed")).await;
    eventually("it has no worker", async || cluster.client.status().await.unwrap().workers.alive == 0).await;

    cluster.end("coordinator-0", Signal::TERM).await;
    cluster.restart("coordinator-0", &[]);
    cluster.prove(1).await;
}

async fn give_workers_their_own_certificates(cluster: &mut Cluster) {
    succeeds(&mut cluster.tutti(&format!("credentials add-worker {}", cluster.names("worker").join(" "))));
    copy_to_machines(cluster);
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
        let log_bytes = cluster.log(&worker).len();
        cluster.restart(&worker, &[own_credentials(cluster, &worker)]);
        eventually("it has connected", async || cluster.log(&worker)[log_bytes..].matches(" connected").count() >= 3)
            .await;
    }
    until_ready(cluster).await;
}

/// What an operator does after each step of a rotation. `how` ends each node: SIGKILL makes every restart a crash.
async fn roll_out(cluster: &mut Cluster, load: &Load, how: Signal) {
    copy_to_machines(cluster);
    for node in [cluster.names("ledger"), leader_first(cluster).await].concat() {
        cluster.end(&node, how).await;
        cluster.restart(&node, &[own_credentials(cluster, &node)]);
        if node.starts_with("ledger") {
            members_work(cluster).await;
        } else {
            let url = format!("https://{}", cluster.flag(&node, "--api"));
            let mut status = cluster.tutti(&format!("status --wait-ready --url {url} --ca credentials/api-ca.pem"));
            succeeds(status.env("TUTTI_TOKEN", cluster.token()));
        }
        load.goes_on().await;
    }
    until_ready(cluster).await;
}

async fn members_work(cluster: &Cluster) {
    let mut status = cluster.tutti(&format!("ledger status {}", cluster.archive_flags()));
    eventually("every member of the ledger works", async || status.output().unwrap().status.success()).await;
}

fn copy_to_machines(cluster: &Cluster) {
    let ledger = ["ledger/ca.pem", "ledger/cert.pem", "ledger/key.pem"];
    let coordinator =
        ["ca.pem", "cert.pem", "key.pem", "api-ca.key", "tokens"].map(|file| format!("coordinator/{file}"));
    for node in cluster.names("") {
        let files = match node.split('-').next().unwrap() {
            "worker" => vec!["worker/ca.pem"],
            "ledger" => ledger.to_vec(),
            _ => [&ledger[..], &["api-ca.pem"], &coordinator.each_ref().map(String::as_str)].concat(),
        };
        files.iter().for_each(|file| copy(cluster, file, &format!("machines/{node}/{file}")));
    }
    for worker in cluster.names("worker") {
        copy(cluster, &format!("workers/{worker}.pem"), &format!("machines/{worker}/worker/own.pem"));
    }
}

/// Copies a file of the operator's credentials to a path in the cluster's folder.
fn copy(cluster: &Cluster, file: &str, to: &str) {
    let text = std::fs::read_to_string(cluster.dir().join("credentials").join(file)).unwrap();
    tutti_net::credentials::write_private(&cluster.dir().join(to), &text).unwrap();
}

fn own_credentials(cluster: &Cluster, node: &str) -> String {
    format!("--credentials={}", cluster.dir().join("machines").join(node).display())
}

/// Starts a worker that the cluster's description does not list, and waits until its log has `words`.
async fn start_stray(cluster: &Cluster, name: &str, argv: &[String], words: &str) -> Running {
    let log = cluster.dir().join(format!("logs/{name}.log"));
    let mut command = cluster.tutti("");
    command.args(&argv[1..]).arg(format!("--data-dir=data/{name}")).stderr(std::fs::File::create(&log).unwrap());
    let stray = Running(command.spawn().unwrap());
    eventually(&format!("{name} says {words}"), async || std::fs::read_to_string(&log).unwrap().contains(words)).await;
    stray
}

/// Waits until worker-0's log, after its first `log_bytes`, shows that each of these coordinators has refused it.
async fn until_refused_by(cluster: &Cluster, coordinators: &[String], log_bytes: usize) {
    for coordinator in coordinators {
        let address = cluster.flag(coordinator, "--listen");
        let is_refusal = |line: &str| line.contains("is revoked") && line.contains(&address);
        eventually(&format!("{coordinator} refuses it"), async || {
            cluster.log("worker-0")[log_bytes..].lines().any(is_refusal)
        })
        .await;
    }
}

async fn leader_first(cluster: &Cluster) -> Vec<String> {
    let leader = status(cluster).await.leader;
    let mut coordinators = cluster.names("coordinator");
    coordinators.sort_by_key(|name| *name != leader);
    coordinators
}

async fn until_ready(cluster: &Cluster) {
    eventually("the cluster is ready", async || status(cluster).await.ready).await;
}

async fn status(cluster: &Cluster) -> Status {
    Access::of(cluster).client().status().await.unwrap()
}

#[test]
fn a_rotation_that_has_begun_is_not_passed_off_as_a_new_one() {
    let dir = Folder::new();
    succeeds(&mut tutti(dir.path(), &format!("setup --dir . --curve bn254 --insecure-test-keys {TINY}")));
    let rotate = |step: &str| tutti(dir.path(), &format!("credentials rotate {step}"));
    let api_authorities = dir.path().join("credentials/api-ca.pem");
    let old = std::fs::read(&api_authorities).unwrap();
    succeeds(&mut rotate("begin"));
    fails_saying(&mut rotate("begin"), "finish this rotation, and then make another");

    // As if it had been cut short.
    std::fs::write(&api_authorities, old).unwrap();
    let read = |name: &str| std::fs::read_to_string(dir.path().join("credentials").join(name)).unwrap();
    let leaked = ["nodes", "api", "ledger"].map(|name| read(&format!("authority/next-{name}.pem")));
    for step in ["begin", "switch", "finish", "begin"] {
        succeeds(&mut rotate(step));
        for file in ["coordinator/ca.pem", "worker/ca.pem", "api-ca.pem", "ledger/ca.pem"] {
            let trusted = read(file);
            let is_trusted = |pem: &String| trusted.contains(pem.split("-----END").next().unwrap());
            assert!(!leaked.iter().any(is_trusted), "after `{step}`, {file} has an authority of the earlier `begin`");
        }
    }
}

#[test]
fn a_rotation_that_has_not_begun_cannot_be_finished() {
    let dir = Folder::new();
    succeeds(&mut tutti(dir.path(), &format!("setup {TINY}")));
    fails_saying(&mut tutti(dir.path(), "credentials rotate finish"), "no rotation is under way");
}
