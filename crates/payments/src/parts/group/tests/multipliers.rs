//! Cheats on `z` and `w`, in a hash slice.

use ark_ff::{AdditiveGroup, Field};
use num_bigint::BigInt;
use tutti_circuit::Variable;

use super::forger::{Batch, Known};
use super::{at_every_size, forged, own, own_in};
use crate::parts::multipliers::{L, LIMBS, P, RADIX, W, centred, digits, halves, limbs, reduce, signed};
use crate::parts::{Fr, element};
use crate::rollup::tests::forger::{CHAIN, TIE};

/// The variables that the prover gives for the second slot of a pair. A hint's are consecutive.
struct Given {
    chain: Variable,
    /// Those of both slots.
    z: Vec<Variable>,
    excess: Variable,
    challenge: Variable,
    h: Vec<Variable>,
    k: Vec<Variable>,
    w: [Variable; 2],
    carry: Variable,
}

impl Given {
    fn of(batch: &Batch) -> Self {
        let last = |label| *batch.results(label).last().unwrap();
        let &[.., z_end, w0, w1] = batch.shared() else { unreachable!() };
        let count = LIMBS as u32 + 1;
        Given {
            chain: last("chain: the left input is added"),
            z: (z_end + 1 - 2 * LIMBS as u32..=z_end).collect(),
            excess: z_end + 1,
            challenge: last("challenge: the left input is added"),
            h: (w0 - 2 * count..w0 - count).collect(),
            k: (w0 - count..w0).collect(),
            w: [w0, w1],
            carry: last("w: modulo W"),
        }
    }

    /// `z`, and `h − 4L`.
    fn factors(&self, batch: &Batch) -> [BigInt; 2] {
        [halves(&signed(batch.value(self.chain))).0[1].into(), centred(batch.value(self.challenge))]
    }

    fn z_is_zero(&self) -> impl Iterator<Item = (Variable, Fr)> {
        self.z[LIMBS..].iter().map(|&limb| (limb, Fr::ZERO))
    }

    fn product(&self, k: BigInt, w: [i128; 2]) -> Vec<(Variable, Fr)> {
        self.k.iter().copied().zip(limbs(k)).chain(self.w.into_iter().zip(w.map(Fr::from))).collect()
    }

    /// With `w = 0` the victim's key is not in the sum. The product is then right modulo `modulus`.
    fn without_w<'a>(&self, batch: &Batch<'a>, modulus: &BigInt) -> Batch<'a> {
        let [z, h] = self.factors(batch);
        let k = z * h * L.modinv(modulus).unwrap() % modulus;
        batch.lie(self.product(k, [0; 2]))
    }

    /// `k·L + w` is the product plus `P`.
    fn plus_p<'a>(&self, batch: &Batch<'a>) -> Batch<'a> {
        let [z, h] = self.factors(batch);
        let (k, w) = reduce(&(z * h + &*P));
        batch.lie(self.product(k, w))
    }

    /// Two limbs that still make the same number can give any carry.
    fn without_carry<'a>(&self, batch: &Batch<'a>, limbs: &[Variable]) -> Batch<'a> {
        let [low, next] = [limbs[0], limbs[1]].map(|limb| batch.value(limb));
        let moved = |by: Fr| batch.lie([(limbs[0], low + by * Fr::from(RADIX)), (limbs[1], next - by)]);
        let [at_0, at_1] = [Fr::ZERO, Fr::ONE].map(|by| moved(by).value(self.carry));
        moved(at_0 / (at_0 - at_1))
    }
}

/// The first of a batch's signatures that a cheat can use.
fn with_some_nonce<'a>(batch: &Batch<'a>, cheat: impl Fn(Batch<'a>) -> Option<Batch<'a>>) -> Batch<'a> {
    (2..200).find_map(|nonce| cheat(batch.with_r8(Known::of(nonce)))).expect("a tenth of all nonces serve")
}

