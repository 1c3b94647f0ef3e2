//! The polynomial kernels against plain arkworks, on every backend and in both fields.

use ark_poly::{EvaluationDomain, Radix2EvaluationDomain};
use ark_std::rand::rngs::StdRng;
use ark_std::rand::{Rng, SeedableRng};
use tutti_kernels::{
    Backend, Column, Domain, Expr, Formula, Scalar, batch_invert, divide_by_linear, dot, evaluate_at, running_product,
};

/// Lengths around those of a vector, a tile, a segment and a task.
const LENGTHS: [usize; 14] = [0, 1, 4, 7, 8, 9, 63, 64, 65, 513, 4095, 4096, 8192, 12_301];

macro_rules! everywhere {
    ($($check:ident),* $(,)?) => {
        mod on_every_backend {
            use super::*;
            $(#[test]
            fn $check() {
                for backend in Backend::available() {
                    backend.run(1, || super::$check::<ark_bn254::Fr>(&mut StdRng::seed_from_u64(1)));
                    backend.run(3, || super::$check::<ark_bls12_381::Fr>(&mut StdRng::seed_from_u64(2)));
                }
            })*
        }
    };
}

everywhere!(
    transforms_agree,
    lagrange_weights_agree,
    random_formulas_agree,
    long_sums_of_extreme_values_agree,
    the_first_nonzero_row_is_found,
    inverses_agree,
    running_products_agree,
    division_and_evaluation_agree,
    a_reused_column_holds_nothing_old,
);

/// 0, 1 and p - 1, and the scalars whose Montgomery forms are 1 and p - 1: those test the lazy bounds.
fn extremes<F: Scalar>() -> [F; 5] {
    let least = F::from(2u8).pow([256]).inverse().unwrap();
    [F::ZERO, F::ONE, -F::ONE, least, -least]
}

fn any<F: Scalar>(rng: &mut StdRng) -> F {
    match rng.gen_range(0..4) {
        0 => F::rand(rng),
        1 => with_edge_limbs(rng),
        _ => extremes()[rng.gen_range(0..5)],
    }
}

/// A scalar whose form in memory or in lanes has limbs of nearly all zeros or all ones, so that carries run far.
fn with_edge_limbs<F: Scalar>(rng: &mut StdRng) -> F {
    let mut form = F::ZERO;
    for _ in 0..5 {
        let limb: i64 = [0, 0, 1, -1, 1 << 51, rng.gen_range(0..1 << 52)][rng.gen_range(0..6)];
        form = form * F::from(1u64 << 52) + F::from(limb);
    }
    // This integer is -1/2 in the field.
    form * F::from(F::MODULUS_MINUS_ONE_DIV_TWO).pow([[256, 260][rng.gen_range(0..2)]])
}

fn mixed<F: Scalar>(rng: &mut StdRng, len: usize) -> Vec<F> {
    (0..len).map(|_| any(rng)).collect()
}

/// A uniform column, a mixed one, and a constant one of each extreme.
fn samples<F: Scalar>(rng: &mut StdRng, len: usize) -> Vec<Vec<F>> {
    let uniform = (0..len).map(|_| F::rand(rng)).collect();
    [uniform, mixed(rng, len)].into_iter().chain(extremes().map(|value| vec![value; len])).collect()
}

fn transforms_agree<F: Scalar>(rng: &mut StdRng) {
    for size_log2 in (0..=14).chain([17]) {
        let (domain, shift) = (Domain::<F>::new(size_log2), F::rand(rng));
        let plain = Radix2EvaluationDomain::<F>::new(domain.size()).unwrap();
        let coset = plain.get_coset(shift).unwrap();
        assert_eq!(domain.generator(), plain.group_gen);
        for input in samples(rng, domain.size()).iter().take(if size_log2 > 14 { 1 } else { 7 }) {
            assert!(*domain.evaluate(input) == plain.fft(input), "2^{size_log2}");
            assert!(*domain.interpolate(input) == plain.ifft(input), "2^{size_log2}");
            assert!(*domain.evaluate_coset(input, shift) == coset.fft(input), "2^{size_log2}");
            assert!(*domain.interpolate_coset(input, shift) == coset.ifft(input), "2^{size_log2}");
        }
    }
}

