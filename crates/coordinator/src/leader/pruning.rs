//! Keeping the ledger to the last `--keep-outcomes` outcomes.

use std::time::Duration;

use tracing::warn;
use tutti_ledger::Error;

use super::Leader;
use super::rejections::read_tip;

const RETRY_PAUSE: Duration = Duration::from_secs(10);

impl Leader {
    /// Prunes when the term begins, and after each outcome. It never returns.
    pub async fn keep_pruning(&self) {
        let Some(keep) = self.context.keep_outcomes else { return std::future::pending().await };
        let mut published = self.context.published.subscribe();
        loop {
            published.mark_unchanged();
            match self.prune(keep).await {
                Ok(()) => drop(published.changed().await),
                Err(error) => {
                    warn!(%error, "cannot prune old outcomes yet");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// The batch that the next one must follow is kept however old it is, since a new leader reads the chain from it.
    /// During a change of keys there may be two chains.
    async fn prune(&self, keep: u64) -> Result<(), Error> {
        let last_published = self.context.ledger.progress().await?.last_published;
        if last_published <= keep {
            return Ok(());
        }
        let mut first_kept = last_published - keep + 1;
        for set in self.keys.sets.taking_batches() {
            let tip = read_tip(&self.context.ledger, &self.keys.sets, set, last_published).await?;
            first_kept = first_kept.min(tip.id().unwrap_or(u64::MAX));
        }
        self.term.prune(first_kept - 1).await
    }
}
