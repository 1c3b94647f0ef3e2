//! What an exported contract looks like on a chain.

use std::hash::DefaultHasher;

use sha3::{Digest, Keccak256};
use tutti_verifier::key_digest;

use crate::word;

/// Where `Router.sol` keeps `list` and `verifierOf`.
const LIST_SLOT: u64 = 0;
const VERIFIER_OF_SLOT: u64 = 1;
/// The key that solc's metadata has last, in CBOR, with the start of its value.
const SOLC_VERSION: &[u8] = b"dsolcC";

/// Whether two contracts have the same code, but for the metadata that solc puts after it. That hashes the source's
/// name and comments, and is never run.
pub fn is_same_code(expected: &[u8], deployed: &[u8]) -> bool {
    let code = without_metadata(expected).unwrap_or(expected);
    !code.is_empty() && deployed.len() == expected.len() && deployed.starts_with(code)
}

fn without_metadata(code: &[u8]) -> Option<&[u8]> {
    let (rest, length) = code.split_last_chunk()?;
    let (code, metadata) = rest.split_at(rest.len().checked_sub(u16::from_be_bytes(*length).into())?);
    metadata.split_last_chunk::<3>()?.0.ends_with(SOLC_VERSION).then_some(code)
}

/// The root of the storage of a router that has these verifiers for these keys, and nothing else.
pub fn router_storage_root(keys: &[Vec<u8>], verifiers: &[[u8; 20]]) -> [u8; 32] {
    let mut slots = vec![(word(LIST_SLOT), word(verifiers.len() as u64))];
    let mut item: [u8; 32] = Keccak256::digest(word(LIST_SLOT)).into();
    for (key, verifier) in keys.iter().zip(verifiers) {
        let entry = Keccak256::digest([&key_digest(key)[..], &word(VERIFIER_OF_SLOT)].concat());
        slots.extend([item.to_vec(), entry.to_vec()].map(|slot| (slot, verifier.to_vec())));
        increment(&mut item);
    }
    let stored = |value: Vec<u8>| rlp::encode(&Vec::from_iter(value.into_iter().skip_while(|&byte| byte == 0)));
    triehash::sec_trie_root::<Keccak, _, _, _>(slots.into_iter().map(|(slot, value)| (slot, stored(value))))
}

fn increment(number: &mut [u8; 32]) {
    for byte in number.iter_mut().rev() {
        *byte = byte.wrapping_add(1);
        if *byte != 0 {
            break;
        }
    }
}

struct Keccak;

impl hash_db::Hasher for Keccak {
    type Out = [u8; 32];
    type StdHasher = DefaultHasher;
    const LENGTH: usize = 32;

    fn hash(bytes: &[u8]) -> [u8; 32] {
        Keccak256::digest(bytes).into()
    }
}
