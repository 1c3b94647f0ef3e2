//! One set's prover, behind a trait that hides its curve. No other part of the worker names a set's curve.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tracing::{error, warn};
use tutti_circuit::Footprint;
use tutti_executor::{Failure, Limits, Witnesses};
use tutti_keys::{CurveName, KeySet, Manifest, NamedCurve};
use tutti_protocol::{KeyId, KeySetId, RunId, SliceId, TaskTable};
use tutti_prover::{Bls12_381, Bn254, Prover, SliceKey, SliceRun, Task};
use tutti_scheduler::TaskResult;

use crate::shared::Work;
use crate::{Worker, memory};

/// A [`Prover`], with its set's keys and executors. The methods that have namesakes there do the same.
pub(crate) trait SetProver: Send + Sync {
    /// The full table. If the circuit has no fifth powers, the leader never asks for `h3` and `h4`.
    fn tasks(&self) -> Arc<TaskTable>;
    fn runs_max(&self, worker: &Worker) -> usize;
    fn memory_bytes_to_precompute(&self, worker: &Worker, slices: usize) -> RangeInclusive<usize>;
    fn unload_waiting(&self);
    fn set_expected_slices(&self, slices: &[SliceId]);
    fn precompute(&self, worker: &Worker, slice: SliceId) -> bool;
    /// Reads a slice's key into memory. Returns false if it is missing or damaged.
    fn load_key(&self, worker: &Worker, slice: SliceId) -> bool;
    /// Runs a task, and first starts its run if that is not in memory.
    fn run(&self, worker: &Worker, task: Task, work: &mut Work) -> Result<Bytes, TaskResult>;
}

/// Builds a set's circuit and prover, on the ambient pool, and starts an executor from each of that pool's threads.
pub(crate) fn open(worker: &Worker, set: KeySetId, keys: &KeySet) -> anyhow::Result<Box<dyn SetProver>> {
    Ok(match keys.manifest.curve {
        CurveName::Bn254 => Box::new(ProverOn::<Bn254>::open(worker, set, keys)?),
        CurveName::Bls12_381 => Box::new(ProverOn::<Bls12_381>::open(worker, set, keys)?),
    })
}

struct ProverOn<C: NamedCurve> {
    prover: Prover<C>,
    footprint: Footprint,
    manifest: Manifest,
    witnesses: Witnesses,
    /// The memory that the circuit's code may take for one witness.
    witness_mib_max: u64,
}

/// What is in memory for one slice of one batch.
struct RunState<C: NamedCurve> {
    key: Option<Arc<SliceKey<C>>>,
    run: SliceRun<C>,
}

impl<C: NamedCurve> ProverOn<C> {
    fn open(worker: &Worker, set: KeySetId, keys: &KeySet) -> anyhow::Result<Self> {
        // The memory is checked first, since checking the circuit builds gates that may not fit.
        let unchecked = keys.circuit::<C>(&*worker.catalog)?;
        let footprint = unchecked.footprint();
        memory::runs_before_slack::<C>(&unchecked.shape(), footprint, worker.threads, worker.memory_mib)?;
        // Only starting the executors shows what they take. A set that is known not to fit need not start them again.
        worker.seniority.lock().check(set)?;
        let witnesses = Witnesses::start(keys.clone(), worker.budget.clone());
        let needs = Prover::<C>::needs(&unchecked.shape(), footprint, worker.threads);
        worker.seniority.lock().note_needs(set, needs.keeping(witnesses.idle_bytes()));
        worker.seniority.lock().check(set)?;
        let prover = Prover::new(keys.check::<C>(unchecked)?, &worker.budget);
        worker.seniority.lock().set_claim(set, true);
        prover.note_kept_bytes(witnesses.idle_bytes());
        let witness_mib_max = tutti_executor::default_memory_mib(&keys.manifest.shape).max(worker.memory_mib as u64);
        Ok(ProverOn { prover, footprint, manifest: keys.manifest.clone(), witnesses, witness_mib_max })
    }

