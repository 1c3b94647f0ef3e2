//! Which of the store and the archive is behind.
//!
//! The archive is probed first and the store is read second. A change reaches them in the other order, so a store that
//! has not gone back is never found behind.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::verdict::{Finding, Verdict};
use super::{Archive, Entry, Fault, Tail};
use crate::checksummed::Checksummed;
use crate::high_water::Mark;
use crate::reads::ByQueue;
use crate::rollback::ProgressKeys;
use crate::schema::{self, ARCHIVE_BEHIND, ARCHIVE_SLOT, IMPORTING, REVISION, Standing};
use crate::store::{Transaction, only};
use crate::{Error, Ledger};

/// The first pause of a reader that has seen a change on its way to the archive. Each is twice the last.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// How often the store is brought forward for one read. It takes more than once only if the archive moves meanwhile.
const IMPORTS_MAX: u32 = 4;
/// What the store has for its slot while its archive may or may not have got a first entry.
pub const FIRST_SLOT_PENDING: u64 = 0;
/// How long [`Ledger::archive_rival`] tells of a rival.
const RIVAL_NEWS_TIME: Duration = Duration::from_secs(600);

/// How sure a reader must be of the archive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    /// For work that tells no client anything. It uses the last probe.
    Recent,
    /// For an answer to a client. It probes, unless the archive is failing and the ledger can do without.
    Answer,
    /// It probes in any case.
    Now,
}

impl Ledger {
    /// Gives this ledger an archive. A ledger that has had none fills an empty one in its next term.
    pub fn with_archive(mut self, archive: Archive) -> Self {
        self.archive = Some(Arc::new(Archive { is_dispensable: !self.is_embedded, ..archive }));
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
        self.commit(&Transaction::default().delete(only(ARCHIVE_SLOT)).delete(schema::all_gone())).await?;
        Ok(())
    }

    /// Replays what the store lacks of the archive. It is an error if the archive holds no ledger, or another.
    pub async fn replay_archive(&self) -> Result<(), Error> {
        let archive = self.archive()?;
        match self.compare(archive, Freshness::Now).await?.0 {
            Verdict::Unusable(fault) => Err(archive.error(fault)),
            Verdict::ArchiveBehind { tail: None } => Err(archive.holds_no_ledger()),
            _ => Ok(()),
        }
    }

    /// What is wrong with the archive, as far as is known without asking it.
    pub fn archive_problem(&self) -> Option<String> {
        let archive = self.archive.as_ref()?;
        let known = archive.watch.known();
        Some(archive.describe(known.write_fault.as_ref().or(known.compare_fault.as_ref()).or(known.upkeep.first())?))
    }

    /// A warning, if this lone coordinator has lately had to replay changes that another process made while it ran.
    pub fn archive_rival(&self) -> Option<String> {
        let archive = self.archive.as_ref()?;
        let advice =
            "If two lone coordinators have this --archive, they keep taking the ledger from each other; stop one";
        let is_news = archive.watch.known().rival_seen_at?.elapsed() < RIVAL_NEWS_TIME;
        is_news.then(|| format!("{}. {advice}", archive.describe(&Fault::Overtaken)))
    }

    pub(crate) fn archive(&self) -> Result<&Arc<Archive>, Error> {
        self.archive.as_ref().ok_or_else(|| Error::Refused("it was given no archive".into()))
    }

