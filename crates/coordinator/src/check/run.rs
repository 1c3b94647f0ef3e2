//! One run of a check in a child process, and whose fault its ending may be.

use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::{Child, ChildStderr, Command};
use tutti_circuit::MACHINE_TROUBLE_EXIT_CODE;

use super::message::{COMMAND, Limits, Reply, Request};

/// This very program, even if its file has since been replaced or deleted.
const THIS_PROGRAM: &str = "/proc/self/exe";
/// The signals that a process brings on itself. Any other came from outside.
const CRASH_SIGNALS: [Signal; 6] = [Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::ILL, Signal::FPE, Signal::TRAP];
/// A child that is stopped, or has had this many times its time limit by the clock and a minute, is replaced.
const WALL_TIME_FACTOR: u64 = 20;
const WALL_TIME_EXTRA_SECONDS: u64 = 60;
const POLL_PERIOD: Duration = Duration::from_secs(1);
const REPLY_BYTES_MAX: u64 = 1 << 16;
const STDERR_BYTES_KEPT: usize = 2048;

pub(super) enum Ending {
    /// The check ran to its end, with the reason if the batch is invalid.
    Checked(Result<(), String>),
    /// The circuit's code crashed or passed a limit while it had the batch. The text follows "the circuit's code".
    Crashed(String),
    /// The run says nothing about the batch.
    MachineTrouble(String),
}

/// Dropping this future kills the child.
pub(super) async fn run(request: Request) -> Ending {
    supervise(request).await.unwrap_or_else(|trouble| Ending::MachineTrouble(format!("{trouble:#}")))
}

async fn supervise(request: Request) -> Result<Ending> {
    let limits = request.limits;
    let request = tokio::task::spawn_blocking(move || postcard::to_stdvec(&request)).await??;
    let (mut child, socket) = spawn().context("it cannot start a process")?;
    let pid = child.id().expect("the child has not been waited for");
    let stderr = child.stderr.take().expect("stderr is piped");
    let ended = async { tokio::join!(converse(socket, &request), stderr_tail(stderr), child.wait()) };
    let (replies, stderr_tail, status) = tokio::select! {
        ended = ended => ended,
        () = stalled(pid, limits) => bail!("its process was stopped or got no processor time; check what else runs there"),
    };
    match &replies[..] {
        [Reply::Ready, Reply::Checked(result)] => Ok(Ending::Checked(result.clone())),
        [Reply::Ready, Reply::Panicked(message)] => Ok(Ending::Crashed(format!("panicked: {message}"))),
        [Reply::Ready, Reply::OutOfTime] => Ok(out_of_time(limits)),
        [Reply::Ready, Reply::OutOfMemory] => Ok(out_of_memory(limits)),
        [Reply::Ready] => judge_death(status?, &stderr_tail, limits),
        _ => bail!("its process ended before it was ready ({}) {stderr_tail}", status?),
    }
}

/// Linux kills the child when the thread that started it ends, so call this on one of the runtime's own threads.
fn spawn() -> std::io::Result<(Child, UnixStream)> {
    let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
    ours.set_nonblocking(true)?;
    let mut command = Command::new(THIS_PROGRAM);
    command.arg0(std::env::args_os().next().unwrap_or_default()).arg(COMMAND).kill_on_drop(true);
    command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::piped());
    Ok((command.spawn()?, UnixStream::from_std(ours)?))
}

/// All that the child replies until it ends. An error on the socket means that it has, and its status says how.
async fn converse(mut socket: UnixStream, request: &[u8]) -> Vec<Reply> {
    let _ = socket.write_all(request).await;
    let _ = socket.shutdown().await;
    let mut lines = BufReader::new(socket.take(REPLY_BYTES_MAX)).lines();
    let mut replies = Vec::new();
    while let Ok(Some(line)) = lines.next_line().await {
        replies.extend(serde_json::from_str::<Reply>(&line));
    }
    replies
}

/// The end of what the child writes to stderr.
async fn stderr_tail(mut stderr: ChildStderr) -> String {
    let mut kept = Vec::new();
    while let Ok(1..) = stderr.read_buf(&mut kept).await {
        kept.drain(..kept.len().saturating_sub(STDERR_BYTES_KEPT));
    }
    String::from_utf8_lossy(&kept).trim().to_owned()
}

/// Returns if the child is not getting on, for a reason that its own watchdog cannot see.
async fn stalled(pid: u32, limits: Limits) {
    let polls = limits.seconds.saturating_mul(WALL_TIME_FACTOR).saturating_add(WALL_TIME_EXTRA_SECONDS);
    for _ in 0..polls {
        tokio::time::sleep(POLL_PERIOD).await;
        let stat = procfs::process::Process::new(pid as i32).and_then(|process| process.stat());
        if stat.is_ok_and(|stat| stat.state == 'T') {
            return;
        }
    }
}

/// The child died while the circuit's code had the batch.
fn judge_death(status: ExitStatus, stderr_tail: &str, limits: Limits) -> Result<Ending> {
    let is_own_doing = match status.signal() {
        Some(signal) => CRASH_SIGNALS.iter().any(|crash| crash.as_raw() == signal),
        None => status.code() != Some(MACHINE_TROUBLE_EXIT_CODE),
    };
    match failed_allocation_bytes(stderr_tail) {
        Some(bytes) if bytes >> 20 > limits.memory_mib => Ok(out_of_memory(limits)),
        Some(_) => bail!("its process ran out of memory before reaching --check-memory; free some, or lower that"),
        None if is_own_doing => Ok(Ending::Crashed(format!("crashed ({status})"))),
        None => bail!("its process was killed or gave up ({status}); check the machine's memory. {stderr_tail}"),
    }
}

/// Rust aborts when the system refuses it memory, and first says how much it asked for.
fn failed_allocation_bytes(stderr_tail: &str) -> Option<u64> {
    stderr_tail.rsplit_once("memory allocation of ")?.1.split_once(" bytes failed")?.0.parse().ok()
}

fn out_of_time(limits: Limits) -> Ending {
    Ending::Crashed(format!("ran for more than {} s (see the coordinator's --check-time)", limits.seconds))
}

fn out_of_memory(limits: Limits) -> Ending {
    Ending::Crashed(format!(
        "took more than {} MiB of memory (see the coordinator's --check-memory)",
        limits.memory_mib
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_blamed(wait_status: i32, stderr_tail: &str) -> bool {
        judge_death(ExitStatus::from_raw(wait_status), stderr_tail, Limits { seconds: 1, memory_mib: 100 }).is_ok()
    }

    #[test]
    fn only_a_death_of_its_own_making_counts_against_the_batch() {
        let abort = Signal::ABORT.as_raw();
        assert!(is_blamed(abort, ""));
        assert!(is_blamed(Signal::SEGV.as_raw(), ""));
        assert!(is_blamed(3 << 8, ""), "the circuit's code called exit");
        assert!(is_blamed(abort, "memory allocation of 1099511627776 bytes failed"));

        assert!(!is_blamed(abort, "memory allocation of 4096 bytes failed"));
        assert!(!is_blamed(MACHINE_TROUBLE_EXIT_CODE << 8, ""));
        for outside in [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP, Signal::XCPU] {
            assert!(!is_blamed(outside.as_raw(), ""));
        }
    }
}
