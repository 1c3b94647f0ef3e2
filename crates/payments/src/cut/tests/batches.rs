//! Honest batches hold, and bad ones are refused by name.

use std::collections::BTreeSet;
use std::sync::Arc;

use ark_bls12_381::Fr;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_circuit::batch::without_checksum;
use tutti_circuit::{Broken, Circuit, check, split_in_pieces};

use super::forger::Target;
use super::system::System;
use super::{ACCOUNTS, CUT, capacities, genesis, packing, params, payments};
use crate::{Cut, Flaw, Packing, Params, ParamsError, Payments, Role, State, Traffic, generate};

/// Without blobs, whose commitments are slow.
fn circuit() -> Payments<Fr> {
    Payments::new(Params { blobs: false, ..params() }).unwrap()
}

fn refusal(circuit: &Payments<Fr>, batch: &Bytes) -> String {
    check(circuit, &circuit.split(batch).unwrap()).unwrap_err().to_string()
}

#[test]
fn each_fill_holds_at_its_smallest_size_and_says_what_it_says_with_no_cut() {
    let circuit = Payments::<Fr>::new(params()).unwrap();
    let uncut = Payments::<Fr>::new(Params { blobs: true, ..Params::new(16, 8, Some(11)) }).unwrap();
    assert_eq!(capacities(&circuit), [2, 6, 11]);
    let mut state = genesis();
    for count in [0, 1, 2, 3, 6, 7, 11] {
        let batch = generate(&mut state, &circuit, Traffic { payments: Some(count), ..Traffic::default() });
        let split = circuit.split(&batch).unwrap();
        assert_eq!(split.inputs.len() as u32, circuit.sizes().smallest_for(count.into()).unwrap().active);
        assert_eq!(split.public_inputs, uncut.split(&batch).unwrap().public_inputs);
        assert!(without_checksum(&batch).len() <= circuit.batch_bytes_max());
        assert_eq!(check(&circuit, &split), Ok(()), "{count} payments");
    }
}

#[test]
fn the_capacity_holds_for_any_traffic() {
    // With 15 payments, the last time is the largest even number that its bits can hold.
    let circuit = Payments::new(Params { blobs: false, capacity: Some(15), ..params() }).unwrap();
    let traffics: [fn(u32) -> (u32, u32); 4] =
        [|_| (5, 5), |k| (k % 4, (k + 1) % 4), |k| (0, 13 * k), |k| (4 * k, ACCOUNTS - 1 - 4 * k)];
    for traffic in traffics {
        let batch = genesis().pack(&payments(&Vec::from_iter((0..15).map(traffic))), packing(&circuit)).unwrap();
        assert_eq!(check(&circuit, &circuit.split(&batch).unwrap()), Ok(()));
    }
}

#[test]
fn the_extreme_cuts_hold_on_the_other_curve_with_whole_payments() {
    for [height, entries_log2, branch_log2] in [[1, 1, 1], [23, 1, 1], [20, 4, 1], [20, 4, 4]] {
        let cut = Cut { height, entries_log2, branch_log2 };
        let params = Params { per_slice: Some(1), hash_slices: Some(0), cut: Some(cut), ..Params::new(15, 8, Some(2)) };
        let circuit = Payments::<ark_bn254::Fr>::new(params).unwrap();
        let mut state = State::for_tests(4, circuit.chain_id());
        for count in [2, 0] {
            let batch = generate(&mut state, &circuit, Traffic { payments: Some(count), ..Traffic::default() });
            assert_eq!(check(&circuit, &circuit.split(&batch).unwrap()), Ok(()), "{cut:?}, {count} payments");
        }
    }
}

#[test]
fn the_links_of_the_extreme_cuts_leave_a_permutation() {
    for [height, entries_log2, branch_log2] in [[1, 1, 1], [23, 1, 1], [20, 4, 1], [20, 4, 4]] {
        let cut = Some(Cut { height, entries_log2, branch_log2 });
        for (blobs, size) in [(false, 0), (true, 2)] {
            let target = Target::new(
                Params { rows_log2: 15, per_slice: Some(1), capacity: Some(3), blobs, cut, ..params() },
                size,
            );
            let links = System::new(&target.layouts, &[]).links;
            let [from, to] = [0, 1].map(|end| BTreeSet::from_iter(links.iter().map(|link| link[end])));
            assert_eq!((from.len(), from), (links.len(), to));
        }
    }
}