    fn key(&self, worker: &Worker, slice: SliceId) -> Option<Arc<SliceKey<C>>> {
        worker.loaded.get(KeyId { srs: self.manifest.srs(), slice }, || {
            let room = worker.budget.reserve(SliceKey::<C>::bytes(&self.manifest.shape));
            Ok(worker.cache.load(&self.manifest, slice)?.holding(room))
        })
    }

    /// Has an executor build a run's witness. It is stopped if the run is dropped meanwhile.
    fn start(&self, worker: &Worker, work: &Work) -> Result<SliceRun<C>, TaskResult> {
        let RunId { job, slice } = work.run;
        let is_wanted = &|| worker.shared.is_wanted(work);
        let limits =
            Limits { threads: work.cores, time: work.witness_time_max, memory_mib: self.witness_mib_max, is_wanted };
        let build = || {
            let (witness, cpu_time) = self.witnesses.build(slice, work.input.clone(), limits)?;
            self.prover.note_kept_bytes(self.witnesses.idle_bytes());
            worker.shared.add_executor_time(job, cpu_time);
            Ok(witness)
        };
        self.prover.start_with(slice, build).map_err(|error| match error {
            Failure::Unavailable(error) => {
                error!(job = job.0, slice, %error, "cannot start a slice");
                TaskResult::Unable(error)
            }
            // A refusal can quote the witness, so it is not logged. The leader's own check puts it in the outcome.
            Failure::Invalid(_) => {
                warn!(job = job.0, slice, "refused an input");
                TaskResult::Refused
            }
            failure => {
                warn!(job = job.0, slice, "gave up on a witness: {failure}");
                if matches!(failure, Failure::Trouble(_)) { TaskResult::Interrupted } else { TaskResult::Crashed }
            }
        })
    }
}

impl<C: NamedCurve> SetProver for ProverOn<C> {
    fn tasks(&self) -> Arc<TaskTable> {
        Arc::new(Task::table::<C>(false))
    }

    fn runs_max(&self, worker: &Worker) -> usize {
        let left_mib = worker.memory_mib.saturating_sub(self.prover.bytes_of_others().div_ceil(1 << 20));
        let runs = memory::runs_before_slack::<C>(&self.manifest.shape, self.footprint, worker.threads, left_mib);
        self.prover.runs_max().max(runs.unwrap_or(1))
    }

    fn memory_bytes_to_precompute(&self, worker: &Worker, slices: usize) -> RangeInclusive<usize> {
        Prover::<C>::memory_bytes_to_precompute(&self.manifest.shape, self.footprint, slices, worker.threads)
    }

    fn unload_waiting(&self) {
        self.prover.unload_waiting();
    }

    fn set_expected_slices(&self, slices: &[SliceId]) {
        self.prover.set_expected_slices(slices);
    }

    fn precompute(&self, worker: &Worker, slice: SliceId) -> bool {
        self.key(worker, slice).is_some_and(|key| self.prover.precompute(slice, &key))
    }

    fn load_key(&self, worker: &Worker, slice: SliceId) -> bool {
        self.key(worker, slice).is_some()
    }

    fn run(&self, worker: &Worker, task: Task, work: &mut Work) -> Result<Bytes, TaskResult> {
        let RunId { job, slice } = work.run;
        let state = match work.state.take() {
            Some(state) => state,
            None => Box::new(RunState { key: None, run: self.start(worker, work)? }),
        };
        let state: &mut RunState<C> = work.state.insert(state).downcast_mut().expect("a run keeps to one set of keys");
        if task.needs_key() && state.key.is_none() {
            state.key = Some(self.key(worker, slice).ok_or(TaskResult::KeyLost)?);
        }
        if worker.budget.is_exceeded() {
            // Every cache has gone, and the runs still need the room of the keys and layouts that are kept warm.
            worker.loaded.release_all_but(&[]);
            worker.open_sets.lock().values().for_each(|set| set.prover.unload_waiting());
        }
        state.run.run(task, state.key.as_deref(), &work.challenges).map_err(|error| {
            error!(job = job.0, slice, task = task.name(), %error, "cannot run a task");
            TaskResult::Failed
        })
    }
}
