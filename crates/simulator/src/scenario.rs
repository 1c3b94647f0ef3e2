//! What is to be simulated: a cluster, its traffic and its faults.

use std::time::Duration;

use tutti_ledger::{QueueSettings, StateTransition};
use tutti_protocol::{SliceId, TaskId, TaskSet};
use tutti_scheduler::{Config, Workload};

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
    /// This many of the workers, the first ones, have joined with a token. So have their successors.
    pub transient_workers: u32,
    /// What a leader's own work takes. With `None` it takes no time, which is the default so that each seed that once
    /// failed takes the same steps. Set it to see a leader that is overloaded: journal/hollow-workers.md.
    pub leader_costs: Option<LeaderCosts>,
    /// The links and the store.
    pub network: Network,
    /// The ledger's archive, if it has one. The ledger is then a lone coordinator's if there is only one, and else replicated.
    pub archive: Option<Archiving>,
    /// The sets of keys in the key store.
    pub keys: Vec<Keys>,
    /// The rollups.
    pub queues: Vec<Queue>,
    /// What their clients submit, once the cluster is ready.
    pub batches: Vec<Batch>,
    /// What goes wrong.
    pub faults: Vec<(When, Fault)>,
    /// Whether the leader's check crashes on an input that crashes workers, as a real one does, so that workers must confirm it.
    /// Otherwise it finds the slice invalid at once. It is off by default, so that each seed that once failed takes the
    /// same steps. Turn it on to test how crashes are confirmed: see journal/bugs/old-orders-held-a-workers-memory.md.
    pub do_checks_crash: bool,
    /// A safeguard to leave out, to show that its absence is noticed.
    pub defect: Option<Defect>,
    /// Whether to print each step.
    pub is_traced: bool,
}

impl Scenario {
    /// `batches` valid batches, one after the other, for one queue on sound machines.
    pub fn calm(seed: u64, slices: u32, workers: u32, machines: Machines, batches: usize) -> Scenario {
        let batch = Batch { waits_for_last: true, delay: machines.msm * 10, ..Batch::default() };
        Scenario {
            seed,
            config: Config { workers_min: (workers * 3).div_ceil(4), ..Config::new(workers) },
            coordinators: 1,
            machines,
            transient_workers: 0,
            leader_costs: None,
            network: Network::default(),
            archive: None,
            keys: vec![Keys::even(slices)],
            queues: vec![Queue::default()],
            batches: vec![batch; batches],
            faults: Vec::new(),
            do_checks_crash: false,
            defect: None,
            is_traced: false,
        }
    }
}

/// A set of keys: one circuit, and the SRS that it is proven with.
#[derive(Clone, Debug)]
pub struct Keys {
    /// The work on a batch.
    pub workload: Workload,
    /// Sets with the same number here share their slices' keys, and must have the same `slice_size`.
    pub srs: u8,
    /// The time and the memory that a slice takes, where 1 is what [`Machines`] states.
    pub slice_size: f64,
    /// Sets with the same number here carry the same kind of state. A circuit with `None` carries none.
    pub chain: Option<u8>,
    /// Whether the slices that have the same empty tasks also have the same gates, and so the same selectors.
    pub has_shared_gates: bool,
}

impl Keys {
    /// A circuit with this many slices of equal cost, and no state.
    pub fn even(slices: u32) -> Keys {
        Keys {
            workload: Workload::even(model::tasks(false), slices),
            srs: 0,
            slice_size: 1.0,
            chain: None,
            has_shared_gates: false,
        }
    }

    /// The payment circuit, in which every fourth slice has no fifth power.
    pub fn payments(slices: u32) -> Keys {
        let empty = |slice| if slice % 4 == 3 { TaskSet::from_iter(model::FIFTH_POWERS) } else { TaskSet::NONE };
        let mut keys = Keys { has_shared_gates: true, ..Keys::even(slices) };
        keys.workload.empty_tasks = (0..slices).map(empty).collect();
        keys
    }

    /// A circuit whose slices all have the same gates, with the longer points of BLS12-381.
    pub fn on_bls12_381(slices: u32) -> Keys {
        let workload = Workload::even(model::tasks_with_points_of(48, false), slices);
        Keys { workload, has_shared_gates: true, ..Keys::even(slices) }
    }

