//! The promises, checked against what really happened and not against what the scheduler believes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{JobId, RunId, SliceId, TaskId};
use tutti_records::{Digest, Progress};
use tutti_scheduler::{Failure, Outcome, Stats, Summary};

use crate::statement::Statement;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise} broken at {at:.3?}: {what}")]
pub struct Violation {
    /// Which one.
    pub promise: &'static str,
    /// What happened.
    pub what: String,
    /// When, by the virtual clock.
    pub at: Duration,
}

/// What a run did and what it cost.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// In the scenario's order.
    pub batches: Vec<BatchRecord>,
    /// In the scenario's order.
    pub queues: Vec<QueueRecord>,
    /// How long the new cluster took until every worker had its keys.
    pub ready_after: Duration,
    /// Keys fetched until then.
    pub keys_fetched_at_start: u32,
    /// Keys fetched until each slice of the first set had a holder.
    pub keys_fetched_until_served: u32,
    /// By worker.
    pub workers: BTreeMap<u32, WorkerRecord>,
    /// Keys fetched in all.
    pub keys_fetched: u32,
    /// How often a key was read from a worker's disk into its memory, after the cluster was ready.
    pub keys_loaded: u32,
    /// How often a slice was given a new home since then.
    pub homes_moved: u32,
    /// The workers that were quarantined.
    pub quarantined: BTreeSet<u32>,
    /// How often the operator had to restart a worker that was always wrong, since the floor counted on it.
    pub liars_restarted: u32,
    /// When each machine that was replaced went.
    pub departures: Vec<Duration>,
    /// How often a submission was refused.
    pub refusals: u32,
    /// Terms of leadership.
    pub terms: u32,
    /// Events given to a scheduler after the cluster was ready.
    pub events: u64,
    /// The orders since then that only told a worker of the batches' order.
    pub briefings: u64,
    /// The forecasts that the last leader made.
    pub forecasts: u64,
    /// The real time that they took. Nothing else here varies between runs of one scenario.
    pub scheduler_time: Duration,
    /// The virtual time that leaders were [charged](crate::Scenario::leader_costs) for them.
    pub leader_busy: Duration,
    /// How often a leader called a worker silent or hung.
    pub alarms: u32,
    /// Each time that a leader left out a slow zone.
    pub zones_left_out: Vec<Duration>,
    /// A digest of every step, to show that a replay takes the same ones.
    pub trace: u64,
    /// The cluster at the end, as the first queue's clients see it.
    pub summary: Summary,
    /// What befell the ledger's copies.
    pub tally: Tally,
}

/// How one worker came to be of use.
#[derive(Clone, Debug, Default)]
pub struct WorkerRecord {
    /// When it first ended a task.
    pub first_task_at: Option<Duration>,
    /// When each of its keys came.
    pub keys_fetched_at: Vec<Duration>,
    /// Each change in how many home slices of the first set it has.
    pub homes: Vec<(Duration, usize)>,
}

/// How often each thing happened to the ledger's copies.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// The mirrors were emptied.
    pub losses: u32,
    /// The mirrors were put back.
    pub rollbacks: u32,
    /// A copy of a coordinator ran beside it.
    pub twins: u32,
    /// The archive failed.
    pub outages: u32,
    /// The archive was put back, or damaged.
    pub archives_harmed: u32,
    /// Whether a body was left for seconds after the last outcome.
    pub had_stray_bodies: bool,
    /// Whether the log has come to have packs.
    pub has_packs: bool,
    /// A coordinator answered a client's read.
    pub answers: u32,
}

/// How one queue ended.
#[derive(Clone, Debug, Default)]
pub struct QueueRecord {
    /// How many of its proofs came late.
    pub deadlines_missed: u64,
    /// If it was added under load: whether the leader said just before that it would fit.
    pub was_said_to_fit: Option<bool>,
}

