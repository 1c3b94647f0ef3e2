//! Building a worker's witnesses.

use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tutti_circuit::{SliceId, Witness};
use tutti_kernels::Scalar;
use tutti_keys::KeySet;
use tutti_prover::{Budget, Reservation};

use crate::message::{Allowances, Purpose};
use crate::parent::Executor;
use crate::{Failure, Limits};

/// The leader learns only from reports that a circuit's witnesses are slow, and until then its limit would stop them all.
/// So a witness also gets this many times the extra time that its circuit expects.
const EXTRA_WITNESS_FACTOR: u32 = 4;

/// The executors for one set of keys: one for each witness that is built at once. The memory that each keeps between
/// witnesses is taken out of the worker's budget.
pub struct Witnesses {
    keys: KeySet,
    budget: Budget,
    idle: Mutex<Vec<Idle>>,
}

struct Idle {
    executor: Executor,
    bytes: usize,
    room: Reservation,
}

impl Witnesses {
    /// Starts no executor until a witness needs one.
    pub fn new(keys: KeySet, budget: Budget) -> Self {
        Witnesses { keys, budget, idle: Mutex::default() }
    }

    /// Starts an executor from each thread of the ambient pool, so that the first batch does not wait for them. If that
    /// fails, the batch will say why. An executor has the priority of the thread that starts it, and ends with that thread.
    pub fn start_all(&self) {
        rayon::broadcast(|_| self.start_one().map(|executor| self.keep(executor)));
    }

    /// A slice's witness, and the processor time that it took. `F` must be the field of the keys.
    pub fn build<F: Scalar>(
        &self,
        slice: SliceId,
        input: Bytes,
        limits: Limits,
    ) -> Result<(Witness<F>, Duration), Failure> {
        let (mut executor, room) = match self.take_idle() {
            Some(Idle { executor, room, .. }) => (executor, Some(room)),
            None => (self.start_one()?, None),
        };
        // Only a kill stops an executor. So an unwanted witness may go on for as long as it takes to prepare another.
        let Allowances { preparing, extra_witness } = executor.allowances;
        let patient_until = Instant::now() + preparing;
        let is_wanted = &|| (limits.is_wanted)() || Instant::now() < patient_until;
        let time = limits.time.saturating_add(extra_witness * EXTRA_WITNESS_FACTOR);
        let mut meter = executor.meter(Limits { time, is_wanted, ..limits });
        let excess_mib = crate::excess_memory_mib(&self.keys.manifest.shape);
        let built = match executor.witness(slice, input, &mut meter) {
            Err(Failure::Trouble(_)) if meter.taken_mib > excess_mib => Err(Failure::OutOfMemory(excess_mib)),
            built => built,
        };
        drop(room);
        if matches!(built, Ok(_) | Err(Failure::Invalid(_) | Failure::Unavailable(_))) {
            self.keep(executor);
        }
        built
    }

    /// The memory that the idle executors keep.
    pub fn idle_bytes(&self) -> usize {
        self.idle.lock().iter().map(|idle| idle.bytes).sum()
    }

    fn start_one(&self) -> Result<Executor, Failure> {
        Executor::start(&self.keys, Purpose::Witnesses, &|| true)
    }

    fn take_idle(&self) -> Option<Idle> {
        let mut idle = self.idle.lock();
        idle.retain_mut(|idle| !idle.executor.has_ended());
        idle.pop()
    }

    fn keep(&self, executor: Executor) {
        let bytes = executor.own_bytes();
        let room = self.budget.reserve(bytes);
        self.idle.lock().push(Idle { executor, bytes, room });
    }
}
