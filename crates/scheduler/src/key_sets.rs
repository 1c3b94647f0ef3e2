//! The sets of keys that the queues have in service: what a batch costs under each, and who holds their slices' keys.
//!
//! A slice's key depends on the ceremony and the shape, and not on the circuit. So all the sets that name one
//! structured reference string (SRS) share one [`Placement`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tutti_protocol::{KeySetId, NamedKeys, SrsId};
use tutti_records::QueueRecord;

use crate::costs::Costs;
use crate::event::Outbox;
use crate::placement::Placement;
use crate::{Action, Config, Settings, Workload};

/// A set of keys that is in service.
#[derive(Debug)]
pub(crate) struct KeySet {
    pub keys: NamedKeys,
    /// How many of its slices need a worker.
    pub slices: u32,
    /// `None` until the coordinator has opened the set.
    pub costs: Option<Costs>,
    /// Since when a saved batch has waited only for the coordinator to open it.
    pub awaited_since: Option<Duration>,
}

impl KeySet {
    /// How many slices a batch may have, as far as that is known.
    pub fn sizes(&self) -> impl Iterator<Item = u32> {
        self.costs.iter().flat_map(|costs| costs.workload.smaller_sizes.iter().copied()).chain([self.slices])
    }
}

#[derive(Debug, Default)]
pub(crate) struct KeySets {
    /// As the workers are told them: the current set of each queue with a deadline comes before the others.
    pub list: Vec<KeySet>,
    /// Each set's place in `list`.
    places: FxHashMap<KeySetId, usize>,
    pub placements: BTreeMap<SrsId, Placement>,
}

impl KeySets {
    /// Takes up the sets that the queues have in service, and drops the others.
    pub fn follow(&mut self, queues: &[(&QueueRecord, &Settings)], workers: usize, config: &Config, out: &mut Outbox) {
        let mut records = Vec::new();
        for (record, settings) in queues {
            let sets = &record.sets;
            let is_background = settings.deadline.is_none();
            records.extend(sets.in_service().map(|index| ((index != sets.current, is_background), &sets[index])));
        }
        records.sort_by_key(|&(importance, _)| importance);
        let mut folders = FxHashMap::<_, BTreeSet<_>>::default();
        records.iter().for_each(|(_, record)| _ = folders.entry(&record.manifest).or_default().insert(&record.name));

        let mut before = FxHashMap::from_iter(self.list.drain(..).map(|set| (set.keys.id(), set)));
        self.places.clear();
        for (_, record) in &records {
            let Some(folders) = folders.remove(&record.manifest) else { continue };
            let other_folders = folders.into_iter().filter(|&name| *name != record.name).cloned().collect();
            let keys = NamedKeys {
                name: record.name.clone(),
                other_folders,
                manifest: record.manifest,
                srs: SrsId(record.srs),
            };
            self.places.insert(keys.id(), self.list.len());
            if let Some(known) = before.remove(&keys.id()) {
                self.list.push(KeySet { keys, ..known });
            } else {
                out.push(Action::OpenKeys(keys.clone()));
                self.list.push(KeySet { keys, slices: record.slices, costs: None, awaited_since: None });
            }
        }
        let in_use = BTreeSet::from_iter(self.list.iter().map(|set| set.keys.srs));
        self.placements.retain(|srs, _| in_use.contains(srs));
        for srs in in_use {
            let sets = self.list.iter().filter(|set| set.keys.srs == srs).map(|set| (set.keys.id(), set.slices));
            let placement = self.placements.entry(srs).or_insert_with(|| Placement::new(srs, workers));
            placement.follow_sets(sets);
            placement.share_among(
                queues.iter().filter(|(record, _)| SrsId(record.sets[record.sets.current].srs) == srs).count(),
                config,
            );
        }
        self.tell_placements_the_costs();
    }

    pub fn on_opened(&mut self, set: KeySetId, workload: Workload) {
        if let Some(&place) = self.places.get(&set) {
            self.list[place].costs.get_or_insert(Costs::new(workload));
            self.tell_placements_the_costs();
        }
    }

    /// Where sets share an SRS, its slices' homes are chosen for the most important one.
    fn tell_placements_the_costs(&mut self) {
        // A set that a more important one covers is passed over.
        let mut covered = BTreeMap::new();
        let adds_slices = |set: &&KeySet| {
            let covered = covered.entry(set.keys.srs).or_default();
            std::mem::replace(covered, set.slices.max(*covered)) < set.slices
        };
        for set in
            Vec::from_iter(self.list.iter().filter(|set| set.costs.is_some()).filter(adds_slices)).into_iter().rev()
        {
            if let (Some(costs), Some(placement)) = (&set.costs, self.placements.get_mut(&set.keys.srs)) {
                placement.set_costs((0..costs.slices()).map(|slice| costs.against_ordinary(slice)));
                placement.smaller_sizes = costs.workload.smaller_sizes.to_vec();
            }
        }
    }

    pub fn named(&self) -> Vec<NamedKeys> {
        self.list.iter().map(|set| set.keys.clone()).collect()
    }

    pub fn get(&self, set: KeySetId) -> Option<&KeySet> {
        self.places.get(&set).map(|&place| &self.list[place])
    }

    /// `None` until the coordinator has opened the set.
    pub fn costs(&self, set: KeySetId) -> Option<&Costs> {
        self.get(set)?.costs.as_ref()
    }

    /// The placement of a set that is in service.
    pub fn placement_of(&self, set: KeySetId) -> &Placement {
        &self.placements[&self[set].keys.srs]
    }

    /// The costs of a set that a batch is being proven with.
    pub fn costs_in_use(&self, set: KeySetId) -> &Costs {
        self.costs(set).expect("a batch starts only once its keys are open")
    }

    pub fn costs_in_use_mut(&mut self, set: KeySetId) -> &mut Costs {
        let costs = self.places.get(&set).and_then(|&place| self.list[place].costs.as_mut());
        costs.expect("a batch starts only once its keys are open")
    }
}

impl Index<KeySetId> for KeySets {
    type Output = KeySet;
    fn index(&self, set: KeySetId) -> &KeySet {
        self.get(set).expect("a queue's keys, and a batch's, stay in service")
    }
}
