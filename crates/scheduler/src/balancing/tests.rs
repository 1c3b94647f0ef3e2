//! Each case is a view and the plan that it should get. A task of cost 1 takes a second, unless a case says otherwise.

use tutti_protocol::{JobId, RunId, Task, TaskId, TaskTable};

use super::*;
use crate::Config;

const WITNESS: u8 = 0;
/// The round's three replies, and the one of the next round. Each needs the witness.
const DUE: [u8; 3] = [1, 2, 3];
const ALL: [u8; 4] = [1, 2, 3, 4];

fn set(tasks: &[u8]) -> TaskSet {
    tasks.iter().copied().map(TaskId).collect()
}

fn table() -> TaskTable {
    let needs = TaskSet::NONE;
    let witness = Task { name: "witness", round: 0, challenges: 0, needs, needs_key: false, cost: 1.0, reply_bytes: 0 };
    let due = Task { name: "due", needs: set(&[WITNESS]), reply_bytes: 1, ..witness };
    let later = Task { name: "later", round: 1, challenges: 1, ..due };
    TaskTable::new(vec!["this", "next"], vec![witness, due.clone(), due.clone(), due, later])
}

fn run(slice: SliceId, done: &[u8], wanted: &[u8]) -> Run {
    Run { id: RunId { job: JobId(0), slice }, wanted: set(wanted), done: set(done), ..Run::default() }
}

/// A worker on a host of its own, that has been given these slices and has begun none.
fn worker(slices: &[SliceId]) -> Forecast {
    Forecast {
        availability: Availability::Available,
        host: format!("{slices:?}").into(),
        cores: 1,
        doubts: 0,
        due_runs_max: 1,
        seconds_per_cost: 1.0,
        busy_for: 0.0,
        runs_max: 8,
        runs: slices.iter().map(|&slice| run(slice, &[], &ALL)).collect(),
        totals: Totals::default(),
    }
}

/// A worker that has one slice, and has done some of it.
fn midway(slice: SliceId, done: &[u8], wanted: &[u8]) -> Forecast {
    Forecast { runs: vec![run(slice, done, wanted)], ..worker(&[slice]) }
}

/// The plan, as (slice, tasks, to). Every worker holds every key, and nothing is missing but what they are asked for.
fn plan_with(mut forecasts: Vec<Forecast>, change: impl FnOnce(&mut View)) -> Vec<(SliceId, TaskSet, u32)> {
    const SLICES: usize = 4 * MOVES_MAX;
    let config = Config::new(forecasts.len() as u32);
    let costs = Costs::new(crate::Workload::even(table(), SLICES as u32));
    let mut missing = vec![TaskSet::NONE; SLICES];
    for forecast in &mut forecasts {
        forecast.add_up(&costs, set(&DUE));
        forecast.runs.iter().for_each(|run| missing[run.id.slice as usize] |= run.wanted);
    }
    let holders = vec![Vec::from_iter((0..forecasts.len() as u32).map(WorkerId)); SLICES];
    let mut view = View {
        costs: &costs,
        tuning: &config.tuning,
        due: set(&DUE),
        missing,
        holders: &holders,
        homes: &[Some(WorkerId(1)); SLICES],
        unconfirmed: BTreeMap::new(),
        barred: Vec::new(),
        slice_doubts: &BTreeMap::new(),
        authors: None,
        withheld: BTreeSet::new(),
        has_witness: vec![true; SLICES],
        is_held_up: false,
        is_crowded: false,
        is_up_to_date: true,
        task_time: 1.0,
        hedge_budget: 1.0,
        forecasts: Forecasts::new(forecasts.len(), holders[0].clone(), |id| forecasts[id.index()].clone()),
    };
    change(&mut view);
    super::plan(view, true).into_iter().map(|next| (next.slice, next.tasks, next.to.0)).collect()
}

fn plan(forecasts: Vec<Forecast>) -> Vec<(SliceId, TaskSet, u32)> {
    plan_with(forecasts, |_| {})
}

#[test]
fn even_workers_are_left_alone() {
    assert_eq!(plan(vec![worker(&[0, 1]), worker(&[2, 3]), worker(&[4, 5])]), []);
}

#[test]
fn a_slice_that_nobody_has_begun_goes_whole_to_an_idle_worker() {
    assert_eq!(plan(vec![worker(&[0, 1, 2]), worker(&[])]), [(0, set(&ALL), 1)]);
}

#[test]
fn many_cores_do_not_start_a_slice_sooner_than_one() {
    let of_eight = |forecast| Forecast { cores: 8, seconds_per_cost: 1.0 / 8.0, ..forecast };
    let late = |busy_for| of_eight(Forecast { busy_for, ..midway(0, &[WITNESS, 1, 2], &[3]) });
    assert_eq!([0.3, 0.6].map(|busy_for| plan(vec![late(busy_for), of_eight(worker(&[]))]).len()), [0, 1]);
}

