//! What sending a batch while it fills gains, and what a fault before the seal may cost.
//!
//! `cargo test --release -p tutti-simulator --test streaming -- --nocapture` prints the figures of journal/streaming.md.

#[expect(dead_code, reason = "no worker hangs or crawls here")]
mod common;

use common::{kill, seconds, wait, with};
use rayon::prelude::*;
use tutti_records::QueueSettings;
use tutti_simulator::studies::quantile;
use tutti_simulator::{
    Batch, BatchRecord, Fault, Filling, Flaw, Interruption, Keys, Machines, Queue, Scenario, Target, run,
};

/// The seconds that a batch takes to fill.
const FILL: f64 = 90.0;
/// Of each slice's MSMs, this many need no challenge.
const EARLY_MSMS: u32 = 5;

fn filling() -> Filling {
    Filling { time: seconds(FILL), swing: 0.8, ..Filling::default() }
}

/// Three coordinators, a whole upload to warm up with, and then the batch to look at. Two fifths of its work is early.
fn cluster(seed: u64, slices: u32, workers: u32, filling: Option<Filling>) -> Scenario {
    let mut scenario = Scenario { coordinators: 3, ..Scenario::calm(seed, slices, workers, Machines::FINE, 2) };
    scenario.keys[0] = Keys::payments(slices);
    scenario.batches[1].filling = filling;
    scenario
}

fn second_batch(scenario: &Scenario) -> BatchRecord {
    run(scenario).unwrap_or_else(|violation| panic!("seed {}: {violation}", scenario.seed)).batches.remove(1)
}

/// The median and the worst of the waits from the seal, and the median CPU time, of batches that come one after another.
/// A worker dies during each, before its seal or after it.
fn waits_and_cpu(slices: u32, workers: u32, filling: Option<Filling>) -> [f64; 3] {
    const BATCHES: usize = 4;
    let fill = filling.map_or(0.0, |filling| filling.time.as_secs_f64());
    let proof = f64::from(slices / workers) * 1.2;
    let measure = |seed| {
        let mut scenario = cluster(seed, slices, workers, filling);
        scenario.batches.extend([Batch { filling, delay: seconds(FILL), ..Batch::default() }; BATCHES - 1]);
        for (batch, after) in (1..).zip([fill + proof * 0.2, fill * 0.5, fill + proof * 0.4, fill * 0.95]) {
            scenario = with(scenario, batch, after, [kill(batch as u32, 20.0)]);
        }
        run(&scenario).unwrap().batches.split_off(1)
    };
    let batches: Vec<_> = (0..8).into_par_iter().flat_map(measure).collect();
    let waits = || batches.iter().map(|batch| batch.wait.as_secs_f64() - fill);
    [quantile(waits(), 0.5), quantile(waits(), 1.0), quantile(batches.iter().map(|it| it.busy.as_secs_f64()), 0.5)]
}

/// Compares with whole uploads. Returns the ratios of the median waits from the seal, and of the CPU times.
fn against_whole(slices: u32, workers: u32, filling: Filling) -> (f64, f64) {
    let [whole, open] = [None, Some(filling)].map(|filling| waits_and_cpu(slices, workers, filling));
    let (wait, cpu) = (open[0] / whole[0], open[2] / whole[2]);
    println!(
        "{slices} on {workers}, {} late: {whole:.1?} whole, {open:.1?} open, {wait:.2}, {cpu:.3}",
        filling.late_share
    );
    (wait, cpu)
}

#[test]
fn with_seven_slices_a_worker_the_wait_from_the_seal_is_under_three_quarters() {
    let (wait, cpu) = against_whole(448, 64, filling());
    assert!(wait <= 0.75 && cpu <= 1.05, "{wait}, {cpu}");
}

#[test]
fn with_a_workers_memory_nearly_full_the_wait_from_the_seal_is_under_three_quarters() {
    let (wait, cpu) = against_whole(448, 16, filling());
    assert!(wait <= 0.75 && cpu <= 1.05, "{wait}, {cpu}");
}

