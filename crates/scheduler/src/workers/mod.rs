//! What the leader knows of its workers, apart from any one batch: who is there, how they are, and how fast.

mod crashing;
mod departures;
mod detector;
mod flapping;
mod signs;
mod slow_zones;
mod speed;
mod sweeps;
mod worker;

use std::collections::{BTreeMap, HashMap};
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tutti_protocol::{Hello, Inventory, NamedKeys, Order, SrsId};

use self::departures::Offenders;
use self::detector::RoundTrips;
pub(crate) use self::detector::{Activity, TimeScale};
use self::signs::Contact;
pub(crate) use self::signs::Control;
use self::slow_zones::{AnswerTimes, Zone};
use self::speed::PACE_RANGE;
pub(crate) use self::speed::Pace;
use self::sweeps::Sweeps;
use self::worker::Quarantine;
pub(crate) use self::worker::{Briefing, Health, Offence, Running, Worker};
use crate::event::Outbox;
use crate::{LinkId, Note, Tuning};

/// A quarantine is at most 32 times as long as the first, so that a machine that was mended comes back by itself.
const QUARANTINE_DOUBLINGS_MAX: u32 = 5;
/// The first suspension is short, since the restart that comes with it may well mend the worker. It doubles up to 17 minutes.
const SUSPENSION_MIN: Duration = Duration::from_secs(2);
const SUSPENSION_DOUBLINGS_MAX: u32 = 9;
/// The most cores that a worker's inventory is believed to have, so that one worker cannot be given the whole fleet's
/// keys.
const CORES_MAX: u32 = 1024;

/// A worker's place in the list. A name keeps its place when it comes back, unless a new name has been given it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct WorkerId(pub u32);

impl WorkerId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The sender of a reply: a worker, between one of its restarts or quarantines and the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Author {
    pub worker: WorkerId,
    incarnation: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Workers {
    list: Vec<Worker>,
    by_name: HashMap<Arc<str>, WorkerId>,
    by_link: FxHashMap<LinkId, WorkerId>,
    offenders: Offenders,
    round_trips: RoundTrips,
    sweeps: Sweeps,
    /// As of the last plan, the nearest first. Empty while no worker is slow to answer.
    zones: Vec<Zone>,
    /// The zones that are left out of every batch. The scheduler keeps it up to date.
    pub slow_zones: Vec<Arc<str>>,
    /// By SRS: the median of the usual paces.
    typical_paces: BTreeMap<SrsId, f32>,
    /// What the failure detector goes by. The scheduler keeps it up to date.
    pub time_scale: TimeScale,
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

    pub fn live(&self) -> impl Iterator<Item = &Worker> + Clone {
        self.iter().filter(|worker| worker.is_alive())
    }

    pub fn live_ids(&self) -> impl Iterator<Item = WorkerId> {
        self.ids().filter(|&id| self[id].is_alive())
    }

    pub fn alive(&self) -> u32 {
        self.live().count() as u32
    }

    /// Tells the workers which sets of keys are in service, and forgets what was known of any other.
    pub fn follow_key_sets(&mut self, sets: &[NamedKeys], out: &mut Outbox) {
        for worker in &mut self.list {
            worker.follow_key_sets(sets);
            out.send(worker, Order::KeySets(sets.to_vec()));
        }
        self.typical_paces.retain(|&srs, _| sets.iter().any(|keys| keys.srs == srs));
        self.has_changed = true;
    }

    pub fn author(&self, id: WorkerId) -> Author {
        Author { worker: id, incarnation: self[id].incarnation }
    }

    /// Connects a worker that has no link. It is of no use until its inventory comes.
    pub fn connect(&mut self, id: WorkerId, link: LinkId, hello: &Hello) {
        self[id].link = Some(link);
        self[id].is_forgotten = false;
        self[id].host = hello.host.as_str().into();
        self[id].zone = hello.zone.as_str().into();
        self[id].is_transient = hello.is_transient;
        self[id].kernels = hello.kernels.as_str().into();
        self[id].release = hello.release.as_str().into();
        self.by_link.insert(link, id);
    }

    pub fn on_inventory(&mut self, id: WorkerId, inventory: &Inventory, now: Duration) {
        let worker = &mut self[id];
        if worker.boot.replace(inventory.boot) != Some(inventory.boot) {
            // The worker has restarted.
            worker.quarantine.take_if(|quarantine| quarantine.offence != Offence::Flapping);
            worker.suspensions = 0;
            worker.crash_streaks.clear();
            worker.is_draining = false;
            worker.incarnation += 1;
        }
        worker.health = Health::Responsive;
        worker.contact = Contact::new(now);
        worker.answer_times = AnswerTimes::default();
        worker.running = None;
        worker.briefing = None;
        worker.problems.clear();
        worker.is_draining |= inventory.is_draining;
        worker.knows_of_drain = inventory.is_draining;
        worker.cores = inventory.cores.clamp(1, CORES_MAX);
        worker.disk_bytes = inventory.disk_bytes;
        worker.point_ns = inventory.point_ns.max(1);
        worker.set_abilities(&inventory.abilities);
        for keys in &inventory.keys {
            if let Some(pace_us) = keys.pace_us.filter(|_| worker.uses(keys.srs)) {
                worker.paces.entry(keys.srs).or_insert(Pace::steady((pace_us as f32 / 1e6).max(PACE_RANGE.0)));
            }
        }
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
    pub fn quarantine(
        &mut self,
        id: WorkerId,
        offence: Offence,
        reason: String,
        now: Duration,
        tuning: &Tuning,
        out: &mut Outbox,
    ) {
        let worker = &mut self[id];
        if worker.is_blamed() {
            return;
        }
        let mut length = tuning.quarantine;
        match offence {
            Offence::WrongReply => {
                length *= 1 << worker.convictions.min(QUARANTINE_DOUBLINGS_MAX);
                worker.convictions += 1;
            }
            Offence::Suspect => {
                length = SUSPENSION_MIN * (1 << worker.suspensions.min(SUSPENSION_DOUBLINGS_MAX));
                worker.suspensions += 1;
            }
            Offence::Flapping => {
                length = length.min(SUSPENSION_MIN * (1 << worker.flappings.min(SUSPENSION_DOUBLINGS_MAX)));
                worker.flappings += 1;
            }
        }
        worker.incarnation += 1;
        worker.quarantine = Some(Quarantine { offence, until: now + length });
        worker.running = None;
        out.send(worker, if offence == Offence::Flapping { Order::Reset } else { Order::Restart });
        if worker.is_blamed() {
            out.note(Note::Quarantined { worker: worker.name.clone(), reason, seconds: length.as_secs() });
        }
        self.has_changed = true;
    }

    /// A batch has ended. So each worker has a new budget of probes, and none has stopped the queue by flapping.
    pub fn on_batch_ended(&mut self) {
        self.sweeps.count = 0;
        for worker in &mut self.list {
            worker.contact.probes = 0;
            if worker.abandoned.is_empty() && worker.is_alive() {
                worker.flappings = 0;
            }
            worker.abandoned.clear();
        }
    }

    /// A proof has verified, so the next suspension of a worker that is back at work is a short one again.
    pub fn on_proof(&mut self) {
        for worker in self.list.iter_mut().filter(|worker| worker.quarantine.is_none()) {
            worker.suspensions = 0;
        }
    }

    pub fn end_quarantines(&mut self, now: Duration) {
        for worker in &mut self.list {
            self.has_changed |= worker.quarantine.take_if(|quarantine| quarantine.until <= now).is_some();
        }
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
