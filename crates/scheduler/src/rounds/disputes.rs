//! How a batch recovers when a reply is wrong.
//!
//! When two workers disagree, either may be wrong, so neither is convicted at that point. Both replies are kept, other
//! workers redo the slice, and the verified proof shows which was right.
//!
//! If every holder of a slice is wrong, no proof comes. So a slice that fails twice has the whole batch checked, and
//! until the answer no worker tries it more than twice. If the batch is valid, the slice's authors are restarted, and
//! kept from work for longer each time.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{SliceId, Sum, Tag, TaskId, TaskSet};

use super::accusations::Accusation;
use super::{Effect, Phase, ProvingBatch};
use crate::Note;
use crate::workers::{Author, WorkerId};

/// The most that is kept of replaced and conflicting replies, for each slice of the batch, so that a worker that lies
/// without end cannot fill the leader's memory.
const UNUSED_REPLIES_PER_SLICE_MAX: usize = 64;

/// How often one worker may try a slice and fail, while the batch may be invalid.
const TRIES_BEFORE_CHECK_MAX: usize = 2;

/// What a batch keeps in order to trace wrong replies, and what they have done to it.
#[derive(Debug, Default)]
pub(super) struct Setbacks {
    pub unused_replies: Vec<UnusedReply>,
    /// The sums that it has taken, kept to show who sent a wrong one.
    pub sums: Vec<(Author, Sum)>,
    /// Those that the last call to the combiner will settle.
    pub accusations: Vec<Accusation>,
    /// Whether a replay has drawn different challenges.
    pub was_rewound: bool,
    /// Whether it has dropped the replies of a convicted worker.
    pub was_purged: bool,
    /// Whether a reply counts only when two workers have sent it.
    pub is_cross_checked: bool,
    /// When the present try stops waiting for workers that could confirm its replies.
    pub awaits_confirmers_until: Option<Duration>,
    /// The failed tries whose authors have not been dealt with.
    pub failed_tries: Vec<FailedTry>,
    /// The slices that have failed their equation more than once.
    pub failed_again: BTreeSet<SliceId>,
    /// Whether it has had its one try without the workers that may be why its slices do not fit together.
    pub was_narrowed_down: bool,
}

/// One worker's part in a slice that has failed its equation.
#[derive(Clone, Copy, Debug)]
pub(super) struct FailedTry {
    author: Author,
    slice: SliceId,
    /// Whether the combiner found fault with this very slice, and all its replies were this worker's.
    is_alone: bool,
}

/// A reply that is not in the proof.
#[derive(Debug)]
pub(super) struct UnusedReply {
    author: Author,
    slice: SliceId,
    task: TaskId,
    tag: Option<Tag>,
    reply: Bytes,
}

impl ProvingBatch {
    /// Drops every reply from a worker that has been proven wrong, so that they are redone now, and not only after this
    /// proof has failed to verify. A reply that a second worker has confirmed stays.
    pub fn drop_replies_from(&mut self, author: Author, now: Duration) {
        let replies = self.table.replies();
        let mut dropped = TaskSet::NONE;
        for slice in &mut self.slices {
            let unchecked = replies - slice.missing - slice.confirmed() - slice.inherited;
            let given = unchecked.iter().filter(|task| slice.authors[task.index()] == author).collect();
            slice.drop_replies(given);
            slice.unconfirmed.retain(|it| it.sender.author != author);
            dropped |= given;
        }
        let Some(round) = dropped.iter().map(|task| self.table[task].round).min() else { return };
        self.setbacks.is_cross_checked |= self.setbacks.was_purged;
        self.setbacks.was_purged = true;
        self.generation += 1;
        if round <= self.round {
            self.open_round(round, now);
        }
    }

