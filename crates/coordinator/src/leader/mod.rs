//! One term of leadership: the scheduler behind a lock, and what feeds it.
//!
//! Any task with an event takes the lock, hands the event to the scheduler, and starts the actions that come back. No
//! action waits while the lock is held: each either queues a message, or spawns a task that ends in another event.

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
use tutti_ledger::{Accepted, BatchId, Digest, NewBatch, Progress, StateTransition, Term};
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
use crate::proof_system::SplitBatch;
use crate::timeline::Timelines;

/// How long an upload waits for a new leader's workers before it is refused. They dial about twice a second.
const CONNECTING_WAIT_MAX: Duration = Duration::from_secs(3);
/// During a change of keys, an upload waits until the term is this old for workers that the term has made restart.
const RESTART_TIME_MAX: Duration = Duration::from_secs(10);
const CONNECTING_POLL_PERIOD: Duration = Duration::from_millis(20);

/// A coordinator's state for one term in which it leads.
pub(crate) struct Leader {
    pub term: Term,
    pub keys: TermKeys,
    context: Arc<TermContext>,
    began: Instant,
    /// Whether enough workers were linked when the term began, and may have had to restart with its keys.
    awaits_restarts: bool,
    state: Mutex<State>,
    /// Wakes [`Leader::run_ticks`] when the scheduler wants its next tick sooner than it did.
    tick_moved_forward: Notify,
}

struct State {
    scheduler: Scheduler,
    chain: Chain<JobId>,
    followers: Followers,
    /// What each worker has prefetched of the other set of keys.
    fetches: Fetches,
    jobs: HashMap<JobId, Job>,
    /// How many of the jobs are saved for a later term, with other keys.
    deferred: u32,
    /// Whether an outcome is on its way to the ledger. Its job is gone by then.
    is_publishing: bool,
    timelines: Timelines,
    /// Whether the term has ended. Events are ignored from then on.
    is_over: bool,
}

/// A batch without an outcome.
#[derive(Default)]
struct Job {
    /// The batch's inputs and its combiner. They are in memory only while the scheduler has the batch loaded.
    split_batch: Option<Arc<dyn SplitBatch>>,
    accepted_at_ms: u64,
    /// How long the upload, the splitting and the saving took.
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
    /// Whether the batch may start from any state, and not only from the one where the last proof ended.
    pub rewind: bool,
    pub began: Instant,
    /// The upload's share of the memory for uploads. A save goes on after its client hangs up, so the permit must live
    /// as long as the body does.
    pub memory_permit: Arc<OwnedSemaphorePermit>,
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
    /// Starts a term: chooses its keys, and gives the scheduler the batches that earlier terms left unpublished.
    /// `workers_linked` counts the workers that will hear of this term.
    pub async fn begin(context: Arc<TermContext>, term: Term, workers_linked: u32) -> anyhow::Result<Arc<Leader>> {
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
        let awaits_restarts = keys.workers_may_restart && workers_linked >= keys.open.config.workers_min;
        let leader = Arc::new(Leader {
            term,
            keys,
            context,
            began: Instant::now(),
            awaits_restarts,
            state: state.into(),
            tick_moved_forward: Notify::new(),
        });
        for &(id, batch) in leader.term.backlog() {
            let job = JobId(batch.job);
            let mut state = leader.lock();
            state.jobs.insert(job, Job { accepted_at_ms: batch.accepted_at_ms, ..Job::default() });
            leader.on_saved(&mut state, job, id, batch.link);
        }
        leader.reject(&mut leader.lock());
        Ok(leader)
    }

    /// Sends the scheduler its timer events until the term is over. It then drops the workers and the loaded batches.
    pub async fn run_ticks(self: &Arc<Self>) {
        loop {
            let due = self.began + self.lock().scheduler.next_tick();
            tokio::select! {
                biased;
                () = self.term.lost() => break,
                () = tokio::time::sleep_until(due.into()) => self.handle(Event::Tick),
                () = self.tick_moved_forward.notified() => {}
            }
        }
        let mut state = self.lock();
        state.is_over = true;
        state.followers = Followers::default();
        state.jobs.values_mut().for_each(|job| job.split_batch = None);
    }

    /// Saves a batch. Round 1 needs no id, so the workers start on it while the ledger is still writing.
    pub async fn submit(self: &Arc<Self>, upload: Upload) -> Result<Accepted, NotSaved> {
        // On a task of its own, so that a client that hangs up cannot leave a batch offered for ever.
        let leader = self.clone();
        let saved = tokio::spawn(async move { leader.offer_and_save(upload).await }).await;
        saved.unwrap_or(Err(NotSaved::Ledger(tutti_ledger::Error::Deposed)))
    }

