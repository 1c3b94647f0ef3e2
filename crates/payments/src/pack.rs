//! The packer: from signed payments to a batch, a section at a time.

use std::collections::BTreeMap;
use std::sync::mpsc::Sender;

use ark_ff::PrimeField;
use bytes::Bytes;
use rayon::prelude::*;
use serde::Deserialize;
use tutti_circuit::batch::{Word, to_word};

use crate::batch::{Notes, SECTION_PAYMENTS_MAX, Section, Writer, play};
use crate::blobs::OpenBlobs;
use crate::cut::memory;
use crate::gadgets::{Checked, slot_step};
use crate::overlay::Overlay;
use crate::record::RECORDS_MAX;
use crate::tree::{self, Entry, History, Owner, ROOT, Write};
use crate::{
    BRIDGE_RECORDS_MAX, Blobs, Bridge, CHAIN_ID_DEFAULT, Checkpoint, Cut, DEPTH, Invalid, Leaf, Packable, PaymentField,
    State,
};

/// Up to this many payments, a batch is taken to be for slices of 2^16 rows.
const SMALL_BATCH_PAYMENTS_MAX: usize = 4096;
/// A larger batch, or one whose size is not known, is taken to be for slices of 2^18 rows. Those sections line up with
/// slices of 2^19 to 2^21 rows too.
const ROWS_LOG2_DEFAULT: u32 = 18;

/// The notes of so many sections are made while the last so many are written out.
const SECTIONS_AT_ONCE: usize = 16;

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
    /// Whether the key binds each batch to blobs. [`Packer::seal`] then gives them too. `rollup` always has them.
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
    pub(crate) fn for_payments<R: Packable>(self, count: usize) -> Self {
        let rows_log2 = if count <= SMALL_BATCH_PAYMENTS_MAX { 16 } else { ROWS_LOG2_DEFAULT };
        Packing { per_slice: Some(self.per_slice.unwrap_or_else(|| payments_in_rows::<R::Field>(rows_log2))), ..self }
    }

    /// How to pack for keys whose circuit has these [parameters](crate::Params), as a cluster's status gives them.
    pub fn of_params(params: &serde_json::Value) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Known {
            capacity: Option<u32>,
            per_slice: Option<u32>,
            #[serde(default)]
            blobs: bool,
            cut: Option<Cut>,
        }
        let Known { capacity, per_slice, blobs, cut } = Known::deserialize(params)?;
        Ok(Packing { unchecked: false, per_slice, capacity, blobs, cut })
    }

    /// The most payments in a batch. Whatever the key, its blobs must fit in one transaction.
    pub fn slots_max(self) -> u32 {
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
    #[error("a batch has room for {BRIDGE_RECORDS_MAX} operations that are not payments; send several batches")]
    BridgeFull,
    #[error("there are {count} accounts, and the tree has room for 2^{DEPTH}")]
    TooManyAccounts { count: usize },
}

enum Signatures {
    Unknown,
    Good,
}

/// The leaves that one section names, by index: each as it is before that section, and after.
type Touched<F> = BTreeMap<u32, [Leaf<F>; 2]>;

impl<R: Packable> State<R> {
    /// Packs a whole batch, and advances to its end. After an error the state is as it was.
    pub fn pack(&mut self, payments: &[R::Operation], packing: Packing) -> Result<Bytes, PackError> {
        let mut packer = self.packer(packing.for_payments::<R>(payments.len()));
        packer.extend(payments)?;
        Ok(packer.finish())
    }

    /// Starts a batch whose payments are still to come.
    pub fn packer(&mut self, packing: Packing) -> Packer<'_, R> {
        let packing = Packing { blobs: packing.blobs || R::HAS_BRIDGE, ..packing };
        let per_slice = packing.per_slice.unwrap_or_else(|| payments_in_rows::<R::Field>(ROWS_LOG2_DEFAULT)).max(1);
        Packer {
            writer: Writer::new(self.domain, packing.blobs, self.checkpoint()),
            first: self.checkpoint(),
            blobs: packing.blobs.then(OpenBlobs::default),
            notes: packing
                .cut
                .filter(|cut| cut.is_possible())
                .map(|cut| Notes::new(cut, self.domain, |place| self.tree.node(place))),
            bridge_list: Vec::new(),
            undo: Some(self.clone()),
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
pub struct Packer<'a, R: Packable> {
    /// As the sections that are written leave it.
    state: &'a mut State<R>,
    unchecked: bool,
    slots_max: u32,
    per_slice: u32,
    writer: Writer<R>,
    first: Checkpoint<R::Field>,
    blobs: Option<OpenBlobs>,
    bridge_list: Vec<[Word; 2]>,
    notes: Option<Notes<R>>,
    /// The payments that wait for their section to fill.
    pending: Vec<R::Operation>,
    /// How many slots are written, and how many of them are padding.
    written: u32,
    padding: u32,
    /// The state before the batch, until the batch counts.
    undo: Option<State<R>>,
}

impl<R: Packable> Packer<'_, R> {
    /// Checks a payment, and adds it. After an error the batch is as it was, and can go on.
    pub fn push(&mut self, payment: R::Operation) -> Result<(), PackError> {
        self.extend(&[payment])
    }

