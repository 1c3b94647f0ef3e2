//! Which of the store and the archive is behind.
//!
//! The archive is probed first and the store is read second. A change reaches them in the other order, so a store that
//! has not gone back is never found behind.

use std::sync::Arc;

use tokio::time::Instant;

use super::verdict::{Finding, Verdict};
use super::{Archive, Fault, Tail, WithoutArchive};
use crate::rollback::ProgressKeys;
use crate::schema::{self, ARCHIVE_LOST, ARCHIVE_SLOT, IMPORTING};
use crate::store::{StoreError, Transaction, only};
use crate::{Error, LastIds, Ledger};

/// How often the store is brought forward for one read. It takes more than once only if the archive moves meanwhile.
const IMPORTS_MAX: u32 = 4;
/// What the store has for its slot while its archive may or may not have got a first entry.
pub const FIRST_SLOT_PENDING: u64 = 0;

/// How sure a reader must be of the archive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    /// For work that tells no client anything. It uses the last probe.
    Recent,
    /// For an answer to a client. It probes, unless the ledger is replicated and the archive is known to fail.
    Answer,
    /// It probes in any case.
    Now,
}

impl Ledger {
    /// Gives this ledger an archive. A ledger that has had none fills an empty one in its next term.
    pub fn with_archive(mut self, archive: Archive) -> Self {
        let is_dispensable = self.without_archive == WithoutArchive::Serve;
        self.archive = Some(Arc::new(Archive { is_replicated: !self.is_embedded, is_dispensable, ..archive }));
        self
    }

    /// Whether this ledger has been archived, so that going on with no archive should be a choice.
    pub async fn has_had_archive(&self) -> Result<bool, Error> {
        Ok(self.get(ARCHIVE_SLOT).await?.is_some_and(|slot| slot != schema::encode(&FIRST_SLOT_PENDING)))
    }

    /// Whether the archive holds no ledger, not even a damaged one.
    pub async fn is_archive_empty(&self) -> Result<bool, Error> {
        let archive = self.archive()?;
        Ok(archive.probe().await.map_err(|fault| archive.error(fault))?.is_none())
    }

    /// Whether the archive holds a ledger. It is an error if that cannot be replayed. Nothing is written.
    pub async fn check_archive(&self) -> Result<bool, Error> {
        let archive = self.archive()?;
        let check = async {
            let Some(Tail { top, slot, .. }) = archive.probe().await? else { return Ok(false) };
            archive.shelf_in(top).state_at(slot).await.map(|_| true)
        };
        check.await.map_err(|fault| archive.error(fault))
    }

    /// Gives up the archive that this ledger has had, with the outcomes that were pruned into it, so that the next leader
    /// fills an empty one.
    pub async fn forget_archive(&self) -> Result<(), Error> {
        let lost = schema::encode(&LastIds(self.all_last_pruned().await?));
        match self.commit(&Transaction::default().put(ARCHIVE_LOST, lost)).await {
            Ok(_) | Err(StoreError::Full) => {} // A full store needs its new archive all the same.
            Err(error) => return Err(error.into()),
        }
        self.commit(&Transaction::default().delete(only(ARCHIVE_SLOT)).delete(schema::all_gone())).await?;
        Ok(())
    }

    /// Replays what the store lacks of the archive. It is an error if the archive holds no ledger, or another.
    pub async fn replay_archive(&self) -> Result<(), Error> {
        let archive = self.archive()?;
        let last_slot = archive.probe().await.map_err(|fault| archive.error(fault))?.map(|tail| tail.slot);
        let compared = self.compare(archive, Freshness::Now).await;
        // A ledger that still runs may always be ahead. The store then needs only what the archive had at the start.
        if compared.as_ref().is_err_and(|error| *error == archive.error(Fault::Overtaken)) {
            let keys = self.progress_keys().await?;
            if !keys.has(IMPORTING) && keys.record(ARCHIVE_SLOT)? >= last_slot.or(Some(u64::MAX)) {
                return Ok(());
            }
        }
        match compared?.0 {
            Verdict::Unusable(fault) => Err(archive.error(fault)),
            Verdict::ArchiveBehind { tail: None } => Err(archive.holds_no_ledger()),
            _ => Ok(()),
        }
    }

