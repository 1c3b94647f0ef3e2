//! The names of the workers whose certificates are revoked.
//!
//! The set only grows. So a write needs no fence, and one that is repeated or arrives late undoes nothing.

use std::collections::BTreeSet;

use crate::schema::{self, seal};
use crate::store::Transaction;
use crate::{Error, Ledger};

/// Every coordinator reads the whole set every second.
const REVOKED_MAX: usize = 4096;

impl Ledger {
    /// Durably adds a worker's name to the revoked ones. Repeating it is harmless.
    pub async fn revoke(&self, worker: &str) -> Result<(), Error> {
        let revoked = self.revoked().await?;
        if revoked.len() >= REVOKED_MAX && !revoked.contains(worker) {
            let advice = "to shut out more, rotate the authorities";
            return Err(Error::Refused(format!("{REVOKED_MAX} workers are revoked already; {advice}")));
        }
        self.commit(&Transaction::default().put(schema::revocation(worker), seal(&[]))).await?;
        Ok(())
    }

    /// Every name that has been revoked.
    pub async fn revoked(&self) -> Result<BTreeSet<String>, Error> {
        let entries = self.read_all(schema::revocations()).await?;
        Ok(entries.iter().filter_map(|(key, _)| Some(key.split_once('/')?.1.to_owned())).collect())
    }
}
