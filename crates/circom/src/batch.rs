//! The bytes of a batch and of a slice's input.
//!
//! ```text
//! batch = the header of all batches, Outline, one Part for each slice that has steps
//! ```
//!
//! A batch claims the state between any two slices, so each slice can be run and refused alone. Numbers are a byte of
//! length and that many bytes, little-endian, since many inputs are bits.

use ark_ff::{BigInteger, PrimeField};
use serde::{Deserialize, Serialize};
use tutti_circuit::BatchError;
use tutti_circuit::batch::malformed;

pub(crate) const NUMBER_BYTES_MAX: usize = 33;
pub(crate) const NAMES_BYTES_MAX: usize = 1 << 16;
/// More than postcard adds to one outline or part.
pub(crate) const FRAMING_BYTES_MAX: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Outline<'a> {
    /// The private input signals, with spaces between, in the order of each step's numbers.
    pub names: &'a str,
    pub steps: u64,
    /// The first `step_in`.
    pub start: &'a [u8],
    /// The inputs of the first step again. Every slot without a step runs this one, switched off.
    pub filler: &'a [u8],
}

/// One slice's steps.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Part<'a> {
    pub inputs: &'a [u8],
    /// The last `step_out`.
    pub end: &'a [u8],
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SliceInput<'a> {
    #[serde(borrow)]
    pub outline: Outline<'a>,
    /// The slice's first `step_in`.
    pub start: &'a [u8],
    pub part: Part<'a>,
    /// The batch's last `step_out`, which slice 0 makes public.
    pub batch_end: &'a [u8],
}

/// Decodes the next item, which borrows its bytes and allocates nothing.
pub(crate) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, BatchError> {
    let (item, rest) = postcard::take_from_bytes(bytes).map_err(|_| malformed("it is cut short or damaged"))?;
    *bytes = rest;
    Ok(item)
}

pub(crate) fn encode(item: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(item).expect("these types have a postcard form")
}

pub(crate) fn encode_numbers<F: PrimeField>(numbers: &[F]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for number in numbers.iter().map(|number| number.into_bigint()) {
        let length = number.num_bits().div_ceil(8);
        bytes.push(length as u8);
        bytes.extend(&number.to_bytes_le()[..length as usize]);
    }
    bytes
}

/// Decodes exactly `count` numbers.
pub(crate) fn numbers<F: PrimeField>(mut bytes: &[u8], count: usize) -> Result<Vec<F>, BatchError> {
    let mut next = || {
        let length = *bytes.split_off_first()?;
        element(bytes.split_off(..length as usize)?)
    };
    let numbers: Option<Vec<F>> = (0..count).map(|_| next()).collect();
    numbers.filter(|_| bytes.is_empty()).ok_or_else(|| malformed("its numbers are too many, too few or too large"))
}

/// A field element from little-endian bytes, if it is reduced.
pub(crate) fn element<F: PrimeField>(bytes: &[u8]) -> Option<F> {
    let mut number = F::BigInt::default();
    for (index, chunk) in bytes.chunks(8).enumerate() {
        let mut limb = [0; 8];
        limb[..chunk.len()].copy_from_slice(chunk);
        *number.as_mut().get_mut(index)? = u64::from_le_bytes(limb);
    }
    F::from_bigint(number)
}
