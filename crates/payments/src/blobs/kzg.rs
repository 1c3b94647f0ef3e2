//! Ethereum's commitments and proofs for a blob's polynomial, on the kernels. Each has the bytes that c-kzg gives.
//!
//! `powers_of_tau.bin` is `g1_monomial` of Ethereum's KZG ceremony, as c-kzg 2.1.8 has it: 4,096 compressed points.
//! `cell_bases.bin` is a transform of those, which takes three times as long to work out as to read. A test works it out again.

use std::sync::LazyLock;

use ark_bls12_381::{Fq, Fr, G1Affine, G1Projective, g1};
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInteger, PrimeField};
use ark_poly::{EvaluationDomain, Radix2EvaluationDomain};
use rayon::prelude::*;
use tutti_kernels::{Bases, divide_by_linear};

use crate::field::on_threads_of_its_own;
use crate::record::BLOB_WORDS;

/// A point as Ethereum writes it: `x`, big-endian, under three flags.
pub(super) type PointBytes = [u8; 48];
const COMPRESSED: u8 = 0x80;
const INFINITY: u8 = 0x40;
const LARGER_Y: u8 = 0x20;

/// EIP-7594 extends a blob to twice its length, and cuts that into cells.
const CELL_WORDS: usize = 64;
const CELLS: usize = 2 * BLOB_WORDS / CELL_WORDS;
const LOADING_THREADS: usize = 4;

static POWERS: LazyLock<Bases<g1::Config>> = LazyLock::new(|| on_threads_of_its_own(LOADING_THREADS, read_powers));
/// The powers in rows of 64, with as many rows of zeros below, after an inverse FFT down each column.
static CELL_BASES: LazyLock<Vec<Bases<g1::Config>>> = LazyLock::new(|| {
    let rows = CELL_BASES_FILE.par_chunks(CELL_WORDS * size_of::<PointBytes>());
    let read = |row| Bases::decompress(row).expect("the file's points are valid");
    on_threads_of_its_own(LOADING_THREADS, || rows.map(read).collect())
});
static CELL_BASES_FILE: &[u8] = include_bytes!("cell_bases.bin");

/// Makes the powers ready, if they are not yet.
pub(super) fn load() {
    LazyLock::force(&POWERS);
}

/// The commitment to the polynomial with these coefficients.
pub(super) fn commit(coefficients: &[Fr]) -> PointBytes {
    compress(POWERS.msm(coefficients).into_affine())
}

/// The polynomial's value at `point`, and the proof of that.
pub(super) fn open(coefficients: &[Fr], point: Fr) -> (Fr, PointBytes) {
    let mut quotient = coefficients.to_vec();
    (divide_by_linear(&mut quotient, point), commit(&quotient))
}

/// The proof of each cell, by Feist and Khovratovich's method.
///
/// A cell's points are the roots of `X^64 − c`, for a 128th root of unity `c`. The quotient by that is `Σ c^j·f_j`, where the
/// *tail* `f_j` is the polynomial without its lowest `64·(j + 1)` coefficients. So the proofs are the FFT of the tails' commitments.
/// In rows of 64, those commitments are the correlation of the coefficients with the powers, which FFTs make a product of rows.
pub(super) fn cell_proofs(coefficients: &[Fr]) -> Vec<PointBytes> {
    // The kernels have only the inverse FFT on points, which divides by its length, and takes the roots backwards.
    let scale = Fr::from((CELLS * CELLS) as u64);
    let domain = Radix2EvaluationDomain::<Fr>::new(CELLS).expect("the field has such roots of unity");
    let column = |first| Vec::from_iter(coefficients[first..].iter().step_by(CELL_WORDS).map(|word| scale * word));
    let columns = Vec::from_iter((CELL_WORDS..2 * CELL_WORDS).map(|first| domain.fft(&column(first))));
    let product = |row: usize| CELL_BASES[row].msm(&Vec::from_iter(columns.iter().map(|column| column[row])));
    let products: Vec<_> = (0..CELLS).into_par_iter().map(product).collect();

    let correlation = Bases::from_points(&G1Projective::normalize_batch(&products)).inverse_fft(1);
    let mut tails = Vec::from_iter((0..CELLS / 2).map(|j| correlation.point(j)));
    tails.resize(CELLS, G1Affine::zero());
    let proofs = Bases::from_points(&tails).inverse_fft(1);
    let root_of = |cell: usize| cell.reverse_bits() >> (usize::BITS - CELLS.ilog2());
    (0..CELLS).map(|cell| compress(proofs.point((CELLS - root_of(cell)) % CELLS))).collect()
}

fn read_powers() -> Bases<g1::Config> {
    let file: &[PointBytes] = include_bytes!("powers_of_tau.bin").as_chunks().0;
    // The kernels have another flag for the sign, so they read each `x` alone.
    let mut unsigned = file.to_vec();
    unsigned.iter_mut().for_each(|bytes| bytes[0] &= !(COMPRESSED | LARGER_Y));
    let unsigned = Bases::<g1::Config>::decompress(unsigned.as_flattened()).expect("the ceremony's points are valid");
    let signed = |(index, bytes): (usize, &PointBytes)| {
        let point = unsigned.point(index);
        if compress(point) == *bytes { point } else { -point }
    };
    Bases::from_points(&Vec::from_iter(file.iter().enumerate().map(signed)))
}

fn compress(point: G1Affine) -> PointBytes {
    let (x, flag) = point.xy().map_or((Fq::ZERO, INFINITY), |(x, y)| (x, if y > -y { LARGER_Y } else { 0 }));
    let mut bytes: PointBytes = x.into_bigint().to_bytes_be().try_into().expect("a coordinate has 48 bytes");
    bytes[0] |= COMPRESSED | flag;
    bytes
}

#[cfg(test)]
mod tests {
    use ark_ff::Field;
    use tutti_circuit::batch::to_word;

    use super::*;
    use crate::blobs::encoding::blob;

    #[test]
    fn the_cell_bases_come_from_the_powers() {
        let mut points = Vec::from_iter((0..BLOB_WORDS).map(|index| POWERS.point(index)));
        points.resize(CELLS * CELL_WORDS, G1Affine::zero());
        assert!(Bases::from_points(&points).inverse_fft(CELL_WORDS).compress() == CELL_BASES_FILE);
    }

    #[test]
    fn every_commitment_and_proof_is_the_one_that_c_kzg_makes() {
        let theirs = c_kzg::ethereum_kzg_settings(0);
        // The point 1 is among the blob's own, and a short polynomial has proofs at infinity.
        for (length, point) in [(0, 5), (64, 0), (65, 1), (BLOB_WORDS, 5)] {
            let mut coefficients = Vec::from_iter((0..length as u64).map(|k| Fr::from(k + 2).pow([300])));
            coefficients.resize(BLOB_WORDS, Fr::ZERO);
            let (blob, point) = (Box::new(c_kzg::Blob::from_bytes(&blob(&coefficients)).unwrap()), Fr::from(point));
            assert_eq!(commit(&coefficients), *theirs.blob_to_kzg_commitment(&blob).unwrap());

            let (value, proof) = open(&coefficients, point);
            let (their_proof, their_value) = theirs.compute_kzg_proof(&blob, &to_word(point).into()).unwrap();
            assert_eq!((to_word(value), proof), (*their_value, *their_proof));

            let (_, their_proofs) = theirs.compute_cells_and_kzg_proofs(&blob).unwrap();
            assert_eq!(cell_proofs(&coefficients), their_proofs.map(|proof| *proof), "{length} coefficients");
        }
    }
}
