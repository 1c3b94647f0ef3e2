//! From the packer, through the splitter, to witnesses that satisfy every gate and copy.

use std::sync::Arc;

use ark_ff::AdditiveGroup;
use bytes::Bytes;
use rayon::prelude::*;
use tutti_circuit::{AtSize, Broken, Circuit, Example, Split, check, check_links, split_in_pieces};

use super::forger::{key, secret};
use super::{CUT, DOMAIN, params};
use crate::Kind::{self, Deposit, Exit, Payment, SignUp, Withdrawal};
use crate::parts::Fr;
use crate::parts::signature::Signed;
use crate::{Cut, Funds, Leaf, Operation, Packing, Params, Role, Rollup, RollupRules, State, words};

/// Accounts 1 to 39 have keys, and 1,000 each.
fn genesis() -> State<RollupRules> {
    let account = |index| if index == 0 { (Fr::ZERO, 0) } else { (key(index), 1000) };
    let leaf = |leaf: u32| {
        let accounts = [2 * leaf, 2 * leaf + 1].map(account);
        Leaf { keys: accounts.map(|(key, _)| key), funds: accounts.map(|(_, balance)| Funds { nonce: 0, balance }) }
    };
    State::of_leaves((0..20).map(leaf).collect(), DOMAIN)
}

fn signed(kind: Kind, [from, to]: [u32; 2], amount: u64, fee: u32, nonce: u32) -> Operation {
    sign(Operation { kind, from, to, amount, fee, nonce, ..Operation::default() }, DOMAIN)
}

fn sign(draft: Operation, domain: u128) -> Operation {
    Operation { signature: Signed::new(secret(draft.from), draft.message(domain)).signature, ..draft }
}

fn request(kind: Kind, account: u32, amount: u64) -> Operation {
    let key = if kind == SignUp { key(account) } else { Fr::ZERO };
    Operation { kind, from: account, to: account, amount, key, ..Operation::default() }
}

/// Every kind, within a leaf, within an entry and across entries.
fn story() -> [Operation; 11] {
    let mut numbers = 0..;
    let numbered =
        |it: Operation| if it.kind.is_signed() { it } else { Operation { nonce: numbers.next().unwrap(), ..it } };
    [
        request(SignUp, 40, 500),
        signed(Payment, [40, 1], 100, 2, 0),
        signed(Payment, [2, 3], 7, 1, 0),
        request(SignUp, 41, 0),
        request(Deposit, 41, 1 << 57),
        signed(Withdrawal, [41, 41], 7, (1 << 18) - 1, 0),
        request(Exit, 3, 1007),
        request(Exit, 3, 0),
        signed(Payment, [1, 1], 1070, 3, 0),
        signed(Payment, [2, 1], 0, 0, 1),
        signed(Payment, [40, 39], 380, 0, 1),
    ]
    .map(numbered)
}

fn packing(per_slice: u32, cut: Option<Cut>) -> Packing {
    Packing { per_slice: Some(per_slice), blobs: true, cut, ..Packing::default() }
}

#[track_caller]
fn proven(circuit: &Rollup, batch: &Bytes) -> Split<Fr> {
    let split = circuit.split(batch).unwrap();
    assert_eq!(check(circuit, &split), Ok(()));
    split
}

#[test]
fn each_fill_is_proven_at_its_size_with_the_public_inputs_that_a_bridge_demands() {
    let circuit = Rollup::new(params()).unwrap();
    for count in [0, 1, 2, 3, 6, 7, 11] {
        let (mut state, operations) = (genesis(), &story()[..count]);
        let split = proven(&circuit, &state.pack(operations, packing(2, Some(CUT))).unwrap());
        assert_eq!(split.inputs.len() as u32, circuit.sizes().smallest_for(count as u64).unwrap().active);

        let (ends, point) = ([genesis(), state].map(|state| state.checkpoint()), split.public_inputs[4]);
        let horner = |value, word| value * point + word;
        let records = Vec::from_iter(operations.iter().map(Operation::record));
        let expected = [
            [ends[0].root, ends[0].payments_hash, ends[1].root, ends[1].payments_hash, point],
            [
                words::<Fr>(&records).into_iter().rev().fold(Fr::ZERO, horner),
                Fr::from(count as u64),
                DOMAIN.into(),
                operations.iter().map(|operation| 10 * u64::from(operation.fee)).sum::<u64>().into(),
                operations.iter().filter_map(Operation::bridge_words).flatten().fold(Fr::ZERO, horner),
            ],
        ];
        assert_eq!(split.public_inputs, expected.as_flattened(), "{count} operations");
    }
}

