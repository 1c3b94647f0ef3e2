//! The evidence on a batch that has gone wrong, for telling a wrong worker from an invalid batch.
//!
//! When two workers disagree, either may be wrong, so neither is convicted at that point. Both replies are kept, other
//! workers redo the slice, and the verified proof shows which was right. When a worker refuses a slice's input, or
//! workers die while building its witness, the coordinator builds that witness itself: a *check*.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{SliceId, Tag, TaskId};

use crate::workers::{Author, WorkerId};

/// The most that is kept of replaced and conflicting replies, for each slice of the batch, so that a worker that lies
/// without end cannot fill the leader's memory.
const UNUSED_REPLIES_PER_SLICE_MAX: usize = 64;
/// An input may crash or hang whoever builds its witness, and the leader cannot see when a worker begins to. So a slice
/// is checked once its input has been sent to this many workers, and none has reported building the witness.
const SENDS_MAX: u32 = 3;
/// It is also checked once this many workers have died, or hung, while they had it. One may be chance.
const VICTIMS_MIN: usize = 2;
/// While such a slice is being checked it is given to no other worker, but for no longer than this: the check itself may
/// be held up.
const WITHHELD_MAX: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct Blame {
    unused_replies: Vec<UnusedReply>,
    /// By worker: how many disputed slices it had a part in, and how many it refused.
    doubts: BTreeMap<WorkerId, u32>,
    /// By slice: how often it has been disputed.
    disputes: BTreeMap<SliceId, u32>,
    refusals: Vec<(SliceId, Author)>,
    attempts: BTreeMap<SliceId, Attempts>,
    /// The coordinator's own checks, by slice. `None` is the whole batch.
    checks: BTreeMap<Option<SliceId>, Check>,
}

/// The attempts to build one slice's witness that have not ended well.
#[derive(Debug, Default)]
struct Attempts {
    /// How many workers have been sent the input, while none has reported building the witness.
    sends: u32,
    /// The workers that died or hung while they may have been building it.
    victims: Vec<Author>,
    last_at: Duration,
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
    Pending,
    Passed,
    Failed(String),
}

impl Blame {
    pub fn keep_unused_reply(&mut self, reply: UnusedReply, slices: usize) {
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

    pub fn is_disputed(&self, slice: SliceId) -> bool {
        self.disputes.contains_key(&slice)
    }

    /// The slices that have been disputed or refused, and may yet be valid.
    pub fn doubted_slices(&self) -> impl Iterator<Item = SliceId> {
        let refused = self.refusals.iter().map(|&(slice, _)| slice);
        self.disputes.keys().copied().chain(refused.filter(|&slice| !self.is_known_invalid(slice)))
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

    /// Records that a slice's input was sent to one more worker, while none has reported building its witness.
    pub fn on_input_sent(&mut self, slice: SliceId, now: Duration) {
        let attempts = self.attempts.entry(slice).or_default();
        attempts.sends += 1;
        attempts.last_at = now;
    }

    /// Records that a worker has built a slice's witness and survived.
    pub fn on_witness_built(&mut self, slice: SliceId) {
        self.attempts.get_mut(&slice).into_iter().for_each(|attempts| attempts.sends = 0);
    }

    /// Records that a worker died or hung while it may have been building a slice's witness.
    pub fn on_death(&mut self, slice: SliceId, victim: Author, now: Duration) {
        let attempts = self.attempts.entry(slice).or_default();
        if !attempts.victims.contains(&victim) {
            attempts.victims.push(victim);
            attempts.last_at = now;
        }
    }

    /// Whether a slice's input may be what crashes or hangs workers, so that no further worker should try it.
    pub fn may_be_poison(&self, slice: SliceId) -> bool {
        let Some(Attempts { sends, victims, .. }) = self.attempts.get(&slice) else { return false };
        match self.check(Some(slice)) {
            Some(Check::Passed) => false,
            // The batch fails at the second death. The other workers that had the input may never have begun on it.
            Some(Check::Failed(_)) if victims.len() == VICTIMS_MIN - 1 => *sends > SENDS_MAX,
            _ => *sends >= SENDS_MAX || victims.len() >= VICTIMS_MIN,
        }
    }

    /// The slices that no further worker may be given for now: those that may be poison, and those that are known to
    /// be invalid.
    pub fn withheld_slices(&self, now: Duration) -> impl Iterator<Item = SliceId> {
        let recent = self.attempts.iter().filter(move |(_, attempts)| now < attempts.last_at + WITHHELD_MAX);
        let suspected = recent.map(|(&slice, _)| slice).filter(|&slice| self.may_be_poison(slice));
        suspected.chain(self.checks.keys().flatten().copied().filter(|&slice| self.is_known_invalid(slice)))
    }

    /// Why the batch must fail, if it must. A slice's failed check counts only if a worker has also refused the slice,
    /// or several have died on it. If they were merely late, the slice may be valid but slower than the check's limit.
    ///
    /// One bad payment can make later slices invalid too, and the reason must name the first. So a refused slice fails
    /// the batch only once each slice before it `has_reply`, or has passed a check. A slice that kills workers does not
    /// wait, since there may be none left.
    pub fn failure(&self, has_reply: impl Fn(SliceId) -> bool) -> Option<&str> {
        let is_valid = |slice| has_reply(slice) || self.check(Some(slice)) == Some(&Check::Passed);
        let is_decisive = |slice: SliceId| {
            (self.is_known_invalid(slice) && (0..slice).all(is_valid))
                || self.attempts.get(&slice).is_some_and(|attempts| attempts.victims.len() >= VICTIMS_MIN)
        };
        self.checks.iter().find_map(|(slice, check)| match check {
            Check::Failed(reason) if slice.is_none_or(is_decisive) => Some(reason.as_str()),
            _ => None,
        })
    }

    /// Whether a worker has refused the slice, and the coordinator's check agrees.
    fn is_known_invalid(&self, slice: SliceId) -> bool {
        matches!(self.check(Some(slice)), Some(Check::Failed(_)))
            && self.refusals.iter().any(|&(refused, _)| refused == slice)
    }

    pub fn check(&self, slice: Option<SliceId>) -> Option<&Check> {
        self.checks.get(&slice)
    }

    pub fn set_check(&mut self, slice: Option<SliceId>, check: Check) {
        self.checks.insert(slice, check);
    }
}
