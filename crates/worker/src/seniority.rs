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
    /// The sets in service, the first named first.
    sets: Vec<Set>,
}

struct Set {
    id: KeySetId,
    /// With its idle executors, as they were when it last started them.
    needs: Option<Needs>,
    /// Whether later sets leave room for it. They do from when it is opened, until a try to open it again fails.
    has_claim: bool,
}

impl Seniority {
    pub fn new(threads: usize, memory_mib: usize) -> Self {
        Seniority { threads, memory_mib, sets: Vec::new() }
    }

    /// Takes the leader's list of the sets in service.
    pub fn follow(&mut self, sets: &[NamedKeys]) {
        self.sets.retain(|known| sets.iter().any(|named| named.id() == known.id));
        for named in sets {
            if self.sets.iter().all(|known| known.id != named.id()) {
                self.sets.push(Set { id: named.id(), needs: None, has_claim: false });
            }
        }
    }

    pub fn note_needs(&mut self, set: KeySetId, needs: Needs) {
        if let Some(known) = self.sets.iter_mut().find(|known| known.id == set) {
            known.needs = Some(needs);
        }
    }

    pub fn set_claim(&mut self, set: KeySetId, has_claim: bool) {
        if let Some(known) = self.sets.iter_mut().find(|known| known.id == set) {
            known.has_claim = has_claim;
        }
    }

    /// It is an error if the set is known not to fit beside the earlier ones that have a claim, and that fit themselves.
    pub fn check(&self, set: KeySetId) -> Result<()> {
        let Some(needs) = self.sets.iter().find(|known| known.id == set).and_then(|known| known.needs) else {
            return Ok(());
        };
        let mib_with = |others: &[Needs], own| least_mib_together(&[others, &[own]].concat(), self.threads);
        let mut fitting = Vec::new();
        let earlier_sets = self.sets.iter().take_while(|known| known.id != set);
        for earlier in earlier_sets.filter(|known| known.has_claim).filter_map(|known| known.needs) {
            if mib_with(&fitting, earlier) <= self.memory_mib {
                fitting.push(earlier);
            }
        }
        let mib = mib_with(&fitting, needs);
        ensure!(mib <= self.memory_mib, "together with the other sets of keys, these need --memory {mib} or more");
        Ok(())
    }
}
