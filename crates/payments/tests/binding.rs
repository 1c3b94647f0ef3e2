//! The binding to blobs: what a proof says with it, and a prover who wants it to say something else.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ark_bls12_381::Fr;
use ark_ff::{AdditiveGroup, Field};
use bytes::Bytes;
use proptest::prelude::*;
use tutti_circuit::batch::{to_word, without_checksum};
use tutti_circuit::{
    BatchError, Broken, Cell, Circuit, Footprint, Gate, Link, Port, Split, UNUSED, check, check_slice, digest,
    split_in_pieces,
};
use tutti_payments::*;
use tutti_testing::{damage, damaged};

fn params(rows_log2: u32, slices: u32, capacity: Option<u32>) -> Params {
    Params { blobs: true, ..Params::new(rows_log2, slices, capacity) }
}

/// A binding slice, then three hash slices of three slots and a plain slice, then one more of each.
fn grouped() -> Payments<Fr> {
    Payments::new(params(16, 8, Some(11))).unwrap()
}

/// A binding slice, then three slices of two whole payments.
fn whole() -> Payments<Fr> {
    Payments::new(Params { hash_slices: Some(0), ..params(16, 4, None) }).unwrap()
}

/// Three binding slices, the last of which has two spare steps.
fn long() -> Payments<Fr> {
    Payments::new(Params { hash_slices: Some(0), ..params(15, 8192, Some(5500)) }).unwrap()
}

fn genesis() -> State<Fr> {
    State::for_tests(12, CHAIN_ID_DEFAULT)
}

fn point() -> Fr {
    Fr::from(7).pow([200])
}

/// Puts one payment in each of these slots. Also gives their records.
fn pack_in_slots(circuit: &Payments<Fr>, slots: &[u32]) -> (Bytes, Vec<u128>) {
    let mut state = genesis();
    let payments = state.make_up_payments(1, slots.len() as u32, None);
    let mut packer = state.packer(Packing { per_slice: Some(circuit.per_slice()), blobs: true, ..Packing::default() });
    for (&payment, &slot) in payments.iter().zip(slots) {
        packer.pad_to(slot);
        packer.push(payment).unwrap();
    }
    let batch = without_checksum(&packer.finish());
    let batch = [&batch[..batch.len() - 32], &tutti_circuit::batch::to_word(point())].concat();
    (batch.into(), payments.iter().map(Payment::record).collect())
}

/// The last three public inputs that a contract would demand for these records.
fn expected(records: &[u128]) -> [Fr; 3] {
    let value = words::<Fr>(records).iter().rev().fold(Fr::ZERO, |value, word| value * point() + word);
    [point(), value, Fr::from(records.len() as u64)]
}

#[test]
fn the_example_is_valid_with_blobs_and_without() {
    let without_blobs = Payments::new(Params { chain_id: 7, ..Params::new(16, 8, Some(11)) }).unwrap();
    for circuit in [grouped(), whole(), without_blobs] {
        let Ok(tutti_circuit::Example::Batch(example)) = circuit.example(0) else { panic!("it has no valid example") };
        assert_eq!(check(&circuit, &circuit.split(&example).unwrap()), Ok(()));
    }
}

#[test]
fn a_record_has_each_part_in_its_own_bits() {
    let last = (1 << DEPTH) - 1;
    let record = |from, to, amount| Payment::<Fr> { from, to, amount, nonce: 9, ..Payment::default() }.record();
    assert_eq!(record(1, 2, 3), 0x4000_0000_0000_0000_0003_0000_0200_0001);
    assert_eq!(record(last, last, u64::MAX), RECORD_MARK | ((1 << 112) - 1));
    assert_eq!(words::<Fr>(&[1, 2, 3]), [Fr::from(2).pow([128]) + Fr::ONE, Fr::from(3)]);
}