    /// Drops replies that cannot be decoded, and convicts their authors at once: no other worker's reply is needed to
    /// show that they are wrong.
    pub(super) fn on_malformed(&mut self, replies: &[(SliceId, TaskId)], now: Duration) {
        for &(slice, task) in replies {
            let state = &mut self.slices[slice as usize];
            let author = state.authors[task.index()];
            state.drop_replies(task.into());
            let reason = format!("its reply {} for slice {slice} was malformed", self.table[task].name);
            self.effects.push(Effect::Convict(author, reason));
        }
        self.generation += 1;
        let rounds = replies.iter().map(|&(_, task)| self.table[task].round);
        self.open_round(rounds.fold(self.round, usize::min), now);
    }

    /// Has these slices redone, by workers that are less in doubt than their authors if there are any. If the fault
    /// `is_traced`, each of them is known to have a wrong reply or input.
    pub(super) fn dispute(&mut self, slices: &[SliceId], is_traced: bool, now: Duration) {
        self.setbacks.is_cross_checked |= self.setbacks.was_rewound || !self.disputed.is_empty();
        self.setbacks.awaits_confirmers_until = None;
        for &slice in slices {
            let given = self.table.replies() - self.slices[slice as usize].missing;
            let mut authors = BTreeSet::from_iter(self.slices[slice as usize].co_authors.values().copied());
            let unconfirmed = self.unconfirmed_authors(slice);
            for worker in BTreeSet::from_iter(unconfirmed.iter().map(|author| author.worker)) {
                self.doubt(slice, worker);
            }
            for task in given.iter() {
                let state = &self.slices[slice as usize];
                let author = state.authors[task.index()];
                if !state.summed.contains(task) {
                    self.keep_unused_reply(author, slice, task, state.replies[task.index()].clone());
                }
                authors.insert(author);
            }
            for worker in BTreeSet::from_iter(authors.iter().map(|author| author.worker)) {
                self.doubt(slice, worker);
                self.effects.push(Effect::Discard(worker, slice));
            }
            let is_alone = is_traced && authors.len() == 1;
            // To suspend those who only agreed with another worker would leave the culprit's replies unconfirmed again.
            let suspects = if unconfirmed.is_empty() { authors } else { unconfirmed };
            self.setbacks.failed_tries.extend(suspects.into_iter().map(|author| FailedTry { author, slice, is_alone }));
            self.note(Note::Disputed { job: self.job, slice });
            // A slice that fails a second time suggests that the batch itself is invalid, so check the whole batch.
            if !self.disputed.insert(slice) {
                self.setbacks.failed_again.insert(slice);
                self.request_check(None);
            }
        }
        // The sums go only now, since their senders are among a slice's authors.
        self.itemise(slices);
        (0..).zip(&mut self.slices).for_each(|(slice, state)| state.is_itemised = self.disputed.contains(&slice));
        slices.iter().for_each(|&slice| self.slices[slice as usize].drop_replies(self.table.replies()));
        if !is_traced {
            self.narrow_down_misfit();
        }
        self.stop_failing_authors();
        self.replay(now);
    }

    /// The slices of a valid batch do not fit together, so every author is in doubt. But once other workers have redone
    /// them, the culprit is among the authors of those whose replies have varied. The batch gets one try without these,
    /// before anybody is suspended, so that its proof can show who was wrong.
    fn narrow_down_misfit(&mut self) {
        let varied = self.slices_with_varied_replies();
        if varied.is_empty() || std::mem::replace(&mut self.setbacks.was_narrowed_down, true) {
            return;
        }
        let tries = self.setbacks.failed_tries.drain(..).filter(|it| varied.contains(&it.slice));
        for worker in BTreeSet::from_iter(tries.map(|it| it.author.worker)) {
            (0..self.slices.len() as SliceId).for_each(|slice| self.doubt(slice, worker));
        }
    }

