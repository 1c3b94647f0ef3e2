//! Starting an executor, asking it, and telling how it ended.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use procfs::process::Process;
use serde::Serialize;
use tutti_circuit::{Assets, MACHINE_TROUBLE_EXIT_CODE, SliceId, Witness};
use tutti_kernels::Scalar;
use tutti_keys::KeySet;

use crate::message::{self, Allowances, COMMAND, PIECE_VALUES, Purpose, Question, Reply, Request, Setup, VALUE_BYTES};
use crate::meter::{self, Meter, POLL_PERIOD, STOPPED_MAX};
use crate::signals::CRASH_SIGNALS;
use crate::{Failure, Limits};

/// This very program, even if its file has since been replaced or deleted.
const THIS_PROGRAM: &str = "/proc/self/exe";
const OPENING_TIME_MAX: Duration = Duration::from_secs(600);
/// An executor that takes no bytes for this long is given up.
const SENDING_TIME_MAX: Duration = Duration::from_secs(20);
const REPLY_BYTES_MAX: u64 = 16 << 20;
const STDERR_BYTES_KEPT: usize = 2048;
/// With slices this large, an executor's allocator asks for huge pages. Otherwise page faults take as long as the rest
/// of a witness. With small slices the last huge page would be much of the process's memory.
const HUGE_PAGES_ROWS_LOG2_MIN: u32 = 18;

/// A child process that has opened one set of keys' circuit. All its methods block, and dropping it kills the process.
pub(crate) struct Executor {
    child: Child,
    process: Process,
    socket: UnixStream,
    assets: Assets,
    /// What opening the circuit took.
    memory_mib: u64,
    pub allowances: Allowances,
    /// The thread that keeps the end of what the child writes to stderr.
    stderr_tail: Option<JoinHandle<String>>,
}

impl Executor {
    /// Starts an executor, and waits until it has built the circuit, or `is_wanted` returns false. No input can be at
    /// fault yet, so any error is [`Failure::Unavailable`].
    ///
    /// Linux kills the executor when the thread that calls this ends.
    pub fn start(keys: &KeySet, purpose: Purpose, is_wanted: &dyn Fn() -> bool) -> Result<Executor, Failure> {
        Executor::spawn(keys, purpose).map_err(Failure::Unavailable)?.open(keys, purpose, is_wanted)
    }

    /// The first half of [`Executor::start`].
    pub fn spawn(keys: &KeySet, purpose: Purpose) -> Result<Executor, String> {
        Executor::try_spawn(keys, purpose).map_err(|error| format!("it cannot start a process: {error}"))
    }

    /// The second half.
    pub fn open(mut self, keys: &KeySet, purpose: Purpose, is_wanted: &dyn Fn() -> bool) -> Result<Executor, Failure> {
        let setup = Setup {
            purpose,
            curve: keys.manifest.curve,
            circuit_digest: keys.manifest.circuit_digest.0,
            kind: keys.recipe.kind.clone(),
            params: keys.recipe.params.to_string(),
            assets: keys.recipe.assets.hashes().clone(),
        };
        let limits = Limits { threads: 1, time: OPENING_TIME_MAX, memory_mib: u64::MAX, is_wanted };
        let opened = self.exchange(&setup, &mut Meter::new(limits, 0)).and_then(|reply| match reply {
            Reply::Opened(allowances) => Ok(allowances),
            _ => Err(garbled()),
        });
        self.allowances =
            opened.map_err(|failure| Failure::Unavailable(format!("it cannot open the circuit: {failure}")))?;
        self.memory_mib = meter::memory_mib(&self.process).unwrap_or(0);
        Ok(self)
    }

