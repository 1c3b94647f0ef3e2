//! A batch's record, the place of its body, and its outcome.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::key_sets::KeySetIndex;
use crate::{BatchId, Digest, request_digest};

/// What is known of a batch besides its body and its seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The random name that the leader gave the batch at its upload, by which workers know it.
    pub job: u64,
    /// The body's [`crate::digest`].
    pub digest: Digest,
    /// The body's length.
    pub bytes: u64,
    /// When the upload began, in milliseconds since 1970 by the leader's clock.
    pub accepted_at_ms: u64,
    /// When the upload ended, by the same clock. The batch's deadline runs from then.
    pub sealed_at_ms: u64,
    /// The states that it starts from and ends at, if its circuit carries a state.
    pub link: Option<StateTransition>,
    /// Why it can have no proof, if it is cancelled.
    pub cancel: Option<Cancel>,
    /// The keys that it is proven with.
    pub key_set: KeySetIndex,
    /// Whether it waited at a restore, and was not cancelled then. The entries that were lost may have proven it, so it gets
    /// no new seed, and shows as lost if it fails.
    pub is_in_doubt: bool,
}

/// Why a batch was cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cancel {
    /// A client asked for it.
    Asked,
    /// No sound copy of its body was left, and no client sent it again.
    BodyLost,
    /// Its keys have a flaw.
    FlawedKeys,
}

/// The states that a batch goes between. The ledger keeps them, so that no body is needed to follow the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateTransition {
    /// The digest of the state that it starts from.
    pub start: Digest,
    /// The digest of the state that it ends at.
    pub end: Digest,
    /// Whether its client asked that it may start anywhere.
    pub rewinds: bool,
}

/// What tells a repeat of a batch from another batch under the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The body's [`crate::digest`].
    pub digest: Digest,
    /// Whether the batch asked to rewind. `None` if its circuit carries no state.
    pub rewinds: Option<bool>,
}

/// One attempt to save a body. Its name is never used again, so a late chunk can spoil no other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UploadId {
    /// The term that began it.
    pub epoch: u64,
    /// Its place among that term's uploads.
    pub number: u64,
}

/// Where a body is, and what shows that a copy of it is sound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BodyRef {
    /// The upload that saved it.
    pub upload: UploadId,
    /// The hash of that upload's seal, which lists the chunks and holds the seed.
    pub seal: Digest,
}

/// What has become of an id. The bytes are those that clients get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Its batch was proven. This never changes.
    Proof(Bytes),
    /// Its batch has no proof. This never changes.
    Failure(Bytes),
    /// A restore has lost its batch, which may have been proven before. That proof may yet be found. There are bytes only
    /// if the batch waited after the restore, and then failed.
    Lost(Option<Bytes>),
    /// The ledger was imported from one whose operator had deleted this outcome.
    Deleted {
        /// The last id whose outcome was deleted.
        last: BatchId,
    },
}

impl Batch {
    /// Whether it can have no proof.
    pub fn is_cancelled(&self) -> bool {
        self.cancel.is_some()
    }

    /// What a repeat of it must match.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint { digest: self.digest, rewinds: self.link.map(|link| link.rewinds) }
    }
}

impl Fingerprint {
    /// Whether a request with this [`request_digest`] is a repeat of the batch.
    pub fn matches(self, request: Digest) -> bool {
        let is_request = |rewinds| request_digest(self.digest, rewinds) == request;
        self.rewinds.map_or_else(|| is_request(false) || is_request(true), is_request)
    }
}

impl Outcome {
    /// The stored bytes, if there are any.
    pub fn bytes(&self) -> Option<&Bytes> {
        match self {
            Outcome::Proof(bytes) | Outcome::Failure(bytes) | Outcome::Lost(Some(bytes)) => Some(bytes),
            Outcome::Lost(None) | Outcome::Deleted { .. } => None,
        }
    }

    /// Whether it is a proof.
    pub fn is_proof(&self) -> bool {
        matches!(self, Outcome::Proof(_))
    }

    /// Whether it is lost, and so may still change. Only a fresh view may tell a client that.
    pub fn is_lost(&self) -> bool {
        matches!(self, Outcome::Lost(_))
    }
}