#[test]
fn any_sections_and_any_padding_suit_any_slicing_with_notes_or_without() {
    let wide = Params { rows_log2: 15, per_slice: Some(4), sizes: 2, capacity: Some(16), ..params() };
    let circuits =
        [Params { capacity: Some(16), ..params() }, wide].map(|params| Arc::new(Rollup::new(params).unwrap()));
    // Before each of these operations, the batch is padded to so many slots.
    let paddings: [&[(usize, u32)]; 3] = [&[], &[(0, 1), (3, 7)], &[(1, 5), (8, 15)]];
    for (per_slice, padding) in [1, 3, 16].into_iter().zip(paddings).chain([(5, paddings[1])]) {
        let pack = |cut| {
            let mut state = genesis();
            let mut packer = state.packer(packing(per_slice, cut));
            for (index, &operation) in story()[..9].iter().enumerate() {
                padding.iter().filter(|&&(at, _)| at == index).for_each(|&(_, slots)| packer.pad_to(slots));
                packer.push(operation).unwrap();
            }
            packer.finish()
        };
        let [noted, bare] = [Some(CUT), None].map(pack);
        for circuit in &circuits {
            let split = proven(circuit, &noted);
            assert!(circuit.split(&bare).unwrap() == split, "{per_slice} a section");
            assert!(split_in_pieces(circuit.clone().splitter(), &bare, [97; 200]).unwrap() == split);
        }
    }
}

#[test]
fn an_invalid_operation_is_named_and_the_gates_refuse_it_too() {
    let circuit = Rollup::new(params()).unwrap();
    let gates_alone = Rollup::new(params()).unwrap().without_early_checks();
    let honest = signed(Payment, [5, 6], 60, 1, 0);
    let cases = [
        (sign(honest, DOMAIN ^ 1), "the signature is not the signer's"),
        (Operation { amount: 61, ..honest }, "the signature is not the signer's"),
        (signed(Payment, [5, 6], 60, 1, 1), "its nonce is 1"),
        (signed(Payment, [5, 6], 991, 1, 0), "the sender's balance is 1000"),
        (signed(Withdrawal, [5, 5], 1001, 0, 0), "the sender's balance is 1000"),
        (signed(Payment, [0, 6], 0, 0, 0), "account 0 has no key"),
        (signed(Payment, [5, 1 << 24], 0, 0, 0), "there is no account 16777216"),
        (signed(Payment, [5, 6], 0, 1 << 18, 0), "its fee"),
        (request(Deposit, 5, 1 << 58), "its amount"),
        (Operation { fee: 1, ..request(Deposit, 5, 1) }, "a request has no fee"),
        (request(Exit, 5, 999), "an exit must take the whole balance"),
        (request(SignUp, 5, 0), "account 5 has a key already"),
        (Operation { key: Fr::ZERO, ..request(SignUp, 42, 0) }, "its key is 0"),
    ];
    for (case, (operation, why)) in cases.into_iter().enumerate() {
        let index = case % 4;
        let operations = [&story()[..index], &[operation]].concat();
        let unchecked = Packing { unchecked: true, ..packing(2, Some(CUT)) };
        let split = circuit.split(&genesis().pack(&operations, unchecked).unwrap()).unwrap();
        let Err(Broken::Refused { refusal, .. }) = check(&circuit, &split) else { panic!("`{why}` is not refused") };
        assert!(
            refusal.0.starts_with(&format!("operation {index} is invalid: ")) && refusal.0.contains(why),
            "{refusal}"
        );
        assert!(matches!(check(&gates_alone, &split), Err(Broken::Gate { .. } | Broken::Copy { .. })), "{why}");
    }
}

