//! Made-up accounts and payments, for demos, tests and benchmarks. Anyone can derive these accounts' secret keys.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tutti_circuit::batch::to_word;

use crate::field::Exponent;
use crate::overlay::Overlay;
use crate::signature::{derive_exponent, multiples_of_base_in_lanes};
use crate::{
    Cut, DEPTH, Design, Packable, Packer, Packing, Payment, PaymentField, Payments, Point, Sealed, Signature, State,
};

/// This share of senders and of receivers are busy accounts. The others are any account, with equal odds.
const BUSY_SHARE: f64 = 0.25;
/// The `k`th busy account is about `k` times less busy than the first.
const BUSY_ACCOUNTS: f64 = 100.0;

/// Which batch to make.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// The batch is a function of this and of the state.
    pub seed: u64,
    /// How many payments. By default, the circuit's capacity.
    pub payments: Option<u32>,
    /// Spoils the payment at this index, if there is one.
    pub flaw: Option<(u32, Flaw)>,
}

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

impl<R: Packable> State<R> {
    /// A genesis of rich accounts, for [`generate`]. There is at least one, and at most a full tree.
    pub fn for_tests(accounts: u32, chain_id: u64) -> Self {
        State::of_leaves(R::test_leaves(accounts.clamp(1, 1 << DEPTH)), chain_id.into())
    }

    /// The payments that [`generate`] would pack. In `rollup`, a few are operations of the other kinds.
    pub fn make_up_payments(&self, seed: u64, count: u32, flaw: Option<(u32, Flaw)>) -> Vec<R::Operation> {
        self.make_up(seed, count, None, flaw)
    }

    fn make_up(&self, seed: u64, count: u32, cut: Option<Cut>, flaw: Option<(u32, Flaw)>) -> Vec<R::Operation> {
        let material = [&seed.to_be_bytes()[..], &to_word(self.payments_hash())].concat();
        let mut rng = ChaCha8Rng::from_seed(blake3::derive_key("tutti/v1/payments/traffic", &material));
        R::make_up(Overlay::new(self), &mut rng, count, cut.map_or(1 << DEPTH, Cut::accounts_max), flaw)
    }
}

impl<R: Design> Payments<R> {
    /// How to pack for this circuit.
    pub fn packing(&self) -> Packing {
        let (per_slice, capacity) = (Some(self.per_slice()), Some(self.capacity()));
        Packing { unchecked: false, per_slice, capacity, blobs: self.has_blobs(), cut: self.cut() }
    }
}

/// The next batch from a state that [`State::for_tests`] began: fresh signatures, and a few accounts far busier than
/// the rest. The state advances to the batch's end, unless the batch has a flaw.
pub fn generate<R: Design>(state: &mut State<R>, circuit: &Payments<R>, traffic: Traffic) -> Bytes {
    generate_sealed(state, circuit, traffic).bytes
}

/// [`generate`], and the batch's blobs if the circuit has them.
pub fn generate_sealed<R: Design>(state: &mut State<R>, circuit: &Payments<R>, traffic: Traffic) -> Sealed<R::Field> {
    let (payments, mut packer) = start(state, circuit, traffic, None);
    packer.extend_as_they_are(&payments);
    packer.seal()
}

/// A made-up batch, as a sequencer would have written it over time.
#[derive(Clone, Debug)]
pub struct Filled {
    /// The batch's bytes, each part with the time since the opening at which it was written. The last is at the seal.
    pub parts: Vec<(Duration, Bytes)>,
}

/// [`generate`] for a batch that fills over `fill_time`. `share_by` says what share of its payments
/// have come by each time. The clock is made up, so this does not wait.
pub fn generate_over_time<R: Design>(
    state: &mut State<R>,
    circuit: &Payments<R>,
    traffic: Traffic,
    fill_time: Duration,
    share_by: impl Fn(Duration) -> f64,
) -> Filled {
    const TICKS: u32 = 1000;
    let (payments, mut packer) = start(state, circuit, traffic, Some(circuit.capacity()));
    let mut parts = vec![(Duration::ZERO, packer.take())];
    // Packing each tick's few payments would give the same bytes, and leave the vector lanes and the threads idle.
    packer.extend_as_they_are(&payments);
    let (mut sent_bytes, mut ends) = (parts[0].1.len(), VecDeque::from(packer.section_ends().to_vec()));
    let mut unsent = packer.finish();
    for now in (1..=TICKS).map(|tick| fill_time * tick / TICKS) {
        let arrived = (share_by(now).clamp(0.0, 1.0) * payments.len() as f64).round() as u64;
        if let Some((_, end)) = ends.drain(..ends.partition_point(|&(slots, _)| slots <= arrived)).next_back() {
            parts.push((now, unsent.split_to(end - sent_bytes)));
            sent_bytes = end;
        }
    }
    parts.push((fill_time, unsent));
    Filled { parts }
}

fn start<'a, R: Design>(
    state: &'a mut State<R>,
    circuit: &Payments<R>,
    traffic: Traffic,
    capacity: Option<u32>,
) -> (Vec<R::Operation>, Packer<'a, R>) {
    let count = traffic.payments.unwrap_or(circuit.capacity());
    let flaw = traffic.flaw.filter(|&(index, _)| index < count);
    let payments = state.make_up(traffic.seed, count, circuit.cut(), flaw);
    (payments, state.packer(Packing { unchecked: flaw.is_some(), capacity, ..circuit.packing() }))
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
