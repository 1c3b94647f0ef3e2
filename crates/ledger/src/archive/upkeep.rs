//! The faults that work in the background meets. No client hears of those, so the status must.

use std::collections::BTreeMap;

use super::{Archive, Fault};

/// A piece of work that is repeated until it succeeds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    /// Reading the segment with this path.
    Segment(String),
}

/// The fault that each chore met when it was last tried.
#[derive(Default)]
pub struct Faults(BTreeMap<Chore, Fault>);

impl Faults {
    pub fn first(&self) -> Option<&Fault> {
        self.0.values().next()
    }
}

impl Archive {
    /// Records how a chore has ended: with a fault, or well.
    pub(crate) fn note(&self, chore: Chore, fault: Option<Fault>) {
        let Faults(faults) = &mut self.watch.known().upkeep;
        match fault {
            Some(fault) => faults.insert(chore, fault),
            None => faults.remove(&chore),
        };
    }
}
