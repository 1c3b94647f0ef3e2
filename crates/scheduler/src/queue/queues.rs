//! All the queues that the fleet serves, and the one order in which workers serve their batches.

use std::collections::BTreeMap;
use std::time::Duration;

use tutti_protocol::{JobId, KeySetId};
use tutti_records::{Change, QueueName};

use super::Queue;
use super::batch::Batch;
use super::priority::Urgency;
use crate::Config;
use crate::event::Outbox;
use crate::key_sets::KeySets;
use crate::rounds::ProvingBatch;

/// However large the batches are, so many may be in progress. That is enough to fill the gaps between their rounds.
const BATCHES_AHEAD_MIN: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Queues {
    /// The queue that was added first comes first.
    pub list: Vec<Queue>,
    /// The batches whose runs workers should keep, the most urgent first, each with its queue's place in `list`.
    order: Vec<(usize, JobId)>,
    /// The batches that were forgotten in the middle of their save, as their queue or their keys left the service. If
    /// those come back in time the save succeeds, so each keeps its place in the backlog until its save has ended.
    forgotten_saves: Vec<(QueueName, JobId)>,
    /// Since when some queue has been [overloaded](Queue::is_overloaded) at every moment.
    overloaded_since: Option<Duration>,
}

impl Queues {
    pub fn iter(&self) -> impl Iterator<Item = &Queue> + Clone {
        self.list.iter()
    }

    pub fn named(&self, name: &str) -> Option<&Queue> {
        self.list.iter().find(|queue| **queue.name() == *name)
    }

    pub fn named_mut(&mut self, name: &str) -> Option<&mut Queue> {
        self.list.iter_mut().find(|queue| **queue.name() == *name)
    }

    /// The queue that a batch belongs to.
    pub fn of(&self, job: JobId) -> Option<&Queue> {
        self.list.iter().find(|queue| queue.batches.iter().any(|batch| batch.job == job))
    }

    /// How many places in a queue's backlog are taken.
    pub fn places_taken(&self, queue: &Queue) -> usize {
        queue.len() + self.forgotten_saves.iter().filter(|(name, _)| name == queue.name()).count()
    }

    /// A batch has been saved, or never will be.
    pub fn on_save_ended(&mut self, job: JobId) {
        self.forgotten_saves.retain(|&(_, other)| other != job);
    }

    pub fn has_open_batch(&self) -> bool {
        self.list.iter().flat_map(|queue| &queue.batches).any(|batch| batch.is_open())
    }

    /// The batches whose rounds have ended, and that wait to be published.
    pub fn ended_jobs(&self) -> impl Iterator<Item = JobId> {
        self.list.iter().flat_map(|queue| &queue.batches).filter(|batch| batch.has_ended()).map(|batch| batch.job)
    }

    /// The keys that a batch is proven with.
    pub fn set_of(&self, job: JobId) -> Option<KeySetId> {
        self.list.iter().flat_map(|queue| &queue.batches).find(|batch| batch.job == job).map(|batch| batch.set)
    }

    /// The batches whose runs workers should keep, the most urgent first.
    pub fn live_jobs(&self) -> impl Iterator<Item = JobId> {
        self.order.iter().map(|&(_, job)| job)
    }

    /// The batches being proven, the most urgent first.
    pub fn proving(&self) -> impl Iterator<Item = &ProvingBatch> {
        self.order.iter().filter_map(|&(queue, job)| self.list.get(queue)?.proving().find(|batch| batch.job == job))
    }

    /// The batches being proven, in no particular order.
    pub fn proving_mut(&mut self) -> impl Iterator<Item = &mut ProvingBatch> {
        self.list.iter_mut().flat_map(|queue| queue.batches.iter_mut().filter_map(Batch::proving_mut))
    }

    pub fn batch(&self, job: JobId) -> Option<&ProvingBatch> {
        self.list.iter().flat_map(Queue::proving).find(|batch| batch.job == job)
    }

    pub fn batch_mut(&mut self, job: JobId) -> Option<&mut ProvingBatch> {
        self.proving_mut().find(|batch| batch.job == job)
    }

