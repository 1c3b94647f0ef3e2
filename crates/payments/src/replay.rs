//! From a section to its slots: plays the payments against the multiproof, to learn each one's paths.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tutti_circuit::Refusal;

use crate::batch::Section;
use crate::cut::memory::{self, Access, Clock};
use crate::field::hash;
use crate::gadgets::{Leg, Slot, Timing};
use crate::payment::shifted;
use crate::signature::challenge;
use crate::tree::{self, History, Place, ROOT, Write};
use crate::{Checkpoint, Cut, Funds, Invalid, Payment, PaymentField};

/// The part of a section that falls in one slice, played out. It is played to the end even if it is invalid.
///
/// In the tree's history, time 0 is just before the first of these payments. The `k`th of them, from 0, debits at time
/// `2k + 1` and credits at time `2k + 2`.
pub(crate) struct Replay<'a, F> {
    section: &'a Section<F>,
    chain_id: u64,
    /// The slot of the first move.
    first: u64,
    moves: Vec<Move<'a, F>>,
    key_hashes: FxHashMap<u32, F>,
    history: History<F>,
    /// The one before each move, and the one after the last.
    checkpoints: Vec<Checkpoint<F>>,
}

/// A payment, and the funds that it finds. `None` is no account.
struct Move<'a, F> {
    payment: &'a Payment<F>,
    sender: Option<Funds>,
    /// After the debit.
    receiver: Option<Funds>,
}

impl<'a, F: PaymentField> Replay<'a, F> {
    /// Plays those of `slots` that are in `section`, which is claimed to start at `start`.
    pub fn new(section: &'a Section<F>, start: Checkpoint<F>, slots: &Range<u64>, chain_id: u64) -> Self {
        let (first, end) = (slots.start.max(section.first), slots.end.min(section.range().end));
        let (earlier, own) =
            section.payments[..(end - section.first) as usize].split_at((first - section.first) as usize);
        let mut funds: BTreeMap<_, _> = section.accounts.iter().map(|(&index, entry)| (index, entry.funds)).collect();
        for payment in earlier {
            Move::play(payment, 0, &mut funds, &mut Vec::new());
        }
        let mut writes: Vec<_> = funds.iter().map(|(&index, &funds)| Write { index, time: 0, funds }).collect();
        let moves = (0..).zip(own).map(|(k, payment)| Move::play(payment, 2 * k, &mut funds, &mut writes)).collect();
        let key_hashes = Section::key_hashes(std::slice::from_ref(section)).remove(0);
        let history = History::new(writes, &key_hashes, |place| proven(section, place));

        let mut payments_hash =
            earlier.iter().fold(start.payments_hash, |so_far, payment| hash(so_far, payment.data()));
        let root = |time| history.node(ROOT, time).unwrap_or(start.root);
        let mut checkpoints = vec![Checkpoint { root: root(0), payments_hash }];
        for (done, payment) in (1..).zip(own) {
            payments_hash = hash(payments_hash, payment.data());
            checkpoints.push(Checkpoint { root: root(2 * done), payments_hash });
        }
        Replay { section, chain_id, first, moves, key_hashes, history, checkpoints }
    }

    /// Names the first payment at fault, given the checkpoints that the batch claims on either side of the section.
    /// A claim is checked by the slice that has the payment next to it.
    pub fn check(&self, [start, end]: &[Checkpoint<F>; 2], cut: Option<Cut>) -> Result<(), Refusal> {
        let slots = self.section.range();
        let [first, last, own] = [slots.start, slots.end - 1, self.first].map(|slot| self.section.index(slot));
        if self.first == slots.start && self.checkpoints[0] != *start {
            return Err(Refusal(format!(
                "the accounts and paths given for payments {first} to {last} are not those of the root before them"
            )));
        }
        let faults =
            self.moves.par_iter().enumerate().find_map_first(|(k, played)| Some((k, self.judge(played, cut).err()?)));
        if let Some((k, why)) = faults {
            return Err(Refusal(format!("payment {} is invalid: {why}", own + k as u64)));
        }
        if self.first + self.moves.len() as u64 == slots.end && self.checkpoints[self.moves.len()] != *end {
            return Err(Refusal(format!("the root or the payments hash claimed after payment {last} is wrong")));
        }
        Ok(())
    }

    /// Checks what a section's note claims: its `accesses`, and the clock at its `end`. The `timings` are this replay's.
    pub fn check_note(
        &self,
        cut: Cut,
        accesses: &[[Access<F>; 2]],
        timings: &[Timing<F>],
        end: Clock<F>,
    ) -> Result<(), Refusal> {
        let own = self.own();
        let values = memory::values(cut, &self.section.payments[own.clone()], |place, time| self.node(place, time));
        let mut claims = accesses[own.clone()].as_flattened().iter().zip(values);
        let wrong_value = claims.position(|(access, values)| [access.old, access.new] != values).map(|k| k / 2);
        let wrong_digest = (own.end == accesses.len() && timings[own.len()].before != end).then(|| own.len() - 1);
        match wrong_value.or(wrong_digest).map(|k| self.section.index(self.first + k as u64)) {
            Some(index) => Err(Refusal(format!("the note on payment {index} is wrong"))),
            None => Ok(()),
        }
    }

