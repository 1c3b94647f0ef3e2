//! Residues of `N`, the left side of SPEC.md (3). With `Z = w·z`, and `p` the slice's product,
//!
//! ```text
//! N = M + K + Qk − (public inputs)
//! M = (fifth powers) + Qm·A·B + λ·w·z·f − λ·w·(z(ωX) + L_(T−1)·(p − 1))·g
//! K = Qa·A + Qb·B + Qc·C + λ²·w·L_0·(z − 1)
//! ```
//!
//! `M` is worked out on every coset, and `K` on the first alone. [`solve`] puts the residues together.
//!
//! The spec has the next slice's carry where this has `w·p`. The two differ only if some worker sent a wrong `p`. `N` is
//! then still zero on the domain, so that a residue on any coset agrees with the others, whichever were cached.

use std::array;
use std::collections::BTreeMap;
use std::sync::Arc;

use tutti_kernels::{Column, Expr, Formula, Scalar};

use super::{Cosets, FixedPolynomial, LOW_COSETS, Polynomial};
use crate::challenges::AfterProduct;
use crate::slice::rounds::Slice;
use crate::slice::rounds::basis::{Coset, OnCoset, OnDomain};
use crate::slice::rounds::product::{self, Product};

/// One pass has room for so many fixed polynomials that no cache holds.
const UNCACHED_IN_ONE_PASS_MAX: usize = 2;

/// `N(t)` for the `t` of each of `cosets`, which are one or [`LOW_COSETS`].
/// `fifth_powers` has those terms on each, or is empty.
pub fn residues<F: Scalar>(
    slice: &Slice<F>,
    source: &mut impl Cosets<F>,
    cosets: &[Coset<F>],
    mut fifth_powers: Vec<OnCoset<F>>,
    product: &Product<F>,
    after_product: AfterProduct<F>,
) -> Vec<OnDomain<F>> {
    let terms = Terms { slice, product, after_product };
    let (mut m, mut k) = (Vec::new(), None);
    for &coset in cosets.iter().rev() {
        let wires = [0, 1, 2].map(|wire| source.on(Polynomial::Wire(wire), coset));
        let z = source.on(Polynomial::Product, coset);
        let (m_here, k_here) = terms.on_coset(source, wires, &z, fifth_powers.pop());
        m.insert(0, m_here);
        k = k_here;
    }
    solve(slice, m, k.expect("the first coset comes last"))
}

/// What the terms of `M` and `K` depend on, beside the polynomials on cosets.
struct Terms<'a, F: Scalar> {
    slice: &'a Slice<F>,
    product: &'a Product<F>,
    after_product: AfterProduct<F>,
}

type Wires<F> = [Arc<OnCoset<F>>; 3];

