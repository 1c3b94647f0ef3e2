//! When the scheduler's timer is due, and the upkeep that is done then.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

use tutti_protocol::{RunId, SliceId, SrsId};

use super::{Scheduler, Startup};
use crate::Action;
use crate::placement::Placement;
use crate::queue::Queue;
use crate::rounds::ProvingBatch;
use crate::workers::{Activity, WorkerId};

/// A *tick* is a timer event, on which the scheduler looks at every worker. These lower bounds on the gap between ticks
/// keep that a small part of the leader's core, however many workers there are and however short their tasks.
const TICK_GAP_MIN: Duration = Duration::from_millis(2);
const TICK_GAP_MIN_PER_WORKER: Duration = Duration::from_micros(20);
/// A plan looks at every slice too. This bound does not delay the plan that follows a loss.
pub(super) const PLAN_GAP_MIN_PER_SLICE: Duration = Duration::from_micros(5);
/// Probes, quarantines and the startup all time out on ticks, so none of them is later than this, unless ticks are slow.
const TICK_GAP_MAX: Duration = Duration::from_millis(200);
/// A tick is followed by a *rest* of this many times its length, which leaves four fifths of the leader's time to reports.
const REST_TICKS: u32 = 4;
/// A tick also looks slow if the leader was paused in it, and that must not stop ticks for long.
const REST_MAX: Duration = Duration::from_secs(1);

/// Updating the placement takes about ten times as long as a tick. So after a change it is updated only once this many
/// of the shortest gaps between ticks have passed, unless there is no proof to hold up.
const PLACING_GAP_TICKS: u32 = 100;
/// The placement is updated at least this often even if nothing has changed, because a worker that stays away must in
/// time have its keys copied elsewhere.
const PLACING_GAP_MAX: Duration = Duration::from_secs(20);

/// How long a leader may take to open keys that workers have opened. It is long, since the next leader may do no better.
const OPENING_TIME_MAX: Duration = Duration::from_secs(300);

/// How long after its batch has ended a long try may still explain why a worker has finished no other task.
const LONG_TRY_GRACE: Duration = Duration::from_secs(30);

impl Scheduler {
    /// When [`Event::Tick`] is next due. Any event may bring it forward.
    pub fn next_tick(&self) -> Duration {
        self.tick_at.max(self.rests_until)
    }

    /// Says that the latest tick, with its actions, took until `now`. The scheduler has no clock to see that by.
    pub fn on_tick_ended(&mut self, now: Duration) {
        let length = now.saturating_sub(self.now);
        self.now += length;
        self.rests_until = self.now + (length * REST_TICKS).min(REST_MAX);
        self.discount_delay(length);
    }

    /// Says that the probes which were ordered from `since` on have left only `now`, since the links were busy.
    pub fn on_probes_sent(&mut self, since: Duration, now: Duration) {
        self.now = self.now.max(now);
        self.workers.on_probes_sent(since, now);
    }

    /// The leader has been held up for this long, which must not make any worker look late.
    fn discount_delay(&mut self, delay: Duration) {
        if delay > self.tick_gap() {
            self.workers.discount_leader_delay(delay, self.now);
            self.behind_until = self.now + delay;
        }
    }

    /// Whether reports have lain unread for longer than a gap between ticks. A tick waits until all that came before it
    /// has been read, but a plan that follows a new round does not.
    pub(super) fn has_unread_reports(&self) -> bool {
        self.now > self.ticked_at && self.now > self.next_tick() + self.tick_gap()
    }

    pub(super) fn on_tick(&mut self) {
        let now = self.now;
        // What has arrived since the tick was due may lie unread. A long delay is discounted, and a short one left out.
        let delay = now.saturating_sub(self.next_tick());
        let unread_for = if delay > self.tick_gap() { Duration::ZERO } else { delay };
        self.discount_delay(delay);
        self.ticked_at = now;
        self.workers.end_quarantines(now);
        self.leftovers.drop_expired(now);
        for placement in self.key_sets.placements.values() {
            self.workers.update_typical_pace(placement.srs);
        }
        let is_proving = self.queues.proving().next().is_some();
        let lost_before = self.workers.iter().filter(|worker| !worker.is_responsive()).count();
        for silent in self.workers.detect_failures(now, unread_for, self.activity(), &self.config, &mut self.out) {
            self.hang_up(silent);
        }
        self.is_plan_urgent |= self.workers.iter().filter(|worker| !worker.is_responsive()).count() != lost_before;
        self.make_way_for_twins();
        self.forget_departed();
        self.weigh_crashes();
        self.review_unconfirmed_replies();
        self.end_long_tries();

        let has_startup_advanced = self.advance_startup();
        let gap_min = match (self.is_placement_stale(), is_proving) {
            (true, true) => self.tick_gap_min() * PLACING_GAP_TICKS,
            (true, false) => TICK_GAP_MAX,
            (false, _) => PLACING_GAP_MAX,
        };
        if has_startup_advanced || now >= self.placed_at + gap_min {
            self.update_placements(Vec::from_iter(self.key_sets.placements.keys().copied()), !is_proving);
        } else {
            self.update_placements(BTreeSet::from_iter(self.homes_to_even_out.iter().map(|&(srs, _)| srs)), false);
        }
        self.dismiss_drained();
        self.answer_seals();
        // This looks at every queue, and times only what lasts for seconds.
        if now >= self.shortages_recorded_at + TICK_GAP_MAX {
            self.shortages_recorded_at = now;
            self.record_shortages();
            self.update_workers_wanted();
            self.check_keys_are_opened();
        }
    }