#[test]
fn a_proof_gives_the_value_and_the_count_wherever_the_padding_is() {
    for circuit in [grouped(), whole()] {
        let full = Vec::from_iter(0..circuit.capacity());
        for slots in [&[][..], &[0], &[5], &[0, 1], &[1, 2, 4], &[0, 2, 3, 5], &full] {
            let (batch, records) = pack_in_slots(&circuit, slots);
            assert!(batch.len() <= circuit.batch_bytes_max());
            let split = circuit.split(&batch).unwrap();
            assert_eq!(split.public_inputs[4..], expected(&records), "{slots:?}");
            assert_eq!(check(&circuit, &split), Ok(()), "{slots:?}");

            let mut state = genesis();
            let first = state.checkpoint();
            state.pack(&state.make_up_payments(1, slots.len() as u32, None), Packing::default()).unwrap();
            let last = state.checkpoint();
            assert_eq!(split.public_inputs[..4], [first.root, first.payments_hash, last.root, last.payments_hash]);
        }
    }
}

/// The input of a binding slice that is slice 0.
fn binding_input(public_inputs: &[Fr], entering: [Fr; 5], slots: &[u128]) -> Bytes {
    let words = public_inputs.iter().chain(&entering).flat_map(|&value| to_word(value));
    words.chain(slots.iter().flat_map(|record| record.to_be_bytes())).collect()
}

fn start() -> [Fr; 5] {
    [point(), Fr::ZERO, Fr::ZERO, Fr::ONE, Fr::from(1u128 << RECORD_BITS)]
}

/// Each cheat's binding slice agrees with its public inputs, so only the copies to the slots stand in its way.
#[test]
fn a_prover_cannot_evaluate_other_records() {
    for circuit in [grouped(), whole()] {
        let (batch, records) = pack_in_slots(&circuit, &[0, 1, 4]);
        let [a, b, c] = records[..] else { unreachable!() };
        let verdict = |slots: [u128; 6]| {
            let mut split = circuit.split(&batch).unwrap();
            let records = Vec::from_iter(slots.into_iter().filter(|&record| record != 0));
            split.public_inputs[4..].copy_from_slice(&expected(&records));
            split.inputs[0] = binding_input(&split.public_inputs, start(), &slots);
            check(&circuit, &split)
        };
        assert_eq!(verdict([a, b, 0, 0, c, 0]), Ok(()));
        for (cheat, slots) in [
            ("another amount", [a, b + (1 << 48), 0, 0, c, 0]),
            ("another receiver", [a + (1 << 24), b, 0, 0, c, 0]),
            ("another sender", [a, b, 0, 0, c + 1, 0]),
            ("no mark", [a, b, 0, 0, c - RECORD_MARK, 0]),
            ("the same word in other halves", [a + (1 << RECORD_BITS), b - 1, 0, 0, c, 0]),
            ("dropped", [a, b, 0, 0, 0, 0]),
            ("reordered", [b, a, 0, 0, c, 0]),
            ("added in padding", [a, b, 0, a, c, 0]),
            ("added at the end", [a, b, 0, 0, c, a]),
            ("the payment that padding proves", [a, b, RECORD_MARK, 0, c, 0]),
        ] {
            assert!(matches!(verdict(slots), Err(Broken::Copy { .. })), "{cheat}");
        }
    }
}

#[test]
fn each_public_input_is_bound_and_the_evaluation_has_only_one_start() {
    let circuit = grouped();
    let (batch, records) = pack_in_slots(&circuit, &[0, 1, 2]);
    let good = circuit.split(&batch).unwrap();
    let verdict = |public_inputs: &[Fr], entering| {
        let mut split = Split { public_inputs: public_inputs.to_vec(), ..good.clone() };
        split.inputs[0] = binding_input(public_inputs, entering, &records);
        check(&circuit, &split)
    };
    assert_eq!(verdict(&good.public_inputs, start()), Ok(()));
    for index in 0..7 {
        let mut public_inputs = good.public_inputs.clone();
        public_inputs[index] += Fr::ONE;
        assert!(matches!(verdict(&public_inputs, start()), Err(Broken::Copy { .. })), "public input {index}");
    }
    // The public value and count are those that the other start leads to.
    for index in 0..5 {
        let mut entering = start();
        entering[index] += Fr::ONE;
        let [point, sum, count, weight, next] = entering;
        let [a, b, c] = [0, 1, 2].map(|k| Fr::from(records[k]));
        let mut public_inputs = good.public_inputs.clone();
        public_inputs[5] = sum + weight * a + next * b + weight * point * c;
        public_inputs[6] = count + Fr::from(3);
        assert!(matches!(verdict(&public_inputs, entering), Err(Broken::Copy { .. })), "start {index}");
    }
}

