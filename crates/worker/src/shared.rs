//! The agenda behind a lock, for all the worker's threads, with the link to the leader that its reports go to.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use tokio::sync::{Notify, mpsc, watch};
use tracing::info;
use tutti_keys::{FIRST_KEYS, NamedCurve};
use tutti_protocol::{FetchedAhead, KeyPlan, NamedKeys, Order, Report, Up};
use tutti_scheduler::{TaskResult, Work};

use crate::compute::RunState;
use crate::loaded::LoadedKeys;
use crate::switch;
use crate::usage::UsageMeter;
use crate::watchdog::Watchdog;

type Agenda<C> = tutti_scheduler::Agenda<RunState<C>>;

/// The queue to one coordinator. It is bounded by the agenda, which makes only so many reports for each order.
pub(crate) type Outbox = mpsc::UnboundedSender<Up>;

pub(crate) struct SharedAgenda<C: NamedCurve> {
    pub watchdog: Watchdog,
    /// The keys that the latest leader named, if it named any.
    pub plan: watch::Sender<Option<KeyPlan>>,
    /// The keys that this process proves with.
    pub own_keys: NamedKeys,
    state: Mutex<State<C>>,
    changed: Condvar,
    dismissed: Notify,
    other_keys_wanted: watch::Sender<Option<String>>,
    keys: Arc<LoadedKeys<C>>,
}

struct State<C: NamedCurve> {
    agenda: Agenda<C>,
    meter: UsageMeter,
    /// Each open link, by address. An epoch is forgotten with its link, so that a cluster whose ledger was replaced
    /// can start again from epoch 1.
    links: BTreeMap<String, CoordinatorLink>,
    /// The link to the coordinator that leads in the highest epoch.
    leader: Option<CoordinatorLink>,
    fetched_ahead: Option<FetchedAhead>,
}

/// An open link to a coordinator.
#[derive(Clone)]
pub(crate) struct CoordinatorLink {
    /// The epoch in which the coordinator says that it leads. `None` for a standby.
    pub epoch: Option<u64>,
    /// The keys that the coordinator leads with. `None` in a cluster that has only ever had one set of keys.
    pub plan: Option<KeyPlan>,
    pub outbox: Outbox,
}

impl<C: NamedCurve> SharedAgenda<C> {
    pub fn new(agenda: Agenda<C>, keys: Arc<LoadedKeys<C>>, own_keys: NamedKeys) -> Self {
        let state =
            State { agenda, meter: UsageMeter::default(), links: BTreeMap::new(), leader: None, fetched_ahead: None };
        SharedAgenda {
            watchdog: Watchdog::default(),
            plan: watch::Sender::new(None),
            own_keys,
            other_keys_wanted: watch::Sender::new(None),
            state: state.into(),
            changed: Condvar::new(),
            dismissed: Notify::new(),
            keys,
        }
    }

    /// Changes the agenda, sends what it reports, and wakes the threads that wait for work.
    pub fn update<T>(&self, change: impl FnOnce(&mut Agenda<C>, &mut Vec<Report>) -> T) -> T {
        let result = self.lock().update(change);
        self.changed.notify_all();
        result
    }

    /// Gives a task back to the agenda.
    pub fn finish(&self, work: Work<RunState<C>>, result: TaskResult) {
        let mut state = self.lock();
        let mut meter = std::mem::take(&mut state.meter);
        state.update(|agenda, reports| agenda.finish(work, result, || meter.read(), reports));
        state.meter = meter;
        self.changed.notify_all();
    }

    /// Blocks until `next_action` finds something in the agenda for this thread to do.
    pub fn wait_for<T>(&self, mut next_action: impl FnMut(&mut Agenda<C>) -> Option<T>) -> T {
        let mut state = self.lock();
        loop {
            if let Some(action) = next_action(&mut state.agenda) {
                return action;
            }
            state = self.changed.wait(state).expect("a panic stops the process");
        }
    }

