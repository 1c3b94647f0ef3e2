//! The chain's header, which fixes the table's shape.

use std::fmt;

use tutti_circuit::Shape;
use tutti_verifier::encoding::{Reader, WORD_BYTES, Word};

use crate::{Invalid, Name};

const ROWS_LOG2_MIN: u32 = 2;
/// The table has this many strips for each slice, since `Hy` has degree below 5M.
pub(crate) const STRIPS_PER_SLICE: usize = 5;

/// A ceremony's title, and the largest shapes that it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    title: Name,
    rows_log2: u32,
    slices_log2: u32,
    area_log2: u32,
}

impl Header {
    /// The bytes of a header.
    pub const BYTES: usize = 4 * WORD_BYTES;

    /// A ceremony for at most `2^slices_log2` slices, `2^rows_log2` rows in a slice, and `2^area_log2` rows in all.
    pub fn new(title: Name, rows_log2: u32, slices_log2: u32, area_log2: u32) -> Result<Self, Invalid> {
        Header::from_bytes(&Header { title, rows_log2, slices_log2, area_log2 }.to_bytes())
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let mut reader = Reader::new(bytes, Self::BYTES, "the header")?;
        let header = Header {
            title: Name(read_word(&mut reader)?),
            rows_log2: reader.count(0..=28)?,
            slices_log2: reader.count(0..=20)?,
            area_log2: reader.count(0..=48)?,
        };
        let narrowest_log2 = header.rows_log2.min(header.area_log2.saturating_sub(header.slices_log2));
        Invalid::TooFewRows.unless(narrowest_log2 >= ROWS_LOG2_MIN)?;
        Ok(header)
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let sizes = [self.rows_log2, self.slices_log2, self.area_log2].map(count_word);
        [&self.title.0, sizes.as_flattened()].concat()
    }

    /// What the organiser called the ceremony.
    pub fn title(&self) -> Name {
        self.title
    }

    /// Whether the table is large enough for a circuit of this shape.
    pub fn serves(&self, shape: &Shape) -> bool {
        shape.slices <= 1 << self.slices_log2 && shape.rows() <= self.width(shape.slices as usize - 1)
    }

    /// How many points the table has.
    pub fn points(&self) -> u64 {
        (0..self.strips()).map(|strip| self.width(strip) as u64).sum()
    }

    pub(crate) fn strips(&self) -> usize {
        STRIPS_PER_SLICE << self.slices_log2
    }

    /// How many points a strip has. No strip is wider than the one before it.
    pub(crate) fn width(&self, strip: usize) -> usize {
        if strip >> self.slices_log2 != 0 {
            return 2;
        }
        let least_slices_log2 = usize::BITS - strip.leading_zeros();
        1 << self.rows_log2.min(self.area_log2 - least_slices_log2)
    }
}

impl fmt::Display for Header {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Header { rows_log2, slices_log2, area_log2, .. } = *self;
        let slices =
            if slices_log2 == 0 { "one slice".into() } else { format!("up to {} slices", 1u32 << slices_log2) };
        write!(f, "{slices} of up to 2^{rows_log2} rows")?;
        if area_log2 < rows_log2 + slices_log2 { write!(f, ", and 2^{area_log2} rows in all") } else { Ok(()) }
    }
}

pub(crate) fn read_word(reader: &mut Reader) -> Result<Word, Invalid> {
    Ok(reader.take(WORD_BYTES)?.try_into().expect("a word was taken"))
}

pub(crate) fn count_word(count: u32) -> Word {
    let mut word = [0; WORD_BYTES];
    word[WORD_BYTES - 4..].copy_from_slice(&count.to_be_bytes());
    word
}
