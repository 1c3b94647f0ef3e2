//! Batches of additions, and buckets, at the edges that random points and scalars never reach.

use ark_ec::short_weierstrass::SWCurveConfig;
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField, UniformRand};
use ark_std::rand::rngs::StdRng;
use ark_std::rand::seq::SliceRandom;
use ark_std::rand::{Rng, SeedableRng};
use proptest::prelude::{ProptestConfig, proptest};

use super::buckets::{QUEUE_LEN_MAX, Workspace};
use super::plan::{Plan, Windows};
use super::stored_adder;
use crate::backend::HasKernels;
use crate::element::coordinate::Coordinate;
use crate::element::stored::{Stored, Words};
use crate::interface::batch::{Addition, Ahead, Batch, LANES, pad, scratch};
use crate::interface::form::Adder;
use crate::{Backend, Bases, Group};

type Bn254 = ark_bn254::g1::Config;
type Bls12_381 = ark_bls12_381::g1::Config;

/// True coordinates. The formulas do not mention the curve's constant, so any pair will do. A y of zero is infinity.
type Pair<G> = [<G as ark_ec::CurveConfig>::BaseField; 2];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn additions_are_right_when_limbs_are_at_their_edges(seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        for _ in 0..20 {
            check_batch::<Bn254>(rng);
            check_batch::<Bls12_381>(rng);
        }
    }
}

fn check_batch<G: Group>(rng: &mut StdRng) {
    let base_groups = rng.gen_range(0..3);
    let len = LANES * base_groups + rng.gen_range(1..20);
    // The backends in doubles leave a batch to the portable code if any coordinate is above p.
    let sum_bound = *[1, 4].choose(rng).unwrap();
    let special = rng.gen_range(0..4 * len);

    let mut sums = vec![bytemuck::Zeroable::zeroed(); 2 * len];
    let (mut bases, mut additions, mut expected) = (Vec::new(), Vec::new(), Vec::new());
    for target in 0..len {
        let [first, second] = if target == special { special_operands::<G>(rng) } else { operands::<G>(rng) };
        sums[target] = lazily_stored::<G>(first, sum_bound, rng);
        if target < LANES * base_groups {
            let subtracts = rng.r#gen();
            bases.push(lazily_stored::<G>([second[0], second[1].negated_if(subtracts)], 1, rng));
            additions.push(Addition::new(target, target, subtracts));
        } else {
            sums[len + target] = lazily_stored::<G>(second, sum_bound, rng);
            additions.push(Addition::new(target, len + target, false));
        }
        expected.push(G::load(&lazily_stored::<G>(plain_sum::<G>(first, second), 1, rng)));
    }
    pad(&mut additions);

    for &backend in Backend::available() {
        let kernels = G::kernels(backend).unwrap();
        let (sums, scratch) = (&mut sums.clone(), &mut scratch(kernels));
        let groups = additions.as_chunks().0;
        Batch { sums, bases: &bases, groups, base_groups, scratch, ahead: Ahead::default() }.run(kernels);
        assert_eq!(Vec::from_iter(sums[..len].iter().map(G::load)), expected, "{backend}");
        assert!(sums.iter().flat_map(AsRef::as_ref).all(|&words| G::BaseField::is_below(words, 4)), "{backend}");
    }
    for &backend in Backend::available() {
        let Some(form) = G::own_form(backend) else { continue };
        let adder = Adder { kernels: G::kernels(backend).unwrap(), form: Some(form) };
        let [sums, bases] =
            &mut [&sums, &bases].map(|points| Vec::from_iter(points.iter().map(|point| form.encode(point))));
        let (groups, scratch) = (additions.as_chunks().0, &mut adder.scratch());
        adder.run(Batch { sums, bases, groups, base_groups, scratch, ahead: Ahead::default() });
        let loaded = |sums: &[G::Point]| Vec::from_iter(sums[..len].iter().map(|sum| adder.load(sum)));
        assert_eq!(loaded(sums), expected, "{backend}, in its own form");
        adder.rotate(sums);
        assert_eq!(loaded(sums), Vec::from_iter(expected.iter().map(G::endomorphism_affine)), "{backend}, rotated");
    }
}

/// Two points whose own coordinates are at edges, or else whose slope and sum are.
fn operands<G: Group>(rng: &mut StdRng) -> [Pair<G>; 2] {
    loop {
        let [a, b, c, d] = std::array::from_fn(|_| edge::<G>(rng));
        let points = if rng.r#gen() {
            [[a, b], [c, d]]
        } else {
            let (slope, x2, x3, y3) = (a, b, c, d);
            let (x1, y2) = (slope.square() - x2 - x3, slope * (x2 - x3) - y3);
            [[x1, y2 + slope * (x1 - x2)], [x2, y2]]
        };
        if points[0][0] != points[1][0] && points.iter().all(|[_, y]| *y != G::BaseField::ZERO) {
            return points;
        }
    }
}

