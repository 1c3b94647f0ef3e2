//! A worker's side of the format: reading what the coordinator cut out for one slice.

use std::ops::Range;

use tutti_circuit::batch::{Reader, WORD_BYTES, malformed};
use tutti_circuit::{BatchError, SliceId};

use super::late::read_accesses;
use super::{Section, Sizes, read_checkpoint};
use crate::cut::memory::{Access, Clock};
use crate::{Checkpoint, Payment, PaymentField, Point};

/// A slice's input, decoded.
pub(crate) struct Input<F> {
    /// For slice 0, the batch's last checkpoint.
    pub last: Option<Checkpoint<F>>,
    /// One more than there are sections.
    pub checkpoints: Vec<Checkpoint<F>>,
    /// In order. Each overlaps the slice, and any slots between them are padding.
    pub sections: Vec<Section<F>>,
    /// If the tree is cut, one for each checkpoint.
    pub clocks: Vec<Clock<F>>,
    /// If the tree is cut, those of each section's payments.
    pub accesses: Vec<Vec<[Access<F>; 2]>>,
}

impl<F: PaymentField> Input<F> {
    pub fn read(slice: SliceId, slots: Range<u64>, is_cut: bool, input: &[u8]) -> Result<Self, BatchError> {
        let mut reader = Reader::new(input);
        let last = (slice == 0).then(|| read_checkpoint(&mut reader)).transpose()?;
        let mut input = Input { last, checkpoints: vec![], sections: vec![], clocks: vec![], accesses: vec![] };
        loop {
            input.checkpoints.push(read_checkpoint(&mut reader)?);
            if is_cut {
                input.clocks.push(Clock { digest: reader.scalar()?, time: reader.u32()? });
            }
            if reader.rest().is_empty() {
                return Ok(input);
            }
            let section = read_section(&mut reader, Section::decode)?;
            check_place(&section, input.sections.last(), &slots)?;
            if is_cut {
                let accesses = section.payments.iter().map(|_| read_accesses(&mut reader));
                input.accesses.push(accesses.collect::<Result<_, _>>()?);
            }
            input.sections.push(section);
        }
    }
}

/// A payment, and its sender's key.
#[derive(Clone, Copy)]
pub(crate) struct Sent<F> {
    pub payment: Payment<F>,
    pub key: Point<F>,
}

/// A plain slice's input, decoded: what each of its slots holds, or `None` for padding.
pub(crate) fn read_plain_input<F: PaymentField>(
    slots: Range<u64>,
    input: &[u8],
) -> Result<Vec<Option<Sent<F>>>, BatchError> {
    let mut reader = Reader::new(input);
    let mut sent = vec![None; (slots.end - slots.start) as usize];
    let mut before = None;
    while !reader.rest().is_empty() {
        let section = read_section(&mut reader, Section::decode_without_multiproof)?;
        check_place(&section, before.as_ref(), &slots)?;
        for (slot, &payment) in section.range().zip(&section.payments).filter(|(slot, _)| slots.contains(slot)) {
            sent[(slot - slots.start) as usize] = Some(Sent { payment, key: section.key(payment.from) });
        }
        before = Some(section);
    }
    Ok(sent)
}

fn read_section<F: PaymentField>(
    reader: &mut Reader,
    decode: impl Fn(u64, u32, &[u8], &mut Reader) -> Result<Section<F>, BatchError>,
) -> Result<Section<F>, BatchError> {
    let (first, padding_before) = (u64::from(reader.u32()?), u64::from(reader.u32()?));
    let Sizes { payments, body_bytes, words } = Sizes::read(reader)?;
    let (body, words) = (reader.bytes(body_bytes)?, reader.bytes(words * WORD_BYTES)?);
    match decode(first, payments, body, &mut Reader::new(words)) {
        Ok(section) => Ok(Section { padding_before, ..section }),
        Err(BatchError::Malformed(why)) => {
            let first = first.saturating_sub(padding_before);
            let last = first + u64::from(payments) - 1;
            Err(malformed(format!("in the section of payments {first} to {last}, {why}")))
        }
        Err(other) => Err(other),
    }
}

/// A slice's sections must each come after the one `before`, and overlap its `slots`.
fn check_place<F: PaymentField>(
    section: &Section<F>,
    before: Option<&Section<F>>,
    slots: &Range<u64>,
) -> Result<(), BatchError> {
    let follows = before.is_none_or(|before| before.range().end <= section.first);
    let overlaps = section.first < slots.end && slots.start < section.range().end;
    if follows && overlaps { Ok(()) } else { Err(malformed("a slice was given payments that are not its own")) }
}
