//! The number-theoretic transform, in two passes over memory.
//!
//! The input is read as a matrix, with x[j1·width + j2] in row j1. The first pass transforms each of its columns and
//! writes the result as a row. The second multiplies each cell by a twist and transforms each column again, in place,
//! which leaves X[k2·height + k1] in row k2: natural order. Both take eight columns at a time into a tile that fits
//! the cache, and every table is as long as a side of the matrix.

use std::marker::PhantomData;

/// How many columns of the matrix are transformed together.
pub(crate) const STRIP_WIDTH: usize = 8;

/// `X[k] = scale·after^k·Σ x[j]·before^j·ω^(±jk)`, for one choice of those constants.
pub struct Transform<'a, F> {
    pub height: usize,
    pub width: usize,
    /// Whether the sign is minus.
    pub inverse: bool,
    /// The factors of a tile's butterflies: block k of every layer uses entry k. There are at least eight.
    pub twiddles: &'a [F],
    /// The factor of each row of the input, unless all are one.
    pub before: Option<&'a [F]>,
    /// Between the passes, column k1 is multiplied by the powers of `twist_ratios[k1]`, from `twist_firsts[k1]`.
    pub twist_firsts: &'a [F],
    pub twist_ratios: &'a [F],
    /// The factor of each row of the output, unless all are one.
    pub after: Option<&'a [F]>,
}

/// A backend's two passes of a [`Transform`].
pub trait Passes<F>: Sync {
    /// Transforms the strip of the input that starts at `column`, into as many rows.
    fn first(&self, input: &[F], column: usize, rows: &mut [F]);

    /// Twists and transforms a strip in place.
    fn second(&self, strip: Strip<F>);
}

impl<F> Transform<'_, F> {
    /// Where butterflies leave output `index` of a tile of `len`. The inverse is the forward transform read backwards.
    #[inline(always)]
    pub(crate) fn slot(&self, index: usize, len: usize) -> usize {
        reverse_bits(if self.inverse { index.wrapping_neg() } else { index }, len)
    }
}

/// `index` modulo `len`, a power of two above one, with its bits reversed.
#[inline(always)]
pub(crate) fn reverse_bits(index: usize, len: usize) -> usize {
    index.reverse_bits() >> (usize::BITS - len.trailing_zeros())
}

/// A mutable borrow of [`STRIP_WIDTH`] neighbouring columns of a matrix.
pub struct Strip<'a, F> {
    /// The index of the first column.
    pub column: usize,
    matrix: *mut F,
    rows: usize,
    row_len: usize,
    borrow: PhantomData<&'a mut [F]>,
}

// SAFETY: a strip is the only way to its cells, like a mutable slice.
unsafe impl<F: Send> Send for Strip<'_, F> {}

impl<'a, F> Strip<'a, F> {
    /// All strips of a matrix.
    pub(crate) fn split(matrix: &'a mut [F], row_len: usize) -> Vec<Self> {
        let (rows, matrix) = (matrix.len() / row_len, matrix.as_mut_ptr());
        let strip = |index| Self { column: index * STRIP_WIDTH, matrix, rows, row_len, borrow: PhantomData };
        (0..row_len / STRIP_WIDTH).map(strip).collect()
    }

    /// Where a row starts, or would if there were so many.
    #[inline(always)]
    pub(crate) fn address(&self, row: usize) -> *mut F {
        self.matrix.wrapping_add(row * self.row_len + self.column)
    }

    #[inline(always)]
    pub(crate) fn row(&mut self, row: usize) -> &mut [F; STRIP_WIDTH] {
        assert!(row < self.rows);
        // SAFETY: the cells are inside the matrix, and no other strip has them.
        unsafe { &mut *self.address(row).cast() }
    }
}