#[test]
fn a_batch_that_comes_all_at_its_seal_waits_like_a_whole_upload() {
    let [whole, late] = [None, Some(Filling { late_share: 1.0, ..filling() })].map(|filling| {
        let fill = filling.map_or(0.0, |_| FILL);
        // The median of nine seeds varies by 4%, which would hide as large a loss, or show one that is not there.
        let wait = |seed| second_batch(&cluster(seed, 56, 8, filling)).wait.as_secs_f64() - fill;
        quantile((0..90).into_par_iter().map(wait).collect::<Vec<_>>(), 0.5)
    });
    println!("all at the seal: {late:.2} s against {whole:.2} s");
    assert!(late <= 1.03 * whole);
}

#[test]
fn a_failover_before_the_seal_repeats_no_early_task() {
    let faults = [Fault::KillLeader { down: seconds(30.0) }, Fault::PauseLeader { length: seconds(30.0) }];
    (0..24).into_par_iter().for_each(|seed| {
        let (after, fault) = (FILL * (seed as f64 + 0.9) / 24.0, faults[seed as usize % 2]);
        let batch = second_batch(&with(cluster(seed, 56, 8, Some(filling())), 1, after, [fault]));
        assert!(batch.early_msms >= 50 * EARLY_MSMS && batch.early_msms_repeated == 0, "seed {seed}: {batch:?}");
    });
}

#[test]
fn workers_that_pause_for_a_moment_before_the_seal_are_not_given_up() {
    (0..24).into_par_iter().for_each(|seed| {
        let pause = |worker| Fault::Pause { target: Target::Worker(worker), length: seconds(1.0) };
        let record =
            run(&with(cluster(seed, 56, 8, Some(filling())), 1, 1.0 + seed as f64, (0..4).map(pause))).unwrap();
        let batch = &record.batches[1];
        assert_eq!(batch.early_msms_repeated, 0, "seed {seed}: {batch:?}");
    });
}

#[test]
fn a_body_that_comes_again_repeats_only_the_slices_that_changed() {
    let early_msms = |changed_from| {
        let interruption = Interruption { after: seconds(80.0), changed_from, ..Interruption::default() };
        let filling = Filling { swing: 0.0, interruption: Some(interruption), ..filling() };
        let batch = second_batch(&cluster(0, 10, 5, Some(filling)));
        assert_eq!((batch.reason, batch.early_msms_repeated), (None, 0));
        batch.early_msms
    };
    // Slices 1 to 8 come before the break, and slice 9 after it.
    assert_eq!(early_msms(None), 9 * EARLY_MSMS);
    assert_eq!(early_msms(Some(6)), (9 + 3) * EARLY_MSMS);
}

#[test]
fn a_batch_that_is_open_for_an_hour_keeps_to_the_byte_budget() {
    let hour = Filling { time: seconds(3600.0), ..filling() };
    let batch = second_batch(&cluster(0, 8, 8, Some(hour)));
    println!("open for an hour: {} bytes for a slice", batch.bytes_per_slice_max);
    assert!(batch.bytes_per_slice_max <= 4096);
}

#[test]
fn a_bad_input_stops_the_early_work_and_the_batch_fails_after_its_seal() {
    for flaw in [Flaw::Payment(8), Flaw::PaymentsFrom(8), Flaw::Poison(8), Flaw::HangsFrom(8)] {
        let mut scenario = cluster(0, 56, 8, Some(Filling { time: seconds(900.0), ..filling() }));
        scenario.batches[1].flaw = Some(flaw);
        let batch = second_batch(&scenario);
        assert!(batch.reason.is_some() && batch.wait > seconds(900.0), "{flaw:?}: {batch:?}");
        assert!(batch.early_msms <= 8 * EARLY_MSMS && batch.crashes <= 8, "{flaw:?}: {batch:?}");
    }
}

