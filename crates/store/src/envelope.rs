//! The envelope of each of the ledger's objects. Its hash shows any damage, and its CRCs mend one bad bit in each block.
//!
//! ```text
//! | payload | BLAKE3 of the payload | a CRC-32C for each 32 KiB of those two |
//! ```

use bytes::Bytes;

const BLOCK_BYTES: usize = 32 << 10;
const CRC_BYTES: usize = 4;
const HASH_BYTES: usize = 32;
/// CRC-32C's polynomial, with its lowest term first.
const POLYNOMIAL: u32 = 0x82f6_3b78;

/// An object's contents.
#[derive(Clone)]
pub struct Opened {
    /// What was wrapped.
    pub payload: Bytes,
    /// The payload's hash.
    pub hash: [u8; HASH_BYTES],
    /// Whether the stored bytes had bad bits, and so should be written again.
    pub was_mended: bool,
}

/// The object that holds these pieces, one after another, and their hash.
pub fn wrap_pieces(pieces: &[&[u8]]) -> (Bytes, [u8; HASH_BYTES]) {
    let covered = pieces.iter().map(|piece| piece.len()).sum::<usize>() + HASH_BYTES;
    let mut bytes = Vec::with_capacity(covered + covered.div_ceil(BLOCK_BYTES) * CRC_BYTES);
    pieces.iter().for_each(|piece| bytes.extend_from_slice(piece));
    let hash = *blake3::hash(&bytes).as_bytes();
    bytes.extend(hash);
    let crcs = Vec::from_iter(bytes.chunks(BLOCK_BYTES).flat_map(|block| crc32c::crc32c(block).to_le_bytes()));
    bytes.extend(crcs);
    (bytes.into(), hash)
}

/// The object that holds this payload.
pub fn wrap(payload: &[u8]) -> Bytes {
    wrap_pieces(&[payload]).0
}

/// `None` if the object is damaged beyond mending, or was not written whole.
pub fn open(object: Bytes) -> Option<Opened> {
    let blocks = object.len().div_ceil(BLOCK_BYTES + CRC_BYTES);
    let covered = object.len().checked_sub(blocks * CRC_BYTES).filter(|&covered| covered >= HASH_BYTES)?;
    let checked = |bytes: Bytes, was_mended| {
        let payload = bytes.slice(..covered - HASH_BYTES);
        let hash = *blake3::hash(&payload).as_bytes();
        (hash == bytes[payload.len()..covered]).then_some(Opened { payload, hash, was_mended })
    };
    let crcs = object[covered..].as_chunks::<CRC_BYTES>().0.iter().map(|&crc| u32::from_le_bytes(crc));
    let syndromes = object[..covered].chunks(BLOCK_BYTES).zip(crcs).map(|(block, crc)| crc32c::crc32c(block) ^ crc);
    let syndromes = Vec::from_iter(syndromes);
    let is_clean = syndromes.iter().all(|&syndrome| syndrome == 0);
    checked(object.clone(), !is_clean).or_else(|| {
        let mut bytes = object[..covered].to_vec();
        bytes.chunks_mut(BLOCK_BYTES).zip(syndromes).for_each(|(block, syndrome)| flip_bad_bit(block, syndrome));
        checked(bytes.into(), true)
    })
}

/// A CRC is linear, so one bad bit changes it by an amount that depends only on the bit's distance from the block's end.
fn flip_bad_bit(block: &mut [u8], syndrome: u32) {
    if syndrome == 0 {
        return;
    }
    let mut change = 1;
    for bit in (0..block.len() * 8).rev() {
        change = (change >> 1) ^ (POLYNOMIAL * (change & 1));
        if change == syndrome {
            block[bit / 8] ^= 1 << (bit % 8);
            return;
        }
    }
}
