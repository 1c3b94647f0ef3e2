//! How large a circuit's slices should be on a given fleet. journal/shape.md has the reasons.
//!
//! Smaller slices balance better, but a worker sends a fixed number of bytes for each. So [`pick`] takes the shortest
//! wait among the sizes that keep the busiest machine within [`MACHINE_BYTES_MAX`]. That bounds a machine's share of
//! the slices, whatever the circuit's size: a larger circuit gets larger slices, and not more of them.

mod fleet;
mod forecast;

use std::ops::RangeInclusive;

pub use fleet::Fleet;
pub use forecast::{Forecast, MACHINE_BYTES_MAX, Speed, worker_mib};
use tutti_circuit::{Footprint, Shape};

use crate::CurveName;

/// In slices smaller than these, the messages and the MSMs' buckets cost more than the rows.
const ROWS_LOG2: RangeInclusive<u32> = 10..=26;

/// A circuit, as far as the choice of its shape goes.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// How many items it is made of, each of which must lie within one slice: payments, say, or single rows.
    pub items: u64,
    /// The rows of one item.
    pub item_rows: u64,
    /// Whether each slice has gates of its own, which take memory.
    pub own_templates: bool,
}

/// The best `rows_log2` for this circuit on this fleet. It is the same on whatever machine it is worked out.
///
/// If memory allows no slices that keep to the byte budget, these are the largest that it does allow.
pub fn pick(size: Size, curve: CurveName, fleet: Fleet) -> u32 {
    let badness = |shape: &Shape| {
        let footprint = Footprint { own_templates: size.own_templates, ..Footprint::typical(shape) };
        let forecast = Forecast::new(curve, *shape, footprint, fleet, Speed::reference(curve));
        let mib_missing = forecast.memory_mib_for_two().saturating_sub(fleet.memory_mib);
        let bytes_over = forecast.bytes().saturating_sub(MACHINE_BYTES_MAX);
        (mib_missing, bytes_over, forecast.wait())
    };
    let best = ROWS_LOG2.filter_map(|rows_log2| size.shape(rows_log2)).min_by_key(badness);
    best.map_or(*ROWS_LOG2.end(), |shape| shape.rows_log2)
}

impl Size {
    /// A circuit that can be cut between any two rows, into slices that are all alike.
    pub fn rows(rows: u64) -> Size {
        Size { items: rows, item_rows: 1, own_templates: false }
    }

    /// The circuit in slices of `2^rows_log2` rows, if an item fits in one and they are not too many.
    pub fn shape(&self, rows_log2: u32) -> Option<Shape> {
        let items_each = 1u64.checked_shl(rows_log2)?.checked_div(self.item_rows).filter(|&items| items > 0)?;
        let active = u32::try_from(self.items.div_ceil(items_each).max(1)).ok()?;
        Shape { rows_log2, slices: active.checked_next_power_of_two()?, active, public_inputs: 0 }.checked().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CurveName::{Bls12_381, Bn254};

    fn payments(items: u64) -> Size {
        Size { items, item_rows: 22_993, own_templates: false }
    }

    fn small_machines(workers: u32) -> Fleet {
        Fleet::of_machines(workers, 1, 3200)
    }

    fn forecast(size: Size, curve: CurveName, fleet: Fleet) -> (Shape, Forecast) {
        let shape = size.shape(pick(size, curve, fleet)).unwrap();
        (shape, Forecast::new(curve, shape, Footprint::typical(&shape), fleet, Speed::reference(curve)))
    }

    #[test]
    fn each_job_gets_its_shape() {
        let cases = [
            ("the real batch", payments(40_000), Bn254, small_machines(512), (18, 3637)),
            ("the stronger curve", payments(40_000), Bls12_381, small_machines(512), (18, 3637)),
            ("an eighth of both", payments(5_000), Bn254, small_machines(64), (18, 455)),
            ("half of the machines", payments(40_000), Bn254, small_machines(256), (18, 3637)),
            ("a quarter of them", payments(40_000), Bn254, small_machines(128), (19, 1819)),
            ("with larger points 2^19 would send 34 KB", payments(40_000), Bls12_381, small_machines(128), (20, 889)),
            ("but not on a few more machines", payments(40_000), Bls12_381, small_machines(144), (19, 1819)),
            ("2^17 would waste an eighth", payments(40_000), Bn254, small_machines(640), (18, 3637)),
            ("bytes count by the machine", payments(40_000), Bn254, Fleet::of_machines(64, 8, 26_000), (20, 889)),
            ("a slice holds a whole payment", payments(4), Bn254, small_machines(16), (15, 4)),
            ("every row in use", Size::rows(1 << 30), Bn254, small_machines(512), (18, 4096)),
            ("a tiny circuit", Size::rows(100), Bn254, small_machines(4), (10, 1)),
            ("the coordinator's work counts", Size::rows(1 << 23), Bn254, small_machines(1000), (13, 1024)),
            ("memory before bytes", payments(40_000), Bn254, small_machines(8), (21, 440)),
        ];
        for (case, size, curve, fleet, expected) in cases {
            let (shape, _) = forecast(size, curve, fleet);
            assert_eq!((shape.rows_log2, shape.active), expected, "{case}");
        }
    }

    #[test]
    fn a_larger_circuit_gets_larger_slices_and_not_more_of_them() {
        for rows_log2 in 14..=24 {
            let (shape, _) = forecast(Size::rows(1 << rows_log2), Bn254, small_machines(2));
            assert_eq!(shape.active, 16, "2^{rows_log2} rows");
        }
    }

    #[test]
    fn every_fleet_that_can_hold_the_real_batch_keeps_to_the_byte_budget_and_could_double() {
        // On BLS12-381, each of 128 workers would need 3,295 MiB.
        for (curve, fewest) in [(Bn254, 128), (Bls12_381, 136)] {
            for workers in (fewest..=2048).step_by(8) {
                let (shape, forecast) = forecast(payments(40_000), curve, small_machines(workers));
                assert!(forecast.bytes() <= MACHINE_BYTES_MAX, "{workers} on {curve}");
                assert!(shape.active >= 2 * workers, "{workers} on {curve}");
                assert!(forecast.warnings().is_empty(), "{workers} on {curve}");
            }
        }
    }

    #[test]
    fn the_keys_for_512_machines_serve_from_a_quarter_to_twice_as_many() {
        for curve in [Bn254, Bls12_381] {
            let served = forecast(payments(40_000), curve, small_machines(512)).1.workers_served();
            assert!(served.contains(&128) && served.contains(&1024), "{served:?} on {curve}");
        }
    }

    #[test]
    fn too_small_a_fleet_is_told_so() {
        assert_eq!(forecast(payments(40_000), Bn254, small_machines(64)).1.warnings().len(), 1);
        assert_eq!(forecast(payments(40_000), Bn254, small_machines(8)).1.warnings().len(), 2);
    }
}
