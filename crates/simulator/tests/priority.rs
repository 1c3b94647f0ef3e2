//! Each rule of the scheduler's `queue/priority.rs` has a test here that fails without it.
//!
//! Twelve workers have seven slices each, and a batch alone takes about 10 s.

#[expect(dead_code, reason = "no worker dies or hangs here")]
mod common;

use common::{seconds, slow, wait, with};
use tutti_protocol::TaskId;
use tutti_records::QueueSettings;
use tutti_simulator::{Batch, Fault, Keys, Lie, Machines, Queue, Scenario, Target, run};

const SLICES: u32 = 84;
const ALONE: f64 = 10.5;
const USUAL: QueueSettings =
    QueueSettings { cadence_s: None, deadline_s: None, is_background: false, backlog_max: None };
const URGENT: QueueSettings = QueueSettings { deadline_s: Some(15), ..USUAL };
const BACKGROUND: QueueSettings = QueueSettings { is_background: true, ..USUAL };

/// Each queue has its settings, and the times at which it sends its batches. It has keys of its own.
fn queues(queues: &[(QueueSettings, &[f64])]) -> Scenario {
    let machines = Machines { spread: 0.0, noisy_share: 0.0, cost_error: 1.0, ..Machines::FINE };
    let mut scenario = Scenario { queues: Vec::new(), ..Scenario::calm(0, SLICES, 12, machines, 0) };
    scenario.keys = vec![Keys::even(SLICES); queues.len()];
    for (queue, &(settings, times)) in queues.iter().enumerate() {
        scenario.queues.push(Queue { keys: queue, settings, added_after: None });
        let delays = times.iter().zip([&0.0].into_iter().chain(times)).map(|(time, last)| seconds(time - last));
        scenario.batches.extend(delays.map(|delay| Batch { queue, delay, ..Batch::default() }));
    }
    scenario
}

/// Each batch's wait, in times of a batch alone.
fn waits(scenario: &Scenario) -> Vec<f64> {
    let record = run(scenario).unwrap();
    (0..record.batches.len()).map(|batch| wait(&record, batch) / ALONE).collect()
}

#[test]
fn the_earliest_deadline_goes_first() {
    let waits = waits(&queues(&[(USUAL, &[0.0]), (URGENT, &[3.0])]));
    assert!(waits[1] < 1.1, "{waits:?}");
}

#[test]
fn a_batch_has_its_due_time_while_it_is_still_being_saved() {
    let mut scenario = Scenario { names_ids: true, ..queues(&[(USUAL, &[0.0]), (URGENT, &[3.0])]) };
    scenario.network.sync_max = seconds(2.5);
    for seed in 0..4 {
        let waits = waits(&Scenario { seed, ..scenario.clone() });
        assert!(waits[1] < 1.05, "seed {seed}: {waits:?}");
    }
}

#[test]
fn a_small_batch_passes_a_large_one_unless_its_deadline_is_longer_or_the_large_one_is_long_overdue() {
    let has_passed = |large, small, after| {
        let mut scenario = queues(&[(large, &[0.0]), (small, &[after])]);
        scenario.keys[1] = Keys { srs: 1, ..Keys::even(SLICES / 7) };
        let record = run(&scenario).unwrap();
        after + wait(&record, 1) < wait(&record, 0) - 2.0
    };
    let hasty = QueueSettings { deadline_s: Some(1), ..USUAL };
    assert!(has_passed(USUAL, USUAL, 1.0) && has_passed(hasty, hasty, 2.5));
    assert!(!has_passed(URGENT, USUAL, 1.0) && !has_passed(hasty, hasty, 3.5));
}

#[test]
fn a_small_batch_that_has_time_to_wait_does_not_pass_a_large_one_that_has_little() {
    let has_passed = |deadline_s, after| {
        let settings = QueueSettings { deadline_s: Some(deadline_s), ..USUAL };
        let mut scenario = queues(&[(settings, &[0.0]), (settings, &[after])]);
        scenario.keys[1] = Keys { srs: 1, ..Keys::even(SLICES / 7) };
        let record = run(&scenario).unwrap();
        after + wait(&record, 1) < wait(&record, 0) - 2.0
    };
    assert!(!has_passed(14, 5.0));
    assert!(has_passed(14, 1.0), "it is nearly as tight");
    assert!(has_passed(22, 5.0), "the large one has time");
}

#[test]
fn a_queue_has_one_due_batch_in_a_cadence_however_short_its_deadline() {
    let waits = waits(&queues(&[(URGENT, &[0.0; 6]), (USUAL, &[12.0])]));
    assert!(waits[6] < 1.1, "{waits:?}");
}

#[test]
fn a_queue_has_a_due_batch_again_in_the_next_cadence() {
    let often = QueueSettings { cadence_s: Some(20), ..URGENT };
    let waits = waits(&queues(&[(often, &[0.0, 21.0]), (USUAL, &[20.0])]));
    assert!(waits[1] < 1.1, "{waits:?}");
}

#[test]
fn one_late_batch_does_not_put_off_the_due_time_of_the_next() {
    let often = QueueSettings { cadence_s: Some(20), ..URGENT };
    let waits = waits(&queues(&[(often, &[6.0, 20.0]), (USUAL, &[19.0])]));
    assert!(waits[1] < 1.1, "{waits:?}");
}

