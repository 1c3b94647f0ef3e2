//! How to pack: what the packer is told of the keys, and what it guesses.

use serde::Deserialize;

use crate::gadgets::{Checked, slot_step};
use crate::record::RECORDS_MAX;
use crate::{CHAIN_ID_DEFAULT, Cut, Packable, PaymentField};

/// Up to this many payments, a batch is taken to be for slices of 2^16 rows.
const SMALL_BATCH_PAYMENTS_MAX: usize = 4096;
/// A larger batch, or one whose size is not known, is taken to be for slices of 2^18 rows. Those sections line up with
/// slices of 2^19 to 2^21 rows too.
pub(super) const ROWS_LOG2_DEFAULT: u32 = 18;

/// How to pack.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packing {
    /// Packs invalid payments as they are, and leaves the state alone: a way to test what a cluster does with them.
    // Off, since one bad payment then fails the whole batch in the cluster. Turn it on only in tests and measurements,
    // where it also saves checking the signatures: journal/packer.md.
    pub unchecked: bool,
    /// How many payments the cluster puts in a slice. It is only a hint: the batch suits any cluster that has room for
    /// it, but one that it matches gets smaller inputs. By default it is guessed from the size of the batch.
    pub per_slice: Option<u32>,
    /// The key's capacity. With it, the packer refuses a payment that would not fit.
    pub capacity: Option<u32>,
    /// Whether the key binds each batch to blobs. [`Packer::seal`](super::Packer::seal) then gives them too. `rollup` always has them.
    // Off, since keys without blobs refuse such a batch. Turn it on exactly when the key has them. It has no gain of
    // its own to measure: journal/blobs.md.
    pub blobs: bool,
    /// The key's [cut](crate::Params::cut). With it, the batch gets notes that spare the cluster's leader some hashing,
    /// and the packer refuses a payment whose account the key has no room for. The batch still suits any other key.
    // Takes the leader's CPU for a full batch from seconds to under a quarter of one. Off, since only the keys know
    // their cut. Set it whenever they have one: journal/cut-tree.md.
    pub cut: Option<Cut>,
}

impl Packing {
    /// The same, with `per_slice` guessed from the size of the batch if it is not given.
    pub(crate) fn for_payments<R: Packable>(self, count: usize) -> Self {
        let rows_log2 = if count <= SMALL_BATCH_PAYMENTS_MAX { 16 } else { ROWS_LOG2_DEFAULT };
        Packing { per_slice: Some(self.per_slice.unwrap_or_else(|| payments_in_rows::<R::Field>(rows_log2))), ..self }
    }

    /// How to pack for keys whose circuit has these [parameters](crate::Params), as a cluster's status gives them.
    pub fn of_params(params: &serde_json::Value) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Known {
            capacity: Option<u32>,
            per_slice: Option<u32>,
            #[serde(default)]
            blobs: bool,
            cut: Option<Cut>,
        }
        let Known { capacity, per_slice, blobs, cut } = Known::deserialize(params)?;
        Ok(Packing { unchecked: false, per_slice, capacity, blobs, cut })
    }

    /// The most payments in a batch. Whatever the key, its blobs must fit in one transaction.
    pub fn slots_max(self) -> u32 {
        let any_key = if self.blobs { RECORDS_MAX } else { u32::MAX };
        self.capacity.unwrap_or(any_key).min(any_key)
    }
}

pub(super) fn payments_in_rows<F: PaymentField>(rows_log2: u32) -> u32 {
    slot_step::<F>(CHAIN_ID_DEFAULT, Checked::InAPlainSlice, false).0.count_max(rows_log2)
}
