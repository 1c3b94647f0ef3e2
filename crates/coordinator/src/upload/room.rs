//! Reading batches from clients, within a fixed amount of memory however many send at once. Each queue has its own, so
//! that a flood of one refuses no upload to another.
//!
//! An upload may be as slow as it likes, since a sequencer sends a batch while it fills. What is bounded is how many are
//! open, and for how long. When there is no room for another, those that have long been silent give way.
//!
//! Uploads that name their ids keep their room while they wait for the batches before them. So there is room for one more,
//! which only the upload with the queue's next id may take. That upload waits for no other.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures::FutureExt;
use futures::future::FusedFuture;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::TaskTracker;
use tutti_circuit::BatchError;
use tutti_circuit::batch::CHECKSUM_BYTES;
use tutti_records::{Digest, QueueName, QueueRecord, checksum};
use tutti_scheduler::EARLIER_IDS_WAIT_MAX;

use super::{Claim, Line, Prefix, Received, Seal, Terms, damaged};
use crate::options::Options;
use crate::problem::Problem;

/// Room for this many of the largest batches, or for `ROOM_BYTES_MIN` if that is more.
const LARGEST_AT_ONCE: usize = 4;
const ROOM_BYTES_MIN: usize = 64 << 20;
/// Memory for uploads is handed out in units of this size, so that tiny uploads are bounded in number too.
const UNIT_BYTES: usize = 256 << 10;
/// How many uploads that do not say their length may be open at once. They have room of their own, since each may turn
/// out to be the largest batch, and may stay open for minutes.
const UNKNOWN_LENGTHS_AT_ONCE: u32 = 4;
/// How many of a queue's uploads may be split as they come. Each takes a process.
const SPLIT_WHILE_OPEN_MAX: usize = 6;
/// The others are split after their seal, this many at once. So uploads that stay open hold up no whole one.
const SPLIT_WHEN_SEALED_MAX: usize = 2;
const WAIT_FOR_ROOM_MAX: Duration = Duration::from_secs(2);
/// An upload that has been silent for this long gives its room to one that has none.
const SILENCE_BEFORE_EVICTION: Duration = Duration::from_secs(10);

pub(crate) struct Uploads {
    limits: Limits,
    by_queue: Mutex<HashMap<QueueName, Arc<QueueUploads>>>,
    /// Has a token for each upload that is sealed, or that has said its length and so is probably whole.
    pub near_answer: TaskTracker,
}

/// One queue's uploads.
pub(crate) struct QueueUploads {
    /// The largest bound of any circuit that the queue is known to have had. It only grows, and the room with it.
    circuit_bytes_max: AtomicUsize,
    limits: Limits,
    of_known_length: Arc<Pool>,
    of_unknown_length: Arc<Pool>,
    of_next_id: Arc<Pool>,
    turns: Arc<Turns>,
    line: Line,
}

/// What one queue's uploads wait for at the leader. The semaphores bound the processes that split them.
pub(super) struct Turns {
    pub while_open: Semaphore,
    pub when_sealed: Semaphore,
}

/// What the operator has set with `--batch-max` and `--upload-time-max`.
#[derive(Clone, Copy)]
struct Limits {
    batch_bytes_max: usize,
    open_time_max: Duration,
    /// A client takes a refusal for passing a limit as final.
    checksum: Digest,
}

/// Room that uploads compete for.
struct Pool {
    permits: Arc<Semaphore>,
    /// Wakes the uploads that have long been silent, when another finds no room.
    is_needed: Notify,
}

/// One upload's share of a pool.
pub(crate) struct Room {
    pool: Arc<Pool>,
    _permit: OwnedSemaphorePermit,
    pub(super) turns: Arc<Turns>,
}

impl Uploads {
    pub fn new(options: &Options) -> Self {
        let open_time_max = Duration::from_secs(options.upload_time_max.into());
        let limits = Limits::new(options.batch_max.saturating_mul(1 << 20), open_time_max);
        Uploads { limits, by_queue: Mutex::default(), near_answer: TaskTracker::new() }
    }

