//! The batch file, and how it is cut into the slices' inputs with no hashing.
//!
//! A batch is a run of [`Section`]s: some payments each, with all that is needed to replay them from the checkpoint
//! before. A slice's input is the sections that overlap it. Any slicing works, and one that lines up wastes nothing.
//!
//! ```text
//! file       header   payments: u32   checkpoint   (section   checkpoint)*
//! section    payments: u32   body's length: u32   words: u32   body   a bit for each word   (word | offset: u32)*
//!
//! input      in slice 0, the batch's last checkpoint   checkpoint   (first payment: u32   section   checkpoint)*
//! section    payments: u32   body's length: u32   words: u32   body   word*
//! ```
//!
//! The words are keys and hashes. Many are the same in several sections, so the file has each once, and after that only
//! its offset. Splitting writes them out again, into one buffer that all the inputs are views of.

mod input;
mod section;

use std::collections::HashMap;
use std::ops::Range;

use bytes::{BufMut, Bytes};
pub(crate) use input::Input;
pub(crate) use section::{Entry, Owner, Section};
use tutti_circuit::batch::{HEADER_BYTES, Header, Reader, WORD_BYTES, Word, malformed, to_word};
use tutti_circuit::{BatchError, SliceId, Split};

use crate::{Checkpoint, KIND, PaymentField};

/// Bounds what a worker replays to reach its own first payment.
pub(crate) const SECTION_PAYMENTS_MAX: u32 = 1024;
const CHECKPOINT_BYTES: usize = 2 * WORD_BYTES;
const SIZES_BYTES: usize = 12;

fn header<F: PaymentField>(chain_id: u64) -> Header {
    Header::new::<F>(KIND, &chain_id.to_be_bytes())
}

/// No batch of this many payments is longer: it has a section for each, and no word twice.
pub(crate) fn bytes_max(payments: u32) -> usize {
    let words = section::WORDS_PER_PAYMENT_MAX;
    let section = SIZES_BYTES + section::BODY_BYTES_PER_PAYMENT_MAX + words.div_ceil(8) + words * WORD_BYTES;
    HEADER_BYTES + 4 + CHECKPOINT_BYTES + payments as usize * (section + CHECKPOINT_BYTES)
}

/// Writes a batch. There is one more checkpoint than there are sections.
pub(crate) fn write<F: PaymentField>(chain_id: u64, checkpoints: &[Checkpoint<F>], sections: &[Section<F>]) -> Bytes {
    let mut file = header::<F>(chain_id).to_vec();
    file.put_u32(sections.iter().map(|section| section.payments.len() as u32).sum());
    put_checkpoint(&mut file, checkpoints[0]);
    let mut offsets = HashMap::new();
    for (section, &end) in sections.iter().zip(&checkpoints[1..]) {
        let (body, words) = section.encode();
        [section.payments.len(), body.len(), words.len()].into_iter().for_each(|size| file.put_u32(size as u32));
        file.extend(body);
        let repeats = file.len();
        file.put_bytes(0, words.len().div_ceil(8));
        for (index, word) in words.into_iter().enumerate() {
            if let Some(&offset) = offsets.get(&word) {
                file[repeats + index / 8] |= 1 << (index % 8);
                file.put_u32(offset);
            } else {
                offsets.extend(u32::try_from(file.len()).map(|offset| (word, offset)));
                file.extend(to_word(word));
            }
        }
        put_checkpoint(&mut file, end);
    }
    file.into()
}

/// The first and last checkpoints of a batch that [`write()`] made.
pub(crate) fn claimed_public_inputs(file: &[u8]) -> Vec<Word> {
    let ends = [&file[HEADER_BYTES + 4..][..CHECKPOINT_BYTES], &file[file.len() - CHECKPOINT_BYTES..]];
    ends.concat().as_chunks().0.to_vec()
}

/// How a circuit spreads payments over its slices.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slicing {
    pub chain_id: u64,
    pub capacity: u32,
    pub per_slice: u32,
}

