//! Exact range checks, at 0.86 rows a bit.
//!
//! One row puts `t` among the five roots of `t^5 + a·t² + b·t + c`. On those, `u·t + v·t^5 + w` takes the values 0 to
//! 4, so one more row adds that digit to a number. Each digit's weight is at most one more than the span of the lighter
//! digits, so no value is missed. The spans add up to the range's, so none is added.
//!
//! The rows have fifth powers, so they do not suit a plain slice.
//!
//! ```
//! use tutti_circuit::Builder;
//! use tutti_payments::parts::{Fr, range};
//!
//! let mut builder = Builder::new();
//! let balance = builder.input();
//! range::assert_within(&mut builder, balance, 0..=u64::MAX);
//! assert_eq!(builder.rows(), 57);
//! let program = builder.finish();
//! assert!(program.witness(&[(balance, Fr::from(u64::MAX))]).is_ok());
//! assert!(program.witness(&[(balance, Fr::from(-1))]).is_err());
//! ```

use std::array;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use ark_ff::{AdditiveGroup, BigInteger, BigInteger256, Field, MontFp, PrimeField};
use num_bigint::{BigInt, BigUint};
use tutti_circuit::{Builder, Gate, UNUSED, Variable};

use super::{Fr, element};

/// Requires `number` to be congruent to an integer within `bounds`. Solving finds the digits.
/// A number outside breaks only the last row.
///
/// # Panics
/// If the bounds have fewer than two integers, or more than the field has elements.
pub fn assert_within(builder: &mut Builder<Fr>, number: Variable, bounds: RangeInclusive<impl Into<BigInt>>) {
    let (low, high) = bounds.into_inner();
    let low = low.into();
    let places = places(high.into() - &low);
    let low = element(&low);

    let searched = places.clone();
    let digits = builder.hint(&[number], places.len(), move |read, digits| {
        let mut rest = (read[0] - low).into_bigint();
        for (digit, Place { kind, weight }) in digits.iter_mut().zip(&searched) {
            let mut value = 0;
            while value + 1 < kind.values.len() && rest >= *weight {
                rest.sub_with_borrow(weight);
                value += 1;
            }
            *digit = kind.values[value];
        }
    });
    for (&digit, place) in digits.iter().zip(&places) {
        builder.constrain(place.kind.check, [digit, digit, UNUSED]);
    }

    // The lightest first, since small sums are cheap to commit to.
    let mut terms = digits.into_iter().zip(&places).rev().map(|(digit, Place { kind, weight })| {
        let weight = Fr::from_bigint(*weight).expect("a weight is at most the span");
        (digit, kind.factors.map(|factor| weight * factor))
    });
    let (mut sum, [u, v, w]) = terms.next().expect("the span is not zero");
    let mut so_far = Gate::ZERO.qa(u).qa5(v).qk(w);
    let (heaviest, factors) = terms.next_back().unwrap_or((UNUSED, [Fr::ZERO; 3]));
    let plus = |gate: Gate<Fr>, [u, v, w]: [Fr; 3]| gate.qb(u).qb5(v).qk(gate.qk + w);
    for (digit, factors) in terms {
        sum = builder.compute(plus(so_far, factors), sum, digit);
        so_far = Gate::ZERO.qa(1);
    }
    builder.constrain(plus(so_far.qk(so_far.qk + low), factors).qc(-1), [sum, heaviest, number]);
}

/// The rows that [`assert_within`] takes for bounds that are `span` apart. A span of `5^k − 1` takes `2k − 1`.
pub fn rows(span: impl Into<BigInt>) -> usize {
    (2 * places(span.into()).len() - 1).max(2)
}

/// A digit's place in a number.
#[derive(Clone, Copy)]
struct Place {
    kind: &'static Kind,
    weight: BigInteger256,
}

/// The heaviest first. What is left of the span when it is below 4 goes to bits.
fn places(span: BigInt) -> Vec<Place> {
    let span = span.to_biguint().filter(|span| *span != BigUint::ZERO && *span < Fr::MODULUS.into());
    let mut span = span.expect("a range has from two integers to as many as the field has elements");
    let mut places = Vec::new();
    while span != BigUint::ZERO {
        let kind = if span >= 4u8.into() { &*FIVE } else { &*BIT };
        let weight = (&span + 1u8) / kind.values.len();
        span -= &weight * (kind.values.len() - 1);
        places.push(Place { kind, weight: weight.try_into().expect("it is below the modulus") });
    }
    places
}

/// A kind of digit.
struct Kind {
    /// What its variable `t` holds for the digit 0, 1 and so on.
    values: Vec<Fr>,
    /// The gate that has just those roots, with `t` on wires A and B.
    check: Gate<Fr>,
    /// The digit is `u·t + v·t^5 + w`.
    factors: [Fr; 3],
}

static BIT: LazyLock<Kind> = LazyLock::new(|| Kind {
    values: vec![Fr::ZERO, Fr::ONE],
    check: Gate::ZERO.qm(1).qa(-1),
    factors: [Fr::ONE, Fr::ZERO, Fr::ZERO],
});

