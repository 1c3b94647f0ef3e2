//! A slice's hints, as a string of bits. Each byte is filled from its lowest bit, and the last is padded with zeros.
//!
//! Most values are tiny, or the negative of something tiny:
//!
//! ```text
//! 0    0
//! 1    1 0
//! ±n   1 1, the sign, the length of n less one in 8 bits, and n from its lowest bit without its top one
//! ```

use ark_ff::{BigInteger, PrimeField};

const LENGTH_BITS: usize = 8;
pub(crate) const VALUE_BITS_MAX: u64 = 3 + LENGTH_BITS as u64 + 255;

pub(crate) struct BitWriter {
    pub bytes: Vec<u8>,
    bits: usize,
}

impl BitWriter {
    pub fn after(bytes: Vec<u8>) -> Self {
        BitWriter { bits: 8 * bytes.len(), bytes }
    }

    pub fn bit(&mut self, bit: bool) {
        self.low_bits(bit.into(), 1);
    }

    /// Writes up to 64 bits of a word, from its lowest.
    fn low_bits(&mut self, word: u64, count: usize) {
        let used = self.bits % 8;
        let begun = if used == 0 { 0 } else { self.bytes.pop().expect("a byte has those bits") };
        let joined = (u128::from(word) & ((1 << count) - 1)) << used | u128::from(begun);
        self.bytes.extend(&joined.to_le_bytes()[..(used + count).div_ceil(8)]);
        self.bits += count;
    }

    pub fn value<F: PrimeField>(&mut self, value: F) {
        self.bit(!value.is_zero());
        if value.is_zero() {
            return;
        }
        self.bit(!value.is_one());
        if value.is_one() {
            return;
        }
        let is_negative = value.into_bigint() > F::MODULUS_MINUS_ONE_DIV_TWO;
        let magnitude = if is_negative { -value } else { value }.into_bigint();
        let top = magnitude.num_bits() as usize - 1;
        self.bit(is_negative);
        self.low_bits(top as u64, LENGTH_BITS);
        for (&limb, place) in magnitude.as_ref().iter().zip((0..top).step_by(64)) {
            self.low_bits(limb, (top - place).min(64));
        }
    }
}

/// Reads bits that came from outside. Its methods give `None` if they are not what a [`BitWriter`] could have written.
pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    bits_read: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        BitReader { bytes, bits_read: 0 }
    }

    pub fn bit(&mut self) -> Option<bool> {
        let bit = self.bytes.get(self.bits_read / 8)? >> (self.bits_read % 8) & 1;
        self.bits_read += 1;
        Some(bit == 1)
    }

    pub fn value<F: PrimeField>(&mut self) -> Option<F> {
        if !self.bit()? {
            return Some(F::ZERO);
        }
        if !self.bit()? {
            return Some(F::ONE);
        }
        let is_negative = self.bit()?;
        let top = (0..LENGTH_BITS).map(|place| Some(usize::from(self.bit()?) << place)).sum::<Option<usize>>()?;
        let mut magnitude = F::BigInt::default();
        for place in 0..=top {
            *magnitude.as_mut().get_mut(place / 64)? |= u64::from(place == top || self.bit()?) << (place % 64);
        }
        F::from_bigint(magnitude).map(|value| if is_negative { -value } else { value })
    }

    pub fn values<F: PrimeField>(&mut self, count: usize) -> Option<Vec<F>> {
        (0..count).map(|_| self.value()).collect()
    }

    /// Checks that only the last byte's padding is left, and that it is zeros.
    pub fn finish(mut self) -> Option<()> {
        let is_last_byte = self.bits_read.div_ceil(8) == self.bytes.len();
        (is_last_byte && std::iter::from_fn(|| self.bit()).all(|bit| !bit)).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use ark_bls12_381::Fr;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn values_come_back_within_their_bound(numbers: Vec<(bool, Vec<u8>)>) {
            let signed = |(is_negative, bytes): &(bool, Vec<u8>)| {
                Fr::from(if *is_negative { -1 } else { 1 }) * Fr::from_le_bytes_mod_order(bytes)
            };
            let values: Vec<Fr> = numbers.iter().map(signed).chain([0, 1, -1, 2].map(Fr::from)).collect();
            let mut writer = BitWriter::after(Vec::new());
            values.iter().for_each(|&value| writer.value(value));
            prop_assert!(writer.bits as u64 <= VALUE_BITS_MAX * values.len() as u64);

            let mut reader = BitReader::new(&writer.bytes);
            for value in values {
                prop_assert_eq!(reader.value(), Some(value));
            }
            prop_assert!(reader.finish().is_some());
        }
    }
}
