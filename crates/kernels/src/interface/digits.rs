//! Scalars that are recoded for reading their signed digits in bulk.

use std::ops::Range;

use super::batch::BATCH_LEN;

/// The scalars in a block: one batch fetches the rows that the next will read.
pub(crate) const BLOCK_LEN: usize = BATCH_LEN;

/// Digits are read for a multiple of this many scalars at a time.
pub(crate) const RUN_LEN: usize = 16;

/// Row k holds bits 32 k to 32 k + 31 of each scalar, so that a window reads at most two rows.
pub(crate) type Block = [[u32; BLOCK_LEN]; 8];

/// Where a window lies in some scalars: its digit is the `bits` bits at `shift` of `high:low`, less half the window.
pub struct Window<'a> {
    pub low: &'a [u32],
    pub high: &'a [u32],
    pub shift: usize,
    pub bits: usize,
    /// Digit d belongs in bucket `|d| - 1`. Only the digits of these buckets are listed, and the first is the first target.
    pub band: Range<usize>,
}
