//! Whole batches: packed, split, and checked against every gate and copy.

use std::collections::BTreeSet;
use std::sync::Arc;

use ark_bn254::Fr;
use ark_ff::Field;
use bytes::Bytes;
use proptest::prelude::*;
use tutti_circuit::batch::without_checksum;
use tutti_circuit::random::{self, Random};
use tutti_circuit::{BatchError, Broken, Cell, Circuit, Link, check, digest};
use tutti_payments::*;
use tutti_testing::{damage, damaged};

fn circuit<F: PaymentField>(slices: u32) -> Payments<F> {
    Payments::new(Params::new(16, slices, None)).unwrap()
}

fn genesis<F: PaymentField>(accounts: u32) -> State<F> {
    State::for_tests(accounts, CHAIN_ID_DEFAULT)
}

fn verdict<F: PaymentField>(circuit: &Payments<F>, batch: &Bytes) -> Result<(), Broken> {
    check(circuit, &circuit.split(batch).unwrap())
}

fn batches_follow_on<F: PaymentField>() {
    // Two groups: three hash slices and a plain one, then two and a plain one.
    let (circuit, mut state) = (Payments::<F>::new(Params::new(16, 8, Some(14))).unwrap(), genesis::<F>(5));
    assert_eq!(circuit.arrangement().unwrap().plain_slices(), 2);
    for payments in [None, Some(3), Some(0), Some(4), Some(9), Some(10), None] {
        let before = state.checkpoint();
        let batch = generate(&mut state, &circuit, Traffic { seed: 1, payments, flaw: None });
        let (split, after) = (circuit.split(&batch).unwrap(), state.checkpoint());
        assert_eq!(split.public_inputs, [before.root, before.payments_hash, after.root, after.payments_hash]);
        assert_eq!(before == after, payments == Some(0));
        assert_eq!(check(&circuit, &split), Ok(()));
    }
    // The tree that was kept up to date is the tree of the accounts.
    assert_eq!(State::genesis(state.accounts(), 0).unwrap().checkpoint().root, state.checkpoint().root);
}

#[test]
fn full_part_filled_and_empty_batches_follow_on() {
    batches_follow_on::<Fr>();
    batches_follow_on::<ark_bls12_381::Fr>();
}

#[test]
fn any_packing_suits_any_slicing_and_gives_the_same_witness() {
    let genesis = genesis::<Fr>(12);
    let payments = genesis.make_up_payments(1, 11, None);
    for (rows_log2, per_slice) in [(15, 1), (16, 3), (17, 7)] {
        let circuit =
            Payments::<Fr>::new(Params { per_slice: Some(per_slice), ..Params::new(rows_log2, 16, Some(11)) }).unwrap();
        let witnesses = [None, Some(1), Some(3), Some(91)].map(|per_slice| {
            let batch = genesis
                .clone()
                .pack(&payments, Packing { unchecked: false, per_slice, capacity: None, blobs: false, cut: None })
                .unwrap();
            assert!(without_checksum(&batch).len() <= circuit.batch_bytes_max());
            let split = circuit.split(&batch).unwrap();
            assert_eq!(check(&circuit, &split), Ok(()));
            (0..).zip(&split.inputs).map(|(slice, input)| circuit.witness(slice, input).unwrap()).collect::<Vec<_>>()
        });
        assert!(witnesses.iter().all(|witness| *witness == witnesses[0]));
    }
}

