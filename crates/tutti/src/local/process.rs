//! A node's process, which cannot outlive its launcher.

use std::fs::File;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::process::{self, Pid, Signal};
use tokio::process::{Child, Command};

use super::{Node, Role};
use crate::ledger::MemberFlags;
use crate::settings;

/// Holds the launcher's pid. It is not a flag, so that anyone can run a node's argv again.
pub const LAUNCHER_VARIABLE: &str = "TUTTI_LAUNCHER_PID";

/// A child in a process group of its own, so that Ctrl-C reaches only the launcher. Dropping it kills the group.
pub struct Process(Child);

impl Process {
    /// Runs the node's argv. Call this on the main thread: Linux ties a child's life to the thread that started it.
    pub fn start(node: &mut Node, more_flags: &[&str]) -> Result<Self> {
        let log = File::options().create(true).append(true).open(&node.log)?;
        let mut command = Command::new(&node.argv[0]);
        command
            .args(&node.argv[1..])
            .args(more_flags)
            .env(LAUNCHER_VARIABLE, std::process::id().to_string())
            .process_group(0);
        for variable in settings::variables(&flags_of(node.role)) {
            command.env_remove(variable); // It may be meant for another cluster.
        }
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot start {}; try fewer workers", node.name))?;
        node.pid = child.id().expect("it has not been waited for");
        Ok(Process(child))
    }

    /// Signals the node and its children.
    pub fn signal(&self, signal: Signal) {
        let _ = self.pid().map(|pid| process::kill_process_group(pid, signal));
    }

    /// Sends SIGTERM to the node alone, since a worker's executors must go on while it drains.
    pub fn give_notice(&self) {
        let _ = self.pid().map(|pid| process::kill_process(pid, Signal::TERM));
    }

    /// `None` once the process has been seen to end, when its pid may be another's.
    fn pid(&self) -> Option<Pid> {
        Pid::from_raw(self.0.id()? as i32)
    }

    /// How the process ended, the first time that it is seen to have.
    pub fn newly_ended(&mut self) -> Option<std::process::ExitStatus> {
        self.0.id().and_then(|_| self.0.try_wait().ok()?)
    }

    pub async fn kill(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.0.wait().await;
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
    }
}

fn flags_of(role: Role) -> clap::Command {
    let node = clap::Command::new("node");
    match role {
        Role::Coordinator => tutti_coordinator::Options::augment_args(node),
        Role::Worker => tutti_worker::Options::augment_args(node),
        Role::Ledger => MemberFlags::augment_args(node),
    }
}

/// The child's side: if a launcher started this process, has the kernel kill it when the launcher dies.
pub fn end_with_launcher() -> Result<()> {
    let Ok(launcher) = std::env::var(LAUNCHER_VARIABLE) else { return Ok(()) };
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(Pid::as_raw(process::getppid()).to_string() == launcher, "the launcher has already ended");
    Ok(())
}