    /// Once the batch is known to be valid, takes the authors of each slice that has failed twice out of service.
    ///
    /// A leader with a bad bit finds fault with sound replies too, but those are the same each time. So an author is
    /// convicted only if it was alone, and the slice's replies have varied. Any other is suspended.
    pub(super) fn stop_failing_authors(&mut self) {
        if !self.inquiry.is_batch_valid() {
            return;
        }
        let mut tries = Vec::from_iter(
            self.setbacks.failed_tries.extract_if(.., |it| self.setbacks.failed_again.contains(&it.slice)),
        );
        let varied = self.slices_with_varied_replies();
        let is_wrong = |it: &FailedTry| it.is_alone && varied.contains(&it.slice);
        // The convictions come first, since a suspension clears a worker of what it did before.
        tries.sort_by_key(|it| !is_wrong(it));
        self.effects.extend(tries.iter().map(|it| match is_wrong(it) {
            true => Effect::Convict(it.author, format!("its replies for slice {} were wrong", it.slice)),
            false => Effect::Suspend(it.author),
        }));
    }

    /// The workers that may not try a slice again before the batch has been checked.
    pub fn spent_authors(&self) -> impl Iterator<Item = (SliceId, Author)> {
        let mut counts = BTreeMap::<_, usize>::new();
        for it in &self.setbacks.failed_tries {
            *counts.entry((it.slice, it.author)).or_default() += 1;
        }
        counts.into_iter().filter(|&(_, tries)| tries >= TRIES_BEFORE_CHECK_MAX).map(|(spent, _)| spent)
    }

    /// Each slice with each worker that has written one of the replies which it has now.
    pub fn authors(&self) -> BTreeSet<(SliceId, WorkerId)> {
        let mut authors = BTreeSet::new();
        for (slice, state) in (0..).zip(&self.slices) {
            let given = self.table.replies() - state.missing;
            authors.extend(given.iter().map(|task| (slice, state.authors[task.index()].worker)));
        }
        authors
    }

    pub fn slice_that_keeps_failing(&self) -> Option<SliceId> {
        self.setbacks.failed_again.first().copied()
    }

    /// The slices for which one task has had two different replies under the same challenges.
    fn slices_with_varied_replies(&self) -> BTreeSet<SliceId> {
        let mut first_replies = HashMap::new();
        let differs = |it: &&UnusedReply| {
            *first_replies.entry((it.slice, it.task, it.tag)).or_insert_with(|| it.reply.clone()) != it.reply
        };
        self.setbacks.unused_replies.iter().filter(differs).map(|it| it.slice).collect()
    }

    /// The combiner has found that a copy constraint between two slices does not hold. The coordinator's check of the
    /// whole batch will say which.
    pub(super) fn on_inconsistent(&mut self, now: Duration) {
        if !self.inquiry.is_batch_valid() {
            self.phase = Phase::Checking;
            self.request_check(None);
        } else if self.has_inherited_replies() {
            self.disinherit(now);
        } else {
            // The check passed the batch and the combiner did not. No reply can be trusted, so every slice is redone.
            self.dispute(&(0..self.slices.len() as SliceId).collect::<Vec<_>>(), false, now);
        }
    }

    /// Accuses each worker whose reply differs from the one that the batch has.
    pub(super) fn accusations_of_replies(&self) -> impl Iterator<Item = Accusation> {
        self.setbacks.unused_replies.iter().filter_map(|&UnusedReply { author, slice, task, tag, ref reply }| {
            let (state, name) = (&self.slices[slice as usize], self.table[task].name);
            let is_comparable = tag == state.tag(&self.table[task]) && !state.summed.contains(task);
            (is_comparable && *reply != state.replies[task.index()]).then(|| Accusation {
                author,
                reason: format!("its reply {name} for slice {slice} was wrong"),
                evidence: Vec::from_iter(self.table.summable().contains(task).then_some(slice)),
            })
        })
    }

    pub(super) fn keep_unused_reply(&mut self, author: Author, slice: SliceId, task: TaskId, reply: Bytes) {
        if self.setbacks.unused_replies.len() < UNUSED_REPLIES_PER_SLICE_MAX * self.slices.len() {
            let tag = self.slices[slice as usize].tag(&self.table[task]);
            self.setbacks.unused_replies.push(UnusedReply { author, slice, task, tag, reply });
        }
    }
}
