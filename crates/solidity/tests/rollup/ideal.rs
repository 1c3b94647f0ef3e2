//! A prover for `Helper.sol`'s verifier. It takes milliseconds, and proves what the circuit does: any valid batch, with any
//! requests, for any domain and at any point. So its operator can try every lie that a real one could.

use std::sync::LazyLock;

use alloy_sol_types::{SolCall, SolValue};
use ark_bls12_381::{G1Affine, G1Projective};
use ark_ec::VariableBaseMSM;
use ark_ff::AdditiveGroup;
use ark_serialize::{CanonicalDeserialize, CanonicalSerialize};
use revm::primitives::{B256, U256, keccak256};
use serde_json::Value;
use sha2::{Digest, Sha256};
use tutti_payments::parts::Fr;
use tutti_payments::parts::signature::Signed;
use tutti_payments::{Blobs, Kind, Operation, RECORDS_PER_BLOB, RollupRules, State, WHOLE_BALANCE, words};

use crate::abi::{lastBatchIdCall, paymentsHashCall, settleCall, settleFromCall};
use crate::evm::unhex;
use crate::world::{World, element, number};

/// Those of Ethereum's KZG ceremony.
static POWERS: LazyLock<Vec<G1Affine>> = LazyLock::new(|| {
    let points = include_bytes!("../../../payments/src/blobs/powers_of_tau.bin").chunks(48);
    points.map(|point| G1Affine::deserialize_compressed_unchecked(point).unwrap()).collect()
});

/// What a proof says.
#[derive(Clone)]
pub struct Batch {
    /// It has the domain.
    pub start: State<RollupRules>,
    pub end: State<RollupRules>,
    pub operations: Vec<Operation>,
}

/// What the operator tells the chain.
#[derive(Clone)]
pub struct Published {
    pub records: Vec<u128>,
    pub bridge: Vec<U256>,
    pub fees: u64,
}

#[derive(Clone)]
pub struct Settlement {
    pub call: settleCall,
    pub blob_hashes: Vec<B256>,
}

impl Batch {
    /// `None` if the circuit would refuse. An exit of `WHOLE_BALANCE` gets its amount.
    pub fn prove(start: &State<RollupRules>, operations: &[Operation]) -> Option<Self> {
        let (mut end, mut operations) = (start.clone(), operations.to_vec());
        // Deposits and sign-ups need nothing filled in or verified, so each run is hashed into the tree at once.
        for run in operations.chunk_by_mut(|_, next| matches!(next.kind, Kind::Deposit | Kind::SignUp)) {
            let first = &mut run[0];
            let (leaf, funds) = (end.leaf_of(first.from)?, end.funds(first.from)?);
            if first.amount == WHOLE_BALANCE {
                first.amount = funds.balance;
            }
            if first.kind.is_signed() {
                let (key, message) = (leaf.keys[first.from as usize % 2], first.message(start.domain()));
                Signed { key, message, signature: first.signature }.verify().ok()?;
                (first.nonce == funds.nonce).then_some(())?;
            }
            let keys = run.iter().filter(|operation| operation.kind == Kind::SignUp).map(|sign_up| sign_up.key);
            end.apply_records_with(&Vec::from_iter(run.iter().map(Operation::record)), keys).ok()?;
        }
        Some(Batch { start: start.clone(), end, operations })
    }

    /// A batch that need not be valid, for the checks that do not rest on the circuit.
    pub fn forge(start: &State<RollupRules>, operations: &[Operation]) -> Self {
        Batch { start: start.clone(), end: start.clone(), operations: operations.to_vec() }
    }

    /// The truth.
    pub fn published(&self) -> Published {
        Published {
            records: self.operations.iter().map(Operation::record).collect(),
            bridge: self.operations.iter().filter_map(Operation::bridge_words).flatten().map(number).collect(),
            fees: self.operations.iter().map(Operation::fee_gwei).sum(),
        }
    }

    /// The point that the contract will draw.
    pub fn point(&self, world: &mut World, told: &Published) -> Fr {
        let [new_root, new_hash] = self.end.checkpoint_words().map(U256::from_be_bytes);
        let hashed = (world.view(paymentsHashCall {}), new_hash, new_root, told.blob_hashes(), told.bridge.clone());
        element(keccak256(hashed.abi_encode_params()).into())
    }

