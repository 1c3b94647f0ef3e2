//! The names of the workers whose certificates are revoked.
//!
//! The set only grows, so a write that is repeated undoes nothing. Only the leader writes, and a new leader reads the set
//! before it takes on workers. So no leader can miss a revocation that has been confirmed.

use std::collections::{BTreeMap, BTreeSet};

use crate::schema::{self, append_checksum, verify_checksum};
use crate::store::Transaction;
use crate::{Error, Ledger};

/// Every coordinator reads the whole set every second.
const REVOKED_MAX: usize = 4096;

impl Ledger {
    /// The write that revokes a worker's name.
    pub(crate) async fn revocation(&self, worker: &str) -> Result<Transaction, Error> {
        let revoked = self.revoked().await?;
        if revoked.len() >= REVOKED_MAX && !revoked.contains(worker) {
            let advice = "to shut out more, rotate the authorities";
            return Err(Error::Refused(format!("{REVOKED_MAX} workers are revoked already; {advice}")));
        }
        Ok(Transaction::default().put(schema::revocation(worker), append_checksum(&[])))
    }

    /// The revoked names that a client may be told of. The archive is asked only if some are not `known` to be such.
    pub async fn confirmed_revocations(&self, known: &BTreeSet<String>) -> Result<BTreeSet<String>, Error> {
        let names = self.revoked().await?;
        if names.is_subset(known) || self.archive.is_none() {
            return Ok(names);
        }
        self.confirm().await?;
        Ok(&names & &self.revoked().await?) // The confirmation may have replayed the archive.
    }

    /// Every name that has been revoked.
    pub async fn revoked(&self) -> Result<BTreeSet<String>, Error> {
        let mut entries = BTreeMap::from_iter(self.read_all(schema::revocations()).await?);
        // A leader's audit mends the store, but nobody leads before it has read these.
        if let Some(archive) = &self.archive
            && entries.iter().any(|(key, value)| verify_checksum(key, value).is_err())
            && let Some(tail) = archive.probe().await.map_err(|fault| archive.error(fault))?
        {
            let state = archive.shelf(self.id_and_restore().await?.0).state_at(tail.slot).await;
            let archived = state.map_err(|fault| archive.error(fault))?.entries().into_iter();
            entries.extend(archived.filter(|(key, _)| schema::revocations().contains(key)));
        }
        let name_in = |key: &str| key.split_once('/').map_or(key, |(_, name)| name).to_owned();
        entries.iter().map(|(key, value)| verify_checksum(key, value).map(|_| name_in(key))).collect()
    }
}
