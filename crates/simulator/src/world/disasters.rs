//! Faults of the ledger's two groups of copies: the archive, and the mirrors.
//!
//! The ledger promises to lose nothing while only one group forgets. So a fault of the other group waits until every copy
//! has all that the others have, and no earlier write is under way. No rule asks whether the copies have what clients were
//! told. That is what the referee checks.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use tutti_store::BODIES;

use super::faults::raise;
use super::{Step, World};
use crate::disk::{Disk, Objects};
use crate::paths::{LATENESS_MAX, Paths};
use crate::{Defect, Disaster, Fault, Scenario, Target};

const POSTPONEMENT: Duration = Duration::from_millis(700);
/// A sweep follows each outcome, and its calls take a while. Only a body that outlasts that is a stray.
const DELETION_TIME: Duration = Duration::from_secs(2);
/// The objects that make up the ledger, which every copy must come to have.
const COPIED: [&str; 5] = ["chain/label", "chain/eras/", "chain/log/", PACKS, BODIES];
const PACKS: &str = "chain/packs/";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Group {
    Archive,
    Mirrors,
}

/// The ledger's copies, and what has befallen them.
pub(super) struct Storage {
    pub archive: Arc<Disk>,
    /// By coordinator. One beyond the scenario's is there only while a twin runs.
    pub disks: Vec<Arc<Disk>>,
    pub paths: Arc<Mutex<Paths>>,
    /// Until when a write that began before the last fault may be under way.
    pub troubled_until: Duration,
    /// The group that has forgotten something, until the copies are alike again.
    forgetful: Option<Group>,
    postponed: u32,
    /// When every batch was first seen to have its outcome.
    over_since: Option<Duration>,
}

impl Storage {
    pub fn new(scenario: &Scenario, seed: u64) -> Storage {
        Storage {
            archive: Arc::default(),
            disks: (0..scenario.coordinators).map(|_| Arc::default()).collect(),
            paths: Arc::new(Mutex::new(Paths::new(scenario, seed))),
            troubled_until: Duration::ZERO,
            forgetful: None,
            postponed: 0,
            over_since: None,
        }
    }

    /// The name of an object that is not the same in every copy. A copy needs only the last pack's state.
    pub fn difference(&self) -> Option<String> {
        let archived = self.archive.objects();
        let is_state = |name: &&String| name.ends_with(".state");
        self.disks.iter().map(|disk| disk.objects()).find_map(|mirrored| {
            let names = || archived.keys().chain(mirrored.keys()).filter(|name| is_copied(name));
            let mut needed = names().filter(|name| !is_state(name)).chain(names().filter(is_state).max());
            needed.find(|&name| archived.get(name) != mirrored.get(name)).cloned()
        })
    }
}

/// The mirrors and the paths between them hold each other, and would never be freed.
impl Drop for Storage {
    fn drop(&mut self) {
        let ends = std::mem::take(&mut self.paths.lock().ends);
        drop(ends);
    }
}

fn is_copied(name: &str) -> bool {
    COPIED.iter().any(|start| name.starts_with(start))
}

