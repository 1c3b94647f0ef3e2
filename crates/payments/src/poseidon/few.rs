//! A few hashes at once. Compiling a formula costs as much as some hundreds of hashes, and a [`Solver`] is made only once.

use tutti_kernels::{Assignment, Quintic, Scalar, Solver};

use super::Sum;

/// The sums as assignments. Each S-box input is a variable, and the last variable is the digest.
pub(crate) struct Few<F> {
    solver: Solver<F>,
    assignments: Vec<Assignment>,
    width: usize,
    variables: usize,
}

impl<F: Scalar> Few<F> {
    /// `None` if the current backend has no solver.
    pub fn new<const T: usize>(sums: &[Sum<F, T>]) -> Option<Self> {
        let (mut polynomials, mut assignments) = (Vec::new(), Vec::new());
        for (target, Sum { first, linear, fifth, constant }) in (T as u32..).zip(sums) {
            let mut assign = |[a, b]: [(u32, F, F); 2], constant| {
                assignments.push(Assignment { polynomial: polynomials.len() as u32, operands: [a.0, b.0], target });
                polynomials.push(Quintic { linear: [a.1, b.1], fifth: [a.2, b.2], product: F::ZERO, constant });
            };
            let term = |i: usize| ((first + i) as u32, linear.map_or(F::ZERO, |linear| linear[i]), fifth[i]);
            assign([term(0), term(1)], *constant);
            (2..T).for_each(|i| assign([(target, F::ONE, F::ZERO), term(i)], F::ZERO));
        }
        Some(Few { solver: Solver::new(&polynomials)?, assignments, width: T, variables: T + sums.len() })
    }

    /// The hash of each row, on this thread. The columns are the last lanes, and each gains its `constant` first.
    pub fn hash_columns(&self, columns: &[&[F]], constants: &[F]) -> Vec<F> {
        let mut values = vec![F::ZERO; columns[0].len() * self.variables];
        for (row, values) in values.chunks_mut(self.variables).enumerate() {
            for ((value, column), constant) in
                values[self.width - columns.len()..].iter_mut().zip(columns).zip(constants)
            {
                *value = column[row] + constant;
            }
        }
        self.solver.run(&self.assignments, &mut values, self.variables);
        values.chunks(self.variables).map(|values| values[self.variables - 1]).collect()
    }
}
