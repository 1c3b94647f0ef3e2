//! The packer's side of the format: writing a batch a section at a time.

use bytes::{BufMut, Bytes};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use tutti_circuit::batch::{Output, to_word};

use super::{END, NOTE, PADDING, Section, header, note, put_checkpoint};
use crate::{Checkpoint, Cut, Rules};

pub(crate) struct Writer<R: Rules> {
    output: Output,
    /// Where each word first stands in the file. A plain table would scatter a million words over memory.
    offsets: IndexMap<R::Field, u32, FxBuildHasher>,
    /// After each section, how many slots are filled, and how long the file is.
    pub section_ends: Vec<(u64, usize)>,
}

impl<R: Rules> Writer<R> {
    pub fn new(domain: u128, blobs: bool, first: Checkpoint<R::Field>) -> Self {
        let mut output = Output::new(&header::<R>(domain, blobs));
        if R::CARRIES_DOMAIN {
            output.unsent.put_u128(domain);
        }
        put_checkpoint(&mut output.unsent, first);
        Writer { output, offsets: IndexMap::default(), section_ends: Vec::new() }
    }

    pub fn put_section(&mut self, section: &Section<R>, end: Checkpoint<R::Field>) {
        let (sent_bytes, file) = (self.output.sent_bytes(), &mut self.output.unsent);
        let (body, words) = section.encode();
        [section.payments.len(), body.len(), words.len()].into_iter().for_each(|size| file.put_u32(size as u32));
        file.extend(body);
        let repeats = file.len();
        file.put_bytes(0, words.len().div_ceil(8));
        for (index, word) in words.into_iter().enumerate() {
            if let Some(&offset) = self.offsets.get(&word) {
                file[repeats + index / 8] |= 1 << (index % 8);
                file.put_u32(offset);
            } else {
                self.offsets.extend(u32::try_from(sent_bytes + file.len()).map(|offset| (word, offset)));
                file.extend(to_word(word));
            }
        }
        put_checkpoint(file, end);
        self.section_ends.push((section.range().end, sent_bytes + file.len()));
    }

    pub fn put_note(&mut self, cut: Cut, words: Vec<R::Field>) {
        let note = Vec::from_iter(note::name(cut).into_iter().chain(words.into_iter().flat_map(to_word)));
        self.output.unsent.put_u32(NOTE);
        self.output.unsent.put_u32(note.len() as u32);
        self.output.unsent.extend(note);
    }

    pub fn put_padding(&mut self, slots: u32) {
        self.output.unsent.put_u32(PADDING);
        self.output.unsent.put_u32(slots);
    }

    /// Ends the batch, and gives the rest of its bytes. A batch has a `point` if it has blobs.
    pub fn finish(&mut self, point: Option<R::Field>) -> Bytes {
        self.output.unsent.put_u32(END);
        if let Some(point) = point {
            self.output.unsent.extend(to_word(point));
        }
        // The seal need not wait for so much memory to be freed.
        let offsets = std::mem::take(&mut self.offsets);
        rayon::spawn(|| drop(offsets));
        self.output.finish()
    }

    /// What was written since the last call.
    pub fn take(&mut self) -> Bytes {
        self.output.take()
    }
}