    /// The nominal cost of a batch, in MSMs of the size that [`Machines`] states.
    pub fn batch_msms(&self) -> f64 {
        let Workload { tasks, slice_costs, empty_tasks, .. } = &self.workload;
        let mut msms = 0.0;
        for (&slice_cost, &empty) in slice_costs.iter().zip(empty_tasks.iter()) {
            let to_run = tasks.with_needs(tasks.replies()) - empty;
            msms += to_run.iter().map(|task| f64::from(tasks[task].cost * slice_cost)).sum::<f64>();
        }
        msms * self.slice_size
    }
}

/// One rollup, as its operator adds it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queue {
    /// Its first keys: a place in [`Scenario::keys`].
    pub keys: usize,
    /// Its settings.
    pub settings: QueueSettings,
    /// If it is not there from the start, how long after the cluster is ready it is added.
    pub added_after: Option<Duration>,
}

/// What the workers run on.
#[derive(Clone, Copy, Debug)]
pub struct Machines {
    /// One MSM on a typical core.
    pub msm: Duration,
    /// Deriving a test key, in MSMs.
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
    /// How long an executor that has crashed takes to end, as while its core is dumped.
    pub crash_time: Duration,
    /// What every witness takes beyond its cost in the table of tasks.
    pub witness_time_extra: Duration,
    /// The kinds of machine, which the workers take in turn.
    pub kinds: &'static [Kind],
    /// The zones, which the workers take in turn. An empty name is no zone.
    pub zones: &'static [&'static str],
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
        msm: Duration::from_millis(965),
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
        witness_time_extra: Duration::ZERO,
        kinds: &[Kind::ORDINARY],
        zones: &[""],
    };

    /// The same machines with slices of 2^18 rows. Their speeds change from one batch to the next, as measured.
    pub const FINE: Machines = Machines {
        msm: Duration::from_millis(106),
        input_bytes: 8_500,
        noisy_spell: Duration::from_secs(10),
        runs_max: 30,
        ..Machines::REAL
    };

    /// The same on hosts that are oversold. Each machine jumps between three speeds every few seconds, as measured.
    pub const RESTLESS: Machines = Machines {
        msm: Duration::from_millis(118),
        spread: 0.03,
        neighbours: 2,
        noisy_share: 0.37,
        noisy_spell: Duration::from_secs(6),
        ..Machines::FINE
    };

    /// The same, on hosts that also differ for good. The wait, its rounds, the moves and the busiest worker's bytes are
    /// those of a real fleet of 32.
    pub const UNEVEN: Machines = Machines { msm: Duration::from_millis(80), spread: 0.15, ..Machines::RESTLESS };

    /// One host with a core for each worker, and slices of 2^16 rows.
    pub const SMALL: Machines = Machines {
        msm: Duration::from_millis(42),
        input_bytes: 4_000,
        spread: 0.05,
        noisy_share: 0.0,
        hosts: Some(1),
        ..Machines::REAL
    };
}

/// The time for which its work keeps a leader from reading the next report.
#[derive(Clone, Copy, Debug)]
pub struct LeaderCosts {
    /// Reading and handling any event.
    pub event: Duration,
    /// Carrying out an action. Most send an order.
    pub action: Duration,
    /// A tick takes this for each slice of each batch in memory.
    pub tick_per_slice: Duration,
}

impl LeaderCosts {
    /// The costs that were measured with hollow workers, on a processor `slowness` times as slow. A small fleet with a
    /// slow leader stands for a fleet that many times as large.
    pub fn measured(slowness: u32) -> LeaderCosts {
        let cost = |micros| Duration::from_micros(micros) * slowness;
        LeaderCosts { event: cost(5), action: cost(1), tick_per_slice: cost(1) }
    }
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
    /// How real keys are downloaded. With `None` they are test keys, which each worker derives.
    pub downloads: Option<Downloads>,
}