#[test]
fn the_key_fixes_the_capacity() {
    fn sizes<F: PaymentField>(params: Params) -> Result<[u32; 4], String> {
        let circuit = Payments::<F>::new(params).map_err(|error| error.to_string())?;
        let Arrangement { capacity, per_slice, hash_slices, .. } = circuit.arrangement().unwrap();
        // The keys spell the choices out, and must get the same circuit back.
        let spelled = [capacity, per_slice, hash_slices].map(Some);
        let again = Params { capacity: spelled[0], per_slice: spelled[1], hash_slices: spelled[2], ..params };
        assert_eq!(Payments::<F>::new(again).unwrap().arrangement().unwrap(), circuit.arrangement().unwrap());
        Ok([capacity, per_slice, hash_slices, circuit.shape().active])
    }
    let real = Params::new(21, 512, Some(40_000));
    for (params, expected) in [
        (real, [40_000, 120, 3, 446]),
        (Params { per_slice: Some(79), ..real }, [40_000, 79, 0, 507]),
        (Params { hash_slices: Some(0), ..real }, [40_000, 91, 0, 440]),
        (Params::new(19, 2048, Some(40_000)), [40_000, 30, 3, 1779]),
        (Params::new(18, 4096, Some(40_000)), [40_000, 15, 3, 3556]),
        (Params::new(16, 8, None), [18, 3, 3, 8]),
        // Here groups would hold less, or cost more.
        (Params::new(21, 1, None), [91, 91, 0, 1]),
        (Params::new(16, 2, None), [4, 2, 0, 2]),
        (Params::new(16, 4, Some(1)), [1, 1, 0, 1]),
        (Params::new(15, 8, None), [8, 1, 0, 8]),
        (Params::new(21, 4, Some(364)), [364, 91, 0, 4]),
    ] {
        assert_eq!(sizes::<Fr>(params), Ok(expected), "{params:?}");
    }
    assert_eq!(sizes::<ark_bls12_381::Fr>(real), Ok([40_000, 122, 3, 438]));
    assert!(sizes::<Fr>(Params { slices: 256, ..real }).unwrap_err().contains("need 440 slices"));
    assert!(sizes::<Fr>(Params { per_slice: Some(121), ..real }).unwrap_err().contains("2^22 rows"));
    assert!(sizes::<Fr>(Params { hash_slices: Some(4), ..real }).unwrap_err().contains("2^22 rows"));
    assert!(sizes::<Fr>(Params::new(14, 8, None)).unwrap_err().contains("2^15 rows"));
    assert!(sizes::<Fr>(Params::new(16, 8, Some(0))).is_err());

    let circuit = Payments::<Fr>::new(Params::new(16, 8, Some(5))).unwrap();
    assert!(Arc::ptr_eq(&circuit.layout(0).unwrap().template, &circuit.layout(1).unwrap().template));
    let batch = generate(&mut genesis(3), &circuit, Traffic { payments: Some(6), ..Traffic::default() });
    assert!(matches!(circuit.split(&batch), Err(BatchError::TooLarge(_))));
}

#[test]
fn an_invalid_payment_is_named_and_the_gates_alone_refuse_it() {
    let (circuit, bare, mut state) = (circuit::<Fr>(4), circuit::<Fr>(4).without_early_checks(), genesis::<Fr>(3));
    let start = state.clone();
    for (flaw, reason) in [
        (Flaw::Signature, "its signature is not the sender's"),
        (Flaw::Nonce, "its nonce is"),
        (Flaw::Overdraft, "it sends"),
        (Flaw::NoAccount, "there is no account 3"),
    ] {
        let payments = state.make_up_payments(1, 8, Some((5, flaw)));
        let refusal = state.pack(&payments, Packing::default()).unwrap_err().to_string();
        assert!(refusal.starts_with(&format!("payment 5 is invalid: {reason}")), "{refusal}");

        for per_slice in [2, 7] {
            let batch = state
                .pack(
                    &payments,
                    Packing { unchecked: true, per_slice: Some(per_slice), capacity: None, blobs: false, cut: None },
                )
                .unwrap();
            let broken = verdict(&circuit, &batch).unwrap_err().to_string();
            assert!(broken.starts_with(&format!("slice 1: payment 5 is invalid: {reason}")), "{broken}");
            let gates_slice = if flaw == Flaw::Signature { 3 } else { 1 };
            assert!(matches!(verdict(&bare, &batch), Err(Broken::Gate { slice, .. }) if slice == gates_slice));
            // No later hash slice takes the blame.
            assert!(circuit.witness(2, &circuit.split(&batch).unwrap().inputs[2]).is_ok());
        }
        assert_eq!(state, start);
    }
}

