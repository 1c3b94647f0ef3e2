//! The work on single points, against arkworks, on every backend.

use ark_ec::short_weierstrass::{Affine, Projective, SWCurveConfig};
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};
use ark_poly::{EvaluationDomain, Radix2EvaluationDomain};
use proptest::prelude::*;
use tutti_kernels::{Backend, BadPoint, Bases, Branchless, Flaw, Group, Secret};

type Bn254 = ark_bn254::g1::Config;
type Bls12_381 = ark_bls12_381::g1::Config;

fn on_every_backend(test: impl Fn() + Sync) {
    Backend::available().iter().for_each(|backend| backend.run(2, &test));
}

fn points<G: Group>(bases: &Bases<G>) -> Vec<Affine<G>> {
    (0..bases.len()).map(|index| bases.point(index)).collect()
}

fn bytes<G: Group>(bases: &Bases<G>) -> Vec<u8> {
    let mut bytes = Vec::new();
    bases.write(&mut bytes).unwrap();
    bytes
}

fn powers<F: Field>(first: F, ratio: F, len: usize) -> Vec<F> {
    std::iter::successors(Some(first), |power| Some(*power * ratio)).take(len).collect()
}

fn check_powers<G: Group>(first: G::ScalarField, ratio: G::ScalarField, len: usize) {
    let mut logs = powers(G::ScalarField::from(3), G::ScalarField::from(77), len);
    logs[len / 2] *= G::ScalarField::from(len % 2 == 1); // Infinity.
    let products: Vec<_> = logs.iter().zip(powers(first, ratio, len)).map(|(log, power)| power * log).collect();
    on_every_backend(|| {
        let bases = Bases::<G>::multiples_of_generator(&logs).times_powers(
            len,
            1,
            &Secret::known(first),
            &Secret::known(ratio),
        );
        assert!(bytes(&bases) == bytes(&Bases::<G>::multiples_of_generator(&products)), "{first}·{ratio}^j");
    });
}

#[test]
fn special_scalars_multiply_as_others_do() {
    fn check<G: Group>() {
        let (one, lambda) = (G::ScalarField::ONE, G::LAMBDA);
        for small in (0..18).map(G::ScalarField::from) {
            check_powers::<G>(small, -lambda, 7);
            check_powers::<G>(small * lambda + one + one, -one, 2);
        }
        check_powers::<G>(one, one + one, 2049 + 8);
    }
    check::<Bn254>();
    check::<Bls12_381>();
}

#[test]
fn rows_of_any_width_take_their_own_powers() {
    let [down, across] = [1234, 5678].map(ark_bn254::Fr::from);
    for (width, rows) in [(2, 1100), (3, 700), (2500, 2)] {
        let logs: Vec<_> = (0..rows).flat_map(|row| powers(down.pow([9 + row]), across, width)).collect();
        let ones = Bases::from_points(&vec![Affine::<Bn254>::generator(); logs.len()]);
        let products = ones.times_powers(width, 9, &Secret::known(down), &Secret::known(across));
        assert!(bytes(&products) == bytes(&Bases::<Bn254>::multiples_of_generator(&logs)), "rows of {width}");
    }
}

fn check_one_point<G: SWCurveConfig<ScalarField: tutti_kernels::Scalar, BaseField: Branchless, ZeroFlag = ()>>(
    bytes: &[u8],
) {
    let point = (Affine::<G>::generator() * G::ScalarField::from(5)).into_affine();
    let one = G::ScalarField::ONE;
    for scalar in [G::ScalarField::from_le_bytes_mod_order(bytes), G::ScalarField::ZERO, one, -one] {
        assert_eq!(Secret::known(scalar).times_point(point), point * scalar);
        assert_eq!(Secret::known(one).reveal_plus(scalar, &Secret::known(scalar).pow(6)), one + scalar.pow([7]));
    }
}

fn check_encodings<G: Group>(seed: &[u8], len: usize) {
    let log = G::ScalarField::from_le_bytes_mod_order(seed);
    let bases = Bases::<G>::multiples_of_generator(&powers(log, log, len));
    let padded = |coordinate: G::BaseField| {
        let bytes = coordinate.into_bigint().to_bytes_be();
        [vec![0; 64 - bytes.len()], bytes].concat()
    };
    let plain: Vec<u8> = points(&bases).iter().flat_map(|point| [point.x, point.y].map(padded).concat()).collect();
    on_every_backend(|| {
        let read = Bases::<G>::decompress(&bases.compress()).unwrap();
        assert!(bytes(&read) == bytes(&bases));
        let mut encoded = Vec::new();
        read.encode_plain(64, |bytes| encoded.extend_from_slice(bytes));
        assert!(encoded == plain);
    });
}

/// Any x gets arkworks' verdict, wherever it stands among good points.
fn check_any_x<G: Group>(x: G::BaseField, index: usize) {
    let flaw = match Affine::<G>::get_point_from_x_unchecked(x, true) {
        None => Some(Flaw::OffCurve),
        Some(point) => (!point.is_in_correct_subgroup_assuming_on_curve()).then_some(Flaw::OutsideSubgroup),
    };
    let mut encoding = x.into_bigint().to_bytes_be();
    encoding[0] |= 0x80;
    check_flaw::<G>(&encoding, index, flaw);
}

