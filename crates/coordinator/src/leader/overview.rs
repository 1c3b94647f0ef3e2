//! What the status, the metrics, snapshots and timelines show of the scheduler. Requests never take its lock: its own thread
//! makes one copy for all who wait for the same thing, and spends a bounded share of its time on that, however many ask.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{mpsc, oneshot};
use tutti_api::{FetchProgress, Queue, Snapshot, Summary, Timeline};
use tutti_records::{BatchId, QueueName};
use tutti_scheduler::Survey;

use super::{Leader, State};
use crate::problem::Problem;

/// After making a copy, the thread makes none for this many times as long.
const REST_FACTOR: u32 = 9;
/// A copy also looks slow if the process was paused in it. So only the time that the thread ran earns a longer rest than this.
const REST_MAX: Duration = Duration::from_millis(500);

/// Every queue in service, the oldest first.
pub(crate) type Overview = Arc<[Arc<QueueOverview>]>;

pub(crate) struct QueueOverview {
    pub queue: Queue,
    pub summary: Summary,
    /// How far the workers have got with the set of keys beside the current one.
    pub fetching: Option<FetchProgress>,
}

/// Takes what one caller wants, under the lock.
pub(super) type Request = Box<dyn FnOnce(&mut Copies, &State, Duration) -> Answer + Send>;
/// Wakes that caller, once the lock is free.
type Answer = Box<dyn FnOnce() + Send>;

/// What has been copied in one turn at the lock.
pub(super) struct Copies<'a> {
    survey: Survey<'a>,
    overview: Option<Overview>,
    queues: HashMap<QueueName, Option<Arc<QueueOverview>>>,
    snapshots: HashMap<Option<QueueName>, Arc<Snapshot>>,
    timelines: HashMap<(QueueName, BatchId), Option<Arc<Timeline>>>,
}

impl<'a> Copies<'a> {
    fn of(state: &'a State) -> Self {
        Copies {
            survey: state.scheduler.survey(),
            overview: None,
            queues: HashMap::new(),
            snapshots: HashMap::new(),
            timelines: HashMap::new(),
        }
    }

    fn overview(&mut self) -> Overview {
        let survey = &self.survey;
        let make = || survey.queues().into_iter().filter_map(|queue| QueueOverview::new(survey, queue)).collect();
        self.overview.get_or_insert_with(make).clone()
    }

    fn queue(&mut self, name: &QueueName) -> Option<Arc<QueueOverview>> {
        let make = || QueueOverview::new(&self.survey, self.survey.queue_view(name)?);
        self.queues.entry(name.clone()).or_insert_with(make).clone()
    }
}

impl QueueOverview {
    fn new(survey: &Survey, queue: Queue) -> Option<Arc<Self>> {
        let (summary, fetching) = (survey.summary(&queue.name)?, survey.fetch_progress(&queue.name));
        Some(Arc::new(QueueOverview { queue, summary, fetching }))
    }
}

impl Leader {
    /// Every queue, or only the one that is named.
    pub async fn overview(&self, only: Option<QueueName>) -> Overview {
        self.ask(move |copies, _, _| match &only {
            Some(name) => copies.queue(name).into_iter().collect(),
            None => copies.overview(),
        })
        .await
    }

    /// How far the workers have got with the set of keys that a queue has beside its current one.
    pub async fn fetch_progress(&self, queue: &QueueName) -> Option<FetchProgress> {
        self.overview(Some(queue.clone())).await.first()?.fetching.clone()
    }

    /// Every worker, and the batches of one queue or of all.
    pub async fn snapshot(&self, only: Option<QueueName>) -> Snapshot {
        let asking = self.ask(move |copies, _, now| {
            let make = || Arc::new(copies.survey.snapshot(now, only.as_deref()));
            copies.snapshots.entry(only.clone()).or_insert_with(make).clone()
        });
        Arc::unwrap_or_clone(asking.await)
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
        answer.await.unwrap_or_else(|_| {
            let state = self.lock();
            copy(&mut Copies::of(&state), &state, self.now())
        })
    }

    /// One queue of an overview, or why it has no such queue.
    pub fn queue_in<'a>(&self, overview: &'a Overview, name: &QueueName) -> Result<&'a QueueOverview, Problem> {
        overview.iter().map(|it| &**it).find(|it| it.queue.name == **name).ok_or_else(|| self.why_no_queue(name))
    }

    pub(super) async fn keep_describing(&self, mut requests: mpsc::UnboundedReceiver<Request>) -> Infallible {
        let mut waiting = Vec::new();
        loop {
            requests.recv_many(&mut waiting, usize::MAX).await;
            let (answers, rest) = {
                let state = self.lock();
                let (mut copies, began, ran_before) = (Copies::of(&state), Instant::now(), thread_time());
                let answers = Vec::from_iter(waiting.drain(..).map(|request| request(&mut copies, &state, self.now())));
                (answers, rest_after(began.elapsed(), thread_time() - ran_before))
            };
            answers.into_iter().for_each(|answer| answer());
            tokio::time::sleep(rest).await;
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

/// How long to make no copy after a turn that took so long by the clock, of which the thread ran for so long.
fn rest_after(took: Duration, ran: Duration) -> Duration {
    (took * REST_FACTOR).min(REST_MAX).max(ran * REST_FACTOR)
}

/// How long this thread has run.
fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_take_a_tenth_of_the_time_however_slow_they_are_and_a_pause_earns_no_long_rest() {
        for took in [1, 50, 2000].map(Duration::from_millis) {
            assert!(rest_after(took, took) >= 9 * took, "{took:?}");
        }
        assert_eq!(rest_after(Duration::from_secs(60), Duration::from_millis(1)), REST_MAX);
    }
}
