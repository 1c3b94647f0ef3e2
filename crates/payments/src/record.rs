//! What a rollup publishes of its payments, and the polynomial that they make.
//!
//! ```text
//! record   from + 2^24·to + 2^48·amount + 2^126
//! word     a record + 2^127·the next one, or 0 if there is none
//! P(X)     word_0 + word_1·X + word_2·X^2 + …
//! ```
//!
//! Each EIP-4844 blob holds 4,096 of the words. Nonces follow from the order, and signatures are not needed.

use tutti_circuit::batch::WORD_BYTES;

use crate::{DEPTH, Payment, PaymentField};

/// How many bits of a word each record has. Two make a number below BLS12-381's order.
pub const RECORD_BITS: u32 = 127;
/// The bit that every record has, so that none is zero.
pub const RECORD_MARK: u128 = 1 << 126;
/// How many records one blob holds.
pub const RECORDS_PER_BLOB: u32 = 2 * 4096;
/// A blob's length.
pub const BLOB_BYTES: usize = BLOB_WORDS * WORD_BYTES;
pub(crate) const BLOB_WORDS: usize = 4096;
/// The most records in a batch that are not payments. Settling each costs gas.
pub const BRIDGE_RECORDS_MAX: u32 = 512;
/// How many blobs one transaction may carry.
pub const BLOBS_MAX: u32 = 6;
/// The most payments in a batch that has blobs.
pub(crate) const RECORDS_MAX: u32 = BLOBS_MAX * RECORDS_PER_BLOB;

/// The lowest bit of the receiver in a record, and that of the amount.
pub(crate) const TO_SHIFT: u32 = DEPTH as u32;
pub(crate) const AMOUNT_SHIFT: u32 = 2 * DEPTH as u32;

impl<F> Payment<F> {
    /// `from + 2^24·to + 2^48·amount + 2^126`: what is published of this payment.
    pub fn record(&self) -> u128 {
        record(self.from, self.to, self.amount)
    }
}

impl<F: Default> Payment<F> {
    /// The payment that has this record, but with no nonce and no signature.
    pub(crate) fn of_record(record: u128) -> Self {
        let [from, to] = accounts_of(record);
        Payment { from, to, amount: (record >> AMOUNT_SHIFT) as u64, ..Payment::default() }
    }
}

/// The sender and the receiver in a record of either circuit.
pub(crate) fn accounts_of(record: u128) -> [u32; 2] {
    [record, record >> TO_SHIFT].map(|bits| (bits % (1 << DEPTH)) as u32)
}

pub(crate) fn record(from: u32, to: u32, amount: u64) -> u128 {
    u128::from(from) + (u128::from(to) << TO_SHIFT) + (u128::from(amount) << AMOUNT_SHIFT) + RECORD_MARK
}

/// The coefficients of these records' polynomial, the lowest first.
pub fn words<F: PaymentField>(records: &[u128]) -> Vec<F> {
    let shift = F::from(1u128 << RECORD_BITS);
    let word = |pair: &[u128]| F::from(pair[0]) + shift * F::from(pair.get(1).copied().unwrap_or(0));
    records.chunks(2).map(word).collect()
}
