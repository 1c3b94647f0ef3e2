//! What a client may be told. [`Sight::clearance`] is the one rule, and every answer that writes nothing passes it. An
//! answer that reports a write has had its entry appended to the archive, or has been cleared to go without one.

use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Archive, Entry, FIRST_SLOT_PENDING, Fault, Freshness, Tail, Verdict};
use crate::checksummed::Checksummed;
use crate::high_water::Mark;
use crate::reads::ByQueue;
use crate::rollback::ProgressKeys;
use crate::schema::{ARCHIVE_BEHIND, ARCHIVE_SLOT, REVISION, Standing};
use crate::{Error, Ledger};

/// The first pause of a reader that has seen a change on its way to the archive. Each is twice the last.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(100);

/// What a handle on a replicated ledger does while it cannot use the ledger's archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WithoutArchive {
    /// It gives no answer if it was given an archive. If it was given none, it reads the store alone, as a backup does.
    #[default]
    Unchosen,
    /// It gives no answer.
    Refuse,
    /// It serves on, once a leader has recorded that the archive is behind: `--serve-without-archive`.
    Serve,
}

/// What one comparison saw.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sight {
    pub coverage: Coverage,
    pub is_recorded_as_behind: bool,
}

/// How much of the store the archive has.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum Coverage {
    /// No leader has begun an archive.
    #[default]
    NoArchive,
    Whole,
    Partial,
    Unknown(Fault),
}

/// Whether a client may be told what the store holds.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Clearance {
    /// Yes, and the archive has it.
    Archived,
    /// Yes, though only the store has it.
    Unarchived,
    /// Not yet. A leader can change that, so this process may stand for election.
    Pending(Fault),
    Refused(Fault),
}

impl Sight {
    pub fn new(verdict: &Verdict, keys: &ProgressKeys) -> Self {
        let coverage = match verdict {
            Verdict::Level { .. } => Coverage::Whole,
            Verdict::ArchiveBehind { tail: None } if !keys.has(ARCHIVE_SLOT) => Coverage::NoArchive,
            Verdict::ArchiveBehind { .. } => Coverage::Partial,
            Verdict::Unusable(fault) => Coverage::Unknown(fault.clone()),
        };
        Self { coverage, is_recorded_as_behind: keys.has(ARCHIVE_BEHIND) }
    }

    /// `may_go_without` is [`Ledger::may_go_without_archive`].
    pub fn clearance(&self, may_go_without: bool) -> Clearance {
        match self.coverage.clone() {
            Coverage::Whole => Clearance::Archived,
            Coverage::NoArchive => Clearance::Unarchived,
            _ if may_go_without && self.is_recorded_as_behind => Clearance::Unarchived,
            Coverage::Partial => Clearance::Pending(Fault::Lagging),
            // Until the record is there, a replay may take the store's last change back.
            Coverage::Unknown(fault) if may_go_without => Clearance::Pending(fault),
            Coverage::Unknown(fault) => Clearance::Refused(fault),
        }
    }
}

impl Ledger {
    /// Makes a coordinator's choice. Call it before [`Ledger::with_archive`]. A lone coordinator has no such choice.
    pub fn when_without_archive(self, choice: WithoutArchive) -> Self {
        let mut ledger = self;
        if !ledger.is_embedded {
            ledger.without_archive = choice;
        }
        ledger
    }

    /// Succeeds if a client may be told all that the store held when the call began, or else once the store has been
    /// brought forward from the archive. That ends every term.
    pub async fn confirm(&self) -> Result<(), Error> {
        self.checked_standings(Freshness::Answer).await.map(drop)
    }

    /// What `read` gives, once a client may be told of it.
    pub async fn confirmed<T: PartialEq, F>(&self, read: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut before = read().await;
        loop {
            self.confirm().await?;
            // The confirmation may have replayed the archive.
            let after = read().await?;
            if before.as_ref() == Ok(&after) {
                return Ok(after);
            }
            before = Ok(after);
        }
    }

