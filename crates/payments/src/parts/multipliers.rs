//! The hash slice's side of a [group's equation](super::group): each signature's multipliers `z` and `w`.
//!
//! A *chain* hashes the challenges in order. After every second one it is split into two `z` of 126 bits, and
//! `w = z·h mod L`. So a multiplier is drawn only after every challenge up to its own pair's is fixed.
//!
//! # What the caller must ensure
//! - **The chain takes every pair,** padding too, and does not restart within a group. If it restarts at each pair, a
//!   forgery takes minutes. If it skips some slots, a prover can move those to choose among its multipliers.
//! - The chain starts from a constant.
//! - All [`SHARED`] values of a signature are tied to one place of a group. Only that place's rows bound `z` and `w`.
//!
//! The ranges leave out about one hash in 2^127, which then cannot be proven.

use std::array;
use std::ops::{Range, RangeInclusive};
use std::sync::LazyLock;

use ark_ff::{AdditiveGroup, Field, PrimeField};
use num_bigint::{BigInt, BigUint};
use tutti_circuit::{Builder, Gate, UNUSED, Variable};

use super::range::assert_within;
use super::signature::Secret;
use super::{Fr, element, hash, pack};

/// How many values a signature shares with its place: the `x` of its key and of `R8`, `z`'s limbs, and `w`'s halves.
pub const SHARED: usize = 2 + LIMBS + 2;
/// Which of those make `z` and `w`.
pub const MULTIPLIERS: Range<usize> = 2..SHARED;

/// A limb has this many digits, each from −3 to 3.
pub(super) const LIMB_DIGITS: usize = 9;
/// `z` has this many limbs, and so has each half of `w`.
pub(super) const LIMBS: usize = 5;
pub(super) const RADIX: i128 = 7i128.pow(LIMB_DIGITS as u32);
/// How many values `z` takes: about 2^126.3.
pub(super) const W: i128 = RADIX.pow(LIMBS as u32);
/// The limbs of `h` and `k` may be a little more than they need to be, which costs no row.
const LIMB_MAX: i128 = 5i128.pow(11) - 1;
const CARRY_MAX: i128 = 5i128.pow(13) / 2;

pub(super) static P: LazyLock<BigInt> = LazyLock::new(|| BigUint::from(Fr::MODULUS).into());
pub(super) static L: LazyLock<BigInt> = LazyLock::new(|| BigUint::from(Secret::MODULUS).into());

/// The variables that say what is signed, and by whom.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The key's `x`.
    pub key: Variable,
    /// The `x` of the signature's `R8`: an input that nothing else need constrain.
    pub r8: Variable,
    /// The message.
    pub message: Variable,
}

/// Hashes two signatures' challenges into the chain, and draws their multipliers. Solving finds all its variables.
///
/// Gives the chain after the pair, and each signature's [`SHARED`] values. Outside the circuit, the chain goes on by
/// `compress(chain, signed.challenge())`.
pub fn pair(builder: &mut Builder<Fr>, chain: Variable, claims: [Claim; 2]) -> (Variable, [[Variable; SHARED]; 2]) {
    let challenges = builder.labelled("challenge", |builder| {
        claims.map(|Claim { key, r8, message }| {
            let points = hash::gadget(builder, r8, key);
            hash::gadget(builder, points, message)
        })
    });
    let chain = builder.labelled("chain", |builder| challenges.iter().fold(chain, |c, &h| hash::gadget(builder, c, h)));
    let z = builder.labelled("z", |builder| split(builder, chain));
    let shared = array::from_fn(|k| {
        let w = builder.labelled("w", |builder| product(builder, z[k], challenges[k]));
        let shared = [&[claims[k].key, claims[k].r8][..], &z[k].limbs, &w].concat();
        shared.try_into().expect("these are the shared values")
    });
    (chain, shared)
}

#[derive(Clone, Copy)]
struct Z {
    number: Variable,
    limbs: [Variable; LIMBS],
}

/// `chain = z0 + W·(z1 + W·excess)`, in just one way.
fn split(builder: &mut Builder<Fr>, chain: Variable) -> [Z; 2] {
    let given = builder.hint(&[chain], 2 * LIMBS + 1, |read, given| {
        let (z, excess) = halves(&signed(read[0]));
        let limbs = z.into_iter().flat_map(|z| digits(z, RADIX, LIMBS)).map(Fr::from);
        given.iter_mut().zip(limbs.chain([element(&excess)])).for_each(|(given, value)| *given = value);
    });
    let (limbs, excess) = (given.as_chunks().0, given[2 * LIMBS]);
    let (z, top) = builder.labelled("it is the chain", |builder| {
        let z = [0, 1].map(|k| Z { limbs: limbs[k], number: pack(builder, &limbs[k], RADIX) });
        let top = builder.add_scaled(z[1].number, W, excess);
        builder.constrain(Gate::ZERO.qa(1).qb(W).qc(-1), [z[0].number, top, chain]);
        (z, top)
    });
    builder.labelled("the excess", |builder| assert_within(builder, excess, -2..=2));
    // A second reading, even of one hash in 2^60, would let a prover collect many and then choose among them.
    builder.labelled("one reading", |builder| assert_within(builder, top, chain_top()));
    z
}

