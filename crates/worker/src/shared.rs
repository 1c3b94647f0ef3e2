//! The agenda behind a lock, for all the worker's threads, with the link to the leader that its reports go to.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, mpsc};
use tracing::{info, warn};
use tutti_protocol::{JobId, LedgerId, Order, Report, Up};
use tutti_scheduler::TaskResult;

use crate::ledgers::Ledgers;
use crate::loaded::LoadedKeys;
use crate::usage::{UsageMeter, process_time};

/// The prover's state for one run. Its type depends on the curve.
pub type RunState = Box<dyn Any + Send + Sync>;
type Agenda = tutti_scheduler::Agenda<RunState>;
pub(crate) type Work = tutti_scheduler::Work<RunState>;

/// The queue to one coordinator. It is bounded by the agenda, which makes only so many reports for each order.
pub(crate) type Outbox = mpsc::UnboundedSender<Up>;

/// A worker's agenda, whose reports go to the leader.
pub struct SharedAgenda {
    state: Mutex<State>,
    changed: Condvar,
    changed_for_tasks: Notify,
    keys: Arc<LoadedKeys>,
}

struct State {
    agenda: Agenda,
    meter: UsageMeter,
    /// Each open link, by address. An epoch is forgotten with its link, so that a cluster whose ledger was replaced
    /// can start again from epoch 1.
    links: BTreeMap<String, CoordinatorLink>,
    /// The last [`Up::LedIn`] and [`Up::ServesAnother`] on each open link.
    told: BTreeMap<String, (Option<u64>, bool)>,
    ledgers: Ledgers,
    /// The link to the coordinator that leads the served ledger in the highest epoch.
    leader: Option<CoordinatorLink>,
}

/// An open link to a coordinator.
#[derive(Clone)]
pub(crate) struct CoordinatorLink {
    /// The epoch in which the coordinator says that it leads. `None` for a standby.
    pub epoch: Option<u64>,
    pub outbox: Outbox,
}

impl SharedAgenda {
    pub(crate) fn new(agenda: Agenda, keys: Arc<LoadedKeys>, coordinators: &[String]) -> Self {
        let state = State {
            agenda,
            meter: UsageMeter::default(),
            links: BTreeMap::new(),
            told: BTreeMap::new(),
            ledgers: Ledgers::new(coordinators),
            leader: None,
        };
        SharedAgenda { state: state.into(), changed: Condvar::new(), changed_for_tasks: Notify::new(), keys }
    }

    /// Changes the agenda, sends what it reports, and wakes the threads that wait for work.
    pub fn update<T>(&self, change: impl FnOnce(&mut Agenda, &mut Vec<Report>) -> T) -> T {
        let result = self.lock().update(change);
        self.wake_all();
        result
    }

    pub(crate) fn view<T>(&self, read: impl FnOnce(&Agenda) -> T) -> T {
        read(&self.lock().agenda)
    }

    pub(crate) fn next_work(&self) -> Option<Work> {
        let mut state = self.lock();
        let work = state.agenda.next_work()?;
        state.meter.begin_task(work.run.job, process_time());
        Some(work)
    }

    /// Gives a task back to the agenda.
    pub fn finish(&self, work: Work, result: TaskResult) {
        let mut state = self.lock();
        let mut meter = std::mem::take(&mut state.meter);
        let job = work.run.job;
        meter.end_task(job, process_time());
        state.update(|agenda, reports| agenda.finish(work, result, || meter.read(job), reports));
        state.meter = meter;
        self.wake_all();
    }

    pub(crate) fn is_wanted(&self, work: &Work) -> bool {
        self.lock().agenda.is_wanted(work)
    }

    pub(crate) fn add_executor_time(&self, job: JobId, time: Duration) {
        self.lock().meter.add_executor_time(job, time);
    }

    /// Returns once one task has run for `seconds_max`: a thread cannot be stopped from outside, so the process must
    /// end. It counts polls and does not read a clock, so a pause of the whole process counts as one second.
    pub async fn until_hung(&self, seconds_max: u32) {
        let (mut watched, mut seconds) = (None, 0);
        while seconds < seconds_max {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let oldest = self.lock().agenda.oldest_running();
            seconds = if oldest.is_some() && oldest == watched { seconds + 1 } else { 0 };
            watched = oldest;
        }
    }

    /// Blocks until `next_action` finds something in the agenda for this thread to do.
    pub fn wait_for<T>(&self, mut next_action: impl FnMut(&mut Agenda) -> Option<T>) -> T {
        let mut state = self.lock();
        loop {
            if let Some(action) = next_action(&mut state.agenda) {
                return action;
            }
            state = self.changed.wait(state).expect("a panic stops the process");
        }
    }

