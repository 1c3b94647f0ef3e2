//! Replies that each cover a group of slices.
//!
//! A sum is taken whole or not at all, and is dropped whole, so each slice counts exactly once in the proof. A sum cannot
//! show which slice is at fault. So a batch whose proof fails is *itemised*: its sums are dropped, and workers send the
//! replies that they have kept, one for each slice. From there on the batch is disputed like any other.

use std::time::Duration;

use tutti_protocol::{IN_SUM, SliceId, Sum, Tag};

use super::{Effect, ProvingBatch, Sender};

impl ProvingBatch {
    /// Two workers' sums cover different slices, so they cannot be cross-checked.
    pub fn takes_sums(&self) -> bool {
        !self.is_itemised && !self.is_cross_checked
    }

    /// Whether a sum is for the present challenges, and covers only replies that are missing, each once.
    pub fn can_use(&self, sum: &Sum) -> bool {
        let is_missing = |&slice: &SliceId| self.slices[slice as usize].missing.contains(sum.task);
        let is_group = !sum.slices.is_empty() && sum.slices.is_sorted_by(|a, b| a < b);
        self.takes_sums() && is_group && self.is_current(sum) && sum.slices.iter().all(is_missing)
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

#[cfg(test)]
mod tests {
    use tutti_protocol::{JobId, NamedKeys, RunId, Task, TaskId, TaskSet, TaskTable, Verdict};

    use super::*;
    use crate::Workload;

    const JOB: JobId = JobId(1);
    const TASK: TaskId = TaskId(0);

    fn batch() -> ProvingBatch {
        let needs = TaskSet::NONE;
        let task = Task { name: "", round: 0, challenges: 0, needs, needs_key: true, cost: 1.0, reply_bytes: 1 };
        let keys =
            NamedKeys { name: String::new(), manifest: [0; 32], srs: Default::default(), other_folders: Vec::new() };
        ProvingBatch::new(JOB, Some(1), &keys, &Workload::even(TaskTable::new(vec![""], vec![task]), 3), Duration::ZERO)
    }

    fn sum(slices: &[SliceId]) -> Sum {
        let tag = Tag::of_group(slices.iter().map(|&slice| Tag::first(RunId { job: JOB, slice })));
        Sum { job: JOB, task: TASK, slices: slices.to_vec(), tag, reply: "s".into() }
    }

    fn sender() -> Sender {
        Sender { author: Default::default(), name: "".into() }
    }

    #[test]
    fn a_sum_is_used_only_if_each_slice_would_count_once() {
        let mut batch = batch();
        batch.on_reply(2, TASK, "r".into(), &sender(), Duration::ZERO);
        assert!(batch.can_use(&sum(&[0, 1])));
        assert!(!batch.can_use(&Sum { tag: Tag::default(), ..sum(&[0, 1]) }));
        for slices in [&[][..], &[0, 0], &[1, 0], &[1, 2], &[0, 3]] {
            assert!(!batch.can_use(&sum(slices)), "{slices:?}");
        }
    }

    #[test]
    fn the_sender_of_a_sum_is_among_the_authors_of_a_disputed_slice() {
        let mut batch = batch();
        batch.on_sum(sum(&[0, 1, 2]), &sender(), Duration::ZERO);
        batch.on_verdict(1, Verdict::Suspect(vec![1]), Duration::ZERO);
        assert_eq!(batch.doubts_of(sender().author.worker), 1);
    }

    #[test]
    fn a_reply_that_lost_its_race_to_a_sum_is_not_taken_for_a_wrong_one() {
        let mut batch = batch();
        batch.on_sum(sum(&[0, 1, 2]), &sender(), Duration::ZERO);
        (0..3).for_each(|slice| batch.on_reply(slice, TASK, "r".into(), &sender(), Duration::ZERO));
        batch.on_verdict(1, Verdict::Proven("p".into()), Duration::ZERO);
        assert!(matches!(batch.effects.last(), Some(Effect::Ended(_))));
        assert!(!batch.effects.iter().any(|effect| matches!(effect, Effect::Convict(..))));
    }
}
