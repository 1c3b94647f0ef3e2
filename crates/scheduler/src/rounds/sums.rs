//! Replies that each cover a group of slices.
//!
//! A sum is taken whole or not at all, and is dropped whole, so each slice counts exactly once in the proof. A sum cannot
//! show which slice is at fault. So when a proof fails, the slices in doubt are *itemised*: their sums are dropped, and
//! workers send the replies that they have kept, one for each slice. The other slices go on in groups.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{SliceId, Sum, Tag, TaskId, first_of_sum, in_sum};

use super::accusations::Accusation;
use super::{Effect, ProvingBatch, Sender};

impl ProvingBatch {
    /// Two workers' sums cover different slices, so they cannot be cross-checked.
    pub fn takes_sums_of(&self, slice: SliceId) -> bool {
        !self.slices[slice as usize].is_itemised && !self.setbacks.is_cross_checked
    }

    /// Whether a sum is for the present challenges, and covers only replies that are missing, each once.
    pub fn can_use(&self, sum: &Sum) -> bool {
        let is_wanted =
            |&slice: &SliceId| self.takes_sums_of(slice) && self.slices[slice as usize].missing.contains(sum.task);
        let is_group = !sum.slices.is_empty() && sum.slices.is_sorted_by(|a, b| a < b);
        is_group && self.is_current(sum) && sum.slices.iter().all(is_wanted)
    }

    /// Takes a sum that the batch [can use](Self::can_use).
    pub fn on_sum(&mut self, sum: Sum, sender: &Sender, now: Duration) {
        let mark = in_sum(sum.slices[0]);
        for (index, &slice) in sum.slices.iter().enumerate() {
            self.slices[slice as usize].summed |= sum.task;
            self.on_reply(slice, sum.task, if index == 0 { sum.reply.clone() } else { mark.clone() }, sender, now);
        }
        self.forward(sum.clone());
        self.setbacks.sums.push((sender.author, sum));
    }

    /// Drops each sum that covers one of these slices, and takes no more such. The caller must have the rounds replayed.
    pub(super) fn itemise(&mut self, slices: &[SliceId]) {
        let dropped = BTreeSet::from_iter(slices.iter().flat_map(|&slice| self.sums_of(slice)));
        for slice in 0..self.slices.len() as SliceId {
            for (task, _) in Vec::from_iter(self.sums_of(slice).filter(|sum| dropped.contains(sum))) {
                let state = &mut self.slices[slice as usize];
                state.drop_replies(task.into());
                self.effects.push(Effect::Recall(state.authors[task.index()].worker, slice, task));
            }
        }
        slices.iter().for_each(|&slice| self.slices[slice as usize].is_itemised = true);
    }

    /// The sums in the proof that cover a slice, each named by its task and its first slice.
    fn sums_of(&self, slice: SliceId) -> impl Iterator<Item = (TaskId, SliceId)> {
        let state = &self.slices[slice as usize];
        state.summed.iter().map(move |task| (task, first_of_sum(&state.replies[task.index()]).unwrap_or(slice)))
    }

    /// What a sum should be, going by the replies in the proof. `None` if those tie its slices to others.
    fn right_reply_for(&self, sum: &Sum) -> Option<Bytes> {
        let covers = |slice| sum.slices.binary_search(&slice).is_ok();
        let mut parts = Vec::new();
        for (slice, state) in (0..).zip(&self.slices) {
            let reply = &state.replies[sum.task.index()];
            match first_of_sum(reply) {
                Some(first) if covers(first) != covers(slice) => return None,
                None if covers(slice) => parts.push(reply.clone()),
                _ => {}
            }
        }
        self.table.add(&parts)
    }

