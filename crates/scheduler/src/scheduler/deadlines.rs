//! How many workers the queues' deadlines take, beyond their cadences.
//!
//! Batches go earliest deadline first, so the test is that scheduler's *demand bound*: for each deadline, the work that can
//! fall due within it must fit. Where batches are sent while they fill, only the work after the seal counts.

use std::collections::BTreeSet;

use super::counts::Demand;

/// A queue that seals more often than this in the longest cadence is taken to have a batch in hand at every moment.
const SEALS_FORESEEN_MAX: f32 = 8.0;

/// The workers that keep every deadline, if all these queues seal at the same instant. A batch may have to wait for a
/// task that takes `blocked` seconds.
pub(super) fn workers_for_deadlines(demands: &[Demand], blocked: f32) -> f32 {
    let deadlines = BTreeSet::from_iter(demands.iter().map(|demand| demand.deadline.to_bits()));
    let within = |deadline: f32| {
        demands.iter().map(|demand| demand.due_within(deadline)).sum::<f32>() / (deadline - blocked).max(f32::EPSILON)
    };
    deadlines.into_iter().map(f32::from_bits).map(within).fold(0.0, f32::max)
}

/// The longest that a batch may wait for another queue's task, since a task is never interrupted.
pub(super) fn blocking(demands: &[Demand]) -> f32 {
    demands.iter().filter(|_| demands.len() > 1).map(|demand| demand.longest_task).fold(0.0, f32::max)
}

/// The queues that have batches in hand at the busiest moment, if each goes on sealing at its cadence. Each comes with the
/// seconds since its last seal.
pub(super) fn at_busiest_moment(queues: &[(Demand, f32)]) -> Vec<Demand> {
    let horizon = queues.iter().map(|(demand, _)| demand.cadence).fold(0.0, f32::max);
    let is_always_in_hand = |it: &Demand| it.deadline >= it.cadence || it.cadence * SEALS_FORESEEN_MAX < horizon;
    // The seals from now to the horizon, and the one before them.
    let seals = |&(Demand { cadence, .. }, since): &(Demand, f32)| {
        (0..).map(move |count| count as f32 * cadence - since % cadence).take_while(move |&at| at <= horizon)
    };
    let mut steps = Vec::new();
    for queue @ (demand, _) in queues.iter().filter(|(demand, _)| !is_always_in_hand(demand)) {
        let workers = demand.due_within(demand.deadline) / demand.deadline;
        steps.extend(seals(queue).flat_map(|at| [(at, workers), (at + demand.deadline, -workers)]));
    }
    steps.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let (mut load, mut peak, mut busiest) = (0.0, 0.0, 0.0);
    for (at, step) in steps {
        load += step;
        if load > peak {
            (peak, busiest) = (load, at);
        }
    }
    let is_in_hand = |queue: &&(Demand, f32)| {
        is_always_in_hand(&queue.0) || seals(queue).any(|at| (at..at + queue.0.deadline).contains(&busiest))
    };
    queues.iter().filter(is_in_hand).map(|&(demand, _)| demand).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue(cadence: f32, since_seal: f32) -> (Demand, f32) {
        (Demand { cadence, deadline: 10.0, worker_time: 100.0, ..Demand::default() }, since_seal)
    }

    #[test]
    fn queues_that_take_turns_need_fewer_workers_than_those_that_seal_together() {
        let workers = |gap: f32| {
            let queues = Vec::from_iter((0..12).map(|turn| queue(60.0, turn as f32 * gap)).chain([queue(12.0, 1.0)]));
            workers_for_deadlines(&at_busiest_moment(&queues), 0.0)
        };
        assert_eq!([workers(5.0), workers(0.1), workers(60.0)], [30.0, 130.0, 130.0]);
    }
}