    /// Whether every copy of the limits matches its checksum. Only a restart mends one that does not.
    pub fn has_intact_limits(&self) -> bool {
        self.limits.is_intact() && self.by_queue.lock().values().all(|uploads| uploads.limits.is_intact())
    }

    /// Makes room for the batches of all a queue's keys. A set that was removed may still have its batch repeated.
    pub fn allow_for(&self, queue: &QueueRecord) -> Arc<QueueUploads> {
        let new = || Arc::new(QueueUploads::new(self.limits));
        let bytes = queue.sets.all.iter().map(|set| set.batch_bytes_max as usize + CHECKSUM_BYTES).max().unwrap_or(0);
        let uploads = self.by_queue.lock().entry(queue.name.clone()).or_insert_with(new).clone();
        uploads.allow_for(bytes);
        uploads
    }

    /// `None` if this coordinator has not heard of the queue.
    pub fn of(&self, queue: &str) -> Option<Arc<QueueUploads>> {
        self.by_queue.lock().get(queue).cloned()
    }

    /// Waits until no upload is near its answer. An open one may last for minutes, so it is left to be sent again.
    pub async fn wait_for_answers(&self) {
        self.near_answer.close();
        self.near_answer.wait().await;
    }
}

impl QueueUploads {
    fn new(limits: Limits) -> Self {
        let (of_known_length, of_unknown_length) = (Pool::new(room_units(0)), Pool::new(UNKNOWN_LENGTHS_AT_ONCE));
        let turns = Arc::new(Turns {
            while_open: Semaphore::new(SPLIT_WHILE_OPEN_MAX),
            when_sealed: Semaphore::new(SPLIT_WHEN_SEALED_MAX),
        });
        let (circuit_bytes_max, line) = (0.into(), Line::default());
        QueueUploads {
            circuit_bytes_max,
            limits,
            of_known_length,
            of_unknown_length,
            of_next_id: Pool::new(1),
            turns,
            line,
        }
    }

    /// Whether a body of this length is within the bounds that are known so far.
    pub fn fits(&self, bytes: u64) -> bool {
        self.check_length(bytes).is_ok()
    }

    /// Waits a moment for room for a body of this length.
    pub async fn room_for(&self, length: Option<u64>) -> Result<Room, Problem> {
        let (pool, permits) = self.share_for(length)?;
        timeout(WAIT_FOR_ROOM_MAX, self.take(pool, permits)).await.map_err(|_| no_room())
    }

    /// As [`QueueUploads::room_for`], for an upload that names its id. `is_next` resolves once all earlier ids are given out.
    pub async fn room_for_id(&self, length: Option<u64>, is_next: impl Future<Output = ()>) -> Result<Room, Problem> {
        let (pool, permits) = self.share_for(length)?;
        tokio::select! {
            biased;
            room = self.take(pool, permits) => Ok(room),
            room = is_next.then(|()| self.take(&self.of_next_id, 1)) => Ok(room),
            () = sleep(EARLIER_IDS_WAIT_MAX) => Err(no_room()),
        }
    }

    async fn take(&self, pool: &Arc<Pool>, permits: u32) -> Room {
        if pool.permits.available_permits() < permits as usize {
            pool.is_needed.notify_waiters();
        }
        let permit = pool.permits.clone().acquire_many_owned(permits).await.expect("a pool is never closed");
        Room { pool: pool.clone(), _permit: permit, turns: self.turns.clone() }
    }

    fn share_for(&self, length: Option<u64>) -> Result<(&Arc<Pool>, u32), Problem> {
        Ok(match length {
            Some(bytes) => (&self.of_known_length, units(self.check_length(bytes)?)),
            None => (&self.of_unknown_length, 1),
        })
    }

