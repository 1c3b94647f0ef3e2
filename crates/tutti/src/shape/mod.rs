//! How large a circuit's slices should be on a given fleet. journal/shape.md has the reasons.
//!
//! Smaller slices balance better, but a worker sends a fixed number of bytes for each. So [`pick`] takes the shortest
//! wait among the sizes that keep the busiest machine within [`Forecast::bytes_max`]. That bounds a machine's share of
//! the slices, whatever the circuit's size: a larger circuit gets larger slices, and not more of them.

mod cut;
mod fleet;
mod forecast;
mod gas;
mod speed;

use std::ops::RangeInclusive;

pub use cut::{Cut, Size};
pub use fleet::Fleet;
pub use forecast::Forecast;
use forecast::MACHINE_BYTES_AIM;
pub use gas::Gas;
pub use speed::{SAMPLE_ROWS_LOG2, Speed};

/// In slices smaller than these, the messages and the MSMs' buckets cost more than the rows.
pub const ROWS_LOG2: RangeInclusive<u32> = 10..=26;
/// A shape that sends more than [`MACHINE_BYTES_AIM`] must be this many times as fast as any that does not.
const GAIN_FOR_MORE_BYTES: f64 = 1.04;

/// The best of these cuts of one circuit, for this fleet. It is the same on whatever machine it is worked out.
///
/// If memory allows no slices that keep to the byte budget, these are the largest that it does allow.
pub fn pick(cuts: &[Cut], fleet: Fleet) -> Option<Cut> {
    let badness = |cut: &Cut| {
        let forecast = Forecast::new(*cut, fleet, Speed::reference(cut.curve));
        let mib_missing = forecast.memory_mib_for_two().saturating_sub(fleet.memory_mib);
        let bytes_over = forecast.bytes().saturating_sub(forecast.bytes_max());
        let handicap = if forecast.bytes() > MACHINE_BYTES_AIM { GAIN_FOR_MORE_BYTES } else { 1.0 };
        (mib_missing, bytes_over, forecast.wait().mul_f64(handicap))
    };
    cuts.iter().copied().filter(|cut| ROWS_LOG2.contains(&cut.shape.rows_log2)).min_by_key(badness)
}

