//! What the scheduler is told of the cluster.

use std::time::Duration;

use tutti_records::{Digest, QueueSettings};

use crate::Tuning;

/// With this many slices for each worker, six copies of each key balance the work as well as eight.
const MANY_SLICES_EACH: u32 = 8;

/// The scheduler's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// How many workers the cluster has when all is well. More may join.
    pub workers_expected: u32,
    /// The fewest live workers with which new batches are admitted, however fast the workers are. With 0, only a full
    /// backlog refuses a batch.
    pub workers_min: u32,
    /// How long an upload may stay open. A worker's probes are spread over this time.
    pub upload_time_max: Duration,
    /// What a queue has for each setting that it was not given.
    pub defaults: Settings,
    /// The tuning constants. They affect how long a proof takes, and never its result.
    pub tuning: Tuning,
}

/// One queue's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How often a batch is expected. With too few workers to keep this up, new batches are refused.
    pub cadence: Duration,
    /// The wait that a batch should stay under. A background queue has none, and gets the time that others leave.
    pub deadline: Option<Duration>,
    /// With this many batches unpublished, new ones are refused.
    pub backlog_max: u32,
}

impl Config {
    /// The default settings for a cluster of `workers`.
    pub fn new(workers: u32) -> Config {
        let defaults =
            Settings { cadence: Duration::from_secs(90), deadline: Some(Duration::from_secs(60)), backlog_max: 16 };
        let upload_time_max = Duration::from_secs(600);
        Config { workers_expected: workers, workers_min: 1, upload_time_max, defaults, tuning: Tuning::default() }
    }

    /// Kept beside a copy that lies long in memory, it shows whether that has been damaged.
    pub fn checksum(&self) -> Digest {
        tutti_records::digest(format!("{self:?}").as_bytes())
    }

    /// The settings of a queue that was given these.
    pub fn settings(&self, given: &QueueSettings) -> Settings {
        let seconds = |seconds: u32| Duration::from_secs(seconds.into());
        Settings {
            cadence: given.cadence_s.map_or(self.defaults.cadence, seconds),
            deadline: given.deadline_s.map(seconds).or(self.defaults.deadline).filter(|_| !given.is_background),
            backlog_max: given.backlog_max.unwrap_or(self.defaults.backlog_max),
        }
    }

    /// How many workers hold each key of a circuit of `slices` slices. A late worker can be helped by any holder of any
    /// of its slices, so the more slices it has, the fewer copies it takes: journal/zones.md.
    pub fn key_copies(&self, slices: u32) -> usize {
        let by_fleet = if slices / self.workers_expected >= MANY_SLICES_EACH { 6 } else { 8 };
        self.tuning.key_copies.unwrap_or(by_fleet)
    }

    /// The most keys of a circuit of `slices` slices that a worker is asked to hold for each of its cores, and so the
    /// most of them that it serves. It is four times an even share, so that a quarter of the expected workers can still
    /// hold every copy of every key.
    pub fn keys_per_core_max(&self, slices: u32) -> usize {
        4 * self.key_copies(slices) * slices.div_ceil(self.workers_expected) as usize
    }
}
