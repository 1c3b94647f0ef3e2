//! Once wrong replies have set a batch back twice, the batch is *cross-checked*: a reply counts only when two workers have sent it.
//!
//! A wrong commitment spoils every later challenge, so each setback makes all the workers reply again, and a third
//! would take them past their byte budget. Cross-checking stops a wrong reply before a challenge is drawn from it. The price
//! is twice the work for the rest of that batch: journal/cross-checking.md.
//!
//! An unconfirmed reply stays missing, so `balancing` asks for it again, of a worker that has not sent it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{SliceId, TaskId, TaskSet};

use super::slice::UnconfirmedReply;
use super::{Effect, ProvingBatch, Sender};
use crate::workers::{Author, WorkerId};

/// How long one try may wait for workers that could confirm its replies: enough to fetch some keys, or to restart.
const CONFIRMERS_WAIT_MAX: Duration = Duration::from_secs(30);

impl ProvingBatch {
    /// Takes a missing reply if another worker has sent the same, and otherwise keeps it until one does.
    pub(super) fn cross_check(&mut self, slice: SliceId, task: TaskId, reply: Bytes, sender: &Sender, now: Duration) {
        let unconfirmed = &mut self.slices[slice as usize].unconfirmed;
        let earlier = || unconfirmed.iter().filter(|it| it.task == task);
        if earlier().any(|it| it.worker() == sender.author.worker) {
            return;
        }
        let Some(co_author) = earlier().find(|it| it.reply == reply).map(|it| it.sender.author) else {
            return unconfirmed.push(UnconfirmedReply { task, reply, sender: sender.clone() });
        };
        for outvoted in Vec::from_iter(earlier().filter(|it| it.reply != reply).map(UnconfirmedReply::worker)) {
            self.doubt(slice, outvoted);
        }
        self.slices[slice as usize].co_authors.insert(task, co_author);
        self.settle(slice, UnconfirmedReply { task, reply, sender: sender.clone() }, now);
    }

    /// The unconfirmed replies that each worker has sent for each slice.
    pub fn unconfirmed_by_sender(&self) -> BTreeMap<(SliceId, WorkerId), TaskSet> {
        let mut sent = BTreeMap::<_, TaskSet>::new();
        self.unconfirmed().for_each(|(slice, it)| *sent.entry((slice, it.worker())).or_default() |= it.task);
        sent
    }

    /// The unconfirmed replies that no holder of their slice's key can be asked for, each with the workers that cannot confirm it.
    pub fn unconfirmable_replies(
        &self,
        holders: &[Vec<WorkerId>],
        can_work: impl Fn(WorkerId) -> bool,
    ) -> BTreeMap<(SliceId, TaskId), Vec<WorkerId>> {
        let mut unfit = BTreeMap::<_, Vec<WorkerId>>::new();
        for (slice, it) in self.unconfirmed() {
            let complainers = self.inquiry.complaints.iter().map(|it| (it.slice, it.author));
            let others = complainers.chain(self.spent_authors()).filter(|it| it.0 == slice).map(|it| it.1.worker);
            unfit.entry((slice, it.task)).or_insert_with(|| others.collect()).push(it.worker());
        }
        unfit.retain(|&(slice, _), unfit| {
            holders[slice as usize].iter().all(|&it| unfit.contains(&it) || !can_work(it))
        });
        unfit
    }

    /// No holder can confirm this reply. The batch waits a while if another worker `may_help`, by fetching the key or by
    /// coming back. Then it takes the word of the sender that is least in doubt, since the proof is verified in any case.
    pub fn on_unconfirmable(&mut self, slice: SliceId, task: TaskId, may_help: bool, now: Duration) {
        if may_help && now < *self.setbacks.awaits_confirmers_until.get_or_insert(now + CONFIRMERS_WAIT_MAX) {
            return;
        }
        let sent = self.slices[slice as usize].unconfirmed.iter().filter(|it| it.task == task);
        // A tie always goes to the same worker, so that a failed proof speaks against that worker alone.
        let doubts = |worker| (self.doubts_of(worker), self.slice_doubts.get(&(slice, worker)), worker);
        if let Some(chosen) = sent.min_by_key(|it| doubts(it.worker())).cloned() {
            self.settle(slice, chosen, now);
        }
    }

    /// The authors of a slice's unconfirmed replies, if others of its replies were confirmed. Should the slice fail, these are
    /// the likelier culprits.
    pub(super) fn unconfirmed_authors(&self, slice: SliceId) -> BTreeSet<Author> {
        let state = &self.slices[slice as usize];
        if state.co_authors.is_empty() {
            return BTreeSet::new();
        }
        let unchecked = self.table.replies() - state.missing - state.confirmed();
        unchecked.iter().map(|task| state.authors[task.index()]).collect()
    }

    fn unconfirmed(&self) -> impl Iterator<Item = (SliceId, &UnconfirmedReply)> {
        let slices = (0..).zip(if self.setbacks.is_cross_checked { &self.slices[..] } else { &[] });
        slices.flat_map(|(slice, state)| state.unconfirmed.iter().map(move |it| (slice, it)))
    }

    /// Puts one reply into the proof, and keeps those that differ from it for the proof to judge.
    fn settle(&mut self, slice: SliceId, chosen: UnconfirmedReply, now: Duration) {
        let rivals = self.slices[slice as usize].unconfirmed.extract_if(.., |it| it.task == chosen.task);
        for rival in Vec::from_iter(rivals.filter(|it| it.reply != chosen.reply)) {
            self.keep_unused_reply(rival.sender.author, slice, rival.task, rival.reply);
        }
        self.effects.push(Effect::Release(slice, chosen.task));
        self.use_reply(slice, chosen.task, chosen.reply, &chosen.sender, now);
    }
}
