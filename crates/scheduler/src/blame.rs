//! The evidence on a batch that has gone wrong, for telling a wrong worker from an invalid batch.
//!
//! When two workers disagree, either may be wrong. So nobody is convicted then: what each said is kept, others redo the
//! slice, and the verified proof settles it. When a worker refuses a slice, or workers die on it, the coordinator looks
//! for itself.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{SliceId, Tag, TaskId};

use crate::workers::{Author, WorkerId};

/// The most that is kept of replaced and conflicting replies, for each slice of the batch, so that a worker that lies
/// without end cannot fill the leader's memory.
const UNUSED_REPLIES_PER_SLICE_MAX: usize = 64;
/// A slice is checked once this many workers have died, or become overdue, building its witness. One may be chance.
const VICTIMS_MIN: usize = 2;
/// Meanwhile it is given to nobody, but for no longer than this: the check itself may be held up.
const WITHHELD_MAX: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct Blame {
    unused_replies: Vec<UnusedReply>,
    /// By worker: how many disputed slices it had a part in, and how many it refused.
    doubts: BTreeMap<WorkerId, u32>,
    /// By slice: how often it has been disputed.
    disputes: BTreeMap<SliceId, u32>,
    refusals: Vec<(SliceId, Author)>,
    tries: BTreeMap<SliceId, Tries>,
    /// The coordinator's own checks, by slice. `None` is the whole batch.
    checks: BTreeMap<Option<SliceId>, Check>,
}

/// The tries at one slice's witness that went wrong.
#[derive(Debug, Default)]
struct Tries {
    victims: Vec<(Author, Mishap)>,
    last_at: Duration,
}

/// What became of a worker that may have been building a slice's witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Mishap {
    Overdue,
    /// It is gone, or has passed the hard limit.
    Died,
}

/// A reply that is not in the proof.
#[derive(Debug)]
pub(crate) struct UnusedReply {
    pub author: Author,
    pub slice: SliceId,
    pub task: TaskId,
    pub tag: Option<Tag>,
    pub reply: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    Ordered,
    Passed,
    Failed(String),
}

impl Blame {
    pub fn record(&mut self, reply: UnusedReply, slices: usize) {
        if self.unused_replies.len() < UNUSED_REPLIES_PER_SLICE_MAX * slices {
            self.unused_replies.push(reply);
        }
    }

    pub fn unused_replies(&self) -> &[UnusedReply] {
        &self.unused_replies
    }

    pub fn doubt(&mut self, worker: WorkerId) {
        *self.doubts.entry(worker).or_default() += 1;
    }

    pub fn doubts(&self, worker: WorkerId) -> u32 {
        self.doubts.get(&worker).copied().unwrap_or(0)
    }

    /// Counts a dispute, and returns how many the slice has had.
    pub fn dispute(&mut self, slice: SliceId) -> u32 {
        let count = self.disputes.entry(slice).or_default();
        *count += 1;
        *count
    }

    /// The slices that have been disputed or refused.
    pub fn doubted_slices(&self) -> impl Iterator<Item = SliceId> {
        self.disputes.keys().copied().chain(self.refusals.iter().map(|&(slice, _)| slice))
    }

    pub fn on_refusal(&mut self, slice: SliceId, author: Author) {
        if !self.refusals.iter().any(|&(other, by)| other == slice && by.worker == author.worker) {
            self.refusals.push((slice, author));
            self.doubt(author.worker);
        }
    }

    pub fn refusals(&self) -> &[(SliceId, Author)] {
        &self.refusals
    }

    /// Takes out the refusals of slices that are known to be valid: all of them, if the batch `is_proven`.
    pub fn take_false_refusals(&mut self, is_proven: bool) -> Vec<(SliceId, Author)> {
        let has_passed = |scope| self.checks.get(&scope) == Some(&Check::Passed);
        let is_valid = |slice| is_proven || has_passed(None) || has_passed(Some(slice));
        self.refusals.extract_if(.., |(slice, _)| is_valid(*slice)).collect()
    }

    /// Notes that a worker's try at a slice's witness went wrong, and returns whether the slice should now be checked.
    pub fn on_mishap(&mut self, slice: SliceId, victim: Author, mishap: Mishap, now: Duration) -> bool {
        let tries = self.tries.entry(slice).or_default();
        match tries.victims.iter_mut().find(|(other, _)| *other == victim) {
            Some((_, worst)) => *worst = mishap.max(*worst),
            None => {
                tries.victims.push((victim, mishap));
                tries.last_at = now;
            }
        }
        tries.victims.len() >= VICTIMS_MIN
    }

    /// The slices that may be killing their workers.
    pub fn withheld_slices(&self, now: Duration) -> impl Iterator<Item = SliceId> {
        let recent = self.tries.iter().filter(move |(_, tries)| now < tries.last_at + WITHHELD_MAX);
        let repeated = recent.filter(|(_, tries)| tries.victims.len() >= VICTIMS_MIN);
        repeated.map(|(&slice, _)| slice).filter(|&slice| self.check(Some(slice)) != Some(&Check::Passed))
    }

    /// Why the batch must fail, if it must. A slice's failed check counts only if a worker has also refused the slice,
    /// or several have died on it. If they were merely late, the slice may be valid but slower than the check's limit.
    pub fn failure(&self) -> Option<&str> {
        let is_corroborated = |slice: SliceId| {
            let victims = self.tries.get(&slice).map_or(&[][..], |tries| &tries.victims);
            self.refusals.iter().any(|&(refused, _)| refused == slice)
                || victims.iter().filter(|&&(_, mishap)| mishap == Mishap::Died).count() >= VICTIMS_MIN
        };
        self.checks.iter().find_map(|(slice, check)| match check {
            Check::Failed(reason) if slice.is_none_or(is_corroborated) => Some(reason.as_str()),
            _ => None,
        })
    }

    pub fn check(&self, slice: Option<SliceId>) -> Option<&Check> {
        self.checks.get(&slice)
    }

    pub fn set_check(&mut self, slice: Option<SliceId>, check: Check) {
        self.checks.insert(slice, check);
    }
}
