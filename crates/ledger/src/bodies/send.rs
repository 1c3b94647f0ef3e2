//! Sending a body's chunks to where they are kept.
//!
//! Chunks are *offered* while the body arrives. That only saves time: at the seal each holder is asked what it still has,
//! and is sent the rest. So a member may restart, lose its disk or be out of reach for any part of an upload.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::{Chunk, Holder};
use crate::schema::Upload;
use crate::store::{Key, Store, Transaction};
use crate::{Error, Ledger, Options};

/// How many offered chunks may wait for one holder. Each takes memory, and a slow holder gets the rest later.
const OFFERS_MAX: usize = 64;

pub fn damaged_in_saving() -> Error {
    Error::Unavailable("a body was damaged as it was saved; if this recurs, test this machine's memory".into())
}

/// The way to one copy of the bodies. Lanes share nothing, so that a slow one delays no other.
pub struct Lane {
    /// `None` if the store keeps the chunks itself.
    pub holder: Option<Arc<dyn Holder>>,
    /// A permit for each chunk that may be on its way. With more, all would be late, and be sent again, and heartbeats too.
    window: Semaphore,
    offers: Arc<Semaphore>,
}

impl Lane {
    pub fn all_of(store: &dyn Store, options: Options) -> Arc<[Self]> {
        let lane = |holder| Self {
            holder,
            window: Semaphore::new(options.chunks_in_flight),
            offers: Arc::new(Semaphore::new(OFFERS_MAX)),
        };
        let holders = store.holders();
        if holders.is_empty() { [lane(None)].into() } else { holders.into_iter().map(Some).map(lane).collect() }
    }
}

/// A body, with the CRC-32C that each chunk had before the body's digest was checked.
pub struct CutBody {
    body: Bytes,
    chunk_bytes: usize,
    sums: Vec<u32>,
}

impl CutBody {
    /// `sums` are those of the first chunks, if they are known.
    pub fn new(body: Bytes, chunk_bytes: usize, mut sums: Vec<u32>) -> Self {
        sums.extend(body.chunks(chunk_bytes).skip(sums.len()).map(crc32c::crc32c));
        Self { body, chunk_bytes, sums }
    }

    pub fn is_intact(&self) -> bool {
        self.body.chunks(self.chunk_bytes).map(crc32c::crc32c).eq(self.sums.iter().copied())
    }

    fn chunk(&self, offers: &Offers, index: u32) -> Chunk {
        let start = index as usize * self.chunk_bytes;
        let bytes = self.body.slice(start..self.body.len().min(start + self.chunk_bytes));
        Chunk::with_sum(offers.key(index), self.sums[index as usize], bytes)
    }
}

/// One upload's chunks that are on their way, or have arrived. Dropping it stops those that wait.
pub struct Offers {
    route: Arc<Route>,
    /// For each lane, the tasks that each give their chunk's index, if it has arrived.
    tasks: Vec<JoinSet<Option<u32>>>,
}

struct Route {
    ledger: Ledger,
    fenced: Transaction,
    queue: String,
    upload: Upload,
    turns: Arc<[Semaphore]>,
}

impl Ledger {
    /// Begins to send a body. A store that keeps chunks itself takes them under the checks of `fenced`. A chunk holds one of
    /// its lane's `turns` while it waits for the window that all bodies share, and while it is on its way.
    pub(crate) fn offers(&self, fenced: Transaction, queue: &str, upload: Upload, turns: Arc<[Semaphore]>) -> Offers {
        let route = Arc::new(Route { ledger: self.clone(), fenced, queue: queue.into(), upload, turns });
        Offers { route, tasks: self.lanes.iter().map(|_| JoinSet::new()).collect() }
    }

    /// The turns for uploads that together get as much time as one would.
    pub(crate) fn new_turns(&self) -> Arc<[Semaphore]> {
        self.lanes.iter().map(|_| Semaphore::new(self.options.chunks_in_flight)).collect()
    }

    /// Saves a whole body, and returns how many chunks it took.
    pub(crate) async fn put_body(
        &self,
        fenced: &Transaction,
        queue: &str,
        upload: Upload,
        body: Bytes,
    ) -> Result<u32, Error> {
        let body = CutBody::new(body, self.options.chunk_bytes, Vec::new());
        self.offers(fenced.clone(), queue, upload, self.new_turns()).finish(&body).await
    }

    /// Tells the holders that no upload in these ranges will get an id. One that does not hear it is told at the next sweep.
    pub(crate) fn release_chunks(&self, ranges: &[Range<Key>]) {
        for holder in self.holders() {
            let (holder, ranges, deadline) = (holder.clone(), ranges.to_vec(), self.options.deadline);
            tokio::spawn(async move { tokio::time::timeout(deadline, holder.release(ranges)).await });
        }
    }

