//! How large a circuit is, and the limits on that.

use serde::{Deserialize, Serialize};

/// A circuit's dimensions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// A slice has `T = 2^rows_log2` rows.
    pub rows_log2: u32,
    /// `M`, a power of two.
    pub slices: u32,
    /// Slices `0..active` need a worker. The others have no gates and no copies, and hold zeros.
    pub active: u32,
    /// Public input `k` is wire A of row `k` of slice 0.
    pub public_inputs: u32,
}

impl Shape {
    /// `T`, the rows of one slice.
    pub fn rows(&self) -> usize {
        1 << self.rows_log2
    }

    /// The shape itself, if it is within SPEC.md's limits.
    pub fn checked(self) -> Result<Self, ShapeError> {
        let Shape { rows_log2, slices, active, public_inputs } = self;
        if !(2..=28).contains(&rows_log2) {
            Err(ShapeError::Rows { rows_log2 })
        } else if !slices.is_power_of_two() || slices > 1 << 20 {
            Err(ShapeError::Slices { slices })
        } else if !(1..=slices).contains(&active) {
            Err(ShapeError::Active { active, slices })
        } else if public_inputs as usize > self.rows() {
            Err(ShapeError::TooFewRows { needed: public_inputs as usize, rows_log2 })
        } else {
            Ok(self)
        }
    }
}

/// Why no circuit has this shape.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum ShapeError {
    #[error("a slice cannot have 2^{rows_log2} rows; choose from 2^2 to 2^28")]
    Rows { rows_log2: u32 },
    #[error("a circuit cannot have {slices} slices; choose a power of two up to 2^20")]
    Slices { slices: u32 },
    #[error("the circuit needs {active} slices and has {slices}; use more slices or larger ones")]
    Active { active: u32, slices: u32 },
    #[error(
        "a slice needs {needed} rows and has 2^{rows_log2}; use slices of 2^{} rows or more",
        .needed.next_power_of_two().ilog2()
    )]
    TooFewRows { needed: usize, rows_log2: u32 },
    #[error(
        "with these slices the circuit can have 1 to {count_max} sizes, not {count}; use fewer sizes, or smaller slices"
    )]
    Sizes { count: u32, count_max: u32 },
}
