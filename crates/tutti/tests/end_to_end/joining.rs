//! Workers that join a running cluster with only a token and `worker/ca.pem`.

use std::fs;

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn a_joined_worker_proves_and_comes_back_until_its_token_is_taken_off_the_list() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let token = Token::add(&cluster, "spot");
    let first = token.start_worker(&cluster, "spot-1", "first");
    until_alive(&cluster, &[("spot-1", true), ("worker-0", false)]).await;
    let namesakes = ["spot-1", "worker-0"].map(|name| token.start_worker(&cluster, name, &format!("second-{name}")));
    until_alive(&cluster, &[("spot-1", true), ("spot-1", true), ("worker-0", false), ("worker-0", true)]).await;
    assert!(!cluster.log("worker-0").contains("disconnected"), "{}", cluster.log("worker-0"));
    drop(namesakes);
    cluster.end("worker-0", Signal::KILL).await;
    cluster.prove(1).await;
    assert!(!first.log().contains("disconnected"), "{}", first.log());

    drop(first);
    let successor = token.start_worker(&cluster, "spot-1", "successor");
    cluster.prove(2).await;

    for step in ["begin", "switch", "finish"] {
        succeeds(&mut cluster.tutti(&format!("credentials rotate {step}")));
        copy_authorities(&cluster);
        cluster.end("coordinator-0", Signal::TERM).await;
        cluster.restart("coordinator-0", &[]);
        until_alive(&cluster, &[("spot-1", true)]).await;
        let on_old = cluster.client.status().await.unwrap().credentials.unwrap().workers_on_old_authority;
        assert_eq!(on_old.is_empty(), step != "begin");
    }
    cluster.prove(3).await;

    let answer = cluster.request_as(&token.secret, "coordinator-0", "GET", "/v1/status").send().await.unwrap();
    assert_eq!(answer.status(), 401);
    let shown = succeeds(&mut cluster.tutti("credentials show"));
    assert!(shown.contains(&token.id) && !shown.contains(&token.secret), "{shown}");
    succeeds(&mut cluster.tutti(&format!("credentials remove-join-token {}", token.id)));
    successor.until_logged("wrong or withdrawn", 1).await;
    until_alive(&cluster, &[]).await;
    for log in [successor.log(), cluster.log("coordinator-0")] {
        assert!(!log.contains(&token.secret[20..40]));
    }
}

#[tokio::test]
async fn a_revoked_token_is_refused_even_by_a_coordinator_that_was_down() {
    let mut cluster = Cluster::start(&format!("{TINY} --coordinators 3 --workers 1")).await;
    cluster.end("coordinator-0", Signal::TERM).await;
    let [leaked, kept] = ["leaked", "kept"].map(|note| Token::add(&cluster, note));
    let (doomed, other) = (leaked.start_worker(&cluster, "a", "a"), kept.start_worker(&cluster, "b", "b"));
    until_alive(&cluster, &[("a", true), ("b", true), ("worker-0", false)]).await;

    let refusal = cluster.client.revoke(&leaked.secret).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("revoked by its id, which is {}", leaked.id)), "{refusal}");
    succeeds_once_answered(&mut cluster.tutti(&format!("revoke {}", leaked.id)));
    cluster.wipe("coordinator-0");
    cluster.restart("coordinator-0", &[]);
    other.until_logged(" connected", 3).await;
    for coordinator in cluster.names("coordinator") {
        let address = cluster.flag(&coordinator, "--listen");
        let is_refusal = |line: &str| line.contains("withdrawn for good") && line.contains(&address);
        eventually(&format!("{coordinator} refuses the token"), async || doomed.log().lines().any(is_refusal)).await;
    }
    cluster.end(&cluster.client.status().await.unwrap().leader, Signal::TERM).await;
    until_alive(&cluster, &[("b", true), ("worker-0", false)]).await;

    fs::copy(cluster.dir().join("kept"), cluster.dir().join("leaked")).unwrap();
    until_alive(&cluster, &[("a", true), ("b", true), ("worker-0", false)]).await;
    cluster.prove(1).await;
}

#[tokio::test]
async fn a_name_that_the_leader_does_not_know_is_revoked_only_by_force_and_a_token_never() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let revoke = |args: &str| cluster.tutti(&format!("revoke {args}"));
    for (slip, advice) in [("Worker-0", "--force"), ("join-token-0123456789ab", "--force"), ("admin", "remove-token")] {
        fails_saying(&mut revoke(slip), advice);
    }
    let unlisted = "5e".repeat(32);
    for secret in [&unlisted, &unlisted[1..], &format!("Bearer-{unlisted}")] {
        fails_saying(&mut revoke(&format!("{secret} --force")), "looks like a token");
    }
    succeeds_once_answered(&mut revoke("away --force"));
    succeeds_once_answered(&mut revoke("away"));
    assert_eq!(cluster.client.status().await.unwrap().credentials.unwrap().revoked, ["away"]);
    succeeds_once_answered(&mut revoke(&format!("{unlisted} --force --not-a-token")));
    assert!(cluster.client.status().await.unwrap().credentials.unwrap().revoked.contains(&unlisted));
}

