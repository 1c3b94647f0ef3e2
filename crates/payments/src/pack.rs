//! The packer: from signed payments to a batch, a section at a time.

use std::collections::BTreeMap;

use bytes::Bytes;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tutti_circuit::batch::to_word;

use crate::batch::{Notes, SECTION_PAYMENTS_MAX, Section, Writer, play};
use crate::blobs::OpenBlobs;
use crate::field::hash;
use crate::gadgets::{Checked, slot_step};
use crate::record::RECORDS_MAX;
use crate::signature::{Statement, verify_all};
use crate::tree::{self, Entry, History, Owner, ROOT, Write};
use crate::{Blobs, CHAIN_ID_DEFAULT, Checkpoint, Cut, DEPTH, Funds, Invalid, Payment, PaymentField, State};

/// Up to this many payments, a batch is taken to be for slices of 2^16 rows.
const SMALL_BATCH_PAYMENTS_MAX: usize = 4096;
/// A larger batch, or one whose size is not known, is taken to be for slices of 2^18 rows. Those sections line up with
/// slices of 2^19 to 2^21 rows too.
const ROWS_LOG2_DEFAULT: u32 = 18;

/// How to pack.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packing {
    /// Packs invalid payments as they are, and leaves the state alone: a way to test what a cluster does with them.
    // Off, since one bad payment then fails the whole batch in the cluster. Turn it on only in tests and measurements,
    // where it also saves checking the signatures: journal/packer.md.
    pub unchecked: bool,
    /// How many payments the cluster puts in a slice. It is only a hint: the batch suits any cluster that has room for
    /// it, but one that it matches gets smaller inputs. By default it is guessed from the size of the batch.
    pub per_slice: Option<u32>,
    /// The key's capacity. With it, the packer refuses a payment that would not fit.
    pub capacity: Option<u32>,
    /// Whether the key binds each batch to blobs. [`Packer::seal`] then gives them too.
    // Off, since keys without blobs refuse such a batch. Turn it on exactly when the key has them. It has no gain of
    // its own to measure: journal/blobs.md.
    pub blobs: bool,
    /// The key's [cut](crate::Params::cut). With it, the batch gets notes that spare the cluster's leader some hashing,
    /// and the packer refuses a payment whose account the key has no room for. The batch still suits any other key.
    // Takes the leader's CPU for a full batch from seconds to under a quarter of one. Off, since only the keys know
    // their cut. Set it whenever they have one: journal/cut-tree.md.
    pub cut: Option<Cut>,
}

/// A batch that has been ended.
#[derive(Clone, Debug)]
pub struct Sealed<F> {
    /// All of its bytes that had not been taken yet.
    pub bytes: Bytes,
    /// Where it ends. An unchecked packer does not leave the state there.
    pub checkpoint: Checkpoint<F>,
    /// Its blobs, if the [packing](Packing::blobs) asks for them.
    pub blobs: Option<Blobs>,
}

impl Packing {
    /// The same, with `per_slice` guessed from the size of the batch if it is not given.
    pub(crate) fn for_payments<F: PaymentField>(self, count: usize) -> Self {
        let rows_log2 = if count <= SMALL_BATCH_PAYMENTS_MAX { 16 } else { ROWS_LOG2_DEFAULT };
        Packing { per_slice: Some(self.per_slice.unwrap_or_else(|| payments_in_rows::<F>(rows_log2))), ..self }
    }

    /// Whatever the key, a batch's blobs must fit in one transaction.
    pub(crate) fn slots_max(self) -> u32 {
        let any_key = if self.blobs { RECORDS_MAX } else { u32::MAX };
        self.capacity.unwrap_or(any_key).min(any_key)
    }
}

fn payments_in_rows<F: PaymentField>(rows_log2: u32) -> u32 {
    slot_step::<F>(CHAIN_ID_DEFAULT, Checked::InAPlainSlice, false).0.count_max(rows_log2)
}

/// Why payments cannot be packed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum PackError {
    #[error("payment {index} is invalid: {why}; take it out and pack again")]
    Invalid { index: usize, why: Invalid },
    #[error("the key has room for {capacity} payments, and the batch would fill {slots} slots; send several batches")]
    Full { slots: u64, capacity: u32 },
    #[error("there are {count} accounts, and the tree has room for 2^{DEPTH}")]
    TooManyAccounts { count: usize },
}

/// The accounts that one section names, by index: the funds of each before it, and after.
type Touched = BTreeMap<u32, [Funds; 2]>;

