//! The compute threads: they hold the prover's memory, and do the agenda's chores one at a time.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tracing::{debug, error, warn};
use tutti_circuit::NoWitness;
use tutti_keys::{Cache, NamedCurve};
use tutti_prover::{Prover, SliceKey, SliceRun};
use tutti_scheduler::{Agenda, Chore, Finish, RunId, Task, Usage};
use tutti_work::SliceId;

use crate::desk::Desk;
use crate::fault::{Fault, Saboteur};

/// The pause after a failure, so that a leader that asks again at once causes no tight loop.
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Compute<C: NamedCurve> {
    desk: Arc<Desk>,
    prover: Prover<C>,
    cache: Arc<Cache>,
    keys: HashMap<SliceId, SliceKey<C>>,
    runs: HashMap<RunId, SliceRun<C>>,
    saboteur: Option<Saboteur>,
}

impl<C: NamedCurve> Compute<C> {
    pub fn new(desk: Arc<Desk>, prover: Prover<C>, cache: Arc<Cache>, fault: Option<Fault>) -> Self {
        Compute { desk, prover, cache, keys: HashMap::new(), runs: HashMap::new(), saboteur: fault.map(Saboteur::new) }
    }

    pub fn serve(mut self) -> ! {
        loop {
            match self.desk.wait_for(|agenda| agenda.next_chore(self.desk.now())) {
                Chore::LoadKey(slice) => self.load_key(slice),
                Chore::UnloadKey(slice) => drop(self.keys.remove(&slice)),
                Chore::Free(run) => drop(self.runs.remove(&run)),
                Chore::Compute(task) => {
                    let (started, run, piece) = (Instant::now(), task.run, task.piece);
                    debug!(job = run.job.0, slice = run.slice, ?piece, "computing");
                    let finish = self.compute(&task);
                    let (ms, done) = (started.elapsed().as_millis(), matches!(finish, Finish::Done(_)));
                    debug!(job = run.job.0, slice = run.slice, ?piece, ms, done, "computed");
                    let usage = usage();
                    self.desk.update(|agenda, reports| agenda.finish(self.desk.now(), finish, usage, reports));
                }
            }
        }
    }

    fn load_key(&mut self, slice: SliceId) {
        match self.cache.load(slice) {
            Ok(key) => {
                self.keys.insert(slice, key);
                self.expect_own_slices();
            }
            Err(error) => {
                warn!(slice, "fetching a key again: {error}");
                self.desk.update(|agenda, reports| agenda.key_lost(slice, reports));
            }
        }
    }

    fn expect_own_slices(&self) {
        let own = |agenda: &Agenda| self.keys.keys().copied().filter(|&slice| agenda.is_own(slice)).collect();
        let slices: Vec<_> = self.desk.update(|agenda, _| own(agenda));
        self.prover.expect(&slices);
    }

    fn compute(&mut self, Task { run: id, piece, input, challenges }: &Task) -> Finish {
        let _watched = self.desk.watchdog.watch();
        self.saboteur.iter().for_each(|saboteur| saboteur.hang(&self.desk));
        if let Some(reason) = self.saboteur.as_ref().and_then(Saboteur::refusal) {
            return Finish::Refused(reason);
        }
        let run = match self.runs.entry(*id) {
            Entry::Occupied(run) => run.into_mut(),
            // A circuit may be a rollup's own code. A panic in it must fail the batch, not each worker in turn.
            Entry::Vacant(place) => match catch_unwind(AssertUnwindSafe(|| self.prover.start(id.slice, input))) {
                Ok(Ok(run)) => place.insert(run),
                Ok(Err(NoWitness::Refused(refusal))) => return Finish::Refused(refusal.to_string()),
                Ok(Err(NoWitness::Unavailable(error))) => {
                    error!(job = id.job.0, slice = id.slice, %error, "cannot start a slice");
                    std::thread::sleep(FAILURE_PAUSE);
                    return Finish::Failed;
                }
                Err(_) => return Finish::Refused("the circuit's code panicked on this input".into()),
            },
        };
        let mut pace = |msms| self.desk.update(|agenda, reports| agenda.pace(self.desk.now(), msms, reports));
        match run.compute(*piece, self.keys.get(&id.slice), challenges, &mut pace) {
            Ok(Some(bytes)) => Finish::Done(match &mut self.saboteur {
                Some(saboteur) => saboteur.spoil(*piece, bytes),
                None => bytes,
            }),
            Ok(None) => Finish::Interrupted,
            Err(error) => {
                error!(job = id.job.0, slice = id.slice, ?piece, %error, "cannot compute a piece");
                std::thread::sleep(FAILURE_PAUSE);
                Finish::Failed
            }
        }
    }
}

/// What this process has used so far. The peak is known only on Linux.
fn usage() -> Usage {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse().ok());
    Usage {
        cpu_ms: cpu_time::ProcessTime::now().as_duration().as_millis() as u64,
        memory_peak_mib: peak_kib.map_or(0, |kib: u32| kib >> 10),
    }
}