/// What one batch did and what it cost.
#[derive(Clone, Debug, Default)]
pub struct BatchRecord {
    /// Its first submission.
    pub submitted_at: Duration,
    /// From then until its outcome was in the ledger.
    pub wait: Duration,
    /// The keys that it was saved under.
    pub keys: usize,
    /// Why it failed, if it did.
    pub reason: Option<String>,
    /// By slice, the MSMs that workers finished for it.
    pub msms: Vec<u32>,
    /// How many of those were for an upload that was still open.
    pub early_msms: u32,
    /// How often an MSM was done again whose result a worker had found while the batch was open.
    pub early_msms_repeated: u32,
    /// All the work done for it, in nominal MSMs.
    pub work: f64,
    /// The time that the work took, summed over all cores.
    pub busy: Duration,
    /// What all the cores did between its seal and its outcome.
    pub beside: CoreTime,
    /// How many witnesses were built for it.
    pub witnesses: u32,
    /// By slice: the worker that began it.
    pub starts: BTreeMap<SliceId, u32>,
    /// How many of its MSMs had no shifted copies.
    pub cold_msms: u32,
    /// The retry hint of each refusal that it met.
    pub hints: Vec<Duration>,
    /// How often a worker tried a poisoned input of it, or passed its limit for a witness.
    pub crashes: u32,
    /// The most often that one leader replayed its rounds.
    pub replays: usize,
    /// The most bytes that a worker wrote for it.
    pub bytes_max: usize,
    /// The most bytes that a worker wrote for it, for each slice that it served.
    pub bytes_per_slice_max: usize,
    /// What the scheduler made of it.
    pub stats: Stats,
}

/// The time of all cores, by whom it was for.
#[derive(Clone, Copy, Debug, Default)]
pub struct CoreTime {
    /// For the batch itself.
    pub own: Duration,
    /// For other batches that were sealed.
    pub sealed: Duration,
    /// For open batches.
    pub open: Duration,
}

/// The most that a worker may write for one slice of one proof.
const SLICE_BYTES_MAX: usize = 4096;

/// How often one leader may replay a batch's rounds, for each worker that has lied. One failed try may cost two replays,
/// since the second finds that the challenges have changed.
const REPLAYS_PER_LIAR_MAX: usize = 8;

/// The first byte of an outcome in the ledger. A proof or a reason follows it.
const PROOF: u8 = 0;
const LATE_PROOF: u8 = 1;
const INVALID: u8 = 2;
const BREAKS_CHAIN: u8 = 3;
const CANCELLED: u8 = 4;

/// An outcome as the ledger holds it.
pub fn encode(outcome: &Outcome, is_late: bool) -> Bytes {
    let (kind, rest) = match outcome {
        Outcome::Proof(proof) => (if is_late { LATE_PROOF } else { PROOF }, proof.to_vec()),
        Outcome::Failure(Failure::Invalid(reason) | Failure::Crashed(reason) | Failure::OverLimit(reason)) => {
            (INVALID, reason.clone().into_bytes())
        }
        Outcome::Failure(Failure::BreaksChain(reason)) => (BREAKS_CHAIN, reason.clone().into_bytes()),
        Outcome::Failure(Failure::Cancelled) => (CANCELLED, Failure::Cancelled.to_string().into_bytes()),
    };
    [kind].into_iter().chain(rest).collect()
}

#[derive(Debug, Default)]
pub struct Referee {
    pub record: Record,
    pub violation: Option<Violation>,
    pub now: Duration,
    /// What each job is to prove, and when it was sealed, if it has been.
    jobs: BTreeMap<JobId, (Statement, Option<Duration>)>,
    /// The batches that have been sealed, and have no outcome.
    waiting: BTreeSet<usize>,
    /// The results of the MSMs that workers have finished for open batches.
    early_msms: BTreeSet<u64>,
    /// The workers that have given a wrong answer.
    pub liars: BTreeSet<u32>,
    /// The batches that a leader was told to cancel.
    pub cancelled: BTreeSet<usize>,
    /// Those of them that it has promised will get no proof.
    promised_to_fail: BTreeSet<usize>,
    /// The names that an operator has been told are revoked.
    pub revoked: BTreeSet<String>,
    queues: Vec<QueueHistory>,
    /// By epoch: how far each queue had come when that term began.
    inherited: BTreeMap<u64, Vec<Progress>>,
    /// The batches that a coordinator has seen for itself to be invalid.
    confirmed: BTreeSet<usize>,
}

