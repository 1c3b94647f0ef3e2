//! How each edit changes the state. Every condition has been checked before the edit was written.

use std::sync::Arc;

use crate::BatchId;
use crate::batch::{Batch, BodyRef, UploadId};
use crate::change::Change;
use crate::edit::{Edit, Imported, Restore};
use crate::queue::{QueueName, QueueRecord, Standing};
use crate::queues::Queue;
use crate::state::{State, Uploads};
use crate::tip::{FIRST_KEYS_CHAIN, Tip};

/// Brings the state forward by one edit, and returns what a leader's scheduler must hear of that.
pub fn apply(state: &mut State, edit: &Edit) -> Vec<Change> {
    match edit {
        Edit::Start { ledger, mirrors, old_slot } => {
            (state.ledger, state.mirrors, state.old_slot) = (Some(*ledger), *mirrors, old_slot.clone());
        }
        Edit::Imported(imported) => state.import(imported),
        Edit::Term { leader, carried } => {
            state.uploads.rule_out(UploadId { epoch: leader.epoch, number: 0 }, carried.iter().copied());
            state.leader = Some(leader.clone());
        }
        Edit::Accept { queue, id, batch, body, .. } => {
            state.save(queue, *id, *batch, *body);
            state.queues.change(queue, |queue| queue.standing.progress.last_accepted = *id);
            return vec![Change::Saved { queue: queue.clone(), id: *id, batch: *batch }];
        }
        Edit::Publish { queue: name, id, outcome, is_late, tip, .. } => {
            let Standing { progress, tips, deadlines_missed } = state.queues.change(name, |queue| {
                queue.publish(*id, outcome.is_proof(), *is_late, *tip);
                queue.standing.clone()
            });
            let last_published = progress.last_published;
            return vec![Change::Published { queue: name.clone(), last_published, tips, deadlines_missed }];
        }
        Edit::Cancel { queue, id, reason } => {
            state.change_batch(queue, *id, |batch| batch.cancel = Some(*reason));
            return vec![Change::Cancelled { queue: queue.clone(), id: *id }];
        }
        Edit::Body { queue, id, body } => {
            if let Some(&batch) = state.batch(queue, *id) {
                state.save(queue, *id, batch, *body);
            }
        }
        Edit::Bind(key) => state.binding = Some(*key),
        Edit::Queue(record) => {
            return state.queues.change(&record.name, |queue| {
                queue.set_record(record);
                Vec::from_iter(queue.to_change())
            });
        }
        Edit::Revoke(worker) => {
            Arc::make_mut(&mut state.revoked).insert(worker.clone());
        }
        Edit::VerifyingKey { queue, key } => {
            state.queues.change(queue, |queue| queue.verifying_keys.insert(key.clone()));
        }
        Edit::Link { queue, id, link } => {
            state.change_batch(queue, *id, |batch| batch.link = Some(*link));
        }
        Edit::Drop { below, spared } => {
            let epoch = state.epoch();
            let of_this_epoch = |&number: &u64| UploadId { epoch, number };
            let is_kept = |upload: &UploadId| upload.epoch < epoch && spared.contains(&upload.number);
            let carried = Vec::from_iter(state.uploads.spared.iter().copied().filter(is_kept));
            state.uploads.rule_out(of_this_epoch(below), spared.iter().map(of_this_epoch).chain(carried));
        }
        Edit::Mirrors(mirrors) => state.mirrors = *mirrors,
        Edit::Gap(restore) => {
            state.leader = None;
            restore.iter().for_each(|restore| state.restore(restore));
        }
        Edit::Key { .. } | Edit::Found { .. } | Edit::Note => {} // Only the index keeps the first two.
    }
    Vec::new()
}

impl State {
    fn change_batch(&mut self, queue: &QueueName, id: BatchId, change: impl FnOnce(&mut Batch)) {
        self.queues.change(queue, |queue| queue.waiting.get_mut(&id).map(|(batch, _)| change(batch)));
    }

    fn save(&mut self, queue: &QueueName, id: BatchId, batch: Batch, body: BodyRef) {
        self.uploads.spared.remove(&body.upload);
        self.queues.change(queue, |queue| queue.waiting.insert(id, (batch, body)));
    }

    fn raise_epoch(&mut self, epoch: u64) {
        self.uploads.rule_out(UploadId { epoch, number: 0 }, []);
    }

