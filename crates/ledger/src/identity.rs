//! What tells one ledger from another, so that workers can notice coordinators that do not share one.

use std::time::{SystemTime, UNIX_EPOCH};

use tutti_protocol::{LedgerId, LedgerIdentity};

use crate::schema::{BINDING, Binding, LastRestore, RESTORE};
use crate::{Error, Ledger};

/// The id for a ledger that is made now.
pub(crate) fn random_id() -> LedgerId {
    let made_ms = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |now| now.as_millis() as u64);
    LedgerId { made_ms, random: rand::random() }
}

impl Ledger {
    /// Which ledger this is. It has an identity once it is [bound](Ledger::bind).
    pub async fn identity(&self) -> Result<LedgerIdentity, Error> {
        let Some(Binding::Bound { id, .. }) = self.record(BINDING).await? else {
            return Err(Error::Unavailable("it is new, or is being restored".into()));
        };
        let restore: LastRestore = self.record(RESTORE).await?.unwrap_or_default();
        Ok(LedgerIdentity { id, restore_epoch: restore.epoch, is_embedded: self.is_embedded })
    }

    /// Whether a read has shown a later restore than the one in `identity`. It asks nobody.
    pub fn is_known_to_be_restored_since(&self, identity: LedgerIdentity) -> bool {
        self.high_water.mark().restore.epoch > identity.restore_epoch
    }
}
