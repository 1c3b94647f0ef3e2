//! Reading batches from clients, within a fixed amount of memory however many send at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout, timeout_at};
use tutti_circuit::BatchError;
use tutti_ledger::{Digest, KeySets};

use crate::problem::Problem;

/// Room for this many of the largest batches, or for `ROOM_BYTES_MIN` if that is more.
const LARGEST_AT_ONCE: usize = 4;
const ROOM_BYTES_MIN: usize = 64 << 20;
/// Memory for uploads is handed out in units of this size, so that tiny uploads are bounded in number too.
const UNIT_BYTES: usize = 256 << 10;
const WAIT_FOR_ROOM_MAX: Duration = Duration::from_secs(2);
/// An upload may take this long, and a second more for each `UPLOAD_BYTES_PER_S_MIN` that has come.
const UPLOAD_GRACE: Duration = Duration::from_secs(15);
const UPLOAD_BYTES_PER_S_MIN: f64 = 50e3;

pub(crate) struct Uploads {
    /// The largest bound of any circuit that the cluster is known to have had. It only grows, and the room with it.
    circuit_bytes_max: AtomicUsize,
    /// The bound that the operator has set with `--batch-max`.
    operator_bytes_max: usize,
    room: Arc<Semaphore>,
}

impl Uploads {
    pub fn new(operator_bytes_max: usize) -> Self {
        Uploads { circuit_bytes_max: 0.into(), operator_bytes_max, room: Semaphore::new(room_units(0) as usize).into() }
    }

    /// Makes room for the batches of all these sets of keys. One that was removed may still have its batch repeated.
    pub fn allow_for(&self, sets: &KeySets) {
        let bytes = sets.all.iter().map(|set| set.batch_bytes_max as usize).max().unwrap_or(0);
        let before = self.circuit_bytes_max.fetch_max(bytes, Relaxed);
        let [had, needed] = [before, bytes].map(|bytes| room_units(bytes.min(self.operator_bytes_max)));
        self.room.add_permits(needed.saturating_sub(had) as usize);
    }

    /// Whether a body says how long it is, and is within the bounds that are known so far.
    pub fn surely_fits(&self, body: &Body) -> bool {
        body.size_hint().exact().is_some_and(|bytes| self.check_length(bytes).is_ok())
    }

    fn batch_bytes_max(&self) -> usize {
        self.circuit_bytes_max.load(Relaxed).min(self.operator_bytes_max)
    }

    /// Waits for the uploads under way to be answered, and lets no more begin.
    pub async fn wait_until_idle(&self) -> Option<SemaphorePermit<'_>> {
        self.room.acquire_many(room_units(self.batch_bytes_max())).await.ok()
    }

    /// A whole body with its digest. Keep the permit for as long as the body.
    pub async fn read(&self, body: Body) -> Result<(Bytes, Digest, OwnedSemaphorePermit), Problem> {
        let bytes = self.declared_bytes(&body)?;
        let room = self.room.clone().acquire_many_owned(units(bytes));
        let Ok(Ok(permit)) = timeout(WAIT_FOR_ROOM_MAX, room).await else {
            return Err(Problem::transient(StatusCode::TOO_MANY_REQUESTS, "batch not saved: too many uploads at once"));
        };
        let mut whole = Vec::with_capacity(bytes);
        let digest = self.stream(body, |chunk| whole.extend_from_slice(chunk)).await?;
        Ok((whole.into(), digest, permit))
    }

    /// Passes a body to `keep` as it comes, and returns its digest.
    pub async fn stream(&self, body: Body, mut keep: impl FnMut(&[u8])) -> Result<Digest, Problem> {
        self.declared_bytes(&body)?;
        let (mut chunks, mut hasher) = (body.into_data_stream(), blake3::Hasher::new());
        let mut deadline = Instant::now() + UPLOAD_GRACE;
        let too_slow = |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "the upload stalled; send it again");
        while let Some(chunk) = timeout_at(deadline, chunks.next()).await.map_err(too_slow)? {
            let chunk =
                chunk.map_err(|_| Problem::new(StatusCode::BAD_REQUEST, "the upload broke off; send it again"))?;
            self.check_length(hasher.count() + chunk.len() as u64)?;
            hasher.update(&chunk);
            keep(&chunk);
            let earned = Duration::from_secs_f64(chunk.len() as f64 / UPLOAD_BYTES_PER_S_MIN);
            deadline = (deadline + earned).min(Instant::now() + UPLOAD_GRACE);
        }
        Ok(hasher.finalize().into())
    }

    /// The body's length, or the most that it may have if it does not say.
    pub fn declared_bytes(&self, body: &Body) -> Result<usize, Problem> {
        body.size_hint().exact().map_or(Ok(self.batch_bytes_max()), |bytes| self.check_length(bytes))
    }

    fn check_length(&self, bytes: u64) -> Result<usize, Problem> {
        let bytes_max = self.batch_bytes_max();
        let too_large = || {
            if self.operator_bytes_max < self.circuit_bytes_max.load(Relaxed) {
                let advice = format!("the batch has over {bytes_max} bytes; raise the coordinators' --batch-max");
                return Problem::new(StatusCode::PAYLOAD_TOO_LARGE, advice);
            }
            BatchError::TooLarge(format!("no batch for this circuit has over {bytes_max} bytes")).into()
        };
        usize::try_from(bytes).ok().filter(|&bytes| bytes <= bytes_max).ok_or_else(too_large)
    }
}

fn room_units(batch_bytes_max: usize) -> u32 {
    units(batch_bytes_max.saturating_mul(LARGEST_AT_ONCE).max(ROOM_BYTES_MIN))
}

fn units(bytes: usize) -> u32 {
    bytes.div_ceil(UNIT_BYTES).clamp(1, 1 << 24) as u32
}
