//! What one transaction does, and the call and blobs that do it.

use std::fmt;
use std::path::Path;

use alloy_eips::eip7594::BlobTransactionSidecarEip7594 as Sidecar;
use alloy_primitives::{Address, Bytes};
use alloy_sol_types::SolCall;
use anyhow::{Context, Result};

use crate::abi::{Base, Checkpoint, Plain, WithBlobs};
use crate::blobs::{self, Opened};
use crate::proof::Proof;

#[derive(Clone, PartialEq)]
pub enum Step {
    ChangeVerifier(Address),
    Settle { proof: Box<Proof>, is_routed: bool },
}

pub struct Payload {
    pub input: Bytes,
    pub sidecar: Option<Sidecar>,
}

impl Step {
    pub fn has_blobs(&self) -> bool {
        matches!(self, Step::Settle { proof, .. } if proof.has_blobs())
    }

    /// With blobs, this reads a file and computes for a while.
    pub fn payload(&self, blobs_folder: Option<&Path>, has_settle_from: bool) -> Result<Payload> {
        match self {
            &Step::ChangeVerifier(verifier) => {
                Ok(Payload { input: Base::changeVerifierCall { verifier }.abi_encode().into(), sidecar: None })
            }
            Step::Settle { proof, is_routed } => {
                let Opened { openings, sidecar } = match proof.binding {
                    Some(binding) if proof.has_blobs() => {
                        let folder =
                            blobs_folder.context("it has blobs, so give the packer's STATE.blobs as --blobs")?;
                        blobs::open(folder, proof, binding.point)?
                    }
                    _ => Opened::default(),
                };
                let input = settle_call(proof, *is_routed, openings.into(), has_settle_from);
                Ok(Payload { input: input.into(), sidecar: proof.has_blobs().then_some(sidecar) })
            }
        }
    }
}

fn settle_call(proof: &Proof, is_routed: bool, openings: Bytes, has_settle_from: bool) -> Vec<u8> {
    let &Proof { batch_id: id, start, end: Checkpoint { root, paymentsHash: hash }, .. } = proof;
    let bytes = if is_routed { [&proof.key[..], &proof.bytes].concat().into() } else { proof.bytes.clone() };
    match (proof.binding.map(|binding| binding.payments), has_settle_from) {
        (None, true) => Plain::settleFromCall::new((start, id, root, hash, bytes)).abi_encode(),
        (None, false) => Plain::settleCall::new((id, root, hash, bytes)).abi_encode(),
        (Some(count), true) => {
            WithBlobs::settleFromCall::new((start, id, root, hash, count, openings, bytes)).abi_encode()
        }
        (Some(count), false) => WithBlobs::settleCall::new((id, root, hash, count, openings, bytes)).abi_encode(),
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Step::ChangeVerifier(verifier) => write!(out, "change the verifier to {verifier}"),
            Step::Settle { proof, .. } => write!(out, "settle batch {}", proof.batch_id),
        }
    }
}
