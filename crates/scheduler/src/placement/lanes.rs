//! Queues that share keys would all start each slice on the same worker, and leave the rest of a large fleet idle. So each
//! has a *lane*: homes of its own, among the same holders. Keys that many queues share get more holders.

use tutti_protocol::SliceId;

use super::Placement;
use crate::Config;
use crate::workers::WorkerId;

/// Lanes are added until each worker has this many homes in them all. More would even out little, and each home keeps a key
/// in memory.
const HOMES_EACH_MAX: usize = 4;
/// A key has this many holders for each lane, so that each home has a stand-in that is no other lane's home.
const COPIES_PER_LANE: usize = 2;
/// But once each worker holds this many of the keys, the whole fleet can share the work.
const KEYS_EACH_MAX: usize = 3;

/// Where the slices of some queues' batches start.
#[derive(Clone, Debug, Default)]
pub(super) struct Lane {
    /// By slice: the holder that is given it when a batch starts.
    pub homes: Vec<Option<WorkerId>>,
    /// By slice: the home that it goes to once some worker has returned, or has fetched the key.
    pub due_homes: Vec<Option<DueHome>>,
}

/// Where a slice belongs: where it started before a worker's absence moved it, or a newcomer that was promised it.
#[derive(Clone, Copy, Debug)]
pub(super) struct DueHome {
    pub home: WorkerId,
    /// The worker that must be there first: the home itself, or one whose absence pushed this one along a chain.
    pub awaited: WorkerId,
    pub is_promised: bool,
}

impl Placement {
    /// So many queues use these keys from now on.
    pub fn share_among(&mut self, queues: usize, config: &Config) {
        let slices = self.holders.len();
        let lanes_max = (HOMES_EACH_MAX * config.workers_expected as usize).div_ceil(slices.max(1));
        let lanes = queues.min(lanes_max).min(config.tuning.lanes_max).max(1);
        self.has_changed |= lanes != self.lanes.len();
        self.lanes.resize(lanes, Lane { homes: vec![None; slices], due_homes: vec![None; slices] });
    }

    /// By slice: where it starts, for the queue that has this place among those that share the keys.
    pub fn homes(&self, place: usize) -> &[Option<WorkerId>] {
        &self.lanes[place % self.lanes.len()].homes
    }

    /// By worker: the slices that start on it, in any lane.
    pub fn home_slices(&self) -> Vec<Vec<SliceId>> {
        let mut by_worker = vec![Vec::new(); self.disks.len()];
        for (slice, home) in self.lanes.iter().flat_map(|lane| (0..).zip(&lane.homes)) {
            home.iter().for_each(|home| by_worker[home.index()].push(slice));
        }
        for slices in &mut by_worker {
            slices.sort_unstable();
            slices.dedup();
        }
        by_worker
    }

    pub(super) fn is_home(&self, worker: WorkerId, slice: SliceId) -> bool {
        self.lanes.iter().any(|lane| lane.homes[slice as usize] == Some(worker))
    }

    /// A worker says that an earlier leader had these slices start on it. It does not know their lanes, so they are dealt out.
    pub(super) fn adopt_homes(&mut self, worker: WorkerId, slices: &[SliceId]) {
        let mut counts = vec![0; self.lanes.len()];
        for &slice in slices {
            if self.held_by(worker).contains(&slice) && !self.is_home(worker, slice) {
                let free = (0..self.lanes.len()).filter(|&lane| self.lanes[lane].homes[slice as usize].is_none());
                if let Some(lane) = free.min_by_key(|&lane| counts[lane]) {
                    self.lanes[lane].homes[slice as usize] = Some(worker);
                    counts[lane] += 1;
                }
            }
        }
    }

    /// How many workers should hold each key.
    pub fn copies(&self, config: &Config) -> usize {
        let usual = config.key_copies(self.slices());
        let for_fleet = KEYS_EACH_MAX * config.workers_expected as usize / self.holders.len().max(1);
        config.tuning.key_copies.unwrap_or(usual.max(for_fleet.min(COPIES_PER_LANE * self.lanes.len())))
    }
}