    pub(crate) fn archive(&self) -> Result<&Arc<Archive>, Error> {
        self.archive.as_ref().ok_or_else(|| Error::Refused("it was given no archive".into()))
    }

    /// Compares the two, once the store has imported whatever it lacks. It returns the keys that the verdict is about.
    pub(crate) async fn compare(
        &self,
        archive: &Arc<Archive>,
        mut freshness: Freshness,
    ) -> Result<(Verdict, ProgressKeys), Error> {
        for round in 0..=IMPORTS_MAX {
            let (doubts, was_sure) = (self.doubts_so_far(archive), self.is_sure_of_store(archive));
            let has_compared = was_sure && archive.watch.known().has_compared;
            let last = archive.last_probed().filter(|last| match freshness {
                Freshness::Recent => has_compared || last.is_err(),
                Freshness::Answer => archive.is_replicated && last.is_err(),
                Freshness::Now => false,
            });
            let is_fresh = last.is_none();
            let probed = match last {
                Some(probed) => probed,
                None => archive.probe().await,
            };
            let keys = self.progress_keys().await?;
            self.note_ownership(archive, &keys);
            if was_sure
                && is_fresh
                && let Ok(Some(tail)) = &probed
                && self.is_by_other_members(tail, &keys)?
            {
                archive.watch.known().rival_seen_at = Some(Instant::now());
            }
            let finding = match probed {
                Ok(tail) => self.find_verdict(archive, &keys, tail).await?,
                Err(fault) => Finding::Verdict(Verdict::Unusable(fault)),
            };
            if matches!(finding, Finding::StoreBehind { .. }) && is_fresh {
                self.doubt_store(archive);
            }
            match finding {
                // The archive may have got its first entry between the probe and the read.
                Finding::Verdict(Verdict::Unusable(Fault::Empty)) if round == 0 => {}
                Finding::Verdict(Verdict::Unusable(fault)) => {
                    self.note_comparison(archive, &Verdict::Unusable(fault.clone()), &keys)?;
                    return if keys.has(IMPORTING) {
                        Err(archive.error(fault))
                    } else {
                        Ok((Verdict::Unusable(fault), keys))
                    };
                }
                Finding::Verdict(verdict) => {
                    self.note_comparison(archive, &verdict, &keys)?;
                    self.trust_store(archive, keys.mark()?.restore.epoch, doubts);
                    // An empty folder is probed at every read, since it may get its first entry at any moment.
                    archive.watch.known().has_compared |= !matches!(verdict, Verdict::ArchiveBehind { tail: None });
                    return Ok((verdict, keys));
                }
                Finding::StoreBehind { tail } if is_fresh => self.import(archive, &keys, tail).await?,
                Finding::StoreBehind { .. } => {}
            }
            freshness = Freshness::Now;
        }
        Err(archive.error(Fault::Overtaken))
    }

    /// Whether the archive has gone beyond a replicated store that has not gone back, as far as this process's mark shows.
    fn is_by_other_members(&self, tail: &Tail, keys: &ProgressKeys) -> Result<bool, Error> {
        let (Ok(entry), false) = (&tail.entry, self.is_embedded) else { return Ok(false) };
        keys.check_readable()?;
        let (seen, stored, archived) = (self.high_water.mark(), keys.mark()?, &entry.mark);
        let is_one_history = seen.restore == stored.restore && stored.restore == archived.restore;
        Ok(is_one_history && (seen.revision.number.max(1)..archived.revision.number).contains(&stored.revision.number))
    }
}
