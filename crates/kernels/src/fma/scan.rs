//! Batch inversion and recurrences, with a chain of products in each lane.

use super::field::REDUCED;
use super::scalars::{Scalar, Scalars, spread_all, with_scratch};
use super::vector::{Vector, in_lanes};
use crate::interface::{Recurrence, SEGMENT_ROWS};
use crate::portable;

/// Inverts all values but zeros, with one inversion.
pub(super) fn invert<V: Vector, F: Scalar>(values: &mut [F]) {
    let (values, rest) = values.split_at_mut(values.len() - values.len() % V::LANES);
    portable::scan::invert(rest);
    let zeros = Vec::from_iter((0..values.len()).filter(|&row| values[row].is_zero()));
    zeros.iter().for_each(|&row| values[row] = F::ONE);
    with_scratch::<V, _>(values.len() / V::LANES, |products| {
        // A product divides by R on the way in, and the inverse of that cancels it on the way out. So any form will do.
        in_lanes!(V, {
            let mut totals = [F::ONE; 8];
            let mut product = Scalars::<V, F>::load_halved(&totals, 1).keep(REDUCED);
            for (cells, before) in values.chunks_exact(V::LANES).zip(products.iter_mut()) {
                *before = product;
                product =
                    (Scalars::<V, F>::recall(before, REDUCED) * Scalars::load(cells, 1).carry()).reduce().keep(REDUCED);
            }
            Scalars::<V, F>::recall(&product, REDUCED).store(&mut totals, 1);
            portable::scan::invert(&mut totals);
            let mut inverse = Scalars::<V, F>::load(&totals, 1).reduce().keep(REDUCED);
            for (cells, before) in values.chunks_exact_mut(V::LANES).zip(products.iter()).rev() {
                let shared = Scalars::<V, F>::recall(&inverse, REDUCED).share();
                inverse = shared.times(Scalars::load(cells, 1).carry()).reduce().keep(REDUCED);
                shared.times(Scalars::recall(before, REDUCED)).store(cells, 1);
            }
        });
    });
    zeros.iter().for_each(|&row| values[row] = F::ZERO);
}

/// Takes a carry through each segment, one to a lane. With `write`, each value is replaced by the carry that reached it.
pub(super) fn sweep<V: Vector, F: Scalar>(recurrence: Recurrence<F>, values: &mut [F], carries: &mut [F], write: bool) {
    for (values, carries) in values.chunks_mut(V::LANES * SEGMENT_ROWS).zip(carries.chunks_mut(V::LANES)) {
        match recurrence {
            _ if values.len() < V::LANES * SEGMENT_ROWS => portable::scan::sweep(recurrence, values, carries, write),
            Recurrence::Product => sweep_product::<V, F>(values, carries, write),
            Recurrence::Horner(point) => sweep_horner::<V, F>(values, carries, write, point),
        }
    }
}

fn sweep_product<V: Vector, F: Scalar>(values: &mut [F], carries: &mut [F], write: bool) {
    in_lanes!(V, {
        let mut kept = Scalars::<V, F>::load(carries, 1).reduce().keep(REDUCED);
        for row in 0..SEGMENT_ROWS {
            let carry = Scalars::<V, F>::recall(&kept, REDUCED);
            kept = (carry * Scalars::load_halved(&values[row..], SEGMENT_ROWS)).reduce().keep(REDUCED);
            if write {
                carry.store(&mut values[row..], SEGMENT_ROWS);
            }
        }
        Scalars::<V, F>::recall(&kept, REDUCED).store(carries, 1);
    });
}

fn sweep_horner<V: Vector, F: Scalar>(values: &mut [F], carries: &mut [F], write: bool, point: F) {
    let point = &spread_all::<V, F>(&[point])[0];
    in_lanes!(V, {
        let mut kept = Scalars::<V, F>::load(carries, 1).reduce().keep(REDUCED);
        for row in (0..SEGMENT_ROWS).rev() {
            let carry = Scalars::<V, F>::recall(&kept, REDUCED);
            kept = (carry.times(point) + Scalars::load(&values[row..], SEGMENT_ROWS)).reduce().keep(REDUCED);
            if write {
                carry.store(&mut values[row..], SEGMENT_ROWS);
            }
        }
        Scalars::<V, F>::recall(&kept, REDUCED).store(carries, 1);
    });
}
