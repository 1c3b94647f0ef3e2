//! What no batch changes, with its caches: for a circuit, for a template and for a slice. Each holds the one before,
//! and a run holds its slice through a [`Lease`].

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use tutti_circuit::{Layout, Shape, SliceId, Template};
use tutti_kernels::{Column, Domain, Scalar};

use super::OnCosets;
use super::at_alpha::AtAlpha;
use super::fixed_cache::FixedCache;
use super::shifted_sets::ShiftedSets;
use super::sizes::Sizes;
use crate::budget::Size;
use crate::fixed::Relabelling;
use crate::shared_caches::Origin;
use crate::slice::rounds::quotient::FixedPolynomial;
use crate::slice::rounds::{Fixed, PreparedTemplate};
use crate::{Budget, Reservation};

pub struct LoadedCircuit<F: Scalar> {
    pub budget: Budget,
    pub sizes: Sizes,
    pub shape: Shape,
    /// How many slices a batch is expected to bring.
    pub expected: AtomicUsize,
    domain: Arc<Domain<F>>,
    /// For `L_0`.
    cache: FixedCache<F>,
}

pub struct LoadedTemplate<F: Scalar> {
    pub prepared: Arc<PreparedTemplate<F>>,
    origin: Origin,
    cache: Arc<FixedCache<F>>,
    /// For the latest `α`, while some run holds it.
    at_alpha: Mutex<Weak<AtAlpha<F>>>,
    circuit: Arc<LoadedCircuit<F>>,
    _room: Reservation,
}

pub struct LoadedSlice<F: Scalar> {
    pub fixed: Arc<Fixed<F>>,
    caches: Arc<SliceCaches<F>>,
    pub template: Arc<LoadedTemplate<F>>,
    _room: Reservation,
}

struct SliceCaches<F: Scalar> {
    /// For an `S` that is not the template's.
    fixed: FixedCache<F>,
    shifted_sets: ShiftedSets<F::Group>,
}

/// A run's room in the budget. It also counts the run as a reader of its slice's caches.
pub struct Lease<F: Scalar> {
    pub slice: Arc<LoadedSlice<F>>,
    _rooms: [Reservation; 2],
}

impl<F: Scalar> LoadedCircuit<F> {
    pub fn new(budget: Budget, sizes: Sizes, shape: Shape) -> Self {
        let domain = Arc::new(Domain::new(shape.rows_log2));
        LoadedCircuit { budget, sizes, shape, expected: 0.into(), domain, cache: FixedCache::for_round_3() }
    }
}

impl<F: Scalar> LoadedTemplate<F> {
    pub fn new(circuit: Arc<LoadedCircuit<F>>, template: Arc<Template<F>>) -> Self {
        let _room = circuit.budget.reserve(circuit.sizes.template_bytes(template.gates.len()));
        let prepared = Arc::new(PreparedTemplate::new(template, circuit.shape.rows_log2));
        let origin = Origin::of_template(&prepared.tables);
        let cache = circuit.budget.shared_caches().get_or_insert_with(origin, FixedCache::for_round_3);
        LoadedTemplate { prepared, origin, cache, at_alpha: Mutex::default(), circuit, _room }
    }
}

impl<F: Scalar> LoadedSlice<F> {
    pub fn new(template: Arc<LoadedTemplate<F>>, id: SliceId, layout: &Layout<F>) -> Self {
        let LoadedCircuit { budget, sizes, shape, domain, .. } = &*template.circuit;
        let _room = budget.reserve(sizes.links_bytes(layout.links.len()));
        let relabelling = Relabelling::new(shape, id, layout, &template.prepared.tables);
        let fixed =
            Fixed { id, shape: *shape, domain: domain.clone(), prepared: template.prepared.clone(), relabelling };
        let empty = || SliceCaches { fixed: FixedCache::for_round_3(), shifted_sets: ShiftedSets::default() };
        let caches = budget.shared_caches().get_or_insert_with(Origin::of_slice(template.origin, &fixed), empty);
        LoadedSlice { fixed: Arc::new(fixed), caches, template, _room }
    }

    pub(super) fn shifted_sets(&self) -> &ShiftedSets<F::Group> {
        &self.caches.shifted_sets
    }

    pub fn budget(&self) -> &Budget {
        &self.template.circuit.budget
    }

