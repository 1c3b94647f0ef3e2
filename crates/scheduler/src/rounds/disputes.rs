//! What a batch does when a reply is wrong, a slice is refused, or a worker dies on one.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{Done, SliceId, TaskId, TaskSet};

use super::{Effect, Phase, ProvingBatch};
use crate::blame::{Check, Mishap, UnusedReply};
use crate::workers::Author;
use crate::{Action, Note, Outcome};

impl ProvingBatch {
    /// A worker says that the slice's input is invalid. While the coordinator checks, another worker tries the slice.
    pub fn on_refusal(&mut self, slice: SliceId, author: Author) {
        self.blame.on_refusal(slice, author);
        self.order_check(Some(slice));
        self.judge();
    }

    /// Something happened to a worker while it may have been building this slice's witness.
    pub fn on_mishap(&mut self, slice: SliceId, author: Author, mishap: Mishap, now: Duration) {
        if self.blame.on_mishap(slice, author, mishap, now) {
            self.order_check(Some(slice));
        }
        self.judge();
    }

    pub fn on_checked(&mut self, slice: Option<SliceId>, result: Result<(), String>, now: Duration) {
        self.blame.set_check(slice, result.map_or_else(Check::Failed, |()| Check::Passed));
        self.judge();
        if self.phase == Phase::Checking {
            self.on_inconsistent(now);
        }
    }

    /// A worker has been proven wrong, so what else it gave is redone now, and not when this proof fails to verify.
    pub fn distrust(&mut self, author: Author, now: Duration) {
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
            self.record(author, slice, done.task, done.reply);
        }
    }

    /// These replies are not even encodings, which needs no second opinion.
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
                self.record(author, slice, task, state.replies[task.index()].clone());
                authors.insert(author.worker);
            }
            for worker in authors {
                self.blame.doubt(worker);
                self.effects.push(Effect::Discard(worker, slice));
            }
            self.slices[slice as usize].drop_replies(given);
            self.note(Note::Disputed { job: self.job, slice });
            // If it fails again, perhaps nobody can get it right.
            if self.blame.dispute(slice) > 1 {
                self.order_check(None);
            }
        }
        self.generation += 1;
        self.open_round(0, now);
    }

    /// The combiner finds that the batch breaks a copy. The coordinator's check will name it.
    pub(super) fn on_inconsistent(&mut self, now: Duration) {
        if self.blame.check(None) == Some(&Check::Passed) {
            // The check and the combiner contradict each other, so nothing that either was given is trusted.
            self.dispute(&(0..self.slices.len() as SliceId).collect::<Vec<_>>(), now);
        } else {
            self.phase = Phase::Checking;
            self.order_check(None);
        }
    }

    /// The proof has verified, so whoever said otherwise was wrong.
    pub(super) fn convict_liars(&mut self) {
        for said in self.blame.unused_replies() {
            let (state, task) = (&self.slices[said.slice as usize], &self.table[said.task]);
            if said.tag == state.tag(task) && said.reply != state.replies[said.task.index()] {
                let reason = format!("its reply {} for slice {} was wrong", task.name, said.slice);
                self.effects.push(Effect::Convict(said.author, reason));
            }
        }
        self.convict_false_refusers(true);
    }

    /// Acts on the coordinator's own checks.
    fn judge(&mut self) {
        self.convict_false_refusers(false);
        if let Some(reason) = self.blame.failure() {
            self.effects.push(Effect::Ended(Outcome::Failure(reason.into())));
        }
    }

    fn convict_false_refusers(&mut self, is_proven: bool) {
        for (slice, author) in self.blame.take_false_refusals(is_proven) {
            self.effects.push(Effect::Convict(author, format!("it refused slice {slice}, which is valid")));
        }
    }

    /// Goes back to the first round that has lost a reply, if it is not a later one.
    fn redo(&mut self, dropped: TaskSet, now: Duration) {
        let Some(round) = dropped.iter().map(|task| self.table[task].round).min() else { return };
        self.generation += 1;
        if round <= self.round {
            self.open_round(round, now);
        }
    }

    fn order_check(&mut self, slice: Option<SliceId>) {
        if self.blame.check(slice).is_none() {
            self.blame.set_check(slice, Check::Ordered);
            self.effects.push(Effect::Act(Action::Check { job: self.job, slice }));
        }
    }

    fn record(&mut self, author: Author, slice: SliceId, task: TaskId, reply: Bytes) {
        let tag = self.slices[slice as usize].tag(&self.table[task]);
        self.blame.record(UnusedReply { author, slice, task, tag, reply }, self.slices.len());
    }
}
