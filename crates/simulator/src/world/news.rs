//! What the calendar brings to a worker's process, and to a coordinator's term.

use std::time::Duration;

use bytes::Bytes;
use tutti_ledger::{Error, Term};
use tutti_protocol::{JobId, KeyId};
use tutti_records::{Accepted, BatchId, Digest, Outcome, Progress, Seed};
use tutti_scheduler::Event;

/// Something that is due in a worker.
pub(super) enum WorkerStep {
    Dial,
    /// The hold on some reports may have run out.
    Flush,
    /// The task with this number has come to the end of a step.
    Stepped(u64),
    /// A step of fetching this key has ended, and this many MSMs or bytes were left before it.
    Fetching(KeyId, f64),
    /// It tries to open the set of keys at this place in the scenario.
    Open(usize),
    /// Its time to drain is up.
    Exit,
}

/// Something that a coordinator learns.
pub(super) enum News {
    Elected(Term),
    Deposed,
    /// Its scheduler has asked it to restart.
    StepAside,
    /// The tick that was due at this time, unless another has replaced it.
    Tick(Duration),
    /// It may have time for its inbox again.
    Free,
    Event(Event),
    /// It is time to try to open the set of keys at this place in the scenario.
    Open(usize),
    /// More of an open batch is due.
    Upload(JobId),
    /// An upload's client has hung up.
    BrokenOff(JobId),
    /// The answer to a batch that was sent when clients knew of ids up to the number.
    /// `None` if the ledger refused it.
    Accepted(JobId, BatchId, Result<Option<Accepted>, Error>),
    Read(Reading),
    Revoked(String),
    Body(JobId, Bytes, Seed),
    /// The ledger has promised that this batch will fail.
    Cancelled(usize),
    /// Any other call that may have written to the ledger has ended.
    Written,
    /// The ledger refused what no correct scheduler asks, or has lost what it was given.
    Broken(&'static str, String),
}

/// A client's question about the ledger, with its answer.
pub(super) struct Reading {
    pub queue: usize,
    pub question: Question,
    /// How far clients knew the queue to be when it was asked.
    pub known: Progress,
    pub answer: Result<Answer, Error>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Question {
    Progress,
    OutcomesAfter(BatchId),
    /// Which id has this batch's idempotency key?
    Key(usize),
    /// Does the batch with this request have this id?
    Id(BatchId, Digest, bool),
}

#[derive(Debug)]
pub(super) enum Answer {
    Progress(Progress),
    Outcomes(Vec<(BatchId, Outcome)>),
    Key(usize, Option<BatchId>),
    Id(Option<Accepted>),
}
