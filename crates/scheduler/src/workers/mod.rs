//! What the leader knows of its workers, apart from any one batch: who is there, how they are, and how fast.

mod detector;
mod speed;
mod worker;

use std::collections::HashMap;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use tutti_protocol::{Hello, Inventory, Order};

use self::detector::{Contact, RoundTrips};
pub(crate) use self::speed::Pace;
pub(crate) use self::worker::{Health, Running, Worker};
use crate::event::Outbox;
use crate::{LinkId, Note, Tuning};

/// The seconds that a task of cost 1 is assumed to take until any worker has reported one. It errs on the long
/// side, so that nobody is called late or hung on a guess.
const PACE_UNKNOWN: f32 = 1.0;
/// A worker's reports cannot put its pace outside this range, in seconds for a task of cost 1, so that no forecast
/// overflows or divides by zero.
const PACE_RANGE: (f32, f32) = (1e-6, 1e4);
/// A quarantine is at most 32 times as long as the first, so that a machine that was mended comes back by itself.
const QUARANTINE_DOUBLINGS_MAX: u32 = 5;
/// The most cores that a worker's inventory is believed to have, so that one worker cannot be given the whole fleet's
/// keys.
const CORES_MAX: u32 = 1024;

/// A worker's place in the list. A name keeps its place when it comes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WorkerId(pub u32);

