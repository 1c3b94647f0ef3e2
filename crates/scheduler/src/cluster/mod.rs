//! What the leader knows of its workers, apart from any one batch: who is there, how fast, and with which keys.

mod allowance;
mod balance;
mod hangs;
mod liveness;
mod pace;
mod placement;
mod worker;

use std::collections::HashMap;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use self::allowance::Allowance;
use self::pace::Pace;
use self::placement::Placement;
pub(crate) use self::worker::{Lane, Run, Worker};
use crate::{Action, Config, Hello, LinkId, Note, Order};

/// The first quarantine. Each later one is twice as long.
const QUARANTINE: Duration = Duration::from_secs(30);
const QUARANTINE_DOUBLINGS_MAX: u32 = 5;

/// After a batch this many slices may move off slow workers, and one more for so many slices.
const MOVES_MIN: u32 = 4;
const SLICES_PER_MOVE: u32 = 8;

/// A worker's place in the cluster's list. A name keeps its place when it comes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WorkerId(pub u32);

/// Who said something. Blame does not pass to a worker that has restarted or been in quarantine since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Author {
    pub worker: WorkerId,
    fresh_starts: u32,
}

#[derive(Debug)]
pub(crate) struct Cluster {
    pub config: Config,
    pub now: Duration,
    /// What the event in hand has led to so far.
    pub actions: Vec<Action>,
    pub workers: Vec<Worker>,
    pub pace: Pace,
    pub allowance: Allowance,
    pub placement: Placement,
    /// When a worker was last met for the first time.
    pub last_newcomer_at: Duration,
    /// Whether a worker has fallen silent since the proofs last looked.
    pub has_new_silence: bool,
    /// Multiplies the time that an answer is waited for.
    caution: f32,
    by_name: HashMap<Arc<str>, WorkerId>,
    by_link: HashMap<LinkId, WorkerId>,
    hosts: HashMap<Arc<str>, u32>,
    serial: u32,
}

impl Cluster {
    pub fn new(config: Config, now: Duration) -> Cluster {
        Cluster {
            now,
            actions: Vec::new(),
            workers: Vec::new(),
            pace: Pace::new(config.slices),
            placement: Placement::new(config.slices),
            last_newcomer_at: now,
            has_new_silence: false,
            allowance: Allowance::default(),
            caution: 1.0,
            by_name: HashMap::new(),
            by_link: HashMap::new(),
            hosts: HashMap::new(),
            serial: 0,
            config,
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = WorkerId> + Clone + use<> {
        (0..self.workers.len() as u32).map(WorkerId)
    }

    pub fn named(&self, name: &str) -> Option<WorkerId> {
        self.by_name.get(name).copied()
    }

    pub fn on_link(&self, link: LinkId) -> Option<WorkerId> {
        self.by_link.get(&link).copied()
    }

    pub fn alive(&self) -> u32 {
        self.workers.iter().filter(|worker| worker.is_present()).count() as u32
    }

    /// Connects a worker that has no link.
    pub fn join(&mut self, link: LinkId, name: &str, host: &str) {
        let id = self.named(name).unwrap_or_else(|| {
            let (id, name) = (WorkerId(self.workers.len() as u32), Arc::<str>::from(name));
            self.workers.push(Worker::new(name.clone(), self.now));
            self.by_name.insert(name, id);
            id
        });
        let (host, hosts) = (Arc::<str>::from(host), self.hosts.len() as u32);
        self[id].host_index = *self.hosts.entry(host.clone()).or_insert(hosts);
        self[id].host = host;
        self[id].link = Some(link);
        self.by_link.insert(link, id);
    }

    /// Takes in a worker's hello, but for its runs.
    pub fn greet(&mut self, id: WorkerId, hello: &Hello) {
        if self[id].boot.is_none() {
            self.last_newcomer_at = self.now;
        }
        let worker = &mut self[id];
        if worker.boot.replace(hello.boot) != Some(hello.boot) {
            // A restart is what an operator would try, so it ends a quarantine. The strikes stay.
            (worker.quarantined_until, worker.draining) = (None, false);
            worker.fresh_starts += 1;
            worker.hung = false;
            worker.owing = Duration::ZERO;
            worker.marks = 0;
        }
        (worker.greeted, worker.dismissed) = (true, false);
        worker.draining |= hello.draining;
        worker.runs_max = hello.runs_max as usize;
        if worker.quarantined_until.is_some() {
            self.send(id, Order::Reset);
        }
        self.learn_keys(id, hello);
    }

    pub fn leave(&mut self, id: WorkerId) {
        if let Some(link) = self[id].link.take() {
            self.by_link.remove(&link);
        }
        let worker = &mut self[id];
        (worker.greeted, worker.silent, worker.lapsed, worker.probed_at) = (false, false, false, None);
        worker.echo = None;
        worker.jobs.clear();
        self.placement.is_stale = true;
    }

    /// Takes a worker out of service. The caller takes its runs away.
    pub fn quarantine(&mut self, id: WorkerId, reason: String) {
        if self[id].quarantined_until.is_some() {
            return;
        }
        let length = QUARANTINE * (1 << self[id].strikes.min(QUARANTINE_DOUBLINGS_MAX));
        self[id].strikes += 1;
        self[id].fresh_starts += 1;
        self[id].quarantined_until = Some(self.now + length);
        self.placement.is_stale = true;
        self.send(id, Order::Reset);
        self.note(Note::Quarantined { worker: self.name(id), reason, seconds: length.as_secs() });
    }

    /// Between batches: takes the middle worker of the last one as the measure of the rest.
    pub fn age_speeds(&mut self) {
        let mut observed: Vec<f32> = self.workers.iter().filter_map(|worker| worker.slowness.observed()).collect();
        observed.sort_by(f32::total_cmp);
        let middle = if observed.len() >= 3 { observed[(observed.len() - 1) / 2] } else { 1.0 };
        self.workers.iter_mut().for_each(|worker| worker.slowness.age(middle));
        self.placement.moves_left = MOVES_MIN + self.config.slices / SLICES_PER_MOVE;
    }

    /// A number that no run has had before.
    pub fn next_serial(&mut self) -> u32 {
        self.serial = self.serial.wrapping_add(1);
        self.serial
    }

    pub fn author(&self, id: WorkerId) -> Author {
        Author { worker: id, fresh_starts: self[id].fresh_starts }
    }

    pub fn name(&self, id: WorkerId) -> Arc<str> {
        self[id].name.clone()
    }

    pub fn send(&mut self, id: WorkerId, order: Order) {
        self.actions.extend(self[id].link.map(|link| Action::Send(link, order)));
    }

    pub fn note(&mut self, note: Note) {
        self.actions.push(Action::Note(note));
    }
}

impl Index<WorkerId> for Cluster {
    type Output = Worker;
    fn index(&self, id: WorkerId) -> &Worker {
        &self.workers[id.0 as usize]
    }
}

impl IndexMut<WorkerId> for Cluster {
    fn index_mut(&mut self, id: WorkerId) -> &mut Worker {
        &mut self.workers[id.0 as usize]
    }
}
