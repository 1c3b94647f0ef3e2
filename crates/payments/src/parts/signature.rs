//! Signatures on Jubjub, outside the circuit: `S·B8 = R8 + 8h·A`, where `h = H(H(R8x, Ax), message)`.
//!
//! A key `A` and `R8` must be in the subgroup, and not the identity. There `x` names a point, so a key is just its `x`.
//! These functions accept exactly the signatures that a [`Group`](super::group::Group) can prove.
//!
//! Signing takes a time that depends on the secret, so do it only where nobody else can time it.
//!
//! ```
//! use tutti_payments::parts::Fr;
//! use tutti_payments::parts::signature::{BadSignature, Secret, Signed};
//!
//! let signed = Signed::new(Secret::from(1234), Fr::from(5));
//! assert_eq!(signed.verify(), Ok(()));
//! assert_eq!(Signed { message: Fr::from(6), ..signed }.verify(), Err(BadSignature::Wrong));
//! ```

use std::sync::LazyLock;

use ark_ff::{AdditiveGroup, Field, PrimeField};
use rayon::prelude::*;
use sha2::{Digest, Sha512};
use tutti_circuit::batch::to_word;

use super::Fr;
use super::hash::{compress, compress_all};
use super::subgroup::{BASE, point_with_x, points_with_x};
pub use crate::invalid::BadSignature;
use crate::signature::{ROWS_MAX, ROWS_MIN, answers_in_lanes, multiples_of_base, multiples_of_base_in_lanes};
use crate::{Invalid, Point, Signature};

/// A number modulo `L`, the subgroup's order. Its key is the `x` of that multiple of `B8`.
pub type Secret = ark_ed_on_bls12_381::Fr;

/// Names the scheme. One nonce under two schemes' challenges would give the secret away.
const NONCE_CONTEXT: &str = "tutti/v1/rollup/nonce";

/// A message with a key and a signature, none of which has been checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Signed {
    /// The `x` of the signer's point.
    pub key: Fr,
    /// What is signed.
    pub message: Fr,
    /// `R8` and `S`.
    pub signature: Signature<Fr>,
}

impl Signed {
    /// Signs. The nonce is the SHA-512 of the text `tutti/v1/rollup/nonce`, the secret and the message, modulo `L`.
    /// All three numbers are big-endian, and those hashed have 32 bytes.
    pub fn new(secret: Secret, message: Fr) -> Self {
        let nonce = nonce(secret, message);
        let points = multiples_of_base::<Fr>(&[secret, nonce]);
        let ([key, _], r8) = (points[0], points[1]);
        Signed { key, message, signature: Signature::answer(secret, nonce, r8, challenge(r8[0], key, message)) }
    }

    /// A signature by the secret 1, with the nonce 1, for a slot that needs no authority. It takes one hash.
    pub fn by_one(message: Fr) -> Self {
        static POINTS_HASH: LazyLock<Fr> = LazyLock::new(|| compress(BASE.x, BASE.x));
        let signature = Signature::answer(Secret::ONE, Secret::ONE, [BASE.x, BASE.y], compress(*POINTS_HASH, message));
        Signed { key: BASE.x, message, signature }
    }

    /// `h`.
    pub fn challenge(&self) -> Fr {
        challenge(self.signature.r8[0], self.key, self.message)
    }

    /// Checks the signature. For many, [`verify_all`] is several times faster.
    pub fn verify(&self) -> Result<(), BadSignature> {
        let key = point_with_x(self.key).ok_or(self.without_a_point())?;
        self.verdict(self.signature.answers(key, self.challenge()))
    }

    fn without_a_point(&self) -> BadSignature {
        if self.key == Fr::ZERO { BadSignature::NoKey } else { BadSignature::Key }
    }

    fn verdict(&self, equation: Result<(), Invalid>) -> Result<(), BadSignature> {
        match equation {
            Ok(()) if self.signature.r8[0] != Fr::ZERO => Ok(()),
            Err(Invalid::SignatureUnreduced) => Err(BadSignature::Unreduced),
            _ => Err(BadSignature::Wrong),
        }
    }
}

