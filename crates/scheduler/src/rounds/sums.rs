//! Replies that each cover a group of slices.
//!
//! A sum is taken whole or not at all, and is dropped whole, so each slice counts exactly once in the proof. A sum cannot
//! show which slice is at fault. So a batch whose proof fails is *itemised*: its sums are dropped, and workers send the
//! replies that they have kept, one for each slice. From there on the batch is disputed like any other.

use std::time::Duration;

use tutti_protocol::{IN_SUM, SliceId, Sum, Tag};

use super::{Effect, ProvingBatch, Sender};

impl ProvingBatch {
    /// Whether a sum is for the present challenges, and covers only replies that are missing, each once.
    pub fn can_use(&self, sum: &Sum) -> bool {
        let is_missing = |&slice: &SliceId| self.slices[slice as usize].missing.contains(sum.task);
        let is_group = !sum.slices.is_empty() && sum.slices.is_sorted_by(|a, b| a < b);
        !self.is_itemised && is_group && self.is_current(sum) && sum.slices.iter().all(is_missing)
    }

    /// Takes a sum that the batch [can use](Self::can_use).
    pub fn on_sum(&mut self, sum: Sum, sender: &Sender, now: Duration) {
        for (index, &slice) in sum.slices.iter().enumerate() {
            self.slices[slice as usize].summed |= sum.task;
            self.on_reply(slice, sum.task, if index == 0 { sum.reply.clone() } else { IN_SUM }, sender, now);
        }
        self.sums.push((sender.author, sum));
    }

    /// Drops every sum, and takes no more. The caller must have the rounds replayed.
    pub(super) fn itemise(&mut self) {
        self.is_itemised = true;
        self.slices.iter_mut().for_each(|slice| slice.drop_replies(slice.summed));
    }

    /// If the proof failed with sums, and has verified without them though no slice was at fault, then a sum was wrong.
    /// This finds it, which takes a square root for each reply that is looked at.
    pub(super) fn convict_author_of_wrong_sum(&mut self) {
        if !self.is_itemised || !self.disputed.is_empty() {
            return;
        }
        let is_wrong = |sum: &Sum| {
            let parts = sum.slices.iter().map(|&slice| self.slices[slice as usize].replies[sum.task.index()].clone());
            self.table.add(&Vec::from_iter(parts)).is_some_and(|right| right != sum.reply)
        };
        if let Some((author, sum)) = self.sums.iter().find(|(_, sum)| self.is_current(sum) && is_wrong(sum)) {
            let reason = format!("its sum of {} for {} slices was wrong", self.table[sum.task].name, sum.slices.len());
            self.effects.push(Effect::Convict(*author, reason));
        }
    }

    fn is_current(&self, sum: &Sum) -> bool {
        let tag = |&slice: &SliceId| self.slices.get(slice as usize)?.tag(self.table.get(sum.task)?);
        sum.slices.iter().map(tag).collect::<Option<Vec<_>>>().map(Tag::of_group) == Some(sum.tag)
    }
}
