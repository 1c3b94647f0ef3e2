//! A leader does what its scheduler asks, and decides nothing. The referee watches each action.

use std::time::Duration;

use rand::Rng;
use tutti_ledger::Error;
use tutti_protocol::{JobId, Order, RunId, Verdict};
use tutti_records::{BatchId, QueueName, Refusal, Reply, Request};
use tutti_scheduler::{Action, Event, Note, Outcome, Publication};

use super::coordinator::{Job, RETRY_PAUSE};
use super::news::News;
use super::worker::Worker;
use super::{Step, World};
use crate::model;
use crate::statement::Statement;
use crate::{Defect, Fault, referee};

/// What combining takes for each slice, over all five rounds. About what the real combiner needs.
const COMBINING_PER_SLICE: Duration = Duration::from_micros(60);

impl World<'_> {
    pub(super) fn act(&mut self, index: usize, action: Action) {
        match action {
            Action::Send(link, order) => {
                self.check_order(index, &order);
                self.order(link.0 as usize, Some(order));
            }
            Action::Disconnect(link) => self.order(link.0 as usize, None),
            Action::OpenKeys(keys) => {
                let keys = model::keys_of(&keys.manifest);
                self.leading(index).open_keys.remove(&keys);
                self.tell_after(index, Duration::ZERO, News::Open(keys));
            }
            Action::Save { job } => self.save(index, job),
            Action::Refuse { job, why } => self.refuse_upload(index, job, why),
            Action::Load { job, queue, id, set } => {
                let has_its_keys = set == model::set_id(self.keys_of(job));
                self.referee.require(has_its_keys, "keys", || format!("{job:?} is split for other keys than its own"));
                self.load(index, job, queue, id);
            }
            Action::Unload { job } => self.unload(index, job),
            Action::Forget { job } => {
                self.unload(index, job);
                if !self.job(index, job).is_empty {
                    self.leading(index).idle_since = self.now;
                }
                if self.leading(index).jobs.remove(&job).is_some_and(|job| job.id.is_none()) {
                    let epoch = self.leading(index).term.epoch();
                    self.settle_withdrawn_bytes(epoch, job);
                }
                // An upload whose queue is removed is forgotten. If the name is added again, it may be saved after all.
                self.leading(index).complete.retain(|(run, _)| run.job != job);
                let now = self.now;
                self.leading(index).forgotten_at.insert(job, now);
            }
            Action::CombineAhead { .. } | Action::Moved { .. } => {}
            // A simulated liar's errors never cancel, so all evidence holds.
            Action::Combine { job, id, attempt, round, replies, .. } => {
                let statement = self.loaded(index, job);
                let verifies = self.scenario.defect != Some(Defect::NoVerification);
                let verdict = statement.combine(model::with_seed(id, job), round, &replies, verifies);
                let has_wrong_reply = matches!(verdict, Verdict::Suspect(_) | Verdict::Untraced(_));
                let is_right = !has_wrong_reply || !self.referee.liars.is_empty();
                self.referee.require(is_right, "stale work", || format!("nobody lied, and {job:?} is {verdict:?}"));
                let time = COMBINING_PER_SLICE * statement.slices / statement.table.rounds().len() as u32;
                let time = time + self.scenario.leader_costs.map_or(Duration::ZERO, |costs| costs.round);
                self.tell_after(index, time, News::Event(Event::Combined { job, attempt, verdict }));
            }
            Action::Check { job, slice } => {
                let statement = self.loaded(index, job);
                let result = statement.check(slice);
                if result.is_err() {
                    self.referee.confirmed(job);
                }
                let msm = self.scenario.machines.msm.mul_f64(self.scenario.keys[statement.keys].slice_size);
                let time = msm * if slice.is_some() { 8 } else { statement.slices } / 8;
                let event = match (slice, result) {
                    (Some(slice), Err(reason)) if self.scenario.do_checks_crash && statement.crashes_on(slice) => {
                        Event::CheckCrashed { job, slice, failure: tutti_scheduler::Failure::Crashed(reason) }
                    }
                    (slice, result) => Event::Checked { job, slice, result },
                };
                self.tell_after(index, time, News::Event(event));
            }
            // Its answer is as good as on its way.
            Action::StopCheck { .. } => {}
            Action::Publish(publication) => {
                self.check_publication(index, &publication);
                let batch = self.referee.statement(publication.job).index;
                if self.to_cancel.remove(&batch) {
                    // Either write may reach the ledger first.
                    let delay = Duration::from_millis(self.rng.random_range(0..3));
                    if delay.is_zero() {
                        self.cancel(batch);
                    } else {
                        self.after(delay, Step::Fault(Fault::Cancel { batch }));
                    }
                }
                self.publish(index, *publication);
            }
            Action::Forward(parcel) => self.leading(index).term.relay(parcel),
            Action::Inherited { job, replies } => {
                self.trace(|| format!("coordinator {index} inherits {replies} replies of {job:?}"));
                self.job(index, job).has_inherited = true;
            }
            Action::StepAside(_) => self.tell_after(index, Duration::ZERO, News::StepAside),
            Action::Note(note) => {
                self.trace(|| format!("coordinator {index}: {note:?}"));
                match note {
                    Note::Quarantined { worker, .. } => self.check_quarantine(index, &worker),
                    Note::SliceDone { job, slice, round, .. } => {
                        _ = self.leading(index).complete.insert((RunId { job, slice }, round))
                    }
                    Note::SlowZone { is_left_out: true, .. } => self.referee.record.zones_left_out.push(self.now),
                    Note::Silent { .. } | Note::Hung { .. } => self.referee.record.alarms += 1,
                    _ => {}
                }
            }
        }
    }

    /// Opens a set of keys, as soon as the key store has it.
    pub(super) fn open_keys_on_leader(&mut self, index: usize, keys: usize) {
        if self.coordinators[index].hidden_keys.contains(&keys) {
            return;
        }
        if self.now < self.hidden_until[keys] {
            return self.tell_after(index, self.hidden_until[keys] - self.now, News::Open(keys));
        }
        self.leading(index).open_keys.insert(keys);
        self.handle(index, Event::KeysOpened { set: model::set_id(keys), workload: self.workload(keys) });
    }

    fn load(&mut self, index: usize, job: JobId, queue: QueueName, id: BatchId) {
        let (term, ledger) = (self.leading(index).term.clone(), self.ledger_of(index));
        let call = self.spawn(index, async move {
            loop {
                match term.view().body(&queue, id).await {
                    Ok((body, seed)) => return News::Body(job, body, seed),
                    // A leader that wakes from a pause may look for a body that its successor has proven and deleted.
                    Err(error @ Error::BodyLost { is_certain: true, .. })
                        if ledger.fresh().await.is_ok_and(|view| view.state().body(&queue, id).is_some()) =>
                    {
                        return News::Broken("P1", error.to_string());
                    }
                    Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
                }
            }
        });
        self.job(index, job).call = Some(call);
    }

    fn unload(&mut self, index: usize, job: JobId) {
        let job = self.job(index, job);
        job.is_loaded = false;
        if let Some(call) = job.call.take() {
            call.abort();
        }
    }

    fn publish(&mut self, index: usize, publication: Publication) {
        let Publication { job, queue, id, outcome, is_late, stats, .. } = publication;
        let term = self.leading(index).term.clone();
        self.referee.batch_of(job).stats = stats;
        if !std::mem::replace(&mut self.job(index, job).is_publishing, true) {
            self.settle_bytes(term.epoch(), Some(job));
        }
        let bytes = referee::encode(&outcome, is_late);
        self.publications.insert((self.referee.statement(job).queue, id, bytes.clone()), job);
        let outcome = match outcome {
            Outcome::Proof(_) => tutti_records::Outcome::Proof(bytes),
            Outcome::Failure(_) => tutti_records::Outcome::Failure(bytes),
        };
        let request = Request::Publish { queue, id, outcome, is_late };
        let call = self.spawn(index, async move {
            loop {
                match term.submit(request.clone()).await.map(Reply::changed) {
                    Ok(Ok(_) | Err(Refusal::Cancelled)) => return News::Written,
                    Ok(Err(refusal)) => return News::Broken("P3", refusal.to_string()),
                    Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
                }
            }
        });
        self.job(index, job).call = Some(call);
    }

    /// A proof must be in memory, and be called late if it is. No batch is charged for reports about another.
    fn check_publication(&mut self, index: usize, publication: &Publication) {
        let Publication { job, ref queue, ref outcome, is_late, ref stats, .. } = *publication;
        self.referee.require_sealed(job, "an outcome");
        let (&mut Job { own_bytes, common_bytes, .. }, charged) = (self.job(index, job), stats.sent.bytes);
        let is_fair = charged <= own_bytes + common_bytes;
        self.referee.require(is_fair, "bytes", || format!("{job:?} is charged {charged} bytes for its {own_bytes}"));
        if !matches!(outcome, Outcome::Proof(_)) {
            return self.referee.timed(job, None, is_late);
        }
        let Statement { slices, table, .. } = self.loaded(index, job);
        let tuning = &self.scenario.config.tuning;
        let sums = if slices as usize > tuning.ungrouped_slices_max {
            slices.div_ceil(tuning.group_slices_max)
        } else {
            slices
        };
        let count = |task| u64::from(if table.summable().contains(task) { sums } else { slices });
        let replies: u64 = table.replies().iter().map(|task| count(task) * table[task].reply_bytes as u64).sum();
        let is_enough = charged >= replies || self.job(index, job).has_inherited;
        self.referee.require(is_enough, "bytes", || format!("{job:?} is charged less than its replies"));
        let given = self.leading(index).scheduler.queue(queue).expect("a queue with a batch stays").settings;
        self.referee.timed(job, self.scenario.config.settings(&given).deadline, is_late);
    }

    /// No worker is asked for a reply that the leader has, until a lie has the rounds replayed.
    fn check_order(&mut self, index: usize, order: &Order) {
        let Order::Assign(assignment) = order else { return };
        let (run, table) = (assignment.run, &self.scenario.keys[self.keys_of(assignment.run.job)].workload.tasks);
        if !assignment.challenges.is_empty() {
            self.referee.require_sealed(run.job, "a challenge");
        }
        let job = self.job(index, run.job);
        if assignment.generation > job.generation {
            (job.generation, job.replays) = (assignment.generation, job.replays + 1);
            let replays = job.replays;
            self.trace(|| format!("coordinator {index}: replay {replays} of {:?}", run.job));
            self.referee.replayed(run.job, replays);
            self.leading(index).complete.retain(|(other, _)| other.job != run.job);
        }
        let complete = &self.leading(index).complete;
        let again =
            assignment.tasks.iter().find(|&task| complete.contains(&(run, table.rounds()[table[task].round].into())));
        self.referee.require(again.is_none(), "P5", || format!("{again:?} of {run:?} is asked for again"));
    }

    /// Once the leader has met a worker's new process, it may not blame that one for the last one's lies.
    fn check_quarantine(&mut self, index: usize, name: &str) {
        let worker = Worker::index_in(name);
        let machine = &self.workers[worker as usize];
        let is_met =
            machine.link.is_some_and(|link| self.links[link].coordinator == index && self.links[link].is_greeted);
        let is_innocent =
            is_met && machine.name(worker) == name && machine.process.as_ref().is_some_and(|process| !process.has_lied);
        self.referee.require(!is_innocent, "P8", || format!("worker {worker} is blamed for an earlier process"));
        self.referee.quarantined(worker);
        self.client.quarantined_at = self.now;
    }

    fn loaded(&mut self, index: usize, job: JobId) -> Statement {
        self.referee.require_sealed(job, "the leader's own work");
        let is_loaded = self.job(index, job).is_loaded;
        self.referee.require(is_loaded, "P8", || format!("{job:?} is needed but not in memory"));
        self.referee.statement(job).clone()
    }

    fn job(&mut self, index: usize, job: JobId) -> &mut Job {
        self.leading(index).jobs.get_mut(&job).expect("a job lasts until it is forgotten")
    }
}
