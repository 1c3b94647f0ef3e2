//! One set's prover, behind a trait that hides its curve. No other part of the worker names a set's curve.

use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use anyhow::anyhow;
use bytes::Bytes;
use parking_lot::Mutex;
use rayon::ThreadPool;
use tracing::{error, warn};
use tutti_circuit::{Footprint, Shape};
use tutti_executor::{Failure, Limits, Witnesses};
use tutti_keys::{CurveName, KeySet, NamedCurve};
use tutti_protocol::{KeyId, RunId, SliceId, TaskTable};
use tutti_prover::{Bls12_381, Bn254, Prover, SliceKey, SliceRun, Task};
use tutti_scheduler::TaskResult;

use crate::layouts::{LayoutWatch, Watched};
use crate::residence::{self, Worth};
use crate::shared::Work;
use crate::{Worker, memory};

/// A [`Prover`], with its set's keys and executors. The methods that have namesakes there do the same.
pub(crate) trait SetProver: Send + Sync {
    /// The full table. If the circuit has no fifth powers, the leader never asks for `h3` and `h4`.
    fn tasks(&self) -> Arc<TaskTable>;
    fn runs_max(&self, worker: &Worker) -> usize;
    fn memory_bytes_to_precompute(&self, worker: &Worker, slices: usize) -> RangeInclusive<usize>;
    fn is_resident(&self) -> bool;
    /// Makes the set resident. It is an error if its circuit cannot be built any more.
    fn enter_memory(&self, worker: &Worker) -> anyhow::Result<()>;
    /// Runs that have their witnesses go on.
    fn leave_memory(&self);
    /// `None` unless the set is resident, and nothing uses its prover or its executors now.
    fn worth_if_idle(&self) -> Option<Worth>;
    /// These three do nothing unless the set is resident.
    fn unload_waiting(&self);
    fn set_expected_slices(&self, slices: &[SliceId]);
    fn precompute(&self, worker: &Worker, slice: SliceId) -> bool;
    /// Reads a slice's key into memory. Returns false if it is missing or damaged.
    fn load_key(&self, worker: &Worker, slice: SliceId) -> bool;
    /// Runs a task, and first starts its run if that is not in memory.
    fn run(&self, worker: &Worker, task: Task, work: &mut Work) -> Result<Bytes, TaskResult>;
}

/// Builds and checks a set's circuit, on the ambient pool. If there is room, the set stays resident, with an executor from each of
/// the threads of that `pool`.
pub(crate) fn open(
    worker: &Worker,
    keys: Arc<KeySet>,
    watch: Arc<LayoutWatch>,
    pool: Arc<ThreadPool>,
) -> anyhow::Result<Box<dyn SetProver>> {
    Ok(match keys.manifest.curve {
        CurveName::Bn254 => Box::new(ProverOn::<Bn254>::open(worker, keys, watch, pool)?),
        CurveName::Bls12_381 => Box::new(ProverOn::<Bls12_381>::open(worker, keys, watch, pool)?),
    })
}

struct ProverOn<C: NamedCurve> {
    keys: Arc<KeySet>,
    watch: Arc<LayoutWatch>,
    shape: Shape,
    footprint: Footprint,
    /// The most that the other sets may keep while this one has runs.
    others_bytes_max: usize,
    resident: Mutex<Option<Arc<Resident<C>>>>,
    /// Held while the set enters memory, so that threads do not each build it.
    entering: Mutex<()>,
    worth: Mutex<Worth>,
}

/// What a set has only while it is resident.
struct Resident<C: NamedCurve> {
    prover: Prover<C>,
    witnesses: Witnesses,
    /// The set's first executors end with these threads, which started them.
    _starters: Option<Arc<ThreadPool>>,
}

/// What is in memory for one slice of one batch.
struct RunState<C: NamedCurve> {
    key: Option<Arc<SliceKey<C>>>,
    run: SliceRun<C>,
}

impl<C: NamedCurve> Resident<C> {
    fn new(worker: &Worker, keys: &KeySet, circuit: Watched<C::Scalar>, starters: Option<Arc<ThreadPool>>) -> Self {
        let witnesses = Witnesses::new(keys.clone(), worker.budget.clone());
        Resident { prover: Prover::new(Arc::new(circuit), &worker.budget), witnesses, _starters: starters }
    }

    fn note_kept_bytes(&self) {
        self.prover.note_kept_bytes(self.witnesses.idle_bytes());
    }
}

