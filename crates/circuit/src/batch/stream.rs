//! A container that can be written and split a slice at a time.
//!
//! ```text
//! header   for slices 1, 2 and on, and then for slice 0:   the input's length, u32   the input      and then the checksum
//! ```
//!
//! Slice 0 comes last because its input starts with the public inputs, which are seldom known before the end. A batch of
//! a smaller size has `u32::MAX` before slice 0's length, to say that no other slice follows.

use ark_ff::PrimeField;
use bytes::{BufMut, Bytes};

use super::{EndCheck, HEADER_BYTES, Header, Reader, WORD_BYTES, malformed, open_input, to_word};
use crate::{BatchError, Shape, Sizes, SliceId, Split, Splitter};

const SMALLER_SIZE_MARK: u32 = u32::MAX;

/// Adds the next slice's input to the unsent bytes of an [`Output`](super::Output). Only slice 0 has `public_inputs`.
pub fn put_streamed_input<F: PrimeField>(batch: &mut Vec<u8>, public_inputs: &[F], input: &[u8]) {
    batch.put_u32((public_inputs.len() * WORD_BYTES + input.len()) as u32);
    public_inputs.iter().for_each(|&value| batch.extend(to_word(value)));
    batch.extend(input);
}

/// Ends a batch at one of its circuit's smaller sizes. Only slice 0's input may follow.
pub fn put_end_of_smaller_size(batch: &mut Vec<u8>) {
    batch.put_u32(SMALLER_SIZE_MARK);
}

/// Splits what [`put_streamed_input`] wrote. Read each input with [`open_input`].
pub struct StreamSplitter {
    header: Header,
    /// The whole circuit's, until the batch names a smaller size.
    shape: Shape,
    /// The active slices of each size that the batch may still name.
    smaller_sizes: Vec<u32>,
    bytes_max: usize,
    /// Where the next input's length is.
    offset: usize,
    /// The inputs of the slices from 1 on, as far as they have come.
    inputs: Vec<Bytes>,
    end_check: EndCheck,
}

impl StreamSplitter {
    /// A splitter for a batch of at most `bytes_max`. [`container_bytes_max`](super::container_bytes_max) gives a bound.
    pub fn new(header: Header, shape: Shape, bytes_max: usize) -> Self {
        StreamSplitter {
            header,
            shape,
            smaller_sizes: Vec::new(),
            bytes_max,
            offset: HEADER_BYTES,
            inputs: Vec::new(),
            end_check: EndCheck::default(),
        }
    }

    /// The same splitter, for a batch of any of these sizes.
    #[must_use]
    pub fn with_sizes(self, sizes: &Sizes) -> Self {
        StreamSplitter { smaller_sizes: sizes.smaller().iter().map(|size| size.active).collect(), ..self }
    }

    /// Keeps each whole input before that of slice 0. Returns that one too, if it is there.
    fn read<'a>(&mut self, body: &'a [u8], keep: impl Fn(&[u8]) -> Bytes) -> Result<Option<&'a [u8]>, BatchError> {
        if !self.header.has_arrived(body)? {
            return Ok(None);
        }
        loop {
            let mut reader = Reader::new(&body[self.offset..]);
            let Ok(length) = reader.u32() else { return Ok(None) };
            let active = self.inputs.len() as u32 + 1;
            if length == SMALLER_SIZE_MARK && self.smaller_sizes.contains(&active) {
                self.shape.active = active;
                self.smaller_sizes.clear();
                self.offset += 4;
                continue;
            }
            let end = self.offset + 4 + length as usize;
            if end > self.bytes_max {
                return Err(BatchError::TooLarge(format!("its inputs have more than {} bytes", self.bytes_max)));
            }
            let Ok(input) = reader.bytes(length as usize) else { return Ok(None) };
            if self.inputs.len() + 1 == self.shape.active as usize {
                return self.end_check.advance_to_end(body, end).map(|()| Some(input));
            }
            self.inputs.push(keep(input));
            self.end_check.advance(&body[..end]);
            self.offset = end;
        }
    }
}

impl<F: PrimeField> Splitter<F> for StreamSplitter {
    fn advance(&mut self, body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError> {
        let given = self.inputs.len();
        self.read(body, Bytes::copy_from_slice)?;
        Ok((given as SliceId + 1..).zip(self.inputs[given..].iter().cloned()).collect())
    }

    fn finish(mut self: Box<Self>, body: &Bytes) -> Result<Split<F>, BatchError> {
        self.header.open(body)?;
        let first = self.read(body, |input| body.slice_ref(input))?.ok_or_else(|| malformed("it ends too soon"))?;
        self.end_check.finish(body, self.offset + 4 + first.len())?;
        self.inputs.insert(0, body.slice_ref(first));
        Ok(Split { public_inputs: open_input(self.shape, 0, first)?.0, inputs: self.inputs })
    }
}