/// One queue's batch opens after a second. Another queue, with these settings, sends a whole batch after `delay`.
fn beside_an_open_batch(settings: QueueSettings, delay: f64) -> Scenario {
    let machines = Machines { spread: 0.0, noisy_share: 0.0, cost_error: 1.0, ..Machines::FINE };
    let mut scenario = Scenario::calm(0, 84, 12, machines, 0);
    scenario.keys = vec![Keys::even(84); 2];
    scenario.queues.push(Queue { keys: 1, settings, added_after: None });
    // Its inputs come as fast as the workers can do their early tasks.
    let filling = Filling { time: seconds(6.0), ..Filling::default() };
    scenario.batches.push(Batch { filling: Some(filling), delay: seconds(1.0), ..Batch::default() });
    scenario.batches.push(Batch { queue: 1, delay: seconds(delay), ..Batch::default() });
    scenario
}

#[test]
fn open_work_yields_to_a_sealed_batch_with_a_deadline() {
    let scenario = beside_an_open_batch(QueueSettings::default(), 1.5);
    let mut alone = scenario.clone();
    alone.batches.remove(0);
    let (beside, alone) = (wait(&run(&scenario).unwrap(), 1), wait(&run(&alone).unwrap(), 0));
    assert!(beside < 1.05 * alone, "{beside} s against {alone} s");
}

#[test]
fn open_work_goes_before_background_work() {
    let scenario = beside_an_open_batch(QueueSettings { is_background: true, ..QueueSettings::default() }, 0.0);
    let mut alone = scenario.clone();
    alone.batches.remove(1);
    let (beside, alone) = (wait(&run(&scenario).unwrap(), 0), wait(&run(&alone).unwrap(), 0));
    assert!(beside < 1.05 * alone, "{beside} s against {alone} s");
}

#[test]
fn only_the_work_after_the_seal_counts_against_a_deadline() {
    let fits = |filling: Option<Filling>, deadline_s| {
        let settings = QueueSettings { deadline_s: Some(deadline_s), ..QueueSettings::default() };
        let mut scenario = cluster(0, 28, 4, filling);
        scenario.batches[1].delay = seconds(if filling.is_some() { 0.0 } else { FILL });
        scenario.queues[0].settings = settings;
        scenario.queues.push(Queue { keys: 0, settings, added_after: Some(seconds(130.0)) });
        scenario.batches.push(Batch { queue: 1, ..Batch::default() });
        run(&scenario).unwrap().queues[1].was_said_to_fit == Some(true)
    };
    let [whole, open] = [None, Some(filling())].map(|filling| (15..40).find(|&deadline| fits(filling, deadline)));
    println!("the shortest deadline that two queues fit: {whole:?} s whole, {open:?} s with one of them open");
    assert!(open.unwrap() + 3 <= whole.unwrap());
}

#[test]
fn an_upload_that_is_abandoned_unnoticed_holds_up_no_other() {
    let (after, unnoticed_for) = (seconds(88.0), seconds(300.0));
    let interruption = Interruption { after, unnoticed_for, changed_from: Some(0), ..Interruption::default() };
    // Its runs fill nearly all of each worker's memory.
    let [whole, again] = [None, Some(Filling { interruption: Some(interruption), ..filling() })].map(|filling| {
        let mut scenario = cluster(0, 112, 4, filling);
        // Among four machines, one noisy neighbour would change either wait by a tenth.
        scenario.machines.noisy_share = 0.0;
        second_batch(&scenario).wait.as_secs_f64()
    });
    assert!(again - FILL <= 1.05 * whole, "{again} s against {whole} s");
}

#[test]
fn a_body_that_comes_again_before_its_break_is_noticed_repeats_nothing() {
    let interruption = Interruption { after: seconds(80.0), unnoticed_for: seconds(60.0), ..Interruption::default() };
    let batch = second_batch(&cluster(0, 10, 5, Some(Filling { interruption: Some(interruption), ..filling() })));
    assert_eq!((batch.early_msms, batch.early_msms_repeated), (9 * EARLY_MSMS, 0));
}

/// A batch whose upload breaks off every `gap` seconds, until it is nearly full. It starts again after `pause` seconds.
fn restless(gap: f64, pause: f64) -> Option<Filling> {
    let (after, pause, repeats) = (seconds(gap), seconds(pause), (0.9 * FILL / gap) as u32);
    let interruption = Interruption { after, pause, repeats, changed_from: Some(0), ..Interruption::default() };
    Some(Filling { interruption: Some(interruption), ..filling() })
}

