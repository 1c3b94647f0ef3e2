//! What a payment circuit's key fixes.

use serde::{Deserialize, Serialize};
use tutti_circuit::ShapeError;

use crate::record::RECORDS_MAX;
use crate::{BLOBS_MAX, CHAIN_ID_DEFAULT, Cut, DEPTH};

/// What a payment circuit's key fixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    /// A slice has `2^rows_log2` rows.
    pub rows_log2: u32,
    /// How many slices there are. Those that the capacity does not need are idle.
    pub slices: u32,
    /// The most payments in a batch. By default, as many as the slices hold.
    pub capacity: Option<u32>,
    /// How many payments each slice has slots for, unless it is plain. By default, as many as fit.
    pub per_slice: Option<u32>,
    /// How many slices share one plain slice for their signatures, or 0 if each checks its own. By default, the best.
    pub hash_slices: Option<u32>,
    /// The chain that signatures must name.
    pub chain_id: u64,
    /// Whether a proof binds its batch to EIP-4844 blobs. That needs BLS12-381.
    // Makes a batch settle only with its payments published. Off, since it needs BLS12-381, and costs 17 rows a
    // payment and about 53,000 gas a blob. Turn it on for a rollup that keeps its data on Ethereum: journal/blobs.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub blobs: bool,
    /// Where the tree is cut, as [`Params::with_best_cut`] chooses. A cut needs `capacity` and `per_slice`. Its plain
    /// slices are as full as they can be, so all that it reads from `hash_slices` is whether that is 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut: Option<Cut>,
    /// How many capacities there are, up to `capacity`, each with a verifying key. More than one need a cut.
    #[serde(default = "one", skip_serializing_if = "is_one")]
    pub sizes: u32,
}

fn one() -> u32 {
    1
}

fn is_one(count: &u32) -> bool {
    *count == 1
}

impl Params {
    /// Slices as full as they can be, on the default chain, with no blobs, no cut and one size.
    pub fn new(rows_log2: u32, slices: u32, capacity: Option<u32>) -> Self {
        Params {
            rows_log2,
            slices,
            capacity,
            per_slice: None,
            hash_slices: None,
            chain_id: CHAIN_ID_DEFAULT,
            blobs: false,
            cut: None,
            sizes: 1,
        }
    }

    /// The same for the circuit `rollup`, which always has blobs and plain slices. It still needs [a cut](Params::with_best_cut).
    pub fn for_rollup(self) -> Self {
        Params { blobs: true, hash_slices: Some(1), ..self }
    }

    /// No key has room for more. Beyond this, the times of a batch's accesses would not fit in a `u32`.
    pub(crate) fn capacity_max(self) -> u32 {
        if self.blobs { RECORDS_MAX } else { u32::MAX / 2 }
    }
}

/// Why no payment circuit has these parameters.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum ParamsError {
    #[error(transparent)]
    Shape(#[from] ShapeError),
    #[error("a batch and a slice must have room for at least one payment")]
    NoRoom,
    #[error(
        "{capacity} payments at {per_slice} a slice need {needed} slices, and there are {slices}; \
         use more slices, larger ones, or a lower capacity"
    )]
    Capacity { capacity: u32, per_slice: u32, needed: u64, slices: u32 },
    #[error("blobs need the curve bls12-381, since they are made of its field's elements; give --curve bls12-381")]
    BlobsOnAnotherCurve,
    #[error(
        "{capacity} payments do not fit in the {BLOBS_MAX} blobs that one transaction can carry; \
         lower the capacity to {RECORDS_MAX} or less"
    )]
    TooManyBlobs { capacity: u32 },
    #[error("a batch holds fewer than 2^31 payments; lower the capacity")]
    TooManyPayments,
    #[error("the tree cannot have room for {accounts} accounts; choose from 1 to 2^{DEPTH}")]
    Accounts { accounts: u32 },
    #[error(
        "several sizes need a cut tree, which does not fit in these slices; use larger ones, or fewer payments in each"
    )]
    SizesWithoutCut,
    #[error("the circuit `rollup` has blobs and plain slices; make its parameters with `Params::for_rollup`")]
    NotForRollup,
    #[error(
        "the circuit `rollup` does not fit in slices of 2^{rows_log2} rows; use larger ones, or fewer payments in each"
    )]
    RollupDoesNotFit { rows_log2: u32 },
    #[error("no circuit has this cut; let `tutti setup` choose one")]
    Cut,
}
