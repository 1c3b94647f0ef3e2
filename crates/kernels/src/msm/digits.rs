//! Scalars, recoded so that any window's signed digits can be read in bulk.

use std::ops::Range;

use ark_ff::BigInteger;
use rayon::prelude::*;

use super::plan::Windows;
use crate::interface::Kernels;
use crate::interface::batch::Addition;
use crate::interface::digits::{BLOCK_LEN, Block, RUN_LEN, Window};
use crate::interface::split::{HALF_BITS, Splitter};
use crate::{Column, Scalar};

/// How many scalars [`are_long`] looks at.
const SAMPLE_LEN: usize = 64;

/// Whether at least a quarter of the scalars seem to be of full length. Splitting shorter ones would only cost time.
pub(crate) fn are_long<F: Scalar>(scalars: &[F]) -> bool {
    // An odd step does not keep to one place in a pattern whose length is a power of two.
    let sample = scalars.iter().step_by((scalars.len() / SAMPLE_LEN) | 1);
    let is_long =
        |scalar: &&F| scalar.into_bigint().min((-**scalar).into_bigint()).num_bits() + 16 > F::MODULUS_BIT_SIZE;
    4 * sample.clone().filter(is_long).count() >= sample.len()
}

/// Each scalar's representative nearest zero, or each of its halves, plus the windows' bias. Small negative values so
/// get few digits too. The windows of the second halves are numbered after those of the first.
pub(crate) struct Digits<F: Scalar> {
    /// The blocks. A column is only their memory, so that the two share a pool.
    memory: Column<F>,
    windows: Windows,
    /// The bits of each window, in a block.
    spans: Vec<Range<usize>>,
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
    /// Recodes the scalars, in the memory of a column of `column_len`, which is at least as long.
    pub(crate) fn new(
        scalars: &[F],
        column_len: usize,
        windows: Windows,
        kernels: &'static dyn Kernels<F::Group>,
    ) -> Self {
        assert!(scalars.len() <= column_len, "the digits fit in their column");
        let memory = Column::stale(column_len.next_multiple_of(BLOCK_LEN));
        let span = |window: usize| {
            let (first, span) = (window / windows.count * HALF_BITS, windows.span(window % windows.count));
            first + span.start..first + span.end
        };
        let spans = (0..windows.passes() * windows.count).map(span).collect();
        let (mut digits, bias) = (Self { memory, windows, spans, len: scalars.len(), kernels }, windows.bias());
        let splitter = windows.is_split.then(|| Splitter::new::<F::Group>(bias));
        digits.blocks_mut().par_iter_mut().zip(scalars.par_chunks(BLOCK_LEN)).for_each(|(block, scalars)| {
            match &splitter {
                Some(splitter) => kernels.split(scalars, splitter, block),
                None => kernels.recode(scalars, bias, block),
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

    /// The length of the column that they are in.
    pub(crate) fn column_len(&self) -> usize {
        self.memory.len()
    }

    /// The scalars of some blocks, in runs of at most `run_len`, a power of two from [`RUN_LEN`] to [`BLOCK_LEN`].
    pub(crate) fn runs(&self, blocks: Range<usize>, run_len: usize) -> impl Iterator<Item = Range<usize>> + use<F> {
        let end = self.len.next_multiple_of(RUN_LEN).min(blocks.end * BLOCK_LEN);
        (blocks.start * BLOCK_LEN..end).step_by(run_len).map(move |start| start..end.min(start + run_len))
    }

    /// Lists an addition for each scalar of a run whose digit d in `window` has its bucket, `|d| - 1`, in `band`. Its source
    /// is `first.source` plus the scalar's index, and its target `first.target` plus the bucket's place in the band.
    pub(crate) fn list(
        &self,
        run: Range<usize>,
        window: usize,
        band: Range<usize>,
        first: Offsets,
        list: &mut Vec<Addition>,
    ) {
        let (block, span) = (&self.blocks()[run.start / BLOCK_LEN], &self.spans[window]);
        let row = |bit: usize| &block[bit / 32][run.start % BLOCK_LEN..][..run.len()];
        let window =
            Window { low: row(span.start), high: row(span.end - 1), shift: span.start % 32, bits: span.len(), band };
        self.kernels.list_digits(&window, first.source + run.start, first.target, list);
    }

    /// The rows that `window` reads in a block, or nothing past the last block.
    pub(crate) fn rows(&self, block: usize, window: usize) -> &[u32] {
        let span = &self.spans[window];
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
