//! When a worker fills a gap, and what it tells a leader that goes by old news.

use crate::common;

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{
    Ability, Assignment, Grouping, JobId, KeyId, Order, Report, RunId, SliceId, SrsId, TaskId, TaskSet, Usage,
};
use tutti_scheduler::{Agenda, KeyAction, TaskResult, Work};

fn assign(job: u64, slice: SliceId) -> Order {
    let (run, input, tasks) = (RunId { job: JobId(job), slice }, Some(Bytes::new()), common::table().replies());
    let set = common::set();
    Order::Assign(Assignment {
        run,
        set,
        generation: 0,
        input,
        resumes: None,
        challenges: Vec::new(),
        tasks,
        witness_ms_max: 1000,
        grouping: None,
        resend: TaskSet::NONE,
    })
}

fn obey(agenda: &mut Agenda<()>, orders: impl IntoIterator<Item = Order>) -> Vec<Report> {
    let mut reports = Vec::new();
    orders.into_iter().for_each(|order| agenda.handle(order, &mut reports));
    reports
}

fn finish(agenda: &mut Agenda<()>, mut work: Work<()>) {
    work.state = Some(());
    agenda.finish(work, TaskResult::Done(Bytes::new(), Duration::ZERO), Usage::default, &mut Vec::new());
}

/// Runs every task that can be run, and returns how many there were.
fn work(agenda: &mut Agenda<()>) -> usize {
    let mut tasks = 0;
    while let Some(work) = agenda.next_work() {
        finish(agenda, work);
        tasks += 1;
    }
    tasks
}

#[test]
fn a_gap_is_filled_unless_its_challenge_is_about_to_come() {
    let mut agenda = common::agenda(0, [0]);
    obey(&mut agenda, [Order::Batches(vec![JobId(1), JobId(2)]), assign(1, 0)]);
    work(&mut agenda);
    obey(&mut agenda, [Order::Expect(Some(JobId(1))), assign(2, 0)]);
    assert_eq!(work(&mut agenda), 0);
    obey(&mut agenda, [Order::Expect(None)]);
    assert!(work(&mut agenda) > 0);
}

#[test]
fn a_slice_that_comes_first_does_not_keep_the_next_waiting() {
    let mut agenda = common::agenda_with_cores(8, 0, [0, 1]);
    obey(&mut agenda, [Order::Batches(vec![JobId(1)]), assign(1, 0)]);
    assert_eq!(agenda.next_work().map(|work| work.cores), Some(8));
    obey(&mut agenda, [assign(1, 1)]);
    assert_eq!(agenda.next_work().map(|work| work.cores), Some(4));
}

#[test]
fn free_cores_help_an_urgent_task_and_start_no_later_batch() {
    let mut agenda = common::agenda_with_cores(8, 0, [0]);
    obey(&mut agenda, [Order::Batches(vec![JobId(1), JobId(2)]), assign(1, 0), assign(2, 0)]);
    let witness = agenda.next_work().unwrap();
    finish(&mut agenda, witness);
    assert_eq!(agenda.next_work().map(|work| work.run.job), Some(JobId(1)));
    assert!(!agenda.has_work());
    // A batch that has become the more urgent one waits for no running task.
    obey(&mut agenda, [Order::Batches(vec![JobId(2), JobId(1)])]);
    assert_eq!(agenda.next_work().map(|work| work.run.job), Some(JobId(2)));
}

#[test]
fn in_a_crowded_fleet_an_urgent_task_keeps_only_one_core_until_the_next_connection() {
    let mut agenda = common::agenda_with_cores(8, 0, 0..8);
    agenda.set_runs_max(common::set(), 16, &mut Vec::new());
    obey(&mut agenda, [Order::Batches(vec![JobId(1), JobId(2)]), assign(1, 0)]);
    let witness = agenda.next_work().unwrap();
    finish(&mut agenda, witness);
    let _urgent = agenda.next_work().unwrap();
    obey(&mut agenda, [Order::Crowded(2)]);
    agenda.send_inventory(&mut Vec::new());
    obey(&mut agenda, (0..8).map(|slice| assign(2, slice)));
    assert!(!agenda.has_work());
    obey(&mut agenda, [Order::Crowded(2)]);
    assert_eq!(std::iter::from_fn(|| agenda.next_work()).count(), 7);
}