    /// Whether the process has ended since its last answer.
    pub fn has_ended(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// The memory that the process holds now, without the program's pages, which it shares with its parent.
    pub fn own_bytes(&self) -> usize {
        let own_kib = self.process.status().ok().and_then(|status| status.rssanon);
        own_kib.unwrap_or(0) as usize * 1024
    }

    pub fn ask(&mut self, question: Question, limits: Limits) -> Result<Reply, Failure> {
        self.ask_within(question, &mut self.meter(limits))
    }

    /// As [`Executor::ask`], for a reply that more bytes follow.
    pub fn ask_within(&mut self, question: Question, meter: &mut Meter) -> Result<Reply, Failure> {
        self.exchange(&Request { threads: meter.limits.threads, question }, meter)
    }

    /// Adds to the body of the batch that is arriving.
    pub fn append(mut self: &Self, piece: &[u8]) -> Result<(), Failure> {
        self.send(&Request { threads: 1, question: Question::Append(piece.len()) })?;
        self.write_all(piece).map_err(deaf)
    }

    pub fn meter<'a>(&self, limits: Limits<'a>) -> Meter<'a> {
        Meter::new(limits, self.memory_mib)
    }

    /// Holds the process to its limits now.
    pub fn poll(&self, meter: &mut Meter) -> Result<(), Failure> {
        meter.poll(&self.process, Duration::ZERO)
    }

    pub fn witness<F: Scalar>(
        &mut self,
        slice: SliceId,
        input: Bytes,
        meter: &mut Meter,
    ) -> Result<(Witness<F>, Duration), Failure> {
        let reply = self.ask_within(Question::Witness { slice, input }, meter)?;
        let Reply::Witness { values, cpu_time } = reply else { return Err(garbled()) };
        Ok((Witness { values: self.receive_values(values, meter)? }, cpu_time))
    }

    fn try_spawn(keys: &KeySet, purpose: Purpose) -> anyhow::Result<Executor> {
        let (socket, theirs) = socket_pair()?;
        let mut command = Command::new(THIS_PROGRAM);
        command.arg0(std::env::args_os().next().unwrap_or_default()).arg(COMMAND).stdin(theirs);
        if keys.manifest.shape.rows_log2 >= HUGE_PAGES_ROWS_LOG2_MIN {
            command.env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
        }
        let is_logged = purpose == Purpose::Witnesses;
        if !is_logged {
            command.stdout(Stdio::null());
        }
        let mut executor = Executor::of(command.stderr(Stdio::piped()).spawn()?, socket, keys.recipe.assets.clone())?;
        let stderr = executor.child.stderr.take().expect("it is piped");
        executor.stderr_tail =
            Some(std::thread::Builder::new().name("stderr".into()).spawn(move || tail_of(stderr, is_logged))?);
        Ok(executor)
    }

    fn of(child: Child, socket: UnixStream, assets: Assets) -> anyhow::Result<Executor> {
        let process = Process::new(child.id() as i32)?;
        Ok(Executor {
            child,
            process,
            socket,
            assets,
            memory_mib: 0,
            allowances: Allowances::default(),
            stderr_tail: None,
        })
    }

    /// Sends a message, and serves the circuit's files until the reply comes.
    fn exchange(&mut self, message: &impl Serialize, meter: &mut Meter) -> Result<Reply, Failure> {
        self.send(message)?;
        loop {
            match self.receive(meter)? {
                Reply::NeedsAsset(name) => {
                    self.send(&self.assets.read(&name).map_err(|error| error.0))?;
                    self.poll(meter)?;
                }
                Reply::Failed(failure) => return Err(failure),
                reply => return Ok(reply),
            }
        }
    }

    fn send(&self, message: &impl Serialize) -> Result<(), Failure> {
        message::send(self, message).map_err(deaf)
    }

    fn receive(&mut self, meter: &mut Meter) -> Result<Reply, Failure> {
        let mut length = [0; 8];
        self.fill(&mut length, meter)?;
        let mut reply = vec![0; u64::from_le_bytes(length).min(REPLY_BYTES_MAX) as usize];
        self.fill(&mut reply, meter)?;
        postcard::from_bytes(&reply).map_err(|_| garbled())
    }

    fn receive_values<F: Scalar>(&mut self, count: usize, meter: &mut Meter) -> Result<Vec<F>, Failure> {
        let mut values = Vec::new();
        values
            .try_reserve_exact(count)
            .map_err(|_| judge_refusal(count.saturating_mul(VALUE_BYTES) as u64, meter.limits.memory_mib))?;
        tutti_kernels::advise_huge_pages(&mut values);
        let mut buffer = vec![0; PIECE_VALUES.min(count) * VALUE_BYTES];
        while values.len() < count {
            let piece = &mut buffer[..PIECE_VALUES.min(count - values.len()) * VALUE_BYTES];
            self.fill(piece, meter)?;
            for words in piece.as_chunks::<8>().0.as_chunks::<4>().0 {
                values.push(F::from_montgomery_words(words.map(u64::from_ne_bytes)).ok_or_else(garbled)?);
            }
        }
        values.reverse();
        Ok(values)
    }

    /// Reads until `buffer` is full, and polls the meter while nothing comes.
    pub fn fill(&mut self, mut buffer: &mut [u8], meter: &mut Meter) -> Result<(), Failure> {
        while !buffer.is_empty() {
            self.socket.set_read_timeout(Some(meter.period)).map_err(deaf)?;
            match self.socket.read(buffer) {
                Ok(count @ 1..) => buffer = &mut buffer[count..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => meter.poll(&self.process, meter.period)?,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Ok(0) | Err(_) => return Err(self.cause_of_death(meter.limits.memory_mib)),
            }
        }
        Ok(())
    }

    /// The socket has closed. A process that is already ending keeps its own status when it is killed.
    fn cause_of_death(&mut self, memory_mib_max: u64) -> Failure {
        let _ = self.child.kill();
        let Ok(status) = self.child.wait() else { return garbled() };
        let stderr_tail = self.stderr_tail.take().and_then(|thread| thread.join().ok());
        judge_death(status, &stderr_tail.unwrap_or_default(), memory_mib_max)
    }
}

