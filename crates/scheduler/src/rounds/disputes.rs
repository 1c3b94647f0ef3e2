//! How a batch recovers when a reply is wrong, a worker refuses a slice's input, or a worker dies while building a
//! witness.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{Done, SliceId, TaskId, TaskSet};

use super::{Effect, Phase, ProvingBatch};
use crate::blame::{Check, UnusedReply};
use crate::workers::Author;
use crate::{Action, Note, Outcome};

impl ProvingBatch {
    /// A worker says that the slice's input is invalid. While the coordinator checks, another worker tries the slice.
    pub fn on_refusal(&mut self, slice: SliceId, author: Author) {
        self.blame.on_refusal(slice, author);
        self.request_check(Some(slice));
        self.apply_check_results();
    }

    /// A slice's input has been sent to one more worker.
    pub fn on_input_sent(&mut self, slice: SliceId, now: Duration) {
        if !self.has_witness(slice) {
            self.blame.on_input_sent(slice, now);
            self.check_for_poison(slice);
        }
    }

    /// A worker died or hung while it may have been building this slice's witness.
    pub fn on_death(&mut self, slice: SliceId, author: Author, now: Duration) {
        self.blame.on_death(slice, author, now);
        self.check_for_poison(slice);
        self.apply_check_results();
    }

    pub fn on_checked(&mut self, slice: Option<SliceId>, result: Result<(), String>, now: Duration) {
        self.blame.set_check(slice, result.map_or_else(Check::Failed, |()| Check::Passed));
        self.apply_check_results();
        if self.phase == Phase::Checking {
            self.on_inconsistent(now);
        }
    }

    /// Drops every reply from a worker that has been proven wrong, so that they are redone now, and not only after this
    /// proof has failed to verify.
    pub fn drop_replies_from(&mut self, author: Author, now: Duration) {
        let replies = self.table.replies();
        let mut dropped = TaskSet::NONE;
        for slice in &mut self.slices {
            let given = (replies - slice.missing).iter().filter(|task| slice.authors[task.index()] == author).collect();
            slice.drop_replies(given);
            dropped |= given;
        }
        self.redo(dropped, now);
    }

    /// A second copy of a reply came in. If it differs, the proof will show which of the two was wrong.
    pub(super) fn on_second_reply(&mut self, slice: SliceId, done: Done, author: Author) {
        if self.slices[slice as usize].replies[done.task.index()] != done.reply {
            self.keep_unused_reply(author, slice, done.task, done.reply);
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

    /// Has these slices redone, by workers that are less in doubt than their authors if there are any.
    pub(super) fn dispute(&mut self, slices: &[SliceId], now: Duration) {
        for &slice in slices {
            let given = self.table.replies() - self.slices[slice as usize].missing;
            let mut authors = BTreeSet::new();
            for task in given.iter() {
                let state = &self.slices[slice as usize];
                let author = state.authors[task.index()];
                self.keep_unused_reply(author, slice, task, state.replies[task.index()].clone());
                authors.insert(author.worker);
            }
            for worker in authors {
                self.blame.doubt(worker);
                self.effects.push(Effect::Discard(worker, slice));
            }
            self.slices[slice as usize].drop_replies(given);
            self.note(Note::Disputed { job: self.job, slice });
            // A slice that fails a second time suggests that the batch itself is invalid, so check the whole batch.
            if self.blame.dispute(slice) > 1 {
                self.request_check(None);
            }
        }
        self.generation += 1;
        self.open_round(0, now);
    }

    /// The combiner has found that a copy constraint between two slices does not hold. The coordinator's check of the
    /// whole batch will say which.
    pub(super) fn on_inconsistent(&mut self, now: Duration) {
        if self.blame.check(None) == Some(&Check::Passed) {
            // The check passed the batch and the combiner did not. No reply can be trusted, so every slice is redone.
            self.dispute(&(0..self.slices.len() as SliceId).collect::<Vec<_>>(), now);
        } else {
            self.phase = Phase::Checking;
            self.request_check(None);
        }
    }

    /// Once the proof has verified, convicts each worker whose reply differs from the one in the proof, or that refused
    /// a slice.
    pub(super) fn convict_wrong_authors(&mut self) {
        for unused in self.blame.unused_replies() {
            let (state, task) = (&self.slices[unused.slice as usize], &self.table[unused.task]);
            if unused.tag == state.tag(task) && unused.reply != state.replies[unused.task.index()] {
                let reason = format!("its reply {} for slice {} was wrong", task.name, unused.slice);
                self.effects.push(Effect::Convict(unused.author, reason));
            }
        }
        self.convict_false_refusers(true);
    }

    /// Convicts the workers that refused a slice which has passed its check, and fails the batch if a check has shown
    /// it invalid.
    pub(super) fn apply_check_results(&mut self) {
        self.convict_false_refusers(false);
        let has_reply = |slice| self.slices[slice as usize].missing != self.table.replies();
        if let Some(reason) = self.blame.failure(has_reply) {
            self.effects.push(Effect::Ended(Outcome::Failure(reason.into())));
        }
    }

    fn convict_false_refusers(&mut self, is_proven: bool) {
        for (slice, author) in self.blame.take_false_refusals(is_proven) {
            self.effects.push(Effect::Convict(author, format!("it refused slice {slice}, which is valid")));
        }
    }

    /// Has the `dropped` replies asked for again. If one belongs to the present round or an earlier one, goes back to
    /// that round.
    fn redo(&mut self, dropped: TaskSet, now: Duration) {
        let Some(round) = dropped.iter().map(|task| self.table[task].round).min() else { return };
        self.generation += 1;
        if round <= self.round {
            self.open_round(round, now);
        }
    }

    fn check_for_poison(&mut self, slice: SliceId) {
        if self.blame.may_be_poison(slice) {
            self.request_check(Some(slice));
        }
    }

    fn request_check(&mut self, slice: Option<SliceId>) {
        if self.blame.check(slice).is_none() {
            self.blame.set_check(slice, Check::Pending);
            self.effects.push(Effect::Act(Action::Check { job: self.job, slice }));
        }
    }

    fn keep_unused_reply(&mut self, author: Author, slice: SliceId, task: TaskId, reply: Bytes) {
        let tag = self.slices[slice as usize].tag(&self.table[task]);
        self.blame.keep_unused_reply(UnusedReply { author, slice, task, tag, reply }, self.slices.len());
    }
}
