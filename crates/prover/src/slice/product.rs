//! Round 2: the running product of SPEC.md (2).

use std::sync::Arc;

use tutti_kernels::{Column, Expr, Formula, Scalar, batch_invert, running_product};
use tutti_verifier::domain::column_shifts;

use super::Slice;
use super::stage::{Meter, PASS_COST};
use crate::told::Mixing;

/// The slice's running product, before any carry scales it.
pub(super) struct Product<F: Scalar> {
    /// `z_i` on the domain.
    pub z: Column<F>,
    /// `p_i`.
    pub total: F,
}

pub(super) async fn product<F: Scalar>(slice: Arc<Slice<F>>, mixing: Mixing<F>, meter: Meter) -> Arc<Product<F>> {
    let [f, mut g] = {
        let rows = slice.formula();
        let wires = slice.wires(&rows);
        let [fa, fb, fc] = slice.own_factors(&rows, wires, F::ONE, mixing);
        let [ga, gb, gc] = [0, 1, 2].map(|column| slice.successor_factor(&rows, wires[column], column, mixing));
        rows.collect([fa * fb * fc, ga * gb * gc])
    };
    meter.spent(2.0 * PASS_COST).await;

    batch_invert(&mut g);
    let mut z = {
        let rows = slice.formula();
        (rows.column(&f) * rows.column(&g)).collect()
    };
    drop((f, g));
    for (&(cell, _), ratio) in slice.relabelling.links.iter().zip(link_ratios(&slice, mixing)) {
        z[cell.row as usize] *= ratio;
    }
    let total = running_product(&mut z);
    meter.spent(PASS_COST).await;
    Arc::new(Product { z, total })
}

/// `p_i` without a pass over the rows. The template's own cycles cancel, since each holds one variable.
pub(super) fn audit<F: Scalar>(slice: &Slice<F>, mixing: Mixing<F>) -> F {
    link_ratios(slice, mixing).product()
}

/// For each link, its cell's factor of `g` in the template, over its true factor.
fn link_ratios<F: Scalar>(slice: &Slice<F>, Mixing { eta, gamma }: Mixing<F>) -> impl Iterator<Item = F> {
    let factors = slice.relabelling.links.iter().map(|&(cell, change)| {
        let value = slice.witness[slice.tables().template.variable(cell) as usize];
        let factor = value + eta * (slice.tables().sigma_in(cell) + slice.relabelling.offset) + gamma;
        (factor, factor + eta * change)
    });
    let (in_template, mut linked): (Vec<F>, Vec<F>) = factors.unzip();
    batch_invert(&mut linked);
    in_template.into_iter().zip(linked).map(|(factor, inverse)| factor * inverse)
}

impl<F: Scalar> Slice<F> {
    /// The three factors of `f`, given the wires on the domain times `shift`.
    pub(super) fn own_factors<'a>(
        &self,
        rows: &'a Formula<'a, F>,
        wires: [Expr<'a, F>; 3],
        shift: F,
        Mixing { eta, gamma }: Mixing<F>,
    ) -> [Expr<'a, F>; 3] {
        let constant = eta * self.relabelling.offset + gamma;
        let label = |column: usize| rows.geometric(eta * shift * column_shifts::<F>()[column], self.domain.generator());
        [0, 1, 2].map(|column| wires[column] + label(column) + constant)
    }

    /// One factor of `g` on the domain, as it would be without the slice's links.
    pub(super) fn successor_factor<'a>(
        &'a self,
        rows: &'a Formula<'a, F>,
        wire: Expr<'a, F>,
        column: usize,
        Mixing { eta, gamma }: Mixing<F>,
    ) -> Expr<'a, F> {
        wire + self.tables().sigma(rows, column) * eta + (eta * self.relabelling.offset + gamma)
    }
}