    /// If the proof failed, and verifies without some sums though no slice was at fault, then a sum was wrong.
    /// This finds it, which takes a square root for each reply that is looked at.
    pub(super) fn accusation_of_sum(&self) -> Option<Accusation> {
        if self.slices.iter().all(|slice| !slice.is_itemised) || !self.disputed.is_empty() {
            return None;
        }
        let is_wrong = |sum: &Sum| self.right_reply_for(sum).is_some_and(|right| right != sum.reply);
        let (author, sum) = self.setbacks.sums.iter().find(|(_, sum)| self.is_current(sum) && is_wrong(sum))?;
        let reason = format!("its sum of {} for {} slices was wrong", self.table[sum.task].name, sum.slices.len());
        Some(Accusation { author: *author, reason, evidence: sum.slices.clone() })
    }

    pub(super) fn is_current(&self, sum: &Sum) -> bool {
        let tag = |&slice: &SliceId| self.slices.get(slice as usize)?.tag(self.table.get(sum.task)?);
        sum.slices.iter().map(tag).collect::<Option<Vec<_>>>().map(Tag::of_group) == Some(sum.tag)
    }
}

#[cfg(test)]
mod tests {
    use tutti_protocol::{JobId, NamedKeys, RunId, Task, TaskId, TaskSet, TaskTable, Verdict};

    use super::*;
    use crate::workers::WorkerId;
    use crate::{Action, Workload};

    const JOB: JobId = JobId(1);
    const TASK: TaskId = TaskId(0);

    fn batch() -> ProvingBatch {
        batch_of(1, 3)
    }

