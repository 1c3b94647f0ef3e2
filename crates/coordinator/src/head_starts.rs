//! A standby splits each partial upload as its chunks come. If it comes to lead, or the batch is saved, only the rest is left to
//! split. After any trouble it gives the upload up, and leaves the judgement to whoever splits that next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;
use tutti_circuit::SliceId;
use tutti_executor::SplitBatch;
use tutti_ledger::{CHUNK_BYTES, Ledger};
use tutti_records::{KeySetRecord, UploadId};

use crate::keyring::{Keyring, OpenKeys};
use crate::partials::{self, Partials};
use crate::splitters::Paused;

/// How many uploads of all queues are split at once. Each takes a process.
const SPLITS_MAX: usize = 16;
/// How often the leader's labels are read while there are partial uploads. That asks no other node.
const POLL_PERIOD: Duration = Duration::from_millis(50);

pub(crate) struct HeadStarts {
    partials: Arc<Partials>,
    splits: Mutex<BTreeMap<UploadId, Following>>,
}

struct Following {
    task: AbortOnDropHandle<Option<HeadStart>>,
    /// Once this is dropped, the task ends with what it has.
    goes_on: oneshot::Sender<()>,
}

/// The split of a body's first chunks.
pub(crate) struct HeadStart {
    keys: Arc<OpenKeys>,
    pub chunks: Vec<Bytes>,
    /// All that those have given.
    pub inputs: Vec<(SliceId, Bytes)>,
    pub splitting: Paused,
}

impl HeadStarts {
    pub fn new(partials: Arc<Partials>) -> Self {
        HeadStarts { partials, splits: Mutex::default() }
    }

    /// Keeps the partial uploads and their splits in step with the ledger.
    pub async fn keep_following(&self, ledger: &Ledger, keyring: &Arc<Keyring>, is_standby: impl Fn() -> bool) {
        loop {
            if self.splits.lock().is_empty() {
                self.partials.until_any().await;
            }
            let view = ledger.confirmed().borrow().clone();
            if let Some(state) = view.as_ref().map(|view| view.state()) {
                self.partials.follow(partials::labels(ledger), state, Instant::now());
                let (mut splits, open) = (self.splits.lock(), self.partials.open());
                splits.retain(|&upload, _| self.partials.has(upload));
                for label in open.iter().filter(|_| is_standby()) {
                    let set = state.queue(&label.queue).and_then(|queue| queue.sets.all.get(label.key_set as usize));
                    let Some(set) = set.filter(|_| !splits.contains_key(&label.upload)) else { continue };
                    if splits.len() == SPLITS_MAX {
                        let is_over = |upload: &UploadId| open.iter().all(|label| label.upload != *upload);
                        let Some(oldest) = splits.keys().copied().find(is_over) else { break };
                        splits.remove(&oldest);
                    }
                    let (goes_on, is_wanted) = oneshot::channel();
                    let task = split(self.partials.clone(), label.upload, keyring.clone(), set.clone(), is_wanted);
                    splits
                        .insert(label.upload, Following { task: AbortOnDropHandle::new(tokio::spawn(task)), goes_on });
                }
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    /// Ends the split of a partial upload, and gives it if it has these keys. The caller must compare its chunks.
    pub async fn take(&self, upload: UploadId, keys: &Arc<OpenKeys>) -> Option<HeadStart> {
        let Following { task, goes_on } = self.splits.lock().remove(&upload)?;
        drop(goes_on);
        task.await.ok()?.filter(|head_start| Arc::ptr_eq(&head_start.keys, keys))
    }
}

impl HeadStart {
    /// Splits the rest of this body, if it goes on from the chunks.
    pub async fn finish(self, body: &Bytes) -> Option<SplitBatch> {
        let rest = self.is_of(body).then(|| body.slice(self.bytes()..))?;
        self.keys.splitters.resume(self.splitting).finish(rest).await.ok()
    }

    fn bytes(&self) -> usize {
        self.chunks.len() * CHUNK_BYTES
    }

    /// Whether these are the very bytes that were split, or go on from them.
    pub fn is_of(&self, body: &[u8]) -> bool {
        body.len() >= self.bytes() && self.chunks.iter().zip(body.chunks(CHUNK_BYTES)).all(|(own, its)| own == its)
    }
}

async fn split(
    partials: Arc<Partials>,
    upload: UploadId,
    keyring: Arc<Keyring>,
    set: KeySetRecord,
    mut is_wanted: oneshot::Receiver<()>,
) -> Option<HeadStart> {
    let keys = keyring.open_soon(&set).await.ok()?;
    let (mut splitting, mut chunks, mut inputs) = (keys.splitters.begin(false).await.ok()?, Vec::new(), Vec::new());
    loop {
        let chunk = tokio::select! {
            biased;
            _ = &mut is_wanted => break,
            chunk = partials.chunk_at(upload, (chunks.len() * CHUNK_BYTES) as u64) => chunk,
        };
        // A short chunk is the last, which an upload may hold back until its seal.
        if chunk.len() != CHUNK_BYTES {
            let _ = is_wanted.await;
            break;
        }
        inputs.extend(splitting.advance(chunk.clone()).await.ok()?);
        chunks.push(chunk);
        tracing::debug!(chunks = chunks.len(), "split ahead");
    }
    let splitting = splitting.pause();
    Some(HeadStart { keys, chunks, inputs, splitting })
}