    /// [`Self::wait_for`], for an asynchronous task.
    pub async fn until<T>(&self, mut next_action: impl FnMut(&mut Agenda) -> Option<T>) -> T {
        loop {
            let changed = self.changed_for_tasks.notified();
            if let Some(action) = next_action(&mut self.lock().agenda) {
                return action;
            }
            changed.await;
        }
    }

    /// Records which ledger the coordinator at `address` keeps. It takes effect with the [`Self::set_link`] that follows.
    pub(crate) fn set_ledger(&self, address: &str, ledger: LedgerId) {
        self.lock().ledgers.note(address, ledger);
    }

    /// Records the new state of the link to `address`, or `None` if it has closed. Then follows the connected leader
    /// with the highest epoch, and sends it an inventory if it is new.
    pub(crate) fn set_link(&self, address: &str, link: Option<CoordinatorLink>) {
        let mut state = self.lock();
        if state.links.remove(address).is_none() {
            state.told.remove(address);
        }
        if let Some(link) = link {
            if link.epoch.is_some() && !state.ledgers.is_served(address) {
                warn!(coordinator = address, "not following this leader until most of --coordinators name its ledger");
            }
            state.links.insert(address.to_owned(), link);
        }
        let served = state.links.iter().filter(|(address, _)| state.ledgers.is_served(address));
        let leaders = served.map(|(_, link)| link).filter(|link| link.epoch.is_some());
        let best = leaders.max_by_key(|link| link.epoch).cloned();
        let before = std::mem::replace(&mut state.leader, best.clone());

        state.tell_whom_it_serves();
        if let Some(CoordinatorLink { epoch: Some(epoch), outbox }) = best
            && before.is_none_or(|before| before.epoch != Some(epoch) || !before.outbox.same_channel(&outbox))
        {
            info!(epoch, "following a leader");
            let _ = outbox.send(Up::Follows(epoch));
            state.update(Agenda::send_inventory);
            self.wake_all();
        }
    }

    /// Takes orders, if they came on the leader's link. No task starts until all are taken.
    pub(crate) fn on_orders(&self, from: &Outbox, orders: impl IntoIterator<Item = Order>) {
        let mut state = self.lock();
        if state.leader.as_ref().is_some_and(|leader| leader.outbox.same_channel(from)) {
            let orders = Vec::from_iter(orders);
            for order in &orders {
                match order {
                    Order::Batches(jobs) => {
                        let was_idle = state.agenda.is_idle();
                        state.meter.set_batches(jobs, was_idle);
                    }
                    Order::Reset | Order::Restart => self.keys.unload_all(),
                    _ => {}
                }
            }
            state.update(|agenda, reports| agenda.handle_all(orders, reports));
            self.wake_all();
        }
    }

    pub(crate) fn has_leader(&self) -> bool {
        self.lock().leader.is_some()
    }

    fn wake_all(&self) {
        self.changed.notify_all();
        self.changed_for_tasks.notify_waiters();
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        // A panic under the lock may have left the agenda inconsistent. Abort, or the worker would go on answering
        // probes while doing no work.
        self.state.lock().unwrap_or_else(|_| tutti_net::host::abort())
    }
}

impl State {
    /// Standbys learn from this that a leader has lost its workers, and any coordinator that its ledger is a stray one.
    fn tell_whom_it_serves(&mut self) {
        let epoch = self.leader.as_ref().and_then(|leader| leader.epoch);
        for (address, link) in &self.links {
            let now = (epoch.filter(|_| self.ledgers.is_served(address)), self.ledgers.serves_another_than(address));
            let before = self.told.insert(address.clone(), now).unwrap_or_default();
            if now.0 != before.0 {
                let _ = link.outbox.send(Up::LedIn(now.0));
            }
            if now.1 != before.1 {
                let _ = link.outbox.send(Up::ServesAnother(now.1));
            }
        }
    }

    /// Reports are queued under the lock, so they leave in the order in which they were made.
    fn update<T>(&mut self, change: impl FnOnce(&mut Agenda, &mut Vec<Report>) -> T) -> T {
        let mut reports = Vec::new();
        let result = change(&mut self.agenda, &mut reports);
        if let Some(leader) = &self.leader {
            // Reports on a dead link are lost. The inventory on the next link makes up for them.
            reports.into_iter().for_each(|report| drop(leader.outbox.send(Up::Report(report))));
        }
        result
    }
}