/// The key of the secret 1.
pub fn base_key() -> Fr {
    BASE.x
}

/// Each secret's key, on all threads.
pub fn keys(secrets: &[Secret]) -> Vec<Fr> {
    secrets.par_chunks(ROWS_MAX).flat_map_iter(multiples_of_base_in_lanes::<Fr>).map(|[x, _]| x).collect()
}

/// [`Signed::new`] for each secret and message, on all threads.
pub fn sign_all(drafts: &[(Secret, Fr)]) -> Vec<Signed> {
    let sign = |drafts: &[(Secret, Fr)]| {
        let (secrets, nonces): (Vec<_>, Vec<_>) =
            drafts.iter().map(|&(secret, message)| (secret, nonce(secret, message))).unzip();
        let points = keys(&secrets).into_iter().zip(multiples_of_base_in_lanes::<Fr>(&nonces));
        let unanswered = |(&(_, message), (key, r8))| Signed { key, message, signature: Signature { r8, s: Fr::ZERO } };
        let mut signed = Vec::from_iter(drafts.iter().zip(points).map(unanswered));
        for (row, h) in challenges(&signed).into_iter().enumerate() {
            signed[row].signature = Signature::answer(secrets[row], nonces[row], signed[row].signature.r8, h);
        }
        signed
    };
    drafts.par_chunks(ROWS_MAX).flat_map_iter(sign).collect()
}

/// [`Signed::challenge`] for each, on all threads.
pub fn challenges(signed: &[Signed]) -> Vec<Fr> {
    let (r8, keys, messages): (Vec<_>, Vec<_>, Vec<_>) =
        signed.iter().map(|signed| (signed.signature.r8[0], signed.key, signed.message)).collect();
    compress_all(&compress_all(&r8, &keys), &messages)
}

/// [`Signed::verify`] for each, on all threads. Each signature's own equation is checked, and not a random sum.
pub fn verify_all(signed: &[Signed]) -> Vec<Result<(), BadSignature>> {
    if signed.len() < ROWS_MIN {
        return signed.iter().map(Signed::verify).collect();
    }
    let keys = points_with_x(signed.iter().map(|signed| signed.key));
    let verify = |(signed, keys): (&[Signed], &[Option<Point<Fr>>])| {
        let rows = keys.iter().zip(signed).map(|(key, signed)| (key.unwrap_or_default(), signed.signature));
        let equations = answers_in_lanes(&Vec::from_iter(rows), &challenges(signed));
        let verdict = |row: usize| match keys[row] {
            Some(_) => signed[row].verdict(equations[row]),
            None => Err(signed[row].without_a_point()),
        };
        Vec::from_iter((0..signed.len()).map(verdict))
    };
    signed.par_chunks(ROWS_MAX).zip(keys.par_chunks(ROWS_MAX)).flat_map_iter(verify).collect()
}

fn challenge(r8: Fr, key: Fr, message: Fr) -> Fr {
    compress(compress(r8, key), message)
}

fn nonce(secret: Secret, message: Fr) -> Secret {
    let hasher = Sha512::new().chain_update(NONCE_CONTEXT).chain_update(to_word(secret));
    Secret::from_be_bytes_mod_order(&hasher.chain_update(to_word(message)).finalize())
}

#[cfg(test)]
pub(super) mod tests {
    use ark_ec::CurveGroup;
    use ark_ec::twisted_edwards::Affine;
    use ark_ff::MontFp;
    use tutti_kernels::Backend;

    use super::*;
    use crate::signature::small_order_points;

