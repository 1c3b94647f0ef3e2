//! What each worker is told of the batches: their order, how many are crowded, and whose challenge is about to come.
//!
//! A worker hears only of the batches that it has runs of. So a change goes only to the workers for which it changes something.

use std::collections::BTreeSet;

use tutti_protocol::Order;

use super::Scheduler;
use crate::rounds::ProvingBatch;
use crate::workers::{Health, WorkerId};

impl Scheduler {
    /// Takes up the order of the batches, if it has changed.
    pub(super) fn update_order(&mut self) {
        let mut jobs = Vec::from_iter(self.queues.live_jobs().chain(self.leftovers.jobs()));
        let controls = self.workers.ids().flat_map(|id| self.jobs_of_controls(id));
        jobs.extend(BTreeSet::from_iter(controls.filter(|job| !jobs.contains(job))));
        if jobs != self.briefing.batches {
            self.assignments.follow_order(&jobs);
            self.briefing.batches = jobs;
            self.must_brief_all = true;
        }
    }

    /// Notes when the most urgent batch's round is about to end, if there are others to fill its gap with.
    ///
    /// Of the crowded batches only a *wide* one counts. The end of its round is a small part of that round, so help at a loss
    /// costs less there than the last tasks would take on one core each.
    pub(super) fn update_expected(&mut self) {
        let uncrowded = || self.queues.proving().skip_while(|batch| batch.plan.is_crowded);
        let most_urgent = uncrowded().next().filter(|_| uncrowded().nth(1).is_some());
        // A round also waits for the batch's id, and for whatever blocks the batch. Nobody can say for how long.
        let is_ending =
            |batch: &&ProvingBatch| batch.plan.is_round_ending && batch.proof_id.is_some() && !batch.is_blocked();
        let slices_max = self.workers.usable_cores() as f32 * self.config.tuning.wide_slices_per_core;
        let is_wide = |batch: &&ProvingBatch| batch.slices.len() as f32 > slices_max;
        let mut crowded = self.queues.proving().take_while(|batch| batch.plan.is_crowded);
        let wide = crowded.find(is_wide).filter(is_ending);
        let expected = wide.or(most_urgent.filter(is_ending)).map(|batch| batch.job);
        self.must_brief_all |= std::mem::replace(&mut self.briefing.expected, expected) != expected;
    }

    /// Sends the workers all that has changed for them.
    pub(super) fn send_orders(&mut self) {
        let mut to_brief = self.assignments.take_workers_with_new_batches();
        if std::mem::take(&mut self.must_brief_all) {
            to_brief = self.workers.ids().collect();
        }
        to_brief.retain(|&id| self.workers[id].health != Health::Gone);
        to_brief.iter().for_each(|&id| self.send_batches(id));
        self.send_assignments();
        // This comes last, so that a worker has its new challenge before it is free to fill the gap.
        to_brief.iter().for_each(|&id| self.send_expected(id));
    }

    /// Tells a worker the order of its batches, if that is news to it.
    pub(super) fn send_batches(&mut self, id: WorkerId) {
        let all = &self.briefing.batches;
        // A worker that fetches keys has its reports of them budgeted by the batches, though it may have no part in any.
        let is_fetching = self.key_sets.placements.values().any(|placement| placement.keys_missing(id) > 0);
        let (jobs, crowded) = if is_fetching || self.jobs_of_controls(id).next().is_some() {
            (all.clone(), self.briefing.crowded)
        } else {
            let crowded = self.assignments.shares(id).take_while(|share| share.place < self.briefing.crowded).count();
            (self.assignments.shares(id).map(|share| share.job).collect(), crowded as u32)
        };
        let worker = &mut self.workers[id];
        let is_news = worker.briefing.as_ref().is_none_or(|told| told.batches != jobs);
        let told = worker.briefing.get_or_insert_default();
        let is_crowding_news = std::mem::replace(&mut told.crowded, crowded) != crowded;
        if is_news {
            told.batches.clone_from(&jobs);
            self.out.send(worker, Order::Batches(jobs));
        }
        if is_crowding_news {
            self.out.send(worker, Order::Crowded(crowded));
        }
    }

    fn send_expected(&mut self, id: WorkerId) {
        let Some(told) = &mut self.workers[id].briefing else { return };
        let expected = self.briefing.expected.filter(|job| told.batches.contains(job));
        if std::mem::replace(&mut told.expected, expected) != expected {
            self.out.send(&self.workers[id], Order::Expect(expected));
            self.predict_running_task(id);
        }
    }
}
