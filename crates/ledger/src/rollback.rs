//! Refusing a ledger that has gone back.
//!
//! One old disk of three is survived. With two, or with an old embedded file, the store works but lacks its last
//! writes, so it would give their ids out again, or admit a revoked worker. Only a coordinator can tell: it compares
//! the ledger's [`Revision`] with its own high-water [`Mark`] at every read.
//!
//! Whoever sees a rollback writes a [`Halt`] into the ledger. That deposes the leader, and stops the coordinators that
//! remember nothing. Only a restore that skips the lost ids lifts it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::archive::Freshness;
use crate::checksummed::Checksummed;
use crate::high_water::Mark;
use crate::reads::{ByQueue, by_queue};
use crate::revision::Revision;
use crate::schema::{
    self, BINDING, Binding, FORMAT, HALT, IMPORTING, OLD_PROGRESS, RESTORE, REVISION, SEAT, Seat, Standing, decode,
    encode,
};
use crate::store::{Key, Transaction, only};
use crate::{Error, Halt, LastIds, Ledger, format};

/// The keys under `progress/`, as one read found them.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct ProgressKeys(BTreeMap<Key, Bytes>);

impl Ledger {
    /// Every queue's standing, from one read. It is an error if the ledger is behind what this coordinator, or any
    /// other, has seen of it.
    pub(crate) async fn checked_standings(&self, freshness: Freshness) -> Result<ByQueue<Standing>, Error> {
        if let Some(archive) = &self.archive {
            return Ok(self.cleared_standings(archive, freshness).await?.0);
        }
        // The mark is taken before the read, so a ledger that has not gone back cannot be behind it.
        let mark = self.high_water.mark();
        let before = Checksummed::new(&mark);
        let keys = self.progress_keys().await?;
        let (standings, found) = self.check_keys_against(&keys, &mark, &before).await?;
        self.clear_with_no_archive(&keys, freshness)?;
        self.high_water.raise(found).await;
        Ok(standings)
    }

    pub(crate) async fn progress_keys(&self) -> Result<ProgressKeys, Error> {
        Ok(ProgressKeys(self.read_all(OLD_PROGRESS.into()..only(REVISION).end).await?.into_iter().collect()))
    }

    /// Halts the ledger if it is behind `mark`. Otherwise returns its standings, and the mark that it has reached.
    /// The keys were read after the mark was `before`.
    pub(crate) async fn check_keys_against(
        &self,
        progress_keys: &ProgressKeys,
        mark: &Mark,
        before: &Checksummed<Mark>,
    ) -> Result<(ByQueue<Standing>, Mark), Error> {
        // A read may take seconds, and a halt is for good. So the mark must be the same after each as it was before.
        let check_mark = || match Checksummed::new(mark) == *before {
            true => Ok(()),
            false => Err(Error::Unavailable("a bit has flipped in this coordinator's memory".into())),
        };
        check_mark()?;
        progress_keys.check_readable()?;
        if progress_keys.has(IMPORTING) {
            return Err(Error::Restoring);
        }
        let is_empty = [FORMAT, REVISION].iter().all(|&key| !progress_keys.0.contains_key(key));
        let (standings, found) = (progress_keys.standings(), progress_keys.mark()?);
        let last_ids = found.last_ids.clone().raised_to(&mark.last_ids);

        if let Some(halt) = progress_keys.record::<Halt>(HALT)? {
            let is_enough = last_ids.first_beyond(&halt.last_ids).is_none();
            return Err(if is_enough {
                Error::WentBack(halt)
            } else {
                self.halt(progress_keys, mark, halt.why, last_ids.raised_to(&halt.last_ids)).await
            });
        }
        if let Some(why) = shortfall(mark, (!is_empty).then_some(&found)) {
            return Err(self.halt(progress_keys, mark, why, last_ids).await);
        }
        if is_empty && self.is_bound.load(Relaxed) {
            return Err(Error::Damaged("it has become empty".into()));
        }
        // A ledger may have gone back and then grown again, under coordinators that remembered nothing.
        let has_forked = async || self.has_forked_from(mark.revision, found.revision).await;
        if found.restore == mark.restore && has_forked().await? {
            // The store may have been lost just before that read, and an import may bring the very same keys back.
            if self.archive.is_some() && (self.progress_keys().await? != *progress_keys || !has_forked().await?) {
                return Err(Error::Unavailable("it changed while it was read".into()));
            }
            check_mark()?;
            let why = format!("its change {} is not the one that was saved as such", mark.revision.number);
            return Err(self.halt(progress_keys, mark, why, last_ids).await);
        }
        Ok((standings, found))
    }

