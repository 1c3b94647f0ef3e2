//! What is to be simulated: a cluster, its traffic and its faults.

use std::time::Duration;

use tutti_protocol::{SliceId, TaskId};
use tutti_scheduler::Config;

use crate::model;

/// One run of the simulator.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides all that the rest leaves to chance.
    pub seed: u64,
    /// The scheduler's settings. As many workers are started as it expects.
    pub config: Config,
    /// One, or more for standbys.
    pub coordinators: usize,
    /// The workers' machines.
    pub machines: Machines,
    /// The links and the store.
    pub network: Network,
    /// What the client submits, once the cluster is ready.
    pub batches: Vec<Batch>,
    /// What goes wrong.
    pub faults: Vec<(When, Fault)>,
    /// A safeguard to leave out, to show that its absence is noticed.
    pub defect: Option<Defect>,
    /// Whether to print each step.
    pub is_traced: bool,
}

impl Scenario {
    /// `batches` valid batches, one after the other, on sound machines.
    pub fn calm(seed: u64, slices: u32, workers: u32, machines: Machines, batches: usize) -> Scenario {
        let batch = Batch { flaw: None, waits_for_last: true, delay: machines.msm * 10 };
        let config = Config::new(model::tasks(false), slices, workers);
        Scenario {
            seed,
            config: Config { workers_min: (workers * 3).div_ceil(4), ..config },
            coordinators: 1,
            machines,
            network: Network::default(),
            batches: vec![batch; batches],
            faults: Vec::new(),
            defect: None,
            is_traced: false,
        }
    }
}

/// What the workers run on.
#[derive(Clone, Copy, Debug)]
pub struct Machines {
    /// One MSM on a typical core.
    pub msm: Duration,
    /// Fetching a key, in MSMs.
    pub fetch_msms: f64,
    /// A slice's input.
    pub input_bytes: usize,
    /// How much machines differ for good: the standard deviation of the logarithm of their speeds.
    pub spread: f64,
    /// How many neighbours a machine has on its host. Each makes it 1.7 times slower while it is busy.
    pub neighbours: u32,
    /// The share of the time that a neighbour is busy.
    pub noisy_share: f64,
    /// How long such a spell lasts, on average.
    pub noisy_spell: Duration,
    /// How far the true cost of each kind of work is from its nominal cost, as a factor either way.
    pub cost_error: f64,
    /// If the workers share one host's cores, how many it has.
    pub cores: Option<u32>,
    /// How many hosts the workers are dealt over, if not one each.
    pub hosts: Option<u32>,
    /// How many runs fit in a worker's memory, for each of its threads.
    pub runs_max: usize,
    /// How long a process that has crashed keeps its connections open, as while its core is dumped.
    /// If this is not zero, a poisoned input crashes it at once, and otherwise at the end of the witness.
    pub crash_time: Duration,
    /// The kinds of machine, which the workers take in turn.
    pub kinds: &'static [Kind],
}

/// A kind of machine.
#[derive(Clone, Copy, Debug)]
pub struct Kind {
    /// Its cores.
    pub threads: u32,
    /// Its time for an MSM, over [`Machines::msm`].
    pub slowness: f64,
}

impl Kind {
    /// One core, of the usual speed.
    pub const ORDINARY: Kind = Kind { threads: 1, slowness: 1.0 };
}

impl Machines {
    /// One-core machines with slices of 2^21 rows. The slowest of 48 takes about twice the median, as measured.
    pub const REAL: Machines = Machines {
        msm: Duration::from_millis(800),
        fetch_msms: 4.0,
        input_bytes: 70_000,
        spread: 0.12,
        neighbours: 1,
        noisy_share: 0.1,
        noisy_spell: Duration::from_secs(60),
        cost_error: 1.15,
        cores: None,
        hosts: None,
        runs_max: 2,
        crash_time: Duration::ZERO,
        kinds: &[Kind::ORDINARY],
    };

    /// The same machines with slices of 2^18 rows. Their speeds change from one batch to the next, as measured.
    pub const FINE: Machines = Machines {
        msm: Duration::from_millis(88),
        input_bytes: 8_500,
        noisy_spell: Duration::from_secs(10),
        runs_max: 30,
        ..Machines::REAL
    };

