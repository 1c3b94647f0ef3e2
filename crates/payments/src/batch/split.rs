//! The coordinator's side of the format: checking a batch's form as it arrives, and cutting it up with no hashing.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use tutti_circuit::batch::{EndCheck, HEADER_BYTES, Header, Reader, WORD_BYTES, Word, malformed, to_word};
use tutti_circuit::{BatchError, SliceId, Split, Splitter};

use super::late::{ACCESS_BYTES, put_accesses};
use super::section::{KEY_WORDS_PER_PAYMENT_MAX, read_records};
use super::top::Top;
use super::{
    CHECKPOINT_BYTES, END, NOTE, PADDING, PLACE_BYTES, SIZES_BYTES, Section, Sizes, binding, end_bytes, header, note,
    public_inputs, put_checkpoint, put_clock, read_checkpoint, start_bytes,
};
use crate::clock::Clock;
use crate::gadgets::Gates;
use crate::slices::Slices;
use crate::{Checkpoint, DOMAIN_BITS, Role};

pub(crate) struct PaymentsSplitter<R: Gates> {
    slices: Slices,
    /// If the tree is cut.
    top: Option<Top<R>>,
    header: Header,
    /// Where the next part starts: a section, padding, a note, or the first checkpoint.
    offset: usize,
    /// How long the body must be before it is worth trying that part again.
    wanted_bytes: usize,
    has_ended: bool,
    end_check: EndCheck,
    /// See [`Splitter::expect_saved`].
    is_saved: bool,
    /// Whether the last part was a note.
    has_note: bool,
    /// The batch's first checkpoint, and then the one after each section.
    checkpoints: Vec<Checkpoint<R::Field>>,
    /// The slots of each section.
    sections: Vec<Range<u64>>,
    /// How many slots are filled, and how many of them with padding.
    filled: u32,
    padding: u32,
    /// Each section between its two checkpoints, with its repeated words written out.
    full: Pieces,
    /// The same without most of each multiproof, if there are plain slices.
    plain: Pieces,
    /// The next sections for `full` and for `plain`, as far as their words. Each starts with room for the state before it.
    unfinished: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// With blobs and no cut, the record in each slot that is filled, or zero for padding.
    records: Vec<u128>,
    /// With blobs, the point that the batch ends with.
    point: Option<R::Field>,
    /// The inputs of the slices from [`Slices::first_early`] on, as far as they are final.
    inputs: Vec<Bytes>,
}

impl<R: Gates> Splitter<R::Field> for PaymentsSplitter<R> {
    fn advance(&mut self, body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError> {
        self.read(body)?;
        let given = self.inputs.len();
        let first = self.slices.first_early() + given as SliceId;
        self.make_final_inputs();
        Ok((first..).zip(self.inputs[given..].iter().cloned()).collect())
    }

    fn finish(mut self: Box<Self>, body: &Bytes) -> Result<Split<R::Field>, BatchError> {
        self.header.open(body)?;
        self.read(body)?;
        if !self.has_ended {
            return Err(malformed("it ends too soon"));
        }
        self.end_check.finish(body, self.offset)?;
        self.make_final_inputs();
        let (first, last) = (self.checkpoints[0], self.checkpoints[self.sections.len()]);
        let mut split = match (self.top.take(), &self.slices, self.point) {
            (Some(top), _, point) => top.split([first, last], point, self.filled)?,
            (_, Slices::Uncut(arrangement), Some(point)) => {
                binding::split(arrangement, [first, last], point, &self.records)
            }
            _ => {
                let mut input = Vec::new();
                put_checkpoint(&mut input, last);
                input.extend(self.input(0));
                Split { public_inputs: public_inputs(first, last), inputs: vec![input.into()] }
            }
        };
        split.inputs.extend(self.inputs);
        Ok(split)
    }

    fn expect_saved(&mut self) {
        self.is_saved = true;
    }
}

impl<R: Gates> PaymentsSplitter<R> {
    pub fn new(slices: Slices, chain_id: u64) -> Self {
        PaymentsSplitter {
            top: slices.map().cloned().map(Top::new),
            header: header::<R>(chain_id.into(), slices.has_blobs()),
            slices,
            offset: HEADER_BYTES,
            wanted_bytes: 0,
            has_ended: false,
            end_check: EndCheck::default(),
            is_saved: false,
            has_note: false,
            checkpoints: Vec::new(),
            sections: Vec::new(),
            filled: 0,
            padding: 0,
            full: Pieces::default(),
            unfinished: Vec::new(),
            plain: Pieces::default(),
            records: Vec::new(),
            point: None,
            inputs: Vec::new(),
        }
    }

