//! Every value in etcd ends in a checksum of its key and its other bytes.
//!
//! etcd checks nothing that it reads from its database. With this, a client or a guard can tell that an entry is
//! damaged from the entry alone, with no other copy at hand and no knowledge of what the ledger keeps in it.

use bytes::Bytes;

use super::messages::KeyValue;
use crate::schema::{OLD_PROGRESS, verify_checksum};

const CHECKSUM_BYTES: usize = 4;

/// What etcd is given to store for `value`.
pub fn with_checksum(key: &str, value: &[u8]) -> Bytes {
    [value, &checksum(key.as_bytes(), value)].concat().into()
}

impl KeyValue {
    /// Whether the entry is as it was written. etcd takes one of version 0 for absent.
    pub fn is_intact(&self) -> bool {
        let Some((value, stored)) = self.value.split_last_chunk() else { return false };
        self.version > 0 && *stored == checksum(&self.key, value)
    }

    /// Whether the entry shows that its ledger is from before there were queues. The entries of such a ledger lack this
    /// checksum, but one of them has a key that no later ledger has, and the ledger's own checksum. Damage cannot fake that.
    pub fn is_of_older_ledger(&self) -> bool {
        self.key == OLD_PROGRESS && verify_checksum(OLD_PROGRESS, &self.value).is_ok()
    }

    /// The value that was given to [`with_checksum`], unless the entry is damaged.
    pub fn value_without_checksum(&self) -> Bytes {
        self.value.slice(..self.value.len().saturating_sub(CHECKSUM_BYTES))
    }
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    crc32c::crc32c_append(crc32c::crc32c(key), value).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_of_the_key_or_the_value_shows() {
        let (key, value) = (b"key".to_vec(), with_checksum("key", b"value").to_vec());
        let entry = |bytes: &[u8]| {
            let (key, value) = bytes.split_at(key.len());
            KeyValue { key: key.to_vec().into(), value: value.to_vec().into(), version: 1, ..KeyValue::default() }
        };
        let whole = [key.clone(), value].concat();
        assert!(entry(&whole).is_intact());
        assert_eq!(entry(&whole).value_without_checksum(), "value");
        for bit in 0..whole.len() * 8 {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!entry(&flipped).is_intact(), "bit {bit}");
        }
    }
}
