//! Running the program, and a cluster of it.

use std::fs::File;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tutti_client::{Batch, Client, State};
pub use tutti_testing::is_taken;

use crate::stalls::Stalls;

/// Long enough for a loaded machine. No test asserts a speed.
pub const PATIENCE: Duration = Duration::from_secs(240);
/// A circuit that is proven in milliseconds.
pub const TINY: &str = "--circuit random --slices 4 --rows-log2 8";
/// For [`Cluster::hold`]. Otherwise a batch is refused as soon as the leader notices that its workers are paused.
pub const ALWAYS_ADMIT: &str = "--coordinator-flag=--workers-needed=0";

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// A Python that can run the frozen verifier.
pub fn python() -> PathBuf {
    let own = repository().join(".venv/bin/python3");
    if own.exists() { own } else { "python3".into() }
}

/// `tutti` with these space-separated arguments, in `dir`.
pub fn tutti(dir: &Path, args: &str) -> Command {
    program(env!("CARGO_BIN_EXE_tutti"), dir, args)
}

/// As [`tutti`], for another build of it.
pub fn program(path: &str, dir: &Path, args: &str) -> Command {
    let mut command = Command::new(path);
    command.args(args.split_whitespace()).current_dir(dir).stdin(Stdio::null());
    command.env("XDG_CACHE_HOME", dir.join("cache"));
    command.env("TUTTI_ALLOW_SWAP", "true"); // A test's secrets guard nothing, and its machine may have swap.
    command
}

/// Runs a command that must succeed, and returns its stdout.
#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}; run `cargo xtask test`"));
    assert!(output.status.success(), "{}\nis what this said, and it failed: {command:?}", text(&output));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command that must fail with an error, not a crash, and say `words`.
#[track_caller]
pub fn fails_saying(command: &mut Command, words: &str) {
    let output = command.output().unwrap();
    assert_failed_saying(&output, words, command);
}

#[track_caller]
fn assert_failed_saying(output: &Output, words: &str, command: &Command) {
    let said = text(output);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{}, and it said: {said}\n{command:?}", output.status);
    assert!(said.contains(words), "it did not say `{words}`, but: {said}\n{command:?}");
}

/// What a command says of a node that was too slow for it. A node on a crowded machine can be, at any one moment.
/// Any other refusal is an answer, and is judged.
const NO_ANSWER: [&str; 7] = [
    "the last said: nothing",
    "the last said: error sending request",
    "gave no answer in",
    "no leader answers",
    "no longer leads",
    "the ledger does not answer",
    "too many requests wait for the ledger",
];

/// A node that gave no answer is excused if the machine stalled the cluster for one part in this many of the command's time.
const STALLED_PART_MIN: u32 = 5;

/// Runs a command that may be repeated, and returns its first answer. Only a run that the machine was seen to stall, and in
/// which a node did not answer, shows nothing, and is made again. A cluster that is slow by its own doing fails the test.
#[track_caller]
fn first_full_answer(command: &mut Command, wanted_words: Option<&str>) -> Output {
    let (start, stalls) = (Instant::now(), Stalls::watch(command.get_current_dir().unwrap()));
    loop {
        let sent = Instant::now();
        let output = command.output().unwrap();
        let (said, took) = (text(&output), sent.elapsed());
        let is_wanted = wanted_words.map_or(output.status.success(), |words| said.contains(words));
        let is_void = !is_wanted
            && NO_ANSWER.iter().any(|words| said.contains(words))
            && stalls.around(sent) >= took / STALLED_PART_MIN;
        if !is_void || start.elapsed() > PATIENCE {
            return output;
        }
    }
}

/// As [`succeeds`], for a command that gives each node only a few seconds to answer.
#[track_caller]
pub fn succeeds_once_answered(command: &mut Command) -> String {
    let output = first_full_answer(command, None);
    assert!(output.status.success(), "{}\nis what this said, and it failed: {command:?}", text(&output));
    String::from_utf8(output.stdout).unwrap()
}

