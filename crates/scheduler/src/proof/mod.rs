//! One batch on its way through the five rounds.
//!
//! Each round is opened, collected and combined. After a wrong reply the rounds are run again from the first, but
//! every piece whose challenges come out the same is still there, so only what must be redone is asked for.

mod blame;
mod orders;
mod poison;
mod slot;
mod stragglers;

use std::time::Duration;

use bytes::Bytes;
use tutti_work::{Challenges, Piece, Pieces, Round, SliceId, Verdict};

use self::blame::Inquiry;
use self::slot::Slot;
use crate::cluster::{Author, Cluster, WorkerId};
use crate::{Action, BatchView, JobId, Note, Outcome, Progress, RunId, Stats, Tag, Usage, cost};

#[derive(Debug)]
pub(crate) struct Proof {
    pub job: JobId,
    pub id: Option<u64>,
    pub rank: u64,
    pub round: Round,
    pub started_at: Duration,
    /// Set once, when the batch is proven or failed.
    pub outcome: Option<Outcome>,
    /// Workers that have been proven wrong, and why. The scheduler takes them from here.
    pub convicts: Vec<(Author, String)>,
    /// Whether workers had begun on it before this leader did.
    is_inherited: bool,
    phase: Phase,
    slots: Vec<Slot>,
    /// How many slots still owe something in this phase.
    open: usize,
    /// Whether some piece may be owed that nobody is working on.
    may_have_gap: bool,
    /// By round. In a replay there are more than the round needs.
    challenges: Vec<Challenges>,
    attempt: u32,
    round_started_at: Duration,
    inquiry: Inquiry,
    stats: Stats,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Waiting for the round's pieces, and then for the batch's id.
    Collecting,
    /// Waiting for the combiner, since then.
    Combining(Duration),
    /// The carries do not close: waiting for a second opinion on every slice.
    Auditing,
}

impl Proof {
    /// A proof that has not begun. Workers' claims go in first, and then [`begin`](Proof::begin) sends the orders.
    pub fn new(job: JobId, inputs: Vec<Bytes>) -> Proof {
        let slots = inputs.into_iter().zip(0..).map(|(input, slice)| Slot::new(RunId { job, slice }, input)).collect();
        Proof {
            job,
            id: None,
            rank: 0,
            round: Round::Wires,
            started_at: Duration::ZERO,
            outcome: None,
            convicts: Vec::new(),
            is_inherited: false,
            phase: Phase::Collecting,
            slots,
            open: 0,
            may_have_gap: false,
            challenges: Vec::new(),
            attempt: 0,
            round_started_at: Duration::ZERO,
            inquiry: Inquiry::default(),
            stats: Stats::default(),
        }
    }

    pub fn begin(&mut self, cluster: &mut Cluster) {
        self.started_at = cluster.now;
        self.is_inherited = self.slots.iter().any(|slot| !slot.runners.is_empty());
        self.open_round(Round::Wires, cluster);
    }

    pub fn saved(&mut self, id: u64, cluster: &mut Cluster) {
        self.id = Some(id);
        self.close_round(cluster);
    }

    /// Whether nothing has been combined or checked yet, so that no answer is on its way.
    pub fn is_in_first_round(&self) -> bool {
        self.attempt == 0
            && self.outcome.is_none()
            && !self.is_being_checked()
            && self.slots.iter().all(|slot| !slot.is_in_doubt())
    }

    /// Whether at least half of the slices owe nothing in this phase.
    pub fn are_most_done(&self) -> bool {
        2 * self.open <= self.slots.len()
    }

    /// Whether this is the tag that the slice's piece has now.
    pub fn expects(&self, slice: SliceId, piece: Piece, tag: Tag) -> bool {
        self.slots[slice as usize].tag(piece) == Some(tag)
    }

    pub fn take_mark(&mut self, worker: WorkerId, slice: SliceId, progress: &Progress, cluster: &mut Cluster) {
        let slot = &mut self.slots[slice as usize];
        if let Some(run) = cluster[worker].run_mut(slot.id) {
            run.readiness.advance(progress.piece, progress.msms());
        }
        slot.work += progress.msms();
    }

    pub fn take_piece(
        &mut self,
        worker: WorkerId,
        slice: SliceId,
        progress: &Progress,
        bytes: Bytes,
        cluster: &mut Cluster,
    ) {
        let piece = progress.piece;
        let was_owed = self.owed(slice, cluster).contains(piece);
        let slot = &mut self.slots[slice as usize];
        slot.work += progress.msms();
        self.stats.msms += u32::from(cost::is_msm(piece) && progress.busy_us > 0);
        if let Some(run) = cluster[worker].run_mut(slot.id) {
            run.readiness.complete(piece);
            (run.urgent, run.filler) = (run.urgent - piece, run.filler - piece);
        }
        if piece == Piece::Audit {
            if was_owed && !self.take_audit(worker, slice, bytes, cluster) {
                return;
            }
        } else if slot.have.contains(piece) {
            return self.compare(cluster.author(worker), slice, piece, bytes);
        } else if cluster.config.pieces.contains(piece) {
            slot.keep(piece, bytes, cluster.author(worker));
        }
        self.cancel(slice, piece, cluster);
        if was_owed && self.owed(slice, cluster).is_empty() {
            self.open -= 1;
            cluster.note(Note::SliceDone { job: self.job, slice, round: self.round, worker: cluster.name(worker) });
            self.close_round(cluster);
        }
    }

