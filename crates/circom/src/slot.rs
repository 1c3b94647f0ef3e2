//! A step that can be switched off, so that a batch need not be full.
//!
//! A slot takes `state` to `next`, and has a private bit `real`. The step's own constraints always hold. If `real` is
//! 1, the step starts from `state` and ends at `next`. If it is 0, `next` is `state`, and the step is tied to nothing:
//! any valid one will do. So slots in a row prove exactly that some steps in a row, no more than they, are valid.

use ark_ff::PrimeField;
use tutti_circuit::Step;

use crate::lower::{Wiring, lower};
use crate::r1cs::{Constraint, R1cs};
use crate::sum::{Sum, Wire};

/// The rows of a slot.
pub(crate) fn rows<F: PrimeField>(step: &R1cs<F>) -> (Step<F>, Wiring<F>) {
    let (constraints, public) = constraints(step);
    let (program, wiring) = lower(&constraints, step.wires + 1 + public.len() as u32, &public);
    let n = step.outputs;
    (Step { program, state_in: (1..=n).collect(), state_out: (n + 1..=2 * n).collect() }, wiring)
}

/// The wires of a slot: the step's, then `real`, `state` and `next`. Moves `state` on to `next`.
pub(crate) fn wires<F: PrimeField>(mut step: Vec<F>, real: bool, state: &mut [F]) -> Vec<F> {
    step.push(real.into());
    step.extend(&*state);
    if real {
        state.copy_from_slice(&step[1..=state.len()]);
    }
    step.extend(&*state);
    step
}

fn constraints<F: PrimeField>(step: &R1cs<F>) -> (Vec<Constraint<F>>, Vec<Wire>) {
    let (n, real) = (step.outputs, Sum::wire(step.wires));
    let less = |x, y| Sum::wire(x).plus(-F::ONE, &Sum::wire(y));
    let mut constraints = step.constraints.clone();
    constraints.push(Constraint { a: real.clone(), b: real.clone(), c: real.clone() });
    for k in 1..=n {
        let (step_out, step_in, state, next) = (k, n + k, step.wires + k, step.wires + n + k);
        constraints.push(Constraint { a: real.clone(), b: less(step_in, state), c: Sum::default() });
        constraints.push(Constraint { a: real.clone(), b: less(step_out, state), c: less(next, state) });
    }
    (constraints, (1..=2 * n).map(|k| step.wires + k).collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::lower::tests::{Small, statements};

    #[test]
    fn a_slot_allows_one_valid_step_or_none() {
        // A step doubles a state that is 2 or 3.
        let shifted = |c: i64| Sum::wire(2).plus(c.into(), &Sum::of(crate::sum::Term::One, 1.into()));
        let constraints = vec![
            Constraint { a: shifted(-2), b: shifted(-3), c: Sum::default() },
            Constraint { a: Sum::default(), b: Sum::default(), c: Sum::wire(1).plus((-2).into(), &Sum::wire(2)) },
        ];
        let (slot, _) = rows::<Small>(&R1cs { wires: 3, outputs: 1, public_inputs: 1, constraints });
        let expected = (0..7).map(|state| [state, state]).chain([[2, 4], [3, 6]]);
        let expected: BTreeSet<_> = expected.map(|pair| pair.map(Small::from).to_vec()).collect();
        assert_eq!(statements(slot.program.template(), 2), expected);
    }
}
