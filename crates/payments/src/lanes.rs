//! Solving a slice's steps in vector lanes, with a payment in each.

use tutti_circuit::{Gate, Row, RowSolver, Steps, Unsatisfied, Witness};
use tutti_kernels::{Assignment, Quintic, Scalar, Solver};

/// [`Steps::solve`], in lanes if the kernels can do that.
pub(crate) fn solve<F: Scalar>(steps: &Steps<F>, witness: &mut Witness<F>) -> Result<(), Unsatisfied> {
    let all_but_c = |gate: &Gate<F>| Quintic {
        linear: [gate.qa, gate.qb],
        fifth: [gate.qa5, gate.qb5],
        product: gate.qm,
        constant: gate.qk,
    };
    let polynomials = Vec::from_iter(steps.step().program.written_gates().iter().map(all_but_c));
    match Solver::new(&polynomials) {
        Some(solver) => steps.solve(witness, Some(&InLanes(solver))),
        None => steps.solve(witness, None),
    }
}

struct InLanes<F>(Solver<F>);

impl<F: Scalar> RowSolver<F> for InLanes<F> {
    fn solve_c(&self, rows: &[Row], values: &mut [F], variables: usize) {
        let assignment =
            |&Row { gate, wires: [a, b, c] }: &Row| Assignment { polynomial: gate, operands: [a, b], target: c };
        self.0.run(&Vec::from_iter(rows.iter().map(assignment)), values, variables);
    }
}
