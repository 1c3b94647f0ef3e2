//! Many multiples of the generator: each is a sum of points from a table, one for each digit of its scalar.

use std::iter::{repeat, successors};
use std::mem::replace;

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::Projective;
use ark_ff::{AdditiveGroup, PrimeField};
use rayon::prelude::*;

use super::digits::{Digits, Offsets};
use super::plan::Windows;
use super::sort;
use super::sums::{Sets, add_pairs, add_up};
use crate::buffer::Buffer;
use crate::interface::Kernels;
use crate::interface::batch::Term;
use crate::interface::digits::{Addition, BLOCK_LEN};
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
    /// Makes the table that is best for `len` scalars in all.
    pub(crate) fn new(len: usize) -> Self {
        let kernels = backend::kernels::<G>();
        let windows = Windows::all(G::ScalarField::MODULUS_BIT_SIZE as usize, WINDOW_BITS_MAX)
            .min_by_key(|windows| windows.count * len + TABLE_POINT_COST * windows.buckets())
            .expect("a scalar has several windows");
        Self { kernels, windows, table: table::<G>(windows) }
    }

    /// The generator times each scalar, with coordinates below p.
    pub(crate) fn times(&self, scalars: &[G::ScalarField]) -> Buffer<G::Point> {
        let Self { kernels, windows, ref table } = *self;
        let digits = Digits::new(scalars, scalars.len(), windows, kernels);
        let mut points = Buffer::zeroed(scalars.len());
        points.par_chunks_mut(BLOCK_LEN).enumerate().for_each(|(block, sums)| {
            // A digit names a point of the table, which is added to its scalar's sum: an MSM's additions, reversed.
            let mut additions = Vec::with_capacity(windows.count * BLOCK_LEN);
            for (run, window) in digits.runs(block..block + 1, BLOCK_LEN).flat_map(|run| repeat(run).zip(0..windows.count)) {
                digits.list(run, window, Offsets { source: 0, target: window << windows.bucket_bits() }, &mut additions);
            }
            for Addition { target, term } in &mut additions {
                let point = replace(target, (term.index() % BLOCK_LEN) as u32);
                *term = Term::new(point as usize, term.is_negative());
            }
            let list = |consume: &mut dyn FnMut(&[_])| additions.chunks(sort::RUN_LEN).for_each(consume);
            let terms = &mut vec![Term::new(0, false); additions.len()];
            sort::by_target(sums.len(), list, terms, |bounds, terms| {
                add_up::<G>(Sets { points: table, bounds, terms }, sums);
            });
        });
        digits.wipe();
        points
    }
}

/// For each window, the generator times the window's weight times 1, 2, 3 and so on.
fn table<G: Group>(windows: Windows) -> Buffer<G::Point> {
    let bits = windows.bucket_bits();
    let doublings = successors(Some(Projective::from(G::GENERATOR)), |point| Some(point.double()));
    let doublings = Projective::normalize_batch(&doublings.take(windows.bits + 1).collect::<Vec<_>>());
    let mut table = Buffer::zeroed(windows.count << bits);
    table.par_chunks_mut(1 << bits).enumerate().for_each(|(window, multiples)| {
        for (bit, power) in doublings[windows.span(window)].iter().enumerate() {
            // Multiple 2^bit is given, and each one between 2^(bit - 1) and it is a smaller one plus 2^(bit - 1).
            let (last, half) = ((1 << bit) - 1, (1 << bit) / 2);
            multiples[last] = G::store(power);
            let (known, new) = multiples[..last].split_at_mut(half);
            add_pairs::<G>(known, |smaller| [smaller, half - 1].map(|index| Term::new(index, false)), new);
        }
    });
    table
}
