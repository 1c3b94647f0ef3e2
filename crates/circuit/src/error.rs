//! Why a batch, an input or a stored part of a circuit cannot be used.

use serde::{Deserialize, Serialize};

/// Why a batch is turned away before it is saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BatchError {
    /// The bytes are no batch.
    #[error("the batch is malformed: {0}; pack it again")]
    Malformed(String),
    /// The batch holds more than the circuit has room for.
    #[error("the batch is too large: {0}; send it as several batches")]
    TooLarge(String),
    /// The batch was packed for something else.
    #[error("the batch is for another circuit: {0}; pack it for this queue's circuit, or send it to its own queue")]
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

/// Why a machine cannot read a stored part of a circuit. It is no batch's fault, and another try may work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// Why [`Circuit::witness`](crate::Circuit::witness) gave none.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoWitness {
    /// The input is at fault.
    #[error(transparent)]
    Refused(Refusal),
    /// The machine is at fault.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

impl<T: Into<Refusal>> From<T> for NoWitness {
    fn from(refusal: T) -> Self {
        NoWitness::Refused(refusal.into())
    }
}
