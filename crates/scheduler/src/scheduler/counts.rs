//! What a [`Survey`](super::Survey) works out about the queues and the workers, and remembers.

use rustc_hash::FxHashMap;
use tutti_protocol::{KeySetId, SliceId};

use crate::workers::WorkerId;

/// What one queue asks of the fleet. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    pub cadence: f32,
    pub deadline: f32,
    pub slices: u32,
    /// The time of one batch on a single worker like the live ones.
    pub worker_time: f32,
    /// The share of that time which comes before the seal, going by the queue's last proof.
    pub early_share: f32,
    /// A more urgent batch may have to wait this long for a worker, since a task is never interrupted.
    pub longest_task: f32,
    /// The workers that the queue would need for its cadence if it were alone. That allows for their memory.
    pub workers_alone: u32,
    /// The workers that it takes to hold one copy of every key.
    pub workers_for_keys: u32,
}

impl Demand {
    /// How many workers the queue keeps busy on average.
    pub fn workers_busy(&self) -> f32 {
        self.worker_time / self.cadence
    }

    /// The time of the queue's work that can fall due within a window.
    pub fn due_within(&self, window: f32) -> f32 {
        let batches = (((window - self.deadline) / self.cadence).floor() + 1.0).max(0.0);
        batches * self.worker_time * (1.0 - self.early_share)
    }
}

/// What some queues' cadences take together.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cadences {
    pub queues: u32,
    /// The most that one of them would need alone.
    pub workers_alone: u32,
    pub workers_busy: f32,
}

impl Cadences {
    pub fn with(self, demand: &Demand) -> Cadences {
        Cadences {
            queues: self.queues + 1,
            workers_alone: self.workers_alone.max(demand.workers_alone),
            workers_busy: self.workers_busy + demand.workers_busy(),
        }
    }

    pub fn workers(self) -> u32 {
        self.workers_alone.max(if self.queues < 2 { 0 } else { self.workers_busy.ceil() as u32 })
    }
}

/// How quick the live workers are likely to be with the keys of one SRS. A pace here is in seconds for a point of an MSM.
#[derive(Debug, Default)]
pub(super) struct Speeds {
    pub points_per_second: f32,
    pub mean_pace: f32,
    /// Each worker of the census's sample: its cores and its pace.
    pub sample: Vec<(f32, f32)>,
}

/// What one pass over the workers finds.
#[derive(Debug, Default)]
pub(super) struct Census {
    pub alive: u32,
    /// Those of the live workers.
    pub cores: u32,
    /// The workers that count towards those that a new batch needs, whatever its keys.
    pub counted: u32,
    pub quarantined: u32,
    /// Whether a connected worker has yet to answer its first probe.
    pub is_any_new: bool,
    /// Live workers, spread evenly over the fleet's sizes of machine.
    pub sample: Vec<WorkerId>,
    /// By set of keys: the connected workers that cannot prove with it, or have other trouble with it.
    pub troubled: FxHashMap<KeySetId, Vec<WorkerId>>,
}

/// How well the workers that can prove with some keys cover their slices. Each list is in order.
#[derive(Debug, Default)]
pub(super) struct Coverage {
    /// The slices that no worker holds which counts for admission.
    pub unserved: Vec<SliceId>,
    /// The slices that have no live holder, and those that have one.
    pub with_copies: [Vec<SliceId>; 2],
    /// How many keys the workers can hold between them.
    pub room: usize,
    /// How many keys the live workers have still to fetch.
    pub keys_missing: u32,
}