impl<F: PaymentField> State<F> {
    /// Packs a whole batch, and advances to its end. After an error the state is as it was.
    pub fn pack(&mut self, payments: &[Payment<F>], packing: Packing) -> Result<Bytes, PackError> {
        let mut packer = self.packer(packing.for_payments::<F>(payments.len()));
        packer.extend(payments)?;
        Ok(packer.finish())
    }

    /// Starts a batch whose payments are still to come.
    pub fn packer(&mut self, packing: Packing) -> Packer<'_, F> {
        let per_slice = packing.per_slice.unwrap_or_else(|| payments_in_rows::<F>(ROWS_LOG2_DEFAULT)).max(1);
        Packer {
            writer: Writer::new(self.chain_id.into(), packing.blobs, self.checkpoint()),
            first: self.checkpoint(),
            blobs: packing.blobs.then(OpenBlobs::default),
            notes: packing
                .cut
                .filter(|cut| cut.is_possible())
                .map(|cut| Notes::new(cut, self.chain_id.into(), |place| self.tree.node(place))),
            undo: Some(Undo { payments_hash: self.payments_hash, funds: FxHashMap::default() }),
            state: self,
            unchecked: packing.unchecked,
            slots_max: packing.slots_max(),
            per_slice,
            pending: Vec::new(),
            written: 0,
            padding: 0,
        }
    }
}

/// Packs one batch as its payments come, without knowing how many there will be.
///
/// The batch is what each [`Packer::take`] gave, and then what [`Packer::finish`] gives. Its bytes do not depend on how
/// the payments were grouped. Dropping a packer that has not finished takes the state back to where the batch began.
///
/// ```
/// use tutti_payments::{CHAIN_ID_DEFAULT, Packing, State};
///
/// let mut state = State::<ark_bn254::Fr>::for_tests(100, CHAIN_ID_DEFAULT);
/// let payments = state.make_up_payments(1, 5, None);
/// let mut packer = state.packer(Packing { per_slice: Some(2), ..Packing::default() });
/// let mut batch = Vec::new();
/// for payment in payments {
///     packer.push(payment)?;
///     batch.extend(packer.take()); // Or send it.
/// }
/// batch.extend(packer.finish());
/// # Ok::<(), tutti_payments::PackError>(())
/// ```
pub struct Packer<'a, F: PaymentField> {
    /// As the sections that are written leave it.
    state: &'a mut State<F>,
    unchecked: bool,
    slots_max: u32,
    per_slice: u32,
    writer: Writer<F>,
    first: Checkpoint<F>,
    blobs: Option<OpenBlobs>,
    notes: Option<Notes<F>>,
    /// The payments that wait for their section to fill.
    pending: Vec<Payment<F>>,
    /// How many slots are written, and how many of them are padding.
    written: u32,
    padding: u32,
    undo: Option<Undo<F>>,
}

/// What the batch has changed, as it was before.
struct Undo<F> {
    payments_hash: F,
    funds: FxHashMap<u32, Funds>,
}

