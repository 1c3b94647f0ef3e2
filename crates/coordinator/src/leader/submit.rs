//! Taking an upload in. Each slice's input goes to the scheduler as soon as its bytes have come. At the seal the scheduler
//! says whether to save the batch. A whole upload takes the same path, only faster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};
use tutti_api::{Intake, RESUMABLE_BYTES_MIN};
use tutti_circuit::BatchError;
use tutti_executor::SplitBatch;
use tutti_ledger::{Error, Sealed};
use tutti_protocol::{JobId, KeySetId};
use tutti_records::{Accepted, KeySetIndex, KeySets, NewBatch, Request, Seed, StateTransition};
use tutti_scheduler::fate::Split;
use tutti_scheduler::{Event, Refusal};

use super::Leader;
use super::job::{Job, Loaded};
use super::overtaking::Unnamed;
use crate::head_starts::HeadStart;
use crate::keyring::OpenKeys;
use crate::partials::Label;
use crate::problem::Problem;
use crate::proof_system::link;
use crate::splitters::NotSplit;
use crate::upload::{Seal, Upload};

/// Why a batch got no id.
pub(crate) enum NotSaved {
    Unsealed(Problem),
    Refused(Problem),
    /// The fleet is short of workers, or the backlog is full.
    Shortage(Problem),
    Invalid(BatchError),
    /// It names an id that is taken, or one whose turn has not come in time.
    OutOfTurn,
    /// It was not split, and nothing shows that to be its own fault.
    Trouble,
    /// The term ended during the write, or too few copies showed the body after it. It may have been saved all the same.
    InDoubt,
    /// The term ended before the write.
    Deposed,
    /// The queue's keys changed while it was split.
    KeysChanged,
}

impl From<Error> for NotSaved {
    fn from(error: Error) -> Self {
        match error {
            Error::InDoubt => NotSaved::InDoubt,
            Error::Deposed => NotSaved::Deposed,
            error => NotSaved::Refused(error.into()),
        }
    }
}

impl From<tutti_records::Refusal> for NotSaved {
    fn from(refusal: tutti_records::Refusal) -> Self {
        match refusal {
            tutti_records::Refusal::KeysChanged => NotSaved::KeysChanged,
            refusal => NotSaved::Refused(refusal.into()),
        }
    }
}

/// A body on its way to the ledger's copies.
type SavingBody = AbortOnDropHandle<Result<Sealed, Error>>;

/// One try at splitting and saving an upload, with one of its queue's sets of keys. Each try has a new job id.
struct Attempt<'a> {
    leader: &'a Arc<Leader>,
    upload: &'a Upload,
    job: JobId,
    sets: &'a KeySets,
    key_set: KeySetIndex,
    /// Whether it is split in a new process.
    afresh: bool,
}

impl Leader {
    /// Has the workers start on an upload while it comes, and saves it at its seal if it fits one of the queue's `sets`.
    pub async fn submit(self: &Arc<Self>, upload: Upload, sets: KeySets, split: Split) -> Result<Accepted, NotSaved> {
        // On a task of its own, so that a client that hangs up cannot leave a batch open for ever.
        let (leader, Split { key_set, afresh }) = (self.clone(), split);
        let saving = tokio::spawn(async move {
            let job = JobId(rand::random());
            let saved = Attempt { leader: &leader, upload: &upload, job, sets: &sets, key_set, afresh }.run().await;
            // A batch that is in doubt may have been saved after all, and this term or the next would then prove it.
            if !matches!(saved, Ok(Accepted::New(_)) | Err(NotSaved::InDoubt | NotSaved::Deposed)) {
                leader.handle_in_turn(Event::Withdrawn { job }).await;
            }
            leader.catch_up().await;
            if matches!(saved, Err(NotSaved::KeysChanged)) {
                leader.check_queue(&mut leader.lock(), &upload.queue)?;
            }
            saved
        });
        saving.await.unwrap_or(Err(NotSaved::InDoubt))
    }
}

