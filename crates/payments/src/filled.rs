//! What a slot's witness is made from.

use crate::clock::Clock;
use crate::rules::Move;
use crate::{Checkpoint, DEPTH, Rules};

/// All that a slot's witness is made from.
#[derive(Clone, Copy)]
pub(crate) struct Filled<R: Rules> {
    pub before: Checkpoint<R::Field>,
    /// Before the slot, if the tree is cut.
    pub clock: Clock<R::Field>,
    /// `None` is padding.
    pub played: Option<Played<R>>,
}

/// An operation, and all that it finds in the tree. Arrays have the debit's, and then the credit's.
#[derive(Clone, Copy)]
pub(crate) struct Played<R: Rules> {
    pub moved: Move<R>,
    pub receiver_key_hash: R::Field,
    /// By height. Those below the leaves are zeros.
    pub siblings: [[R::Field; DEPTH]; 2],
    pub gaps: [u32; 2],
}