impl<F: PaymentField> Packer<'_, F> {
    /// Checks a payment, and adds it. After an error the batch is as it was, and can go on.
    pub fn push(&mut self, payment: Payment<F>) -> Result<(), PackError> {
        self.extend(&[payment])
    }

    /// [`Packer::push`] for many payments, on all cores. After an error, none of them is in the batch.
    pub fn extend(&mut self, payments: &[Payment<F>]) -> Result<(), PackError> {
        if payments.len() > self.room() {
            let slots = u64::from(self.slots()) + payments.len() as u64;
            return Err(PackError::Full { slots, capacity: self.slots_max });
        }
        if !self.unchecked {
            self.check(payments)?;
        }
        self.extend_as_they_are(payments);
        Ok(())
    }

    /// Adds padding until this many slots are filled, or all that the key has.
    pub fn pad_to(&mut self, slots: u32) {
        let padding = slots.min(self.slots_max).saturating_sub(self.slots());
        if padding > 0 {
            self.write(self.pending.len());
            self.writer.put_padding(padding);
            self.written += padding;
            self.padding += padding;
        }
    }

    /// How many payments the batch has so far.
    pub fn payments(&self) -> usize {
        (self.slots() - self.padding) as usize
    }

    /// How many slots are filled, with payments or with padding.
    pub fn slots(&self) -> u32 {
        self.written + self.pending.len() as u32
    }

    /// How many more payments fit.
    pub fn room(&self) -> usize {
        self.slots_max.saturating_sub(self.slots()) as usize
    }

    /// The next bytes of the batch. There are none until another slice has filled.
    pub fn take(&mut self) -> Bytes {
        self.writer.take()
    }

    /// Ends the batch, and gives the rest of its bytes. The state is then at the batch's end.
    pub fn finish(self) -> Bytes {
        self.seal().bytes
    }

    /// [`Packer::finish`], and the batch's blobs. Save those before you send the bytes.
    pub fn seal(mut self) -> Sealed<F> {
        self.write_beside(self.pending.len(), OpenBlobs::commit_all);
        let checkpoint = self.state.checkpoint();
        let payments_hashes = [self.first.payments_hash, checkpoint.payments_hash].map(to_word);
        let blobs = self.blobs.take().map(|blobs| blobs.seal(payments_hashes));
        let point = blobs.as_ref().map(|blobs| F::from_be_bytes_mod_order(&blobs.point()));
        if let Some(notes) = &self.notes {
            self.writer.put_note(notes.cut(), notes.before_end(|place| self.state.tree.node(place)));
        }
        if !self.unchecked {
            self.undo = None;
        }
        Sealed { bytes: self.writer.finish(point), checkpoint, blobs }
    }

    /// Finds the first invalid payment.
    fn check(&self, payments: &[Payment<F>]) -> Result<(), PackError> {
        let mut funds = Overlay::new(self.state);
        self.pending.iter().for_each(|payment| funds.apply(payment));
        let unfunded = payments.iter().enumerate().find_map(|(index, payment)| {
            let why = payment.check_funds(funds.get(payment.from), funds.get(payment.to)).err();
            let why = why.or_else(|| self.notes.as_ref()?.cut().check([payment.from, payment.to]).err());
            funds.apply(payment);
            Some((index, why?))
        });
        let funded = &payments[..unfunded.map_or(payments.len(), |(index, _)| index)];
        let signed = funded.iter().map(|payment| {
            let key = self.state.accounts[payment.from as usize].key;
            (Statement { key, message: payment.message(self.state.chain_id) }, payment.signature)
        });
        let verdicts = verify_all(&Vec::from_iter(signed));
        let unsigned = verdicts.into_iter().enumerate().find_map(|(index, verdict)| Some((index, verdict.err()?)));
        match unsigned.or(unfunded) {
            Some((index, why)) => Err(PackError::Invalid { index: self.payments() + index, why }),
            None => Ok(()),
        }
    }

    /// Adds payments without checking anything, and writes each section that they fill.
    pub(crate) fn extend_as_they_are(&mut self, payments: &[Payment<F>]) {
        self.pending.extend(payments);
        if let Some(blobs) = &mut self.blobs {
            blobs.records.extend(payments.iter().map(Payment::record));
        }
        let unfilled = if self.room() == 0 { 0 } else { self.slots() % self.per_section() };
        self.write_beside(self.pending.len().saturating_sub(unfilled as usize), OpenBlobs::commit_full);
    }

    /// After each section that is written, how many slots are filled, and how long the batch is.
    pub(crate) fn section_ends(&self) -> &[(u64, usize)] {
        &self.writer.section_ends
    }

    /// [`Packer::write`], while another thread may `commit` to blobs.
    fn write_beside(&mut self, count: usize, commit: fn(&mut OpenBlobs)) {
        let mut blobs = self.blobs.take();
        rayon::join(|| self.write(count), || blobs.as_mut().map(commit));
        self.blobs = blobs;
    }

    fn per_section(&self) -> u32 {
        self.per_slice.min(SECTION_PAYMENTS_MAX)
    }

    /// Writes the first `count` pending payments, and advances the state past them. Sections end where slices do.
    ///
    /// In the tree's history, each payment takes two ticks. All of a section happens at its last, so a node is hashed once
    /// for each section that changes it, not once for each payment. Only below a cut does each tick count.
    fn write(&mut self, count: usize) {
        if count == 0 {
            return;
        }
        let payments: Vec<_> = self.pending.drain(..count).collect();
        let per_section = self.per_section() as usize;
        let (first, others) = payments.split_at(count.min(per_section - self.written as usize % per_section));
        let runs: Vec<_> = [first].into_iter().chain(others.chunks(per_section)).collect();

        let state = &*self.state;
        let mut funds = Overlay::new(state);
        let touched: Vec<_> = runs.iter().map(|payments| funds.apply_all(payments)).collect();
        let funds = Vec::from_iter(funds.into_changed());

        let cut = self.notes.as_ref().map(Notes::cut);
        let mut times = vec![0];
        runs.iter().enumerate().for_each(|(k, payments)| times.push(times[k] + 2 * payments.len() as u32));
        let (history, payments_hashes) =
            rayon::join(|| state.history(&payments, &touched, &times, cut), || state.payments_hashes(&runs));
        let node = |place, time| history.node(place, time).unwrap_or_else(|| state.tree.node(place));
        let sections = runs.par_iter().zip(&touched).enumerate().map(|(k, (payments, touched))| {
            let named = Section::<F>::named(payments);
            let entry = |(&index, &[funds, _]): (&u32, &[Funds; 2])| {
                let mut entry = state.entry(index, funds);
                if !named[&index] {
                    entry.owner = Owner::KeyHash(history.key_hash(index, times[k + 1]).expect("the leaf is written"));
                }
                (index, entry)
            };
            let multiproof = tree::multiproof::<F>(touched.keys().copied()).into_iter();
            let offset = if k == 0 { 0 } else { first.len() + (k - 1) * per_section };
            Section {
                first: u64::from(self.written) + offset as u64,
                padding_before: self.padding.into(),
                payments: payments.to_vec(),
                leaves: touched.iter().map(entry).collect(),
                multiproof: multiproof.map(|place| (place, node(place, times[k]))).collect(),
            }
        });
        let sections: Vec<_> = sections.collect();
        let notes = self.notes.as_mut().map(|notes| notes.before_sections(&sections, node));
        let mut notes = notes.into_iter().flatten();
        for (k, section) in (1..).zip(sections) {
            if let Some((cut, words)) = cut.zip(notes.next()) {
                self.writer.put_note(cut, words);
            }
            let end = Checkpoint { root: node(ROOT, times[k]), payments_hash: payments_hashes[k] };
            self.writer.put_section(&section, end);
        }
        self.written += count as u32;

        self.state.tree.advance(&history);
        self.state.payments_hash = payments_hashes[runs.len()];
        for (index, funds) in funds {
            let before = std::mem::replace(&mut self.state.accounts[index as usize].funds, funds);
            if let Some(undo) = &mut self.undo {
                undo.funds.entry(index).or_insert(before);
            }
        }
    }
}

