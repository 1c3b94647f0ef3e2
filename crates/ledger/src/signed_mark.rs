//! A high-water mark that others keep for a lone coordinator, whose own may go back together with its ledger.
//!
//! Those who keep it are not trusted, so it is signed, with a secret that they lack and that is not on the ledger's disk.
//! They can only bring back a mark that was true, and no such mark halts a ledger that has lost nothing.

use bytes::Bytes;
use tutti_protocol::LedgerId;

use crate::high_water::Mark;
use crate::schema::{decode, encode};
use crate::{Digest, Error, Ledger};

/// Signs the marks of one ledger, and checks those that come back.
#[derive(Clone)]
pub struct MarkSigner {
    ledger: Ledger,
    id: LedgerId,
    secret: Digest,
}

impl Ledger {
    /// A signer for this ledger, which must be [bound](Ledger::bind).
    pub async fn mark_signer(&self, secret: Digest) -> Result<MarkSigner, Error> {
        Ok(MarkSigner { ledger: self.clone(), id: self.identity().await?.id, secret })
    }
}

impl MarkSigner {
    /// The mark, signed, once it is another than `last`.
    pub async fn next(&self, last: Option<&Bytes>) -> Bytes {
        self.ledger.high_water.wait_for(|mark| Some(self.sign(mark)).filter(|signed| Some(signed) != last)).await
    }

    /// Halts the ledger if it is behind a mark that was signed earlier. Any other bytes are ignored.
    pub async fn check(&self, signed: &Bytes) -> Result<(), Error> {
        match self.verify(signed) {
            Some((id, mark)) if id == self.id => self.ledger.check_against(&mark).await.map(drop),
            Some((_, mark)) => self.ledger.check_successor_of(&mark).await,
            None => Ok(()),
        }
    }

    fn sign(&self, mark: &Mark) -> Bytes {
        let bytes = encode(&(self.id, mark));
        [&bytes, &blake3::keyed_hash(&self.secret, &bytes).as_bytes()[..]].concat().into()
    }

    fn verify(&self, signed: &Bytes) -> Option<(LedgerId, Mark)> {
        let (bytes, signature) = signed.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let is_ours = blake3::keyed_hash(&self.secret, bytes) == *signature; // In constant time.
        is_ours.then(|| decode("", &signed.slice_ref(bytes)).ok())?
    }
}
