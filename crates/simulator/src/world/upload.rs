//! One upload, from its first byte to its seal: the client sends each input when it is ready, and the leader passes it on.

use std::f64::consts::TAU;
use std::time::Duration;

use rand::Rng;
use tutti_protocol::{JobId, SliceId};
use tutti_records::{Accepted, BatchId, Conditions, KeySetIndex, NewBatch, Request, Subject, Unmet, digest};
use tutti_scheduler::{Event, Refusal};

use super::client::ANSWER_DEADLINE;
use super::coordinator::{Job, RETRY_PAUSE};
use super::news::News;
use super::{Step, World};
use crate::Interruption;
use crate::model;
use crate::statement::Statement;

/// No worker may keep its work on a batch for longer than this after its leader has forgotten the batch.
const LEFTOVER_TIME_MAX: Duration = Duration::from_secs(16);
/// A client writes a batch in about this many parts at most, so a large batch's inputs come several at a time.
const PARTS_MAX: u32 = 256;
/// `tutti bench` fills a batch at so many rates in turn, of which one may be so many times another.
const BURSTS: usize = 18;
const BURST_RATIO_MAX: f64 = 10.0;

/// A client's connection to a leader, until the scheduler answers the seal.
#[derive(Clone, Copy)]
pub(super) struct Upload {
    coordinator: usize,
    job: JobId,
    /// The first slice whose input has not been sent, leaving aside those that need the whole batch.
    next_slice: SliceId,
}