    /// Tells each batch what it must know of the workers, if the circuit's code has crashed on it.
    fn weigh_crashes(&mut self) {
        let has_lone_worker = self.config.workers_expected <= 1 && self.workers.alive() == 1;
        let lone_worker = self.workers.live_ids().next().filter(|_| has_lone_worker);
        for batch in self.queues.proving_mut() {
            batch.review_findings(lone_worker, |id| self.workers[id].is_alive(), self.now);
            let job = batch.job;
            let is_being_tried = |slice| {
                let mut runs =
                    self.assignments.workers_of(job).filter_map(|id| self.assignments.get(id, RunId { job, slice }));
                runs.any(|run| !run.wanted.is_empty())
            };
            batch.shorten_hold(is_being_tried, self.now);
        }
    }

    /// A long try ends with its batch, and must not excuse a later hang. A worker that has other work gets time to show it.
    fn end_long_tries(&mut self) {
        let batches = self.queues.busy().flat_map(Queue::proving);
        let triers = BTreeSet::from_iter(batches.flat_map(|batch| batch.tries.long_triers()));
        for id in self.workers.ids().filter(|id| !triers.contains(id)) {
            let worker = &mut self.workers[id];
            let grace = if worker.running.is_some() { LONG_TRY_GRACE } else { Duration::ZERO };
            worker.long_tries_end_by = worker.long_tries_end_by.min(self.now + grace);
        }
    }

    pub(super) fn activity(&self) -> Activity {
        let of_sealed = if self.briefing.crowded > 0 { Activity::Crowded } else { Activity::Proving };
        let of_batches = self.queues.proving().map(|it| if it.is_open { Activity::Filling } else { of_sealed });
        // A batch's byte budget counts from its upload's start, even if no input is whole for a long time. It lasts until
        // the outcome is published, which waits for as long as the ledger is out of reach.
        let is_waiting = || self.queues.has_open_batch() || self.queues.ended_jobs().next().is_some();
        of_batches.max().unwrap_or_else(|| if is_waiting() { Activity::Filling } else { Activity::Idle })
    }

    /// Has the leader step aside if a saved batch waits for keys that workers can open, and it cannot. That costs every
    /// queue a change of leader, so nothing less than a promised outcome is a reason.
    fn check_keys_are_opened(&mut self) {
        for set in self.key_sets.list.iter_mut().filter(|set| set.costs.is_none()) {
            let id = set.keys.id();
            let is_awaited = self.queues.busy().any(|queue| queue.awaits_proof_with(id))
                && self.workers.live().any(|worker| worker.is_able(id));
            set.awaited_since = is_awaited.then(|| set.awaited_since.unwrap_or(self.now));
            if set.awaited_since.take_if(|since| self.now > *since + OPENING_TIME_MAX).is_some() {
                let why = format!("workers can open the keys `{}`, and it cannot", set.keys.name);
                self.out.push(Action::StepAside(why));
            }
        }
    }

    fn is_placement_stale(&self) -> bool {
        self.workers.has_changed || self.key_sets.placements.values().any(Placement::is_stale)
    }

    /// Before a batch's first plan, brings its homes up to date.
    pub(super) fn place_new_batches(&mut self) {
        let is_stale = |batch: &&ProvingBatch| {
            let has_ended_batch = self.homes_to_even_out.iter().any(|&(srs, _)| srs == batch.srs);
            has_ended_batch || self.workers.has_changed || self.key_sets.placements[&batch.srs].is_stale()
        };
        let new = self.queues.proving().filter(|batch| !batch.plan.was_planned).filter(is_stale);
        let homes = BTreeSet::from_iter(new.map(|batch| (batch.srs, self.queues.place_among_sharers(batch.job))));
        self.homes_to_even_out.extend(&homes);
        self.update_placements(BTreeSet::from_iter(homes.into_iter().map(|(srs, _)| srs)), false);
    }

