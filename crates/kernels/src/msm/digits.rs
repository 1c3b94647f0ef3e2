//! Scalars, recoded so that any window's signed digits can be read in bulk.

use std::ops::Range;

use rayon::prelude::*;

use super::plan::Windows;
use crate::interface::Kernels;
use crate::interface::batch::Addition;
use crate::interface::digits::{BLOCK_LEN, Block, RUN_LEN, Window};
use crate::{Column, Scalar};

/// Each scalar's representative nearest zero, plus the windows' bias. Small negative values so get few digits too.
pub(crate) struct Digits<F: Scalar> {
    /// The blocks. A column is only their memory, so that the two share a pool.
    memory: Column<F>,
    windows: Windows,
    len: usize,
    kernels: &'static dyn Kernels<F::Group>,
}

/// Where a window's points and its buckets start in their arrays.
#[derive(Clone, Copy)]
pub(crate) struct Offsets {
    pub source: usize,
    pub target: usize,
}

impl<F: Scalar> Digits<F> {
    /// Recodes the first `len` scalars. The memory is for all of them, since the pool has columns of that size.
    pub(crate) fn new(scalars: &[F], len: usize, windows: Windows, kernels: &'static dyn Kernels<F::Group>) -> Self {
        let (memory, scalars) = (Column::stale(scalars.len().next_multiple_of(BLOCK_LEN)), &scalars[..len]);
        let (mut digits, bias) = (Self { memory, windows, len: scalars.len(), kernels }, windows.bias());
        digits.blocks_mut().par_iter_mut().zip(scalars.par_chunks(BLOCK_LEN)).for_each(|(block, scalars)| {
            kernels.recode(scalars, bias, block);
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

    /// Lists an addition for each scalar of a run whose digit d in `window` is not zero. Its source is `first.source`
    /// plus the scalar's index, and its target `first.target + |d| - 1`.
    pub(crate) fn list(&self, run: Range<usize>, window: usize, first: Offsets, list: &mut Vec<Addition>) {
        let (block, span) = (&self.blocks()[run.start / BLOCK_LEN], self.windows.span(window));
        let row = |bit: usize| &block[bit / 32][run.start % BLOCK_LEN..][..run.len()];
        let window = Window { low: row(span.start), high: row(span.end - 1), shift: span.start % 32, bits: span.len() };
        self.kernels.list_digits(&window, first.source + run.start, first.target, list);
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