#[test]
fn an_upload_that_is_not_saved_does_not_use_up_the_reservation() {
    let scenario = queues(&[(USUAL, &[0.0]), (URGENT, &[2.0])]);
    let waits = waits(&with(scenario, 0, 1.9, [Fault::FillStore { length: seconds(0.2) }]));
    assert!(waits[1] < 1.15, "{waits:?}");
}

/// Wrong replies send the first queue's batch back to its second round again and again. The workers that give them
/// cannot prove for the second queue.
#[test]
fn a_batch_that_overruns_loses_its_due_time() {
    let mut scenario = queues(&[(USUAL, &[0.0]), (USUAL, &[1.0])]);
    for worker in 0..4 {
        let target = Target::Worker(worker);
        let unable = Fault::Unable { target, keys: 1, length: seconds(100.0), is_quiet: false };
        let lie = Fault::Lie { target, lie: Lie::Reply(TaskId(if worker == 0 { 1 } else { 5 })), times: 1 };
        scenario = with(with(scenario, 0, 0.0, [unable]), 0, [0.0, 9.0, 16.0, 22.0][worker as usize], [lie]);
    }
    let waits = waits(&scenario);
    assert!(waits[1] < 3.0, "{waits:?}");
}

#[test]
fn a_background_queue_gets_only_what_is_left() {
    let waits = waits(&queues(&[(BACKGROUND, &[0.0]), (USUAL, &[1.0, 1.1, 1.2])]));
    assert!(waits[3] < 3.2, "{waits:?}");
}

#[test]
fn no_flood_holds_a_background_batch_for_much_more_than_its_cadence() {
    let background = QueueSettings { cadence_s: Some(20), ..BACKGROUND };
    let waits = waits(&queues(&[(background, &[1.0]), (USUAL, &[0.0; 7])]));
    assert!(waits[0] < 3.2, "{waits:?}");
}

#[test]
fn backlogs_take_turns() {
    let waits = waits(&queues(&[(BACKGROUND, &[0.0, 0.1, 0.2]), (BACKGROUND, &[0.3, 0.4, 0.5])]));
    let in_turns = [0, 3, 1, 4, 2, 5].map(|batch| waits[batch]);
    assert!(in_turns.is_sorted_by(|earlier, later| earlier + 0.5 < *later), "{waits:?}");
}

/// The first queue's last slice has lost its only holder, so the other slices' work can wait.
#[test]
fn a_batch_that_cannot_end_yet_lets_others_pass() {
    let mut scenario = queues(&[(USUAL, &[0.0]), (USUAL, &[0.2])]);
    scenario.config.tuning.key_copies = Some(1);
    scenario.keys[0].srs = 1;
    let unable = Fault::Unable { target: Target::Worker(0), keys: 0, length: seconds(30.0), is_quiet: false };
    let hidden = Fault::HideKeys { keys: 0, length: seconds(30.0) };
    let waits = waits(&with(scenario, 0, 0.1, [hidden, unable]));
    assert!(waits[1] < 1.2, "{waits:?}");
}

/// One worker crawls, and nobody else holds its keys for the first queue.
#[test]
fn workers_that_wait_for_a_slow_one_go_on_with_another_queue() {
    let mut scenario = queues(&[(USUAL, &[0.0]), (USUAL, &[0.1])]);
    scenario.config.tuning.key_copies = Some(1);
    scenario.keys[1] = Keys { srs: 1, ..Keys::even(SLICES / 2) };
    let unable = Fault::Unable { target: Target::Worker(0), keys: 1, length: seconds(60.0), is_quiet: false };
    let waits = waits(&with(scenario, 0, 0.0, [unable, slow(0, 5.0, 60.0)]));
    assert!(waits[1] < waits[0] / 2.0, "{waits:?}");
}

#[test]
fn a_missed_deadline_is_counted_and_fails_nothing() {
    let record = run(&queues(&[(URGENT, &[0.0; 3]), (BACKGROUND, &[0.0])])).unwrap();
    assert!(record.batches.iter().all(|batch| batch.reason.is_none()));
    let counts = Vec::from_iter(record.queues.iter().map(|queue| queue.deadlines_missed));
    assert_eq!(counts, [2, 0]);
}

/// The second queue's batch comes first. After this many seconds, a coordinator that cannot open its keys takes over.
fn with_a_leader_that_lacks_keys(after: f64) -> tutti_simulator::Record {
    let scenario = Scenario { coordinators: 3, ..queues(&[(USUAL, &[20.0, 220.0, 420.0]), (USUAL, &[0.0])]) };
    let faults = [Fault::HideKeysFromStandbys { keys: 1 }, Fault::KillLeader { down: seconds(10.0) }];
    run(&with(scenario, 3, after, faults)).unwrap()
}

#[test]
fn a_leader_that_alone_cannot_open_a_saved_batchs_keys_steps_aside_though_other_queues_move() {
    let record = with_a_leader_that_lacks_keys(2.0);
    assert!(wait(&record, 3) < 330.0 && record.terms == 3, "{} s, in {} terms", wait(&record, 3), record.terms);
}

#[test]
fn a_leader_stays_if_no_saved_batch_waits_for_the_keys_that_it_cannot_open() {
    assert_eq!(with_a_leader_that_lacks_keys(30.0).terms, 2);
}
