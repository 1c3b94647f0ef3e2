//! Deciding which tasks should move to another worker: a function from a view of one batch to a plan.
//!
//! This is work stealing, with the leader as matchmaker. A round ends when its last worker does, so the leader forecasts
//! when each will. A worker that has done its part in the round takes work from the latest, if it holds the slice's key
//! and would end that work sooner. A busy worker takes only what `levelling` gives it.
//!
//! One kind of move serves every case. It cuts a worker's list of tasks for one slice, and hands over all that follows
//! the cut. A cut before a slice that nobody has begun is plain work stealing. A cut in the middle shares out a late
//! slice. A cut before the task that is running is hedging: that task runs to its end anyway, and the first reply wins.

mod forecast;
mod forecasts;
mod levelling;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use tutti_protocol::{SliceId, TaskSet};

pub(crate) use self::forecast::{Availability, Forecast, Totals};
pub(crate) use self::forecasts::Forecasts;
use crate::Tuning;
use crate::assignments::Run;
use crate::costs::Costs;
use crate::workers::WorkerId;

/// Until a slice's witness has been built, it is tried by at most this many workers that still answer. Its input may hang
/// the circuit's code, and each worker that tries it then loses the whole time limit.
const UNBUILT_COPIES_MAX: usize = 3;

/// A crowded host slows all its workers alike. So the crowd does not explain one that is this many times slower than the
/// typical worker, and its tasks move at the lower price even once the budget for that is spent.
const STRAGGLER_SLOWNESS: f32 = 2.0;

/// For a crowded batch, or a busy taker, no core is idle. So a move must gain this many seconds for each second of work that it repeats.
const CROWDED_WORK_PRICE: f32 = 3.0;

/// The most moves of choice in one plan, the latest workers' first. Each costs the leader time, in which more workers
/// come to look late. The bound also keeps rounding from passing a task to and fro for ever.
const MOVES_MAX: usize = 128;
/// Of a late worker's runs, only this many are tried for one move: the last that anybody could take.
const RUNS_TRIED_MAX: usize = 16;
/// And only this many takers for each. On a large fleet, the keys of a small circuit have dozens of holders.
const TAKERS_TRIED_MAX: usize = 8;

/// One batch and its workers, as balancing sees them.
pub(crate) struct View<'a> {
    pub costs: &'a Costs,
    pub tuning: &'a Tuning,
    /// The replies that the present round waits for.
    pub due: TaskSet,
    /// By slice: the replies that have not come, in this round and in later ones.
    pub missing: Vec<TaskSet>,
    /// By slice: the workers that hold its key.
    pub holders: &'a [Vec<WorkerId>],
    /// By slice: the worker that it should start on.
    pub homes: &'a [Option<WorkerId>],
    /// Workers that must not be given a certain slice.
    pub barred: Vec<(SliceId, WorkerId)>,
    /// The missing replies that each worker has sent already, and that another worker must confirm.
    pub unconfirmed: BTreeMap<(SliceId, WorkerId), TaskSet>,
    /// How often each worker's part in a slice has been in doubt.
    pub slice_doubts: &'a BTreeMap<(SliceId, WorkerId), u32>,
    /// Once a reply has been wrong: who wrote the replies that each slice has. A wrong worker that shares its slices with
    /// sound ones cannot be told from them, so from then on the workers in doubt keep to their own.
    pub authors: Option<BTreeSet<(SliceId, WorkerId)>>,
    /// Slices that must not be given to anybody for now.
    pub withheld: BTreeSet<SliceId>,
    /// By slice: whether any worker has built its witness. Until then its input may hang the circuit's code, so the slice
    /// is not shared between workers.
    pub has_witness: Vec<bool>,
    /// Whether the batch waits for more than its workers, as for its seal, and nobody can say for how long.
    pub is_held_up: bool,
    /// Whether other batches press for the cores that repeated work would take.
    pub is_crowded: bool,
    /// Whether the leader has lately read its reports as they came. If not, any busy worker may only seem to be late.
    pub is_up_to_date: bool,
    /// What a typical core takes for a task of cost 1, in seconds.
    pub task_time: f32,
    /// How much more work may be repeated at the lower price, as a cost.
    pub hedge_budget: f32,
    pub forecasts: Forecasts<'a>,
}

/// Some of one slice's tasks go to another worker.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Move {
    pub slice: SliceId,
    pub tasks: TaskSet,
    /// Who was asked for them until now, if anybody.
    pub from: Option<WorkerId>,
    pub to: WorkerId,
    /// The work that it makes the cluster do twice, if the move is a matter of choice.
    pub repeated_cost: f32,
}

