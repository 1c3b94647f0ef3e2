//! Turns a verifying key into a Solidity verifier, on either curve.
//!
//! The contract is the hand-written source in `contracts/verifier`, with the key's bytes put in front. Nothing else
//! is generated: the constructor works out all that it needs from those bytes, so an auditor reads one source, and a
//! user compares one constant. Keys with several sizes get that source once, as the base of a contract for each key, and
//! a router in front of those.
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

mod deployed;

pub use deployed::{is_same_code, router_storage_root};
use sha3::{Digest, Keccak256};
use tutti_verifier::{Bls12_381, Bn254, Curve, Rejected, VerifyingKey, key_digest};

const HEADER: &str = "\
// SPDX-License-Identifier: MIT
// Written by `tutti export-verifier`. Not audited. Compile with --via-ir --optimize, for Cancun or later.
pragma solidity ^0.8.25;
";
/// Opens the verifier's source where each size's contract gives it a key.
const BASE_OF_SIZES: &str = "\
abstract contract TuttiSizeVerifier {
    /// KEY, which each size has its own of.
    function verifyingKey() internal pure virtual returns (bytes memory);
";
const BN254: &str = include_str!("../verifier/Bn254.sol");
const BLS12_381: &str = include_str!("../verifier/Bls12_381.sol");
const VERIFIER: &str = include_str!("../verifier/Verifier.sol");
const ROUTER: &str = include_str!("../verifier/Router.sol");
const SETTLEMENT: &str = include_str!("../Settlement.sol");
const BLOB_READER: &str = include_str!("../BlobReader.sol");
const BLOB_SETTLEMENT: &str = include_str!("../BlobSettlement.sol");
const POSEIDON2: &str = include_str!("../Poseidon2.sol");
const ROLLUP: &str = include_str!("../Rollup.sol");

/// The source of `contract TuttiVerifier` for one key, as one file with no imports.
///
/// The key is checked here, since the contract trusts it.
pub fn verifier(key: &[u8]) -> Result<String, Rejected> {
    let (curve, words) = (curve_source(key)?, literal(key));
    let key = format!("// The verifying key, as `GET /v1/key` gives it.\nbytes constant KEY ={words};\n");
    Ok([HEADER, &key, VERIFIER, curve].join("\n"))
}

/// [`verifier`] for one key. For the keys of several sizes, the source of `TuttiVerifier0`, `TuttiVerifier1` and so on,
/// and of `contract TuttiRouter`, as one file with no imports.
pub fn verifiers(keys: &[Vec<u8>]) -> Result<String, Rejected> {
    if let [key] = keys {
        return verifier(key);
    }
    let curve = curve_source(keys.first().map_or(&[], |key| key))?;
    let base = VERIFIER
        .replace("(KEY", "(verifyingKey()")
        .replace("KEY))", "verifyingKey()))")
        .replace("contract TuttiVerifier {", BASE_OF_SIZES);
    let mut parts = vec![HEADER.to_owned(), base, curve.to_owned()];
    for (size, key) in keys.iter().enumerate() {
        if curve_source(key)? != curve {
            return Err(Rejected::UnknownCurve { bytes: key.len() });
        }
        parts.push(format!(
            "contract TuttiVerifier{size} is TuttiSizeVerifier {{\n    bytes constant KEY ={};\n\n    \
             function verifyingKey() internal pure override returns (bytes memory) {{\n        return KEY;\n    }}\n}}\n",
            literal(key)
        ));
    }
    let digests = Vec::from_iter(keys.iter().flat_map(|key| key_digest(key)));
    parts.push(format!("// Each verifier's `keyDigest()`.\nbytes constant KEY_DIGESTS ={};\n", literal(&digests)));
    parts.push(ROUTER.to_owned());
    Ok(parts.join("\n"))
}

/// The library for a key's curve, if the key is valid.
fn curve_source(key: &[u8]) -> Result<&'static str, Rejected> {
    match key.len() {
        Bn254::KEY_BYTES => VerifyingKey::<Bn254>::from_bytes(key).and(Ok(BN254)),
        Bls12_381::KEY_BYTES => VerifyingKey::<Bls12_381>::from_bytes(key).and(Ok(BLS12_381)),
        bytes => Err(Rejected::UnknownCurve { bytes }),
    }
}

/// Bytes in Solidity, a word to a line.
fn literal(bytes: &[u8]) -> String {
    bytes.chunks(32).map(|word| format!("\n    hex\"{}\"", hex::encode(word))).collect()
}

/// The source of `contract Settlement` for the payments circuit, or of `contract BlobSettlement` if its keys have blobs,
/// as one file with no imports.
pub fn settlement(has_blobs: bool) -> String {
    after_settlement(if has_blobs { &[BLOB_READER, BLOB_SETTLEMENT] } else { &[] })
}

/// The source of `contract Rollup`, which holds the ether of the circuit `rollup`, as one file with no imports.
pub fn rollup() -> String {
    after_settlement(&[BLOB_READER, POSEIDON2, ROLLUP])
}

/// `Settlement.sol`, and then these files without their licences, pragmas and imports.
fn after_settlement(files: &[&str]) -> String {
    let bodies = files.iter().map(|file| &file[file.find("\n///").expect("a comment opens each contract")..]);
    String::from_iter([SETTLEMENT].into_iter().chain(bodies))
}

/// The key in a verifier's source, if the rest is just what [`verifier`] writes, after any lines of comment.
pub fn key_of(source: &str) -> Option<Vec<u8>> {
    <[_; 1]>::try_from(keys_of(source)?).ok().map(|[key]| key)
}

/// The same for all the keys in what [`verifiers`] writes.
pub fn keys_of(source: &str) -> Option<Vec<Vec<u8>>> {
    let (comments, source) = source.split_at(source.find(HEADER)?);
    // Solidity ends a comment at several characters that are no line feed.
    let is_comment = |line: &str| line.starts_with("//") && line.bytes().all(|byte| matches!(byte, b' '..=b'~'));
    let key =
        |literals: &str| hex::decode(String::from_iter(literals.split(';').next()?.split('"').skip(1).step_by(2))).ok();
    let keys: Vec<_> = source.split("bytes constant KEY =").skip(1).map(key).collect::<Option<_>>()?;
    (comments.split_terminator('\n').all(is_comment) && verifiers(&keys).ok()? == source).then_some(keys)
}

/// The call data of `keyDigest()`.
pub fn key_digest_call() -> [u8; 4] {
    *Keccak256::digest("keyDigest()").first_chunk().expect("a hash has 32 bytes")
}

/// The call data of a router's `verifiers()`.
pub fn verifiers_call() -> [u8; 4] {
    *Keccak256::digest("verifiers()").first_chunk().expect("a hash has 32 bytes")
}

/// The addresses in what `verifiers()` returns: where the list starts, its length, and then a word for each.
pub fn addresses_in(answer: &[u8]) -> Option<Vec<[u8; 20]>> {
    let ([start, length, words @ ..], []) = answer.as_chunks::<32>() else { return None };
    let addresses = words.iter().map(|word| word.last_chunk().copied()).collect::<Option<_>>();
    addresses.filter(|_| *start == *word(32) && *length == *word(words.len() as u64))
}

fn word(number: u64) -> Vec<u8> {
    [&[0; 24][..], &number.to_be_bytes()].concat()
}

/// The call data of `verify(batchId, publicInputs, proof)`.
pub fn verify_call(batch_id: u64, public_inputs: &[[u8; 32]], proof: &[u8]) -> Vec<u8> {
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
