//! Every worker, and every slice of the batches being proven.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tutti_protocol::{JobId, SliceId};

use crate::{Cause, Queue};

/// The fleet in a few numbers, as the clients of one queue see it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Summary {
    /// Workers that are connected, answering, and neither hung nor in quarantine.
    pub alive: u32,
    /// With fewer alive, new batches are refused.
    pub needed: u32,
    /// How many workers the fleet should have, for all its queues.
    #[serde(default)]
    pub wanted: u32,
    /// How many workers like these it takes to keep the cadence, once that has been measured.
    pub for_cadence: Option<u32>,
    /// How many there are when all is well.
    pub expected: u32,
    /// Workers in quarantine.
    pub quarantined: u32,
    /// Whether every expected worker is alive and holds all of its keys, and none is in a long try.
    pub ready: bool,
    /// Whether the workers and the backlog would let in a batch of the largest size.
    #[serde(default)]
    pub admitting_full: bool,
    /// Keys that live workers have still to fetch.
    pub keys_missing: u32,
    /// Slices whose key no live worker holds.
    pub slices_unserved: u32,
    /// Slices whose key only one live worker holds.
    pub slices_without_stand_in: u32,
    /// Saved batches that have no outcome yet.
    pub backlog: u32,
    /// What a task of cost 1, such as an MSM, takes a typical worker's core, once that is known.
    pub msm_ms: Option<f32>,
    /// What is wrong and what to do about it, in plain words.
    pub problems: Vec<String>,
}

/// The cluster in full: the answer to `GET /v1/cluster`. It is made for the dashboard, and its fields may change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Snapshot {
    /// The totals, as the oldest queue sees them.
    pub summary: Summary,
    /// Every queue, the oldest first.
    pub queues: Vec<Queue>,
    /// Every worker that this leader has met, but for those that joined with a token and have gone.
    pub workers: Vec<WorkerView>,
    /// How many expected workers this leader has never met. It is 0 if any worker has joined with a token.
    #[serde(default)]
    pub workers_unseen: u32,
    /// The batches being proven, the most pressing first.
    pub batches: Vec<BatchView>,
    /// The names of the workers that are revoked.
    #[serde(default)]
    pub revoked: Vec<String>,
}

/// One worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct WorkerView {
    /// Its name.
    pub name: Arc<str>,
    /// The machine that it runs on.
    pub host: Arc<str>,
    /// Its zone. Empty if it was given none.
    #[serde(default)]
    pub zone: Arc<str>,
    /// Whether it joined with a token, and so is forgotten once it has gone.
    #[serde(default)]
    pub transient: bool,
    /// The arithmetic that it proves with.
    pub kernels: Arc<str>,
    /// The release of Tutti that it runs.
    pub release: Arc<str>,
    /// How many threads it proves with.
    pub cores: u32,
    /// How it is doing.
    pub state: WorkerState,
    /// The queue whose batch it is working on, if any.
    pub queue: Option<Arc<str>>,
    /// The oldest queue's slices that it starts on. A spare has none.
    pub slices: Vec<SliceId>,
    /// How many keys it holds.
    pub keys: u32,
    /// How many it has still to fetch.
    pub keys_missing: u32,
    /// Its core's time for a task, over a typical worker's.
    pub slowness: f32,
    /// What it last reported of its CPU time and memory.
    pub usage: Usage,
}

/// What a worker's process has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Usage {
    /// CPU time between its last two reports, not counting the time between batches.
    pub cpu_ms: u64,
    /// Peak resident memory.
    pub memory_peak_mib: u32,
}

/// How a worker is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum WorkerState {
    /// Alive, with nothing to compute.
    Idle,
    /// Computing.
    Busy,
    /// Connected, but not answering.
    Silent,
    /// Answering, but stuck in a task.
    Hung,
    /// Finishing what it has before it stops.
    Draining,
    /// Proven wrong, and given no work for now.
    Quarantined,
    /// Not connected.
    Gone,
}

impl WorkerState {
    /// Whether a worker in this state can be given work.
    pub fn is_alive(self) -> bool {
        matches!(self, WorkerState::Idle | WorkerState::Busy | WorkerState::Draining)
    }
}

/// A batch being proven.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct BatchView {
    /// Its queue.
    pub queue: Arc<str>,
    /// Its name since the upload.
    #[cfg_attr(test, schemars(with = "u64"))]
    pub job: JobId,
    /// Its id, once it is saved.
    pub id: Option<u64>,
    /// Whether its upload is still going on.
    pub open: bool,
    /// The round under way.
    pub round: Arc<str>,
    /// Since its first order, or since its seal if that was later.
    pub elapsed_ms: f64,
    /// Each slice, in order.
    pub slices: Vec<SliceView>,
}

/// One slice of a batch being proven.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct SliceView {
    /// Whether its input has come.
    pub has_input: bool,
    /// How many rounds it has replied to.
    pub rounds_done: u8,
    /// How many of its replies are in.
    pub replies: u8,
    /// Who is working on it, as indices into the snapshot's `workers`.
    pub workers: Vec<u32>,
    /// Why it last needed a stand-in, if it did.
    pub stand_in: Option<Cause>,
}

/// The answer to a request to drain a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Draining {
    /// The worker's name.
    pub draining: String,
}
