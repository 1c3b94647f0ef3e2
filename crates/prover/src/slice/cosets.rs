//! Columns on the cosets where the quotient is worked out, and the weights that bring its pieces back from there.
//!
//! Write a polynomial as `N = Σ N_k·X^(kT)`, with each `N_k` of degree below `T`. On coset `j`, which is the domain
//! times `u^j`, `X^T` is the constant `t_j = u^(jT)`. So the values there give the *residue* `r_j = Σ N_k·t_j^k`: one
//! value of `N` seen as a polynomial in `t`. Coset 0 is the domain itself, where values cost no NTT.

use std::borrow::Cow;
use std::sync::OnceLock;

use tutti_kernels::{Column, Domain, Formula, Scalar};

use super::Slice;
use super::commitment::Sets;
use super::stage::{Meter, NTT_COST};
use crate::fixed::Tables;

/// On how many cosets beside the domain each of `Qa`, `Qb`, `Qc`, `Qm`, `Qa5` and `Qb5` is needed. `Qk` is on none.
/// The fewer, the more NTTs each cached column saves, so this is also the order in which they are cached.
const SELECTOR_COSETS: [usize; 6] = [1, 1, 1, 3, 5, 5];

/// The columns that it takes to cache every selector.
pub(super) const CACHED_COLUMNS_MAX: usize = 16;

/// What coset `j` is the domain times.
pub(super) fn shift<F: Scalar>(coset: usize) -> F {
    F::GENERATOR.pow([coset as u64])
}

/// `t_j`.
pub(super) fn node<F: Scalar>(rows: usize, coset: usize) -> F {
    shift::<F>(coset).pow([rows as u64])
}

/// For an `N` of `PARTS` parts, `weights[k][j]` is the weight of `r_j` in piece `k` of `⌊N / (X^T − 1)⌋`.
pub(super) fn quotient_weights<F: Scalar, const PARTS: usize>(rows: usize) -> Vec<[F; PARTS]> {
    // In t, the quotient is (N(t) − r_0) / (t − 1). Interpolate it through t_1, t_2, …
    let nodes: [F; PARTS] = std::array::from_fn(|coset| node(rows, coset));
    let mut weights = vec![[F::ZERO; PARTS]; PARTS - 1];
    for j in 1..PARTS {
        let (mut basis, mut divisor) = (vec![F::ONE], nodes[j] - F::ONE);
        for other in (1..PARTS).filter(|&other| other != j).map(|other| nodes[other]) {
            basis.insert(0, F::ZERO);
            (1..basis.len()).for_each(|k| basis[k - 1] = basis[k - 1] - basis[k] * other);
            divisor *= nodes[j] - other;
        }
        for (piece, coefficient) in weights.iter_mut().zip(basis) {
            piece[j] = coefficient / divisor;
            piece[0] -= coefficient / divisor;
        }
    }
    weights
}

/// A template's tables, and those of its selectors' cosets that the budget has room for.
pub(super) struct Prepared<F: Scalar> {
    pub tables: Tables<F>,
    pub sets: [Option<Sets>; 3],
    cached: OnceLock<[Vec<Column<F>>; 6]>,
}

impl<F: Scalar> Prepared<F> {
    pub fn new(tables: Tables<F>) -> Self {
        let sets = tables.variables.each_ref().map(|column| Sets::new(column, tables.template.variables));
        Prepared { tables, sets, cached: OnceLock::new() }
    }

    /// Computes and keeps at most `columns_max` columns.
    pub fn cache(&self, domain: &Domain<F>, mut columns_max: usize) {
        let cosets = |selector: usize| {
            let needed = if self.tables.plain && selector >= 4 { 0 } else { SELECTOR_COSETS[selector] };
            let count = needed.min(columns_max);
            columns_max -= count;
            let mut coefficients = None;
            let on = |coset| {
                let coefficients = coefficients.get_or_insert_with(|| domain.interpolate(&self.values(selector)));
                domain.evaluate_coset(coefficients, shift(coset))
            };
            (1..=count).map(on).collect()
        };
        self.cached.get_or_init(|| std::array::from_fn(cosets));
    }

    fn values(&self, selector: usize) -> Column<F> {
        self.tables.selectors(&Formula::new(self.tables.rows()))[selector].collect()
    }
}

/// A column, to be read on one coset after another.
pub(super) struct Extension<'a, F: Scalar> {
    slice: &'a Slice<F>,
    values: Box<dyn Fn() -> Cow<'a, Column<F>> + Send + 'a>,
    coefficients: Option<Column<F>>,
    cached: &'a [Column<F>],
}

impl<'a, F: Scalar> Extension<'a, F> {
    /// Of the column that `values` computes on the domain.
    pub fn new(slice: &'a Slice<F>, values: impl Fn() -> Column<F> + Send + 'a) -> Self {
        Extension { slice, values: Box::new(move || Cow::Owned(values())), coefficients: None, cached: &[] }
    }

    /// Of a column that is at hand.
    pub fn of(slice: &'a Slice<F>, values: &'a Column<F>) -> Self {
        Extension { slice, values: Box::new(move || Cow::Borrowed(values)), coefficients: None, cached: &[] }
    }

    pub fn wire(slice: &'a Slice<F>, column: usize) -> Self {
        Self::new(slice, move || slice.wire(column))
    }

    pub fn selector(slice: &'a Slice<F>, selector: usize) -> Self {
        let cached = slice.prepared.cached.get().map_or(&[][..], |cached| &cached[selector]);
        Extension { cached, ..Self::new(slice, move || slice.prepared.values(selector)) }
    }

    /// The values on `coset`. Go from the highest coset down: at coset 1 the coefficients are let go.
    pub async fn on(&mut self, coset: usize, meter: &Meter) -> Cow<'a, Column<F>> {
        let kept = self.coefficients.take();
        if let Some(values) = self.cached.get(coset - 1) {
            return Cow::Borrowed(values);
        }
        let cost = if kept.is_some() { NTT_COST } else { 2.0 * NTT_COST };
        let coefficients = kept.unwrap_or_else(|| self.slice.domain.interpolate(&(self.values)()));
        let values = self.slice.domain.evaluate_coset(&coefficients, shift(coset));
        self.coefficients = Some(coefficients).filter(|_| !self.slice.lean && coset > self.cached.len() + 1);
        meter.spent(cost).await;
        Cow::Owned(values)
    }
}
