//! A table that has passed its check, which is read only while it stays as it was.

use bytes::Bytes;

use crate::table::Table;
use crate::{Curve, Error, Invalid, Runner};

/// A table that has passed, with a checksum of each file as it was then.
pub(crate) struct Checked<C: Curve> {
    pub table: Table<C>,
    pub checksums: Vec<tutti_keys::Hash>,
    /// The files that another run has checked. They may have changed since, or have been another store's.
    pub noted: Vec<usize>,
}

impl<C: Curve> Checked<C> {
    /// A file's bytes, if they are still those that were checked. An upload's owner can change it at any time.
    pub fn bytes(&self, number: usize) -> Result<Vec<u8>, Error> {
        self.bytes_in(&self.table, number).map(Vec::from)
    }

    /// Reads these files of a table, which must have the bytes that were checked.
    pub fn compare(&self, table: &Table<C>, numbers: &[usize], title: &str, runner: &Runner) -> Result<(), Error> {
        let units = |number: usize| table.files[number].points() as u64;
        if !numbers.is_empty() {
            runner.progress.begin(title, numbers.iter().copied().map(units).sum(), 0);
        }
        runner.for_each(numbers, |number| self.bytes_in(table, number).map(|_| runner.progress.advance(units(number))))
    }

    fn bytes_in(&self, table: &Table<C>, number: usize) -> Result<Bytes, Error> {
        let file = &table.files[number];
        let bytes = table.bytes(file)?;
        let is_same = tutti_keys::Hash::of(&bytes) == self.checksums[number];
        is_same.then_some(bytes).ok_or_else(|| table.invalid(file, Invalid::Changed))
    }
}
