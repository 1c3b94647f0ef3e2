//! The verifying keys of smaller sizes that outcomes name. A queue's record has only each set's largest size's key.
//!
//! Each key is written before the first outcome that names it, and is never deleted, not even by a restore. So a receipt can
//! be checked after its set has left the key store.

use bytes::Bytes;

use crate::schema::{self, verify_checksum};
use crate::{Error, Ledger};

impl Ledger {
    /// The key that [`crate::Term::keep_verifying_key`] was given with this digest.
    pub async fn verifying_key(&self, digest: &str) -> Result<Option<Bytes>, Error> {
        let key = schema::verifying_key(digest);
        self.get(&key).await?.map(|checksummed| verify_checksum(&key, &checksummed)).transpose()
    }

    /// Every such key, after its digest, in the order of the digests.
    pub(crate) async fn verifying_keys(&self) -> Result<Vec<(String, Bytes)>, Error> {
        let entries = self.read_all(schema::verifying_keys()).await?;
        entries
            .iter()
            .map(|(key, checksummed)| Ok((schema::last_part(key).into(), verify_checksum(key, checksummed)?)))
            .collect()
    }
}
