//! What rounds 4 and 5 need at `α` that is the same for all slices with one template. It goes with the last of their runs.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use tutti_kernels::{Column, Domain, Scalar};

use super::fixed_cache::FixedCache;
use super::sizes::Sizes;
use super::worth;
use crate::budget::{Budget, Cached, Worth};
use crate::fixed::Tables;

pub struct AtAlpha<F: Scalar> {
    pub alpha: F,
    /// The template's polynomials on the coset of `α`.
    pub(super) cache: FixedCache<F>,
    lagranges: Mutex<Option<Cached<Column<F>>>>,
    /// The template's selectors and permutation polynomials at `α`.
    values: OnceLock<([F; 7], [F; 3])>,
}

impl<F: Scalar> AtAlpha<F> {
    /// `readers` counts the template's runs.
    pub(super) fn new(alpha: F, readers: Arc<AtomicUsize>) -> Self {
        let cache = FixedCache::at_alpha(alpha, readers);
        AtAlpha { alpha, cache, lagranges: Mutex::default(), values: OnceLock::new() }
    }

    /// `L_row(α)` for each row.
    pub(super) fn lagranges(&self, domain: &Domain<F>, budget: &Budget, sizes: &Sizes) -> Arc<Column<F>> {
        let cached = || self.lagranges.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(lagranges) = cached().as_ref().and_then(Cached::get) {
            return lagranges;
        }
        let lagranges = Arc::new(domain.lagrange_at(self.alpha, F::ONE));
        let worth = Worth { for_each_reader: worth::LAGRANGES, readers: Some(self.cache.readers.clone()) };
        let room = budget.claim(sizes.columns(1), worth.now());
        *cached() = room.map(|room| room.keep(lagranges.clone(), worth));
        lagranges
    }

    /// The template's selectors and permutation polynomials at `α`.
    pub fn values(&self, tables: &Tables<F>, lagranges: &[F]) -> ([F; 7], [F; 3]) {
        // Two threads that get here at once both compute this. Neither may block on the other, whose rayon pool might
        // need the blocked thread.
        let values = self.values.get().copied().unwrap_or_else(|| tables.evaluate(lagranges));
        *self.values.get_or_init(|| values)
    }
}
