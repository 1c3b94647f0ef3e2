//! A worker's side of the format: reading what the coordinator cut out for one slice.

use std::ops::Range;

use tutti_circuit::BatchError;
use tutti_circuit::batch::{Reader, WORD_BYTES, malformed};

use super::{Section, Sizes, read_checkpoint};
use crate::{Checkpoint, PaymentField};

/// A slice's input, decoded.
pub(crate) struct Input<F> {
    /// For slice 0, the batch's last checkpoint.
    pub last: Option<Checkpoint<F>>,
    /// One more than there are sections.
    pub checkpoints: Vec<Checkpoint<F>>,
    /// Each follows on from the one before, and overlaps the slice.
    pub sections: Vec<Section<F>>,
}

impl<F: PaymentField> Input<F> {
    pub fn read(slots: Range<u64>, input: &[u8]) -> Result<Self, BatchError> {
        let mut reader = Reader::new(input);
        let last = (slots.start == 0).then(|| read_checkpoint(&mut reader)).transpose()?;
        let (mut checkpoints, mut sections) = (vec![read_checkpoint(&mut reader)?], Vec::<Section<F>>::new());
        while !reader.rest().is_empty() {
            let first = reader.u32()?;
            let Sizes { payments, body_bytes, words } = Sizes::read(&mut reader)?;
            let (body, words) = (reader.bytes(body_bytes)?, reader.bytes(words * WORD_BYTES)?);
            let section = Section::decode(first.into(), payments, body, words).map_err(|error| match error {
                BatchError::Malformed(why) => {
                    let last = (u64::from(first) + u64::from(payments)).saturating_sub(1);
                    malformed(format!("in the section of payments {first} to {last}, {why}"))
                }
                other => other,
            })?;
            let follows = match sections.last() {
                None => section.range().contains(&slots.start),
                Some(before) => before.range().end == section.first && section.first < slots.end,
            };
            if !follows {
                return Err(malformed("a slice was given payments that are not its own"));
            }
            sections.push(section);
            checkpoints.push(read_checkpoint(&mut reader)?);
        }
        Ok(Input { last, checkpoints, sections })
    }
}