/// The full size has the deepest tiles, and so the most growth between reductions.
#[test]
fn a_full_size_transform_evaluates_and_inverts() {
    fn check<F: Scalar>() {
        let rng = &mut StdRng::seed_from_u64(3);
        let (domain, shift, coefficients) = (Domain::<F>::new(21), F::rand(rng), mixed(rng, 1 << 21));
        let values = domain.evaluate_coset(&coefficients, shift);
        let row = rng.gen_range(0..domain.size());
        let point = shift * domain.generator().pow([row as u64]);
        assert_eq!(values[row], coefficients.iter().rfold(F::ZERO, |sum, coefficient| sum * point + coefficient));
        assert!(*domain.interpolate_coset(&values, shift) == coefficients);
    }
    for backend in Backend::available() {
        backend.run(2, check::<ark_bn254::Fr>);
        backend.run(2, check::<ark_bls12_381::Fr>);
    }
}

fn lagrange_weights_agree<F: Scalar>(rng: &mut StdRng) {
    for size_log2 in [0, 2, 7, 13] {
        let domain = Domain::<F>::new(size_log2);
        let plain = Radix2EvaluationDomain::<F>::new(domain.size()).unwrap();
        for point in [F::rand(rng), F::ZERO, F::ONE, domain.generator().pow([3])] {
            for scale in [F::rand(rng), F::ZERO] {
                let weights = plain.evaluate_all_lagrange_coefficients(point);
                assert!(*domain.lagrange_at(point, scale) == Vec::from_iter(weights.iter().map(|w| scale * w)));
            }
        }
    }
}

/// An expression beside the values that it should have.
type Known<'a, F> = (Expr<'a, F>, Vec<F>);

fn random_formulas_agree<F: Scalar>(rng: &mut StdRng) {
    for rows in LENGTHS.into_iter().chain([20; 300]) {
        let (columns, table) = (samples::<F>(rng, rows), mixed::<F>(rng, 9));
        let indices: Vec<u32> = (0..rows).map(|_| rng.gen_range(0..9)).collect();
        let formula = Formula::new(rows);
        let mut known = vec![(formula.lookup(&table, &indices), indices.iter().map(|&i| table[i as usize]).collect())];
        for column in &columns {
            let (rotation, first, ratio) = ([0, 1, rows + 70][rng.gen_range(0..3)], any::<F>(rng), any::<F>(rng));
            let rotated = (0..rows).map(|row| column[(row + rotation) % rows]).collect();
            let terms = std::iter::successors(Some(first), |term| Some(ratio * term)).take(rows).collect();
            known.push((formula.rotated(column, rotation), rotated));
            known.push((formula.geometric(first, ratio), terms));
            known.push((formula.constant(ratio), vec![ratio; rows]));
        }
        (0..60).for_each(|_| grow(&mut known, rng));
        let [a, b] = [known.len() - 1, rng.gen_range(0..known.len())].map(|index| &known[index]);
        assert!(formula.collect([a.0, b.0, a.0]).map(|column| column.to_vec()).each_ref() == [&a.1, &b.1, &a.1]);
        assert_eq!(formula.sums([a.0, b.0]), [a.1.iter().sum::<F>(), b.1.iter().sum()]);
        let mut target = mixed(rng, rows);
        b.0.store(&mut target);
        a.0.add_to(&mut target);
        assert!(target == Vec::from_iter(a.1.iter().zip(&b.1).map(|(a, b)| *a + b)));
    }
}

/// Joins one of the newest expressions with any other, so that graphs get deep and share their parts.
fn grow<F: Scalar>(known: &mut Vec<Known<F>>, rng: &mut StdRng) {
    let mut operands = [known.len() - rng.gen_range(1..3), rng.gen_range(0..known.len())];
    operands.rotate_left(rng.gen_range(0..2));
    let [(a, left), (b, right)] = operands.map(|index| &known[index]);
    let values = |operation: fn(F, F) -> F| left.iter().zip(right).map(|(&a, &b)| operation(a, b)).collect();
    let next = match rng.gen_range(0..8) {
        0 | 1 => (*a + *b, values(|a, b| a + b)),
        2 | 3 => (*a - *b, values(|a, b| a - b)),
        4 | 5 => (*a * *b, values(|a, b| a * b)),
        6 => (-*a, values(|a, _| -a)),
        _ => (a.pow5(), values(|a, _| a.pow([5]))),
    };
    known.push(next);
}

