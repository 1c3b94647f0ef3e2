//! Guards as separate processes, and the means to hurt them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use clap::Parser;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use tutti_guard::{Cluster, Options};
use tutti_ledger::etcd::{Client, barrier};
use tutti_ledger::{Error, KeySetRecord, Ledger, QueueChange, QueueSettings, credentials};

/// Only a hang should reach this, even on a loaded machine.
pub const PATIENCE: Duration = Duration::from_secs(180);
/// The one queue of these tests.
pub const QUEUE: &str = tutti_ledger::DEFAULT_QUEUE;
const GUARD_FLAGS: &str = "GUARD_FLAGS";

/// Not a test: the rig runs this program again, with this name, to get a guard in a process of its own.
#[tokio::test]
#[ignore = "the other tests run it"]
async fn guard_process() {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        options: Options,
    }
    if let Ok(flags) = std::env::var(GUARD_FLAGS) {
        tracing_subscriber::fmt().with_writer(std::io::stderr).init();
        tutti_guard::run(Flags::parse_from(flags.lines()).options).await.unwrap();
    }
}

/// Not a test: a guard runs this program again, with this name, as its lobby.
#[test]
fn ledger_lobby() {
    tutti_guard::serve_if_lobby();
}

pub struct Rig {
    pub cluster: Cluster,
    /// Holds the credentials, disks and logs, and comes first in the guards' PATH.
    pub dir: TempDir,
    pub quota_mib: u64,
    pub memory_mib: u64,
    pub bind: Option<String>,
    /// Whether the guards run in `dir`, and their PATH names it as `.`.
    pub has_relative_path: bool,
    /// Whether member K runs in the network namespace "hostK".
    has_namespaces: bool,
    guards: Vec<Option<Child>>,
}

impl Rig {
    /// A new ledger on loopback.
    pub async fn running() -> Self {
        Self::on_loopback().found().await
    }

    /// A new ledger of five members on loopback.
    pub async fn five_running() -> Self {
        Self::with_ports([2400, 2410, 2420, 2430, 2440]).found().await
    }

