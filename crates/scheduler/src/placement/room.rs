//! A fleet that has shrunk may lack the room for one copy of every key. It then keeps those of the largest size that fits.

use super::Placement;
use crate::Config;
use crate::workers::{WorkerId, Workers};

impl Placement {
    /// The most keys that a worker is asked to hold.
    pub(super) fn keys_max(&self, id: WorkerId, workers: &Workers, config: &Config) -> usize {
        config.keys_per_core_max(self.slices()) * workers[id].cores as usize
    }

    /// How many keys the staying workers `among` these can hold between them.
    pub fn room_among(&self, among: impl Iterator<Item = WorkerId>, workers: &Workers, config: &Config) -> usize {
        among.filter(|&id| self.is_staying(id, workers)).map(|id| self.keys_max(id, workers, config)).sum()
    }

    /// Decides which keys may lose their last copy. Batches may have any of the `sizes`, and those of the `sealed` sizes
    /// are being proven. Such a batch keeps its keys for as long as draining workers hold the rest of them.
    pub fn choose_expendable_keys(
        &mut self,
        sizes: impl Iterator<Item = u32>,
        sealed: impl Iterator<Item = u32>,
        workers: &Workers,
        config: &Config,
    ) {
        let served = self.holders.iter().take_while(|holders| holders.iter().any(|&id| workers[id].is_alive())).count();
        let provable = sealed.filter(|&size| size as usize <= served);
        let room = self.room_among(workers.ids(), workers, config);
        self.expendable_from = sizes.filter(|&size| size as usize <= room).chain(provable).max();
    }
}
