//! One term of leadership: the scheduler behind a lock, and what feeds it.
//!
//! Whoever has news takes the lock, hands the scheduler an event and starts the actions that come back. Actions never
//! wait under the lock: each either queues a message or spawns a task, which ends in another event.

mod actions;
mod chain;
mod context;
mod followers;
mod keys;
mod pruning;
mod rejections;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use tokio::sync::{Notify, OwnedSemaphorePermit, watch};
use tracing::info;
use tutti_api::{Intake, Timeline};
use tutti_circuit::BatchError;
use tutti_ledger::{Accepted, BatchId, Digest, Link, NewBatch, Progress, Term};
use tutti_protocol::Hello;
use tutti_protocol::JobId;
use tutti_scheduler::{Event, LinkId, Refused, Scheduler, Shortage};

use self::chain::Chain;
pub(crate) use self::context::TermContext;
pub(crate) use self::followers::Follower;
use self::followers::Followers;
use self::keys::{Fetches, TermKeys};
use crate::health::Health;
use crate::keyring::OpenKeys;
use crate::proof_system::Statement;
use crate::timeline::Timelines;

/// How long an upload waits for a new leader's workers before it is refused. They dial about twice a second.
const CONNECTING_WAIT_MAX: Duration = Duration::from_secs(3);
const CONNECTING_LOOK_PERIOD: Duration = Duration::from_millis(20);

pub(crate) struct Leader {
    pub term: Term,
    pub keys: TermKeys,
    context: Arc<TermContext>,
    began: Instant,
    state: Mutex<State>,
    /// Rung when the scheduler wants its next tick sooner than it did.
    alarm: Notify,
}

struct State {
    scheduler: Scheduler,
    chain: Chain<JobId>,
    followers: Followers,
    fetches: Fetches,
    jobs: HashMap<JobId, Job>,
    /// How many of the jobs are saved for a later term, with other keys.
    deferred: u32,
    /// Whether an outcome is on its way to the ledger. Its job is gone by then.
    is_publishing: bool,
    timelines: Timelines,
    is_over: bool,
}

/// A batch without an outcome.
#[derive(Default)]
struct Job {
    /// Present while the scheduler has the batch loaded.
    statement: Option<Arc<dyn Statement>>,
    accepted_at_ms: u64,
    intake: Intake,
    /// Nothing is sent on it. It closes when the job is dropped, which stops the job's checks.
    ended: watch::Sender<()>,
}

/// A batch as a client sent it.
#[derive(Clone)]
pub(crate) struct Upload {
    pub idempotency_key: String,
    pub body: Bytes,
    pub digest: Digest,
    /// Whether it may start anywhere, and not only where the last proof ended.
    pub rewind: bool,
    pub began: Instant,
    /// Its share of the memory for uploads. A save goes on when its client hangs up, so the share must go with it.
    pub room: Arc<OwnedSemaphorePermit>,
}

/// Why a batch got no id.
pub(crate) enum NotSaved {
    Refused(Refused),
    Invalid(BatchError),
    KeysUnopened(anyhow::Error),
    /// After [`tutti_ledger::Error::Deposed`] it may have been saved all the same.
    Ledger(tutti_ledger::Error),
}

impl Leader {
    /// Takes over the batches that earlier terms left.
    pub async fn begin(context: Arc<TermContext>, term: Term) -> anyhow::Result<Arc<Leader>> {
        let progress @ Progress { last_accepted, last_published } = context.ledger.progress().await?;
        let keys = TermKeys::choose(&context, &term, progress).await?;
        let tip = rejections::read_tip(&context.ledger, &keys.sets, keys.id, last_published).await?;
        context.note_published(last_published);
        let state = State {
            scheduler: Scheduler::new(keys.open.config.clone(), last_published, Duration::ZERO),
            chain: Chain::new(tip, last_accepted),
            followers: Followers::default(),
            fetches: Fetches::new(),
            jobs: HashMap::new(),
            deferred: 0,
            is_publishing: false,
            timelines: Timelines::new(keys.open.config.slices()),
            is_over: false,
        };
        let leader =
            Arc::new(Leader { term, keys, context, began: Instant::now(), state: state.into(), alarm: Notify::new() });
        for &(id, batch) in leader.term.backlog() {
            let (job, mut state) = (JobId(batch.job), leader.lock());
            state.jobs.insert(job, Job { accepted_at_ms: batch.accepted_at_ms, ..Job::default() });
            leader.saved(&mut state, job, id, batch.link);
        }
        leader.reject(&mut leader.lock());
        Ok(leader)
    }

