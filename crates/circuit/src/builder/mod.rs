//! Writing a circuit, row by row.

mod gadgets;

use std::ops::Range;

use ark_ff::PrimeField;
use rustc_hash::FxHashMap;

use crate::program::{Hint, Operation};
use crate::{Gate, Program, Row, Template, UNUSED, Variable};

/// How many divisions in a row may share one inversion.
const DIVISIONS_SHARED_MAX: usize = 64;

/// Records rows, and with them how to work out every variable from the inputs.
///
/// Each method says how many rows it takes. Using a variable twice is a copy constraint, and takes none.
///
/// ```
/// use ark_bn254::Fr;
/// use tutti_circuit::Builder;
///
/// let mut builder = Builder::<Fr>::new();
/// let x = builder.input();
/// let square = builder.mul(x, x);
/// builder.labelled("the square fits a byte", |builder| builder.to_bits(square, 8));
/// let program = builder.finish();
///
/// assert_eq!(program.witness(&[(x, Fr::from(15))]).unwrap().values[square as usize], Fr::from(225));
/// assert_eq!(program.witness(&[(x, Fr::from(16))]).unwrap_err().label, "the square fits a byte");
/// ```
pub struct Builder<F> {
    template: Template<F>,
    public_rows: usize,
    operations: Vec<Operation<F>>,
    gate_indices: FxHashMap<Gate<F>, u32>,
    label: String,
}

impl<F: PrimeField> Default for Builder<F> {
    fn default() -> Self {
        Self::new()
    }
}

impl<F: PrimeField> Builder<F> {
    /// A builder with no rows.
    pub fn new() -> Self {
        let template = Template { gates: Vec::new(), rows: Vec::new(), variables: UNUSED + 1, labels: Vec::new() };
        Builder {
            template,
            public_rows: 0,
            operations: Vec::new(),
            gate_indices: FxHashMap::default(),
            label: String::new(),
        }
    }

    /// The rows, and the way to their values. Each row's wires are [reordered](Template::rewire) for the prover's sake.
    pub fn finish(self) -> Program<F> {
        Program::new(self.template, self.public_rows, self.operations)
    }

    /// How many rows there are so far.
    pub fn rows(&self) -> usize {
        self.template.rows.len()
    }

    /// Names the rows that `build` adds, for error messages. Labels nest.
    pub fn labelled<T>(&mut self, label: &str, build: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.label.clone();
        self.label = if outer.is_empty() { label.to_owned() } else { format!("{outer}: {label}") };
        let built = build(self);
        self.label = outer;
        built
    }

    /// A variable whose value is given before solving. Nothing constrains it yet. No rows.
    pub fn input(&mut self) -> Variable {
        self.template.variables += 1;
        self.template.variables - 1
    }

    /// An input that must be in the proof's statement, or zero in any slice but slice 0. One row.
    ///
    /// # Panics
    /// If any other kind of row came before: public input `k` sits in row `k`.
    pub fn public_input(&mut self) -> Variable {
        assert!(self.operations.is_empty(), "public inputs come before all other rows");
        let variable = self.input();
        self.push(Gate::ZERO.qa(1), [variable, UNUSED, UNUSED]);
        self.public_rows += 1;
        variable
    }

    /// `count` variables that `compute` fills in from the values of `reads`. Nothing constrains them yet. No rows.
    pub fn hint(
        &mut self,
        reads: &[Variable],
        count: usize,
        compute: impl Fn(&[F], &mut [F]) + Send + Sync + 'static,
    ) -> Vec<Variable> {
        let first = self.template.variables as usize;
        let hint = Hint { reads: reads.to_vec(), writes: first..first + count, compute: Box::new(compute) };
        self.operations.push(Operation::Hint(Box::new(hint)));
        (0..count).map(|_| self.input()).collect()
    }

    /// Requires `gate` to hold. Put [`UNUSED`] on a wire that it does not read. One row.
    pub fn constrain(&mut self, gate: Gate<F>, wires: [Variable; 3]) {
        let row = self.push(gate, wires);
        self.operations.push(Operation::Check { row });
    }

    /// `qa·a + qb·b + qm·a·b + qa5·a^5 + qb5·b^5 + qk`. One row.
    pub fn compute(&mut self, gate: Gate<F>, a: Variable, b: Variable) -> Variable {
        assert!(gate.qc.is_zero(), "wire C is taken by the result");
        let c = self.input();
        let row = self.push(gate.qc(-F::ONE), [a, b, c]);
        match self.operations.last_mut() {
            Some(Operation::SolveC { rows }) => rows.end += 1,
            _ => self.operations.push(Operation::SolveC { rows: row..row + 1 }),
        }
        c
    }

    /// The `a` for which a plain `gate` holds: the way to divide. One row.
    /// The divisor is `qa + qm·b`. If that and the dividend can both be zero, then `a` can be anything.
    pub fn divide(&mut self, gate: Gate<F>, b: Variable, c: Variable) -> Variable {
        assert!(gate.is_plain(), "only a plain gate can be solved for wire A");
        let a = self.input();
        let row = self.push(gate, [a, b, c]);
        let found_in = |rows: &Range<u32>, v| rows.clone().any(|row| self.template.rows[row as usize].wires[0] == v);
        match self.operations.last_mut() {
            // Divisions that follow each other, and do not need each other, share an inversion.
            Some(Operation::SolveA { rows })
                if !found_in(rows, b) && !found_in(rows, c) && rows.len() < DIVISIONS_SHARED_MAX =>
            {
                rows.end += 1
            }
            _ => self.operations.push(Operation::SolveA { rows: row..row + 1 }),
        }
        a
    }

    fn push(&mut self, gate: Gate<F>, wires: [Variable; 3]) -> u32 {
        let reads = [[gate.qa, gate.qa5, gate.qm], [gate.qb, gate.qb5, gate.qm], [gate.qc; 3]];
        for (variable, selectors) in wires.into_iter().zip(reads) {
            assert!(variable < self.template.variables, "variable {variable} is from another builder");
            assert!(variable != UNUSED || selectors == [F::ZERO; 3], "a gate reads UNUSED, which can hold anything");
        }
        let Template { gates, rows, labels, .. } = &mut self.template;
        let row = rows.len() as u32;
        if labels.last().is_none_or(|(_, label)| *label != self.label) {
            labels.push((row, self.label.clone()));
        }
        let gate = *self.gate_indices.entry(gate).or_insert_with(|| {
            gates.push(gate);
            gates.len() as u32 - 1
        });
        rows.push(Row { gate, wires });
        row
    }
}