impl World<'_> {
    pub(super) fn befall(&mut self, disaster: Disaster) {
        let group = match disaster {
            Disaster::LoseDisks { .. } | Disaster::Twin { .. } => Some(Group::Mirrors),
            Disaster::RollBackArchive { .. } | Disaster::DamageArchive => Some(Group::Archive),
            Disaster::Outage { .. } => None,
        };
        let is_second_group = group.zip(self.storage.forgetful).is_some_and(|(this, last)| this != last);
        if is_second_group || matches!(disaster, Disaster::Twin { .. }) && self.has_twin() {
            self.storage.postponed += 1;
            let delay = POSTPONEMENT.mul_f64(self.rng.random_range(0.5..1.0));
            return self.after(delay, Step::Postponed(disaster));
        }
        self.trace(|| format!("DISASTER {disaster:?}"));
        self.storage.forgetful = group.or(self.storage.forgetful);
        let until = self.last(match disaster {
            Disaster::Twin { length, .. } | Disaster::Outage { length, .. } => length,
            _ => Duration::ZERO,
        });
        raise(&mut self.storage.troubled_until, until);
        let tally = &mut self.referee.record.tally;
        match disaster {
            Disaster::LoseDisks { back_by, coordinators_down, replaces_workers } => {
                *if back_by.is_some() { &mut tally.rollbacks } else { &mut tally.losses } += 1;
                self.lose_disks(back_by, coordinators_down);
                if replaces_workers {
                    self.replace_workers(coordinators_down.unwrap_or_default());
                }
            }
            Disaster::Twin { age, leader_pause, .. } => {
                tally.twins += 1;
                self.cut_leader(leader_pause, true);
                let objects = self.storage.disks[0].objects_at(self.began + self.now.saturating_sub(age));
                self.storage.disks.push(Arc::new(Disk::of(objects)));
                self.start_coordinator(self.scenario.coordinators);
                self.calendar.push(until, Step::EndTwin);
            }
            Disaster::Outage { outage, .. } => {
                tally.outages += 1;
                self.storage.paths.lock().outage = (outage, self.began + until);
            }
            Disaster::RollBackArchive { back_by } => {
                tally.archives_harmed += 1;
                self.roll_back_archive(back_by);
            }
            Disaster::DamageArchive => {
                tally.archives_harmed += 1;
                let mut objects = self.storage.archive.objects();
                let copied = objects.iter_mut().filter(|(name, _)| is_copied(name));
                let (name, object) = copied.choose(&mut self.rng).expect("the archive has a label");
                let mut damaged = object.to_vec();
                damaged[self.rng.random_range(0..object.len())] ^= 1;
                *object = damaged.into();
                self.trace(|| format!("a bit flips in {name}"));
                self.storage.archive.replace(objects);
            }
        }
    }

    pub(super) fn retry_disaster(&mut self, disaster: Disaster) {
        self.storage.postponed -= 1;
        self.befall(disaster);
    }

    /// The twin and its disk are gone for good.
    pub(super) fn end_twin(&mut self) {
        self.trace(|| "the twin ends".into());
        self.storage.disks.pop();
        self.stop_coordinator(self.scenario.coordinators, Duration::ZERO);
        self.call_workers();
    }

    fn has_twin(&self) -> bool {
        self.storage.disks.len() > self.scenario.coordinators
    }

    /// Whether every disaster is over, the copies have been made alike since, and no body is left in them.
    pub(super) fn check_copies(&mut self, is_over: bool) -> bool {
        if self.scenario.archive.is_none() {
            return true;
        }
        for ledger in self.coordinators.iter().filter_map(|coordinator| coordinator.ledger.as_ref()) {
            let halt = ledger.health().halt.filter(|_| self.scenario.defect.is_none());
            self.referee.require(halt.is_none(), "halt", || format!("the ledger is halted: {halt:?}"));
        }
        let is_calm = self.now >= self.storage.troubled_until + LATENESS_MAX;
        let storage = &mut self.storage;
        if storage.forgetful.is_some() && is_calm && storage.difference().is_none() {
            storage.forgetful = None;
        }
        if !is_over {
            return true;
        }
        let has_any = |disk: &Disk, start: &str| disk.objects().keys().any(|name| name.starts_with(start));
        let has_bodies = storage.disks.iter().chain([&storage.archive]).any(|disk| has_any(disk, BODIES));
        let tally = &mut self.referee.record.tally;
        tally.had_stray_bodies |= has_bodies && self.now >= *storage.over_since.get_or_insert(self.now) + DELETION_TIME;
        tally.has_packs = has_any(&storage.archive, PACKS);
        !has_bodies && storage.forgetful.is_none() && storage.postponed == 0
    }

    fn lose_disks(&mut self, back_by: Option<Duration>, coordinators_down: Option<Duration>) {
        let then = back_by.map(|back_by| self.began + self.now.saturating_sub(back_by));
        for disk in &self.storage.disks[..self.scenario.coordinators] {
            disk.replace(then.map_or_else(Objects::new, |then| disk.objects_at(then)));
        }
        if self.scenario.defect == Some(Defect::BothGroupsForget) {
            self.roll_back_archive(back_by.unwrap_or(Duration::MAX));
        }
        if let Some(down) = coordinators_down {
            self.last(down);
            (0..self.scenario.coordinators).for_each(|index| self.stop_coordinator(index, down));
        }
    }

    /// The archive keeps its label, without which it would wait for the operator.
    fn roll_back_archive(&mut self, back_by: Duration) {
        let archive = &self.storage.archive;
        archive.replace(archive.objects_at(self.began + self.now.saturating_sub(back_by)));
    }

    /// Every worker is gone, and one with a new name and an empty disk takes its place.
    fn replace_workers(&mut self, down: Duration) {
        for index in 0..self.workers.len() as u32 {
            let (target, is_quiet) = (Target::Worker(index), self.rng.random());
            self.strike(Fault::Kill { target, down, loses_disk: true, is_quiet });
            let worker = &mut self.workers[index as usize];
            worker.disk.clear();
            worker.replaced_at.push(self.now);
        }
    }
}
