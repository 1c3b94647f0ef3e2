//! Rounds 4 and 5, from values on the domain.

use std::array;

use tutti_circuit::Cell;
use tutti_kernels::{Formula, Scalar, dot};
use tutti_verifier::Challenges;
use tutti_verifier::domain::{root_of_unity, vanishing};

use super::basis::OnDomain;
use super::product::Product;
use super::{Slice, weighted_sum};
use crate::challenges::{AfterProduct, AfterWires, SliceChallenges};
use crate::identity::{SliceTerms, Values, left_side};
use crate::pieces;

/// A slice's polynomials at `α`, and `z` at `ωα`. No carry has scaled `z`, and `h` is zero.
#[derive(Clone, Copy)]
pub struct Evaluated<F> {
    values: Values<F>,
    /// `Σ x_k·L_k(α)`.
    public: F,
}

/// `lagranges` holds `L_row(α)`, so that `P(α) = Σ_row P(ω^row)·L_row(α)`. The template's selectors and permutation
/// polynomials at `α` are given, since many slices share them.
pub fn evaluate<F: Scalar>(
    slice: &Slice<F>,
    z: &OnDomain<F>,
    lagranges: &[F],
    (selectors, sigmas): ([F; 7], [F; 3]),
) -> Evaluated<F> {
    let sigmas = slice.fixed.relabelling.evaluate(sigmas, lagranges);
    let rows = slice.formula();
    let [a, b, c] = slice.wires(&rows);
    let weight = rows.column(lagranges);
    let [wires @ .., z, z_next] = rows.sums([a, b, c, rows.column(z), rows.rotated(z, 1)].map(|p| p * weight));
    let public = slice.public_inputs().zip(lagranges.iter()).map(|(input, weight)| input * weight).sum();
    Evaluated { values: Values { selectors, sigmas, wires, z, z_next, h: F::ZERO }, public }
}

/// Round 4's 16 values. The last follows from the others by SPEC.md (3), so they need no quotient.
pub fn values<F: Scalar>(slice: &Slice<F>, evaluated: &Evaluated<F>, challenges: &SliceChallenges<F>) -> [F; 16] {
    with_carries(slice, evaluated, challenges, challenges.after_product.w_next).into()
}

/// Those values, if the next slice's carry is `w_next`.
fn with_carries<F: Scalar>(
    slice: &Slice<F>,
    &Evaluated { values, public }: &Evaluated<F>,
    challenges: &SliceChallenges<F>,
    w_next: F,
) -> Values<F> {
    let SliceChallenges { after_wires: AfterWires { eta, gamma }, after_product, alpha, .. } = *challenges;
    let AfterProduct { lambda, w, .. } = after_product;
    let shape = slice.fixed.shape;
    let values = Values { z: w * values.z, z_next: w * values.z_next, ..values };

    // H(α) = (the left side of (3)) / (α^T − 1).
    let y = root_of_unity::<F>(shape.slices.ilog2()).pow([slice.fixed.id as u64]);
    let challenges = Challenges { eta, gamma, lambda, alpha, ..Default::default() };
    let left = left_side(shape.rows_log2, &challenges, &values, SliceTerms { y, w, w_next, public });
    Values { h: left / vanishing(shape.rows_log2, alpha), ..values }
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

/// `Πx = (F − F(α)) / (X − α) + (Z − Z(ωα)) / (X − ωα)`, where `F` is the slice's part of SPEC.md (5), and `folded` is
/// `N(α^T)`. Round 4's values give `F(α)`, so this takes one pass over the rows.
pub fn opening<F: Scalar>(
    slice: &Slice<F>,
    product: &Product<F>,
    folded: &OnDomain<F>,
    (evaluated, lagranges): (&Evaluated<F>, &[F]),
    challenges: &SliceChallenges<F>,
) -> OnDomain<F> {
    let (tables, weights, w) = (slice.tables(), &challenges.after_values, challenges.after_product.w);
    let vanishing = vanishing(slice.fixed.shape.rows_log2, challenges.alpha);
    // The quotient goes by the slice's own product, whatever carry it was sent: `quotient::low` says why.
    let at_alpha = with_carries(slice, evaluated, challenges, w * product.total);
    let f_at_alpha = dot(&at_alpha.selectors, &weights.selectors)
        + dot(&at_alpha.sigmas, &weights.sigmas)
        + dot(&at_alpha.wires, &weights.wires)
        + at_alpha.z * weights.z
        - at_alpha.h * vanishing;

    // The seven selectors are weighted once for each distinct gate, not for each row.
    let gates = Formula::new(tables.selector_table[0].len());
    let selectors = tables.selector_table.iter().map(|values| gates.column(values));
    let by_gate = weighted_sum(selectors.zip(weights.selectors)).collect();
    let labels = weights.sigmas.map(|weight| tables.scale_labels(weight));

    // F, without the slice's links. The loop below adds those.
    let (rows, relabelling) = (slice.formula(), &slice.fixed.relabelling);
    let z = rows.column(&product.z);
    let of_batch = weighted_sum(slice.wires(&rows).into_iter().zip(weights.wires).chain([(z, weights.z * w)]));
    let selectors = rows.lookup(&by_gate, &tables.gates) + relabelling.offset * weights.sigmas.iter().sum::<F>();
    let fixed = (0..3).fold(selectors, |sum, s| sum + tables.scaled_sigma(&rows, &labels[s], s));
    let f = fixed + of_batch - rows.column(folded);

    // The Lagrange polynomials hold the inverses already: 1 / (ω^row − x) = L_row(x)·ω^-row·T / (1 − x^T).
    let scale = -F::from(lagranges.len() as u64) / vanishing;
    let of_f = (f - f_at_alpha) * rows.column(lagranges);
    // L_row(ωα) = L_(row − 1)(α).
    let of_z = (z * w - at_alpha.z_next) * rows.rotated(lagranges, lagranges.len() - 1);
    let mut opening = ((of_f + of_z) * rows.geometric(scale, F::ONE / slice.domain().generator())).collect();
    let link_weights = weights.sigmas.map(|weight| weight * scale);
    for &(Cell { column, row }, change) in &relabelling.links {
        let inverse_root = tables.label(row.wrapping_neg() % lagranges.len() as u32);
        opening[row as usize] += change * link_weights[column as usize] * lagranges[row as usize] * inverse_root;
    }
    OnDomain(opening)
}