/// What limits the download of a key, each in bytes a second. Downloads share a limit evenly.
#[derive(Clone, Copy, Debug)]
pub struct Downloads {
    /// One connection.
    pub connection: f64,
    /// A worker's link.
    pub worker: f64,
    /// The key store, with all its mirrors.
    pub store: f64,
}

/// The way between the leader and a slow zone.
#[derive(Clone, Copy, Debug)]
pub struct SlowPath {
    /// What it adds to each message, either way.
    pub delay: Duration,
    /// The share of packets that it loses.
    pub loss: f64,
    /// What the leader can send to the whole zone.
    pub bytes_per_second: f64,
}

impl SlowPath {
    /// The way between two sound zones.
    pub const SOUND: SlowPath = SlowPath { delay: Duration::from_millis(1), loss: 0.0, bytes_per_second: 1e9 };
}

impl Default for Network {
    fn default() -> Network {
        Network {
            delay: Duration::from_micros(200),
            bytes_per_second: 1e8,
            mischief: 0.0,
            store_errors: 0.0,
            downloads: None,
        }
    }
}

/// A ledger's archive, and the clients that rely on it. Its queues must keep their first keys, the scenario's first.
#[derive(Clone, Copy, Debug)]
pub struct Archiving {
    /// The longest that a call takes to reach the archive, and its answer to come back.
    pub delay_max: Duration,
    /// Whether clients name each batch's id. Only every third batch then has an idempotency key.
    pub names_ids: bool,
    /// Whether damage and stray bodies wait for the leader's next audit, in up to ten minutes. Otherwise the operator
    /// restarts the leader, whose new term audits at once, and the run is far shorter.
    pub waits_for_audits: bool,
}

/// One submission.
#[derive(Clone, Copy, Debug, Default)]
pub struct Batch {
    /// Its place in [`Scenario::queues`].
    pub queue: usize,
    /// The states that it goes between, if its circuit carries a state.
    pub link: Option<StateTransition>,
    /// Whether it is for the keys that its queue had before the last switch, while those still take batches.
    pub is_for_previous_keys: bool,
    /// What is wrong with it.
    pub flaw: Option<Flaw>,
    /// Whether `delay` counts from the outcome of its queue's last batch, or else from that batch's submission.
    pub waits_for_last: bool,
    /// The pause before it.
    pub delay: Duration,
    /// How it is sent while it fills. With `None` it is sent whole.
    pub filling: Option<Filling>,
    /// Its slices, if it has one of its keys' smaller sizes.
    pub size: Option<u32>,
}

/// How a batch fills. Its slices' inputs come in order, except that the first slice's needs the whole batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filling {
    /// From its first submission to its seal.
    pub time: Duration,
    /// How unevenly it fills, from 0 to 1. The gap between two inputs swings by this share either way.
    pub swing: f64,
    /// The share of its slices whose inputs come only with the seal.
    pub late_share: f64,
    /// Whether its upload breaks off.
    pub interruption: Option<Interruption>,
}

