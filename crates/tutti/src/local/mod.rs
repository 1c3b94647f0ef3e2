//! A whole cluster on this machine, with a process for each node.
//!
//! ```text
//! DIR/keys/  DIR/credentials/    made once, and shared by the nodes
//! DIR/archive/                   the ledger's archive, unless members are that
//! DIR/data/NAME/                 one node's disk, which may be deleted
//! DIR/shared/                    what a crowd of workers shares, which may be deleted too
//! DIR/logs/NAME.log
//! DIR/launch.json                what must stay the same when the cluster resumes
//! DIR/cluster.json               there while the cluster is up
//! ```

pub mod detach;
mod fleet;
mod launch;
mod ledger;
mod nodes;
mod options;
mod ports;
mod process;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use launch::Launch;
pub use nodes::is_spot;
pub use options::{Options, one_three_or_five};
pub use ports::Port;
use process::Process;
pub use process::{LAUNCHER_VARIABLE, end_with_launcher};
use rustix::process::Signal;
use tutti_client::Client;

use crate::credentials::{self, CREDENTIALS};
pub use crate::description::{Description, Node, Role};
use crate::keys::{KEYS, Keys};
use crate::{Circuits, Fleet, description, files, logs, progress};

const READY_POLL_PERIOD: Duration = Duration::from_millis(50);
/// A node that ends is noticed only between two looks at the cluster, so a look is short at first. It may take a tenth of
/// the wait so far, within these bounds, or a cluster that answers slowly would never be found ready.
const LOOK_TIME_MIN: Duration = Duration::from_secs(1);
const LOOK_TIME_MAX: Duration = Duration::from_secs(30);

/// A running cluster. Dropping it kills every node with SIGKILL, which they must survive anyway.
pub struct Cluster {
    pub dir: PathBuf,
    pub keys: Keys,
    pub fleet: Fleet,
    pub description: Description,
    pub client: Client,
    /// In the order of the description's.
    processes: Vec<Process>,
    members: Option<tutti_members::Client>,
    _ports: Vec<ports::Port>,
    _lock: File,
}

impl Cluster {
    /// Makes what `dir` lacks, starts the nodes, and returns once every worker holds its keys.
    pub async fn start(
        dir: &Path,
        options: &Options,
        logs: &logs::Options,
        circuits: &Arc<dyn Circuits>,
    ) -> Result<Self> {
        files::create_dir(&dir.join("logs"))?;
        let dir = dir.canonicalize()?;
        let lock = File::options().create(true).append(true).open(dir.join(detach::LOCK))?;
        lock.try_lock().ok().with_context(|| format!("a cluster already runs in {}; stop it first", dir.display()))?;
        Description::remove_stale(&dir)?;

        let (mut launch, ports) = Launch::prepare(&dir, options)?;
        let keys = launch.keys(&dir.join(KEYS), circuits).await?;
        let credentials = dir.join(CREDENTIALS);
        credentials::ensure(&credentials)?;
        if launch.spot_percent > Some(0) {
            credentials::ensure_join_token(&credentials)?;
        }
        launch.save(&dir)?;

        let plan = nodes::Plan::new(&dir, options, &launch, &keys, logs)?;
        let fleet = plan.fleet;
        let description = Description {
            urls: plan.urls(),
            token: credentials::listed_token(&credentials)?,
            ca: options.api_tls.then(|| credentials.join("api-ca.pem")),
            warning: keys.warning().map(String::from),
            launcher_pid: Some(std::process::id()),
            processes: plan.nodes(),
        };
        let client = description.client()?;
        let site = plan.site();
        let mut cluster = Cluster {
            dir,
            keys,
            fleet,
            description,
            client,
            processes: Vec::new(),
            members: site.member_client()?,
            _ports: ports,
            _lock: lock,
        };
        cluster.start_nodes(launch.member_ports.len())?;
        let dir = cluster.dir.clone();
        tokio::select! {
            prepared = ledger::prepare(&dir, &site, &mut launch) => prepared?,
            ended = cluster.first_end() => return Err(ended),
        }
        let spinner = progress::spinner("Starting the nodes, and waiting until the workers hold their keys");
        cluster.start_nodes(cluster.description.processes.len())?;
        cluster.ready(progress::hindrances(&spinner)).await?;
        Ok(cluster)
    }

    /// Starts more nodes, in their order, until `count` run.
    fn start_nodes(&mut self, count: usize) -> Result<()> {
        for node in &mut self.description.processes[self.processes.len()..count] {
            self.processes.push(Process::start(node, &[])?);
        }
        Ok(())
    }

    async fn first_end(&mut self) -> anyhow::Error {
        loop {
            if let Err(ended) = self.check_running() {
                return ended;
            }
            tokio::time::sleep(READY_POLL_PERIOD).await;
        }
    }