    /// Receives a prefix and the rest of its body into `received`, up to its end. The bound may be a moment old, so `update_bound` runs before a body
    /// is refused for passing it.
    pub async fn receive(
        &self,
        (prefix, body): (Prefix, Body),
        terms: &Terms,
        room: &Room,
        received: &watch::Sender<Received>,
        update_bound: impl Future<Output = Result<(), Problem>>,
    ) {
        let length = body.size_hint().exact().map_or(0, |rest| prefix.len() + rest);
        received.send_modify(|received| received.bytes.reserve_exact(length.max(prefix.len()) as usize));
        let (mut last_chunk, mut digest) = (Vec::new(), None);
        let read = self.read((prefix, body), &terms.claim, Some(room), update_bound, |chunk, hasher| {
            digest = hasher.map(|hasher| hasher.finalize().into());
            // A leader takes the last byte of a stated length for the seal, so that must not reach it any sooner.
            if (received.borrow().bytes.len() + chunk.len()) as u64 == length {
                last_chunk.extend_from_slice(chunk);
            } else {
                received.send_modify(|received| {
                    received.bytes.extend_from_slice(chunk);
                    received.digest = digest;
                });
            }
        });
        let end = read.await;
        let at = std::time::Instant::now();
        received.send_modify(|received| {
            received.bytes.extend(last_chunk);
            received.digest = digest;
            received.place = (end.is_ok() && terms.id.is_none()).then(|| self.line.join());
            received.end =
                Some(end.map(|digest| Seal { body: std::mem::take(&mut received.bytes).into(), digest, at }));
        });
    }

    /// A body's digest. It keeps none of the body, and so needs no room. Nor does `--batch-max` hold for it, since the batch
    /// may have been saved under a higher one.
    pub async fn digest(&self, body: (Prefix, Body), claim: &Claim) -> Result<Digest, Problem> {
        self.read(body, claim, None, async { Ok(()) }, |_, _| ()).await
    }

    /// Passes a body to `keep` as it comes, and returns its digest. From the prefix's last piece on, `keep` also gets the hash of
    /// all that has come.
    async fn read(
        &self,
        (Prefix { pieces, mut hasher, content_hasher }, mut body): (Prefix, Body),
        claim: &Claim,
        room: Option<&Room>,
        update_bound: impl Future<Output = Result<(), Problem>>,
        mut keep: impl FnMut(&[u8], Option<&blake3::Hasher>),
    ) -> Result<Digest, Problem> {
        let check_length = |bytes| if room.is_some() { self.check_length(bytes) } else { self.check_capacity(bytes) };
        check_length(hasher.count().saturating_add(body.size_hint().lower()))?;
        for (later, piece) in (0..pieces.len()).rev().zip(pieces) {
            keep(&piece, (later == 0).then_some(&hasher));
        }
        let mut update_bound = std::pin::pin!(update_bound.fuse());
        let mut for_claim = claim.hasher(content_hasher);
        let deadline = Instant::now() + self.limits.open_time_max;
        let timed_out = |why: String| Problem::new(StatusCode::REQUEST_TIMEOUT, format!("batch not saved: {why}"));
        loop {
            let evicted = async {
                let Some(room) = room else { return std::future::pending().await };
                sleep(SILENCE_BEFORE_EVICTION).await;
                room.pool.is_needed.notified().await;
            };
            let frame = tokio::select! {
                biased;
                () = sleep_until(deadline) => {
                    let seconds = self.limits.open_time_max.as_secs();
                    let why = format!("an upload may stay open for {seconds} s, by --upload-time-max");
                    return Err(if self.limits.is_intact() { timed_out(why) } else { damaged() });
                }
                frame = body.frame() => frame,
                () = evicted => return Err(timed_out("the upload stalled, and another needed its room".into())),
            };
            let Some(frame) = frame else { return claim.check(for_claim).map(|()| hasher.finalize().into()) };
            let frame = frame.map_err(|_| Problem::upload_broke_off())?;
            if let Some(trailers) = frame.trailers_ref() {
                claim.note_trailers(trailers)?;
            }
            let Some(chunk) = frame.data_ref() else { continue };
            let length = hasher.count() + chunk.len() as u64;
            if check_length(length).is_err() && !update_bound.is_terminated() {
                update_bound.as_mut().await?;
            }
            check_length(length)?;
            hasher.update(chunk);
            // This hash comes second, so that it sees any bit that flipped before the first.
            if let Some(for_claim) = &mut for_claim {
                for_claim.update(chunk);
            }
            keep(chunk, Some(&hasher));
        }
    }

