//! What is worked out once for a template, and serves every batch of every slice that has it.

use std::array;
use std::sync::OnceLock;

use tutti_kernels::{Column, Domain, Formula, Scalar};

use super::commitment::Sets;
use super::quotient::shift;
use crate::fixed::Tables;

/// On how many cosets beside the domain each of `Qa`, `Qb`, `Qc`, `Qm`, `Qa5` and `Qb5` is needed. `Qk` is on none.
/// The fewer, the more NTTs each cached column saves, so this is also the order in which they are cached.
const SELECTOR_COSETS: [usize; 6] = [1, 1, 1, 3, 5, 5];

/// The columns that it takes to cache the selectors of a plain gate.
pub(super) const LOW_SELECTOR_COLUMNS: usize = 6;
/// The same for all selectors.
pub(super) const SELECTOR_COLUMNS: usize = 16;
/// The same for `Sa`, `Sb` and `Sc`, which help only all together.
pub(super) const SIGMA_COLUMNS: usize = 9;

/// Which fixed columns to keep on their cosets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Caching {
    pub selector_columns: usize,
    pub sigmas: bool,
}

pub(super) struct Prepared<F: Scalar> {
    pub tables: Tables<F>,
    /// By wire.
    pub sets: [Option<Sets>; 3],
    cache: OnceLock<Cache<F>>,
}

/// Fixed columns on coset 1, 2 and so on, as far as the budget goes.
pub(super) struct Cache<F: Scalar> {
    pub selectors: [Vec<Column<F>>; 6],
    /// Those of the template: a slice adds its own [`Relabelling`](crate::fixed::Relabelling).
    pub sigmas: Option<[Vec<Column<F>>; 3]>,
}

impl<F: Scalar> Prepared<F> {
    pub fn new(tables: Tables<F>) -> Self {
        let sets = tables.variables.each_ref().map(|column| Sets::new(column, tables.template.variables));
        Prepared { tables, sets, cache: OnceLock::new() }
    }

    /// `None` until it is filled.
    pub fn cache(&self) -> Option<&Cache<F>> {
        self.cache.get()
    }

    pub fn fill_cache(&self, domain: &Domain<F>, Caching { mut selector_columns, sigmas }: Caching) {
        let extend = |values: Column<F>, cosets| {
            let coefficients = domain.interpolate(&values);
            (1..=cosets).map(|coset| domain.evaluate_coset(&coefficients, shift(coset))).collect()
        };
        let selector = |selector: usize| {
            let needed = if self.tables.plain && selector >= 4 { 0 } else { SELECTOR_COSETS[selector] };
            let cosets = needed.min(selector_columns);
            selector_columns -= cosets;
            if cosets == 0 { Vec::new() } else { extend(self.selector(selector), cosets) }
        };
        let sigma = |column| extend(self.tables.sigma(&Formula::new(domain.size()), column).collect(), 3);
        let cache = Cache { selectors: array::from_fn(selector), sigmas: sigmas.then(|| array::from_fn(sigma)) };
        let _already_filled = self.cache.set(cache);
    }

    /// One selector's values on the domain.
    pub fn selector(&self, selector: usize) -> Column<F> {
        let Tables { palette, gates, .. } = &self.tables;
        Column::from_fn(gates.len(), |row| palette[selector][gates[row] as usize])
    }
}
