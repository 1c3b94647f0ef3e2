//! The lanes against arkworks, on limbs at the very edges of their bounds. Random elements never come near those.

use ark_ff::BigInteger;
use proptest::prelude::*;
use proptest::test_runner::TestRunner;

use super::Fma;
use super::field::{Bounds, Lanes, REDUCED};
use super::limb::Limb;
use super::modulus::Modulus;
use super::vector::{Vector, in_lanes};
use crate::element::coordinate::Coordinate;
use crate::element::stored::Stored;
use crate::interface::Kernels;
use crate::interface::batch::{Addition, Ahead, Batch, LANES, scratch};
use crate::portable::Portable;

/// The most that the kernels multiply, in either field of five limbs.
const FACTOR: Bounds = Bounds { limb: 1001, value: 1001 };
/// The most that the kernels reduce.
const LOOSE: Bounds = Bounds { limb: 3020, value: 3980 };
/// More than any result here.
const RESULT: Bounds = Bounds { limb: 1001, value: 2500 };

macro_rules! test_vector {
    ($architecture:literal, $module:ident, $vector:ident) => {
        #[cfg(target_arch = $architecture)]
        mod $module {
            use super::*;
            use crate::fma::vector::$module::$vector;

            #[test]
            fn extreme_limbs_agree_with_arkworks_in_every_field() {
                if $vector::available() {
                    check_field::<$vector, ark_bn254::Fr, 5, 4>();
                    check_field::<$vector, ark_bn254::Fq, 5, 4>();
                    check_field::<$vector, ark_bls12_381::Fr, 5, 4>();
                    check_field::<$vector, ark_bls12_381::Fq, 8, 6>();
                }
            }

            #[test]
            fn extreme_coordinates_add_as_they_do_portably() {
                if let Some(kernels) = Fma::<$vector>::detect() {
                    check_additions::<ark_bn254::g1::Config, 5, 4>(kernels);
                    check_additions::<ark_bls12_381::g1::Config, 8, 6>(kernels);
                }
            }

            #[test]
            fn a_product_that_could_be_inexact_is_refused_whatever_its_values() {
                if $vector::available() {
                    let zero = Lanes::<$vector, ark_bls12_381::Fr, 5>::recall(&bytemuck::zeroed(), LOOSE);
                    assert!(std::panic::catch_unwind(|| _ = zero.square()).is_err());
                }
            }
        }
    };
}
test_vector!("x86_64", avx2, Avx2);
test_vector!("x86_64", avx512, Avx512);
test_vector!("aarch64", neon, Neon);

fn check_field<V: Vector, F: Modulus<N>, const N: usize, const W: usize>() {
    let over_r = F::from(2u8).pow([u64::from(F::BITS) * N as u64]).inverse().unwrap();
    let inputs = [FACTOR, FACTOR, LOOSE].map(limbs::<V, F, N>);
    let mut runner = TestRunner::new(ProptestConfig::with_cases(3000));
    let outcome = runner.run(&inputs, |inputs| {
        let [a, b, c] = inputs.each_ref().map(|limbs| value::<F, N>(limbs));
        let [x, y, z] = inputs.map(|limbs| limbs.map(|limb| V::splat(limb as f64)));
        let (results, words) = in_lanes!(V, {
            let [x, y, z] = [Lanes::<V, F, N>::recall(&x, FACTOR), Lanes::recall(&y, FACTOR), Lanes::recall(&z, LOOSE)];
            let reduced = z.reduce();
            let results = [
                (x * y).keep(RESULT),
                x.square().keep(RESULT),
                x.share().times(y).keep(RESULT),
                reduced.keep(REDUCED),
                y.times(&reduced.spread()).keep(RESULT),
                x.shifted_from(32, y.scale_add(Limb::constant(2), x)).keep(REDUCED),
            ];
            (results, z.to_words::<W>())
        });
        let results = results.map(|limbs| value::<F, N>(&limbs.map(|limb| limb.lanes()[V::LANES - 1] as i64)));
        let shifted = b.double() + a - a * F::from(1u64 << 32);
        prop_assert_eq!(results, [a * b * over_r, a * a * over_r, a * b * over_r, c, b * c * over_r, shifted]);
        prop_assert_eq!(words.map(|word| word.lanes()[0].to_bits()).to_vec(), c.into_bigint().as_ref().to_vec());
        Ok(())
    });
    outcome.unwrap();
}

