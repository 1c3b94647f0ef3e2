//! Taking an upload in. Each slice's input goes to the scheduler as soon as its bytes have come. At the seal the batch
//! is admitted and saved, and only then does it get an id. A whole upload takes the same path, only faster.

use std::pin::pin;
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::TryStreamExt;
use tracing::{info, warn};
use tutti_api::Intake;
use tutti_circuit::BatchError;
use tutti_executor::{SplitBatch, SplitterCalls};
use tutti_ledger::{Accepted, Error, KeySetIndex, KeySetRecord, KeySets, NewBatch, Seed};
use tutti_protocol::JobId;
use tutti_scheduler::{Event, Shortage};

use super::job::{Job, Loaded};
use super::{Leader, SPLITTER_IS_DAMAGED, State};
use crate::keyring::OpenKeys;
use crate::problem::Problem;
use crate::proof_system::{link, split_off_thread};
use crate::upload::{Seal, Upload};

/// How long a sealed upload waits for a new leader's workers before it is refused. They dial about twice a second.
const CONNECTING_WAIT_MAX: Duration = Duration::from_secs(3);
const CONNECTING_POLL_PERIOD: Duration = Duration::from_millis(20);

/// Why a batch got no id.
pub(crate) enum NotSaved {
    Unsealed(Problem),
    Refused(Problem),
    Invalid(BatchError),
    /// After [`Error::Deposed`] it may have been saved all the same, if it was sealed.
    Ledger(Error),
}

/// One try at splitting and saving an upload, with one of its queue's sets of keys. Each try has a new job id.
struct Attempt<'a> {
    leader: &'a Arc<Leader>,
    upload: &'a Upload,
    job: JobId,
    sets: &'a KeySets,
    key_set: KeySetIndex,
}

impl Leader {
    /// Has the workers start on an upload while it comes, and saves it at its seal.
    pub async fn submit(self: &Arc<Self>, upload: Upload) -> Result<Accepted, NotSaved> {
        // On a task of its own, so that a client that hangs up cannot leave a batch open for ever.
        let leader = self.clone();
        let saving = tokio::spawn(async move {
            loop {
                match leader.submit_to_first_fit(&upload).await {
                    Err(NotSaved::Ledger(Error::KeysChanged)) => leader.catch_up(),
                    saved => return saved,
                }
            }
        });
        saving.await.unwrap_or(Err(NotSaved::Ledger(Error::Deposed)))
    }

    /// Saves an upload under the first of its queue's sets of keys that it fits. If it fits none, the error is that of
    /// the set that it came nearest to fitting, or else of the current one.
    async fn submit_to_first_fit(self: &Arc<Self>, upload: &Upload) -> Result<Accepted, NotSaved> {
        let sets = self.queue(&upload.queue).map_err(NotSaved::Ledger)?.sets;
        let (mut errors, mut refusals) = (Vec::new(), Vec::new());
        for key_set in sets.taking_batches() {
            let job = JobId(rand::random());
            let mut calls = SplitterCalls::default();
            let saved = Attempt { leader: self, upload, job, sets: &sets, key_set }.run(&mut calls).await;
            // After `Deposed` the batch may have been saved after all, and the next term would then prove it.
            if !matches!(saved, Ok(Accepted::New(_)) | Err(NotSaved::Ledger(Error::Deposed))) {
                self.handle(Event::Withdrawn { job });
            }
            match saved {
                Err(NotSaved::Invalid(error)) => errors.push(error),
                saved => return saved,
            }
            refusals.push((key_set, calls));
        }
        for (key_set, calls) in refusals {
            self.confirm_refusal(upload, &sets[key_set], calls).await.map_err(NotSaved::Refused)?;
        }
        let error = errors.into_iter().min_by_key(|error| match error {
            BatchError::Malformed(_) => 0,
            BatchError::TooLarge(_) => 1,
            BatchError::OtherCircuit(_) => 2,
        });
        Err(NotSaved::Invalid(error.expect("the current set takes batches")))
    }

    /// A client takes the circuit's refusal as final, and this process's copy of the circuit may have a bad bit.
    async fn confirm_refusal(&self, upload: &Upload, set: &KeySetRecord, calls: SplitterCalls) -> Result<(), Problem> {
        let keys = self.context.keyring.open_soon(set).await?;
        let length = calls.advances.last().copied().unwrap_or(0);
        let body = Bytes::copy_from_slice(&upload.received.borrow().bytes[..length]);
        match keys.checker.refuses_afresh(body, calls).await {
            Ok(true) => return Ok(()),
            Ok(false) => self.step_aside(&mut self.lock(), SPLITTER_IS_DAMAGED),
            Err(trouble) => warn!(queue = %upload.queue, "cannot confirm the refusal of a batch: {trouble}"),
        }
        Err(Problem::unavailable("batch not saved: the leader cannot tell whether it is well formed; send it again")
            .public())
    }
}

