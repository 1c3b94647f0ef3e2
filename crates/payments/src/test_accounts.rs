//! Made-up accounts, for demos, tests and benchmarks. Anyone can derive their secret keys.

use std::ops::Range;

use rand::Rng;
use rayon::prelude::*;

use crate::field::Exponent;
use crate::signature::{derive_exponent, multiples_of_base_in_lanes};
use crate::{Payment, PaymentField, Point, Signature};

/// This share of senders and of receivers are busy accounts. The others are any account, with equal odds.
const BUSY_SHARE: f64 = 0.25;
/// The `k`th busy account is about `k` times less busy than the first.
const BUSY_ACCOUNTS: f64 = 100.0;

/// A way to make a payment invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It is signed for another chain.
    Signature,
    /// It skips a nonce.
    Nonce,
    /// It sends more than the sender has.
    Overdraft,
    /// Its receiver does not exist. In `rollup`, where every account does, its sender has no key.
    NoAccount,
}

pub(crate) fn pick_account(rng: &mut impl Rng, accounts: u32) -> u32 {
    if !rng.random_bool(BUSY_SHARE) {
        return rng.random_range(0..accounts);
    }
    // A large prime scatters the busy accounts over the tree.
    let rank = BUSY_ACCOUNTS.powf(rng.random()) as u64;
    (rank * 2_654_435_761 % u64::from(accounts)) as u32
}

/// Signs a payment from a made-up account, whose key is `key`.
pub(crate) fn sign<F: PaymentField>(draft: Payment<F>, key: Point<F>, chain_id: u64) -> Payment<F> {
    Payment { signature: Signature::new(test_secret::<F>(draft.from), key, draft.message(chain_id)), ..draft }
}

pub(crate) fn test_secret<F: PaymentField>(account: u32) -> Exponent<F> {
    derive_exponent::<F>("tutti/v1/payments/insecure test key", &account.to_be_bytes())
}

pub(crate) fn test_keys<F: PaymentField>(accounts: Range<u32>) -> Vec<Point<F>> {
    multiples_of_base_in_lanes(&accounts.map(test_secret::<F>).collect::<Vec<_>>())
}

/// The keys of the first `count` accounts.
pub(crate) fn many_test_keys<F: PaymentField>(count: u32) -> impl ParallelIterator<Item = Point<F>> {
    const KEYS_AT_ONCE: u32 = 1024;
    let runs = (0..count.div_ceil(KEYS_AT_ONCE)).into_par_iter();
    runs.flat_map_iter(move |run| test_keys(run * KEYS_AT_ONCE..count.min((run + 1) * KEYS_AT_ONCE)))
}
