//! Batch files: the header that every circuit's batches start with, a plain container, and a [`Reader`].
//!
//! ```text
//! header      "tutti/b2"   the circuit's kind, padded with zeros to 16 bytes   its fingerprint, 8 bytes
//! container   header   the count of inputs, u32   each one's length, u32   the public inputs   the inputs   checksum
//! ```
//!
//! A batch that starts with "tutti/b1" is the same, but has no [checksum](Output).
//!
//! Numbers are big-endian, and a field element is a word of 32 bytes, as in SPEC.md. A circuit whose first slices
//! can be proven before its batch ends may use the other container, that of [`StreamSplitter`].

mod checksum;
mod encoding;
mod stream;

use ark_ff::{BigInteger, PrimeField};
use bytes::{BufMut, Bytes};

pub use self::checksum::{CHECKSUM_BYTES, EndCheck, Output, is_intact, without_checksum};
pub use self::encoding::{Reader, WORD_BYTES, Word, from_word, malformed, to_word};
pub use self::stream::{StreamSplitter, put_end_of_smaller_size, put_streamed_input};
use crate::{BatchError, Shape, Sizes, SliceId, Split};

/// The length of the header.
pub const HEADER_BYTES: usize = 32;

const MAGIC: &[u8; 8] = b"tutti/b2";
/// It differs from the other in two bits, and a checksum would be too many bytes for such a batch.
const MAGIC_WITHOUT_CHECKSUM: &[u8; 8] = b"tutti/b1";
const KIND_BYTES: usize = 16;

/// Says which circuit a batch is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    kind: [u8; KIND_BYTES],
    fingerprint: [u8; 8],
}

impl Header {
    /// The header for circuits of this `kind` over `F`. `details` is whatever else a batch depends on.
    pub fn new<F: PrimeField>(kind: &str, details: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("tutti/v1/batch");
        hasher.update(&F::MODULUS.to_bytes_be()).update(&kind.len().to_be_bytes()).update(kind.as_bytes());
        let mut header = Header { kind: [0; KIND_BYTES], fingerprint: [0; 8] };
        hasher.update(details).finalize_xof().fill(&mut header.fingerprint);
        header.kind.iter_mut().zip(kind.bytes()).for_each(|(place, byte)| *place = byte);
        header
    }

    /// The start of a batch that has no checksum. Prefer an [`Output`].
    pub fn to_vec(&self) -> Vec<u8> {
        self.with_magic(MAGIC_WITHOUT_CHECKSUM)
    }

    fn with_magic(&self, magic: &[u8; 8]) -> Vec<u8> {
        [magic.as_slice(), &self.kind, &self.fingerprint].concat()
    }

    /// Checks that `batch` starts with this header, and returns a reader of the rest. Give an [`EndCheck`] the place where
    /// the contents end.
    pub fn open<'a>(&self, batch: &'a [u8]) -> Result<Reader<'a>, BatchError> {
        let mut reader = Reader::new(batch);
        if !matches!(reader.array(), Ok(MAGIC | MAGIC_WITHOUT_CHECKSUM)) {
            return Err(malformed("it does not start as a Tutti batch does"));
        }
        let found = Header { kind: *reader.array()?, fingerprint: *reader.array()? };
        let difference = if found.kind != self.kind {
            format!("it is for `{}`, and this is `{}`", found.kind(), self.kind())
        } else if found.fingerprint != self.fingerprint {
            format!("it is for `{}` on another curve or with other parameters", self.kind())
        } else {
            return Ok(reader);
        };
        Err(BatchError::OtherCircuit(difference))
    }

    /// Whether a batch that is still arriving has all of its header yet. It is an error if that cannot be this one.
    pub fn has_arrived(&self, body: &[u8]) -> Result<bool, BatchError> {
        let may_start_with = |magic: &[u8; 8]| body.iter().zip(magic).all(|(byte, expected)| byte == expected);
        if body.len() < HEADER_BYTES && [MAGIC, MAGIC_WITHOUT_CHECKSUM].into_iter().any(may_start_with) {
            return Ok(false);
        }
        self.open(body).map(|_| true)
    }

    /// A batch in the plain container: the public inputs, and one input for each active slice.
    pub fn pack<F: PrimeField>(&self, public_inputs: &[F], inputs: &[impl AsRef<[u8]>]) -> Bytes {
        let mut output = Output::new(self);
        let batch = &mut output.unsent;
        batch.put_u32(inputs.len() as u32);
        inputs.iter().for_each(|input| batch.put_u32(input.as_ref().len() as u32));
        public_inputs.iter().for_each(|&value| batch.extend(to_word(value)));
        inputs.iter().for_each(|input| batch.extend(input.as_ref()));
        output.finish()
    }

    /// Splits a batch in the plain container, with no copying. Read each input with [`open_input`].
    pub fn split<F: PrimeField>(&self, batch: &Bytes, shape: Shape) -> Result<Split<F>, BatchError> {
        let mut reader = self.open(batch)?;
        let (count, active) = (reader.u32()?, shape.active);
        if count != active {
            let what = format!("it has inputs for {count} slices, and the circuit has {active}");
            return Err(if count > active { BatchError::TooLarge(what) } else { malformed(what) });
        }
        let mut lengths = (0..count).map(|_| Ok(reader.u32()? as usize)).collect::<Result<Vec<_>, _>>()?;
        // Slice 0 gets the very bytes that the statement is read from, so the two cannot disagree.
        lengths[0] += shape.public_inputs as usize * WORD_BYTES;
        let inputs = lengths.into_iter().map(|length| Ok(batch.slice_ref(reader.bytes(length)?)));
        let inputs = inputs.collect::<Result<Vec<_>, BatchError>>()?;
        EndCheck::default().finish(batch, batch.len() - reader.rest().len())?;
        Ok(Split { public_inputs: open_input(shape, 0, &inputs[0])?.0, inputs })
    }

    /// As [`Header::split`], for a batch that was packed with inputs for the slices of any one of `sizes`.
    pub fn split_at_its_size<F: PrimeField>(
        &self,
        batch: &Bytes,
        shape: Shape,
        sizes: &Sizes,
    ) -> Result<Split<F>, BatchError> {
        let count = self.open(batch)?.u32()?;
        let active = if sizes.position(count as usize).is_some() { count } else { shape.active };
        self.split(batch, Shape { active, ..shape })
    }

    fn kind(&self) -> String {
        self.kind.split(|&byte| byte == 0).next().unwrap_or_default().escape_ascii().to_string()
    }
}

/// The longest batch in the plain container, without its checksum, if no input is longer than `input_bytes_max`.
pub fn container_bytes_max(shape: Shape, input_bytes_max: usize) -> usize {
    HEADER_BYTES + 4 + shape.public_inputs as usize * WORD_BYTES + shape.active as usize * (4 + input_bytes_max)
}

/// Opens an input from [`Header::split`]: the public inputs if this is slice 0, and a reader of what was packed.
pub fn open_input<F: PrimeField>(
    shape: Shape,
    slice: SliceId,
    input: &[u8],
) -> Result<(Vec<F>, Reader<'_>), BatchError> {
    let mut reader = Reader::new(input);
    let public_inputs = reader.scalars(if slice == 0 { shape.public_inputs as usize } else { 0 })?;
    Ok((public_inputs, reader))
}
