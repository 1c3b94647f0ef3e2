//! Leaving a cluster running in the background, and stopping it.
//!
//! `tutti up --detach` runs the same command again, as the *launcher* that stays, and returns when that says on a pipe
//! that the cluster is ready. Until then the launcher's progress and errors go to the user's terminal.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::path::Path;
use std::process::{ExitCode, Stdio};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process, setsid};
use rustix::stdio::{dup2_stderr, dup2_stdout};
use tokio::io::AsyncReadExt;
use tokio::process::Command;

use crate::description::Description;

/// The file in a cluster's folder that its launcher keeps locked.
pub const LOCK: &str = "lock";
/// Set for the launcher that stays.
const DETACHED_VARIABLE: &str = "TUTTI_DETACHED_LAUNCHER";

/// Starts the launcher that stays, and waits until its cluster is ready or it has ended.
pub async fn start_launcher() -> Result<ExitCode> {
    let interruption = tutti_net::host::interruption()?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).env(DETACHED_VARIABLE, "1");
    let mut launcher = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().context("cannot detach")?;
    let mut pipe = launcher.stdout.take().expect("it is piped");
    tokio::select! {
        () = interruption => {
            launcher.kill().await?;
            bail!("interrupted")
        }
        ready = pipe.read_u8() => if ready.is_ok() {
            return Ok(ExitCode::SUCCESS);
        },
    }
    match launcher.wait().await? {
        status if status.code() == Some(1) => Ok(ExitCode::FAILURE), // It has printed its error.
        status => bail!("the cluster was stopped before it was ready ({status})"),
    }
}

/// Whether this process is the launcher that stays.
pub fn is_launcher() -> bool {
    std::env::var_os(DETACHED_VARIABLE).is_some()
}

/// Puts the launcher out of reach of Ctrl-C, and of the terminal's closing.
pub fn leave_session() -> Result<()> {
    setsid().context("cannot detach from the terminal")?;
    Ok(())
}

/// Lets the user's command return, and sends the launcher's output to its log from now on.
pub fn report_ready(dir: &Path) -> Result<()> {
    let log = File::options().create(true).append(true).open(dir.join("logs/up.log"))?;
    dup2_stderr(&log)?;
    // This fails if the user's command was killed. The cluster then stops, since nobody knows that it runs.
    std::io::stdout().write_all(b"ready\n")?;
    Ok(dup2_stdout(&log)?)
}

/// Stops the cluster in `dir`, and waits until its nodes have ended. Returns whether one was running.
pub fn stop(dir: &Path) -> Result<bool> {
    let lock = File::open(dir.join(LOCK));
    let lock = lock.with_context(|| format!("`tutti up` has never run in {}; check --dir", dir.display()))?;
    match lock.try_lock() {
        Ok(()) => return Ok(false),
        Err(TryLockError::WouldBlock) => {}
        Err(TryLockError::Error(error)) => return Err(error.into()),
    }
    let description = Description::read(dir).ok();
    let Some(launcher) = description.and_then(|description| Pid::from_raw(description.launcher_pid? as i32)) else {
        bail!("the cluster in {} is still starting; interrupt its `tutti up`", dir.display());
    };
    kill_process(launcher, Signal::TERM).context("cannot stop the cluster; is it another user's?")?;
    lock.lock()?;
    Ok(true)
}