#[test]
fn a_batch_that_is_changed_anywhere_is_refused_or_proves_another_domain_or_point() {
    let circuit = Rollup::new(params()).unwrap();
    let batch = tutti_circuit::batch::without_checksum(&genesis().pack(&story()[..3], packing(2, Some(CUT))).unwrap());
    let honest = proven(&circuit, &batch.clone().into()).public_inputs;
    for at in (0..batch.len()).step_by(23) {
        let mut changed = batch.clone();
        changed[at] ^= 1;
        let Ok(split) = circuit.split(&changed.into()) else { continue };
        // A request's signature and nonce are ignored.
        let proves_the_same = split.public_inputs[..4] == honest[..4] && split.public_inputs[6..9] == honest[6..9];
        assert!(check(&circuit, &split).is_err() || proves_the_same, "byte {at}");
    }
}

#[test]
fn the_example_holds_and_each_size_is_a_permutation_within_the_footprint() {
    let circuit = Rollup::new(
        Params { sizes: 3, ..Params::new(16, 64, Some(100)).for_rollup() }.with_best_cut::<RollupRules>(None).unwrap(),
    );
    let circuit = circuit.unwrap();
    let Ok(Example::Batch(batch)) = circuit.example(0) else { panic!("there is no example") };
    proven(&circuit, &batch);
    let footprint = circuit.footprint();
    for size in AtSize::all(&circuit) {
        assert_eq!(check_links(&size), Ok(()));
    }
    for slice in 0..circuit.shape().active {
        let (layout, role) = (circuit.layout(slice).unwrap(), circuit.role(slice));
        assert!(
            layout.template.rows.len() <= circuit.shape().rows() && layout.template.variables <= footprint.variables
        );
        assert!(layout.template.gates.len() as u32 <= footprint.gates);
        assert!(matches!(role, Role::Head | Role::Collector) || layout.links.len() as u32 <= footprint.links);
        assert_eq!(layout.template.is_plain(), role == Role::Signatures);
    }
}

#[test]
fn the_tally_passes_through_several_collectors() {
    let circuit = Rollup::new(Params { capacity: Some(300), slices: 256, sizes: 2, ..params() }).unwrap();
    assert!(circuit.cut_parts().unwrap().0.collectors().len() >= 3);
    for count in [70, 299] {
        let operation = |k: u32| match k % 3 {
            0 => Operation { nonce: k / 3, ..request(Deposit, 1 + k % 39, k.into()) },
            1 => signed(Withdrawal, [7, 7], 1, 0, k / 3),
            _ => signed(Payment, [30, 1 + k % 29], 0, k % 2, k / 3),
        };
        proven(&circuit, &genesis().pack(&Vec::from_iter((0..count).map(operation)), packing(2, Some(CUT))).unwrap());
    }
}

#[test]
fn an_input_that_is_changed_or_cut_short_never_makes_a_worker_panic() {
    let circuit = Rollup::new(params()).unwrap().without_early_checks();
    let inputs = circuit.split(&genesis().pack(&story()[..3], packing(3, Some(CUT))).unwrap()).unwrap().inputs;
    for (slice, input) in (0..).zip(inputs) {
        let variables = circuit.layout(slice).unwrap().template.variables as usize;
        (0..input.len()).into_par_iter().step_by(7).for_each(|at| {
            let mut changed = input.to_vec();
            changed[at] ^= 0x41;
            for input in [&changed[..], &input[..at]] {
                assert!(circuit.witness(slice, input).ok().is_none_or(|witness| witness.values.len() == variables));
            }
        });
    }
}

/// A hash slice is so full that five more rows in a pair of slots would cost it a pair.
#[test]
fn a_full_batch_takes_630_slices() {
    let asked = Params { sizes: 12, ..Params::new(19, 1024, Some(49_152)).for_rollup() };
    let circuit = Rollup::new(asked.with_best_cut::<RollupRules>(None).unwrap()).unwrap();
    let count = |role| (0..circuit.shape().active).filter(|&slice| circuit.role(slice) == role).count();
    assert_eq!(
        [Role::Head, Role::Collector, Role::Tree, Role::Slots, Role::Signatures].map(count),
        [1, 6, 24, 367, 232]
    );
}
