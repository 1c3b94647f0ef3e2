//! `H_0`, `H_1` and `H_2`. With `Z = w·z`, and `w'` the next slice's carry, the left side of SPEC.md (3) is
//!
//! ```text
//! N = M + K + Qk − (public inputs)
//! M = (fifth powers) + Qm·A·B + λ·Z·f − λ·(Z(ωX) + L_(T−1)·(w' − w))·g
//! K = Qa·A + Qb·B + Qc·C + λ²·L_0·(Z − w)
//! ```
//!
//! `M` is worked out on cosets 1 to 3, and `K` on coset 1. [`solve`] finds the pieces from those four residues.

use std::array;
use std::sync::Arc;

use tutti_kernels::{Column, Expr, Formula, Scalar};

use super::high::High;
use super::{Cosets, FixedPolynomial, Interpolation, LOW_COSETS, Polynomial};
use crate::challenges::{AfterProduct, AfterWires};
use crate::slice::rounds::basis::{Coefficients, Coset, OnCoset, OnDomain};
use crate::slice::rounds::{Slice, product, weighted_sum};

/// All the pieces, from `H_0` on: five, or three if the gates are plain and `high` is `None`.
pub fn low<F: Scalar>(
    slice: &Slice<F>,
    cosets: &mut impl Cosets<F>,
    high: Option<High<F>>,
    after_wires: AfterWires<F>,
    after_product: AfterProduct<F>,
) -> Vec<OnDomain<F>> {
    let zeros = |coset| OnCoset { coset, values: Column::zeros(slice.domain().size()) };
    let (mut m, high_pieces) = match high {
        Some(High { fifth_powers, pieces }) => (fifth_powers, pieces.into()),
        None => (Coset::first(LOW_COSETS).map(zeros).collect(), Vec::new()),
    };
    let terms = Terms { slice, after_wires, after_product };
    let mut k = None;
    for sum in m.iter_mut().rev() {
        let wires = [0, 1, 2].map(|wire| cosets.on(Polynomial::Wire(wire), sum.coset));
        let z = cosets.on(Polynomial::Product, sum.coset);
        k = terms.add(cosets, wires, &z, sum);
    }
    let residue = |values: OnCoset<F>| values.interpolate(slice.domain());
    let k = residue(k.expect("coset 1 comes last"));
    let m = m.into_iter().map(residue).collect();
    solve(slice, m, k, &high_pieces).into_iter().chain(high_pieces).collect()
}

/// What the terms of `M` and `K` depend on, beside the polynomials.
struct Terms<'a, F: Scalar> {
    slice: &'a Slice<F>,
    after_wires: AfterWires<F>,
    after_product: AfterProduct<F>,
}

type Wires<F> = [Arc<OnCoset<F>>; 3];