    fn restore(&mut self, restore: &Restore) {
        self.raise_epoch(restore.epoch);
        if let Some((ledger, mirrors)) = restore.fork {
            (self.ledger, self.mirrors, self.old_slot) = (Some(ledger), mirrors, None);
        }
        let mut last_ids = self.last_ids();
        last_ids.extend(restore.last_ids.iter().filter(|&(_, id)| id > 0));
        for (name, last_id) in last_ids.iter() {
            let lose = restore.lose.iter().filter(|(queue, _)| queue == name).map(|&(_, id)| id);
            self.queues.change(name, |queue| queue.restore(last_id, lose));
        }
        Arc::make_mut(&mut self.restores).push(Restore { last_ids, ..restore.clone() });
    }

    fn import(&mut self, imported: &Imported) {
        match imported {
            Imported::Epoch(epoch) => self.raise_epoch(*epoch),
            Imported::Restore { epoch, last_ids } => {
                self.raise_epoch(*epoch);
                let restore = Restore { epoch: *epoch, last_ids: last_ids.clone(), ..Restore::default() };
                Arc::make_mut(&mut self.restores).push(restore);
            }
            Imported::Queue { queue, record, standing, last_deleted } => self.queues.change(queue, |queue| {
                (queue.record, queue.standing, queue.last_deleted) = (record.clone(), standing.clone(), *last_deleted);
            }),
            Imported::Outcome { .. } => {}
            Imported::Lost { queue, ids } => self.queues.change(queue, |it| it.lose(*ids.start(), *ids.end())),
            Imported::Waiting { queue, id, batch, body } => self.save(queue, *id, *batch, *body),
        }
    }
}

impl Uploads {
    /// Rules out the uploads before `below`, but for the `spared` ones. None that was ruled out comes back.
    fn rule_out(&mut self, below: UploadId, spared: impl IntoIterator<Item = UploadId>) {
        let spared = Vec::from_iter(spared.into_iter().filter(|&it| it < below && self.may_be_accepted(it)));
        self.spared.retain(|&upload| upload >= below);
        self.spared.extend(spared);
        self.from = self.from.max(below);
    }
}

impl Queue {
    fn set_record(&mut self, record: &QueueRecord) {
        let tips = &mut self.standing.tips;
        if let (Some(tip), Some(first)) = (tips.remove(&FIRST_KEYS_CHAIN), record.sets.all.first()) {
            tips.entry(first.chain).or_insert(tip);
        }
        if let Some(last_lost) = self.last_lost {
            for set in &record.sets.all {
                tips.entry(set.chain).or_insert(Tip::Unknown { last_lost });
            }
        }
        self.record = Some(record.clone());
    }

    fn publish(&mut self, id: BatchId, is_proof: bool, is_late: bool, tip: Tip) {
        let chain = self.waiting.remove(&id).and_then(|(batch, _)| self.chain_of(&batch));
        self.standing.tips.extend(chain.map(|chain| (chain, tip)));
        self.standing.deadlines_missed += u64::from(is_late);
        self.standing.progress.last_published = id;
        self.last_lost = self.last_lost.filter(|_| !is_proof);
        self.pass_lost_ids();
    }

    fn restore(&mut self, last_id: BatchId, lose: impl Iterator<Item = BatchId>) {
        for id in lose {
            if self.waiting.remove(&id).is_some() {
                self.lose(id, id);
            }
        }
        for (batch, _) in self.waiting.values_mut() {
            batch.is_in_doubt |= !batch.is_cancelled();
        }
        let last_accepted = std::mem::replace(&mut self.standing.progress.last_accepted, last_id);
        if last_id > last_accepted {
            self.lose(last_accepted + 1, last_id);
        }
        self.pass_lost_ids();
    }

    fn lose(&mut self, first: BatchId, last: BatchId) {
        match self.lost.last_mut() {
            Some(ids) if ids.end().checked_add(1) == Some(first) => *ids = *ids.start()..=last,
            _ => self.lost.push(first..=last),
        }
    }

    /// Gives the lost ids before the oldest waiting batch their turn. Any of them may have been proven, in any chain.
    fn pass_lost_ids(&mut self) {
        let progress = &mut self.standing.progress;
        let last_lost = self.waiting.keys().next().map_or(progress.last_accepted, |oldest| oldest.saturating_sub(1));
        if last_lost > progress.last_published {
            progress.last_published = last_lost;
            self.last_lost = Some(last_lost);
            let sets = self.record.iter().flat_map(|record| &record.sets.all);
            self.standing.tips = sets.map(|set| (set.chain, Tip::Unknown { last_lost })).collect();
        }
    }
}