/// A write waits for the process to take some bytes. As in a [`Meter`], the wait is counted in polls.
impl Write for &Executor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut waited = Duration::ZERO;
        loop {
            match (&self.socket).write(bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => waited += POLL_PERIOD,
                written => return written,
            }
            if waited > STOPPED_MAX && self.process.stat().is_ok_and(|stat| stat.state == 'T') {
                return Err(io::Error::other("it was stopped; check what else runs there"));
            }
            if waited > SENDING_TIME_MAX {
                return Err(ErrorKind::TimedOut.into());
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The parent's end, and the executor's.
fn socket_pair() -> io::Result<(UnixStream, OwnedFd)> {
    let (socket, theirs) = UnixStream::pair()?;
    socket.set_write_timeout(Some(POLL_PERIOD))?;
    Ok((socket, theirs.into()))
}

fn deaf(error: io::Error) -> Failure {
    Failure::Trouble(format!("its process is deaf: {error}"))
}

pub(crate) fn garbled() -> Failure {
    Failure::Trouble("its process gave a garbled answer; test the machine's memory".into())
}

fn tail_of(stderr: ChildStderr, is_logged: bool) -> String {
    let (mut stderr, mut kept, mut line) = (BufReader::new(stderr), Vec::new(), Vec::new());
    while let Ok(1..) = stderr.by_ref().take(STDERR_BYTES_KEPT as u64).read_until(b'\n', &mut line) {
        if is_logged {
            tracing::warn!("an executor says: {}", String::from_utf8_lossy(&line).trim_end());
        }
        kept.append(&mut line);
        kept.drain(..kept.len().saturating_sub(STDERR_BYTES_KEPT));
    }
    String::from_utf8_lossy(&kept).trim().to_owned()
}

fn judge_death(status: ExitStatus, stderr_tail: &str, memory_mib_max: u64) -> Failure {
    let is_own_doing = match status.signal() {
        Some(signal) => CRASH_SIGNALS.iter().any(|&crash| crash as i32 == signal),
        None => status.code() != Some(MACHINE_TROUBLE_EXIT_CODE),
    };
    match failed_allocation_bytes(stderr_tail) {
        Some(bytes) => judge_refusal(bytes, memory_mib_max),
        None if is_own_doing => Failure::Crashed(status.to_string()),
        None => Failure::Trouble(format!(
            "its process was killed or gave up ({status}); check the machine's memory. {stderr_tail}"
        )),
    }
}

/// The system has refused a block of this size.
fn judge_refusal(bytes: u64, memory_mib_max: u64) -> Failure {
    match bytes >> 20 > memory_mib_max {
        true => Failure::OutOfMemory(memory_mib_max),
        false => Failure::Trouble("the process ran out of memory before its limit; free some, or lower that".into()),
    }
}

/// Rust aborts when the system refuses it memory, and first says how much it asked for.
fn failed_allocation_bytes(stderr_tail: &str) -> Option<u64> {
    stderr_tail.rsplit_once("memory allocation of ")?.1.split_once(" bytes failed")?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

    use super::*;

    fn is_blamed(wait_status: i32, stderr_tail: &str) -> bool {
        !matches!(judge_death(ExitStatus::from_raw(wait_status), stderr_tail, 100), Failure::Trouble(_))
    }

    #[test]
    fn a_stopped_executor_that_takes_no_bytes_is_given_up_for_being_stopped() {
        let (socket, theirs) = socket_pair().unwrap();
        let child = Command::new("sleep").arg("3600").stdin(theirs).spawn().unwrap();
        let pid = Pid::from_child(&child);
        let executor = Executor::of(child, socket, Assets::from_iter([])).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        let failure = executor.append(&vec![0; 64 << 20]).unwrap_err();
        assert!(matches!(&failure, Failure::Trouble(why) if why.contains("stopped")), "{failure}");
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
