//! The queues that a fleet serves: one for each rollup or circuit.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One queue's settings, and how it is doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Queue {
    /// Its name.
    pub name: String,
    /// The name of the keys that its new batches are saved under.
    pub keys: String,
    /// How often it expects a batch. That many have their time on the fleet reserved.
    pub cadence_s: u32,
    /// The wait that its batches should stay under. Null for a background queue, which gets the time that others leave.
    pub deadline_s: Option<u32>,
    /// With this many batches waiting for their proofs, new ones are refused.
    pub backlog_max: u32,
    /// Always null, since the ledger keeps every outcome.
    pub keep_outcomes: Option<u64>,
    /// Whether a new batch would be taken now. If only the smaller sizes would, `problems` says so.
    pub admitting: bool,
    /// Batches that are saved and have no outcome yet.
    pub backlog: u64,
    /// Uploads that the leader is still receiving.
    pub open: u32,
    /// The last id given out.
    pub last_accepted: u64,
    /// The last id that has an outcome.
    pub last_published: u64,
    /// How long the oldest of the backlog has waited.
    pub oldest_wait_ms: u64,
    /// Whether that is longer than the deadline.
    pub late: bool,
    /// How many of its proofs have ever come after their deadline.
    pub deadlines_missed: u64,
    /// How many workers its batches keep busy on average, with a margin. Null until that has been measured, and for a
    /// background queue.
    pub workers_reserved: Option<f32>,
    /// How many workers are on its batches now.
    pub workers_busy: u32,
    /// The time that workers' cores have spent on its batches, under the present leader.
    pub core_seconds: f64,
    /// What is wrong with it, and what to do about that.
    pub problems: Vec<String>,
}

/// Whether a fleet can serve its queues with one more, or with one changed. It prints as a sentence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Fit {
    /// Whether there are enough workers, with enough disk. A background queue needs only the disk.
    pub fits: bool,
    /// The workers that are alive.
    pub workers: u32,
    /// How many like them keep every cadence and every deadline, even if all queues send a batch at once.
    pub workers_needed: u32,
    /// The room for keys on the worker that has least, for each of its cores.
    pub disk_bytes: u64,
    /// The room that the keys of all the queues take, for each core.
    pub disk_bytes_needed: u64,
}

impl fmt::Display for Fit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Fit { fits, workers, workers_needed, disk_bytes, disk_bytes_needed } = *self;
        let verdict = match (fits, workers_needed <= workers) {
            (true, true) => "fits: with it",
            (true, false) => "fits, since it reserves nothing; but for the other queues",
            (false, _) => "does not fit: with it",
        };
        let plural = if workers_needed == 1 { "" } else { "s" };
        write!(f, "the queue {verdict}, the fleet needs {workers_needed} worker{plural} and has {workers}")?;
        let (has, needs) = (disk_bytes >> 20, disk_bytes_needed.div_ceil(1 << 20));
        write!(f, ", and each core needs {needs} MiB of disk and has at least {has} MiB")
    }
}
