//! One look at a scheduler that stands still, for any number of questions about its queues.
//!
//! What a queue needs depends on every older queue's demand, and a demand on every worker. A survey works each demand out
//! once, so describing all the queues takes queues × workers, and not queues² × workers.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Deref;

use tutti_records::QueueName;

use super::Scheduler;
use super::capacity::Demand;
use crate::queue::Queue;

/// Answers questions about a scheduler, and remembers what the answers share. It borrows the scheduler, so nothing that it
/// remembers can go stale. Each part is worked out when it is first needed.
#[derive(Debug)]
pub struct Survey<'a> {
    scheduler: &'a Scheduler,
    /// Each queue's least demand, in the order of the queues.
    pub(super) least_demands: Vec<OnceCell<Option<Demand>>>,
    /// For each queue whose pace is known: its demand, and the workers that are enough for it and the older queues.
    pub(super) enough: OnceCell<BTreeMap<&'a QueueName, (Demand, u32)>>,
    /// How many workers are on each queue's batches.
    pub(super) workers_busy: OnceCell<BTreeMap<&'a QueueName, u32>>,
    pub(super) fleet_problems: OnceCell<Vec<String>>,
}

impl Scheduler {
    /// Begins a survey. Use one for all that is to be read at this moment.
    pub fn survey(&self) -> Survey<'_> {
        Survey {
            scheduler: self,
            least_demands: vec![OnceCell::new(); self.queues.list.len()],
            enough: OnceCell::new(),
            workers_busy: OnceCell::new(),
            fleet_problems: OnceCell::new(),
        }
    }
}

impl<'a> Survey<'a> {
    /// Every queue, the oldest first.
    pub(super) fn all_queues(&self) -> &'a [Queue] {
        &self.scheduler.queues.list
    }

    pub(super) fn scheduler(&self) -> &'a Scheduler {
        self.scheduler
    }
}

impl Deref for Survey<'_> {
    type Target = Scheduler;

    fn deref(&self) -> &Scheduler {
        self.scheduler
    }
}
