//! What a batch cost.

use serde::{Deserialize, Serialize};

/// What a batch cost, as its last leader saw it. Fields may come and go between releases.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(default)]
pub struct Stats {
    /// From the start of the upload to the outcome.
    pub total_ms: u64,
    /// From the end of the upload, its seal, to the outcome. For a batch that is sent while it fills, this is the wait.
    pub from_seal_ms: u64,
    /// Whether the two times above rest on two clocks that no coordinator could compare, as after a restart of every
    /// machine. The batch then counts as late only if this leader alone has had it for longer than its deadline.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub estimated: bool,
    /// When the batch came to its outcome, in milliseconds since 1970, by that leader's clock.
    pub ended_unix_ms: Option<u64>,
    /// The coordinator that gave the batch its outcome.
    pub leader: String,
    /// The time before the batch had its id.
    #[serde(flatten)]
    pub intake: Intake,
    /// The workers' time and the leader's.
    #[serde(flatten)]
    pub proving: ProvingStats,
    /// The workers' traffic.
    #[serde(flatten)]
    pub sent: BytesSent,
}

/// The time before a batch had its id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Intake {
    /// Reading the upload. Like `split_ms` and `save_ms`, it is null if another leader took the batch.
    pub upload_ms: Option<u64>,
    /// Cutting up what was left of the batch at the end of its upload.
    pub split_ms: Option<u64>,
    /// Writing it to the ledger. Round 1 is under way meanwhile.
    pub save_ms: Option<u64>,
}

/// The part of what a batch cost that the scheduler counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(default)]
pub struct ProvingStats {
    /// From the first order, or from the seal if that was later, to the outcome.
    pub proving_ms: f64,
    /// Each round's time after the seal, its combining included.
    pub rounds_ms: Vec<f64>,
    /// The part of that which was spent combining.
    pub combining_ms: f64,
    /// The tasks that read a key, which are MSMs, as workers finished and reported them.
    pub msms: u32,
    /// Of those, the ones that were not needed.
    pub msms_duplicate: u32,
    /// The cost of all the tasks that were reported, in MSMs.
    pub work: f64,
    /// The part of `work` that was reported before the seal.
    pub work_before_seal: f64,
    /// The part of `work` that was done twice or thrown away.
    pub work_duplicate: f64,
    /// How many times a further worker was brought to a slice. Hundreds are routine in a large cluster.
    pub stand_ins: u32,
    /// CPU time, summed over the workers that delivered a slice's last reply.
    pub cpu_ms: u64,
    /// The time that all the reported tasks took, in core-milliseconds, over the cores of the live workers. This is the
    /// wait that perfect balance would give.
    pub balanced_ms: f64,
    /// The highest peak memory of any worker.
    pub memory_peak_mib: u32,
}

/// What workers wrote to the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(default)]
pub struct BytesSent {
    /// What all workers wrote to the leader since the proof before, TLS included.
    pub bytes: u64,
    /// The most that one worker wrote.
    pub bytes_per_worker_max: u64,
    /// The most that one worker wrote, over the slices that it served.
    pub bytes_per_slice_max: u64,
}
