//! A coordinator's daemon, around the real [`Scheduler`] and the real [`Ledger`].

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tokio::task::JoinSet;
use tutti_ledger::{Accepted, Error, Ledger, NewBatch, Options, Term};
use tutti_protocol::{JobId, Order, RunId};
use tutti_scheduler::{Action, Event, Note, Outcome, Scheduler};

use super::worker::WorkerStep;
use super::{Step, World};
use crate::Defect;
use crate::model;
use crate::store::FaultyStore;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What combining takes for each slice, over all five rounds. About what the real combiner needs.
const COMBINING_PER_SLICE: Duration = Duration::from_micros(60);

/// Something that a coordinator learns.
pub(super) enum News {
    Elected(Term, u64),
    Deposed,
    /// The tick that was due at this time, unless another has replaced it.
    Tick(Duration),
    Event(Event),
    Accepted(JobId, Result<Accepted, Error>),
    Body(JobId, Bytes),
    Published(u64),
    /// The ledger refused what no correct scheduler asks, or has lost what it was given.
    Broken(&'static str, String),
}

#[derive(Default)]
pub(super) struct Coordinator {
    /// `None` while the process is dead.
    ledger: Option<Ledger>,
    /// Counts its campaigns.
    pub term: u32,
    pub leading: Option<Leading>,
    pub frozen_until: Duration,
    tasks: JoinSet<()>,
}

pub(super) struct Leading {
    pub term: Term,
    pub scheduler: Scheduler,
    tick_at: Option<Duration>,
    /// The batches with no outcome, and those of them that are in memory.
    pub jobs: BTreeSet<JobId>,
    loaded: BTreeSet<JobId>,
    /// Since when it has had no batch, and been awake.
    pub idle_since: Duration,
    /// The slices whose replies to a round it has called complete.
    complete: BTreeSet<(RunId, Cow<'static, str>)>,
    /// The batches that it knows to be saved.
    saved: BTreeSet<JobId>,
}

impl World<'_> {
    pub(super) fn start_coordinator(&mut self, index: usize) {
        if self.coordinators[index].ledger.is_none() {
            let store = Arc::new(FaultyStore { disk: self.disk.clone(), coordinator: index });
            let takeover_after = Options::default().takeover_after.filter(|_| self.coordinators.len() > 1);
            let options = Options { chunk_bytes: 128, takeover_after, ..Options::default() };
            self.coordinators[index].ledger = Some(Ledger::new(store, options));
            self.campaign(index);
        }
    }

    pub(super) fn stop_coordinator(&mut self, index: usize, down: Duration) {
        // A client that was waiting for its acknowledgement sees the connection break.
        for job in self.leading(index).jobs.clone() {
            self.resubmit(self.referee.jobs[&job], RETRY_PAUSE);
        }
        self.end_term(index);
        self.coordinators[index].ledger = None;
        self.after(down, Step::StartCoordinator(index));
    }

    pub(super) fn tell_coordinator(&mut self, index: usize, term: u32, news: News) {
        let coordinator = &mut self.coordinators[index];
        if coordinator.term != term {
            return;
        }
        if coordinator.frozen_until > self.now {
            return self.calendar.push(coordinator.frozen_until, Step::Coordinator(index, term, news));
        }
        match news {
            News::Elected(term, last_published) => self.begin_term(index, term, last_published),
            News::Deposed => {
                self.end_term(index);
                self.campaign(index);
            }
            News::Tick(at) => {
                if self.leading(index).tick_at.take_if(|due| *due == at).is_some() {
                    self.handle(index, Event::Tick);
                }
            }
            News::Event(event) => {
                if let Event::Rejected { job, .. } = event {
                    self.leading(index).loaded.remove(&job);
                }
                self.handle(index, event);
            }
            News::Accepted(job, accepted) => self.accepted(index, job, accepted),
            News::Body(job, body) => {
                let inputs = self.referee.statements[model::word(&body) as usize].inputs();
                let leading = self.leading(index);
                leading.loaded.extend(leading.jobs.get(&job));
                self.handle(index, Event::Loaded { job, inputs });
            }
            News::Published(id) => self.handle(index, Event::Published { id }),
            News::Broken(promise, what) => self.referee.require(false, promise, || what),
        }
    }

    /// Starts on an admitted batch, and saves it meanwhile.
    pub(super) fn offer(&mut self, index: usize, batch: usize) {
        let (job, statement) = (JobId(self.rng.random()), self.referee.statements[batch].clone());
        self.referee.jobs.insert(job, batch);
        let leading = self.leading(index);
        let (term, was_idle) = (leading.term.clone(), leading.jobs.is_empty());
        leading.jobs.insert(job);
        leading.loaded.insert(job);
        if was_idle {
            self.settle_bytes(term.epoch(), None);
        }
        self.handle(index, Event::Offered { job, inputs: statement.inputs() });
        let (body, idempotency_key) = (statement.body(), Some(batch.to_string()));
        let new = NewBatch {
            job: job.0,
            idempotency_key,
            digest: tutti_ledger::digest(&body),
            body,
            accepted_at_ms: 0,
            link: None,
            key_set: 0,
        };
        self.spawn(index, async move { News::Accepted(job, term.accept(new).await) });
    }

