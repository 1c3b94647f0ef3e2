//! Made-up batches between [made-up accounts](crate::test_accounts), for demos, tests and benchmarks.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tutti_circuit::batch::to_word;

use crate::{Cut, DEPTH, Design, Flaw, Overlay, Packable, Packer, Packing, Payments, Sealed, State};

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
