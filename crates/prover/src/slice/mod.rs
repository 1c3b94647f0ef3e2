//! A worker's side of the proof.
//!
//! [`Prover`] holds what outlives a batch, and [`SliceRun`] decides what a piece needs. The rounds' arithmetic is in
//! `product`, `quotient` and `opening`, as functions of a [`Slice`].

mod budget;
mod commitment;
mod opening;
mod prepared;
mod product;
mod quotient;
mod run;
mod stage;

use std::array;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub use run::{ComputeError, SliceRun};
use tutti_circuit::{Circuit, Refusal, Shape, SliceId, Template, UNUSED};
use tutti_kernels::{Column, Domain, Expr, Formula, Msm, Scalar};

use self::budget::Plan;
use self::prepared::Prepared;
use self::quotient::Room;
use crate::Curve;
use crate::fixed::{Relabelling, Tables};

/// The most memory that one more thread takes, on either curve and at any size.
pub const THREAD_BYTES_MAX: usize = 10 << 20;

/// Computes any slice of one circuit, within a memory budget. One serves all of a worker's threads and runs.
pub struct Prover<C: Curve> {
    circuit: Arc<dyn Circuit<C::Scalar>>,
    shape: Shape,
    plan: Plan,
    domain: Arc<Domain<C::Scalar>>,
    templates: Mutex<Templates<C::Scalar>>,
    room: Arc<Room<C::Scalar>>,
    msm_count: Arc<AtomicU64>,
}

/// The templates at hand. Most circuits have just one, or one more for their first or last slice.
struct Templates<F: Scalar> {
    warm: Option<Arc<Prepared<F>>>,
    latest: Option<Arc<Prepared<F>>>,
}

impl<C: Curve> Prover<C> {
    /// Plans to hold `runs_wanted` runs at once in `memory_bytes_max`, which counts one [`SliceKey`](crate::SliceKey)
    /// for each run, and the threads of the ambient pool. Memory to spare makes the runs faster. With too little, fewer
    /// fit: see [`Prover::runs_max`].
    pub fn new(circuit: Arc<dyn Circuit<C::Scalar>>, memory_bytes_max: usize, runs_wanted: usize) -> Self {
        let shape = circuit.shape();
        let other_threads = (rayon::current_num_threads() - 1) * Msm::<C::G1>::thread_bytes(shape.rows());
        let plan = Plan::new::<C>(&shape, memory_bytes_max.saturating_sub(other_threads), runs_wanted);
        Prover {
            circuit,
            shape,
            plan,
            domain: Arc::new(Domain::new(shape.rows_log2)),
            templates: Mutex::new(Templates { warm: None, latest: None }),
            room: Room::new(plan),
            msm_count: Arc::default(),
        }
    }

    /// The least memory that `runs` runs fit in, and the most that makes them any faster, on one thread.
    /// Each further thread takes up to [`THREAD_BYTES_MAX`].
    pub fn memory_bytes_useful(shape: &Shape, runs: usize) -> std::ops::RangeInclusive<usize> {
        Plan::bytes_useful::<C>(shape, runs)
    }

    /// How many runs fit in the budget at once. It is at least one, whatever the budget.
    pub fn runs_max(&self) -> usize {
        self.plan.runs_max
    }

    /// How many MSMs this prover's runs have finished.
    pub fn msm_count(&self) -> u64 {
        self.msm_count.load(Ordering::Relaxed)
    }

    /// Does ahead of time what no batch changes for slices like this one, and takes the runs' memory from the system.
    /// Only one template stays warm, so call this for the slice that matters most. A repeated call costs nothing.
    pub fn warm(&self, slice: SliceId) {
        let prepared = self.prepared(&self.circuit.layout(slice).template);
        let mut templates = self.templates();
        if templates.warm.as_ref().is_some_and(|warm| Arc::ptr_eq(warm, &prepared)) {
            return;
        }
        *templates = Templates { warm: Some(prepared.clone()), latest: None };
        drop(templates);
        prepared.fill_cache(&self.domain, self.plan.caching);
        // On some virtual machines the first touch of a page costs more than an NTT over it.
        Column::<C::Scalar>::warm(self.shape.rows(), self.plan.warm_columns);
        Msm::<C::G1>::warm(self.shape.rows());
    }

