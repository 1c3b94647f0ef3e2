//! Batches that are packed and split while their payments are still arriving.

use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ark_bn254::Fr;
use bytes::Bytes;
use proptest::prelude::*;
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
            assert!(batch.len() <= circuit.batch_bytes_max());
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

/// How many slices wait for the seal, and how many payments were pushed out.
fn late_and_pushed(payments: u32, pad_over: u64, share_by: impl Fn(f64) -> f64) -> (usize, u32) {
    let circuit = grouped();
    let timer = Timer { fill_time: Duration::from_secs(90), pad_over: Duration::from_secs(pad_over) };
    let traffic = Traffic { payments: Some(payments), ..Traffic::default() };
    let share_by = |elapsed: Duration| share_by(elapsed.as_secs_f64() / 90.0);
    let Filled { parts, pushed_out } = generate_over_time(&mut genesis(), &circuit, traffic, timer, share_by);
    let body = Bytes::from_iter(parts.iter().flat_map(|(_, part)| part.clone()));
    assert_eq!(check(&*circuit, &circuit.split(&body).unwrap()), Ok(()));
    let before_seal = parts.iter().filter(|(at, _)| *at < timer.fill_time).map(|(_, part)| part.len()).sum();
    (8 - circuit.splitter().advance(&body[..before_seal]).unwrap().len(), pushed_out)
}

#[test]
fn a_timer_leaves_only_the_first_and_last_slices_to_the_seal_and_spends_room_for_it() {
    assert_eq!(late_and_pushed(9, 0, |time| time), (5, 0));
    assert_eq!(late_and_pushed(9, 30, |time| time), (3, 0));
    let all_at_the_seal = |time| if time < 1.0 { 0.0 } else { 1.0 };
    assert_eq!(late_and_pushed(18, 0, all_at_the_seal), (8, 0));
    assert_eq!(late_and_pushed(18, 30, all_at_the_seal), (3, 15));
}

/// Also, a damaged batch gets the same error however it is cut.
#[test]
fn any_cutting_gives_the_same_result() {
    let circuit = grouped();
    let payments = genesis().make_up_payments(1, 9, None);
    let packing = Packing { per_slice: Some(4), ..packing(&circuit) };
    let good = pack_in_slots(&payments, &[0, 1, 2, 3, 4, 5, 6, 13, 14], packing);
    assert_eq!(split_in_pieces(circuit.clone().splitter(), &good, vec![1; good.len()]), circuit.split(&good));
    let pieces = prop::collection::vec(prop_oneof![0..16usize, 0..2000usize], 0..40);
    proptest!(ProptestConfig::with_cases(2000), |(body in prop_oneof![Just(good.clone()), damaged(&good)], pieces in pieces)| {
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
            left_over: Some(&folder.join("left-over")),
            timer: None,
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
        let talk = |ending: String, expected: &[u8]| {
            pack_pipes(folder.path(), |mut to_packer, mut from_packer| {
                write!(to_packer, "{open}{}", json(&payments[..2])).unwrap();
                let mut read = vec![0; first_slice.len()];
                from_packer.read_exact(&mut read).unwrap();
                assert_eq!(read, first_slice);
                write!(to_packer, "{between}{ending}").unwrap();
                drop(to_packer);
                read.clear();
                from_packer.read_to_end(&mut read).unwrap();
                assert_eq!(read, expected);
            })
        };

        // A producer that dies in the middle of a payment leaves a batch with no end, and the state as it was.
        assert!(talk("{\"from\": 1".into(), &[]).unwrap_err().starts_with("the payments from the pipe"));
        assert_eq!(State::load(&path).unwrap(), genesis());

        let packed = talk(json(&payments[2..]) + close, &rest).unwrap();
        assert_eq!((packed.payments, packed.left_over), (4, 1));
        assert_eq!(read_payments::<Fr>(&folder.path().join("left-over")).unwrap(), payments[4..]);
        assert_eq!(State::load(&path).unwrap(), state);
    }
}

/// A reader that goes away just before the seal, which is when the left-over payments are written. With `kills`, the
/// packer does not get to clean up.
struct GoneAtTheSeal {
    left_over: PathBuf,
    earlier: String,
    kills: bool,
}

impl Write for GoneAtTheSeal {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let is_sealing = self.left_over.with_added_extension("sealing").exists()
            || std::fs::read_to_string(&self.left_over)? != self.earlier;
        assert!(!(is_sealing && self.kills), "the packer is killed");
        if is_sealing { Err(std::io::ErrorKind::BrokenPipe.into()) } else { Ok(bytes.len()) }
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_batch_that_cannot_be_sealed_leaves_the_last_ones_left_over_payments_in_their_file() {
    let lines = Vec::from_iter(genesis().make_up_payments(1, 5, None).iter().map(Payment::to_json_line));
    let folder = tempfile::tempdir().unwrap();
    let [state, left_over, sealing] = ["state", "left-over", "left-over.sealing"].map(|name| folder.path().join(name));
    genesis().save(&state, &genesis().snapshot()).unwrap();
    std::fs::write(&left_over, &lines[0]).unwrap();
    let pack = |kills: bool| {
        let files = PackFiles {
            state: &state,
            genesis: None,
            payments: Source::Pipe(Box::new(std::io::Cursor::new(lines.concat()))),
            out: Sink::Pipe(Box::new(GoneAtTheSeal { left_over: left_over.clone(), earlier: lines[0].clone(), kills })),
            left_over: Some(&left_over),
            timer: None,
        };
        let packing = Packing { unchecked: false, per_slice: Some(2), capacity: Some(4), blobs: false, cut: None };
        pack_files(files, packing, |_| Ok(()))
    };
    let assert_nothing_changed = || {
        assert_eq!(std::fs::read_to_string(&left_over).unwrap(), lines[0]);
        assert_eq!(State::load(&state).unwrap(), genesis());
    };
    assert!(matches!(pack(false), Err(FileError::Output(tutti_files::Error::Pipe(_)))));
    assert_nothing_changed();
    assert!(std::panic::catch_unwind(|| pack(true)).is_err());
    assert_nothing_changed();

    // It might as well have been killed just after the seal, so the next does not guess.
    assert!(pack(false).unwrap_err().to_string().contains("left-over.sealing"));
    assert_eq!(std::fs::read_to_string(&sealing).unwrap(), lines[4]);
}