impl<F: PaymentField> Drop for Packer<'_, F> {
    fn drop(&mut self) {
        if let Some(Undo { payments_hash, funds }) = self.undo.take() {
            self.state.set_funds(funds.into_iter());
            self.state.payments_hash = payments_hash;
        }
    }
}

impl<F: PaymentField> State<F> {
    /// `times` has the time before each section, and after the last.
    fn history(&self, payments: &[Payment<F>], touched: &[Touched], times: &[u32], cut: Option<Cut>) -> History<F> {
        let before = |place| self.tree.node(place);
        let Some(cut) = cut else {
            let writes = times[1..].iter().zip(touched).flat_map(|(&time, touched)| {
                touched.iter().map(move |(&index, &[_, funds])| Write { index, time, entry: self.entry(index, funds) })
            });
            return History::new(writes.collect(), before);
        };
        let named = touched.iter().flat_map(Touched::keys);
        let mut leaves = named.map(|&index| (index, self.accounts[index as usize].leaf().into())).collect();
        History::of_leaves(play::<F>(payments, 0, &mut leaves).1).up_to(cut.height.into(), before, |time| time).up_to(
            DEPTH,
            before,
            |time| times[times.partition_point(|&end| end < time)],
        )
    }

    fn entry(&self, index: u32, funds: Funds) -> Entry<F> {
        crate::Account { funds, ..self.accounts[index as usize] }.leaf().into()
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
    changed: FxHashMap<u32, Funds>,
}

impl<'a, F: PaymentField> Overlay<'a, F> {
    pub fn new(state: &'a State<F>) -> Self {
        Overlay { state, changed: FxHashMap::default() }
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

    /// The accounts that the payments named, and their funds.
    pub fn into_changed(self) -> FxHashMap<u32, Funds> {
        self.changed
    }

    fn apply_all(&mut self, payments: &[Payment<F>]) -> Touched {
        let before: Vec<_> = Section::<F>::named(payments).into_keys().map(|index| (index, self.get(index))).collect();
        payments.iter().for_each(|payment| self.apply(payment));
        before.into_iter().filter_map(|(index, before)| Some((index, [before?, self.get(index)?]))).collect()
    }
}
