//! Runs one list of assignments on many instances, with an instance in each lane.
//!
//! A [`Formula`](crate::Formula) suits few steps over many rows. This suits thousands of steps over a few instances,
//! where every value on the way is kept.

use crate::interface::assignment::{Assigner, Assignment, Quintic};
use crate::{Scalar, backend};

/// Some polynomials, made ready for the lanes.
pub struct Solver<F>(Box<dyn Assigner<F>>);

impl<F: Scalar> Solver<F> {
    /// `None` if the current backend has no such kernel. A plain loop is then the best that there is.
    pub fn new(polynomials: &[Quintic<F>]) -> Option<Self> {
        backend::kernels::<F::Group>().assigner(polynomials).map(Solver)
    }

    /// Does the assignments in order, on each instance. The instances lie end to end, with `variables` values each.
    ///
    /// # Panics
    /// If an assignment names a polynomial or a variable that there is not.
    pub fn run(&self, assignments: &[Assignment], values: &mut [F], variables: usize) {
        assert!(values.len().is_multiple_of(variables), "each instance has {variables} values");
        self.0.run(assignments, values, variables);
    }
}

#[cfg(test)]
mod tests {
    use ark_std::rand::Rng;
    use ark_std::test_rng;

    use super::*;
    use crate::Backend;

    const INPUTS: u32 = 4;
    const VARIABLES: u32 = 300;

    fn check<F: Scalar>(instances: usize) {
        let rng = &mut test_rng();
        let mut scalar = || [F::ZERO, F::ONE, F::NEG_ONE, F::rand(rng), F::rand(rng)][rng.gen_range(0..5)];
        let mut quintic = |_| Quintic {
            linear: [scalar(), scalar()],
            fifth: [scalar(), scalar()],
            product: scalar(),
            constant: scalar(),
        };
        let polynomials = Vec::from_iter((0..50).map(&mut quintic));
        let mut expected = Vec::from_iter((0..instances * VARIABLES as usize).map(|_| scalar()));
        let assignments = Vec::from_iter((INPUTS..VARIABLES).map(|target| Assignment {
            polynomial: rng.gen_range(0..50),
            operands: [target - rng.gen_range(1..=INPUTS), rng.gen_range(0..target)],
            target,
        }));
        let inputs = expected.clone();
        for values in expected.chunks_mut(VARIABLES as usize) {
            for &Assignment { polynomial, operands, target } in &assignments {
                let Quintic { linear, fifth, product, constant } = polynomials[polynomial as usize];
                let [a, b] = operands.map(|variable| values[variable as usize]);
                let fifth_powers = fifth[0] * a.pow([5]) + fifth[1] * b.pow([5]);
                values[target as usize] = linear[0] * a + linear[1] * b + fifth_powers + product * a * b + constant;
            }
        }
        for backend in Backend::available() {
            let Some(solver) = backend.run(1, || Solver::new(&polynomials)) else { continue };
            let mut values = inputs.clone();
            assignments.chunks(100).for_each(|part| solver.run(part, &mut values, VARIABLES as usize));
            assert_eq!(values, expected, "{instances} instances on {backend}");
        }
    }

    #[test]
    fn lanes_agree_with_a_plain_loop() {
        for instances in [0, 1, 7, 16, 45] {
            check::<ark_bn254::Fr>(instances);
            check::<ark_bls12_381::Fr>(instances);
        }
    }
}
