//! An operator who writes the binding slice's witness by hand, and has real keys prove it.
//!
//! Every gate then holds, and the public inputs are just those that the contract works out from the false blobs.

use std::sync::Arc;

use ark_bls12_381::Fr;
use ark_ff::PrimeField;
use bytes::Bytes;
use tutti_circuit::batch::to_word;
use tutti_circuit::{
    BatchError, Circuit, Example, Footprint, Layout, NoWitness, Shape, SliceId, Split, Unavailable, Witness,
};
use tutti_payments::{Blobs, Params, Payments, State, Traffic, decode_blobs, encode_blobs, generate_sealed};
use tutti_prover::{Bls12_381, CoordinatorKey, ProveError, Secrets, SliceKey};

#[test]
fn real_keys_prove_no_binding_of_other_records() {
    let circuit = Arc::new(Payments::<Fr>::new(Params { blobs: true, ..Params::new(16, 2, None) }).unwrap());
    let secrets = Secrets::from_seed(b"forged");
    let key = Arc::new(CoordinatorKey::<Bls12_381>::generate(&secrets, &*circuit).unwrap());
    let slice_keys = [0, 1].map(|slice| SliceKey::generate(&secrets, &circuit.shape(), slice));

    // One payment, and one slot of padding.
    let mut state = State::for_tests(10, circuit.chain_id());
    let sealed = generate_sealed(&mut state, &circuit, Traffic { payments: Some(1), ..Traffic::default() });
    let [record] = decode_blobs(sealed.blobs.unwrap().bytes()).unwrap()[..] else { panic!("there is one payment") };
    let prove = |records: &[u128]| {
        let forger = Arc::new(Forger { circuit: circuit.clone(), records: records.to_vec() });
        tutti_prover::prove(forger, key.clone(), &slice_keys, 1, &sealed.bytes).map(drop)
    };
    assert_eq!(prove(&[record]), Ok(()));
    assert_eq!(prove(&[record ^ 1 << 48]), Err(ProveError::BrokenCopy), "another amount");
    assert_eq!(prove(&[record, record]), Err(ProveError::BrokenCopy), "a record for the padding");
}

/// The real circuit, but its one binding slice evaluates these records, whatever the batch.
struct Forger {
    circuit: Arc<Payments<Fr>>,
    records: Vec<u128>,
}

impl Circuit<Fr> for Forger {
    fn split(&self, batch: &Bytes) -> Result<Split<Fr>, BatchError> {
        let mut split = self.circuit.split(batch)?;
        let payments_hashes = [1, 3].map(|index| to_word(split.public_inputs[index]));
        let blobs = Blobs::commit(encode_blobs(&self.records), payments_hashes).unwrap();
        let [point, value] = [blobs.point(), blobs.value()].map(|word| Fr::from_be_bytes_mod_order(&word));
        split.public_inputs[4..].copy_from_slice(&[point, value, Fr::from(self.records.len() as u64)]);

        // The point enters the slice, and so do the starts of the sum, the count and the two weights.
        let starts = [0, 0, 1, 1u128 << 127].map(Fr::from);
        let words = [&split.public_inputs[..], &[point], &starts].concat().into_iter().flat_map(to_word);
        split.inputs[0] = words.chain(self.records.iter().flat_map(|record| record.to_be_bytes())).collect();
        Ok(split)
    }

    fn shape(&self) -> Shape {
        self.circuit.shape()
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<Fr>, Unavailable> {
        self.circuit.layout(slice)
    }

    fn footprint(&self) -> Footprint {
        self.circuit.footprint()
    }

    fn batch_bytes_max(&self) -> usize {
        self.circuit.batch_bytes_max()
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<Fr>, NoWitness> {
        self.circuit.witness(slice, input)
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
    }
}
