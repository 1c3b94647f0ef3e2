//! The coordinator's own check of a batch that workers have refused, or died on. A batch fails only if this check
//! confirms it, so a faulty worker cannot fail a valid batch.
//!
//! A check builds witnesses, so it runs a circuit's code on a client's input. That code may crash, loop or eat memory,
//! so it runs in a child process: `child` is that process, `run` starts one and tells how it ended, and this file
//! decides what the endings prove.
//!
//! | A run ends with | Then |
//! |---|---|
//! | all constraints holding, or one broken | that is the answer |
//! | a crash, or a limit passed | the batch fails if that repeats, and the last proven batch passes the same check |
//! | anything else, such as a kill from outside | it is the machine's fault, and the check is tried again |

mod child;
mod message;
mod run;
mod watchdog;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Semaphore, watch};
use tracing::{info, warn};
use tutti_keys::KeySet;
use tutti_protocol::SliceId;

pub use self::child::{is_check_process, run_check_process};
use self::message::{CircuitSource, Limits, Request};
use self::run::Ending;
use crate::Options;

/// How many checks run at once. With two, one that is slow does not hold up all the others.
const CHILDREN_MAX: usize = 2;
/// The most slices that the check of a whole batch works on at once.
const THREADS_MAX: u32 = 8;
/// How many runs in a row must crash or pass a limit before the batch is suspected of causing it.
const CRASHES_NEEDED: u32 = 2;
/// The pause after machine trouble doubles from the first of these to the second.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(10);

/// The default limits for one slice are a base, and more for larger slices. A slice of 2^21 rows gets 158 s and
/// 4 GiB, where one of payments needs about half a second.
const SECONDS_BASE: u64 = 30;
const ROWS_PER_SECOND: u64 = 1 << 14;
const MEMORY_MIB_BASE: u64 = 2048;
const ROWS_PER_MIB: u64 = 1 << 10;

pub(crate) struct Checker {
    circuit: Arc<CircuitSource>,
    /// For one slice.
    limits: Limits,
    threads: u32,
    children: Semaphore,
    /// The last batch that was proven here. It is the control: a check that fails on it is itself at fault.
    control: Mutex<Option<BatchToCheck>>,
    /// Why a check is getting no answer, while one is.
    trouble: watch::Sender<Option<String>>,
}

/// A batch, as much of it as a check needs.
#[derive(Clone)]
pub(crate) struct BatchToCheck {
    pub public_inputs: Vec<[u8; 32]>,
    pub inputs: Vec<Bytes>,
}

impl Checker {
    pub fn new(options: &Options, keys: &KeySet) -> Checker {
        let rows = keys.manifest.shape.rows() as u64;
        let limits = Limits {
            seconds: options.check_time.unwrap_or(SECONDS_BASE + rows / ROWS_PER_SECOND),
            memory_mib: options.check_memory.unwrap_or(MEMORY_MIB_BASE + rows / ROWS_PER_MIB),
        };
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        Checker {
            circuit: Arc::new(CircuitSource::of(keys)),
            limits,
            threads: cores.min(THREADS_MAX).min(keys.manifest.shape.active),
            children: Semaphore::new(CHILDREN_MAX),
            control: Mutex::new(None),
            trouble: watch::Sender::new(None),
        }
    }

    /// Checks one slice, or with `None` every slice and the copies between them. An error says why the batch is
    /// invalid. Machine trouble never fails a batch, so this tries until it has an answer or is dropped.
    pub async fn check(&self, batch: &BatchToCheck, slice: Option<SliceId>) -> Result<(), String> {
        let mut status_entry = StatusEntry { status: &self.trouble, is_posted: false };
        let mut pause = RETRY_PAUSE_MIN;
        loop {
            match self.attempt(batch, slice).await {
                Ok(result) => return result,
                Err(trouble) => {
                    warn!(slice, "a check has no answer yet: {trouble}");
                    status_entry.post(trouble);
                }
            }
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(RETRY_PAUSE_MAX);
        }
    }

    /// Remembers a batch whose proof has verified, as the control for later checks.
    pub fn note_proven(&self, batch: BatchToCheck) {
        *self.control.lock().expect("no holder of the lock panics") = Some(batch);
    }

    /// What keeps a check from its answer, in words for the status.
    pub fn problem(&self) -> Option<String> {
        self.trouble.borrow().as_ref().map(|trouble| format!("the leader cannot check a suspect batch: {trouble}"))
    }

    /// One attempt at a check. The inner result is the check's answer. The outer error is a fault of this machine that
    /// prevented an answer.
    async fn attempt(&self, batch: &BatchToCheck, slice: Option<SliceId>) -> Result<Result<(), String>, String> {
        let _child = self.children.acquire().await.expect("the semaphore is never closed");
        let mut crashes = 0;
        let crash = loop {
            match self.run(batch, slice).await {
                Ending::Checked(result) => return Ok(result),
                Ending::MachineTrouble(trouble) => return Err(trouble),
                Ending::Crashed(how) => {
                    info!(slice, "in a check, the circuit's code {how}");
                    crashes += 1;
                    if crashes == CRASHES_NEEDED {
                        break how;
                    }
                }
            }
        };
        self.run_control(slice).await?;
        Ok(Err(match slice {
            Some(slice) => format!("slice {slice}: on this input, the circuit's code {crash}"),
            None => format!("on this batch, the circuit's code {crash}"),
        }))
    }

    async fn run_control(&self, slice: Option<SliceId>) -> Result<(), String> {
        let control = self.control.lock().expect("no holder of the lock panics").clone();
        let Some(control) = control else { return Ok(()) };
        match self.run(&control, slice).await {
            Ending::Checked(Ok(())) => Ok(()),
            Ending::Checked(Err(reason)) => {
                Err(format!("it finds fault with a proven batch ({reason}); test its memory"))
            }
            Ending::Crashed(how) => Err(format!("even on a proven batch, the circuit's code {how}")),
            Ending::MachineTrouble(trouble) => Err(trouble),
        }
    }

    async fn run(&self, batch: &BatchToCheck, slice: Option<SliceId>) -> Ending {
        let inputs = match slice {
            Some(slice) => vec![batch.inputs[slice as usize].clone()],
            None => batch.inputs.clone(),
        };
        let threads = if slice.is_some() { 1 } else { self.threads };
        let limits = Limits {
            seconds: self.limits.seconds.saturating_mul(inputs.len() as u64),
            memory_mib: self.limits.memory_mib.saturating_mul(threads.into()),
        };
        let public_inputs = batch.public_inputs.clone();
        run::run(Request { circuit: self.circuit.clone(), slice, public_inputs, inputs, threads, limits }).await
    }
}

/// One check's entry in the status, which goes when the check does.
struct StatusEntry<'a> {
    status: &'a watch::Sender<Option<String>>,
    is_posted: bool,
}

impl StatusEntry<'_> {
    fn post(&mut self, trouble: String) {
        self.status.send_replace(Some(trouble));
        self.is_posted = true;
    }
}

impl Drop for StatusEntry<'_> {
    fn drop(&mut self) {
        if self.is_posted {
            self.status.send_replace(None);
        }
    }
}