    fn allow_for(&self, bytes: usize) {
        let before = self.circuit_bytes_max.fetch_max(bytes, Relaxed);
        let [had, needed] = [before, bytes].map(|bytes| room_units(bytes.min(self.limits.batch_bytes_max)));
        self.of_known_length.permits.add_permits(needed.saturating_sub(had) as usize);
    }

    fn batch_bytes_max(&self) -> usize {
        self.circuit_bytes_max.load(Relaxed).min(self.limits.batch_bytes_max)
    }

    fn check_length(&self, bytes: u64) -> Result<usize, Problem> {
        let bytes_max = self.batch_bytes_max();
        let too_large = || {
            if !self.limits.is_intact() {
                return damaged();
            }
            if self.limits.batch_bytes_max < self.circuit_bytes_max.load(Relaxed) {
                let advice = format!("the batch has over {bytes_max} bytes; raise the coordinators' --batch-max");
                return Problem::new(StatusCode::PAYLOAD_TOO_LARGE, advice);
            }
            over_capacity(bytes_max)
        };
        usize::try_from(bytes).ok().filter(|&bytes| bytes <= bytes_max).ok_or_else(too_large)
    }

    /// As [`QueueUploads::check_length`], by the circuits' bound alone.
    fn check_capacity(&self, bytes: u64) -> Result<usize, Problem> {
        let bytes_max = self.circuit_bytes_max.load(Relaxed);
        usize::try_from(bytes).ok().filter(|&bytes| bytes <= bytes_max).ok_or_else(|| over_capacity(bytes_max))
    }
}

impl Limits {
    fn new(batch_bytes_max: usize, open_time_max: Duration) -> Self {
        Limits { batch_bytes_max, open_time_max, checksum: checksum(&(batch_bytes_max, open_time_max)) }
    }

    fn is_intact(&self) -> bool {
        checksum(&(self.batch_bytes_max, self.open_time_max)) == self.checksum
    }
}

impl Pool {
    fn new(permits: u32) -> Arc<Pool> {
        Arc::new(Pool { permits: Semaphore::new(permits as usize).into(), is_needed: Notify::new() })
    }
}

fn no_room() -> Problem {
    Problem::transient(StatusCode::TOO_MANY_REQUESTS, "batch not saved: too many uploads at once")
}

fn over_capacity(bytes_max: usize) -> Problem {
    BatchError::TooLarge(format!("no batch for this circuit has over {bytes_max} bytes")).into()
}

fn room_units(batch_bytes_max: usize) -> u32 {
    units(batch_bytes_max.saturating_mul(LARGEST_AT_ONCE).max(ROOM_BYTES_MIN))
}

fn units(bytes: usize) -> u32 {
    bytes.div_ceil(UNIT_BYTES).clamp(1, 1 << 24) as u32
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test]
    async fn a_body_is_not_refused_by_a_bound_that_is_out_of_date() {
        let uploads = QueueUploads::new(Limits::new(1000, Duration::from_secs(512)));
        uploads.allow_for(100);
        let room = uploads.room_for(None).await.unwrap();
        let body = Body::from_stream(futures::stream::iter([std::io::Result::Ok(vec![0; 101])]));
        let update_bound = async {
            uploads.allow_for(101);
            Ok(())
        };
        assert!(
            uploads.read((Prefix::default(), body), &Claim::None, Some(&room), update_bound, |_, _| ()).await.is_ok()
        );
    }

    #[tokio::test]
    async fn a_bad_bit_in_a_limit_is_not_blamed_on_an_upload() {
        let sound = Limits::new(256 << 20, Duration::from_secs(512));
        let status = async |limits, body: Body| {
            let uploads = QueueUploads::new(limits);
            uploads.allow_for(100);
            let room = uploads.room_for(None).await.unwrap();
            uploads
                .read((Prefix::default(), body), &Claim::None, Some(&room), async { Ok(()) }, |_, _| ())
                .await
                .unwrap_err()
                .into_response()
                .status()
        };
        assert_eq!(status(sound, vec![0; 101].into()).await, 413);
        assert_eq!(status(Limits { batch_bytes_max: 0, ..sound }, "a batch".into()).await, 503);
        let open = Body::from_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
        assert_eq!(status(Limits { open_time_max: Duration::ZERO, ..sound }, open).await, 503);
    }
}
