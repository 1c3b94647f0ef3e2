//! Recoding scalars and listing their digits, one at a time.

use ark_ff::{BigInt, BigInteger};

use crate::element::FourWords;
use crate::interface::batch::Addition;
use crate::interface::digits::{Block, RUN_LEN, Window};

/// Recodes the scalars from `first` on, and fills their last run with zeros.
pub(crate) fn recode<F: FourWords>(scalars: &[F], first: usize, bias: BigInt<4>, block: &mut Block) {
    for index in first..scalars.len().next_multiple_of(RUN_LEN) {
        let mut value = scalars.get(index).unwrap_or(&F::ZERO).into_bigint();
        if value > F::MODULUS_MINUS_ONE_DIV_TWO {
            value.sub_with_borrow(&F::MODULUS);
        }
        value.add_with_carry(&bias);
        let words: [u32; 8] = bytemuck::cast(value.0);
        block.iter_mut().zip(words).for_each(|(row, word)| row[index] = word);
    }
}

pub(crate) fn list(window: &Window, first_source: usize, first_target: usize, list: &mut Vec<Addition>) {
    list.extend(window.low.iter().zip(window.high).zip(first_source..).filter_map(|((&low, &high), source)| {
        let field = (u64::from(high) << 32 | u64::from(low)) >> window.shift & ((1 << window.bits) - 1);
        let digit = field as isize - (1 << (window.bits - 1));
        let bucket = digit.unsigned_abs().wrapping_sub(1);
        window
            .band
            .contains(&bucket)
            .then(|| Addition::new(first_target + bucket - window.band.start, source, digit < 0))
    }));
}