    fn check_running(&mut self) -> Result<()> {
        if let Some((node, status)) = self.newly_ended().first() {
            bail!("{} ended ({status}). The end of {}:\n{}", node.name, node.log.display(), log_tail(&node.log));
        }
        Ok(())
    }

    /// Waits until every node works and every worker holds its keys, then writes `cluster.json`.
    /// Meanwhile `tell` hears what it waits for.
    pub async fn ready(&mut self, mut tell: impl FnMut(String)) -> Result<()> {
        let began = Instant::now();
        loop {
            self.check_running()?;
            match self.hindrance((began.elapsed() / 10).clamp(LOOK_TIME_MIN, LOOK_TIME_MAX)).await? {
                Some(hindrance) => tell(hindrance),
                None => break,
            }
            tokio::time::sleep(READY_POLL_PERIOD).await;
        }
        files::publish_json(&self.dir.join(description::FILE), &self.description)
    }

    /// Why the cluster is not whole yet. It admits batches with less, but then one fault could stop it.
    async fn hindrance(&mut self, patience: Duration) -> Result<Option<String>> {
        let client = self.client.clone().with_patience(patience);
        match client.status_of_any_queue().await {
            Ok(Some(status)) if status.ready && (status.admitting || needs_other_keys(&status.problems)) => {}
            Ok(Some(status)) => {
                self.replace_workers(&status.credentials.map(|it| it.revoked).unwrap_or_default()).await?;
                return Ok(Some(status.problems.first().cloned().unwrap_or_default()));
            }
            // With no queue, there are no keys to wait for.
            Ok(None) => match client.snapshot().await {
                Ok(snapshot) => self.replace_workers(&snapshot.revoked).await?,
                Err(error) => return Ok(Some(format!("no coordinator leads yet: {error}"))),
            },
            Err(error) => return Ok(Some(format!("no coordinator leads yet: {error}"))),
        }
        if let Some(url) = self.client.unready().await.first() {
            return Ok(Some(format!("the coordinator at {url} is not ready yet")));
        }
        let Some(members) = &self.members else { return Ok(None) };
        Ok(members.status().await.problems().into_iter().next())
    }

    /// A name is revoked for good, so a worker that has one of these makes way for one with the next free name.
    async fn replace_workers(&mut self, revoked: &[String]) -> Result<()> {
        let is_revoked = |node: &Node| node.role == Role::Worker && revoked.contains(&node.name);
        while let Some(index) = self.description.processes.iter().position(is_revoked) {
            let nodes = &self.description.processes;
            let is_free = |name: &String| !revoked.contains(name) && nodes.iter().all(|node| node.name != *name);
            let name = (0_u64..).map(|k| format!("worker-{k}")).find(is_free).expect("the names never end");
            self.replace(index, name).await?;
        }
        Ok(())
    }

    /// Kills a node if it still runs, and starts one of another name in its place, with a disk of its own.
    pub async fn replace(&mut self, node: usize, name: String) -> Result<()> {
        self.description.processes[node] = nodes::renamed(&self.description.processes[node], name);
        self.restart(node, &[]).await
    }

    /// The nodes of one role, each with the index that the other methods take.
    pub fn nodes(&self, role: Role) -> impl Iterator<Item = (usize, &Node)> {
        self.description.processes.iter().enumerate().filter(move |(_, node)| node.role == role)
    }

    /// Every node that is in the same zone as this one.
    pub fn zone_of(&self, node: usize) -> Vec<usize> {
        let nodes = &self.description.processes;
        (0..nodes.len()).filter(|&other| nodes[other].zone == nodes[node].zone).collect()
    }

    /// The nodes that have ended since the last call. This also clears their pids from the system.
    pub fn newly_ended(&mut self) -> Vec<(&Node, std::process::ExitStatus)> {
        let nodes = self.description.processes.iter().zip(&mut self.processes);
        nodes.filter_map(|(node, process)| Some((node, process.newly_ended()?))).collect()
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        self.processes[node].signal(signal);
    }

    pub fn give_notice(&self, node: usize) {
        self.processes[node].give_notice();
    }

    /// Kills a node if it still runs, and starts it again with `more_flags` after its own.
    pub async fn restart(&mut self, node: usize, more_flags: &[&str]) -> Result<()> {
        self.processes[node].kill().await;
        self.processes[node] = Process::start(&mut self.description.processes[node], more_flags)?;
        Ok(())
    }

    /// Kills every node, and waits until they have let go of their files and ports.
    pub async fn stop(mut self) {
        self.processes.iter().for_each(|process| process.signal(Signal::KILL));
        for process in &mut self.processes {
            process.kill().await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(self.dir.join(description::FILE));
    }
}

/// Whether batches are refused until the user mends or changes the keys, which may take a cluster that is up.
fn needs_other_keys(problems: &[String]) -> bool {
    problems.iter().any(|problem| problem.contains("` prove nothing") || problem.contains("until `tutti keys remove"))
}

fn log_tail(log: &Path) -> String {
    let text = std::fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}
