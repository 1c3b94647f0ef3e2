//! What a client asks for in the head of its upload.

use std::str::FromStr;

use serde::Serialize;
use tutti_api::Rewind;
use tutti_ledger::{BatchId, Conditions};

const KEY_BYTES_MAX: usize = 255;

/// An upload has an id or an idempotency key, or both. So every copy of it can be told from any other upload.
#[derive(Clone, Serialize)]
pub(crate) struct Terms {
    /// The id that the batch must get.
    pub id: Option<BatchId>,
    pub key: Option<IdempotencyKey>,
    pub rewind: Rewind,
}

/// A client's name for a request. The IETF's draft puts the header's value in quotes, and many clients do not.
#[derive(Clone, Serialize)]
pub(crate) struct IdempotencyKey {
    /// Without the quotes. A batch is saved under this.
    pub name: String,
    /// As in the header. A ledger may hold keys from a release that saved the quotes too.
    pub spelling: String,
}

impl Terms {
    pub fn rewinds(&self) -> bool {
        !matches!(self.rewind, Rewind::No)
    }

    pub fn conditions(&self) -> Conditions {
        let chain_end = match &self.rewind {
            Rewind::From(state) => Some(tutti_ledger::digest(state.as_flattened())),
            Rewind::No | Rewind::Yes => None,
        };
        Conditions { id: self.id, chain_end }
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
}

impl FromStr for IdempotencyKey {
    type Err = String;

    fn from_str(spelling: &str) -> Result<Self, String> {
        // The quoted strings of RFC 9651 are among JSON's.
        let unquoted = serde_json::from_str::<String>(spelling).ok().filter(|name| !name.is_empty());
        let name = unquoted.unwrap_or_else(|| spelling.into());
        if !(1..=KEY_BYTES_MAX).contains(&name.len()) {
            return Err(format!("an Idempotency-Key has 1 to {KEY_BYTES_MAX} printable ASCII characters"));
        }
        Ok(IdempotencyKey { name, spelling: spelling.into() })
    }
}
