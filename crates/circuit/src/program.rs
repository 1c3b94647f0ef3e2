//! Working out a witness: the builder's record, run over many instances side by side.
//!
//! Running the instances in step lets them share one field inversion for each dividing row, and lets each row's
//! selectors be looked at once, however many instances there are.

use std::ops::Range;
use std::sync::Arc;

use ark_ff::{PrimeField, serial_batch_inversion_and_mul};
use rayon::prelude::*;

use crate::{Gate, Refusal, Row, Template, UNUSED, Variable, Witness, fifth_power};

/// How many recent variables' fifth powers are kept. A Poseidon round reads those of the round before.
const FIFTH_POWERS_KEPT: usize = 64;

/// Rows, and the way to work out their variables from their inputs. A [`Builder`](crate::Builder) makes it.
pub struct Program<F> {
    template: Arc<Template<F>>,
    /// The gates and rows before their wires were reordered, which is how the operations name the wires.
    written_gates: Vec<Gate<F>>,
    written_rows: Vec<Row>,
    operations: Vec<Operation<F>>,
}

/// A faster way to solve one [`Program`]'s rows than a plain loop: in vector lanes, say.
pub trait RowSolver<F>: Sync {
    /// For each row in turn, sets its wire C to the sum of its gate's other terms, in each instance. The gates are the
    /// [`Program::written_gates`]. The instances lie end to end in `values`, with `variables` values each.
    fn solve_c(&self, rows: &[Row], values: &mut [F], variables: usize);

    /// Replaces each value by its inverse. Zeros stay zero.
    fn invert(&self, values: &mut [F])
    where
        F: PrimeField,
    {
        serial_batch_inversion_and_mul(values, &F::ONE);
    }
}

pub(crate) enum Operation<F> {
    /// Finds wire C of each of some rows in turn. Their `qc` is −1.
    SolveC {
        rows: Range<u32>,
    },
    /// Finds wire A of each of some plain rows. Such a row can break only if its divisor is zero.
    SolveA {
        rows: Range<u32>,
    },
    Check {
        row: u32,
    },
    Hint(Box<Hint<F>>),
}

pub(crate) struct Hint<F> {
    pub reads: Vec<Variable>,
    pub writes: Range<usize>,
    #[allow(clippy::type_complexity, reason = "it is only ever named here")]
    pub compute: Box<dyn Fn(&[F], &mut [F]) + Send + Sync>,
}

/// The first row that the inputs break.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[error("the gate of row {row} ({label}) does not hold in step {instance}")]
pub struct Unsatisfied {
    /// Which of the instances that were solved together.
    pub instance: usize,
    /// The row, within the program.
    pub row: u32,
    /// The row's label.
    pub label: String,
}

impl From<Unsatisfied> for Refusal {
    fn from(unsatisfied: Unsatisfied) -> Self {
        Refusal(unsatisfied.to_string())
    }
}

impl<F: PrimeField> Program<F> {
    pub(crate) fn new(mut template: Template<F>, public_rows: usize, operations: Vec<Operation<F>>) -> Self {
        let (written_gates, written_rows) = (template.gates.clone(), template.rows.clone());
        template.rewire(public_rows);
        Program { template: Arc::new(template), written_gates, written_rows, operations }
    }

    /// The rows.
    pub fn template(&self) -> &Arc<Template<F>> {
        &self.template
    }

    /// The gates that the rows given to a [`RowSolver`] name.
    pub fn written_gates(&self) -> &[Gate<F>] {
        &self.written_gates
    }

    /// Solves one instance. An input that is not listed is zero.
    pub fn witness(&self, inputs: &[(Variable, F)]) -> Result<Witness<F>, Unsatisfied> {
        let mut values = vec![F::ZERO; self.template.variables as usize];
        for &(variable, value) in inputs {
            values[variable as usize] = value;
        }
        self.solve(&mut values)?;
        Ok(Witness { values })
    }

    /// Solves instances that lie end to end in `values` and have their inputs set, on all threads.
    /// Every variable is filled in even if a row does not hold.
    pub fn solve(&self, values: &mut [F]) -> Result<(), Unsatisfied> {
        self.solve_with(values, None)
    }

    /// As [`Program::solve`]. If there is a `solver`, it does the rows that give their wire C, which are most,
    /// and the inversions.
    pub fn solve_with(&self, values: &mut [F], solver: Option<&dyn RowSolver<F>>) -> Result<(), Unsatisfied> {
        let variables = self.template.variables as usize;
        assert!(values.len().is_multiple_of(variables), "each instance has {variables} values");
        let per_thread = (values.len() / variables).div_ceil(rayon::current_num_threads()).max(1);
        let broken = values.par_chunks_mut(per_thread * variables).enumerate().filter_map(|(index, values)| {
            let (instance, row) = self.solve_side_by_side(Instances::new(values, variables), solver)?;
            Some((index * per_thread + instance, row))
        });
        match broken.min() {
            None => Ok(()),
            Some((instance, row)) => Err(Unsatisfied { instance, row, label: self.template.label(row).to_owned() }),
        }
    }