#[test]
fn a_crowded_batch_whose_round_is_ending_is_helped_but_leaves_no_gap_empty() {
    let mut agenda = common::agenda_with_cores(8, 0, 0..8);
    agenda.set_runs_max(common::set(), 16, &mut Vec::new());
    obey(&mut agenda, [Order::Batches(vec![JobId(1), JobId(2)]), Order::Crowded(1), assign(1, 0)]);
    let witness = agenda.next_work().unwrap();
    finish(&mut agenda, witness);
    let mut urgent = agenda.next_work().unwrap();
    obey(&mut agenda, [Order::Expect(Some(JobId(1))), assign(2, 1)]);
    assert!(!agenda.has_work());
    while urgent.run.job == JobId(1) {
        finish(&mut agenda, urgent);
        urgent = agenda.next_work().expect("the next batch fills the gap");
    }
}

#[test]
fn an_order_that_counts_on_keys_from_before_they_left_the_service_is_answered() {
    let mut agenda = common::agenda(0, [0]);
    let sets = agenda.key_sets().unwrap().to_vec();
    let orders = [Order::KeySets(Vec::new()), Order::KeySets(sets), Order::Batches(vec![JobId(1)]), assign(1, 0)];
    assert!(matches!(obey(&mut agenda, orders)[..], [Report::Ability(_, Ability::Unable(_))]));
    common::tend_keys(&mut agenda, 1, &mut Vec::new());
    assert_eq!(obey(&mut agenda, [assign(1, 0)]), [Report::KeyLost(common::key(0))]);
}

#[test]
fn a_key_that_cannot_be_fetched_holds_up_no_other() {
    let (mut agenda, [one, two]) = (common::agenda(0, []), [SrsId(1), SrsId(2)]);
    let fetch = |srs, fetch| Order::Keys { srs, fetch, urgent: 0, home_slices: Vec::new() };
    obey(&mut agenda, [fetch(one, vec![7, 2, 3]), fetch(two, vec![5])]);
    let fail = |()| {
        let key = agenda.next_fetch(one, 4).unwrap();
        agenda.on_fetch_failed(key, &mut Vec::new());
        key.slice
    };
    assert_eq!([(); 3].map(fail), [2, 3, 2]);
    assert_eq!(agenda.next_fetch(two, 0), None);
    assert_eq!(agenda.next_fetch(two, 8), Some(KeyId { srs: two, slice: 5 }));
}

#[test]
fn urgent_keys_are_fetched_four_at_once_and_spare_ones_follow_ever_faster() {
    let (mut agenda, srs) = (common::agenda(0, []), common::SRS);
    obey(&mut agenda, [Order::Keys { srs, fetch: (0..17).collect(), urgent: 6, home_slices: Vec::new() }]);
    let at_once = [(); 7].map(|()| {
        let keys = Vec::from_iter(std::iter::from_fn(|| agenda.next_fetch(srs, 17)));
        keys.iter().for_each(|&key| agenda.on_key_fetched(key, &mut Vec::new()));
        keys.len()
    });
    assert_eq!(at_once, [4, 2, 1, 2, 4, 4, 0]);
}

#[test]
fn downloads_that_hang_leave_one_for_each_other_srs() {
    let (mut agenda, all) = (common::agenda(0, []), [SrsId(1), SrsId(2)]);
    obey(&mut agenda, all.map(|srs| Order::Keys { srs, fetch: (0..8).collect(), urgent: 8, home_slices: Vec::new() }));
    assert_eq!(all.map(|srs| std::iter::from_fn(|| agenda.next_fetch(srs, 8)).count()), [4, 1]);
}

