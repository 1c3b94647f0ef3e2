//! The scheduler's settings.

use tutti_work::Pieces;

/// What the scheduler is told of the circuit and the cluster.
#[derive(Clone, Debug)]
pub struct Config {
    /// The slices that need a worker.
    pub slices: u32,
    /// The pieces that each of them owes.
    pub pieces: Pieces,
    /// How many workers the cluster has when all is well.
    pub workers_expected: u32,
    /// With fewer alive, new batches are refused.
    pub workers_needed: u32,
    /// The most slices that one worker starts on.
    pub slices_per_worker_max: u32,
    /// How many workers hold a slice's key besides the one that starts on it, at least.
    pub stand_ins: u32,
    /// How many workers with no slice of their own hold each key, as far as `keys_per_spare_max` allows.
    pub spares_per_slice: u32,
    /// The most keys that such a worker is asked to hold.
    pub keys_per_spare_max: u32,
    /// With this many batches unpublished, new ones are refused.
    pub backlog_max: u32,
    /// What is done about stragglers.
    pub tactics: Tactics,
}

impl Config {
    /// Good defaults for a cluster of `workers`.
    pub fn new(slices: u32, pieces: Pieces, workers: u32) -> Config {
        let workers_needed = (workers * 3).div_ceil(4).max(1);
        Config {
            slices,
            pieces,
            workers_expected: workers,
            workers_needed,
            slices_per_worker_max: (2 * slices.div_ceil(workers_needed)).max(4),
            stand_ins: 3,
            spares_per_slice: 3,
            keys_per_spare_max: 24,
            backlog_max: 16,
            tactics: Tactics::default(),
        }
    }
}

/// The measures against stragglers. journal/stragglers.md has what each is worth.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tactics {
    /// How many workers may share one round of one slice.
    pub sharers_max: usize,
    /// The share of a proof's work that may be spent on helping workers that are only somewhat slow.
    pub duplicate_share_max: f32,
    /// Whether slices move off slow workers between batches.
    pub move_slices: bool,
    /// Whether pieces that need no challenge fill the waits at barriers.
    pub fill_waits: bool,
    /// How many batches are proven at once. The later ones run in the gaps of the first.
    pub batches_at_once: usize,
}

impl Default for Tactics {
    fn default() -> Tactics {
        Tactics { sharers_max: 5, duplicate_share_max: 0.025, move_slices: true, fill_waits: true, batches_at_once: 2 }
    }
}