#[test]
fn z_comes_from_the_chain() {
    at_every_size(|target| {
        let batch = forged(target);
        let given = Given::of(&batch);
        assert_eq!(batch.lie(given.z_is_zero()).broken(), ["z: it is the chain"]);

        let z = element(&given.factors(&batch)[0]);
        let takes_up_z = (given.excess, batch.value(given.excess) + z / Fr::from(W));
        assert_eq!(batch.lie(given.z_is_zero().chain([takes_up_z])).broken(), ["z: the excess"]);

        // The permutation can be run backwards from any result, so it alone would give any chain.
        assert_eq!(batch.lie([(given.chain, Fr::ZERO)]).broken(), ["chain: the left input is added"]);
        assert_eq!(
            batch.lie([(given.challenge, element(&(&*L * 4)))]).broken(),
            ["challenge: the left input is added"]
        );
    });
}

#[test]
fn the_chain_has_one_reading() {
    at_every_size(|target| {
        let given = Given::of(&own(target));
        let other = with_some_nonce(&own(target), |batch| {
            let chain = signed(batch.value(given.chain));
            let (z, excess) = halves(&if chain < BigInt::ZERO { chain + &*P } else { chain - &*P });
            let limbs = given.z.iter().copied().zip(z.into_iter().flat_map(|z| digits(z, RADIX, LIMBS)).map(Fr::from));
            (*excess.magnitude() <= 2u8.into()).then(|| batch.lie(limbs.chain([(given.excess, element(&excess))])))
        });
        assert_eq!(other.broken(), ["z: one reading"]);
    });
}

#[test]
fn the_chain_restarts_nowhere() {
    at_every_size(|target| {
        let before = target.circuit.slots.0.step().state_in[CHAIN];
        for slot in (0..target.slots() as u64).step_by(2) {
            let batch = own_in(target, slot);
            let restarted = batch.lie([(before, Fr::from(slot == 0))]);
            assert_eq!(restarted.broken_with(restarted.plan(), &[target.entering(batch.hash_slice(), CHAIN)]), [TIE]);
        }
    });
}

#[test]
fn w_is_the_product() {
    at_every_size(|target| {
        let batch = forged(target);
        let given = Given::of(&batch);
        assert_eq!(given.without_w(&batch, &W.into()).broken(), ["w: modulo P"]);
        assert_eq!(given.without_w(&batch, &(&*P * W)).broken(), ["w: k's top"]);

        let wide = given.without_w(&batch, &P);
        let [low, top] = [given.k[0], given.k[LIMBS]];
        let in_one_limb = wide.lie([(low, wide.value(low) + wide.value(top) * Fr::from(W)), (top, Fr::ZERO)]);
        assert_eq!(given.without_carry(&in_one_limb, &given.k).broken(), ["w: k's limbs"]);

        let batch = given.plus_p(&own(target));
        assert_eq!(batch.broken(), ["w: the carry"]);
        assert_eq!(batch.lie([(given.carry, Fr::ZERO)]).broken(), ["w: modulo W"]);
        assert_eq!(given.without_carry(&batch, &given.h).broken(), ["w: h's limbs"]);
    });
}

#[test]
fn the_limbs_make_the_challenge_in_one_way() {
    at_every_size(|target| {
        let given = Given::of(&own(target));
        let other_limbs = with_some_nonce(&own(target), |batch| {
            let [z, h] = given.factors(&batch);
            let h = h + &*P * z.modinv(&W.into())? % W;
            Some(given.plus_p(&batch).lie(given.h[..LIMBS].iter().copied().zip(limbs(h))))
        });
        assert_eq!(other_limbs.broken(), ["w: h is the challenge"]);

        let plus_p = with_some_nonce(&own(target), |batch| {
            let [z, h] = given.factors(&batch);
            let h = h + &*P;
            let (k, w) = reduce(&(z * &h));
            let lies = given.h.iter().copied().zip(limbs(h));
            (*k.magnitude() < (2 * W as u128).into()).then(|| batch.lie(lies.chain(given.product(k, w))))
        });
        assert_eq!(plus_p.broken(), ["w: h's top"]);
    });
}