impl<F: Scalar> Terms<'_, F> {
    /// Adds the terms of `M` to the fifth powers in `sum`. On coset 1 it also gives `K`.
    fn add(
        &self,
        cosets: &mut impl Cosets<F>,
        wires: Wires<F>,
        z: &OnCoset<F>,
        sum: &mut OnCoset<F>,
    ) -> Option<OnCoset<F>> {
        use FixedPolynomial::*;
        let coset = sum.coset;
        let needed = [Qm, FirstRow, Sigma(0), Sigma(1), Sigma(2), Linear(0), Linear(1), Linear(2)];
        let needed = needed.into_iter().filter(|polynomial| coset.0 <= polynomial.cosets());
        match needed.map(|polynomial| cosets.cached(polynomial, coset)).collect::<Option<Vec<_>>>() {
            Some(fixed) => self.add_in_one_pass(&fixed, &wires, z, sum),
            None => self.add_in_little_memory(cosets, wires, z, sum),
        }
    }

    /// `fixed` holds `Qm`, `L_0` and the three `S`, and on coset 1 `Qa`, `Qb` and `Qc` too.
    fn add_in_one_pass(
        &self,
        fixed: &[Arc<OnCoset<F>>],
        wires: &Wires<F>,
        z: &OnCoset<F>,
        sum: &mut OnCoset<F>,
    ) -> Option<OnCoset<F>> {
        let [qm, first_row, sa, sb, sc, linear @ ..] = fixed else { unreachable!("every coset reads five") };
        let rows = self.slice.formula();
        let wires = wires.each_ref().map(|wire| rows.column(wire));
        let z_here = rows.column(z);
        let g = array::from_fn(|s| wires[s] + rows.column([sa, sb, sc][s]) * self.after_wires.eta);
        let m = rows.column(sum) + self.products(&rows, qm, wires, z_here) + self.successor(&rows, first_row, g, z);
        let (m, k) = if linear.is_empty() {
            (m.collect(), None)
        } else {
            let start = self.start(rows.column(first_row), z_here);
            let k = linear.iter().zip(wires).fold(start, |k, (selector, wire)| k + rows.column(selector) * wire);
            let [m, k] = rows.collect([m, k]);
            (m, Some(k))
        };
        sum.values = m;
        k.map(|values| OnCoset { coset: sum.coset, values })
    }

    /// Takes several passes, so that it holds at most one fixed polynomial that is not cached.
    fn add_in_little_memory(
        &self,
        cosets: &mut impl Cosets<F>,
        wires: Wires<F>,
        z: &OnCoset<F>,
        sum: &mut OnCoset<F>,
    ) -> Option<OnCoset<F>> {
        let (coset, eta) = (sum.coset, self.after_wires.eta);
        let mut fixed = |polynomial| cosets.on(Polynomial::Fixed(polynomial), coset);
        {
            let (qm, rows) = (fixed(FixedPolynomial::Qm), self.slice.formula());
            self.products(&rows, &qm, wires.each_ref().map(|wire| rows.column(wire)), rows.column(z)).add_to(sum);
        }
        let mut k = (coset == Coset(1)).then(|| OnCoset { coset, values: Column::zeros(z.len()) });
        if let Some(k) = &mut k {
            for (column, wire) in wires.iter().enumerate() {
                let (selector, rows) = (fixed(FixedPolynomial::Linear(column)), self.slice.formula());
                (rows.column(&selector) * rows.column(wire)).add_to(k);
            }
        }
        let mut sigmas = (0..3).map(|column| fixed(FixedPolynomial::Sigma(column)));
        let factors = wires.map(|wire| WirePlusSigma::new(wire, sigmas.next().expect("each wire has an S"), eta));
        let (first_row, rows) = (fixed(FixedPolynomial::FirstRow), self.slice.formula());
        self.successor(&rows, &first_row, factors.each_ref().map(|factor| factor.read(&rows, eta)), z).add_to(sum);
        if let Some(k) = &mut k {
            self.start(rows.column(&first_row), rows.column(z)).add_to(k);
        }
        k
    }

    /// `Qm·A·B + λ·Z·f`.
    fn products<'a>(
        &self,
        rows: &'a Formula<'a, F>,
        qm: &'a OnCoset<F>,
        wires @ [a, b, _]: [Expr<'a, F>; 3],
        z: Expr<'a, F>,
    ) -> Expr<'a, F> {
        let AfterProduct { lambda, w, .. } = self.after_product;
        let [fa, fb, fc] = product::factors_of_f(self.slice, rows, wires, qm.coset.shift(), self.after_wires);
        rows.column(qm) * (a * b) + (z * (lambda * w) * fa) * (fb * fc)
    }

    /// `−λ·(Z(ωX) + L_(T−1)·(w' − w))·g`, given `wire + η·S` for each wire.
    fn successor<'a>(
        &self,
        rows: &'a Formula<'a, F>,
        first_row: &'a OnCoset<F>,
        wires_plus_sigmas: [Expr<'a, F>; 3],
        z: &'a OnCoset<F>,
    ) -> Expr<'a, F> {
        let AfterProduct { lambda, w, w_next } = self.after_product;
        let lagrange = |row: usize| rows.rotated(first_row, first_row.len() - row);
        // g_s = wire_s + η·(S_s + δ·μ^i + Σ change·L_row) + γ, with the sum over the links apart.
        let constant = product::constant_term(self.slice, self.after_wires);
        let mut g = wires_plus_sigmas.map(|factor| factor + constant);
        for &(cell, change) in self.slice.fixed.links_outside_sigma() {
            g[cell.column as usize] += lagrange(cell.row as usize) * (self.after_wires.eta * change);
        }
        let next = rows.rotated(z, 1) * (-lambda * w) + lagrange(z.len() - 1) * (lambda * (w - w_next));
        (next * g[0]) * (g[1] * g[2])
    }

    /// `λ²·L_0·(Z − w)`.
    fn start<'a>(&self, first_row: Expr<'a, F>, z: Expr<'a, F>) -> Expr<'a, F> {
        let weight = self.after_product.lambda.square() * self.after_product.w;
        first_row * (z * weight - weight)
    }
}

