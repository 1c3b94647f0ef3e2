//! How long things take: a typical worker's pace, and each worker's against it.
//!
//! Nothing is configured. All is learned from reports, so it holds for any slice size, processor and load.

use std::time::Duration;

use tutti_work::{Piece, Round};

use crate::Progress;

/// The beat until a first report comes in.
const BEAT_UNKNOWN: Duration = Duration::from_secs(1);

/// The last few values of something, and their median.
#[derive(Clone, Debug)]
struct Recent {
    values: Vec<f32>,
    values_max: usize,
    count: usize,
    value: Option<f32>,
}

impl Recent {
    pub fn new(values_max: usize) -> Recent {
        Recent { values: Vec::new(), values_max, count: 0, value: None }
    }

    pub fn push(&mut self, value: f32) {
        match self.values.get_mut(self.count % self.values_max) {
            Some(oldest) => *oldest = value,
            None => self.values.push(value),
        }
        self.count += 1;
        // Selecting only after a sixteenth of the values have changed keeps a push cheap at any size.
        if self.count.is_multiple_of(self.values.len() / 16 + 1) {
            let index = self.values.len() / 2;
            self.value = Some(*self.values.clone().select_nth_unstable_by(index, f32::total_cmp).1);
        }
    }

    pub fn value(&self) -> Option<f32> {
        self.value
    }
}

/// Seconds for one MSM's worth of work.
///
/// Nominal costs are off by different amounts in different pieces, so like is compared with like. The windows span
/// a whole batch or more, since a round's last reports all come from its slowest workers.
#[derive(Debug)]
pub(crate) struct Pace {
    by_piece: [Recent; 12],
    by_round: [Recent; 5],
    overall: Recent,
}

impl Pace {
    pub fn new(slices: u32) -> Pace {
        let window = |per_slice: usize| Recent::new(per_slice * (slices as usize + 8));
        Pace {
            by_piece: std::array::from_fn(|_| window(3)),
            by_round: std::array::from_fn(|_| window(6)),
            overall: window(12),
        }
    }

    /// What one MSM's worth of this round's work takes a typical worker.
    pub fn beat(&self, round: Round) -> Duration {
        self.by_round[round as usize].value().or(self.overall.value()).map_or(BEAT_UNKNOWN, Duration::from_secs_f32)
    }

    /// The same, for the work that goes into this piece.
    pub fn beat_for(&self, piece: Piece) -> Duration {
        self.by_piece[piece as usize].value().map_or(self.beat(piece.round()), Duration::from_secs_f32)
    }

    pub fn msm_seconds(&self) -> Option<f32> {
        self.overall.value()
    }

    /// Learns from a report, and judges its worker by it.
    pub fn observe(&mut self, progress: &Progress, slowness: &mut Slowness) {
        let (msms, seconds) = (progress.msms(), progress.busy_us.max(1) as f32 / 1e6);
        if msms < 0.05 {
            return;
        }
        let by_piece = &mut self.by_piece[progress.piece as usize];
        if let Some(typical) = by_piece.value() {
            slowness.observe(msms, seconds / typical);
        }
        for window in [by_piece, &mut self.by_round[progress.piece.round() as usize], &mut self.overall] {
            window.push(seconds / msms);
        }
    }
}

/// A worker's time for a piece over a typical worker's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slowness {
    recent: f32,
    standing: f32,
    was_observed: bool,
    was_silent: bool,
}

impl Default for Slowness {
    fn default() -> Slowness {
        Slowness { recent: 1.0, standing: 1.0, was_observed: false, was_silent: false }
    }
}

impl Slowness {
    /// Over its last report or two: what the rest of this round will be like.
    pub fn recent(&self) -> f32 {
        self.recent
    }

    /// Over its last batch or so: what the next will be like.
    pub fn standing(&self) -> f32 {
        self.standing
    }

    /// Its next report will span a stall. One stall says little of the future, though many do.
    pub fn note_silence(&mut self) {
        self.was_silent = true;
    }

    /// Its standing, if it has worked since the last batch ended.
    pub fn observed(&self) -> Option<f32> {
        self.was_observed.then_some(self.standing)
    }

    /// Between batches. Old news fades, so that a worker that was once slow is tried again some day.
    pub fn age(&mut self, middle: f32) {
        if std::mem::take(&mut self.was_observed) {
            self.standing /= middle;
        } else {
            self.standing += (1.0 - self.standing) * 0.03;
        }
        self.recent = self.standing;
    }

    fn observe(&mut self, msms: f32, beats: f32) {
        let most = if std::mem::take(&mut self.was_silent) { 2.0 * self.recent } else { 10.0 };
        let ratio = (beats / msms).clamp(0.1, most.clamp(0.1, 10.0));
        let weight = msms * ratio.max(1.0);
        // Geometric means, since twice as fast and twice as slow should cancel.
        self.recent *= (ratio / self.recent).powf(weight / (weight + 1.0));
        self.standing *= (ratio / self.standing).powf(weight / (weight + 8.0));
        self.was_observed = true;
    }
}
