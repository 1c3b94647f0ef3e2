//! The verifier of docs/protocol/SPEC.md, and the bytes and algebra that a prover must share with it.
//!
//! It accepts exactly what the frozen `verify.py` accepts. Every input is untrusted: bad bytes give a [`Rejected`],
//! never a panic, and the work done is bounded by their length.
//!
//! This crate knows nothing of provers, slices' replies or clusters, and needs only `alloc`.
//!
//! # Example
//!
//! `key` is what `GET /v1/key` gives, and the rest is from a receipt, all decoded from hex.
//!
//! ```
//! # let vectors: serde_json::Value = serde_json::from_slice(&std::fs::read("../../docs/protocol/vectors/bn254.json")?)?;
//! # let vector = &vectors["valid"][0];
//! # let bytes = |text: &serde_json::Value| hex::decode(&text.as_str().unwrap()[2..]).unwrap();
//! # let key = bytes(&vector["key"]);
//! # let proof = bytes(&vector["proof"]);
//! # let batch_id = vector["batch_id"].as_u64().unwrap();
//! # let inputs = vector["public_inputs"].as_array().unwrap().iter();
//! # let public_inputs: Vec<[u8; 32]> = inputs.map(|input| bytes(input).try_into().unwrap()).collect();
//! use tutti_verifier::verify_bytes;
//!
//! verify_bytes(&key, batch_id, &public_inputs, &proof)?;
//! // The proof is for that batch and no other.
//! assert!(verify_bytes(&key, batch_id + 1, &public_inputs, &proof).is_err());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![no_std]

extern crate alloc;

mod claim;
mod curve;
pub mod domain;
pub mod encoding;
mod key;
mod proof;
mod transcript;
mod verify;

pub use claim::{Claim, Weights};
pub use curve::{Bls12_381, Bn254, Curve, Point};
pub use key::VerifyingKey;
pub use proof::{Evaluations, Proof};
pub use transcript::{Challenges, Transcript, key_digest};
pub use verify::{verify, verify_bytes};

/// Why a key, a statement or a proof was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Rejected {
    #[error("no curve has verifying keys of {bytes} bytes; check that the file holds a whole key")]
    UnknownCurve { bytes: usize },
    #[error("{what} has {actual} bytes, not {expected}; check that it is whole and for this curve")]
    Length { what: &'static str, expected: usize, actual: usize },
    #[error("a number is out of range")]
    OutOfRange,
    #[error("a point is not on the curve")]
    OffCurve,
    #[error("a point is outside the subgroup")]
    OutsideSubgroup,
    #[error("the key takes {expected} public inputs, not {actual}; check that it is this circuit's key")]
    InputCount { expected: usize, actual: usize },
    #[error("a challenge fell on the domain")]
    ChallengeOnDomain,
    #[error("the pairing check failed: this is no proof for this key, batch id and public inputs")]
    Pairing,
}
