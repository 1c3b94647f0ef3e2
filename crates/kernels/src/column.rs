//! Long vectors of scalars, and the pool that their memory comes from.
//!
//! In a virtual machine the first touch of a page can cost more than a whole transform of what it holds. So a freed
//! column's memory is kept for the next of its length, and the process holds as many as it ever needed at once.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{fmt, mem, slice};

use rayon::prelude::*;

use crate::Scalar;
use crate::buffer::{Buffer, Line};
use crate::interface::ROWS_PER_TASK;

/// Shorter columns are left to the allocator. So are those whose length is no power of two, and may never recur.
const POOLED_ROWS_MIN: usize = 1 << 12;

/// By the columns' length.
static POOLS: Mutex<BTreeMap<usize, Pool>> = Mutex::new(BTreeMap::new());

/// The memory of the columns of one length.
#[derive(Default)]
struct Pool {
    /// The memory of freed columns.
    spares: Vec<Buffer<Line>>,
    in_use: usize,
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
        let mut column = Self::stale(len);
        column.par_chunks_mut(ROWS_PER_TASK).enumerate().for_each(|(task, cells)| {
            cells.iter_mut().zip(task * ROWS_PER_TASK..).for_each(|(cell, row)| *cell = value(row));
        });
        column
    }

    /// Grows the pool until it has memory for `count` columns of `len` rows, in use or spare, and touches every page.
    pub fn reserve(len: usize, count: usize) {
        let is_short = || pools().get(&len).map_or(0, |pool| pool.in_use + pool.spares.len()) < count;
        while is_pooled(len) && is_short() {
            let mut lines = Buffer::zeroed(len / 2);
            lines.par_chunks_mut(ROWS_PER_TASK).for_each(bytemuck::fill_zeroes);
            pools().entry(len).or_default().spares.push(lines);
        }
    }

    /// Gives spare memory back to the system, until the pool has at most `count` columns of `len` rows or no spare.
    pub fn trim(len: usize, count: usize) {
        if let Some(pool) = pools().get_mut(&len) {
            pool.spares.truncate(count.saturating_sub(pool.in_use));
        }
    }

    /// A column that holds whatever its memory last held, for a kernel that overwrites all of it.
    pub(crate) fn stale(len: usize) -> Self {
        const { assert!(2 * size_of::<F>() == size_of::<Line>()) };
        let mut spare = None;
        if is_pooled(len) {
            let mut pools = pools();
            let pool = pools.entry(len).or_default();
            pool.in_use += 1;
            spare = pool.spares.pop();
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
    pools().values_mut().for_each(|pool| pool.spares.clear());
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
