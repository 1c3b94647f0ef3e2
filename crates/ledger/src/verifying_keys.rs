//! The verifying keys of smaller sizes that outcomes name. A queue's record has only each set's largest size's key.
//!
//! Each key is written before the first outcome that names it, and is never deleted, not even by a restore. So a receipt can
//! be checked after its set has left the key store.

use bytes::Bytes;

use crate::schema::{self, verify_checksum};
use crate::{Error, Ledger, Term};

/// A kept key, as one queue sees it.
#[derive(Debug, PartialEq, Eq)]
pub enum KeptKey {
    /// One of this queue's outcomes names it.
    Own(Bytes),
    /// It may be this queue's, since an earlier release did not say for which queue it kept a key.
    OfSomeQueue(Bytes),
}

impl Term {
    /// Durably keeps a key for [`Ledger::verifying_key_of`], unless the ledger has it for that queue already.
    pub async fn keep_verifying_key_of(&self, queue: &str, digest: &str, key: &[u8]) -> Result<(), Error> {
        self.keep_verifying_key(&name_in_queue(digest, queue), key).await?;
        // The release before looks a key up by its digest alone.
        self.keep_verifying_key(digest, key).await
    }
}

fn name_in_queue(digest: &str, queue: &str) -> String {
    format!("{digest}.{queue}")
}

impl Ledger {
    /// The key with this digest. That another queue has it does not show that this one never had.
    pub async fn verifying_key_of(&self, queue: &str, digest: &str) -> Result<Option<KeptKey>, Error> {
        if let Some(key) = self.verifying_key(&name_in_queue(digest, queue)).await? {
            return Ok(Some(KeptKey::Own(key)));
        }
        Ok(self.verifying_key(digest).await?.map(KeptKey::OfSomeQueue))
    }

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