/// The squares of `t − 1` must be `1 + step·(digit − 2)`. The two constants solve that, and the first test below is
/// the whole proof.
static FIVE: LazyLock<Kind> = LazyLock::new(|| {
    let step: Fr = MontFp!("17838293038073233127719063296475309457894804067337944211682529705645381697642");
    let k2: Fr = MontFp!("22976294122578609668602619651091100701146578215734195412303924871067709859617");
    let n = |number: i64| Fr::from(number);
    let k1 = n(5) * k2 - n(45) - n(5) * step.square() / n(2);
    let k0 = (n(20) * k1 - k2.square() + n(10) - n(15) * step.square()) / n(10);
    let squares: [Fr; 5] = array::from_fn(|digit| n(1) + step * n(digit as i64 - 2));
    let roots = squares.map(|y| n(1) - ((n(5) * y + k2) * y + k0) / ((y + n(10)) * y + k1));
    let [a, b, c] = [k2 - n(10), k1 - n(2) * k2 + n(15), k0 - k1 + k2 - n(6)];
    let v = n(-1) / (a * step);
    let factors = [b * v - n(2) / step, v, c * v + n(2)];
    Kind { values: roots.to_vec(), check: Gate::ZERO.qa5(1).qm(a).qa(b).qk(c), factors }
});

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tutti_circuit::{Program, fifth_power};

    use super::*;

    /// A polynomial has no more roots than its degree, so these are all.
    #[test]
    fn each_root_of_a_digits_gate_is_one_digit() {
        for (kind, degree) in [(&*BIT, 2), (&*FIVE, 5)] {
            let [u, v, w] = kind.factors;
            assert!(kind.values.iter().all(|&t| kind.check.evaluate([t, t, Fr::ZERO]) == Fr::ZERO));
            assert!(kind.values.iter().map(|&t| u * t + v * fifth_power(t) + w).eq((0..degree).map(Fr::from)));
        }
    }

    fn program(low: &BigInt, high: &BigInt) -> (Program<Fr>, Variable) {
        let mut builder = Builder::new();
        let number = builder.input();
        assert_within(&mut builder, number, low.clone()..=high.clone());
        assert_eq!(builder.rows(), rows(high - low));
        (builder.finish(), number)
    }

    fn check(low: BigInt, high: BigInt, values: impl IntoIterator<Item = BigInt>) {
        let (program, number) = program(&low, &high);
        let last_row = program.template().rows.len() as u32 - 1;
        for value in values {
            let broken = program.witness(&[(number, element(&value))]).err().map(|broken| broken.row);
            assert_eq!(broken, (value < low || value > high).then_some(last_row), "{value} in {low} to {high}");
        }
    }

    #[test]
    fn solving_accepts_just_the_range() {
        for (low, high) in (1..130).map(|high| (0, high)).chain([(-2, 2), (-3, 2), (7, 9), (-9, -8)]) {
            check(low.into(), high.into(), (low - 2..=high + 2).map(BigInt::from));
        }
        for bits in [24, 32, 58, 64, 96, 129, 254] {
            let high: BigInt = (BigInt::from(1) << bits) - 1;
            let values = (-1..=1).flat_map(|step| [BigInt::from(step), &high / 3 + step, &high + step]);
            check(BigInt::ZERO, high.clone(), values);
        }
    }

    /// Reads the rows alone, and tries every root of every digit's gate.
    #[test]
    fn no_digits_make_a_number_outside() {
        for high in (1..40).chain([123, 124, 125, 126, 623]) {
            let (program, number) = program(&(-3).into(), &(high - 3).into());
            let template = program.template();
            let mut witnesses = vec![vec![None; template.variables as usize]];
            witnesses[0][UNUSED as usize] = Some(Fr::ZERO);
            for row in &template.rows {
                let new = *row.wires.iter().find(|&&wire| witnesses[0][wire as usize].is_none()).unwrap() as usize;
                let tried = FIVE.values.iter().copied().chain((-3..=high).map(Fr::from));
                let with = |values: &Vec<Option<Fr>>, value| {
                    let wires = row.wires.map(|wire| values[wire as usize].unwrap_or(value));
                    let holds = template.gates[row.gate as usize].evaluate(wires) == Fr::ZERO;
                    holds.then(|| [&values[..new], &[Some(value)], &values[new + 1..]].concat())
                };
                let tried = BTreeSet::from_iter(tried);
                let choices = if row.wires[0] == row.wires[1] { None } else { Some(witnesses.len()) };
                witnesses = witnesses.iter().flat_map(|it| tried.iter().filter_map(|&value| with(it, value))).collect();
                assert!(choices.is_none_or(|count| count == witnesses.len()), "a sum is outside 0 to {high}");
            }
            let numbers = BTreeSet::from_iter(witnesses.iter().map(|values| values[number as usize].unwrap()));
            assert_eq!(numbers, (-3..=high - 3).map(Fr::from).collect());
        }
    }
}
