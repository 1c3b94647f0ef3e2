//! A batch's body as it is stored: chunks, and a seal that lists them and holds the seed.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tutti_records::{BodyRef, Digest, Seed, UploadId};

use crate::error::{Error, Result};
use crate::layout;
use crate::object::{self, decode, encode};
use crate::sources::{Miss, Sources};

/// The size of each of a body's chunks but the last.
pub const CHUNK_BYTES: usize = 1 << 20;
/// How many chunks of one body are read from, or written to, one copy at once.
pub const CHUNKS_AT_ONCE: usize = 8;

/// The name and the hash of each of a body's objects.
pub type Names = Arc<[(String, Digest)]>;

#[derive(Serialize, Deserialize)]
pub struct Seal {
    pub seed: Seed,
    /// Each chunk's length and hash.
    pub chunks: Vec<(u64, Digest)>,
}

impl Seal {
    pub fn object(&self, upload: UploadId) -> (BodyRef, Bytes) {
        let (object, seal) = object::wrap_pieces(&[&encode(self)]);
        (BodyRef { upload, seal }, object)
    }

    pub async fn read(sources: &Sources, body: BodyRef) -> Result<Seal> {
        let payload = sources.payload(&layout::seal(body), body.seal).await.map_err(|miss| lost(None, &miss))?;
        decode(&payload).ok_or(Error::BodyLost { seed: None, is_certain: true })
    }

    /// Each chunk's name and hash, in order.
    pub fn names(&self, upload: UploadId) -> Vec<(String, Digest)> {
        let named = self.chunks.iter().scan(0, |offset, (length, hash)| {
            *offset += length;
            Some((layout::chunk(upload, *offset - length, hash), *hash))
        });
        named.collect()
    }
}

pub async fn read(sources: &Sources, body: BodyRef) -> Result<(Bytes, Seed)> {
    let seal = Seal::read(sources, body).await?;
    let mut bytes = BytesMut::with_capacity(seal.chunks.iter().map(|&(length, _)| length as usize).sum());
    let mut chunks = stream::iter(seal.names(body.upload))
        .map(|(name, hash)| async move { sources.payload(&name, hash).await })
        .buffered(CHUNKS_AT_ONCE);
    while let Some(chunk) = chunks.next().await {
        bytes.extend_from_slice(&chunk.map_err(|miss| lost(Some(seal.seed), &miss))?);
    }
    Ok((bytes.freeze(), seal.seed))
}

fn lost(seed: Option<Seed>, miss: &Miss) -> Error {
    Error::BodyLost { seed, is_certain: miss.silence.is_none() }
}
