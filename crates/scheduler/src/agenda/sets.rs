//! Which sets of keys are in service, and which of them a worker can prove with.

use std::sync::Arc;

use tutti_protocol::{Ability, KeySetId, NamedKeys, Report, SrsId, TaskTable};

use super::Agenda;

/// A set of keys that the worker has opened.
#[derive(Debug)]
pub(super) struct OpenSet {
    pub srs: SrsId,
    pub tasks: Arc<TaskTable>,
    pub runs_max: usize,
}

impl<S> Agenda<S> {
    /// The sets of keys that are in service, once a leader has named them. The daemon must open each that is not
    /// [open](Agenda::is_open), and may delete all that it has of any other.
    pub fn key_sets(&self) -> Option<&[NamedKeys]> {
        self.key_sets.as_deref()
    }

    /// Whether the worker can prove with this set.
    pub fn is_open(&self, set: KeySetId) -> bool {
        self.open_sets.contains_key(&set)
    }

    /// The worker can now prove with this set, and hold `runs_max` of its runs in memory.
    pub fn on_opened(&mut self, set: KeySetId, tasks: Arc<TaskTable>, runs_max: usize, reports: &mut Vec<Report>) {
        let Some(srs) = self.srs_of(set) else { return };
        self.troubled_sets.remove(&set);
        self.open_sets.insert(set, OpenSet { srs, tasks, runs_max });
        // A set that is opened again has a new prover, which is not warm.
        self.prepared.take_if(|prepared| prepared.has(set));
        reports.push(Report::Ability(set, able(runs_max)));
    }

    /// An open set has room for this many runs now, since others have been opened or closed.
    pub fn set_runs_max(&mut self, set: KeySetId, runs_max: usize, reports: &mut Vec<Report>) {
        if let Some(open) = self.open_sets.get_mut(&set).filter(|open| open.runs_max != runs_max) {
            open.runs_max = runs_max;
            self.prepared.take_if(|prepared| prepared.has(set));
            reports.push(Report::Ability(set, able(runs_max)));
        }
    }

    /// The worker cannot prove with this set, until it is opened again. The leader will give its slices to others.
    pub fn on_unable(&mut self, set: KeySetId, reason: String, reports: &mut Vec<Report>) {
        if self.srs_of(set).is_some() && self.troubled_sets.get(&set) != Some(&reason) {
            self.open_sets.remove(&set);
            self.runs.retain(|run| run.set != set);
            self.troubled_sets.insert(set, reason.clone());
            reports.push(Report::Ability(set, Ability::Unable(reason)));
        }
    }

    pub(super) fn follow_key_sets(&mut self, sets: Vec<NamedKeys>) {
        let is_in_service = |set: KeySetId| sets.iter().any(|keys| keys.id() == set);
        self.open_sets.retain(|&set, _| is_in_service(set));
        self.troubled_sets.retain(|&set, _| is_in_service(set));
        self.runs.retain(|run| is_in_service(run.set));
        // The daemon deletes the files of an SRS that no set uses.
        self.keys.retain(|&srs, _| sets.iter().any(|keys| keys.srs == srs));
        self.key_sets = Some(sets);
    }

    fn srs_of(&self, set: KeySetId) -> Option<SrsId> {
        self.key_sets.iter().flatten().find(|keys| keys.id() == set).map(|keys| keys.srs)
    }
}

pub(super) fn able(runs_max: usize) -> Ability {
    Ability::Able { runs_max: u32::try_from(runs_max).unwrap_or(u32::MAX) }
}
