//! Batches of several blobs, and one that ends exactly at a blob's end.
//!
//! Proving 8,192 payments takes hours of one core, so here the proof is a stand-in. The payments, the packer, the blobs,
//! both contracts and the node are real. The real circuit, with room for 40,000, splits each batch and gives its public
//! inputs, and the witnesses of its binding slices are checked against their gates. But the proof that the chain sees is
//! of a circuit that has those public inputs and no constraints. It costs about the same gas, and is valid for just them.

use std::sync::Arc;

use ark_bls12_381::Fr;
use bytes::Bytes;
use tutti_circuit::batch::{Header, container_bytes_max, open_input, to_word};
use tutti_circuit::{
    BatchError, Builder, Circuit, Example, Layout, NoWitness, Program, Shape, SliceId, Split, Unavailable, Variable,
    Witness, check_slice, connect,
};
use tutti_payments::{
    BLOB_BYTES, Blobs, Params, Payments, State, Traffic, decode_blobs, encode_blobs, generate_sealed,
};
use tutti_prover::{Bls12_381, CoordinatorKey, Secrets, SliceKey};

use super::anvil::{Anvil, Refused, Transaction, to_hex};
use super::{at_point, payments_hashes};
use crate::on_chain::Receipt;

const SHAPE: Shape = Shape { rows_log2: 4, slices: 1, active: 1, public_inputs: 7 };

#[tokio::test]
async fn batches_settle_up_to_and_past_a_blobs_end() {
    let circuit = Payments::<Fr>::new(Params { blobs: true, ..Params::new(18, 4096, Some(40_000)) }).unwrap();
    let mut state = State::for_tests(1000, circuit.chain_id());
    let mut rebuilt = state.clone();

    let stand_in = Arc::new(StandIn::new());
    let secrets = Secrets::from_seed(b"stand-in");
    let key = Arc::new(CoordinatorKey::<Bls12_381>::generate(&secrets, &*stand_in).unwrap());
    let slice_keys = [SliceKey::generate(&secrets, &SHAPE, 0)];
    let prove = |batch_id: u64, batch: Bytes| {
        let Split { inputs, public_inputs, .. } = circuit.split(&batch).unwrap();
        for slice in 0..circuit.arrangement().unwrap().binding_slices {
            check_slice(&circuit, slice, &inputs[slice as usize], &public_inputs).unwrap();
        }
        let statement = stand_in.header.pack(&public_inputs, &[Vec::new()]);
        let proof =
            tutti_prover::prove(stand_in.clone(), key.clone(), &slice_keys, batch_id, &statement).unwrap().proof;
        let public_inputs = public_inputs.into_iter().map(|input| to_hex(&to_word(input))).collect();
        Receipt { batch_id, public_inputs, proof: to_hex(&proof) }
    };
    let verifier = tutti_solidity::verifier(&key.verifying_key()).unwrap();
    let genesis_root = revm::primitives::U256::from_be_bytes(state.checkpoint_words()[0]);
    let chain = Anvil::start(&verifier, &tutti_solidity::settlement(true), genesis_root).await;

    for (id, payments, blob_count) in [(1, 8192, 1), (2, 8193, 2), (3, 40_000, 5)] {
        let sealed = generate_sealed(&mut state, &circuit, Traffic { payments: Some(payments), ..Traffic::default() });
        let (batch, blobs) = (sealed.bytes, sealed.blobs.unwrap());
        assert_eq!(blobs.count(), blob_count);
        let receipt = prove(id, batch.clone());
        let records = decode_blobs(blobs.bytes()).unwrap();

        let (first, others) = blobs.bytes().split_at(BLOB_BYTES);
        let other_data = match payments {
            8192 => vec![
                ("a blob of zeros", [first, &vec![0; BLOB_BYTES]].concat(), Refused::WrongBlobCount),
                ("an added payment", encode_blobs(&[&records[..], &records[..1]].concat()), Refused::WrongBlobCount),
                ("a dropped payment", encode_blobs(&records[..8191]), Refused::InvalidProof),
            ],
            8193 => vec![
                ("a missing blob", first.to_vec(), Refused::WrongBlobCount),
                ("zeros for the last blob", [first, &vec![0; BLOB_BYTES]].concat(), Refused::InvalidProof),
                ("reordered blobs", [others, first].concat(), Refused::InvalidProof),
            ],
            _ => {
                let mut changed = records.clone();
                changed[39_999] ^= 1 << 48;
                vec![("a changed amount in the fifth blob", encode_blobs(&changed), Refused::InvalidProof)]
            }
        };
        for (case, bytes, refused) in other_data {
            let other = Blobs::commit(bytes, payments_hashes(&receipt)).unwrap();
            let again = prove(id, at_point(&batch, &other).into());
            let transaction = Transaction::new(&again, other.bytes(), &other.openings());
            assert_eq!(chain.settle(&transaction).await, Err(refused), "{payments} payments, and {case}");
        }

        let gas = chain.settle(&Transaction::new(&receipt, blobs.bytes(), &blobs.openings())).await.unwrap();
        println!("{payments} payments: {gas} gas");
        assert!(gas <= 850_000);
        // The first batch costs more, since it fills empty storage.
        let expected = crate::shape::expected_gas(&format!("--curve bls12-381 --blobs --payments {payments}"));
        assert!(id == 1 || (0.97..1.03).contains(&(gas as f64 / expected)), "`tutti size` expects {expected} gas");
        rebuilt.apply_records(&records).unwrap();
        assert!(rebuilt == state);
    }
}

/// A circuit with seven public inputs, which may have any values.
struct StandIn {
    header: Header,
    program: Program<Fr>,
    inputs: Vec<Variable>,
}

impl StandIn {
    fn new() -> Self {
        let mut builder = Builder::new();
        let inputs = (0..SHAPE.public_inputs).map(|_| builder.public_input()).collect();
        StandIn { header: Header::new::<Fr>("stand-in", &[]), program: builder.finish(), inputs }
    }
}

impl Circuit<Fr> for StandIn {
    fn shape(&self) -> Shape {
        SHAPE
    }

    fn layout(&self, _: SliceId) -> Result<Layout<Fr>, Unavailable> {
        Ok(connect(&[self.program.template().clone()], &[]).remove(0))
    }

    fn batch_bytes_max(&self) -> usize {
        container_bytes_max(SHAPE, 0)
    }

    fn split(&self, batch: &Bytes) -> Result<Split<Fr>, BatchError> {
        self.header.split(batch, SHAPE)
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<Fr>, NoWitness> {
        let (values, _) = open_input::<Fr>(SHAPE, slice, input)?;
        Ok(self.program.witness(&Vec::from_iter(self.inputs.iter().copied().zip(values))).unwrap())
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
    }
}
