//! Forgetting the workers that have gone for good, and giving their places in the list to new names.
//!
//! A worker that joined with a token is *transient*: its machine may go at any time, and its successor has another name.
//! A new process has a new name too. It is taken for the absent worker with its label, if any, so a restart ends no quarantine.
//!
//! ```text
//!            its link ends            a few seconds,                a new name comes, and no
//!                                     or none after a drain         batch in hand involves it
//!  connected ──────────────▶ absent ──────────────────────▶ forgotten ───────────────────────▶ its place is reused
//!      ▲                       │                                │
//!      └───────────────────────┴─────── it dials again ─────────┘
//! ```
//!
//! A forgotten worker holds no keys, and the status does not show it. A named worker is never forgotten, but a long
//! absence frees its place too. So the list is as long as the fleet has been large, however many names there have been.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tutti_protocol::label_of;

use super::worker::Quarantine;
use super::{Health, Worker, WorkerId, Workers};
use crate::Tuning;

/// How long a transient worker may be silent or absent before its keys are copied elsewhere. A worker whose link has broken
/// dials again within a second.
const RETURN_TIME_MAX: Duration = Duration::from_secs(3);
/// How many [`Offenders`] are remembered. A further one replaces the oldest.
const OFFENDERS_MAX: usize = 256;

/// The workers that were in quarantine, or had been proven wrong, when their places were reused. The oldest comes first.
#[derive(Debug, Default)]
pub(super) struct Offenders(VecDeque<Offender>);

/// See [`Worker`] for the fields.
#[derive(Debug)]
struct Offender {
    name: Arc<str>,
    boot: Option<u32>,
    quarantine: Option<Quarantine>,
    convictions: u32,
    suspensions: u32,
}

impl Offenders {
    fn remember(&mut self, Worker { name, boot, quarantine, convictions, suspensions, .. }: Worker) {
        if quarantine.is_some() || convictions > 0 {
            if self.0.len() == OFFENDERS_MAX {
                self.0.pop_front();
            }
            self.0.push_back(Offender { name, boot, quarantine, convictions, suspensions });
        }
    }

    /// Gives a worker that seems new its past offences, if it has any.
    fn recall(&mut self, worker: &mut Worker) {
        if let Some(past) =
            self.0.iter().position(|it| succeeds(&worker.name, &it.name)).and_then(|index| self.0.remove(index))
        {
            (worker.boot, worker.quarantine) = (past.boot, past.quarantine);
            (worker.convictions, worker.suspensions) = (past.convictions, past.suspensions);
        }
    }
}

/// Whether a worker of this name goes on from the one of the `earlier` name.
fn succeeds(name: &str, earlier: &str) -> bool {
    name == earlier || label_of(name).is_some_and(|label| label_of(earlier) == Some(label))
}

impl Workers {
    /// Gives a joined worker's new name to an absent worker with the same label, if there is one.
    pub fn rename_predecessor(&mut self, name: &str) -> Option<WorkerId> {
        let id = self.ids().find(|&id| self[id].link.is_none() && succeeds(name, &self[id].name))?;
        let earlier = std::mem::replace(&mut self[id].name, name.into());
        self.by_name.remove(&earlier);
        self.by_name.insert(self[id].name.clone(), id);
        Some(id)
    }

    /// The worker that an operator means: the one of this name, or else the only connected one with this label.
    pub fn called(&self, name: &str) -> Option<WorkerId> {
        let mut labelled = self.ids().filter(|&id| self[id].link.is_some() && label_of(&self[id].name) == Some(name));
        self.named(name).or_else(|| labelled.next().filter(|_| labelled.next().is_none()))
    }

    /// Adds a worker with a new name. It gets a free place in the list if there is one that no batch `is_involved` with.
    pub fn add(
        &mut self,
        name: &str,
        is_involved: impl Fn(WorkerId) -> bool,
        now: Duration,
        tuning: &Tuning,
    ) -> WorkerId {
        let name = Arc::<str>::from(name);
        let mut worker = Worker::new(name.clone(), now);
        self.offenders.recall(&mut worker);
        let is_long_gone = |it: &Worker| it.link.is_none() && it.contact.heard_at + tuning.absence_max < now;
        let forgotten = self.ids().filter(|&id| self[id].is_forgotten);
        let free = forgotten.chain(self.ids().filter(|&id| is_long_gone(&self[id]))).find(|&id| !is_involved(id));
        let id = free.unwrap_or(WorkerId(self.list.len() as u32));
        if let Some(earlier) = self.list.get_mut(id.index()) {
            self.by_name.remove(&earlier.name);
            worker.incarnation = earlier.incarnation + 1;
            self.offenders.remember(std::mem::replace(earlier, worker));
        } else {
            self.list.push(worker);
        }
        self.by_name.insert(name, id);
        id
    }

    /// Forgets the transient workers that have no link and will not return. The caller takes their keys away.
    pub fn forget_departed(&mut self, now: Duration, tuning: &Tuning) -> Vec<WorkerId> {
        let mut departed = Vec::new();
        for (id, worker) in (0..).map(WorkerId).zip(&mut self.list).filter(|(_, worker)| worker.is_transient) {
            let is_given_up = !worker.may_return(now, tuning);
            self.has_changed |= std::mem::replace(&mut worker.was_given_up, is_given_up) != is_given_up;
            if is_given_up && worker.link.is_none() && !worker.is_forgotten {
                worker.is_forgotten = true;
                departed.push(id);
            }
        }
        departed
    }
}

impl Worker {
    /// Whether a worker that cannot be counted on now is likely to be back soon, with its keys.
    pub fn may_return(&self, now: Duration, tuning: &Tuning) -> bool {
        let is_out_of_reach = matches!(self.health, Health::Gone | Health::Down);
        let absence_max = if self.is_transient && is_out_of_reach { RETURN_TIME_MAX } else { tuning.absence_max };
        now < self.contact.heard_at + absence_max && !(self.is_transient && self.knows_of_drain)
    }

    /// Whether the status shows it. That a transient worker is not there is nothing for an operator to mend.
    pub fn is_shown(&self) -> bool {
        !self.is_transient || self.health != Health::Gone
    }
}
