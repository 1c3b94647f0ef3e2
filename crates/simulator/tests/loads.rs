//! What the busiest machine sends for the real batch. The machines differ in speed, so it serves far more than its share.

use rayon::prelude::*;
use tutti_simulator::loads::Load;
use tutti_simulator::studies::quantile;

/// For each of 32 batches, whole or streamed, the most bytes that a worker sent.
fn bytes_max(load: Load, has_faults: bool) -> Vec<f64> {
    let cases = Vec::from_iter((0..4).flat_map(|seed| [(seed, false), (seed, true)]));
    let measure = |(seed, is_streamed)| load.measure(seed, is_streamed, has_faults).unwrap();
    cases.into_par_iter().flat_map(measure).map(|batch| batch.bytes_max as f64).collect()
}

#[test]
fn one_of_64_machines_sends_at_most_64_kib_under_faults() {
    let bytes = quantile(bytes_max(Load::Of64, true), 1.0);
    assert!(bytes <= 64.0 * 1024.0, "{bytes}");
}

/// Now and then a machine is twice as fast as the mean for a whole batch, and sends a little more.
#[test]
fn one_of_128_machines_sends_at_most_32_kib_in_nine_calm_batches_of_ten() {
    let bytes = quantile(bytes_max(Load::Of128, false), 0.9);
    assert!(bytes <= 32.0 * 1024.0, "{bytes}");
}
