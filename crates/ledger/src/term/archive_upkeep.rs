//! The leader's work on the archive between changes: catching it up, and deleting bodies.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::writer::Writer;
use crate::Error;
use crate::archive::{Fault, Freshness, Shelf, Verdict};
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
            self.level_archive(&mut head).await?;
            // The test can take seconds, which a change of leader must not. A replicated ledger makes it with its audit.
            if !archive.is_dispensable
                && let Err(fault) = archive.test_conditional_writes().await
            {
                self.go_on_without_archive(&mut head, archive, fault).await?;
            }
            Ok(())
        };
        let begun = begin.await;
        if begun.is_err() && !archive.is_dispensable {
            sleep(COMPARE_PERIOD).await; // A lone coordinator's next term begins at once.
        }
        begun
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
            let is_sound = !keys.has(ARCHIVE_BEHIND) && !archive.watch.known().is_broken;
            let fault = match verdict {
                Verdict::Level { .. } if was_level && is_sound => continue,
                Verdict::Unusable(fault) => Some(fault),
                _ if was_level => None,
                _ if tried_at.elapsed() < pause => continue,
                _ => {
                    let is_repeat = tried_at.elapsed() < pause + RETRY_PAUSE_MAX;
                    pause = if is_repeat { RETRY_PAUSE_MAX.min(pause * 2) } else { COMPARE_PERIOD };
                    let fault = self.prepare_to_level(&archive, &verdict).await;
                    tried_at = Instant::now();
                    fault
                }
            };
            let mut head = self.head.lock().await;
            match fault {
                None => self.level_archive(&mut head).await?,
                Some(fault) if head.archived.is_some() => {
                    self.go_on_without_archive(&mut head, &archive, fault).await?
                }
                fault => archive.watch.known().write_fault = fault,
            }
        }
    }

    /// Does the part of catching up that need not hold up changes, and so finds out whether the archive takes writes.
    async fn prepare_to_level(&self, archive: &Shelf, verdict: &Verdict) -> Option<Fault> {
        if matches!(verdict, Verdict::ArchiveBehind { tail: None })
            && let Err(fault) = archive.make().await
        {
            return Some(fault);
        }
        if let Err(fault) = archive.test_write().await {
            return Some(fault);
        }
        self.export_bodies(archive).await.ok()?.err()
    }

    /// Deletes each body soon after its outcome is archived.
    pub(super) async fn keep_deleting_bodies(&self, archive: Shelf) -> Result<(), Error> {
        loop {
            let _ = timeout(COMPARE_PERIOD, self.archive_has_moved.notified()).await;
            if let Err(fault) = self.delete_own_bodies(&archive).await? {
                tracing::debug!("cannot delete a body yet: {}", archive.describe(&fault));
                sleep(COMPARE_PERIOD).await;
            }
        }
    }
}
