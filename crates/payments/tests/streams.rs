//! Batches that are packed and split while their payments are still arriving.

use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ark_bn254::Fr;
use bytes::Bytes;
use proptest::prelude::*;
use tutti_circuit::batch::without_checksum;
use tutti_circuit::{BatchError, Circuit, check, split_in_pieces};
use tutti_payments::*;
use tutti_testing::damaged;

/// Two groups, each of three hash slices with three slots and a plain slice.
fn grouped() -> Arc<Payments<Fr>> {
    Arc::new(Payments::new(Params::new(16, 8, None)).unwrap())
}

fn genesis() -> State<Fr> {
    State::for_tests(12, CHAIN_ID_DEFAULT)
}

fn packing(circuit: &Payments<Fr>) -> Packing {
    Packing {
        unchecked: false,
        per_slice: Some(circuit.per_slice()),
        capacity: Some(circuit.capacity()),
        blobs: false,
        cut: None,
    }
}

/// Puts each payment in the slot at the same place in `slots`.
fn pack_in_slots(payments: &[Payment<Fr>], slots: &[u32], packing: Packing) -> Bytes {
    let mut state = genesis();
    let mut packer = state.packer(packing);
    for (&payment, &slot) in payments.iter().zip(slots) {
        packer.pad_to(slot);
        packer.push(payment).unwrap();
    }
    packer.finish()
}

#[test]
fn each_slice_but_the_first_is_given_with_its_last_payment() {
    let (circuit, mut state) = (grouped(), genesis());
    let payments = state.make_up_payments(1, circuit.capacity(), None);
    let mut whole = state.clone();
    let (mut packer, mut splitter) = (state.packer(packing(&circuit)), circuit.clone().splitter());
    let (mut body, mut given) = (Vec::new(), Vec::new());
    for (count, &payment) in (1..).zip(&payments) {
        packer.push(payment).unwrap();
        body.extend(packer.take());
        given.extend(splitter.advance(&body).unwrap().into_iter().map(|(slice, _)| (slice, count)));
    }
    assert_eq!(given, [(1, 6), (2, 9), (3, 9), (4, 12), (5, 15), (6, 18), (7, 18)]);
    assert_eq!(packer.push(payments[0]), Err(PackError::Full { slots: 19, capacity: 18 }));
    body.extend(packer.finish());
    assert_eq!(body, whole.pack(&payments, packing(&circuit)).unwrap());
    assert_eq!(state, whole);
}

#[test]
fn an_invalid_payment_leaves_no_trace_and_neither_does_an_unfinished_batch() {
    let (circuit, mut state) = (grouped(), genesis());
    let payments = state.make_up_payments(1, 8, None);
    let mut packer = state.packer(packing(&circuit));
    packer.extend(&payments[..7]).unwrap();
    drop(packer);
    assert_eq!(state, genesis());

    let mut packer = state.packer(packing(&circuit));
    for (index, &payment) in payments.iter().enumerate() {
        packer.push(payment).unwrap();
        assert!(matches!(packer.push(payment), Err(PackError::Invalid { index: at, .. }) if at == index + 1));
    }
    assert_eq!(packer.finish(), genesis().pack(&payments, packing(&circuit)).unwrap());
}

#[test]
fn padding_anywhere_proves_the_same_statement() {
    let payments = genesis().make_up_payments(1, 5, None);
    let whole = Arc::new(Payments::new(Params { hash_slices: Some(0), ..Params::new(16, 16, Some(18)) }).unwrap());
    for circuit in [grouped(), whole] {
        let plain = circuit.split(&genesis().pack(&payments, packing(&circuit)).unwrap()).unwrap();
        for (slots, per_slice) in [([0, 2, 9, 10, 17], 3), ([4, 5, 6, 7, 13], 7), ([1, 3, 5, 7, 9], 1)] {
            let batch = pack_in_slots(&payments, &slots, Packing { per_slice: Some(per_slice), ..packing(&circuit) });
            assert!(without_checksum(&batch).len() <= circuit.batch_bytes_max());
            let split = circuit.split(&batch).unwrap();
            assert_eq!(split.public_inputs, plain.public_inputs);
            assert_eq!(check(&*circuit, &split), Ok(()));
        }
    }
}

#[test]
fn a_payment_after_padding_is_named_by_its_index_and_not_by_its_slot() {
    let circuit = grouped();
    let payments = genesis().make_up_payments(1, 3, Some((2, Flaw::Nonce)));
    let batch = pack_in_slots(&payments, &[0, 9, 10], Packing { unchecked: true, ..packing(&circuit) });
    let broken = check(&*circuit, &circuit.split(&batch).unwrap()).unwrap_err().to_string();
    assert!(broken.starts_with("slice 4: payment 2 is invalid"), "{broken}");
}

#[test]
fn padding_counts_against_the_capacity_as_soon_as_it_arrives() {
    let mut state = genesis();
    let mut packer = state.packer(Packing::default());
    packer.pad_to(19);
    assert!(matches!(grouped().splitter().advance(&packer.take()), Err(BatchError::TooLarge(_))));
}

