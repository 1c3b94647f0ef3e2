//! More batches come than the fleet can prove. Six workers have four slices each, and a batch alone takes about 6 s.

use tutti_records::QueueSettings;
use tutti_simulator::{Batch, BatchRecord, Keys, Machines, Queue, Record, Scenario, run};

use crate::common::{seconds, wait};

const CADENCE: u32 = 9;
const BATCHES: usize = 20;
const FLOODS: usize = 3;

/// Three queues reserve twice what the fleet can do. A background queue sends one batch, once they are behind.
fn twice_the_capacity(seed: u64) -> Scenario {
    let mut scenario = Scenario { queues: Vec::new(), ..Scenario::calm(seed, 24, 6, Machines::FINE, 0) };
    scenario.keys = vec![Keys::even(24)];
    let usual = QueueSettings { cadence_s: Some(CADENCE), backlog_max: Some(4), ..QueueSettings::default() };
    for queue in 0..FLOODS {
        scenario
            .queues
            .push(Queue { settings: QueueSettings { deadline_s: Some(CADENCE), ..usual }, ..Queue::default() });
        scenario.batches.extend([Batch { queue, delay: seconds(CADENCE.into()), ..Batch::default() }; BATCHES]);
    }
    scenario.queues.push(Queue { settings: QueueSettings { is_background: true, ..usual }, ..Queue::default() });
    scenario.batches.push(Batch { queue: FLOODS, delay: seconds(40.0), ..Batch::default() });
    scenario
}

fn ended_at(batch: &BatchRecord) -> f64 {
    (batch.submitted_at + batch.wait).as_secs_f64()
}

fn seconds_for_each(record: &Record) -> f64 {
    let began_at = record.batches[0].submitted_at.as_secs_f64();
    (record.batches.iter().map(ended_at).fold(0.0, f64::max) - began_at) / record.batches.len() as f64
}

#[test]
fn beyond_capacity_throughput_holds_and_a_background_batch_is_not_starved() {
    for seed in 0..4 {
        let scenario = twice_the_capacity(seed);
        let one_by_one = vec![Batch { waits_for_last: true, ..Batch::default() }; BATCHES];
        let calm = seconds_for_each(&run(&Scenario { batches: one_by_one, ..scenario.clone() }).unwrap());
        let record = run(&scenario).unwrap();
        let (overloaded, background) = (seconds_for_each(&record), wait(&record, FLOODS * BATCHES));
        println!(
            "seed {seed}: a batch every {overloaded:.1} s against {calm:.1} s; the background's took {background:.1} s"
        );
        assert!(record.refusals > 0 && overloaded < 1.05 * calm, "seed {seed}: {overloaded} s against {calm} s");
        // It waits a cadence for its due time, and then for one batch of each queue, and for its own.
        assert!(background < 2.0 * f64::from(CADENCE) + 4.0 * calm, "seed {seed}: {background} s");
    }
}

#[test]
fn a_place_in_a_full_backlog_has_nearly_always_come_free_by_the_time_of_the_hint() {
    let (mut refusals, mut too_short, mut hinted, mut needed) = (0, 0, 0.0, 0.0);
    for seed in 0..4 {
        let record = run(&twice_the_capacity(seed)).unwrap();
        for queue in record.batches.chunks_exact(BATCHES) {
            for (batch, hint) in queue.iter().filter_map(|batch| Some((batch, batch.hints.first()?.as_secs_f64()))) {
                let waits = queue.iter().map(|other| ended_at(other) - batch.submitted_at.as_secs_f64());
                let until_free = waits.filter(|&wait| wait > 0.0).fold(f64::MAX, f64::min);
                (refusals, too_short) = (refusals + 1, too_short + u32::from(hint < until_free));
                (hinted, needed) = (hinted + hint, needed + until_free);
            }
        }
    }
    println!("{too_short} of {refusals} hints were too short; {hinted:.0} s were hinted, and {needed:.0} s needed");
    assert!(refusals > 100 && 10 * too_short < refusals, "{too_short} of {refusals} hints were too short");
    assert!(hinted < 2.0 * needed, "{hinted} s were hinted, and {needed} s needed");
}
