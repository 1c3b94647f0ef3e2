//! What the scheduler's actions need of one batch, from its first byte until its outcome is in the ledger.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use tokio::sync::{Mutex, oneshot};
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;
use tutti_api::{Intake, Moment, Note, Timeline};
use tutti_executor::SplitBatch;
use tutti_ledger::View;
use tutti_protocol::SliceId;
use tutti_records::{Batch, BatchId, Digest, QueueName, Seed, checksum};
use tutti_scheduler::{Publication, Refusal};

use crate::head_starts::HeadStart;
use crate::keyring::OpenKeys;
use crate::proof_system::{Combine, compute};
use crate::splitters::NotSplit;

/// The most notes that a timeline keeps for each slice. A proof without faults has five.
const NOTES_PER_SLICE_MAX: usize = 16;
const NOTES_EXTRA_MAX: usize = 1024;
const SPLIT_RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Job {
    /// Its queue, its id and its record, once the ledger holds it.
    pub saved: Option<(QueueName, BatchId, Batch)>,
    /// The split batch. It is set when the upload ends, or when the batch is read back from the ledger, and is cleared
    /// when the scheduler unloads it.
    pub loaded: Option<Arc<Loaded>>,
    /// Whether its upload has stated its length, as that of a batch which is whole at its client does.
    pub has_length: bool,
    /// Where the upload waits to be told to save the batch.
    pub seal: Option<oneshot::Sender<Result<(), Refusal>>>,
    /// The Tokio tasks that read, check or publish the batch. They are aborted when it is unloaded or forgotten.
    pub tasks: JoinSet<()>,
    /// Those of the tasks that check a slice, or the whole batch.
    pub checks: HashMap<Option<SliceId>, AbortHandle>,
    /// How long the upload, the splitting and the saving took.
    pub intake: Intake,
    /// The outcome that is on its way to the ledger.
    pub publication: Option<Box<Publication>>,
    /// When this leader first heard of the batch. This field and those below make its timeline, which the API shows and
    /// which decides nothing.
    began: Duration,
    slices: u32,
    events: Vec<Moment>,
}

/// A whole batch in memory.
pub(super) struct Loaded {
    pub keys: Arc<OpenKeys>,
    pub batch: SplitBatch,
    /// Drawn for this job alone, or read with its body. So a batch that comes again after a failed save gets other masks.
    seed: Seed,
    seed_checksum: Digest,
    /// Made at the end of round 1, since a batch is split before it has an id.
    combiner: Arc<Mutex<Option<Combine>>>,
    /// The digest of the public inputs that a second split of the body gives. `None` if the body was damaged by then.
    second_split: Shared<BoxFuture<'static, Option<Digest>>>,
    second_split_task: OnceLock<AbortOnDropHandle<Option<Digest>>>,
}

impl Job {
    pub fn new(slices: u32, now: Duration) -> Self {
        Job { began: now, slices, ..Job::default() }
    }

    pub fn answer_seal(&mut self, answer: Result<(), Refusal>) {
        _ = self.seal.take().expect("a seal is answered once").send(answer);
    }

    pub fn add_note(&mut self, note: &Note, now: Duration) {
        if self.events.len() < NOTES_EXTRA_MAX + NOTES_PER_SLICE_MAX * self.slices as usize {
            self.events.push(Moment { at_ms: self.age_ms(now), note: note.clone() });
        }
    }

    pub fn timeline(&self, id: BatchId, ended: Option<Duration>) -> Timeline {
        let ended_ms = ended.map(|ended| self.age_ms(ended));
        Timeline { batch_id: id, slices: self.slices, ended_ms, events: self.events.clone() }
    }

    fn age_ms(&self, now: Duration) -> f64 {
        now.saturating_sub(self.began).as_micros() as f64 / 1e3
    }
}

impl Loaded {
    /// `batch` was split from `body`, which the ledger knows by `digest`.
    pub fn new(keys: Arc<OpenKeys>, batch: SplitBatch, body: Bytes, digest: Digest, seed: Seed) -> Arc<Self> {
        let second_split = split_again(keys.clone(), body, digest).boxed().shared();
        Arc::new(Loaded {
            keys,
            batch,
            seed,
            seed_checksum: checksum(&seed),
            combiner: Arc::default(),
            second_split,
            second_split_task: OnceLock::new(),
        })
    }

    /// Reads a saved batch from the ledger, and splits it.
    pub async fn read(
        view: &View,
        keys: Arc<OpenKeys>,
        (queue, id, record): (&str, BatchId, &Batch),
        afresh: bool,
    ) -> anyhow::Result<Arc<Self>> {
        Loaded::read_from(None, view, keys, (queue, id, record), afresh).await
    }

    /// As [`Loaded::read`], for a batch whose first chunks may be split already.
    pub async fn read_from(
        head_start: Option<HeadStart>,
        view: &View,
        keys: Arc<OpenKeys>,
        (queue, id, record): (&str, BatchId, &Batch),
        afresh: bool,
    ) -> anyhow::Result<Arc<Self>> {
        let (body, seed) = view.body(queue, id).await?;
        let batch = match OptionFuture::from(head_start.map(|it| it.finish(&body))).await.flatten() {
            Some(batch) => batch,
            None => keys.splitters.split_saved(body.clone(), afresh).await?,
        };
        let loaded = Loaded::new(keys, batch, body, record.digest, seed);
        loaded.start_second_split();
        Ok(loaded)
    }

    /// The seed that is saved with the body, or `None` if this copy of it is damaged.
    pub fn seed(&self) -> Option<Seed> {
        Some(self.seed).filter(|seed| checksum(seed) == self.seed_checksum)
    }

    /// Splits the body again while the batch is being proven. An upload that is refused must not pay for that.
    pub fn start_second_split(&self) {
        self.second_split_task.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(self.second_split.clone())));
    }

    /// Whether these are the public inputs of the body that the ledger has. A proof cannot show that: a circuit may leave
    /// a public input free, as the point of a blob is, and the proof then holds for a damaged one too.
    pub async fn has_public_inputs(&self, public_inputs: &[[u8; 32]]) -> bool {
        self.second_split.clone().await == Some(tutti_records::digest(public_inputs.as_flattened()))
    }

    /// Uses the batch's combiner. A batch takes one turn to compute at a time. It fails if `work` panics.
    pub async fn with_combiner<T: Send + 'static>(
        self: Arc<Self>,
        id: BatchId,
        work: impl FnOnce(&mut Combine) -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let mut combiner = self.combiner.clone().lock_owned().await;
        let new = move || self.keys.proof_system.clone().combiner(&self.batch, id, self.seed);
        compute(move || work(combiner.get_or_insert_with(new))).await
    }
}

/// The digest of a body's public inputs, or `None` if this process is damaged. It outlasts the machine's troubles.
async fn split_again(keys: Arc<OpenKeys>, body: Bytes, digest: Digest) -> Option<Digest> {
    let mut afresh = false;
    loop {
        match keys.splitters.split_again(body.clone(), digest, afresh).await {
            Ok(public_inputs) => return public_inputs,
            Err(NotSplit::Invalid(_)) if !afresh => {}
            Err(NotSplit::Invalid(_) | NotSplit::Damaged) => return None,
            Err(trouble) => warn!("cannot split a saved batch yet: {trouble}"),
        }
        afresh = true;
        tokio::time::sleep(SPLIT_RETRY_PAUSE).await;
    }
}
