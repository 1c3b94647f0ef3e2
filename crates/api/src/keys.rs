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
