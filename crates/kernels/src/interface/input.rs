//! Where a tile's values come from.

use std::ops::Range;

#[derive(Clone, Copy)]
pub(crate) enum Input<'a, F> {
    /// The rotation is less than the length.
    Column { values: &'a [F], rotation: usize },
    /// Each index is shifted right, and then masked.
    Lookup { table: &'a [F], indices: &'a [u32], shift: u32, mask: u32 },
}

impl<'a, F: Copy> Input<'a, F> {
    /// The values from `row` on, as far as they lie side by side.
    #[inline]
    pub(crate) fn run_from(&self, row: usize) -> &'a [F] {
        match *self {
            Self::Column { values, rotation } if row + rotation < values.len() => &values[row + rotation..],
            Self::Column { values, rotation } => &values[row + rotation - values.len()..],
            Self::Lookup { .. } => &[],
        }
    }

    /// Copies the values on `rows` to the start of `cells`.
    #[inline]
    pub(crate) fn gather(&self, rows: Range<usize>, cells: &mut [F]) {
        match *self {
            Self::Column { .. } => cells.iter_mut().zip(rows).for_each(|(cell, row)| *cell = self.run_from(row)[0]),
            Self::Lookup { table, indices, shift, mask } => {
                cells
                    .iter_mut()
                    .zip(&indices[rows])
                    .for_each(|(cell, &index)| *cell = table[(index >> shift & mask) as usize]);
            }
        }
    }
}
