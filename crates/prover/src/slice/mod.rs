//! A worker's side of the proof.
//!
//! [`Prover`] holds what outlives a batch, and a [`SliceRun`] what one slice has worked out so far. The arithmetic is
//! in [`rounds`], and what to keep within the budget is decided in [`memory`].

mod memory;
mod rounds;
mod run;

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, PoisonError};

pub use run::{ComputeError, SliceRun};
use tracing::{debug_span, warn};
use tutti_circuit::{Circuit, Footprint, NoWitness, Refusal, Shape, SliceId, Unavailable};
use tutti_kernels::{Domain, warm_msm};

use self::memory::{MemoryPool, Sizes};
use self::rounds::{Fixed, PreparedTemplate, Slice};
use crate::fixed::Relabelling;
use crate::{Curve, SliceKey, Task};

/// Computes any slice of one circuit, within a memory budget. All of a worker's threads share one.
///
/// A task runs on the ambient rayon pool. The budget holds while the caller keeps to these rules:
/// - At most [`Prover::runs_max`] runs are alive at once, and at most as many keys are in memory.
/// - A key is in memory only while its slice is [expected](Prover::set_expected_slices) or has a run. Load it after
///   [`Prover::start`], which makes room for it.
/// - At most `threads` tasks run at once.
pub struct Prover<C: Curve> {
    circuit: Arc<dyn Circuit<C::Scalar>>,
    shape: Shape,
    domain: Arc<Domain<C::Scalar>>,
    memory: Arc<MemoryPool<C::Scalar>>,
    /// Held while a template that slices share is laid out, so that threads do not each lay it out.
    preparing: Option<Mutex<()>>,
}

impl<C: Curve> Prover<C> {
    /// A prover that keeps within `budget_bytes`, keys included, on `threads` threads in all.
    pub fn new(circuit: Arc<dyn Circuit<C::Scalar>>, budget_bytes: usize, threads: usize) -> Self {
        let shape = circuit.shape();
        let footprint = circuit.footprint();
        Prover {
            circuit,
            shape,
            domain: Arc::new(Domain::new(shape.rows_log2)),
            memory: MemoryPool::new(Sizes::new::<C>(&shape, footprint, threads), budget_bytes),
            preparing: (!footprint.own_templates).then(Mutex::default),
        }
    }

    /// The range of useful memory budgets for `slices` slices on `threads` threads: from the least in which they fit,
    /// to the one in which they also keep every cache. Beyond that, memory only helps [`Prover::precompute`].
    pub fn memory_bytes_useful(
        shape: &Shape,
        footprint: Footprint,
        slices: usize,
        threads: usize,
    ) -> RangeInclusive<usize> {
        let sizes = Sizes::new::<C>(shape, footprint, threads);
        sizes.bytes_min(slices.max(1))..=sizes.bytes_with_all_caches(slices.max(1))
    }

    /// How many runs fit in the budget with their keys, if every cache is evicted. It is at least one.
    pub fn runs_max(&self) -> usize {
        self.memory.runs_max()
    }

    /// How many runs fit without evicting a cache of fixed columns, given the last [`Prover::set_expected_slices`]. It
    /// is at least one, and at least the number of expected slices.
    pub fn runs_max_with_caches(&self) -> usize {
        self.memory.runs_max_with_caches()
    }

    /// Sets the *expected* slices: those that this worker will usually be given, which are its home slices. Only the
    /// first [`Prover::runs_max`] count.
    ///
    /// It sets their memory aside, fills the caches that fit beside them, and touches every page that their runs
    /// will use. The first call takes about as long as five MSMs, and other threads may run tasks meanwhile. What is
    /// warm already costs nothing.
    pub fn set_expected_slices(&self, slices: &[SliceId]) {
        let _span = debug_span!("expect", slices = slices.len()).entered();
        let active = slices.iter().copied().filter(|&slice| slice < self.shape.active);
        let slices: Vec<_> = active.take(self.runs_max()).collect();
        self.memory.set_expected_slices(&slices);
        // All layouts come first, since the plan for the caches depends on which slices share a template.
        let load = |&slice| self.fixed(slice).inspect_err(|error| warn!(slice, "not warming: {error}")).ok();
        let loaded: Vec<_> = slices.iter().filter_map(load).collect();
        loaded.iter().for_each(|fixed| self.memory.fill_caches(fixed));
        self.memory.touch_pages();
        warm_msm::<C::G1>(self.shape.rows());
    }

    /// Does a part of the work that makes an expected slice's MSMs faster with this key, where memory is free. Returns
    /// false once there is nothing to do.
    ///
    /// Call it when there is no task to run. A call takes less time than an MSM, and all of a key's calls about as
    /// long as a slice. The result lasts while the slice is expected and `key` is the one that its tasks are given.
    pub fn precompute(&self, slice: SliceId, key: &SliceKey<C>) -> bool {
        let _span = debug_span!("precompute", slice).entered();
        key.bases.len() == self.shape.rows() && self.memory.shift_key(slice, key.id, &key.bases)
    }

    /// Runs [`Task::Witness`]: builds a slice's witness from its input, and checks every gate.
    pub fn start(&self, slice: SliceId, input: &[u8]) -> Result<SliceRun<C>, NoWitness> {
        let _span = debug_span!("task", slice, task = Task::Witness.name()).entered();
        if slice >= self.shape.active {
            return Err(Refusal(format!("the circuit has no slice {slice} to prove")).into());
        }
        let lease = self.memory.lease(slice);
        let fixed = self.fixed(slice)?;
        let witness = self.circuit.witness(slice, input)?;
        Ok(SliceRun::new(Slice::new(fixed, witness)?, lease))
    }

    /// Loads the data that no batch changes, for a slice that is expected or has a lease. The memory pool keeps it for
    /// as long as either holds.
    fn fixed(&self, slice: SliceId) -> Result<Arc<Fixed<C::Scalar>>, Unavailable> {
        if let Some(fixed) = self.memory.fixed(slice) {
            return Ok(fixed);
        }
        let layout = self.circuit.layout(slice)?;
        let _preparing = self.preparing.as_ref().map(|lock| lock.lock().unwrap_or_else(PoisonError::into_inner));
        let prepare = || Arc::new(PreparedTemplate::new(layout.template.clone(), self.shape.rows_log2));
        let prepared = self.memory.prepared(&layout.template).unwrap_or_else(prepare);
        let relabelling = Relabelling::new(&self.shape, slice, &layout, &prepared.tables);
        let fixed = Fixed { id: slice, shape: self.shape, domain: self.domain.clone(), prepared, relabelling };
        Ok(self.memory.keep_fixed(fixed, &layout))
    }
}
