//! A high-water mark that others keep for a coordinator, whose own may be lost together with its ledger.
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
    /// `None` if the marks hold only ids, and name no ledger.
    id: Option<LedgerId>,
    secret: Digest,
}

impl Ledger {
    /// A signer for this ledger, which must be [bound](Ledger::bind).
    pub async fn mark_signer(&self, secret: Digest) -> Result<MarkSigner, Error> {
        Ok(MarkSigner { ledger: self.clone(), id: Some(self.identity().await?.id), secret })
    }

    /// A signer for whichever ledger is in this store. Its marks hold only the last ids, so they move once for each batch,
    /// and halt only a ledger that is new or has just been restored.
    pub fn last_ids_signer(&self, secret: Digest) -> MarkSigner {
        MarkSigner { ledger: self.clone(), id: None, secret }
    }

    /// Whether this coordinator has seen the ledger give out an id since it was made or restored. It asks nobody.
    pub fn is_known_to_be_used(&self) -> bool {
        let Mark { restore, last_ids, .. } = self.high_water.mark();
        last_ids.first_beyond(&restore.last_ids).is_some()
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
            Some((id @ Some(_), mark)) if id == self.id => self.ledger.check_against(&mark).await.map(drop),
            Some((_, mark)) if self.may_reuse_ids_of(&mark) => self.ledger.check_successor_of(&mark).await,
            _ => Ok(()),
        }
    }

    /// Most marks are passed by this, with no read. So a worker can link while the store does not answer.
    fn may_reuse_ids_of(&self, mark: &Mark) -> bool {
        let skipped = self.ledger.high_water.mark().restore.last_ids;
        !self.ledger.is_known_to_be_used() && mark.last_ids.first_beyond(&skipped).is_some()
    }

    fn sign(&self, mark: &Mark) -> Bytes {
        let last_ids = Mark { last_ids: mark.last_ids.clone(), ..Mark::default() };
        let bytes = encode(&(self.id, if self.id.is_some() { mark } else { &last_ids }));
        [&bytes, &blake3::keyed_hash(&self.secret, &bytes).as_bytes()[..]].concat().into()
    }

    fn verify(&self, signed: &Bytes) -> Option<(Option<LedgerId>, Mark)> {
        let (bytes, signature) = signed.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let is_ours = blake3::keyed_hash(&self.secret, bytes) == *signature; // In constant time.
        is_ours.then(|| decode("", &signed.slice_ref(bytes)).ok())?
    }
}