impl Attempt<'_> {
    async fn run(&self) -> Result<Accepted, NotSaved> {
        let Attempt { leader, upload, job, sets, key_set, .. } = *self;
        let keyring = &leader.context.keyring;
        // Only a loan that has been tried and has failed is worth a change of leader.
        let tries_a_loan = !matches!(keyring.get(&sets[key_set]), Some(Ok(_))) && keyring.has_lender(&sets[key_set]);
        let keys = keyring.open_soon(&sets[key_set]).await;
        if keys.is_err() && tries_a_loan {
            self.suggest_handover();
        }
        let keys = keys.map_err(|error| NotSaved::Refused(error.into()))?;
        self.open(&keys).await?;
        let seed = Seed::random();
        let (seal, batch, saving_body) = tokio::select! {
            split = self.split_as_it_comes(&keys, seed) => split?,
            () = leader.term.ended() => return Err(NotSaved::Deposed),
        };
        // This comes after the split, since a batch that does not fit these keys may fit the queue's other set.
        if let Some(flaw) = &keys.flaw {
            return Err(NotSaved::Refused(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, flaw)));
        }
        let (upload_ms, split_ms) = (Some(ms(seal.at - upload.began)), Some(ms(seal.at.elapsed())));
        let link = link(batch.states(), upload.terms.rewinds());
        let loaded = Loaded::new(keys, batch, seal.body.clone(), seal.digest, seed);
        self.wait_for_turn(link, &seal).await?;
        self.seal(loaded, Intake { upload_ms, split_ms, save_ms: None }).await?;

        let (saving, bytes) = (Instant::now(), seal.body.len() as u64);
        let sealed = saving_body.await.map_err(|_panic| NotSaved::Trouble)?;
        leader.note_body(&upload.queue, bytes, &sealed);
        let sealed = sealed?;
        let batch = NewBatch {
            queue: upload.queue.clone(),
            job: job.0,
            idempotency_key: upload.terms.key.as_ref().map(|key| key.name.clone()),
            conditions: upload.terms.conditions(),
            digest: seal.digest,
            rewinds: upload.terms.rewinds(),
            bytes,
            body: sealed.body(),
            accepted_at_ms: ms(leader.now().saturating_sub(upload.began.elapsed())),
            sealed_at_ms: ms(leader.now().saturating_sub(seal.at.elapsed())),
            link,
            key_set,
        };
        upload.check_head().map_err(NotSaved::Unsealed)?; // It may have waited for seconds since its seal.
        let accepted = leader.term.submit(Request::Accept(batch)).await?.accepted()?;
        if let Accepted::New(id) = accepted {
            info!(queue = %upload.queue, batch = id, job = job.0, bytes, "saved");
            leader.context.metrics.accepted(&upload.queue);
            let save_ms = Some(ms(saving.elapsed()));
            leader.lock_in_turn().await.jobs.entry(job).and_modify(|job| job.intake.save_ms = save_ms);
        }
        Ok(accepted)
    }

    /// Suggests another leader, if the upload is refused only because this one cannot open its keys.
    fn suggest_handover(&self) {
        let Attempt { leader, upload, sets, key_set, .. } = *self;
        let is_admitting = leader.view(|scheduler, _| {
            let current = scheduler.queue(&upload.queue).map(|it| KeySetId::of(&it.sets[it.sets.current].manifest));
            current.is_some_and(|set| scheduler.survey().admission(&upload.queue, set).is_ok())
        });
        if is_admitting {
            leader.lacking_keys.note(KeySetId::of(&sets[key_set].manifest));
        }
    }

    /// Tells the scheduler of the upload, if the queue would still try one against these keys, in this order.
    async fn open(&self, keys: &OpenKeys) -> Result<(), NotSaved> {
        let Attempt { leader, upload, job, sets, key_set, .. } = *self;
        let mut state = leader.lock_in_turn().await;
        if state.is_over {
            return Err(NotSaved::Deposed);
        }
        let is_unchanged = |now: &KeySets| now.current == sets.current && now.taking_batches().any(|it| it == key_set);
        if !state.scheduler.queue(&upload.queue).is_some_and(|record| is_unchanged(&record.sets)) {
            return Err(NotSaved::KeysChanged);
        }
        let new = Job::new(keys.record.slices, leader.now());
        state.jobs.entry(job).insert_entry(new).get_mut().has_length = upload.length.is_some();
        let (queue, idempotency_key) = (upload.queue.clone(), upload.terms.name_of_copies());
        let began_at = leader.clock.time_at(upload.began);
        leader.apply(&mut state, Event::Opened { job, queue, set: keys.id(), idempotency_key, began_at });
        Ok(())
    }

    /// Gives the scheduler each slice's input as soon as it is whole, and the ledger each piece. The ledger compares what
    /// it saves with the seal's digest, and so does the second split.
    async fn split_as_it_comes(
        &self,
        keys: &Arc<OpenKeys>,
        seed: Seed,
    ) -> Result<(Seal, SplitBatch, SavingBody), NotSaved> {
        let Attempt { leader, upload, job, key_set, afresh, .. } = *self;
        let _turn = upload.turn_to_split().await.map_err(NotSaved::Unsealed)?;
        let partial = leader.context.partials.longest(upload.owner).map(|(label, _)| label);
        let (mut splitting, split_already) = match self.head_start(partial.as_ref(), keys).await {
            Some(HeadStart { chunks, inputs, splitting, .. }) => {
                info!(queue = %upload.queue, job = job.0, chunks = chunks.len(), "going on with a standby's split");
                leader.handle_in_turn(Event::Inputs { job, inputs }).await;
                (keys.splitters.resume(splitting), chunks)
            }
            None => (self.judge(keys, keys.splitters.begin(afresh).await).await?, Vec::new()),
        };
        let carried = partial.and_then(|partial| leader.term.resume_upload(partial.upload));
        let (mut body, mut offset) = (carried.unwrap_or_else(|| leader.term.upload()), 0);
        let mut label = Some(Label { upload: body.id(), owner: upload.owner, queue: upload.queue.clone(), key_set });
        for chunk in split_already {
            offset += chunk.len();
            body.push(chunk);
        }
        loop {
            if let Some(label) = label.take_if(|_| upload.read(<[u8]>::len) >= RESUMABLE_BYTES_MIN) {
                leader.context.partials.label(&leader.context.ledger, &leader.term, label);
            }
            let (piece, seal) = upload.piece_at(offset).await.map_err(NotSaved::Unsealed)?;
            offset += piece.len();
            body.push(piece.clone());
            if let Some(seal) = seal {
                let saving_body = AbortOnDropHandle::new(tokio::spawn(body.seal(seal.digest, seed)));
                return Ok((seal, self.judge(keys, splitting.finish(piece).await).await?, saving_body));
            }
            let inputs = self.judge(keys, splitting.advance(piece).await).await?;
            if !inputs.is_empty() {
                leader.handle_in_turn(Event::Inputs { job, inputs }).await;
            }
        }
    }

    /// What this coordinator has split of the same bytes, as a standby.
    async fn head_start(&self, partial: Option<&Label>, keys: &Arc<OpenKeys>) -> Option<HeadStart> {
        let Attempt { leader, upload, key_set, afresh, .. } = *self;
        let partial = partial.filter(|partial| partial.key_set == key_set && !afresh)?;
        leader.context.head_starts.take(partial.upload, keys).await.filter(|it| upload.read(|body| it.is_of(body)))
    }

    /// Decides whose fault it is if a step of the split has failed.
    async fn judge<T>(&self, keys: &OpenKeys, step: Result<T, NotSplit>) -> Result<T, NotSaved> {
        let why = match step {
            Ok(done) => return Ok(done),
            // The first crash needs its control too, or one spell of trouble could cause both and end before the control.
            Err(NotSplit::Crashed(crash)) => keys.splitters.confirm(crash, keys.checker.example_body()).await,
            Err(why) => why,
        };
        match why {
            NotSplit::Invalid(error) => return Err(NotSaved::Invalid(error)),
            NotSplit::Crashed(_) => return Err(NotSaved::Invalid(BatchError::Malformed(format!("on it, {why}")))),
            NotSplit::Trouble(_) => warn!(queue = %self.upload.queue, "cannot split an upload: {why}"),
            NotSplit::Damaged | NotSplit::NoProcess(_) => {
                self.leader.step_aside(&mut self.leader.lock(), &why.to_string());
            }
        }
        Err(NotSaved::Trouble)
    }

    /// Waits for the uploads that ended here before this one, and for the batch that it follows in its chain.
    async fn wait_for_turn(&self, link: Option<StateTransition>, seal: &Seal) -> Result<(), NotSaved> {
        let Attempt { leader, upload, sets, key_set, .. } = *self;
        let turn = async {
            upload.wait_for_earlier().await;
            let Some(link) = link.filter(|_| upload.terms.id.is_none()) else { return Ok(()) };
            leader.wait_for_predecessor(Unnamed { upload, seal, chain: sets[key_set].chain, link }).await
        };
        // Clients that give up send again. If what they leave kept its place, the line would outgrow any client's patience.
        // One that need not wait is saved all the same.
        tokio::select! {
            biased;
            () = leader.term.ended() => Err(NotSaved::Deposed),
            turn = turn => turn.map_err(NotSaved::Refused),
            () = upload.abandoned() => Err(NotSaved::Unsealed(Problem::upload_broke_off())),
        }
    }

    /// Tells the scheduler of the seal. Succeeds if the batch is to be saved.
    async fn seal(&self, loaded: Arc<Loaded>, intake: Intake) -> Result<(), NotSaved> {
        let Attempt { leader, upload, job, .. } = *self;
        let answered = async {
            let (answer, answered) = oneshot::channel();
            leader.lock_in_turn().await.jobs.entry(job).and_modify(|job| {
                job.loaded = Some(loaded.clone());
                job.intake = intake;
                job.seal = Some(answer);
            });
            leader
                .handle_in_turn(Event::Sealed { job, named_id: upload.terms.id, inputs: loaded.batch.inputs.clone() })
                .await;
            // A job that is forgotten takes the sender with it.
            answered.await.unwrap_or(Err(Refusal::Outdated))
        };
        let answer = tokio::select! {
            biased;
            () = leader.term.ended() => return Err(NotSaved::Deposed),
            answer = answered => answer,
        };
        answer.map_err(|refusal| match refusal {
            Refusal::Shortage(refused) => NotSaved::Shortage(refused.into()),
            Refusal::OutOfTurn => NotSaved::OutOfTurn,
            Refusal::Outdated => NotSaved::KeysChanged,
        })?;
        loaded.start_second_split();
        Ok(())
    }
}

fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}
