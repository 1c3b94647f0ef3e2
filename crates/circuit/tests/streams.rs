//! Batches that are split while they arrive.

use std::sync::Arc;

use ark_bn254::Fr;
use bytes::Bytes;
use proptest::prelude::*;
use tutti_circuit::batch::{Header, Output, StreamSplitter, is_intact, put_streamed_input, to_word, without_checksum};
use tutti_circuit::random::{Params, Random};
use tutti_circuit::{BatchError, Circuit, Shape, Splitter, split_in_pieces};
use tutti_testing::damaged;

const INPUTS: [&[u8]; 4] = [b"zero", b"one", b"", b"three"];

fn splitter() -> Box<dyn Splitter<Fr>> {
    let shape = Shape { rows_log2: 6, slices: 4, active: 4, public_inputs: 1 };
    Box::new(StreamSplitter::new(Header::new::<Fr>("test", &[]), shape, 200))
}

fn batch() -> Vec<u8> {
    let mut output = Output::new(&Header::new::<Fr>("test", &[]));
    INPUTS[1..].iter().for_each(|input| put_streamed_input::<Fr>(&mut output.unsent, &[], input));
    let start = output.take();
    put_streamed_input(&mut output.unsent, &[Fr::from(5)], INPUTS[0]);
    [start, output.finish()].concat()
}

#[test]
fn each_input_is_given_with_its_last_byte() {
    let (batch, mut splitter) = (Bytes::from(batch()), splitter());
    let mut given = Vec::new();
    for end in 0..=batch.len() {
        given.extend(splitter.advance(&batch[..end]).unwrap().into_iter().map(|(slice, _)| (slice, end)));
    }
    assert_eq!(given, [(1, 39), (2, 43), (3, 52)]);
    let split = splitter.finish(&batch).unwrap();
    assert_eq!(split.public_inputs, [Fr::from(5)]);
    assert_eq!(split.inputs[0], [&to_word(Fr::from(5))[..], INPUTS[0]].concat());
    assert_eq!(split.inputs[1..], INPUTS[1..]);
}

#[test]
fn what_is_no_batch_is_refused_before_its_end() {
    assert!(matches!(splitter().advance(b"{"), Err(BatchError::Malformed(_))));
    let other = Header::new::<Fr>("other", &[]).to_vec();
    assert!(matches!(splitter().advance(&other), Err(BatchError::OtherCircuit(_))));
    assert!(matches!(splitter().advance(&[&batch()[..32], &[0, 0, 1, 0]].concat()), Err(BatchError::TooLarge(_))));
    assert!(matches!(splitter().advance(&[batch(), vec![0]].concat()), Err(BatchError::Malformed(_))));
}

#[test]
fn a_circuit_with_no_splitter_of_its_own_gives_all_at_the_end() {
    let circuit = Arc::new(Random::<Fr>::new(Params { rows_log2: 6, slices: 4, plain: false }).unwrap());
    let (batch, mut splitter) = (circuit.generate(1), circuit.clone().splitter());
    assert_eq!(splitter.advance(&batch), Ok(vec![]));
    assert_eq!(splitter.finish(&batch), circuit.split(&batch));
}

#[test]
fn either_container_is_refused_if_any_bit_has_flipped_or_any_byte_is_missing() {
    let random = Arc::new(Random::<Fr>::new(Params { rows_log2: 6, slices: 2, plain: false }).unwrap());
    type NewSplitter<'a> = &'a dyn Fn() -> Box<dyn Splitter<Fr>>;
    let cases: [(Bytes, NewSplitter); 2] =
        [(batch().into(), &splitter), (random.generate(1), &|| random.clone().splitter())];
    for (batch, splitter) in cases {
        let sound = splitter().finish(&batch).unwrap();
        assert!(is_intact(&batch));
        assert_eq!(splitter().finish(&without_checksum(&batch).into()), Ok(sound));
        assert!((0..batch.len()).all(|end| splitter().finish(&batch.slice(..end)).is_err()));
        for bit in 0..8 * batch.len() {
            let mut flipped = batch.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_intact(&flipped));
            assert!(split_in_pieces(splitter(), &flipped.into(), [50; 4]).is_err(), "bit {bit}");
        }
    }
}

proptest! {
    #[test]
    fn any_cutting_gives_the_same_result(
        body in prop_oneof![Just(Bytes::from(batch())), damaged(&batch()), damaged(&without_checksum(&batch()))],
        pieces in prop::collection::vec(0..20usize, 0..30),
    ) {
        prop_assert_eq!(split_in_pieces(splitter(), &body, pieces), splitter().finish(&body));
    }
}