    /// Gives the scheduler its ticks until the term is over. After that it hears and does nothing.
    pub async fn keep_time(self: &Arc<Self>) {
        loop {
            let due = self.began + self.lock().scheduler.next_tick();
            tokio::select! {
                biased;
                () = self.term.lost() => break,
                () = tokio::time::sleep_until(due.into()) => self.handle(Event::Tick),
                () = self.alarm.notified() => {}
            }
        }
        let mut state = self.lock();
        (state.is_over, state.followers) = (true, Followers::default());
        state.jobs.values_mut().for_each(|job| job.statement = None);
    }

    /// Saves a batch. Round 1 needs no id, so the workers start on it while the ledger is still writing.
    pub async fn submit(self: &Arc<Self>, upload: Upload) -> Result<Accepted, NotSaved> {
        // On a task of its own, so that a client that hangs up cannot leave a batch offered for ever.
        let leader = self.clone();
        let saved = tokio::spawn(async move { leader.offer_and_save(upload).await }).await;
        saved.unwrap_or(Err(NotSaved::Ledger(tutti_ledger::Error::Deposed)))
    }

    async fn offer_and_save(self: &Arc<Self>, upload: Upload) -> Result<Accepted, NotSaved> {
        let Upload { idempotency_key, body, digest, rewind, began, room: _room } = upload;
        let (job, accepted_at_ms) = (JobId(rand::random()), unix_ms().saturating_sub(ms_since(began)));
        let mut intake = Intake { upload_ms: Some(ms_since(began)), ..Intake::default() };

        let splitting = Instant::now();
        let (key_set, statement) = self.split_upload(&body).await?;
        intake.split_ms = Some(ms_since(splitting));
        let link = statement.link(rewind);
        self.wait_for_connecting_workers().await;
        {
            let mut state = self.lock();
            self.admission(&state).map_err(NotSaved::Refused)?;
            if state.jobs.is_empty() {
                state.followers.restart_count();
            }
            let statement = (key_set == self.keys.id && self.first_deferred().is_none()).then_some(statement);
            let offer = statement.as_ref().map(|statement| Event::Offered { job, inputs: statement.inputs() });
            state.jobs.insert(job, Job { statement, accepted_at_ms, intake, ..Job::default() });
            offer.into_iter().for_each(|offer| self.apply(&mut state, offer));
        }

        let (saving, bytes) = (Instant::now(), body.len());
        let batch = NewBatch {
            job: job.0,
            idempotency_key: Some(idempotency_key),
            digest,
            body,
            accepted_at_ms,
            link,
            key_set,
        };
        let accepted = self.term.accept(batch).await;

        let mut state = self.lock();
        match accepted {
            Ok(Accepted::New(id)) => {
                info!(batch = id, job = job.0, bytes, "saved");
                self.context.metrics.accepted.inc();
                state.jobs.entry(job).and_modify(|job| job.intake.save_ms = Some(ms_since(saving)));
                self.saved(&mut state, job, id, link);
                self.reject(&mut state);
                self.resign_if_next_is_deferred();
            }
            // The next term may find it saved, so let the workers keep what they have done.
            Err(tutti_ledger::Error::Deposed) => {}
            _ => {
                self.apply(&mut state, Event::Withdrawn { job });
                state.jobs.remove(&job);
                state.timelines.discard(job);
            }
        }
        accepted.map_err(NotSaved::Ledger)
    }