/// Later slices may refuse such a batch too, but a cluster gives the reason of the first.
#[test]
fn the_first_slice_to_refuse_a_payment_that_was_changed_after_packing_names_it() {
    // The first and last bytes of the sender, the receiver, the amount, the nonce and the signature's three words.
    const ENDS_OF_FIELDS: [usize; 14] = [0, 3, 4, 7, 8, 15, 16, 19, 20, 51, 52, 83, 84, 115];
    // With so few accounts, each payment depends on those before it.
    let genesis = genesis::<Fr>(3);
    let payments = genesis.make_up_payments(1, 6, None);
    for (rows_log2, per_section) in [(15, 3), (16, 3), (16, 6)] {
        let circuit = Payments::<Fr>::new(Params::new(rows_log2, 8, Some(6))).unwrap();
        let packing =
            Packing { unchecked: false, per_slice: Some(per_section as u32), capacity: None, blobs: false, cut: None };
        let good = genesis.clone().pack(&payments, packing).unwrap();
        for (index, payment) in payments.iter().enumerate() {
            let r8_x = tutti_circuit::batch::to_word(payment.signature.r8[0]);
            let start = good.windows(r8_x.len()).position(|word| word == r8_x).unwrap() - 20;
            let first = index - index % per_section;
            // A changed account number may leave the section's accounts unreadable. Then only the section is known.
            let section = format!("payments {first} to {}", first + per_section - 1);
            for offset in ENDS_OF_FIELDS {
                let mut batch = without_checksum(&good);
                batch[start + offset] ^= 1;
                let split = circuit.split(&batch.into()).unwrap();
                let refusal = (0..).zip(&split.inputs).find_map(|(slice, input)| circuit.witness(slice, input).err());
                let reason = refusal.expect("some slice refuses the batch").to_string();
                let names_payment = reason.starts_with(&format!("payment {index} is invalid"));
                let is_undecodable = offset < 8 || reason.contains("malformed");
                let names_section = is_undecodable && reason.contains(&section);
                assert!(names_payment || names_section, "byte {offset} of payment {index}: {reason}");
            }
        }
    }
}

#[test]
fn slices_that_are_each_valid_must_agree_at_their_boundary() {
    let circuit = circuit::<Fr>(16);
    let split =
        |seed| circuit.split(&generate(&mut genesis(50), &circuit, Traffic { seed, ..Traffic::default() })).unwrap();
    let (mut mixed, other) = (split(1), split(2));
    mixed.inputs[4..8].clone_from_slice(&other.inputs[4..8]);
    assert!(matches!(check(&circuit, &mixed), Err(Broken::Copy { from: (2, _), to: (4, _) })));

    // Valid signatures, but of other payments.
    let mut mixed = split(1);
    mixed.inputs[3] = other.inputs[3].clone();
    assert!(matches!(check(&circuit, &mixed), Err(Broken::Copy { from: (0, _), to: (3, _) })));
}

/// So a slice can be proven while later payments are still to come.
#[test]
fn the_input_of_each_slice_but_the_first_depends_on_no_later_payment() {
    let (circuit, genesis) = (circuit::<Fr>(8), genesis::<Fr>(20));
    let payments = genesis.make_up_payments(1, circuit.capacity(), None);
    let packing =
        Packing { unchecked: false, per_slice: Some(circuit.per_slice()), capacity: None, blobs: false, cut: None };
    let inputs = |payments| circuit.split(&genesis.clone().pack(payments, packing).unwrap()).unwrap().inputs;
    let of_all = inputs(&payments);
    let ends = Vec::from_iter((0..8).map(|slice| circuit.arrangement().unwrap().payments(slice).end as usize));
    assert_eq!(ends, [3, 6, 9, 9, 12, 15, 18, 18]);
    for slice in 1..8 {
        assert_eq!(inputs(&payments[..ends[slice]])[slice], of_all[slice]);
    }
}