    /// Reads each part that has arrived whole.
    fn read(&mut self, body: &[u8]) -> Result<(), BatchError> {
        if !self.header.has_arrived(body)? {
            return Ok(());
        }
        while !self.has_ended && body.len() >= self.wanted_bytes {
            let rest = &body[self.offset..];
            let length = self.part_bytes(rest)?;
            self.wanted_bytes = self.offset + length;
            if let Some(part) = rest.get(..length) {
                self.read_part(&mut Reader::new(part), body)?;
                self.offset += length;
            }
        }
        self.end_check.advance(&body[..self.offset]);
        if self.has_ended {
            self.end_check.advance_to_end(body, self.offset)?;
        }
        self.finish_sections();
        Ok(())
    }

    /// The length of the part that `rest` starts. If `rest` is too short to tell, it is more than `rest` has.
    fn part_bytes(&self, rest: &[u8]) -> Result<usize, BatchError> {
        if self.checkpoints.is_empty() {
            return Ok(start_bytes::<R>());
        }
        match Reader::new(rest).u32() {
            Err(_) => return Ok(4),
            Ok(END) => return Ok(end_bytes(self.slices.has_blobs())),
            Ok(PADDING) => return Ok(8),
            Ok(NOTE) => return Ok(note::START_BYTES + Reader::new(&rest[4..]).u32().unwrap_or(0) as usize),
            Ok(_) if rest.len() < SIZES_BYTES => return Ok(SIZES_BYTES),
            Ok(_) => {}
        }
        let Sizes { payments, body_bytes, words } = Sizes::read::<R>(&mut Reader::new(rest))?;
        self.check_room(payments)?;
        let words_start = SIZES_BYTES + body_bytes + words.div_ceil(8);
        let Some(repeats) = rest.get(SIZES_BYTES + body_bytes..words_start) else { return Ok(words_start) };
        let repeated = (0..words).filter(|&index| is_repeated(repeats, index)).count();
        Ok(words_start + repeated * 4 + (words - repeated) * WORD_BYTES + CHECKPOINT_BYTES)
    }

    fn read_part(&mut self, part: &mut Reader, body: &[u8]) -> Result<(), BatchError> {
        if self.checkpoints.is_empty() {
            let domain = if R::CARRIES_DOMAIN { u128::from_be_bytes(*part.array()?) } else { 0 };
            if domain >> DOMAIN_BITS != 0 {
                return Err(malformed(format!("its domain has more than {DOMAIN_BITS} bits")));
            }
            self.checkpoints.push(read_checkpoint(part)?);
            self.top.iter_mut().for_each(|top| top.start_at(to_word(self.checkpoints[0].root), domain));
            self.full.start = state::<R>(self.checkpoints[0], self.top.as_ref().map(Top::clock)).into();
            self.plain.start = self.full.start.clone();
            return Ok(());
        }
        let marker = part.clone().u32()?;
        let follows_a_note = std::mem::replace(&mut self.has_note, marker == NOTE);
        match marker {
            NOTE | PADDING if follows_a_note => return Err(malformed("it has a note on nothing")),
            NOTE => self.top.iter_mut().for_each(|top| top.read_note(&part.rest()[note::START_BYTES..])),
            END => {
                part.u32()?;
                if self.slices.has_blobs() {
                    self.point = Some(part.scalar()?);
                }
                self.has_ended = true;
            }
            PADDING => {
                part.u32()?;
                let slots = part.u32()?;
                if slots == 0 {
                    return Err(malformed("it has padding of no slots"));
                }
                self.check_room(slots)?;
                self.filled += slots;
                self.padding += slots;
            }
            _ => self.read_section(part, body)?,
        }
        Ok(())
    }

    fn check_room(&self, slots: u32) -> Result<(), BatchError> {
        let capacity = self.slices.capacity();
        if slots <= capacity - self.filled {
            return Ok(());
        }
        let needed = u64::from(self.filled) + u64::from(slots);
        Err(BatchError::TooLarge(format!("it fills at least {needed} slots, and the key has room for {capacity}")))
    }

