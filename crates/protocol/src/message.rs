//! The messages on a link between a worker and a coordinator. `tests/bytes.rs` pins their encoding.
//!
//! An order states what is wanted and not what has changed, so one that comes twice does no harm. Reports count
//! against a worker's byte budget, so they are terse, and a proof needs only a bounded number of them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Bundle, Delta, Grouping, JobId, KeyId, KeySetId, KnownTag, LedgerId, NamedKeys, RunId, SliceId, SrsId, Sum, TaskId,
    TaskSet,
};

/// The part of a worker's memory that is for its links and their buffers.
pub const WORKER_PROCESS_MIB: usize = 5;

/// A worker's first message to any coordinator. The worker's protocol version goes before it, in its own frame.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The worker's name, unique in its cluster.
    pub name: String,
    /// The worker's failure domain: the machine or rack that it would fail with.
    pub host: String,
    /// The arithmetic that it proves with, such as `avx2`.
    pub kernels: String,
    /// Its [`crate::RELEASE`].
    pub release: String,
    /// The zone that the worker would be lost with. Empty if the worker was given none.
    pub zone: String,
    /// Its `--memory`, or 0 if that has no limit.
    pub memory_mib: u64,
    /// How many threads share that memory.
    pub threads: u32,
    /// Whether the worker joined with a token, and so is not expected back once it has gone. This is never sent: the
    /// coordinator reads it from the worker's certificate.
    #[serde(skip)]
    pub is_transient: bool,
}

/// A message that goes down a link: from a coordinator to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Down {
    /// An order, which counts only while the worker follows this coordinator.
    Order(Order),
    /// This coordinator leads in this epoch, or no longer leads. A worker follows the highest epoch that it hears of.
    Leads(Option<u64>),
    /// This coordinator keeps this ledger. It is sent before each word of who leads, unless the coordinator has not yet
    /// been able to use any. A worker follows only the coordinators of one ledger.
    Ledger(LedgerId),
    /// Some [`Order::Assign`]s in fewer bytes.
    Bundle(Bundle),
}

/// A message that goes up a link: from a worker to a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Up {
    /// A report to the leader that the worker follows.
    Report(Report),
    /// The reports from here on are for this epoch.
    Follows(u64),
    /// The epoch of the leader that the worker follows, if that leads this coordinator's ledger. A coordinator assumes `None`
    /// on a new link, and this is sent only when it changes.
    /// Standbys use it to notice a leader that is cut off from the workers.
    LedIn(Option<u64>),
    /// A [`Report::Done`] in fewer bytes.
    Delta(Delta),
    /// A [`Report::Done`] whose tag has lately been sent on this link.
    KnownTag(KnownTag),
    /// Whether most of the worker's coordinators keep another ledger than this one's. A coordinator assumes `false` on a new
    /// link, and this is sent only when it changes.
    ServesAnother(bool),
}

/// From the leader to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// The sets of keys that are in service, the one to keep warm first. Open each, and drop all that was kept for any
    /// other, on disk too.
    KeySets(Vec<NamedKeys>),
    /// The batches of all queues that have no outcome yet, the most urgent first. Drop all that was kept for any other.
    Batches(Vec<JobId>),
    /// Replaces what the worker was asked to do for one run.
    Assign(Assignment),
    /// This run's replies are in doubt: drop them, and all that they were computed from.
    Discard(RunId),
    /// Drop every run, and read the keys from disk again.
    Reset,
    /// Replaces what the worker was told about the slices' keys of one SRS.
    Keys {
        /// Which one.
        srs: SrsId,
        /// The keys to have on disk besides those that it has, the most urgent first.
        fetch: Vec<SliceId>,
        /// How many of the first of those should not share the link with the others.
        urgent: u32,
        /// The slices that it will be given when a batch starts, so that it can prepare for them.
        home_slices: Vec<SliceId>,
    },
    /// Delete this key from disk, to make room for another.
    DropKey(KeyId),
    /// A ping: answer at once with a [`Report::Echo`] of this number.
    Probe(u8),
    /// The worker is drained, and may stop.
    Dismiss,
    /// This batch's next challenge is about to come, or no batch's is. A worker that needs that challenge starts no task
    /// of a less urgent batch meanwhile, or if this batch is [crowded](Order::Crowded), only while it can help one of this
    /// batch's. A new connection begins with `None`.
    Expect(Option<JobId>),
    /// The worker's memory may be damaged, and nothing says where: start the program again in place, under the same
    /// [`Inventory::boot`].
    Restart,
    /// An operator wants the worker to stop. It answers with [`Report::Draining`], and tells each later leader.
    Drain,
    /// So many of the [batches](Order::Batches), the most urgent ones, have others pressing behind them. A free core starts a
    /// task of its own in place of helping one of theirs, which gets more done in all. A new connection begins with 0.
    Crowded(u32),
}

/// The tasks of one run that a worker is to deliver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// Which slice of which batch.
    pub run: RunId,
    /// The keys that the batch is proven with.
    pub set: KeySetId,
    /// Changes when the leader has dropped replies of this batch, so that those asked for are to be sent again.
    pub generation: u32,
    /// The slice's input, unless the worker has it.
    pub input: Option<Bytes>,
    /// An earlier upload that was never sealed. If the worker has this slice of it, with the same keys and the very same
    /// input, it carries on from that work.
    pub resumes: Option<JobId>,
    /// The slice's challenges, one for each finished round.
    pub challenges: Vec<Bytes>,
    /// The replies wanted, in this round and in later ones.
    pub tasks: TaskSet,
    /// The most processor time that the circuit's code may take for the witness. Time that it sleeps counts too.
    pub witness_ms_max: u32,
    /// `None` if each reply is to be sent by itself.
    pub grouping: Option<Grouping>,
    /// Replies that were in a sum which the leader could not use. Each is to be sent again, by itself.
    pub resend: TaskSet,
}