#[test]
fn a_batch_that_fills_over_time_is_the_one_that_is_made_at_once() {
    let (circuit, fill_time) = (grouped(), Duration::from_secs(90));
    let traffic = Traffic { payments: Some(10), ..Traffic::default() };
    for (share_by_the_seal, count) in [(1.0, 5), (0.0, 2)] {
        let share_by = |elapsed: Duration| share_by_the_seal * elapsed.div_duration_f64(fill_time);
        let Filled { parts } = generate_over_time(&mut genesis(), &circuit, traffic, fill_time, share_by);
        assert_eq!(parts.len(), count);
        let body = Bytes::from_iter(parts.into_iter().flat_map(|(_, part)| part));
        assert_eq!(body, generate(&mut genesis(), &circuit, traffic));
    }
}

/// Also, a damaged batch gets the same error however it is cut.
#[test]
fn any_cutting_gives_the_same_result() {
    let circuit = grouped();
    let payments = genesis().make_up_payments(1, 9, None);
    let packing = Packing { per_slice: Some(4), ..packing(&circuit) };
    let good = pack_in_slots(&payments, &[0, 1, 2, 3, 4, 5, 6, 13, 14], packing);
    assert_eq!(split_in_pieces(circuit.clone().splitter(), &good, vec![1; good.len()]), circuit.split(&good));
    let unchecked = without_checksum(&good);
    assert_eq!(circuit.split(&unchecked.clone().into()), circuit.split(&good));
    for at in 0..good.len() {
        let mut flipped = good.to_vec();
        flipped[at] ^= 1;
        assert!(circuit.split(&flipped.into()).is_err(), "byte {at}");
    }
    let pieces = prop::collection::vec(prop_oneof![0..16usize, 0..2000usize], 0..40);
    proptest!(ProptestConfig::with_cases(2000), |(body in prop_oneof![Just(good.clone()), damaged(&good), damaged(&unchecked)], pieces in pieces)| {
        prop_assert_eq!(split_in_pieces(circuit.clone().splitter(), &body, pieces), circuit.split(&body));
    });
    assert!((0..good.len()).all(|end| matches!(circuit.split(&good.slice(..end)), Err(BatchError::Malformed(_)))));
}

/// Packs on another thread, from one pipe to another. The batch has room for four payments, two in each slice.
fn pack_pipes(folder: &Path, talk: impl FnOnce(std::io::PipeWriter, std::io::PipeReader)) -> Result<Packed, String> {
    let ((input, to_packer), (from_packer, output)) = (std::io::pipe().unwrap(), std::io::pipe().unwrap());
    let pack = || {
        let files = PackFiles {
            state: &folder.join("state"),
            genesis: None,
            payments: Source::Pipe(Box::new(input)),
            out: Sink::Pipe(Box::new(output)),
        };
        let packing = Packing { unchecked: false, per_slice: Some(2), capacity: Some(4), blobs: false, cut: None };
        pack_files(files, packing, |_| Ok(())).map_err(|error| error.to_string())
    };
    std::thread::scope(|scope| {
        let packer = scope.spawn(pack);
        talk(to_packer, from_packer);
        packer.join().unwrap()
    })
}

#[test]
fn a_pipe_of_lines_or_of_a_list_is_packed_as_it_comes_and_loses_no_payment() {
    let payments = genesis().make_up_payments(1, 5, None);
    let mut state = genesis();
    let mut packer = state.packer(Packing { per_slice: Some(2), ..Packing::default() });
    packer.extend(&payments[..2]).unwrap();
    let first_slice = packer.take();
    packer.extend(&payments[2..4]).unwrap();
    let rest = packer.finish();

    for [open, between, close] in [["", "", ""], [" [", ",", "]"]] {
        let json = |payments: &[Payment<Fr>]| Vec::from_iter(payments.iter().map(Payment::to_json_line)).join(between);
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state");
        genesis().save(&path, &genesis().snapshot()).unwrap();
        let talk = |ending: String| {
            let mut later = Vec::new();
            let packed = pack_pipes(folder.path(), |mut to_packer, mut from_packer| {
                write!(to_packer, "{open}{}", json(&payments[..2])).unwrap();
                let mut read = vec![0; first_slice.len()];
                from_packer.read_exact(&mut read).unwrap();
                assert_eq!(read, first_slice);
                write!(to_packer, "{between}{ending}").unwrap();
                drop(to_packer);
                from_packer.read_to_end(&mut later).unwrap();
            });
            // Only a batch that was packed has its end.
            assert!(rest.starts_with(&later));
            assert_eq!(later == rest, packed.is_ok());
            packed
        };

        // A producer that dies in the middle of a payment leaves a batch with no end, and the state as it was.
        assert!(talk("{\"from\": 1".into()).unwrap_err().starts_with("the payments from the pipe"));
        assert_eq!(State::load(&path).unwrap(), genesis());

        // So does one payment too many.
        assert!(talk(json(&payments[2..]) + close).unwrap_err().contains("none of its payments was packed"));
        assert_eq!(State::load(&path).unwrap(), genesis());

        let packed = talk(json(&payments[2..4]) + close).unwrap();
        assert_eq!(read_payments::<Fr>(&packed.kept.unwrap()).unwrap(), payments[..4]);
        assert_eq!(State::load(&path).unwrap(), state);
    }
}
