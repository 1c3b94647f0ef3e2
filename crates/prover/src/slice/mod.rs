//! A worker's side of the proof.
//!
//! [`Prover`] holds what outlives a batch, and a [`SliceRun`] what one slice has worked out so far. The arithmetic is
//! in [`rounds`], and what they keep within the budget is in [`memory`].

mod memory;
mod rounds;
mod run;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

pub(crate) use memory::sizes::Sizes;
pub use run::{ComputeError, SliceRun};
use tracing::{debug_span, warn};
use tutti_circuit::{Circuit, Footprint, NoWitness, Refusal, Shape, SliceId, Template, Unavailable, Witness};
use tutti_kernels::{Column, Scalar, warm_msm};

use self::memory::loaded::{Lease, LoadedCircuit, LoadedSlice, LoadedTemplate};
use self::rounds::Slice;
use crate::{Budget, Curve, Needs, Reservation, SliceKey, Task};

/// Computes any slice of one circuit, within a memory [`Budget`] that other provers may share. All of a worker's
/// threads share one for each circuit.
///
/// A task runs on the ambient rayon pool. The budget holds while the caller keeps to these rules:
/// - At most [`Prover::runs_max`] runs are alive at once, and at most as many keys are in memory. Where provers share a
///   budget, each run counts as one in its own prover's `runs_max` of the whole.
/// - Once the budget [is exceeded](Budget::is_exceeded), each prover that shares it [unloads](Prover::unload_waiting).
/// - Each key [holds](SliceKey::holding) its room in the budget.
/// - At most as many tasks run at once as the budget has threads.
pub struct Prover<C: Curve> {
    circuit: Arc<dyn Circuit<C::Scalar>>,
    loaded: Arc<LoadedCircuit<C::Scalar>>,
    /// Has the other provers in the budget leave room for this one's templates.
    share: Reservation,
    slices: Mutex<Slices<C::Scalar>>,
    /// The templates that slices share, if they do. They are kept, so that their caches stay warm while the worker has
    /// no slice. The lock is held while one is laid out, so that threads do not each lay it out.
    templates: Mutex<Vec<Arc<LoadedTemplate<C::Scalar>>>>,
}

/// A slice's layout stays loaded for as long as the slice is expected or has a run.
#[derive(Default)]
struct Slices<F: Scalar> {
    loaded: BTreeMap<SliceId, Weak<LoadedSlice<F>>>,
    /// `None` where the layout is not loaded.
    expected: BTreeMap<SliceId, Option<Arc<LoadedSlice<F>>>>,
    /// Keeps shifted keys out of the room that a usual batch takes.
    forecast: Option<Reservation>,
}

impl<C: Curve> Prover<C> {
    /// A prover that holds all that it keeps in `budget`.
    pub fn new(circuit: Arc<dyn Circuit<C::Scalar>>, budget: &Budget) -> Self {
        let shape = circuit.shape();
        let sizes = Sizes::new::<C>(&shape, circuit.footprint(), budget.threads());
        Prover {
            circuit,
            loaded: Arc::new(LoadedCircuit::new(budget.clone(), sizes, shape)),
            share: budget.join(sizes.needs()),
            slices: Mutex::default(),
            templates: Mutex::default(),
        }
    }

    /// The range of useful memory budgets for `slices` slices on `threads` threads: from the least in which they fit,
    /// to the one in which they also keep every cache that saves NTTs. Beyond that, memory only lets
    /// work be done earlier, and helps [`Prover::precompute`].
    pub fn memory_bytes_useful(
        shape: &Shape,
        footprint: Footprint,
        slices: usize,
        threads: usize,
    ) -> RangeInclusive<usize> {
        let sizes = Sizes::new::<C>(shape, footprint, threads);
        sizes.bytes_min(slices.max(1))..=sizes.bytes_with_all_caches(slices.max(1))
    }

    /// The budgets from which [`Prover::precompute`] has some room, to that in which it has all that it can use.
    pub fn memory_bytes_to_precompute(
        shape: &Shape,
        footprint: Footprint,
        slices: usize,
        threads: usize,
    ) -> RangeInclusive<usize> {
        Sizes::new::<C>(shape, footprint, threads).bytes_for_shifted_keys(slices.max(1))
    }