#[test]
fn notes_change_no_input() {
    let (circuit, uncut) = (circuit(), Payments::<Fr>::new(Params::new(16, 8, Some(11))).unwrap());
    let payments = genesis().make_up_payments(1, 11, None);
    let cuts = [Some(CUT), None, Some(Cut { height: 3, ..CUT })];
    let [noted, others @ ..] = cuts.map(|cut| genesis().pack(&payments, Packing { cut, ..packing(&circuit) }).unwrap());
    for other in others {
        assert_ne!(noted, other);
        assert_eq!(circuit.split(&noted).unwrap(), circuit.split(&other).unwrap());
        assert_eq!(uncut.split(&noted).unwrap(), uncut.split(&other).unwrap());
    }
}

/// So many payments are hashed on several threads, if the machine has four cores.
#[test]
fn a_large_batch_with_no_notes_has_the_same_inputs() {
    let circuit =
        Payments::<Fr>::new(Params { per_slice: Some(2), cut: Some(CUT), ..Params::new(14, 1024, Some(600)) }).unwrap();
    let payments = genesis().make_up_payments(1, 600, None);
    let [noted, bare] =
        [Some(CUT), None].map(|cut| genesis().pack(&payments, Packing { cut, ..packing(&circuit) }).unwrap());
    assert!(circuit.split(&noted).unwrap() == circuit.split(&bare).unwrap());
}

/// The head's input has no account's key. So a key changes that input only if the leader hashes the account's path.
#[test]
#[should_panic(expected = "known issue: the leader hashes the paths")]
fn a_batch_that_was_packed_without_the_keys_has_the_leader_hash_no_path() {
    let circuit = circuit();
    let key = tutti_circuit::batch::to_word(genesis().accounts()[0].key[0]);
    let hashes_a_path = |cut| {
        let batch = genesis().pack(&payments(&[(0, 9)]), Packing { cut, ..packing(&circuit) }).unwrap();
        let mut changed = without_checksum(&batch);
        changed[batch.windows(key.len()).position(|word| word == key).unwrap() + key.len() - 1] ^= 1;
        circuit.split(&batch).unwrap().inputs[0] != circuit.split(&changed.into()).unwrap().inputs[0]
    };
    assert!(!hashes_a_path(Some(CUT)));
    assert!(!hashes_a_path(None), "known issue: the leader hashes the paths");
}

/// The leader hashes together the sections with no notes that arrive together, and skips the paths that it knows.
#[test]
fn any_notes_may_be_missing_however_the_sections_arrive() {
    let circuit = Arc::new(circuit());
    // Entries are touched again, by one account and by two. Accounts 202 and 250 do not exist.
    for [near, far] in [[200, 100], [ACCOUNTS, 250]] {
        let accounts = [(0, 9), (200, 20), (1, 10), (21, 22), (201, near), (3, 3), (8, near), (40, far), (2, 200)];
        let noted = genesis().pack(&payments(&accounts), Packing { unchecked: true, ..packing(&circuit) }).unwrap();
        let notes = Vec::from_iter((0..noted.len()).filter(|&at| noted[at..].starts_with(&[255, 255, 255, 254])));
        assert_eq!(notes.len(), 6);
        for missing in 0..1 << notes.len() {
            let mut batch = without_checksum(&noted);
            // A note on another cut is skipped.
            (0..notes.len()).filter(|k| missing >> k & 1 == 1).for_each(|k| batch[notes[k] + 8] += 1);
            let batch = Bytes::from(batch);
            let whole = circuit.split(&batch).unwrap();
            // No section has the path of an account that does not exist, so there only a note knows the entry.
            assert!(far >= ACCOUNTS || whole == circuit.split(&noted).unwrap(), "notes {missing:b}");
            for piece in [100, 4000] {
                let split = split_in_pieces(circuit.clone().splitter(), &batch, vec![piece; batch.len() / piece]);
                assert!(split.unwrap() == whole, "notes {missing:b}, pieces of {piece}");
            }
        }
    }
}

#[test]
fn any_sections_and_any_padding_hold_however_they_arrive() {
    let circuit = Arc::new(circuit());
    let payments = genesis().make_up_payments(2, 7, None);
    for (per_section, slots) in [(1, [0, 1, 2, 3, 4, 5, 6]), (5, [1, 2, 3, 5, 6, 7, 10]), (9, [3, 4, 5, 6, 7, 8, 9])] {
        let mut state = genesis();
        let mut packer = state.packer(Packing { per_slice: Some(per_section), ..packing(&circuit) });
        for (&payment, slot) in payments.iter().zip(slots) {
            packer.pad_to(slot);
            packer.push(payment).unwrap();
        }
        let batch = packer.finish();
        let split = split_in_pieces(circuit.clone().splitter(), &batch, vec![1; batch.len()]).unwrap();
        assert_eq!(split, circuit.split(&batch).unwrap());
        assert_eq!(check(&*circuit, &split), Ok(()), "sections of {per_section}");
    }
}

