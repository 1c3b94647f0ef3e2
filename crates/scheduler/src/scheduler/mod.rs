//! The leader's pure core: events and the time go in, and actions come out.
//!
//! Each part of the state (the queue, the workers, the placement and the assignments) has a module of its own, and
//! knows little of the others. This module passes events among them. Its children hold the rest of [`Scheduler`]'s
//! methods: `reports` handles workers' reports, `orders` plans and sends orders, `admission` decides whether a new
//! batch is taken, and `status` describes the cluster.

mod admission;
mod orders;
mod reports;
mod status;

use std::time::Duration;

use tutti_protocol::{Hello, JobId, Order, TaskSet};

use crate::assignments::Assignments;
use crate::costs::Costs;
use crate::event::Outbox;
use crate::placement::Placement;
use crate::queue::Queue;
use crate::rounds::{Effect, ProvingBatch, milliseconds};
use crate::workers::{Author, Health, WorkerId, Workers};
use crate::{Action, Config, Event, LinkId, Note, Outcome, Stats};

/// A *tick* is a timer event, on which the scheduler looks at every worker. These lower bounds on the gap between ticks
/// keep that a small part of the leader's core, however many workers there are and however short their tasks.
const TICK_GAP_MIN: Duration = Duration::from_millis(2);
const TICK_GAP_MIN_PER_WORKER: Duration = Duration::from_micros(20);
/// Probes, quarantines and the startup all time out on ticks, so none of them is later than this.
const TICK_GAP_MAX: Duration = Duration::from_millis(200);

/// Updating the placement takes about ten times as long as a tick. So after a change it is updated only once this many
/// of the shortest gaps between ticks have passed.
const PLACING_GAP_TICKS: u32 = 100;
/// The placement is updated at least this often even if nothing has changed, because a worker that stays away must in
/// time have its keys copied elsewhere.
const PLACING_GAP_MAX: Duration = Duration::from_secs(20);

/// Decides everything for one term of leadership.
#[derive(Debug)]
pub struct Scheduler {
    config: Config,
    now: Duration,
    began_at: Duration,
    queue: Queue,
    workers: Workers,
    placement: Placement,
    assignments: Assignments,
    costs: Costs,
    out: Outbox,

    startup: Startup,
    /// When the latest worker that was new to this leader sent its first inventory.
    last_newcomer_at: Duration,
    /// The order of the batches, as the workers were last told it.
    queue_sent: Vec<JobId>,
    /// Whether a batch has ended since the homes were last evened out.
    are_homes_stale: bool,
    /// When the inputs that have been sent should all have arrived. Until then no worker is taken to be late.
    inputs_sent_by: Duration,
    /// When the placement was last updated.
    placed_at: Duration,
    /// When the next tick is due.
    tick_at: Duration,
    history: admission::History,
}

/// How far a new leader's start has come. It gives the workers time to connect and report their keys before it assigns
/// anything to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Startup {
    /// The leader only collects inventories.
    Listening,
    /// The leader starts batches, with the keys that workers already have.
    Proving,
    /// The leader also tells workers to fetch more keys.
    Complete,
}

impl Scheduler {
    /// A scheduler that knows no worker and no batch yet.
    pub fn new(config: Config, last_published: u64, now: Duration) -> Scheduler {
        Scheduler {
            now,
            began_at: now,
            queue: Queue::new(last_published),
            workers: Workers::default(),
            placement: Placement::new(config.slices()),
            assignments: Assignments::default(),
            costs: Costs::new(&config),
            out: Outbox::default(),
            startup: Startup::Listening,
            last_newcomer_at: now,
            queue_sent: Vec::new(),
            are_homes_stale: false,
            inputs_sent_by: now,
            placed_at: Duration::ZERO,
            tick_at: now,
            history: admission::History::default(),
            config,
        }
    }

    /// Takes one event, and appends what is to be done about it.
    pub fn handle(&mut self, now: Duration, event: Event, actions: &mut Vec<Action>) {
        self.now = self.now.max(now);
        let is_tick = matches!(event, Event::Tick);
        // Several batches are often rejected one after the other. So a rejection starts no batch, which might be the
        // next to be rejected; the tick that follows does.
        let is_rejection = matches!(event, Event::Rejected { .. });
        self.dispatch(event);

        let mut has_new_round = self.apply_effects();
        self.queue.advance(self.startup > Startup::Listening && !is_rejection, &self.config, self.now, &mut self.out);
        has_new_round |= self.apply_effects();
        self.queue.publish(&mut self.out);
        self.send_queue();
        if is_tick || has_new_round {
            self.plan();
            self.tick_at = self.now + self.tick_gap();
        }
        self.send_assignments();
        actions.append(&mut self.out.0);
    }

    /// When [`Event::Tick`] is next due. Any event may bring it forward.
    pub fn next_tick(&self) -> Duration {
        self.tick_at
    }