    pub fn sizes(&self) -> &Sizes {
        &self.template.circuit.sizes
    }

    /// Fills each of the slice's caches of fixed polynomials that there is room for.
    pub fn fill_caches(&self) {
        for polynomial in FixedPolynomial::all(self.fixed.tables().plain) {
            self.fill(self.cache_of(polynomial), polynomial);
        }
    }

    /// [`FixedCache::fill`], from this slice.
    pub(super) fn fill(&self, cache: &FixedCache<F>, polynomial: FixedPolynomial) -> Option<Arc<OnCosets<F>>> {
        cache.fill(&self.fixed, self.budget(), self.sizes(), polynomial)
    }

    /// What the template's other runs have at `alpha`, or else a new one.
    pub fn at_alpha(&self, alpha: F) -> Arc<AtAlpha<F>> {
        let mut latest = self.template.at_alpha.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(shared) = latest.upgrade().filter(|shared| shared.alpha == alpha) {
            return shared;
        }
        let new = Arc::new(AtAlpha::new(alpha, self.template.cache.readers.clone()));
        *latest = Arc::downgrade(&new);
        new
    }

    /// [`AtAlpha::lagranges`], within this slice's budget.
    pub fn lagranges(&self, at_alpha: &AtAlpha<F>) -> Arc<Column<F>> {
        at_alpha.lagranges(&self.fixed.domain, self.budget(), self.sizes())
    }

    /// How many runs have this slice's template.
    pub fn runs_of_template(&self) -> usize {
        self.template.cache.readers.load(Ordering::Relaxed)
    }

    /// How many of the circuit's runs each thread goes through in a round.
    pub fn runs_per_thread(&self) -> f32 {
        (self.runs_of_circuit() as f32 / self.sizes().threads as f32).max(1.0)
    }

    /// Whether every run of a batch can keep every cache.
    pub fn has_ample_memory(&self) -> bool {
        let runs = self.runs_of_circuit().max(self.template.circuit.expected.load(Ordering::Relaxed));
        self.sizes().batch_bytes(runs) <= self.budget().bytes_for_batch()
    }

    /// Where one of the slice's fixed polynomials is cached for round 3.
    pub(super) fn cache_of(&self, polynomial: FixedPolynomial) -> &FixedCache<F> {
        match polynomial {
            FixedPolynomial::FirstRow => &self.template.circuit.cache,
            _ if self.has_own(polynomial) => &self.caches.fixed,
            _ => &self.template.cache,
        }
    }

    /// Whether the polynomial differs from the template's.
    pub(super) fn has_own(&self, polynomial: FixedPolynomial) -> bool {
        matches!(polynomial, FixedPolynomial::Sigma(column) if self.fixed.has_own_sigma(column))
    }

    fn runs_of_circuit(&self) -> usize {
        self.template.circuit.cache.readers.load(Ordering::Relaxed)
    }

    fn readers(&self) -> [&AtomicUsize; 3] {
        [&self.template.circuit.cache, &*self.template.cache, &self.caches.fixed].map(|cache| &*cache.readers)
    }
}

impl<F: Scalar> Lease<F> {
    pub fn new(slice: Arc<LoadedSlice<F>>) -> Self {
        for readers in slice.readers() {
            readers.fetch_add(1, Ordering::Relaxed);
        }
        let (budget, sizes) = (slice.budget(), slice.sizes());
        let witness_bytes = slice.fixed.tables().template.variables as usize * size_of::<F>();
        let witness = budget.require(Size { bytes: witness_bytes, is_pooled: false, is_lasting: false });
        let z = budget.require_for_run(sizes.columns(1), sizes.task_bytes(), sizes.thread_bytes);
        Lease { _rooms: [witness, z], slice }
    }

    /// Keeps the room, for the same slice with other links.
    pub fn move_to(&mut self, slice: Arc<LoadedSlice<F>>) {
        slice.caches.fixed.readers.fetch_add(1, Ordering::Relaxed);
        self.slice.caches.fixed.readers.fetch_sub(1, Ordering::Relaxed);
        self.slice = slice;
    }
}

impl<F: Scalar> Drop for Lease<F> {
    fn drop(&mut self) {
        for readers in self.slice.readers() {
            readers.fetch_sub(1, Ordering::Relaxed);
        }
    }
}
