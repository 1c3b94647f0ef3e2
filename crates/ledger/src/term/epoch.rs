//! Noting a term's epoch in the archive, so that a store which goes back does not use that epoch again.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use super::writer::Writer;
use crate::Error;
use crate::archive::{Shelf, within};
use crate::schema::{EPOCH, encode};

/// How long the first claim may hold up an election.
const FIRST_CLAIM_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_PERIOD: Duration = Duration::from_secs(1);

impl super::Term {
    /// Notes this term's epoch in the archive. Call it once, before anyone hears of the epoch. If the store has gone back and
    /// forgotten later terms, it fails, and the next bid is above theirs. An archive that does not answer stops no election,
    /// and gets the epoch later.
    pub async fn claim_epoch(&self) -> Result<(), Error> {
        let Some(shelf) = self.writer.shelf.clone() else { return Ok(()) };
        let catch_ups = self.writer.catch_ups.load(Relaxed);
        let noted_after = match within(FIRST_CLAIM_TIME_MAX, shelf.claim_epoch(self.epoch())).await {
            Ok(Some(latest)) => return self.writer.give_way_to_epoch(latest).await,
            Ok(None) => Some(catch_ups),
            Err(_) => {
                tracing::warn!(epoch = self.epoch(), "cannot note this epoch in the archive yet");
                None
            }
        };
        self.spawn_vital(|writer| async move { writer.keep_epoch_noted(shelf, noted_after).await });
        Ok(())
    }
}

impl Writer {
    /// Repeats a claim that has failed. An archive that has had to catch up may have lost the epoch, so it gets that again.
    /// `noted_after` is the count of catch-ups at the last claim that succeeded.
    async fn keep_epoch_noted(&self, archive: Shelf, mut noted_after: Option<u64>) -> Result<(), Error> {
        loop {
            sleep(RETRY_PERIOD).await;
            let catch_ups = self.catch_ups.load(Relaxed);
            if noted_after == Some(catch_ups) || !self.is_archiving.load(Relaxed) {
                continue;
            }
            match archive.claim_epoch(self.epoch).await {
                // An equal one may be this term's own, from a claim whose answer was lost.
                Ok(Some(latest)) if latest > self.epoch => return self.give_way_to_epoch(latest).await,
                Ok(_) => noted_after = Some(catch_ups),
                Err(fault) => tracing::debug!("cannot note this epoch: {}", archive.describe(&fault)),
            }
        }
    }

    /// Has the next bid be above `latest`. It always gives an error, with which the term must end.
    async fn give_way_to_epoch(&self, latest: u64) -> Result<(), Error> {
        self.ledger.commit(&self.fenced().put(EPOCH, encode(&latest))).await?;
        Err(Error::Unavailable(format!("it had forgotten the elections up to epoch {latest}")))
    }
}