    /// Tells the contract `told` under the next id, with true openings, and with a proof of this batch at the contract's point.
    pub fn settlement(&self, world: &mut World, told: &Published) -> Settlement {
        self.settlement_as(world.view(lastBatchIdCall {}) + 1, world, told)
    }

    pub fn settlement_as(&self, id: u64, world: &mut World, told: &Published) -> Settlement {
        let (point, truth) = (self.point(world, told), self.published());
        let [start, end] = [&self.start, &self.end].map(|state| state.checkpoint_words().map(U256::from_be_bytes));
        let blobs_value = horner(words::<Fr>(&truth.records).into_iter().rev(), point);
        let bridge_value = horner(truth.bridge.iter().copied().map(element), point);
        let count = truth.records.len() as u32;
        let others = [point, blobs_value, count.into(), self.start.domain().into(), truth.fees.into(), bridge_value];
        let call = settleCall {
            batchId: id,
            newRoot: end[0],
            newPaymentsHash: end[1],
            payments: count,
            fees: told.fees,
            bridge: told.bridge.clone(),
            openings: told.blobs().flat_map(|blob| opening(&blob, point)).collect(),
            proof: proof(&[&start[..], &end, &others.map(number)].concat(), id).into(),
        };
        Settlement { call, blob_hashes: told.blob_hashes() }
    }
}

impl Settlement {
    /// The same call, which also names the root and the payments hash that it starts from.
    pub fn starting_at(&self, start: [U256; 2]) -> settleFromCall {
        let (id, root, hash, payments, fees, bridge, openings, proof) = self.call.clone().into();
        settleFromCall::new((start.into(), id, root, hash, payments, fees, bridge, openings, proof))
    }

    /// What a settler sends for a receipt, with the packer's own blobs.
    pub fn carrying(blobs: &Blobs, id: u64, public_inputs: &[U256], proof: &[u8]) -> Self {
        let described = blobs.openings()["blobs"].as_array().unwrap().clone();
        let field = |blob: &Value, name: &str| unhex(blob[name].as_str().unwrap());
        let opening = |blob| ["value", "commitment", "proof"].map(|name| field(blob, name)).concat();
        let call = settleCall {
            batchId: id,
            newRoot: public_inputs[2],
            newPaymentsHash: public_inputs[3],
            payments: public_inputs[6].to(),
            fees: public_inputs[8].to(),
            bridge: blobs.bridge().unwrap().list.iter().flatten().copied().map(U256::from_be_bytes).collect(),
            openings: described.iter().flat_map(opening).collect(),
            proof: proof.to_vec().into(),
        };
        let blob_hashes = described.iter().map(|blob| B256::from_slice(&field(blob, "versioned_hash"))).collect();
        Settlement { call, blob_hashes }
    }
}

impl Published {
    /// Each one's coefficients.
    fn blobs(&self) -> impl Iterator<Item = Vec<Fr>> {
        self.records.chunks(RECORDS_PER_BLOB as usize).map(words)
    }

    fn blob_hashes(&self) -> Vec<B256> {
        let hash = |blob: Vec<Fr>| B256::from_slice(&[&[1], &Sha256::digest(commit(&blob))[1..]].concat());
        self.blobs().map(hash).collect()
    }
}

/// What the ideal verifier accepts.
pub fn proof(public_inputs: &[U256], id: u64) -> Vec<u8> {
    public_inputs.iter().chain([&U256::from(id)]).flat_map(U256::to_be_bytes::<32>).collect()
}

/// The highest coefficient comes first.
pub fn horner(coefficients: impl Iterator<Item = Fr>, point: Fr) -> Fr {
    coefficients.fold(Fr::ZERO, |value, coefficient| value * point + coefficient)
}

fn opening(blob: &[Fr], point: Fr) -> Vec<u8> {
    // Synthetic division leaves the value first, and then the quotient.
    let mut divided = blob.to_vec();
    for k in (1..blob.len()).rev() {
        let carried = divided[k] * point;
        divided[k - 1] += carried;
    }
    [number(divided[0]).to_be_bytes_vec(), commit(blob), commit(&divided[1..])].concat()
}

fn commit(coefficients: &[Fr]) -> Vec<u8> {
    let mut bytes = Vec::new();
    G1Projective::msm_unchecked(&POWERS, coefficients).serialize_compressed(&mut bytes).unwrap();
    bytes
}