#[derive(Debug, Default)]
struct QueueHistory {
    /// By id: the batch that it was acknowledged for, and its outcome.
    acknowledged: BTreeMap<u64, usize>,
    published: BTreeMap<u64, Bytes>,
    /// The highest id that any answer has shown to be given out.
    last_id: u64,
    /// By chain: the id of its last proof, and the state that it ended at.
    proven: BTreeMap<u8, (u64, Digest)>,
    /// By chain: the new state that its last batch would have reached, if that failed.
    unreached: BTreeMap<u8, Digest>,
}

impl QueueHistory {
    /// Whether a batch may not be proven next.
    fn breaks_chain(&self, statement: &Statement) -> bool {
        let Some((chain, link)) = statement.link.filter(|(_, link)| !link.rewinds) else { return false };
        match self.proven.get(&chain) {
            Some(&(_, end)) => link.start != end,
            None => self.unreached.get(&chain) == Some(&link.start),
        }
    }

    fn push(&mut self, id: u64, statement: &Statement, outcome: Bytes) {
        if let Some((chain, link)) = statement.link {
            let is_still_unreached = self.unreached.remove(&chain) == Some(link.end);
            if matches!(outcome[0], PROOF | LATE_PROOF) {
                self.proven.insert(chain, (id, link.end));
            } else if link.start != link.end || is_still_unreached {
                self.unreached.insert(chain, link.end);
            }
        }
        self.published.insert(id, outcome);
    }
}

impl Referee {
    pub fn new(queues: usize, batches: usize) -> Referee {
        let record = Record {
            batches: vec![BatchRecord::default(); batches],
            queues: vec![QueueRecord::default(); queues],
            ..Record::default()
        };
        Referee { record, queues: (0..queues).map(|_| QueueHistory::default()).collect(), ..Referee::default() }
    }

    pub fn require(&mut self, holds: bool, promise: &'static str, what: impl FnOnce() -> String) {
        if !holds && self.violation.is_none() {
            self.violation = Some(Violation { promise, what: what(), at: self.now });
        }
    }

    pub fn opened(&mut self, job: JobId, statement: Statement) {
        let msms = &mut self.record.batches[statement.index].msms;
        msms.resize(msms.len().max(statement.slices as usize), 0);
        self.jobs.insert(job, (statement, None));
    }

    pub fn sealed(&mut self, job: JobId) {
        self.jobs.get_mut(&job).expect("a job is opened first").1 = Some(self.now);
        let batch = self.statement(job).index;
        self.waiting.extend(self.record.batches[batch].wait.is_zero().then_some(batch));
    }

    /// The leader does something that only a sealed batch may have done.
    pub fn require_sealed(&mut self, job: JobId, what: &str) {
        self.require(self.jobs[&job].1.is_some(), "seal", || format!("{job:?} gets {what} before its seal"));
    }

    /// A worker has begun a task of this nominal cost.
    pub fn began_task(&mut self, worker: u32, run: RunId, task: TaskId, cost: f64, is_cold: bool) {
        let record = self.batch_of(run.job);
        record.work += cost;
        record.cold_msms += u32::from(is_cold);
        if task == TaskId::WITNESS {
            record.witnesses += 1;
            record.starts.entry(run.slice).or_insert(worker);
        }
    }

    /// Cores have spent this time on a job.
    pub fn computed_for(&mut self, job: JobId, time: Duration) {
        let (Statement { index, .. }, sealed_at) = &self.jobs[&job];
        self.record.batches[*index].busy += time;
        for &batch in &self.waiting {
            let CoreTime { own, sealed, open } = &mut self.record.batches[batch].beside;
            *match sealed_at {
                _ if batch == *index => own,
                Some(_) => sealed,
                None => open,
            } += time;
        }
    }

    /// A worker has finished an MSM for a slice, with this result.
    pub fn computed_msm(&mut self, run: RunId, value: u64) {
        let is_open = self.jobs[&run.job].1.is_none();
        let is_repeat = if is_open { !self.early_msms.insert(value) } else { self.early_msms.contains(&value) };
        let record = self.batch_of(run.job);
        record.msms[run.slice as usize] += 1;
        record.early_msms += u32::from(is_open);
        record.early_msms_repeated += u32::from(is_repeat);
    }