#[test]
fn a_plan_caps_its_moves_of_choice_and_helps_the_latest_workers_first() {
    // Each has two slices, and the second half are the later ones.
    let cap = MOVES_MAX as u32;
    let late = |index| Forecast { busy_for: (index / cap) as f32, ..worker(&[2 * index, 2 * index + 1]) };
    let finished = |_| midway(0, &[], &[]);
    let moves = plan((0..2 * cap).map(late).chain((0..=2 * cap).map(finished)).collect());
    let helped = BTreeSet::from_iter(moves.iter().map(|&(slice, ..)| slice / 2));
    assert_eq!((moves.len(), helped), (MOVES_MAX, (cap..2 * cap).collect()));
}

#[test]
fn the_cap_on_moves_leaves_no_slice_with_a_silent_worker() {
    let slices = Vec::from_iter(0..2 * MOVES_MAX as u32);
    let silent = Forecast { availability: Availability::Unavailable, ..worker(&slices) };
    assert_eq!(plan(vec![silent, worker(&[])]), Vec::from_iter(slices.iter().map(|&slice| (slice, set(&ALL), 1))));
}

#[test]
fn a_busy_worker_takes_nothing_however_fast() {
    let fast = Forecast { seconds_per_cost: 0.1, ..worker(&[3]) };
    assert_eq!(plan(vec![worker(&[0, 1, 2]), fast]), []);
}

#[test]
fn a_worker_that_would_end_the_proof_late_gives_whole_slices_to_a_busy_one() {
    let uneven = || vec![Forecast { cores: 4, ..worker(&[0, 1, 2, 3, 4, 5]) }, worker(&[6])];
    assert_eq!(plan(uneven()), [(0, set(&ALL), 1), (1, set(&ALL), 1)]);
    assert_eq!(plan_with(uneven(), |view| view.forecasts[WorkerId(0)].doubts = 1), [], "a reply is in doubt");
    assert_eq!(plan_with(uneven(), |view| view.is_up_to_date = false), [], "the leader is behind");
}

#[test]
fn while_a_batch_is_held_up_only_slices_that_nobody_has_begun_are_levelled() {
    let runs = (0..5).map(|slice| run(slice, if slice < 4 { &[WITNESS] } else { &[] }, &ALL)).collect();
    let moves =
        plan_with(vec![Forecast { runs, cores: 4, ..worker(&[0]) }, worker(&[5])], |view| view.is_held_up = true);
    assert_eq!(moves, [(4, set(&ALL), 1)]);
}

#[test]
fn a_far_worker_keeps_only_what_nobody_else_can_take() {
    let far = Forecast { availability: Availability::Far, ..worker(&[0, 1]) };
    let moves = plan_with(vec![far, worker(&[2, 3, 4])], |view| view.barred = vec![(1, WorkerId(1))]);
    assert_eq!(moves, [(0, set(&ALL), 1)]);
}

#[test]
fn the_fastest_idle_worker_takes_first() {
    let idle = |seconds_per_cost| Forecast { seconds_per_cost, ..worker(&[]) };
    assert_eq!(plan(vec![worker(&[0, 1]), idle(1.0), idle(0.5)])[0], (0, set(&ALL), 2));
}

#[test]
fn a_late_slice_is_shared_and_the_later_rounds_go_with_its_end() {
    let slow = Forecast { seconds_per_cost: 2.5, ..midway(0, &[WITNESS], &ALL) };
    assert_eq!(plan(vec![slow, worker(&[])]), [(0, set(&[2, 3, 4]), 1)]);
}

#[test]
fn a_worker_with_later_rounds_of_its_own_helps_only_with_this_one() {
    let held_up = Forecast { busy_for: 3.0, ..midway(0, &[WITNESS, 1, 2], &[3, 4]) };
    let own_slices = (1..4).flat_map(|slice| midway(slice, &[WITNESS, 1, 2, 3], &[4]).runs).collect();
    assert_eq!(plan(vec![held_up, Forecast { runs: own_slices, ..worker(&[]) }]), [(0, set(&[3]), 1)]);
}

#[test]
fn a_slice_whose_witness_nobody_has_built_is_not_shared() {
    let forecasts = || vec![Forecast { seconds_per_cost: 1.5, ..worker(&[0]) }, worker(&[]), worker(&[])];
    assert!(plan(forecasts()).len() > 1);
    assert_eq!(plan_with(forecasts(), |view| view.has_witness[0] = false), [(0, set(&ALL), 1)]);
}

