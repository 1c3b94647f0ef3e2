//! How a local cluster's workers share this machine.

use anyhow::{Result, ensure};

use super::Options;
use crate::Fleet;
use crate::keys::Keys;

/// By default all workers together get half of the machine's memory, up to this: 64 MiB each for a thousand.
const WORKERS_MIB_MAX: usize = 64_000;

impl Options {
    /// That many workers, each with an even share of the cores and of the memory unless a flag says otherwise.
    pub(super) fn fleet(&self, workers: u32) -> Result<Fleet> {
        let cores = std::thread::available_parallelism()?.get() as u32;
        let threads = self.threads.unwrap_or((cores / workers).max(1));
        let share_mib = (tutti_worker::machine_mib()? / 2).min(WORKERS_MIB_MAX) / workers as usize;
        let memory_mib = self.worker_memory.unwrap_or(share_mib);
        Ok(Fleet { workers, threads, cores: cores.min(workers.saturating_mul(threads)), memory_mib })
    }

    /// The same, but with no less memory than one of these keys' slices needs. A worker takes only what it
    /// can use of its share, and the rest is there for queues with larger slices.
    pub(super) fn fleet_for(&self, workers: u32, keys: &Keys) -> Result<Fleet> {
        let fleet = self.fleet(workers)?;
        if self.worker_memory.is_some() {
            return Ok(fleet);
        }
        let machine_mib = tutti_worker::machine_mib()?;
        let least = *keys.worker_mib(1, fleet.threads as usize)?.start();
        ensure!(
            least * workers as usize <= machine_mib,
            "{workers} workers of {least} MiB do not fit in {machine_mib} MiB; use fewer, or smaller slices"
        );
        // Each worker's budget has slack for the program, of which this host has only one copy, and for making keys,
        // which is brief. Taking that from a small share would cost a tenth of its speed.
        let share = fleet.memory_mib + tutti_worker::fixed_slack_mib(fleet.threads as usize);
        Ok(Fleet { memory_mib: share.max(least), ..fleet })
    }
}
