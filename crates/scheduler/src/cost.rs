//! What pieces cost, in MSMs of the slice's size.
//!
//! A piece needs some [`Stage`]s, which a run computes once and shares among its pieces, and then some work of its
//! own. The figures only rank plans against each other. A wrong one costs time, never a right answer.

use tutti_work::{Piece, Pieces};

/// Building the witness and checking it.
pub const WITNESS: f32 = 0.5;

/// Bringing a new worker to a slice: sending the input, and reading the key.
pub(crate) const RECRUITING: f32 = 0.3;

/// The most work that a worker does without a word. It is a little over an MSM, so that a piece needs no mark.
pub(crate) const BETWEEN_MARKS: f32 = 1.25;

/// Work that several of a run's pieces share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The wire values.
    Witness,
    /// The running product.
    Product,
    /// The gate's part of the quotient, which needs no challenge.
    Gate,
    /// The rest of the quotient.
    Copies,
}

impl Stage {
    /// The stages that `piece` needs, in the order in which they are computed.
    pub fn of(piece: Piece) -> &'static [Stage] {
        use Stage::*;
        match piece {
            Piece::A | Piece::B | Piece::C => &[Witness],
            Piece::Z | Piece::Audit | Piece::Values => &[Witness, Product],
            Piece::H3 | Piece::H4 => &[Witness, Gate],
            Piece::H0 | Piece::H1 | Piece::H2 | Piece::Opening => &[Witness, Product, Gate, Copies],
        }
    }

    /// What it costs.
    pub fn cost(self) -> f32 {
        match self {
            Stage::Witness => WITNESS,
            Stage::Product => 0.3,
            Stage::Gate => 2.0,
            Stage::Copies => 2.5,
        }
    }
}

/// What `piece` costs once its stages are done.
pub fn own(piece: Piece) -> f32 {
    match piece {
        Piece::Audit => 0.05,
        Piece::Values => 0.2,
        Piece::Opening => 1.2,
        _ => 1.0,
    }
}

/// What `pieces` cost a worker that starts from nothing.
pub fn from_cold(pieces: Pieces) -> f32 {
    Readiness::default().cost(pieces)
}

/// Whether `piece` is an MSM.
pub fn is_msm(piece: Piece) -> bool {
    !matches!(piece, Piece::Values | Piece::Audit)
}

/// How far a run has got, as its reports tell it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Readiness {
    stages: [f32; 4],
    /// The piece last worked on, and how much of its own work is done.
    begun: Option<(Piece, f32)>,
}

impl Readiness {
    /// Counts reported work towards `piece`.
    pub fn advance(&mut self, piece: Piece, mut msms: f32) {
        for &stage in Stage::of(piece) {
            let done = &mut self.stages[stage as usize];
            let step = msms.min(stage.cost() - *done);
            *done += step;
            msms -= step;
        }
        self.begun = Some((piece, self.own_done(piece) + msms));
    }

    /// Takes `piece` as done, and returns what that cost.
    pub fn complete(&mut self, piece: Piece) -> f32 {
        // Until a piece is in, some of it is left, whatever the reports add up to.
        let mut msms = (own(piece) - self.own_done(piece)).max(own(piece) / 10.0);
        for &stage in Stage::of(piece) {
            msms += stage.cost() - std::mem::replace(&mut self.stages[stage as usize], stage.cost());
        }
        self.begun.take_if(|(begun, _)| *begun == piece);
        msms
    }

    /// What `pieces` would cost from here.
    pub fn cost(mut self, pieces: Pieces) -> f32 {
        pieces.iter().map(|piece| self.complete(piece)).sum()
    }

    /// Drops what depends on the challenges after the first `kept`.
    pub fn rewind(&mut self, kept: usize) {
        if kept < 1 {
            self.stages[Stage::Product as usize] = 0.0;
        }
        if kept < 2 {
            self.stages[Stage::Copies as usize] = 0.0;
        }
        self.begun = None;
    }

    fn own_done(&self, piece: Piece) -> f32 {
        self.begun.filter(|(begun, _)| *begun == piece).map_or(0.0, |(_, done)| done)
    }
}