#[test]
fn each_claimed_public_input_is_checked_early_and_by_the_gates() {
    let (circuit, bare) = (circuit::<Fr>(2), circuit::<Fr>(2).without_early_checks());
    let good = generate(&mut genesis(9), &circuit, Traffic { payments: Some(3), ..Traffic::default() });
    let good = Bytes::from(without_checksum(&good));
    for last_byte in [63, 95, good.len() - 37, good.len() - 5] {
        let mut batch = good.to_vec();
        batch[last_byte] ^= 1;
        let batch = batch.into();
        assert!(matches!(verdict(&circuit, &batch), Err(Broken::Refused { .. })));
        assert!(matches!(verdict(&bare, &batch), Err(Broken::Copy { .. } | Broken::Gate { .. })));
    }
    let mut split = circuit.split(&good).unwrap();
    split.public_inputs[2] += Fr::ONE;
    assert_eq!(check(&circuit, &split), Err(Broken::PublicInput { index: 2 }));
}

#[test]
fn another_circuits_batch_is_recognised() {
    let circuit = circuit::<Fr>(1);
    for batch in [
        State::<Fr>::for_tests(1, 8).pack(&[], Packing::default()).unwrap(),
        genesis::<ark_bls12_381::Fr>(1).pack(&[], Packing::default()).unwrap(),
        Random::<Fr>::new(random::Params { rows_log2: 16, slices: 1, plain: false }).unwrap().generate(1),
    ] {
        assert!(matches!(circuit.split(&batch), Err(BatchError::OtherCircuit(_))));
    }
}

/// Keys and batch files that are out there depend on these bytes.
#[test]
fn the_gates_and_the_formats_are_pinned() {
    let (circuit, mut state) = (circuit::<Fr>(4), genesis::<Fr>(5));
    let batch = generate(&mut state, &circuit, Traffic::default());
    let (contents, checksum) = batch.split_at(batch.len() - 32);
    assert_eq!((&contents[..8], checksum), (&b"tutti/b2"[..], &blake3::hash(contents).as_bytes()[..]));
    let digests =
        [&[4, 2].map(|slices| digest(&self::circuit::<Fr>(slices)).unwrap()).concat()[..], &without_checksum(&batch)];
    assert_eq!(digests.map(|bytes| blake3::hash(bytes).to_hex()[..8].to_owned()), ["eecacdf5", "0dff2835"]);
    // A coordinator sends these to workers, which may be of a neighbouring release.
    assert_eq!(&blake3::hash(&circuit.split(&batch).unwrap().inputs.concat()).to_hex()[..8], "7d30ca0d");
}

/// Also, whatever is wrong with a batch is found by `split` or by some slice's own witness.
#[test]
fn mutated_batches_never_panic_and_never_pass() {
    let circuit = Payments::<Fr>::new(Params { hash_slices: Some(2), ..Params::new(16, 4, Some(4)) }).unwrap();
    let mut state = genesis::<Fr>(40);
    let good = state
        .pack(
            &state.make_up_payments(1, 4, None),
            Packing { unchecked: false, per_slice: Some(3), capacity: None, blobs: false, cut: None },
        )
        .unwrap();
    let inputs = circuit.split(&good).unwrap().inputs;
    let good = Bytes::from(without_checksum(&good));
    proptest!(ProptestConfig::with_cases(1200), |(batch in damaged(&good))| {
        if let Ok(split) = circuit.split(&batch) {
            // A repeated word can point to another place that holds the same bytes.
            let is_refused = || matches!(check(&circuit, &split), Err(Broken::Refused { .. }));
            prop_assert!(split.inputs == inputs || is_refused());
        }
    });
}

#[test]
fn mutated_inputs_never_panic() {
    let (circuit, bare) = (circuit::<Fr>(4), circuit::<Fr>(4).without_early_checks());
    let inputs = circuit.split(&generate(&mut genesis(40), &circuit, Traffic::default())).unwrap().inputs;
    let sometimes = prop::bool::weighted(0.25);
    proptest!(ProptestConfig::with_cases(800), |(slice in 0..4u32, is_bare in sometimes, damage in damage())| {
        let circuit = if is_bare { &bare } else { &circuit };
        let _ = circuit.witness(slice, &damage.done_to(&inputs[slice as usize]));
    });
    assert!(circuit.witness(1, &inputs[0]).is_err());
}

