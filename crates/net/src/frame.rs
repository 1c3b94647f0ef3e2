//! Messages on a byte stream: a LEB128 length, then postcard. A small message pays one byte for its frame.

use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Error;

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
        let body = postcard::to_stdvec(message)?;
        self.queued.extend(postcard::to_stdvec(&body.len())?);
        self.queued.extend(body);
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
}

impl<R: AsyncRead + Unpin> Receiver<R> {
    /// Wraps the reading half of a stream.
    pub fn new(stream: R, frame_bytes_max: usize) -> Self {
        Receiver { stream, frame_bytes_max }
    }

    /// Changes the bound, as when the peer has been accepted.
    pub fn allow(&mut self, frame_bytes_max: usize) {
        self.frame_bytes_max = frame_bytes_max;
    }

    /// Reads one message. If this fails or is cancelled, the link is of no more use.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let length = self.length().await?;
        // The buffer grows with the bytes that arrive, not with the length that the peer claims.
        let mut body = Vec::with_capacity(length.min(1 << 16));
        if (&mut self.stream).take(length as u64).read_to_end(&mut body).await? < length {
            return Err(Error::Io(std::io::ErrorKind::UnexpectedEof.into()));
        }
        Ok(postcard::from_bytes(&body)?)
    }

    async fn length(&mut self) -> Result<usize, Error> {
        let mut length = 0u64;
        for shift in (0..35).step_by(7) {
            let byte = self.stream.read_u8().await?;
            length |= u64::from(byte & 0x7f) << shift;
            if length > self.frame_bytes_max as u64 {
                break;
            }
            if byte < 0x80 {
                return Ok(length as usize);
            }
        }
        Err(Error::FrameTooLarge { bytes_max: self.frame_bytes_max })
    }
}