    /// The real coordinator saves a cancellation first. Here a new leader may go on to prove the batch.
    pub(super) fn cancel(&mut self, index: usize, batch: usize) {
        let saved = self.leading(index).saved.clone();
        let Some(job) = saved.into_iter().find(|job| self.referee.jobs[job] == batch) else { return };
        self.referee.cancelled.insert(batch);
        self.answer_after(index, Duration::ZERO, Event::Rejected { job, reason: "cancelled".into() });
    }

    pub(super) fn handle(&mut self, index: usize, event: Event) {
        if let Event::Saved { job, .. } = event {
            self.leading(index).saved.insert(job);
        }
        let (now, mut actions, started) = (self.now, Vec::new(), std::time::Instant::now());
        self.leading(index).scheduler.handle(now, event, &mut actions);
        if self.client.has_begun {
            self.referee.record.events += 1;
            self.referee.record.scheduler_time += started.elapsed();
        }
        actions.into_iter().for_each(|action| self.act(index, action));

        let config = &self.scenario.config;
        let (term, leading) = (self.coordinators[index].term, self.leading(index));
        let is_bounded = leading.jobs.len() <= config.backlog_max as usize
            && leading.loaded.len() <= 2 * config.tuning.batches_at_once + 2;
        let due = leading.scheduler.next_tick();
        if leading.tick_at.is_none_or(|at| due < at) {
            leading.tick_at = Some(due);
            self.calendar.push(due.max(now), Step::Coordinator(index, term, News::Tick(due)));
        }
        self.referee.require(is_bounded, "P6", || "a leader holds too many batches".into());
    }

    pub(super) fn leading(&mut self, index: usize) -> &mut Leading {
        self.coordinators[index].leading.as_mut().expect("news of a term comes while it lasts")
    }

    fn campaign(&mut self, index: usize) {
        let ledger = self.ledger_of(index);
        self.spawn(index, async move {
            loop {
                let term = ledger.campaign(&index.to_string(), "nowhere").await;
                if let Ok(progress) = ledger.progress().await {
                    return News::Elected(term, progress.last_published);
                }
            }
        });
    }

    fn begin_term(&mut self, index: usize, term: Term, last_published: u64) {
        self.trace(|| format!("coordinator {index} leads, in epoch {}", term.epoch()));
        self.referee.record.terms += 1;
        let scheduler = Scheduler::new(self.scenario.config.clone(), last_published, self.now);
        let jobs = term.backlog().iter().map(|(_, batch)| JobId(batch.job)).collect();
        let (loaded, complete, saved) = Default::default();
        let leading = Leading {
            term: term.clone(),
            scheduler,
            tick_at: None,
            jobs,
            loaded,
            idle_since: self.now,
            complete,
            saved,
        };
        self.coordinators[index].leading = Some(leading);
        for &(id, batch) in term.backlog() {
            self.handle(index, Event::Saved { job: JobId(batch.job), id });
        }
        self.handle(index, Event::Tick);
        self.spawn(index, async move {
            term.lost().await;
            News::Deposed
        });
        self.call_workers();
    }

    /// Has every worker look for a leader.
    pub(super) fn call_workers(&mut self) {
        for worker in 0..self.workers.len() as u32 {
            let delay = self.scenario.network.delay.mul_f64(self.rng.random_range(1.0..50.0));
            self.after_for_worker(delay, worker, WorkerStep::Dial);
        }
    }

    fn end_term(&mut self, index: usize) {
        let coordinator = &mut self.coordinators[index];
        (coordinator.term, coordinator.leading, coordinator.tasks) = (coordinator.term + 1, None, JoinSet::new());
        for worker in &mut self.workers {
            worker.link.take_if(|link| self.links[*link].coordinator == index);
        }
    }

    fn accepted(&mut self, index: usize, job: JobId, accepted: Result<Accepted, Error>) {
        let batch = self.referee.jobs[&job];
        self.trace(|| format!("coordinator {index} saved batch {batch} as {job:?}: {accepted:?}"));
        match accepted {
            Ok(Accepted::New(id) | Accepted::Repeat(id)) => self.acknowledge(batch, id),
            Ok(Accepted::Conflict) => {
                self.referee.require(false, "P1", || format!("batch {batch} conflicts with itself"))
            }
            Err(_) => self.resubmit(batch, RETRY_PAUSE),
        }
        match accepted {
            Ok(Accepted::New(id)) => self.handle(index, Event::Saved { job, id }),
            Err(Error::Deposed) => {}
            _ => {
                self.end_job(index, job);
                self.handle(index, Event::Withdrawn { job });
            }
        }
    }

