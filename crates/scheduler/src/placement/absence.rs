//! Which absent workers' keys still count as copies, so that a restart or a brief loss of a zone moves no key.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::SliceId;

use super::Placement;
use crate::Config;
use crate::workers::{WorkerId, Workers};

/// A fleet that has all its workers still expects one absent worker back for every this many that are staying. So a
/// restart moves no key, even where more workers run than `--workers` says.
const STAYING_PER_ABSENT: usize = 8;
/// Workers that a leader has not met are taken to hold at most this many times as many keys as those that it has.
const UNMET_KEYS_FACTOR: f64 = 1.25;

/// The copies that a new leader presumes to be on workers that it has not met, as when a zone was lost with the last leader.
#[derive(Debug)]
pub(super) struct Presumed {
    /// By slice. These only ever fall, so a copy that is lost later in the term is made good as usual.
    copies: Vec<usize>,
    until: Duration,
}

impl Placement {
    /// The workers that are not staying, and whose keys count as copies all the same. They were heard from lately, and the
    /// fleet has places for them: where machines come back under new names, the old names never return.
    pub(super) fn expected_back(&self, workers: &Workers, config: &Config, now: Duration) -> BTreeSet<WorkerId> {
        let (staying, mut absent): (Vec<_>, Vec<_>) = workers.ids().partition(|&id| self.is_staying(id, workers));
        absent.retain(|&id| {
            let worker = &workers[id];
            worker.may_return(now, &config.tuning) && worker.boot.is_some() && !worker.has_no_use_for(self.srs)
        });
        absent.sort_by_key(|&id| Reverse(workers[id].contact.heard_at));
        let missing = (config.workers_expected as usize).saturating_sub(staying.len());
        absent.into_iter().take(missing.max(staying.len().div_ceil(STAYING_PER_ABSENT))).collect()
    }

    /// Notes which of a key's holders are absent as a worker is told to fetch it.
    pub(super) fn note_absent_holders(&mut self, fetcher: WorkerId, slice: SliceId, workers: &Workers) {
        let absent =
            Vec::from_iter(self.holders[slice as usize].iter().copied().filter(|&id| !self.is_staying(id, workers)));
        if !absent.is_empty() {
            self.disks[fetcher.index()].in_place_of.insert(slice, absent);
        }
    }

    /// Calls a fetch off once a holder that was absent is back with the key. If the key is still short of copies, replication
    /// orders another.
    pub fn call_off_needless_fetches(&mut self, workers: &Workers) {
        for fetcher in workers.ids() {
            let mut in_place_of = std::mem::take(&mut self.disks[fetcher.index()].in_place_of);
            let is_back = |id, slice| self.is_staying(id, workers) && self.held_by(id).contains(&slice);
            let needless = in_place_of.extract_if(.., |&slice, absent| absent.iter().any(|&id| is_back(id, slice)));
            let needless = BTreeSet::from_iter(needless.map(|(slice, _)| slice));
            let disk = &mut self.disks[fetcher.index()];
            if !needless.is_empty() {
                disk.to_fetch.retain(|slice| !needless.contains(slice));
                disk.urgent.retain(|slice| !needless.contains(slice));
            }
            in_place_of.retain(|slice, _| disk.to_fetch.contains(slice));
            disk.in_place_of = in_place_of;
        }
    }

    /// How many of a key's `copies` are made good now. A fleet that has just lost a part of its workers has the least time
    /// for downloads, and may soon get the workers back. So at first those that remain hold no more keys than is usual.
    pub(super) fn copies_for_now(&mut self, copies: usize, workers: &Workers, config: &Config, now: Duration) -> usize {
        let staying = workers.iter().filter(|worker| worker.is_staying()).count();
        let in_proportion = (copies as f64 * staying as f64 / f64::from(config.workers_expected)).round() as usize;
        // A fleet that has few keys has not lost workers, but is new.
        let held =
            || workers.ids().filter(|&id| workers[id].is_staying()).map(|id| self.held_by(id).len()).sum::<usize>();
        let is_new = || 2 * held() < in_proportion * self.slices() as usize;
        let first_end = || if is_new() { now } else { now + config.tuning.absence_max };
        self.spared_until = (in_proportion < copies).then(|| self.spared_until.unwrap_or_else(first_end));
        if self.spared_until.is_some_and(|until| now < until) { in_proportion } else { copies }
    }

    /// By slice: how many of the `missing` copies are presumed to come back, with workers that are not among the `known`.
    ///
    /// Nothing is saved of those workers, so they are taken to be like the known ones: as often transient, and with as
    /// many keys. So nothing is presumed in a fleet that is new, or transient, or has all its workers.
    pub(super) fn presume_copies(
        &mut self,
        missing: Vec<usize>,
        known: &[WorkerId],
        workers: &Workers,
        config: &Config,
        now: Duration,
    ) -> Vec<usize> {
        let named = known.iter().filter(|&&id| !workers[id].is_transient);
        let keys_each = named.map(|&id| self.held_by(id).len()).sum::<usize>() as f64 / known.len().max(1) as f64;
        let first = || Presumed { copies: missing.clone(), until: now + config.tuning.absence_max };
        let Presumed { copies, until } = self.presumed.get_or_insert_with(first);
        copies.resize(missing.len(), 0);
        copies.iter_mut().zip(missing).for_each(|(copies, missing)| *copies = missing.min(*copies));

        let unmet = if now < *until { (config.workers_expected as usize).saturating_sub(known.len()) } else { 0 };
        let total_max = (unmet as f64 * keys_each * UNMET_KEYS_FACTOR) as usize;
        let mut excess = copies.iter().sum::<usize>().saturating_sub(total_max);
        // The keys that have the fewest real copies are the first to get more.
        for most in (1..=copies.iter().copied().max().unwrap_or(0)).rev() {
            for copies in copies.iter_mut().filter(|copies| **copies == most).take(excess) {
                *copies -= 1;
                excess -= 1;
            }
        }
        copies.clone()
    }
}
