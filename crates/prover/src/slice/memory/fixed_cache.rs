//! Fixed polynomials on cosets, for all the runs that share them.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tracing::debug_span;
use tutti_kernels::Scalar;

use super::sizes::Sizes;
use super::{OnCosets, worth};
use crate::budget::{Budget, Cached, Size, Worth};
use crate::slice::rounds::Fixed;
use crate::slice::rounds::basis::Coset;
use crate::slice::rounds::quotient::{FixedPolynomial, HIGH_COSETS, LOW_COSETS};

pub struct FixedCache<F: Scalar> {
    /// The cosets are those of round 3, unless this is the cache for one `α`.
    alpha: Option<F>,
    /// How many runs read this cache.
    pub readers: Arc<AtomicUsize>,
    polynomials: Mutex<BTreeMap<FixedPolynomial, Entry<F>>>,
}

enum Entry<F: Scalar> {
    /// A task is working it out. Others do not wait for that.
    Filling,
    Filled(Cached<OnCosets<F>>),
}

impl<F: Scalar> FixedCache<F> {
    pub fn for_round_3() -> Self {
        FixedCache { alpha: None, readers: Arc::default(), polynomials: Mutex::default() }
    }

    pub fn at_alpha(alpha: F, readers: Arc<AtomicUsize>) -> Self {
        FixedCache { alpha: Some(alpha), readers, polynomials: Mutex::default() }
    }

    pub fn get(&self, polynomial: FixedPolynomial) -> Option<Arc<OnCosets<F>>> {
        match self.polynomials().get(&polynomial)? {
            Entry::Filling => None,
            Entry::Filled(cached) => cached.get(),
        }
    }

    pub fn worth(&self, polynomial: FixedPolynomial) -> Worth {
        let for_each_reader = worth::of_fixed(polynomial, self.cosets(polynomial).len());
        Worth { for_each_reader, readers: Some(self.readers.clone()) }
    }

    /// The polynomial, which is worked out and kept if it is missing and the budget has room for it.
    pub fn fill(
        &self,
        fixed: &Fixed<F>,
        budget: &Budget,
        sizes: &Sizes,
        polynomial: FixedPolynomial,
    ) -> Option<Arc<OnCosets<F>>> {
        let (cosets, worth) = (self.cosets(polynomial), self.worth(polynomial));
        let mut polynomials = self.polynomials();
        match polynomials.get(&polynomial) {
            Some(Entry::Filling) => return None,
            Some(Entry::Filled(cached)) if let Some(values) = cached.get() => return Some(values),
            _ => {}
        }
        let size = Size { is_lasting: self.alpha.is_none(), ..sizes.columns(cosets.len()) };
        let room = budget.claim(size, worth.now())?;
        polynomials.insert(polynomial, Entry::Filling);
        drop(polynomials);

        let values = Arc::new(on_cosets(fixed, polynomial, cosets));
        self.polynomials().insert(polynomial, Entry::Filled(room.keep(values.clone(), worth)));
        Some(values)
    }

    /// Where the quotient reads a polynomial.
    fn cosets(&self, polynomial: FixedPolynomial) -> Vec<Coset<F>> {
        match (self.alpha, polynomial) {
            (Some(alpha), _) => Coset::through(alpha),
            (None, FixedPolynomial::Linear(_)) => Coset::first(1),
            (None, FixedPolynomial::Fifth(_)) => Coset::first(HIGH_COSETS),
            (None, _) => Coset::first(LOW_COSETS),
        }
    }

    fn polynomials(&self) -> MutexGuard<'_, BTreeMap<FixedPolynomial, Entry<F>>> {
        self.polynomials.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn on_cosets<F: Scalar>(fixed: &Fixed<F>, polynomial: FixedPolynomial, cosets: Vec<Coset<F>>) -> OnCosets<F> {
    let _span = debug_span!("fill_cache", ?polynomial).entered();
    let mut coefficients = None;
    let on_coset = |coset| {
        polynomial.closed_form(&fixed.domain, coset).unwrap_or_else(|| {
            let interpolate = || polynomial.on_domain(fixed).interpolate(&fixed.domain);
            coefficients.get_or_insert_with(interpolate).on_coset(&fixed.domain, coset)
        })
    };
    cosets.into_iter().map(on_coset).map(Arc::new).collect()
}