/// Each pause is so long that workers have dropped what they kept, and must do it all again.
#[test]
fn uploads_that_are_abandoned_again_and_again_go_behind_background_work() {
    let mut scenario = beside_an_open_batch(QueueSettings { is_background: true, ..QueueSettings::default() }, 73.0);
    scenario.batches[0].filling = restless(19.0, 16.0);
    let mut alone = scenario.clone();
    alone.batches.remove(0);
    let (beside, alone) = (wait(&run(&scenario).unwrap(), 1), wait(&run(&alone).unwrap(), 0));
    assert!(beside < 1.1 * alone, "{beside} s against {alone} s");
}

#[test]
fn one_queues_broken_uploads_push_out_no_other_queues_kept_work() {
    let mut scenario = beside_an_open_batch(QueueSettings::default(), 0.0);
    let interruption = Interruption { after: seconds(60.0), pause: seconds(10.0), ..Interruption::default() };
    scenario.batches[0].filling = Some(Filling { interruption: Some(interruption), ..filling() });
    scenario.batches[1].filling = restless(0.3, 0.1);
    assert_eq!(run(&scenario).unwrap().batches[0].early_msms_repeated, 0);
}

#[test]
fn workers_that_die_silently_are_missed_however_long_a_batch_has_been_open() {
    // The batch has one slice for every third worker, so no late task gives most of them away.
    let scenario = cluster(0, 8, 24, Some(Filling { time: seconds(900.0), ..filling() }));
    let down = seconds(700.0);
    let die = |worker| Fault::Kill { target: Target::Worker(worker), down, loses_disk: false, is_quiet: true };
    let mut scenario = with(scenario, 1, 400.0, (0..6).map(die));
    scenario.config.workers_min = 19;
    assert!(!second_batch(&scenario).hints.is_empty());
}

/// The first queue's uploads follow each other for five minutes. Each keeps the workers busy, and is cancelled at its seal.
#[test]
fn no_stream_of_uploads_holds_a_background_batch_for_much_more_than_its_cadence() {
    let background = QueueSettings { is_background: true, cadence_s: Some(20), ..QueueSettings::default() };
    let mut scenario = beside_an_open_batch(background, 2.0);
    let filling = Some(Filling { time: seconds(3.0), ..Filling::default() });
    scenario.batches.remove(0);
    for batch in 1..=100 {
        let delay = seconds(if batch == 1 { 1.0 } else { 3.1 });
        scenario.batches.push(Batch { filling, delay, ..Batch::default() });
        scenario = with(scenario, batch, 3.05, [Fault::Cancel { batch }]);
    }
    let wait = wait(&run(&scenario).unwrap(), 0);
    assert!(wait < 60.0, "{wait} s");
}

/// Each of the first queue's batches is cancelled before it ends, and the next is there by then.
#[test]
fn a_queue_whose_batches_are_all_cancelled_has_had_its_turn() {
    let background = QueueSettings { is_background: true, cadence_s: Some(20), ..QueueSettings::default() };
    let mut scenario = beside_an_open_batch(background, 2.0);
    scenario.batches.remove(0);
    for batch in 1..=100 {
        scenario.batches.push(Batch { delay: seconds(if batch == 1 { 1.0 } else { 3.0 }), ..Batch::default() });
        scenario = with(scenario, batch, 3.5, [Fault::Cancel { batch }]);
    }
    let wait = wait(&run(&scenario).unwrap(), 0);
    assert!(wait < 60.0, "{wait} s");
}

/// The workers die half a minute before the seal, when the gap between probes has grown to minutes.
#[test]
fn workers_that_die_silently_late_in_a_long_upload_are_missed_at_its_seal() {
    let scenario = cluster(0, 8, 24, Some(Filling { time: seconds(450.0), ..filling() }));
    let down = seconds(100.0);
    let die = |worker| Fault::Kill { target: Target::Worker(worker), down, loses_disk: false, is_quiet: true };
    let mut scenario = with(scenario, 1, 420.0, (0..6).map(die));
    scenario.config.workers_min = 19;
    assert!(!second_batch(&scenario).hints.is_empty());
}