#[test]
fn only_workers_that_have_begun_on_an_unbuilt_slice_count_against_its_copies() {
    let forecasts = |done| {
        let held_up = |wanted| Forecast { busy_for: 100.0, ..midway(0, done, wanted) };
        vec![held_up(&ALL), held_up(&[]), held_up(&[]), worker(&[])]
    };
    let unbuilt = |view: &mut View| view.has_witness[0] = false;
    assert_eq!(plan_with(forecasts(&[WITNESS]), unbuilt), []);
    assert_eq!(plan_with(forecasts(&[]), unbuilt), [(0, set(&ALL), 3)]);
}

#[test]
fn a_running_task_is_hedged_only_when_another_worker_would_end_it_sooner() {
    let running = |busy_for| Forecast { busy_for, ..midway(0, &[WITNESS, 1, 2, 3], &[3, 4]) };
    assert_eq!(plan(vec![running(2.0), worker(&[])]), []);
    assert_eq!(plan(vec![running(4.0), worker(&[])]), [(0, set(&[3, 4]), 1)]);
}

#[test]
fn nobody_is_helped_who_ends_no_later_than_most() {
    assert_eq!(plan(vec![worker(&[0, 1]), worker(&[2, 3]), worker(&[4, 5]), worker(&[])]), []);
}

#[test]
fn on_a_shared_host_with_the_budget_spent_a_move_must_pay_for_itself() {
    let on_one_host = |forecast| Forecast { host: "one".into(), ..forecast };
    let late = Forecast { busy_for: 3.0, ..midway(0, &[WITNESS, 1, 2, 3], &[3]) };
    let forecasts = || [late.clone(), worker(&[])].map(on_one_host).to_vec();
    assert_eq!(plan(forecasts()), [(0, set(&[3]), 1)]);
    assert_eq!(plan_with(forecasts(), |view| view.hedge_budget = 0.0), []);
}

#[test]
fn a_silent_workers_slices_spread_over_the_others() {
    let silent = Forecast { availability: Availability::Unavailable, ..worker(&[0, 1]) };
    let moves = plan_with(vec![silent, worker(&[2]), worker(&[3])], |view| view.homes = &[None; 8]);
    assert_eq!(moves, [(0, set(&ALL), 1), (1, set(&ALL), 2)]);
}

#[test]
fn a_new_slice_goes_to_its_home() {
    let busy = || Forecast { busy_for: 100.0, ..worker(&[]) };
    assert_eq!(plan_with(vec![busy(), busy(), busy()], |view| view.missing[5] = set(&ALL)), [(5, set(&ALL), 1)]);
}

#[test]
fn a_kept_reply_is_asked_of_the_worker_that_kept_it() {
    let (kept, warm) = (midway(0, &[1, 2], &[]), midway(0, &[WITNESS], &[]));
    let moves = plan_with(vec![kept, warm], |view| view.missing[0] = set(&ALL));
    assert_eq!(moves, [(0, set(&[1, 2]), 0), (0, set(&[3, 4]), 1)]);
}

#[test]
fn some_workers_are_given_nothing_however_idle() {
    let late = || worker(&[0, 1, 2]);
    let relieved = |slice| Run { was_relieved: true, ..run(slice, &[], &[]) };
    let idlers = [
        Forecast { availability: Availability::Draining, ..worker(&[]) },
        Forecast { availability: Availability::Unavailable, ..worker(&[]) },
        Forecast { doubts: 1, ..worker(&[]) },
        Forecast { runs: (0..3).map(relieved).collect(), ..worker(&[]) },
    ];
    for idler in idlers {
        assert_eq!(plan(vec![late(), idler.clone()]), [], "{idler:?}");
    }
    let barred = |view: &mut View| view.barred = (0..3).map(|slice| (slice, WorkerId(1))).collect();
    assert_eq!(plan_with(vec![late(), worker(&[])], barred), []);
    assert_eq!(plan_with(vec![late(), worker(&[])], |view| view.withheld = (0..3).collect()), []);
}

#[test]
fn a_hung_worker_is_asked_for_what_nobody_else_can_take_and_only_once() {
    let hung = |slices| Forecast { availability: Availability::Hung, ..worker(slices) };
    let one_is_unasked = |view: &mut View| view.missing[0] = set(&ALL);
    assert_eq!(plan_with(vec![hung(&[])], one_is_unasked), [(0, set(&ALL), 0)]);
    assert_eq!(plan_with(vec![worker(&[]), hung(&[])], one_is_unasked), [(0, set(&ALL), 0)]);
    assert_eq!(plan(vec![hung(&[0]), hung(&[])]), []);
    assert_eq!(plan(vec![hung(&[0]), worker(&[])]), [(0, set(&ALL), 1)]);
}
