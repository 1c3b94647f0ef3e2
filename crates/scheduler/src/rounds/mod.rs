//! One batch on its way through the rounds: which replies are in, and what happens when a round has them all.
//!
//! ```text
//!              the last reply, and the batch's id
//!  Collecting ───────────────────────────────────▶ Combining ──▶ a proof
//!      ▲  ▲                                          │   │
//!      │  └── new challenges, or replies to redo ────┘   │ the slices do not fit together
//!      │                                                 ▼
//!      └────────────── the batch is valid ─────────── Checking ──▶ a failure
//! ```
//!
//! After a wrong reply the rounds run again from the first. Every reply whose challenges come out the same is still
//! there, so only what must be redone is asked for. A new leader replays the rounds in the same way.
//!
//! This module does not choose which worker runs a task: `balancing` does.

mod account;
mod accusations;
mod crashers;
mod cross_check;
mod disputes;
mod findings;
mod inherited;
mod inquiry;
mod slice;
mod sums;
mod tries;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tutti_protocol::{
    Challenges, Done, EarlyReply, JobId, KeySetId, NamedKeys, RunId, SliceId, SrsId, Tag, TaskId, TaskSet, TaskTable,
    Verdict,
};

use self::account::Account;
use self::disputes::Setbacks;
use self::findings::Inquiry;
use self::inherited::Succession;
pub(crate) use self::inquiry::Ending;
pub(crate) use self::slice::{Sender, SliceState};
use self::tries::Tries;
use crate::workers::{Author, WorkerId};
use crate::{Action, Note, Outcome, Workload};

/// The combiner is shown replies this many at a time: a few milliseconds of work.
const EARLY_REPLIES_MIN: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct ProvingBatch {
    pub job: JobId,
    /// `None` until the batch is saved.
    pub id: Option<u64>,
    /// The id that the proof is made for. If the client has named it, it is known from the seal on.
    pub proof_id: Option<u64>,
    pub set: KeySetId,
    pub srs: SrsId,
    pub table: Arc<TaskTable>,
    pub round: usize,
    /// Counts the times that replies were dropped. Workers send theirs again when it changes.
    pub generation: u32,
    pub slices: Vec<SliceState>,
    /// By worker: how many disputed slices it had a part in, and how many it refused or crashed on.
    pub doubts: BTreeMap<WorkerId, u32>,
    /// The same, for each slice apart.
    pub slice_doubts: BTreeMap<(SliceId, WorkerId), u32>,
    /// The slices that have failed their equation.
    pub disputed: BTreeSet<SliceId>,
    pub tries: Tries,
    pub started_at: Duration,
    /// Whether its upload is still going on.
    pub is_open: bool,
    pub plan: Plan,
    pub account: Account,
    /// What the scheduler must do because of this batch's changes. The scheduler empties this list after each event.
    pub effects: Vec<Effect>,
    /// The slice of each tag that this batch has had.
    slices_by_tag: FxHashMap<Tag, SliceId>,
    /// The replies that the combiner has not been shown.
    early_replies: Vec<EarlyReply>,
    inquiry: Inquiry,
    setbacks: Setbacks,
    succession: Succession,
    phase: Phase,
    /// How many slices still owe a reply in this round.
    slices_open: usize,
    /// The challenges that each round ended with. During a replay this also holds those of later rounds, from the first
    /// time.
    challenges: Vec<Challenges>,
    /// Counts the calls to the combiner, so that the verdict of an outdated call is ignored.
    attempt: u32,
    round_started_at: Duration,
}

