//! The times and the accesses of a cut tree's [memory](crate::cut::memory), as they pass from one operation to the next.

use crate::{DEPTH, PaymentField};

/// A *tag* is `entry + 2^TIME_SHIFT·time`.
pub(crate) const TIME_SHIFT: u32 = DEPTH as u32;
/// No time, and so no gap, has more bits.
pub(crate) const TIME_BITS_MAX: u32 = 32;
/// The digest takes a payment's data, and above that its two gaps and the bit `real`.
pub(crate) const GAPS_SHIFT: u32 = 160;
pub(crate) const REAL_SHIFT: u32 = GAPS_SHIFT + 2 * TIME_BITS_MAX;

/// What passes from one payment to the next, beside the payments hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clock<F> {
    /// A running hash of the batch's accesses.
    pub digest: F,
    /// That of the latest access.
    pub time: u32,
    /// A running hash of the signatures' challenges. Only `rollup` has this and the rest.
    pub chain: F,
    /// How many slots the chain has taken. Unlike the digest, it takes padding too.
    pub slots: u64,
    /// The batch's fees so far, in gwei.
    pub fees: u64,
    /// What the batch's signatures must name.
    pub domain: u128,
}

/// A debit's or a credit's change to an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Access<F> {
    pub entry: u32,
    /// How many times lie between the entry's last write and this one.
    pub gap: u32,
    pub old: F,
    pub new: F,
}

impl<F: PaymentField> Access<F> {
    /// The tag and the value of a payment's two reads and two writes, in turns. `time` is that before the payment.
    pub fn tuples([debit, credit]: [Self; 2], time: u32) -> [[F; 2]; 4] {
        let of = |access: Self, now: i64| {
            let read = [tag(access.entry, now - i64::from(access.gap) - 1), access.old];
            [read, [tag(access.entry, now), access.new]]
        };
        let ([a, b], [c, d]) = (of(debit, i64::from(time) + 1), of(credit, i64::from(time) + 2));
        [a, b, c, d]
    }
}

fn tag<F: PaymentField>(entry: u32, time: i64) -> F {
    F::from(i64::from(entry) + (time << TIME_SHIFT))
}

/// How many times make a word. The word is below the field's order, so it has one reading.
pub(crate) fn times_per_word<F: PaymentField>(time_bits: u32) -> usize {
    ((F::MODULUS_BIT_SIZE - 1) / time_bits) as usize
}

/// The word whose digits of so many bits are these, the highest first.
pub(crate) fn packed<F: PaymentField>(digits: impl Iterator<Item = u64>, bits: u32) -> F {
    let word = digits.fold(F::BigInt::default(), |word, digit| word << bits | F::BigInt::from(digit));
    F::from_bigint(word).expect("a word is below the order")
}

pub(crate) fn hash_rows<F: PaymentField>(rows: &[[F; 5]]) -> Vec<F> {
    let columns: [Vec<F>; 5] = std::array::from_fn(|k| rows.iter().map(|row| row[k]).collect());
    F::constants().poseidon5.hash_columns(&columns.each_ref().map(Vec::as_slice))
}