    /// The same on hosts that are oversold. Each machine jumps between three speeds every few seconds, as measured.
    pub const RESTLESS: Machines = Machines {
        msm: Duration::from_millis(98),
        spread: 0.03,
        neighbours: 2,
        noisy_share: 0.37,
        noisy_spell: Duration::from_secs(6),
        ..Machines::FINE
    };

    /// One host with a core for each worker, and slices of 2^16 rows.
    pub const SMALL: Machines = Machines {
        msm: Duration::from_millis(35),
        input_bytes: 4_000,
        spread: 0.05,
        noisy_share: 0.0,
        hosts: Some(1),
        ..Machines::REAL
    };
}

/// The links between nodes, and the store under the ledger.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// A message takes between this and twice this.
    pub delay: Duration,
    /// The leader's outgoing bandwidth.
    pub bytes_per_second: f64,
    /// The chance, for each message, of being held up, of being repeated, and of overtaking the report before it.
    pub mischief: f64,
    /// The chance that a call to the store fails, with its write applied now, later, twice or never.
    pub store_errors: f64,
}

impl Default for Network {
    fn default() -> Network {
        Network { delay: Duration::from_micros(200), bytes_per_second: 1e8, mischief: 0.0, store_errors: 0.0 }
    }
}

/// One submission.
#[derive(Clone, Copy, Debug)]
pub struct Batch {
    /// What is wrong with it.
    pub flaw: Option<Flaw>,
    /// Whether `delay` counts from the last batch's outcome, or else from its submission.
    pub waits_for_last: bool,
    /// The pause before it.
    pub delay: Duration,
}

/// Why a batch is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// This slice has no witness.
    Payment(SliceId),
    /// This slice has no witness, and nor has any later one, as when each payment depends on those before it.
    PaymentsFrom(SliceId),
    /// Each slice is valid, but a copy between two is broken.
    Copy,
    /// This slice's input crashes whoever builds its witness.
    Poison(SliceId),
}

/// A moment, counted from a batch's first submission.
#[derive(Clone, Copy, Debug)]
pub struct When {
    /// The batch's place in [`Scenario::batches`].
    pub batch: usize,
    /// How long after.
    pub after: Duration,
}

/// Which worker a fault strikes.
#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// This one.
    Worker(u32),
    /// The one that was last asked to work on this slice.
    Serving(SliceId),
}

/// Something that goes wrong. Each ends by itself, or when the cluster is healed.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Fault {
    /// A worker dies, and restarts after `down`. If `is_quiet`, as in a power cut, its connection is not closed.
    Kill { target: Target, down: Duration, loses_disk: bool, is_quiet: bool },
    /// A worker is frozen.
    Pause { target: Target, length: Duration },
    /// A worker's compute threads stand still, while it answers probes and repeats its last news.
    Hang { target: Target, length: Duration },
    /// A worker computes on, but its messages wait.
    Cut { target: Target, length: Duration },
    /// A worker's connection breaks, with what was on its way, and it dials again.
    Redial { target: Target },
    /// A worker takes `factor` times as long.
    Slow { target: Target, factor: f64, length: Duration },
    /// A worker gives wrong answers, as many as `times`. This outlasts the healing, and ends with a restart.
    Lie { target: Target, lie: Lie, times: u32 },
    /// The keys on a worker's disk are damaged, which it finds when it reads them.
    Rot { target: Target },
    /// A worker's disk is full, so the keys that it fetches never arrive.
    FillDisk { target: Target, length: Duration },
    /// A worker drains, stops and starts again.
    Drain { target: Target },
    /// This many new workers start, beyond those that the leader expects.
    Join { workers: u32 },
    /// The leader dies, and restarts after `down`.
    KillLeader { down: Duration },
    /// The leader is frozen, and wakes believing that it still leads.
    PauseLeader { length: Duration },
    /// The leader cannot reach the store, but its workers and clients can reach it.
    CutLeader { length: Duration },
    /// An operator cancels the batch at this place in the scenario, if the leader has saved it.
    Cancel { batch: usize },
    /// The store's disk is full.
    FillStore { length: Duration },
}

/// A kind of wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// This reply is well formed but wrong.
    Reply(TaskId),
    /// Every commitment is wrong, as with a damaged key.
    Commitments,
    /// This reply is not an encoding.
    Garbage(TaskId),
    /// It refuses valid inputs.
    Refusal,
    /// Its prover gives up.
    Failure,
}

/// A safeguard that is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// The store does not check which leader a write comes from.
    NoFencing,
    /// The combiner does not verify its proof.
    NoVerification,
}
