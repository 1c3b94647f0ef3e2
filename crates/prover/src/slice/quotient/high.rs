//! The fifth powers, which alone reach `H_3` and `H_4`, and depend on no challenge.

use std::sync::Arc;

use tutti_kernels::{Column, Scalar};

use super::cosets::{Extension, quotient_weights, shift};
use super::weighted;
use crate::slice::Slice;
use crate::slice::stage::{Meter, NTT_COST, PASS_COST};

pub(super) struct High<F: Scalar> {
    /// `H_3` and `H_4`.
    pub pieces: Arc<[Column<F>; 2]>,
    /// Until the lower pieces' stage takes them.
    pub leftovers: Option<Leftovers<F>>,
}

/// Values on cosets 1 to 3 that the lower pieces need too.
pub(super) struct Leftovers<F: Scalar> {
    /// `Qa5·A^5 + Qb5·B^5`.
    pub fifths: Vec<Column<F>>,
    /// A and B, if there is memory for them. They save eight NTTs.
    pub wires: [Vec<Column<F>>; 2],
}

pub(super) async fn high<F: Scalar>(slice: Arc<Slice<F>>, meter: Meter) -> High<F> {
    let mut leftovers = on_five_cosets(&slice, &meter).await;
    let mut residues = Vec::new();
    for coset in (1..=5).rev() {
        residues.insert(0, slice.domain.interpolate_coset(&leftovers.fifths[coset - 1], shift(coset)));
        leftovers.fifths.truncate(3.max(coset - 1));
        meter.spent(NTT_COST).await;
    }
    let weights = quotient_weights::<F, 6>(slice.shape.rows());
    let pieces = {
        let rows = slice.formula();
        let residues: Vec<_> = residues.iter().map(|residue| rows.column(residue)).collect();
        rows.collect([3, 4].map(|k| weighted(&residues, &weights[k][1..])))
    };
    drop(residues);
    let pieces = pieces.map(|coefficients| slice.domain.evaluate(&coefficients));
    meter.spent(PASS_COST + 2.0 * NTT_COST).await;

    // The residue on the domain is in values already.
    let with_domain = {
        let rows = slice.formula();
        let ([a, b, _], [.., qa5, qb5, _]) = (slice.wires(&rows), slice.tables().selectors(&rows));
        let on_domain = qa5 * a.pow5() + qb5 * b.pow5();
        rows.collect([3, 4].map(|k| rows.column(&pieces[k - 3]) + on_domain * weights[k][0]))
    };
    drop(pieces);
    meter.spent(PASS_COST).await;
    High { pieces: Arc::new(with_domain), leftovers: Some(leftovers) }
}

async fn on_five_cosets<F: Scalar>(slice: &Slice<F>, meter: &Meter) -> Leftovers<F> {
    let [mut a, mut b] = [0, 1].map(|column| Extension::wire(slice, column, Vec::new()));
    let [mut qa5, mut qb5] = [4, 5].map(|selector| Extension::selector(slice, selector));
    // Unless `Qm` is cached, the memory for A and B goes to extending it.
    let keeps_wires = !slice.room.is_short() && slice.prepared.cache().is_some_and(|c| c.selectors[3].len() == 3);
    let mut leftovers = Leftovers { fifths: Vec::new(), wires: Default::default() };
    for coset in (1..=5).rev() {
        let wires = [a.on(coset, meter).await, b.on(coset, meter).await];
        let selectors = [qa5.on(coset, meter).await, qb5.on(coset, meter).await];
        leftovers.fifths.insert(0, {
            let rows = slice.formula();
            let [a, b, qa5, qb5] =
                [&wires[0], &wires[1], &selectors[0], &selectors[1]].map(|values| rows.column(values));
            (qa5 * a.pow5() + qb5 * b.pow5()).collect()
        });
        drop(selectors);
        for (kept, wire) in leftovers.wires.iter_mut().zip(wires).filter(|_| keeps_wires && coset <= 3) {
            kept.insert(0, wire.into_owned());
        }
        meter.spent(PASS_COST).await;
    }
    leftovers
}
