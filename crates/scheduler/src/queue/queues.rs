//! All the queues that the fleet serves, and the one order in which workers serve their batches.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tutti_protocol::{JobId, KeySetId};
use tutti_records::{Change, QueueName};

use super::Queue;
use super::batch::Batch;
use super::priority::Urgency;
use crate::Config;
use crate::event::Outbox;
use crate::key_sets::KeySets;
use crate::rounds::{Effect, ProvingBatch};
use crate::workers::Workers;

/// However large the batches are, so many may be in progress. That is enough to fill the gaps between their rounds.
const BATCHES_AHEAD_MIN: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Queues {
    /// The queue that was added first comes first.
    pub list: Vec<Queue>,
    /// Each queue's place in `list`.
    by_name: HashMap<QueueName, usize>,
    /// The places of the queues that have batches, and of the queue of each batch. Both may still name some that have gone.
    busy: BTreeSet<usize>,
    by_job: FxHashMap<JobId, usize>,
    /// The places of the queues whose batches may have effects.
    touched: Vec<usize>,
    /// The batches whose runs workers should keep, the most urgent first.
    order: Vec<JobId>,
    /// The small batches that let a tight one go first. They have time, and so press on nobody.
    pub yielding: BTreeSet<JobId>,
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

    /// The queues that have batches, the oldest first. Nothing that is done for each event looks at the others.
    pub fn busy(&self) -> impl Iterator<Item = &Queue> + Clone {
        self.busy.iter().map(|&place| &self.list[place]).filter(|queue| !queue.batches.is_empty())
    }

    /// How many those are, with any that have lost their last batch since [`Queues::advance`].
    pub fn busy_count(&self) -> usize {
        self.busy.len()
    }

    pub fn named(&self, name: &str) -> Option<&Queue> {
        Some(&self.list[*self.by_name.get(name)?])
    }

    pub fn named_mut(&mut self, name: &str) -> Option<&mut Queue> {
        Some(self.touch(*self.by_name.get(name)?))
    }

    /// The queue that a batch belongs to.
    pub fn of(&self, job: JobId) -> Option<&Queue> {
        Some(&self.list[self.find(job)?.0])
    }

    /// See [`Queue::place_among_sharers`].
    pub fn place_among_sharers(&self, job: JobId) -> usize {
        self.of(job).map_or(0, |queue| queue.place_among_sharers)
    }

    /// A batch, with the place of its queue.
    fn find(&self, job: JobId) -> Option<(usize, &Batch)> {
        let place = *self.by_job.get(&job)?;
        Some((place, self.list[place].batches.iter().find(|batch| batch.job == job)?))
    }

    fn touch(&mut self, place: usize) -> &mut Queue {
        if self.touched.last() != Some(&place) {
            self.touched.push(place);
        }
        &mut self.list[place]
    }

    /// Takes the effects of one batch, if any has some.
    pub fn take_effects(&mut self) -> Option<(JobId, Vec<Effect>)> {
        while let Some(&place) = self.touched.last() {
            let mut batches = self.list[place].batches.iter_mut().filter_map(Batch::proving_mut);
            if let Some(batch) = batches.find(|batch| !batch.effects.is_empty()) {
                return Some((batch.job, std::mem::take(&mut batch.effects)));
            }
            self.touched.pop();
        }
        None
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
        self.busy().flat_map(|queue| &queue.batches).any(|batch| batch.is_open())
    }

    /// The batches whose rounds have ended, and that wait to be published.
    pub fn ended_jobs(&self) -> impl Iterator<Item = JobId> {
        self.busy().flat_map(|queue| &queue.batches).filter(|batch| batch.has_ended()).map(|batch| batch.job)
    }

    /// The keys that a batch is proven with.
    pub fn set_of(&self, job: JobId) -> Option<KeySetId> {
        Some(self.find(job)?.1.set)
    }

    /// The batches whose runs workers should keep, the most urgent first.
    pub fn live_jobs(&self) -> impl Iterator<Item = JobId> {
        self.order.iter().copied()
    }

    /// The batches being proven, the most urgent first.
    pub fn proving(&self) -> impl Iterator<Item = &ProvingBatch> {
        self.order.iter().filter_map(|&job| self.batch(job))
    }

    /// The batches being proven, in no particular order.
    pub fn proving_mut(&mut self) -> impl Iterator<Item = &mut ProvingBatch> {
        self.touched.extend(self.busy.iter().rev());
        let (mut rest, mut next) = (self.list.iter_mut(), 0);
        let busy = self.busy.iter().filter_map(move |&place| rest.nth(place - std::mem::replace(&mut next, place + 1)));
        busy.flat_map(|queue| queue.batches.iter_mut().filter_map(Batch::proving_mut))
    }

    pub fn batch(&self, job: JobId) -> Option<&ProvingBatch> {
        self.find(job)?.1.proving()
    }

    pub fn batch_mut(&mut self, job: JobId) -> Option<&mut ProvingBatch> {
        self.of_mut(job)?.batches.iter_mut().find(|batch| batch.job == job)?.proving_mut()
    }

    /// Takes a write that the ledger has made.
    pub fn on_change(&mut self, change: Change, config: &Config, now: Duration, out: &mut Outbox) {
        match change {
            Change::Queue { record, last_accepted, last_published, tips, deadlines_missed } => {
                let name = record.name.clone();
                if self.named(&name).is_none() {
                    self.by_name.insert(name.clone(), self.list.len());
                    self.list.push(Queue::new(record.clone(), config));
                }
                let queue = self.expect(&name);
                queue.last_given = last_accepted;
                queue.last_published = last_published;
                queue.tips = tips;
                queue.deadlines_missed = deadlines_missed;
                let forgotten = queue.on_record(record, config, now, out);
                self.forgotten_saves.extend(forgotten.into_iter().map(|job| (name.clone(), job)));
                self.sort();
            }
            Change::Saved { queue, id, batch } => {
                self.on_save_ended(JobId(batch.job));
                self.take_up(&queue, JobId(batch.job)).on_saved(id, &batch, now, out);
            }
            Change::Cancelled { queue, id } => self.expect(&queue).on_cancelled(id, now, out),
            Change::Published { queue, last_published, tips, deadlines_missed } => {
                let queue = self.expect(&queue);
                queue.deadlines_missed = deadlines_missed;
                queue.on_published(last_published, tips, now, out);
            }
        }
    }

    /// Puts the list in order once a queue has been added, changed or removed.
    fn sort(&mut self) {
        if self.list.iter().any(|queue| queue.record.is_removed) || !self.list.is_sorted_by_key(|it| it.record.rank) {
            self.list.retain(|queue| !queue.record.is_removed);
            self.list.sort_by_key(|queue| queue.record.rank);
            self.by_name = self.list.iter().map(|queue| queue.name().clone()).zip(0..).collect();
            self.busy = (0..self.list.len()).collect();
            self.index_batches();
        }
        let mut sharers = BTreeMap::new();
        for queue in &mut self.list {
            let count = sharers.entry(queue.current_srs()).or_default();
            queue.place_among_sharers = std::mem::replace(count, *count + 1);
        }
    }

    /// Forgets the batches that have gone, and has all the others looked at for effects.
    fn index_batches(&mut self) {
        self.busy.retain(|&place| !self.list[place].batches.is_empty());
        self.by_job.clear();
        for &place in &self.busy {
            self.by_job.extend(self.list[place].batches.iter().map(|batch| (batch.job, place)));
        }
        self.touched = self.busy.iter().rev().copied().collect();
    }

    /// Moves every queue on as far as it can go, and puts the batches in order. With `may_start`, batches start.
    pub fn advance(
        &mut self,
        may_start: bool,
        sets: &KeySets,
        workers: &Workers,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        let (mut ranked, cores) = (Vec::new(), workers.usable_cores().max(1));
        for &index in &self.busy {
            let queue = &mut self.list[index];
            queue.advance(may_start, config.tuning.batches_at_once, sets, out);
            queue.publish(now, out);
            queue.renew_reservation(sets, self.overloaded_since, now);
            let claim = queue.claim(sets, workers);
            ranked.extend(
                queue.urgencies(may_start, now).map(|(urgency, job)| (urgency, job, claim.filter(|it| it.job == job))),
            );
        }
        ranked.sort_by_key(|&(urgency, ..)| urgency);
        let due = ranked.partition_point(|(urgency, ..)| matches!(urgency, Urgency::Due(_)));
        let mut ends_at = now;
        self.yielding.clear();
        for place in 0..due {
            let Some(own) = ranked[place].2 else { continue };
            ends_at += own.work_left / cores;
            let could_pass = ranked[..place].iter().rev().map_while(|it| it.2.filter(|&ahead| own.passes(ahead)));
            let passed = could_pass.clone().take_while(|&ahead| !own.yields_to(ahead, ends_at)).count();
            self.yielding.extend((passed < could_pass.count()).then_some(own.job));
            ranked[place - passed..=place].rotate_right(1);
        }
        self.order = ranked.into_iter().map(|(_, job, _)| job).collect();
        self.index_batches();
        self.start_batches((cores as usize).saturating_mul(config.tuning.slices_ahead_per_core), sets, now);
        let is_overloaded = self.busy().any(|queue| queue.is_overloaded(now));
        self.overloaded_since = is_overloaded.then(|| self.overloaded_since.unwrap_or(now));
    }

    /// Loads and unloads the batches of this batch's queue alone.
    pub fn advance_queue_of(&mut self, job: JobId, may_start: bool, sets: &KeySets, config: &Config, out: &mut Outbox) {
        if let Some(&index) = self.by_job.get(&job) {
            self.list[index].advance(may_start, config.tuning.batches_at_once, sets, out);
        }
    }

    /// Starts each ready batch, unless those ahead of it have `slices_max` slices between them. It would get no core, and would
    /// only cost the leader and the workers time and memory. A sealed batch waits for no open one, which may never be sealed.
    fn start_batches(&mut self, slices_max: usize, sets: &KeySets, now: Duration) {
        // The batches and the slices that are ahead of a sealed batch, and of an open one.
        let mut ahead = [(0, 0); 2];
        self.order.retain(|&job| {
            let batch = self.list[self.by_job[&job]]
                .batches
                .iter_mut()
                .find(|batch| batch.job == job)
                .expect("it was just ranked");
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
        Some(self.touch(self.find(job)?.0))
    }

    /// The queue to which the caller is about to add this batch.
    pub fn take_up(&mut self, name: &str, job: JobId) -> &mut Queue {
        let place = *self.by_name.get(name).expect("the ledger reports a queue before any of its batches");
        self.busy.insert(place);
        self.by_job.insert(job, place);
        self.touch(place)
    }

    fn expect(&mut self, name: &str) -> &mut Queue {
        self.named_mut(name).expect("the ledger reports a queue before any of its batches")
    }
}