/// An upload breaks off before its seal, and the client starts it again.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interruption {
    /// How long after the first submission. It must be less than [`Filling::time`].
    pub after: Duration,
    /// How many more times it breaks off, each `after` the last. The last must be within [`Filling::time`] too.
    pub repeats: u32,
    /// How long the leader takes to notice that the connection is gone.
    pub unnoticed_for: Duration,
    /// How long the client waits before it starts again.
    pub pause: Duration,
    /// If the client changes the batch meanwhile, the first slice that differs. Every later one differs too.
    pub changed_from: Option<SliceId>,
    /// What was wrong with the batch before that change.
    pub first_flaw: Option<Flaw>,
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
    /// This slice's input crashes the circuit's code.
    Poison(SliceId),
    /// The circuit's code never ends on this slice's input, or on any later one's.
    HangsFrom(SliceId),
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
    /// A worker's machine goes for good. After `down`, one with a new name and an empty disk takes its place.
    Replace { target: Target, departure: Departure, down: Duration },
    /// This many new workers start, beyond those that the leader expects.
    Join { workers: u32 },
    /// A zone's workers lose power, or if `is_cut` only their network. If `has_leader`, the leader is lost with them.
    LoseZone { zone: &'static str, length: Duration, is_cut: bool, has_leader: bool },
    /// The leader reaches a zone's workers only by this path.
    SlowZone { zone: &'static str, length: Duration, path: SlowPath },
    /// The leader dies, and restarts after `down`.
    KillLeader { down: Duration },
    /// The leader is frozen, and wakes believing that it still leads.
    PauseLeader { length: Duration },
    /// The leader's [work](Scenario::leader_costs) takes `factor` times as long.
    SlowLeader { factor: u32, length: Duration },
    /// The leader cannot reach the store, but its workers and clients can reach it.
    CutLeader { length: Duration },
    /// An operator cancels the batch at this place in the scenario, if the leader has saved it.
    Cancel { batch: usize },
    /// The same, at the moment when a leader next decides to publish that batch.
    CancelAtPublication { batch: usize },
    /// The store's disk is full.
    FillStore { length: Duration },
    /// A worker cannot prove with a set of keys, and says so. If `is_quiet`, it is only slow to open them.
    Unable { target: Target, keys: usize, length: Duration, is_quiet: bool },
    /// A set of keys is missing from the key store, so nobody can open it, or fetch its slices' keys.
    HideKeys { keys: usize, length: Duration },
    /// The coordinators that are standbys at present can no longer open a set of keys, though every other node can.
    HideKeysFromStandbys { keys: usize },
    /// An operator asks the leader, once, to change a queue. The ledger may refuse.
    Operate { queue: usize, operation: Operation },
    /// An operator asks the leader, once, to revoke a name that no worker has.
    Revoke { worker: u32 },
    /// Only for a scenario with an archive. It waits for as long as it would lose data by design.
    Disaster(Disaster),
}

/// How a machine goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// The worker gets SIGTERM, and drains for at most this long.
    Notice(Duration),
    /// The worker is killed, which closes its connection.
    Killed,
    /// The machine loses its power, and the worker's connection stays open.
    Silent,
}

/// Something that befalls the ledger's disks, or its archive.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Disaster {
    /// The store is put back to an earlier instant, or else is empty. Every coordinator dies and restarts after a while, or
    /// else runs on with its memory. Every worker may be replaced by one with a new name and an empty disk.
    LoseDisks { back_by: Option<Duration>, coordinators_down: Option<Duration>, replaces_workers: bool },
    /// One more coordinator runs on a copy of the store, with the same archive. A leader that is paused meanwhile wakes as
    /// if it had been resumed from a snapshot, memory and all.
    Twin { age: Duration, length: Duration, leader_pause: Duration },
    /// The archive fails.
    Outage { outage: Outage, length: Duration },
    /// As [`Fault::PauseLeader`], but it waits whenever an outage would.
    PauseLeader { length: Duration },
    /// The archive is put back to an earlier instant.
    RollBackArchive { back_by: Duration },
    /// A bit flips in one of the archive's objects.
    DamageArchive,
}

/// A way in which the archive fails.
#[derive(Clone, Copy, Debug)]
pub enum Outage {
    /// Every call fails.
    Down,
    /// Every write fails.
    Full,
    /// A call takes up to the rest of the outage.
    Slow,
    /// Some calls fail, with their writes applied now, later or never, and some are applied twice.
    Flaky,
}

/// A change to a queue. Keys are named by their place in [`Scenario::keys`].
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Operation {
    /// Replaces its settings.
    Set(QueueSettings),
    /// Removes it. After `down` its name is added again, with `keys`.
    Remove { down: Duration, keys: usize },
    /// Puts a second set of keys into service.
    AddKeys(usize),
    /// Makes that set the current one.
    SwitchKeys(usize),
    /// Takes the set that is not the current one out of service.
    RemoveKeys(usize),
}

/// A kind of wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// This reply is well formed but wrong.
    Reply(TaskId),
    /// Every commitment is wrong, as with a damaged key.
    Commitments,
    /// A sum is wrong, though each reply in it is right.
    Sum,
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
    /// The ledger is not given the scenario's archive.
    NoArchive,
    /// A tick does not wait for the reports that have arrived, and the scheduler takes no rest after a slow one.
    TicksFirst,
}