/// The moves that find a worker for every missing reply. With `may_balance`, they are followed by those that bring the
/// end of the round nearer. They must be made in order.
pub(crate) fn plan(view: View, may_balance: bool) -> Vec<Move> {
    let mut planner = Planner { usual_doubts: usual_doubts(&view), view, moves: Vec::new() };
    planner.cover();
    planner.relieve_unwanted();
    let moves_max = planner.moves.len() + MOVES_MAX;
    if may_balance {
        if planner.view.is_up_to_date {
            planner.level(moves_max);
        }
        planner.balance(moves_max);
    }
    planner.moves
}

/// The median of the working workers' doubts.
fn usual_doubts(view: &View) -> u32 {
    if view.slice_doubts.is_empty() {
        return 0;
    }
    let working = view.forecasts.all().filter(|(_, forecast)| forecast.availability.is_working());
    let mut doubts = Vec::from_iter(working.map(|(_, forecast)| forecast.doubts));
    doubts.sort_unstable();
    doubts.get(doubts.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

/// The view as it would be after the moves so far.
struct Planner<'a> {
    view: View<'a>,
    /// Doubts about other slices count against a worker only beyond this. If every one did, then with most workers in
    /// doubt, the least doubted would be given all that it holds.
    usual_doubts: u32,
    moves: Vec<Move>,
}

impl Planner<'_> {
    /// Gives out the tasks that nobody is asked for, and those of workers that do not answer.
    fn cover(&mut self) {
        let mut unasked = self.view.missing.clone();
        let (mut stranded, mut is_begun) = (Vec::new(), vec![false; unasked.len()]);
        for (worker, forecast) in self.view.forecasts.own() {
            for run in &forecast.runs {
                unasked[run.id.slice as usize] -= run.wanted | run.deferred;
                is_begun[run.id.slice as usize] = true;
                if !run.wanted.is_empty() && !forecast.availability.is_working() {
                    stranded.push((run.id.slice, run.wanted, Some(worker)));
                }
            }
        }
        let unasked = (0..).zip(unasked).filter(|(_, tasks)| !tasks.is_empty());
        for (slice, tasks, from) in unasked.map(|(slice, tasks)| (slice, tasks, None)).chain(stranded) {
            let home =
                self.view.homes[slice as usize].filter(|&it| !is_begun[slice as usize] && self.is_best(slice, it));
            self.assign(slice, tasks, from, home.map_or_else(|| self.candidates(slice).collect(), |home| vec![home]));
        }
    }

    /// Whether no other holder could be a better choice than its home, for a slice that nobody has begun.
    fn is_best(&self, slice: SliceId, home: WorkerId) -> bool {
        let view = &self.view;
        let is_in_doubt = view.authors.is_some() || !view.slice_doubts.is_empty() || !view.unconfirmed.is_empty();
        let is_ready = |it: &Forecast| it.availability == Availability::Available && it.doubts == 0 && !it.is_full();
        !is_in_doubt && self.holders(slice).any(|holder| holder == home) && is_ready(self.forecast(home))
    }

    /// Gives the tasks of far workers to available ones, wherever one holds the key and is as trusted. So with those of
    /// draining workers, if the batch is held up.
    fn relieve_unwanted(&mut self) {
        let is_unwanted = |it| it == Availability::Far || (it == Availability::Draining && self.view.is_held_up);
        let unwanted = self.view.forecasts.own().filter(|(_, forecast)| is_unwanted(forecast.availability));
        let runs = unwanted.flat_map(|(worker, forecast)| forecast.runs.iter().map(move |run| (worker, *run)));
        for (from, run) in Vec::from_iter(runs.filter(|(_, run)| !run.wanted.is_empty())) {
            let slice = run.id.slice;
            let is_fit = |&to: &WorkerId| {
                self.forecast(to).availability == Availability::Available
                    && self.doubts_about(slice, to) <= self.doubts_about(slice, from)
            };
            self.assign(slice, run.wanted, Some(from), self.candidates(slice).filter(is_fit).collect());
        }
    }

    /// Asks for each reply from a worker that has kept it, and for the rest from the one with the least to redo.
    fn assign(&mut self, slice: SliceId, mut tasks: TaskSet, from: Option<WorkerId>, mut candidates: Vec<WorkerId>) {
        // A worker that is called hung may have recovered, with its memory full of this very batch, which an earlier
        // leader gave it. It can finish nothing until it is asked for that again.
        if candidates.is_empty() && from.is_none() {
            candidates.extend(self.holders(slice).filter(|&it| self.forecast(it).availability == Availability::Hung));
        }
        // A reply that awaits confirmation has fewer candidates, so it is given out by itself.
        let sent = tasks & TaskSet::from_iter(candidates.iter().map(|&it| self.sent_by(slice, it)));
        for task in sent.iter() {
            let others =
                Vec::from_iter(candidates.iter().copied().filter(|&it| !self.sent_by(slice, it).contains(task)));
            if !others.is_empty() {
                self.assign(slice, task.into(), from, others);
            }
        }
        tasks -= sent;
        for &to in &candidates {
            let kept = tasks & self.forecast(to).done(slice);
            if !kept.is_empty() {
                self.make(Move { slice, tasks: kept, from, to, repeated_cost: 0.0 });
                tasks -= kept;
            }
        }
        let rank = |&worker: &WorkerId| {
            let forecast = self.forecast(worker);
            let cost = forecast.cost_of_taking(slice, tasks, &self.view);
            let is_away = self.view.homes[slice as usize] != Some(worker);
            let end = forecast.end_after_taking(slice, tasks, &self.view);
            let doubts = (self.doubts_about(slice, worker), forecast.doubts.saturating_sub(self.usual_doubts));
            let is_new_author = self.view.authors.as_ref().is_some_and(|authors| !authors.contains(&(slice, worker)));
            (doubts, forecast.availability, is_new_author, ordered(cost), is_away, ordered(end))
        };
        if let Some(to) = candidates.into_iter().min_by_key(rank).filter(|_| !tasks.is_empty()) {
            self.make(Move { slice, tasks, from, to, repeated_cost: 0.0 });
        }
    }

    /// Takes tasks from the worker that would end last, again and again, until no move gains enough.
    fn balance(&mut self, moves_max: usize) {
        if self.view.forecasts.all().all(|(_, it)| !it.can_take_more() || it.availability != Availability::Available) {
            return;
        }
        let is_working = |it: &Forecast| it.availability.is_working() && !it.runs.is_empty();
        let working = self.view.forecasts.own().filter(|(_, forecast)| is_working(forecast));
        let mut ends: Vec<_> = working.map(|(worker, forecast)| (ordered(forecast.end()), worker)).collect();
        ends.sort_unstable();
        // With fewer than three workers there are no peers, and any gain counts.
        let typical_end = if ends.len() < 3 { 0.0 } else { self.forecast(ends[ends.len() / 2].1).end() };
        let mut paces = Vec::from_iter(ends.iter().map(|&(_, worker)| self.forecast(worker).seconds_per_cost));
        let Some(last) = paces.len().checked_sub(1) else { return };
        let typical_pace = *paces.select_nth_unstable_by(last / 2, f32::total_cmp).1;
        let mut latest = BinaryHeap::from(ends);
        while self.moves.len() < moves_max
            && let Some((end, worker)) = latest.pop()
        {
            let is_outdated = ordered(self.forecast(worker).end()) != end;
            if !is_outdated && let Some(best) = self.best_move(worker, typical_end, typical_pace) {
                self.view.hedge_budget -= best.repeated_cost;
                self.make(best);
                latest.extend([worker, best.to].map(|worker| (ordered(self.forecast(worker).end()), worker)));
            }
        }
    }

    /// The move that does most for a late worker, among those that gain enough to be worth making.
    fn best_move(&self, from: WorkerId, typical_end: f32, typical_pace: f32) -> Option<Move> {
        let (view, giver) = (&self.view, self.forecast(from));
        let end_max = giver.end() * (1.0 - view.tuning.gain_share_min);
        if end_max <= typical_end {
            return None;
        }
        let is_straggler = giver.seconds_per_cost > typical_pace * STRAGGLER_SLOWNESS;
        let is_repeating_dear = view.is_crowded && !is_straggler && giver.availability == Availability::Available;
        let doubts_max = if view.authors.is_some() && !is_straggler { 0 } else { giver.doubts.max(self.usual_doubts) };
        let is_fit = |taker: &Forecast| {
            taker.availability == Availability::Available
                && taker.doubts <= doubts_max
                && taker.can_take_more()
                && taker.free_in() < end_max
        };
        let mut best: Option<(f32, Move)> = None;
        let takers = |run: &Run| self.candidates(run.id.slice).filter(|&to| to != from && is_fit(self.forecast(to)));
        let movable =
            giver.runs.iter().filter(|run| !(run.wanted & view.due).is_empty() && takers(run).next().is_some());
        for run in Vec::from_iter(movable.rev().take(RUNS_TRIED_MAX)).into_iter().rev() {
            let slice = run.id.slice;
            for to in takers(run).take(TAKERS_TRIED_MAX) {
                let taker = self.forecast(to);
                // A slow worker that has the slice in memory looks quicker than a stand-in that must build it first.
                // If it took the slice back each time it ended a task, the stand-in would never finish building.
                if taker.was_relieved_of(slice) || self.doubts_about(slice, to) > self.doubts_about(slice, from) {
                    continue;
                }
                // Workers on one host may share its cores. Once the budget is spent, a move between two of them must
                // save as much time as it wastes.
                let is_over_budget = view.hedge_budget <= 0.0 && taker.host == giver.host && !is_straggler;
                let price = if is_repeating_dear {
                    CROWDED_WORK_PRICE
                } else if is_over_budget {
                    1.0
                } else {
                    view.tuning.repeated_work_price
                };
                let sent = self.sent_by(slice, to);
                for tasks in self.offers(giver, run, taker).into_iter().filter(|&tasks| (tasks & sent).is_empty()) {
                    let added_cost = taker.cost_of_taking(slice, tasks, view);
                    let repeated_cost = (added_cost - giver.saving_of_giving(run, tasks, view)).max(0.0);
                    let charge = price * repeated_cost * taker.seconds_per_cost;
                    let taker_end = taker.end_after_taking(slice, tasks, view);
                    // The Euclidean norm of the two ends is least for the move that evens them out, and for the taker
                    // that would end first.
                    let score = taker_end.hypot(giver.end_after_giving(run, tasks, view)) + charge;
                    if taker_end.max(typical_end) + charge < end_max && best.is_none_or(|(least, _)| score < least) {
                        best = Some((score, Move { slice, tasks, from: Some(from), to, repeated_cost }));
                    }
                }
            }
        }
        best.map(|(_, best)| best)
    }

    /// The sets of a slice's tasks that `taker` could be given.
    fn offers(&self, giver: &Forecast, run: &Run, taker: &Forecast) -> Vec<TaskSet> {
        let view = &self.view;
        if !view.has_witness[run.id.slice as usize] {
            return if self.may_try_unbuilt(run.id.slice, taker) { vec![run.wanted] } else { Vec::new() };
        }
        // The tasks of later rounds go too, unless the taker has work of its own in those rounds, and would end them
        // later than the giver would have.
        let is_too_much = |tasks| {
            let cost = taker.cost_of_taking(run.id.slice, tasks, view);
            taker.has_later_work() && taker.end_of_proof(cost, view) > giver.end_of_proof(0.0, view)
        };
        run.cuts(view.due).map(|tasks| if is_too_much(tasks) { tasks & view.due } else { tasks }).collect()
    }

    /// See [`UNBUILT_COPIES_MAX`].
    fn may_try_unbuilt(&self, slice: SliceId, taker: &Forecast) -> bool {
        // A worker that was relieved of the slice while it was busy with another task will never begin on it.
        let is_tried = |it: &Run| !(it.wanted | it.done).is_empty();
        let is_trying = |forecast: &Forecast| forecast.run(slice).is_some_and(is_tried);
        let own = self.holders(slice).filter(|&it| self.view.forecasts.is_own(it)).map(|it| self.forecast(it));
        is_trying(taker) || own.filter(|it| it.availability.is_working() && is_trying(it)).count() < UNBUILT_COPIES_MAX
    }

    fn make(&mut self, next: Move) {
        let (costs, due) = (self.view.costs, self.view.due);
        let recruiting = self.view.tuning.recruiting_tasks;
        if let Some(from) = next.from {
            self.view.forecasts[from].give(next.slice, next.tasks, costs, due);
        }
        self.view.forecasts[next.to].take(next.slice, next.tasks, costs, due, recruiting);
        self.moves.push(next);
    }

    /// The workers that could be given some of a slice.
    fn candidates(&self, slice: SliceId) -> impl Iterator<Item = WorkerId> {
        self.holders(slice).filter(|&worker| self.forecast(worker).availability.is_working())
    }

    /// The workers that hold a slice's key, and are not forbidden the slice.
    fn holders(&self, slice: SliceId) -> impl Iterator<Item = WorkerId> {
        let holders = if self.view.withheld.contains(&slice) { &[][..] } else { &self.view.holders[slice as usize] };
        holders.iter().copied().filter(move |&worker| !self.view.barred.contains(&(slice, worker)))
    }

    fn sent_by(&self, slice: SliceId, worker: WorkerId) -> TaskSet {
        self.view.unconfirmed.get(&(slice, worker)).copied().unwrap_or_default()
    }

    fn doubts_about(&self, slice: SliceId, worker: WorkerId) -> u32 {
        self.view.slice_doubts.get(&(slice, worker)).copied().unwrap_or(0)
    }

    fn forecast(&self, worker: WorkerId) -> &Forecast {
        &self.view.forecasts[worker]
    }
}

/// A key that sorts as this number does. The bits of a float that is not negative have the float's own order.
fn ordered(number: f32) -> u32 {
    if number > 0.0 { number.to_bits() } else { 0 }
}
