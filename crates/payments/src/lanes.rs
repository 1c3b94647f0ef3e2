//! Solving a slice's steps in vector lanes, with a payment in each.

use tutti_circuit::{Gate, Program, Row, RowSolver, Steps, Unsatisfied, Witness};
use tutti_kernels::{Assignment, Quintic, Scalar, Solver, batch_invert};

/// [`Steps::solve`], in lanes if the kernels can do that.
pub(crate) fn solve<F: Scalar>(steps: &Steps<F>, witness: &mut Witness<F>) -> Result<(), Unsatisfied> {
    steps.solve(witness, in_lanes(&steps.step().program).as_ref().map(|lanes| lanes as _))
}

/// [`Program::solve`], likewise.
pub(crate) fn solve_program<F: Scalar>(program: &Program<F>, values: &mut [F]) -> Result<(), Unsatisfied> {
    program.solve_with(values, in_lanes(program).as_ref().map(|lanes| lanes as _))
}

fn in_lanes<F: Scalar>(program: &Program<F>) -> Option<InLanes<F>> {
    let all_but_c = |gate: &Gate<F>| Quintic {
        linear: [gate.qa, gate.qb],
        fifth: [gate.qa5, gate.qb5],
        product: gate.qm,
        constant: gate.qk,
    };
    Solver::new(&Vec::from_iter(program.written_gates().iter().map(all_but_c))).map(InLanes)
}

struct InLanes<F>(Solver<F>);

impl<F: Scalar> RowSolver<F> for InLanes<F> {
    fn solve_c(&self, rows: &[Row], values: &mut [F], variables: usize) {
        let assignment =
            |&Row { gate, wires: [a, b, c] }: &Row| Assignment { polynomial: gate, operands: [a, b], target: c };
        self.0.run(&Vec::from_iter(rows.iter().map(assignment)), values, variables);
    }

    fn invert(&self, values: &mut [F]) {
        batch_invert(values);
    }
}
