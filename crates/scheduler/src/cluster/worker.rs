//! The leader's picture of one worker, and its guess at when that worker will have something done.
//!
//! Guesses are in *beats*: a beat is what one MSM's worth of this round's work takes a typical worker.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tutti_work::{Piece, Pieces, SliceId};

use super::pace::Slowness;
use crate::cost::{self, Readiness};
use crate::{Claim, JobId, LinkId, RunId, Usage};

/// What it costs a worker to drop a run for want of memory and build it again, roughly.
const EVICTION_MSMS: f32 = 3.0;

#[derive(Debug, Default)]
pub(crate) struct Worker {
    pub name: Arc<str>,
    pub host: Arc<str>,
    pub host_index: u32,
    pub link: Option<LinkId>,
    pub greeted: bool,
    pub boot: Option<u32>,
    pub runs_max: usize,

    pub heard_at: Duration,
    /// When it last reported work, or was given work after having none.
    pub progress_at: Duration,
    /// When the probe that it has not answered was sent.
    pub probed_at: Option<Duration>,
    /// Probes sent during the present proof.
    pub probes: u32,
    /// It has kept a probe waiting for longer than a round can afford.
    pub silent: bool,
    /// It has kept a probe waiting for so long that it does not count as alive.
    pub lapsed: bool,
    /// Whether it has been taken for silent during the present proof, and was not.
    pub has_alarmed: bool,
    /// What it must say back to count as alive again.
    pub echo: Option<u8>,
    pub slowness: Slowness,
    /// How long it has owed a piece since it last delivered one, and how often it has reported progress since.
    pub owing: Duration,
    pub marks: u32,
    /// It has owed a piece for longer than the hard limit.
    pub hung: bool,

    pub quarantined_until: Option<Duration>,
    pub strikes: u32,
    /// Counts its restarts and quarantines.
    pub fresh_starts: u32,
    pub draining: bool,
    pub dismissed: bool,

    /// The keys that it should hold, and whether it does.
    pub keys: BTreeMap<SliceId, bool>,
    pub own: Vec<SliceId>,
    pub pressing: Vec<SliceId>,
    pub is_told_of_keys: bool,

    /// Its runs in the batches being proven, in the order in which it will serve them.
    pub runs: Vec<Run>,
    /// What it has of batches whose turn has not come.
    pub claims: Vec<Claim>,
    /// The batches that it must be told to forget.
    pub jobs: Vec<JobId>,
    pub usage: Usage,
}

/// A worker's share of one slice of one batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Run {
    pub id: RunId,
    pub rank: u64,
    pub serial: u32,
    pub urgent: Pieces,
    pub filler: Pieces,
    /// What it claimed to have kept and to have begun, and has not been asked for yet.
    pub kept: Pieces,
    pub begun: Pieces,
    pub delivered: Pieces,
    pub readiness: Readiness,
}

/// One worker's way through a run's pieces, as it would go from now.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lane {
    /// When it is free for the next piece, in beats from now.
    pub free_at: f32,
    /// Beats for each MSM's worth of work.
    pub slowness: f32,
    readiness: Readiness,
}

impl Lane {
    /// Adds a piece, and returns when it would be done.
    pub fn push(&mut self, piece: Piece) -> f32 {
        self.free_at += self.readiness.complete(piece) * self.slowness;
        self.free_at
    }

    /// When `pieces` would be done.
    pub fn finish(&self, pieces: Pieces) -> f32 {
        self.free_at + self.work(pieces) * self.slowness
    }

    pub fn work(&self, pieces: Pieces) -> f32 {
        self.readiness.cost(pieces)
    }
}

impl Worker {
    pub fn new(name: Arc<str>, now: Duration) -> Worker {
        Worker { name, heard_at: now, progress_at: now, ..Worker::default() }
    }

    pub fn is_alive(&self) -> bool {
        self.is_present() && !self.hung
    }

    /// Whether it counts towards admitting batches. A hung worker does, since only a batch can show that it is not.
    pub fn is_present(&self) -> bool {
        self.greeted && !self.lapsed && !self.dismissed && self.quarantined_until.is_none()
    }

    /// Whether an order sent now would be acted on.
    pub fn is_responsive(&self) -> bool {
        self.is_alive() && !self.silent
    }

    /// Whether it can be counted on for later batches.
    pub fn is_staying(&self) -> bool {
        self.is_alive() && !self.draining
    }

    pub fn holds(&self, slice: SliceId) -> bool {
        self.keys.get(&slice) == Some(&true)
    }

    pub fn keys_missing(&self) -> u32 {
        self.keys.values().filter(|held| !**held).count() as u32
    }

    pub fn run(&self, id: RunId) -> Option<&Run> {
        self.runs.iter().find(|run| run.id == id)
    }

    pub fn run_mut(&mut self, id: RunId) -> Option<&mut Run> {
        self.runs.iter_mut().find(|run| run.id == id)
    }

    /// The first piece that a batch of this rank or better is waiting for.
    pub fn next_piece(&self, rank: u64) -> Option<Piece> {
        self.runs.iter().filter(|run| run.rank <= rank).find_map(|run| run.urgent.iter().next())
    }

    /// The work that it may do before its next report, if a batch of this rank or better is waiting for it.
    pub fn work_to_next_report(&self, rank: u64) -> Option<f32> {
        let run = self.runs.iter().find(|run| run.rank <= rank && !run.urgent.is_empty())?;
        let piece = run.urgent.iter().next()?;
        Some(run.readiness.cost(piece.into()).min(cost::BETWEEN_MARKS))
    }

    /// How it would serve the run `id`, which it need not have yet. No worker is taken to be faster than `crowd`
    /// unless it has shown as much in this round.
    pub fn lane(&self, id: RunId, rank: u64, now: Duration, beat: Duration, crowd: f32) -> Lane {
        let (slowness, head_start) = match self.work_to_next_report(rank) {
            // An overdue report is news as well: the longer it takes, the slower the worker must be.
            Some(work) => {
                let waited = now.saturating_sub(self.progress_at).div_duration_f32(beat);
                let slowness = self.slowness.recent().max(waited / (work + 0.5));
                (slowness, waited.min(0.9 * work * slowness))
            }
            None => (self.slowness.recent() * crowd, 0.0),
        };
        let run = self.run(id);
        let is_queued = run.is_some_and(|run| !run.urgent.is_empty());
        let ahead = self.runs.iter().take_while(|run| !(is_queued && run.id == id)).filter(|run| run.rank <= rank);
        let mut wait: f32 = ahead.filter(|run| !run.urgent.is_empty()).map(|run| run.readiness.cost(run.urgent)).sum();
        if run.is_none() {
            let is_full = self.runs.iter().filter(|run| run.rank <= rank).count() >= self.runs_max;
            wait += cost::RECRUITING + if is_full { EVICTION_MSMS } else { 0.0 };
        }
        let readiness = run.map(|run| run.readiness).unwrap_or_default();
        Lane { free_at: wait * slowness - head_start, slowness, readiness }
    }
}
