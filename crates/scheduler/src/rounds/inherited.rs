//! Replies that pass from one leader to the next: those that this leader forwards, and those that it has *inherited*.
//!
//! An inherited reply goes into the batch at once, so that no worker is asked for it. The rounds then run from the first, as far as
//! their replies are in. A reply that turns out to be for other challenges is dropped when those are drawn.
//!
//! An inherited reply has no author. So if the combiner finds any fault, nobody is blamed: all such replies are dropped, and the
//! batch goes on as if nothing had been forwarded.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{SliceId, Sum, Tag, TaskId, in_sum};

use super::{Effect, ProvingBatch};
use crate::Action;
use crate::forwarding::{Inheritance, InputDigest, Replies};

#[derive(Debug, Default)]
pub(super) struct Succession {
    /// What has been accepted since the last parcel.
    unforwarded: Replies,
    inherited: Vec<Sum>,
    /// The slices whose inputs have come since the batch last looked for replies to inherit.
    pub new_inputs: Vec<SliceId>,
}

impl ProvingBatch {
    /// Once replies have been dropped, any of those that were forwarded may be wrong.
    pub fn has_trusted_replies(&self) -> bool {
        self.generation == 0
    }

    /// The replies that the standbys have not been sent.
    pub fn take_unforwarded(&mut self) -> Option<Replies> {
        let replies = std::mem::take(&mut self.succession.unforwarded);
        Some(replies).filter(|replies| !replies.sums.is_empty() && self.has_trusted_replies())
    }

    pub(super) fn forward_reply(&mut self, slice: SliceId, task: TaskId, reply: Bytes) {
        let tag = Tag::of_group(self.slices[slice as usize].tag(&self.table[task]));
        self.forward(Sum { job: self.job, task, slices: vec![slice], tag, reply });
    }

    pub(super) fn forward(&mut self, sum: Sum) {
        for &slice in sum.slices.iter().filter(|_| self.id.is_none()) {
            let digest = self.slices[slice as usize].input_digest();
            self.succession.unforwarded.inputs.extend(digest.map(|digest| (slice, digest)));
        }
        self.succession.unforwarded.sums.push(sum);
    }

    /// Takes the forwarded replies that fit the inputs which have come since the last call.
    pub fn inherit(&mut self, inheritance: &mut Inheritance, now: Duration) {
        let new_inputs = std::mem::take(&mut self.succession.new_inputs);
        if new_inputs.is_empty() || !self.has_trusted_replies() {
            return;
        }
        let before = self.succession.inherited.len();
        if let Some(own) = inheritance.take(self.job) {
            own.sums.iter().for_each(|sum| self.take_inherited(sum));
        } else {
            let digest = |slice: SliceId| Some((slice, self.slices.get_mut(slice as usize)?.input_digest()?));
            let new_inputs = Vec::from_iter(new_inputs.into_iter().filter_map(digest));
            for earlier in inheritance.with_inputs(self.set, &new_inputs) {
                for sum in &earlier.sums {
                    if self.is_for_same_inputs(sum, |slice| earlier.inputs.get(&slice).copied()) {
                        self.take_inherited(sum);
                    }
                }
            }
        }
        let sums = &self.succession.inherited[before..];
        if !sums.is_empty() {
            let replies = sums.iter().map(|sum| sum.slices.len()).sum();
            self.effects.push(Effect::Act(Action::Inherited { job: self.job, replies }));
            self.count_open_slices();
            self.close_round(now);
        }
    }

    /// Whether another upload's reply needs no challenge, and so depends only on inputs that this batch has too.
    fn is_for_same_inputs(&mut self, sum: &Sum, its_input: impl Fn(SliceId) -> Option<InputDigest>) -> bool {
        let is_same = |&slice: &SliceId| {
            let own = self.slices.get_mut(slice as usize).and_then(|state| state.input_digest());
            own.is_some() && own == its_input(slice)
        };
        self.table.get(sum.task).is_some_and(|task| task.challenges == 0) && sum.slices.iter().all(is_same)
    }

    fn take_inherited(&mut self, sum: &Sum) {
        let Sum { task, ref slices, ref reply, .. } = *sum;
        let is_missing = |&slice: &SliceId| self.slices.get(slice as usize).is_some_and(|it| it.missing.contains(task));
        let is_group = slices.len() > 1;
        let fits = !slices.is_empty()
            && slices.is_sorted_by(|a, b| a < b)
            && slices.iter().all(is_missing)
            && self.table[task].reply_bytes == reply.len()
            && (!is_group || self.table.summable().contains(task));
        if !fits {
            return;
        }
        for &slice in slices {
            let state = &mut self.slices[slice as usize];
            Arc::make_mut(&mut state.replies)[task.index()] =
                if slice == slices[0] { reply.clone() } else { in_sum(slices[0]) };
            state.missing -= task;
            state.inherited |= task;
            if is_group {
                state.summed |= task;
            }
            if state.is_handed_out {
                self.effects.push(Effect::Release(slice, task));
            }
        }
        // The standbys will forget the earlier upload.
        if sum.job != self.job {
            self.forward(Sum { job: self.job, ..sum.clone() });
        }
        self.succession.inherited.push(sum.clone());
    }

    /// The present round's challenges have been drawn. Drops the inherited replies that were made for others.
    pub(super) fn drop_stale_inherited(&mut self) {
        let is_stale = |sum: &&Sum| self.table[sum.task].challenges == self.round + 1 && !self.is_current(sum);
        for sum in Vec::from_iter(self.succession.inherited.iter().filter(is_stale)) {
            for &slice in &sum.slices {
                let state = &mut self.slices[slice as usize];
                state.drop_replies(state.inherited & sum.task);
            }
        }
    }

    /// Drops every inherited reply, and returns whether there was any. The caller must then have the rounds replayed.
    pub(super) fn disinherit(&mut self) -> bool {
        let had_any = self.slices.iter().any(|slice| !slice.inherited.is_empty());
        self.slices.iter_mut().for_each(|slice| slice.drop_replies(slice.inherited));
        self.succession.inherited.clear();
        had_any
    }
}