/// The ports in a slice's last rows: the carried values as they enter and as they leave, and then the shared ones.
fn ports(circuit: &Payments<Fr>, slice: u32) -> Vec<Port> {
    let template = circuit.layout(slice).unwrap().template;
    let (first, _) = template.labels.last().unwrap();
    template.rows[*first as usize..].iter().map(|row| (slice, row.wires[2])).collect()
}

/// Read from the rows alone: given what enters the slice and what the slots share, each row fixes one more variable.
#[test]
fn the_binding_is_plain_and_its_rows_determine_their_values() {
    let circuit = grouped();
    let (template, ports) = (circuit.layout(0).unwrap().template, ports(&circuit, 0));
    assert!(template.is_plain());
    let mut known = BTreeSet::from_iter(ports[..5].iter().chain(&ports[10..]).map(|&(_, variable)| variable));
    for row in &template.rows {
        let gate = template.gates[row.gate as usize];
        let linear = [gate.qa, gate.qb, gate.qc];
        let is_in_product = |wire: usize| wire < 2 && gate.qm != Fr::ZERO;
        let read = (0..3).filter(|&wire| linear[wire] != Fr::ZERO || is_in_product(wire));
        match Vec::from_iter(read.filter(|&wire| !known.contains(&row.wires[wire])))[..] {
            [] => assert_eq!(gate, Gate::ZERO),
            [wire] if !is_in_product(wire) && row.wires[wire] != UNUSED => drop(known.insert(row.wires[wire])),
            _ => panic!("{row:?} leaves a choice"),
        }
    }
    assert!(template.cells().all(|(_, variable)| known.contains(&variable)));
}

/// The sets of variables that the links make equal. It also checks that the links leave a permutation.
fn ties(circuit: &Payments<Fr>) -> BTreeSet<BTreeSet<Port>> {
    let shape = circuit.shape();
    let layouts = Vec::from_iter((0..shape.active).map(|slice| circuit.layout(slice).unwrap()));
    let (footprint, mut rare_links) = (circuit.footprint(), 0);
    let mut successors = BTreeMap::new();
    let (mut cut_off, mut led_to, mut next) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for (slice, layout) in (0..).zip(&layouts) {
        if circuit.arrangement().unwrap().is_binding(slice) {
            rare_links += layout.links.len() as u32;
        } else {
            assert_eq!(footprint.covering(layout), footprint);
        }
        let template = &layout.template;
        let own = successors.entry(Arc::as_ptr(template)).or_insert_with(|| template.successors(shape.rows_log2));
        for &Link { cell, successor: (to, to_cell) } in &layout.links {
            assert_eq!(cell.column, 2, "every link is on wire C");
            cut_off.insert((slice, Cell::from_index(own[cell.index(shape.rows_log2) as usize], shape.rows_log2)));
            assert!(led_to.insert((to, to_cell)), "two links lead to one cell");
            let target = (to, layouts[to as usize].template.variable(to_cell));
            assert!(next.insert((slice, template.variable(cell)), target).is_none(), "a variable has two links");
        }
    }
    assert_eq!(cut_off, led_to);
    assert_eq!(successors.len(), footprint.shared_templates());
    assert!(rare_links <= footprint.rare.unwrap().links);

    let mut ties = BTreeSet::new();
    while let Some((first, mut port)) = next.pop_first() {
        let mut tie = BTreeSet::from([first]);
        while tie.insert(port) {
            port = next.remove(&port).unwrap();
        }
        ties.insert(tie);
    }
    ties
}

