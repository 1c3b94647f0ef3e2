//! One copy of the ledger in memory, and replaying the log on it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::archive::{Content, Entry, History};
use crate::requests::{Pack, Request, hash_in};
use crate::revision::Revision;
use crate::schema::{self, LastRestore, RESTORE, RESTORED_AGAIN, RESTORED_FROM, REVISION, Record, Standing, decode};
use crate::store::Key;
use crate::{BatchId, Digest, Error, Progress, QueueName};

/// Keys of the store with their values, each of which matches its checksum. There are no bodies.
#[derive(Clone, Default, PartialEq)]
pub struct Records(pub BTreeMap<Key, Bytes>);

/// The epoch of a ledger's last restore, and the number of its revision.
pub type Age = (u64, u64);

/// What a key holds.
pub enum Kind<'a> {
    Batch(&'a str, BatchId),
    Outcome(&'a str, BatchId),
    Queue(&'a str),
    Standing(&'a str),
    Pruned(&'a str),
    /// One idempotency key, or a pack of them.
    Requests(&'a str),
    /// A revocation, a verifying key or the cancel of a lost id, which is never changed or deleted.
    Permanent,
    Other,
}

impl<'a> Kind<'a> {
    pub fn of(key: &'a str) -> Result<Self, Error> {
        Ok(match Vec::from_iter(key.splitn(3, '/'))[..] {
            ["batch", queue, _] => Self::Batch(queue, schema::id_in(key)?),
            ["outcome", queue, _] => Self::Outcome(queue, schema::id_in(key)?),
            ["queue", queue] => Self::Queue(queue),
            ["progress", "queue", queue] => Self::Standing(queue),
            ["pruned", queue] => Self::Pruned(queue),
            ["request" | "request-pack", queue, _] => Self::Requests(queue),
            ["revoked" | "verifying-key", ..] | ["skipped", _, _] => Self::Permanent,
            _ => Self::Other,
        })
    }
}

/// The idempotency keys in an entry of [`Kind::Requests`], by their hashes.
pub fn requests_in(key: &str, value: &Bytes) -> Result<BTreeMap<Digest, Request>, Error> {
    if key.starts_with("request/") {
        Ok([(hash_in(key)?, decode(key, value)?)].into())
    } else {
        Ok(decode::<Pack>(key, value)?.requests)
    }
}

impl Records {
    /// The last whole state with every sound change since, and whether no change between them is missing.
    pub fn of_history(history: &History) -> Result<(Self, bool), Error> {
        let mut records = Self(history.base.iter().flatten().cloned().collect());
        let is_whole = records.replay(&history.entries)? && history.base.is_some();
        Ok((records, is_whole))
    }

    /// Applies every change, and says whether each followed on from the one before it.
    pub fn replay(&mut self, entries: &[Entry]) -> Result<bool, Error> {
        let mut is_whole = true;
        for Entry { mark, content, .. } in entries {
            is_whole &= self.or_default::<LastRestore>(RESTORE)? == mark.restore;
            let revision: Revision = self.or_default(REVISION)?;
            match content {
                Content::State(_) => is_whole &= revision == mark.revision,
                Content::Change { after, deletes, puts } => {
                    is_whole &= revision == *after;
                    for keys in deletes {
                        self.0.extract_if(keys.clone(), |_, _| true).for_each(drop);
                    }
                    self.0.extend(puts.iter().cloned());
                }
            }
        }
        Ok(is_whole)
    }

    pub fn has(&self, key: &str) -> bool {
        self.0.contains_key(key)
    }

    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Error> {
        self.0.get(key).map(|value| decode(key, value)).transpose()
    }

    pub fn or_default<T: DeserializeOwned + Default>(&self, key: &str) -> Result<T, Error> {
        Ok(self.get(key)?.unwrap_or_default())
    }

    pub fn put(&mut self, key: impl Into<Key>, value: &impl serde::Serialize) {
        self.0.insert(key.into(), schema::encode(value));
    }

    pub fn progress(&self, queue: &str) -> Result<Progress, Error> {
        Ok(self.or_default::<Standing>(&schema::standing(queue))?.progress)
    }

    pub fn last_pruned(&self, queue: &str) -> Result<BatchId, Error> {
        self.or_default(&schema::pruned(queue))
    }

    pub fn last_gone(&self, queue: &str) -> Result<BatchId, Error> {
        Ok(self.get(&schema::gone(queue))?.unwrap_or(self.last_pruned(queue)?))
    }

    /// The restore and the revision that this copy is at.
    pub fn position(&self) -> Result<(LastRestore, Revision), Error> {
        Ok((self.or_default(RESTORE)?, self.or_default(REVISION)?))
    }

    /// The age of what this copy holds. A restore makes nothing newer.
    pub fn age(&self) -> Result<Age, Error> {
        let age = match self.get::<Revision>(REVISION)? {
            Some(revision) => (self.or_default::<LastRestore>(RESTORE)?.epoch, revision.number),
            None => self.or_default(RESTORED_FROM)?,
        };
        // Some backups of a ledger that had just been restored have the time of that restore, whatever they hold.
        Ok(if age.1 == 0 { Age::default() } else { age })
    }

    pub fn date(&self) -> Result<super::union::Date, Error> {
        Ok((self.age()?, self.has(REVISION)))
    }

    /// The same for one of the archive's states. If its restore does not say what it went on from, it is as late as that restore.
    pub fn date_as_state(&self) -> Result<super::union::Date, Error> {
        if self.age()? != Age::default() {
            return self.date();
        }
        let epoch = self.or_default::<LastRestore>(RESTORE)?.epoch;
        let carried = self.get::<(u64, Age)>(RESTORED_AGAIN)?.filter(|&(restore, _)| restore == epoch);
        Ok((carried.map_or((epoch, 0), |(_, age)| age), false))
    }

    /// The batches that wait for an outcome.
    pub fn waiting(&self) -> Result<Vec<(QueueName, BatchId, Record)>, Error> {
        let mut waiting = Vec::new();
        for (key, value) in self.0.range(schema::batches()) {
            if let Kind::Batch(queue, id) = Kind::of(key)?
                && id > self.progress(queue)?.last_published
            {
                waiting.push((queue.into(), id, decode(key, value)?));
            }
        }
        waiting.retain(|(.., record)| !Record::is_concluded(record));
        Ok(waiting)
    }

    /// This copy's record of the same batch, if it has one under that id.
    pub fn record_of(&self, queue: &str, id: BatchId, other: &Record) -> Result<Option<Record>, Error> {
        Ok(self.get::<Record>(&schema::batch(queue, id))?.filter(|own| own.is_same_batch(other)))
    }
}