impl World<'_> {
    pub(super) fn open_upload(&mut self, index: usize, statement: Statement, key_set: KeySetIndex) {
        let (job, Statement { index: batch, queue, keys, .. }) = (JobId(self.rng.random()), statement.clone());
        self.referee.opened(job, statement);
        self.begin_try(batch, index, job);
        let next_slice = 1 + self.scenario.batches[batch].filling.unwrap_or_default().more_heads;
        self.uploads.insert(batch, Upload { coordinator: index, job, next_slice });
        let was_streamed = self.scenario.batches[batch].filling.is_some();
        let open_job = Job { queue, key_set, is_open: true, is_empty: true, was_streamed, ..Job::default() };
        self.leading(index).jobs.insert(job, open_job);
        self.trace(|| format!("coordinator {index} opens batch {batch} as {job:?}"));
        // A client that changes its batch takes a new key for it.
        let interruption = self.scenario.batches[batch].filling.and_then(|filling| filling.interruption);
        let is_changed = interruption.is_some_and(|it| it.changed_from.is_some() && self.age_of(batch) >= it.after);
        let (queue, idempotency_key) = (model::queue_name(queue), format!("{batch} {is_changed}"));
        self.handle(index, Event::Opened { job, queue, set: model::set_id(keys), idempotency_key, began_at: self.now });
        self.go_on_uploading(job);
    }

    /// Sends the inputs that are ready, and seals the batch if it is full.
    pub(super) fn go_on_uploading(&mut self, job: JobId) {
        let statement = self.referee.statement(job).clone();
        let (batch, age) = (statement.index, self.age_of(statement.index));
        let Some(&upload) = self.uploads.get(&batch).filter(|upload| upload.job == job) else { return };
        let index = upload.coordinator;
        // The scheduler drops an open batch whose queue or keys leave the service.
        if !self.leading(index).jobs.contains_key(&job) {
            self.break_off(batch, Duration::ZERO);
            return self.resubmit(batch, RETRY_PAUSE);
        }
        if age >= self.ready_after(&statement, 0) {
            let inputs = statement.inputs().into_iter().map(|(_, input)| input).collect();
            return self.handle(index, Event::Sealed { job, named_id: self.named_id(batch), inputs });
        }
        let mut unsent = upload.next_slice..statement.slices;
        let next_slice = unsent.find(|&slice| self.ready_after(&statement, slice) > age).unwrap_or(statement.slices);
        if next_slice > upload.next_slice {
            self.uploads.insert(batch, Upload { next_slice, ..upload });
            let inputs = statement.inputs_of(upload.next_slice..next_slice);
            self.begin_counting_bytes(index, job);
            self.handle(index, Event::Inputs { job, inputs });
        }
        let part_end = (next_slice + statement.slices / PARTS_MAX).min(statement.slices);
        self.tell_after(index, self.ready_after(&statement, part_end) - age, News::Upload(job));
    }

    pub(super) fn interrupt(&mut self, batch: usize, interruption: Interruption) {
        self.trace(|| format!("batch {batch} breaks off: {interruption:?}"));
        self.end_request(batch);
        self.break_off(batch, interruption.unnoticed_for);
        self.resubmit(batch, interruption.pause);
        if interruption.repeats > 0 {
            let next = Interruption { repeats: interruption.repeats - 1, ..interruption };
            self.after(interruption.after, Step::Interrupt(batch, next));
        }
    }

    /// The client gives up its open upload of a batch, if it has one.
    pub(super) fn break_off(&mut self, batch: usize, unnoticed_for: Duration) {
        let Some(Upload { coordinator, job, .. }) = self.uploads.remove(&batch) else { return };
        let (term, news) = (self.coordinators[coordinator].term, News::BrokenOff(job));
        if unnoticed_for.is_zero() && self.coordinators[coordinator].leading.is_some() {
            self.tell_coordinator(coordinator, term, news);
        } else {
            self.after(unnoticed_for, Step::Coordinator(coordinator, term, news));
        }
    }

    /// A leader is lost to the clients that have uploads open with it. They start again after a delay.
    pub(super) fn restart_uploads_to(&mut self, index: usize, delay: Duration) {
        let lost = self.uploads.iter().filter(|(_, upload)| upload.coordinator == index);
        for batch in Vec::from_iter(lost.map(|(&batch, _)| batch)) {
            self.break_off(batch, delay);
            self.resubmit(batch, delay);
        }
    }

    /// A batch that its leader has forgotten, or never knew, must soon leave nothing on any worker that can be reached.
    pub(super) fn check_leftovers(&mut self) {
        for (index, worker) in self.workers.iter().enumerate() {
            let (Some(process), Some(link)) = (&worker.process, worker.link) else { continue };
            let coordinator = &self.coordinators[self.links[link].coordinator];
            let Some(leading) = coordinator.leading.as_ref().filter(|_| self.links[link].is_up_to_date()) else {
                continue;
            };
            let is_left_behind = |job: &JobId| {
                let known_at = *leading.forgotten_at.get(job).unwrap_or(&Duration::ZERO);
                let since = known_at.max(leading.greeted_at).max(coordinator.frozen_until);
                !leading.jobs.contains_key(job) && self.now > since + LEFTOVER_TIME_MAX
            };
            let left = process.duties.keys().map(|run| run.job).find(is_left_behind);
            self.referee.require(left.is_none(), "leftovers", || format!("worker {index} still holds {left:?}"));
        }
    }

    /// Tells the client of a refusal, unless it has given the upload up.
    pub(super) fn refuse_upload(&mut self, index: usize, job: JobId, why: Refusal) {
        let statement = self.referee.statement(job);
        let (batch, queue, body) = (statement.index, model::queue_name(statement.queue), statement.body());
        if self.uploads.get(&batch).is_none_or(|upload| upload.job != job) {
            return;
        }
        self.uploads.remove(&batch);
        match why {
            Refusal::Shortage(refused) => self.refuse(batch, refused),
            Refusal::Outdated => self.resubmit(batch, RETRY_PAUSE),
            Refusal::OutOfTurn => {
                self.resubmit(batch, ANSWER_DEADLINE);
                let id = self.named_id(batch).expect("only a named id is out of turn");
                let (ledger, rewinds) = (self.ledger_of(index), self.rewinds(batch));
                let last_known = self.referee.known(self.scenario.batches[batch].queue).last_accepted;
                let look_up = async move {
                    let view = ledger.fresh().await?;
                    let (state, earlier) = (view.state(), view.earlier(Subject::of_id(&queue, id).into()).await?);
                    Ok(Some(match state.given_id(&earlier, &queue, id) {
                        Some(given) => given.answer(digest(&body), rewinds),
                        None => {
                            Accepted::Unmet(Unmet::IdIsAhead { last_accepted: state.progress(&queue).last_accepted })
                        }
                    }))
                };
                self.spawn(index, async move { News::Accepted(job, last_known, look_up.await) });
            }
        }
    }

    /// Saves an admitted batch while the workers go on.
    pub(super) fn save(&mut self, index: usize, job: JobId) {
        let statement = self.referee.statement(job).clone();
        let (batch, queue) = (statement.index, model::queue_name(statement.queue));
        let key_set = self.leading(index).jobs[&job].key_set;
        // A save goes on even if the client has hung up since the seal.
        if self.uploads.get(&batch).is_some_and(|upload| upload.job == job) {
            self.uploads.remove(&batch);
            self.resubmit(batch, ANSWER_DEADLINE);
        }
        if self.scenario.batches[batch].filling.is_none() {
            self.check_admission(index);
        }
        self.referee.sealed(job);
        self.begin_counting_bytes(index, job);
        self.leading(index).jobs.entry(job).and_modify(|job| (job.is_open, job.is_loaded) = (false, true));
        let body = statement.body();
        let new = NewBatch {
            queue,
            job: job.0,
            idempotency_key: self.idempotency_key(batch),
            digest: digest(&body),
            rewinds: self.rewinds(batch),
            conditions: Conditions { id: self.named_id(batch), chain_end: None },
            bytes: body.len() as u64,
            accepted_at_ms: self.referee.record.batches[batch].submitted_at.as_millis() as u64,
            sealed_at_ms: self.now.as_millis() as u64,
            link: statement.link.map(|(_, link)| link),
            key_set,
            ..NewBatch::default()
        };
        let term = self.leading(index).term.clone();
        let last_known = self.referee.known(statement.queue).last_accepted;
        let sync = self.scenario.network.sync_max.mul_f64(model::share([self.scenario.seed, job.0]));
        let save = async move {
            if !sync.is_zero() {
                tokio::time::sleep(sync).await;
            }
            let mut upload = term.upload();
            upload.push(body);
            let sealed = upload.seal(new.digest, model::seed_of(job)).await?;
            Ok(term.submit(Request::Accept(NewBatch { body: sealed.body(), ..new })).await?.accepted().ok())
        };
        self.spawn(index, async move { News::Accepted(job, last_known, save.await) });
    }

    fn rewinds(&self, batch: usize) -> bool {
        self.scenario.batches[batch].link.is_some_and(|link| link.rewinds)
    }

    pub(super) fn named_id(&self, batch: usize) -> Option<BatchId> {
        let batches = &self.scenario.batches[..=batch];
        let place = || batches.iter().filter(|other| other.queue == batches[batch].queue).count() as u64;
        self.scenario.names_ids.then(place)
    }

    pub(super) fn idempotency_key(&self, batch: usize) -> Option<String> {
        (self.named_id(batch).is_none() || batch.is_multiple_of(3)).then(|| batch.to_string())
    }

    /// Inputs are about to reach a leader. What its workers wrote while it had nothing to prove counts against no batch.
    fn begin_counting_bytes(&mut self, index: usize, job: JobId) {
        let leading = self.leading(index);
        let (epoch, was_idle) = (leading.term.epoch(), leading.jobs.values().all(|it| it.is_publishing || it.is_empty));
        leading.jobs.entry(job).and_modify(|job| job.is_empty = false);
        if was_idle {
            self.settle_bytes(epoch, None);
        }
    }

    /// How long after a batch's first submission a slice's input is ready.
    fn ready_after(&self, statement: &Statement, slice: SliceId) -> Duration {
        let Some(filling) = self.scenario.batches[statement.index].filling else { return Duration::ZERO };
        let heads = f64::from(filling.more_heads);
        let filled = (f64::from(slice) - heads) / (f64::from(statement.slices) * (1.0 - filling.late_share) - heads);
        if slice <= filling.more_heads || filled >= 1.0 {
            return filling.time;
        }
        let origin = [self.scenario.seed, statement.index as u64];
        if filling.has_bursts {
            let rate = |burst| BURST_RATIO_MAX.powf(model::share(origin.into_iter().chain([burst as u64])));
            let rates: [f64; BURSTS] = std::array::from_fn(rate);
            let (mut left, mut bursts) = (filled * rates.iter().sum::<f64>(), 0.0);
            for rate in rates {
                bursts += (left / rate).clamp(0.0, 1.0);
                left -= rate;
            }
            return filling.time.mul_f64(bursts / BURSTS as f64);
        }
        // The traffic rises and falls twice, from a point that differs for each batch.
        let phase = model::share(origin) * TAU;
        let swing = filling.swing * ((2.0 * TAU * filled + phase).sin() - phase.sin()) / (2.0 * TAU);
        filling.time.mul_f64((filled + swing).clamp(0.0, 1.0))
    }
}