    pub fn take_usage(&mut self, usage: Usage) {
        self.stats.cpu_ms = self.stats.cpu_ms.saturating_add(usage.cpu_ms);
        self.stats.memory_peak_mib = self.stats.memory_peak_mib.max(usage.memory_peak_mib);
    }

    pub fn take_verdict(&mut self, attempt: u32, verdict: Verdict, cluster: &mut Cluster) {
        let Phase::Combining(since) = self.phase else { return };
        if attempt != self.attempt {
            return;
        }
        self.stats.combining_ms += milliseconds(cluster.now.saturating_sub(since));
        self.stats.rounds_ms[self.round as usize] += milliseconds(cluster.now.saturating_sub(self.round_started_at));
        match verdict {
            Verdict::Next(challenges) => {
                self.take_challenges(challenges, cluster);
                self.open_round(self.round.next().expect("the last round ends in a proof"), cluster);
            }
            Verdict::Proven(proof) => {
                self.convict_liars();
                self.outcome = Some(Outcome::Proof(proof));
            }
            Verdict::Malformed(pieces) => self.reject(&pieces, cluster),
            Verdict::Suspect(slices) => self.dispute(&slices, cluster),
            Verdict::Unclosed => self.audit(cluster),
        }
    }

    /// What the batch has cost.
    pub fn stats(&self, cluster: &Cluster) -> Stats {
        let pieces = cluster.config.pieces;
        let msms_needed = pieces.iter().filter(|&piece| cost::is_msm(piece)).count() * self.slots.len();
        let due = self.work_due(cluster);
        Stats {
            proving_ms: milliseconds(cluster.now.saturating_sub(self.started_at)),
            msms_duplicate: self.stats.msms.saturating_sub(msms_needed as u32),
            work: self.slots.iter().map(|slot| f64::from(slot.work)).sum(),
            work_duplicate: self.slots.iter().map(|slot| f64::from((slot.work - due).max(0.0))).sum(),
            ..self.stats.clone()
        }
    }

    pub fn view(&self, cluster: &Cluster, now: Duration) -> BatchView {
        BatchView {
            job: self.job,
            id: self.id,
            round: self.round,
            elapsed_ms: milliseconds(now.saturating_sub(self.started_at)),
            slices: self.slots.iter().map(|slot| slot.view(cluster)).collect(),
        }
    }

    /// What one slice should take. The prover's nominal costs need not be this crate's, so the undisturbed slices tell.
    fn work_due(&self, cluster: &Cluster) -> f32 {
        let undisturbed = self.slots.iter().filter(|slot| slot.stand_in.is_none());
        let mut work: Vec<f32> = undisturbed.map(|slot| slot.work).collect();
        work.sort_by(f32::total_cmp);
        work.get(work.len() / 2).copied().unwrap_or_else(|| cost::from_cold(cluster.config.pieces))
    }

    fn slices(&self) -> std::ops::Range<SliceId> {
        0..self.slots.len() as SliceId
    }

    /// What the present phase is waiting for from a slice.
    fn owed(&self, slice: SliceId, cluster: &Cluster) -> Pieces {
        let due = match self.phase {
            Phase::Collecting => self.round.pieces() & cluster.config.pieces,
            Phase::Combining(_) => Pieces::NONE,
            Phase::Auditing => Piece::Audit.into(),
        };
        due - self.slots[slice as usize].have
    }

    fn open_round(&mut self, round: Round, cluster: &mut Cluster) {
        self.round = round;
        cluster.note(Note::RoundStarted { job: self.job, round });
        self.open_phase(Phase::Collecting, cluster);
    }

    fn open_phase(&mut self, phase: Phase, cluster: &mut Cluster) {
        (self.phase, self.round_started_at) = (phase, cluster.now);
        self.open = self.slices().filter(|&slice| !self.owed(slice, cluster).is_empty()).count();
        self.send_orders(cluster);
        self.close_round(cluster);
    }

    /// Moves on if nothing is owed.
    fn close_round(&mut self, cluster: &mut Cluster) {
        match (self.phase, self.id) {
            _ if self.open > 0 || self.outcome.is_some() => {}
            (Phase::Collecting, Some(id)) => {
                self.attempt += 1;
                self.phase = Phase::Combining(cluster.now);
                let replies = self.slots.iter().map(|slot| slot.replies.clone()).collect();
                let (job, attempt, round) = (self.job, self.attempt, self.round);
                cluster.actions.push(Action::Combine { job, id, attempt, round, replies });
            }
            (Phase::Auditing, _) => self.close_audit(cluster),
            _ => {}
        }
    }

    fn take_challenges(&mut self, challenges: Challenges, cluster: &mut Cluster) {
        assert_eq!(challenges.len(), self.slots.len(), "the combiner gives each slice a challenge");
        let round = self.round as usize;
        match self.challenges.get(round) {
            Some(earlier) if *earlier == challenges => return,
            Some(_) => self.slots.iter_mut().for_each(|slot| slot.rewind(round, cluster)),
            None => {}
        }
        self.slots.iter_mut().zip(&challenges).for_each(|(slot, challenge)| slot.take_challenge(challenge));
        self.challenges.truncate(round);
        self.challenges.push(challenges);
    }
}

fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}