/// As [`fails_saying`], for a command that gives each node only a few seconds to answer.
#[track_caller]
pub fn fails_once_answered(command: &mut Command, words: &str) {
    let output = first_full_answer(command, Some(words));
    assert_failed_saying(&output, words, command);
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Whether a process has ended, even if nobody has collected it yet. Its sockets and locks go only with its last thread,
/// which on a busy machine may be long after its first.
pub fn has_ended(pid: u32) -> bool {
    process_stat(pid).is_none_or(|stat| stat.state == 'Z' && stat.num_threads == 1)
}

/// Whether a process has not even begun to end.
pub fn is_running(pid: u32) -> bool {
    process_stat(pid).is_some_and(|stat| stat.state != 'Z')
}

fn process_stat(pid: u32) -> Option<procfs::process::Stat> {
    procfs::process::Process::new(pid as i32).and_then(|process| process.stat()).ok()
}

fn old_copy(path: &Path) -> PathBuf {
    path.with_added_extension("old")
}

/// Copies a folder or a file, for [`put_back`].
pub fn keep_copy(path: &Path) {
    succeeds(Command::new("cp").arg("-aT").arg(path).arg(old_copy(path)));
}

/// Puts the copy that [`keep_copy`] made in place of the original.
pub fn put_back(path: &Path) {
    succeeds(Command::new("rm").arg("-rf").arg(path));
    std::fs::rename(old_copy(path), path).unwrap();
}

/// A child that is killed when it is dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// What a batch can make the circuits of `tutti-poisoned` do.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Poison {
    Abort = b'a',
    /// With a message that quotes the slice's input.
    Panic = b'p',
    /// With a refusal that quotes the slice's input.
    Refuse = b'r',
    Loop = b'l',
    Deadlock = b'd',
    EatMemory = b'm',
    /// The system refuses a small block.
    NoMemory = b'n',
    /// Two seconds of processor time, and then a sound witness.
    Slow = b's',
    Harmless = b'h',
}

/// A running `tutti up`.
pub struct Cluster {
    pub launcher: Running,
    /// Nodes that the test has started again.
    restarted: Vec<Restarted>,
    pub description: Value,
    pub client: Client,
    dir: Folder,
}

struct Restarted {
    name: String,
    process: Running,
    /// How long its log was before this start.
    log_bytes: usize,
}

/// A cluster's folder. If the test fails, the end of each log is printed before the folder goes.
pub struct Folder {
    dir: TempDir,
    held_ports: Vec<UdpSocket>,
    /// The environment of the cluster's nodes and commands.
    pub variables: Vec<(String, String)>,
}

impl Folder {
    pub fn new() -> Folder {
        Folder { dir: tempfile::tempdir().unwrap(), held_ports: Vec::new(), variables: Vec::new() }
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    /// Keeps other tests off the ports of the cluster that runs here, until the folder goes. Its launcher does so only
    /// until it stops.
    fn hold_ports(&mut self) {
        let launch: Value = serde_json::from_slice(&std::fs::read(self.path().join("launch.json")).unwrap()).unwrap();
        let mut ports: Vec<Vec<u16>> = serde_json::from_value(launch["ports"].clone()).unwrap();
        ports.push(serde_json::from_value(launch["member_ports"].clone()).unwrap());
        // After the first launch they are held already.
        self.held_ports.extend(ports.concat().into_iter().flat_map(|port| UdpSocket::bind(("127.0.0.2", port))));
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let logs = std::fs::read_dir(self.path().join("logs")).into_iter().flatten().flatten();
        let logs = logs.map(|log| log.path()).chain([self.path().join("up.log")]);
        for log in logs.filter(|_| std::thread::panicking()) {
            let text = std::fs::read_to_string(&log).unwrap_or_default();
            let lines: Vec<_> = text.lines().collect();
            eprintln!(
                "--- {}\n{}",
                log.file_name().unwrap().display(),
                lines[lines.len().saturating_sub(20)..].join("\n")
            );
        }
    }
}

impl Cluster {
    pub async fn start(flags: &str) -> Cluster {
        Cluster::start_in(Folder::new(), flags).await
    }

    pub async fn start_in(dir: Folder, flags: &str) -> Cluster {
        Cluster::launch(env!("CARGO_BIN_EXE_tutti"), dir, flags).await
    }

