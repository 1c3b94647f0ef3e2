//! Many multiples of the generator: each is a sum of points from a table, one for each digit of its scalar.

use std::iter::successors;
use std::mem::{replace, swap};
use std::ops::Range;

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::Projective;
use ark_ff::{AdditiveGroup, PrimeField};
use rayon::prelude::*;

use super::digits::{Digits, Offsets};
use super::plan::Windows;
use crate::buffer::Buffer;
use crate::interface::Kernels;
use crate::interface::batch::{Addition, Ahead, Batch, pad, reduce, scratch};
use crate::interface::digits::BLOCK_LEN;
use crate::{Group, backend};

/// Keeps the table to 17 MiB on BN254.
const WINDOW_BITS_MAX: usize = 15;

/// What a point of the table costs, in additions: it is also new memory, and crowds the caches.
const TABLE_POINT_COST: usize = 8;

/// Multiplies the generator.
pub(crate) struct Multiplier<G: Group> {
    kernels: &'static dyn Kernels<G>,
    windows: Windows,
    table: Buffer<G::Point>,
}

impl<G: Group> Multiplier<G> {
    /// Makes the table that is best for `len` scalars in all, of those within `table_bytes_max`.
    pub(crate) fn new(len: usize, table_bytes_max: usize) -> Self {
        let kernels = backend::kernels::<G>();
        let windows = Windows::all(G::ScalarField::MODULUS_BIT_SIZE as usize, WINDOW_BITS_MAX)
            .filter(|windows| (windows.count << windows.bucket_bits()) * size_of::<G::Point>() <= table_bytes_max)
            .min_by_key(|windows| windows.count * len + TABLE_POINT_COST * windows.buckets())
            .expect("a table of the narrowest windows fits");
        Self { kernels, windows, table: table::<G>(windows, kernels) }
    }

    /// The generator times each scalar, with coordinates below p.
    pub(crate) fn times(&self, scalars: &[G::ScalarField]) -> Buffer<G::Point> {
        let Self { kernels, windows, ref table } = *self;
        let digits = Digits::new(scalars, scalars.len(), windows, kernels);
        let mut points = Buffer::zeroed(scalars.len());
        points.par_chunks_mut(BLOCK_LEN).enumerate().for_each_init(
            || scratch(kernels),
            |scratch, (block, sums)| {
                let run = digits.runs(block..block + 1, BLOCK_LEN).next().expect("a block is not empty");
                let list = |window, list: &mut _| list_from_table(&digits, run.clone(), window, windows, list);
                let (mut filled, mut additions, mut next) = (vec![false; sums.len()], Vec::new(), Vec::new());
                list(0, &mut next);
                for window in 0..windows.count {
                    swap(&mut additions, &mut next);
                    list(window + 1, &mut next);
                    if !filled.iter().fold(true, |all, filled| all & filled) {
                        additions.retain(|addition| {
                            let was_filled = replace(&mut filled[addition.target()], true);
                            if !was_filled {
                                addition.copy::<G>(table, &mut sums[addition.target()]);
                            }
                            was_filled
                        });
                    }
                    pad(&mut additions);
                    let (groups, ahead) = (additions.as_chunks().0, Ahead { additions: &next, words: &[] });
                    Batch { sums, bases: table, groups, base_groups: groups.len(), scratch, ahead }.run(kernels);
                }
                reduce::<G>(sums);
            },
        );
        digits.wipe();
        points
    }
}

/// Lists the additions of a window's table points to the sums of one block: none past the last window.
fn list_from_table<F: crate::Scalar>(
    digits: &Digits<F>,
    run: Range<usize>,
    window: usize,
    windows: Windows,
    list: &mut Vec<Addition>,
) {
    list.clear();
    if window < windows.count {
        digits.list(
            run,
            window,
            0..1 << windows.bucket_bits(),
            Offsets { source: 0, target: window << windows.bucket_bits() },
            list,
        );
    }
    for addition in list {
        *addition = Addition::new(addition.source() % BLOCK_LEN, addition.target(), addition.subtracts());
    }
}

/// For each window, the generator times the window's weight times 1, 2, 3 and so on.
fn table<G: Group>(windows: Windows, kernels: &'static dyn Kernels<G>) -> Buffer<G::Point> {
    let bits = windows.bucket_bits();
    let doublings = successors(Some(Projective::from(G::GENERATOR)), |point| Some(point.double()));
    let doublings = Projective::normalize_batch(&doublings.take(windows.bits + 1).collect::<Vec<_>>());
    let mut table = Buffer::zeroed(windows.count << bits);
    table.par_chunks_mut(1 << bits).enumerate().for_each_init(
        || scratch(kernels),
        |scratch, (window, sums)| {
            let span = windows.span(window);
            for (bit, power) in doublings[span.clone()].iter().enumerate() {
                // Multiple 2^bit is given, and each one between 2^(bit - 1) and it is a smaller one plus 2^(bit - 1).
                let (last, half) = ((1 << bit) - 1, (1 << bit) / 2);
                sums[last] = G::store(power);
                sums.copy_within(..last - half, half);
                let mut additions = (half..last).map(|target| Addition::new(target, half - 1, false)).collect();
                pad(&mut additions);
                let (groups, ahead) = (additions.as_chunks().0, Ahead::default());
                Batch { sums, bases: &[], groups, base_groups: 0, scratch, ahead }.run(kernels);
            }
            reduce::<G>(sums);
        },
    );
    table
}
