//! The packer: from signed payments to a batch.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use rayon::prelude::*;

use crate::batch::{self, Entry, Owner, SECTION_PAYMENTS_MAX, Section};
use crate::field::{hash, hash_all};
use crate::tree::{self, History, ROOT, Write};
use crate::{CHAIN_ID_DEFAULT, Checkpoint, DEPTH, Funds, Invalid, Payment, PaymentField, State, gadgets};

/// Up to this many payments, a batch is taken to be for slices of 2^16 rows, and above it for slices of 2^21.
const SMALL_BATCH_PAYMENTS_MAX: usize = 4096;

/// How to pack.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packing {
    /// Packs invalid payments as they are, and leaves the state alone: a way to test what a cluster does with them.
    pub unchecked: bool,
    /// How many payments the cluster puts in a slice. It is only a hint: the batch suits any cluster that has room for
    /// it, but one that it matches gets smaller inputs. By default it is guessed from the size of the batch.
    pub per_slice: Option<u32>,
}

/// Why payments cannot be packed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum PackError {
    #[error("payment {index} is invalid: {why}; take it out and pack again")]
    Invalid { index: usize, why: Invalid },
    #[error("there are {count} accounts, and the tree has room for 2^{DEPTH}")]
    TooManyAccounts { count: usize },
}

/// The accounts that one section names, by index: the funds of each before it, and after.
type Touched = BTreeMap<u32, [Funds; 2]>;

impl<F: PaymentField> State<F> {
    /// Packs a batch, and advances to its end. After an error the state is as it was.
    pub fn pack(&mut self, payments: &[Payment<F>], packing: Packing) -> Result<Bytes, PackError> {
        let per_section = packing.per_slice.unwrap_or_else(|| {
            let rows_log2 = if payments.len() <= SMALL_BATCH_PAYMENTS_MAX { 16 } else { 21 };
            gadgets::step::<F>(CHAIN_ID_DEFAULT).0.count_max(rows_log2)
        });
        if !packing.unchecked {
            self.check(payments)?;
        }
        Ok(self.pack_as_they_are(payments, per_section, !packing.unchecked))
    }

    /// Finds the first invalid payment.
    fn check(&self, payments: &[Payment<F>]) -> Result<(), PackError> {
        let mut funds = Overlay::new(self);
        let unfunded = payments.iter().enumerate().find_map(|(index, payment)| {
            let why = payment.check_funds(funds.get(payment.from), funds.get(payment.to)).err();
            funds.apply(payment);
            Some((index, why?))
        });
        let funded = &payments[..unfunded.map_or(payments.len(), |(index, _)| index)];
        let unsigned = funded.par_iter().enumerate().find_map_first(|(index, payment)| {
            let key = self.accounts[payment.from as usize].key;
            Some((index, payment.signature.verify(key, payment.message(self.chain_id)).err()?))
        });
        unsigned.or(unfunded).map_or(Ok(()), |(index, why)| Err(PackError::Invalid { index, why }))
    }

    /// Packs without checking anything.
    ///
    /// In the tree's history, all of section `k`, from 0, happens at time `k + 1`. So each node is hashed once for each
    /// section that changes it, not once for each payment.
    pub(crate) fn pack_as_they_are(&mut self, payments: &[Payment<F>], per_section: u32, advance: bool) -> Bytes {
        let runs: Vec<_> = payments.chunks(per_section.clamp(1, SECTION_PAYMENTS_MAX) as usize).collect();
        let mut funds = Overlay::new(self);
        let touched: Vec<_> = runs.iter().map(|payments| funds.apply_all(payments)).collect();
        let funds = Vec::from_iter(funds.changed);
        let key_hashes = hash_all(funds.par_iter().map(|&(index, _)| self.accounts[index as usize].key.into()));
        let key_hashes = funds.iter().map(|&(index, _)| index).zip(key_hashes).collect();

        let (history, payments_hashes) =
            rayon::join(|| self.history(&touched, &key_hashes), || self.payments_hashes(&runs));
        let node = |place, time| history.node(place, time).unwrap_or_else(|| self.tree.node(place));
        let checkpoint = |(time, payments_hash)| Checkpoint { root: node(ROOT, time), payments_hash };
        let checkpoints: Vec<_> = (0..).zip(payments_hashes).map(checkpoint).collect();
        let sections = runs.par_iter().zip(&touched).enumerate().map(|(k, (payments, touched))| {
            let named = Section::named(payments);
            let entry = |(&index, &[funds, _]): (&u32, &[Funds; 2])| {
                let key = self.accounts[index as usize].key;
                let owner = if named[&index] { Owner::Key(key) } else { Owner::KeyHash(key_hashes[&index]) };
                (index, Entry { owner, funds })
            };
            let multiproof = tree::multiproof(touched.keys().copied()).into_iter();
            Section {
                first: (k * runs[0].len()) as u64,
                payments: payments.to_vec(),
                accounts: touched.iter().map(entry).collect(),
                multiproof: multiproof.map(|place| (place, node(place, k as u32))).collect(),
            }
        });
        let batch = batch::write(self.chain_id, &checkpoints, &sections.collect::<Vec<_>>());

        if advance {
            self.tree.advance(&history);
            self.payments_hash = checkpoints[runs.len()].payments_hash;
            funds.into_iter().for_each(|(index, funds)| self.accounts[index as usize].funds = funds);
        }
        batch
    }

    fn history(&self, touched: &[Touched], key_hashes: &HashMap<u32, F>) -> History<F> {
        let writes = (1..)
            .zip(touched)
            .flat_map(|(time, touched)| touched.iter().map(move |(&index, &[_, funds])| Write { index, time, funds }));
        History::new(writes.collect(), key_hashes, |place| self.tree.node(place))
    }

    /// The payments hash before each section, and after the last.
    fn payments_hashes(&self, runs: &[&[Payment<F>]]) -> Vec<F> {
        let mut hashes = vec![self.payments_hash];
        for (k, payments) in runs.iter().enumerate() {
            hashes.push(payments.iter().fold(hashes[k], |so_far, payment| hash(so_far, payment.data())));
        }
        hashes
    }
}

/// The accounts' funds as some payments would leave them.
pub(crate) struct Overlay<'a, F> {
    state: &'a State<F>,
    changed: HashMap<u32, Funds>,
}

impl<'a, F: PaymentField> Overlay<'a, F> {
    pub fn new(state: &'a State<F>) -> Self {
        Overlay { state, changed: HashMap::new() }
    }

    /// `None` if there is no such account.
    pub fn get(&self, index: u32) -> Option<Funds> {
        self.changed.get(&index).copied().or_else(|| Some(self.state.accounts.get(index as usize)?.funds))
    }

    pub fn apply(&mut self, payment: &Payment<F>) {
        let &Payment { from, to, amount, .. } = payment;
        for (index, apply) in [(from, Funds::debit as fn(&mut Funds, u64)), (to, Funds::credit)] {
            if let Some(mut funds) = self.get(index) {
                apply(&mut funds, amount);
                self.changed.insert(index, funds);
            }
        }
    }

    fn apply_all(&mut self, payments: &[Payment<F>]) -> Touched {
        let before: Vec<_> = Section::named(payments).into_keys().map(|index| (index, self.get(index))).collect();
        payments.iter().for_each(|payment| self.apply(payment));
        before.into_iter().filter_map(|(index, before)| Some((index, [before?, self.get(index)?]))).collect()
    }
}
