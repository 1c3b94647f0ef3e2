//! A body is too large for one value, so it is saved in chunks.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::schema::{Record, Upload};
use crate::store::Transaction;
use crate::{Error, Ledger};

pub(crate) fn damaged_in_saving() -> Error {
    Error::Unavailable("a body was damaged as it was saved; if this recurs, test this machine's memory".into())
}

impl Ledger {
    /// Writes a body, each chunk under the checks of `fenced`, and returns how many chunks it took. A chunk holds
    /// one of `permits` while it waits for the window that all bodies share, and while it is on its way.
    pub(crate) async fn put_chunks(
        &self,
        fenced: &Transaction,
        queue: &str,
        upload: Upload,
        body: &Bytes,
        permits: &Semaphore,
    ) -> Result<u32, Error> {
        let size = self.options.chunk_bytes;
        let chunks = u32::try_from(body.len().div_ceil(size)).map_err(|_| Error::Full)?;
        let put = |index: u32| async move {
            let _permit = permits.acquire().await.expect("the semaphore is never closed");
            let _turn = self.chunk_window.acquire().await.expect("the semaphore is never closed");
            let start = index as usize * size;
            let chunk = body.slice(start..body.len().min(start + size));
            self.note_written_bytes(chunk.len() as u64);
            let key = upload.chunk(queue, index);
            // A late copy, which may be damaged, must not replace one that has been read back.
            let first_copy = fenced.clone().check(&key, None).put(&key, chunk.clone());
            if !self.commit(&first_copy).await? && !self.commit(fenced).await? {
                return Err(Error::Deposed);
            }
            // A bit that flips on the way to the store spoils every copy.
            let is_whole = self.retry(|| self.store.peek(&key)).await?.as_ref() == Some(&chunk)
                || self.reads_back(&[(key, chunk)]).await?;
            is_whole.then_some(()).ok_or_else(damaged_in_saving)
        };
        let puts = stream::iter(0..chunks).map(put).buffer_unordered(self.options.chunks_in_flight);
        puts.try_collect::<()>().await?;
        Ok(chunks)
    }

    /// A body's chunks put together, or `None` if one is missing.
    pub(crate) async fn get_chunks(&self, queue: &str, record: Record) -> Result<Option<Bytes>, Error> {
        let fetch = |index| async move {
            let key = record.upload.chunk(queue, index);
            match self.retry(|| self.store.peek(&key)).await? {
                None => self.get(&key).await,
                found => Ok(found),
            }
        };
        let mut chunks = stream::iter(0..record.chunks).map(fetch).buffered(self.options.chunks_in_flight);
        let mut body = Vec::new();
        while let Some(chunk) = chunks.try_next().await? {
            let Some(chunk) = chunk else { return Ok(None) };
            body.extend_from_slice(&chunk);
        }
        Ok(Some(body.into()))
    }
}