    /// Brings the placements of these SRSs up to date, and tells the workers. With `is_idle`, all their homes are evened out.
    fn update_placements(&mut self, of: impl IntoIterator<Item = SrsId>, is_idle: bool) {
        if self.startup == Startup::Listening {
            return;
        }
        if std::mem::take(&mut self.workers.has_changed) {
            self.key_sets.placements.values_mut().for_each(|placement| placement.have_workers_changed = true);
        }
        let mut updated = 0;
        for srs in of {
            let places = self.homes_to_even_out.extract_if(.., |&(other, _)| other == srs).map(|(_, place)| place);
            let places = Vec::from_iter(places);
            let Some(distrusted) = self.key_sets.placements.get(&srs).map(|it| self.distrusted_holders(it)) else {
                continue;
            };
            let placement = self.key_sets.placements.get_mut(&srs).expect("it was just read");
            placement.call_off_needless_fetches(&self.workers);
            if self.startup == Startup::Complete {
                let sizes = self.key_sets.list.iter().filter(|set| set.keys.srs == srs).flat_map(|set| set.sizes());
                let sealed = self.queues.busy().flat_map(Queue::proving_sealed).filter(|batch| batch.srs == srs);
                let sealed = sealed.map(|batch| batch.slices.len() as u32);
                placement.choose_expendable_keys(sizes, sealed, &self.workers, &self.config);
                placement.replicate_keys(&self.workers, &distrusted, &self.config, self.now, &mut self.out);
            }
            placement.choose_homes(&self.workers, (!is_idle).then_some(&places), &self.config.tuning);
            if self.startup == Startup::Complete && (is_idle || !places.is_empty()) && distrusted.is_empty() {
                let is_in_use = |id, slice| self.assignments.shares(id).any(|share| share.run(slice).is_some());
                placement.drop_surplus_keys(&self.workers, is_in_use, &self.config, &mut self.out);
            }
            self.must_brief_all |= placement.send_key_orders(&self.workers, &mut self.out);
            (placement.has_changed, placement.have_workers_changed) = (false, false);
            updated += 1;
        }
        if updated == self.key_sets.placements.len() {
            self.placed_at = self.now;
        }
    }

    /// For each slice of a placement that is in doubt, the workers that cannot be counted on for it.
    fn distrusted_holders(&self, placement: &Placement) -> Vec<(SliceId, Vec<WorkerId>)> {
        let mut distrusted = Vec::new();
        for batch in self.queues.proving().filter(|batch| batch.srs == placement.srs) {
            let holders = |slice: SliceId| placement.holders[slice as usize].iter().copied();
            let unable = LazyCell::new(|| {
                Vec::from_iter(self.workers.ids().filter(|&id| self.workers[id].is_unable(batch.set)))
            });
            let mut add = |slice, unfit: &[WorkerId]| distrusted.push((slice, [unfit, &unable].concat()));
            for slice in batch.doubted_slices() {
                add(slice, &Vec::from_iter(holders(slice).filter(|&holder| batch.doubts_of(holder) > 0)));
            }
            self.unconfirmable_replies(batch).into_iter().for_each(|((slice, _), unfit)| add(slice, &unfit));
            for (slice, unfit) in batch.slices_beyond(&placement.holders) {
                add(slice, &unfit);
            }
        }
        distrusted
    }

    /// A plan has been made. It does only part of a tick's work, so no run of plans may put the tick off for long.
    pub(super) fn put_off_tick(&mut self) {
        self.tick_at = self.now.min(self.ticked_at + TICK_GAP_MAX) + self.tick_gap();
        self.tick_at = self.tick_at.min(self.listening_ends_at().unwrap_or(Duration::MAX));
    }

    pub(super) fn tick_gap(&self) -> Duration {
        let busy_gap = self.workers.time_scale.task.mul_f64(self.config.tuning.tick_gap_tasks.into());
        let slices = self.queues.proving().next().map_or(0, |batch| batch.slices.len() as u32);
        let busy_gap = busy_gap.max(PLAN_GAP_MIN_PER_SLICE * slices);
        let gap = if self.queues.busy().next().is_none() { TICK_GAP_MAX } else { busy_gap };
        gap.min(TICK_GAP_MAX).max(self.tick_gap_min())
    }

    fn tick_gap_min(&self) -> Duration {
        TICK_GAP_MIN.max(TICK_GAP_MIN_PER_WORKER * self.workers.len() as u32)
    }

    /// Something has happened to a worker, which the next plan must deal with soon.
    pub(super) fn tick_soon(&mut self) {
        self.is_plan_urgent = true;
        self.bring_tick_forward();
    }

    /// The next tick comes soon, but not at this instant, so that one tick deals with a whole burst of events.
    pub(super) fn bring_tick_forward(&mut self) {
        self.tick_at = self.tick_at.min(self.now + self.tick_gap_min());
    }
}