impl Attempt<'_> {
    async fn run(&self, calls: &mut SplitterCalls) -> Result<Accepted, NotSaved> {
        let Attempt { leader, upload, job, sets, key_set } = *self;
        let keys = leader.context.keyring.open_soon(&sets[key_set]).await;
        let keys = keys.map_err(|error| NotSaved::Refused(error.into()))?;
        self.open(&keys)?;
        let (seal, body, batch) = self.split_as_it_comes(&keys, calls).await?;
        let (upload_ms, split_ms) = (Some(ms(seal.at - upload.began)), Some(ms(seal.at.elapsed())));
        let link = link(batch.states(), upload.rewind);
        self.seal(Loaded::new(keys, batch, body.clone(), seal.digest), Intake { upload_ms, split_ms, save_ms: None })
            .await?;

        let (saving, bytes) = (Instant::now(), body.len());
        let batch = NewBatch {
            queue: upload.queue.clone(),
            job: job.0,
            idempotency_key: Some(upload.idempotency_key.clone()),
            digest: seal.digest,
            rewinds: upload.rewind,
            body,
            accepted_at_ms: ms(leader.now().saturating_sub(upload.began.elapsed())),
            sealed_at_ms: ms(leader.now().saturating_sub(seal.at.elapsed())),
            link,
            key_set,
            seed: Seed::random(),
        };
        let accepted = leader.term.accept(batch).await.map_err(NotSaved::Ledger)?;
        if let Accepted::New(id) = accepted {
            info!(queue = %upload.queue, batch = id, job = job.0, bytes, "saved");
            leader.context.metrics.accepted(&upload.queue);
            leader.lock().jobs.entry(job).and_modify(|job| job.intake.save_ms = Some(ms(saving.elapsed())));
            leader.catch_up();
        }
        Ok(accepted)
    }

    fn open(&self, keys: &OpenKeys) -> Result<(), NotSaved> {
        let Attempt { leader, upload, job, .. } = *self;
        let mut state = self.lock_if_unchanged()?;
        state.jobs.insert(job, Job::new(keys.record.slices, leader.now()));
        let (queue, idempotency_key) = (upload.queue.clone(), upload.idempotency_key.clone());
        let began_at = leader.began.1 + upload.began.saturating_duration_since(leader.began.0);
        leader.apply(&mut state, Event::Opened { job, queue, set: keys.id(), idempotency_key, began_at });
        Ok(())
    }

    /// Gives the scheduler each slice's input as soon as it is whole. It notes the splitter's `calls`.
    async fn split_as_it_comes(
        &self,
        keys: &OpenKeys,
        calls: &mut SplitterCalls,
    ) -> Result<(Seal, Bytes, SplitBatch), NotSaved> {
        let Attempt { leader, upload, job, .. } = *self;
        let mut body = Vec::with_capacity(upload.length.unwrap_or(0) as usize);
        let proof_system = keys.proof_system.clone();
        let mut splitter = split_off_thread(move || Ok(proof_system.splitter())).await.map_err(NotSaved::Invalid)?;
        let mut pieces = pin!(upload.pieces());
        loop {
            let piece = tokio::select! {
                piece = pieces.try_next() => piece.map_err(NotSaved::Unsealed)?,
                () = leader.term.lost() => return Err(NotSaved::Ledger(Error::Deposed)),
            };
            let Some(piece) = piece else { break };
            body.extend_from_slice(&piece);
            calls.advances.push(body.len());
            let advance = split_off_thread(move || Ok((splitter.advance(&body)?, splitter, body)));
            let inputs;
            (inputs, splitter, body) = advance.await.map_err(NotSaved::Invalid)?;
            if !inputs.is_empty() {
                leader.handle(Event::Inputs { job, inputs });
            }
        }
        let (seal, body) = (upload.sealed().await.map_err(NotSaved::Unsealed)?, Bytes::from(body));
        calls.has_finished = true;
        split_off_thread(move || Ok((seal, body.clone(), splitter.finish(&body)?))).await.map_err(NotSaved::Invalid)
    }

    /// Seals a batch in the scheduler, if that admits one. A batch that lacks only workers that are on their way is held
    /// for a short time.
    async fn seal(&self, loaded: Arc<Loaded>, intake: Intake) -> Result<(), NotSaved> {
        let Attempt { leader, upload, job, .. } = *self;
        let arrived = Instant::now();
        let mut is_held = false;
        loop {
            let refused = {
                let mut state = self.lock_if_unchanged()?;
                // The scheduler has dropped this job if a later upload had the same idempotency key, or if its keys
                // left the service for a time. In both cases this error makes `submit` start again, as a new job.
                if !state.jobs.contains_key(&job) {
                    return Err(NotSaved::Ledger(Error::KeysChanged));
                }
                let Err(refused) = state.scheduler.admission(&upload.queue, loaded.keys.id()) else {
                    let inputs = (0..).zip(loaded.batch.inputs.clone()).collect();
                    loaded.start_second_split();
                    state.job(job).loaded = Some(loaded);
                    state.job(job).intake = intake;
                    leader.apply(&mut state, Event::Inputs { job, inputs });
                    leader.apply(&mut state, Event::Sealed { job });
                    return Ok(());
                };
                refused
            };
            is_held = match refused.why {
                Shortage::Connecting { .. } => true,
                // Only a moment after it joins does a worker answer its first probe, and say which keys it holds.
                Shortage::Workers { .. } | Shortage::Keys { .. } => is_held,
                Shortage::Backlog { .. } => false,
            };
            if !is_held || arrived.elapsed() >= CONNECTING_WAIT_MAX {
                return Err(NotSaved::Refused(refused.into()));
            }
            tokio::time::sleep(CONNECTING_POLL_PERIOD).await;
        }
    }

    /// Checks that the term lasts, and that the queue would still try an upload against these keys, in this order.
    fn lock_if_unchanged(&self) -> Result<MutexGuard<'_, State>, NotSaved> {
        let state = self.leader.lock();
        let is_unchanged =
            |now: &KeySets| now.current == self.sets.current && now.taking_batches().any(|it| it == self.key_set);
        match state.scheduler.queue(&self.upload.queue) {
            _ if state.is_over => Err(NotSaved::Ledger(Error::Deposed)),
            Some(record) if is_unchanged(&record.sets) => Ok(state),
            _ => Err(NotSaved::Ledger(Error::KeysChanged)),
        }
    }
}

fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}