    /// As [`Rig::running`], for a test that puts an earlier database beside a later log. No database can be older than the
    /// log's last snapshot, and the guards' probes alone would bring one every half minute.
    pub async fn running_with_no_snapshots() -> Self {
        let rig = Self::on_loopback();
        rig.intercept("etcd", r#"case $* in *--pre-vote*) set -- "$@" --snapshot-count=1000000;; esac"#);
        rig.found().await
    }

    /// Nothing runs yet.
    pub fn on_loopback() -> Self {
        Self::with_ports([2400, 2410, 2420])
    }

    /// A random loopback address keeps the ports apart from those of other tests.
    fn with_ports<const N: usize>(ports: [u16; N]) -> Self {
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        Self::new(ports.map(|port| format!("{host}:{port}")), false)
    }

    pub fn new<const N: usize>(members: [String; N], has_namespaces: bool) -> Self {
        tutti_guard::find_etcd("etcd".as_ref()).unwrap_or_else(|error| panic!("{error}"));
        let dir = tempfile::tempdir().unwrap();
        credentials::create(dir.path()).unwrap();
        let members = members.iter().map(|member| member.parse().unwrap()).collect();
        let cluster = Cluster { members, credentials: dir.path().into() };
        Self {
            cluster,
            dir,
            quota_mib: 8192,
            memory_mib: 1024,
            bind: None,
            has_relative_path: false,
            has_namespaces,
            guards: (0..N).map(|_| None).collect(),
        }
    }

    pub async fn found(mut self) -> Self {
        self.start_all();
        tutti_guard::init(&self.cluster).await.unwrap();
        add_queue(&self.ledger()).await;
        self
    }

    pub fn ledger(&self) -> Ledger {
        Ledger::etcd(&self.cluster.members, self.dir.path()).unwrap()
    }

    pub fn etcd(&self, member: usize) -> Client {
        Client::new(&self.cluster.members[member], &credentials::Identity::load(self.dir.path()).unwrap()).unwrap()
    }

    pub fn data_dir(&self, member: usize) -> PathBuf {
        self.dir.path().join(format!("data-{member}"))
    }

    /// Starts the guard, always with the same flags, unless it is running.
    pub fn start(&mut self, member: usize) {
        let members: Vec<_> = self.cluster.members.iter().map(ToString::to_string).collect();
        let mut flags = format!(
            "guard\n--member={member}\n--members={}\n--credentials={}\n--data-dir={}\n--quota-mib={}\n--memory-mib={}",
            members.join(","),
            self.cluster.credentials.display(),
            self.data_dir(member).display(),
            self.quota_mib,
            self.memory_mib,
        );
        flags.extend(self.bind.iter().map(|ip| format!("\n--bind={ip}")));
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]);
        if self.has_namespaces {
            command.args(["nsenter", &format!("--net=/run/netns/host{member}")]);
        }
        command.arg(std::env::current_exe().unwrap()).args([
            "rig::guard_process",
            "--exact",
            "--ignored",
            "--nocapture",
        ]);
        let log = File::options().create(true).append(true).open(self.log(member)).unwrap();
        command.env("PATH", format!("{}:{}", self.dir.path().display(), std::env::var("PATH").unwrap()));
        if self.has_relative_path {
            command.current_dir(&self.dir).env("PATH", format!(".:{}", std::env::var("PATH").unwrap()));
        }
        command.env(GUARD_FLAGS, flags).stdout(Stdio::null()).stderr(log);
        self.guards[member].get_or_insert_with(|| command.spawn().unwrap());
    }

    pub fn start_all(&mut self) {
        (0..self.guards.len()).for_each(|member| self.start(member));
    }

    /// Kills the guard alone, and waits for its etcd and that one's lobby to die of that.
    pub fn kill(&mut self, member: usize) {
        let descendants = [self.etcd_pid(member), self.lobby_pid(member)];
        if let Some(mut guard) = self.guards[member].take() {
            guard.kill().and_then(|()| guard.wait()).unwrap();
        }
        let deadline = Instant::now() + PATIENCE;
        while descendants.into_iter().flatten().any(is_alive) {
            assert!(Instant::now() < deadline, "etcd outlived its guard");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Stops the guard as an operator would.
    pub fn terminate(&mut self, member: usize) {
        signal("TERM", self.guard_pid(member));
        assert!(self.guards[member].take().unwrap().wait().unwrap().success());
    }

    pub fn kill_all(&mut self) {
        (0..self.guards.len()).for_each(|member| self.kill(member));
    }

    pub fn guard_pid(&self, member: usize) -> Option<u32> {
        self.guards[member].as_ref().map(Child::id)
    }

    pub fn etcd_pid(&self, member: usize) -> Option<u32> {
        child_of(self.guard_pid(member)?)
    }

    pub fn lobby_pid(&self, member: usize) -> Option<u32> {
        child_of(self.etcd_pid(member)?)
    }

    /// Runs `read` while nothing changes a member's disk. Its guard writes there too, and may wake its etcd.
    pub fn while_paused<T>(&self, member: usize, read: impl FnOnce() -> T) -> T {
        let paused = pause_with_descendants(self.guard_pid(member).unwrap());
        let found = read();
        paused.into_iter().rev().for_each(|pid| signal("CONT", Some(pid)));
        found
    }

    /// Copies the disk of a member that is down or paused.
    pub fn keep_copy(&self, member: usize) {
        copy(&self.data_dir(member), &self.data_dir(member).with_extension("old"));
    }

    pub fn put_back_copy(&self, member: usize) {
        copy(&self.data_dir(member).with_extension("old"), &self.data_dir(member));
    }

    pub fn wipe(&self, member: usize) {
        fs::remove_dir_all(self.data_dir(member)).ok();
    }

    /// Has the guards run this shell code before each run of `program`, with the program's arguments.
    pub fn intercept(&self, program: &str, code: &str) {
        let script = format!("#!/bin/sh\n{code}\nexec $(PATH=${{PATH#*:}}; command -v {program}) \"$@\"\n");
        // A shell writes it, since a file that this process has open for writing cannot be run.
        let mut write = Command::new("sh");
        write.args(["-c", r#"printf %s "$1" >"$0"; chmod +x "$0""#]).arg(self.dir.path().join(program)).arg(script);
        assert!(write.status().unwrap().success());
    }

    /// Has etcd itself enforce the quota, as an earlier release's guard does. `code` is as for [`Rig::intercept`].
    pub fn set_hard_quota(&mut self, mib: u64, code: &str) {
        self.quota_mib = mib;
        self.intercept("etcd", &format!("set -- \"$@\" --quota-backend-bytes={}\n{code}", mib << 20));
    }

    /// Holds back each etcd that is about to start with an empty disk, until [`Rig::release_empty_members`].
    pub fn hold_empty_members(&self) {
        let held = self.dir.path().join("held");
        fs::create_dir(&held).unwrap();
        let find_disk = r#"for word; do [ "$last" = --data-dir ] && disk=$word; last=$word; done"#;
        let wait = format!("touch {0}/$$ && while [ -e {0} ]; do sleep 0.1; done", held.display());
        self.intercept("etcd", &format!("{find_disk}\n[ -n \"$disk\" ] && [ ! -e \"$disk/member/wal\" ] && {wait}"));
    }

    /// How many etcd processes have been held back.
    pub fn held_members(&self) -> usize {
        fs::read_dir(self.dir.path().join("held")).unwrap().count()
    }

    pub fn release_empty_members(&self) {
        fs::rename(self.dir.path().join("held"), self.dir.path().join("released")).unwrap();
    }

    /// The indexes of a member's snapshots, as in their files' names.
    pub fn snapshots(&self, member: usize) -> BTreeSet<String> {
        let files = fs::read_dir(self.data_dir(member).join("etcd/member/snap")).into_iter().flatten().flatten();
        let index = |name: &str| Some(name.strip_suffix(".snap")?.split_once('-')?.1.to_owned());
        files.filter_map(|file| index(file.file_name().to_str()?)).collect()
    }

    /// Waits until all that a member has applied is in its database, and before the snapshot from which its log is read.
    pub async fn takes_a_snapshot(&self, member: usize) {
        let etcd = self.etcd(member);
        // One may have begun already. etcd commits its database before each, and notes each in its log before the next.
        for _ in 0..3 {
            let before = self.snapshots(member).pop_last();
            until("the member takes a snapshot", async || {
                futures::future::join_all((0..50).map(|_| etcd.call(barrier(), Duration::from_secs(3)))).await;
                self.snapshots(member).pop_last() > before
            })
            .await;
        }
    }

    pub async fn working(&self) -> Vec<bool> {
        tutti_guard::status(&self.cluster).await.unwrap().iter().map(|member| member.works).collect()
    }

    /// Which members' etcd can commit, whatever their guards say.
    pub async fn committing(&self) -> Vec<bool> {
        tutti_guard::status(&self.cluster).await.unwrap().iter().map(|member| member.commits).collect()
    }

    /// Waits until all the members vote.
    pub async fn healed(&self) {
        until("all the members work", async || !self.working().await.contains(&false)).await;
    }

    /// Checks, for a few elections' time, that no member serves.
    pub async fn stays_shut(&self) {
        let end = Instant::now() + Duration::from_secs(4);
        while Instant::now() < end {
            assert_eq!(self.committing().await, vec![false; self.guards.len()]);
            sleep(Duration::from_millis(200)).await;
        }
    }

    pub async fn says(&self, member: usize, words: &str) {
        until(words, async || tutti_guard::status(&self.cluster).await.unwrap()[member].detail.contains(words)).await;
    }

    pub fn log(&self, member: usize) -> PathBuf {
        self.dir.path().join(format!("{member}.log"))
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.kill_all();
        for member in (0..self.guards.len()).filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.log(member)).unwrap_or_default();
            let lines: Vec<_> = log.lines().map(|line| line.chars().take(260).collect::<String>()).collect();
            eprintln!("--- member {member}\n{}", lines[lines.len().saturating_sub(40)..].join("\n"));
        }
    }
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "waited in vain for: {what}");
        sleep(Duration::from_millis(50)).await;
    }
}