#[test]
fn a_slice_of_payments_starts_as_soon_as_it_is_full() {
    let circuit = Arc::new(circuit());
    let (mut state, mut splitter, mut body) = (genesis(), circuit.clone().splitter(), Vec::new());
    let payments = state.make_up_payments(3, 6, None);
    let mut packer = state.packer(packing(&circuit));
    for two in payments.chunks(2) {
        packer.extend(two).unwrap();
        body.extend(packer.take());
        let started = splitter.advance(&body).unwrap().into_iter().map(|(slice, _)| circuit.role(slice));
        assert_eq!(Vec::from_iter(started), [Role::Slots, Role::Signatures]);
    }
    body.extend(packer.finish());
    assert_eq!(body, genesis().pack(&payments, packing(&circuit)).unwrap());
}

#[test]
fn a_bad_payment_is_named_and_breaks_a_constraint_too() {
    let (circuit, dishonest) = (circuit(), circuit().without_early_checks());
    for flaw in [Flaw::Signature, Flaw::Nonce, Flaw::Overdraft, Flaw::NoAccount] {
        let payments = genesis().make_up_payments(4, 5, Some((3, flaw)));
        for cut in [Some(CUT), None] {
            let batch = genesis().pack(&payments, Packing { unchecked: true, cut, ..packing(&circuit) }).unwrap();
            let refused = refusal(&circuit, &batch);
            assert!(refused.contains("payment 3 is invalid"), "{flaw:?}: {refused}");
            let broken = check(&dishonest, &dishonest.split(&batch).unwrap());
            assert!(matches!(broken, Err(Broken::Gate { .. } | Broken::Copy { .. })), "{flaw:?}: {broken:?}");
        }
    }
}

#[test]
fn accounts_beyond_the_keys_stay_in_the_tree_and_no_payment_can_name_them() {
    let cut = Some(Cut { entries_log2: 4, ..CUT });
    let new = || Payments::new(Params { blobs: false, cut, ..params() }).unwrap();
    let circuit = new();
    let within = genesis().pack(&payments(&[(0, 63)]), packing(&circuit)).unwrap();
    assert_eq!(check(&circuit, &circuit.split(&within).unwrap()), Ok(()));

    let beyond = payments(&[(0, 63), (1, 64)]);
    let why = "payment 1 is invalid: it names account 64, and the keys were made with --accounts-max 64";
    assert!(genesis().pack(&beyond, packing(&circuit)).unwrap_err().to_string().starts_with(why));
    for cut in [cut, None] {
        let batch = genesis().pack(&beyond, Packing { unchecked: true, cut, ..packing(&circuit) }).unwrap();
        assert!(refusal(&circuit, &batch).ends_with(why), "one that is saved already must fail in its turn");
        // The batch is valid under keys with more room, so it must not be saved under these, and fail.
        let refused = Arc::new(new()).splitter().finish(&batch).map(drop).unwrap_err().to_string();
        assert!(
            refused.contains("payment 1 names account 64, and the keys were made with --accounts-max 64"),
            "{refused}"
        );
    }
}

#[test]
fn a_false_note_fails_its_batch() {
    let circuit = circuit();
    let batch = without_checksum(&genesis().pack(&payments(&[(0, 9), (20, 30)]), packing(&circuit)).unwrap());
    let spoiled = |at: usize| {
        let mut bytes = batch.clone();
        bytes[at] ^= 1;
        refusal(&circuit, &bytes.into())
    };
    // The header, the checkpoint and the note's start come before its words: the digest, and four for each payment.
    let end_of_word = |word: usize| 32 + 64 + 11 + 32 * word + 31;
    for (word, payment) in [(0, 1), (1, 0), (4, 0), (5, 1), (8, 1)] {
        assert!(spoiled(end_of_word(word)).ends_with(&format!("the note on payment {payment} is wrong")));
    }
    assert!(spoiled(batch.len() - 5).contains("must be a copy of"));
}

#[test]
fn damaged_bytes_never_panic() {
    let circuit = circuit();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut damage = |bytes: &Bytes| {
        let mut bytes = bytes.to_vec();
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..4) {
            0 => bytes.truncate(at),
            1 => bytes[at] = 0xff,
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
        Bytes::from(bytes)
    };
    for cut in [Some(CUT), None] {
        let batch = genesis().pack(&payments(&[(0, 9), (9, 200)]), Packing { cut, ..packing(&circuit) }).unwrap();
        let batch = Bytes::from(without_checksum(&batch));
        assert!((0..500).filter(|_| circuit.split(&damage(&batch)).is_err()).count() > 0);
        for (slice, input) in (0..).zip(circuit.split(&batch).unwrap().inputs) {
            assert!((0..25).filter(|_| circuit.witness(slice, &damage(&input)).is_err()).count() > 0);
        }
    }
}