    /// Copies a section from the file's form to the inputs'.
    fn read_section(&mut self, part: &mut Reader, body: &[u8]) -> Result<(), BatchError> {
        let part_end = self.offset + part.rest().len();
        let Sizes { payments, body_bytes, words } = Sizes::read::<R>(part)?;
        let section_body = part.bytes(body_bytes)?;
        let put_start = |piece: &mut Vec<u8>, words: usize| {
            let numbers = [self.filled, self.padding, payments, body_bytes as u32, words as u32];
            numbers.into_iter().for_each(|number| piece.put_u32(number));
            piece.extend(section_body);
        };

        let words_start = self.full.start.len() + PLACE_BYTES + SIZES_BYTES + body_bytes;
        let accesses_bytes = if self.top.is_some() { 2 * payments as usize * ACCESS_BYTES } else { 0 };
        let mut piece = Vec::with_capacity(words_start + words * WORD_BYTES + accesses_bytes + self.full.start.len());
        piece.put_bytes(0, self.full.start.len());
        put_start(&mut piece, words);
        let repeats = part.bytes(words.div_ceil(8))?;
        for index in 0..words {
            let word: &Word = if is_repeated(repeats, index) {
                let earlier = body[..part_end - part.rest().len()].get(part.u32()? as usize..);
                earlier
                    .and_then(<[u8]>::first_chunk)
                    .ok_or_else(|| malformed("it repeats a word that it has not had"))?
            } else {
                part.array()?
            };
            piece.extend(word);
        }
        if let Some(top) = &mut self.top {
            let mut words = Reader::new(&piece[words_start..]);
            let section = Section::decode_without_multiproof(self.filled.into(), payments, section_body, &mut words)?;
            let section = Section { padding_before: self.padding.into(), ..section };
            if !self.is_saved {
                top.check_room(&section)?;
            }
            top.read_section(section, words, self.checkpoints[self.sections.len()].payments_hash)?;
        } else if self.slices.has_blobs() {
            self.records.resize(self.filled as usize, 0);
            self.records.extend(read_records::<R>(payments, section_body)?);
        }
        let plain = self.slices.has_plain_slices().then(|| {
            let key_words = words.min(payments as usize * KEY_WORDS_PER_PAYMENT_MAX);
            let mut plain = vec![0; self.full.start.len()];
            put_start(&mut plain, key_words);
            plain.extend(&piece[words_start..][..key_words * WORD_BYTES]);
            plain
        });
        self.checkpoints.push(read_checkpoint(part)?);
        self.unfinished.push((piece, plain));
        self.sections.push(self.filled.into()..(self.filled + payments).into());
        self.filled += payments;
        Ok(())
    }

    /// Adds what may have needed hashing, which is cheaper for many sections at once: the accesses and the states.
    fn finish_sections(&mut self) {
        let mut played = self.top.as_mut().map(Top::take_played).into_iter().flatten();
        for (mut piece, plain) in self.unfinished.drain(..) {
            let done = self.full.pieces.len();
            let (before, (accesses, clock)) = (self.full.join(done..done), played.next().unzip());
            put_accesses(&mut piece, accesses.unwrap_or_default().as_flattened());
            let after = state::<R>(self.checkpoints[done + 1], clock);
            let finished = |mut piece: Vec<u8>| {
                piece[..before.len()].copy_from_slice(&before);
                piece.extend(&after);
                Bytes::from(piece)
            };
            self.full.pieces.push(finished(piece));
            self.plain.pieces.extend(plain.map(finished));
        }
    }

    /// The early slices are numbered in the order in which they fill, so the final ones are the first.
    fn make_final_inputs(&mut self) {
        let is_over = self.has_ended || self.filled == self.slices.capacity();
        for slice in self.slices.first_early() + self.inputs.len() as SliceId..self.slices.active_for(self.filled) {
            if !is_over && self.slices.slots(slice).end > self.filled.into() {
                return;
            }
            let input = self.input(slice);
            self.inputs.push(input);
        }
    }

    /// The sections that overlap a slice.
    fn input(&mut self, slice: SliceId) -> Bytes {
        let slots = self.slices.slots(slice);
        let from = self.sections.partition_point(|section| section.end <= slots.start);
        let to = self.sections.partition_point(|section| section.start < slots.end);
        if self.slices.role(slice) == Role::Signatures { self.plain.join(from..to) } else { self.full.join(from..to) }
    }
}

/// A checkpoint, and the clock if the tree is cut, as an input has them.
fn state<R: Gates>(checkpoint: Checkpoint<R::Field>, clock: Option<Clock<R::Field>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    put_checkpoint(&mut bytes, checkpoint);
    clock.into_iter().for_each(|clock| put_clock::<R>(&mut bytes, clock));
    bytes
}

fn is_repeated(repeats: &[u8], word: usize) -> bool {
    repeats[word / 8] >> (word % 8) & 1 == 1
}

/// Each section in one of the inputs' forms.
#[derive(Default)]
struct Pieces {
    pieces: Vec<Bytes>,
    /// The state that the first piece starts with. Each other piece starts with the state that ends the one before.
    start: Bytes,
}

impl Pieces {
    /// The slices that lie inside one section share its bytes. So a section is copied only for the slices at its two
    /// ends, however many it spans.
    fn join(&self, range: Range<usize>) -> Bytes {
        match &self.pieces[range.clone()] {
            [] => {
                let before = self.pieces[..range.start].last().unwrap_or(&self.start);
                before.slice(before.len() - self.start.len()..)
            }
            [only] => only.clone(),
            [first, others @ ..] => {
                let others = others.iter().map(|piece| &piece[self.start.len()..]);
                Vec::from_iter([&first[..]].into_iter().chain(others)).concat().into()
            }
        }
    }
}
