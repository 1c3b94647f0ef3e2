//! What can go wrong in a simulated cluster, and when.

use std::time::Duration;

use tutti_protocol::{SliceId, TaskId};
use tutti_records::QueueSettings;

use super::machines::SlowPath;

/// A moment, counted from a batch's first submission.
#[derive(Clone, Copy, Debug)]
pub struct When {
    /// The batch's place in [`Scenario::batches`](crate::Scenario::batches).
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
    /// A zone's machines lose power, or if `is_cut` only their network. If `has_leader`, the leader is lost with them.
    LoseZone { zone: &'static str, length: Duration, is_cut: bool, has_leader: bool },
    /// A zone reaches the others only by this path. If `has_leader`, the present leader's machine is in that zone from now on.
    SlowZone { zone: &'static str, length: Duration, path: SlowPath, has_leader: bool },
    /// The leader dies, and restarts after `down`.
    KillLeader { down: Duration },
    /// The leader is frozen, and wakes believing that it still leads.
    PauseLeader { length: Duration },
    /// The leader's [work](crate::Scenario::leader_costs) takes `factor` times as long.
    SlowLeader { factor: u32, length: Duration },
    /// The leader cannot reach the archive or the other mirrors, but its workers and clients can reach it.
    CutLeader { length: Duration },
    /// An operator cancels the batch at this place in the scenario, if the leader has saved it.
    Cancel { batch: usize },
    /// The same, at the moment when a leader next decides to publish that batch.
    CancelAtPublication { batch: usize },
    /// The archive is full.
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
    /// It needs [`Scenario::archive`](crate::Scenario::archive), and waits for as long as it would make both groups of copies
    /// forget.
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

/// Something that befalls the mirrors' disks, or the archive.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Disaster {
    /// Every mirror is put back to an earlier instant, or else is empty. Every coordinator dies and restarts after a while, or
    /// else runs on with its memory. Every worker may be replaced by one with a new name and an empty disk.
    LoseDisks { back_by: Option<Duration>, coordinators_down: Option<Duration>, replaces_workers: bool },
    /// One more coordinator runs on a copy of the first one's disk, in its name. A leader that is paused meanwhile wakes as
    /// if it had been resumed from a snapshot, memory and all.
    Twin { age: Duration, length: Duration, leader_pause: Duration },
    /// The archive fails.
    Outage { outage: Outage, length: Duration },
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

/// A change to a queue. Keys are named by their place in [`Scenario::keys`](crate::Scenario::keys).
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
    /// The archive lets a second writer take a slot of the log, and no coordinator asks another mirror.
    NoFencing,
    /// The combiner does not verify its proof.
    NoVerification,
    /// The archive goes back whenever the mirrors do.
    BothGroupsForget,
    /// A tick does not wait for the reports that have arrived, and the scheduler takes no rest after a slow one.
    TicksFirst,
}
