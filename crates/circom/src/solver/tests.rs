//! The solver, by exhaustion: it must never choose among outputs that the constraints leave open.

use std::collections::BTreeSet;

use rayon::prelude::*;

use super::*;
use crate::run::Constraint;
use crate::sum::{Sum, Term};
use crate::tiny::{Tiny, TinyR1cs};

/// Solves for every value of the inputs, which are wires 2 and 3. Wire 1 is the output. Returns how many were solved.
fn solve_all(r1cs: &TinyR1cs) -> Option<usize> {
    let constraints: Constraints<Tiny> = (0..).zip(r1cs.constraints.clone()).collect();
    let solver = Solver::new(&constraints, r1cs.wires, 2..4)?;
    let witnesses = r1cs.witnesses();
    let inputs = Vec::from_iter((0..49).map(|k| [k / 7, k % 7].map(Tiny::from)));
    let together = solver.solve(&constraints, &Vec::from_iter(inputs.iter().map(|inputs| &inputs[..])));
    for (inputs, solved) in inputs.iter().zip(&together) {
        assert_eq!(&solver.solve(&constraints, &[inputs])[0], solved, "alone it has other wires: {r1cs:?}");
        if let Some(wires) = solved {
            let outputs = witnesses.iter().filter(|witness| witness[2..4] == *inputs).map(|witness| witness[1]);
            assert_eq!(BTreeSet::from_iter(outputs), [wires[1]].into(), "{inputs:?} in {r1cs:?}");
        }
    }
    Some(together.iter().flatten().count())
}

#[test]
fn a_solved_output_is_the_only_one_that_the_constraints_allow() {
    let solved = (0..20_000).into_par_iter().filter_map(|seed| solve_all(&TinyR1cs::lawless(seed, 6, 3)));
    assert!(solved.filter(|&count| count > 0).count() > 500);
}

fn sum(terms: &[(Wire, i32)]) -> Sum<Tiny> {
    terms.iter().map(|&(wire, k)| (if wire == 0 { Term::One } else { Term::Linear(wire) }, k.into())).collect()
}

fn circuit(constraints: &[[&[(Wire, i32)]; 3]]) -> TinyR1cs {
    let constraints = constraints.iter().map(|&[a, b, c]| Constraint { a: sum(a), b: sum(b), c: sum(c) });
    TinyR1cs { constraints: constraints.collect(), wires: 6, public: 3 }
}

#[test]
fn a_test_for_equality_is_solved_unless_its_free_inverse_is_read() {
    let difference = &[(2, 1), (3, -1)][..];
    let is_equal = [[difference, &[(4, 1)], &[(0, 1), (5, -1)]], [difference, &[(5, 1)], &[]]];
    let with_output = |output| solve_all(&circuit(&[is_equal[0], is_equal[1], [&[], &[], output]]));
    assert_eq!(with_output(&[(1, -1), (5, 1)]), Some(49));
    assert_eq!(with_output(&[(1, -1), (4, 1)]), Some(42));
}

#[test]
fn a_sum_is_split_into_bits_only_if_their_weights_differ() {
    let with_sum = |sum| {
        solve_all(&circuit(&[[&[(1, 1)], &[(1, 1), (0, -1)], &[]], [&[(4, 1)], &[(4, 1)], &[(4, 1)]], [&[], &[], sum]]))
    };
    assert_eq!(with_sum(&[(1, 3), (4, 6), (2, 1), (3, 1)]), Some(28));
    assert_eq!(with_sum(&[(1, 3), (4, 3), (2, 1), (3, 1)]), None);
}
