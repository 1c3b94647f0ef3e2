//! What a prover holds in its [`Budget`](crate::Budget). A run needs only its witness and `z`, and all else is a cache.
//!
//! A cache is filled by a task that would have had to work it out anyway, so losing one costs only NTTs, and none
//! changes an answer. Each lives in whatever it belongs to, and goes with that:
//!
//! | Belongs to | Caches | Module |
//! |---|---|---|
//! | a key | its shifted copies | [`shifted`] |
//! | a slice and its key | the sums of its wires' points in those | [`shifted_sets`] |
//! | a circuit, a template or a slice | fixed polynomials on cosets | [`loaded`], [`fixed_cache`] |
//! | a template and one `α` | the same on the coset of `α`, and the Lagrange polynomials there | [`at_alpha`] |
//! | a run | its own polynomials on cosets, and the parts of its quotient | [`super::run`] |
//! | a task | coefficients, from one coset to the next | [`cosets`] |
//!
//! [`worth`] says what each saves, and the budget keeps those that save the most. Circuits that differ only in constants
//! have their templates' and slices' caches in common, through [`sharing`].

pub mod at_alpha;
pub mod cosets;
mod fixed_cache;
pub mod loaded;
mod sharing;
mod shifted;
mod shifted_sets;
pub mod sizes;
pub mod worth;

use std::sync::Arc;

use super::rounds::basis::OnCoset;

/// A polynomial on each of a list of cosets.
pub type OnCosets<F> = Vec<Arc<OnCoset<F>>>;