#[test]
fn only_the_head_and_the_collectors_differ_between_sizes_and_the_footprint_covers_them() {
    let circuit = Payments::<Fr>::new(params()).unwrap();
    let footprint = circuit.footprint();
    for (size, &tutti_circuit::Size { active, .. }) in circuit.sizes().iter().enumerate() {
        let mut rare_links = 0;
        for slice in 0..active {
            let mut layout = circuit.layout_in(size, slice);
            assert!(layout.links.iter().all(|link| link.cell.column == 2 && link.successor.0 < active));
            if matches!(circuit.role(slice), Role::Head | Role::Collector) {
                rare_links += std::mem::take(&mut layout.links).len() as u32;
            } else {
                assert_eq!(layout.links, circuit.layout(slice).unwrap().links);
            }
            assert_eq!(footprint.covering(&layout), footprint, "{:?}", circuit.role(slice));
        }
        assert!(rare_links <= footprint.rare.unwrap().links);
    }
}

#[test]
fn setup_picks_the_cut() {
    let pick = |params: Params, accounts_max| {
        let circuit = Payments::<Fr>::new(params.with_best_cut::<Fr>(accounts_max)?)?;
        let cut = circuit.cut().map(|cut| [cut.height, cut.entries_log2]);
        Ok::<_, ParamsError>((cut, circuit.capacity(), circuit.shape().active))
    };
    let real = Params { blobs: true, ..Params::new(19, 4096, Some(49_152)) };
    assert_eq!(pick(real, None), Ok((Some([8, 16]), 49_152, 1321)));
    assert_eq!(pick(real, Some(1_000_000)), Ok((Some([4, 16]), 49_152, 1084)));
    assert_eq!(pick(Params { sizes: 12, ..real }, None), Ok((Some([9, 15]), 49_152, 1364)));
    assert_eq!(pick(Params::new(18, 64, None), None), Ok((Some([12, 12]), 900, 64)));
    assert_eq!(pick(Params::new(16, 128, Some(255)), Some(1000)), Ok((None, 255, 114)));
    assert_eq!(pick(Params { sizes: 3, ..Params::new(16, 8, Some(3)) }, None), Ok((Some([23, 1]), 3, 6)));
    assert_eq!(pick(real, Some(0)), Err(ParamsError::Accounts { accounts: 0 }));
    assert!(matches!(pick(Params { slices: 512, ..real }, None), Err(ParamsError::Capacity { .. })));
    assert!(matches!(pick(Params { sizes: 4, ..Params::new(16, 8, Some(3)) }, None), Err(ParamsError::Shape(_))));
    let too_deep = Some(Cut { height: 19, ..CUT });
    assert_eq!(Payments::<Fr>::new(Params { cut: too_deep, ..params() }).err(), Some(ParamsError::Cut));
}

/// Keys hold their circuit's parameters and its digest. These are from keys that were made before there were cuts.
#[test]
fn keys_with_no_cut_keep_their_circuit() {
    fn digest<F: crate::PaymentField>(recipe: &str) -> String {
        let params: Params = serde_json::from_str(recipe).unwrap();
        assert_eq!(serde_json::to_value(params).unwrap(), serde_json::from_str::<serde_json::Value>(recipe).unwrap());
        hex::encode(tutti_circuit::digest(&Payments::<F>::new(params).unwrap()).unwrap())
    }
    let whole = r#"{"capacity":2,"chain_id":7,"hash_slices":0,"per_slice":1,"rows_log2":15,"slices":2}"#;
    assert_eq!(digest::<ark_bn254::Fr>(whole), "813e940663ae2aff229ce21518f6722e429874f59c92dcd2c14a9a32f654975c");
    let grouped = r#"{"capacity":7,"chain_id":7,"hash_slices":3,"per_slice":3,"rows_log2":16,"slices":4}"#;
    assert_eq!(digest::<ark_bn254::Fr>(grouped), "6e3c37532ef77611b4a63fafd31f13e654f18f52098853017ad650d91f3a659a");
    let blobs = r#"{"blobs":true,"capacity":7,"chain_id":7,"hash_slices":3,"per_slice":3,"rows_log2":16,"slices":8}"#;
    assert_eq!(digest::<Fr>(blobs), "9b4629c1543cbfa004b20312e7cdd60902bf2a16d75d1c6d1c255814347ff3e8");
}
