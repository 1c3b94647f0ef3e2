//! The parts of the circuit `rollup`, for any circuit over BLS12-381's scalar field.
//!
//! | Module | Gives | Rows |
//! |---|---|---|
//! | [`hash`] | Poseidon2 of two elements, and a level of a Merkle path | 74, and 154 |
//! | [`range`] | an exact range | 0.86 a bit |
//! | [`signature`] | signing and checking, outside the circuit | |
//! | [`multipliers`] | a signature's challenge and multipliers, in a hash slice | 674 |
//! | [`group`] | a plain slice that checks many signatures by one equation | 2,377 each, and 4,504 |
//!
//! These constructions have had no outside audit.

pub mod group;
pub mod hash;
pub mod multipliers;
pub mod range;
pub mod signature;
mod square_root;
mod subgroup;
mod table;
#[cfg(test)]
mod tests;

/// BLS12-381's scalar field. The range check has no counterpart in BN254's.
pub use ark_bls12_381::Fr;
use num_bigint::{BigInt, Sign};
use tutti_circuit::{Builder, Variable};

/// The element that `number` is congruent to.
fn element(number: &BigInt) -> Fr {
    let magnitude = Fr::from(number.magnitude().clone());
    if number.sign() == Sign::Minus { -magnitude } else { magnitude }
}

/// The number with these digits, the lowest first. One row fewer than there are digits.
fn pack(builder: &mut Builder<Fr>, digits: &[Variable], radix: i128) -> Variable {
    let shift_and_add = |high, digit| builder.add_scaled(digit, radix, high);
    digits.iter().copied().rev().reduce(shift_and_add).expect("a number has a digit")
}
