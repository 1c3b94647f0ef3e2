//! The cut, by exhaustion. A missing link passes every test with an honest witness, so these tests join the stored
//! slices by their links alone, and compare all the statements that they then allow with the R1CS's.

use std::collections::{BTreeMap, BTreeSet};

use ark_ff::BigInteger;
use proptest::prelude::*;
use tutti_circuit::batch::without_checksum;
use tutti_circuit::{Circuit, UNUSED, Variable, check};

use super::*;
use crate::Circom;
use crate::run::Constraint;
use crate::sum::Sum;
use crate::tiny::{Statements, Tiny, TinyR1cs, statements};

/// An honest witness is packed for this many of a circuit's witnesses.
const WITNESSES_PACKED_MAX: usize = 8;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1500))]

    #[test]
    fn slices_allow_exactly_the_statements_that_the_constraints_allow(
        seed: u64,
        kind in 0..3,
        run_constraints_max in 1..30usize,
        rows_log2 in 2..5u32,
    ) {
        let r1cs = match kind {
            0 => TinyR1cs::hash(seed),
            1 => TinyR1cs::tangled(seed),
            _ => TinyR1cs::lawless(seed, 7, 3),
        };
        let circuit = cut(&r1cs, None, run_constraints_max, rows_log2);
        prop_assert_eq!(allowed(&circuit), r1cs.statements());

        let witnesses = r1cs.witnesses();
        for wires in witnesses.iter().step_by(witnesses.len().div_ceil(WITNESSES_PACKED_MAX).max(1)) {
            let batch = circuit.pack_wires(|wanted| Ok(wanted.iter().map(|&wire| wires[wire as usize]).collect()));
            let batch = batch.unwrap();
            prop_assert!(without_checksum(&batch).len() <= circuit.batch_bytes_max());
            let split = circuit.split(&batch).unwrap();
            prop_assert_eq!(&split.public_inputs, &wires[1..=3]);
            prop_assert_eq!(check(&circuit, &split), Ok(()));
        }
    }
}

/// The step doubles a state that is 1, 2 or 3, so 1 → 2 → 4, and 3 → 6.
#[test]
fn slots_allow_exactly_the_chains_of_one_step_or_more_with_their_count() {
    let less = |c: u8| Sum::wire(2).plus(-Tiny::from(c), &Sum::of(crate::sum::Term::One, 1.into()));
    let constraints = vec![
        Constraint { a: less(1), b: less(2), c: Sum::wire(3) },
        Constraint { a: Sum::wire(3), b: less(3), c: Sum::default() },
        Constraint { a: Sum::default(), b: Sum::default(), c: Sum::wire(1).plus((-2).into(), &Sum::wire(2)) },
    ];
    let step = TinyR1cs { constraints, wires: 4, public: 2 };
    let chains = [[1, 2, 1], [2, 4, 1], [3, 6, 1], [1, 4, 2]];
    for capacity in 1..=3 {
        let fitting = chains.iter().filter(|&&[.., count]| count <= capacity);
        let expected: Statements = fitting.map(|chain| chain.map(Tiny::from).to_vec()).collect();
        for run_constraints_max in 1..=3 {
            for rows_log2 in 2..=6 {
                let steps = Steps { capacity, state_length: 1, accumulators: 0, constants: 0, step_wires: step.wires };
                assert_eq!(allowed(&cut(&step, Some(steps), run_constraints_max, rows_log2)), expected);
            }
        }
    }
}

/// The states have two values here, so that a slot which mixes up their places or the count's would show.
#[test]
fn slots_of_any_step_allow_exactly_its_chains() {
    let check = |seed: u64| {
        let step = TinyR1cs::lawless(seed, 6, 4);
        let moves = step.statements();
        // With more moves the search takes too long.
        if !(1..=49).contains(&moves.len()) {
            return false;
        }
        let mut expected = Statements::new();
        for first in &moves {
            expected.insert([&first[2..], &first[..2], &[1.into()]].concat());
            for second in moves.iter().filter(|second| second[2..] == first[..2]) {
                expected.insert([&first[2..], &second[..2], &[2.into()]].concat());
            }
        }
        let steps = Steps { capacity: 2, state_length: 2, accumulators: 0, constants: 0, step_wires: step.wires };
        assert_eq!(allowed(&cut(&step, Some(steps), 1 + seed as usize % 9, 3)), expected, "{step:?}");
        true
    };
    assert!((0..100).into_par_iter().filter(|&seed| check(seed)).count() > 10);
}