    pub fn statement(&self, job: JobId) -> &Statement {
        &self.jobs[&job].0
    }

    pub fn acknowledged(&mut self, queue: usize, batch: usize, id: u64) {
        let other = self.queues[queue].acknowledged.iter().find(|&(&known, &its)| (known == id) != (its == batch));
        let other = other.map(|(&id, &batch)| (id, batch));
        self.require(other.is_none(), "P1", || format!("batch {batch} got id {id}, but (id, batch) was {other:?}"));
        self.queues[queue].acknowledged.insert(id, batch);
        self.shown_last_id(queue, id);
    }

    pub fn shown_last_id(&mut self, queue: usize, id: u64) {
        self.queues[queue].last_id = self.queues[queue].last_id.max(id);
    }

    /// How far clients know a queue to be.
    pub fn known(&self, queue: usize) -> Progress {
        Progress { last_accepted: self.queues[queue].last_id, last_published: self.last_published(queue) }
    }

    /// Each id that has been acknowledged, with its batch.
    pub fn given_ids(&self, queue: usize) -> impl Iterator<Item = (u64, usize)> {
        self.queues[queue].acknowledged.iter().map(|(&id, &batch)| (id, batch))
    }

    /// The queue's oldest batch with no outcome, if that has been acknowledged.
    pub fn first_waiting(&self, queue: usize) -> Option<&Statement> {
        let batch = *self.queues[queue].acknowledged.get(&(self.last_published(queue) + 1))?;
        let jobs = self.jobs.values().filter(|(statement, _)| statement.index == batch);
        jobs.max_by_key(|(_, sealed_at)| sealed_at).map(|(statement, _)| statement)
    }

    pub fn awaits_outcomes(&self) -> bool {
        self.queues.iter().any(|queue| queue.last_id > queue.published.len() as u64)
    }

    /// An operator has been told that the batch will fail.
    pub fn promised_to_fail(&mut self, batch: usize) {
        let record = &self.record.batches[batch];
        let is_proven = !record.wait.is_zero() && record.reason.is_none();
        self.require(!is_proven, "cancel", || format!("batch {batch} has a proof, and yet was cancelled"));
        self.promised_to_fail.insert(batch);
    }

    /// The ledger shows this outcome.
    pub fn published(&mut self, queue: usize, id: u64, job: JobId, outcome: Bytes) {
        if let Some(earlier) = self.queues[queue].published.get(&id) {
            return self.require(*earlier == outcome, "P3", || format!("id {id} has two outcomes"));
        }
        let (next, statement) = (self.last_published(queue) + 1, self.statement(job).clone());
        self.require(id == next, "P3", || format!("id {id} was published before {next}"));
        self.require(statement.queue == queue, "P1", || format!("queue {queue} has another's batch as id {id}"));
        let reason = self.judge(id, job, &statement, &outcome);
        self.waiting.remove(&statement.index);
        let record = &mut self.record.batches[statement.index];
        (record.reason, record.keys, record.wait) = (reason, statement.keys, self.now - record.submitted_at);
        self.record.queues[queue].deadlines_missed += u64::from(outcome[0] == LATE_PROOF);
        self.queues[queue].push(id, &statement, outcome);
    }

    /// Checks that this is the outcome which the batch should have. Returns the reason, if it is a failure.
    fn judge(&mut self, id: u64, job: JobId, statement: &Statement, outcome: &[u8]) -> Option<String> {
        let (batch, breaks_chain) = (statement.index, self.queues[statement.queue].breaks_chain(statement));
        let reason = String::from_utf8_lossy(&outcome[1..]).into_owned();
        if outcome[0] == CANCELLED {
            self.require(self.cancelled.contains(&batch), "cancel", || format!("nobody cancelled batch {batch}"));
            return Some(reason);
        }
        let is_judged_right = breaks_chain == (outcome[0] == BREAKS_CHAIN);
        self.require(is_judged_right, "chain", || format!("whether batch {batch} breaks the chain is {breaks_chain}"));
        match outcome[0] {
            BREAKS_CHAIN => {}
            INVALID => {
                self.require(statement.flaw.is_some(), "P8", || format!("valid id {id} failed: {reason}"));
                self.require(self.confirmed.contains(&batch), "P8", || format!("id {id} failed on workers' word"));
            }
            _ => {
                let verifies =
                    statement.flaw.is_none() && outcome[1..] == statement.proof(crate::model::with_seed(id, job));
                self.require(verifies, "P2", || format!("the proof of id {id} does not verify"));
                let is_cancelled = self.promised_to_fail.contains(&batch);
                self.require(!is_cancelled, "cancel", || format!("batch {batch} was cancelled, and yet has a proof"));
                return None;
            }
        }
        Some(reason)
    }

