//! Messages on a byte stream: a LEB128 length, then postcard. A small message pays one byte for its frame.

use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Error;

const LENGTH_BYTES_MAX: usize = 5;
/// The least room that a read is given.
const READ_BYTES_MIN: usize = 1 << 10;
/// A buffer that a large frame has grown beyond this is given back.
const KEPT_BYTES_MAX: usize = 16 << 10;

/// Writes messages. Those queued before one flush share a TLS record, and so its 22 bytes.
pub struct Sender<W> {
    stream: W,
    queued: Vec<u8>,
}

impl<W: AsyncWrite + Unpin> Sender<W> {
    /// Wraps the writing half of a stream.
    pub fn new(stream: W) -> Self {
        Sender { stream, queued: Vec::new() }
    }

    /// Adds a message to the next flush.
    pub fn queue(&mut self, message: &impl Serialize) -> Result<(), Error> {
        let length = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())?;
        self.queued.reserve(LENGTH_BYTES_MAX + length);
        postcard::to_io(&(length, message), &mut self.queued)?;
        Ok(())
    }

    /// How much the next flush will write.
    pub fn queued_bytes(&self) -> usize {
        self.queued.len()
    }

    /// Writes all that is queued.
    pub async fn flush(&mut self) -> Result<(), Error> {
        self.stream.write_all(&std::mem::take(&mut self.queued)).await?;
        Ok(self.stream.flush().await?)
    }

    /// Writes one message.
    pub async fn send(&mut self, message: &impl Serialize) -> Result<(), Error> {
        self.queue(message)?;
        self.flush().await
    }
}

/// Reads messages of a bounded size.
pub struct Receiver<R> {
    stream: R,
    frame_bytes_max: usize,
    buffer: Vec<u8>,
    /// How much of the buffer has been given out as messages.
    taken: usize,
    last_frame_bytes: usize,
}

impl<R: AsyncRead + Unpin> Receiver<R> {
    /// Wraps the reading half of a stream.
    pub fn new(stream: R, frame_bytes_max: usize) -> Self {
        Receiver { stream, frame_bytes_max, buffer: Vec::new(), taken: 0, last_frame_bytes: 0 }
    }

    /// Changes the bound, as when the peer has been accepted.
    pub fn allow(&mut self, frame_bytes_max: usize) {
        self.frame_bytes_max = frame_bytes_max;
    }

    /// Reads one message. If this fails, the link is of no more use.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        loop {
            if let Some(message) = self.receive_buffered()? {
                return Ok(message);
            }
            self.buffer.drain(..std::mem::take(&mut self.taken));
            self.buffer.shrink_to(KEPT_BYTES_MAX.max(4 * self.buffer.len()));
            // The buffer grows with the bytes that arrive, not with the length that the peer claims.
            self.buffer.reserve(READ_BYTES_MIN);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(Error::Io(std::io::ErrorKind::UnexpectedEof.into()));
            }
        }
    }

    /// The next message, if it was read along with an earlier one.
    pub fn receive_buffered<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Error> {
        let Some((start, length)) = self.next_frame()? else { return Ok(None) };
        let Some(body) = self.buffer[start..].get(..length) else { return Ok(None) };
        (self.last_frame_bytes, self.taken) = (start + length - self.taken, start + length);
        Ok(Some(postcard::from_bytes(body)?))
    }

    /// The size of the message that was last received, with its length.
    pub fn last_frame_bytes(&self) -> usize {
        self.last_frame_bytes
    }

    /// Where in the buffer the next message starts, and its length, once that has come.
    fn next_frame(&self) -> Result<Option<(usize, usize)>, Error> {
        let mut length = 0u64;
        for index in 0..LENGTH_BYTES_MAX {
            let Some(&byte) = self.buffer.get(self.taken + index) else { return Ok(None) };
            length |= u64::from(byte & 0x7f) << (7 * index);
            if length > self.frame_bytes_max as u64 {
                break;
            }
            if byte < 0x80 {
                return Ok(Some((self.taken + index + 1, length as usize)));
            }
        }
        Err(Error::FrameTooLarge { bytes_max: self.frame_bytes_max })
    }
}
