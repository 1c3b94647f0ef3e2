//! The fifth powers `P = Qa5·A^5 + Qb5·B^5`, which alone reach `H_3` and `H_4`, and depend on no challenge.

use tutti_kernels::Scalar;

use super::{Cosets, FixedPolynomial, HIGH_COSETS, LOW_COSETS, Polynomial};
use crate::pieces::Interpolation;
use crate::slice::rounds::basis::{Coefficients, Coset, OnCoset, OnDomain};
use crate::slice::rounds::{Slice, weighted_sum};

/// The high part of a slice's quotient.
pub struct High<F: Scalar> {
    /// `H_3` and `H_4`.
    pub pieces: Vec<OnDomain<F>>,
    /// `P` on cosets 1 to 3, if it was asked for. The residues there add their own terms to it.
    pub fifth_powers: Vec<OnCoset<F>>,
}

/// `H_k = Σ_j v_jk·(P(t_j) − P(1))` for `k` = 3 and 4, over cosets 1 to 5.
pub fn high<F: Scalar>(slice: &Slice<F>, source: &mut impl Cosets<F>, keeps_fifth_powers: bool) -> High<F> {
    let domain = slice.domain();
    let mut fifth_powers = Vec::new();
    let mut residues = Vec::new();
    for coset in Coset::first(HIGH_COSETS).into_iter().rev() {
        let values = on_coset(slice, source, coset);
        residues.insert(0, values.interpolate(domain));
        if keeps_fifth_powers && coset.index < LOW_COSETS {
            fifth_powers.insert(0, values);
        }
    }

    // Σ_j v_jk·P(t_j).
    let interpolation = Interpolation::<F, HIGH_COSETS>::new(slice.fixed.shape.rows_log2);
    let weights = [3, 4].map(|k| interpolation.residue_weights(k));
    let of_cosets = {
        let rows = slice.formula();
        let residues: Vec<_> = residues.iter().map(|residue| rows.column(residue)).collect();
        rows.collect(weights.map(|weights| weighted_sum(residues.iter().copied().zip(weights))))
    };
    drop(residues);
    let of_cosets = of_cosets.map(|sum| Coefficients(sum).on_domain(domain));

    // − (Σ_j v_jk)·P(1), where P(1) is P on the domain.
    let rows = slice.formula();
    let [a, b, _] = slice.wires(&rows);
    let [.., qa5, qb5, _] = slice.tables().selectors(&rows);
    let on_domain = qa5 * a.pow5() + qb5 * b.pow5();
    let pieces = [0, 1].map(|index| rows.column(&of_cosets[index]) - on_domain * weights[index].iter().sum::<F>());
    High { pieces: rows.collect(pieces).map(OnDomain).into(), fifth_powers }
}

/// `Qa5·A^5 + Qb5·B^5`.
fn on_coset<F: Scalar>(slice: &Slice<F>, source: &mut impl Cosets<F>, coset: Coset<F>) -> OnCoset<F> {
    let wires = [0, 1].map(|wire| source.on(Polynomial::Wire(wire), coset));
    let selectors = [0, 1].map(|wire| source.on(Polynomial::Fixed(FixedPolynomial::Fifth(wire)), coset));
    let rows = slice.formula();
    let [a, b] = wires.each_ref().map(|values| rows.column(values));
    let [qa5, qb5] = selectors.each_ref().map(|values| rows.column(values));
    OnCoset { coset, values: (qa5 * a.pow5() + qb5 * b.pow5()).collect() }
}