    /// What the last comparison saw.
    pub(crate) fn last_sight(&self) -> MutexGuard<'_, Sight> {
        self.sight.lock().expect("no holder of the lock panics")
    }

    /// Applies the rule for a handle that was given no archive, to a store that has `keys`.
    pub(crate) fn clear_with_no_archive(&self, keys: &ProgressKeys, freshness: Freshness) -> Result<(), Error> {
        let has_archive = keys.record::<u64>(ARCHIVE_SLOT)? > Some(FIRST_SLOT_PENDING);
        let coverage = if has_archive { Coverage::Unknown(Fault::NotGiven) } else { Coverage::NoArchive };
        let sight = Sight { coverage, is_recorded_as_behind: keys.has(ARCHIVE_BEHIND) };
        *self.last_sight() = sight.clone();
        match sight.clearance(self.may_go_without_archive()) {
            _ if self.without_archive == WithoutArchive::Unchosen => Ok(()),
            Clearance::Archived | Clearance::Unarchived => Ok(()),
            Clearance::Pending(_) if freshness == Freshness::Recent => Ok(()),
            Clearance::Pending(fault) | Clearance::Refused(fault) => Err(Error::Archive(self.describe_fault(&fault))),
        }
    }

    /// [`Ledger::checked_standings`] for a ledger with an archive. Unless `freshness` is `Recent`, it gives only
    /// standings that are cleared.
    pub(crate) async fn cleared_standings(
        &self,
        archive: &Arc<Archive>,
        freshness: Freshness,
    ) -> Result<(ByQueue<Standing>, Clearance), Error> {
        let (deadline, mut pause) = (Instant::now() + archive.lag_max(), PAUSE_MIN);
        let mut first_read: Option<(ByQueue<Standing>, Mark)> = None;
        loop {
            let mark = self.high_water.mark();
            let before = Checksummed::new(&mark);
            let (mut verdict, mut keys) = self.compare(archive, freshness).await?;
            // An old probe may not show what the store lacks, and the mark would then halt a ledger that can be mended.
            if keys.mark()?.revision.number < mark.revision.number {
                (verdict, keys) = self.compare(archive, Freshness::Now).await?;
            }
            let checked = match (&verdict, archive.is_dispensable) {
                (Verdict::Unusable(fault), false) => return Err(archive.error(fault.clone())),
                _ => self.check_keys_against(&keys, &mark, &before).await,
            };
            let (standings, found) = match (checked, &verdict) {
                // The halt keeps the other coordinators from going on. The archive lifts it, once it works.
                (Err(Error::WentBack(_)), Verdict::Unusable(fault)) => return Err(archive.error(fault.clone())),
                (Err(Error::WentBack(_)), _) if self.has_moved_from(&keys).await? && Instant::now() < deadline => {
                    continue;
                }
                (checked, _) => checked?,
            };
            self.follow_store(archive, &keys).await?;
            let (standings, found, clearance) =
                match Sight::new(&verdict, &keys).clearance(self.may_go_without_archive()) {
                    clearance @ (Clearance::Archived | Clearance::Unarchived) => (standings, found, clearance),
                    Clearance::Refused(fault) => return Err(archive.error(fault)),
                    // The mark stays, since a change of which nobody was told may yet be taken back.
                    pending if freshness == Freshness::Recent => return Ok((standings, pending)),
                    // While changes follow each other, the two may never be seen level. What was read first then serves.
                    Clearance::Pending(fault) => match first_read.take() {
                        Some((standings, first)) if self.is_archived(&first, &found, &verdict).await? => {
                            (standings, first, Clearance::Archived)
                        }
                        first => {
                            // Nobody else will write what a lone coordinator could not.
                            let write_fault = archive.watch.known().write_fault.clone().filter(|_| self.is_embedded);
                            if write_fault.is_some() || archive.has_lagged_too_long() || Instant::now() >= deadline {
                                return Err(archive.error(write_fault.unwrap_or(fault)));
                            }
                            first_read = first.or(Some((standings, found)));
                            sleep(pause).await;
                            pause = PAUSE_MAX.min(pause * 2);
                            continue;
                        }
                    },
                };
            self.high_water.raise(found).await;
            return Ok((standings, clearance));
        }
    }

    /// Whether the store is at another revision than in `keys`, as it is once an import has begun.
    async fn has_moved_from(&self, keys: &ProgressKeys) -> Result<bool, Error> {
        Ok(self.get(REVISION).await?.as_ref() != keys.get(REVISION))
    }

    /// Whether the archive has `earlier`, given the verdict on the store at `now`.
    async fn is_archived(&self, earlier: &Mark, now: &Mark, verdict: &Verdict) -> Result<bool, Error> {
        let Verdict::ArchiveBehind { tail: Some(Tail { entry: Ok(Entry { mark, .. }), .. }) } = verdict else {
            return Ok(false);
        };
        let is_reached = mark.restore == earlier.restore && mark.revision.number >= earlier.revision.number;
        Ok(is_reached
            && now.restore == earlier.restore
            && !self.has_forked_from(earlier.revision, now.revision).await?)
    }
}
