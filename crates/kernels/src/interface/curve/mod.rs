//! The algorithms behind each [`PointJob`](super::points::PointJob), for any backend's lanes.
//!
//! Everything here is inlined into its job's own function. A closure that was not would lose that function's
//! instruction set, so these files use plain loops.

mod double;
mod jacobian;
mod multiply;
mod normalize;

use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};
use bytemuck::Zeroable;
pub(super) use double::double;
use jacobian::{Affine, Jacobian};
pub(super) use multiply::multiply;

use super::coordinates::Coordinates;
use crate::element::coordinate::Coordinate;
use crate::element::stored::{Stored, Words};

const X: usize = 0;
const Y: usize = 1;

/// An exponent is taken in windows of at most this many bits.
const EXPONENT_WINDOW_BITS: usize = 5;

#[inline(always)]
pub(super) fn scale<G: Stored, C: Coordinates<G>>(points: &mut [G::Point], factor: G::BaseField) {
    let factor = constant::<G, C>(factor).factor();
    for group in points.chunks_mut(C::LANES) {
        for coordinate in [X, Y] {
            store(C::product(load::<G, C>(group, coordinate).factor(), factor), group, coordinate);
        }
    }
}

/// Both primes are 3 modulo 4, so a square's root is its power `(p + 1) / 4`.
#[inline(always)]
pub(super) fn solve<G: Stored, C: Coordinates<G>>(points: &mut [G::Point]) {
    let mut exponent = G::BaseField::MODULUS >> 2;
    exponent.add_with_carry(&1u8.into());
    let b = constant::<G, C>(G::COEFF_B);
    let zero = constant::<G, C>(G::BaseField::ZERO);
    let one = constant::<G, C>(G::BaseField::ONE);
    for pair in points.chunks_mut(2 * C::LANES) {
        let mut squares = [zero; 2];
        for (square, group) in squares.iter_mut().zip(pair.chunks(C::LANES)) {
            let x = load::<G, C>(group, X).factor();
            *square = C::product(C::square(x).factor(), x).plus(b);
        }
        let roots = power(squares, exponent);
        for (k, group) in pair.chunks_mut(C::LANES).enumerate() {
            let is_root = equal(squares[k], C::square(roots[k].factor()), one);
            store(zero.blend(is_root, roots[k]), group, Y);
        }
    }
}

/// Scott's test (ePrint 2021/1130, section 6): P is in the subgroup just if `z²·P = -φ(P)`, for the curve's parameter z.
#[inline(always)]
pub(super) fn check_subgroup<G: Stored, C: Coordinates<G>>(points: &mut [G::Point]) {
    if const { G::SUBGROUP_TEST.is_none() } {
        return;
    }
    let beta = constant::<G, C>(<G as GLVConfig>::ENDO_COEFFS[0]).factor();
    let zero = constant::<G, C>(G::BaseField::ZERO);
    let one = constant::<G, C>(G::BaseField::ONE);
    for group in points.chunks_mut(C::LANES) {
        let point = Affine { x: load::<G, C>(group, X), y: load::<G, C>(group, Y) };
        let mut multiple = Jacobian { x: point.x, y: point.y, z: one };
        for _ in 0..2 {
            // X and Y alone are a point of an isomorphic curve, on which the formulas are the same.
            let base = Affine { x: multiple.x, y: multiple.y };
            let sum = times_parameter::<G, C>(base, one);
            multiple = Jacobian { z: C::product(sum.z.factor(), multiple.z.factor()), ..sum };
        }
        // Only a point of small order meets a case that the formulas do not cover, and that leaves Z zero.
        let image = Affine { x: C::product(point.x.factor(), beta), y: zero.minus::<4>(point.y) }.scaled(multiple.z);
        let passes = equal(multiple.x, image.x, one) & equal(multiple.y, image.y, one) & !multiple.z.zeros();
        store(zero.blend(passes, C::product(point.y.factor(), one.factor())), group, Y);
    }
}

/// A point times the parameter of the curve's subgroup test.
#[inline(always)]
fn times_parameter<G: Stored, C: Coordinates<G>>(point: Affine<C>, one: C) -> Jacobian<C> {
    let parameter = G::SUBGROUP_TEST.expect("the curve has a subgroup test");
    let mut sum = Jacobian { x: point.x, y: point.y, z: one };
    for bit in (0..parameter.ilog2()).rev() {
        sum = sum.double();
        if parameter >> bit & 1 == 1 {
            sum = sum.add(point).0;
        }
    }
    sum
}

/// Raises each value to a public exponent, by sliding windows. Several chains at once keep the multipliers busy.
#[inline(always)]
fn power<G: Stored, C: Coordinates<G>, const CHAINS: usize>(
    values: [C; CHAINS],
    exponent: impl BigInteger,
) -> [C; CHAINS] {
    let mut odd_powers = [[values[0].factor(); 1 << (EXPONENT_WINDOW_BITS - 1)]; CHAINS];
    for (table, value) in odd_powers.iter_mut().zip(values) {
        let square = C::square(value.factor()).factor();
        table[0] = value.factor();
        for k in 1..table.len() {
            table[k] = C::product(table[k - 1], square).factor();
        }
    }
    let mut results = [constant::<G, C>(G::BaseField::ONE); CHAINS];
    let mut bits_left = exponent.num_bits() as usize;
    while bits_left > 0 {
        let mut window = 0;
        let mut width = if exponent.get_bit(bits_left - 1) { EXPONENT_WINDOW_BITS.min(bits_left) } else { 1 };
        while width > 1 && !exponent.get_bit(bits_left - width) {
            width -= 1;
        }
        for _ in 0..width {
            bits_left -= 1;
            window = 2 * window + usize::from(exponent.get_bit(bits_left));
            for result in &mut results {
                *result = C::square(result.factor());
            }
        }
        if window != 0 {
            for (result, table) in results.iter_mut().zip(&odd_powers) {
                *result = C::product(result.factor(), table[window / 2]);
            }
        }
    }
    results
}

/// A bit for each lane in which `a`, below 6p, and `b`, below 2p, are the same residue.
#[inline(always)]
fn equal<G: Stored, C: Coordinates<G>>(a: C, b: C, one: C) -> u8 {
    C::product(a.minus::<2>(b).factor(), one.factor()).zeros()
}

/// The same value in every lane.
#[inline(always)]
fn constant<G: Stored, C: Coordinates<G>>(value: G::BaseField) -> C {
    C::load(&[G::root_scale(G::root_scale(value)).words(); 8])
}

/// One coordinate of each point of a group. Lanes past the last point hold zero.
#[inline(always)]
fn load<G: Stored, C: Coordinates<G>>(group: &[G::Point], coordinate: usize) -> C {
    let mut words = [Words::<G>::zeroed(); 8];
    for (words, point) in words.iter_mut().zip(group) {
        *words = point.as_ref()[coordinate];
    }
    C::load(&words)
}

#[inline(always)]
fn store<G: Stored, C: Coordinates<G>>(values: C, group: &mut [G::Point], coordinate: usize) {
    for (point, words) in group.iter_mut().zip(values.store()) {
        point.as_mut()[coordinate] = words;
    }
}