impl WorkerId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The sender of a reply: a worker, between one of its restarts or quarantines and the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Author {
    pub worker: WorkerId,
    incarnation: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Workers {
    list: Vec<Worker>,
    by_name: HashMap<Arc<str>, WorkerId>,
    by_link: HashMap<LinkId, WorkerId>,
    round_trips: RoundTrips,
    /// The median of the usual paces.
    typical_pace: Option<f32>,
    /// Whether any worker's state has changed since this was last cleared.
    pub has_changed: bool,
}

impl Workers {
    pub fn ids(&self) -> impl Iterator<Item = WorkerId> + Clone + use<> {
        (0..self.list.len() as u32).map(WorkerId)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Worker> + Clone {
        self.list.iter()
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn named(&self, name: &str) -> Option<WorkerId> {
        self.by_name.get(name).copied()
    }

    pub fn id_of_link(&self, link: LinkId) -> Option<WorkerId> {
        self.by_link.get(&link).copied()
    }

    pub fn alive(&self) -> u32 {
        self.iter().filter(|worker| worker.is_alive()).count() as u32
    }

    pub fn author(&self, id: WorkerId) -> Author {
        Author { worker: id, incarnation: self[id].incarnation }
    }

    /// Adds a worker with a new name. It reuses the id of a worker that has been gone since `long_ago`, if there is
    /// one, so that the list does not grow for ever in a fleet whose machines come and go.
    pub fn add(&mut self, name: &str, now: Duration, long_ago: Duration) -> WorkerId {
        let name = Arc::<str>::from(name);
        let mut worker = Worker::new(name.clone(), now);
        let vacant = self.ids().find(|&id| self[id].link.is_none() && self[id].contact.heard_at < long_ago);
        let id = vacant.unwrap_or(WorkerId(self.list.len() as u32));
        if let Some(earlier) = self.list.get_mut(id.index()) {
            self.by_name.remove(&earlier.name);
            worker.incarnation = earlier.incarnation + 1;
            *earlier = worker;
        } else {
            self.list.push(worker);
        }
        self.by_name.insert(name, id);
        id
    }

    /// Connects a worker that has no link. It is of no use until its inventory comes.
    pub fn connect(&mut self, id: WorkerId, link: LinkId, hello: &Hello) {
        self[id].link = Some(link);
        self[id].host = hello.host.as_str().into();
        self[id].kernels = hello.kernels.as_str().into();
        self[id].release = hello.release.as_str().into();
        self.by_link.insert(link, id);
    }

    pub fn on_inventory(&mut self, id: WorkerId, inventory: &Inventory, now: Duration) {
        let worker = &mut self[id];
        if worker.boot.replace(inventory.boot) != Some(inventory.boot) {
            // The worker has restarted. That is how an operator would mend it, so it ends a quarantine.
            worker.quarantined_until = None;
            worker.is_draining = false;
            worker.incarnation += 1;
        }
        worker.health = Health::Responsive;
        worker.contact = Contact::new(now);
        worker.running = None;
        worker.problems.clear();
        worker.is_draining |= inventory.is_draining;
        worker.cores = inventory.cores.clamp(1, CORES_MAX);
        worker.runs_max = inventory.runs_max.max(1);
        let told = inventory.pace_us.map(|us| Pace::steady((us as f32 / 1e6).max(PACE_RANGE.0)));
        worker.pace = worker.pace.or(told);
        self.has_changed = true;
    }

    pub fn disconnect(&mut self, id: WorkerId, now: Duration) {
        if let Some(link) = self[id].link.take() {
            self.by_link.remove(&link);
        }
        self[id].health = Health::Gone;
        self[id].contact = Contact::new(now);
        self[id].running = None;
        self.has_changed = true;
    }

    /// Takes a worker out of service for a while. The caller takes its runs away.
    pub fn quarantine(&mut self, id: WorkerId, reason: String, now: Duration, tuning: &Tuning, out: &mut Outbox) {
        let worker = &mut self[id];
        if worker.quarantined_until.is_some() {
            return;
        }
        let length = tuning.quarantine * (1 << worker.quarantines.min(QUARANTINE_DOUBLINGS_MAX));
        worker.quarantines += 1;
        worker.incarnation += 1;
        worker.quarantined_until = Some(now + length);
        worker.running = None;
        out.send(worker, Order::Reset);
        out.note(Note::Quarantined { worker: worker.name.clone(), reason, seconds: length.as_secs() });
        self.has_changed = true;
    }

    pub fn end_quarantines(&mut self, now: Duration) {
        for worker in &mut self.list {
            self.has_changed |= worker.quarantined_until.take_if(|until| *until <= now).is_some();
        }
    }

    /// A worker's pace, or the typical pace if it has not been measured yet.
    pub fn pace(&self, id: WorkerId) -> Pace {
        self[id].pace.unwrap_or(Pace::steady(self.typical_pace.unwrap_or(PACE_UNKNOWN)))
    }

    /// The seconds that a typical worker's core takes for a task of cost 1, once that is known.
    pub fn typical_pace(&self) -> Option<f32> {
        self.typical_pace
    }

    /// The typical pace as a duration, or [`PACE_UNKNOWN`] before any task has been reported.
    pub fn task_time(&self) -> Duration {
        Duration::from_secs_f32(self.typical_pace.unwrap_or(PACE_UNKNOWN))
    }

    /// Learns from a finished task, and returns how many times longer it took than was forecast.
    pub fn observe(&mut self, id: WorkerId, cost: f32, seconds: f32, tuning: &Tuning) -> f32 {
        let in_range = |pace: f32| pace.clamp(PACE_RANGE.0, PACE_RANGE.1);
        self.typical_pace.get_or_insert(in_range(seconds / cost));
        let before = self.pace(id);
        let after = before.after(cost, seconds, tuning);
        self[id].pace = Some(Pace { recent: in_range(after.recent), usual: in_range(after.usual) });
        self[id].has_worked = true;
        seconds / (cost * before.recent)
    }

    pub fn update_typical_pace(&mut self) {
        let alive = self.iter().filter(|worker| worker.is_alive());
        let mut paces: Vec<f32> = alive.filter_map(|worker| Some(worker.pace?.usual)).collect();
        if let Some(last) = paces.len().checked_sub(1) {
            self.typical_pace = Some(*paces.select_nth_unstable_by(last / 2, f32::total_cmp).1);
        }
    }

    /// Between batches: multiplies every pace by `scale`, and moves those of unused workers towards the typical one.
    pub fn age_paces(&mut self, scale: f32, tuning: &Tuning) {
        let Some(typical) = self.typical_pace else { return };
        for worker in &mut self.list {
            let forgiven = if std::mem::take(&mut worker.has_worked) { 0.0 } else { tuning.unused_pace_decay };
            let aged = |pace: f32| (pace + (typical - pace) * forgiven) * scale;
            worker.pace = worker.pace.map(|pace| Pace { recent: aged(pace.recent), usual: aged(pace.usual) });
        }
        self.update_typical_pace();
    }
}

impl Index<WorkerId> for Workers {
    type Output = Worker;
    fn index(&self, id: WorkerId) -> &Worker {
        &self.list[id.index()]
    }
}

impl IndexMut<WorkerId> for Workers {
    fn index_mut(&mut self, id: WorkerId) -> &mut Worker {
        &mut self.list[id.index()]
    }
}
