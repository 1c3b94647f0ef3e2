//! Which `tutti ledger recover` a copy of the ledger follows.
//!
//! A recovery abandons the disks that it goes on without. Their logs may have later terms than the ledger will reach for
//! a long time, so terms and indexes can be compared only within one recovery.

use serde::{Deserialize, Serialize};

/// The default is a ledger's that has never been recovered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// Higher than that of any disk that was there at the time.
    pub number: u64,
    /// Random. Two recoveries can have one number, if the second saw no disk of the first.
    pub tag: u64,
}

impl Recovery {
    /// One line: the number, the tag and their checksum.
    pub fn encode(self) -> String {
        let fields = format!("{} {}", self.number, self.tag);
        format!("{fields} {:08x}\n", crc32c::crc32c(fields.as_bytes()))
    }

    pub fn decode(line: &str) -> Option<Self> {
        let mut fields = line.split(' ').map(|field| field.parse().ok());
        let recovery = Self { number: fields.next()??, tag: fields.next()?? };
        (recovery.encode() == line).then_some(recovery)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, see "Changing a format" in CONTRIBUTING.md.
    #[test]
    fn the_line_is_pinned_and_any_flipped_bit_shows() {
        let (recovery, line) = (Recovery { number: 2, tag: 77 }, "2 77 f60fc078\n");
        assert_eq!((&*recovery.encode(), Recovery::decode(line)), (line, Some(recovery)));
        for bit in 0..line.len() * 8 {
            let mut flipped = line.as_bytes().to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Recovery::decode(&String::from_utf8_lossy(&flipped)), None, "bit {bit}");
        }
    }
}
