//! Tests of the circuit `rollup`, all on the real layout in slices.

mod batches;
mod determined;
pub mod forger;
pub mod rules;

use crate::{Cut, Params};

/// 16 entries of 4 accounts, in 4 branches.
const CUT: Cut = Cut { height: 2, entries_log2: 4, branch_log2: 2 };
pub const DOMAIN: u128 = (1 << 95) - 12_345;

/// Three sizes, of 2, 6 and 11 operations. A plain slice has four places, so two sizes leave some unfed.
pub fn params() -> Params {
    Params { per_slice: Some(2), cut: Some(CUT), sizes: 3, ..Params::new(14, 32, Some(11)).for_rollup() }
}
