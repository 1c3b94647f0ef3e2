//! The coordinator's own check of a batch that workers have refused, or crashed on. A batch fails only if this check
//! confirms it, so a faulty worker cannot fail a valid batch.
//!
//! A check builds witnesses, so it runs a circuit's code on a client's input. That code may crash, loop or eat memory,
//! so each run of it has an executor of its own. This file turns runs into one piece of evidence. What that means
//! for the batch is decided by the state machine in the scheduler's `rounds/findings.rs`.
//!
//! | A run ends with | Then |
//! |---|---|
//! | all constraints holding | that is the answer |
//! | a constraint broken | that is the answer, if a second run names the same one |
//! | a crash, or a limit passed | if a control then passes and a second run crashes, the scheduler asks workers to confirm it |
//! | anything else, such as a kill from outside | it is the machine's fault, and the check is tried again |
//!
//! A *control* shows that this machine can run the check at all. It is the same slice of the last proven batch, or with
//! no such batch, another slice of this one, or else the example that the circuit makes up. Without a control that passes, a
//! crash proves nothing. It runs between the two crashes, so that no single spell of trouble can cause both and spare it.
//!
//! What the circuit says of a batch can quote the witness. It goes into the batch's outcome, and never into a log or
//! the status.

use std::collections::BTreeSet;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};
use tutti_executor::{Failure, Limits, SplitBatch, SplitExample, SplitSummary, default_memory_mib, excess_memory_mib};
use tutti_keys::KeySet;
use tutti_protocol::SliceId;
use tutti_records::Digest;
use tutti_scheduler::Failure as BatchFailure;

use crate::Options;

/// How many checks run at once. With two, one that is slow does not hold up all the others.
const CHILDREN_MAX: usize = 2;
/// The most slices that the check of a whole batch works on at once.
const THREADS_MAX: u32 = 8;
/// The pause after machine trouble doubles from the first of these to the second.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(10);

/// The default time for one slice is a base, and more for larger slices. A slice of 2^21 rows gets 158 s, where one of
/// payments needs about half a second.
const SECONDS_BASE: u64 = 30;
const ROWS_PER_SECOND: u64 = 1 << 14;
/// A saved batch has been split once already, and a limit that was lowered since must not hold it. So this is only far
/// above what any split needs.
pub(crate) const SPLIT_TIME_MAX: Duration = Duration::from_secs(3600);

pub(crate) struct Checker {
    keys: Arc<KeySet>,
    /// The limits for one slice.
    seconds: u64,
    memory_mib: u64,
    threads: u32,
    children: Semaphore,
    /// The last batch that was proven here. A check that fails on it is itself at fault.
    control: Mutex<Option<SplitBatch>>,
    /// Why a check is getting no answer, for the status. The pointer is weak, so the text goes when that check ends.
    trouble: Mutex<Weak<String>>,
}

impl Checker {
    pub fn new(options: &Options, keys: &KeySet) -> Checker {
        let shape = &keys.manifest.shape;
        let rows = shape.rows() as u64;
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        Checker {
            keys: Arc::new(keys.clone()),
            seconds: options.check_time.unwrap_or(SECONDS_BASE + rows / ROWS_PER_SECOND),
            memory_mib: options.check_memory.unwrap_or(default_memory_mib(shape)).max(excess_memory_mib(shape)),
            threads: cores.min(THREADS_MAX).min(keys.manifest.shape.active),
            children: Semaphore::new(CHILDREN_MAX),
            control: Mutex::default(),
            trouble: Mutex::default(),
        }
    }

    /// Checks one slice, or with `None` every slice and the copies between them. An error says why the batch is
    /// invalid. Machine trouble never fails a batch, so this tries until it has an answer or is dropped.
    ///
    /// A crash is no answer. But `on_crash` hears of one that a control does not share, with the outcome to give if the
    /// batch fails for it, and whether it took [too much memory](excess_memory_mib) for any sound witness.
    pub async fn check(
        &self,
        batch: &SplitBatch,
        slice: Option<SliceId>,
        on_crash: impl Fn(SliceId, BatchFailure, bool),
    ) -> Result<(), String> {
        let mut pause = RETRY_PAUSE_MIN;
        let mut trouble;
        loop {
            trouble = match self.attempt(batch, slice, &on_crash).await {
                Ok(result) => return result,
                Err(trouble) => Arc::new(trouble),
            };
            warn!(slice, "a check has no answer yet: {trouble}");
            *self.trouble.lock() = Arc::downgrade(&trouble);
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(RETRY_PAUSE_MAX);
        }
    }

