//! The same refusals with every default, so that a fleet has `growth_time` to grow. These fleets never do.

use std::ops::Range;

use tutti_simulator::{Batch, Machines, Record, Scenario, run};

use crate::common::{kill, seconds, slow, wait, with};
use crate::{SEEDS, STEADY, nearly_full, refused_for};

/// Longer than any of these runs.
const FOR_GOOD: f64 = 5000.0;

/// The first batch that is sent once the fleet has had its time to grow, counted from the batch `since`.
fn first_after_growth_time(scenario: &Scenario, record: &Record, since: usize) -> usize {
    let end = record.batches[since].submitted_at + scenario.config.tuning.growth_time;
    record.batches.iter().position(|batch| batch.submitted_at > end).expect("the run outlasts the time to grow")
}

/// The batches in `spell` run at a third of the speed. One worker of six is dead, and the cadence is twice the calm wait.
fn with_slow_batches(seed: u64, slices: u32, spell: Range<usize>) -> (Scenario, f64) {
    let with_one_dead = |batches| with(Scenario::calm(seed, slices, 6, STEADY, batches), 0, 0.0, [kill(0, FOR_GOOD)]);
    let cadence = 2.0 * wait(&run(&with_one_dead(10)).unwrap(), 9);
    let mut scenario = with_one_dead((spell.end + 4).max(10));
    scenario.config.defaults.cadence = seconds(cadence);
    scenario = with(scenario, spell.start, 0.0, (1..6).map(|worker| slow(worker, 3.0, FOR_GOOD)));
    (with(scenario, spell.end, 0.0, (1..6).map(|worker| slow(worker, 1.0, 0.0))), cadence)
}

#[test]
fn one_slow_batch_has_no_other_refused() {
    for seed in SEEDS {
        for (slices, slow_batch) in [(6, 3), (24, 3), (24, 1), (24, 0)] {
            let (scenario, _) = with_slow_batches(seed, slices, slow_batch..slow_batch + 1);
            assert_eq!(
                run(&scenario).unwrap().refusals,
                0,
                "seed {seed}, {slices} slices, and batch {slow_batch} slow"
            );
        }
    }
}

#[test]
fn a_cluster_that_stays_slow_refuses_but_is_tried_within_a_cadence_and_one_quick_batch_clears_it() {
    const END: usize = 22;
    for seed in SEEDS {
        for start in [0, 1] {
            let (scenario, cadence) = with_slow_batches(seed, 24, start..END);
            let record = run(&scenario).unwrap();
            let refused = Vec::from_iter((0..END + 4).map(|batch| refused_for(&record, batch)));
            // With no time to grow, batch 4 is refused.
            let first = first_after_growth_time(&scenario, &record, 4);
            assert!(
                first + 2 <= END && refused[first..=END].iter().all(|&time| time > 0.0),
                "{refused:?} from {first}, with seed {seed}"
            );
            assert!(refused.iter().all(|&time| time < cadence), "{refused:?} with seed {seed}, cadence {cadence}");
            assert_eq!(refused[END + 1..], [0.0; 3], "with seed {seed}");
        }
    }
}

#[test]
fn a_fleet_that_stays_too_small_refuses_and_its_backlog_gets_short() {
    const BATCHES: usize = 45;
    for lost in [4, 8] {
        let (scenario, cadence) = nearly_full(0, BATCHES);
        let mut scenario = with(scenario, 2, 0.0, (0..lost).map(|worker| kill(worker, FOR_GOOD)));
        scenario.config.defaults.backlog_max = 100;
        let record = run(&scenario).unwrap();
        let waits = Vec::from_iter((0..BATCHES).map(|batch| wait(&record, batch) - refused_for(&record, batch)));
        let (growing, later) = waits.split_at(first_after_growth_time(&scenario, &record, 2));
        // Until then a batch is admitted if perfect balance would meet its deadline.
        let deadline = scenario.config.defaults.deadline.unwrap().as_secs_f64();
        assert!(growing.iter().all(|&wait| wait < deadline + cadence), "{lost} lost: {waits:?}");
        assert!(record.refusals > 0 && later.iter().all(|&wait| wait < 3.0 * cadence), "{lost} lost: {waits:?}");
    }
}

/// A batch takes 10 s on the whole cluster, and the cadence is 15 s. Each comes 3 s after the last proof.
#[test]
fn half_a_cluster_refuses_if_it_does_not_grow_and_is_tried_again_within_a_cadence() {
    const BATCHES: usize = 20;
    let mut scenario = Scenario::calm(0, 112, 16, Machines { spread: 0.0, cost_error: 1.0, ..STEADY }, 0);
    scenario.config.defaults.cadence = seconds(15.0);
    scenario.batches = vec![Batch { waits_for_last: true, delay: seconds(3.0), ..Batch::default() }; BATCHES];
    let scenario = with(scenario, 1, 0.0, (0..8).map(|worker| kill(worker, FOR_GOOD)));
    let record = run(&scenario).unwrap();
    let refused = Vec::from_iter((0..BATCHES).map(|batch| refused_for(&record, batch)));
    let (growing, later) = refused.split_at(first_after_growth_time(&scenario, &record, 1));
    assert!(growing.iter().all(|&time| time == 0.0), "{refused:?}");
    assert!(later.iter().all(|&time| time > 3.0 && time < 15.0 - 7.0), "{refused:?}");
}
