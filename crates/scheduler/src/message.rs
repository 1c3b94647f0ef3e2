//! What a leader and a worker say to each other.
//!
//! Orders state what is wanted and not what has changed, so one that comes twice does no harm. Reports count against
//! the byte budget, so they are terse, and a proof needs only a bounded number of them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_work::{Piece, Pieces, SliceId};

/// The most of a refusal's reason that is sent.
pub(crate) const REASON_BYTES_MAX: usize = 400;

/// The largest piece: 16 values.
const PIECE_BYTES_MAX: usize = 512;

/// A batch's name from the moment it is uploaded, before the ledger gives it an id. Random, and never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

/// One slice of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    /// The batch.
    pub job: JobId,
    /// The slice.
    pub slice: SliceId,
}

/// From the leader to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Replaces what the worker was asked to do for one run.
    Assign(Assignment),
    /// The batch must wait: stop on it, and keep its replies. Its runs' memory may go to other runs.
    Shelve(JobId),
    /// The batch is over: drop all that was kept for it.
    Forget(JobId),
    /// This run's replies are in doubt: drop them, and all that they were computed from.
    Discard(RunId),
    /// The worker was proven wrong: drop every run, and read the keys from disk again.
    Reset,
    /// Replaces the list of keys to hold.
    Hold {
        /// The slices that the worker will start on. Their keys stay in memory.
        own: Vec<SliceId>,
        /// Keys that a proof is waiting for, to be fetched even while the worker is busy.
        pressing: Vec<SliceId>,
        /// Every key to have on disk.
        keys: Vec<SliceId>,
        /// Those of them that the leader has not heard are there.
        missing: Vec<SliceId>,
    },
    /// Say something, now.
    Probe,
    /// Say this number back. After a long silence any other report may be old news.
    Echo(u8),
    /// The worker is drained, and may stop.
    Dismiss,
}

/// The pieces of one run that a worker is to deliver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// Which slice of which batch.
    pub run: RunId,
    /// The batch's place in the queue. The lowest goes first.
    pub rank: u64,
    /// Changes when the leader has dropped replies, so that those asked for are to be sent again.
    pub serial: u32,
    /// The slice's input, unless the worker has it.
    pub input: Option<Bytes>,
    /// The slice's challenges, one for each finished round.
    pub challenges: Vec<Bytes>,
    /// What the round is waiting for.
    pub urgent: Pieces,
    /// What a later round will need, to fill a wait with.
    pub filler: Pieces,
}

/// From a worker to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// The first report to each leader, and on each connection.
    Hello(Hello),
    /// A finished piece.
    Piece {
        /// The piece, and the work that went into it since the run's last report.
        progress: Progress,
        /// Its bytes.
        bytes: Bytes,
        /// Sent with a run's last piece.
        usage: Option<Usage>,
    },
    /// A piece is under way.
    Mark(Progress),
    /// The answer to a probe, when there is no progress to tell of.
    Here,
    /// The answer to [`Order::Echo`].
    Echo(u8),
    /// The slice's input has no valid witness.
    Refused {
        /// The run's tag before any challenge.
        tag: Tag,
        /// Names the payment or the constraint.
        reason: String,
    },
    /// The prover gave up on a run, through no fault of the batch.
    Failed,
    /// This key is now on disk.
    KeyHeld(SliceId),
    /// This key turned out to be missing or damaged, and is being fetched again.
    KeyLost(SliceId),
    /// The worker was asked to stop, and would like to be dismissed.
    Draining,
}

impl Report {
    /// Whether it holds more than any sound worker sends. The leader keeps what it is told, so it must not take these.
    pub(crate) fn is_oversized(&self) -> bool {
        match self {
            Report::Piece { bytes, .. } => bytes.len() > PIECE_BYTES_MAX,
            Report::Refused { reason, .. } => reason.len() > REASON_BYTES_MAX,
            _ => false,
        }
    }
}

/// All that a leader needs to know of a worker that it meets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// Differs each time the worker's process starts.
    pub boot: u32,
    /// How many runs fit in its memory at once.
    pub runs_max: u32,
    /// The keys on its disk.
    pub keys: Vec<SliceId>,
    /// The slices that the last leader had it start on.
    pub own: Vec<SliceId>,
    /// The runs whose inputs it has.
    pub runs: Vec<Claim>,
    /// Whether it is waiting to be dismissed.
    pub draining: bool,
}

/// What a worker already has of a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// Which slice of which batch.
    pub run: RunId,
    /// The replies that it kept.
    pub kept: Pieces,
    /// The pieces that it is still working on.
    pub begun: Pieces,
}

/// Work done towards a piece, and how long it took.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Names the run and the challenges.
    pub tag: Tag,
    /// The piece in hand.
    pub piece: Piece,
    /// Nominal work, in 64ths of an MSM.
    pub work: u16,
    /// The time that it took, by the worker's clock. Zero for a reply that was kept.
    pub busy_us: u32,
}

impl Progress {
    pub(crate) const WORK_PER_MSM: f32 = 64.0;

    pub(crate) fn msms(&self) -> f32 {
        f32::from(self.work) / Self::WORK_PER_MSM
    }
}

/// What a worker's process has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// CPU time. The daemon gives the process's total, and a report holds what was used since the last.
    pub cpu_ms: u64,
    /// Peak resident memory.
    pub memory_peak_mib: u32,
}

/// A digest of all that a piece depends on: the batch (and so its input), the slice and the challenges so far.
///
/// It only has to tell a stale reply from a current one, so four bytes do. Soundness rests on the verifier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag([u8; 4]);

impl Tag {
    /// The tag of the pieces that need no challenge.
    pub(crate) fn first(run: RunId) -> Tag {
        Tag::digest(&run.job.0.to_le_bytes(), &run.slice.to_le_bytes())
    }

    /// The tag of the pieces that need one more challenge.
    pub(crate) fn then(self, challenge: &[u8]) -> Tag {
        Tag::digest(&self.0, challenge)
    }

    fn digest(head: &[u8], tail: &[u8]) -> Tag {
        let [a, b, c, d, ..] = *blake3::Hasher::new().update(head).update(tail).finalize().as_bytes();
        Tag([a, b, c, d])
    }
}