    /// What a prover for such a circuit needs of a budget that it shares.
    pub fn needs(shape: &Shape, footprint: Footprint, threads: usize) -> Needs {
        Sizes::new::<C>(shape, footprint, threads).needs()
    }

    /// How many runs fit in the budget with their keys, if every cache is evicted and the other provers are idle. It is
    /// at least one, and changes as those come and go.
    pub fn runs_max(&self) -> usize {
        self.loaded.sizes.runs_max(self.loaded.budget.bytes().saturating_sub(self.bytes_of_others()))
    }

    /// What the other provers in the budget take even while they are idle.
    pub fn bytes_of_others(&self) -> usize {
        self.loaded.budget.bytes_of_others(&self.share)
    }

    /// Has the other provers leave room for what the caller keeps for this circuit between runs. The most that it has
    /// kept counts, so that their `runs_max` does not go up and down.
    pub fn note_kept_bytes(&self, bytes: usize) {
        self.loaded.budget.raise_idle_bytes(&self.share, self.loaded.sizes.needs().idle_bytes + bytes);
    }

    /// Drops the layouts of the expected slices that have no run, if each has a template of its own. No other prover's
    /// `runs_max` counts those.
    pub fn unload_waiting(&self) {
        if self.loaded.sizes.footprint.own_templates {
            self.slices().expected.values_mut().filter(is_waiting).for_each(|place| *place = None);
        }
    }

    /// Sets the *expected* slices: those that this worker will usually be given, which are its home slices. Only the
    /// first [`Prover::runs_max`] count. Load their keys first, so that the room for those is not touched.
    ///
    /// It loads their layouts, fills the caches that fit beside their runs, and touches every page that those will
    /// use. The first call takes about as long as five MSMs, and other threads may run tasks meanwhile. What is warm
    /// already costs nothing.
    pub fn set_expected_slices(&self, slices: &[SliceId]) {
        let _span = debug_span!("expect", slices = slices.len()).entered();
        let LoadedCircuit { budget, sizes, shape, expected, .. } = &*self.loaded;
        let active = slices.iter().copied().filter(|&slice| slice < shape.active);
        let slices: Vec<_> = active.take(self.runs_max()).collect();
        expected.store(slices.len(), Ordering::Relaxed);
        let mut state = self.slices();
        state.forecast = Some(budget.forecast(sizes.usual_batch_bytes(slices.len())));
        state.expected = slices.iter().map(|&slice| (slice, state.get(slice))).collect();
        drop(state);

        // With a lease for each, the caches get the room and the worth that they will have in a batch.
        let load = |&slice| self.load(slice).inspect_err(|error| warn!(slice, "not warming: {error}")).ok();
        let leases: Vec<_> = slices.iter().filter_map(load).map(Lease::new).collect();
        leases.iter().for_each(|lease| lease.slice.fill_caches());
        self.touch_pages(sizes.batch_columns(leases.len()));
        warm_msm::<C::G1>(shape.rows());
    }

    /// Does a part of the work that makes an expected slice's MSMs faster with this key, where memory is free. Returns
    /// false once there is nothing to do.
    ///
    /// Call it when there is no task to run. A call takes less time than an MSM, and all of a key's calls about as
    /// long as a slice. The result goes with `key`, and serves every circuit that uses that key.
    pub fn precompute(&self, slice: SliceId, key: &SliceKey<C>) -> bool {
        let _span = debug_span!("precompute", slice).entered();
        let state = self.slices();
        let Some(Some(loaded)) = state.expected.get(&slice).cloned() else { return false };
        let others = state.expected.values().flatten().filter(|other| other.fixed.id != slice);
        let others_without_copies = others.filter(|other| !other.has_shifted_key()).count();
        drop(state);
        key.bases.len() == self.loaded.shape.rows() && key.shift(&loaded, others_without_copies)
    }

    /// Runs [`Task::Witness`]: builds a slice's witness from its input, and checks every gate.
    pub fn start(&self, slice: SliceId, input: &[u8]) -> Result<SliceRun<C>, NoWitness> {
        self.start_with(slice, || self.circuit.witness(slice, input))
    }

