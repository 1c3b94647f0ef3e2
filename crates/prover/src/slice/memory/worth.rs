//! What each cache is worth: the NTTs that it saves, for each column that it takes. Passes over the rows are counted as
//! the NTTs that take as long.
//!
//! A cache that many runs read counts once for each. So does the room for one that a task *hands over* to the next task
//! of its thread, since that room then serves run after run.

use crate::slice::rounds::quotient::{FixedPolynomial, LOW_COSETS};

/// Shifted copies of a key save much less than this in one batch, but take as long as a whole slice to make again. So
/// they give way to the parts of a quotient, but not to a stand-in's wires.
pub const SHIFTED_KEY: f32 = 2.0;

/// The Lagrange polynomials at `α` take a batch inversion.
pub const LAGRANGES: f32 = 0.5;

/// The fifth powers on three cosets, given their selectors there.
const FIFTH_POWERS_NTTS: f32 = 2.5;
/// `Qa5` and `Qb5` on three cosets.
const FIFTH_SELECTORS_NTTS: f32 = 8.0;
/// `H_3` and `H_4`, or the three residues, with the fixed polynomials cached.
const QUOTIENT_TASK_NTTS: f32 = 25.0;
/// The residue at `α`: nine NTTs and the formulas.
const RESIDUE_NTTS: f32 = 14.0;
/// A template's polynomials on the coset of `α`.
const FIXED_AT_ALPHA_NTTS: f32 = 19.0;

/// A polynomial on so many cosets takes one NTT for each, and one for its coefficients.
pub fn of_cosets(cosets: usize) -> f32 {
    (1 + cosets) as f32 / cosets as f32
}

pub fn of_fixed(polynomial: FixedPolynomial, cosets: usize) -> f32 {
    if polynomial == FixedPolynomial::FirstRow { LAGRANGES } else { of_cosets(cosets) }
}

/// Without its coefficients, a polynomial is interpolated again for each of its cosets.
pub fn of_coefficients(cosets: usize) -> f32 {
    (cosets - 1) as f32
}

pub fn of_fifth_powers(are_selectors_cached: bool) -> f32 {
    (FIFTH_POWERS_NTTS + if are_selectors_cached { 0.0 } else { FIFTH_SELECTORS_NTTS }) / LOW_COSETS as f32
}

/// Parts of the quotient that have yet to be committed to.
pub fn of_uncommitted_parts(columns: usize) -> f32 {
    QUOTIENT_TASK_NTTS / columns as f32
}

/// What spares the opening its residue: all the parts of the quotient, or their sum. `runs` share the fixed polynomials.
pub fn for_opening(columns: usize, runs: usize) -> f32 {
    (RESIDUE_NTTS + FIXED_AT_ALPHA_NTTS / runs.max(1) as f32) / columns as f32
}

/// `H_3` and `H_4` help the opening only if the residues are kept too, so until those are here they give way to a run
/// that has all five.
pub fn of_high_parts_alone(runs: usize) -> f32 {
    for_opening(6, runs)
}
