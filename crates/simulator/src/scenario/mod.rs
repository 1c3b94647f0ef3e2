//! What is to be simulated: a cluster, its traffic and its faults.

mod faults;
mod machines;
mod traffic;

use tutti_scheduler::Config;

pub use self::faults::{Defect, Departure, Disaster, Fault, Lie, Operation, Outage, Target, When};
pub use self::machines::{Archiving, Downloads, Kind, LeaderCosts, Machines, Network, Scaling, SlowPath};
pub use self::traffic::{Batch, Filling, Flaw, Interruption, Keys, Queue};

/// One run of the simulator.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides all that the rest leaves to chance.
    pub seed: u64,
    /// The scheduler's settings. As many workers are started as it expects.
    pub config: Config,
    /// One, three or five. Each has a mirror of the ledger.
    pub coordinators: usize,
    /// The ledger's heartbeats, and its wait before a takeover, take this many times their real periods. Heartbeats are half
    /// of a small cluster's cost, so most random scenarios slow them down: journal/one-log/simulator.md.
    pub heartbeat_slowness: u32,
    /// The workers' machines.
    pub machines: Machines,
    /// This many of the workers, the first ones, have joined with a token. So have their successors.
    pub transient_workers: u32,
    /// What a leader's own work takes. With `None` it takes no time, which is the default so that each seed that once
    /// failed takes the same steps. Set it to see a leader that is overloaded: journal/hollow-workers.md.
    pub leader_costs: Option<LeaderCosts>,
    /// The links and the store.
    pub network: Network,
    /// What [disasters](Fault::Disaster) need. With `None` the archive is quick, and clients read only outcomes.
    pub archive: Option<Archiving>,
    /// Whether clients name each batch's id. Only every third batch then has an idempotency key.
    pub names_ids: bool,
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
            heartbeat_slowness: 1,
            machines,
            transient_workers: 0,
            leader_costs: None,
            network: Network::default(),
            archive: None,
            names_ids: false,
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
