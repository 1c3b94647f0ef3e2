//! What one transaction does, and the call and blobs that do it.

use std::fmt;
use std::path::Path;

use alloy_eips::eip7594::BlobTransactionSidecarEip7594 as Sidecar;
use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::{SolCall, SolInterface};
use anyhow::{Context, Result};

use crate::abi::Plain::PlainCalls;
use crate::abi::Rollup::RollupCalls;
use crate::abi::WithBlobs::WithBlobsCalls;
use crate::abi::{Base, Checkpoint, Plain, Rollup, WithBlobs};
use crate::blobs::{self, Opened, Owners};
use crate::proof::{Binding, Proof};
use crate::{bridge, gas};

#[derive(Clone, PartialEq)]
pub enum Step {
    ChangeVerifier(Address),
    Settle { proof: Box<Proof>, is_routed: bool },
}

pub struct Payload {
    pub input: Bytes,
    pub sidecar: Option<Sidecar>,
    pub bridge: Vec<U256>,
    pub owners: Owners,
}

impl Payload {
    /// A call that only reads, with this many empty blobs.
    pub fn withdrawal(blobs: usize) -> Payload {
        Payload { sidecar: (blobs > 0).then(|| blobs::empty(blobs)), ..Payload::of(Base::operatorCall {}) }
    }

    pub fn gas_limit(&self, base: u64) -> u64 {
        gas::limit(base, self.bridge.len() / 2, bridge::payouts(&self.bridge))
    }

    fn of(call: impl SolCall) -> Payload {
        Payload { input: call.abi_encode().into(), sidecar: None, bridge: Vec::new(), owners: Owners::new() }
    }
}

impl Step {
    pub fn blob_count(&self) -> usize {
        match self {
            Step::ChangeVerifier(_) => 0,
            Step::Settle { proof, .. } => proof.blob_count(),
        }
    }

    pub fn has_blobs(&self) -> bool {
        self.blob_count() > 0
    }

    /// With blobs, this reads a file and computes for a while.
    pub fn payload(&self, blobs_folder: Option<&Path>, has_settle_from: bool) -> Result<Payload> {
        match self {
            &Step::ChangeVerifier(verifier) => Ok(Payload::of(Base::changeVerifierCall { verifier })),
            Step::Settle { proof, is_routed } => {
                let Opened { openings, sidecar, bridge, owners } = match proof.binding {
                    Some(binding) if proof.has_blobs() => {
                        let folder =
                            blobs_folder.context("it has blobs, so give the packer's STATE.blobs as --blobs")?;
                        blobs::open(folder, proof, binding)?
                    }
                    _ => Opened::default(),
                };
                let input = settle_call(proof, *is_routed, openings.into(), bridge.clone(), has_settle_from);
                Ok(Payload { input: input.into(), sidecar: proof.has_blobs().then_some(sidecar), bridge, owners })
            }
        }
    }
}

fn settle_call(proof: &Proof, is_routed: bool, openings: Bytes, bridge: Vec<U256>, has_settle_from: bool) -> Vec<u8> {
    let &Proof { batch_id: id, start, end: Checkpoint { root, paymentsHash: hash }, .. } = proof;
    let bytes = if is_routed { [&proof.key[..], &proof.bytes].concat().into() } else { proof.bytes.clone() };
    match (proof.binding, has_settle_from) {
        (None, true) => Plain::settleFromCall::new((start, id, root, hash, bytes)).abi_encode(),
        (None, false) => Plain::settleCall::new((id, root, hash, bytes)).abi_encode(),
        (Some(Binding { payments, fees: Some(fees), .. }), _) => {
            Rollup::settleFromCall::new((start, id, root, hash, payments, fees, bridge, openings, bytes)).abi_encode()
        }
        (Some(Binding { payments, .. }), true) => {
            WithBlobs::settleFromCall::new((start, id, root, hash, payments, openings, bytes)).abi_encode()
        }
        (Some(Binding { payments, .. }), false) => {
            WithBlobs::settleCall::new((id, root, hash, payments, openings, bytes)).abi_encode()
        }
    }
}

/// The id and the end of the batch that a call would settle, if it would settle any.
pub fn settled_by(input: &[u8]) -> Option<(u64, Checkpoint)> {
    let calls = (PlainCalls::abi_decode(input), WithBlobsCalls::abi_decode(input), RollupCalls::abi_decode(input));
    let (id, root, hash) = match calls {
        (Ok(PlainCalls::settle(call)), ..) => (call.batchId, call.newRoot, call.newPaymentsHash),
        (Ok(PlainCalls::settleFrom(call)), ..) => (call.batchId, call.newRoot, call.newPaymentsHash),
        (_, Ok(WithBlobsCalls::settle(call)), _) => (call.batchId, call.newRoot, call.newPaymentsHash),
        (_, Ok(WithBlobsCalls::settleFrom(call)), _) => (call.batchId, call.newRoot, call.newPaymentsHash),
        (.., Ok(RollupCalls::settle(call))) => (call.batchId, call.newRoot, call.newPaymentsHash),
        (.., Ok(RollupCalls::settleFrom(call))) => (call.batchId, call.newRoot, call.newPaymentsHash),
        _ => return None,
    };
    Some((id, Checkpoint { root, paymentsHash: hash }))
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Step::ChangeVerifier(verifier) => write!(out, "change the verifier to {verifier}"),
            Step::Settle { proof, .. } => write!(out, "settle batch {}", proof.batch_id),
        }
    }
}