    /// One for each payment, and one for padding after them, given the section's `accesses` and the clock at its `start`.
    pub fn timings(&self, accesses: &[[Access<F>; 2]], start: Clock<F>) -> Vec<Timing<F>> {
        let own = self.own();
        let clocks = [start].into_iter().chain(start.after_each(&self.section.payments[..own.end], accesses));
        let gaps = accesses[..own.end].iter().map(|accesses| accesses.map(|access| access.gap)).chain([[0; 2]]);
        clocks.zip(gaps).skip(own.start).map(|(before, gaps)| Timing { before, gaps }).collect()
    }

    /// Which of the section's payments are played.
    fn own(&self) -> Range<usize> {
        let start = (self.first - self.section.first) as usize;
        start..start + self.moves.len()
    }

    fn node(&self, place: Place, time: u32) -> F {
        self.history.node(place, time).unwrap_or_else(|| proven(self.section, place))
    }

    /// One for each payment.
    pub fn slots(&self) -> Vec<Slot<F>> {
        self.moves.par_iter().enumerate().map(|(k, played)| self.slot(k, played)).collect()
    }

    fn judge(&self, &Move { payment, sender, receiver }: &Move<F>, cut: Option<Cut>) -> Result<(), Invalid> {
        payment.check_funds(sender, receiver)?;
        cut.map_or(Ok(()), |cut| cut.check(payment))?;
        payment.signature.verify(self.section.key(payment.from), payment.message(self.chain_id))
    }

    fn slot(&self, k: usize, &Move { payment, sender, receiver }: &Move<F>) -> Slot<F> {
        let leg = |index: u32, time: usize| Leg {
            index: index.into(),
            siblings: tree::path(index).map(|place| self.node(place, time as u32)),
        };
        let (amount, sender_key) = (F::from(payment.amount), self.section.key(payment.from));
        Slot {
            before: self.checkpoints[k],
            real: F::ONE,
            amount,
            nonce: payment.nonce.into(),
            sender_key,
            balance_left: F::from(sender.unwrap_or_default().balance) - amount,
            sender: leg(payment.from, 2 * k),
            receiver_key_hash: self.key_hashes.get(&payment.to).copied().unwrap_or_default(),
            receiver_word: receiver.unwrap_or_default().word::<F>() + shifted::<F>(payment.amount, 32),
            receiver: leg(payment.to, 2 * k + 1),
            signature: payment.signature,
            challenge: challenge(payment.signature.r8, sender_key, payment.message(self.chain_id)).into_bigint(),
        }
    }
}

impl<'a, F> Move<'a, F> {
    /// Applies a payment to `accounts`, and records its debit and its credit at the two times after `now`.
    fn play(payment: &'a Payment<F>, now: u32, accounts: &mut BTreeMap<u32, Funds>, writes: &mut Vec<Write>) -> Self {
        let mut change = |index, time, apply: fn(&mut Funds, u64)| {
            let funds = accounts.get_mut(&index)?;
            let before = *funds;
            apply(funds, payment.amount);
            writes.push(Write { index, time, funds: *funds });
            Some(before)
        };
        let sender = change(payment.from, now + 1, Funds::debit);
        Move { payment, sender, receiver: change(payment.to, now + 2, Funds::credit) }
    }
}

/// The [`memory::values`] of some sections' accesses, each from its own multiproof. It hashes only up to the cut.
///
/// An old value means nothing if its account's entry `is_known`. That spares the hashes of the path as it was.
pub(crate) fn entry_values<F: PaymentField>(
    sections: &[Section<F>],
    cut: Cut,
    is_known: impl Fn(u32) -> bool,
) -> Vec<[F; 2]> {
    let writes = |section: &Section<F>| {
        let mut funds: BTreeMap<_, _> = section.accounts.iter().map(|(&index, entry)| (index, entry.funds)).collect();
        let named = Vec::from_iter(Section::named(&section.payments).into_keys());
        let by_entry = named.chunk_by(|&one, &other| cut.entry_of(one) == cut.entry_of(other));
        // Accounts below one entry are on each other's paths, where the multiproof has no node.
        let needed = by_entry.filter(|accounts| accounts.len() > 1 || !is_known(accounts[0])).flatten();
        let mut writes =
            Vec::from_iter(needed.filter_map(|&index| Some(Write { index, time: 0, funds: *funds.get(&index)? })));
        writes.extend(writes_of(&section.payments, &mut funds));
        writes
    };
    let (key_hashes, before) = (Section::key_hashes(sections), |k, place| proven(&sections[k], place));
    let histories = History::several(sections.iter().map(writes).zip(&key_hashes), cut.height.into(), before);
    let values = histories.iter().enumerate().flat_map(|(k, history)| {
        let node = move |place, time| history.node(place, time).unwrap_or_else(|| before(k, place));
        memory::values(cut, &sections[k].payments, node)
    });
    values.collect()
}

/// Applies `payments` to `accounts`, and gives each debit and each credit a time of its own, from 1.
pub(crate) fn writes_of<F>(payments: &[Payment<F>], accounts: &mut BTreeMap<u32, Funds>) -> Vec<Write> {
    let mut writes = Vec::new();
    for (k, payment) in (0..).zip(payments) {
        Move::play(payment, 2 * k, accounts, &mut writes);
    }
    writes
}

/// A node of the multiproof. Only the path of an account that does not exist asks for another, and gets zero.
fn proven<F: PaymentField>(section: &Section<F>, place: Place) -> F {
    let found = section.multiproof.binary_search_by_key(&place, |&(place, _)| place);
    found.map_or(F::ZERO, |at| section.multiproof[at].1)
}
