//! What tells one ledger from another, so that workers can notice coordinators that do not share one.

use std::time::{SystemTime, UNIX_EPOCH};

use tokio::sync::watch;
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
        let (id, restore) = self.id_and_restore().await?;
        Ok(LedgerIdentity { id, restore_epoch: restore.epoch, is_embedded: self.is_embedded })
    }

    /// Which members keep it, if it is replicated. Two restores from one archive have the same identity, and differ only in
    /// this. It is known by the time the identity is, and follows the members' answers even while the ledger is unusable.
    pub fn store_id(&self) -> watch::Receiver<Option<u64>> {
        self.store.id()
    }

    /// The ledger's id and the restore that filled it, as they were at one moment.
    pub(crate) async fn id_and_restore(&self) -> Result<(LedgerId, LastRestore), Error> {
        let restore: Option<LastRestore> = self.record(RESTORE).await?;
        match self.record(BINDING).await? {
            // A restore may end between two reads, and may give the ledger another id.
            Some(Binding::Bound { id, .. }) if self.record(RESTORE).await? == restore => {
                Ok((id, restore.unwrap_or_default()))
            }
            _ => Err(Error::Unavailable("it is new, or is being restored".into())),
        }
    }

    /// Whether a read has shown a later restore than the one in `identity`. It asks nobody.
    pub fn is_known_to_be_restored_since(&self, identity: LedgerIdentity) -> bool {
        self.high_water.mark().restore.epoch > identity.restore_epoch
    }
}