/// A doubling, a cancellation, or infinity on either side or both.
fn special_operands<G: Group>(rng: &mut StdRng) -> [Pair<G>; 2] {
    let ([point @ [x, y], _], infinity) = (operands::<G>(rng), [G::BaseField::ZERO; 2]);
    *[[point, point], [point, [x, -y]], [point, infinity], [infinity, point], [infinity; 2]].choose(rng).unwrap()
}

/// A coordinate whose stored form, or that of its negative, has limbs of nearly all zeros or all ones.
fn edge<G: Group>(rng: &mut StdRng) -> G::BaseField {
    let limb_bits = *[44, 48, 52, 64].choose(rng).unwrap();
    let mut bits = Vec::new();
    while bits.len() < G::BaseField::MODULUS_BIT_SIZE as usize {
        let limb = *[0, 0, 1, u64::MAX, u64::MAX, 1 << (limb_bits - 1), rng.r#gen()].choose(rng).unwrap();
        bits.extend((0..limb_bits).map(|bit| limb >> bit & 1 == 1));
    }
    // Lanes give up on a y whose lowest limb is zero, since it may be infinity.
    bits[0] |= rng.gen_bool(0.95);
    bits.truncate(G::BaseField::MODULUS_BIT_SIZE as usize);
    let stored = <G::BaseField as PrimeField>::BigInt::from_bits_le(&bits);
    let value = G::BaseField::from_words(words::<G>(stored)) * G::UNSCALE;
    value.negated_if(rng.r#gen())
}

/// The stored form, with each coordinate raised by a multiple of p that keeps it below `bound` p.
fn lazily_stored<G: Group>(point: Pair<G>, bound: usize, rng: &mut StdRng) -> G::Point {
    let mut stored = G::join(point.map(|coordinate| coordinate / G::UNSCALE));
    if point[1] == G::BaseField::ZERO {
        return stored;
    }
    for coordinate in stored.as_mut() {
        let mut raised = <G::BaseField as PrimeField>::BigInt::default();
        bytemuck::cast_slice_mut(raised.as_mut()).copy_from_slice(bytemuck::bytes_of(coordinate));
        (0..rng.gen_range(0..bound)).for_each(|_| _ = raised.add_with_carry(&G::BaseField::MODULUS));
        *coordinate = words::<G>(raised);
    }
    stored
}

fn words<G: Stored>(integer: impl BigInteger) -> Words<G> {
    bytemuck::pod_read_unaligned(&integer.to_bytes_le())
}

fn plain_sum<G: Group>(first @ [x1, y1]: Pair<G>, second @ [x2, y2]: Pair<G>) -> Pair<G> {
    let zero = G::BaseField::ZERO;
    let slope = match () {
        () if y1 == zero => return second,
        () if y2 == zero => return first,
        () if x1 != x2 => (y2 - y1) / (x2 - x1),
        () if y1 == y2 => (x1.square().double() + x1.square()) / y1.double(),
        () => return [zero; 2],
    };
    let x3 = slope.square() - x1 - x2;
    [x3, slope * (x1 - x3) - y1]
}

/// Tags start again about every 255 batches, and a bucket that has rested for that long must keep its sum.
#[test]
fn buckets_are_right_under_changing_skews_and_after_their_tags_wrap() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut batch = |index: usize| {
        let len = if index % 255 < 12 { *[1, 200, 1000].choose(rng).unwrap() } else { 2 };
        let (first, spread) = (index % 255, *[1, 2, 50, 700].choose(rng).unwrap());
        let addition = |_| Addition::new(first + rng.gen_range(0..spread), rng.gen_range(0..4096), rng.r#gen());
        Vec::from_iter((0..len).map(addition))
    };
    check_buckets(&Vec::from_iter((0..800).map(&mut batch)));
}

/// Two points for each bucket make the most spares, and those all return to buckets that are taken.
#[test]
fn the_longest_queues_have_room_for_their_spares() {
    let batch = |index: usize| {
        let (buckets, first) = (QUEUE_LEN_MAX / [2, 3, QUEUE_LEN_MAX][index / 12], 97 * index);
        Vec::from_iter((0..QUEUE_LEN_MAX).map(|k| Addition::new(k % buckets, (first + k) % 4096, false)))
    };
    check_buckets(&Vec::from_iter((0..36).map(batch)));
}

fn check_buckets(batches: &[Vec<Addition>]) {
    const BITS: usize = 10;
    let rng = &mut StdRng::seed_from_u64(1);
    let logarithms: Vec<_> = (0..4096).map(|_| ark_bn254::Fr::rand(rng)).collect();
    let bases = Bases::<Bn254>::multiples_of_generator(&logarithms);
    let term = |addition: &Addition| {
        let weight = addition.target() as i64 + 1;
        logarithms[addition.source()] * ark_bn254::Fr::from(if addition.subtracts() { -weight } else { weight })
    };
    let logarithm: ark_bn254::Fr = batches.iter().flatten().map(term).sum();
    let expected = Bn254::GENERATOR * logarithm;

    for &backend in Backend::available() {
        let mut workspace = Workspace::default();
        let adder = Adder::of_stored(Bn254::kernels(backend).unwrap());
        let mut buckets = workspace.buckets::<Bn254>(1 << BITS, &bases.points, &adder);
        for batch in batches {
            buckets.queue().extend(batch);
            buckets.advance(&[]);
        }
        assert_eq!(buckets.weighted_sums(BITS, 0), [expected], "{backend}");
    }
}

/// The halves are largest where the scalar's nearest point of the lattice changes. That is at the corners of a cell,
/// (±v₁ ± v₂) / 2, and in the middles of its sides.
fn check_halves_at_their_largest<G: Group>() {
    let rng = &mut StdRng::seed_from_u64(1);
    let [n11, n12, n21, n22] = G::SCALAR_DECOMP_COEFFS.map(|(is_positive, size)| {
        let half = G::ScalarField::from(size >> 1);
        if is_positive { half } else { -half }
    });
    let mut steps = |count: i64| G::ScalarField::from(rng.gen_range(-count..=count));
    let mut scalar =
        |_| steps(1) * (n11 + G::LAMBDA * n12) + steps(1) * (n21 + G::LAMBDA * n22) + steps(2) + steps(2) * G::LAMBDA;
    let scalars = Vec::from_iter((0..1100).map(&mut scalar));
    let logarithms = Vec::from_iter((0..scalars.len()).map(|_| G::ScalarField::rand(rng)));
    let bases = Bases::<G>::multiples_of_generator(&logarithms);
    let expected = G::GENERATOR * scalars.iter().zip(&logarithms).map(|(a, b)| *a * b).sum::<G::ScalarField>();

    for &backend in Backend::available() {
        for windows in Windows::all_split(G::ScalarField::MODULUS_BIT_SIZE as usize) {
            let plan = |_, _| Plan::shifted(windows, windows.count, 1);
            let sum = backend
                .run(1, || super::msm::<G>(&stored_adder(), &bases.points, bases.len(), &scalars, scalars.len(), plan));
            assert_eq!(sum, expected, "{backend}, {windows:?}");
        }
    }
}

#[test]
fn the_largest_halves_fit_in_windows_of_every_width() {
    check_halves_at_their_largest::<Bn254>();
    check_halves_at_their_largest::<Bls12_381>();
}

#[test]
fn digits_at_the_edges_of_bands_count_once() {
    check_bands(Windows::even(255, 1 << 17).last().unwrap(), 8, 13);
    check_bands(Windows::wide(255, 1 << 20).unwrap(), 1, 18);
}

fn check_bands(windows: Windows, threads: usize, band_bits: usize) {
    type Fr = ark_bls12_381::Fr;
    let digits = (0..=16).flat_map(|band| [-1, 0, 1, 2].map(|offset| Fr::from((band << band_bits) + offset)));
    let in_windows =
        |digit: Fr| [0, 1, 8, 14].map(|window| digit * Fr::from(2).pow([windows.span(0).len() as u64 * window]));
    let scalars = Vec::from_iter(digits.flat_map(in_windows));
    let rng = &mut StdRng::seed_from_u64(0);
    let logarithms = Vec::from_iter(scalars.iter().map(|_| Fr::rand(rng)));
    let bases = Bases::<Bls12_381>::multiples_of_generator(&logarithms);
    let expected = Bls12_381::GENERATOR * scalars.iter().zip(&logarithms).map(|(a, b)| *a * b).sum::<Fr>();

    let plan = |_, _| Plan::shifted(windows, windows.count, threads);
    assert!(plan(0, true).tasks().all(|(_, band)| band.len() == 1 << band_bits));
    for &backend in Backend::available() {
        let sum = backend.run(3, || {
            super::msm::<Bls12_381>(&stored_adder(), &bases.points, bases.len(), &scalars, scalars.len(), plan)
        });
        assert_eq!(sum, expected, "{backend}");
    }
}
