//! The vocabulary of a distributed proof, shared by those who compute it and those who schedule it.
//!
//! A slice's five replies are cut into [`Piece`]s. A piece is a pure function of the key, the slice's input and the
//! challenges before its round, so any worker can compute any piece alone and gets the same bytes.
//!
//! This crate knows nothing of curves, sockets or clocks: points and scalars are opaque bytes here.

mod piece;
mod round;

pub use piece::{Piece, Pieces};
pub use round::{Challenges, Round, SliceReplies, Verdict};

/// A slice's index in its circuit.
pub type SliceId = u32;