    /// A coordinator may come to lead just after its own start, when its workers are about to dial it again.
    async fn wait_for_connecting_workers(&self) {
        let is_connecting =
            || matches!(self.admission(&self.lock()), Err(Refused { why: Shortage::Connecting { .. }, .. }));
        let deadline = Instant::now() + CONNECTING_WAIT_MAX;
        while is_connecting() && Instant::now() < deadline {
            tokio::time::sleep(CONNECTING_LOOK_PERIOD).await;
        }
    }

    /// Takes on a worker that has said that it follows this term.
    pub fn join(self: &Arc<Self>, hello: &Hello, follower: Follower) -> LinkId {
        let mut state = self.lock();
        let link = state.followers.add(follower);
        state.fetches.insert(link, (hello.name.clone(), None));
        self.apply(&mut state, Event::Joined { link, hello: hello.clone() });
        link
    }

    pub fn leave(self: &Arc<Self>, link: LinkId) {
        let mut state = self.lock();
        state.followers.remove(link);
        state.fetches.remove(&link);
        self.apply(&mut state, Event::Left(link));
    }

    pub fn handle(self: &Arc<Self>, event: Event) {
        self.apply(&mut self.lock(), event);
    }

    /// Looks at the scheduler, given the time by its clock.
    pub fn view<T>(&self, look: impl FnOnce(&Scheduler, Duration) -> T) -> T {
        look(&self.lock().scheduler, self.began.elapsed())
    }

    pub fn health(&self) -> Health {
        let has_room = self.term.has_room();
        let state = self.lock();
        let age_ms = state.jobs.values().map(|job| unix_ms().saturating_sub(job.accepted_at_ms)).max();
        let mut summary = state.scheduler.summary();
        summary.backlog += state.deferred;
        let fetching = self.fetch_progress(&state.fetches, summary.alive.max(summary.needed));
        let admits = self.admission(&state).is_ok();
        if admits && state.scheduler.admission().is_err() {
            // The first problem says that batches are refused.
            summary.problems[0] = format!("workers are going over to the keys `{}`", self.keys.open.record.name);
            summary.needed = 0;
        }
        Health {
            summary,
            fetching,
            admitting: has_room && admits,
            oldest_batch_age: Duration::from_millis(age_ms.unwrap_or_default()),
        }
    }

    pub fn timeline(&self, id: BatchId) -> Option<Timeline> {
        self.lock().timelines.get(id)
    }

    fn saved(self: &Arc<Self>, state: &mut State, job: JobId, id: BatchId, link: Option<Link>) {
        if self.first_deferred().is_some_and(|first| id >= first) {
            // It was offered if the batch that begins the deferred ones overtook it.
            self.apply(state, Event::Withdrawn { job });
            state.timelines.discard(job);
            state.deferred += 1;
            return;
        }
        state.chain.saved(id, job, link);
        state.timelines.name(job, id, self.began.elapsed());
        self.apply(state, Event::Saved { job, id });
    }

    fn apply(self: &Arc<Self>, state: &mut State, event: Event) {
        if state.is_over {
            return;
        }
        let (due, mut actions) = (state.scheduler.next_tick(), Vec::new());
        state.scheduler.handle(self.began.elapsed(), event, &mut actions);
        actions.into_iter().for_each(|action| self.act(state, action));
        if state.scheduler.next_tick() < due {
            self.alarm.notify_one();
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        // A broken invariant: stop, and let a standby or a restart begin again from the ledger.
        self.state.lock().unwrap_or_else(|_| std::process::abort())
    }
}

async fn split(keys: &OpenKeys, body: Bytes) -> Result<Arc<dyn Statement>, BatchError> {
    let proofs = keys.proofs.clone();
    let split = tokio::task::spawn_blocking(move || proofs.split(&body)).await;
    split.unwrap_or_else(|_| Err(BatchError::Malformed("the circuit's code panicked on it".into())))
}

fn ms_since(start: Instant) -> u64 {
    start.elapsed().as_millis() as u64
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
