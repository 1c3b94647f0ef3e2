//! The packer: from signed payments to a batch, a section at a time.

mod check;
mod packing;
mod sections;

use std::sync::mpsc::Sender;

use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circuit::batch::{Word, to_word};

use self::check::Signatures;
pub use self::packing::Packing;
use self::packing::{ROWS_LOG2_DEFAULT, payments_in_rows};
use crate::batch::{Notes, SECTION_PAYMENTS_MAX, Writer};
use crate::blobs::OpenBlobs;
use crate::{BRIDGE_RECORDS_MAX, Blobs, Bridge, Checkpoint, PackError, Packable, State};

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
}

impl<R: Packable> Drop for Packer<'_, R> {
    fn drop(&mut self) {
        if let Some(before) = self.undo.take() {
            *self.state = before;
        }
    }
}