    fn dispatch(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Joined { link, hello } => self.on_joined(link, &hello),
            Event::Left(link) => self.workers.id_of_link(link).into_iter().for_each(|id| self.on_left(id)),
            Event::Report(link, report) => {
                if let Some(id) = self.workers.id_of_link(link) {
                    self.on_report(id, report);
                }
            }
            Event::Drain(name) => self.workers.named(&name).into_iter().for_each(|id| self.drain(id)),
            Event::Offered { job, inputs } => self.queue.on_offered(job, inputs),
            Event::Saved { job, id } => self.queue.on_saved(job, id, now),
            Event::Withdrawn { job } => self.queue.on_withdrawn(job, &mut self.out),
            Event::Rejected { job, reason } => {
                let stats = self.queue.batch(job).map(|batch| self.final_stats(batch));
                self.queue.on_rejected(job, reason, stats.unwrap_or_default());
                self.tick_soon();
            }
            Event::Loaded { job, inputs } => self.queue.on_loaded(job, inputs),
            Event::Combined { job, attempt, verdict } => {
                self.with_batch(job, |batch| batch.on_verdict(attempt, verdict, now));
            }
            Event::Checked { job, slice, result } => self.with_batch(job, |batch| batch.on_checked(slice, result, now)),
            Event::Published { id } => self.queue.on_published(id),
            Event::Tick => self.on_tick(),
        }
    }

    fn on_tick(&mut self) {
        let (now, tuning) = (self.now, self.config.tuning);
        let delay = now.saturating_sub(self.tick_at);
        if delay > self.tick_gap() {
            self.workers.discount_leader_delay(delay, now);
        }
        self.workers.end_quarantines(now);
        self.workers.update_typical_pace();
        let is_proving = self.queue.proving().next().is_some();
        if now >= self.inputs_sent_by {
            let found = self.workers.detect_failures(now, is_proving, self.costs.whole_slice(), &tuning, &mut self.out);
            found.hung.into_iter().for_each(|id| self.suspect_inputs_of_failed_worker(id));
            found.to_disconnect.into_iter().for_each(|id| self.hang_up(id));
        }

        let has_startup_advanced = self.advance_startup();
        let has_news = self.workers.has_changed || self.placement.has_changed;
        let gap_min = if has_news { self.tick_gap_min() * PLACING_GAP_TICKS } else { PLACING_GAP_MAX };
        if has_startup_advanced || self.are_homes_stale || now >= self.placed_at + gap_min {
            self.update_placement(self.are_homes_stale || !is_proving);
        }
        self.dismiss_drained();
        self.history.on_tick(self.workers.alive() < self.workers_needed(), now);
    }

    /// Moves on to the next stage of the startup if it is time to, and returns whether it did.
    fn advance_startup(&mut self) -> bool {
        let (tuning, alive) = (&self.config.tuning, self.workers.alive());
        let quiet = self.now.saturating_sub(self.last_newcomer_at);
        let reached = if alive >= self.config.workers_expected || (alive > 0 && quiet >= tuning.quiet_before_keys) {
            Startup::Complete
        } else if self.startup == Startup::Listening
            && quiet >= tuning.quiet_before_proving
            && self.slices_unserved() == 0
        {
            Startup::Proving
        } else {
            Startup::Listening
        };
        let is_further = reached > self.startup;
        self.startup = self.startup.max(reached);
        is_further
    }

    /// Brings the placement up to date, and tells the workers.
    fn update_placement(&mut self, may_even_out: bool) {
        if self.startup == Startup::Listening {
            return;
        }
        if self.startup == Startup::Complete {
            let distrusted = self.distrusted_holders();
            self.placement.replicate_keys(&self.workers, &distrusted, &self.config, self.now, &mut self.out);
        }
        self.placement.choose_homes(&self.workers, may_even_out, &self.config.tuning);
        self.placement.send_key_orders(&self.workers, &mut self.out);
        self.placed_at = self.now;
        self.are_homes_stale &= !may_even_out;
        self.workers.has_changed = false;
        self.placement.has_changed = false;
    }

    /// Carries out the [`Effect`]s that the batches have queued. Returns whether a round has opened or a batch has
    /// ended.
    fn apply_effects(&mut self) -> bool {
        let mut has_new_round = false;
        let take_next = |batch: &mut ProvingBatch| {
            let effects = std::mem::take(&mut batch.effects);
            (!effects.is_empty()).then_some((batch.job, effects))
        };
        while let Some((job, effects)) = { self.queue.proving_mut().find_map(take_next) } {
            for effect in effects {
                has_new_round |= matches!(effect, Effect::RoundOpened | Effect::Ended(_));
                self.apply(job, effect);
            }
        }
        has_new_round
    }

    fn apply(&mut self, job: JobId, effect: Effect) {
        match effect {
            Effect::Act(action) => self.out.push(action),
            Effect::RoundOpened => self.assignments.update_job(job, |run| {
                run.was_relieved = false;
                !run.wanted.is_empty()
            }),
            Effect::Rewound { kept } => self.assignments.update_job(job, |run| {
                run.done = run.done & kept;
                false
            }),
            Effect::Discard(worker, slice) => {
                let run = tutti_protocol::RunId { job, slice };
                self.assignments.remove(worker, |other| other == run);
                self.out.send(&self.workers[worker], Order::Discard(run));
            }
            Effect::Convict(author, reason) => self.convict(author, reason),
            Effect::Ended(outcome) => self.finish(job, outcome),
        }
    }

    fn finish(&mut self, job: JobId, outcome: Outcome) {
        let Some(batch) = self.queue.batch(job) else { return };
        if matches!(outcome, Outcome::Proof(_)) {
            self.history.on_proof(batch.started_at, self.now);
        }
        let stats = self.final_stats(batch);
        self.queue.finish(job, outcome, stats);
        self.assignments.update_job(job, |run| std::mem::take(&mut run.wanted) != TaskSet::NONE);
        self.workers.renew_probes();
        self.workers.age_paces(self.costs.normalise(), &self.config.tuning);
        self.are_homes_stale = true;
    }

    fn final_stats(&self, batch: &ProvingBatch) -> Stats {
        let cores: u32 = self.workers.iter().filter(|worker| worker.is_alive()).map(|worker| worker.cores).sum();
        Stats {
            proving_ms: milliseconds(self.now.saturating_sub(batch.started_at)),
            balanced_ms: batch.busy_ms / f64::from(cores.max(1)),
            ..batch.stats.clone()
        }
    }

    /// Quarantines a worker that was proven wrong, unless it has restarted since, and drops all its replies.
    fn convict(&mut self, author: Author, reason: String) {
        if author == self.workers.author(author.worker) {
            self.workers.quarantine(author.worker, reason, self.now, &self.config.tuning, &mut self.out);
            self.assignments.remove(author.worker, |_| true);
        }
        let now = self.now;
        self.queue.proving_mut().for_each(|batch| batch.drop_replies_from(author, now));
        self.tick_soon();
    }

    fn on_joined(&mut self, link: LinkId, hello: &Hello) {
        let id = self.workers.named(&hello.name).unwrap_or_else(|| {
            let id = self.workers.add(&hello.name, self.now, self.now.saturating_sub(self.config.tuning.absence_max));
            self.placement.add_worker(id);
            id
        });
        self.hang_up(id);
        self.workers.connect(id, link, hello);
    }

    fn hang_up(&mut self, id: WorkerId) {
        if let Some(link) = self.workers[id].link {
            self.on_left(id);
            self.out.push(Action::Disconnect(link));
        }
    }

    fn on_left(&mut self, id: WorkerId) {
        // A worker that has long been silent counts too: a crash can take that long, while the core is dumped.
        self.suspect_inputs_of_failed_worker(id);
        if self.workers[id].is_alive() {
            self.out.note(Note::Gone { worker: self.workers[id].name.clone() });
        }
        self.assignments.remove(id, |_| true);
        self.workers.disconnect(id, self.now);
        self.tick_soon();
    }

    fn drain(&mut self, id: WorkerId) {
        self.workers[id].is_draining = true;
        self.workers.has_changed = true;
    }

    /// Dismisses each draining worker once no reply is wanted from it, and each of its keys has another holder that is
    /// staying.
    fn dismiss_drained(&mut self) {
        for id in self.workers.ids() {
            let worker = &self.workers[id];
            let is_needed = || self.assignments.of(id).iter().any(|run| !run.wanted.is_empty());
            if !worker.is_draining || worker.health == Health::Gone || is_needed() {
                continue;
            }
            let is_staying = |other: &WorkerId| self.workers[*other].is_staying();
            let is_held_elsewhere = |slice: &u32| self.placement.holders()[*slice as usize].iter().any(is_staying);
            if self.placement.held_by(id).iter().all(is_held_elsewhere) || !self.workers.ids().any(|id| is_staying(&id))
            {
                self.out.send(worker, Order::Dismiss);
                self.workers[id].health = Health::Gone;
                self.assignments.remove(id, |_| true);
            }
        }
    }

    fn with_batch(&mut self, job: JobId, act: impl FnOnce(&mut ProvingBatch)) {
        self.queue.batch_mut(job).map(act);
    }

    fn tick_gap(&self) -> Duration {
        let busy_gap = self.workers.task_time().mul_f64(self.config.tuning.tick_gap_tasks.into());
        let gap = if self.queue.len() == 0 { TICK_GAP_MAX } else { busy_gap };
        gap.min(TICK_GAP_MAX).max(self.tick_gap_min())
    }

    fn tick_gap_min(&self) -> Duration {
        TICK_GAP_MIN.max(TICK_GAP_MIN_PER_WORKER * self.workers.len() as u32)
    }

    /// Brings the next tick forward, but not to this instant, so that one tick deals with a whole burst of events.
    fn tick_soon(&mut self) {
        self.tick_at = self.tick_at.min(self.now + self.tick_gap_min());
    }
}
