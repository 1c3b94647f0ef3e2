//! What an executor and its parent say to each other. Both are the same program, so none of this is versioned.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_circuit::{AssetHash, BatchError, SliceId};
use tutti_keys::CurveName;

use crate::{Failure, SplitBatch, SplitDigests, SplitSummary};

/// The first argument of an executor.
pub(crate) const COMMAND: &str = "executor";
/// A witness is sent in pieces of this many values.
pub(crate) const PIECE_VALUES: usize = 1 << 13;
/// A value travels as the words that it has in memory.
pub(crate) const VALUE_BYTES: usize = 32;

/// What an executor is started for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Building a worker's witnesses. What the circuit prints goes to the worker's log.
    Witnesses,
    /// Checking a batch. It runs at a lower priority, and first compares its circuit with that of the keys.
    Check,
    /// Splitting a batch.
    Split,
}

/// The parent's first message: how to build the circuit.
#[derive(Serialize, Deserialize)]
pub(crate) struct Setup {
    pub purpose: Purpose,
    pub curve: CurveName,
    pub circuit_digest: [u8; 32],
    pub kind: String,
    /// JSON.
    pub params: String,
    pub assets: BTreeMap<String, AssetHash>,
}

/// Each later message of the parent's, but for its answers to [`Reply::NeedsAsset`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    pub threads: u32,
    pub question: Question,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    Split {
        body: Bytes,
        digest: [u8; 32],
    },
    /// This many bytes follow, to be added to the body of the batch that is arriving. It has no reply.
    Append(usize),
    /// Gives the circuit's splitter that body, as far as it has come.
    Advance,
    /// Ends that batch.
    Finish,
    /// The same for a whole batch that is saved already.
    FinishSaved,
    /// Ends that batch, and asks for none of its inputs.
    FinishWithDigests,
    Witness {
        slice: SliceId,
        input: Bytes,
    },
    /// With no slice, it asks for every slice and the copies between them. The batch has only the inputs to check.
    Check {
        slice: Option<SliceId>,
        batch: SplitBatch,
    },
    /// Asks for the circuit's example for this slice.
    Example(SliceId),
    /// Asks for the example before it is split.
    ExampleBody,
    DryRun {
        slice: SliceId,
        input: Bytes,
    },
}

/// From the executor.
#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The circuit is built.
    Opened(Allowances),
    /// The batch has passed its check.
    Done,
    /// The circuit wants one of its files. The parent answers with a `Result<Bytes, String>`.
    NeedsAsset(String),
    /// This many values follow, the last one first.
    Witness {
        values: usize,
        cpu_time: Duration,
    },
    Split(SplitSummary),
    /// The example is this batch, of which only one slice has its input.
    Example(SplitBatch),
    /// The example's body, whose bytes follow, has this length. Dummy inputs have no body.
    ExampleBody(Option<usize>),
    /// The example is inputs of these lengths, whose bytes follow.
    DummyInputs(Vec<usize>),
    /// These slices' inputs are whole.
    Advanced {
        slices: Vec<SliceId>,
        inputs: Vec<Input>,
    },
    /// `batch` lacks its inputs.
    Finished {
        batch: SplitBatch,
        inputs: Vec<Input>,
    },
    Digests(SplitDigests),
    /// The splitter has refused the batch, which ends it.
    Refused(BatchError),
    Failed(Failure),
}

/// The time that a circuit needs beyond the usual. Both are zero for most circuits.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Allowances {
    /// What [`Circuit::prepare`](tutti_circuit::Circuit::prepare) took, and would take again in the next executor.
    pub preparing: Duration,
    /// A slice's share of [`Circuit::extra_witness_time`](tutti_circuit::Circuit::extra_witness_time).
    pub extra_witness: Duration,
}

/// A slice's input, in a reply.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Input {
    /// Its bytes follow the reply.
    New { bytes: usize },
    /// The same as this one of the batch's new inputs, counting from 0.
    Same(usize),
}

/// Sends a message, after its length as eight bytes.
pub(crate) fn send(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 8]).map_err(io::Error::other)?;
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    socket.write_all(&frame)
}
