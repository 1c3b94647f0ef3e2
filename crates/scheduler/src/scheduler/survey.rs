//! One look at a scheduler that stands still, for any number of questions about its queues.
//!
//! A survey passes over the workers once, and once more for each SRS. After that a question about a queue looks only at a
//! small sample of them, and at those that have trouble with its keys. So describing all the queues takes queues + workers.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Deref;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tutti_protocol::{KeySetId, SrsId};
use tutti_records::QueueName;

use super::Scheduler;
use super::counts::{Cadences, Census, Coverage, Demand, Speeds};
use crate::queue::Queue;

/// Answers questions about a scheduler, and remembers what the answers share. It borrows the scheduler, so nothing that it
/// remembers can go stale. Each part is worked out when it is first needed.
#[derive(Debug)]
pub struct Survey<'a> {
    scheduler: &'a Scheduler,
    pub(super) census: OnceCell<Census>,
    /// The sets of an SRS share one, unless some worker cannot prove with them.
    pub(super) coverages: Memo<(SrsId, Option<KeySetId>), Coverage>,
    pub(super) speeds: Memo<SrsId, Speeds>,
    /// How many runs of a set fit in the memory of each worker of the sample.
    pub(super) runs_max: Memo<KeySetId, Vec<f32>>,
    /// By place in the list of queues: the least that the older ones need. It grows as far as it is asked for.
    pub(super) least_before: RefCell<Vec<Cadences>>,
    /// By place: the queue's demand, and the workers that are enough for it and the older queues, if its pace is known.
    pub(super) enough: OnceCell<Vec<Option<(Demand, u32)>>>,
    /// The core-seconds that are left of the first sealed batch of each queue with a deadline.
    pub(super) work_in_hand: OnceCell<f32>,
    /// How many workers are on each queue's batches.
    pub(super) workers_busy: OnceCell<BTreeMap<&'a QueueName, u32>>,
    pub(super) fleet_problems: OnceCell<Vec<String>>,
    pub(super) key_problems: Memo<(KeySetId, String), Vec<String>>,
}

/// Values that are each worked out once.
#[derive(Debug)]
pub(super) struct Memo<K, V>(RefCell<FxHashMap<K, Rc<V>>>);

impl<K: Eq + Hash, V> Memo<K, V> {
    fn new() -> Self {
        Memo(RefCell::default())
    }

    pub fn get(&self, key: K, make: impl FnOnce() -> V) -> Rc<V> {
        self.0.borrow_mut().entry(key).or_insert_with(|| make().into()).clone()
    }
}

impl Scheduler {
    /// Begins a survey. Use one for all that is to be read at this moment.
    pub fn survey(&self) -> Survey<'_> {
        Survey {
            scheduler: self,
            census: OnceCell::new(),
            coverages: Memo::new(),
            speeds: Memo::new(),
            runs_max: Memo::new(),
            least_before: RefCell::default(),
            enough: OnceCell::new(),
            work_in_hand: OnceCell::new(),
            workers_busy: OnceCell::new(),
            fleet_problems: OnceCell::new(),
            key_problems: Memo::new(),
        }
    }
}

impl<'a> Survey<'a> {
    pub(super) fn place_of(&self, queue: &Queue) -> usize {
        self.queues.list.element_offset(queue).expect("every queue is in the list")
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
