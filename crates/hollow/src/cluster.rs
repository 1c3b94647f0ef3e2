//! The real nodes. Each is this program again, in which it is `tutti` with one more circuit.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tutti::{LAUNCHER_VARIABLE, Port};
use tutti_client::Client;
use tutti_net::credentials;

/// This user's settings may be those of another cluster.
const NO_SETTINGS: &str = "--config=/dev/null";
/// What the leader logs when it stops counting on a worker that is still connected.
const ALARMS: [&str; 2] = ["a worker is silent", "seems hung"];

/// Whether this process is one of the nodes, or a child of one.
pub fn is_node() -> bool {
    std::env::var_os(LAUNCHER_VARIABLE).is_some() || tutti_executor::is_executor()
}

/// Dropping it kills the nodes.
pub struct Cluster {
    dir: PathBuf,
    coordinators: Vec<Child>,
    others: Vec<Child>,
    ports: Vec<Port>,
    /// Each coordinator's flags.
    flags: Vec<String>,
    pub apis: Vec<String>,
    /// Where the coordinators accept workers.
    pub listening: Vec<String>,
}

impl Cluster {
    /// Starts the coordinators, with the keys in `dir`.
    pub async fn start(dir: &Path, coordinators: usize, workers: u32) -> Result<Self> {
        let (others, ports, flags, apis, listening) = Default::default();
        let mut cluster = Cluster { dir: dir.into(), coordinators: Vec::new(), others, ports, flags, apis, listening };
        credentials::create(&cluster.credentials())?;
        cluster.listening = (0..coordinators).map(|_| cluster.address()).collect::<Result<_>>()?;
        let copies = format!("--archive=archive --coordinators={}", cluster.listening.join(","));
        cluster.run(&format!("ledger init --credentials=credentials {copies}")).await?;
        for k in 0..coordinators {
            let (api, listen) = (cluster.address()?, &cluster.listening[k]);
            let flags = format!("--api={api} --listen={listen} --advertise={listen} --keys=keys --workers={workers}");
            cluster.flags.push(format!("{flags} {copies}"));
            cluster.coordinators.push(cluster.start_node("coordinator", k, &cluster.flags[k])?);
            cluster.apis.push(format!("http://{api}"));
        }
        Ok(cluster)
    }

    pub fn start_real_workers(&mut self, workers: u32, cores: u32) -> Result<()> {
        let coordinators = self.listening.join(",");
        let flags = format!("--coordinators={coordinators} --keys=keys --threads={cores} --memory=1000");
        for k in 0..workers as usize {
            self.others.push(self.start_node("worker", k, &format!("{flags} --shared-dir=shared"))?);
        }
        Ok(())
    }

    pub fn credentials(&self) -> PathBuf {
        self.dir.join("credentials")
    }

    pub fn client(&self) -> Result<Client> {
        self.client_of(&self.apis)
    }

    pub fn client_of(&self, urls: &[String]) -> Result<Client> {
        let urls = urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
        Ok(Client::new(urls, &credentials::admin_token(&self.credentials())?, None)?)
    }

    /// The place of the coordinator of this name.
    pub fn place_of(&self, name: &str) -> Result<usize> {
        Ok(name.strip_prefix("coordinator-").context("no coordinator has that name")?.parse()?)
    }

    /// The coordinator is not waited for, so its CPU time can still be read.
    pub fn signal(&self, coordinator: usize, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_raw(self.pid(coordinator)?).context("no process has the id 0")?, signal)?)
    }

    pub async fn restart(&mut self, coordinator: usize) -> Result<()> {
        self.coordinators[coordinator].kill().await?;
        self.coordinators[coordinator] = self.start_node("coordinator", coordinator, &self.flags[coordinator])?;
        Ok(())
    }

    /// What the other coordinators have written to their mirrors and to the archive.
    pub fn bytes_stored_beside(&self, coordinator: usize) -> Result<u64> {
        let stored = |k| Ok(Process::new(self.pid(k)?)?.io()?.write_bytes);
        (0..self.coordinators.len()).filter(|&k| k != coordinator).map(stored).sum()
    }

    fn pid(&self, coordinator: usize) -> Result<i32> {
        Ok(self.coordinators[coordinator].id().context("a coordinator has ended")? as i32)
    }

    /// The CPU time of all the coordinators, without that of their executors.
    pub fn cpu(&self) -> Result<Duration> {
        self.coordinators.iter().map(|child| cpu_of(child.id().context("a coordinator has ended")?)).sum()
    }

    /// The part of that which their schedulers' threads have used.
    pub fn scheduler_cpu(&self) -> Result<Duration> {
        let mut ticks = 0;
        for k in 0..self.coordinators.len() {
            // A thread may end while it is read.
            let threads = Process::new(self.pid(k)?)?.tasks()?.filter_map(|task| task.ok()?.stat().ok());
            ticks += threads.filter(|stat| stat.comm == "scheduler").map(|stat| stat.utime + stat.stime).sum::<u64>();
        }
        Ok(Duration::from_secs(ticks) / procfs::ticks_per_second() as u32)
    }

    /// The most memory that a coordinator has held, without that of its executors.
    pub fn memory_peak_mib(&self) -> Result<u64> {
        let kib = |k| Ok(Process::new(self.pid(k)?)?.status()?.vmhwm.unwrap_or(0));
        Ok((0..self.coordinators.len()).map(kib).collect::<Result<Vec<u64>>>()?.into_iter().max().unwrap_or(0) >> 10)
    }

    /// How often a leader has given a worker up. No worker ever fails here, so each alarm is false.
    pub fn alarms(&self) -> Result<usize> {
        let count = |k| {
            let log = std::fs::read(self.dir.join(format!("coordinator-{k}.log")))?;
            let log = String::from_utf8_lossy(&log);
            Ok(ALARMS.iter().map(|alarm| log.matches(alarm).count()).sum::<usize>())
        };
        (0..self.coordinators.len()).map(count).sum()
    }

    fn address(&mut self) -> Result<String> {
        Ok(format!("127.0.0.1:{}", self.ports.push_mut(Port::any()?).number))
    }

    fn start_node(&self, role: &str, k: usize, flags: &str) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.dir.join(format!("{role}-{k}.log")))?;
        let line = format!("{role} --name={role}-{k} --data-dir={role}-{k} --credentials=credentials {flags}");
        Ok(self.command(&line)?.stdout(log.try_clone()?).stderr(log).spawn()?)
    }

    async fn run(&self, line: &str) -> Result<()> {
        let output = self.command(line)?.output().await?;
        ensure!(output.status.success(), "`tutti {line}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// A command of `tutti`'s, which ends when this process does.
    fn command(&self, line: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(line.split_whitespace()).arg(NO_SETTINGS).current_dir(&self.dir);
        command.env(LAUNCHER_VARIABLE, std::process::id().to_string()).stdin(Stdio::null()).kill_on_drop(true);
        Ok(command)
    }
}

/// The CPU time that a process has used.
pub fn cpu_of(pid: u32) -> Result<Duration> {
    let stat = Process::new(pid as i32)?.stat()?;
    Ok(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
}
