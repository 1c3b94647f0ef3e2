//! The MSM and key generation against arkworks, on both curves and every backend.

use ark_ec::short_weierstrass::{Projective, SWCurveConfig};
use ark_ec::{CurveGroup, ScalarMul};
use ark_ff::{AdditiveGroup, Field, PrimeField, UniformRand};
use ark_std::rand::Rng;
use ark_std::rand::seq::SliceRandom;
use ark_std::test_rng;
use tutti_kernels::{Backend, Bases, Group, PreparedBases, ShiftedBases, Shifting};

type Bn254 = ark_bn254::g1::Config;
type Bls12_381 = ark_bls12_381::g1::Config;

/// Scalars of every kind that takes its own path through the digits or the buckets.
fn skewed<F: PrimeField>(len: usize) -> Vec<(&'static str, Vec<F>)> {
    let rng = &mut test_rng();
    let few: Vec<F> = (0..16).map(|_| F::rand(rng)).collect();
    let many: Vec<F> = (0..1000).map(|_| F::rand(rng)).collect();
    let half = F::from(F::MODULUS_MINUS_ONE_DIV_TWO);
    let mut edges = vec![F::ZERO, F::ONE, -F::ONE, half, half + F::ONE, half - F::ONE];
    edges.extend((0..256).flat_map(|bit| [F::ONE, -F::ONE].map(|sign| sign * F::from(2).pow([bit]))));
    // In windows of any one width, the digits that take the first bucket and the last.
    for width in 5..=17 {
        let repeated = |digit: i64| (0..250 / width).fold(F::ZERO, |sum, _| sum * F::from(1 << width) + F::from(digit));
        edges.extend([1, -1, 1 << (width - 1), -1 << (width - 1), (1 << (width - 1)) - 1].map(repeated));
    }
    vec![
        ("random", (0..len).map(|_| F::rand(rng)).collect()),
        ("zeros", vec![F::ZERO; len]),
        ("ones", vec![F::ONE; len]),
        ("one value", vec![few[0]; len]),
        ("bits", (0..len).map(|_| F::from(rng.gen_bool(0.5))).collect()),
        ("small", (0..len).map(|_| F::from(rng.r#gen::<i32>())).collect()),
        ("few values", (0..len).map(|_| *few.choose(rng).unwrap()).collect()),
        ("many values", (0..len).map(|_| *many.choose(rng).unwrap()).collect()),
        ("pairs", (0..len).map(|i| many[i / 2 % 1000] + F::from(i as u64 / 2000)).collect()),
        ("edges", (0..len).map(|_| *edges.choose(rng).unwrap()).collect()),
        ("equal tail", (0..len).map(|i| if i < len / 3 { F::rand(rng) } else { few[1] }).collect()),
        ("zero tail", (0..len).map(|i| if i < len / 3 { F::rand(rng) } else { F::ZERO }).collect()),
    ]
}

/// The logarithms of bases: distinct points, and equal, opposite and infinite ones.
fn logarithms<F: PrimeField>(len: usize) -> Vec<(&'static str, Vec<F>)> {
    let rng = &mut test_rng();
    let one = F::rand(rng);
    vec![
        ("distinct", (0..len).map(|_| F::rand(rng).square()).collect()),
        ("equal", vec![one; len]),
        ("close", (0..len).map(|_| one * F::from(rng.gen_range(-2..=2))).collect()),
        ("few infinite", (0..len).map(|i| if i % 1500 == 1 { F::ZERO } else { F::rand(rng) }).collect()),
    ]
}

fn on_every_backend(threads: &[usize], check: impl Fn(&str) + Sync) {
    for backend in Backend::available() {
        threads.iter().for_each(|&threads| backend.run(threads, || check(&format!("{backend} on {threads} threads"))));
    }
}

/// A copy, in the current backend's form.
fn prepared<G: Group>(bases: &Bases<G>) -> PreparedBases<G> {
    Bases::read(bases.len(), &bytes(bases)[..]).unwrap().into()
}

/// Shifts the bases in parts, with each backend making one in turn.
fn shifted<G: Group>(bases: &Bases<G>, copies_max: usize) -> ShiftedBases<G> {
    let bases = &prepared(bases);
    let mut shifting = Shifting::new(bases.len(), copies_max);
    for (backend, share) in Backend::available().iter().rev().zip(0..).map(|(backend, k)| (backend, 1 + 20 * k)).cycle()
    {
        match backend.run(4, || shifting.advance(bases, 1 + bases.len() / (3 * share))) {
            Ok(shifted) => return shifted,
            Err(unfinished) => shifting = unfinished,
        }
    }
    unreachable!("there is a backend")
}

fn sums_are_right<G: Group>(len: usize, kinds_of_bases: usize, threads: &[usize]) {
    for (bases_kind, logarithms) in logarithms::<G::ScalarField>(len).into_iter().take(kinds_of_bases) {
        let bases = Bases::<G>::multiples_of_generator(&logarithms);
        let tables = || (prepared(&bases), [1, 4, 64].map(|copies_max| shifted(&bases, copies_max)));
        // A backend may hold its tables' points in a form of its own.
        let tables = Vec::from_iter(Backend::available().iter().map(|&backend| (backend, backend.run(1, tables))));
        for (kind, scalars) in skewed::<G::ScalarField>(len) {
            let expected = G::GENERATOR * scalars.iter().zip(&logarithms).map(|(a, b)| *a * b).sum::<G::ScalarField>();
            on_every_backend(threads, |how| {
                let (_, (prepared, shifted)) = tables.iter().find(|(maker, _)| *maker == Backend::current()).unwrap();
                let sums = [bases.msm(&scalars), prepared.msm(&scalars)].into_iter();
                let sums = Vec::from_iter(sums.chain(shifted.iter().map(|table| table.msm(&scalars))));
                assert_eq!(sums, [expected; 5], "{len} {kind} scalars, {bases_kind} bases, {how}");
                let scalar = |index: usize| scalars.get(index).copied().unwrap_or_default();
                let sums = [prepared.msm_with_repeats(scalar), shifted[1].msm_with_repeats(scalar)];
                assert_eq!(sums, [expected; 2], "{len} {kind} scalars that may repeat, {bases_kind} bases, {how}");
            });
        }
    }
}

#[test]
fn small_sums_are_right_for_all_scalars_and_points() {
    for len in [0, 1, 4, 17, 64, 300] {
        sums_are_right::<Bn254>(len, 4, &[1, 3]);
        sums_are_right::<Bls12_381>(len, 4, &[2]);
    }
}

#[test]
fn sums_of_many_batches_are_right_for_all_scalars_and_points() {
    sums_are_right::<Bn254>(5000, 4, &[2]);
    sums_are_right::<Bls12_381>(2500, 4, &[2]);
}

/// The points of many equal last scalars are summed apart from the others, in batches of 1,024.
#[test]
fn equal_last_scalars_are_right_at_every_boundary() {
    let rng = &mut test_rng();
    for (kind, logarithms) in logarithms::<ark_bn254::Fr>(3200) {
        let bases = Bases::<Bn254>::multiples_of_generator(&logarithms);
        let shifted = shifted(&bases, 4);
        for (head, tail) in [(0, 1024), (1, 1023), (15, 1024), (16, 1025), (17, 2048), (1024, 2049), (100, 3073)] {
            let mut scalars: Vec<_> = (0..head).map(|_| ark_bn254::Fr::rand(rng)).collect();
            scalars.resize(head + tail, ark_bn254::Fr::rand(rng));
            let expected =
                Bn254::GENERATOR * scalars.iter().zip(&logarithms).map(|(a, b)| *a * b).sum::<ark_bn254::Fr>();
            on_every_backend(&[2], |how| {
                assert_eq!(
                    [bases.msm(&scalars), shifted.msm(&scalars)],
                    [expected; 2],
                    "{head}, {tail}, {kind}, {how}"
                );
            });
        }
    }
}

#[test]
fn sums_are_right_with_wide_windows_and_with_more_threads_than_windows() {
    sums_are_right::<Bn254>(1 << 16, 1, &[4]);
    sums_are_right::<Bn254>(9000, 1, &[120]);
}

fn sets_add_up<G: Group>(len: usize) {
    let rng = &mut test_rng();
    for (kind, logarithms) in logarithms::<G::ScalarField>(len) {
        let bases = Bases::<G>::multiples_of_generator(&logarithms);
        let mut set = |_| Vec::from_iter((0..rng.gen_range(1..5)).map(|_| rng.gen_range(0..len as u32)));
        let sets: Vec<_> = (0..prepared(&bases).sums_max()).map(&mut set).collect();
        let ends = sets.iter().scan(0, |end, set| Some(*end + set.len() as u32).inspect(|&next| *end = next));
        let bounds: Vec<_> = [0].into_iter().chain(ends).collect();
        let sums: Vec<_> = sets.iter().map(|set| set.iter().map(|&k| logarithms[k as usize]).sum()).collect();
        let expected = bytes(&Bases::<G>::multiples_of_generator(&sums));
        on_every_backend(&[2], |how| {
            let mut written = Vec::new();
            prepared(&bases).sums(&bounds, &sets.concat()).write(&mut written).unwrap();
            assert!(written == expected, "{kind}, {how}");
        });
        let shifted_sums = || shifted(&bases, 3).sums(&bounds, &sets.concat());
        let expected = G::GENERATOR * sums.iter().map(|sum| sum.square()).sum::<G::ScalarField>();
        on_every_backend(&[1], |how| assert_eq!(shifted_sums().msm(&sums), expected, "{kind}, {how}"));
    }
}

#[test]
fn sets_of_any_points_add_up() {
    for len in [4, 8192] {
        sets_add_up::<Bn254>(len);
        sets_add_up::<Bls12_381>(len);
    }
}

fn bytes<G: Group>(bases: &Bases<G>) -> Vec<u8> {
    let mut bytes = Vec::new();
    bases.write(&mut bytes).unwrap();
    bytes
}

fn multiples_are_right<G: Group>(len: usize) {
    for (kind, scalars) in skewed::<G::ScalarField>(len) {
        let expected = Projective::from(G::GENERATOR).batch_mul(&scalars);
        on_every_backend(&[2], |how| {
            let written = bytes(&Bases::<G>::multiples_of_generator(&scalars));
            assert!(written == bytes(&Bases::from_points(&expected)), "{len} {kind} scalars, {how}");
            let read = Bases::<G>::read(len, &written[..]).unwrap();
            assert!((0..len).all(|index| read.point(index) == expected[index]));
            let mut written_again = Vec::new();
            PreparedBases::from(read).write(&mut written_again).unwrap();
            assert!(written_again == written, "{len} {kind} scalars, prepared by {how}");
        });
    }
}

#[test]
fn keys_are_the_same_bytes_on_every_backend() {
    for len in [0, 4, 100, 4200] {
        multiples_are_right::<Bn254>(len);
        multiples_are_right::<Bls12_381>(len);
    }
}

#[test]
fn the_stored_form_is_pinned() {
    // The generator is (1, 2), and a coordinate is stored times 2^260.
    let stored = bytes(&Bases::from_points(&[
        Projective::<Bn254>::from(ark_bn254::G1Affine::new(1.into(), 2.into())).into_affine()
    ]));
    let x = ark_bn254::Fq::from_le_bytes_mod_order(&stored[..32]);
    let y = ark_bn254::Fq::from_le_bytes_mod_order(&stored[32..]);
    assert_eq!((x, y), (ark_bn254::Fq::from(2).pow([260]), x.double()));
}

fn damage_is_survived<G: Group>() {
    let rng = &mut test_rng();
    let scalars = skewed::<G::ScalarField>(40).swap_remove(0).1;
    let sound = bytes(&Bases::<G>::multiples_of_generator(&scalars));
    assert!(Bases::<G>::read(41, &sound[..]).is_err());
    for _ in 0..20 {
        let (mut damaged, start) = (sound.clone(), rng.gen_range(0..sound.len()));
        let (len, fill) = (rng.gen_range(1..400), [0, 0xff, rng.r#gen()][rng.gen_range(0..3)]);
        damaged[start..].iter_mut().take(len).for_each(|byte| *byte = fill);
        let bases = Bases::<G>::read(40, &damaged[..]).unwrap();
        on_every_backend(&[1], |_| {
            _ = [bases.msm(&scalars), prepared(&bases).msm(&scalars)].map(|sum| sum.into_affine())
        });
    }
}

#[test]
fn damaged_bases_give_a_wrong_sum_and_no_panic() {
    damage_is_survived::<Bn254>();
    damage_is_survived::<Bls12_381>();
}
