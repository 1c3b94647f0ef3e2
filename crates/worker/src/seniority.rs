//! Which sets of keys a worker opens, if its memory does not hold them all.
//!
//! A set gives way to those that the leader named before it, whichever is quicker to open. So a new set takes nothing
//! from one that is in use, and after a restart the leader's order counts, which has the most important first.

use anyhow::{Result, ensure};
use tutti_protocol::{KeySetId, NamedKeys};
use tutti_prover::Needs;

use crate::memory::least_mib_together;

pub(crate) struct Seniority {
    threads: usize,
    memory_mib: usize,
    /// The sets in service, the first named first. Each has its needs once its circuit has been checked.
    sets: Vec<(KeySetId, Option<Needs>)>,
}

impl Seniority {
    pub fn new(threads: usize, memory_mib: usize) -> Self {
        Seniority { threads, memory_mib, sets: Vec::new() }
    }

    /// Takes the leader's list of the sets in service.
    pub fn follow(&mut self, sets: &[NamedKeys]) {
        self.sets.retain(|&(known, _)| sets.iter().any(|named| named.id() == known));
        for named in sets {
            if self.sets.iter().all(|&(known, _)| known != named.id()) {
                self.sets.push((named.id(), None));
            }
        }
    }

    /// Has later sets leave room for this one.
    pub fn claim(&mut self, set: KeySetId, needs: Needs) {
        if let Some((_, claimed)) = self.sets.iter_mut().find(|(known, _)| *known == set) {
            *claimed = Some(needs);
        }
    }

    /// It is an error unless the set fits beside the earlier ones that do.
    pub fn check(&self, set: KeySetId, needs: Needs) -> Result<()> {
        let mib_with = |others: &[Needs], own| least_mib_together(&[others, &[own]].concat(), self.threads);
        let mut fitting = Vec::new();
        for earlier in self.sets.iter().take_while(|&&(known, _)| known != set).filter_map(|&(_, needs)| needs) {
            if mib_with(&fitting, earlier) <= self.memory_mib {
                fitting.push(earlier);
            }
        }
        let mib = mib_with(&fitting, needs);
        ensure!(mib <= self.memory_mib, "together with the other sets of keys, these need --memory {mib} or more");
        Ok(())
    }
}
