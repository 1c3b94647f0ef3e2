//! Rounds 4 and 5, from values on the domain: neither takes an NTT.

use tutti_kernels::{Column, Formula, Scalar};
use tutti_verifier::Challenges;
use tutti_verifier::domain::{powers, root_of_unity, vanishing};

use super::Slice;
use super::quotient::weighted;
use crate::identity::{Place, Values, left_side};
use crate::told::{Carrying, Weighting};

/// The 16 values. The last follows from the others by (3), so a stand-in needs no quotient for them.
pub(super) fn values<F: Scalar>(
    slice: &Slice<F>,
    z: &[F],
    challenges: &Challenges<F>,
    carrying: Carrying<F>,
) -> [F; 16] {
    let (Carrying { w, w_next, .. }, rows_log2) = (carrying, slice.shape.rows_log2);
    let lagranges = slice.domain.lagrange_at(challenges.alpha, F::ONE);
    let (selectors, sigmas) = slice.tables().evaluate(&lagranges);
    let rows = slice.formula();
    let ([a, b, c], weight) = (slice.wires(&rows), rows.column(&lagranges));
    let [wires @ .., z, z_next] = rows.sums([a, b, c, rows.column(z), rows.rotated(z, 1)].map(|p| p * weight));

    let sigmas = slice.relabelling.evaluate(sigmas, &lagranges);
    let values = Values { selectors, sigmas, wires, z: w * z, z_next: w * z_next, h: F::ZERO };
    let public = slice.public_inputs().zip(lagranges.iter()).map(|(input, weight)| input * weight).sum();
    let y = root_of_unity::<F>(slice.shape.slices.ilog2()).pow([slice.id as u64]);
    let left = left_side(rows_log2, challenges, &values, Place { y, w, w_next, public });
    Values { h: left / vanishing(rows_log2, challenges.alpha), ..values }.into()
}

/// The slice's part of `F`, on the domain, but for a constant that the opening does not depend on.
pub(super) fn linearised<F: Scalar>(
    slice: &Slice<F>,
    z: &[F],
    quotient: &[&Column<F>],
    (w, alpha): (F, F),
    weighting: &Weighting<F>,
) -> Column<F> {
    let tables = slice.tables();
    let gates = Formula::new(tables.palette[0].len());
    let palette =
        weighted(&tables.palette.each_ref().map(|values| gates.column(values)), &weighting.selectors).collect();

    let vanishing = vanishing(slice.shape.rows_log2, alpha);
    let rows = slice.formula();
    let columns = [0, 1, 2].map(|column| tables.sigma(&rows, column)).into_iter().chain(slice.wires(&rows));
    let columns: Vec<_> = columns.chain([rows.column(z)]).chain(quotient.iter().map(|h| rows.column(h))).collect();
    let weights = weighting.sigmas.into_iter().chain(weighting.wires).chain([weighting.z * w]);
    let weights: Vec<_> = weights.chain(powers(vanishing + F::ONE).take(5).map(|power| -vanishing * power)).collect();

    let mut f = (weighted(&columns, &weights) + rows.lookup(&palette, &tables.gates)).collect();
    for &(cell, change) in &slice.relabelling.links {
        f[cell.row as usize] += change * weighting.sigmas[cell.column as usize];
    }
    f
}

/// `Πx = (F − F(α)) / (X − α) + (Z − Z(ωα)) / (X − ωα)`, on the domain.
pub(super) fn opening<F: Scalar>(slice: &Slice<F>, f: &[F], z: &[F], (w, alpha): (F, F)) -> Column<F> {
    let lagranges = slice.domain.lagrange_at(alpha, F::ONE);
    let rows = slice.formula();
    let (at_alpha, at_next) = (rows.column(&lagranges), rows.rotated(&lagranges, lagranges.len() - 1));
    let [f, z] = [f, z].map(|values| rows.column(values));
    let [f_at_alpha, z_next] = rows.sums([f * at_alpha, z * at_next]);

    // The Lagrange polynomials hold the inverses already: 1 / (ω^j − x) = L_j(x)·ω^-j·T / (1 − x^T).
    let scale = -F::from(lagranges.len() as u64) / vanishing(slice.shape.rows_log2, alpha);
    let scale = rows.geometric(scale, F::ONE / slice.domain.generator());
    (((f - f_at_alpha) * at_alpha + (z - z_next) * w * at_next) * scale).collect()
}
