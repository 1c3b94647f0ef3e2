//! Refusing a ledger that has gone back.
//!
//! One old disk of three is survived. With two, or with an old embedded file, the store works but lacks its last
//! writes, and would give their ids out again. Only a coordinator can tell: it compares the ledger's progress with its
//! own high-water [`Mark`] at every read.
//!
//! Whoever sees a rollback writes a [`Halt`] into the ledger. That deposes the leader, and stops the coordinators that
//! remember nothing. Only a restore that skips the lost ids lifts it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::high_water::{Fingerprint, Mark};
use crate::schema::{BINDING, Binding, FORMAT, HALT, LastRestore, PROGRESS, RESTORE, SEAT, Seat, decode, encode};
use crate::store::{Key, Transaction, only};
use crate::{BatchId, Error, Halt, Ledger, Progress, format};

/// When to check that the last id in the mark still names the same batch, which costs one more read.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CompareBatch {
    Always,
    IfNewIds,
}

/// The key `progress` and those under it, as one read found them.
struct ProgressKeys(BTreeMap<Key, Bytes>);

impl Ledger {
    /// The last id given out, and the last with an outcome. It is an error if the ledger is behind what this
    /// coordinator, or any other, has seen of it.
    pub async fn progress(&self) -> Result<Progress, Error> {
        self.checked_progress(CompareBatch::IfNewIds).await
    }

    pub(crate) async fn checked_progress(&self, compare: CompareBatch) -> Result<Progress, Error> {
        // The mark is taken before the read, so a ledger that has not gone back cannot be behind it.
        let mark = self.high_water.mark();
        let progress_keys =
            ProgressKeys(self.read_all(PROGRESS.into()..only(RESTORE).end).await?.into_iter().collect());
        format::check(progress_keys.record(FORMAT)?)?;
        let stored: Option<Progress> = progress_keys.record(PROGRESS)?;
        let restore: LastRestore = progress_keys.record(RESTORE)?.unwrap_or_default();
        let progress = stored.unwrap_or_default();
        let has_new_ids = progress.last_accepted > mark.progress.last_accepted;
        let last_id = progress.last_accepted.max(mark.progress.last_accepted);

        if let Some(halt) = progress_keys.record::<Halt>(HALT)? {
            let is_enough = halt.last_id >= last_id;
            return Err(if is_enough {
                Error::WentBack(halt)
            } else {
                self.halt(&progress_keys, halt.why, last_id).await
            });
        }
        if let Some(why) = shortfall(&mark, stored, restore) {
            return Err(self.halt(&progress_keys, why, last_id).await);
        }
        if stored.is_none() && self.is_bound.load(Relaxed) {
            return Err(Error::Damaged("it has become empty".into()));
        }
        // A ledger may have gone back and then grown again, under coordinators that remembered nothing.
        let marked_id = mark.progress.last_accepted;
        let compares = restore == mark.restore && (has_new_ids || compare == CompareBatch::Always);
        if compares && self.contradicts(&mark).await? {
            return Err(self.halt(&progress_keys, format!("id {marked_id} has gone to a second batch"), last_id).await);
        }
        let is_same_batch = restore == mark.restore && !has_new_ids;
        let last_batch = if is_same_batch { mark.last_batch } else { self.fingerprint(progress.last_accepted).await? };
        self.high_water.raise(mark.restore, Mark { restore, progress, last_batch }).await;
        Ok(progress)
    }

    /// Whether the mark's last id names another batch now. Of a batch that is pruned, that cannot be told.
    async fn contradicts(&self, mark: &Mark) -> Result<bool, Error> {
        let id = mark.progress.last_accepted;
        Ok(self.fingerprint(id).await? != mark.last_batch && self.last_pruned().await? < id)
    }

    async fn fingerprint(&self, id: BatchId) -> Result<Option<Fingerprint>, Error> {
        Ok(if id == 0 { None } else { self.batch(id).await?.as_ref().map(Fingerprint::of) })
    }

    /// Tries to halt the ledger, and returns the error to give either way. If it fails, the next read tries again.
    async fn halt(&self, progress_keys: &ProgressKeys, why: String, last_id: BatchId) -> Error {
        let halt = Halt { why, last_id };
        if let Err(error) = self.write_halt(progress_keys, &halt).await {
            tracing::warn!(%error, "cannot halt the ledger yet");
        }
        Error::WentBack(halt)
    }

    /// Writes only to the very ledger that was judged, so that a late copy of the write cannot halt a restored one.
    async fn write_halt(&self, progress_keys: &ProgressKeys, halt: &Halt) -> Result<(), Error> {
        let seat = self.get(SEAT).await?;
        let binding = self.get(BINDING).await?;
        if binding == Some(encode(&Binding::Restoring)) {
            return Ok(());
        }
        let epoch = seat.as_ref().map(|seat| decode::<Seat>(SEAT, seat)).transpose()?.map_or(0, |seat| seat.epoch());
        let vacant = Seat::Vacant { epoch: epoch.saturating_add(1) };
        let mut write = Transaction::default().check(SEAT, seat).check(BINDING, binding);
        for key in [PROGRESS, HALT, RESTORE] {
            write = write.check(key, progress_keys.0.get(key).cloned());
        }
        self.commit(&write.put(HALT, encode(halt)).put(SEAT, encode(&vacant))).await?;
        Ok(())
    }

    /// The progress with no check, for work that must go on in a halted ledger.
    pub(crate) async fn stored_progress(&self) -> Result<Progress, Error> {
        Ok(self.record(PROGRESS).await?.unwrap_or_default())
    }
}

/// How the ledger falls short of the mark, if it does.
fn shortfall(mark: &Mark, stored: Option<Progress>, restore: LastRestore) -> Option<String> {
    let seen = mark.progress;
    let Some(found) = stored else {
        return (seen.last_accepted > 0).then(|| format!("it is empty, and id {} was given out", seen.last_accepted));
    };
    // A restore may take outcomes back, since the batches that waited in the backup are proven again.
    let is_restored = restore != mark.restore;
    let last_safe_id = if is_restored { restore.last_id } else { found.last_accepted };
    if last_safe_id < seen.last_accepted {
        Some(format!("it holds ids only up to {last_safe_id}, and id {} was given out", seen.last_accepted))
    } else if !is_restored && found.last_published < seen.last_published {
        Some(format!("its outcomes end at {}, and {} was published", found.last_published, seen.last_published))
    } else {
        None
    }
}

impl ProgressKeys {
    fn record<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Error> {
        self.0.get(key).map(|bytes| decode(key, bytes)).transpose()
    }
}
