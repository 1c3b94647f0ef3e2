//! What a simulated cluster runs on: machines, networks and stores.

use std::time::Duration;

use rand::Rng;

/// Linux sends a lost packet again after a round trip and this. Each further loss doubles the wait.
const RETRANSMISSION_MIN: Duration = Duration::from_millis(200);
const RETRANSMISSIONS_MAX: u32 = 6;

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
    /// How many times as long an MSM takes without its key's shifted copies. Only a home has those, once it has had the time.
    pub cold_slowness: f64,
    /// What one key's copies take to make, with the cores that wait meanwhile.
    pub copies_msms: f64,
    /// What a slice takes to start away from its home, which alone keeps its key and its layout in memory.
    pub away_msms: f64,
    /// What a task gains from more threads.
    pub scaling: Scaling,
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

/// A task on `n` threads is `n` to this power times faster.
#[derive(Clone, Copy, Debug)]
pub struct Scaling {
    /// For the witness.
    pub witness: f64,
    /// For an MSM.
    pub msm: f64,
    /// For any other task.
    pub other: f64,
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
        cold_slowness: 1.0,
        copies_msms: 0.0,
        away_msms: 0.0,
        scaling: Scaling { witness: 0.8, msm: 0.8, other: 0.8 },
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
    /// What combining a round takes on other threads, however few slices the batch has.
    pub round: Duration,
}

impl LeaderCosts {
    /// The costs that were measured with hollow workers, on a processor `slowness` times as slow. A small fleet with a
    /// slow leader stands for a fleet that many times as large.
    pub fn measured(slowness: u32) -> LeaderCosts {
        let cost = |micros| Duration::from_micros(micros) * slowness;
        LeaderCosts { event: cost(5), action: cost(1), tick_per_slice: cost(1), round: Duration::ZERO }
    }
}

/// The links between nodes, and to the archive.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// A message takes between this and twice this.
    pub delay: Duration,
    /// The leader's outgoing bandwidth.
    pub bytes_per_second: f64,
    /// The longest that a call to the archive takes, unless [`Archiving`] says otherwise.
    pub archive_round_trip_max: Duration,
    /// The longest that the disks take to sync a body, after its seal.
    pub sync_max: Duration,
    /// The chance, for each message, of being held up, of being repeated, and of overtaking the report before it.
    pub mischief: f64,
    /// The chance that a call to the archive or to a mirror fails, with its write applied now, later, twice or never.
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

/// The way between a slow zone and the others.
#[derive(Clone, Copy, Debug)]
pub struct SlowPath {
    /// What it adds to each message, either way.
    pub delay: Duration,
    /// The share of packets that it loses.
    pub loss: f64,
    /// What the leader can send along it in all.
    pub bytes_per_second: f64,
}

impl SlowPath {
    /// The way between two sound zones.
    pub const SOUND: SlowPath = SlowPath { delay: Duration::from_millis(1), loss: 0.0, bytes_per_second: 1e9 };

    /// What lost packets add to one message.
    pub(crate) fn retransmissions(&self, rng: &mut impl Rng) -> Duration {
        let losses = (0..RETRANSMISSIONS_MAX).take_while(|_| rng.random_bool(self.loss)).count();
        (RETRANSMISSION_MIN + self.delay * 2) * ((1 << losses) - 1)
    }
}

impl Default for Network {
    fn default() -> Network {
        Network {
            delay: Duration::from_micros(200),
            bytes_per_second: 1e8,
            archive_round_trip_max: Duration::from_millis(4),
            sync_max: Duration::ZERO,
            mischief: 0.0,
            store_errors: 0.0,
            downloads: None,
        }
    }
}

/// A ledger's archive, and the clients that rely on it. Its queues must keep their first keys, the scenario's first.
#[derive(Clone, Copy, Debug)]
pub struct Archiving {
    /// The longest that a call to the archive takes.
    pub round_trip_max: Duration,
    /// How many entries a pack has.
    pub pack_entries: u64,
}
