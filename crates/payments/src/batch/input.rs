//! A worker's side of the format: reading what the coordinator cut out for one slice.

use std::ops::Range;

use tutti_circuit::batch::{Reader, WORD_BYTES, malformed};
use tutti_circuit::{BatchError, SliceId};

use super::late::read_accesses;
use super::{Section, Sizes, read_checkpoint, read_clock};
use crate::clock::{Access, Clock};
use crate::rules::Move;
use crate::slices::Slices;
use crate::{Checkpoint, Role, Rules};

/// The input of a slice with slots or of a plain slice, decoded.
pub(crate) struct Input<R: Rules> {
    pub slots: Range<u64>,
    /// For slice 0, the batch's last checkpoint.
    pub last: Option<Checkpoint<R::Field>>,
    /// One more than there are sections.
    pub checkpoints: Vec<Checkpoint<R::Field>>,
    /// In order. Each overlaps the slice, and any slots between them are padding. A plain slice's have no multiproofs.
    pub sections: Vec<Section<R>>,
    /// One for each checkpoint. They are zeros unless the tree is cut.
    pub clocks: Vec<Clock<R::Field>>,
    /// If the tree is cut and the slice has slots, those of each section's payments.
    pub accesses: Vec<Vec<[Access<R::Field>; 2]>>,
}

impl<R: Rules> Input<R> {
    pub fn read(slices: &Slices, slice: SliceId, input: &[u8]) -> Result<Self, BatchError> {
        let (is_cut, is_plain) = (slices.map().is_some(), slices.role(slice) == Role::Signatures);
        let (mut reader, slots) = (Reader::new(input), slices.slots(slice));
        let last = (slice == 0).then(|| read_checkpoint(&mut reader)).transpose()?;
        let mut input = Input { slots, last, checkpoints: vec![], sections: vec![], clocks: vec![], accesses: vec![] };
        loop {
            input.checkpoints.push(read_checkpoint(&mut reader)?);
            input.clocks.push(if is_cut { read_clock::<R>(&mut reader)? } else { Clock::default() });
            if reader.rest().is_empty() {
                return Ok(input);
            }
            let section =
                read_section(&mut reader, if is_plain { Section::decode_without_multiproof } else { Section::decode })?;
            check_place(&section, input.sections.last(), &input.slots)?;
            if is_cut && !is_plain {
                let accesses = section.payments.iter().map(|_| read_accesses(&mut reader));
                input.accesses.push(accesses.collect::<Result<_, _>>()?);
            }
            input.sections.push(section);
        }
    }

    /// One item for each of the slice's slots. Each section gives those of its own that are in the slice. For each other
    /// slot, `padding` is told how many sections came before, and the slot.
    pub fn by_slot<T>(&self, of_sections: Vec<Vec<T>>, mut padding: impl FnMut(usize, u64) -> T) -> Vec<T> {
        let mut all = Vec::new();
        let ends = self.sections.iter().map(|section| section.first).chain([self.slots.end]);
        for (k, (end, own)) in ends.zip(of_sections.into_iter().chain([Vec::new()])).enumerate() {
            all.extend((self.slots.start + all.len() as u64..end).map(|slot| padding(k, slot)));
            all.extend(own);
        }
        all
    }

    /// What each of the slice's slots holds, or `None` for padding.
    pub fn moves(&self) -> Vec<Option<Move<R>>> {
        let own = |section: &Section<R>| {
            section.moves().into_iter().filter(|played| self.slots.contains(&played.slot)).map(Some).collect()
        };
        self.by_slot(self.sections.iter().map(own).collect(), |_, _| None)
    }
}

fn read_section<R: Rules>(
    reader: &mut Reader,
    decode: impl Fn(u64, u32, &[u8], &mut Reader) -> Result<Section<R>, BatchError>,
) -> Result<Section<R>, BatchError> {
    let (first, padding_before) = (u64::from(reader.u32()?), u64::from(reader.u32()?));
    let Sizes { payments, body_bytes, words } = Sizes::read::<R>(reader)?;
    let (body, words) = (reader.bytes(body_bytes)?, reader.bytes(words * WORD_BYTES)?);
    match decode(first, payments, body, &mut Reader::new(words)) {
        Ok(section) => Ok(Section { padding_before, ..section }),
        Err(BatchError::Malformed(why)) => {
            let first = first.saturating_sub(padding_before);
            let last = first + u64::from(payments) - 1;
            Err(malformed(format!("in the section of {}s {first} to {last}, {why}", R::NOUN)))
        }
        Err(other) => Err(other),
    }
}

/// A slice's sections must each come after the one `before`, and overlap its `slots`.
fn check_place<R: Rules>(
    section: &Section<R>,
    before: Option<&Section<R>>,
    slots: &Range<u64>,
) -> Result<(), BatchError> {
    let follows = before.is_none_or(|before| before.range().end <= section.first);
    let overlaps = section.first < slots.end && slots.start < section.range().end;
    if follows && overlaps { Ok(()) } else { Err(malformed("a slice was given payments that are not its own")) }
}