    /// Splits a batch in a new process. An error says nothing about the batch.
    pub async fn split_afresh(&self, body: Bytes, digest: Digest) -> Result<SplitSummary, Failure> {
        let split = move |keys: &_, limits: Limits| tutti_executor::split(keys, body, digest, limits);
        self.within(self.threads, SPLIT_TIME_MAX, u64::MAX, split).await
    }

    /// The batch that the circuit makes up, if its example is one.
    pub async fn example_body(&self) -> Option<Bytes> {
        let made = self.make_example(tutti_executor::example_body).await;
        made.inspect_err(|failure| warn!("cannot make the circuit's example: {failure}")).ok().flatten()
    }

    /// Remembers a batch whose proof has verified, as the control for later checks.
    pub fn note_proven(&self, batch: SplitBatch) {
        *self.control.lock() = Some(batch);
    }

    /// What keeps a check from its answer, in words for the status.
    pub fn problem(&self) -> Option<String> {
        self.trouble.lock().upgrade().map(|trouble| format!("the leader cannot check a suspect batch: {trouble}"))
    }

    /// One attempt at a check. The inner result is the check's answer. The outer error is a fault of this machine that
    /// prevented an answer.
    async fn attempt(
        &self,
        batch: &SplitBatch,
        slice: Option<SliceId>,
        on_crash: &impl Fn(SliceId, BatchFailure, bool),
    ) -> Result<Result<(), String>, String> {
        let _child = self.children.acquire().await.expect("the semaphore is never closed");
        let Some(first) = self.failure_of(batch, slice).await? else { return Ok(Ok(())) };
        let crash = with_flag(&first);
        if let Some(slice) = slice.filter(|_| !matches!(first, Failure::Invalid(_))) {
            self.run_control(batch, slice, &crash).await?;
        }
        let Some(second) = self.failure_of(batch, slice).await? else { return Ok(Ok(())) };
        match (first, second, slice) {
            (Failure::Invalid(reason), Failure::Invalid(again), _) if reason == again => Ok(Err(reason)),
            (Failure::Invalid(_), ..) | (_, Failure::Invalid(_), _) => {
                Err("two runs of it disagree; test the machine's memory".into())
            }
            // A whole batch is checked only once workers have built every slice of it.
            (.., None) => Err(format!("on a batch that workers have built, {crash}")),
            (first, second, Some(slice)) => {
                let eats_memory = matches!((&first, second), (Failure::OutOfMemory(_), Failure::OutOfMemory(_)));
                let reason = format!("slice {slice}: on this input, {crash}");
                let failure = match first {
                    Failure::OutOfTime(_) | Failure::OutOfMemory(_) => BatchFailure::OverLimit(reason),
                    Failure::Panicked(message) => BatchFailure::Crashed(format!("{reason}: {message}")),
                    _ => BatchFailure::Crashed(reason),
                };
                on_crash(slice, failure, eats_memory);
                Err(format!(
                    "on slice {slice}, {crash}, and workers have not confirmed that yet; \
                     that takes two unless --workers is 1, so if only one is alive, start another or cancel the batch"
                ))
            }
        }
    }

    /// Runs a check once. The error is a fault of this machine.
    async fn failure_of(&self, batch: &SplitBatch, slice: Option<SliceId>) -> Result<Option<Failure>, String> {
        match self.run(batch.clone(), slice).await {
            Ok(()) => Ok(None),
            Err(Failure::Unavailable(trouble) | Failure::Trouble(trouble)) => Err(trouble),
            Err(failure) => {
                info!(slice, "in a check, {failure}");
                Ok(Some(failure))
            }
        }
    }