    /// As [`Prover::start`], with a witness that is built elsewhere. `witness` is called once there is room for it.
    pub fn start_with<E: From<NoWitness>>(
        &self,
        slice: SliceId,
        witness: impl FnOnce() -> Result<Witness<C::Scalar>, E>,
    ) -> Result<SliceRun<C>, E> {
        let _span = debug_span!("task", slice, task = Task::Witness.name()).entered();
        if slice >= self.loaded.shape.active {
            return Err(NoWitness::from(Refusal(format!("the circuit has no slice {slice} to prove"))).into());
        }
        let lease = Lease::new(self.load(slice).map_err(NoWitness::from)?);
        let slice = Slice::new(lease.slice.fixed.clone(), witness()?).map_err(NoWitness::from)?;
        Ok(SliceRun::new(self.circuit.clone(), slice, lease))
    }

    /// Loads the data that no batch changes. If two threads load it at once, the first one wins.
    fn load(&self, slice: SliceId) -> Result<Arc<LoadedSlice<C::Scalar>>, Unavailable> {
        if let Some(loaded) = self.slices().get(slice) {
            return Ok(loaded);
        }
        let layouts_max = self.runs_max();
        self.slices().make_room(layouts_max);
        let layout = tutti_circuit::catch_panic(slice, || self.circuit.layout(slice))?;
        let new = Arc::new(LoadedSlice::new(self.load_template(&layout.template), slice, &layout));
        let mut state = self.slices();
        let loaded = state.get(slice).unwrap_or(new);
        state.loaded.insert(slice, Arc::downgrade(&loaded));
        state.expected.entry(slice).and_modify(|place| *place = Some(loaded.clone()));
        Ok(loaded)
    }

    fn load_template(&self, template: &Arc<Template<C::Scalar>>) -> Arc<LoadedTemplate<C::Scalar>> {
        let load = || Arc::new(LoadedTemplate::new(self.loaded.clone(), template.clone()));
        if self.loaded.sizes.footprint.own_templates {
            return load();
        }
        let mut templates = self.templates.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(loaded) = templates.iter().find(|loaded| Arc::ptr_eq(&loaded.prepared.tables.template, template)) {
            return loaded.clone();
        }
        // Of those that no slice uses, only as many stay as the budget has counted on.
        while templates.len() >= self.loaded.sizes.shared_templates()
            && let Some(unused) = templates.iter().position(|loaded| Arc::strong_count(loaded) == 1)
        {
            templates.remove(unused);
        }
        templates.push_mut(load()).clone()
    }

    /// Takes so many more columns from the system now, as far as the budget goes. On some virtual machines the first
    /// touch of a page costs more than an NTT over it.
    fn touch_pages(&self, columns: usize) {
        let LoadedCircuit { budget, sizes, .. } = &*self.loaded;
        let wanted = budget.lasting_pool_bytes() / sizes.column_bytes(1) + columns;
        // A column at a time, since runs that begin meanwhile may shrink the pool.
        for count in (1..=wanted).take_while(|&count| sizes.column_bytes(count) <= budget.bytes_for_pool()) {
            Column::<C::Scalar>::reserve(sizes.rows, count);
        }
    }

    fn slices(&self) -> MutexGuard<'_, Slices<C::Scalar>> {
        self.slices.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<F: Scalar> Slices<F> {
    fn get(&self, slice: SliceId) -> Option<Arc<LoadedSlice<F>>> {
        self.loaded.get(&slice)?.upgrade()
    }

    /// Drops the layout of an expected slice that has no run, if one more would be too many.
    fn make_room(&mut self, layouts_max: usize) {
        self.loaded.retain(|_, loaded| loaded.strong_count() > 0);
        if self.loaded.len() >= layouts_max
            && let Some(place) = self.expected.values_mut().find(is_waiting)
        {
            *place = None;
        }
    }
}

/// Whether an expected slice's layout is loaded, and has no run.
fn is_waiting<T>(place: &&mut Option<Arc<T>>) -> bool {
    place.as_ref().is_some_and(|loaded| Arc::strong_count(loaded) == 1)
}