    /// Signatures with every flaw, and each one's verdict.
    pub fn odd_signatures() -> Vec<(Signed, Result<(), BadSignature>)> {
        use BadSignature::*;
        let (secret, message) = (Secret::from(77), Fr::from(9));
        let point = |exponent: Secret, [x, y]: Point<Fr>| {
            let sum = (BASE * exponent + Affine::new_unchecked(x, y)).into_affine();
            [sum.x, sum.y]
        };
        let answered = |secret, key, nonce: u8, r8: Point<Fr>| Signed {
            key,
            message,
            signature: Signature::answer(secret, nonce.into(), r8, challenge(r8[0], key, message)),
        };
        let identity = [Fr::ZERO, Fr::ONE];
        let ([key, _], r8 @ [x, y]) = (point(secret, identity), point(5.into(), identity));
        let good = answered(secret, key, 5, r8);

        let mut cases = vec![(good, Ok(())), (Signed::by_one(message), Ok(()))];
        cases.extend([
            (Signed { message: Fr::ONE, ..good }, Err(Wrong)),
            (answered(secret, key, 0, identity), Err(Wrong)),
        ]);
        for torsion in small_order_points::<Fr>().into_iter().filter(|&torsion| torsion != identity) {
            // With the point of order 2 added, a key has the `x` of its negative, whose secret is another.
            let [in_key, alone] = if torsion[0] == Fr::ZERO { [Wrong, NoKey] } else { [Key, Key] };
            cases.push((answered(secret, point(secret, torsion)[0], 5, r8), Err(in_key)));
            cases.push((answered(Secret::ZERO, torsion[0], 5, r8), Err(alone)));
            cases.push((answered(secret, key, 5, point(5.into(), torsion)), Err(Wrong)));
        }
        for r8 in [[-x, y], [x, -y], [x, y + Fr::ONE], [x + Fr::ONE, y], [Fr::ZERO; 2]] {
            cases.push((answered(secret, key, 5, r8), Err(Wrong)));
        }
        let order = Fr::from_bigint(Secret::MODULUS).unwrap();
        for (s, why) in [(good.signature.s + order, Unreduced), (order, Unreduced), (order - Fr::ONE, Wrong)] {
            cases.push((Signed { signature: Signature { s, r8 }, ..good }, Err(why)));
        }
        cases
    }

    #[test]
    fn each_odd_signature_has_one_verdict_alone_and_in_lanes() {
        let (signed, expected): (Vec<_>, Vec<_>) = odd_signatures().into_iter().unzip();
        assert_eq!(Vec::from_iter(signed.iter().map(Signed::verify)), expected);
        for backend in Backend::available() {
            for count in [0, 1, ROWS_MIN, ROWS_MAX + 1] {
                let signed = Vec::from_iter(signed.iter().copied().cycle().take(count));
                let verdicts = backend.run(2, || verify_all(&signed));
                assert!(verdicts.iter().eq(expected.iter().cycle().take(count)), "{count} on {backend}");
            }
        }
    }

    #[test]
    fn lanes_make_the_plain_signatures() {
        let drafts = Vec::from_iter((1..70).map(|k| (Secret::from(k).inverse().unwrap(), -Fr::from(k))));
        let expected = Vec::from_iter(drafts.iter().map(|&(secret, message)| Signed::new(secret, message)));
        assert!(verify_all(&expected).iter().all(Result::is_ok));
        for backend in Backend::available() {
            assert_eq!(backend.run(2, || sign_all(&drafts)), expected, "{backend}");
        }
    }

    /// A wallet in another language must give these.
    #[test]
    fn a_signature_is_pinned() {
        let Signed { key, signature: Signature { r8, s }, .. } = Signed::new(1234.into(), 5.into());
        let expected: [Fr; 4] = [
            MontFp!("0x384cbae2c781cbc8c62b852a89f1f5e1ffdfee06ca9270ee962391d8c506224c"),
            MontFp!("0x0f8e634b48a5818a126ab1712bcfc60e2fccf6ffb76731dcaf1fc0d0a0689716"),
            MontFp!("0x073d27cd3cffa7e6ea59c083f557c7f60f8d9cd9bdfc2a686e782bc1dd53b4e2"),
            MontFp!("0x0d9055981fd2d045313ae6a5478ae51e2b403075b601a45ab8da1427a6d9c46a"),
        ];
        assert_eq!([key, r8[0], r8[1], s], expected);
    }
}
