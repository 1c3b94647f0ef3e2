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

mod disputes;
mod slice;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{Challenges, Done, JobId, RunId, SliceId, TaskSet, TaskTable, Verdict};

pub(crate) use self::slice::SliceState;
use crate::blame::Blame;
use crate::workers::{Author, WorkerId};
use crate::{Action, Note, Outcome, Stats};

#[derive(Debug)]
pub(crate) struct ProvingBatch {
    pub job: JobId,
    pub id: Option<u64>,
    pub round: usize,
    /// Counts the times that replies were dropped. Workers send theirs again when it changes.
    pub generation: u32,
    pub slices: Vec<SliceState>,
    pub blame: Blame,
    pub started_at: Duration,
    /// Whether the batch's tasks have had their first assignment. A worker that is given any after that is a stand-in.
    pub is_handed_out: bool,
    /// The work that balancing has chosen to repeat, as a cost.
    pub repeated_cost: f32,
    pub stats: Stats,
    /// The time of all its reported tasks, in core-milliseconds.
    pub busy_ms: f64,
    /// What the scheduler must do because of this batch's changes. The scheduler empties this list after each event.
    pub effects: Vec<Effect>,
    table: Arc<TaskTable>,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Collecting,
    Combining { since: Duration },
    Checking,
}

/// A change to one batch that the rest of the scheduler must act on.
#[derive(Debug)]
pub(crate) enum Effect {
    Act(Action),
    /// A round has opened, so each worker that still owes a reply must be sent the new challenges.
    RoundOpened,
    /// A replay has drawn different challenges, so only the results of the `kept` tasks are still valid.
    Rewound {
        kept: TaskSet,
    },
    /// The worker must drop its run of this slice.
    Discard(WorkerId, SliceId),
    /// The worker has been proven wrong, for this reason.
    Convict(Author, String),
    Ended(Outcome),
}

impl ProvingBatch {
    pub fn new(job: JobId, id: Option<u64>, inputs: Vec<Bytes>, table: Arc<TaskTable>, now: Duration) -> ProvingBatch {
        let new_slice = |(slice, input)| SliceState::new(RunId { job, slice }, input, &table);
        let mut batch = ProvingBatch {
            job,
            id,
            round: 0,
            generation: 0,
            slices: (0..).zip(inputs).map(new_slice).collect(),
            blame: Blame::default(),
            started_at: now,
            is_handed_out: false,
            repeated_cost: 0.0,
            stats: Stats { rounds_ms: vec![0.0; table.rounds().len()], ..Stats::default() },
            busy_ms: 0.0,
            effects: Vec::new(),
            table,
            phase: Phase::Collecting,
            slices_open: 0,
            challenges: Vec::new(),
            attempt: 0,
            round_started_at: now,
        };
        batch.open_round(0, now);
        batch
    }

    /// The replies that the batch is waiting for now.
    pub fn due(&self) -> TaskSet {
        if self.phase == Phase::Collecting { self.table.replies_of(self.round) } else { TaskSet::NONE }
    }

    pub fn round_name(&self) -> &'static str {
        self.table.rounds()[self.round]
    }

    /// Whether any worker has reported building this slice's witness.
    pub fn has_witness(&self, slice: SliceId) -> bool {
        self.slices[slice as usize].has_witness
    }

    /// A worker has reported a task of this slice, so it has built the witness, now or under an earlier leader.
    pub fn on_witness_built(&mut self, slice: SliceId) {
        self.slices[slice as usize].has_witness = true;
        self.blame.on_witness_built(slice);
    }

    /// One slice's challenges for the present round.
    pub fn challenges_of(&self, slice: SliceId) -> Vec<Bytes> {
        self.challenges[..self.round].iter().map(|all| all[slice as usize].clone()).collect()
    }

    pub fn on_saved(&mut self, id: u64, now: Duration) {
        self.id = Some(id);
        self.close_round(now);
    }

    /// Takes a reply whose tag and size have been checked. `name` is the name of the worker that sent it.
    pub fn on_reply(&mut self, slice: SliceId, done: Done, author: Author, name: &Arc<str>, now: Duration) {
        let due = self.due();
        let state = &mut self.slices[slice as usize];
        if !state.missing.contains(done.task) {
            return self.on_second_reply(slice, done, author);
        }
        state.keep(done.task, done.reply, author);
        if due.contains(done.task) && (state.missing & due).is_empty() {
            self.slices_open -= 1;
            self.note(Note::SliceDone { job: self.job, slice, round: self.round_name().into(), worker: name.clone() });
            self.close_round(now);
        }
        self.apply_check_results();
    }

    /// Adds a finished task to the batch's statistics.
    pub fn record_work(&mut self, slice: SliceId, done: &Done) {
        let (task, state) = (&self.table[done.task], &mut self.slices[slice as usize]);
        self.busy_ms += f64::from(done.busy_us) / 1e3;
        self.stats.work += f64::from(task.cost);
        self.stats.msms += u32::from(task.needs_key);
        if state.reported.contains(done.task) {
            self.stats.work_duplicate += f64::from(task.cost);
            self.stats.msms_duplicate += u32::from(task.needs_key);
        }
        state.reported |= done.task;
        if let Some(usage) = done.usage {
            self.stats.cpu_ms = self.stats.cpu_ms.saturating_add(usage.cpu_ms);
            self.stats.memory_peak_mib = self.stats.memory_peak_mib.max(usage.memory_peak_mib);
        }
    }

    pub fn on_verdict(&mut self, attempt: u32, verdict: Verdict, now: Duration) {
        let Phase::Combining { since } = self.phase else { return };
        if attempt != self.attempt {
            return;
        }
        self.stats.combining_ms += milliseconds(now.saturating_sub(since));
        self.stats.rounds_ms[self.round] += milliseconds(now.saturating_sub(self.round_started_at));
        match verdict {
            Verdict::Next(challenges) => {
                self.on_challenges(challenges);
                self.open_round(self.round + 1, now);
            }
            Verdict::Proven(proof) => {
                self.convict_wrong_authors();
                self.effects.push(Effect::Ended(Outcome::Proof(proof)));
            }
            Verdict::Malformed(replies) => self.on_malformed(&replies, now),
            Verdict::Suspect(slices) => self.dispute(&slices, now),
            Verdict::Inconsistent => self.on_inconsistent(now),
        }
    }

    fn open_round(&mut self, round: usize, now: Duration) {
        assert!(round < self.table.rounds().len(), "the last round ends in a proof");
        self.round = round;
        self.phase = Phase::Collecting;
        self.round_started_at = now;
        let due = self.due();
        self.slices_open = self.slices.iter().filter(|slice| !(slice.missing & due).is_empty()).count();
        self.note(Note::RoundStarted { job: self.job, round: self.round_name().into() });
        self.effects.push(Effect::RoundOpened);
        self.close_round(now);
    }

    /// Calls the combiner, if the round has all that it needs.
    fn close_round(&mut self, now: Duration) {
        let Some(id) = self.id.filter(|_| self.phase == Phase::Collecting && self.slices_open == 0) else { return };
        self.attempt += 1;
        self.phase = Phase::Combining { since: now };
        let replies = self.slices.iter().map(|slice| slice.replies.clone()).collect();
        let combine = Action::Combine { job: self.job, id, attempt: self.attempt, round: self.round, replies };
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
                self.effects.push(Effect::Rewound { kept });
            }
            None => {}
        }
        for (slice, challenge) in self.slices.iter_mut().zip(&challenges) {
            slice.set_challenge(self.round, challenge);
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