    /// Records the new state of the link to `address`, or `None` if it has closed. Then follows the connected leader
    /// with the highest epoch, and sends it an inventory if it is new.
    pub fn set_link(&self, address: &str, link: Option<CoordinatorLink>) {
        let mut state = self.lock();
        let is_new = state.links.remove(address).is_none();
        state.links.extend(link.map(|link| (address.to_owned(), link)));
        let leaders = state.links.values().filter(|link| link.epoch.is_some());
        let best = leaders.max_by_key(|link| link.epoch).cloned();
        let best = best.filter(|leader| self.accept_plan(leader.plan.as_ref()));
        let before = std::mem::replace(&mut state.leader, best.clone());

        // Standbys learn from this that a leader has lost its workers, though it still holds the ledger.
        for (other, link) in &state.links {
            let was_orphaned = before.is_none() || (is_new && other == address);
            if was_orphaned != best.is_none() {
                let _ = link.outbox.send(Up::Orphaned(best.is_none()));
            }
        }
        if let Some(CoordinatorLink { epoch: Some(epoch), outbox, .. }) = best
            && before.is_none_or(|before| before.epoch != Some(epoch) || !before.outbox.same_channel(&outbox))
        {
            info!(epoch, "following a leader");
            let _ = outbox.send(Up::Follows(epoch));
            state.fetched_ahead.iter().for_each(|fetched| drop(outbox.send(Up::FetchedAhead(fetched.clone()))));
            state.update(Agenda::send_inventory);
            self.changed.notify_all();
        }
    }

    /// Returns whether a leader with this plan proves with this process's keys. If it does not, asks for a restart with
    /// the leader's keys.
    fn accept_plan(&self, plan: Option<&KeyPlan>) -> bool {
        let is_ours = plan.map_or(self.own_keys.name == FIRST_KEYS, |plan| plan.proving == self.own_keys);
        if is_ours {
            self.plan.send_if_modified(|known| std::mem::replace(known, plan.cloned()) != *known);
        } else {
            self.other_keys_wanted.send_replace(Some(switch::name_in(plan)));
        }
        is_ours
    }

    /// Waits for a leader that proves with other keys than this process, and returns their name.
    pub async fn other_keys_wanted(&self) -> String {
        let name = self.other_keys_wanted.subscribe().wait_for(Option::is_some).await.map(|name| name.clone());
        name.ok().flatten().expect("the sender is held here, and has a name")
    }

    /// Records what this worker holds of the other set of keys, and tells the leader what is new in that. A later leader
    /// is told all of it. `None` means that the worker has stopped fetching that set.
    pub fn set_fetched_ahead(&self, fetched: Option<FetchedAhead>) {
        let mut state = self.lock();
        let told = std::mem::replace(&mut state.fetched_ahead, fetched.clone());
        let (Some(leader), Some(mut news)) = (&state.leader, fetched) else { return };
        if told.as_ref() == Some(&news) {
            return;
        }
        if let (Some(Ok(told)), Ok(slices)) = (told.map(|told| told.slices), &mut news.slices) {
            slices.retain(|slice| told.binary_search(slice).is_err());
        }
        let _ = leader.outbox.send(Up::FetchedAhead(news));
    }

    /// Takes an order, if it came on the leader's link.
    pub fn on_order(&self, from: &Outbox, order: Order) {
        let mut state = self.lock();
        if state.leader.as_ref().is_some_and(|leader| leader.outbox.same_channel(from)) {
            match order {
                Order::Queue(_) if state.agenda.is_idle() => state.meter.restart(),
                Order::Reset => self.keys.unload_all(),
                _ => {}
            }
            state.update(|agenda, reports| agenda.handle(order, reports));
            self.changed.notify_all();
        }
        if state.agenda.is_dismissed() {
            self.dismissed.notify_one();
        }
    }

    pub fn has_leader(&self) -> bool {
        self.lock().leader.is_some()
    }

    pub async fn dismissed(&self) {
        self.dismissed.notified().await;
    }

    fn lock(&self) -> MutexGuard<'_, State<C>> {
        // A panic under the lock may have left the agenda inconsistent. Abort, or the worker would go on answering
        // probes while doing no work.
        self.state.lock().unwrap_or_else(|_| std::process::abort())
    }
}

impl<C: NamedCurve> State<C> {
    /// Reports are queued under the lock, so they leave in the order in which they were made.
    fn update<T>(&mut self, change: impl FnOnce(&mut Agenda<C>, &mut Vec<Report>) -> T) -> T {
        let mut reports = Vec::new();
        let result = change(&mut self.agenda, &mut reports);
        if let Some(leader) = &self.leader {
            // Reports on a dead link are lost. The inventory on the next link makes up for them.
            reports.into_iter().for_each(|report| drop(leader.outbox.send(Up::Report(report))));
        }
        result
    }
}