/// From a worker to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// The first report to each leader, and on each connection.
    Inventory(Inventory),
    /// A task has ended.
    Done(Done),
    /// The answer to a probe.
    Echo {
        /// The probe's number.
        number: u8,
        /// Whether a task is running, or about to.
        is_computing: bool,
    },
    /// A run's input has no valid witness. The run is named by its [`Tag::first`]. The coordinator checks this before
    /// it fails the batch.
    Refused(Tag),
    /// The prover gave up on a task, through no fault of the batch.
    Failed,
    /// These slices' keys are now on disk.
    KeysHeld(SrsId, Vec<SliceId>),
    /// This key is no longer on disk: it was dropped while the leader may count on it, or turned out to be missing or damaged.
    KeyLost(KeyId),
    /// The worker has opened a set of keys, or has found that it cannot prove with it. In that case it has dropped the
    /// set's runs.
    Ability(KeySetId, Ability),
    /// The worker was asked to stop, and would like to be dismissed.
    Draining,
    /// What is wrong with the stores of sets of keys, for an operator to read. The list replaces the previous one. It is
    /// sent when it changes, and after an inventory unless it is empty.
    Problems(Vec<(KeySetId, String)>),
    /// The circuit's code crashed on this run's input, or passed its limit of time or memory. The worker has dropped the
    /// run, and every other of that batch whose witness it has never built.
    Crashed(RunId),
    /// The sum of some replies that were deferred.
    Sum(Sum),
    /// As [`Report::Crashed`], but the machine ended the witness, as by a kill from outside. That says nothing about the input.
    Interrupted(RunId),
}

/// What a worker has and what it has done: its first report to a leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// A random number that is chosen when the worker's process starts, by which the leader notices a restart. An
    /// [`Order::Restart`] keeps it.
    pub boot: u32,
    /// How many threads it proves with.
    pub cores: u32,
    /// The most that its disk has room for in keys, counting those that it has.
    pub disk_bytes: u64,
    /// The nanoseconds that one core took for each point of a BN254 MSM, when the worker started.
    pub point_ns: u32,
    /// The sets of keys that it has opened, or cannot open.
    pub abilities: Vec<(KeySetId, Ability)>,
    /// The keys on its disk.
    pub keys: Vec<HeldKeys>,
    /// The runs whose inputs it has, in the order in which it serves them, each with the tasks that it has done.
    pub runs: Vec<(RunId, TaskSet)>,
    /// The batches of those runs that it has been sent no challenge for, each with its keys. A new leader does not know
    /// of an upload that was open, and has its work kept in case the client sends it again.
    pub early_batches: Vec<(JobId, KeySetId)>,
    /// Whether it is waiting to be dismissed.
    pub is_draining: bool,
}

/// Whether a worker can prove with a set of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ability {
    /// It can.
    Able {
        /// How many of the set's runs fit in its memory at once.
        runs_max: u32,
    },
    /// It cannot, for this reason, such as too little memory or a circuit that it does not know. It goes on trying.
    Unable(String),
}

/// What a worker has of one SRS.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldKeys {
    /// Which one.
    pub srs: SrsId,
    /// The slices whose keys are on its disk.
    pub slices: Vec<SliceId>,
    /// The slices that the last leader gave it when a batch started.
    pub home_slices: Vec<SliceId>,
    /// The microseconds that one core has lately taken for a task of cost 1, if it has run any.
    pub pace_us: Option<u32>,
}

/// A finished task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Done {
    /// Names the run and the challenges.
    pub tag: Tag,
    /// The task.
    pub task: TaskId,
    /// The task's time by the worker's clock, times the cores that it ran on. It is zero for a reply that was kept from
    /// earlier.
    pub busy_us: u32,
    /// Its reply, or nothing if that is deferred to a [`Sum`].
    pub reply: Bytes,
    /// Sent with a slice's last reply.
    pub usage: Option<Usage>,
}

/// What a worker's process has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// CPU time since it last reported its usage, not counting the time between batches.
    pub cpu_ms: u64,
    /// Peak resident memory.
    pub memory_peak_mib: u32,
}

/// A digest of all that a reply depends on: the batch (and so its input), the slice and the challenges so far.
///
/// Soundness rests on the verifier, but a reply that is taken for another's gets a sound worker blamed. Eight bytes make
/// that too unlikely to happen, and no client can help it along, since the leader draws each job's number at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag([u8; 8]);

impl Tag {
    /// The tag of the tasks that need no challenge.
    pub fn first(run: RunId) -> Tag {
        Tag::digest(&run.job.0.to_le_bytes(), &run.slice.to_le_bytes())
    }

    /// The tag of the tasks that need one more challenge.
    pub fn then(self, challenge: &[u8]) -> Tag {
        Tag::digest(&self.0, challenge)
    }

    /// The tag of a sum of replies that have these tags.
    pub fn of_group(tags: impl IntoIterator<Item = Tag>) -> Tag {
        Tag::digest(&[], &Vec::from_iter(tags.into_iter().flat_map(|tag| tag.0)))
    }

    fn digest(head: &[u8], tail: &[u8]) -> Tag {
        let hash = blake3::Hasher::new().update(head).update(tail).finalize();
        Tag(*hash.as_bytes().first_chunk().expect("a hash is longer than a tag"))
    }
}