    fn act(&mut self, index: usize, action: Action) {
        match action {
            Action::Send(link, order) => {
                self.check_order(index, &order);
                self.order(link.0 as usize, Some(order));
            }
            Action::Disconnect(link) => self.order(link.0 as usize, None),
            Action::Load { job, id } => self.load(index, job, id),
            Action::Unload { job } => _ = self.leading(index).loaded.remove(&job),
            Action::Combine { job, id, attempt, round, replies } => {
                let verifies = self.scenario.defect != Some(Defect::NoVerification);
                let verdict = self.statement(index, job).combine(id, round, &replies, verifies);
                let time = COMBINING_PER_SLICE * self.scenario.config.slices()
                    / self.scenario.config.tasks.rounds().len() as u32;
                self.answer_after(index, time, Event::Combined { job, attempt, verdict });
            }
            Action::Check { job, slice } => {
                let result = self.statement(index, job).check(slice);
                if result.is_err() {
                    self.referee.confirmed(job);
                }
                let time =
                    self.scenario.machines.msm * if slice.is_some() { 8 } else { self.scenario.config.slices() } / 8;
                self.answer_after(index, time, Event::Checked { job, slice, result });
            }
            Action::Publish { job, id, outcome, stats } => {
                if matches!(outcome, Outcome::Proof(_)) {
                    self.statement(index, job);
                }
                self.referee.batch_of(job).stats = stats;
                self.publish(index, job, id, outcome);
            }
            Action::Note(note) => {
                self.trace(|| format!("coordinator {index}: {note:?}"));
                match note {
                    Note::Quarantined { worker, .. } => self.check_quarantine(index, worker.parse().expect("a number")),
                    Note::SliceDone { job, slice, round, .. } => {
                        _ = self.leading(index).complete.insert((RunId { job, slice }, round))
                    }
                    _ => {}
                }
            }
        }
    }

    /// Unless somebody has lied, no worker is asked for a reply that the leader has.
    fn check_order(&mut self, index: usize, order: &Order) {
        let Order::Assign(assignment) = order else { return };
        let (run, table) = (assignment.run, &self.scenario.config.tasks);
        let complete = &self.leading(index).complete;
        let again =
            assignment.tasks.iter().find(|&task| complete.contains(&(run, table.rounds()[table[task].round].into())));
        let is_fine = again.is_none() || !self.referee.liars.is_empty();
        self.referee.require(is_fine, "P5", || format!("{again:?} of {run:?} is asked for again"));
    }

    /// Once the leader has met a worker's new process, it may not blame that one for the last one's lies.
    fn check_quarantine(&mut self, index: usize, worker: u32) {
        let machine = &self.workers[worker as usize];
        let is_met =
            machine.link.is_some_and(|link| self.links[link].coordinator == index && self.links[link].is_greeted);
        let is_innocent = is_met && machine.process.as_ref().is_some_and(|process| !process.has_lied);
        self.referee.require(!is_innocent, "P8", || format!("worker {worker} is blamed for an earlier process"));
        self.referee.quarantined(worker);
        self.client.quarantined_at = self.now;
    }

    fn statement(&mut self, index: usize, job: JobId) -> model::Statement {
        let is_loaded = self.leading(index).loaded.contains(&job);
        self.referee.require(is_loaded, "P8", || format!("{job:?} is needed but not in memory"));
        self.referee.statements[self.referee.jobs[&job]].clone()
    }

    fn answer_after(&mut self, index: usize, delay: Duration, event: Event) {
        self.after(delay, Step::Coordinator(index, self.coordinators[index].term, News::Event(event)));
    }

    fn load(&mut self, index: usize, job: JobId, id: u64) {
        let ledger = self.ledger_of(index);
        self.spawn(index, async move {
            loop {
                match ledger.body(id).await {
                    Ok(Some(body)) => return News::Body(job, body),
                    Err(Error::Damaged(what)) => return News::Broken("P1", what),
                    Ok(None) | Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
                }
            }
        });
    }

    fn publish(&mut self, index: usize, job: JobId, id: u64, outcome: Outcome) {
        let term = self.leading(index).term.clone();
        self.end_job(index, job);
        self.settle_bytes(term.epoch(), Some(job));
        let outcome = match outcome {
            Outcome::Proof(proof) => proof,
            Outcome::Failure(reason) => format!("failed: {reason}").into(),
        };
        self.spawn(index, async move {
            loop {
                match term.publish(id, outcome.clone()).await {
                    Ok(()) => return News::Published(id),
                    Err(Error::Refused(what)) => return News::Broken("P3", what),
                    Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
                }
            }
        });
    }

    fn end_job(&mut self, index: usize, job: JobId) {
        let (now, leading) = (self.now, self.leading(index));
        leading.jobs.remove(&job);
        leading.loaded.remove(&job);
        leading.idle_since = now;
    }

    fn ledger_of(&self, index: usize) -> Ledger {
        self.coordinators[index].ledger.clone().expect("only a running coordinator acts")
    }

    /// Runs a call to the ledger until it or the term ends.
    fn spawn(&mut self, index: usize, call: impl Future<Output = News> + Send + 'static) {
        let (post, coordinator) = (self.post.clone(), &mut self.coordinators[index]);
        let term = coordinator.term;
        coordinator.tasks.spawn(async move { _ = post.send(Step::Coordinator(index, term, call.await)) });
    }
}