    /// A cluster that takes batches from [`Cluster::submit_poisoned`].
    pub async fn start_poisoned(flags: &str) -> Cluster {
        Cluster::launch(env!("CARGO_BIN_EXE_tutti-poisoned"), Folder::new(), flags).await
    }

    /// A cluster of the program at `path`. New keys are on BN254, the faster curve, unless the flags name a curve or a
    /// circom circuit.
    pub async fn launch(path: &str, dir: Folder, flags: &str) -> Cluster {
        let has_curve =
            flags.contains("--curve") || flags.contains(".r1cs") || dir.path().join("keys/manifest.json").exists();
        let curve = if has_curve { "" } else { "--curve bn254" };
        Cluster::launch_with_only(path, dir, &format!("{flags} {curve}")).await
    }

    /// [`Cluster::launch`], with the program's own default for the curve.
    pub async fn launch_with_only(path: &str, mut dir: Folder, flags: &str) -> Cluster {
        let (file, log) = (dir.path().join("cluster.json"), dir.path().join("up.log"));
        let _ = std::fs::remove_file(&file);
        let mut up = program(path, dir.path(), &format!("up --dir . --threads 1 {flags}"));
        up.envs(dir.variables.clone());
        let mut launcher = Running(up.stderr(File::create(&log).unwrap()).spawn().unwrap());
        eventually("the cluster is up", async || {
            assert!(launcher.0.try_wait().unwrap().is_none(), "{}", std::fs::read_to_string(&log).unwrap());
            file.exists()
        })
        .await;
        dir.hold_ports();
        let description: Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
        let urls = description["urls"].as_array().unwrap().iter().map(|url| url.as_str().unwrap().parse().unwrap());
        let ca = description["ca"].as_str().map(|file| std::fs::read(file).unwrap());
        let client = Client::new(urls.collect(), description["token"].as_str().unwrap(), ca.as_deref()).unwrap();
        Cluster { launcher, restarted: Vec::new(), description, client: client.with_patience(PATIENCE), dir }
    }

    /// What `up` says of the cluster. That comes a moment after the cluster is ready.
    pub async fn greeting(&self) -> String {
        let said = || std::fs::read_to_string(self.dir().join("up.log")).unwrap();
        eventually("`up` has ended its greeting", async || said().contains("stops the cluster")).await;
        said()
    }

