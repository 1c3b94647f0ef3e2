//! The one small file that names all the others.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tutti_circuit::Shape;

use crate::{CurveName, Error, Hash};

pub(crate) const FILE: &str = "manifest.json";
const FORMAT: u64 = 1;

/// What to say wherever test keys are shown.
pub const INSECURE_WARNING: &str = "INSECURE test keys: their secrets are public, so anyone can forge a proof";

/// What a set of keys is for, and where its parts are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The curve.
    pub curve: CurveName,
    /// The recipe's kind, such as `payments`.
    pub circuit: String,
    /// The recipe's parameters.
    pub params: serde_json::Value,
    /// The recipe's files, by name.
    pub assets: BTreeMap<String, Hash>,
    /// The circuit's size.
    pub shape: Shape,
    /// The digest of slice 0's template, by which a worker knows that it has built the same circuit.
    pub template: Hash,
    /// The verifying key of SPEC.md.
    #[serde(with = "hex")]
    pub verifying_key: Vec<u8>,
    /// The points that the coordinator needs.
    pub coordinator_key: Hash,
    /// Where workers get theirs.
    pub slice_keys: SliceKeys,
}

/// Where the slices' keys come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SliceKeys {
    /// From the store: one object for each active slice.
    Stored(Vec<Hash>),
    /// From this public seed. Anyone can forge proofs for such keys.
    InsecureTestSeed(String),
}

#[derive(Serialize, Deserialize)]
struct File {
    format: u64,
    digest: Hash,
    #[serde(flatten)]
    manifest: Manifest,
}

impl Manifest {
    /// Whether these are test keys. If so, show [`INSECURE_WARNING`] beside them.
    pub fn is_insecure(&self) -> bool {
        matches!(self.slice_keys, SliceKeys::InsecureTestSeed(_))
    }

    /// The name of this set of keys, which nodes compare when they meet.
    pub fn digest(&self) -> Hash {
        Hash::of(&serde_json::to_vec(self).expect("a manifest is plain data"))
    }

    pub(crate) fn to_json(&self) -> Vec<u8> {
        let file = File { format: FORMAT, digest: self.digest(), manifest: self.clone() };
        serde_json::to_vec_pretty(&file).expect("a manifest is plain data")
    }

    pub(crate) fn from_json(json: &[u8], name: &str) -> Result<Self, Error> {
        let json: serde_json::Value = serde_json::from_slice(json).map_err(|error| Error::damaged(name, error))?;
        if let Some(found) = json["format"].as_u64().filter(|&found| found != FORMAT) {
            return Err(Error::Format { found, expected: FORMAT });
        }
        let File { digest, manifest, .. } =
            serde_json::from_value(json).map_err(|error| Error::damaged(name, error))?;
        (manifest.digest() == digest).then_some(manifest).ok_or_else(|| Error::wrong_hash(name))
    }
}