    /// Takes a write that the ledger has made.
    pub fn on_change(&mut self, change: Change, config: &Config, now: Duration, out: &mut Outbox) {
        match change {
            Change::Queue { record, last_accepted, last_published, tips, deadlines_missed } => {
                let name = record.name.clone();
                if self.named(&name).is_none() {
                    self.list.push(Queue::new(record.clone(), config));
                }
                let queue = self.expect(&name);
                queue.last_given = last_accepted;
                queue.last_published = last_published;
                queue.tips = tips;
                queue.deadlines_missed = deadlines_missed;
                let forgotten = queue.on_record(record, config, now, out);
                self.forgotten_saves.extend(forgotten.into_iter().map(|job| (name.clone(), job)));
                self.list.retain(|queue| !queue.record.is_removed);
                self.list.sort_by_key(|queue| queue.record.rank);
                let mut sharers = BTreeMap::new();
                for queue in &mut self.list {
                    let count = sharers.entry(queue.current_srs()).or_default();
                    queue.place_among_sharers = std::mem::replace(count, *count + 1);
                }
            }
            Change::Saved { queue, id, batch } => {
                self.on_save_ended(JobId(batch.job));
                self.expect(&queue).on_saved(id, &batch, now, out);
            }
            Change::Cancelled { queue, id } => self.expect(&queue).on_cancelled(id, now, out),
            Change::Published { queue, last_published, tips, deadlines_missed } => {
                let queue = self.expect(&queue);
                queue.deadlines_missed = deadlines_missed;
                queue.on_published(last_published, tips, now, out);
            }
        }
    }

    /// Moves every queue on as far as it can go, and puts the batches in order. Batches start once the fleet's `cores`
    /// are given.
    pub fn advance(&mut self, cores: Option<u32>, sets: &KeySets, config: &Config, now: Duration, out: &mut Outbox) {
        let (mut ranked, may_start) = (Vec::new(), cores.is_some());
        for (index, queue) in self.list.iter_mut().enumerate() {
            queue.advance(may_start, config.tuning.batches_at_once, sets, out);
            queue.publish(now, out);
            queue.renew_reservation(sets, self.overloaded_since, now);
            ranked.extend(queue.urgencies(may_start, now).map(|(urgency, job)| (urgency, index, job)));
        }
        ranked.sort_by_key(|&(urgency, ..)| urgency);
        let due = ranked.partition_point(|(urgency, ..)| matches!(urgency, Urgency::Due(_)));
        let claims = Vec::from_iter(self.list.iter().map(|queue| queue.claim(sets)));
        let claim = |&(_, index, job): &(Urgency, usize, JobId)| claims[index].filter(|claim| claim.job == job);
        for place in 1..due {
            let Some(own) = claim(&ranked[place]) else { continue };
            let is_passed = |ahead: &&_| claim(ahead).is_some_and(|ahead| own.passes(ahead));
            let passed = ranked[..place].iter().rev().take_while(is_passed).count();
            ranked[place - passed..=place].rotate_right(1);
        }
        self.order = ranked.into_iter().map(|(_, index, job)| (index, job)).collect();
        self.start_batches(
            (cores.unwrap_or(0) as usize).saturating_mul(config.tuning.slices_ahead_per_core),
            sets,
            now,
        );
        let is_overloaded = self.list.iter().any(|queue| queue.is_overloaded(now));
        self.overloaded_since = is_overloaded.then(|| self.overloaded_since.unwrap_or(now));
    }

    /// Starts each ready batch, unless those ahead of it have `slices_max` slices between them. It would get no core, and would
    /// only cost the leader and the workers time and memory. A sealed batch waits for no open one, which may never be sealed.
    fn start_batches(&mut self, slices_max: usize, sets: &KeySets, now: Duration) {
        // The batches and the slices that are ahead of a sealed batch, and of an open one.
        let mut ahead = [(0, 0); 2];
        self.order.retain(|&(index, job)| {
            let batch = self.list[index].batches.iter_mut().find(|batch| batch.job == job).expect("it was just ranked");
            let (batches, slices) = ahead[usize::from(batch.is_open())];
            if batches < BATCHES_AHEAD_MIN || slices < slices_max {
                batch.start(sets, now);
            }
            if let Some(proving) = batch.proving().filter(|proving| !proving.is_blocked()) {
                for (batches, slices) in &mut ahead[usize::from(proving.is_open)..] {
                    (*batches, *slices) = (*batches + 1, *slices + proving.slices.len());
                }
            }
            batch.saved.is_some() || batch.proving().is_some()
        });
    }

    pub fn of_mut(&mut self, job: JobId) -> Option<&mut Queue> {
        self.list.iter_mut().find(|queue| queue.batches.iter().any(|batch| batch.job == job))
    }

    pub fn expect(&mut self, name: &str) -> &mut Queue {
        let queue = self.list.iter_mut().find(|queue| **queue.name() == *name);
        queue.expect("the ledger reports a queue before any of its batches")
    }
}