#[test]
fn each_record_is_tied_to_its_slot_or_to_zero_and_nothing_else_is_tied() {
    for (circuit, spare_slots) in [(grouped(), 0), (whole(), 0), (long(), 2)] {
        let arrangement = circuit.arrangement().unwrap();
        let binding = Vec::from_iter((0..arrangement.binding_slices).map(|slice| ports(&circuit, slice)));
        let rows = &circuit.layout(0).unwrap().template.rows;
        let head = |slice: usize, row: usize| (slice as u32, rows[row].wires[2]);
        let mut expected = BTreeSet::new();

        // The first rows hold seven public inputs, and then the starts of the sum, the count and the two weights.
        expected.insert(BTreeSet::from_iter(binding.iter().map(|ports| ports[0]).chain([head(0, 4)])));
        for (k, public) in [(1, Some(5)), (2, Some(6)), (3, None), (4, None)] {
            let from = [head(0, 6 + k)].into_iter().chain(binding.iter().map(|ports| ports[5 + k]));
            let to = binding.iter().map(|ports| ports[k]).chain(public.map(|row| head(0, row)));
            expected.extend(from.zip(to).map(|(from, to)| BTreeSet::from([from, to])));
        }

        let mut evaluated = binding.iter().flat_map(|ports| &ports[10..]).copied();
        let (mut checkpoint, mut claims) = (vec![head(0, 0), head(0, 1)], Vec::new());
        let mut tie = |a: &[Port], b: &mut dyn Iterator<Item = Port>| {
            expected.extend(a.iter().map(|&port| BTreeSet::from([port, b.next().unwrap()])));
        };
        for slice in arrangement.binding_slices..circuit.shape().active {
            let ports = ports(&circuit, slice);
            if arrangement.is_plain(slice) {
                tie(&std::mem::take(&mut claims), &mut ports.into_iter());
                continue;
            }
            tie(&checkpoint, &mut ports.iter().copied());
            checkpoint = ports[2..4].to_vec();
            for shared in ports[4..].chunks((ports.len() - 4) / circuit.per_slice() as usize) {
                let (claim, record) = shared.split_at(shared.len() - 2);
                claims.extend(claim);
                tie(record, &mut evaluated);
            }
        }
        tie(&checkpoint, &mut [head(0, 2), head(0, 3)].into_iter());

        let spare = Vec::from_iter(evaluated);
        assert_eq!(spare.len(), 2 * spare_slots);
        if spare_slots > 0 {
            expected.insert(BTreeSet::from_iter(spare.into_iter().chain([head(binding.len() - 1, 8)])));
        }
        assert!(ties(&circuit) == expected);
    }
}

/// Thousands of the slices hold only padding, so this builds just the others.
#[test]
fn the_evaluation_passes_through_several_binding_slices() {
    let circuit = long();
    let arrangement = circuit.arrangement().unwrap();
    assert_eq!([0, 1, 2].map(|slice| arrangement.payments(slice)), [0..1834, 1834..3668, 3668..5500]);
    let slots = [0, 5, 1833, 1834, 3667, 3668, 5499];
    let (batch, records) = pack_in_slots(&circuit, &slots);
    let split = circuit.split(&batch).unwrap();
    assert_eq!(split.public_inputs[4..], expected(&records));

    let slices = (0..3).chain(slots.into_iter().chain([1]).map(|slot| arrangement.slice_of(slot.into())));
    let build = |slice: u32| {
        let witness = check_slice(&circuit, slice, &split.inputs[slice as usize], &split.public_inputs).unwrap();
        (slice, witness.values)
    };
    let values = BTreeMap::from_iter(slices.map(build));
    for tie in ties(&circuit) {
        let built = tie.iter().filter_map(|(slice, variable)| Some(values.get(slice)?[*variable as usize]));
        assert!(BTreeSet::from_iter(built).len() <= 1, "{tie:?}");
    }
}

#[test]
fn only_the_binding_waits_for_the_point() {
    let circuit = Arc::new(grouped());
    let (batch, _) = pack_in_slots(&circuit, &Vec::from_iter(0..11));
    let before_the_end = &batch[..batch.len() - 4 - 32];
    let early = circuit.clone().splitter().advance(before_the_end).unwrap();
    assert_eq!(Vec::from_iter(early.iter().map(|(slice, _)| *slice)), [1, 2, 3, 4, 5, 6]);

    let cuts = prop::collection::vec(0..3000usize, 0..40);
    proptest!(|(batch in prop_oneof![Just(batch.clone()), damaged(&batch)], cuts in cuts)| {
        prop_assert_eq!(split_in_pieces(circuit.clone().splitter(), &batch, cuts), circuit.split(&batch));
    });
}

