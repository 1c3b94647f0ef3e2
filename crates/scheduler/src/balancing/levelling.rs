//! Levelling: evening out the workers' parts in the whole proof, where stealing evens out only the end of one round.
//!
//! Stealing begins once a worker has done its part in a round. A machine that is slow, or has been given too much, then holds
//! that round for as long as its tasks take to move, and the next round too. Levelling moves its slices earlier, and whole.
//!
//! An open batch is not levelled. Its homes are even only once all its slices have come, and only a home has shifted copies.

use std::collections::BinaryHeap;

use super::{Availability, CROWDED_WORK_PRICE, Forecast, Move, Planner, ordered};
use crate::assignments::Run;
use crate::workers::WorkerId;

/// A lead of this many task times is noise, however little of the proof is left.
const SLACK_TASKS: f32 = 0.5;
/// A worker with fewer cores has begun few tasks at any moment, so stealing relieves it as well, and with fewer moves.
const CORES_MIN: u32 = 4;

impl Planner<'_> {
    /// Moves slices, to busy workers too, from those that would end the proof well after the mean.
    pub(super) fn level(&mut self, moves_max: usize) {
        let view = &self.view;
        // Workers in doubt must keep to their own slices, or a wrong one cannot be told from its partners.
        if view.authors.is_some() || !view.unconfirmed.is_empty() {
            return;
        }
        if !view.forecasts.own().any(|(_, it)| has_slices_to_spare(it))
            || view.forecasts.all().any(|(_, it)| it.doubts > 0)
        {
            return;
        }
        let available = view.forecasts.all().filter(|(_, it)| it.availability == Availability::Available);
        let ends = Vec::from_iter(available.map(|(id, it)| (it.end_of_proof(0.0, view), it.seconds_per_cost, id)));
        let (work, speed) = ends.iter().fold((0.0, 0.0), |sums, it| (sums.0 + it.0 / it.1, sums.1 + 1.0 / it.1));
        let limit = work / speed * (1.0 + view.tuning.level_margin) + SLACK_TASKS * view.task_time;
        let mut latest = BinaryHeap::from_iter(ends.iter().filter(|it| it.0 > limit).map(|it| (ordered(it.0), it.2)));
        while self.moves.len() < moves_max
            && let Some((_, from)) = latest.pop()
        {
            if let Some(best) = self.best_slice_to_give(from, limit) {
                self.view.hedge_budget -= best.repeated_cost;
                self.make(best);
                let end = self.forecast(from).end_of_proof(0.0, &self.view);
                latest.extend((end > limit).then_some((ordered(end), from)));
            }
        }
    }

    /// The move of one whole slice that does most for a late worker, and leaves its taker within the `limit`.
    fn best_slice_to_give(&self, from: WorkerId, limit: f32) -> Option<Move> {
        let (view, giver) = (&self.view, self.forecast(from));
        if !has_slices_to_spare(giver) {
            return None;
        }
        let end = giver.end_of_proof(0.0, view);
        let mut best: Option<(f32, Move)> = None;
        // Nobody can say how long a blocked batch will wait, so no work is repeated for it. What a worker has kept of an
        // earlier upload is not known until it reports.
        let may_move = |run: &&Run| if run.done.is_empty() { run.resumes.is_none() } else { !view.is_held_up };
        for run in giver.runs.iter().filter(may_move).filter(|run| !(run.wanted - run.done).is_empty()) {
            let (slice, tasks) = (run.id.slice, run.wanted - run.done);
            let saving = giver.saving_of_giving(run, tasks, view);
            for to in self.candidates(slice).filter(|&to| to != from) {
                let taker = self.forecast(to);
                let is_fit = taker.availability == Availability::Available
                    && !taker.was_relieved_of(slice)
                    && (view.hedge_budget > 0.0 || taker.host != giver.host)
                    && (view.has_witness[slice as usize] || self.may_try_unbuilt(slice, taker));
                if !is_fit {
                    continue;
                }
                let cost = taker.cost_of_taking(slice, tasks, view);
                let (repeated_cost, taker_end) = ((cost - saving).max(0.0), taker.end_of_proof(cost, view));
                let charge = CROWDED_WORK_PRICE * repeated_cost * taker.seconds_per_cost;
                let score = taker_end + charge - saving * giver.seconds_per_cost;
                if taker_end < limit && taker_end + charge < end && best.is_none_or(|(least, _)| score < least) {
                    best = Some((score, Move { slice, tasks, from: Some(from), to, repeated_cost }));
                }
            }
        }
        best.map(|(_, best)| best)
    }
}

fn has_slices_to_spare(worker: &Forecast) -> bool {
    worker.cores >= CORES_MIN && worker.runs_wanted() > worker.cores as usize
}