    /// Checks a control for a slice whose check has ended in this `crash`. The error says why none has passed.
    async fn run_control(&self, batch: &SplitBatch, slice: SliceId, crash: &str) -> Result<(), String> {
        let proven = self.control.lock().clone().filter(|proven| has_slice(proven, slice));
        if let Some(proven) = proven {
            return self.run(proven, Some(slice)).await.map_err(|failure| match failure {
                Failure::Invalid(_) => "it finds fault with a proven batch; test its memory".into(),
                Failure::Unavailable(trouble) | Failure::Trouble(trouble) => trouble,
                crash => format!("even on a proven batch, {}", with_flag(&crash)),
            });
        }
        let last = batch.inputs.len() as SliceId - 1;
        for other in BTreeSet::from([0, last / 2, last]).into_iter().filter(|&other| other != slice) {
            if self.run(batch.clone(), Some(other)).await.is_ok() {
                return Ok(());
            }
        }
        if self.passes_example(slice).await {
            return Ok(());
        }
        Err(format!(
            "on slice {slice}, {crash}, and nothing has passed a check here to show that this machine is sound; \
             submit a valid batch to compare with, or cancel this one"
        ))
    }

    /// Whether the circuit's example for this slice can be made, and passes within the limits of a check.
    async fn passes_example(&self, slice: SliceId) -> bool {
        let make = move |keys: &_, limits: Limits| tutti_executor::example(keys, slice, limits);
        match self.make_example(make).await {
            Ok(SplitExample::Batch(batch)) => has_slice(&batch, slice) && self.run(batch, Some(slice)).await.is_ok(),
            Ok(SplitExample::DummyInputs(inputs)) => {
                for input in inputs {
                    let run = move |keys: &_, limits: Limits| tutti_executor::dry_run(keys, slice, input, limits);
                    if self.within(1, Duration::from_secs(self.seconds), self.memory_mib, run).await.is_err() {
                        return false;
                    }
                }
                true
            }
            Err(failure) => {
                warn!(slice, "cannot make the circuit's example: {failure}");
                false
            }
        }
    }

    async fn make_example<T: Send + 'static>(
        &self,
        make: impl FnOnce(&KeySet, Limits) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        // Making a batch up takes less than checking all of it.
        let time = Duration::from_secs(self.seconds.saturating_mul(self.keys.manifest.shape.active.into()));
        self.within(self.threads, time, self.memory_mib.saturating_mul(self.threads.into()), make).await
    }

    async fn run(&self, batch: SplitBatch, slice: Option<SliceId>) -> Result<(), Failure> {
        let (threads, slices) = if slice.is_some() { (1, 1) } else { (self.threads, batch.inputs.len() as u64) };
        let time = Duration::from_secs(self.seconds.saturating_mul(slices));
        let check = move |keys: &_, limits: Limits| tutti_executor::check(keys, batch, slice, limits);
        self.within(threads, time, self.memory_mib.saturating_mul(threads.into()), check).await
    }

    /// Makes one request of an executor, off the threads that do I/O. Dropping the future ends the executor.
    async fn within<T: Send + 'static>(
        &self,
        threads: u32,
        time: Duration,
        memory_mib: u64,
        ask: impl FnOnce(&KeySet, Limits) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let (keys, dropped) = (self.keys.clone(), CancellationToken::new());
        let _cancel_on_drop = dropped.clone().drop_guard();
        let ask = move || ask(&keys, Limits { threads, time, memory_mib, is_wanted: &|| !dropped.is_cancelled() });
        // Spawning itself panics if the system refuses a thread.
        match AssertUnwindSafe(async { tokio::task::spawn_blocking(ask).await }).catch_unwind().await {
            Ok(Ok(answer)) => answer,
            _ => Err(Failure::Trouble("its thread did not start, or panicked; see the log".into())),
        }
    }
}

/// A batch of a smaller size has no input for the later slices.
fn has_slice(batch: &SplitBatch, slice: SliceId) -> bool {
    (slice as usize) < batch.inputs.len()
}

/// A crash in words, with the flag that sets its limit if it has passed one.
pub(crate) fn with_flag(crash: &Failure) -> String {
    match crash {
        Failure::OutOfTime(_) => format!("{crash} (see the coordinator's --check-time)"),
        Failure::OutOfMemory(_) => format!("{crash} (see the coordinator's --check-memory)"),
        _ => crash.to_string(),
    }
}
