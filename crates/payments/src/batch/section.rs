//! A section: some consecutive payments, and the part of the tree that they touch.
//!
//! ```text
//! body    (from: u32   to: u32   amount: u64   nonce: u32   R8x   R8y   S)*, or the circuit's own operations
//!         for each leaf that they name, by index:   0 if there is none | 1   for each account: nonce: u32   balance: u64
//! words   for each of those leaves:   its two keys if it sends here, else their hash
//!         their multiproof, by height and then by index
//! ```

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::BufMut;
use tutti_circuit::BatchError;
use tutti_circuit::batch::{Reader, WORD_BYTES, malformed};

use crate::record::record;
use crate::rules::Move;
use crate::tree::{self, Entry, Owner, Place, Write};
use crate::{DEPTH, Funds, Rules};

/// The sender's keys, and the hash of the receiver's.
pub(super) const KEY_WORDS_PER_PAYMENT_MAX: usize = 3;
pub(super) const WORDS_PER_PAYMENT_MAX: usize = KEY_WORDS_PER_PAYMENT_MAX + 2 * DEPTH;

pub(super) const fn body_bytes_per_payment_max<R: Rules>() -> usize {
    R::OPERATION_BYTES + 2 * (1 + (12 << R::LEAF_HEIGHT))
}

/// Some leaves, by index.
pub(crate) type Leaves<F> = BTreeMap<u32, Entry<F>>;

/// The leaves and the multiproof are as they stand before the first payment.
#[derive(Clone, Debug)]
pub(crate) struct Section<R: Rules> {
    /// The first payment's slot.
    pub first: u64,
    /// How many slots before that are padding.
    pub padding_before: u64,
    pub payments: Vec<R::Operation>,
    /// Those that the payments name. Only an invalid payment names one that is not here. One that sends has its keys.
    pub leaves: Leaves<R::Field>,
    /// In order of place.
    pub multiproof: Vec<(Place, R::Field)>,
}

impl<R: Rules> Section<R> {
    /// The payments' slots.
    pub fn range(&self) -> Range<u64> {
        self.first..self.first + self.payments.len() as u64
    }

    /// The index of the payment in one of those slots, among its batch's payments. Messages name a payment by this.
    pub fn index(&self, slot: u64) -> u64 {
        slot.saturating_sub(self.padding_before)
    }

    /// The leaves that `payments` name, and whether each one sends.
    pub fn named(payments: &[R::Operation]) -> BTreeMap<u32, bool> {
        let leaves = |side: usize| payments.iter().map(move |payment| R::leaf_of(R::accounts(payment)[side]));
        let mut named: BTreeMap<_, _> = leaves(1).map(|leaf| (leaf, false)).collect();
        named.extend(leaves(0).map(|leaf| (leaf, true)));
        named
    }

    /// Each payment, with the leaves that it finds. It hashes nothing.
    pub fn moves(&self) -> Vec<Move<R>> {
        play(&self.payments, self.first, &mut self.leaves.clone()).0
    }

    /// The body and the words.
    pub(super) fn encode(&self) -> (Vec<u8>, Vec<R::Field>) {
        let (mut body, mut words) = (Vec::new(), Vec::new());
        self.payments.iter().for_each(|payment| R::put_operation(&mut body, payment));
        for index in Self::named(&self.payments).keys() {
            let entry = self.leaves.get(index);
            body.put_u8(entry.is_some().into());
            let Some(Entry { owner, funds }) = entry else { continue };
            for funds in &funds[..1 << R::LEAF_HEIGHT] {
                body.put_u32(funds.nonce);
                body.put_u64(funds.balance);
            }
            match *owner {
                Owner::Keys(keys) => words.extend(keys),
                Owner::KeyHash(key_hash) => words.push(key_hash),
            }
        }
        words.extend(self.multiproof.iter().map(|&(_, node)| node));
        (body, words)
    }

    pub(super) fn decode(first: u64, count: u32, body: &[u8], words: &mut Reader) -> Result<Self, BatchError> {
        let mut section = Self::decode_without_multiproof(first, count, body, words)?;
        section.decode_multiproof(words.clone(), DEPTH)?;
        Ok(section)
    }

    /// Reads the words that [`Section::decode_without_multiproof`] has left, and skips those above the height `top`.
    pub(super) fn decode_multiproof(&mut self, mut words: Reader, top: usize) -> Result<(), BatchError> {
        for place @ (height, _) in tree::multiproof::<R>(self.leaves.keys().copied()) {
            if height <= top {
                self.multiproof.push((place, words.scalar()?));
            } else {
                words.bytes(WORD_BYTES)?;
            }
        }
        words.finish()
    }

    /// Reads only the words that are keys, or their hashes.
    pub(super) fn decode_without_multiproof(
        first: u64,
        count: u32,
        body: &[u8],
        words: &mut Reader,
    ) -> Result<Self, BatchError> {
        let mut body = Reader::new(body);
        let payments = (0..count).map(|_| R::read_operation(&mut body)).collect::<Result<Vec<_>, _>>()?;
        let mut leaves = BTreeMap::new();
        for (index, sends) in Self::named(&payments) {
            match body.array()? {
                [0] => continue,
                [1] if index >> (DEPTH - R::LEAF_HEIGHT) == 0 => {}
                _ => return Err(malformed("it holds an account that cannot be")),
            }
            let mut funds = [Funds::default(); 2];
            for funds in &mut funds[..1 << R::LEAF_HEIGHT] {
                *funds = Funds { nonce: body.u32()?, balance: body.u64()? };
            }
            let owner =
                if sends { Owner::Keys([words.scalar()?, words.scalar()?]) } else { Owner::KeyHash(words.scalar()?) };
            leaves.insert(index, Entry { owner, funds });
        }
        body.finish()?;
        Ok(Section { first, padding_before: 0, payments, leaves, multiproof: Vec::new() })
    }
}

/// Applies the payments of the slots from `first` on to `leaves`. Each debit and each credit has a time of its own, from 1.
pub(crate) fn play<R: Rules>(
    payments: &[R::Operation],
    first: u64,
    leaves: &mut Leaves<R::Field>,
) -> (Vec<Move<R>>, Vec<Write<R::Field>>) {
    let mut writes = Vec::with_capacity(2 * payments.len());
    let play_one = |(k, &operation): (u32, &R::Operation)| {
        let [sender, receiver] = [(0, R::debit as fn(&_, &mut _)), (1, R::credit)].map(|(side, apply)| {
            let index = R::leaf_of(R::accounts(&operation)[side]);
            let entry = leaves.get_mut(&index)?;
            let before = entry.change(|leaf| apply(&operation, leaf));
            writes.push(Write { index, time: 2 * k + 1 + side as u32, entry: *entry });
            Some(before)
        });
        Move { slot: first + u64::from(k), operation, sender, receiver }
    };
    ((0..).zip(payments).map(play_one).collect(), writes)
}

/// The records of the first `count` payments in a body of `payments`. It reads no field element, so it is cheap.
pub(super) fn read_records<R: Rules>(count: u32, body: &[u8]) -> Result<Vec<u128>, BatchError> {
    let mut body = Reader::new(body);
    let read = |_| {
        let mut payment = Reader::new(body.bytes(R::OPERATION_BYTES)?);
        Ok(record(payment.u32()?, payment.u32()?, payment.u64()?))
    };
    (0..count).map(read).collect()
}
