//! Round 2: the running product of SPEC.md (2).

use tutti_kernels::{Expr, Formula, Scalar, batch_invert, running_product};
use tutti_verifier::domain::column_shifts;

use super::Slice;
use super::basis::OnDomain;
use crate::challenges::AfterWires;

/// The slice's running product, before any carry scales it.
pub struct Product<F: Scalar> {
    pub made_from: AfterWires<F>,
    /// `z_i`.
    pub z: OnDomain<F>,
    /// `p_i`.
    pub total: F,
}

/// `z(1) = 1`, and `z(ω^(j+1)) = z(ω^j)·f/g` at row `j`, which ends in `p_i` after the last row.
pub fn product<F: Scalar>(slice: &Slice<F>, challenges: AfterWires<F>) -> Product<F> {
    // g = Π_s (wire_s + η·S_s + γ), at first with the template's S. The loop over the links, below, corrects their
    // rows.
    let [f, mut g] = {
        let (by_eta, rows) = (slice.tables().scale_labels(challenges.eta), slice.formula());
        let wires = slice.wires(&rows);
        let [fa, fb, fc] = factors_of_f(slice, &rows, wires, F::ONE, challenges);
        let constant = constant_term(slice, challenges);
        let [ga, gb, gc] = [0, 1, 2].map(|s| wires[s] + slice.tables().scaled_sigma(&rows, &by_eta, s) + constant);
        rows.collect([fa * fb * fc, ga * gb * gc])
    };
    batch_invert(&mut g);
    let mut z = {
        let rows = slice.formula();
        (rows.column(&f) * rows.column(&g)).collect()
    };
    for (&(cell, _), ratio) in slice.fixed.relabelling.links.iter().zip(link_ratios(slice, challenges)) {
        z[cell.row as usize] *= ratio;
    }
    let total = running_product(&mut z);
    Product { made_from: challenges, z: OnDomain(z), total }
}

/// `wire_s + η·(u^s·X + δ·μ^i) + γ` for each wire `s`, given the wires on the domain times `shift`.
pub fn factors_of_f<'a, F: Scalar>(
    slice: &Slice<F>,
    rows: &'a Formula<'a, F>,
    wires: [Expr<'a, F>; 3],
    shift: F,
    challenges: AfterWires<F>,
) -> [Expr<'a, F>; 3] {
    let constant = constant_term(slice, challenges);
    let eta_x = rows.geometric(challenges.eta * shift, slice.domain().generator());
    [0, 1, 2].map(|s| wires[s] + eta_x * column_shifts::<F>()[s] + constant)
}

/// `η·δ·μ^i + γ`, which every factor of `f` and `g` has.
pub fn constant_term<F: Scalar>(slice: &Slice<F>, AfterWires { eta, gamma }: AfterWires<F>) -> F {
    eta * slice.fixed.relabelling.offset + gamma
}

/// For each link, its cell's factor of `g` in the template, over its true factor.
fn link_ratios<F: Scalar>(slice: &Slice<F>, challenges: AfterWires<F>) -> impl Iterator<Item = F> {
    let constant = constant_term(slice, challenges);
    let factors = slice.fixed.relabelling.links.iter().map(|&(cell, change)| {
        let value = slice.witness[slice.tables().template.variable(cell) as usize];
        let factor = value + challenges.eta * slice.tables().sigma_in(cell) + constant;
        (factor, factor + challenges.eta * change)
    });
    let (in_template, mut linked): (Vec<F>, Vec<F>) = factors.unzip();
    batch_invert(&mut linked);
    in_template.into_iter().zip(linked).map(|(factor, inverse)| factor * inverse)
}