    /// A leader has called an outcome late, or not. The ledger rounds the start of the wait down to a millisecond.
    pub fn timed(&mut self, job: JobId, deadline: Option<Duration>, is_late: bool) {
        let wait = self.now - self.jobs[&job].1.unwrap_or(self.now);
        let is_past = |wait| deadline.is_some_and(|deadline| wait > deadline);
        let is_right = is_late == is_past(wait) || is_late == is_past(wait + Duration::from_millis(1));
        self.require(is_right, "deadline", || format!("after {wait:?} of {deadline:?}, being late is {is_late}"));
    }

    /// A term has begun, and has inherited queues that have come this far.
    pub fn elected(&mut self, epoch: u64, inherited: Vec<Progress>) {
        let is_new = self.inherited.insert(epoch, inherited).is_none();
        self.require(is_new, "P3", || format!("epoch {epoch} has two leaders"));
    }

    /// A term has brought a queue this far. Every later term must have inherited that.
    pub fn advanced(&mut self, epoch: u64, queue: usize, reached: Progress) {
        let is_inherited = self.inherited.range(epoch + 1..).map(|(_, queues)| queues[queue]).all(|later| {
            later.last_accepted >= reached.last_accepted && later.last_published >= reached.last_published
        });
        self.require(is_inherited, "P3", || "a deposed leader acknowledged or published".into());
    }

    pub fn last_published(&self, queue: usize) -> u64 {
        self.queues[queue].published.len() as u64
    }

    pub fn has_every_outcome(&self) -> bool {
        self.queues.iter().map(|queue| queue.published.len()).sum::<usize>() >= self.record.batches.len()
    }

    pub fn confirmed(&mut self, job: JobId) {
        self.confirmed.insert(self.statement(job).index);
    }

    pub fn quarantined(&mut self, worker: u32) {
        self.require(self.liars.contains(&worker), "P8", || format!("worker {worker} is in quarantine but never lied"));
        self.record.quarantined.insert(worker);
    }

    /// A leader has now replayed a batch's rounds this often.
    pub fn replayed(&mut self, job: JobId, replays: usize) {
        let liars = self.liars.len();
        let is_bounded = replays <= REPLAYS_PER_LIAR_MAX * liars;
        self.require(is_bounded, "P4", || format!("{job:?} is replayed {replays} times for {liars} liars"));
        let record = self.batch_of(job);
        record.replays = record.replays.max(replays);
    }

    /// A worker wrote `bytes` on one link while it served `runs`, of batches that were replayed at most `replays` times.
    pub fn wrote(&mut self, job: JobId, worker: u32, bytes: usize, runs: usize, replays: usize) {
        let per_slice = bytes / runs.max(1);
        // A known issue: if every worker goes wrong, each must try again at its own cost.
        let are_all_wrong = self.record.workers.keys().all(|worker| self.liars.contains(worker));
        let is_within = per_slice <= SLICE_BYTES_MAX * if are_all_wrong { 1 + replays } else { 1 };
        self.require(is_within, "P4", || format!("worker {worker} wrote {bytes} bytes for {runs} slices"));
        let record = self.batch_of(job);
        record.bytes_per_slice_max = record.bytes_per_slice_max.max(per_slice);
        record.bytes_max = record.bytes_max.max(bytes);
    }

    pub fn batch_of(&mut self, job: JobId) -> &mut BatchRecord {
        &mut self.record.batches[self.jobs[&job].0.index]
    }
}
