//! How a restored ledger finds out that another ledger is using the archive, even one that is idle.
//!
//! Before its first entry, the restored ledger leaves a *claim*, and waits. Every leader looks for one each second, and
//! refuses it. So a trial restore whose coordinator is given the live archive makes the live ledger skip no id.
//!
//! A restored ledger makes no claim if the log has grown since its restore, or if it has run with another archive.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::{Fault, Shelf};

const PATH: &str = "claims/latest";
const ANSWERED: Bytes = Bytes::from_static(b"answered");
pub const CLAIM_POLL_PERIOD: Duration = Duration::from_secs(1);
/// Long enough for a leader's poll, even after a change of leader.
const CLAIM_TIME: Duration = Duration::from_secs(4);

impl Shelf {
    /// Succeeds if no leader refuses. A refusal stays in the archive, or the claim would win during that leader's next restart.
    pub(crate) async fn claim(&self, restore_epoch: u64) -> Result<(), Fault> {
        if self.is_refused(restore_epoch).await? {
            return Err(Fault::InUse);
        }
        self.put(PATH, claim_of(restore_epoch)).await?;
        sleep(CLAIM_TIME).await;
        let stands = self.get_small(PATH).await? == Some(claim_of(restore_epoch));
        if self.is_refused(restore_epoch).await? {
            return Err(Fault::InUse);
        }
        if !stands {
            return Err(Fault::Failing(format!("{PATH} does not read back")));
        }
        self.put(PATH, ANSWERED).await
    }

    pub(crate) async fn is_refused(&self, restore_epoch: u64) -> Result<bool, Fault> {
        Ok(self.get_small(&refusal_path(&claim_of(restore_epoch))).await?.is_some())
    }

    /// Refuses another ledger's claim, if there is one. `own_restore` gives the epoch of the caller's restore, if the caller
    /// still leads.
    pub(crate) async fn refuse_claim(&self, own_restore: impl Future<Output = Option<u64>>) -> Result<(), Fault> {
        if let Some(claim) = self.get_small(PATH).await?.filter(|found| *found != ANSWERED)
            && own_restore.await.is_some_and(|own| claim != claim_of(own))
        {
            self.put(&refusal_path(&claim), claim).await?;
            self.put(PATH, ANSWERED).await?;
        }
        Ok(())
    }
}

fn claim_of(restore_epoch: u64) -> Bytes {
    format!("claimed by the restore {restore_epoch}").into()
}

fn refusal_path(claim: &[u8]) -> String {
    format!("claims/refused.{}", hex::encode(&crate::digest(claim)[..8]))
}
