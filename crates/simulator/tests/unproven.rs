//! Batches that are cancelled, that break the chain, or that are refused.

#[expect(dead_code, reason = "no worker hangs or crawls here")]
mod common;

use common::{kill, seconds, wait, with};
use tutti_records::StateTransition;
use tutti_simulator::{Batch, Fault, Flaw, Keys, Machines, Operation, Scenario, Target, run};

const SEEDS: u64 = 20;

/// The workers are paused when the second batch comes, and wake to find its inputs and then its cancellation.
#[test]
fn a_cancel_stops_the_workers() {
    for seed in 0..SEEDS {
        let pauses = [0, 1].map(|worker| Fault::Pause { target: Target::Worker(worker), length: seconds(1.0) });
        let paused = with(Scenario::calm(seed, 2, 2, Machines::FINE, 2), 1, 0.0, pauses);
        let batches = run(&with(paused, 1, 0.5, [Fault::Cancel { batch: 1 }])).unwrap().batches;
        assert!(batches[1].reason.as_ref().is_some_and(|reason| reason.contains("cancelled")), "seed {seed}");
        // The first round alone, which the workers had been asked for, is more than a sixth of a proof.
        assert!(batches[1].work < batches[0].work / 6.0, "seed {seed}: {batches:?}");
    }
}

/// After one proof come a spoilt batch, 15 that follow on from it, and its correction. All wait for paused workers.
#[test]
fn a_correction_does_not_wait_for_the_children_of_a_spoilt_batch() {
    let batch_from = |state: u8| {
        let link = StateTransition { start: [state; 32], end: [state + 1; 32], rewinds: false };
        Batch { link: Some(link), delay: seconds(0.02), ..Batch::default() }
    };
    for seed in 0..SEEDS {
        let mut scenario = Scenario::calm(seed, 2, 2, Machines::SMALL, 0);
        scenario.config.defaults.backlog_max = 20;
        scenario.keys[0].chain = Some(0);
        scenario.batches = (0..=16).chain([1]).map(batch_from).collect();
        scenario.batches[1] = Batch { flaw: Some(Flaw::Payment(0)), waits_for_last: true, ..batch_from(1) };
        let pauses = [0, 1].map(|worker| Fault::Pause { target: Target::Worker(worker), length: seconds(1.0) });
        let batches = run(&with(scenario, 1, 0.0, pauses)).unwrap().batches;

        // The run itself checks that each fails for the right reason.
        assert!(batches[1..17].iter().all(|batch| batch.reason.is_some()) && batches[17].reason.is_none());
        let msms = |batch: usize| batches[batch].msms.iter().sum::<u32>();
        // Only the first child or two can have been begun, in the spoilt batch's pauses.
        assert!((2..17).map(msms).sum::<u32>() <= 2 * msms(17), "seed {seed}: {batches:?}");
    }
}

/// One of the two workers that the floor asks for is away for 100 s, from before the switch or from after it.
#[test]
fn with_too_few_workers_a_change_of_keys_admits_no_batch() {
    for (dies_at, is_for_previous_keys) in [(15.0, false), (15.0, true), (25.0, false), (25.0, true)] {
        let mut scenario = Scenario::calm(0, 4, 2, Machines::SMALL, 2);
        scenario.keys.push(Keys { srs: 1, ..Keys::even(2) });
        scenario.batches[1] = Batch { is_for_previous_keys, delay: seconds(26.0), ..Batch::default() };
        for (after, operation) in [(5.0, Operation::AddKeys(1)), (20.0, Operation::SwitchKeys(1))] {
            scenario = with(scenario, 0, after, [Fault::Operate { queue: 0, operation }]);
        }
        scenario = with(scenario, 0, dies_at, [kill(0, 100.0)]);
        scenario.config.workers_min = 2;

        let record = run(&scenario).unwrap();
        let batch = &record.batches[1];
        assert!(26.0 + wait(&record, 1) > dies_at + 100.0 && !batch.hints.is_empty(), "{batch:?}");
        assert_eq!((batch.keys, &batch.reason), (usize::from(!is_for_previous_keys), &None));
    }
}
