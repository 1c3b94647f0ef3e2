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
use crate::pack::Overlay;
use crate::signature::{Statement, derive_exponent, multiples_of_base_in_lanes, sign_all};
use crate::{Account, DEPTH, Funds, Packer, Packing, Payment, PaymentField, Payments, Point, Sealed, Signature, State};

const BALANCE_AT_GENESIS: u64 = 1 << 48;
const AMOUNT_MAX: u64 = 1 << 32;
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
    /// Its receiver does not exist.
    NoAccount,
}

impl<F: PaymentField> State<F> {
    /// A genesis of rich accounts, for [`generate`]. There is at least one, and at most a full tree.
    pub fn for_tests(accounts: u32, chain_id: u64) -> Self {
        const KEYS_AT_ONCE: u32 = 1024;
        let count = accounts.clamp(1, 1 << DEPTH);
        let keys = (0..count.div_ceil(KEYS_AT_ONCE))
            .into_par_iter()
            .flat_map_iter(|run| test_keys(run * KEYS_AT_ONCE..count.min((run + 1) * KEYS_AT_ONCE)));
        let accounts = keys.map(|key| Account { key, funds: Funds { nonce: 0, balance: BALANCE_AT_GENESIS } });
        State::genesis(accounts.collect(), chain_id).expect("the accounts fit in the tree")
    }
}

/// The next batch from a state that [`State::for_tests`] began: fresh signatures, and a few accounts far busier than
/// the rest. The state advances to the batch's end, unless the batch has a flaw.
pub fn generate<F: PaymentField>(state: &mut State<F>, circuit: &Payments<F>, traffic: Traffic) -> Bytes {
    generate_sealed(state, circuit, traffic).bytes
}

/// [`generate`], and the batch's blobs if the circuit has them.
pub fn generate_sealed<F: PaymentField>(state: &mut State<F>, circuit: &Payments<F>, traffic: Traffic) -> Sealed<F> {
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
pub fn generate_over_time<F: PaymentField>(
    state: &mut State<F>,
    circuit: &Payments<F>,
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

fn start<'a, F: PaymentField>(
    state: &'a mut State<F>,
    circuit: &Payments<F>,
    traffic: Traffic,
    capacity: Option<u32>,
) -> (Vec<Payment<F>>, Packer<'a, F>) {
    let count = traffic.payments.unwrap_or(circuit.capacity());
    let flaw = traffic.flaw.filter(|&(index, _)| index < count);
    let payments = state.make_up_payments(traffic.seed, count, flaw);
    let (per_slice, blobs) = (Some(circuit.per_slice()), circuit.has_blobs());
    (payments, state.packer(Packing { unchecked: flaw.is_some(), per_slice, capacity, blobs, cut: circuit.cut() }))
}

impl<F: PaymentField> State<F> {
    /// The payments that [`generate`] would pack.
    pub fn make_up_payments(&self, seed: u64, count: u32, flaw: Option<(u32, Flaw)>) -> Vec<Payment<F>> {
        let material = [&seed.to_be_bytes()[..], &to_word(self.payments_hash)].concat();
        let mut rng = ChaCha8Rng::from_seed(blake3::derive_key("tutti/v1/payments/traffic", &material));
        let mut funds = Overlay::new(self);
        let draft = |index| {
            let [from, to] = [(); 2].map(|()| pick_account(&mut rng, self.accounts.len() as u32));
            let Funds { nonce, balance } = funds.get(from).expect("the sender was picked among the accounts");
            let amount = rng.random_range(0..=balance.min(AMOUNT_MAX));
            let mut payment = Payment { from, to, amount, nonce, ..Payment::default() };
            let mut chain_id = self.chain_id;
            match flaw.filter(|&(at, _)| at == index).map(|(_, flaw)| flaw) {
                None => {}
                Some(Flaw::Signature) => chain_id ^= 1,
                Some(Flaw::Nonce) => payment.nonce += 1,
                Some(Flaw::Overdraft) => payment.amount = balance + 1,
                Some(Flaw::NoAccount) => payment.to = self.accounts.len() as u32,
            }
            funds.apply(&payment);
            (payment, chain_id)
        };
        let drafts: Vec<_> = (0..count).map(draft).collect();
        let statement = |&(draft, chain_id): &(Payment<F>, _)| {
            let key = self.accounts[draft.from as usize].key;
            (Statement { key, message: draft.message(chain_id) }, test_secret::<F>(draft.from))
        };
        let signatures = sign_all(&drafts.par_iter().map(statement).collect::<Vec<_>>());
        drafts.into_iter().zip(signatures).map(|((draft, _), signature)| Payment { signature, ..draft }).collect()
    }
}

fn pick_account(rng: &mut impl Rng, accounts: u32) -> u32 {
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