#[tokio::test]
async fn a_secret_or_a_mistyped_id_is_not_taken_for_a_name_to_revoke() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let Token { secret, id, .. } = Token::add(&cluster, "spot");
    for (slip, advice) in [
        (format!("{secret} "), id.as_str()),
        (format!("\"{secret}\""), "by its id"),
        (secret[..secret.len() - 1].into(), "by its id"),
        (id.to_uppercase(), "by its id"),
        (id[..id.len() - 1].into(), "by its id"),
        (format!("{id} "), "by its id"),
        (cluster.token().into(), "remove-token"),
        ("worker-0 ".into(), "no worker can have this name"),
    ] {
        let refusal = cluster.client.revoke(&slip).await.unwrap_err().to_string();
        assert!(refusal.contains(advice) && !refusal.contains(&secret[20..40]), "{refusal}");
    }
    assert!(cluster.client.status().await.unwrap().credentials.unwrap().revoked.is_empty());
}

#[tokio::test]
async fn a_joined_worker_is_drained_and_revoked_by_its_label() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let token = Token::add(&cluster, "spot");
    let [drained, revoked] = ["drained", "revoked"].map(|label| token.start_worker(&cluster, label, label));
    until_alive(&cluster, &[("drained", true), ("revoked", true), ("worker-0", false)]).await;
    succeeds_once_answered(&mut cluster.tutti("drain drained"));
    eventually("the drained worker ends", async || has_ended(drained.process.0.id())).await;
    succeeds_once_answered(&mut cluster.tutti("revoke revoked"));
    revoked.until_logged("revoked for good", 1).await;
    until_alive(&cluster, &[("worker-0", false)]).await;
}

#[tokio::test]
async fn joined_workers_that_have_gone_leave_no_trace() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let token = Token::add(&cluster, "spot");
    for (name, how) in [("spot-1", Signal::TERM), ("spot-2", Signal::KILL), ("spot-3", Signal::STOP)] {
        let worker = token.start_worker(&cluster, name, name);
        until_alive(&cluster, &[(name, true), ("worker-0", false)]).await;
        signal(worker.process.0.id(), how);
        eventually("it is forgotten", async || cluster.client.snapshot().await.unwrap().workers.len() == 1).await;
    }
    cluster.prove(1).await;
    for path in ["/v1/status", "/v1/cluster", "/metrics"] {
        let answer = cluster.request("coordinator-0", "GET", path).send().await.unwrap().text().await.unwrap();
        assert!(!answer.contains("spot-"), "{answer}");
    }
    let mut search = std::process::Command::new("grep");
    search.args(["-rlE", "spot-[123]"]).arg(cluster.data_dir("coordinator-0")).arg(cluster.dir().join("archive"));
    assert_eq!(String::from_utf8_lossy(&search.output().unwrap().stdout), "", "these files name a worker");
}

/// A join token, in a file of the cluster's folder.
pub struct Token {
    file: &'static str,
    secret: String,
    id: String,
}

pub struct Joined {
    process: Running,
    log: std::path::PathBuf,
}

impl Token {
    pub fn add(cluster: &Cluster, file: &'static str) -> Token {
        let mut add = tutti(&cluster.dir().join("logs"), &format!("credentials add-join-token --note {file} --dir"));
        let printed = succeeds(add.arg(cluster.dir()));
        fs::write(cluster.dir().join(file), &printed).unwrap();
        copy_authorities(cluster);
        let shown = succeeds(&mut cluster.tutti("credentials show"));
        let id = shown.lines().find(|line| line.ends_with(file)).unwrap().split_whitespace().nth(1).unwrap();
        Token { file, secret: printed.trim().into(), id: id.into() }
    }

    /// Starts a worker on a machine of its own, with an empty disk.
    pub fn start_worker(&self, cluster: &Cluster, name: &str, machine: &str) -> Joined {
        let mut argv = cluster.argv("worker-0");
        argv.retain(|arg| {
            ["--credentials", "--data-dir", "--name", "--log-level"].iter().all(|it| !arg.starts_with(it))
        });
        let log = cluster.dir().join(format!("logs/{machine}.log"));
        let mut command = cluster.tutti("");
        command.args(&argv[1..]).args(["--name", name, "--join-token-file", self.file]);
        command.args(["--credentials=image", "--log-level=trace", &format!("--data-dir=data/{machine}")]);
        Joined { process: Running(command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap()), log }
    }
}

impl Joined {
    fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    pub async fn until_logged(&self, words: &str, times: usize) {
        eventually(&format!("a joined worker says {words}"), async || self.log().matches(words).count() >= times).await;
    }
}

fn copy_authorities(cluster: &Cluster) {
    let text = fs::read_to_string(cluster.dir().join("credentials/worker/ca.pem")).unwrap();
    tutti_net::credentials::write_private(&cluster.dir().join("image/worker/ca.pem"), &text).unwrap();
}

/// Waits until just these workers are alive. Each has its name or its label, and whether it is transient.
async fn until_alive(cluster: &Cluster, expected: &[(&str, bool)]) {
    eventually(&format!("the workers are {expected:?}"), async || {
        let workers = cluster.client.snapshot().await.unwrap().workers;
        let alive = workers.iter().filter(|it| it.state.is_alive());
        let mut alive = Vec::from_iter(alive.map(|it| (it.name.split('~').next().unwrap(), it.transient)));
        alive.sort_unstable();
        alive == expected
    })
    .await;
}