    /// Each reply is one byte, and replies add up as numbers.
    fn batch_of(tasks: usize, slices: u32) -> ProvingBatch {
        let needs = TaskSet::NONE;
        let task = Task { name: "", round: 0, challenges: 0, needs, needs_key: true, cost: 1.0, reply_bytes: 1 };
        let keys =
            NamedKeys { name: String::new(), manifest: [0; 32], srs: Default::default(), other_folders: Vec::new() };
        let table = TaskTable::new(vec![""], vec![task; tasks]);
        let (all, add) =
            (table.replies(), |replies: &[Bytes]| Some(vec![replies.iter().map(|it| it[0]).sum::<u8>()].into()));
        ProvingBatch::new(JOB, Some(1), &keys, &Workload::even(table.with_sums(all, add), slices), Duration::ZERO)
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
    fn only_the_sums_in_doubt_are_dropped_and_asked_of_their_author_again() {
        let mut batch = batch();
        [&[0, 1][..], &[2]].into_iter().for_each(|slices| batch.on_sum(sum(slices), &sender(), Duration::ZERO));
        batch.on_verdict(1, Verdict::Untraced(vec![0, 1]), Duration::ZERO);
        let recalled = |effect: &Effect| if let Effect::Recall(_, slice, _) = effect { Some(*slice) } else { None };
        assert!(batch.effects.iter().filter_map(recalled).eq([0, 1]) && batch.slices[2].missing.is_empty());
        assert_eq!([0, 1, 2].map(|slice| batch.takes_sums_of(slice)), [false, false, true]);

        (0..2).for_each(|slice| batch.on_reply(slice, TASK, "r".into(), &sender(), Duration::ZERO));
        batch.on_verdict(2, Verdict::Suspect(vec![1]), Duration::ZERO);
        assert_eq!([0, 1, 2].map(|slice| batch.takes_sums_of(slice)), [true, false, true]);
    }

    /// Two workers share the slices 1 and 2. If the others could be summed again, the new sum would straddle the wrong one,
    /// and the proof would verify with nothing to check that one against.
    #[test]
    fn a_wrong_sum_convicts_its_sender_though_workers_have_shared_its_slices() {
        let (mut batch, now, tasks) = (batch_of(2, 4), Duration::ZERO, [TaskId(0), TaskId(1)]);
        let [sound, mut liar] = [sender(), sender()];
        liar.author.worker = WorkerId(1);
        let sum_of = |task, slices: &[SliceId], byte| Sum { task, reply: vec![byte].into(), ..sum(slices) };
        batch.on_sum(sum_of(tasks[0], &[0, 1], 9), &liar, now);
        batch.on_sum(sum_of(tasks[0], &[2, 3], 2), &sound, now);
        batch.on_sum(sum_of(tasks[1], &[0, 2], 2), &liar, now);
        batch.on_sum(sum_of(tasks[1], &[1, 3], 2), &sound, now);
        batch.on_verdict(1, Verdict::Untraced(vec![0, 1, 2, 3]), now);

        for task in tasks {
            let regrouped = sum_of(task, &[0, 3], 2);
            if batch.can_use(&regrouped) {
                batch.on_sum(regrouped, &sound, now);
            }
            (0..4).for_each(|slice| batch.on_reply(slice, task, vec![1].into(), &sound, now));
        }
        batch.on_verdict(2, Verdict::Proven("p".into()), now);
        assert!(matches!(batch.effects.last(), Some(Effect::Ended(_))));
        let convicted = |effect: &Effect| if let Effect::Convict(author, _) = effect { Some(*author) } else { None };
        assert_eq!(Vec::from_iter(batch.effects.iter().filter_map(convicted)), [liar.author]);
    }

    /// The proof depends only on the sum of the replies, which is 3 both times.
    #[test]
    fn a_liar_whose_errors_cancel_gets_no_sound_worker_convicted() {
        let [sound, mut liar] = [sender(), sender()];
        liar.author.worker = WorkerId(1);
        let convicted = |in_proof: (&Sender, [u8; 2]), other: (&Sender, [u8; 2])| {
            let (mut batch, now) = (batch_of(1, 2), Duration::ZERO);
            for (sender, slice, byte) in
                [(in_proof.0, 0, in_proof.1[0]), (other.0, 0, other.1[0]), (in_proof.0, 1, in_proof.1[1])]
            {
                batch.on_reply(slice, TASK, vec![byte].into(), sender, now);
            }
            let Some(Effect::Act(Action::Combine { replies, mut evidence, .. })) = batch.effects.pop() else {
                panic!("the round has all its replies")
            };
            evidence.retain(|slices| slices.iter().any(|&it| replies[it as usize][0][0] != [1, 2][it as usize]));
            batch.on_unsound_evidence(1, &evidence);
            batch.on_verdict(1, Verdict::Proven("p".into()), now);
            batch.effects.iter().find_map(|it| if let Effect::Convict(author, _) = it { Some(*author) } else { None })
        };
        assert_eq!(convicted((&liar, [2, 1]), (&sound, [1, 2])), None);
        assert_eq!(convicted((&sound, [1, 2]), (&liar, [2, 1])), Some(liar.author));
    }

    #[test]
    fn the_sender_of_a_sum_is_among_the_authors_of_a_disputed_slice() {
        let mut batch = batch();
        batch.on_sum(sum(&[0, 1, 2]), &sender(), Duration::ZERO);
        batch.on_verdict(1, Verdict::Suspect(vec![1]), Duration::ZERO);
        assert_eq!(batch.doubts_of(sender().author.worker), 1);
    }

    #[test]
    fn a_worker_that_only_confirmed_replies_spends_no_try_of_a_slice_that_fails() {
        let (mut batch, now) = (batch_of(2, 1), Duration::ZERO);
        let [sound, mut liar] = [sender(), sender()];
        liar.author.worker = WorkerId(1);
        batch.setbacks.is_cross_checked = true;
        for attempt in 1..=2 {
            batch.on_reply(0, TaskId(0), "r".into(), &liar, now);
            batch.on_reply(0, TaskId(0), "r".into(), &sound, now);
            batch.on_reply(0, TaskId(1), "w".into(), &liar, now);
            batch.on_unconfirmable(0, TaskId(1), false, now);
            batch.on_verdict(attempt, Verdict::Suspect(vec![0]), now);
        }
        assert_eq!(Vec::from_iter(batch.spent_authors()), [(0, liar.author)]);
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
