//! The inverse FFT on points, which takes `[τ^j]` to `[L_j(τ)]`.
//!
//! It is Stockham's form: each pass reads one array and writes another, in natural order. Before a pass, row k holds
//! output k of the transforms of each subsequence. The pass joins each subsequence in the row's first half, which is
//! the even part, with its partner in the second half:
//!
//! ```text
//! next[k] = even[k] + w^k·odd[k]          next[k + rows] = even[k] - w^k·odd[k]
//! ```
//!
//! Nearly all the time goes into the products by `w^k`. The factor 1/n rides on those of the first subsequence, so that
//! it needs no pass of its own.

use ark_ff::{FftField, Field};
use rayon::prelude::*;

use super::multiply;
use crate::backend::kernels;
use crate::element::halves::Lattice;
use crate::interface::batch::{Addition, Ahead, Batch, pad, reduce, scratch};
use crate::interface::points::JOB_POINTS_MAX;
use crate::{Bases, Group};

impl<G: Group> Bases<G> {
    /// Reads the points as rows of `columns`, and takes the inverse FFT down each column. They must be in the subgroup.
    ///
    /// # Panics
    /// Unless the number of rows is a power of two that the field has a root of unity for.
    pub fn inverse_fft(mut self, columns: usize) -> Self {
        let len = self.len() / columns;
        assert!(len.is_power_of_two() && len * columns == self.len(), "{} points in {columns} columns", self.len());
        if len == 1 {
            return self;
        }
        let lattice = Lattice::new::<G>();
        let scale = G::ScalarField::ONE / G::ScalarField::from(len as u64);
        self.points_mut()[..columns].par_chunks_mut(JOB_POINTS_MAX).for_each(|points| {
            multiply::<G>(points, &vec![scale; points.len()], &lattice);
        });

        let mut next = Self::zeroed(self.len());
        for rows in (0..len.ilog2()).map(|pass| 1usize << pass) {
            let root = G::ScalarField::get_root_of_unity(2 * rows as u64).expect("the field has this root of unity");
            let half_row = self.len() / (2 * rows);
            let step = G::ScalarField::ONE / root;
            let pass = Pass::<G> { from: &self.points, half_row, columns, step, scale, lattice: &lattice };
            let (sums, differences) = next.points_mut().split_at_mut(rows * half_row);
            let jobs = sums.par_chunks_mut(JOB_POINTS_MAX).zip(differences.par_chunks_mut(JOB_POINTS_MAX));
            jobs.enumerate().for_each(|(job, (sums, differences))| pass.run(job * JOB_POINTS_MAX, sums, differences));
            std::mem::swap(&mut self, &mut next);
        }
        self
    }
}

struct Pass<'a, G: Group> {
    from: &'a [G::Point],
    half_row: usize,
    columns: usize,
    /// w.
    step: G::ScalarField,
    /// 1/n.
    scale: G::ScalarField,
    lattice: &'a Lattice,
}

impl<G: Group> Pass<'_, G> {
    /// Does the butterflies from number `first` on, one for each sum.
    fn run(&self, first: usize, sums: &mut [G::Point], differences: &mut [G::Point]) {
        let mut odd = Vec::with_capacity(sums.len());
        let mut twiddles = Vec::with_capacity(sums.len());
        let mut twiddle = self.step.pow([(first / self.half_row) as u64]);
        for (butterfly, sum) in (first..).zip(sums.iter_mut()) {
            let place = butterfly % self.half_row;
            let even_at = 2 * (butterfly - place) + place;
            *sum = self.from[even_at];
            odd.push(self.from[even_at + self.half_row]);
            twiddles.push(if place < self.columns { twiddle * self.scale } else { twiddle });
            if place + 1 == self.half_row {
                twiddle *= self.step;
            }
        }

        // Only row 0 has twiddles of 1, and they follow its scaled ones.
        let scaled = self.columns.saturating_sub(first).min(odd.len());
        let later_rows = self.half_row.saturating_sub(first).min(odd.len());
        for range in [0..scaled, later_rows..odd.len()].into_iter().filter(|range| !range.is_empty()) {
            multiply::<G>(&mut odd[range.clone()], &twiddles[range], self.lattice);
        }

        differences.copy_from_slice(sums);
        let kernels = kernels::<G>();
        let scratch = &mut scratch::<G>(kernels);
        for (sums, subtract) in [(sums, false), (differences, true)] {
            let mut additions = (0..odd.len()).map(|index| Addition::new(index, index, subtract)).collect();
            pad(&mut additions);
            let groups = additions.as_chunks().0;
            Batch { sums, bases: &odd, groups, base_groups: groups.len(), scratch, ahead: Ahead::default() }
                .run(kernels);
            reduce::<G>(sums);
        }
    }
}