/// The ledger's first definite answer. That it gave none in time says nothing of what it holds.
pub async fn answer<T>(mut ask: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    let mut answer = None;
    until("the ledger answers", async || !matches!(answer.insert(ask().await), Err(Error::Unavailable(_)))).await;
    answer.unwrap()
}

/// Runs a command whose arguments hold no spaces.
pub fn run(line: &str) {
    let mut words = line.split_whitespace();
    assert!(Command::new(words.next().unwrap()).args(words).status().unwrap().success(), "{line}");
}

/// Sends a signal, unless the process has ended. After `STOP`, waits until it has stopped.
pub fn signal(name: &str, pid: Option<u32>) {
    if name == "STOP" { pid.into_iter().for_each(tutti_testing::pause) } else { send_signal(name, pid) }
}

/// As [`signal`], with no wait, for a pause that must have a certain length.
pub fn send_signal(name: &str, pid: Option<u32>) {
    if let Some(pid) = pid {
        Command::new("sh").arg("-c").arg(format!("kill -{name} {pid} 2>/dev/null")).status().unwrap();
    }
}

/// Returns the processes, once all their threads have stopped.
pub fn pause_with_descendants(root: u32) -> Vec<u32> {
    tutti_testing::pause(root);
    [root].into_iter().chain(children_of(root).into_iter().flat_map(pause_with_descendants)).collect()
}

fn child_of(pid: u32) -> Option<u32> {
    children_of(pid).first().copied()
}

fn children_of(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
    let children = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("children")).ok());
    children.collect::<String>().split_whitespace().map(|child| child.parse().unwrap()).collect()
}

fn is_alive(pid: u32) -> bool {
    let is_zombie = fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| stat.contains(") Z "));
    fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|threads| threads.count() > usize::from(is_zombie))
}

fn copy(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").args(["-a", "--sparse=always"]).args([from, to]).status().unwrap().success());
}

/// Adds [`QUEUE`] to a new ledger, and leaves the seat free.
pub async fn add_queue(ledger: &Ledger) {
    until("the queue is added", async || {
        let term = ledger.campaign("founder", "").await;
        let add = QueueChange::Add { settings: QueueSettings::default(), keys: KeySetRecord::default() };
        let added = term.change_queue(QUEUE, add).await;
        term.resign().await;
        added.is_ok()
    })
    .await;
}
