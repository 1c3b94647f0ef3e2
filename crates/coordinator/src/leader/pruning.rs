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
        let Some(keep) = self.node.keep_outcomes else { return std::future::pending().await };
        let mut published = self.node.published.subscribe();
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
    async fn prune(&self, keep: u64) -> Result<(), Error> {
        let last_published = self.node.ledger.progress().await?.last_published;
        if last_published <= keep {
            return Ok(());
        }
        let tip = read_tip(&self.node.ledger, last_published).await?;
        let first_kept = tip.id().unwrap_or(u64::MAX).min(last_published - keep + 1);
        self.term.prune(first_kept - 1).await
    }
}
