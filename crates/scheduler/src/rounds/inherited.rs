//! Replies that pass from one leader to the next: those that this leader forwards, and those that it has *inherited*.
//!
//! An inherited reply goes into the batch at once, so that no worker is asked for it. The rounds then run from the first, as far as
//! their replies are in. A reply that turns out to be for other challenges is dropped when those are drawn.
//!
//! An inherited reply has no author. So if the combiner finds fault with any reply, nobody is blamed: all such replies are dropped, and the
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
            state.inherits_from = Some(sum.job);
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

    pub(super) fn has_inherited_replies(&self) -> bool {
        self.slices.iter().any(|slice| !slice.inherited.is_empty())
    }

    /// Drops every inherited reply, and has the rounds replayed.
    pub(super) fn disinherit(&mut self, now: Duration) {
        self.slices.iter_mut().for_each(|slice| slice.drop_replies(slice.inherited));
        self.succession.inherited.clear();
        self.replay(now);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tutti_protocol::{JobId, NamedKeys, RunId, Task, TaskSet, TaskTable, Verdict};

    use super::*;
    use crate::forwarding::Parcel;
    use crate::rounds::Sender;
    use crate::{Forwarded, Workload};

    const NOW: Duration = Duration::ZERO;
    const EARLY: TaskId = TaskId(0);
    const LATE: TaskId = TaskId(1);

    /// It has two rounds of one task each, and three slices.
    fn open_batch(job: u64, inputs: &[&'static str]) -> ProvingBatch {
        let needs = TaskSet::NONE;
        let task =
            |round| Task { name: "", round, challenges: round, needs, needs_key: true, cost: 1.0, reply_bytes: 1 };
        let table = TaskTable::new(vec!["", ""], vec![task(0), task(1)]).with_sums(EARLY.into(), |_| None);
        let keys =
            NamedKeys { name: String::new(), manifest: [0; 32], srs: Default::default(), other_folders: Vec::new() };
        let mut batch = ProvingBatch::new(JobId(job), None, &keys, &Workload::even(table, 3), NOW);
        batch.on_inputs((0..).zip(inputs.iter().map(|&input| input.into())).collect());
        batch
    }

    fn saved_batch() -> ProvingBatch {
        let mut batch = open_batch(1, &["a", "b", "c"]);
        batch.on_sealed(None, NOW);
        batch.on_saved(1, NOW);
        batch
    }

    fn sender() -> Sender {
        Sender { author: Default::default(), name: "".into() }
    }

    fn draw(batch: &mut ProvingBatch, challenge: &'static str) {
        batch.on_verdict(batch.attempt, Verdict::Next(vec![challenge.into(); 3]), NOW);
    }

    /// A leader gets a sum and a single reply while the batch is open, and then the late reply of one slice.
    fn parcel() -> Bytes {
        let (mut batch, job) = (open_batch(1, &["a", "b", "c"]), JobId(1));
        let tag = Tag::of_group([0, 1].map(|slice| Tag::first(RunId { job, slice })));
        batch.on_sum(Sum { job, task: EARLY, slices: vec![0, 1], tag, reply: "s".into() }, &sender(), NOW);
        batch.on_reply(2, EARLY, "r".into(), &sender(), NOW);
        batch.on_sealed(Some(1), NOW);
        draw(&mut batch, "first");
        batch.on_reply(0, LATE, "l".into(), &sender(), NOW);
        Parcel { live: BTreeSet::from([job]), news: vec![(job, batch.set, batch.take_unforwarded().unwrap())] }.encode()
    }

    fn inheritance(parcels: &[&[u8]]) -> Inheritance {
        let mut forwarded = Forwarded::default();
        parcels.iter().for_each(|parcel| forwarded.add(parcel));
        Inheritance::new(forwarded)
    }

    fn missing(batch: &ProvingBatch, task: TaskId) -> Vec<bool> {
        batch.slices.iter().map(|slice| slice.missing.contains(task)).collect()
    }

    #[test]
    fn a_late_reply_stays_only_if_its_challenge_is_drawn_again() {
        for (challenge, is_dropped) in [("first", false), ("other", true)] {
            let mut batch = saved_batch();
            batch.inherit(&mut inheritance(&[&parcel(), &parcel()]), NOW);
            let Some(Effect::Act(Action::Combine { replies, .. })) = batch.effects.last() else {
                panic!("the first round has all its replies")
            };
            assert!(replies.iter().map(|it| it[0].clone()).eq(["s".into(), in_sum(0), "r".into()]));
            draw(&mut batch, challenge);
            assert_eq!(missing(&batch, LATE), [is_dropped, true, true]);
        }
    }

    #[test]
    fn another_upload_takes_the_early_replies_whose_inputs_have_all_come_unchanged() {
        let (mut batch, mut inheritance) = (open_batch(2, &["a"]), inheritance(&[&parcel()]));
        batch.inherit(&mut inheritance, NOW);
        assert_eq!(missing(&batch, EARLY), [true; 3]);
        batch.on_inputs(vec![(1, "b".into()), (2, "changed".into())]);
        batch.inherit(&mut inheritance, NOW);
        assert_eq!([EARLY, LATE].map(|task| missing(&batch, task)), [[false, false, true], [true; 3]]);
        assert!(batch.slices.iter().map(|slice| slice.inherits_from).eq([Some(JobId(1)), Some(JobId(1)), None]));
        assert_eq!(batch.take_unforwarded().unwrap().inputs.len(), 2, "the next leader inherits them too");
    }

    #[test]
    fn a_fault_drops_all_that_was_inherited_and_blames_nobody() {
        for verdict in [Verdict::Suspect(vec![2]), Verdict::Malformed(vec![(2, EARLY)]), Verdict::Inconsistent] {
            let mut batch = saved_batch();
            batch.inherit(&mut inheritance(&[&parcel()]), NOW);
            batch.on_verdict(batch.attempt, verdict, NOW);
            batch.on_checked(None, Ok(()), NOW);
            assert!(batch.slices.iter().all(|slice| slice.missing == batch.due() | LATE));
            let blames = |effect: &Effect| matches!(effect, Effect::Convict(..) | Effect::Suspend(_));
            assert!(batch.doubts.is_empty() && !batch.effects.iter().any(blames));
        }
    }

    #[test]
    fn no_damage_to_a_parcel_crashes_a_leader() {
        let sound = parcel();
        for bit in 0..8 * sound.len() {
            let (mut batch, mut damaged) = (saved_batch(), sound.to_vec());
            damaged[bit / 8] ^= 1 << (bit % 8);
            batch.inherit(&mut inheritance(&[&damaged]), NOW);
            draw(&mut batch, "first");
            let is_whole =
                |slice: &crate::rounds::SliceState| slice.missing.contains(EARLY) == slice.replies[0].is_empty();
            assert!(batch.slices.iter().all(is_whole));
        }
    }

    #[test]
    fn a_standby_forgets_the_batches_that_a_parcel_leaves_out() {
        let later = Parcel { live: BTreeSet::from([JobId(2)]), news: Vec::new() }.encode();
        assert!(!inheritance(&[&parcel()]).is_empty() && inheritance(&[&parcel(), &later]).is_empty());
    }
}
