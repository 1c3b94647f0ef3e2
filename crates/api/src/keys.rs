//! The keys that a cluster proves with, and the circuit that they are for.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What to say wherever test keys are shown.
pub const INSECURE_WARNING: &str = "INSECURE test keys: their secrets are public, so anyone can forge a proof";

/// Who could forge proofs for a set of keys. It prints as a sentence that says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum KeyKind {
    /// Anyone.
    Test,
    /// Whoever ran `tutti setup`.
    SingleParty,
    /// Only all of a ceremony's contributors together.
    Ceremony {
        /// How many there were.
        contributions: u32,
    },
}

impl fmt::Display for KeyKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            KeyKind::Test => f.write_str(INSECURE_WARNING),
            KeyKind::SingleParty => f.write_str("Single-party keys: whoever ran `tutti setup` could forge a proof"),
            KeyKind::Ceremony { contributions } => write!(
                f,
                "Ceremony keys, from {contributions} contribution{}: nobody can forge a proof if one was honest and \
                 `tutti audit` passes",
                if *contributions == 1 { "" } else { "s" }
            ),
        }
    }
}

/// Every set of keys that a queue has had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct KeySets {
    /// In the order in which they were added.
    pub sets: Vec<KeySet>,
    /// How far the workers have got with the set that is in service beside the current one, if there is one.
    pub fetching: Option<FetchProgress>,
}

/// One set of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct KeySet {
    /// Its folder in the key store, or `first` for the set at the top.
    pub name: String,
    /// The digest of its verifying key, as outcomes give it.
    pub key: String,
    /// The same for each of its smaller sizes, while the leader has the set open.
    #[serde(default)]
    pub smaller_keys: Vec<String>,
    /// What it is used for.
    pub role: KeyRole,
    /// The id at which it first took over. No earlier batch is for these keys.
    pub first_batch_id: Option<u64>,
    /// Whether these are test keys, so that anyone can forge proofs.
    pub insecure: bool,
}

/// What a set of keys is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum KeyRole {
    /// A new batch is saved under it, if it fits.
    Current,
    /// Workers fetch it ahead. It takes no batches.
    Next,
    /// It was current before the last switch, and takes the batches that do not fit the current set.
    Previous,
    /// It is out of service.
    Removed,
}

/// How far the workers have got with the set of keys beside a queue's current one. It prints as a sentence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct FetchProgress {
    /// The set's name.
    pub name: String,
    /// Whether the cluster could go over to it without waiting for any key.
    pub ready: bool,
    /// The workers that hold their whole share of it.
    pub workers_ready: u32,
    /// How many must: all live ones that are not stuck, at least half, and no fewer than are needed.
    pub workers_wanted: u32,
    /// The slices whose keys none of the ready workers holds. Null until the leader has opened the set.
    pub slices_missing: Option<u32>,
    /// What keeps workers from getting ready.
    pub problems: Vec<String>,
}

impl fmt::Display for FetchProgress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FetchProgress { name, workers_ready, workers_wanted, .. } = self;
        write!(f, "{workers_ready} of {workers_wanted} workers hold their share of the keys `{name}`")?;
        if let Some(slices @ 1..) = self.slices_missing {
            write!(f, ", and {slices} slices have no holder yet")?;
        }
        self.problems.iter().try_for_each(|problem| write!(f, "; {problem}"))
    }
}

/// A circuit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Circuit {
    /// Which circuit it is, such as `payments`.
    pub kind: String,
    /// `bn254` or `bls12-381`.
    pub curve: String,
    /// The parameters of that kind of circuit.
    pub params: serde_json::Value,
    /// Its size.
    pub shape: Shape,
    /// How many words a state has, or 0 if proofs do not chain. A statement begins with its first state and its last.
    pub state_length: Option<u32>,
}

/// A circuit's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(schemars::JsonSchema))]
pub struct Shape {
    /// A slice has 2 to this power of rows.
    pub rows_log2: u32,
    /// How many slices it has: a power of two.
    pub slices: u32,
    /// How many of them need a worker. The others are empty.
    pub active: u32,
    /// How many words a receipt's statement has.
    pub public_inputs: u32,
}
