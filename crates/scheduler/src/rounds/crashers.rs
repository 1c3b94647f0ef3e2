//! The workers on which a valid slice has crashed, as for want of memory. The fault is theirs, and not the batch's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tutti_protocol::{RunId, SliceId};

use super::ProvingBatch;
use super::findings::Finding;
use crate::workers::{Control, WorkerId};

impl ProvingBatch {
    /// See [`Tries::shorten_hold`](super::Tries::shorten_hold).
    pub fn shorten_hold(&mut self, is_being_tried: impl Fn(SliceId) -> bool, now: Duration) {
        self.tries.shorten_hold(is_being_tried, |slice| self.inquiry.finding(slice, false) == Finding::Valid, now);
    }

    /// The workers on which a slice has crashed that nobody has built, though it has passed its check and had a long try.
    pub fn workers_that_cannot_build(&self) -> BTreeSet<WorkerId> {
        let stuck = self.slices_that_crash_with_time();
        let is_stuck = |slice: SliceId| stuck.contains(&slice) && !self.slices[slice as usize].has_witness();
        self.crashes().filter(|&(slice, _)| is_stuck(slice)).map(|(_, worker)| worker).collect()
    }

    /// The unfinished slices that some of their `holders` cannot be expected to build, each with all such workers.
    pub fn slices_beyond(&self, holders: &[Vec<WorkerId>]) -> Vec<(SliceId, Vec<WorkerId>)> {
        if self.crashes().all(|(slice, _)| self.finding(slice) != Finding::Valid) {
            return Vec::new();
        }
        let (stuck, failing) = (self.slices_that_crash_with_time(), self.workers_that_only_crash());
        let with_unfit = |(slice, holders): (SliceId, &Vec<WorkerId>)| {
            let crashes = stuck.contains(&slice).then(|| self.crashes().filter(|&(crashed, _)| crashed == slice));
            let unfit = Vec::from_iter(crashes.into_iter().flatten().map(|(_, id)| id).chain(failing.iter().copied()));
            holders.iter().any(|holder| unfit.contains(holder)).then_some((slice, unfit))
        };
        let is_unfinished = |slice: SliceId| self.slices.get(slice as usize).is_some_and(|it| !it.missing.is_empty());
        (0..).zip(holders).filter(|&(slice, _)| is_unfinished(slice)).filter_map(with_unfit).collect()
    }

    /// The workers that have built a witness of this batch.
    pub fn builders(&self) -> BTreeSet<WorkerId> {
        self.slices.iter().flat_map(|slice| &slice.builders).copied().collect()
    }

    /// The workers that have crashed on this batch, and have built none of it.
    pub fn workers_that_only_crash(&self) -> BTreeSet<WorkerId> {
        &BTreeSet::from_iter(self.crashes().map(|(_, worker)| worker)) - &self.builders()
    }

    /// The same workers, each with a slice that it has crashed on.
    pub fn controls_for_crashers(&self) -> BTreeMap<WorkerId, Control> {
        let crashers = self.workers_that_only_crash();
        let control = |(slice, worker): (SliceId, WorkerId)| {
            let input = self.slices.get(slice as usize)?.input.clone()?;
            Some((worker, Control { run: RunId { job: self.job, slice }, input, was_sent: false }))
        };
        let mut controls =
            BTreeMap::from_iter(self.crashes().filter(|it| crashers.contains(&it.1)).filter_map(control));
        // An input may be a window on its batch's body, which must not stay in memory with it.
        controls.values_mut().for_each(|control| control.input = control.input.to_vec().into());
        controls
    }

    /// The valid slices of which a long try has failed.
    fn slices_that_crash_with_time(&self) -> BTreeSet<SliceId> {
        self.tries.failed_with_time.iter().copied().filter(|&slice| self.finding(slice) == Finding::Valid).collect()
    }

    fn crashes(&self) -> impl Iterator<Item = (SliceId, WorkerId)> {
        self.inquiry.complaints.iter().filter(|it| it.is_crash).map(|it| (it.slice, it.author.worker))
    }
}
