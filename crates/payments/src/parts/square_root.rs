//! Square roots of a column, in vector lanes.
//!
//! The field's order is `2^32·t + 1`. For a square `u`, the guess `u^((t+1)/2)` has the square `u·u^t`, and `u^t` is a
//! power of a root of unity `g` of order 2^32. Tables give that exponent a byte at a time.

use std::array;
use std::ops::Mul;
use std::sync::LazyLock;

use ark_ff::{BigInteger256, BitIteratorBE, FftField, Field, PrimeField};
use rustc_hash::FxHashMap;
use tutti_kernels::Formula;

use super::Fr;

const BYTES: usize = Fr::TWO_ADICITY as usize / 8;

struct Tables {
    /// For each place of a byte, `g` to minus each byte there.
    inverse_powers: [[Fr; 256]; BYTES],
    /// The byte that gives each power of `g^(2^24)`.
    top_bytes: FxHashMap<Fr, u8>,
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let inverse = Fr::TWO_ADIC_ROOT_OF_UNITY.inverse().expect("a root of unity is not zero");
    let inverse_powers = array::from_fn(|place| array::from_fn(|byte| inverse.pow([(byte as u64) << (8 * place)])));
    let top_bytes = (0..=u8::MAX).map(|byte| (inverse_powers[BYTES - 1][usize::from(byte)], byte.wrapping_neg()));
    Tables { top_bytes: top_bytes.collect(), inverse_powers }
});

/// A root of each value, unless it is zero or has none.
pub(super) fn square_roots(values: &[Fr]) -> Vec<Option<Fr>> {
    let formula = Formula::new(values.len());
    let value = formula.column(values);
    let half = power(value, Fr::TRACE_MINUS_ONE_DIV_TWO);
    let guess = half * value;
    let [e0, e1, e2, e3] = array::from_fn(|place| power(guess * half, BigInteger256::from(1u32 << (8 * place))));
    let [guesses, errors @ ..] = formula.collect([guess, e0, e1, e2, e3]);

    let Tables { inverse_powers, top_bytes } = &*TABLES;
    let divided = |value: Fr, exponent: u32| {
        let bytes = exponent.to_le_bytes().into_iter().zip(inverse_powers).filter(|&(byte, _)| byte != 0);
        bytes.fold(value, |value, (byte, powers)| value * powers[usize::from(byte)])
    };
    let root = |row: usize| {
        let mut exponent = 0;
        for (place, raised) in (0..BYTES).zip((0..BYTES).rev()) {
            let only_this_byte = divided(errors[raised][row], exponent << (8 * raised));
            exponent |= u32::from(*top_bytes.get(&only_this_byte)?) << (8 * place);
        }
        exponent.is_multiple_of(2).then(|| divided(guesses[row], exponent / 2))
    };
    (0..values.len()).map(root).collect()
}

/// An element, or each row of a column, to an exponent that is not zero.
pub(super) fn power<T: Copy + Mul<Output = T>>(base: T, exponent: BigInteger256) -> T {
    let bits = BitIteratorBE::without_leading_zeros(exponent).skip(1);
    bits.fold(base, |power, bit| if bit { power * power * base } else { power * power })
}

#[cfg(test)]
mod tests {
    use ark_ff::AdditiveGroup;
    use tutti_kernels::Backend;

    use super::*;

    #[test]
    fn each_square_but_zero_has_a_root() {
        let of_each_order = (0..=Fr::TWO_ADICITY).map(|k| Fr::TWO_ADIC_ROOT_OF_UNITY.pow([1 << k]));
        let values = Vec::from_iter((-200..200).map(Fr::from).chain(of_each_order));
        let expected = Vec::from_iter(values.iter().map(|&it| (it != Fr::ZERO && it.sqrt().is_some()).then_some(it)));
        for backend in Backend::available() {
            let squares = backend.run(2, || square_roots(&values)).into_iter().map(|root| Some(root?.square()));
            assert_eq!(Vec::from_iter(squares), expected, "{backend}");
        }
    }
}
