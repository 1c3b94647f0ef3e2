//! A request or an answer on the wire: its length in four bytes, one byte that says whether it is a fault, and its bytes.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Fault;

/// The largest request or answer.
pub const FRAME_BYTES_MAX: usize = 256 << 20;

/// Passes bytes that fit a frame.
pub fn bounded(bytes: Bytes) -> Result<Bytes, Fault> {
    let too_large = || Fault::Down(format!("a message is over the limit of {FRAME_BYTES_MAX} bytes"));
    (bytes.len() <= FRAME_BYTES_MAX).then_some(bytes).ok_or_else(too_large)
}

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), message: Result<Bytes, Fault>) -> io::Result<()> {
    let (is_fault, bytes) = match message.and_then(bounded) {
        Ok(bytes) => (false, bytes),
        Err(fault) => (true, postcard::to_stdvec(&fault).map_err(io::Error::other)?.into()),
    };
    let [a, b, c, d] = (bytes.len() as u32).to_be_bytes();
    stream.write_all_buf(&mut Buf::chain(&[a, b, c, d, is_fault.into()][..], bytes)).await?;
    stream.flush().await
}

pub async fn receive(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Result<Bytes, Fault>> {
    let (length, is_fault) = (stream.read_u32().await? as usize, stream.read_u8().await? != 0);
    if length > FRAME_BYTES_MAX {
        return Err(io::Error::other(format!("the peer sent a frame over the limit of {FRAME_BYTES_MAX} bytes")));
    }
    let mut room = Vec::with_capacity(length).limit(length);
    while room.has_remaining_mut() {
        if stream.read_buf(&mut room).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let bytes = room.into_inner();
    Ok(if is_fault { Err(postcard::from_bytes(&bytes).map_err(io::Error::other)?) } else { Ok(bytes.into()) })
}
