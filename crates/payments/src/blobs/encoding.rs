//! From records to blobs, and back. A list of records has just one encoding, and nothing else decodes.
//!
//! Two records make a word, and 4,096 words are the coefficients of one blob's polynomial, the lowest first. Zeros
//! fill the last blob. A blob holds its polynomial's values at the roots of unity, in bit-reversed order (EIP-4844).

use ark_bls12_381::Fr;
use ark_ff::PrimeField;
use ark_poly::{EvaluationDomain, Radix2EvaluationDomain};
use rayon::prelude::*;
use tutti_circuit::batch::{WORD_BYTES, from_word, to_word};

use crate::record::{BLOB_WORDS, BLOBS_MAX, RECORD_BITS, RECORDS_PER_BLOB, words};
use crate::{BLOB_BYTES, BlobError, Packable};

/// The fewest blobs that hold these [records](crate::Payment::record), one after another.
pub fn encode_blobs(records: &[u128]) -> Vec<u8> {
    records.par_chunks(RECORDS_PER_BLOB as usize).flat_map_iter(|records| blob(&words(records))).collect()
}

/// The inverse of [`encode_blobs`]. It refuses all bytes that are not the encoding of a batch's records.
pub fn decode_blobs(bytes: &[u8]) -> Result<Vec<u128>, BlobError> {
    decode_records::<Fr>(bytes)
}

/// [`decode_blobs`] for either circuit.
pub fn decode_records<R: Packable>(bytes: &[u8]) -> Result<Vec<u128>, BlobError> {
    let mut records = Vec::new();
    for (index, &word) in words_of(bytes)?.iter().enumerate() {
        records.extend(split(word).ok_or(BlobError::WordTooLarge { word: index })?);
    }
    while records.last() == Some(&0) {
        records.pop();
    }
    if let Some(record) = records.iter().position(|&record| !R::is_record(record)) {
        return Err(BlobError::NoPayment { record });
    }
    let needed = records.len().div_ceil(RECORDS_PER_BLOB as usize);
    if bytes.len() > needed * BLOB_BYTES {
        return Err(BlobError::EmptyBlob { blob: needed });
    }
    Ok(records)
}

/// The coefficients of each blob's polynomial in turn.
pub(super) fn words_of(bytes: &[u8]) -> Result<Vec<Fr>, BlobError> {
    Ok(evaluations(bytes)?.par_iter().flat_map_iter(|values| domain().ifft(&bit_reversed(values))).collect())
}

/// Each blob's field elements, as they stand in it.
fn evaluations(bytes: &[u8]) -> Result<Vec<Vec<Fr>>, BlobError> {
    let (blobs, rest) = bytes.as_chunks::<BLOB_BYTES>();
    if !rest.is_empty() || blobs.len() > BLOBS_MAX as usize {
        return Err(BlobError::Length { bytes: bytes.len() });
    }
    let read = |(blob, bytes): (usize, &[u8; BLOB_BYTES])| {
        let elements = bytes.as_chunks::<WORD_BYTES>().0.iter().enumerate();
        elements.map(|(element, word)| from_word(word).ok_or(BlobError::OutsideField { blob, element })).collect()
    };
    blobs.iter().enumerate().map(read).collect()
}

pub(super) fn blob(coefficients: &[Fr]) -> Vec<u8> {
    bit_reversed(&domain().fft(coefficients)).into_iter().flat_map(to_word).collect()
}

/// A word's two records, unless it has more bits than they do.
fn split(word: Fr) -> Option<[u128; 2]> {
    let limbs = word.into_bigint().0.map(u128::from);
    let (low, high) = (limbs[0] | limbs[1] << 64, limbs[2] | limbs[3] << 64);
    let second = high << (u128::BITS - RECORD_BITS) | low >> RECORD_BITS;
    (second >> RECORD_BITS == 0).then_some([low % (1 << RECORD_BITS), second])
}

/// arkworks and EIP-4844 take the same root of unity, a power of 7.
fn domain() -> Radix2EvaluationDomain<Fr> {
    Radix2EvaluationDomain::new(BLOB_WORDS).expect("the field has such roots of unity")
}

fn bit_reversed(values: &[Fr]) -> Vec<Fr> {
    let unused_bits = usize::BITS - BLOB_WORDS.ilog2();
    (0..BLOB_WORDS).map(|index| values[index.reverse_bits() >> unused_bits]).collect()
}

#[cfg(test)]
mod tests {
    use ark_ff::{BigInteger, Field};

    use super::*;
    use crate::RECORD_MARK;

    const PAYMENT_BITS: u32 = 112;

    /// Distinct records, of which the first has every bit that a payment can set.
    fn records(count: usize) -> Vec<u128> {
        (1..=count as u128).map(|index| RECORD_MARK + (1 << PAYMENT_BITS) - index.pow(7)).collect()
    }

    #[test]
    fn records_come_back_from_the_fewest_blobs() {
        for (count, blobs) in [(0, 0), (1, 1), (2, 1), (8191, 1), (8192, 1), (8193, 2), (40_000, 5), (49_152, 6)] {
            let bytes = encode_blobs(&records(count));
            assert_eq!(bytes.len(), blobs * BLOB_BYTES);
            assert_eq!(decode_blobs(&bytes), Ok(records(count)));
        }
    }

    #[test]
    fn nothing_else_decodes() {
        let [record, other] = records(2)[..] else { unreachable!() };
        let one = encode_blobs(&[record]);
        let full = encode_blobs(&records(8192));
        let zeros = vec![0; BLOB_BYTES];

        // The same field element, written a second way.
        let mut unreduced = one.clone();
        let mut element = words::<Fr>(&[record])[0].into_bigint();
        element.add_with_carry(&Fr::MODULUS);
        unreduced[32..64].copy_from_slice(&element.to_bytes_be());
        // The same two records to a reader that ignores the top bits.
        let top_bit = blob(&[words::<Fr>(&[1, 1])[0] + Fr::from(2).pow([254])]);

        let cases = [
            (one[1..].to_vec(), BlobError::Length { bytes: BLOB_BYTES - 1 }),
            (full.repeat(7), BlobError::Length { bytes: 7 * BLOB_BYTES }),
            (unreduced, BlobError::OutsideField { blob: 0, element: 1 }),
            (top_bit, BlobError::WordTooLarge { word: 0 }),
            (encode_blobs(&[record, other - RECORD_MARK]), BlobError::NoPayment { record: 1 }),
            (encode_blobs(&[record | 1 << PAYMENT_BITS]), BlobError::NoPayment { record: 0 }),
            (encode_blobs(&[record | RECORD_MARK >> 1]), BlobError::NoPayment { record: 0 }),
            (encode_blobs(&[0, record]), BlobError::NoPayment { record: 0 }),
            (encode_blobs(&[record, 0, other]), BlobError::NoPayment { record: 1 }),
            (one.repeat(2), BlobError::NoPayment { record: 1 }),
            ([&zeros[..], &one].concat(), BlobError::NoPayment { record: 0 }),
            ([&full[..], &zeros].concat(), BlobError::EmptyBlob { blob: 1 }),
            (zeros, BlobError::EmptyBlob { blob: 0 }),
        ];
        for (bytes, error) in cases {
            assert_eq!(decode_blobs(&bytes), Err(error));
        }
    }
}