    pub(crate) fn holders(&self) -> impl Iterator<Item = &Arc<dyn Holder>> {
        self.lanes.iter().filter_map(|lane| lane.holder.as_ref())
    }

    pub(crate) fn has_holders(&self) -> bool {
        self.holders().next().is_some()
    }
}

impl Offers {
    pub fn upload(&self) -> Upload {
        self.route.upload
    }

    /// Starts to send a chunk whose bytes have this CRC-32C, along each lane that is keeping up. It never waits.
    pub fn offer(&mut self, index: u32, sum: u32, bytes: Bytes) {
        let chunk = Chunk::with_sum(self.key(index), sum, bytes);
        for (lane, tasks) in self.tasks.iter_mut().enumerate() {
            let Ok(waiting) = self.route.ledger.lanes[lane].offers.clone().try_acquire_owned() else { continue };
            let (route, chunk) = (self.route.clone(), chunk.clone());
            tasks.spawn(async move {
                let _waiting = waiting;
                route.put(lane, chunk).await.ok().map(|()| index)
            });
        }
    }

    /// Returns how many chunks the body has, once most lanes have them all. The other members copy the body by themselves.
    pub async fn finish(mut self, body: &CutBody) -> Result<u32, Error> {
        let chunks = u32::try_from(body.sums.len()).map_err(|_| Error::Full)?;
        let tasks = std::mem::take(&mut self.tasks);
        let (lanes, mut whole, mut errors) = (tasks.len(), 0, Vec::new());
        let complete = |(lane, tasks)| self.complete(lane, tasks, body, chunks);
        let mut copies = FuturesUnordered::from_iter(tasks.into_iter().enumerate().map(complete));
        while errors.len() <= lanes / 2
            && let Some(copy) = copies.next().await
        {
            whole += usize::from(copy.is_ok());
            errors.extend(copy.err());
            if whole > lanes / 2 {
                return Ok(chunks);
            }
        }
        // A full disk is the cause that an operator must hear of, since it does not pass by itself.
        Err(if errors.contains(&Error::Full) { Error::Full } else { errors.swap_remove(0) })
    }

    async fn complete(
        &self,
        lane: usize,
        mut tasks: JoinSet<Option<u32>>,
        body: &CutBody,
        chunks: u32,
    ) -> Result<(), Error> {
        let mut arrived = Vec::new();
        while let Some(ended) = tasks.try_join_next() {
            arrived.extend(ended.ok().flatten());
        }
        // Behind an offer that fails now, each of the others would take its own deadline to fail.
        while let Some(Ok(Some(index))) = tasks.join_next().await {
            arrived.push(index);
        }
        drop(tasks);
        let asked = Vec::from_iter(arrived.iter().map(|&index| body.chunk(self, index)));
        let answers = self.route.holds(lane, &asked).await?;
        let held = BTreeSet::from_iter(arrived.into_iter().zip(answers).filter_map(|(index, is)| is.then_some(index)));
        let lacking = Vec::from_iter((0..chunks).filter(|index| !held.contains(index)));
        let puts = stream::iter(lacking).map(|index| self.route.put(lane, body.chunk(self, index)));
        puts.buffer_unordered(self.route.ledger.options.chunks_in_flight).try_collect().await
    }

    fn key(&self, index: u32) -> Key {
        self.route.upload.chunk(&self.route.queue, index)
    }
}

impl Route {
    async fn put(&self, lane: usize, chunk: Chunk) -> Result<(), Error> {
        let Lane { holder, window, .. } = &self.ledger.lanes[lane];
        let _turn = self.turns[lane].acquire().await.expect("the semaphore is never closed");
        let _room = window.acquire().await.expect("the semaphore is never closed");
        match holder {
            Some(holder) => Ok(self.ledger.retry(|| holder.put(chunk.clone())).await?),
            None => self.ledger.put_in_store(&self.fenced, &chunk).await,
        }
    }

    async fn holds(&self, lane: usize, chunks: &[Chunk]) -> Result<Vec<bool>, Error> {
        let Self { ledger, .. } = self;
        if let Some(holder) = ledger.lanes[lane].holder.as_ref().filter(|_| !chunks.is_empty()) {
            let asked = Vec::from_iter(chunks.iter().map(|chunk| (chunk.key.clone(), Some(chunk.checksum))));
            return Ok(ledger.retry(|| holder.holds(asked.clone())).await?);
        }
        let mut answers = Vec::new();
        for chunk in chunks {
            answers.push(ledger.retry(|| ledger.store.has_chunk(&chunk.key)).await?);
        }
        Ok(answers)
    }
}
