//! Given the payments and the point, the binding leaves a prover no choice.
//!
//! This reads only what the keys commit to: the gates, and the permutation of the cells. It knows nothing of ports or
//! of variables. It solves the binding's rows from the slots' values, and must find the public inputs that a contract
//! demands. A copy that is missing leaves some row with two unknowns, and one that is wrong gives another value.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use ark_bls12_381::Fr;
use ark_ff::{AdditiveGroup, Field};
use tutti_circuit::{Cell, Circuit, Gate, Layout, SliceId, Split, Template, Witness};
use tutti_payments::*;

/// Which public input is the point.
const POINT: u32 = 4;

type Place = (SliceId, Cell);

/// The cycles of a circuit's permutation. All the cells of one cycle have the same value.
struct Cycles {
    rows_log2: u32,
    layouts: Vec<Layout<Fr>>,
    successors: HashMap<*const Template<Fr>, Vec<u32>>,
    links: HashMap<Place, Place>,
}

impl Cycles {
    fn new(circuit: &Payments<Fr>) -> Self {
        let shape = circuit.shape();
        let layouts = Vec::from_iter((0..shape.active).map(|slice| circuit.layout(slice).unwrap()));
        let (mut successors, mut links) = (HashMap::new(), HashMap::new());
        for (slice, Layout { template, links: own }) in (0..).zip(&layouts) {
            successors.entry(Arc::as_ptr(template)).or_insert_with(|| template.successors(shape.rows_log2));
            for link in own {
                assert!(links.insert((slice, link.cell), link.successor).is_none(), "a cell has two links");
            }
        }
        Cycles { rows_log2: shape.rows_log2, layouts, successors, links }
    }

    fn template(&self, slice: SliceId) -> &Template<Fr> {
        &self.layouts[slice as usize].template
    }

    fn gate(&self, slice: SliceId, row: u32) -> Gate<Fr> {
        let template = self.template(slice);
        template.gates[template.rows[row as usize].gate as usize]
    }

    /// Every cell that is a copy of this one, itself included.
    fn through(&self, first: Place) -> BTreeSet<Place> {
        let mut cycle = BTreeSet::new();
        let mut place = first;
        while cycle.insert(place) {
            let (slice, cell) = place;
            let in_template =
                self.successors[&std::ptr::from_ref(self.template(slice))][cell.index(self.rows_log2) as usize];
            place = self.links.get(&place).copied().unwrap_or((slice, Cell::from_index(in_template, self.rows_log2)));
        }
        assert_eq!(place, first, "the links leave no permutation");
        cycle
    }
}

/// The values that a prover has no choice of.
struct Forced<'a> {
    cycles: &'a Cycles,
    values: HashMap<Place, Fr>,
}

impl Forced<'_> {
    fn set(&mut self, place: Place, value: Fr) {
        for copy in self.cycles.through(place) {
            assert!(self.values.insert(copy, value).is_none_or(|earlier| earlier == value), "{copy:?} has two values");
        }
    }

    /// The row may have one unknown, which must be neither in a product nor in a fifth power.
    fn solve(&mut self, slice: SliceId, row: u32, right_side: Fr) {
        let gate = self.cycles.gate(slice, row);
        assert!(gate.is_plain());
        let places = [0, 1, 2].map(|column| (slice, Cell { column, row }));
        let slopes = [gate.qa, gate.qb, gate.qc];
        let is_in_product = |wire: usize| wire < 2 && gate.qm != Fr::ZERO;
        let read = (0..3).filter(|&wire| slopes[wire] != Fr::ZERO || is_in_product(wire));
        let unknown = Vec::from_iter(read.filter(|&wire| !self.values.contains_key(&places[wire])));
        let rest = gate.evaluate(places.map(|place| self.values.get(&place).copied().unwrap_or_default()));
        match unknown[..] {
            [] => assert_eq!(rest, right_side, "row {row} of slice {slice} does not hold"),
            [wire] if !is_in_product(wire) => self.set(places[wire], (right_side - rest) / slopes[wire]),
            _ => panic!("row {row} of slice {slice} leaves a choice"),
        }
    }

    /// Solves the rows that make a slice's records. Only a value that the rest of a slot has too comes from `witness`.
    fn solve_records(&mut self, slice: SliceId, witness: &Witness<Fr>) {
        let cycles = self.cycles;
        let template = cycles.template(slice);
        let makes_a_record = |row: u32| template.label(row).ends_with(": record");
        let is_the_slots_own = |&(other, Cell { row, .. }): &Place| {
            other == slice && !makes_a_record(row) && cycles.gate(slice, row) != Gate::ZERO
        };
        let starts = template.labels.iter().map(|&(row, _)| row).filter(|&row| makes_a_record(row));
        for row in starts.flat_map(|start| (start..).take_while(|&row| makes_a_record(row))) {
            for cell in [0, 1, 2].map(|column| Cell { column, row }) {
                if cycles.through((slice, cell)).iter().any(is_the_slots_own) {
                    self.set((slice, cell), witness.values[template.variable(cell) as usize]);
                }
            }
            self.solve(slice, row, Fr::ZERO);
        }
    }
}