    /// [`Packer::push`] for many payments, on all cores. After an error, none of them is in the batch.
    pub fn extend(&mut self, payments: &[R::Operation]) -> Result<(), PackError> {
        self.check(payments, Signatures::Unknown).map(|payments| self.extend_as_they_are(&payments))
    }

    /// [`Packer::extend`] for payments that have passed [`Overlay::check_signatures`]. It checks all but their signatures,
    /// and a wrong one fails the batch in the cluster.
    pub fn extend_signed(&mut self, payments: &[R::Operation]) -> Result<(), PackError> {
        self.check(payments, Signatures::Good).map(|payments| self.extend_as_they_are(&payments))
    }

    /// Adds padding until this many slots are filled, or all that the key has.
    pub fn pad_to(&mut self, slots: u32) {
        let padding = slots.min(self.slots_max).saturating_sub(self.slots());
        if padding > 0 {
            self.write(self.pending.len(), None);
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

    /// How many more operations that are not payments the bridge list has room for.
    pub fn bridge_room(&self) -> usize {
        (BRIDGE_RECORDS_MAX as usize).saturating_sub(self.bridge_list.len())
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
    pub fn seal(self) -> Sealed<R::Field> {
        self.seal_telling(None)
    }

    /// [`Packer::extend`] and [`Packer::seal`]. Unless there are no payments or the state is damaged, `early` gets the state at the batch's end
    /// as soon as that is known, which is about halfway.
    pub(crate) fn seal_with(
        mut self,
        payments: &[R::Operation],
        early: Option<Sender<State<R>>>,
    ) -> Result<Sealed<R::Field>, PackError> {
        let payments = self.check(payments, Signatures::Unknown)?;
        self.add(&payments);
        Ok(self.seal_telling(early))
    }

    fn seal_telling(mut self, early: Option<Sender<State<R>>>) -> Sealed<R::Field> {
        self.write_beside(self.pending.len(), OpenBlobs::commit_all, early);
        let checkpoint = self.state.checkpoint();
        let payments_hashes = [self.first.payments_hash, checkpoint.payments_hash].map(to_word);
        let bridge = R::HAS_BRIDGE.then(|| Bridge { root: to_word(checkpoint.root), list: self.bridge_list.clone() });
        let blobs = self.blobs.take().map(|blobs| blobs.seal(payments_hashes, bridge));
        let point = blobs.as_ref().map(|blobs| R::Field::from_be_bytes_mod_order(&blobs.point()));
        if let Some(notes) = &self.notes {
            self.writer.put_note(notes.cut(), notes.before_end(|place| self.state.tree.node(place)));
        }
        if !self.unchecked {
            self.undo = None;
        }
        Sealed { bytes: self.writer.finish(point), checkpoint, blobs }
    }

    /// Completes the payments, and finds the first that is invalid, unless the packer is unchecked.
    fn check(&self, payments: &[R::Operation], signatures: Signatures) -> Result<Vec<R::Operation>, PackError> {
        if payments.len() > self.room() {
            let slots = u64::from(self.slots()) + payments.len() as u64;
            return Err(PackError::Full { slots, capacity: self.slots_max });
        }
        self.state.read_ahead(payments);
        let mut overlay = Overlay::new(self.state);
        self.pending.iter().for_each(|payment| overlay.apply(payment));
        let (mut funded, mut unfunded) = (Vec::with_capacity(payments.len()), None);
        for &payment in payments {
            let payment = R::complete(payment, &overlay);
            if !self.unchecked
                && let Err(why) = self.check_funds(&payment, &overlay)
            {
                unfunded = Some((funded.len(), why));
                break;
            }
            funded.push((payment, overlay.leaf(R::accounts(&payment)[0]).unwrap_or_default()));
            overlay.apply(&payment);
        }
        if !self.unchecked {
            let verdicts = match signatures {
                Signatures::Unknown => R::verify_all(self.state.domain, &funded),
                Signatures::Good => Vec::new(),
            };
            let unsigned = verdicts.into_iter().enumerate().find_map(|(index, verdict)| Some((index, verdict.err()?)));
            if let Some((index, why)) = unsigned.or(unfunded) {
                return Err(PackError::Invalid { index: self.payments() + index, why });
            }
            if payments.iter().filter_map(R::bridge_words).count() > self.bridge_room() {
                return Err(PackError::BridgeFull);
            }
        }
        Ok(funded.into_iter().map(|(payment, _)| payment).collect())
    }

    /// Applies every rule but the signature's.
    fn check_funds(&self, payment: &R::Operation, overlay: &Overlay<R>) -> Result<(), Invalid> {
        overlay.judge(payment)?;
        self.notes.as_ref().map_or(Ok(()), |notes| notes.cut().check(R::accounts(payment)))
    }

    /// Adds payments without checking anything, and writes each section that they fill.
    pub(crate) fn extend_as_they_are(&mut self, payments: &[R::Operation]) {
        self.add(payments);
        let unfilled = if self.room() == 0 { 0 } else { self.slots() % self.per_section() };
        self.write_beside(self.pending.len().saturating_sub(unfilled as usize), OpenBlobs::commit_full, None);
    }

    fn add(&mut self, payments: &[R::Operation]) {
        self.pending.extend(payments);
        self.bridge_list.extend(payments.iter().filter_map(R::bridge_words).map(|words| words.map(to_word)));
        if let Some(blobs) = &mut self.blobs {
            blobs.records.extend(payments.iter().map(R::record));
        }
    }

    /// After each section that is written, how many slots are filled, and how long the batch is.
    pub(crate) fn section_ends(&self) -> &[(u64, usize)] {
        &self.writer.section_ends
    }

    /// [`Packer::write`], while another thread may `commit` to blobs.
    fn write_beside(&mut self, count: usize, commit: fn(&mut OpenBlobs), early: Option<Sender<State<R>>>) {
        let mut blobs = self.blobs.take();
        rayon::join(|| self.write(count, early), || blobs.as_mut().map(commit));
        self.blobs = blobs;
    }

    fn per_section(&self) -> u32 {
        self.per_slice.min(SECTION_PAYMENTS_MAX)
    }

    /// Writes the first `count` pending payments, and advances the state past them. Sections end where slices do.
    ///
    /// In the tree's history, each payment takes two ticks. All of a section happens at its last, so a node is hashed once
    /// for each section that changes it, not once for each payment. Only below a cut does each tick count.
    fn write(&mut self, count: usize, early: Option<Sender<State<R>>>) {
        if count == 0 {
            return;
        }
        let payments: Vec<_> = self.pending.drain(..count).collect();
        let per_section = self.per_section() as usize;
        let (first, others) = payments.split_at(count.min(per_section - self.written as usize % per_section));
        let runs: Vec<_> = [first].into_iter().chain(others.chunks(per_section)).collect();

        let state = &*self.state;
        let mut overlay = Overlay::new(state);
        let touched: Vec<_> = runs.iter().map(|payments| apply_all(&mut overlay, payments)).collect();
        let (tally, leaves) = overlay.into_changes();

        let cut = self.notes.as_ref().map(Notes::cut);
        let mut times = vec![0];
        runs.iter().enumerate().for_each(|(k, payments)| times.push(times[k] + 2 * payments.len() as u32));
        let (history, payments_hashes) =
            rayon::join(|| state.history(&payments, &touched, &times, cut), || state.payments_hashes(&runs));
        let advance = |state: &mut State<R>| {
            state.advance(&leaves, &history);
            state.set_end(tally, payments_hashes[runs.len()]);
        };
        // The sections still need the tree as it was.
        let end = early.filter(|_| state.check().is_ok()).map(|early| {
            let mut end = state.clone();
            advance(&mut end);
            let _ = early.send(end.clone());
            end
        });
        let node = |place, time| history.node(place, time).unwrap_or_else(|| state.tree.node(place));
        let sections = runs.par_iter().zip(&touched).enumerate().map(|(k, (payments, touched))| {
            let named = Section::<R>::named(payments);
            let entry = |(&index, &[leaf, _]): (&u32, &[Leaf<_>; 2])| {
                let mut entry = Entry::from(leaf);
                if !named[&index] {
                    entry.owner = Owner::KeyHash(history.key_hash(index, times[k + 1]).expect("the leaf is written"));
                }
                (index, entry)
            };
            let multiproof = tree::multiproof::<R>(touched.keys().copied()).into_iter();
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
        let values = cut.map_or(Vec::new(), |cut| {
            let of_section = |(k, payments): (usize, &&[R::Operation])| {
                let start = times[k];
                memory::values::<R>(cut, payments, move |place, time| node(place, start + time)).collect::<Vec<_>>()
            };
            runs.par_iter().enumerate().map(of_section).collect()
        });
        let ends =
            (1..=runs.len()).map(|k| Checkpoint { root: node(ROOT, times[k]), payments_hash: payments_hashes[k] });
        let ends = Vec::from_iter(ends);
        let put = || put_sections(&mut self.writer, self.notes.as_mut(), &sections, &values, &ends);
        rayon::join(put, || match end {
            Some(end) => *self.state = end,
            None => advance(self.state),
        });
        self.written += count as u32;
    }
}

/// Writes each section, with its note and its end. A note's hashes form a chain, and the writer's table of words is
/// one thread's too, so the two work side by side. `values` are each section's [`memory::values`], if there are notes.
fn put_sections<R: Packable>(
    writer: &mut Writer<R>,
    mut notes: Option<&mut Notes<R>>,
    sections: &[Section<R>],
    values: &[Vec<[R::Field; 2]>],
    ends: &[Checkpoint<R::Field>],
) {
    let cut = notes.as_deref().map(Notes::cut);
    let mut notes_from = |first: usize| {
        let some = first..sections.len().min(first + SECTIONS_AT_ONCE);
        let notes = notes.as_mut().filter(|_| !some.is_empty());
        notes.map_or(Vec::new(), |notes| notes.before_sections(&sections[some.clone()], values[some].concat()))
    };
    let mut next = notes_from(0);
    for first in (0..sections.len()).step_by(SECTIONS_AT_ONCE) {
        let mut notes = next.into_iter();
        let put = || {
            for (section, &end) in sections.iter().zip(ends).skip(first).take(SECTIONS_AT_ONCE) {
                if let Some((cut, words)) = cut.zip(notes.next()) {
                    writer.put_note(cut, words);
                }
                writer.put_section(section, end);
            }
        };
        (next, ()) = rayon::join(|| notes_from(first + SECTIONS_AT_ONCE), put);
    }
}

impl<R: Packable> Drop for Packer<'_, R> {
    fn drop(&mut self) {
        if let Some(before) = self.undo.take() {
            *self.state = before;
        }
    }
}

impl<R: Packable> State<R> {
    /// `times` has the time before each section, and after the last.
    fn history(
        &self,
        payments: &[R::Operation],
        touched: &[Touched<R::Field>],
        times: &[u32],
        cut: Option<Cut>,
    ) -> History<R> {
        let before = |place| self.tree.node(place);
        let Some(cut) = cut else {
            let writes = times[1..].iter().zip(touched).flat_map(|(&time, touched)| {
                touched.iter().map(move |(&index, &[_, leaf])| Write { index, time, entry: leaf.into() })
            });
            return History::new(writes.collect(), before);
        };
        let mut leaves =
            touched.iter().flat_map(Touched::keys).map(|&index| (index, self.tree.leaf(index).into())).collect();
        History::of_leaves(play::<R>(payments, 0, &mut leaves).1).up_to(cut.height.into(), before, |time| time).up_to(
            DEPTH,
            before,
            |time| times[times.partition_point(|&end| end < time)],
        )
    }

    /// The payments hash before each section, and after the last.
    fn payments_hashes(&self, runs: &[&[R::Operation]]) -> Vec<R::Field> {
        let mut hashes = vec![self.payments_hash()];
        for (k, payments) in runs.iter().enumerate() {
            hashes.push(payments.iter().fold(hashes[k], |so_far, payment| R::hash(so_far, R::data(payment))));
        }
        hashes
    }
}

fn apply_all<R: Packable>(overlay: &mut Overlay<R>, payments: &[R::Operation]) -> Touched<R::Field> {
    let named = payments.iter().flat_map(R::accounts);
    let before = Vec::from_iter(named.filter_map(|account| Some((account, overlay.leaf(account)?))));
    payments.iter().for_each(|payment| overlay.apply(payment));
    before
        .into_iter()
        .filter_map(|(account, before)| Some((R::leaf_of(account), [before, overlay.leaf(account)?])))
        .collect()
}