fn check_flaw<G: Group>(encoding: &[u8], index: usize, flaw: Option<Flaw>) {
    let mut bytes = Bases::from_points(&vec![Affine::<G>::generator(); index + 3]).compress();
    bytes[index * encoding.len()..][..encoding.len()].copy_from_slice(encoding);
    on_every_backend(|| assert_eq!(Bases::<G>::decompress(&bytes).err(), flaw.map(|flaw| BadPoint { index, flaw })));
}

#[test]
fn infinity_and_unreduced_coordinates_are_refused() {
    fn check<G: Group>() {
        let modulus = G::BaseField::MODULUS.to_bytes_be();
        check_flaw::<G>(&modulus, 2050, Some(Flaw::OutOfRange));
        check_flaw::<G>(&vec![0; modulus.len()], 9, Some(Flaw::Infinity));
    }
    check::<Bn254>();
    check::<Bls12_381>();
}

/// Small orders are the cases that the formulas do not cover, and that a check of sums could miss.
#[test]
fn a_part_of_any_small_order_is_outside_the_subgroup() {
    let order_3 = Affine::<Bls12_381>::new_unchecked(0.into(), 2.into());
    let stray = (1..).find_map(|x| Affine::<Bls12_381>::get_point_from_x_unchecked(x.into(), true)).unwrap();
    let torsion = Bls12_381::mul_affine(&stray, &ark_bls12_381::Fr::MODULUS.0).into_affine();
    let order_11 = torsion.mul_bigint([0xd201_0000_0001_0001 / 11]).into_affine();
    for part in [order_3, order_11, torsion] {
        assert!(!part.is_zero());
        for point in [part, (part + Affine::generator()).into_affine()] {
            check_any_x::<Bls12_381>(point.x, 5);
        }
    }
}

fn check_fft<G: Group>(logs: &[G::ScalarField], columns: usize) {
    let domain = Radix2EvaluationDomain::<G::ScalarField>::new(logs.len() / columns).unwrap();
    let column = |first: usize| domain.ifft(&logs[first..].iter().step_by(columns).copied().collect::<Vec<_>>());
    let by_column: Vec<_> = (0..columns).map(column).collect();
    let expected: Vec<_> = (0..logs.len()).map(|index| by_column[index % columns][index / columns]).collect();
    on_every_backend(|| {
        let result = Bases::<G>::multiples_of_generator(logs).inverse_fft(columns);
        assert!(bytes(&result) == bytes(&Bases::<G>::multiples_of_generator(&expected)), "{columns} columns");
    });
}

#[test]
fn the_fft_on_points_is_that_of_their_logarithms() {
    fn check<G: Group>() {
        let one = G::ScalarField::ONE;
        for (len, columns) in [(1, 1), (1, 5), (2, 1), (64, 1), (16, 3), (4, 1100), (2, 2100)] {
            check_fft::<G>(&powers(one, G::ScalarField::from(12345), len * columns), columns);
        }
        // Equal points give doublings, and then infinity everywhere.
        check_fft::<G>(&[one; 32], 2);
        assert!(Bases::from_points(&[Affine::<G>::generator(); 4]).inverse_fft(1).point(3) == Projective::ZERO);
    }
    check::<Bn254>();
    check::<Bls12_381>();
}

#[test]
fn random_secrets_differ() {
    let point = || Secret::random().times_point(Affine::<Bn254>::generator());
    assert_ne!(point(), point());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn points_times_powers_agree_with_arkworks(first: [u8; 32], ratio: [u8; 32], len in 1..60usize) {
        check_powers::<Bn254>(PrimeField::from_le_bytes_mod_order(&first), PrimeField::from_le_bytes_mod_order(&ratio), len);
        check_powers::<Bls12_381>(PrimeField::from_le_bytes_mod_order(&first), PrimeField::from_le_bytes_mod_order(&ratio), len);
    }

    #[test]
    fn one_point_times_a_secret_agrees_with_arkworks_in_both_groups(scalar: [u8; 32]) {
        check_one_point::<Bn254>(&scalar);
        check_one_point::<Bls12_381>(&scalar);
        check_one_point::<ark_bn254::g2::Config>(&scalar);
        check_one_point::<ark_bls12_381::g2::Config>(&scalar);
    }

    #[test]
    fn points_are_read_as_they_were_written(seed: [u8; 32], len in 1..40usize) {
        check_encodings::<Bn254>(&seed, len);
        check_encodings::<Bls12_381>(&seed, len);
    }

    #[test]
    fn any_x_gets_the_verdict_of_arkworks(x in prop::collection::vec(any::<u8>(), 48), index in 0..20usize) {
        check_any_x::<Bn254>(PrimeField::from_le_bytes_mod_order(&x), index);
        check_any_x::<Bls12_381>(PrimeField::from_le_bytes_mod_order(&x), index);
    }
}