    /// Returns the first instance that breaks a row, with its first broken row.
    fn solve_side_by_side(
        &self,
        mut instances: Instances<F>,
        solver: Option<&dyn RowSolver<F>>,
    ) -> Option<(usize, u32)> {
        let row_at = |row: u32| {
            let Row { gate, wires } = self.written_rows[row as usize];
            (self.written_gates[gate as usize], wires)
        };
        let mut broken = None;
        let mut check = |instances: &mut Instances<F>, row| {
            let found = instances.first_breaking(row_at(row)).map(|instance| (instance, row));
            broken = broken.into_iter().chain(found).min();
        };
        for operation in &self.operations {
            match operation {
                Operation::SolveC { rows } if let Some(solver) = solver => {
                    let rows = &self.written_rows[rows.start as usize..rows.end as usize];
                    solver.solve_c(rows, instances.values, instances.variables);
                }
                Operation::SolveC { rows } => rows.clone().for_each(|row| instances.solve_c(row_at(row))),
                Operation::SolveA { rows } => {
                    if instances.solve_a(rows.clone().map(row_at), solver) {
                        rows.clone().for_each(|row| check(&mut instances, row));
                    }
                }
                Operation::Check { row } => check(&mut instances, *row),
                Operation::Hint(hint) => instances.run_hint(hint),
            }
        }
        broken
    }
}

/// One thread's instances.
struct Instances<'a, F> {
    values: &'a mut [F],
    variables: usize,
    /// A sum of some of a row's terms, for each instance.
    sums: Vec<F>,
    /// Variable `v`'s fifth powers, for each instance, if it is the latest to need place `v % FIFTH_POWERS_KEPT`.
    fifth_powers: Vec<(Variable, Vec<F>)>,
}

impl<'a, F: PrimeField> Instances<'a, F> {
    fn new(values: &'a mut [F], variables: usize) -> Self {
        let sums = vec![F::ZERO; values.len() / variables];
        Instances { values, variables, fifth_powers: vec![(UNUSED, sums.clone()); FIFTH_POWERS_KEPT], sums }
    }

    fn solve_c(&mut self, (gate, [a, b, c]): (Gate<F>, [Variable; 3])) {
        self.sum_all_but_c(&gate, a, b);
        self.store_sums(c);
    }

    /// `a = −(qb·b + qc·c + qk) / (qa + qm·b)`, or zero if the divisor is. Says whether any divisor was.
    fn solve_a(
        &mut self,
        rows: impl Iterator<Item = (Gate<F>, [Variable; 3])> + Clone,
        solver: Option<&dyn RowSolver<F>>,
    ) -> bool {
        let mut inverses = Vec::new();
        for (gate, [_, b, _]) in rows.clone() {
            self.sums.fill(gate.qa);
            self.add_wire(gate.qm, b);
            inverses.extend(&self.sums);
        }
        match solver {
            Some(solver) => solver.invert(&mut inverses),
            None => serial_batch_inversion_and_mul(&mut inverses, &F::ONE),
        }
        for ((gate, [a, b, c]), inverses) in rows.zip(inverses.chunks(self.sums.len())) {
            self.sums.fill(-gate.qk);
            self.add_wire(-gate.qb, b);
            self.add_wire(-gate.qc, c);
            self.sums.iter_mut().zip(inverses).for_each(|(sum, inverse)| *sum *= inverse);
            self.store_sums(a);
        }
        inverses.contains(&F::ZERO)
    }

    fn first_breaking(&mut self, (gate, [a, b, c]): (Gate<F>, [Variable; 3])) -> Option<usize> {
        self.sum_all_but_c(&gate, a, b);
        self.add_wire(gate.qc, c);
        self.sums.iter().position(|sum| !sum.is_zero())
    }

    fn run_hint(&mut self, hint: &Hint<F>) {
        for values in self.values.chunks_mut(self.variables) {
            let read: Vec<F> = hint.reads.iter().map(|&variable| values[variable as usize]).collect();
            (hint.compute)(&read, &mut values[hint.writes.clone()]);
        }
    }

    fn sum_all_but_c(&mut self, gate: &Gate<F>, a: Variable, b: Variable) {
        self.sums.fill(gate.qk);
        self.add_wire(gate.qa, a);
        self.add_wire(gate.qb, b);
        let products = self.values.chunks(self.variables).map(|values| values[a as usize] * values[b as usize]);
        add_scaled(&mut self.sums, gate.qm, products);
        self.add_fifth_power(gate.qa5, a);
        self.add_fifth_power(gate.qb5, b);
    }

    fn add_wire(&mut self, selector: F, variable: Variable) {
        add_scaled(&mut self.sums, selector, self.values[variable as usize..].iter().step_by(self.variables).copied());
    }

    fn add_fifth_power(&mut self, selector: F, variable: Variable) {
        if selector.is_zero() {
            return;
        }
        let (kept, powers) = &mut self.fifth_powers[variable as usize % FIFTH_POWERS_KEPT];
        if std::mem::replace(kept, variable) != variable {
            let values = self.values[variable as usize..].iter().step_by(self.variables);
            powers.iter_mut().zip(values).for_each(|(power, &value)| *power = fifth_power(value));
        }
        add_scaled(&mut self.sums, selector, powers.iter().copied());
    }

    fn store_sums(&mut self, variable: Variable) {
        let values = self.values[variable as usize..].iter_mut().step_by(self.variables);
        values.zip(&self.sums).for_each(|(value, &sum)| *value = sum);
    }
}

/// Adds `scale` times each term to its sum. Most selectors are 0, 1 or −1, which need no multiplication.
#[inline(always)]
fn add_scaled<F: PrimeField>(sums: &mut [F], scale: F, terms: impl Iterator<Item = F>) {
    let pairs = sums.iter_mut().zip(terms);
    if scale == F::ONE {
        pairs.for_each(|(sum, term)| *sum += term);
    } else if scale == F::NEG_ONE {
        pairs.for_each(|(sum, term)| *sum -= term);
    } else if !scale.is_zero() {
        pairs.for_each(|(sum, term)| *sum += scale * term);
    }
}