#[test]
fn during_a_batch_a_thousand_keys_take_few_reports_and_otherwise_each_is_reported_at_once() {
    for (batches, count) in [(vec![JobId(1)], 18), (Vec::new(), 1000)] {
        let (mut agenda, srs) = (common::agenda(0, []), common::SRS);
        let keys = Order::Keys { srs, fetch: (0..1000).collect(), urgent: 0, home_slices: Vec::new() };
        let mut reports = obey(&mut agenda, [Order::Batches(batches), keys]);
        while let Some(key) = agenda.next_fetch(srs, 1000) {
            agenda.on_key_fetched(key, &mut reports);
        }
        assert_eq!(reports.len(), count);
        let slices = |report| if let Report::KeysHeld(_, slices) = report { slices } else { Vec::new() };
        assert!(reports.into_iter().flat_map(slices).eq(0..1000));
    }
}

#[test]
fn precomputing_comes_last_and_only_while_idle() {
    let (mut agenda, set, srs) = (common::agenda(0, [1]), common::set(), common::SRS);
    obey(&mut agenda, [Order::Keys { srs, fetch: vec![2], urgent: 0, home_slices: vec![1] }]);
    assert_eq!(agenda.next_key_action(), Some(KeyAction::Prepare(vec![(set, vec![1])])));
    agenda.on_prepared(vec![(set, 1)]);
    assert_eq!(agenda.next_key_action(), None);
    agenda.on_key_fetched(KeyId { srs, slice: 2 }, &mut Vec::new());
    for job in 0..2 {
        obey(&mut agenda, [Order::Batches(vec![JobId(job)]), assign(job, 1)]);
        assert_eq!(agenda.next_key_action(), None);
        obey(&mut agenda, [Order::Batches(Vec::new())]);
        assert_eq!(agenda.next_key_action(), Some(KeyAction::Precompute(set, 1)));
        agenda.on_precomputed();
        assert_eq!(agenda.next_key_action(), None);
    }
}

#[test]
fn preparing_gives_way_to_a_sealed_batch_and_begins_again_after_it() {
    let (mut agenda, set, srs) = (common::agenda(0, [1]), common::set(), common::SRS);
    obey(&mut agenda, [Order::Keys { srs, fetch: Vec::new(), urgent: 0, home_slices: vec![1] }]);
    let prepare = Some(KeyAction::Prepare(vec![(set, vec![1])]));
    assert_eq!(agenda.next_key_action(), prepare);
    obey(&mut agenda, [Order::Batches(vec![JobId(1)]), assign(1, 1)]);
    assert!(!agenda.puts_off_preparing(), "early work comes all the time");
    let Order::Assign(early) = assign(1, 1) else { unreachable!() };
    obey(&mut agenda, [Order::Assign(Assignment { challenges: vec![Bytes::new()], ..early })]);
    assert!(agenda.puts_off_preparing());
    agenda.on_prepared(Vec::new());
    obey(&mut agenda, [Order::Batches(Vec::new())]);
    assert_eq!(agenda.next_key_action(), prepare);
}

#[test]
fn the_first_set_of_each_srs_is_prepared_for() {
    let (mut agenda, other_srs) = (common::agenda(0, [1]), SrsId(77));
    let mut sets = vec![agenda.key_sets().unwrap()[0].clone(); 3];
    (sets[1].manifest, sets[2].manifest, sets[2].srs) = ([76; 32], [77; 32], other_srs);
    let ids = [sets[0].id(), sets[2].id()];
    let homes = |srs, slice| Order::Keys { srs, fetch: vec![slice], urgent: 0, home_slices: vec![slice] };
    obey(&mut agenda, [Order::KeySets(sets), homes(common::SRS, 1), homes(other_srs, 2)]);
    common::tend_keys(&mut agenda, 4, &mut Vec::new());
    assert_eq!(agenda.next_key_action(), Some(KeyAction::Prepare(vec![(ids[0], vec![1]), (ids[1], vec![2])])));
    agenda.on_prepared(vec![(ids[1], 2), (ids[0], 1)]);
    assert_eq!(agenda.next_key_action(), Some(KeyAction::Precompute(ids[1], 2)));
}