    async fn offer_and_save(self: &Arc<Self>, upload: Upload) -> Result<Accepted, NotSaved> {
        let Upload { idempotency_key, body, digest, rewind, began, memory_permit: _memory_permit } = upload;
        let job = JobId(rand::random());
        let accepted_at_ms = unix_ms().saturating_sub(ms_since(began));
        let mut intake = Intake { upload_ms: Some(ms_since(began)), ..Intake::default() };

        let splitting = Instant::now();
        let (key_set, split_batch) = self.split_upload(&body).await?;
        intake.split_ms = Some(ms_since(splitting));
        let link = split_batch.link(rewind);
        self.wait_for_connecting_workers().await?;
        {
            let mut state = self.lock();
            self.admission(&state).map_err(NotSaved::Refused)?;
            if state.jobs.is_empty() {
                state.followers.reset_byte_counts();
            }
            // A batch that must wait for a term with other keys is saved, but not offered to the scheduler.
            let split_batch = (key_set == self.keys.id && self.first_deferred().is_none()).then_some(split_batch);
            let offer = split_batch.as_ref().map(|split_batch| Event::Offered { job, inputs: split_batch.inputs() });
            state.jobs.insert(job, Job { split_batch, accepted_at_ms, intake, ..Job::default() });
            offer.into_iter().for_each(|offer| self.apply(&mut state, offer));
        }

        let saving = Instant::now();
        let bytes = body.len();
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
                self.on_saved(&mut state, job, id, link);
                self.reject(&mut state);
                self.resign_if_next_is_deferred();
            }
            // The batch may have been saved after all, and the next term would then prove it. So it is not withdrawn,
            // and the workers keep what they have done.
            Err(tutti_ledger::Error::Deposed) => {}
            _ => {
                self.apply(&mut state, Event::Withdrawn { job });
                state.jobs.remove(&job);
                state.timelines.discard(job);
            }
        }
        accepted.map_err(NotSaved::Ledger)
    }

    /// Holds an upload for a short time, if it would be refused only for want of workers that are on their way. They are
    /// when this coordinator has just started, and when they have had to restart with other keys.
    async fn wait_for_connecting_workers(&self) -> Result<(), NotSaved> {
        let arrived = Instant::now();
        let mut is_held = false;
        loop {
            let may_be_restarting = self.awaits_restarts && self.began.elapsed() < RESTART_TIME_MAX;
            let has_time = may_be_restarting || arrived.elapsed() < CONNECTING_WAIT_MAX;
            is_held = match self.admission(&self.lock()).map_err(|refused| refused.why) {
                Err(Shortage::Connecting { .. }) => has_time,
                // Only a moment after it joins does a worker answer its first probe, and say which keys it holds.
                Err(Shortage::Workers { .. } | Shortage::Keys { .. }) if is_held => has_time,
                Err(Shortage::Keys { .. }) => may_be_restarting,
                _ => false,
            };
            if !is_held {
                return Ok(());
            }
            tokio::select! {
                () = self.term.lost() => return Err(NotSaved::Ledger(tutti_ledger::Error::Deposed)),
                () = tokio::time::sleep(CONNECTING_POLL_PERIOD) => {}
            }
        }
    }

    /// Registers a worker that has said that it follows this term.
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

    /// Calls `read` with the scheduler and the present time on its clock.
    pub fn view<T>(&self, read: impl FnOnce(&Scheduler, Duration) -> T) -> T {
        read(&self.lock().scheduler, self.began.elapsed())
    }

    pub fn health(&self) -> Health {
        let has_room = self.term.has_room();
        let state = self.lock();
        let age_ms = state.jobs.values().map(|job| unix_ms().saturating_sub(job.accepted_at_ms)).max();
        let mut summary = state.scheduler.summary();
        summary.backlog += state.deferred;
        let fetching = self.fetch_progress(&state.fetches, summary.alive.max(summary.needed));
        Health {
            summary,
            fetching,
            admitting: has_room && self.admission(&state).is_ok(),
            oldest_batch_age: Duration::from_millis(age_ms.unwrap_or_default()),
        }
    }

    pub fn timeline(&self, id: BatchId) -> Option<Timeline> {
        self.lock().timelines.get(id)
    }

    /// Records that the ledger holds a batch, and tells the scheduler unless the batch is deferred to a later term.
    fn on_saved(self: &Arc<Self>, state: &mut State, job: JobId, id: BatchId, link: Option<StateTransition>) {
        if self.first_deferred().is_some_and(|first| id >= first) {
            // This batch may have been offered already, if an upload for other keys got an earlier id while it was
            // being saved.
            self.apply(state, Event::Withdrawn { job });
            state.timelines.discard(job);
            state.deferred += 1;
            return;
        }
        state.chain.saved(id, job, link);
        state.timelines.set_id(job, id, self.began.elapsed());
        self.apply(state, Event::Saved { job, id });
    }

    /// Hands one event to the scheduler, and starts the actions that it returns.
    fn apply(self: &Arc<Self>, state: &mut State, event: Event) {
        if state.is_over {
            return;
        }
        let due = state.scheduler.next_tick();
        let mut actions = Vec::new();
        state.scheduler.handle(self.began.elapsed(), event, &mut actions);
        actions.into_iter().for_each(|action| self.act(state, action));
        if state.scheduler.next_tick() < due {
            self.tick_moved_forward.notify_one();
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        // A panic under the lock means a broken invariant. Abort, so that a standby or a restart begins again from the
        // ledger.
        self.state.lock().unwrap_or_else(|_| std::process::abort())
    }
}

async fn split(keys: &OpenKeys, body: Bytes) -> Result<Arc<dyn SplitBatch>, BatchError> {
    let proof_system = keys.proof_system.clone();
    let split = tokio::task::spawn_blocking(move || proof_system.split(&body)).await;
    split.unwrap_or_else(|_| Err(BatchError::Malformed("the circuit's code panicked on it".into())))
}

fn ms_since(start: Instant) -> u64 {
    start.elapsed().as_millis() as u64
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
