//! The arithmetic that a backend lends to the work on many points.

use crate::element::stored::{Stored, Words};

/// One element of the base field in each of up to eight lanes. No method may branch on a value or on `lanes`.
///
/// Values are lazy: each is some integer from 0 to 8p that stands for its residue. A product of a and b must come out
/// below `p + a·b / 80p`. A backend that always reduces meets that too. No value is a sum or a difference of more
/// than five products or loads.
pub(crate) trait Coordinates<G: Stored>: Copy {
    /// A value made ready for multiplying.
    type Factor: Copy;

    /// How many lanes there are.
    const LANES: usize;

    /// Calls `work` from a function that is compiled for the backend's instructions.
    fn enter<T>(work: impl FnOnce() -> T) -> T;

    /// Loads stored coordinates, each below 4p. Words past [`Coordinates::LANES`] are ignored.
    fn load(words: &[Words<G>; 8]) -> Self;

    /// The stored form of a value that is below 2p, brought below p.
    fn store(self) -> [Words<G>; 8];

    fn plus(self, other: Self) -> Self;

    /// `self + K·p - other`, where `other` is at most `K·p`.
    fn minus<const K: u64>(self, other: Self) -> Self;

    fn factor(self) -> Self::Factor;

    fn product(a: Self::Factor, b: Self::Factor) -> Self;

    fn square(a: Self::Factor) -> Self;

    /// `a·b + c·d`, with one reduction: below `p + (a·b + c·d) / 80p`.
    fn sum_of_products(a: Self::Factor, b: Self::Factor, c: Self::Factor, d: Self::Factor) -> Self;

    /// `self`, with each lane whose bit is set in `lanes` taken from `other`.
    fn blend(self, lanes: u8, other: Self) -> Self;

    /// A bit for each lane that is zero modulo p. The value must be below 2p.
    fn zeros(self) -> u8;
}