/// What the planning of a batch remembers from one plan to the next.
#[derive(Debug, Default)]
pub(crate) struct Plan {
    /// Whether its tasks have been planned at all.
    pub was_planned: bool,
    /// The work that balancing has chosen to repeat, as a cost.
    pub repeated_cost: f32,
    /// Whether, at the last plan, one of its slices could be given to no worker.
    pub is_stranded: bool,
    /// Whether, at the last plan, its round was forecast to end within the time of its longest task.
    pub is_round_ending: bool,
    /// Whether, at the last plan, other batches pressed for the cores that it would waste in ending sooner.
    pub is_crowded: bool,
    /// Whether it is open, and its new slices go to nobody while sealed batches fill the fleet.
    pub is_postponed: bool,
    /// The zones that it leaves to a larger batch, since their round trips would cost it more than their cores save.
    pub slow_zones: Vec<Arc<str>>,
    /// When its tasks are next planned, unless it is one of the most urgent batches. A new round is planned at once.
    pub plan_at: Duration,
    /// When the inputs that have been sent for it should all have arrived.
    pub inputs_sent_by: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Collecting,
    Combining {
        since: Duration,
    },
    Checking,
}

/// A change to one batch that the rest of the scheduler must act on.
#[derive(Debug)]
pub(crate) enum Effect {
    Act(Action),
    /// A round has opened, so each worker that still owes a reply must be sent the new challenges.
    RoundOpened,
    /// The upload has ended, so no worker may keep a sum back for more slices.
    Sealed,
    /// A replay has drawn different challenges, so only the results of the `kept` tasks are still valid.
    Rewound {
        kept: TaskSet,
    },
    /// The batch is sealed at a smaller size, so a run that a worker claims to have beyond these slices is of no use.
    Shrunk {
        slices: u32,
    },
    /// This reply is no longer wanted of any worker.
    Release(SliceId, TaskId),
    /// This reply is wanted again of its author, if that has kept it. Another worker's might differ, and change every challenge.
    Recall(WorkerId, SliceId, TaskId),
    /// The worker must drop its run of this slice.
    Discard(WorkerId, SliceId),
    /// The worker has been proven wrong, for this reason.
    Convict(Author, String),
    /// The worker may be wrong, and no other has shown whether it is.
    Suspend(Author),
    Ended(Outcome),
}

impl ProvingBatch {
    pub fn new(job: JobId, id: Option<u64>, keys: &NamedKeys, workload: &Workload, now: Duration) -> ProvingBatch {
        let table = workload.tasks.clone();
        let mut batch = ProvingBatch {
            job,
            id,
            proof_id: id,
            set: keys.id(),
            srs: keys.srs,
            slices: (0..workload.slices()).map(|slice| SliceState::new(RunId { job, slice }, &table)).collect(),
            started_at: now,
            slices_by_tag: (0..workload.slices()).map(|slice| (Tag::first(RunId { job, slice }), slice)).collect(),
            is_open: true,
            account: Account::new(table.rounds().len()),
            table,
            ..ProvingBatch::default()
        };
        batch.open_round(0, now);
        batch
    }

    /// The replies that the batch is waiting for now.
    pub fn due(&self) -> TaskSet {
        if self.phase == Phase::Collecting { self.table.replies_of(self.round) } else { TaskSet::NONE }
    }

    /// Whether it cannot end until something else has happened: a check, or the return of a key's holders.
    pub fn is_blocked(&self) -> bool {
        self.phase == Phase::Checking || self.plan.is_stranded
    }

