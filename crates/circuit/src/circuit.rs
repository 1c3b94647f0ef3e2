//! What the cluster asks of a circuit.

use std::collections::BTreeMap;

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Layout, SliceId, Variable};

/// A circuit, and the way from its batches to its witnesses. Every method is deterministic.
pub trait Circuit<F: PrimeField>: Send + Sync {
    /// The circuit's size.
    fn shape(&self) -> Shape;

    /// The gates and copies of an active slice. Alike slices should share one template.
    fn layout(&self, slice: SliceId) -> Layout<F>;

    /// No batch for this circuit is longer.
    fn batch_bytes_max(&self) -> usize;

    /// Cuts a batch into one input for each active slice. The coordinator runs this while the client waits, so it
    /// should only check the batch's form, and leave the rest to [`Circuit::witness`].
    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError>;

    /// Works out the values of an active slice from its input, which may be any bytes.
    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, Refusal>;
}

/// A circuit's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// A slice has `T = 2^rows_log2` rows.
    pub rows_log2: u32,
    /// `M`, a power of two.
    pub slices: u32,
    /// Slices `0..active` need a worker. The others have no gates and no copies, and hold zeros.
    pub active: u32,
    /// Public input `k` is wire A of row `k` of slice 0.
    pub public_inputs: u32,
}

impl Shape {
    /// `T`, the rows of one slice.
    pub fn rows(&self) -> usize {
        1 << self.rows_log2
    }

    /// The shape itself, if it is within SPEC.md's limits.
    pub fn checked(self) -> Result<Self, ShapeError> {
        let Shape { rows_log2, slices, active, public_inputs } = self;
        if !(2..=28).contains(&rows_log2) {
            Err(ShapeError::Rows { rows_log2 })
        } else if !slices.is_power_of_two() || slices > 1 << 20 {
            Err(ShapeError::Slices { slices })
        } else if !(1..=slices).contains(&active) {
            Err(ShapeError::Active { active, slices })
        } else if public_inputs as usize > self.rows() {
            Err(ShapeError::TooFewRows { needed: public_inputs as usize, rows_log2 })
        } else {
            Ok(self)
        }
    }
}

/// Why no circuit has this shape.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum ShapeError {
    #[error("a slice cannot have 2^{rows_log2} rows; choose from 2^2 to 2^28")]
    Rows { rows_log2: u32 },
    #[error("a circuit cannot have {slices} slices; choose a power of two up to 2^20")]
    Slices { slices: u32 },
    #[error("the circuit needs {active} slices and has {slices}; use more slices or larger ones")]
    Active { active: u32, slices: u32 },
    #[error(
        "a slice needs {needed} rows and has 2^{rows_log2}; use slices of 2^{} rows or more",
        .needed.next_power_of_two().ilog2()
    )]
    TooFewRows { needed: usize, rows_log2: u32 },
}

/// A batch, cut up for the workers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split<F> {
    /// What the batch claims.
    pub public_inputs: Vec<F>,
    /// One input for each active slice.
    pub inputs: Vec<Bytes>,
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

/// Why a batch is turned away before it is saved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// The bytes are no batch.
    #[error("the batch is malformed: {0}; pack it again")]
    Malformed(String),
    /// The batch holds more than the circuit has room for.
    #[error("the batch is too large: {0}; send it as several batches")]
    TooLarge(String),
    /// The batch was packed for something else.
    #[error("the batch is for another circuit: {0}; pack it for this cluster's circuit")]
    OtherCircuit(String),
}

/// Why an input has no witness. The text names the payment or constraint, and is the same on every machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

impl From<BatchError> for Refusal {
    fn from(error: BatchError) -> Self {
        Refusal(error.to_string())
    }
}

/// All that is needed to make a circuit again. It is stored with the keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    /// Which circuit, such as `payments`.
    pub kind: String,
    /// That circuit's parameters.
    pub params: serde_json::Value,
    /// Its files, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub assets: BTreeMap<String, Bytes>,
}

impl Recipe {
    /// A recipe with no files.
    ///
    /// # Panics
    /// If `params` has no JSON form.
    pub fn new(kind: &str, params: &impl Serialize) -> Self {
        let params = serde_json::to_value(params).expect("a circuit's parameters are plain data");
        Recipe { kind: kind.to_owned(), params, assets: BTreeMap::new() }
    }
}