/// Limbs within bounds: mostly at an end of their range, or at a tie of the rounding, or next to a multiple of p.
fn limbs<V: Vector, F: Modulus<N>, const N: usize>(bounds: Bounds) -> impl Strategy<Value = [i64; N]> {
    let limb = |index| {
        let size = Lanes::<V, F, N>::limb_size(bounds, index);
        let tie = size.min(1 << (F::BITS - 1));
        let edges = vec![size, -size, size - 1, 1 - size, tie, -tie, tie - 1, 1 - tie, 0, 1, -1];
        prop_oneof![3 => prop::sample::select(edges), 1 => -size..=size]
    };
    let times = bounds.value / 1000;
    let near_a_multiple = (-times..=times, -2..=2i64).prop_map(|(times, offset)| {
        let mut limbs = F::P.map(|limb| limb * times);
        limbs[0] += offset;
        limbs
    });
    prop_oneof![7 => std::array::from_fn::<_, N, _>(limb), 1 => near_a_multiple]
}

fn value<F: Modulus<N>, const N: usize>(limbs: &[i64; N]) -> F {
    limbs.iter().rfold(F::ZERO, |higher, &limb| higher * F::from(1u64 << F::BITS) + F::from(limb))
}

/// A chord's formulas do not need their points to be on the curve, so coordinates can have any bits.
fn check_additions<G, const N: usize, const W: usize>(kernels: &dyn Kernels<G>)
where
    G: Stored<Point = [[u64; W]; 2], BaseField: Modulus<N> + Coordinate<Words = [u64; W]>>,
{
    let points =
        || prop::collection::vec([coordinate::<G::BaseField, N, W>(), coordinate::<G::BaseField, N, W>()], LANES);
    let outcome = TestRunner::new(ProptestConfig::with_cases(1000)).run(&(points(), points(), any::<u8>()), |inputs| {
        let (sums, bases, signs) = inputs;
        let groups = &[std::array::from_fn(|lane| Addition::new(lane, lane, signs >> lane & 1 == 1))];
        let add = |kernels: &dyn Kernels<G>| {
            let (mut sums, scratch) = (sums.clone(), &mut scratch(kernels));
            Batch { sums: &mut sums, bases: &bases, groups, base_groups: 1, scratch, ahead: Ahead::default() }
                .run(kernels);
            sums
        };
        prop_assert_eq!(add(kernels), add(&Portable));
        Ok(())
    });
    outcome.unwrap();
}

/// Words below p, whose limbs are mostly all ones, all zeros or a tie. The lowest is not zero, which marks infinity.
fn coordinate<F: Modulus<N>, const N: usize, const W: usize>() -> impl Strategy<Value = [u64; W]> {
    let limb = |index| {
        let (min, max) = (i64::from(index == 0), if index + 1 < N { (1 << F::BITS) - 1 } else { F::P[N - 1] - 2 });
        prop_oneof![prop::sample::select(vec![min, max, max / 2, max / 2 + 1]), min..=max]
    };
    let any = std::array::from_fn::<_, N, _>(limb).prop_map(|limbs| value::<F, N>(&limbs));
    prop_oneof![15 => any, 1 => (1..1000u64).prop_map(|below_p| -F::from(below_p))]
        .prop_map(|value| bytemuck::pod_read_unaligned(&value.into_bigint().to_bytes_le()))
}
