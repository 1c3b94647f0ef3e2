//! Rounds 4 and 5, from values on the domain.

use std::array;

use tutti_kernels::{Formula, Scalar};
use tutti_verifier::Challenges;
use tutti_verifier::domain::{root_of_unity, vanishing};

use super::basis::OnDomain;
use super::{Slice, weighted_sum};
use crate::challenges::{AfterProduct, AfterWires, SliceChallenges};
use crate::identity::{SliceTerms, Values, left_side};
use crate::pieces;

/// Round 4's 16 values. The last follows from the others by SPEC.md (3), so they need no quotient.
///
/// `lagranges` holds `L_row(α)`, so that `P(α) = Σ_row P(ω^row)·L_row(α)`. The template's selectors and permutation
/// polynomials at `α` are given, since many slices share them.
pub fn values<F: Scalar>(
    slice: &Slice<F>,
    z: &OnDomain<F>,
    lagranges: &[F],
    (selectors, sigmas): ([F; 7], [F; 3]),
    challenges: &SliceChallenges<F>,
) -> [F; 16] {
    let SliceChallenges { after_wires: AfterWires { eta, gamma }, after_product, alpha, .. } = *challenges;
    let AfterProduct { lambda, w, w_next } = after_product;
    let shape = slice.fixed.shape;

    let sigmas = slice.fixed.relabelling.evaluate(sigmas, lagranges);
    let rows = slice.formula();
    let [a, b, c] = slice.wires(&rows);
    let weight = rows.column(lagranges);
    let [wires @ .., z, z_next] = rows.sums([a, b, c, rows.column(z), rows.rotated(z, 1)].map(|p| p * weight));
    let values = Values { selectors, sigmas, wires, z: w * z, z_next: w * z_next, h: F::ZERO };

    // H(α) = (the left side of (3)) / (α^T − 1).
    let public = slice.public_inputs().zip(lagranges.iter()).map(|(input, weight)| input * weight).sum();
    let y = root_of_unity::<F>(shape.slices.ilog2()).pow([slice.fixed.id as u64]);
    let challenges = Challenges { eta, gamma, lambda, alpha, ..Default::default() };
    let left = left_side(shape.rows_log2, &challenges, &values, SliceTerms { y, w, w_next, public });
    Values { h: left / vanishing(shape.rows_log2, alpha), ..values }.into()
}

/// `N(α^T) = (α^T − 1)·Σ α^(kT)·H_k`, which is all that the opening needs of the quotient. `parts` are the three
/// residues, and then `H_3` and `H_4` unless the gates are plain.
pub fn fold<'a, F: Scalar>(slice: &Slice<F>, parts: impl Iterator<Item = &'a OnDomain<F>>, alpha: F) -> OnDomain<F> {
    let rows_log2 = slice.fixed.shape.rows_log2;
    let t = alpha.pow([1 << rows_log2]);
    let weights = pieces::weights_in_sum(rows_log2, array::from_fn(|k| (t - F::ONE) * t.pow([k as u64])));
    let rows = slice.formula();
    OnDomain(weighted_sum(parts.map(|part| rows.column(part)).zip(weights)).collect())
}

/// `Πx = (F − F(α)) / (X − α) + (Z − Z(ωα)) / (X − ωα)`, where `folded` is `N(α^T)`.
pub fn opening<F: Scalar>(
    slice: &Slice<F>,
    z: &OnDomain<F>,
    folded: &OnDomain<F>,
    lagranges: &[F],
    challenges: &SliceChallenges<F>,
) -> OnDomain<F> {
    let f = linearised(slice, z, folded, challenges);
    let rows = slice.formula();
    // L_row(ωα) = L_(row − 1)(α).
    let at_alpha = rows.column(lagranges);
    let at_next = rows.rotated(lagranges, lagranges.len() - 1);
    let [f, z] = [&f, z].map(|values| rows.column(values));
    let [f_at_alpha, z_at_next] = rows.sums([f * at_alpha, z * at_next]);

    // The Lagrange polynomials hold the inverses already: 1 / (ω^row − x) = L_row(x)·ω^-row·T / (1 − x^T).
    let scale = -F::from(lagranges.len() as u64) / vanishing(slice.fixed.shape.rows_log2, challenges.alpha);
    let scale = rows.geometric(scale, F::ONE / slice.domain().generator());
    let w = challenges.after_product.w;
    OnDomain((((f - f_at_alpha) * at_alpha + (z - z_at_next) * w * at_next) * scale).collect())
}

/// The slice's part of `F` in SPEC.md (5), but for a constant that the opening does not depend on.
fn linearised<F: Scalar>(
    slice: &Slice<F>,
    z: &OnDomain<F>,
    folded: &OnDomain<F>,
    challenges: &SliceChallenges<F>,
) -> OnDomain<F> {
    let weights = &challenges.after_values;
    let tables = slice.tables();
    // The seven selectors are weighted once for each distinct gate, not for each row.
    let gates = Formula::new(tables.selector_table[0].len());
    let selectors = tables.selector_table.iter().map(|values| gates.column(values));
    let by_gate = weighted_sum(selectors.zip(weights.selectors)).collect();

    let rows = slice.formula();
    let sigmas = (0..3).map(|column| tables.sigma(&rows, column)).zip(weights.sigmas);
    let wires = slice.wires(&rows).into_iter().zip(weights.wires);
    let z = (rows.column(z), weights.z * challenges.after_product.w);
    let others = weighted_sum(sigmas.chain(wires).chain([z])) - rows.column(folded);
    let mut f = (rows.lookup(&by_gate, &tables.gates) + others).collect();
    for &(cell, change) in &slice.fixed.relabelling.links {
        f[cell.row as usize] += change * weights.sigmas[cell.column as usize];
    }
    OnDomain(f)
}
