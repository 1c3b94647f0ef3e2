//! Long vectors of scalars, and the pool that their memory comes from.
//!
//! In a virtual machine the first touch of a page can cost more than a whole transform of what it holds. So a freed
//! column's memory is kept for the next of its length. Beyond the bound of [`trim_columns`], the pool grows only when it
//! has no spare memory of any length.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{fmt, mem, slice};

use rayon::prelude::*;

use crate::Scalar;
use crate::buffer::{Buffer, Line, MAPPED_BYTES_MIN, note_freed_for_good};
use crate::interface::ROWS_PER_TASK;

/// Shorter columns are left to the allocator. So are those whose length is no power of two, and may never recur.
const POOLED_ROWS_MIN: usize = 1 << 12;

/// On both curves.
const SCALAR_BYTES: usize = size_of::<Line>() / 2;

/// By the columns' length.
static POOLS: Mutex<BTreeMap<usize, Pool>> = Mutex::new(BTreeMap::new());

/// What the pool was last trimmed to.
static BYTES_MAX: AtomicUsize = AtomicUsize::new(0);

/// The memory of the columns of one length.
#[derive(Default)]
struct Pool {
    /// The memory of freed columns.
    spares: Vec<Buffer<Line>>,
    in_use: usize,
}

impl Pool {
    fn columns(&self) -> usize {
        self.in_use + self.spares.len()
    }
}

/// A vector of scalars of fixed length. It derefs to a slice, which is what every kernel reads.
pub struct Column<F: Scalar> {
    lines: Buffer<Line>,
    len: usize,
    field: PhantomData<F>,
}

impl<F: Scalar> Column<F> {
    /// A column of zeros.
    pub fn zeros(len: usize) -> Self {
        Self::from_fn(len, |_| F::ZERO)
    }

    /// A copy of `values`.
    pub fn from_slice(values: &[F]) -> Self {
        Self::from_fn(values.len(), |row| values[row])
    }

    /// The column of `value(row)`, filled by all threads.
    pub fn from_fn(len: usize, value: impl Fn(usize) -> F + Sync) -> Self {
        Self::starting_with(len, len, value)
    }

    /// A column of `len` whose first `filled` rows are `value(row)`. The others are [stale](Column::stale).
    pub(crate) fn starting_with(len: usize, filled: usize, value: impl Fn(usize) -> F + Sync) -> Self {
        let mut column = Self::stale(len);
        column[..filled].par_chunks_mut(ROWS_PER_TASK).enumerate().for_each(|(task, cells)| {
            cells.iter_mut().zip(task * ROWS_PER_TASK..).for_each(|(cell, row)| *cell = value(row));
        });
        column
    }

    /// Grows the pool until it has memory for `count` columns of `len` rows, in use or spare, and touches every page.
    /// Columns of other lengths that are in use count towards that, by their size.
    pub fn reserve(len: usize, count: usize) {
        let rows_of =
            |(&its_len, pool): (&usize, &Pool)| its_len * if its_len == len { pool.columns() } else { pool.in_use };
        let is_short = || pools().iter().map(rows_of).sum::<usize>() + len <= count * len;
        while is_pooled(len) && is_short() {
            release_other_lengths(&mut pools(), len, BYTES_MAX.load(Ordering::Relaxed));
            let mut lines = Buffer::zeroed(len / 2);
            lines.par_chunks_mut(ROWS_PER_TASK).for_each(bytemuck::fill_zeroes);
            pools().entry(len).or_default().spares.push(lines);
        }
    }

    /// A column that holds whatever its memory last held, for a kernel that overwrites all of it.
    pub(crate) fn stale(len: usize) -> Self {
        const { assert!(size_of::<F>() == SCALAR_BYTES) };
        let mut spare = None;
        if is_pooled(len) {
            let mut pools = pools();
            spare = pools.entry(len).or_default().spares.pop();
            if spare.is_none() {
                release_other_lengths(&mut pools, len, BYTES_MAX.load(Ordering::Relaxed));
            }
            pools.entry(len).or_default().in_use += 1;
        }
        Self { lines: spare.unwrap_or_else(|| Buffer::zeroed(len.div_ceil(2))), len, field: PhantomData }
    }