impl Slicing {
    /// The payments that a slice has slots for.
    pub fn slots(&self, slice: SliceId) -> Range<u64> {
        let first = u64::from(slice) * u64::from(self.per_slice);
        first..first + u64::from(self.per_slice)
    }

    /// Checks a batch's form, but not what is in its sections, and cuts it up.
    pub fn split<F: PaymentField>(&self, file: &[u8]) -> Result<Split<F>, BatchError> {
        let mut reader = header::<F>(self.chain_id).open(file)?;
        let (payments, capacity) = (reader.u32()?, self.capacity);
        if payments > capacity {
            return Err(BatchError::TooLarge(format!(
                "it has {payments} payments, and the key has room for {capacity}"
            )));
        }
        // The last checkpoint goes in front, where only slice 0 sees it.
        let mut buffer = Vec::with_capacity(2 * file.len());
        buffer.put_bytes(0, CHECKPOINT_BYTES);
        // Each checkpoint's count of payments before it, and its offset in the buffer.
        let (mut checkpoints, mut done) = (Vec::new(), 0);
        let first = read_checkpoint::<F>(&mut reader.clone())?;
        let last = loop {
            let checkpoint = read_checkpoint(&mut reader)?;
            checkpoints.push((u64::from(done), buffer.len()));
            put_checkpoint(&mut buffer, checkpoint);
            if done == payments {
                break checkpoint;
            }
            buffer.put_u32(done);
            done += expand_section(&mut reader, file, payments - done, &mut buffer)?;
        };
        reader.finish()?;
        put_checkpoint(&mut &mut buffer[..], last);

        let buffer = Bytes::from(buffer);
        let input = |slice| {
            let slots = self.slots(slice);
            let from = checkpoints.partition_point(|&(done, _)| done <= slots.start) - 1;
            let to = checkpoints.partition_point(|&(done, _)| done < slots.end).min(checkpoints.len() - 1);
            buffer.slice(if slice == 0 { 0 } else { checkpoints[from].1 }..checkpoints[to].1 + CHECKPOINT_BYTES)
        };
        let inputs = (0..capacity.div_ceil(self.per_slice)).map(input).collect();
        Ok(Split { public_inputs: public_inputs(first, last), inputs })
    }
}

pub(crate) fn public_inputs<F>(first: Checkpoint<F>, last: Checkpoint<F>) -> Vec<F> {
    vec![first.root, first.payments_hash, last.root, last.payments_hash]
}

/// Copies a section from the file's form to the inputs'. Returns how many payments it has.
fn expand_section(
    reader: &mut Reader,
    file: &[u8],
    payments_left: u32,
    buffer: &mut Vec<u8>,
) -> Result<u32, BatchError> {
    let Sizes { payments, body_bytes, words } = Sizes::read(&mut reader.clone())?;
    if payments > payments_left {
        return Err(malformed("its sections hold more payments than it says"));
    }
    buffer.extend(reader.bytes(SIZES_BYTES + body_bytes)?);
    let repeats = reader.bytes(words.div_ceil(8))?;
    for index in 0..words {
        let word: &Word = if repeats[index / 8] >> (index % 8) & 1 == 0 {
            reader.array()?
        } else {
            let earlier = file[..file.len() - reader.rest().len()].get(reader.u32()? as usize..);
            earlier.and_then(<[u8]>::first_chunk).ok_or_else(|| malformed("it repeats a word that it has not had"))?
        };
        buffer.extend(word);
    }
    Ok(payments)
}

/// The start of a section.
struct Sizes {
    payments: u32,
    body_bytes: usize,
    words: usize,
}

impl Sizes {
    fn read(reader: &mut Reader) -> Result<Self, BatchError> {
        let (payments, body_bytes, words) = (reader.u32()?, reader.u32()? as usize, reader.u32()? as usize);
        let possible = (1..=SECTION_PAYMENTS_MAX).contains(&payments)
            && body_bytes <= payments as usize * section::BODY_BYTES_PER_PAYMENT_MAX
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
