//! The checksum that a packer ends its batch with. It covers the batch's whole way to the process that splits it,
//! whatever the client and the proxies are.

use bytes::Bytes;

use super::{HEADER_BYTES, Header, MAGIC, MAGIC_WITHOUT_CHECKSUM, malformed};
use crate::BatchError;

/// The length of the checksum: the BLAKE3 hash of all that comes before it.
pub const CHECKSUM_BYTES: usize = blake3::OUT_LEN;

/// Writes a batch that ends with its checksum. The batch is what each [`Output::take`] gave, and then what
/// [`Output::finish`] gives.
pub struct Output {
    /// Add the batch's next bytes here.
    pub unsent: Vec<u8>,
    sent: blake3::Hasher,
}

impl Output {
    /// Starts a batch with this header.
    pub fn new(header: &Header) -> Self {
        Output { unsent: header.with_magic(MAGIC), sent: blake3::Hasher::new() }
    }

    /// How many bytes have been taken.
    pub fn sent_bytes(&self) -> usize {
        self.sent.count() as usize
    }

    /// What was written since the last call.
    pub fn take(&mut self) -> Bytes {
        self.sent.update(&self.unsent);
        std::mem::take(&mut self.unsent).into()
    }

    /// Ends the batch, and gives the rest of its bytes. Write nothing after this.
    pub fn finish(&mut self) -> Bytes {
        let checksum = self.sent.update(&self.unsent).finalize();
        self.unsent.extend(checksum.as_bytes());
        std::mem::take(&mut self.unsent).into()
    }
}

/// Checks what follows a batch's contents. It hashes them as they come, so that little is left to do at the seal.
#[derive(Default)]
pub struct EndCheck(blake3::Hasher);

impl EndCheck {
    /// Reads on. `contents` is the start of the batch, and starts with the `contents` of the call before.
    pub fn advance(&mut self, contents: &[u8]) {
        if has_checksum(contents) {
            self.0.update(&contents[self.0.count() as usize..]);
        }
    }

    /// The same, once the contents are known to end at `end`. It fails if more than their checksum follows them.
    pub fn advance_to_end(&mut self, body: &[u8], end: usize) -> Result<(), BatchError> {
        self.advance(&body[..end]);
        if body.len() > end + checksum_bytes(body) { Err(malformed("it goes on after its end")) } else { Ok(()) }
    }

    /// Checks a whole batch, whose contents end at `end`.
    pub fn finish(&mut self, body: &[u8], end: usize) -> Result<(), BatchError> {
        self.advance_to_end(body, end)?;
        if body.len() < end + checksum_bytes(body) {
            return Err(malformed("it ends too soon"));
        }
        if has_checksum(body) && self.0.finalize() != body[end..] {
            return Err(malformed(
                "it does not match its checksum, so it is damaged (if that happened on its way, just send it again)",
            ));
        }
        Ok(())
    }
}

/// Whether these bytes are a whole batch that matches its checksum.
pub fn is_intact(batch: &[u8]) -> bool {
    contents(batch).is_some_and(|contents| EndCheck::default().finish(batch, contents.len()).is_ok())
}

/// The same batch in the form that has no checksum, whose bytes a test can change.
pub fn without_checksum(batch: &[u8]) -> Vec<u8> {
    contents(batch).map_or_else(|| batch.to_vec(), |it| [MAGIC_WITHOUT_CHECKSUM, &it[MAGIC.len()..]].concat())
}

fn has_checksum(batch: &[u8]) -> bool {
    batch.starts_with(MAGIC)
}

fn checksum_bytes(batch: &[u8]) -> usize {
    if has_checksum(batch) { CHECKSUM_BYTES } else { 0 }
}

/// What comes before a whole batch's checksum, if it has one.
fn contents(batch: &[u8]) -> Option<&[u8]> {
    let (contents, _) = batch.split_last_chunk::<CHECKSUM_BYTES>()?;
    (has_checksum(batch) && contents.len() >= HEADER_BYTES).then_some(contents)
}
