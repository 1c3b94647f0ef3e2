//! Step 5: whether a verifying key is a circuit's, under a chain's secrets. It needs no table.

use ark_ec::short_weierstrass::Projective;
use ark_ec::{CurveGroup, PrimeGroup};
use ark_ff::{AdditiveGroup, PrimeField};
use tutti_circuit::{AtSize, Circuit};
use tutti_kernels::dot;
use tutti_prover::fixed_values;
use tutti_verifier::domain::{lagranges, powers};
use tutti_verifier::encoding::Reader;
use tutti_verifier::{Rejected, VerifyingKey};

use crate::algebra::{challenge, keccak256};
use crate::header::count_word;
use crate::{Chain, Curve, Error, Hash, Invalid};

/// Returns if `keys` has one key for each of the circuit's sizes and no other, the smallest first, and each passes its
/// [`audit`]. One bad key in a verifier's list forges any batch. `certificates` has each key's in turn.
pub fn audit_sizes<C: Curve>(
    chain: &Chain<C>,
    trusted: &[Hash],
    circuit: &dyn Circuit<C::Scalar>,
    keys: &[Vec<u8>],
    certificates: &[u8],
) -> Result<(), Error> {
    let sizes = AtSize::all(circuit);
    let wrong_count = Invalid::WrongKeyCount { keys: keys.len(), sizes: sizes.len() };
    wrong_count.unless(keys.len() == sizes.len()).map_err(Error::Audit)?;
    let malformed = |reason: Rejected| Error::Audit(reason.into());
    let bytes_each = 2 * C::POINT_BYTES;
    let mut certificates = Reader::new(certificates, sizes.len() * bytes_each, "the certificate").map_err(malformed)?;
    for (size, key) in sizes.iter().zip(keys) {
        audit(chain, trusted, &HashedCircuit::new(size)?, key, certificates.take(bytes_each).map_err(malformed)?)?;
    }
    Ok(())
}

/// Returns if the key is this circuit's, and its secrets include those behind each trusted fingerprint.
///
/// Every check here is needed. A wrong `[τx²]₂` or a wrong count of inputs passes (12), and lets false proofs through.
pub fn audit<C: Curve>(
    chain: &Chain<C>,
    trusted: &[Hash],
    circuit: &HashedCircuit<C>,
    key_bytes: &[u8],
    certificate: &[u8],
) -> Result<(), Error> {
    let key = check_all_but_the_columns(chain, trusted, circuit, key_bytes).map_err(Error::Audit)?;
    let openings = Reader::new(certificate, 2 * C::POINT_BYTES, "the certificate");
    let openings = openings.and_then(|mut reader| reader.several(Reader::point::<C>));
    let [open_x, open_y] = openings.map_err(|reason| Error::Audit(reason.into()))?.map(Projective::from);

    // (12): C − [v]₁ = (τx − α)·Πx + (τy − β)·Πy, with the terms gathered by their power of X and Y.
    let challenges @ Challenges { weights, beta, alpha } = Challenges::new(key_bytes, circuit.digest);
    let sums = circuit.sums_at_alpha(&challenges)?;
    let value = dot(&sums, &lagranges(key.slices_log2, sums.len(), beta));
    let folded: Projective<C::G1> = key.fixed.iter().zip(weights).map(|(&point, weight)| point * weight).sum();
    let constant = folded - Projective::generator() * value + open_x * alpha + open_y * beta;
    let holds = key.vanishes([constant, -open_x, Projective::ZERO, -open_y].map(CurveGroup::into_affine));
    Invalid::WrongCircuit.unless(holds).map_err(Error::Audit)
}

fn check_all_but_the_columns<C: Curve>(
    chain: &Chain<C>,
    trusted: &[Hash],
    circuit: &HashedCircuit<C>,
    key: &[u8],
) -> Result<VerifyingKey<C>, Invalid> {
    let key = VerifyingKey::<C>::from_bytes(key)?;
    chain.check_g2(key.powers)?;
    for &fingerprint in trusted {
        let is_there = chain.contributions().iter().any(|contribution| contribution.fingerprint == fingerprint);
        Invalid::Untrusted(fingerprint).unless(is_there)?;
    }
    let shape = circuit.circuit.shape();
    let header = [shape.rows_log2, shape.slices.ilog2(), shape.public_inputs];
    Invalid::WrongShape.unless([key.rows_log2, key.slices_log2, key.public_inputs] == header)?;
    Ok(key)
}

/// A circuit, with the hash of it that a certificate's challenges depend on.
pub struct HashedCircuit<'a, C: Curve> {
    /// The circuit.
    pub circuit: &'a dyn Circuit<C::Scalar>,
    /// It must fix all ten columns of every slice. An auditor works it out, and takes nobody's word for it.
    pub digest: [u8; 32],
}

impl<'a, C: Curve> HashedCircuit<'a, C> {
    /// Hashes the circuit.
    pub fn new(circuit: &'a dyn Circuit<C::Scalar>) -> Result<Self, Error> {
        tutti_circuit::check_links(circuit)?;
        Ok(HashedCircuit { circuit, digest: tutti_circuit::digest(circuit)? })
    }

    /// For each slice, idle or not, the weighted sum of its ten columns at α.
    pub(crate) fn sums_at_alpha(&self, challenges: &Challenges<C::Scalar>) -> Result<Vec<C::Scalar>, Error> {
        let values = fixed_values(self.circuit, challenges.alpha)?;
        Ok(values.iter().map(|values| values.iter().zip(challenges.weights).map(|(&v, w)| v * w).sum()).collect())
    }
}

/// Where a key is opened. They hash the key and the whole circuit, so neither can be fitted to them.
#[derive(Clone, Copy)]
pub(crate) struct Challenges<F> {
    /// The powers of ν.
    pub weights: [F; 10],
    pub beta: F,
    pub alpha: F,
}

impl<F: PrimeField> Challenges<F> {
    pub fn new(key: &[u8], circuit_digest: [u8; 32]) -> Self {
        let key_digest = keccak256([b"tutti/v1/key".as_slice(), key]);
        let seed = [b"tutti/v1/certificate".as_slice(), &key_digest.0, &circuit_digest].concat();
        let [nu, beta, alpha] = [0, 1, 2].map(|k| challenge([seed.as_slice(), &count_word(k)]));
        let mut weights = powers(nu);
        Challenges { weights: [(); 10].map(|()| weights.next().expect("the powers do not end")), beta, alpha }
    }
}
