//! What the status, the metrics, snapshots and timelines show of the scheduler. Requests never take its lock: its own thread
//! makes one copy for all who wait for the same thing, and spends a bounded share of its time on that, however many ask.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tutti_api::{Queue, Snapshot, Summary, Timeline};
use tutti_records::{BatchId, QueueName, QueueRecord};
use tutti_scheduler::Scheduler;

use super::{Leader, State};
use crate::problem::Problem;

/// After making a copy, the thread makes none for this many times as long.
const REST_FACTOR: u32 = 9;
/// A copy also looks slow if the process was paused in it.
const REST_MAX: Duration = Duration::from_millis(500);

/// Every queue in service, the oldest first.
pub(crate) struct Overview(pub Vec<QueueOverview>);

pub(crate) struct QueueOverview {
    pub record: QueueRecord,
    pub queue: Queue,
    pub summary: Summary,
    /// Whether the workers hold the set of keys beside the current one.
    pub are_other_keys_ready: bool,
}

/// Takes what one caller wants, under the lock.
pub(super) type Request = Box<dyn FnOnce(&mut Copies, &State, Duration) -> Answer + Send>;
/// Wakes that caller, once the lock is free.
type Answer = Box<dyn FnOnce() + Send>;

/// What has been copied in one turn at the lock.
#[derive(Default)]
pub(super) struct Copies {
    overview: Option<Arc<Overview>>,
    snapshots: HashMap<Option<QueueName>, Arc<Snapshot>>,
    timelines: HashMap<(QueueName, BatchId), Option<Arc<Timeline>>>,
}

impl Copies {
    fn overview(&mut self, state: &State) -> Arc<Overview> {
        self.overview.get_or_insert_with(|| Overview::new(&state.scheduler)).clone()
    }
}

impl Overview {
    fn new(scheduler: &Scheduler) -> Arc<Overview> {
        let describe = |queue: Queue| {
            Some(QueueOverview {
                record: scheduler.queue(&queue.name)?.clone(),
                summary: scheduler.summary(&queue.name)?,
                are_other_keys_ready: scheduler.fetch_progress(&queue.name).is_some_and(|progress| progress.ready),
                queue,
            })
        };
        Arc::new(Overview(scheduler.queues().into_iter().filter_map(describe).collect()))
    }

    pub fn get(&self, name: &str) -> Option<&QueueOverview> {
        self.0.iter().find(|it| it.queue.name == name)
    }

    pub fn queues(&self) -> Vec<Queue> {
        self.0.iter().map(|it| it.queue.clone()).collect()
    }
}

impl Leader {
    pub async fn overview(&self) -> Arc<Overview> {
        self.ask(|copies, state, _| copies.overview(state)).await
    }

    /// Every worker, and the batches of one queue or of all, with an overview of the same moment.
    pub async fn snapshot(&self, only: Option<QueueName>) -> (Snapshot, Arc<Overview>) {
        let asking = self.ask(move |copies, state, now| {
            let make = || Arc::new(state.scheduler.snapshot(now, only.as_deref()));
            (copies.snapshots.entry(only.clone()).or_insert_with(make).clone(), copies.overview(state))
        });
        let (snapshot, overview) = asking.await;
        (Arc::unwrap_or_clone(snapshot), overview)
    }

    pub async fn timeline(&self, queue: QueueName, id: BatchId) -> Option<Timeline> {
        let asking = self.ask(move |copies, state, _| {
            let make = || state.timeline(&queue, id).map(Arc::new);
            copies.timelines.entry((queue.clone(), id)).or_insert_with(make).clone()
        });
        asking.await.map(Arc::unwrap_or_clone)
    }

    /// A copy that was made after this call began.
    async fn ask<T: Send + 'static>(
        &self,
        copy: impl FnOnce(&mut Copies, &State, Duration) -> T + Clone + Send + 'static,
    ) -> T {
        let ((caller, answer), for_thread) = (oneshot::channel(), copy.clone());
        let _ = self.overview_requests.send(Box::new(|copies, state, now| {
            let copied = for_thread(copies, state, now);
            Box::new(|| _ = caller.send(copied))
        }));
        // The thread ends with the term, and there is then nothing left to hold up.
        answer.await.unwrap_or_else(|_| copy(&mut Copies::default(), &self.lock(), self.now()))
    }

    /// One queue of an overview, or why it has no such queue.
    pub fn queue_in<'a>(&self, overview: &'a Overview, name: &QueueName) -> Result<&'a QueueOverview, Problem> {
        overview.get(name).ok_or_else(|| self.why_no_queue(name))
    }

    /// Why this leader cannot save any queue's batches, if it cannot.
    pub fn obstacle(&self) -> Option<String> {
        self.context.ledger.health().trouble.map(|why| format!("the leader cannot save batches: {why}"))
    }

    /// Adds to the scheduler's view of a queue the reasons to refuse a batch that the scheduler cannot see.
    pub fn add_own_refusals(&self, overview: &Overview, queue: &mut Queue) {
        let sets = overview.get(&queue.name).map(|it| &it.record.sets);
        let keyring = &self.context.keyring;
        let unusable = sets.and_then(|sets| match keyring.get(&sets[sets.current])? {
            Ok(keys) => keys.flaw.clone(),
            Err(unopened) => Some(unopened.to_string()),
        });
        for why in self.why_no_room(&queue.name).into_iter().chain(self.obstacle()).chain(unusable) {
            queue.admitting = false;
            queue.problems.push(why);
        }
    }

    pub(super) async fn keep_describing(&self, mut requests: mpsc::UnboundedReceiver<Request>) -> Infallible {
        let mut waiting = Vec::new();
        loop {
            requests.recv_many(&mut waiting, usize::MAX).await;
            let (answers, took) = {
                let (mut copies, state, began) = (Copies::default(), self.lock(), Instant::now());
                let answers = Vec::from_iter(waiting.drain(..).map(|request| request(&mut copies, &state, self.now())));
                (answers, began.elapsed())
            };
            answers.into_iter().for_each(|answer| answer());
            tokio::time::sleep((took * REST_FACTOR).min(REST_MAX)).await;
        }
    }
}

impl State {
    fn timeline(&self, queue: &str, id: BatchId) -> Option<Timeline> {
        if let Some(job) = self.saved_job(queue, id) {
            return Some(job.timeline(id, None));
        }
        let ended = self.timelines.iter().find(|(of, timeline)| **of == *queue && timeline.batch_id == id);
        ended.map(|(_, timeline)| timeline.clone())
    }
}
