//! What a client asks for in the head of its upload.

use std::str::FromStr;

use serde::Serialize;
use tutti_api::Rewind;
use tutti_records::{BatchId, Conditions, Digest, checksum};

use super::{Claim, damaged};
use crate::problem::Problem;

const KEY_BYTES_MAX: usize = 255;

/// An upload has an id or an idempotency key, or both. So every copy of it can be told from any other upload.
#[derive(Clone)]
pub(crate) struct Terms {
    /// The id that the batch must get.
    pub id: Option<BatchId>,
    pub key: Option<IdempotencyKey>,
    pub rewind: Rewind,
    /// Of the three above, from before the upload waited for anything.
    checksum: Digest,
    pub claim: Claim,
}

/// A client's name for a request. The IETF's draft puts the header's value in quotes, and many clients do not.
#[derive(Clone, Serialize)]
pub(crate) struct IdempotencyKey {
    /// A batch is saved under this. It lacks the quotes, unless it would then be another key's spelling.
    pub name: String,
    /// As in the header.
    pub spelling: String,
}

impl Terms {
    pub fn new(id: Option<BatchId>, key: Option<IdempotencyKey>, rewind: Rewind, claim: Claim) -> Self {
        Terms { checksum: checksum(&(id, &key, &rewind)), id, key, rewind, claim }
    }

    pub fn check_intact(&self) -> Result<(), Problem> {
        if checksum(&(self.id, &self.key, &self.rewind)) == self.checksum { Ok(()) } else { Err(damaged()) }
    }

    pub fn rewinds(&self) -> bool {
        !matches!(self.rewind, Rewind::No)
    }

    pub fn conditions(&self) -> Conditions {
        Conditions { id: self.id, chain_end: self.rewind.chain_end() }
    }

    /// The same for every copy of this upload, so that a later copy can take an abandoned one's place.
    pub fn name_of_copies(&self) -> String {
        format!("{:?} {:?}", self.id, self.key.as_ref().map(|key| &key.name))
    }
}

impl IdempotencyKey {
    /// For an upload that has neither an id nor a key of its client's.
    pub fn random() -> Self {
        let name = format!("tutti-{:032x}", rand::random::<u128>());
        IdempotencyKey { spelling: name.clone(), name }
    }

    /// Each name that the key may have in the ledger. An imported ledger can have a key with its quotes, and holds only the
    /// hashes of its keys, so no import can drop those.
    pub fn stored_names(&self) -> impl Iterator<Item = String> + use<> {
        std::iter::once(self.spelling.clone()).chain(unquote(&self.spelling))
    }
}

impl FromStr for IdempotencyKey {
    type Err = String;

    fn from_str(spelling: &str) -> Result<Self, String> {
        let text = unquote(spelling).unwrap_or_else(|| spelling.into());
        if !(1..=KEY_BYTES_MAX).contains(&text.len()) {
            return Err(format!("an Idempotency-Key has 1 to {KEY_BYTES_MAX} printable ASCII characters"));
        }
        let name = match unquote(&text) {
            None => text,
            Some(inner) if unquote(&inner).is_none() => spelling.into(),
            Some(_) => {
                return Err("this Idempotency-Key is in three pairs of quotes; send it bare, or in one pair".into());
            }
        };
        Ok(IdempotencyKey { name, spelling: spelling.into() })
    }
}

/// The quoted strings of RFC 9651 are among JSON's.
fn unquote(text: &str) -> Option<String> {
    serde_json::from_str::<String>(text).ok().filter(|inner| !inner.is_empty())
}
