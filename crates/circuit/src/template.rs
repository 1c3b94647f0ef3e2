//! The rows of a slice, and the copies inside it.

use std::fmt;

use ark_ff::{BigInteger, PrimeField};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{Gate, Refusal, SliceId, Unavailable};

/// An index into a slice's witness. All the cells that hold one variable are copies of each other.
pub type Variable = u32;

/// Fills the cells that no gate reads. Honest witnesses give it zero, but it is in no copy: each of its cells is its
/// own successor, so a gate must never rely on it.
pub const UNUSED: Variable = 0;

/// A slice's gates and the copies inside it. Many slices can share one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Template<F> {
    /// The distinct gates.
    pub gates: Vec<Gate<F>>,
    /// At most `T` rows. Those that follow have zero selectors and unused cells.
    pub rows: Vec<Row>,
    /// How many variables there are, [`UNUSED`] included.
    pub variables: u32,
    /// Names for people: each covers the rows from its own to the next one's. They are no part of the digest.
    pub labels: Vec<(u32, String)>,
}

/// One gate, on three variables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// An index into [`Template::gates`].
    pub gate: u32,
    /// The variables on wires A, B and C.
    pub wires: [Variable; 3],
}

/// A place in a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell {
    /// 0, 1 or 2, for wire A, B or C.
    pub column: u32,
    /// The row.
    pub row: u32,
}

impl Cell {
    /// The cell's place in [`Template::successors`]: the three columns lie end to end.
    pub fn index(self, rows_log2: u32) -> u32 {
        self.column << rows_log2 | self.row
    }

    /// The inverse of [`Cell::index`].
    pub fn from_index(index: u32, rows_log2: u32) -> Self {
        Cell { column: index >> rows_log2, row: index & ((1 << rows_log2) - 1) }
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "wire {} of row {}", ["A", "B", "C"][self.column as usize], self.row)
    }
}

impl<F: PrimeField> Template<F> {
    /// The permutation inside the slice: the index of each of the `3·T` cells' successor, by [`Cell::index`].
    /// A variable's cycle runs through its cells row by row, and from the last back to the first.
    pub fn successors(&self, rows_log2: u32) -> Vec<u32> {
        const NONE: u32 = u32::MAX;
        let mut successors: Vec<u32> = (0..3 << rows_log2).collect();
        let mut latest = vec![NONE; self.variables as usize];
        for (cell, variable) in self.cells() {
            let index = cell.index(rows_log2);
            let previous = std::mem::replace(&mut latest[variable as usize], index);
            if previous != NONE {
                successors.swap(previous as usize, index as usize);
            }
        }
        successors
    }

    /// The cells in use, row by row, with their variables.
    pub fn cells(&self) -> impl Iterator<Item = (Cell, Variable)> {
        let cells =
            |(row, Row { wires, .. }): (u32, Row)| (0..).zip(wires).map(move |(column, v)| (Cell { column, row }, v));
        (0..).zip(self.rows.iter().copied()).flat_map(cells).filter(|&(_, variable)| variable != UNUSED)
    }

    /// The variable in a cell.
    pub fn variable(&self, cell: Cell) -> Variable {
        self.rows.get(cell.row as usize).map_or(UNUSED, |row| row.wires[cell.column as usize])
    }

    /// Whether no gate has a fifth power.
    pub fn is_plain(&self) -> bool {
        self.gates.iter().all(Gate::is_plain)
    }

    /// Checks every gate. `public_inputs` is empty for all slices but slice 0.
    pub fn check(&self, slice: SliceId, witness: &Witness<F>, public_inputs: &[F]) -> Result<(), Broken> {
        if witness.values.len() != self.variables as usize {
            return Err(Broken::WitnessLength { slice, expected: self.variables, actual: witness.values.len() });
        }
        let broken = self.rows.par_iter().enumerate().position_first(|(index, row)| {
            let expected = public_inputs.get(index).copied().unwrap_or(F::ZERO);
            self.gates[row.gate as usize].evaluate(witness.wires(row.wires)) != expected
        });
        match broken {
            None => Ok(()),
            Some(index) if index < public_inputs.len() => Err(Broken::PublicInput { index }),
            Some(row) => Err(self.broken_gate(slice, row as u32)),
        }
    }

    /// Names the gate of `row`, for a caller that found it broken.
    pub fn broken_gate(&self, slice: SliceId, row: u32) -> Broken {
        Broken::Gate { slice, row, label: self.label(row).to_owned() }
    }

    /// The label that covers `row`.
    pub fn label(&self, row: u32) -> &str {
        let covering = self.labels.partition_point(|&(first, _)| first <= row);
        let label = self.labels[..covering].last().map(|(_, label)| label.as_str());
        label.filter(|label| !label.is_empty()).unwrap_or("unlabelled")
    }

    /// A hash of the gates and the rows.
    pub fn digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("tutti/v1/template");
        hasher.update(&(self.gates.len() as u64).to_le_bytes());
        for selector in self.gates.iter().flat_map(Gate::selectors) {
            hasher.update(&selector.into_bigint().to_bytes_le());
        }
        for rows in self.rows.chunks(1 << 12) {
            let words = rows.iter().flat_map(|&Row { gate, wires: [a, b, c] }| [gate, a, b, c]);
            hasher.update(words.map(u32::to_le_bytes).collect::<Vec<_>>().as_flattened());
        }
        hasher.finalize().into()
    }
}

/// The values of one slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness<F> {
    /// One value for each of the template's variables. That of [`UNUSED`](crate::UNUSED) is zero.
    pub values: Vec<F>,
}

impl<F: Copy> Witness<F> {
    /// The values of a row's three wires.
    pub fn wires(&self, wires: [Variable; 3]) -> [F; 3] {
        wires.map(|variable| self.values[variable as usize])
    }
}

/// A constraint that does not hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Broken {
    #[error("slice {slice}: {refusal}")]
    Refused { slice: SliceId, refusal: Refusal },
    #[error("slice {slice}: the gate of row {row} ({label}) does not hold")]
    Gate { slice: SliceId, row: u32, label: String },
    #[error("slice 0: public input {index} is not the value that the batch claims")]
    PublicInput { index: usize },
    #[error("{} of slice {} must be a copy of {} of slice {}, and differs", .from.1, .from.0, .to.1, .to.0)]
    Copy { from: (SliceId, Cell), to: (SliceId, Cell) },
    #[error("slice {slice}: the witness has {actual} values for {expected} variables; fix the circuit's `witness`")]
    WitnessLength { slice: SliceId, expected: u32, actual: usize },
    #[error("the numbers of inputs and public inputs are not those of any size; fix the circuit's `split`")]
    Split,
    /// The check could not be made, so nothing is known about the batch.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}
