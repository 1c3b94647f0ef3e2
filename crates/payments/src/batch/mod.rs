//! The batch file, and how it is cut into the slices' inputs with no hashing.
//!
//! A batch fills the circuit's slots in order, with [`Section`]s and with padding. A section is some payments, with all
//! that is needed to replay them from the checkpoint before. The slots after the end are padding too. Nothing in the
//! file depends on what comes later, so it can be written and split while its payments are still arriving.
//!
//! A slice's input is the sections that overlap it. Any slicing works, and one that lines up wastes nothing.
//!
//! ```text
//! file       header   in `rollup`, the domain: u128   checkpoint   (section   checkpoint | padding)*   0: u32   with blobs, the point   checksum
//! section    payments: u32   body's length: u32   words: u32   body   a bit for each word   (word | offset: u32)*
//! padding    0xffffffff: u32   slots: u32
//!
//! input      in slice 0, the batch's last checkpoint   checkpoint   (place   section   checkpoint)*
//! place      the section's first slot: u32   how many slots before it are padding: u32
//! section    payments: u32   body's length: u32   words: u32   body   word*
//! ```
//!
//! The words are keys and hashes. Many are the same in several sections, so the file has each once, and after that only
//! its offset. Splitting writes them out again. A plain slice gets only each section's first words, which hold its keys.
//!
//! A section, and the end, may each have a [note] before it. When the tree is cut, each checkpoint of an input is
//! followed by the clock, and each whole section by its accesses. The [late] slices have other inputs.

mod binding;
mod collector;
mod input;
mod late;
mod note;
pub(crate) mod replay;
mod section;
mod split;
mod top;
mod write;

pub(crate) use binding::BindingInput;
use bytes::BufMut;
pub(crate) use input::Input;
pub(crate) use late::{Collected, CollectorInput, HeadInput, TreeInput};
pub(crate) use note::Notes;
pub(crate) use section::{Leaves, Section, play};
pub(crate) use split::PaymentsSplitter;
use tutti_circuit::BatchError;
use tutti_circuit::batch::{HEADER_BYTES, Header, Reader, WORD_BYTES, malformed, to_word};
pub(crate) use write::Writer;

use crate::clock::Clock;
use crate::{Checkpoint, PaymentField, Rules};

/// Bounds what a worker replays to reach its own first payment.
pub(crate) const SECTION_PAYMENTS_MAX: u32 = 1024;
const CHECKPOINT_BYTES: usize = 2 * WORD_BYTES;
const SIZES_BYTES: usize = 12;
const PLACE_BYTES: usize = 8;
/// These stand where a section has its count of payments.
const END: u32 = 0;
const PADDING: u32 = u32::MAX;
const NOTE: u32 = u32::MAX - 1;

/// It names the chain, unless the batch gives its domain.
fn header<R: Rules>(domain: u128, blobs: bool) -> Header {
    let mut details = if R::CARRIES_DOMAIN { Vec::new() } else { (domain as u64).to_be_bytes().to_vec() };
    if blobs {
        details.extend(b"blobs");
    }
    Header::new::<R::Field>(R::KIND, &details)
}

/// The length of what follows the header: any domain, and the first checkpoint.
fn start_bytes<R: Rules>() -> usize {
    if R::CARRIES_DOMAIN { size_of::<u128>() + CHECKPOINT_BYTES } else { CHECKPOINT_BYTES }
}

/// The length of the end marker, with the point that follows it if there are blobs.
fn end_bytes(blobs: bool) -> usize {
    if blobs { 4 + WORD_BYTES } else { 4 }
}

/// No batch of this many payments is longer: it has a section for each, and no word twice.
pub(crate) fn bytes_max<R: Rules>(payments: u32, blobs: bool) -> usize {
    let words = section::WORDS_PER_PAYMENT_MAX;
    let section = SIZES_BYTES + section::body_bytes_per_payment_max::<R>() + words.div_ceil(8) + words * WORD_BYTES;
    HEADER_BYTES + end_bytes(blobs) + start_bytes::<R>() + payments as usize * (section + CHECKPOINT_BYTES)
}

/// Nor are the notes of such a batch longer.
pub(crate) fn notes_bytes_max<R: Rules>(payments: u32) -> usize {
    note::EMPTY_BYTES + payments as usize * note::bytes_per_payment_max::<R>()
}

pub(crate) fn public_inputs<F>(first: Checkpoint<F>, last: Checkpoint<F>) -> Vec<F> {
    vec![first.root, first.payments_hash, last.root, last.payments_hash]
}

/// The start of a section.
struct Sizes {
    payments: u32,
    body_bytes: usize,
    words: usize,
}

impl Sizes {
    fn read<R: Rules>(reader: &mut Reader) -> Result<Self, BatchError> {
        let (payments, body_bytes, words) = (reader.u32()?, reader.u32()? as usize, reader.u32()? as usize);
        let possible = (1..=SECTION_PAYMENTS_MAX).contains(&payments)
            && body_bytes <= payments as usize * section::body_bytes_per_payment_max::<R>()
            && words <= payments as usize * section::WORDS_PER_PAYMENT_MAX;
        if possible {
            Ok(Sizes { payments, body_bytes, words })
        } else {
            Err(malformed("a section has impossible sizes"))
        }
    }
}

fn put_checkpoint<F: PaymentField>(bytes: &mut impl BufMut, checkpoint: Checkpoint<F>) {
    bytes.put_slice([checkpoint.root, checkpoint.payments_hash].map(to_word).as_flattened());
}

fn read_checkpoint<F: PaymentField>(reader: &mut Reader) -> Result<Checkpoint<F>, BatchError> {
    Ok(Checkpoint { root: reader.scalar()?, payments_hash: reader.scalar()? })
}

fn put_clock<R: Rules>(bytes: &mut impl BufMut, clock: Clock<R::Field>) {
    bytes.put_slice(&to_word(clock.digest));
    bytes.put_u32(clock.time);
    if R::CARRIES_DOMAIN {
        bytes.put_slice(&to_word(clock.chain));
        bytes.put_u64(clock.slots);
        bytes.put_u64(clock.fees);
        bytes.put_u128(clock.domain);
    }
}

fn read_clock<R: Rules>(reader: &mut Reader) -> Result<Clock<R::Field>, BatchError> {
    let mut clock = Clock { digest: reader.scalar()?, time: reader.u32()?, ..Clock::default() };
    if R::CARRIES_DOMAIN {
        (clock.chain, clock.slots, clock.fees) = (reader.scalar()?, reader.u64()?, reader.u64()?);
        clock.domain = u128::from_be_bytes(*reader.array()?);
    }
    Ok(clock)
}