/// `wire + η·S` on one coset.
enum WirePlusSigma<F: Scalar> {
    /// Nothing else holds `S`, so it was added to the wire at once, which freed its column.
    Added(OnCoset<F>),
    /// The sum is left to the pass that reads it.
    Apart { wire: Arc<OnCoset<F>>, sigma: Arc<OnCoset<F>> },
}

impl<F: Scalar> WirePlusSigma<F> {
    fn new(wire: Arc<OnCoset<F>>, sigma: Arc<OnCoset<F>>, eta: F) -> Self {
        if Arc::strong_count(&sigma) > 1 {
            return Self::Apart { wire, sigma };
        }
        let mut sum = Arc::unwrap_or_clone(wire);
        (Formula::new(sum.len()).column(&sigma) * eta).add_to(&mut sum);
        Self::Added(sum)
    }

    fn read<'a>(&'a self, rows: &'a Formula<'a, F>, eta: F) -> Expr<'a, F> {
        match self {
            Self::Added(sum) => rows.column(sum),
            Self::Apart { wire, sigma } => rows.column(wire) + rows.column(sigma) * eta,
        }
    }
}

/// `H_0`, `H_1` and `H_2`, from `M(t_1)`, `M(t_2)`, `M(t_3)`, `K(t_1)`, and `H_3` and `H_4` if there are any.
///
/// The quotient of `M` is `G(t) = G_0 + G_1·t + G_2·t² + H_3·t³ + H_4·t⁴`. Its top two pieces are known, so three
/// cosets settle the other three:
///
/// ```text
/// G_0 + G_1·t_j + G_2·t_j² = (M(t_j) − M(1)) / (t_j − 1) − H_3·t_j³ − H_4·t_j⁴
/// ```
///
/// The quotient of `K` has one piece, `(K(t_1) − K(1)) / (t_1 − 1)`, which is added to `G_0` to give `H_0`.
fn solve<F: Scalar>(
    slice: &Slice<F>,
    m: Vec<Coefficients<F>>,
    k: Coefficients<F>,
    high_pieces: &[OnDomain<F>],
) -> [OnDomain<F>; 3] {
    let domain = slice.domain();
    let interpolation = Interpolation::<F, LOW_COSETS>::new(domain);
    let m_weights: [_; 3] = array::from_fn(|piece| interpolation.residue_weights(piece));
    let [k_weight] = Interpolation::<F, 1>::new(domain).residue_weights(0);

    // The terms that come from the cosets are summed as coefficients, so that three NTTs serve four residues.
    let of_cosets = {
        let rows = slice.formula();
        let m: Vec<_> = m.iter().map(|residue| rows.column(residue)).collect();
        let [g0, g1, g2] = m_weights.map(|weights| weighted_sum(m.iter().copied().zip(weights)));
        rows.collect([g0 + rows.column(&k) * k_weight, g1, g2])
    };
    drop((m, k));
    let of_cosets = of_cosets.map(|sum| Coefficients(sum).on_domain(domain));

    // N is zero on the domain, so −M(1) = K(1) + Qk − (public inputs). So is L_0·(Z − w), which K(1) can do without.
    let rows = slice.formula();
    let [a, b, c] = slice.wires(&rows);
    let [qa, qb, qc, .., qk] = slice.tables().selectors(&rows);
    let k_on_domain = qa * a + qb * b + qc * c;
    let minus_m_on_domain = k_on_domain + qk;
    let domain_weights = m_weights.map(|weights| weights.iter().sum::<F>());
    let high_pieces: Vec<_> = high_pieces.iter().map(|piece| rows.column(piece)).collect();
    let [g0, g1, g2] = array::from_fn(|piece| {
        let high_weights = (3..).map(|power| -interpolation.coefficient_of_power(power, piece));
        let terms = high_pieces.iter().copied().zip(high_weights).chain([(minus_m_on_domain, domain_weights[piece])]);
        rows.column(&of_cosets[piece]) + weighted_sum(terms)
    });
    let mut pieces = rows.collect([g0 - k_on_domain * k_weight, g1, g2]);
    for (piece, weight) in pieces.iter_mut().zip(domain_weights) {
        piece.iter_mut().zip(slice.public_inputs()).for_each(|(value, input)| *value -= weight * input);
    }
    pieces.map(OnDomain)
}