/// The halves of `w`, where `z·(h − 4L) = k·L + w` as integers.
///
/// The rows check that modulo the field's order `P`, and modulo `W`. The ranges keep the difference of its sides below
/// `P·W`, so that is zero.
fn product(builder: &mut Builder<Fr>, z: Z, h: Variable) -> [Variable; 2] {
    let given = builder.hint(&[z.number, h], 2 * (LIMBS + 1) + 2, |read, given| {
        let (k, w) = reduce(&(signed(read[0]) * centred(read[1])));
        let values = [limbs(centred(read[1])), limbs(k)].into_iter().flatten().chain(w.map(Fr::from));
        given.iter_mut().zip(values).for_each(|(given, value)| *given = value);
    });
    let (h_limbs, rest) = given.split_at(LIMBS + 1);
    let (k_limbs, w) = rest.split_at(LIMBS + 1);

    let (order, weight) = (element(&L), |limb: usize| RADIX.pow(limb as u32));
    let four_orders = order.double().double();
    let h_prefixes = builder.labelled("h is the challenge", |builder| {
        let mut prefixes = vec![h_limbs[0]];
        (1..LIMBS).for_each(|j| prefixes.push(builder.add_scaled(prefixes[j - 1], weight(j), h_limbs[j])));
        builder.constrain(Gate::ZERO.qa(1).qb(W).qk(four_orders).qc(-1), [prefixes[LIMBS - 1], h_limbs[LIMBS], h]);
        prefixes
    });
    builder.labelled("modulo P", |builder| {
        let (w, k) = (pack(builder, w, W), pack(builder, k_limbs, RADIX));
        let product = builder.compute(Gate::ZERO.qm(1).qa(-four_orders), z.number, h);
        builder.constrain(Gate::ZERO.qa(1).qb(order).qc(-1), [w, k, product]);
    });
    let carry = builder.labelled("modulo W", |builder| {
        let mut total = w[0];
        for j in 0..LIMBS {
            // Limb j meets only the lowest LIMBS − j limbs of the other factor.
            let product = builder.mul(z.limbs[j], h_prefixes[LIMBS - 1 - j]);
            total = builder.add_scaled(total, -weight(j), product);
            total = builder.add_scaled(total, element(&nearest(&(&*L * weight(j)), &W.into()).1), k_limbs[j]);
        }
        builder.compute(Gate::ZERO.qa(Fr::from(W).inverse().expect("W is below P")), total, UNUSED)
    });
    for (name, limbs, top) in [("h", h_limbs, h_top()), ("k", k_limbs, k_top())] {
        builder.labelled(&format!("{name}'s limbs"), |builder| {
            limbs[..LIMBS].iter().for_each(|&limb| assert_within(builder, limb, 0..=LIMB_MAX));
        });
        builder.labelled(&format!("{name}'s top"), |builder| assert_within(builder, limbs[LIMBS], top));
    }
    builder.labelled("the carry", |builder| assert_within(builder, carry, -CARRY_MAX..=CARRY_MAX));
    [w[0], w[1]]
}

/// The chain over `W`. With any `z0`, that stays between `−P/2` and `P/2`.
fn chain_top() -> RangeInclusive<BigInt> {
    let top: BigInt = &*P / W / 2 - 1;
    -&top..=top
}

/// `h − 4L` over `W`. With any limbs, `h` stays from 0 to `P − 1`.
fn h_top() -> RangeInclusive<BigInt> {
    -(&*L * 4i32 / W)..=(&*P - 1 - &*L * 4 - limbs_max()) / W
}

/// `k` over `W`.
fn k_top() -> RangeInclusive<BigInt> {
    (-3).into()..=2.into()
}

/// The most that the limbs below a top can make.
fn limbs_max() -> BigInt {
    BigInt::from(LIMB_MAX) * ((W - 1) / (RADIX - 1))
}

/// A signature's multipliers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Multipliers {
    pub z: i128,
    /// The lower half first.
    pub w: [i128; 2],
}

impl Multipliers {
    /// Those of each challenge, from the chain before the first. They come in whole pairs.
    pub fn draw(mut chain: Fr, challenges: &[Fr]) -> Vec<Self> {
        let of_pair = |pair: &[Fr; 2]| {
            chain = pair.iter().copied().fold(chain, hash::compress);
            let z = halves(&signed(chain)).0;
            [0, 1].map(|k| Multipliers { z: z[k], w: reduce(&(centred(pair[k]) * z[k])).1 })
        };
        challenges.as_chunks().0.iter().flat_map(of_pair).collect()
    }
}

/// `k`, and the halves of `w`.
pub(super) fn reduce(product: &BigInt) -> (BigInt, [i128; 2]) {
    let (k, w) = nearest(product, &L);
    (k, halves(&w).0)
}

/// `h − 4L`, which is about as often negative as not.
pub(super) fn centred(h: Fr) -> BigInt {
    BigInt::from(BigUint::from(h)) - &*L * 4
}