/// The step's wires are `step_out`, `batch_out`, `step_in`, `batch_in` and one constant.
#[test]
fn a_batchs_steps_share_their_constants_and_its_accumulators_start_at_zero() {
    let check = |seed: u64| {
        let step = TinyR1cs::lawless(seed, 7, 5);
        let moves = step.statements();
        let starting = Vec::from_iter(moves.iter().filter(|first| first[3] == 0.into()));
        if starting.is_empty() || moves.len() > 49 {
            return false;
        }
        let mut expected = Statements::new();
        for first in starting {
            let statement = |last: &[Tiny], count: u8| vec![first[2], last[0], count.into(), first[4], last[1]];
            expected.insert(statement(first, 1));
            for second in moves.iter().filter(|second| second[2..] == [first[0], first[1], first[4]]) {
                expected.insert(statement(second, 2));
            }
        }
        let steps = Steps { capacity: 2, state_length: 1, accumulators: 1, constants: 1, step_wires: step.wires };
        assert_eq!(allowed(&cut(&step, Some(steps), 1 + seed as usize % 9, 3)), expected, "{step:?}");
        expected.iter().any(|statement| statement[2] == 2.into())
    };
    assert!((0..200).into_par_iter().filter(|&seed| check(seed)).count() > 3);
}

fn cut(r1cs: &TinyR1cs, steps: Option<Steps>, run_constraints_max: usize, rows_log2: u32) -> Circom<Tiny> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, r1cs_bytes(r1cs)).unwrap();
    let files = Files { r1cs: file.path().into(), wasm: file.path().into(), sym: "".into() };
    let opened = R1cs::open::<Tiny>(&files.r1cs).unwrap();
    let lowered = Lowered::<Tiny>::lower(&files, opened, steps, Scratch::new().unwrap(), run_constraints_max);
    Circom::new(&lowered.unwrap().cut(rows_log2, None).unwrap()).unwrap()
}

/// The statements that a prover can prove if it chooses every slice's values as it likes.
fn allowed(circuit: &Circom<Tiny>) -> Statements {
    let shape = circuit.shape();
    let layouts: Vec<_> = (0..shape.active).map(|slice| circuit.layout(slice).unwrap()).collect();
    // Each cell's successor, as the prover and the keys have it.
    let mut successors = BTreeMap::new();
    for (slice, layout) in (0..).zip(&layouts) {
        assert!(layout.template.rows.len() <= shape.rows());
        let own = layout.template.successors(shape.rows_log2);
        successors.extend((0..).zip(own).map(|(cell, successor)| ((slice, cell), (slice, successor))));
        for link in &layout.links {
            let (other, successor) = link.successor;
            successors.insert((slice, link.cell.index(shape.rows_log2)), (other, successor.index(shape.rows_log2)));
        }
    }
    assert_eq!(successors.values().collect::<BTreeSet<_>>().len(), successors.len(), "it is no permutation");

    // Each cycle is one variable of the whole circuit.
    let mut cycles = BTreeMap::new();
    for (variable, &first) in (UNUSED + 1..).zip(successors.keys()) {
        let mut cell = first;
        while !cycles.contains_key(&cell) {
            cycles.insert(cell, variable);
            cell = successors[&cell];
        }
    }
    let mut rows = Vec::new();
    for (slice, layout) in (0..).zip(&layouts) {
        for (index, row) in (0..).zip(&layout.template.rows) {
            let gate = layout.template.gates[row.gate as usize];
            let reads = [[gate.qa, gate.qa5, gate.qm], [gate.qb, gate.qb5, gate.qm], [gate.qc; 3]];
            let variable = |column: u32| -> Variable {
                let is_read = reads[column as usize] != [0.into(); 3];
                if is_read { cycles[&(slice, column << shape.rows_log2 | index)] } else { UNUSED }
            };
            rows.push((gate, [0, 1, 2].map(variable)));
        }
    }
    let (public, rows) = rows.split_at(shape.public_inputs as usize);
    assert!(public.iter().all(|&(gate, _)| gate == tutti_circuit::Gate::ZERO.qa(1)));
    statements(rows, &Vec::from_iter(public.iter().map(|(_, wires)| wires[0])))
}

fn r1cs_bytes(r1cs: &TinyR1cs) -> Vec<u8> {
    let words = |words: &[u32]| -> Vec<u8> { words.iter().flat_map(|word| word.to_le_bytes()).collect() };
    let mut body = Vec::new();
    for sum in r1cs.constraints.iter().flat_map(|Constraint { a, b, c }| [a, b, c]) {
        body.extend(words(&[sum.len() as u32]));
        for (term, coefficient) in sum.iter() {
            body.extend(words(&[term.wires().next().unwrap_or(0)]));
            body.extend(coefficient.into_bigint().to_bytes_le());
        }
    }
    let header = words(&[8, 7, 0, r1cs.wires, 1, r1cs.public - 1, 0, 0, 0, r1cs.constraints.len() as u32]);
    let mut bytes = [b"r1cs".to_vec(), words(&[1, 3])].concat();
    for (kind, section) in [(2, body), (1, header), (3, vec![0; 8 * r1cs.wires as usize])] {
        bytes.extend(words(&[kind, section.len() as u32, 0]));
        bytes.extend(section);
    }
    bytes
}
