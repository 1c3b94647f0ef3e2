//! The faults that work in the background meets. No client hears of those, so the status must.

use std::collections::{BTreeMap, BTreeSet};

use super::segment::SegmentName;
use super::{Fault, Shelf};
use crate::QueueName;

/// A piece of work that is repeated until it succeeds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    /// The leader's replay of the log.
    Audit,
    /// Deleting the bodies that no batch needs.
    Deleting,
    /// Keeping both copies of this segment sound.
    Segment(SegmentName),
    /// Copying this queue's outcomes, so that they can be pruned.
    Pruning(QueueName),
    /// Seeing that every segment has its two copies.
    Survey,
}

/// The fault that each chore met when it was last tried.
#[derive(Default)]
pub struct Faults(BTreeMap<Chore, Fault>);

impl Faults {
    pub fn first(&self) -> Option<&Fault> {
        self.0.values().next()
    }

    /// The segments that have a fault.
    pub(super) fn segments(&self) -> BTreeSet<SegmentName> {
        self.0
            .keys()
            .filter_map(|chore| if let Chore::Segment(name) = chore { Some(name.clone()) } else { None })
            .collect()
    }

    /// Forgets the faults of the chores that only a leader repeats.
    pub fn end_term(&mut self) {
        self.0.retain(|chore, _| !matches!(chore, Chore::Audit | Chore::Deleting | Chore::Pruning(_)));
    }
}

impl Shelf {
    /// Records how a chore has ended: with a fault, or well. An outage is not recorded, since the probes tell of that,
    /// and of its end.
    pub(crate) fn note(&self, chore: Chore, fault: Option<Fault>) {
        let is_down = self.check_not_down().is_err();
        let Faults(faults) = &mut self.watch.known().upkeep;
        match fault {
            Some(Fault::Failing(_)) if is_down => None,
            Some(Fault::Empty | Fault::OtherLedger | Fault::Lagging) => None,
            Some(fault) => faults.insert(chore, fault),
            None => faults.remove(&chore),
        };
    }

    /// Fails as the last probe did, with no wait.
    pub(super) fn check_not_down(&self) -> Result<(), Fault> {
        self.archive.last_probed().transpose().map(drop)
    }
}