/// The integer nearest to zero that `value` is congruent to.
pub(super) fn signed<F: PrimeField>(value: F) -> BigInt {
    let [plus, minus] = [value, -value].map(|value| BigInt::from(Into::<BigUint>::into(value)));
    if plus <= minus { plus } else { -minus }
}

/// The two lowest digits in base `W`, from `−W/2` to `W/2`, and what is above them.
pub(super) fn halves(number: &BigInt) -> ([i128; 2], BigInt) {
    let (rest, low) = nearest(number, &W.into());
    let (rest, high) = nearest(&rest, &W.into());
    ([low, high].map(|half| half.try_into().expect("it is below W")), rest)
}

/// The lowest digits in an odd base, each from `−radix/2` to `radix/2`, the lowest first.
pub(super) fn digits(mut number: i128, radix: i128, count: usize) -> impl Iterator<Item = i128> {
    (0..count).map(move |_| {
        let rest = (number + radix / 2).div_euclid(radix);
        std::mem::replace(&mut number, rest) - rest * radix
    })
}

/// Limbs that are not negative, and then the top.
pub(super) fn limbs(number: BigInt) -> [Fr; LIMBS + 1] {
    let (top, low) = floor(&number, &W.into());
    let low = i128::try_from(low).expect("it is below W");
    array::from_fn(|j| if j < LIMBS { Fr::from(low / RADIX.pow(j as u32) % RADIX) } else { element(&top) })
}

/// The quotient, and the remainder that is nearest to zero. The divisor is odd.
fn nearest(number: &BigInt, divisor: &BigInt) -> (BigInt, BigInt) {
    let half = divisor >> 1;
    let (quotient, remainder) = floor(&(number + &half), divisor);
    (quotient, remainder - half)
}

/// The quotient, and the remainder that is not negative.
fn floor(number: &BigInt, divisor: &BigInt) -> (BigInt, BigInt) {
    let quotient = number / divisor;
    let remainder = number - &quotient * divisor;
    if remainder < BigInt::ZERO { (quotient - 1, remainder + divisor) } else { (quotient, remainder) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The argument for [`split`] and [`product`], on the bounds that their rows have.
    #[test]
    fn no_sum_can_wrap() {
        let (p, l, w) = (&*P, &*L, BigInt::from(W));
        let largest = |range: RangeInclusive<BigInt>| (-range.start()).max(range.end().clone());
        let (z_max, w_max) = (&w / 2, &w * &w / 2);
        // A reading of the chain is an integer between −P/2 and P/2, and its top is the integer z1 + W·excess.
        assert!(largest(chain_top()) * W + &z_max <= p / 2 && &z_max + &w * 2 < p / 2);
        // The limbs make the integer h.
        let h = [h_top().start() * W + l * 4, h_top().end() * W + limbs_max() + l * 4];
        assert!(BigInt::ZERO <= h[0] && h[1] < *p);
        // The total is W times the carry as integers, so the product holds modulo W.
        let prefix_max = |limbs: usize| BigInt::from(LIMB_MAX) * ((RADIX.pow(limbs as u32) - 1) / (RADIX - 1));
        let term_max = |j: usize| prefix_max(LIMBS - j) * (RADIX / 2) * RADIX.pow(j as u32) + &w / 2 * LIMB_MAX;
        let total_max = &w / 2 + (0..LIMBS).map(term_max).sum::<BigInt>();
        assert!(total_max + &w * CARRY_MAX < *p);
        // The difference of the product's sides is a multiple of P·W, and smaller than that.
        let [h_max, k_max] = [h_top(), k_top()].map(|top| largest(top) * W + limbs_max());
        assert!(z_max * h_max + k_max * l + &w_max < p * W);
        // Every residue has a w.
        assert!(l / 2 <= w_max);
    }

    #[test]
    fn the_extreme_products_can_be_proven() {
        let mut builder = Builder::new();
        let (limbs, h) = ([(); LIMBS].map(|()| builder.input()), builder.input());
        let number = pack(&mut builder, &limbs, RADIX);
        let w = product(&mut builder, Z { number, limbs }, h);
        let program = builder.finish();

        // The first and the last h that have a reading, and those whose limbs are all least or all greatest.
        let tops = [h_top().start().clone(), (-1).into(), BigInt::ZERO, h_top().end().clone()];
        for challenge in tops.iter().flat_map(|top| [0, 1, W / 2, W - 1].map(|low| top * W + low + &*L * 4)) {
            for z in [-W / 2, -RADIX / 2, -1, 0, 1, W / 3, W / 2] {
                let inputs = limbs.into_iter().zip(digits(z, RADIX, LIMBS).map(Fr::from));
                let values = program.witness(&Vec::from_iter(inputs.chain([(h, element(&challenge))]))).unwrap().values;
                let [low, high] = w.map(|half| signed(values[half as usize]));
                assert_eq!((low + high * W - z * &challenge) % &*L, BigInt::ZERO);
            }
        }
    }
}