#[test]
fn a_batch_needs_a_point_if_and_only_if_the_keys_have_blobs() {
    let (circuit, without) = (grouped(), Payments::<Fr>::new(Params::new(16, 8, None)).unwrap());
    let (batch, _) = pack_in_slots(&circuit, &[0]);
    assert!(matches!(without.split(&batch), Err(BatchError::OtherCircuit(_))));
    let pointless = genesis().pack(&[], Packing::default()).unwrap();
    assert!(matches!(circuit.split(&pointless), Err(BatchError::OtherCircuit(_))));

    let up_to_the_point = &batch[..batch.len() - 32];
    for point in [&[][..], &[0; 31], &[0xff; 32], &[0; 33]] {
        let batch = [up_to_the_point, point].concat().into();
        assert!(matches!(circuit.split(&batch), Err(BatchError::Malformed(_))));
    }
}

#[test]
fn an_invalid_payment_is_named_by_its_own_slice() {
    let circuit = grouped();
    let traffic = Traffic { flaw: Some((4, Flaw::NoAccount)), ..Traffic::default() };
    let broken = check(&circuit, &circuit.split(&generate(&mut genesis(), &circuit, traffic)).unwrap()).unwrap_err();
    assert!(broken.to_string().starts_with("slice 2: payment 4 is invalid"), "{broken}");
}

#[test]
fn a_mutated_input_never_panics() {
    let circuit = grouped();
    let input = circuit.split(&pack_in_slots(&circuit, &[0, 1, 10]).0).unwrap().inputs[0].clone();
    proptest!(|(damage in damage())| {
        let _ = circuit.witness(0, &damage.done_to(&input));
    });
}

#[test]
fn the_binding_takes_few_slices_and_at_most_six_blobs() {
    let sizes = |params: Params| {
        let circuit = Payments::<Fr>::new(params)?;
        let Arrangement { capacity, per_slice, hash_slices, binding_slices } = circuit.arrangement().unwrap();
        // The keys spell the choices out, and must get the same circuit back.
        let [spelled_capacity, spelled_per_slice, hash_slices] = [capacity, per_slice, hash_slices].map(Some);
        let again = Params { capacity: spelled_capacity, per_slice: spelled_per_slice, hash_slices, ..params };
        assert_eq!(Payments::<Fr>::new(again)?.arrangement().unwrap(), circuit.arrangement().unwrap());
        // Every worker plans its memory by the largest witness.
        assert!(circuit.footprint().variables <= Footprint::typical(&circuit.shape()).variables);
        Ok([capacity, per_slice, binding_slices, circuit.shape().active])
    };
    for (params, expected) in [
        (params(18, 4096, Some(40_000)), Ok([40_000, 15, 2, 3558])),
        (params(19, 2048, Some(40_000)), Ok([40_000, 30, 1, 1780])),
        (params(21, 512, Some(40_000)), Ok([40_000, 122, 1, 439])),
        (params(18, 512, Some(5_000)), Ok([5_000, 15, 1, 447])),
        (params(18, 4096, None), Ok([46_035, 15, 3, 4095])),
        (params(16, 2, None), Ok([2, 2, 1, 2])),
        (params(16, 4, None), Ok([6, 3, 1, 4])),
        (params(21, 1024, None), Ok([49_152, 122, 1, 539])),
        (params(21, 1024, Some(49_153)), Err(ParamsError::TooManyBlobs { capacity: 49_153 })),
        (params(16, 1, None), Err(ParamsError::Capacity { capacity: 2, per_slice: 2, needed: 2, slices: 1 })),
    ] {
        assert_eq!(sizes(params), expected, "{params:?}");
    }
    assert_eq!(Payments::<ark_bn254::Fr>::new(params(16, 4, None)).err(), Some(ParamsError::BlobsOnAnotherCurve));
}

/// Keys and batch files that are out there depend on these bytes, and so do the workers of a neighbouring release.
#[test]
fn the_gates_and_the_formats_are_pinned() {
    let (batch, _) = pack_in_slots(&grouped(), &[0, 1, 4]);
    let gates = [grouped(), whole()].map(|circuit| digest(&circuit).unwrap()).concat();
    let pinned = [&gates[..], &batch, &grouped().split(&batch).unwrap().inputs.concat()];
    assert_eq!(pinned.map(|bytes| blake3::hash(bytes).to_hex()[..8].to_owned()), ["d3546124", "5fcbd639", "2fd7e2d8"]);
    assert!(!serde_json::to_string(&Params::new(16, 4, None)).unwrap().contains("blobs"));
}
