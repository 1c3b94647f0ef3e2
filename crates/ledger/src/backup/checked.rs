//! Reading a backup to its end, before anything is destroyed on the strength of it.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, vec};

use super::BackupError;
use super::file::{Head, Item, Place, Reader, SavedQueue};
use crate::schema::Binding;
use crate::{BatchId, Digest, FORMAT_WRITTEN, LastIds, QueueName, format};

/// A backup whose items are in order, and account for every id.
pub struct Backup {
    pub format: u32,
    pub head: Head,
    pub queues: BTreeMap<QueueName, SavedQueue>,
    pub lost_bodies: BTreeSet<(QueueName, BatchId)>,
    source: Source,
}

enum Source {
    File(Reader),
    Memory { all: Vec<Item>, rest: vec::IntoIter<Item> },
}

/// What the items of one queue have shown, before its [`Item::Queue`].
#[derive(Default)]
struct Tally {
    bodies: BTreeMap<(QueueName, BatchId), Digest>,
    /// The queue, and its newest and oldest ids so far.
    ids: Option<(QueueName, BatchId, BatchId)>,
    oldest_waiting: Option<BatchId>,
}

impl Backup {
    pub fn of_file(file: Reader) -> Result<Self, BackupError> {
        format::check(file.format)?;
        Self::check(file.format, Source::File(file))
    }

    pub fn of_items(all: Vec<Item>) -> Result<Self, BackupError> {
        Self::check(FORMAT_WRITTEN, Source::Memory { all, rest: vec::IntoIter::default() })
    }

    pub fn last_ids(&self) -> LastIds {
        LastIds(self.queues.iter().map(|(name, queue)| (name.clone(), queue.standing.progress.last_accepted)).collect())
    }

    /// Those of the last ids that are yet to get their outcomes.
    pub fn last_ids_that_wait(&self) -> LastIds {
        let mut last_ids = self.last_ids();
        last_ids.0.retain(|name, id| *id > self.queues[name].standing.progress.last_published);
        last_ids
    }

    /// Goes back to the first item.
    pub fn rewind(&mut self) -> io::Result<()> {
        match &mut self.source {
            Source::File(file) => file.rewind()?,
            Source::Memory { all, rest } => *rest = all.clone().into_iter(),
        }
        Ok(())
    }

    pub fn item(&mut self) -> Result<Option<Item>, BackupError> {
        match &mut self.source {
            Source::File(file) => file.item(),
            Source::Memory { rest, .. } => Ok(rest.next()),
        }
    }

    fn check(format: u32, source: Source) -> Result<Self, BackupError> {
        let mut backup =
            Self { format, head: Head::default(), queues: BTreeMap::new(), lost_bodies: BTreeSet::new(), source };
        backup.rewind()?;
        let Some(Item::Head(head)) = backup.item()? else { return Err(BackupError::NotABackup) };
        backup.head = head;
        let (mut place, mut tally) = (Place::Head, Tally::default());
        while let Some(item) = backup.item()? {
            let before = std::mem::replace(&mut place, item.place());
            if place <= before || !backup.take_in(item, &mut tally) {
                return Err(BackupError::NotABackup);
            }
        }
        let is_whole = tally.ids.is_none() && tally.bodies.is_empty() && head.binding != Some(Binding::Restoring);
        is_whole.then_some(backup).ok_or(BackupError::NotABackup)
    }

    /// Says whether the item agrees with those before it.
    fn take_in(&mut self, item: Item, tally: &mut Tally) -> bool {
        match item {
            Item::Head(_) | Item::Revocation { .. } | Item::VerifyingKey { .. } => true,
            Item::Body { queue, id, body } => tally.bodies.insert((queue, id), crate::digest(&body)).is_none(),
            Item::LostBody { queue, id } => self.lost_bodies.insert((queue, id)),
            Item::Batch { queue, id, record, outcome, .. } => {
                let newest = match &tally.ids {
                    None => id,
                    Some((name, newest, oldest)) if *name == queue && oldest.checked_sub(1) == Some(id) => *newest,
                    Some(_) => return false,
                };
                // A batch that was published during the backup may have both a body and an outcome.
                let body = tally.bodies.remove(&(queue.clone(), id));
                let is_lost = self.lost_bodies.contains(&(queue.clone(), id));
                tally.ids = Some((queue, newest, id));
                if outcome.is_none() {
                    tally.oldest_waiting = Some(id);
                }
                outcome.is_some() || record.is_some_and(|record| is_lost || Some(record.batch.digest) == body)
            }
            Item::Queue { name, queue } => {
                let Tally { bodies, ids, oldest_waiting } = std::mem::take(tally);
                let (progress, first) = (queue.standing.progress, queue.last_pruned.saturating_add(1));
                let is_whole = ids
                    == (progress.last_accepted > 0).then(|| (name.clone(), progress.last_accepted, first))
                    && bodies.keys().all(|(of, id)| *of == name && *id < first)
                    && oldest_waiting.map_or(progress.last_accepted, |id| id.saturating_sub(1))
                        == progress.last_published;
                self.queues.insert(name, queue);
                is_whole
            }
            Item::Request { queue, id, .. } => {
                self.queues.get(&queue).is_some_and(|queue| id <= queue.standing.progress.last_accepted)
            }
        }
    }
}