impl<F: Scalar> Terms<'_, F> {
    /// `M`, and on the first coset `K` too.
    fn on_coset(
        &self,
        source: &mut impl Cosets<F>,
        wires: Wires<F>,
        z: &OnCoset<F>,
        fifth_powers: Option<OnCoset<F>>,
    ) -> (OnCoset<F>, Option<OnCoset<F>>) {
        let needed = FixedPolynomial::all(self.slice.tables().plain || fifth_powers.is_some());
        let needed = Vec::from_iter(needed.filter(|polynomial| z.coset.index == 0 || !polynomial.is_linear()));
        let uncached = needed.iter().filter(|&&polynomial| !source.is_cached(polynomial)).count();
        if uncached > UNCACHED_IN_ONE_PASS_MAX {
            return self.in_little_memory(source, wires, z, fifth_powers);
        }
        let on_coset = |polynomial| (polynomial, source.on(Polynomial::Fixed(polynomial), z.coset));
        self.in_one_pass(&needed.into_iter().map(on_coset).collect(), &wires, z, fifth_powers)
    }

    fn in_one_pass(
        &self,
        fixed: &BTreeMap<FixedPolynomial, Arc<OnCoset<F>>>,
        wires: &Wires<F>,
        z: &OnCoset<F>,
        sum: Option<OnCoset<F>>,
    ) -> (OnCoset<F>, Option<OnCoset<F>>) {
        use FixedPolynomial::*;
        let (coset, rows) = (z.coset, self.slice.formula());
        let read = |polynomial| rows.column(&fixed[&polynomial]);
        let wires = wires.each_ref().map(|wire| rows.column(wire));
        let z_here = rows.column(z);
        let g = array::from_fn(|s| wires[s] + read(Sigma(s)) * self.product.made_from.eta);
        let mut m = self.products(&rows, &fixed[&Qm], wires, z_here) + self.successor(&rows, &fixed[&FirstRow], g, z);
        if fixed.contains_key(&Fifth(0)) {
            m += read(Fifth(0)) * wires[0].pow5() + read(Fifth(1)) * wires[1].pow5();
        }
        if coset.index > 0 {
            return match sum {
                Some(mut sum) => {
                    m.add_to(&mut sum);
                    (sum, None)
                }
                None => (OnCoset { coset, values: m.collect() }, None),
            };
        }
        let k = (0..3).fold(self.start(read(FirstRow), z_here), |k, s| k + read(Linear(s)) * wires[s]);
        let [m, k] = match sum {
            Some(OnCoset { values: mut sum, .. }) => {
                let mut linear = Column::zeros(z.len());
                rows.add_to([m, k], [&mut sum, &mut linear]);
                [sum, linear]
            }
            None => rows.collect([m, k]),
        };
        (OnCoset { coset, values: m }, Some(OnCoset { coset, values: k }))
    }

    /// Takes several passes, so that it holds at most one fixed polynomial that is not cached.
    fn in_little_memory(
        &self,
        source: &mut impl Cosets<F>,
        wires: Wires<F>,
        z: &OnCoset<F>,
        fifth_powers: Option<OnCoset<F>>,
    ) -> (OnCoset<F>, Option<OnCoset<F>>) {
        let (coset, eta) = (z.coset, self.product.made_from.eta);
        let zeros = || OnCoset { coset, values: Column::zeros(z.len()) };
        let mut fixed = |polynomial| source.on(Polynomial::Fixed(polynomial), coset);
        let lacks_fifth_powers = fifth_powers.is_none() && !self.slice.tables().plain;
        let mut sum = fifth_powers.unwrap_or_else(zeros);
        if lacks_fifth_powers {
            for (column, wire) in wires[..2].iter().enumerate() {
                let (selector, rows) = (fixed(FixedPolynomial::Fifth(column)), self.slice.formula());
                (rows.column(&selector) * rows.column(wire).pow5()).add_to(&mut sum);
            }
        }
        {
            let (qm, rows) = (fixed(FixedPolynomial::Qm), self.slice.formula());
            self.products(&rows, &qm, wires.each_ref().map(|wire| rows.column(wire)), rows.column(z)).add_to(&mut sum);
        }
        let mut k = (coset.index == 0).then(zeros);
        if let Some(k) = &mut k {
            for (column, wire) in wires.iter().enumerate() {
                let (selector, rows) = (fixed(FixedPolynomial::Linear(column)), self.slice.formula());
                (rows.column(&selector) * rows.column(wire)).add_to(k);
            }
        }
        let mut sigmas = (0..3).map(|column| fixed(FixedPolynomial::Sigma(column)));
        let factors = wires.map(|wire| WirePlusSigma::new(wire, sigmas.next().expect("each wire has an S"), eta));
        let (first_row, rows) = (fixed(FixedPolynomial::FirstRow), self.slice.formula());
        let factors = factors.each_ref().map(|factor| factor.read(&rows, eta));
        self.successor(&rows, &first_row, factors, z).add_to(&mut sum);
        if let Some(k) = &mut k {
            self.start(rows.column(&first_row), rows.column(z)).add_to(k);
        }
        (sum, k)
    }

    /// `Qm·A·B + λ·w·z·f`.
    fn products<'a>(
        &self,
        rows: &'a Formula<'a, F>,
        qm: &'a OnCoset<F>,
        wires @ [a, b, _]: [Expr<'a, F>; 3],
        z: Expr<'a, F>,
    ) -> Expr<'a, F> {
        let AfterProduct { lambda, w, .. } = self.after_product;
        let [fa, fb, fc] = product::factors_of_f(self.slice, rows, wires, qm.coset.shift, self.product.made_from);
        rows.column(qm) * (a * b) + (z * (lambda * w) * fa) * (fb * fc)
    }

    /// `−λ·w·(z(ωX) + L_(T−1)·(p − 1))·g`, given `wire + η·S` for each wire.
    fn successor<'a>(
        &self,
        rows: &'a Formula<'a, F>,
        first_row: &'a OnCoset<F>,
        wires_plus_sigmas: [Expr<'a, F>; 3],
        z: &'a OnCoset<F>,
    ) -> Expr<'a, F> {
        let AfterProduct { lambda, w, .. } = self.after_product;
        let lagrange = |row: usize| rows.rotated(first_row, first_row.len() - row);
        // g_s = wire_s + η·(S_s + δ·μ^i + Σ change·L_row) + γ, with the sum over the links apart.
        let constant = product::constant_term(self.slice, self.product.made_from);
        let mut g = wires_plus_sigmas.map(|factor| factor + constant);
        for &(cell, change) in self.slice.fixed.links_outside_sigma() {
            g[cell.column as usize] += lagrange(cell.row as usize) * (self.product.made_from.eta * change);
        }
        let next =
            rows.rotated(z, 1) * (-lambda * w) + lagrange(z.len() - 1) * (lambda * w * (F::ONE - self.product.total));
        (next * g[0]) * (g[1] * g[2])
    }

    /// `λ²·w·L_0·(z − 1)`.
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

