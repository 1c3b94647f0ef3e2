//! A section: some consecutive payments, and the part of the tree that they touch.
//!
//! ```text
//! body    (from: u32   to: u32   amount: u64   nonce: u32   R8x   R8y   S)*
//!         for each account that the payments name, by index:   0 if there is none | 1   nonce: u32   balance: u64
//! words   for each of those accounts:   its key's x and y if it sends here, else its key's hash
//!         their multiproof, by height and then by index
//! ```

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::BufMut;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tutti_circuit::BatchError;
use tutti_circuit::batch::{Reader, WORD_BYTES, malformed, to_word};

use crate::field::hash_all;
use crate::record::record;
use crate::tree::{self, Place};
use crate::{DEPTH, Funds, Payment, PaymentField, Point, Signature};

const PAYMENT_BYTES: usize = 20 + 3 * WORD_BYTES;
pub(super) const BODY_BYTES_PER_PAYMENT_MAX: usize = PAYMENT_BYTES + 2 * 13;
/// The sender's key, and the hash of the receiver's.
pub(super) const KEY_WORDS_PER_PAYMENT_MAX: usize = 3;
pub(super) const WORDS_PER_PAYMENT_MAX: usize = KEY_WORDS_PER_PAYMENT_MAX + 2 * DEPTH;

/// The accounts and the multiproof are as they stand before the first payment.
#[derive(Clone, Debug)]
pub(crate) struct Section<F> {
    /// The first payment's slot.
    pub first: u64,
    /// How many slots before that are padding.
    pub padding_before: u64,
    pub payments: Vec<Payment<F>>,
    /// Those that the payments name, by index. Only an invalid payment names one that is not here.
    pub accounts: BTreeMap<u32, Entry<F>>,
    /// In order of place.
    pub multiproof: Vec<(Place, F)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry<F> {
    pub owner: Owner<F>,
    pub funds: Funds,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Owner<F> {
    /// The account sends in this section.
    Key(Point<F>),
    /// It only receives.
    KeyHash(F),
}

impl<F: PaymentField> Section<F> {
    /// The payments' slots.
    pub fn range(&self) -> Range<u64> {
        self.first..self.first + self.payments.len() as u64
    }

    /// The index of the payment in one of those slots, among its batch's payments. Messages name a payment by this.
    pub fn index(&self, slot: u64) -> u64 {
        slot.saturating_sub(self.padding_before)
    }

    /// The accounts that `payments` name, and whether each one sends.
    pub fn named(payments: &[Payment<F>]) -> BTreeMap<u32, bool> {
        let mut named: BTreeMap<_, _> = payments.iter().map(|payment| (payment.to, false)).collect();
        named.extend(payments.iter().map(|payment| (payment.from, true)));
        named
    }

    /// A sender's key, or zeros if there is no such account.
    pub fn key(&self, sender: u32) -> Point<F> {
        match self.accounts.get(&sender).map(|entry| entry.owner) {
            Some(Owner::Key(key)) => key,
            _ => [F::ZERO; 2],
        }
    }

    /// For each section, the hash of each account's key.
    pub fn key_hashes(sections: &[Self]) -> Vec<FxHashMap<u32, F>> {
        let owners = sections.iter().flat_map(|section| section.accounts.values().map(|entry| entry.owner));
        let keys =
            Vec::from_iter(owners.filter_map(|owner| if let Owner::Key(key) = owner { Some(key) } else { None }));
        let mut hashes = hash_all(keys.into_par_iter().map(Into::into)).into_iter();
        let mut key_hash = |(&index, entry): (&u32, &Entry<F>)| match entry.owner {
            Owner::Key(_) => (index, hashes.next().expect("each key has a hash")),
            Owner::KeyHash(key_hash) => (index, key_hash),
        };
        sections.iter().map(|section| section.accounts.iter().map(&mut key_hash).collect()).collect()
    }

    /// The body and the words.
    pub(super) fn encode(&self) -> (Vec<u8>, Vec<F>) {
        let (mut body, mut words) = (Vec::new(), Vec::new());
        for &Payment { from, to, amount, nonce, signature: Signature { r8: [x, y], s } } in &self.payments {
            body.put_u32(from);
            body.put_u32(to);
            body.put_u64(amount);
            body.put_u32(nonce);
            body.put_slice([x, y, s].map(to_word).as_flattened());
        }
        for index in Self::named(&self.payments).keys() {
            let entry = self.accounts.get(index);
            body.put_u8(entry.is_some().into());
            let Some(Entry { owner, funds }) = entry else { continue };
            body.put_u32(funds.nonce);
            body.put_u64(funds.balance);
            match *owner {
                Owner::Key(key) => words.extend(key),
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
        for place @ (height, _) in tree::multiproof(self.accounts.keys().copied()) {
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
        let payments = (0..count).map(|_| read_payment(&mut body)).collect::<Result<Vec<_>, _>>()?;
        let mut accounts = BTreeMap::new();
        for (index, sends) in Self::named(&payments) {
            match body.array()? {
                [0] => continue,
                [1] if index >> DEPTH == 0 => {}
                _ => return Err(malformed("it holds an account that cannot be")),
            }
            let funds = Funds { nonce: body.u32()?, balance: body.u64()? };
            let owner =
                if sends { Owner::Key([words.scalar()?, words.scalar()?]) } else { Owner::KeyHash(words.scalar()?) };
            accounts.insert(index, Entry { owner, funds });
        }
        body.finish()?;
        Ok(Section { first, padding_before: 0, payments, accounts, multiproof: Vec::new() })
    }
}

/// The records of a body's first `count` payments. It reads no field element, so it is cheap.
pub(super) fn read_records(count: u32, body: &[u8]) -> Result<Vec<u128>, BatchError> {
    let mut body = Reader::new(body);
    let read = |_| {
        let mut payment = Reader::new(body.bytes(PAYMENT_BYTES)?);
        Ok(record(payment.u32()?, payment.u32()?, payment.u64()?))
    };
    (0..count).map(read).collect()
}

fn read_payment<F: PaymentField>(body: &mut Reader) -> Result<Payment<F>, BatchError> {
    let (from, to, amount, nonce) = (body.u32()?, body.u32()?, body.u64()?, body.u32()?);
    Ok(Payment {
        from,
        to,
        amount,
        nonce,
        signature: Signature { r8: [body.scalar()?, body.scalar()?], s: body.scalar()? },
    })
}
