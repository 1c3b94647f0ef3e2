//! Runs a circuit's own code in a child process, an *executor*, within limits on time and memory.
//!
//! That code sees a client's input, and may crash, loop or eat memory. A thread cannot be stopped from outside, but a
//! process can. Workers keep some to build their [`Witnesses`], and coordinators start one for each [`check`] or [`split`].
//! A coordinator also keeps a [`Splitter`] for each batch that is arriving.
//!
//! An executor is this same program, started again, so `main` must first ask [`is_executor`]. It serves one set of keys,
//! and one request at a time. `parent` starts it and asks, `child` answers, and `meter` holds it to its limits.
//!
//! This crate knows nothing of proofs, key stores or whose fault a failure is.

mod child;
mod container;
mod message;
mod meter;
mod parent;
mod signals;
mod split_batch;
mod splitter;
mod splitting;
mod witnesses;

use std::time::Duration;

use bytes::Bytes;
pub use child::{is_executor, serve};
pub use meter::wall_time_max;
use serde::{Deserialize, Serialize};
pub use split_batch::{SplitBatch, SplitDigests, SplitSummary};
pub use splitter::{SplitResult, Splitter};
use tutti_circuit::{NoWitness, Shape, SliceId};
use tutti_keys::KeySet;
pub use witnesses::Witnesses;

use crate::message::{Purpose, Question, Reply};
use crate::parent::{Executor, garbled};

/// Checks one slice, or with `None` every slice and the copies between them, in a new executor.
pub fn check(keys: &KeySet, mut batch: SplitBatch, slice: Option<SliceId>, limits: Limits) -> Result<(), Failure> {
    if let Some(slice) = slice {
        batch.inputs = vec![batch.inputs.swap_remove(slice as usize)];
    }
    match Executor::start(keys, Purpose::Check, limits.is_wanted)?.ask(Question::Check { slice, batch }, limits)? {
        Reply::Done => Ok(()),
        _ => Err(garbled()),
    }
}

/// A circuit's [example](tutti_circuit::Example) for one slice, ready to be run.
pub enum SplitExample {
    /// For [`check`]. Every other slice's input is empty.
    Batch(SplitBatch),
    /// Each is for [`dry_run`].
    DummyInputs(Vec<Bytes>),
}

/// Has a new executor make the circuit's example.
pub fn example(keys: &KeySet, slice: SliceId, limits: Limits) -> Result<SplitExample, Failure> {
    let mut executor = Executor::start(keys, Purpose::Check, limits.is_wanted)?;
    let meter = &mut executor.meter(limits);
    match executor.ask_within(Question::Example(slice), meter)? {
        Reply::Example(batch) => Ok(SplitExample::Batch(batch)),
        Reply::DummyInputs(lengths) => {
            let receive = |length| {
                let mut input = vec![0; length];
                executor.fill(&mut input, meter).map(|()| input.into())
            };
            lengths.into_iter().map(receive).collect::<Result<_, _>>().map(SplitExample::DummyInputs)
        }
        _ => Err(garbled()),
    }
}

/// Has a new executor make the circuit's example, and returns it unsplit. `None` if it is dummy inputs, and not a batch.
pub fn example_body(keys: &KeySet, limits: Limits) -> Result<Option<Bytes>, Failure> {
    let mut executor = Executor::start(keys, Purpose::Check, limits.is_wanted)?;
    let meter = &mut executor.meter(limits);
    let Reply::ExampleBody(length) = executor.ask_within(Question::ExampleBody, meter)? else { return Err(garbled()) };
    let receive = |length| {
        let mut body = vec![0; length];
        executor.fill(&mut body, meter).map(|()| body.into())
    };
    length.map(receive).transpose()
}

/// Does the work of checking one slice on a dummy input, in a new executor.
pub fn dry_run(keys: &KeySet, slice: SliceId, input: Bytes, limits: Limits) -> Result<(), Failure> {
    match Executor::start(keys, Purpose::Check, limits.is_wanted)?.ask(Question::DryRun { slice, input }, limits)? {
        Reply::Done => Ok(()),
        _ => Err(garbled()),
    }
}

/// Compares a batch's body with its BLAKE3 digest and splits it, in a new executor, which shares no damaged memory with
/// this process.
pub fn split(keys: &KeySet, body: Bytes, digest: [u8; 32], limits: Limits) -> Result<SplitSummary, Failure> {
    match Executor::start(keys, Purpose::Split, limits.is_wanted)?.ask(Question::Split { body, digest }, limits)? {
        Reply::Split(summary) => Ok(summary),
        _ => Err(garbled()),
    }
}

/// What the circuit's code may use for one request.
#[derive(Clone, Copy)]
pub struct Limits<'a> {
    /// The size of its rayon pool.
    pub threads: u32,
    /// Processor time, plus the time for which it chose to sleep, as in a deadlock. Waiting for a core, a disk or the
    /// key store does not count, and nor does being paused.
    pub time: Duration,
    /// Memory, on top of what opening the circuit took.
    pub memory_mib: u64,
    /// Asked many times a second. The request is given up once this returns false.
    pub is_wanted: &'a dyn Fn() -> bool,
}

/// Why a request did not succeed. When it is displayed it quotes nothing of the input, so it may be logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The input breaks a rule of the circuit. The reason can quote the witness.
    #[error("the circuit refuses the input")]
    Invalid(String),
    /// The circuit's code ended the process, with this status.
    #[error("the circuit's code crashed ({0})")]
    Crashed(String),
    /// It panicked. The message can quote the witness.
    #[error("the circuit's code panicked")]
    Panicked(String),
    /// It passed this [`Limits::time`].
    #[error("the circuit's code ran for more than {} s", .0.as_secs_f32())]
    OutOfTime(Duration),
    /// It passed this [`Limits::memory_mib`].
    #[error("the circuit's code took more than {0} MiB of memory")]
    OutOfMemory(u64),
    /// The circuit could not be opened, or could not read one of its files. That says nothing about the input.
    #[error("{0}")]
    Unavailable(String),
    /// Something happened to the process, such as a kill from outside. That says nothing about the input either.
    #[error("{0}")]
    Trouble(String),
}

impl From<NoWitness> for Failure {
    fn from(error: NoWitness) -> Self {
        match error {
            NoWitness::Refused(refusal) => Failure::Invalid(refusal.0),
            NoWitness::Unavailable(error) => Failure::Unavailable(error.0),
        }
    }
}

/// The default of [`Limits::memory_mib`] for one slice: 4 GiB for 2^21 rows.
pub fn default_memory_mib(shape: &Shape) -> u64 {
    2048 + shape.rows() as u64 / 1024
}

/// A worker's machine or container often runs out of memory before a witness reaches its limit. That counts against the input
/// once the witness has taken this much, there or in the leader's check: 1 GiB for 2^21 rows, whose three wires hold 192 MiB.
pub fn excess_memory_mib(shape: &Shape) -> u64 {
    default_memory_mib(shape) / 4
}
