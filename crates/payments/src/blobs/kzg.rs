//! Ethereum's commitments and proofs for a blob's polynomial, on the kernels. Each has the bytes that c-kzg gives.
//!
//! `powers_of_tau.bin` is `g1_monomial` of Ethereum's KZG ceremony, as c-kzg 2.1.8 has it: 4,096 compressed points.

use std::sync::LazyLock;

use ark_bls12_381::{Fq, Fr, G1Affine, G1Projective, g1};
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInteger, PrimeField};
use rayon::prelude::*;
use tutti_kernels::{Bases, ShiftedBases, Shifting, divide_by_linear};

use super::encoding::BLOB_WORDS;
use crate::field::on_threads_of_its_own;

/// A point as Ethereum writes it: `x`, big-endian, under three flags.
pub(super) type PointBytes = [u8; 48];
const COMPRESSED: u8 = 0x80;
const INFINITY: u8 = 0x40;
const LARGER_Y: u8 = 0x20;

/// EIP-7594 extends a blob to twice its length, and cuts that into cells.
const CELL_WORDS: usize = 64;
const CELLS: usize = 2 * BLOB_WORDS / CELL_WORDS;
/// The powers get a shifted copy for each window of a scalar, and no good plan has more windows than this.
const COPIES_MAX: usize = 32;
const LOADING_THREADS: usize = 4;

static POWERS: LazyLock<ShiftedBases<g1::Config>> =
    LazyLock::new(|| on_threads_of_its_own(LOADING_THREADS, read_powers));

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

/// The proof of each cell.
///
/// A cell's points are the roots of `X^64 − c`, for a 128th root of unity `c`. The quotient by that is `Σ c^j·f_j`, where
/// `f_j` is the polynomial without its lowest `64·(j + 1)` coefficients. So the proofs are the FFT of the commitments to the `f_j`.
pub(super) fn cell_proofs(coefficients: &[Fr]) -> Vec<PointBytes> {
    // The kernels have only the inverse FFT on points, which divides by its length, and takes the roots backwards.
    let length = Fr::from(CELLS as u64);
    let scaled = Vec::from_iter(coefficients.iter().map(|coefficient| length * coefficient));
    let tail = |j: usize| scaled.get(CELL_WORDS * (j + 1)..).map_or(G1Projective::ZERO, |tail| POWERS.msm(tail));
    let tails: Vec<_> = (0..CELLS).into_par_iter().map(tail).collect();
    let proofs = Bases::from_points(&G1Projective::normalize_batch(&tails)).inverse_fft(1);
    let root_of = |cell: usize| cell.reverse_bits() >> (usize::BITS - CELLS.ilog2());
    (0..CELLS).map(|cell| compress(proofs.point((CELLS - root_of(cell)) % CELLS))).collect()
}

fn read_powers() -> ShiftedBases<g1::Config> {
    let file: &[PointBytes] = include_bytes!("powers_of_tau.bin").as_chunks().0;
    // The kernels have another flag for the sign, so they read each `x` alone.
    let mut unsigned = file.to_vec();
    unsigned.iter_mut().for_each(|bytes| bytes[0] &= !(COMPRESSED | LARGER_Y));
    let unsigned = Bases::<g1::Config>::decompress(unsigned.as_flattened()).expect("the ceremony's points are valid");
    let signed = |(index, bytes): (usize, &PointBytes)| {
        let point = unsigned.point(index);
        if compress(point) == *bytes { point } else { -point }
    };
    let powers = Bases::from_points(&Vec::from_iter(file.iter().enumerate().map(signed)));
    Shifting::new(BLOB_WORDS, COPIES_MAX).advance(&powers, BLOB_WORDS).ok().expect("all the points have been shifted")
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
    fn every_commitment_and_proof_is_the_one_that_c_kzg_makes() {
        let theirs = c_kzg::ethereum_kzg_settings(0);
        // The point 1 is among the blob's own, and a short polynomial has proofs at infinity.
        for (length, point) in [(0, 5), (1, 5), (64, 0), (65, 1), (200, 5), (BLOB_WORDS, 5)] {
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
