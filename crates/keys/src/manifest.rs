//! The one small file that names all the others.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tutti_api::KeyKind;
use tutti_circuit::Shape;
use tutti_protocol::SrsId;

use crate::{CurveName, Error, Hash};

pub(crate) const FILE: &str = "manifest.json";
/// The file of a key store that has the largest size's verifying key.
pub const VERIFYING_KEY_FILE: &str = "verifying-key.hex";
/// The file that has every size's, the smallest first.
pub const VERIFYING_KEYS_FILE: &str = "verifying-keys.txt";
const FORMAT: u64 = 2;
/// A manifest has under 100 bytes for each slice, and under 300 if each has files of its own.
pub(crate) const BYTES_MAX: usize = 32 << 20;
/// A parsed value takes up to 100 bytes of memory, and a list or an object up to 1 KB, however short its text is.
const VALUES_MAX: usize = 1 << 19;
const LISTS_AND_OBJECTS_MAX: usize = 1 << 15;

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
    /// The circuit's dimensions, at its largest size.
    pub shape: Shape,
    /// The digest of every slice's gates, copies and links, by which a node knows that it has built the same circuit.
    pub circuit_digest: Hash,
    /// The verifying key of SPEC.md, for the largest size.
    #[serde(with = "hex")]
    pub verifying_key: Vec<u8>,
    /// The points that the coordinator needs.
    pub coordinator_key: Hash,
    /// Where workers get theirs.
    pub slice_keys: SliceKeys,
    /// What an audit needs, if a ceremony made the keys.
    pub ceremony: Option<CeremonyOrigin>,
    /// The keys of the circuit's other sizes, the smallest first. Keys with one size leave it out of their digest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub smaller_sizes: Vec<SizeKeys>,
}

/// What one size of a circuit has to itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeKeys {
    /// How many slices are active at this size.
    pub active: u32,
    /// Its verifying key.
    #[serde(with = "hex")]
    pub verifying_key: Vec<u8>,
    /// The points that the coordinator needs for it.
    pub coordinator_key: Hash,
}

/// What ties keys to the ceremony that made them, by docs/protocol/CEREMONY.md.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CeremonyOrigin {
    /// How many records the chain has.
    pub contributions: u32,
    /// The chain, as an object.
    pub chain: Hash,
    /// The two points that open the verifying key, for each size in turn, the smallest first.
    #[serde(with = "hex")]
    pub certificate: Vec<u8>,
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
    /// Every size's keys, the smallest first.
    pub fn sizes(&self) -> impl Iterator<Item = SizeKeys> {
        let (verifying_key, coordinator_key) = (self.verifying_key.clone(), self.coordinator_key);
        self.smaller_sizes.iter().cloned().chain([SizeKeys {
            active: self.shape.active,
            verifying_key,
            coordinator_key,
        }])
    }

    /// Every size's verifying key, the smallest first.
    pub fn verifying_keys(&self) -> Vec<Vec<u8>> {
        self.sizes().map(|size| size.verifying_key).collect()
    }

    /// Whether these are test keys. If so, show [`INSECURE_WARNING`](crate::INSECURE_WARNING) beside them.
    pub fn is_insecure(&self) -> bool {
        self.kind() == KeyKind::Test
    }

    /// Which of the three kinds these keys say that they are. Only an audit can bear out a ceremony's.
    pub fn kind(&self) -> KeyKind {
        match (&self.slice_keys, &self.ceremony) {
            (SliceKeys::InsecureTestSeed(_), _) => KeyKind::Test,
            (SliceKeys::Stored(_), None) => KeyKind::SingleParty,
            (SliceKeys::Stored(_), Some(origin)) => KeyKind::Ceremony { contributions: origin.contributions },
        }
    }

    /// The name of this set of keys, by which a leader tells its workers to open it.
    pub fn digest(&self) -> Hash {
        Hash::of(&serde_json::to_vec(self).expect("a manifest is plain data"))
    }

    /// The name of the slices' keys. They depend on the curve, the rows, the number of slices and the setup's secrets,
    /// and not on the circuit or on how many slices it uses. So sets from one ceremony and shape have the same name.
    pub fn srs(&self) -> SrsId {
        // Any one slice's key fixes the secrets, and every set has slice 0.
        let setup = match &self.slice_keys {
            SliceKeys::Stored(hashes) => SliceKeys::Stored(hashes.iter().copied().take(1).collect()),
            seed @ SliceKeys::InsecureTestSeed(_) => seed.clone(),
        };
        let parts = (self.curve, self.shape.rows_log2, self.shape.slices, setup);
        let Hash(digest) = Hash::of(&serde_json::to_vec(&parts).expect("a manifest is plain data"));
        SrsId(u64::from_be_bytes(std::array::from_fn(|index| digest[index])))
    }

    /// Why no batch that a rollup packs for these keys would fit `next`, as phrases. Every batch is for one curve. A circuit
    /// with a `chain_id` among its parameters has more terms: its payments are signed for that id, and packed with or without blobs.
    pub fn terms_changed_by(&self, next: &Manifest) -> Vec<String> {
        let [old, new] = [self, next].map(|manifest| {
            let curve = format!("the curve {}", manifest.curve);
            let chain_id =
                manifest.params["chain_id"].as_u64().map_or("no chain id".into(), |id| format!("the chain id {id}"));
            let blobs = if manifest.params["blobs"] == true { "blobs" } else { "no blobs" };
            if self.params["chain_id"].is_u64() { vec![chain_id, curve, blobs.to_owned()] } else { vec![curve] }
        });
        // Its parameters have no chain id, and no other circuit takes its batches.
        if self.circuit == "rollup" && next.circuit != self.circuit {
            return vec![format!("the circuit `{}` in place of `rollup`", next.circuit)];
        }
        let changed = old.iter().zip(&new).filter(|(old, new)| old != new);
        changed.map(|(old, new)| format!("{new} in place of {old}")).collect()
    }

    /// The bytes of its file.
    pub fn to_json(&self) -> Vec<u8> {
        let file = File { format: FORMAT, digest: self.digest(), manifest: self.clone() };
        serde_json::to_vec_pretty(&file).expect("a manifest is plain data")
    }

    pub(crate) fn from_json(json: &[u8], name: &str) -> Result<Self, Error> {
        let count = |marks: &[u8]| json.iter().filter(|byte| marks.contains(byte)).count();
        if json.len() > BYTES_MAX || count(b",") > VALUES_MAX || count(b"[{") > LISTS_AND_OBJECTS_MAX {
            return Err(Error::damaged(name, "it has too many values for a manifest"));
        }
        let json: serde_json::Value = serde_json::from_slice(json).map_err(|error| Error::damaged(name, error))?;
        if let Some(found) = json["format"].as_u64().filter(|&found| found != FORMAT) {
            return Err(Error::Format { found, expected: FORMAT });
        }
        let File { digest, manifest, .. } =
            serde_json::from_value(json).map_err(|error| Error::damaged(name, error))?;
        (manifest.digest() == digest).then_some(manifest).ok_or_else(|| Error::wrong_hash(name))
    }
}

/// Verifying keys as their files have them: one to a line, as 0x and hex.
pub fn key_lines(keys: &[impl AsRef<[u8]>]) -> String {
    keys.iter().map(|key| format!("0x{}\n", hex::encode(key))).collect()
}
