//! Long vectors of scalars.

use std::{
    fmt,
    ops::{Deref, DerefMut},
};

use rayon::prelude::*;

use crate::{ROWS_PER_TASK, Scalar};

/// A vector of scalars of fixed length. It derefs to a slice, which is what every kernel reads.
pub struct Column<F: Scalar>(Vec<F>);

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

    /// A column that holds whatever its memory last held, for a kernel that overwrites all of it.
    pub(crate) fn stale(len: usize) -> Self {
        Self(vec![F::ZERO; len])
    }
}

impl<F: Scalar> Deref for Column<F> {
    type Target = [F];

    fn deref(&self) -> &[F] {
        &self.0
    }
}

impl<F: Scalar> DerefMut for Column<F> {
    fn deref_mut(&mut self) -> &mut [F] {
        &mut self.0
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