/// Puts a payment in each of these slots, and gives the value and the count that the rows then force.
fn forced_value_and_count(circuit: &Payments<Fr>, split: &Split<Fr>, slots: &[u32]) -> [Fr; 2] {
    let (arrangement, cycles) = (circuit.arrangement().unwrap(), Cycles::new(circuit));
    let mut forced = Forced { cycles: &cycles, values: HashMap::new() };

    // Slices with only padding make the same records, so one witness does for them all.
    let mut padding = None;
    for slice in (arrangement.binding_slices..circuit.shape().active).filter(|&slice| !arrangement.is_plain(slice)) {
        let witness = || circuit.witness(slice, &split.inputs[slice as usize]).unwrap();
        if slots.iter().any(|&slot| arrangement.slice_of(slot.into()) == slice) {
            forced.solve_records(slice, &witness());
        } else {
            forced.solve_records(slice, padding.get_or_insert_with(witness));
        }
    }

    // The verifier gives slice 0 the point. The rows of the other public inputs are what is to be found.
    forced.solve(0, POINT, split.public_inputs[POINT as usize]);
    for slice in 0..arrangement.binding_slices {
        let first = if slice == 0 { circuit.shape().public_inputs } else { 0 };
        for row in first..cycles.template(slice).rows.len() as u32 {
            forced.solve(slice, row, Fr::ZERO);
        }
    }
    [POINT + 1, POINT + 2].map(|row| {
        assert_eq!(cycles.gate(0, row), Gate::ZERO.qa(1));
        forced.values[&(0, Cell { column: 0, row })]
    })
}

/// Tries an empty batch, and one with payments at the ends of each binding slice and of the first slices with slots.
fn assert_determined(params: Params, binding_slices: u32) {
    let circuit = Payments::<Fr>::new(Params { blobs: true, ..params }).unwrap();
    let arrangement = circuit.arrangement().unwrap();
    assert_eq!(arrangement.binding_slices, binding_slices);
    let last = circuit.capacity() - 1;
    let slices = (0..circuit.shape().active).take(binding_slices as usize + 2).map(|slice| arrangement.payments(slice));
    let ends = slices.flat_map(|slots| [slots.start, slots.end - 1]).map(|slot| last.min(slot as u32));

    for slots in [Vec::new(), Vec::from_iter(BTreeSet::from_iter(ends))] {
        let mut state = State::<Fr>::for_tests(12, CHAIN_ID_DEFAULT);
        let payments = state.make_up_payments(1, slots.len() as u32, None);
        let mut packer =
            state.packer(Packing { per_slice: Some(circuit.per_slice()), blobs: true, ..Packing::default() });
        for (&payment, &slot) in payments.iter().zip(&slots) {
            packer.pad_to(slot);
            packer.push(payment).unwrap();
        }
        let split = circuit.split(&packer.finish()).unwrap();

        let point = split.public_inputs[POINT as usize];
        let mut value = Fr::ZERO;
        for (index, Payment { from, to, amount, .. }) in (0u64..).zip(payments) {
            let shifted = |number: u64, bits: u64| Fr::from(number) * Fr::from(2).pow([bits]);
            let record = Fr::from(from) + shifted(to.into(), 24) + shifted(amount, 48) + shifted(1, 126);
            value += record * shifted(1, index % 2 * 127) * point.pow([index / 2]);
        }
        let expected = [value, Fr::from(slots.len() as u64)];
        assert_eq!(forced_value_and_count(&circuit, &split, &slots), expected, "{params:?}, {slots:?}");
    }
}

fn whole(rows_log2: u32, slices: u32, capacity: u32) -> Params {
    Params { hash_slices: Some(0), ..Params::new(rows_log2, slices, Some(capacity)) }
}

fn grouped(rows_log2: u32, slices: u32, capacity: u32) -> Params {
    Params { hash_slices: Some(3), ..Params::new(rows_log2, slices, Some(capacity)) }
}

#[test]
fn one_binding_slice_is_determined() {
    for capacity in [1, 2, 5, 6] {
        assert_determined(whole(16, 4, capacity), 1);
    }
    for capacity in [1, 9, 10, 14] {
        assert_determined(grouped(16, 8, capacity), 1);
    }
}

#[test]
fn several_binding_slices_are_determined_with_their_spare_steps() {
    assert_determined(whole(15, 8192, 5500), 3);
    assert_determined(grouped(16, 4096, 5462), 2);
}