/// The checker compares the values of variables. The key holds only the permutation, so this walks the permutation.
#[test]
fn the_permutation_ties_each_variable_each_boundary_and_each_claim_and_nothing_else() {
    let whole = Params { hash_slices: Some(0), ..Params::new(16, 4, Some(6)) };
    check_ties(whole, &[0, 1, 2], &[]);
    check_ties(Params::new(16, 1, None), &[0], &[]);
    check_ties(Params::new(16, 8, Some(14)), &[0, 1, 2, 4, 5], &[(3, &[0, 1, 2]), (6, &[4, 5])]);
}

/// `chain` is the slices that pass the checkpoint on, and `groups` has each plain slice with its hash slices.
fn check_ties(params: Params, chain: &[u32], groups: &[(u32, &[u32])]) {
    let circuit = Payments::<Fr>::new(params).unwrap();
    let layouts: Vec<_> = (0..circuit.shape().active).map(|slice| circuit.layout(slice).unwrap()).collect();
    let template = |slice: u32| &layouts[slice as usize].template;
    let rows_log2 = params.rows_log2;
    let mut successors = Vec::new();
    for (slice, layout) in (0..).zip(&layouts) {
        let mut own = Vec::from_iter(template(slice).successors(rows_log2).into_iter().map(|cell| Some((slice, cell))));
        for &Link { cell, successor: (to, next) } in &layout.links {
            assert_eq!(cell.column, 2, "every link is on wire C");
            own[cell.index(rows_log2) as usize] = Some((to, next.index(rows_log2)));
        }
        successors.push(own);
    }

    let (mut seen, mut ties) = (BTreeSet::new(), BTreeSet::new());
    for slice in 0..layouts.len() as u32 {
        for (cell, _) in template(slice).cells() {
            let (start, mut cycle) = ((slice, cell.index(rows_log2)), BTreeSet::new());
            let mut at = start;
            while let Some(next) = successors[at.0 as usize][at.1 as usize].take() {
                cycle.insert((at.0, template(at.0).variable(Cell::from_index(at.1, rows_log2))));
                at = next;
            }
            assert_eq!(at, start, "the successors are no permutation");
            assert!(cycle.iter().all(|&port| seen.insert(port)), "a variable is in two cycles");
            ties.extend((cycle.len() > 1).then_some(cycle));
        }
    }

    // A slice's last rows hold its ports: the checkpoint that enters, the one that leaves, and then the claims.
    let ports = |slice: u32| {
        let rows = (0..).zip(&template(slice).rows).filter(|&(row, _)| template(slice).label(row) == "ports");
        Vec::from_iter(rows.map(|(_, row)| (slice, row.wires[2])))
    };
    let public = Vec::from_iter(template(0).rows[..4].iter().map(|row| (0, row.wires[0])));
    let mut from = public[..2].to_vec();
    let mut to = Vec::new();
    for &slice in chain {
        to.extend(&ports(slice)[..2]);
        from.extend(&ports(slice)[2..4]);
    }
    to.extend(&public[2..]);
    let mut expected: BTreeSet<_> = from.into_iter().zip(to).map(|(from, to)| BTreeSet::from([from, to])).collect();
    for &(plain, hash_slices) in groups {
        assert!(template(plain).is_plain());
        let claims = Vec::from_iter(hash_slices.iter().flat_map(|&slice| ports(slice).split_off(4)));
        assert_eq!(claims.len(), 5 * hash_slices.len() * circuit.per_slice() as usize);
        expected.extend(claims.into_iter().zip(ports(plain)).map(|(made, checked)| BTreeSet::from([made, checked])));
    }
    assert_eq!(ties, expected);
}

/// Each distinct variable in a column is a term of that wire's MSM.
#[test]
fn few_variables_are_in_more_than_one_column() {
    let template = Payments::<Fr>::new(Params::new(15, 1, None)).unwrap().layout(0).unwrap().template;
    let terms = BTreeSet::from_iter(template.cells().map(|(cell, variable)| (cell.column, variable)));
    assert_eq!((template.variables, terms.len()), (23_046, 28_373));
}
