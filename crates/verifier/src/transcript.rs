//! SPEC.md's transcript: each challenge is a hash of the statement and of the proof so far.

use core::marker::PhantomData;

use ark_ff::PrimeField;
use sha3::{Digest, Keccak256};

use crate::encoding::{self, Word};
use crate::{Curve, Point, Proof, VerifyingKey};

/// The challenges that fix the polynomial `F`, named as in SPEC.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the challenges are named as in SPEC.md")]
pub struct Challenges<F> {
    pub eta: F,
    pub gamma: F,
    pub lambda: F,
    pub alpha: F,
    pub beta: F,
    pub nu: F,
}

/// The hash of a statement and of the part of its proof that has been sent.
#[derive(Clone, Debug)]
pub struct Transcript<C> {
    state: Word,
    curve: PhantomData<C>,
}

impl<C: Curve> Transcript<C> {
    /// Starts from the statement.
    pub fn new(key: &VerifyingKey<C>, batch_id: u64, public_inputs: &[C::Scalar]) -> Self {
        let key = key_digest(&key.to_bytes());
        let (id, inputs) = (encoding::word(C::Scalar::from(batch_id)), encoding::words(public_inputs.iter().copied()));
        Transcript { state: keccak256([key.as_slice(), &id, &inputs]), curve: PhantomData }
    }

    /// The hash of all that has been sent so far.
    pub fn state(&self) -> Word {
        self.state
    }

    /// Sends `points`, which may be none, and draws the next challenge.
    pub fn after_points(&mut self, points: &[Point<C>]) -> C::Scalar {
        self.after(&encoding::points::<C>(points.iter().copied()))
    }

    /// Sends `scalars`, and draws the next challenge.
    pub fn after_scalars(&mut self, scalars: &[C::Scalar]) -> C::Scalar {
        self.after(&encoding::words(scalars.iter().copied()))
    }

    /// Sends a whole proof. Returns its challenges, and the verifier's own `t`.
    pub fn replay(mut self, proof: &Proof<C>) -> (Challenges<C::Scalar>, C::Scalar) {
        let challenges = Challenges {
            eta: self.after_points(&proof.wires),
            gamma: self.after_points(&[]),
            lambda: self.after_points(&[proof.z, proof.w]),
            alpha: self.after_points(&proof.h),
            beta: self.after_points(&[proof.h_y]),
            nu: self.after_scalars(&proof.evaluations.to_array()),
        };
        (challenges, self.after_points(&proof.openings))
    }

    fn after(&mut self, message: &[u8]) -> C::Scalar {
        self.state = keccak256([self.state.as_slice(), message]);
        C::Scalar::from_be_bytes_mod_order(&self.state)
    }
}

/// The digest that stands for a verifying key: in the transcript, in a contract's `keyDigest()`, and in an outcome.
pub fn key_digest(key: &[u8]) -> Word {
    keccak256([b"tutti/v1/key".as_slice(), key])
}

pub(crate) fn keccak256<const N: usize>(parts: [&[u8]; N]) -> Word {
    parts.into_iter().fold(Keccak256::new(), Digest::chain_update).finalize().into()
}