/// `N(t_j)` for each coset `j`, from `M` on each and `K` on the first.
///
/// `K` has degree 1 in `t`, so its values at `t_1` and at 1, which is on the domain, give all others:
///
/// ```text
/// K(t_j) = ρ_j·K(t_1) + (1 − ρ_j)·K(1)        where ρ_j = (t_j − 1) / (t_1 − 1)
/// ```
fn solve<F: Scalar>(slice: &Slice<F>, m: Vec<OnCoset<F>>, k: OnCoset<F>) -> Vec<OnDomain<F>> {
    let (domain, rows) = (slice.domain(), slice.formula());
    let [qa, qb, qc, .., qk] = slice.tables().selectors(&rows);
    let mut residues = match <[_; LOW_COSETS]>::try_from(m) {
        Ok(m) => {
            let ratios = m.each_ref().map(|m| (m.coset.t(domain) - F::ONE) / (k.coset.t(domain) - F::ONE));
            // M(t_j) + ρ_j·K(t_1). The two are added before they go to the domain, so that K takes one NTT.
            let mut sums = m.map(|m| m.interpolate(domain));
            {
                let (k, rows) = ({ k }.interpolate(domain), slice.formula());
                let k = rows.column(&k);
                rows.add_to(ratios.map(|ratio| k * ratio), sums.each_mut().map(|sum| &mut **sum));
            }
            let mut residues = sums.map(|sum| sum.on_domain(domain));
            // The first row of z is 1, so the start of the running product is zero on the domain, and K(1) can do
            // without it.
            let [a, b, c] = slice.wires(&rows);
            let k = qa * a + qb * b + qc * c;
            let rest = ratios.map(|ratio| qk + k * (F::ONE - ratio));
            rows.add_to(rest, residues.each_mut().map(|residue| &mut **residue));
            Vec::from(residues)
        }
        Err(m) => {
            let Ok([mut only]) = <[_; 1]>::try_from(m) else { unreachable!("the opening asks for one coset") };
            slice.formula().column(&k).add_to(&mut only);
            drop(k);
            let mut residue = only.interpolate(domain).on_domain(domain);
            qk.add_to(&mut residue);
            vec![residue]
        }
    };
    for residue in &mut residues {
        residue.iter_mut().zip(slice.public_inputs()).for_each(|(value, input)| *value -= input);
    }
    residues
}
