//! The names of keys.

use serde::{Deserialize, Serialize};

use crate::SliceId;

/// A set of keys in the key store: all that it takes to prove one circuit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedKeys {
    /// Its folder there.
    pub name: String,
    /// The folders in which other queues have the same set. They serve as mirrors.
    pub other_folders: Vec<String>,
    /// The digest of its manifest.
    pub manifest: [u8; 32],
    /// The slices' keys that it uses.
    pub srs: SrsId,
}

impl NamedKeys {
    /// The set's short name in messages.
    pub fn id(&self) -> KeySetId {
        KeySetId::of(&self.manifest)
    }
}

/// Names a set of keys, by the start of its manifest's digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeySetId([u8; 8]);

impl KeySetId {
    /// The id of the set whose manifest has this digest.
    pub fn of(manifest: &[u8; 32]) -> KeySetId {
        KeySetId(std::array::from_fn(|index| manifest[index]))
    }
}

/// Names a structured reference string (SRS): the keys of all the slices of one shape, from one setup or ceremony.
/// They do not depend on the circuit, so several sets of keys can share them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SrsId(pub u64);

/// Names one slice's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId {
    /// The SRS that it is a part of.
    pub srs: SrsId,
    /// The slice.
    pub slice: SliceId,
}