    /// Signals the launcher, waits until every node has ended, and gives the folder back.
    pub async fn stop(mut self, how: Signal) -> Folder {
        signal(self.launcher.0.id(), how);
        assert_eq!(self.launcher.0.wait().unwrap().success(), how != Signal::KILL);
        self.restarted.clear();
        eventually("every node has ended", async || self.names("").iter().all(|name| has_ended(self.pid(name)))).await;
        self.dir
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn url(&self) -> &str {
        self.description["urls"][0].as_str().unwrap()
    }

    pub fn token(&self) -> &str {
        self.description["token"].as_str().unwrap()
    }

    pub fn tutti(&self, args: &str) -> Command {
        let mut command = tutti(self.dir(), args);
        command.envs(self.dir.variables.clone());
        command
    }

    /// A file among the nodes' logs, for the output of another process. It is shown if the test fails.
    pub fn new_log(&self, name: &str) -> File {
        File::create(self.dir().join(format!("logs/{name}.log"))).unwrap()
    }

    /// The nodes whose role starts with `role`.
    pub fn names(&self, role: &str) -> Vec<String> {
        let nodes = self.description["processes"].as_array().unwrap().iter();
        let nodes = nodes.filter(|node| node["role"].as_str().unwrap().starts_with(role));
        nodes.map(|node| node["name"].as_str().unwrap().to_owned()).collect()
    }

    fn index(&self, name: &str) -> usize {
        self.names("").iter().position(|known| known == name).unwrap()
    }

    pub fn node(&self, name: &str) -> &Value {
        &self.description["processes"][self.index(name)]
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.node(name)["pid"].as_u64().unwrap() as u32
    }

    pub fn log(&self, name: &str) -> String {
        std::fs::read_to_string(self.node(name)["log"].as_str().unwrap()).unwrap()
    }

    pub fn argv(&self, name: &str) -> Vec<String> {
        serde_json::from_value(self.node(name)["argv"].clone()).unwrap()
    }

    /// The value of one of a node's flags.
    pub fn flag(&self, name: &str, flag: &str) -> String {
        self.argv(name).iter().find_map(|arg| arg.strip_prefix(flag)?.strip_prefix('=')).unwrap().to_owned()
    }

    /// Signals a node, and waits until it has ended.
    pub async fn end(&self, name: &str, how: Signal) {
        signal(self.pid(name), how);
        eventually(&format!("{name} has ended"), async || has_ended(self.pid(name))).await;
    }

    /// Kills the nodes whose role starts with `role`, and that still run.
    pub async fn end_all(&self, role: &str) {
        let running = Vec::from_iter(self.names(role).into_iter().filter(|name| !has_ended(self.pid(name))));
        futures::future::join_all(running.iter().map(|name| self.end(name, Signal::KILL))).await;
    }

    pub fn restart_all(&mut self, role: &str) {
        self.names(role).iter().for_each(|name| self.restart(name, &[]));
    }

    /// Kills the coordinators, and deletes their disks and the archive's folder.
    pub async fn lose_every_copy(&self) {
        self.end_all("coordinator").await;
        self.names("coordinator").iter().for_each(|name| self.wipe(name));
        std::fs::remove_dir_all(self.archive()).unwrap();
    }

    /// The archive's folder.
    pub fn archive(&self) -> PathBuf {
        self.dir().join("archive")
    }

    pub async fn leader(&self) -> String {
        self.client.status().await.unwrap().leader
    }

    pub async fn standbys(&self) -> Vec<String> {
        let leader = self.leader().await;
        self.names("coordinator").into_iter().filter(|name| *name != leader).collect()
    }

    /// The processes that a node has started, and that have not ended.
    pub fn children(&self, name: &str) -> Vec<u32> {
        let stats = procfs::process::all_processes().unwrap().filter_map(|process| process.ok()?.stat().ok());
        stats
            .filter(|stat| stat.ppid as u32 == self.pid(name) && stat.state != 'Z')
            .map(|stat| stat.pid as u32)
            .collect()
    }

    /// Signals a node and the processes that it has started. After `STOP`, waits until they have stopped.
    pub fn signal_with_children(&self, name: &str, how: Signal) {
        let (pid, children) = (self.pid(name), self.children(name));
        if how == Signal::STOP {
            [pid].into_iter().chain(children).for_each(tutti_testing::pause);
        } else {
            children.into_iter().chain([pid]).for_each(|pid| signal(pid, how));
        }
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.node(name)["data_dir"].as_str().unwrap().into()
    }

    pub fn wipe(&self, name: &str) {
        std::fs::remove_dir_all(self.data_dir(name)).unwrap();
    }

    /// `tutti ledger` with these arguments, on the archive and the running coordinators.
    pub fn ledger(&self, args: &str) -> Command {
        let coordinators = Vec::from_iter(self.names("coordinator").iter().map(|name| self.flag(name, "--listen")));
        self.tutti(&format!("ledger {args} {} --coordinators {}", self.archive_flags(), coordinators.join(",")))
    }

    /// The same, on the disks of coordinators that are stopped.
    pub fn stopped_ledger(&self, args: &str) -> Command {
        let mut command = self.tutti(&format!("ledger {args} {}", self.archive_flags()));
        command
            .args(self.names("coordinator").iter().map(|name| format!("--data-dir={}", self.data_dir(name).display())));
        command
    }

    /// How a command reaches the archive.
    pub fn archive_flags(&self) -> String {
        match self.names("ledger").first() {
            Some(member) => format!("--members {} --credentials credentials", self.flag(member, "--members")),
            None => format!("--archive {} --credentials credentials", self.flag("coordinator-0", "--archive")),
        }
    }

    /// Waits until every copy and member works, and has caught up.
    pub async fn copies_work(&self) {
        eventually("every copy works", async || self.ledger("status").output().unwrap().status.success()).await;
    }

    /// What one coordinator answers to a `GET`, if anything.
    pub async fn status_code(&self, coordinator: &str, path: &str) -> Option<u16> {
        Some(self.request(coordinator, "GET", path).send().await.ok()?.status().as_u16())
    }

    /// One request to one coordinator, with the token and with no retries.
    pub fn request(&self, coordinator: &str, method: &str, path: &str) -> reqwest::RequestBuilder {
        self.request_as(self.token(), coordinator, method, path)
    }

    pub fn request_as(&self, token: &str, coordinator: &str, method: &str, path: &str) -> reqwest::RequestBuilder {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap();
        let url = format!("http://{}{path}", self.flag(coordinator, "--api"));
        http.request(method.parse().unwrap(), url).bearer_auth(token)
    }

    /// Has a node run this program from its next restart on.
    pub fn use_program(&mut self, name: &str, path: &str) {
        let index = self.index(name);
        self.description["processes"][index]["argv"][0] = path.into();
    }

    /// Runs a node's argv again, with each of `changes` in place of the flag of that name.
    pub fn restart(&mut self, name: &str, changes: &[String]) {
        self.restart_with_variables(name, changes, &[]);
    }

    /// As [`Cluster::restart`], with these environment variables set.
    pub fn restart_with_variables(&mut self, name: &str, changes: &[String], variables: &[(&str, &str)]) {
        let mut argv = self.argv(name);
        argv.retain(|arg| changes.iter().all(|change| change.split('=').next() != arg.split('=').next()));
        let log = File::options().append(true).open(self.node(name)["log"].as_str().unwrap()).unwrap();
        let log_bytes = self.log(name).len();
        let mut command = Command::new(&argv[0]);
        command.current_dir(self.dir()).envs(self.dir.variables.clone());
        let child = command.args(&argv[1..]).args(changes).envs(variables.iter().copied()).stderr(log).spawn().unwrap();
        let index = self.index(name);
        self.description["processes"][index]["pid"] = child.id().into();
        self.restarted.push(Restarted { name: name.into(), process: Running(child), log_bytes });
    }

    /// Waits until the cluster is ready, with every worker that was restarted. A leader that has not yet noticed a
    /// worker's death says that it is ready too, so the status alone does not show that.
    pub async fn ready(&self) {
        for Restarted { name, process, log_bytes } in &self.restarted {
            if name.starts_with("worker") && process.0.id() == self.pid(name) {
                eventually(&format!("{name} has come back"), async || {
                    let has_ended = has_ended(process.0.id());
                    let log = self.log(name).split_off(*log_bytes);
                    let is_back = log.contains("following a leader");
                    assert!(is_back || !has_ended, "{name} did not start:\n{log}");
                    is_back
                })
                .await;
            }
        }
        eventually("the cluster is ready", async || self.client.status().await.unwrap().ready).await;
    }

    /// Whether one of the problems in the status has these words.
    pub async fn has_problem(&self, words: &str) -> bool {
        self.client.status().await.unwrap().problems.iter().any(|problem| problem.contains(words))
    }

    /// Waits until this very coordinator reports a ready cluster.
    pub fn answers(&self, coordinator: &str) {
        let url = format!("http://{}", self.flag(coordinator, "--api"));
        succeeds(&mut self.tutti(&format!("status --wait-ready --url {url} --token-file credentials/token")));
    }

    /// Writes the file `batch`, and returns it.
    pub fn generate(&self, seed: u64) -> Bytes {
        succeeds(&mut self.tutti(&format!("generate --dir . --seed {seed} --out batch")));
        std::fs::read(self.dir().join("batch")).unwrap().into()
    }

    pub async fn submit(&self, seed: u64) -> u64 {
        self.client.submit(self.generate(seed), &format!("batch-{seed}")).await.unwrap().batch_id
    }

    /// Submits a batch that is valid but for what it does to whoever builds the witness of `slice`.
    pub async fn submit_poisoned(&self, seed: u64, poison: Poison, slice: u8) -> u64 {
        let batch = [&self.generate(seed)[..], b"POISON", &[poison as u8, slice]].concat();
        self.client.submit(batch.into(), &format!("batch-{seed}")).await.unwrap().batch_id
    }

    /// A batch of `tutti-poisoned` that is split before its seal, with this poison in slice 2.
    pub fn generate_early(&self, seed: u64, poison: Poison) -> Vec<u8> {
        [b"POISON", &[poison as u8, 2][..], &self.generate(seed)].concat()
    }

    pub async fn prove(&self, seed: u64) -> Batch {
        self.proof(self.submit(seed).await).await
    }

    /// Waits for a batch's proof, writes it to the file `receipt-ID`, and verifies it.
    pub async fn proof(&self, id: u64) -> Batch {
        let batch = tokio::time::timeout(PATIENCE, self.client.outcome(id)).await.expect("an outcome").unwrap();
        assert!(matches!(batch.state, State::Published { .. }), "{batch:?}");
        std::fs::write(self.dir().join(format!("receipt-{id}")), serde_json::to_vec(&batch).unwrap()).unwrap();
        succeeds(&mut self.tutti(&format!("verify --key keys/verifying-key.hex receipt-{id}")));
        batch
    }

    /// Waits for a batch to fail, and returns the reason.
    pub async fn failure(&self, id: u64) -> String {
        let batch = tokio::time::timeout(PATIENCE, self.client.outcome(id)).await.expect("an outcome").unwrap();
        let State::Failed { reason } = batch.state else { panic!("batch {id} was proven") };
        reason
    }

    pub fn signal_workers(&self, how: Signal) {
        self.names("worker").iter().for_each(|worker| signal(self.pid(worker), how));
    }

    /// The processor time that the workers have had, in ticks.
    fn worker_ticks(&self) -> u64 {
        let stat = |name: &String| procfs::process::Process::new(self.pid(name) as i32).unwrap().stat().unwrap();
        self.names("worker").iter().map(stat).map(|stat| stat.utime + stat.stime).sum()
    }

    /// Whether any worker has a thread, or an executor, that is running or waits for a core.
    fn is_any_worker_runnable(&self) -> bool {
        let workers = Vec::from_iter(self.names("worker").iter().map(|name| self.pid(name) as i32));
        let is_ours = |process: &procfs::process::Process| {
            process.stat().is_ok_and(|stat| workers.contains(&stat.pid) || workers.contains(&stat.ppid))
        };
        let processes = procfs::process::all_processes().unwrap().flatten().filter(is_ours);
        let mut threads = processes.filter_map(|process| process.tasks().ok()).flatten().flatten();
        threads.any(|thread| thread.stat().is_ok_and(|stat| stat.state == 'R'))
    }

    /// On a crowded machine a busy worker may get no processor time for a while, so its ticks alone do not show this.
    pub async fn workers_are_idle(&self) {
        eventually("the workers are idle", async || {
            let before = self.worker_ticks();
            tokio::time::sleep(Duration::from_millis(500)).await;
            self.worker_ticks() <= before + 1 && !self.is_any_worker_runnable()
        })
        .await;
    }

    /// Pauses the workers and submits these batches.
    pub async fn hold(&self, batches: impl IntoIterator<Item = Bytes>) {
        self.pause_workers();
        for batch in batches {
            self.submit_next(batch).await;
        }
    }

    /// Saves a batch under the next id, wherever in its chain it starts.
    pub async fn submit_next(&self, batch: Bytes) -> u64 {
        let id = self.client.status().await.unwrap().last_accepted + 1;
        self.client.submit_as(id, batch, tutti_client::Rewind::No).await.unwrap().batch_id
    }

    /// From now on, batches are saved but not proven.
    pub fn pause_workers(&self) {
        let admits = self.argv("coordinator-0").iter().any(|arg| ALWAYS_ADMIT.ends_with(arg));
        assert!(admits, "start this cluster with ALWAYS_ADMIT");
        self.names("worker").iter().for_each(|worker| tutti_testing::pause(self.pid(worker)));
    }

    /// The frozen verifier, on a receipt in the cluster's folder.
    pub fn frozen_verifier(&self, receipt: &str) -> Command {
        let mut command = Command::new(python());
        command.arg(repository().join("docs/protocol/verify.py")).args(["keys/verifying-key.hex", receipt]);
        command.current_dir(self.dir());
        command
    }
}