fn long_sums_of_extreme_values_agree<F: Scalar>(rng: &mut StdRng) {
    let values: Vec<F> = extremes().into_iter().chain(mixed(rng, 11)).collect();
    for (terms, factor) in (1..100).zip(std::iter::repeat_with(|| any::<F>(rng))) {
        let formula = Formula::new(values.len());
        let x = formula.column(&values);
        let (large, count) = (x + x, F::from(terms));
        let check = |term: for<'a> fn(Expr<'a, F>, F) -> Expr<'a, F>, expected: &dyn Fn(F) -> F| {
            let [mut sum, mut difference] = [x; 2];
            for _ in 0..terms {
                sum += term(large, factor);
                difference -= term(large, factor);
            }
            let expected = values.iter().map(|&x| (x + expected(x) * count) * (x - expected(x) * count));
            assert_eq!(*(sum * difference).collect(), Vec::from_iter(expected));
        };
        check(|large, _| large, &|x| x.double());
        check(|large, _| large * large, &|x| x.double().square());
        check(|large, factor| large * factor, &|x| x.double() * factor);
    }
}

fn the_first_nonzero_row_is_found<F: Scalar>(rng: &mut StdRng) {
    for rows in LENGTHS {
        let values = mixed::<F>(rng, rows);
        let mut squares: Vec<F> = values.iter().map(F::square).collect();
        for broken in [None, rows.checked_sub(1), (rows > 1).then_some(rows / 3)] {
            broken.into_iter().for_each(|row| squares[row] += F::ONE);
            let formula = Formula::new(rows);
            let found = (formula.column(&values).square() - formula.column(&squares)).first_nonzero();
            assert_eq!(found, (0..rows).find(|&row| values[row].square() != squares[row]));
        }
    }
}

fn inverses_agree<F: Scalar>(rng: &mut StdRng) {
    for values in LENGTHS.into_iter().flat_map(|len| samples::<F>(rng, len)) {
        let mut inverses = values.clone();
        batch_invert(&mut inverses);
        assert!(values.iter().zip(inverses).all(|(x, y)| if x.is_zero() { y.is_zero() } else { (y * x).is_one() }));
    }
}

fn running_products_agree<F: Scalar>(rng: &mut StdRng) {
    for values in LENGTHS.into_iter().flat_map(|len| samples::<F>(rng, len)) {
        let mut products = values.clone();
        let total = running_product(&mut products);
        products.push(total);
        assert!(products[0].is_one());
        assert!(values.iter().zip(products.windows(2)).all(|(value, pair)| pair[0] * value == pair[1]));
    }
}

fn division_and_evaluation_agree<F: Scalar>(rng: &mut StdRng) {
    for len in LENGTHS {
        for coefficients in samples::<F>(rng, len) {
            let (point, mut quotient) = (any::<F>(rng), coefficients.clone());
            let remainder = divide_by_linear(&mut quotient, point);
            let mut carry = F::ZERO;
            for (coefficient, &found) in coefficients.iter().zip(&quotient).rev() {
                assert_eq!(found, carry);
                carry = carry * point + coefficient;
            }
            assert_eq!([remainder, evaluate_at(&coefficients, point)], [carry; 2]);
            assert_eq!(dot(&coefficients, &quotient), coefficients.iter().zip(&quotient).map(|(a, b)| *a * b).sum());
        }
    }
}

fn a_reused_column_holds_nothing_old<F: Scalar>(rng: &mut StdRng) {
    Column::<F>::reserve(1 << 15, 1);
    drop(Column::from_slice(&mixed::<F>(rng, 1 << 15)));
    assert!(Column::<F>::zeros(1 << 15).iter().all(F::is_zero));
}
