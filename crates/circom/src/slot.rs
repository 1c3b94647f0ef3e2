//! A step that can be switched off, so that a batch need not be full.
//!
//! A slot takes `state` to `next`, and has a private bit `real`. The step's own constraints always hold. If `real` is
//! 1, the step starts from `state` and ends at `next`. If it is 0, `next` is `state`, and the step is tied to nothing:
//! any valid one will do. The state ends with a count of the real steps so far, and a slot that finds it zero must be
//! real. So slots in a row prove exactly that so many steps in a row, and at least one, are valid.

use ark_ff::PrimeField;
use tutti_circuit::Step;

use crate::lower::{Wiring, lower};
use crate::r1cs::{Constraint, R1cs};
use crate::sum::{Sum, Term, Wire};

/// The rows of a slot.
pub(crate) fn rows<F: PrimeField>(step: &R1cs<F>) -> (Step<F>, Wiring<F>) {
    let (constraints, public) = constraints(step);
    let (program, wiring) = lower(&constraints, step.wires + 2 + public.len() as u32, &public);
    let n = step.outputs + 1;
    (Step { program, state_in: (1..=n).collect(), state_out: (n + 1..=2 * n).collect() }, wiring)
}

/// The wires of a slot: the step's, `real`, `state` and the count, `next` and the count, and the first count's inverse
/// if the slot is not real. Moves `state` on to `next`.
pub(crate) fn wires<F: PrimeField>(mut step: Vec<F>, real: bool, state: &mut [F], steps_before: u64) -> Vec<F> {
    let count = F::from(steps_before);
    step.push(real.into());
    step.extend(&*state);
    step.push(count);
    if real {
        state.copy_from_slice(&step[1..=state.len()]);
    }
    step.extend(&*state);
    step.push(count + F::from(real));
    step.push(if real { F::ZERO } else { count.inverse().unwrap_or_default() });
    step
}

fn constraints<F: PrimeField>(step: &R1cs<F>) -> (Vec<Constraint<F>>, Vec<Wire>) {
    let (n, real) = (step.outputs, Sum::wire(step.wires));
    let less = |x, y| Sum::wire(x).plus(-F::ONE, &Sum::wire(y));
    let mut constraints = step.constraints.clone();
    constraints.push(Constraint { a: real.clone(), b: real.clone(), c: real.clone() });
    for k in 1..=n {
        let (step_out, step_in, state, next) = (k, n + k, step.wires + k, step.wires + n + 1 + k);
        constraints.push(Constraint { a: real.clone(), b: less(step_in, state), c: Sum::default() });
        constraints.push(Constraint { a: real.clone(), b: less(step_out, state), c: less(next, state) });
    }
    let (count, next_count) = (step.wires + n + 1, step.wires + 2 * n + 2);
    let one = Sum::of(Term::One, F::ONE);
    constraints.push(Constraint { a: real.clone(), b: one.clone(), c: less(next_count, count) });
    constraints.push(Constraint { a: Sum::wire(count), b: Sum::wire(next_count + 1), c: one.plus(-F::ONE, &real) });
    (constraints, (step.wires + 1..=next_count).collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::lower::tests::{Small, statements};

    #[test]
    fn a_slot_counts_one_valid_step_and_may_skip_it_only_after_another() {
        // A step doubles a state that is 2 or 3.
        let shifted = |c: i64| Sum::wire(2).plus(c.into(), &Sum::of(Term::One, 1.into()));
        let constraints = vec![
            Constraint { a: shifted(-2), b: shifted(-3), c: Sum::default() },
            Constraint { a: Sum::default(), b: Sum::default(), c: Sum::wire(1).plus((-2).into(), &Sum::wire(2)) },
        ];
        let (slot, _) = rows::<Small>(&R1cs { wires: 3, outputs: 1, public_inputs: 1, constraints });
        let skipped = (0..7).flat_map(|state| (1..7).map(move |count| [state, count, state, count]));
        let taken = (0..7).flat_map(|count| [[2, count, 4, count + 1], [3, count, 6, count + 1]]);
        let expected: BTreeSet<_> = skipped.chain(taken).map(|values| values.map(Small::from).to_vec()).collect();
        assert_eq!(statements(slot.program.template(), 4), expected);
    }
}
