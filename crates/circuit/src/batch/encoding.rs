//! Field elements as bytes, and a reader of bytes that came from outside.

use ark_ff::PrimeField;

use crate::BatchError;

/// The length of a field element.
pub const WORD_BYTES: usize = 32;

/// A field element or another number of 256 bits, big-endian.
pub type Word = [u8; WORD_BYTES];

/// A field element's bytes.
pub fn to_word<F: PrimeField>(value: F) -> Word {
    let mut word = [0; WORD_BYTES];
    for (bytes, limb) in word.rchunks_mut(8).zip(value.into_bigint().as_ref()) {
        bytes.copy_from_slice(&limb.to_be_bytes());
    }
    word
}

/// The field element with these bytes, unless they are the modulus or more.
pub fn from_word<F: PrimeField>(word: &Word) -> Option<F> {
    let mut limbs = word.as_chunks().0.iter().rev().map(|&bytes| u64::from_be_bytes(bytes));
    let mut number = F::BigInt::default();
    number.as_mut().iter_mut().zip(&mut limbs).for_each(|(place, limb)| *place = limb);
    F::from_bigint(number).filter(|_| limbs.all(|limb| limb == 0))
}

/// Reads bytes that came from outside. It never panics, and never allocates more than it has read.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    /// A reader at the start of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Reader { rest: bytes }
    }

    /// What is still unread.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    /// The next `count` bytes.
    #[inline]
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], BatchError> {
        self.rest.split_off(..count).ok_or_else(|| malformed("it ends too soon"))
    }

    /// The next `N` bytes.
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<&'a [u8; N], BatchError> {
        Ok(self.bytes(N)?.try_into().expect("N bytes were taken"))
    }

    /// The next four bytes, as a number.
    pub fn u32(&mut self) -> Result<u32, BatchError> {
        Ok(u32::from_be_bytes(*self.array()?))
    }

    /// The next eight bytes, as a number.
    pub fn u64(&mut self) -> Result<u64, BatchError> {
        Ok(u64::from_be_bytes(*self.array()?))
    }

    /// The next word, as a field element.
    pub fn scalar<F: PrimeField>(&mut self) -> Result<F, BatchError> {
        from_word(self.array()?).ok_or_else(|| malformed("it holds a number that is outside the field"))
    }

    /// The next `count` words, as field elements.
    pub fn scalars<F: PrimeField>(&mut self, count: usize) -> Result<Vec<F>, BatchError> {
        (0..count).map(|_| self.scalar()).collect()
    }

    /// Checks that nothing is left.
    pub fn finish(self) -> Result<(), BatchError> {
        match self.rest.len() {
            0 => Ok(()),
            count => Err(malformed(format!("it has {count} bytes too many"))),
        }
    }
}

/// The error for bytes that are no batch. `why` follows "the batch is malformed: ".
pub fn malformed(why: impl Into<String>) -> BatchError {
    BatchError::Malformed(why.into())
}
