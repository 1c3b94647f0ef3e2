//! Finding the one bit that keeps an object from matching its checksum, by trying each.
//!
//! Only a restore does so, since it would otherwise go on without the object. To all else the object is damaged, so the leader
//! replaces it before a second bit flips.

use bytes::Bytes;

use crate::computing::at_length;
use crate::schema::ends_in_its_checksum;

/// The time grows with the square of the size, and is a few seconds at this one. The chance of a false match is then 2^-46.
const SEARCHED_BYTES_MAX: usize = 32 << 10;

/// The object as it was written, if exactly one of its bits has flipped. Otherwise as it is.
pub fn without_bad_bit(object: Bytes) -> Bytes {
    if object.len() > SEARCHED_BYTES_MAX || ends_in_its_checksum(&object) {
        return object;
    }
    let mut bytes = object.to_vec();
    let mends = |bit: usize| {
        bytes[bit / 8] ^= 1 << (bit % 8);
        let is_whole = ends_in_its_checksum(&bytes);
        bytes[bit / 8] ^= u8::from(!is_whole) << (bit % 8);
        is_whole
    };
    if at_length(|| (0..object.len() * 8).any(mends)) { bytes.into() } else { object }
}