    /// Tries to halt the ledger, and returns the error to give either way. If it fails, the next read tries again.
    pub(crate) async fn halt(
        &self,
        progress_keys: &ProgressKeys,
        mark: &Mark,
        why: String,
        last_ids: LastIds,
    ) -> Error {
        let halt = Halt { why, last_ids };
        if let Err(error) = self.write_halt(progress_keys, mark, &halt).await {
            tracing::warn!(%error, "cannot halt the ledger yet");
        }
        Error::WentBack(halt)
    }

    /// Writes only to the very ledger that was judged, so that a late copy of the write cannot halt a restored one.
    async fn write_halt(&self, progress_keys: &ProgressKeys, mark: &Mark, halt: &Halt) -> Result<(), Error> {
        let seat = self.get(SEAT).await?;
        let binding = self.get(BINDING).await?;
        if binding == Some(encode(&Binding::Restoring)) {
            return Ok(());
        }
        let epoch = seat.as_ref().map(|seat| decode::<Seat>(SEAT, seat)).transpose()?.map_or(0, |seat| seat.epoch());
        // The restore that lifts this halt takes a higher epoch, so it counts as the latest whatever its clock says.
        let epoch = epoch.max(mark.restore.epoch);
        let vacant = Seat::Vacant { epoch: epoch.saturating_add(1) };
        let mut write = Transaction::default().check(SEAT, seat).check(BINDING, binding);
        for key in [FORMAT, HALT, RESTORE, REVISION] {
            write = write.check(key, progress_keys.0.get(key).cloned());
        }
        self.commit(&write.put(HALT, encode(halt)).put(SEAT, encode(&vacant))).await?;
        Ok(())
    }
}

/// How the ledger falls short of the mark, if it does. `found` is `None` for an empty ledger.
fn shortfall(mark: &Mark, found: Option<&Mark>) -> Option<String> {
    let Some(found) = found else {
        return (*mark != Mark::default()).then(|| "it is empty, and it was not before".into());
    };
    if found.restore == mark.restore {
        let (held, seen) = (found.revision.number, mark.revision.number);
        return (held < seen).then(|| format!("it holds changes only up to {held}, and change {seen} was saved"));
    }
    // A restore takes changes back on purpose. But it must skip every id that was given out.
    if found.restore.epoch < mark.restore.epoch {
        return Some("it is from before the last restore".into());
    }
    let (queue, seen) = mark.last_ids.first_beyond(&found.restore.last_ids)?;
    let skipped = found.restore.last_ids.of(&queue);
    Some(format!("`{queue}` was restored with ids only up to {skipped}, and id {seen} was given out"))
}

impl ProgressKeys {
    /// Checks the format, and every value that is not one queue's. A damaged key may be that of a halt.
    pub fn check_readable(&self) -> Result<(), Error> {
        format::check_entries(&self.0)?;
        let mut shared = self.0.iter().filter(|&(key, _)| !schema::standings().contains(key));
        shared.try_for_each(|(key, value)| schema::verify_checksum(key, value).map(drop))
    }

    /// How far the ledger has got.
    pub fn mark(&self) -> Result<Mark, Error> {
        Ok(Mark {
            restore: self.record(RESTORE)?.unwrap_or_default(),
            revision: self.record::<Revision>(REVISION)?.unwrap_or_default(),
            last_ids: LastIds::of_standings(&self.standings()),
        })
    }

    pub fn get(&self, key: &str) -> Option<&Bytes> {
        self.0.get(key)
    }

    pub fn has(&self, key: &str) -> bool {
        self.0.contains_key(key)
    }

    fn standings(&self) -> ByQueue<Standing> {
        by_queue(self.0.range(schema::standings()).map(|(key, value)| (key.clone(), value.clone())))
    }

    pub fn record<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Error> {
        self.0.get(key).map(|bytes| decode(key, bytes)).transpose()
    }
}
