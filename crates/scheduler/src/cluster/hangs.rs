//! The hard limit behind every piece.
//!
//! A worker whose compute thread hangs still answers probes, and a broken one may report progress for ever. So only a
//! delivered piece counts here. A worker that has owed one for too long is taken for hung: its pieces and slices go to
//! others, without any ration. That is only a guess, so it stays asked for one piece, and is trusted again if it delivers.

use std::time::Duration;

use tutti_work::{Piece, Round};

use super::{Cluster, WorkerId};
use crate::{Note, RunId, cost};

/// The limit is this many times what a typical worker needs for a witness, and then for the piece from nothing.
const LIMIT_FACTOR: f32 = 4.0;
/// While most slices are not done either, the cause is likelier to be shared, and the limit is this many times longer.
const SHARED_DELAY_FACTOR: u32 = 4;
/// Below this, a delay may be only the host's scheduler.
const LIMIT_MIN: Duration = Duration::from_secs(1);

impl Cluster {
    /// Adds `elapsed` to the time of each worker that owes the batch of this rank a piece, and judges them by it.
    pub fn find_hung(&mut self, elapsed: Duration, rank: u64, round: Round, are_most_done: bool) {
        for id in self.ids() {
            let Some(piece) = self[id].next_piece(rank).filter(|_| self[id].is_responsive()) else { continue };
            self[id].owing += elapsed;
            let factor = if are_most_done { 1 } else { SHARED_DELAY_FACTOR };
            if self[id].owing > self.piece_limit(piece, round) * factor {
                self[id].hung = true;
                self.has_new_silence = true;
                self.placement.is_stale = true;
                self.note(Note::Hung { worker: self.name(id) });
            }
        }
    }

    /// Takes a piece as a sign of life, unless the worker is only repeating itself unasked.
    pub fn note_delivery(&mut self, id: WorkerId, run: RunId, piece: Piece) {
        let Some(run) = self[id].run_mut(run) else { return };
        if run.delivered.contains(piece) && !run.urgent.contains(piece) {
            return;
        }
        run.delivered = run.delivered | piece;
        self[id].owing = Duration::ZERO;
        self[id].marks = 0;
        if std::mem::take(&mut self[id].hung) {
            self.placement.is_stale = true;
            self.note(Note::Woke { worker: self.name(id) });
        }
    }

    fn piece_limit(&self, piece: Piece, round: Round) -> Duration {
        let witness = self.pace.beat_for(Piece::A).mul_f32(cost::from_cold(Piece::A.into()));
        let from_cold = self.pace.beat(round).mul_f32(cost::from_cold(piece.into()));
        (witness + from_cold).mul_f32(LIMIT_FACTOR).max(LIMIT_MIN)
    }
}
