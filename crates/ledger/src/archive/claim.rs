//! How a restored ledger finds out that another ledger is using the archive, even one that is idle.
//!
//! Before its first entry, the restored ledger leaves a *claim*, and waits. Every leader looks for one each second, and
//! refuses it. So a trial restore whose coordinator is given the live archive makes the live ledger skip no id.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::{Fault, Shelf};

const PATH: &str = "claims/latest";
const REFUSAL: Bytes = Bytes::from_static(b"refused");
pub const CLAIM_POLL_PERIOD: Duration = Duration::from_secs(1);
/// Long enough for a leader's poll, even after a change of leader.
const CLAIM_TIME: Duration = Duration::from_secs(4);

impl Shelf {
    /// Succeeds if no leader refuses. A refusal holds until this process ends, or it would win during that leader's next restart.
    pub(crate) async fn claim(&self, restore_epoch: u64) -> Result<(), Fault> {
        if self.watch.known().is_claim_refused {
            return Err(Fault::InUse);
        }
        let claim = Bytes::from(format!("claimed by the restore {restore_epoch}"));
        self.put(PATH, claim.clone()).await?;
        sleep(CLAIM_TIME).await;
        match self.get_small(PATH).await? {
            Some(found) if found == claim => Ok(()),
            Some(found) if found == REFUSAL => {
                self.watch.known().is_claim_refused = true;
                Err(Fault::InUse)
            }
            _ => Err(Fault::Failing(format!("{PATH} does not read back"))),
        }
    }

    /// Refuses the claim, if there is one and the caller `still_leads`.
    pub(crate) async fn refuse_claim(&self, still_leads: impl Future<Output = bool>) -> Result<(), Fault> {
        match self.get_small(PATH).await? {
            Some(found) if found != REFUSAL && still_leads.await => self.put(PATH, REFUSAL).await,
            _ => Ok(()),
        }
    }
}