#[test]
fn reports_may_be_held_only_until_the_last_that_a_round_waits_for() {
    let mut agenda = common::agenda(0, [0, 1]);
    obey(&mut agenda, [Order::Batches(vec![JobId(1)]), assign(1, 0), assign(1, 1)]);
    let mut parts_done = Vec::new();
    while let Some(mut work) = agenda.next_work() {
        work.state = Some(());
        agenda.finish(work, TaskResult::Done(Bytes::new(), Duration::ZERO), Usage::default, &mut Vec::new());
        parts_done.push(agenda.parts_done());
    }
    // Each slice has three tasks in the round, and an early one for the next.
    assert_eq!(parts_done, [0, 0, 0, 0, 0, 1, 1, 1]);
    let echo = obey(&mut agenda, [Order::Probe(0)]);
    assert_eq!(agenda.hold(&echo[0]), Duration::ZERO);
}

#[test]
fn an_open_batchs_sums_wait_for_more_slices_until_the_seal_or_a_drain() {
    let grouped = |slice, is_open| {
        let Order::Assign(plain) = assign(1, slice) else { unreachable!() };
        let grouping = Some(Grouping { slices_max: 16, is_open, hold_us: 0 });
        Order::Assign(Assignment { grouping, input: is_open.then(Bytes::new), ..plain })
    };
    for orders in [vec![grouped(0, false), grouped(1, false)], vec![Order::Drain]] {
        let (mut agenda, mut reports) = (common::agenda(0, 0..2), Vec::new());
        let table = common::table().with_sums(TaskId(1).into(), |replies| Some(replies.concat().into()));
        agenda.on_opened(common::set(), table.into(), 2, &mut reports);
        obey(&mut agenda, [Order::Batches(vec![JobId(1)]), grouped(0, true), grouped(1, true)]);
        while let Some(mut work) = agenda.next_work() {
            work.state = Some(());
            agenda.finish(work, TaskResult::Done("r".into(), Default::default()), Default::default, &mut reports);
        }
        let sum = |report| if let Report::Sum(sum) = report { Some((sum.slices, sum.reply)) } else { None };
        assert_eq!(reports.into_iter().find_map(sum), None);
        assert_eq!(obey(&mut agenda, orders).into_iter().find_map(sum), Some((vec![0, 1], "rr".into())));
    }
}

#[test]
fn kept_replies_that_are_asked_for_together_come_as_one_sum() {
    let grouped = |generation| {
        [0, 1].map(|slice| {
            let Order::Assign(plain) = assign(1, slice) else { unreachable!() };
            let grouping = Some(Grouping { slices_max: 16, is_open: false, hold_us: 0 });
            Order::Assign(Assignment { grouping, generation, ..plain })
        })
    };
    let (mut agenda, mut reports) = (common::agenda(0, 0..2), Vec::new());
    let table = common::table().with_sums(TaskId(1).into(), |replies| Some(replies.concat().into()));
    agenda.on_opened(common::set(), table.into(), 2, &mut Vec::new());
    obey(&mut agenda, [Order::Batches(vec![JobId(1)])].into_iter().chain(grouped(0)));
    work(&mut agenda);
    agenda.handle_all(grouped(1), &mut reports);
    let slices = |report| if let Report::Sum(sum) = report { Some(sum.slices) } else { None };
    assert_eq!(Vec::from_iter(reports.into_iter().filter_map(slices)), [[0, 1]]);
}

#[test]
fn a_dropped_key_is_reported_only_if_it_has_a_run_or_was_reported_twice() {
    let mut agenda = common::agenda(0, 0..3);
    let again = Order::Keys { srs: common::SRS, fetch: vec![1], urgent: 0, home_slices: Vec::new() };
    obey(&mut agenda, [Order::Batches(vec![JobId(1)]), assign(1, 0), again]);
    let reports = obey(&mut agenda, (0..3).map(common::key).map(Order::DropKey));
    assert_eq!(reports, [0, 1].map(common::key).map(Report::KeyLost));
}
