//! What the cores do while the largest rollup waits. The fleet and the load are a sixth of the target's.

use tutti_simulator::slots::{Circuit, Faults, Slots};
use tutti_simulator::{BatchRecord, Scenario, run};

fn scenario(rollups: usize, has_trickle: bool) -> Scenario {
    let load = Slots { rollups, has_trickle, load: 1.0 / 6.0, before_peak: 0, ..Slots::new(Circuit::Rollup, 12) };
    load.scenario(0, Faults::None)
}

/// The largest rollup's batches, once the leader knows its workers, but for the last.
fn batches(scenario: &Scenario) -> Vec<BatchRecord> {
    run(scenario).unwrap().batches[2..4].to_vec()
}

/// The share of a batch's work that was done before its seal. Two fifths could be.
fn early_share(batch: &BatchRecord) -> f64 {
    batch.stats.proving.work_before_seal / batch.stats.proving.work
}

/// The tiny batches make the largest one crowded, so that it keeps no core from early work.
#[test]
fn early_work_waits_for_a_batch_that_fills_the_fleet_and_is_still_done_by_its_own_seal() {
    for batch in batches(&scenario(4, true)) {
        assert!(batch.beside.open < batch.beside.own / 20, "{:?}", batch.beside);
        assert!(early_share(&batch) > 0.35, "{}", early_share(&batch));
    }
}

/// Each batch fills for 12 s, but its queue's cadence says that it will be sealed 5 s after it has opened.
#[test]
fn early_work_does_not_wait_if_it_would_then_be_late() {
    let mut scenario = scenario(4, true);
    scenario.queues[0].settings.cadence_s = Some(5);
    for batch in batches(&scenario) {
        assert!(batch.beside.open > batch.beside.own / 20, "{:?}", batch.beside);
    }
}

#[test]
fn slices_begin_at_their_homes_and_so_nearly_all_have_their_copies() {
    let mut scenario = scenario(1, false);
    (scenario.machines.spread, scenario.machines.noisy_share) = (0.0, 0.0);
    for batch in batches(&scenario) {
        let msms: u32 = batch.msms.iter().sum();
        assert!(batch.cold_msms < msms / 12, "{} of {msms}", batch.cold_msms);
    }
}
