//! The leader's work on the archive between changes: catching it up, and deleting bodies.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::export::{LogEnd, Prepared};
use super::writer::Writer;
use crate::Error;
use crate::archive::{Chore, Fault, Freshness, Shelf, Verdict};
use crate::schema::ARCHIVE_BEHIND;

const COMPARE_PERIOD: Duration = Duration::from_secs(1);
/// Writing a state holds up every change. So an archive that keeps failing is tried ever more rarely, down to this.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);

impl Writer {
    /// The first comparison of a term. No id is given out before it.
    pub(super) async fn begin_archiving(&self) -> Result<(), Error> {
        let Some(archive) = &self.shelf else { return Ok(()) };
        let mut head = self.head.lock().await;
        let begin = async {
            self.level_archive(&mut head, None).await?;
            self.take_ownership(&mut head, archive).await?;
            drop(head);
            self.adopt_filed_outcomes(archive).await
        };
        let begun = begin.await;
        if begun.is_err() && self.ledger.is_embedded {
            sleep(COMPARE_PERIOD).await; // A lone coordinator's next term begins at once.
        }
        begun
    }

    /// After a body could not be archived, gives the seat to a coordinator that may do better. But while batches wait and
    /// small writes succeed, the term goes on: the archive may be nearly full, and only their outcomes make room.
    /// The fault is then an [obstacle](crate::obstacle), so a standby that has not met it takes over.
    async fn give_way_after_a_failed_write(&self, archive: &Shelf) -> Result<(), Error> {
        let Some(fault) = archive.watch.known().write_fault.clone() else { return Ok(()) };
        if self.ledger.is_embedded {
            let _ = self.ledger.recheck_archive().await; // It has noted any fault.
            return Ok(());
        }
        let is_idle = self.ledger.waiting(|_| true).await.is_ok_and(|waiting| waiting.is_empty());
        if is_idle || archive.test_write().await.is_err() {
            self.go_on_without_archive(&mut *self.head.lock().await, archive, fault).await?;
        }
        Ok(())
    }

    /// Renews the voucher of a term that goes without its archive. If the store does not take it, the last one runs out.
    async fn vouch_for_store(&self) -> Result<(), Error> {
        let is_read = self.ledger.all_progress().await.is_ok();
        let head = self.head.lock().await;
        self.check_may_go_on(&head)?;
        if is_read
            && head.archived.is_none()
            && let Err(error) = self.write_behind_record().await
        {
            tracing::debug!(%error, "cannot renew the record that the archive is behind");
        }
        Ok(())
    }

    /// Returns only once the term is over.
    async fn keep_vouching(&self) -> Error {
        loop {
            sleep(COMPARE_PERIOD).await;
            if let Err(error) = self.vouch_for_store().await {
                return error;
            }
        }
    }

    /// Notices an archive that fails, has gone back or works again, even while no change is made.
    pub(super) async fn keep_archive_level(&self, archive: Shelf) -> Result<(), Error> {
        let (mut pause, mut tried_at) = (COMPARE_PERIOD, Instant::now());
        loop {
            sleep(COMPARE_PERIOD).await;
            // If the store does not answer, the term ends by other means.
            let Ok((verdict, keys)) = self.ledger.compare(&archive.archive, Freshness::Now).await else { continue };
            // An import takes the seat, and a lone coordinator has no heartbeat that would notice.
            if self.confirm_seat().await == Err(Error::Deposed) {
                return Err(self.end(Error::Deposed));
            }
            let was_level = self.head.lock().await.archived.is_some();
            if !was_level {
                self.vouch_for_store().await?;
            }
            let is_sound = !keys.has(ARCHIVE_BEHIND) && !archive.watch.known().is_broken;
            let prepared = match verdict {
                Verdict::Level { .. } if was_level && is_sound => {
                    self.give_way_after_a_failed_write(&archive).await?;
                    continue;
                }
                Verdict::Unusable(fault) => Err(fault),
                _ if was_level => Ok(None),
                _ if tried_at.elapsed() < pause => continue,
                _ => {
                    let is_repeat = tried_at.elapsed() < pause + RETRY_PAUSE_MAX;
                    pause = if is_repeat { RETRY_PAUSE_MAX.min(pause * 2) } else { COMPARE_PERIOD };
                    let prepared = tokio::select! {
                        biased;
                        prepared = self.prepare_to_level(&archive, &verdict) => prepared,
                        error = self.keep_vouching() => return Err(error),
                    };
                    tried_at = Instant::now();
                    prepared
                }
            };
            let mut head = self.head.lock().await;
            self.note_all_reported(&head); // So that the status does not wait for a catch-up.
            match prepared {
                Ok(prepared) => {
                    self.level_archive(&mut head, prepared).await?;
                    self.sweep_wanted.notify_one(); // For the prunings that were put off.
                }
                Err(fault) if head.archived.is_some() => self.go_on_without_archive(&mut head, &archive, fault).await?,
                Err(fault) => archive.watch.known().write_fault = Some(fault),
            }
        }
    }

    /// Does the part of catching up that need not hold up changes, and so finds out whether the archive takes writes.
    async fn prepare_to_level(&self, archive: &Shelf, verdict: &Verdict) -> Result<Option<Prepared>, Fault> {
        Self::open(archive, verdict).await?;
        archive.test_write().await?;
        self.prepare_export(archive, LogEnd::of(verdict)).await.ok().transpose()
    }

    /// Deletes each body soon after its outcome is archived.
    pub(super) async fn keep_deleting_bodies(&self, archive: Shelf) -> Result<(), Error> {
        loop {
            let _ = timeout(COMPARE_PERIOD, self.archive_has_moved.notified()).await;
            let fault = self.delete_own_bodies(&archive).await?.err();
            let has_failed = fault.is_some();
            // The store's own words name the object, and so the batch's digest.
            archive.note(
                Chore::Deleting,
                fault.map(|_| Fault::Failing("it does not delete the bodies of finished batches".into())),
            );
            if has_failed {
                sleep(COMPARE_PERIOD).await;
            }
        }
    }
}
