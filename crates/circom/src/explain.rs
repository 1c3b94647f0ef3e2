//! A broken constraint, in words.

use ark_ff::PrimeField;
use tutti_circuit::Assets;

use crate::files::sym;
use crate::run::Constraint;
use crate::sum::{Sum, Term};

/// A longer sum shows this many of its first terms, and as many of its last.
const TERMS_SHOWN_AT_EACH_END: usize = 3;

/// Such as `constraint 7 does not hold: (main.a) * (main.b - 1) = main.c`. The `assets` have the signals' names.
pub(crate) fn explain<F: PrimeField>(index: u32, Constraint { a, b, c }: Constraint<F>, assets: &Assets) -> String {
    let names = sym::look_up(assets, &[&a, &b, &c].into_iter().flat_map(Sum::wires).collect());
    let name = |wire| names.get(&wire).cloned().unwrap_or_else(|| format!("wire {wire}"));
    // circom writes `c <== a * b` as `(-a) * (b) = -c`.
    let is_negated = c.iter().next().is_some_and(|(_, coefficient)| is_negative(coefficient));
    let sign = if is_negated { -F::ONE } else { F::ONE };
    let is_linear = a.is_zero();
    let [a, b, c] = [a.times(sign), b, c.times(sign)].map(|sum| show(&sum, name));
    let equation = if is_linear { format!("{c} = 0") } else { format!("({a}) * ({b}) = {c}") };
    format!("constraint {index} does not hold: {equation}")
}

fn show<F: PrimeField>(sum: &Sum<F>, name: impl Fn(u32) -> String) -> String {
    let term = |(term, coefficient): (Term, F)| {
        let (sign, size) = if is_negative(coefficient) { ('-', -coefficient) } else { ('+', coefficient) };
        match term {
            Term::Linear(wire) if size.is_one() => format!("{sign} {}", name(wire)),
            Term::Linear(wire) => format!("{sign} {size}*{}", name(wire)),
            _ => format!("{sign} {size}"),
        }
    };
    let mut terms: Vec<_> = sum.iter().map(term).collect();
    if let Some(hidden @ 2..) = terms.len().checked_sub(2 * TERMS_SHOWN_AT_EACH_END) {
        terms.splice(TERMS_SHOWN_AT_EACH_END..TERMS_SHOWN_AT_EACH_END + hidden, [format!("+ … {hidden} more …")]);
    }
    if terms.is_empty() { "0".to_owned() } else { terms.join(" ").trim_start_matches("+ ").to_owned() }
}

fn is_negative<F: PrimeField>(value: F) -> bool {
    value.into_bigint() > F::MODULUS_MINUS_ONE_DIV_TWO
}
