//! A published batch of the circuit `payments` or `rollup`, in the contract's terms.

use std::path::Path;

use alloy_primitives::{B256, Bytes, U256};
use anyhow::{Context, Result, bail};
use serde::Deserialize;

use crate::abi::Checkpoint;

/// As in contracts/BlobSettlement.sol.
const PAYMENTS_PER_BLOB: u32 = 8192;

#[derive(Clone, Debug, PartialEq)]
pub struct Proof {
    pub batch_id: u64,
    pub start: Checkpoint,
    pub end: Checkpoint,
    /// Present if the keys have blobs.
    pub binding: Option<Binding>,
    /// The digest of the verifying key.
    pub key: B256,
    pub bytes: Bytes,
}

/// What ties a proof to its blobs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Binding {
    pub point: B256,
    pub payments: u32,
    /// In gwei. Only `rollup` has them, and then the point binds a bridge list too.
    pub fees: Option<u64>,
}

impl Binding {
    fn new(point: U256, payments: U256, fees: Option<U256>) -> Result<Binding> {
        Ok(Binding { point: point.into(), payments: payments.try_into()?, fees: fees.map(u64::try_from).transpose()? })
    }
}

impl Proof {
    pub fn parse(batch_id: u64, public_inputs: &[String], proof: &str, key: Option<&str>) -> Result<Proof> {
        let words = public_inputs.iter().map(|word| word.parse()).collect::<Result<Vec<U256>, _>>()?;
        let binding = match words[..] {
            [_, _, _, _] => None,
            [_, _, _, _, point, _, payments] => Some(Binding::new(point, payments, None)?),
            [_, _, _, _, point, _, payments, _, fees, _] => Some(Binding::new(point, payments, Some(fees))?),
            _ => bail!("it has {} public inputs, where a batch of payments has 4, 7 or 10; check --queue", words.len()),
        };
        Ok(Proof {
            batch_id,
            start: Checkpoint { root: words[0], paymentsHash: words[1] },
            end: Checkpoint { root: words[2], paymentsHash: words[3] },
            binding,
            key: key.context("it names no key")?.parse()?,
            bytes: proof.parse()?,
        })
    }

    /// Reads a receipt, or a published outcome, that a client has kept.
    pub fn read(path: &Path) -> Result<Proof> {
        #[derive(Deserialize)]
        struct Kept {
            batch_id: u64,
            public_inputs: Vec<String>,
            proof: String,
            key: Option<String>,
        }
        let kept: Kept = serde_json::from_str(&tutti_files::text::read(path)?).context("it is not a receipt's JSON")?;
        let key = kept.key.context("it has no `key`; copy that field from an outcome with the same keys and size")?;
        Proof::parse(kept.batch_id, &kept.public_inputs, &kept.proof, Some(&key))
    }

    /// An empty batch has none, whatever its keys.
    pub fn blob_count(&self) -> usize {
        self.binding.map_or(0, |binding| binding.payments.div_ceil(PAYMENTS_PER_BLOB) as usize)
    }

    pub fn has_blobs(&self) -> bool {
        self.blob_count() > 0
    }
}