    pub fn round_name(&self) -> &'static str {
        self.table.rounds()[self.round]
    }

    /// The slice that a report is about, unless the report is stale or for another batch.
    pub fn slice_of(&self, done: &Done) -> Option<SliceId> {
        let slice = *self.slices_by_tag.get(&done.tag)?;
        (self.slices.get(slice as usize)?.tag(self.table.get(done.task)?) == Some(done.tag)).then_some(slice)
    }

    /// Whether the batch credits or blames this worker for anything, so that no other may get the worker's id.
    pub fn involves(&self, worker: WorkerId) -> bool {
        self.account.slices_served.contains_key(&worker)
            || self.doubts.contains_key(&worker)
            || self.slices.iter().any(|slice| slice.builders.contains(&worker))
    }

    /// How often a worker's part in this batch has been in doubt.
    pub fn doubts_of(&self, worker: WorkerId) -> u32 {
        self.doubts.get(&worker).copied().unwrap_or(0)
    }

    fn doubt(&mut self, slice: SliceId, worker: WorkerId) {
        *self.doubts.entry(worker).or_default() += 1;
        *self.slice_doubts.entry((slice, worker)).or_default() += 1;
    }

    /// A worker has reported a task of this slice, so it has built the witness, now or under an earlier leader.
    pub fn on_witness_built(&mut self, slice: SliceId, worker: WorkerId) {
        self.slices[slice as usize].builders.insert(worker);
        self.tries.on_built(slice);
    }

    /// One slice's challenges for the present round.
    pub fn challenges_of(&self, slice: SliceId) -> Vec<Bytes> {
        self.challenges[..self.round].iter().map(|all| all[slice as usize].clone()).collect()
    }

    pub fn on_inputs(&mut self, inputs: Vec<(SliceId, Bytes)>) {
        for (slice, input) in inputs {
            self.slices[slice as usize].input.get_or_insert_with(|| {
                self.succession.new_inputs.push(slice);
                input
            });
        }
    }

    pub fn on_sealed(&mut self, named_id: Option<u64>, now: Duration) {
        // The slices beyond the batch's size have had no input, so each was still open.
        let slices = self.slices.iter().rposition(|slice| slice.input.is_some()).map_or(1, |last| last + 1);
        if slices < self.slices.len() {
            self.slices_open -= self.slices.drain(slices..).len();
            self.effects.push(Effect::Shrunk { slices: slices as u32 });
        }
        assert!(self.slices.iter().all(|slice| slice.input.is_some()), "a sealed batch has every slice's input");
        self.is_open = false;
        self.effects.push(Effect::Sealed);
        self.account.stats.work_before_seal = self.account.stats.work;
        // The time that a batch took to fill says nothing of how long a proof takes.
        self.started_at = now;
        self.round_started_at = now;
        self.plan.plan_at = now;
        self.proof_id = self.id.or(named_id);
        self.close_round(now);
    }

    pub fn on_saved(&mut self, id: u64, now: Duration) {
        self.id = Some(id);
        self.proof_id = Some(id);
        self.begin_checks();
        self.close_round(now);
    }

    /// Takes a reply whose tag and size have been checked.
    pub fn on_reply(&mut self, slice: SliceId, task: TaskId, reply: Bytes, sender: &Sender, now: Duration) {
        let state = &self.slices[slice as usize];
        if !state.missing.contains(task) {
            // If a second copy differs, the proof will show which of the two was wrong.
            if state.replies[task.index()] != reply {
                self.keep_unused_reply(sender.author, slice, task, reply);
            }
        } else if self.setbacks.is_cross_checked {
            self.cross_check(slice, task, reply, sender, now);
        } else {
            self.use_reply(slice, task, reply, sender, now);
        }
    }

    /// Puts a missing reply into the proof.
    fn use_reply(&mut self, slice: SliceId, task: TaskId, reply: Bytes, sender: &Sender, now: Duration) {
        let Sender { author, ref name } = *sender;
        let due = self.due();
        if !self.slices[slice as usize].summed.contains(task) {
            self.forward_reply(slice, task, reply.clone());
        }
        let state = &mut self.slices[slice as usize];
        self.early_replies.push(EarlyReply { slice, task, bytes: reply.clone() });
        Arc::make_mut(&mut state.replies)[task.index()] = reply;
        state.authors[task.index()] = author;
        state.missing -= task;
        if due.contains(task) && (state.missing & due).is_empty() {
            self.slices_open -= 1;
            self.note(Note::SliceDone { job: self.job, slice, round: self.round_name().into(), worker: name.clone() });
            self.close_round(now);
        }
        if let Some(id) = self.proof_id.filter(|_| self.early_replies.len() >= EARLY_REPLIES_MIN) {
            let replies = std::mem::take(&mut self.early_replies);
            self.effects.push(Effect::Act(Action::CombineAhead { job: self.job, id, replies }));
        }
        self.act_on_findings();
    }

    pub fn on_verdict(&mut self, attempt: u32, verdict: Verdict, now: Duration) {
        let Phase::Combining { since } = self.phase else { return };
        if attempt != self.attempt {
            return;
        }
        self.account.stats.combining_ms += milliseconds(now.saturating_sub(since));
        self.account.stats.rounds_ms[self.round] += milliseconds(now.saturating_sub(self.round_started_at));
        match verdict {
            Verdict::Next(challenges) => {
                self.on_challenges(challenges);
                self.drop_stale_inherited();
                self.open_round(self.round + 1, now);
            }
            Verdict::Proven(proof) => {
                self.convict_accused();
                self.convict_false_refusers(true);
                self.stop_checks(|_| true);
                self.effects.push(Effect::Ended(Outcome::Proof(proof)));
            }
            Verdict::Inconsistent => self.on_inconsistent(now),
            _ if self.has_inherited_replies() => self.disinherit(now),
            Verdict::Malformed(replies) => self.on_malformed(&replies, now),
            Verdict::Suspect(slices) => self.dispute(&slices, true, now),
            Verdict::Untraced(slices) => {
                self.itemise(&slices);
                self.replay(now);
            }
        }
    }

    fn replay(&mut self, now: Duration) {
        self.generation += 1;
        self.open_round(0, now);
    }

    fn open_round(&mut self, round: usize, now: Duration) {
        assert!(round < self.table.rounds().len(), "the last round ends in a proof");
        self.round = round;
        self.phase = Phase::Collecting;
        self.round_started_at = now;
        self.plan.plan_at = now;
        self.count_open_slices();
        self.note(Note::RoundStarted { job: self.job, round: self.round_name().into() });
        self.effects.push(Effect::RoundOpened);
        self.close_round(now);
    }

    fn count_open_slices(&mut self) {
        let due = self.due();
        self.slices_open = self.slices.iter().filter(|slice| !(slice.missing & due).is_empty()).count();
    }

    /// Calls the combiner, if the round has all that it needs.
    fn close_round(&mut self, now: Duration) {
        let Some(id) = self.proof_id.filter(|_| self.phase == Phase::Collecting && self.slices_open == 0) else {
            return;
        };
        self.attempt += 1;
        self.early_replies.clear();
        self.phase = Phase::Combining { since: now };
        let replies = self.slices.iter().map(|slice| slice.replies.clone()).collect();
        let evidence = if self.round + 1 == self.table.rounds().len() { self.accuse() } else { Vec::new() };
        let combine =
            Action::Combine { job: self.job, id, attempt: self.attempt, round: self.round, replies, evidence };
        self.effects.push(Effect::Act(combine));
    }

    /// Stores the challenges that end the present round. If a replay has drawn different ones from before, it drops
    /// every reply that depended on the old ones.
    fn on_challenges(&mut self, challenges: Challenges) {
        assert_eq!(challenges.len(), self.slices.len(), "the combiner gives each slice a challenge");
        match self.challenges.get(self.round) {
            Some(earlier) if *earlier == challenges => return,
            Some(_) => {
                let kept = self.table.possible_with(self.round);
                let void = self.table.replies() - kept;
                self.slices.iter_mut().for_each(|slice| slice.drop_replies(void));
                self.generation += 1;
                self.setbacks.is_cross_checked |= self.setbacks.was_rewound;
                self.setbacks.was_rewound = true;
                self.effects.push(Effect::Rewound { kept });
            }
            None => {}
        }
        for ((slice, state), challenge) in (0..).zip(&mut self.slices).zip(&challenges) {
            self.slices_by_tag.insert(state.set_challenge(self.round, challenge), slice);
        }
        self.challenges.truncate(self.round);
        self.challenges.push(challenges);
    }

    fn note(&mut self, note: Note) {
        self.effects.push(Effect::Act(Action::Note(note)));
    }
}

pub(crate) fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}
