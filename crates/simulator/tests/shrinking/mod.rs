//! Fleets that have shrunk until their workers have little room for second copies of the keys, or none.

use tutti_simulator::{Departure, Fault, Keys, Machines, Queue, Scenario, Target, run};

use crate::common::{kill, seconds, wait, with};

const QUICK: Machines = Machines { runs_max: 64, ..Machines::SMALL };
/// In seconds. A batch that waits for this long has waited for the lost workers.
const AWAY: f64 = 600.0;

/// Each worker has room for 32 keys.
#[test]
fn a_saved_batch_is_proven_by_any_fleet_that_has_room_for_its_keys() {
    for (seed, (between, left)) in (0..).zip([(12, 5), (12, 4), (8, 5), (7, 4), (20, 4)]) {
        // The second loss comes after the copies for the first have been fetched, or while they are.
        for (batch, after) in [(0, 10.0), (1, 0.1)] {
            let mut scenario = Scenario::calm(seed, 128, 128, QUICK, 2);
            (scenario.batches[1].waits_for_last, scenario.batches[1].delay) = (false, seconds(110.0));
            let lose = |workers: std::ops::Range<u32>| workers.map(|worker| kill(worker, AWAY));
            let scenario = with(with(scenario, batch, after, lose(between..128)), 1, 2.1, lose(left..between));
            let wait = wait(&run(&scenario).unwrap(), 1);
            assert!(wait < 120.0, "{wait} s with {between} workers from batch {batch} on, and then {left}");
        }
    }
}

/// The fleet goes down to two workers, who hold each key once. Then one of those leaves with notice.
fn down_to_one(mut scenario: Scenario) -> Scenario {
    scenario.batches[1].delay = seconds(150.0);
    let departure = Departure::Notice(seconds(30.0));
    let leave = Fault::Replace { target: Target::Worker(1), departure, down: seconds(AWAY) };
    with(with(scenario, 0, 10.0, (2..64).map(|worker| kill(worker, AWAY))), 0, 100.0, [leave])
}

#[test]
fn a_fleet_with_no_room_for_the_largest_size_refuses_no_smaller_batch() {
    for size in [12, 30] {
        let mut scenario = Scenario::calm(0, 63, 64, QUICK, 2);
        scenario.keys[0].workload.smaller_sizes = [12, 30].into();
        scenario.batches.iter_mut().for_each(|batch| batch.size = Some(size));
        assert_eq!(run(&down_to_one(scenario)).unwrap().refusals, 0, "with {size} slices");
    }
}

#[test]
fn a_batch_whose_keys_have_no_room_is_not_told_to_come_back_at_once() {
    let mut scenario = Scenario::calm(0, 63, 64, QUICK, 2);
    scenario.keys[0].workload.smaller_sizes = [12].into();
    scenario.batches[0].size = Some(12);
    assert_eq!(run(&down_to_one(scenario)).unwrap().batches[1].hints[0], seconds(30.0));
}

#[test]
fn a_fleet_with_no_room_for_one_queues_keys_serves_a_smaller_queue_that_shares_them() {
    let mut scenario = Scenario::calm(0, 63, 64, QUICK, 2);
    scenario.keys.push(Keys::even(20));
    scenario.queues.push(Queue { keys: 1, ..Queue::default() });
    scenario.batches[1].queue = 1;
    assert_eq!(run(&down_to_one(scenario)).unwrap().refusals, 0);
}

#[test]
fn a_large_batch_keeps_its_keys_while_a_draining_worker_helps_to_prove_it() {
    let mut scenario = Scenario::calm(0, 63, 64, QUICK, 2);
    scenario.keys[0].workload.smaller_sizes = [30].into();
    let mut scenario = down_to_one(scenario);
    (scenario.batches[1].waits_for_last, scenario.batches[1].delay) = (false, seconds(95.0));
    let wait = wait(&run(&scenario).unwrap(), 1);
    assert!((5.0..35.0).contains(&wait), "{wait} s");
}
