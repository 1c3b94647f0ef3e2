//! Doing what the scheduler asks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tracing::{debug, error, info, warn};
use tutti_api::{Cause, Note, ProvingStats, Stats};
use tutti_ledger::BatchId;
use tutti_protocol::JobId;
use tutti_protocol::{SliceId, Verdict};
use tutti_scheduler::{Action, Event, Outcome};
use tutti_verifier::verify_bytes;

use super::chain::CANCELLED;
use super::{Leader, State, split, unix_ms};
use crate::check::BatchToCheck;
use crate::ledger_contact::RETRY_PAUSE;
use crate::outcome;
use crate::proof_system::SplitBatch;

/// The pause before a saved batch is read again. It is long, since a body is large and an unreadable one usually needs
/// an operator.
const LOAD_RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) fn act(self: &Arc<Self>, state: &mut State, action: Action) {
        match action {
            Action::Send(link, order) => state.followers.send(link, order),
            Action::Disconnect(link) => _ = state.followers.remove(link).inspect(|gone| gone.hang_up.cancel()),
            Action::Load { job, id } => self.spawn(self.clone().load(job, id)),
            Action::Unload { job } => _ = state.jobs.entry(job).and_modify(|job| job.split_batch = None),
            Action::Combine { job, id, attempt, round, replies } => self.compute(state, job, move |split_batch| {
                Event::Combined { job, attempt, verdict: split_batch.combine(id, round, &replies) }
            }),
            Action::Check { job, slice } => self.check(state, job, slice),
            Action::Publish { job, id, outcome, stats } => self.publish_outcome(state, job, id, outcome, stats),
            Action::Note(note) => self.note(state, note),
        }
    }

    /// Reads a saved batch from the ledger and splits it. A fault of the cluster must never fail a batch, so this tries
    /// until the term ends or the batch has been rejected.
    async fn load(self: Arc<Self>, job: JobId, id: BatchId) {
        let read = async || -> anyhow::Result<_> {
            let body = self.context.ledger.body(id).await?.context("another leader has published it")?;
            Ok(split(&self.keys.open, body).await?)
        };
        let split_batch = loop {
            match read().await {
                Ok(split_batch) => break split_batch,
                Err(_) if !self.lock().jobs.contains_key(&job) => return,
                Err(error) => error!(batch = id, "cannot read a saved batch: {error}"),
            }
            tokio::time::sleep(LOAD_RETRY_PAUSE).await;
        };
        let inputs = split_batch.inputs();
        let mut state = self.lock();
        state.jobs.entry(job).and_modify(|job| job.split_batch = Some(split_batch));
        self.apply(&mut state, Event::Loaded { job, inputs });
    }

    /// Runs `work` on a loaded batch, off the threads that do I/O, and hands the scheduler its result.
    fn compute(
        self: &Arc<Self>,
        state: &State,
        job: JobId,
        work: impl FnOnce(&dyn SplitBatch) -> Event + Send + 'static,
    ) {
        let split_batch = state.jobs[&job].split_batch.clone().expect("the scheduler works only on loaded batches");
        let leader = self.clone();
        self.spawn(async move {
            match tokio::task::spawn_blocking(move || work(&*split_batch)).await {
                Ok(Event::Combined { verdict: Verdict::Suspect(slices), .. }) if slices.is_empty() => {
                    error!("a proof fails though every slice passes its check: this machine's memory may be bad");
                    leader.term.resign().await;
                }
                Ok(event) => leader.handle(event),
                Err(_panic) => leader.term.resign().await,
            }
        });
    }

    /// Checks a loaded batch, unless it has its outcome or is withdrawn first.
    fn check(self: &Arc<Self>, state: &State, job: JobId, slice: Option<SliceId>) {
        let batch_to_check = to_check(state.jobs[&job].split_batch.as_deref().expect("only a loaded batch is checked"));
        let mut job_ended = state.jobs[&job].ended.subscribe();
        let batch = state.timelines.id(job);
        info!(batch, slice, "checking a suspect batch");
        let leader = self.clone();
        self.spawn(async move {
            tokio::select! {
                result = leader.keys.open.checker.check(&batch_to_check, slice) => {
                    info!(batch, slice, is_valid = result.is_ok(), "checked");
                    leader.handle(Event::Checked { job, slice, result });
                }
                _ = job_ended.changed() => {}
            }
        });
    }

    /// Verifies a batch's proof once more, writes its outcome to the ledger, and tells the scheduler.
    fn publish_outcome(
        self: &Arc<Self>,
        state: &mut State,
        job: JobId,
        id: BatchId,
        outcome: Outcome,
        proving: ProvingStats,
    ) {
        let ended = state.jobs.remove(&job).expect("a batch is published once");
        state.is_publishing = true;
        // A rejection overrides the scheduler's outcome: the proof may have been finished just before the batch was
        // rejected.
        let mut outcome = state.chain.rejection(id).map_or(outcome, |reason| Outcome::Failure(reason.to_owned()));
        let sent = state.followers.take_byte_counts(job);
        let ended_unix_ms = unix_ms();
        let total_ms = ended_unix_ms.saturating_sub(ended.accepted_at_ms);
        let leader = self.context.name.clone();
        let stats = Stats { intake: ended.intake, proving, total_ms, ended_unix_ms: Some(ended_unix_ms), sent, leader };
        let public_inputs = match outcome {
            Outcome::Proof(_) => {
                let split_batch = ended.split_batch.expect("a batch is loaded until it is published");
                self.keys.open.checker.note_proven(to_check(&*split_batch));
                split_batch.public_inputs()
            }
            Outcome::Failure(_) => Vec::new(),
        };
        state.timelines.close(job, self.began.elapsed());

        let leader = self.clone();
        self.spawn(async move {
            // The combiner has verified the proof. This verifies it again, against exactly the id and public inputs
            // that are published with it.
            if let Outcome::Proof(proof) = &outcome
                && let Err(error) = verify_bytes(&leader.keys.open.manifest.verifying_key, id, &public_inputs, proof)
            {
                error!(batch = id, %error, "a receipt does not verify, so it is withheld and the batch begins again");
                return leader.term.resign().await;
            }
            while let Err(error) = leader.publish(id, &outcome, &public_inputs, &stats).await {
                if error == tutti_ledger::Error::Cancelled {
                    outcome = Outcome::Failure(CANCELLED.to_owned());
                } else {
                    warn!(batch = id, "cannot publish yet: {error}");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
            match &outcome {
                Outcome::Proof(_) => info!(batch = id, ms = total_ms, "published"),
                Outcome::Failure(reason) => warn!(batch = id, reason, "failed"),
            }
            leader.context.metrics.concluded(&outcome, &stats);
            let last_published = leader.last_published_after(id).await;
            leader.context.note_published(last_published);

            // The chain is checked before the scheduler hears of this, since the scheduler may at once publish the next
            // batch's proof.
            let mut state = leader.lock();
            state.is_publishing = false;
            state.chain.published(id, matches!(outcome, Outcome::Proof(_)));
            leader.reject(&mut state);
            leader.apply(&mut state, Event::Published { id: last_published });
            leader.resign_if_next_is_deferred();
        });
    }

    async fn publish(
        &self,
        id: BatchId,
        outcome: &Outcome,
        public_inputs: &[[u8; 32]],
        stats: &Stats,
    ) -> Result<(), tutti_ledger::Error> {
        let json = outcome::encode(id, &self.keys.open.manifest.verifying_key, outcome, public_inputs, stats);
        match outcome {
            Outcome::Proof(_) => self.term.publish(id, json).await,
            Outcome::Failure(_) => self.term.publish_failure(id, json).await,
        }
    }

    /// The last id that has an outcome, once `id` has one. That is usually `id`. But a restore writes outcomes for the
    /// ids that it lost, and those may follow `id`, so for an inherited batch the ledger is asked.
    async fn last_published_after(&self, id: BatchId) -> BatchId {
        while self.term.backlog().last().is_some_and(|&(last, _)| id <= last) {
            match self.context.ledger.progress().await {
                Ok(progress) => return progress.last_published,
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
        id
    }

    fn note(&self, state: &mut State, note: Note) {
        let batch = note.job().and_then(|job| state.timelines.id(job));
        match &note {
            Note::RoundStarted { round, .. } => debug!(batch, ?round, "round started"),
            Note::SliceDone { .. } | Note::Gone { .. } => {}
            // Hundreds of these in a batch are the usual thing.
            Note::StandIn { slice, round, worker, tasks, cause: Cause::Slow, .. } => {
                debug!(batch, slice, %round, %worker, ?tasks, "moved tasks to an earlier worker");
            }
            Note::StandIn { slice, round, worker, tasks, cause, .. } => {
                info!(batch, slice, %round, %worker, ?tasks, ?cause, "asked a stand-in");
            }
            Note::Disputed { slice, .. } => warn!(batch, slice, "a reply is wrong"),
            Note::Silent { worker } => warn!(%worker, "a worker is silent"),
            Note::Hung { worker } => warn!(%worker, "a worker answers but delivers nothing, and seems hung"),
            Note::Woke { worker } => info!(%worker, "a worker answers again"),
            Note::Quarantined { worker, reason, seconds } => error!(%worker, reason, seconds, "quarantined a worker"),
        }
        self.context.metrics.noted(&note);
        state.timelines.add(note, self.began.elapsed());
    }

    /// Runs `work` until it or the term ends.
    fn spawn(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let leader = self.clone();
        tokio::spawn(async move {
            tokio::select! {
                () = work => {}
                () = leader.term.lost() => {}
            }
        });
    }
}

fn to_check(split_batch: &dyn SplitBatch) -> BatchToCheck {
    BatchToCheck { public_inputs: split_batch.public_inputs(), inputs: split_batch.inputs() }
}
