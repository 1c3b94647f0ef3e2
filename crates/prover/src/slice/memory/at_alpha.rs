//! What rounds 4 and 5 need at `α` that is the same for all slices with one template. It goes with the last of their runs.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use tutti_kernels::{Column, Scalar};

use super::fixed_cache::FixedCache;
use super::loaded::LoadedSlice;
use super::worth;
use crate::budget::{Cached, Worth};

pub struct AtAlpha<F: Scalar> {
    pub alpha: F,
    /// The template's polynomials on the coset of `α`.
    pub(super) cache: FixedCache<F>,
    lagranges: Mutex<Option<Cached<Column<F>>>>,
    /// The template's selectors and permutation polynomials at `α`.
    values: OnceLock<([F; 7], [F; 3])>,
}

impl<F: Scalar> AtAlpha<F> {
    /// The one that the template's other runs have, if it is for this `alpha`, or else a new one.
    pub fn shared(slice: &LoadedSlice<F>, alpha: F) -> Arc<Self> {
        let mut latest = slice.template.at_alpha.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(shared) = latest.upgrade().filter(|shared| shared.alpha == alpha) {
            return shared;
        }
        let cache = FixedCache::at_alpha(alpha, slice.template.cache.readers.clone());
        let new = Arc::new(AtAlpha { alpha, cache, lagranges: Mutex::default(), values: OnceLock::new() });
        *latest = Arc::downgrade(&new);
        new
    }

    /// `L_row(α)` for each row.
    pub fn lagranges(&self, slice: &LoadedSlice<F>) -> Arc<Column<F>> {
        let cached = || self.lagranges.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(lagranges) = cached().as_ref().and_then(Cached::get) {
            return lagranges;
        }
        let lagranges = Arc::new(slice.fixed.domain.lagrange_at(self.alpha, F::ONE));
        let worth = Worth { for_each_reader: worth::LAGRANGES, readers: Some(self.cache.readers.clone()) };
        let room = slice.budget().claim(slice.sizes().columns(1), worth.now());
        *cached() = room.map(|room| room.keep(lagranges.clone(), worth));
        lagranges
    }

    /// The template's selectors and permutation polynomials at `α`.
    pub fn values(&self, slice: &LoadedSlice<F>, lagranges: &[F]) -> ([F; 7], [F; 3]) {
        // Two threads that get here at once both compute this. Neither may block on the other, whose rayon pool might
        // need the blocked thread.
        let values = self.values.get().copied().unwrap_or_else(|| slice.fixed.tables().evaluate(lagranges));
        *self.values.get_or_init(|| values)
    }
}