    /// The column's memory, for a kernel that only borrows it from the pool.
    pub(crate) fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.lines)
    }

    pub(crate) fn bytes_mut(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.lines)
    }
}

/// Gives the memory of all freed columns back to the system.
pub fn release_spare_columns() {
    trim_columns(0);
}

/// Gives the memory of freed columns back to the system, until the pool holds at most `bytes_max` or has none to spare.
/// Within that bound it then keeps columns of every length, so that circuits which take turns touch no new pages.
pub fn trim_columns(bytes_max: usize) {
    let mut pools = pools();
    BYTES_MAX.store(bytes_max, Ordering::Relaxed);
    let excess = bytes_of(&pools).saturating_sub(bytes_max);
    release(pools.iter_mut(), excess);
}

/// Makes up for the part of a new column of `len` rows that is beyond `bytes_max`, as far as there are spare ones of
/// other lengths.
fn release_other_lengths(pools: &mut BTreeMap<usize, Pool>, len: usize, bytes_max: usize) {
    let excess = (len * SCALAR_BYTES).saturating_sub(bytes_max.saturating_sub(bytes_of(pools)));
    release(pools.iter_mut().filter(|(other, _)| **other != len), excess);
}

fn bytes_of(pools: &BTreeMap<usize, Pool>) -> usize {
    pools.iter().map(|(len, pool)| len * SCALAR_BYTES * pool.columns()).sum()
}

/// Frees at least `bytes` of spare columns, or all of them.
fn release<'a>(pools: impl Iterator<Item = (&'a usize, &'a mut Pool)>, mut bytes: usize) {
    for (len, pool) in pools {
        let count = bytes.div_ceil(len * SCALAR_BYTES).min(pool.spares.len());
        pool.spares.truncate(pool.spares.len() - count);
        if len * SCALAR_BYTES < MAPPED_BYTES_MIN {
            note_freed_for_good(count * len * SCALAR_BYTES);
        }
        bytes = bytes.saturating_sub(count * len * SCALAR_BYTES);
    }
}

fn is_pooled(len: usize) -> bool {
    len >= POOLED_ROWS_MIN && len.is_power_of_two()
}

fn pools() -> MutexGuard<'static, BTreeMap<usize, Pool>> {
    POOLS.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<F: Scalar> Drop for Column<F> {
    fn drop(&mut self) {
        if is_pooled(self.len) {
            let mut pools = pools();
            let pool = pools.entry(self.len).or_default();
            pool.in_use -= 1;
            pool.spares.push(mem::replace(&mut self.lines, Buffer::zeroed(0)));
        }
    }
}

impl<F: Scalar> Deref for Column<F> {
    type Target = [F];

    #[inline]
    fn deref(&self) -> &[F] {
        // SAFETY: a scalar is four words and nothing else, so any bytes are a valid one. The lines are initialised,
        // aligned, and hold at least `len` scalars.
        unsafe { slice::from_raw_parts(self.lines.as_ptr().cast(), self.len) }
    }
}

impl<F: Scalar> DerefMut for Column<F> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [F] {
        // SAFETY: as in `deref`.
        unsafe { slice::from_raw_parts_mut(self.lines.as_mut_ptr().cast(), self.len) }
    }
}

impl<F: Scalar> Clone for Column<F> {
    fn clone(&self) -> Self {
        Self::from_slice(self)
    }
}

impl<F: Scalar> PartialEq for Column<F> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<F: Scalar> fmt::Debug for Column<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT: usize = POOLED_ROWS_MIN;
    const LONG: usize = 4 * SHORT;

    /// How many of eight spare long columns are left once eight short ones are in use.
    fn long_spares_left(long_columns_max: usize) -> usize {
        let spares = Vec::from_iter((0..8).map(|_| Buffer::zeroed(LONG / 2)));
        let mut pools = BTreeMap::from([(LONG, Pool { spares, in_use: 0 })]);
        for _ in 0..8 {
            release_other_lengths(&mut pools, SHORT, long_columns_max * LONG * SCALAR_BYTES);
            pools.entry(SHORT).or_default().in_use += 1;
        }
        pools[&LONG].spares.len()
    }

    #[test]
    fn short_columns_free_only_the_long_ones_that_are_beyond_the_bound() {
        assert_eq!([10, 9, 8].map(long_spares_left), [8, 7, 6]);
    }
}