    /// Builds a slice's witness from its input, and checks every gate.
    pub fn start(&self, slice: SliceId, input: &[u8]) -> Result<SliceRun<C>, Refusal> {
        if slice >= self.shape.active {
            return Err(Refusal(format!("the circuit has no slice {slice} to prove")));
        }
        let layout = self.circuit.layout(slice);
        let prepared = self.prepared(&layout.template);
        let mut witness = self.circuit.witness(slice, input)?.values;
        if let Some(unused) = witness.get_mut(UNUSED as usize) {
            // It is zero by contract, and the commitments to the wires count on that.
            *unused = Default::default();
        }
        let slice = Slice {
            id: slice,
            shape: self.shape,
            witness,
            relabelling: Relabelling::new(&self.shape, slice, &layout, &prepared.tables),
            prepared,
            domain: self.domain.clone(),
            room: self.room.clone(),
        };
        slice.check_gates()?;
        Ok(SliceRun::new(slice, self.msm_count.clone()))
    }

    fn prepared(&self, template: &Arc<Template<C::Scalar>>) -> Arc<Prepared<C::Scalar>> {
        let mut templates = self.templates();
        let mut known = templates.warm.iter().chain(&templates.latest);
        if let Some(prepared) = known.find(|known| Arc::ptr_eq(&known.tables.template, template)) {
            return prepared.clone();
        }
        let tables = Tables::new(template.clone(), self.shape.rows_log2);
        templates.latest.insert(Arc::new(Prepared::new(tables))).clone()
    }

    fn templates(&self) -> MutexGuard<'_, Templates<C::Scalar>> {
        self.templates.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One slice of one batch: all that its replies depend on, but the key and the challenges.
struct Slice<F: Scalar> {
    id: SliceId,
    shape: Shape,
    /// By variable. The wires are looked up in each pass, which takes a third of the memory that they would.
    witness: Vec<F>,
    relabelling: Relabelling<F>,
    prepared: Arc<Prepared<F>>,
    domain: Arc<Domain<F>>,
    room: Arc<Room<F>>,
}

impl<F: Scalar> Slice<F> {
    fn tables(&self) -> &Tables<F> {
        &self.prepared.tables
    }

    fn formula(&self) -> Formula<'_, F> {
        Formula::new(self.shape.rows())
    }

    fn wires<'a>(&'a self, rows: &'a Formula<'a, F>) -> [Expr<'a, F>; 3] {
        array::from_fn(|column| rows.lookup(&self.witness, &self.tables().variables[column]))
    }

    fn wire(&self, column: usize) -> Column<F> {
        let variables = &self.tables().variables[column];
        Column::from_fn(variables.len(), |row| self.witness[variables[row] as usize])
    }

    /// The public inputs, as this slice's own wires hold them. The coordinator compares them with the batch's.
    fn public_inputs(&self) -> impl ExactSizeIterator<Item = F> {
        let count = if self.id == 0 { self.shape.public_inputs as usize } else { 0 };
        self.tables().variables[0][..count].iter().map(|&variable| self.witness[variable as usize])
    }

    fn check_gates(&self) -> Result<(), Refusal> {
        let Tables { template, palette, gates, variables, plain, .. } = self.tables();
        if self.witness.len() != template.variables as usize {
            let (slice, expected, actual) = (self.id, template.variables, self.witness.len());
            return Err(Refusal(tutti_circuit::Broken::WitnessLength { slice, expected, actual }.to_string()));
        }
        let checked = self.public_inputs().len()..template.rows.len().max(self.public_inputs().len());
        let rows = Formula::new(checked.len());
        let [a, b, c] = variables.each_ref().map(|variables| rows.lookup(&self.witness, &variables[checked.clone()]));
        let [qa, qb, qc, qm, qa5, qb5, qk] =
            palette.each_ref().map(|values| rows.lookup(values, &gates[checked.clone()]));
        let mut gate = qa * a + qb * b + qc * c + qm * (a * b) + qk;
        if !plain {
            gate = gate + qa5 * a.pow5() + qb5 * b.pow5();
        }
        let broken = gate.first_nonzero().map(|offset| template.broken_gate(self.id, (checked.start + offset) as u32));
        broken.map_or(Ok(()), |broken| Err(Refusal(broken.to_string())))
    }
}
