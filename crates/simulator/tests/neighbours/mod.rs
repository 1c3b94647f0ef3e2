//! A saved batch is proven, whatever holds another queue up.

use std::ops::Range;

use tutti_records::QueueSettings;
use tutti_simulator::{Batch, Fault, Filling, Keys, Machines, Queue, Scenario, Target, run};

use crate::common::{kill, seconds, wait, with};

/// In seconds. A batch that waits for this long has waited for the fault to end.
const LONG: f64 = 590.0;

/// The first queue sends one batch at once. Then `queue` sends one after `delay` seconds. The queues share an SRS.
fn two_queues(workers: u32, slices: [u32; 2], queue: usize, delay: f64) -> Scenario {
    let mut scenario = Scenario::calm(0, slices[0], workers, Machines { runs_max: 2, ..Machines::SMALL }, 1);
    scenario.keys.push(Keys::even(slices[1]));
    scenario.queues.push(Queue { keys: 1, added_after: Some(seconds(10.0)), ..Queue::default() });
    scenario.batches.push(Batch { queue, delay: seconds(delay), ..Batch::default() });
    scenario
}

/// The wait of the second batch, which is saved even if no worker can prove it.
fn second_wait(mut scenario: Scenario) -> f64 {
    scenario.config.workers_min = 0;
    wait(&run(&scenario).unwrap(), 1)
}

fn without_second_keys(workers: Range<u32>, is_quiet: bool) -> impl Iterator<Item = Fault> {
    workers.map(move |it| Fault::Unable { target: Target::Worker(it), keys: 1, length: seconds(LONG), is_quiet })
}

#[test]
fn an_open_upload_that_fills_the_memory_holds_no_saved_batch() {
    for slices in [2, 16] {
        let mut scenario = two_queues(2, [16, slices], 1, 400.0);
        scenario.batches[0].filling = Some(Filling { time: seconds(LONG), ..Filling::default() });
        scenario.queues[1].settings = QueueSettings { is_background: true, ..QueueSettings::default() };
        let wait = second_wait(scenario);
        assert!(wait < 30.0, "{wait} s with {slices} slices");
    }
}

#[test]
fn shared_keys_reach_the_few_workers_that_can_use_them() {
    for is_quiet in [false, true] {
        let scenario = with(two_queues(18, [32, 32], 1, 11.0), 0, 1.0, without_second_keys(2..18, is_quiet));
        let wait = second_wait(scenario);
        assert!(wait < 90.0, "{wait} s; the others are still opening the keys: {is_quiet}");
    }
}

#[test]
fn keys_that_no_worker_can_open_keep_none_from_fetching_another_queues() {
    for is_quiet in [false, true] {
        let scenario = with(two_queues(20, [4, 13], 0, 201.0), 0, 1.0, without_second_keys(0..20, is_quiet));
        let wait = second_wait(with(scenario, 0, 200.0, (1..20).map(|worker| kill(worker, LONG))));
        assert!(wait < 60.0, "{wait} s; the workers are still opening the keys: {is_quiet}");
    }
}