    /// [`Ledger::checked_standings`] for a ledger with an archive. Unless `freshness` is `Recent`, it gives only
    /// standings that the archive has too, or that a replicated ledger acknowledges without the archive.
    pub(crate) async fn archived_standings(
        &self,
        archive: &Arc<Archive>,
        freshness: Freshness,
    ) -> Result<ByQueue<Standing>, Error> {
        let (deadline, mut pause) = (Instant::now() + archive.patience() * 3, PAUSE_MIN);
        let mut unarchived: Option<(ByQueue<Standing>, Mark)> = None;
        loop {
            let mark = self.high_water.mark();
            let before = Checksummed::new(&mark);
            let (mut verdict, mut keys) = self.compare(archive, freshness).await?;
            // An old probe may not show what the store lacks, and the mark would then halt a ledger that can be mended.
            if keys.mark()?.revision.number < mark.revision.number {
                (verdict, keys) = self.compare(archive, Freshness::Now).await?;
            }
            let serves_without = archive.is_dispensable && keys.has(ARCHIVE_BEHIND);
            if let (Verdict::Unusable(fault), false) = (&verdict, archive.is_dispensable) {
                return Err(archive.error(fault.clone()));
            }
            let (standings, found) = match (self.check_keys_against(&keys, &mark, &before).await, &verdict) {
                // The halt keeps the other coordinators from going on. The archive lifts it, once it works.
                (Err(Error::WentBack(_)), Verdict::Unusable(fault)) => return Err(archive.error(fault.clone())),
                (Err(Error::WentBack(_)), _) if self.has_moved_from(&keys).await? && Instant::now() < deadline => {
                    continue;
                }
                (checked, _) => checked?,
            };
            let (standings, found) = match verdict {
                Verdict::Level { .. } => (standings, found),
                _ if serves_without => (standings, found),
                Verdict::Unusable(_) if archive.is_dispensable && archive.watch.known().has_compared => {
                    (standings, found)
                }
                Verdict::Unusable(fault) => return Err(archive.error(fault)),
                // The mark stays, since a change of which nobody was told may yet be taken back.
                Verdict::ArchiveBehind { .. } if freshness == Freshness::Recent => return Ok(standings),
                // While changes follow each other, the two may never be seen level. What was read first then serves.
                Verdict::ArchiveBehind { tail } => match unarchived.take() {
                    Some(first) if self.is_archived(&first.1, &found, tail).await? => first,
                    first => {
                        let write_fault = archive.watch.known().write_fault.clone().filter(|_| !archive.is_dispensable);
                        if write_fault.is_some() || Instant::now() >= deadline {
                            let late = Fault::Failing("it lacks the ledger's last change".into());
                            return Err(archive.error(write_fault.unwrap_or(late)));
                        }
                        unarchived = first.or(Some((standings, found)));
                        sleep(pause).await;
                        pause = PAUSE_MAX.min(pause * 2);
                        continue;
                    }
                },
            };
            self.high_water.raise(found).await;
            return Ok(standings);
        }
    }

    /// Whether the store is at another revision than in `keys`, as it is once an import has begun.
    async fn has_moved_from(&self, keys: &ProgressKeys) -> Result<bool, Error> {
        Ok(self.get(REVISION).await?.as_ref() != keys.get(REVISION))
    }

    /// Whether the archive has `earlier`, given that the store has passed the archive's `tail` on its way to `now`.
    async fn is_archived(&self, earlier: &Mark, now: &Mark, tail: Option<Tail>) -> Result<bool, Error> {
        let Some(Tail { entry: Ok(Entry { mark, .. }), .. }) = tail else { return Ok(false) };
        let is_reached = mark.restore == earlier.restore && mark.revision.number >= earlier.revision.number;
        Ok(is_reached
            && now.restore == earlier.restore
            && !self.has_forked_from(earlier.revision, now.revision).await?)
    }

    /// Compares the two, once the store has imported whatever it lacks. It returns the keys that the verdict is about.
    pub(crate) async fn compare(
        &self,
        archive: &Arc<Archive>,
        mut freshness: Freshness,
    ) -> Result<(Verdict, ProgressKeys), Error> {
        for round in 0..=IMPORTS_MAX {
            let has_compared = archive.watch.known().has_compared;
            let last = archive.last_probed().filter(|last| match freshness {
                Freshness::Recent => has_compared || last.is_err(),
                Freshness::Answer => archive.is_dispensable && last.is_err(),
                Freshness::Now => false,
            });
            let is_fresh = last.is_none();
            let probed = match last {
                Some(probed) => probed,
                None => archive.probe().await,
            };
            let keys = self.progress_keys().await?;
            let finding = match probed {
                Ok(tail) => self.find_verdict(archive, &keys, tail).await?,
                Err(fault) => Finding::Verdict(Verdict::Unusable(fault)),
            };
            if matches!(finding, Finding::StoreBehind { .. }) && is_fresh {
                archive.watch.known().has_compared = false;
            }
            match finding {
                // The archive may have got its first entry between the probe and the read.
                Finding::Verdict(Verdict::Unusable(Fault::Empty)) if round == 0 => {}
                Finding::Verdict(Verdict::Unusable(fault)) => {
                    archive.watch.known().compare_fault = Some(fault.clone());
                    return if keys.has(IMPORTING) {
                        Err(archive.error(fault))
                    } else {
                        Ok((Verdict::Unusable(fault), keys))
                    };
                }
                Finding::Verdict(verdict) => {
                    let mut known = archive.watch.known();
                    known.compare_fault = None;
                    // An empty folder shows nothing: it may not be the one that the other coordinators have.
                    known.has_compared |= !matches!(verdict, Verdict::ArchiveBehind { tail: None });
                    return Ok((verdict, keys));
                }
                Finding::StoreBehind { tail } if is_fresh => self.import(archive, &keys, tail).await?,
                Finding::StoreBehind { .. } => {}
            }
            freshness = Freshness::Now;
        }
        Err(archive.error(Fault::Overtaken))
    }
}
