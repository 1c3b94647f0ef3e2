//! Chunks that are values in the store.

use bytes::Bytes;

use super::{Chunk, damaged_in_saving};
use crate::schema::{Record, Upload};
use crate::store::{Key, Transaction, only};
use crate::{Error, Ledger, schema};

impl Ledger {
    /// Writes a chunk under the checks of `fenced`.
    pub(super) async fn put_in_store(&self, fenced: &Transaction, chunk: &Chunk) -> Result<(), Error> {
        let Chunk { key, bytes, .. } = chunk;
        self.note_written_bytes(bytes.len() as u64);
        // A late copy, which may be damaged, must not replace one that has been read back.
        let first_copy = fenced.clone().check(key, None).put(key, bytes.clone());
        if !self.commit(&first_copy).await? && !self.commit(fenced).await? {
            return Err(Error::Deposed);
        }
        // A bit that flips on the way to the store spoils every copy.
        let is_whole = self.retry(|| self.store.peek(key)).await?.as_ref() == Some(bytes)
            || self.reads_back(&[(key.clone(), bytes.clone())]).await?;
        (is_whole && chunk.is_intact()).then_some(()).ok_or_else(damaged_in_saving)
    }

    /// A body's chunks, if the store has them all and they match its digest.
    pub(crate) async fn chunks_in_store(&self, queue: &str, record: Record) -> Result<Option<Vec<Bytes>>, Error> {
        let get = |key: Key| async move {
            match self.retry(|| self.store.peek(&key)).await? {
                None => self.get(&key).await,
                found => Ok(found),
            }
        };
        Ok(self.gather(queue, record, get).await?.filter(|chunks| record.is_body(chunks)))
    }

    /// A body, under whichever upload's name. An embedded store's files of chunks can outlast the records that named them.
    pub(crate) async fn stray_body(&self, queue: &str, record: Record) -> Result<Option<Bytes>, Error> {
        let (mut upload, mut unseen) = (record.upload, schema::chunks_of(queue));
        loop {
            if let Some(chunks) = self.chunks_in_store(queue, Record { upload, ..record }).await? {
                return Ok(Some(chunks.concat().into()));
            }
            let Some((key, _)) = self.retry(|| self.store.read(unseen.clone(), 1)).await?.pop() else {
                return Ok(None);
            };
            upload = Upload::of_chunk(&key).map_or(upload, |(_, next)| next);
            unseen.start = only(&upload.chunk(queue, u32::MAX).max(key)).end;
        }
    }
}