/// Whether each worker of this fleet can hold another's slice beside one of its own.
#[cfg(feature = "circom")]
pub fn fits_in_memory(cut: Cut, fleet: Fleet) -> bool {
    Forecast::new(cut, fleet, Speed::reference(cut.curve)).memory_mib_for_two() <= fleet.memory_mib
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CurveName::{self, Bls12_381, Bn254};
    use crate::builtin::payments_cuts;

    fn payments(capacity: u32, curve: CurveName) -> Vec<Cut> {
        let params = tutti_payments::Params::new(0, 1 << 20, Some(capacity));
        match curve {
            Bn254 => payments_cuts::<ark_bn254::Fr>(curve, params, None),
            Bls12_381 => payments_cuts::<ark_bls12_381::Fr>(curve, params, None),
        }
    }

    fn rows(rows: u64) -> Vec<Cut> {
        Size::rows(rows).cuts(Bn254)
    }

    fn small_machines(workers: u32) -> Fleet {
        Fleet::of_machines(workers, 1, 3200)
    }

    fn forecast(cuts: &[Cut], fleet: Fleet) -> Forecast {
        let cut = pick(cuts, fleet).unwrap();
        Forecast::new(cut, fleet, Speed::reference(cut.curve))
    }

    #[test]
    fn each_job_gets_its_shape() {
        let [real, stronger] = [Bn254, Bls12_381].map(|curve| payments(40_000, curve));
        let cases = [
            ("the real batch", &real, small_machines(512), (17, 4545)),
            ("the stronger curve", &stronger, small_machines(512), (17, 4545)),
            ("an eighth of both", &payments(5_000, Bn254), small_machines(64), (17, 630)),
            ("half of the machines", &real, small_machines(256), (18, 2193)),
            ("a quarter of them", &real, small_machines(128), (19, 1096)),
            ("as few on the stronger curve", &stronger, small_machines(128), (19, 1085)),
            ("an eighth of them may send twice the bytes", &real, small_machines(64), (19, 1096)),
            ("bytes count by the machine", &real, Fleet::of_machines(64, 8, 26_000), (19, 1096)),
            ("each thread gets a slice", &rows(1 << 22), Fleet::of_machines(1, 8, 26_000), (19, 8)),
            ("a slice holds a whole payment", &payments(4, Bn254), small_machines(16), (15, 4)),
            ("every row in use", &rows(1 << 30), small_machines(512), (18, 4096)),
            ("a tiny circuit", &rows(100), small_machines(4), (10, 1)),
            ("the coordinator's work counts", &rows(1 << 23), small_machines(1000), (13, 1024)),
            ("memory before bytes", &real, small_machines(4), (22, 139)),
        ];
        let mut wrong = Vec::new();
        for (case, cuts, fleet, expected) in cases {
            let shape = forecast(cuts, fleet).cut.shape;
            if (shape.rows_log2, shape.active) != expected {
                wrong.push((case, shape));
            }
        }
        assert_eq!(wrong, []);
    }

    #[test]
    fn a_larger_circuit_gets_larger_slices_and_not_more_of_them() {
        for workers in [1, 2, 3, 4, 16, 64, 127, 128, 512] {
            for rows_log2 in 14..=40 {
                let machines = Fleet::of_machines(workers, 1, 1 << 20);
                let forecast = forecast(&rows((1 << rows_log2).min(u64::from(workers) << 29)), machines);
                let kib_max = if workers < 128 { 64 } else { 32 };
                assert!(forecast.bytes() <= kib_max << 10, "2^{rows_log2} rows on {workers}");
                assert!(forecast.cut.shape.active <= 46 * workers, "2^{rows_log2} rows on {workers}");
            }
        }
    }

    #[test]
    fn every_fleet_that_can_hold_the_real_batch_keeps_to_the_byte_budget_and_could_double() {
        for curve in [Bn254, Bls12_381] {
            let cuts = payments(40_000, curve);
            for workers in (64..=2048).step_by(8) {
                let forecast = forecast(&cuts, small_machines(workers));
                assert!(forecast.cut.shape.active >= 2 * workers, "{workers} on {curve}");
                assert_eq!(forecast.warnings(), [""; 0], "{workers} on {curve}");
            }
        }
    }

    #[test]
    fn the_keys_for_512_machines_serve_from_an_eighth_to_twice_as_many() {
        for curve in [Bn254, Bls12_381] {
            let served = forecast(&payments(40_000, curve), small_machines(512)).workers_served();
            assert!(served.contains(&64) && served.contains(&1024), "{served:?} on {curve}");
        }
    }

    #[test]
    fn blobs_leave_the_real_batch_its_shape_and_its_wait() {
        let params = tutti_payments::Params { blobs: true, ..tutti_payments::Params::new(0, 1 << 20, Some(40_000)) };
        let cuts = [payments(40_000, Bls12_381), payments_cuts::<ark_bls12_381::Fr>(Bls12_381, params, None)];
        for workers in [64, 128, 512] {
            let [without, with] = cuts.each_ref().map(|cuts| forecast(cuts, small_machines(workers)));
            assert_eq!(with.cut.shape.rows_log2, without.cut.shape.rows_log2, "on {workers}");
            assert_eq!(with.cut.shape.slices as usize * with.cut.shape.rows(), 1 << 30, "on {workers}");
            assert!(with.wait() <= without.wait().mul_f64(1.05), "on {workers}");
            assert_eq!(with.warnings(), [""; 0], "on {workers}");
        }
    }

    #[test]
    fn less_memory_is_never_faster() {
        let cut = pick(&payments(40_000, Bn254), small_machines(64)).unwrap();
        let wait = |mib| Forecast::new(cut, Fleet::of_machines(64, 1, mib), Speed::reference(Bn254)).wait();
        let waits = Vec::from_iter((500..12_000).step_by(100).map(wait));
        assert!(waits.is_sorted_by(|less, more| less >= more) && waits[0] > waits[waits.len() - 1]);
    }

    #[test]
    fn too_small_a_fleet_is_told_so() {
        let cuts = payments(40_000, Bn254);
        assert_eq!(forecast(&cuts, small_machines(32)).warnings().len(), 1);
        assert_eq!(forecast(&cuts, small_machines(4)).warnings().len(), 2);
    }
}