impl<C: NamedCurve> ProverOn<C> {
    fn open(
        worker: &Worker,
        keys: Arc<KeySet>,
        watch: Arc<LayoutWatch>,
        pool: Arc<ThreadPool>,
    ) -> anyhow::Result<Self> {
        // The memory is checked first, since checking the circuit builds gates that may not fit.
        let unchecked = keys.circuit::<C>(&*worker.catalog)?;
        let (shape, footprint) = (unchecked.shape(), unchecked.footprint());
        memory::runs_before_slack::<C>(&shape, footprint, worker.threads, worker.memory_mib)?;
        let least_mib = *memory::useful_mib::<C>(&shape, footprint, 1, worker.threads).start();
        let others_bytes_max = residence::others_bytes_max(worker, least_mib);
        let circuit = Watched { circuit: keys.check::<C>(unchecked)?, watch: watch.clone() };
        let resident = Resident::new(worker, &keys, circuit, Some(pool));
        // A set that no batch has needed yet pushes no other out.
        let has_room = resident.prover.bytes_of_others() <= others_bytes_max;
        if has_room {
            resident.witnesses.start_all();
            resident.note_kept_bytes();
        } else {
            worker.crowding.set(true);
        }
        let (resident, entering, worth) = (has_room.then(|| Arc::new(resident)).into(), ().into(), Mutex::default());
        Ok(ProverOn { keys, watch, shape, footprint, others_bytes_max, resident, entering, worth })
    }

    fn if_resident(&self) -> Option<Arc<Resident<C>>> {
        self.resident.lock().clone()
    }

    /// Builds the circuit again if need be, and has the other sets leave room for runs. The gates were checked when the set was
    /// opened, and each executor checks its own.
    fn enter(&self, worker: &Worker) -> anyhow::Result<Arc<Resident<C>>> {
        let entering = self.entering.lock();
        let resident = match self.if_resident() {
            Some(resident) => resident,
            None => {
                let circuit = catch_unwind(AssertUnwindSafe(|| self.keys.circuit::<C>(&*worker.catalog)));
                let circuit = circuit.map_err(|_| anyhow!("the circuit's code panicked; see the log"))??;
                let circuit = Watched { circuit, watch: self.watch.clone() };
                let resident = Arc::new(Resident::new(worker, &self.keys, circuit, None));
                self.resident.lock().insert(resident).clone()
            }
        };
        drop(entering);
        self.worth.lock().used_at = Some(Instant::now());
        residence::make_room(worker, || resident.prover.bytes_of_others() <= self.others_bytes_max);
        Ok(resident)
    }

    fn key(&self, worker: &Worker, slice: SliceId) -> Option<Arc<SliceKey<C>>> {
        let manifest = &self.keys.manifest;
        worker.loaded.get(KeyId { srs: manifest.srs(), slice }, || {
            let room = worker.budget.reserve(SliceKey::<C>::bytes(&self.shape));
            Ok(worker.cache.load(manifest, slice)?.holding(room))
        })
    }

    /// Has an executor build a run's witness. It is stopped if the run is dropped meanwhile.
    fn start(&self, worker: &Worker, work: &Work) -> Result<SliceRun<C>, TaskResult> {
        let RunId { job, slice } = work.run;
        let resident = self.enter(worker).map_err(|error| TaskResult::Unable(format!("{error:#}")))?;
        let is_wanted = &|| worker.shared.is_wanted(work);
        let memory_mib = tutti_executor::default_memory_mib(&self.shape).max(worker.memory_mib as u64);
        let limits = Limits { threads: work.cores, time: work.witness_time_max, memory_mib, is_wanted };
        let build = || {
            let (witness, cpu_time) = resident.witnesses.build(slice, work.input.clone(), limits)?;
            resident.note_kept_bytes();
            worker.shared.add_executor_time(job, cpu_time);
            Ok(witness)
        };
        resident.prover.start_with(slice, build).map_err(|error| match error {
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
        let resident = self.if_resident().filter(|_| !worker.crowding.is_crowded());
        let others_bytes = resident.map_or(usize::MAX, |it| it.prover.bytes_of_others()).min(self.others_bytes_max);
        memory::runs_max::<C>(&self.shape, self.footprint, worker.threads, worker.memory_mib, others_bytes)
    }

    fn memory_bytes_to_precompute(&self, worker: &Worker, slices: usize) -> RangeInclusive<usize> {
        Prover::<C>::memory_bytes_to_precompute(&self.shape, self.footprint, slices, worker.threads)
    }

    fn is_resident(&self) -> bool {
        self.resident.lock().is_some()
    }

    fn enter_memory(&self, worker: &Worker) -> anyhow::Result<()> {
        self.enter(worker).map(drop)
    }

    fn leave_memory(&self) {
        let resident = self.resident.lock().take();
        self.worth.lock().is_warm = false;
        drop(resident);
    }

    fn worth_if_idle(&self) -> Option<Worth> {
        let is_idle = self.resident.lock().as_ref().is_some_and(|resident| Arc::strong_count(resident) == 1);
        is_idle.then(|| *self.worth.lock())
    }

    fn unload_waiting(&self) {
        self.if_resident().inspect(|resident| resident.prover.unload_waiting());
    }

    fn set_expected_slices(&self, slices: &[SliceId]) {
        if let Some(resident) = self.if_resident() {
            self.worth.lock().is_warm = !slices.is_empty();
            resident.prover.set_expected_slices(slices);
        }
    }

    fn precompute(&self, worker: &Worker, slice: SliceId) -> bool {
        let Some(resident) = self.if_resident() else { return false };
        self.key(worker, slice).is_some_and(|key| resident.prover.precompute(slice, &key))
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
