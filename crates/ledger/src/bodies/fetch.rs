//! Reading a body from the members' files, around those that are slow, lack it or have it damaged.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::Holder;
use crate::schema::Record;
use crate::store::Key;
use crate::{Error, Ledger};

/// How long a member has to give a chunk before the next is asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(100);

impl Ledger {
    /// A body's chunks, checked against its digest. `None` only if every holder has answered, and they lack it.
    pub(crate) async fn held_chunks(&self, queue: &str, record: Record) -> Result<Option<Vec<Bytes>>, Error> {
        let Some(chunks) = self.gather(queue, record, |key| self.chunk_from_any(key)).await? else { return Ok(None) };
        if record.is_body(&chunks) {
            return Ok(Some(chunks));
        }
        // A ledger that has gone back uses names again, so a member may have a sound chunk of another body.
        let mut lack = Ok(None);
        for holder in Vec::from_iter(self.holders()) {
            match self.chunks_of(&**holder, queue, record).await {
                Ok(None) => {}
                Err(error) => lack = Err(error),
                found => return found,
            }
        }
        lack
    }

    /// A body's chunks, if this holder has them all and they match its digest.
    pub(crate) async fn chunks_of(
        &self,
        holder: &dyn Holder,
        queue: &str,
        record: Record,
    ) -> Result<Option<Vec<Bytes>>, Error> {
        let chunks = self.gather(queue, record, |key| self.chunk_from(holder, key)).await?;
        Ok(chunks.filter(|chunks| record.is_body(chunks)))
    }

    /// As [`Ledger::chunks_of`], but the other holders are asked for each chunk that `own` lacks.
    pub(super) async fn chunks_around(
        &self,
        own: &dyn Holder,
        queue: &str,
        record: Record,
    ) -> Result<Option<Vec<Bytes>>, Error> {
        let get = |key: Key| async move {
            match self.chunk_from(own, key.clone()).await {
                Ok(Some(bytes)) => Ok(Some(bytes)),
                _ => self.chunk_from_any(key).await,
            }
        };
        Ok(self.gather(queue, record, get).await?.filter(|chunks| record.is_body(chunks)))
    }

    /// Gets each of a body's chunks. `None` if one is missing.
    pub(super) async fn gather<F: Future<Output = Result<Option<Bytes>, Error>>>(
        &self,
        queue: &str,
        record: Record,
        get: impl Fn(Key) -> F,
    ) -> Result<Option<Vec<Bytes>>, Error> {
        // A recovery that found no body has counted no chunks. They may yet turn up, on a disk that is put back.
        let count = match record.chunks {
            0 => record.batch.bytes.div_ceil(self.options.chunk_bytes as u64) as u32,
            count => count,
        };
        let gets = stream::iter(0..count).map(|index| get(record.upload.chunk(queue, index)));
        let (mut gets, mut chunks) = (gets.buffered(self.options.chunks_in_flight), Vec::new());
        while let Some(chunk) = gets.try_next().await? {
            let Some(chunk) = chunk else { return Ok(None) };
            chunks.push(chunk);
        }
        Ok(Some(chunks))
    }

    /// Asks the holder that was last the quickest, and then the others.
    async fn chunk_from_any(&self, key: Key) -> Result<Option<Bytes>, Error> {
        let (holders, first) = (Vec::from_iter(self.holders()), self.quickest_holder.load(Relaxed));
        let mut unasked = (first..holders.len()).chain(0..first);
        let (mut asked, mut lack) = (FuturesUnordered::new(), Ok(None));
        loop {
            if let Some(place) = unasked.next() {
                let answer = self.chunk_from(&**holders[place], key.clone());
                asked.push(async move { (place, answer.await) });
            }
            match timeout(HEDGE_AFTER, asked.next()).await {
                Ok(Some((place, Ok(Some(bytes))))) => {
                    self.quickest_holder.store(place, Relaxed);
                    return Ok(Some(bytes));
                }
                Ok(Some((_, Err(error)))) => lack = Err(error),
                Ok(Some((_, Ok(None)))) | Err(_) => {}
                Ok(None) => return lack,
            }
        }
    }

    /// `None` if the holder lacks the chunk, or has it damaged.
    async fn chunk_from(&self, holder: &dyn Holder, key: Key) -> Result<Option<Bytes>, Error> {
        let silence = |_| Error::Unavailable(format!("a member does not give {key}"));
        let chunk = timeout(self.options.deadline, holder.get(key.clone())).await.map_err(silence)??;
        Ok(chunk.filter(|chunk| chunk.key == key && chunk.is_intact()).map(|chunk| chunk.bytes))
    }
}
