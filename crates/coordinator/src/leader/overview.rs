//! What the status and the metrics show of the scheduler. Requests never take its lock: its own thread makes one copy for
//! all who wait, and spends a bounded share of its time on that, however many ask.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tutti_api::{Queue, Summary};
use tutti_ledger::{Error, QueueName, QueueRecord};
use tutti_scheduler::Scheduler;

use super::Leader;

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

pub(super) type Request = oneshot::Sender<Arc<Overview>>;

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
    /// A copy that was made after this call began.
    pub async fn overview(&self) -> Arc<Overview> {
        let (request, answer) = oneshot::channel();
        let _ = self.overview_requests.send(request);
        // The thread ends with the term, and there is then nothing left to hold up.
        answer.await.unwrap_or_else(|_| Overview::new(&self.lock().scheduler))
    }

    /// One queue of an overview, or why it has no such queue.
    pub fn queue_in<'a>(&self, overview: &'a Overview, name: &QueueName) -> Result<&'a QueueOverview, Error> {
        overview.get(name).ok_or_else(|| self.why_no_queue(name))
    }

    /// Adds to the scheduler's view of a queue the reasons to refuse a batch that the scheduler cannot see.
    pub fn add_own_refusals(&self, overview: &Overview, queue: &mut Queue) {
        let full = (!self.term.has_room(&queue.name)).then(|| Error::Full.to_string());
        let sets = overview.get(&queue.name).map(|it| &it.record.sets);
        let unopened = sets.and_then(|sets| self.context.keyring.get(&sets[sets.current])?.err());
        for why in full.into_iter().chain(unopened.map(|unopened| unopened.to_string())) {
            queue.admitting = false;
            queue.problems.push(why);
        }
    }

    pub(super) async fn keep_describing(&self, mut requests: mpsc::UnboundedReceiver<Request>) -> Infallible {
        let mut waiting = Vec::new();
        loop {
            requests.recv_many(&mut waiting, usize::MAX).await;
            let (overview, took) = self.view(|scheduler, _| {
                let began = Instant::now();
                (Overview::new(scheduler), began.elapsed())
            });
            waiting.drain(..).for_each(|request| _ = request.send(overview.clone()));
            tokio::time::sleep((took * REST_FACTOR).min(REST_MAX)).await;
        }
    }
}
