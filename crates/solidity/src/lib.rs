//! Turns a verifying key into a Solidity verifier, on either curve.
//!
//! The contract is the hand-written source in `contracts/verifier`, with the key's bytes put in front. Nothing else
//! is generated: the constructor works out all that it needs from those bytes, so an auditor reads one source, and a
//! user compares one constant.
//!
//! This crate knows nothing of provers, clusters or chains.
//!
//! # Example
//!
//! `key` is what `GET /v1/key` gives, decoded from hex.
//!
//! ```
//! # let vectors: serde_json::Value = serde_json::from_slice(&std::fs::read("../../docs/protocol/vectors/bn254.json")?)?;
//! # let vector = &vectors["valid"][0];
//! # let bytes = |text: &serde_json::Value| hex::decode(&text.as_str().unwrap()[2..]).unwrap();
//! # let key = bytes(&vector["key"]);
//! let source = tutti_solidity::verifier(&key)?;
//! assert!(source.contains("contract TuttiVerifier"));
//!
//! // Whoever is handed the source can check that it is this key's verifier and nothing else.
//! assert_eq!(tutti_solidity::key_of(&source), Some(key));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

use sha3::{Digest, Keccak256};
use tutti_verifier::{Bls12_381, Bn254, Curve, Rejected, VerifyingKey};

const HEADER: &str = "\
// SPDX-License-Identifier: MIT
// Written by `tutti export-verifier`. Not audited. Compile with --via-ir --optimize, for Cancun or later.
pragma solidity ^0.8.25;
";
const BN254: &str = include_str!("../verifier/Bn254.sol");
const BLS12_381: &str = include_str!("../verifier/Bls12_381.sol");
const VERIFIER: &str = include_str!("../verifier/Verifier.sol");
const SETTLEMENT: &str = include_str!("../Settlement.sol");
const BLOB_SETTLEMENT: &str = include_str!("../BlobSettlement.sol");

/// The source of `contract TuttiVerifier` for one key, as one file with no imports.
///
/// The key is checked here, since the contract trusts it.
pub fn verifier(key: &[u8]) -> Result<String, Rejected> {
    let curve = match key.len() {
        Bn254::KEY_BYTES => VerifyingKey::<Bn254>::from_bytes(key).and(Ok(BN254))?,
        Bls12_381::KEY_BYTES => VerifyingKey::<Bls12_381>::from_bytes(key).and(Ok(BLS12_381))?,
        bytes => return Err(Rejected::UnknownCurve { bytes }),
    };
    let words: String = key.chunks(32).map(|word| format!("\n    hex\"{}\"", hex::encode(word))).collect();
    let key = format!("// The verifying key, as `GET /v1/key` gives it.\nbytes constant KEY ={words};\n");
    Ok([HEADER, &key, VERIFIER, curve].join("\n"))
}

/// The source of `contract Settlement` for the payments circuit, or of `contract BlobSettlement` if its keys have blobs,
/// as one file with no imports.
pub fn settlement(has_blobs: bool) -> String {
    if !has_blobs {
        return SETTLEMENT.to_owned();
    }
    let (_, after_import) = BLOB_SETTLEMENT.split_once("\"./Settlement.sol\";\n").expect("it imports that file");
    [SETTLEMENT, after_import].concat()
}

/// The key in a verifier's source, if the rest is just what [`verifier`] writes, after any lines of comment.
pub fn key_of(source: &str) -> Option<Vec<u8>> {
    let (comments, source) = source.split_at(source.find(HEADER)?);
    // Solidity ends a comment at several characters that are no line feed.
    let is_comment = |line: &str| line.starts_with("//") && line.bytes().all(|byte| matches!(byte, b' '..=b'~'));
    let (_, literals) = source.split_once("bytes constant KEY =")?;
    let digits: String = literals.split(';').next()?.split('"').skip(1).step_by(2).collect();
    let key = hex::decode(digits).ok()?;
    (comments.split_terminator('\n').all(is_comment) && verifier(&key).ok()? == source).then_some(key)
}

/// The call data of `keyDigest()`.
pub fn key_digest_call() -> [u8; 4] {
    *Keccak256::digest("keyDigest()").first_chunk().expect("a hash has 32 bytes")
}

/// The call data of `verify(batchId, publicInputs, proof)`.
pub fn verify_call(batch_id: u64, public_inputs: &[[u8; 32]], proof: &[u8]) -> Vec<u8> {
    let word = |number: u64| [&[0; 24][..], &number.to_be_bytes()].concat();
    let count = public_inputs.len() as u64;
    let mut call = Keccak256::digest("verify(uint64,uint256[],bytes)")[..4].to_vec();
    // The id, and where each of the two lists starts. Each list is its length and then its words.
    call.extend([batch_id, 3 * 32, (4 + count) * 32, count].into_iter().flat_map(word));
    call.extend(public_inputs.as_flattened());
    call.extend(word(proof.len() as u64));
    call.extend(proof);
    call.resize(call.len() + proof.len().next_multiple_of(32) - proof.len(), 0);
    call
}
