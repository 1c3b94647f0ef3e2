//! Scalars, recoded so that any window's signed digits can be read in bulk.

use std::ops::Range;

use ark_ff::{BigInt, BigInteger};
use rayon::prelude::*;

use super::batch::{Addition, BATCH_LEN};
use super::plan::Windows;
use crate::{Backend, Column, Scalar};

/// The scalars in a block: one batch fetches the rows that the next will read.
pub(crate) const BLOCK_LEN: usize = BATCH_LEN;

/// Digits are read for a multiple of this many scalars at a time.
pub(crate) const RUN_LEN: usize = 16;

/// Row k holds bits 32 k to 32 k + 31 of each scalar, so that a window reads at most two rows.
pub(crate) type Block = [[u32; BLOCK_LEN]; 8];

/// Each scalar's representative nearest zero, plus the windows' bias. Small negative values so get few digits too.
pub(crate) struct Digits<F: Scalar> {
    /// The blocks. A column is only their memory, so that the two share a pool.
    memory: Column<F>,
    windows: Windows,
    len: usize,
    backend: Backend,
}

/// Where a window lies in some scalars: its digit is the `bits` bits at `shift` of `high:low`, less half the window.
pub(crate) struct Window<'a> {
    pub low: &'a [u32],
    pub high: &'a [u32],
    pub shift: usize,
    pub bits: usize,
}

impl<F: Scalar> Digits<F> {
    /// Recodes the first `len` scalars. The memory is for all of them, since the pool has columns of that size.
    pub(crate) fn new(scalars: &[F], len: usize, windows: Windows, backend: Backend) -> Self {
        let (memory, scalars) = (Column::stale(scalars.len().next_multiple_of(BLOCK_LEN)), &scalars[..len]);
        let (mut digits, bias) = (Self { memory, windows, len: scalars.len(), backend }, windows.bias());
        digits.blocks_mut().par_iter_mut().zip(scalars.par_chunks(BLOCK_LEN)).for_each(|(block, scalars)| {
            let done = match backend {
                #[cfg(target_arch = "x86_64")]
                Backend::Ifma => crate::ifma::digits::recode(scalars, bias, block),
                _ => 0,
            };
            for index in done..scalars.len().next_multiple_of(RUN_LEN) {
                let words: [u32; 8] = bytemuck::cast(recode(scalars.get(index).unwrap_or(&F::ZERO), bias).0);
                block.iter_mut().zip(words).for_each(|(row, word)| row[index] = word);
            }
        });
        digits
    }

    pub(crate) fn windows(&self) -> Windows {
        self.windows
    }

    /// The number of scalars.
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// The scalars of some blocks, in runs of at most `run_len`, a power of two from [`RUN_LEN`] to [`BLOCK_LEN`].
    pub(crate) fn runs(&self, blocks: Range<usize>, run_len: usize) -> impl Iterator<Item = Range<usize>> + use<F> {
        let end = self.len.next_multiple_of(RUN_LEN).min(blocks.end * BLOCK_LEN);
        (blocks.start * BLOCK_LEN..end).step_by(run_len).map(move |start| start..end.min(start + run_len))
    }

    /// Lists an addition for each scalar of a run whose digit d in `window` is not zero. Its source is the scalar's
    /// index, and its target `first_target + |d| - 1`.
    pub(crate) fn list(&self, run: Range<usize>, window: usize, first_target: usize, list: &mut Vec<Addition>) {
        let (block, span) = (&self.blocks()[run.start / BLOCK_LEN], self.windows.span(window));
        let row = |bit: usize| &block[bit / 32][run.start % BLOCK_LEN..][..run.len()];
        let window = Window { low: row(span.start), high: row(span.end - 1), shift: span.start % 32, bits: span.len() };
        match self.backend {
            #[cfg(target_arch = "x86_64")]
            Backend::Ifma => crate::ifma::digits::list(&window, run.start, first_target, list),
            _ => list.extend(window.low.iter().zip(window.high).zip(run).filter_map(|((&low, &high), index)| {
                let field = (u64::from(high) << 32 | u64::from(low)) >> window.shift & ((1 << window.bits) - 1);
                let digit = field as isize - (1 << (window.bits - 1));
                (digit != 0).then(|| Addition::new(first_target + digit.unsigned_abs() - 1, index, digit < 0))
            })),
        }
    }

    /// The rows that `window` reads in a block, or nothing past the last block.
    pub(crate) fn rows(&self, block: usize, window: usize) -> &[u32] {
        let span = self.windows.span(window);
        self.blocks().get(block).map_or(&[], |block| block[span.start / 32..span.end.div_ceil(32)].as_flattened())
    }

    /// Wipes digits that are secret, before their memory goes back to the pool.
    pub(crate) fn wipe(mut self) {
        self.blocks_mut().par_iter_mut().for_each(|block| block.as_flattened_mut().fill(0));
        std::hint::black_box(&self);
    }

    fn blocks(&self) -> &[Block] {
        bytemuck::cast_slice(self.memory.bytes())
    }

    fn blocks_mut(&mut self) -> &mut [Block] {
        bytemuck::cast_slice_mut(self.memory.bytes_mut())
    }
}

fn recode<F: Scalar>(scalar: &F, bias: BigInt<4>) -> BigInt<4> {
    let mut value = scalar.into_bigint();
    if value > F::MODULUS_MINUS_ONE_DIV_TWO {
        value.sub_with_borrow(&F::MODULUS);
    }
    value.add_with_carry(&bias);
    value
}
