//! Writing a circuit, row by row.

use std::collections::HashMap;
use std::ops::Range;

use ark_ff::{BigInteger, PrimeField};

use crate::program::{Hint, Operation};
use crate::{Gate, Program, Row, Template, UNUSED, Variable};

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
    operations: Vec<Operation<F>>,
    palette: HashMap<Gate<F>, u32>,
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
        Builder { template, operations: Vec::new(), palette: HashMap::new(), label: String::new() }
    }

    /// The rows, and the way to their values.
    pub fn finish(self) -> Program<F> {
        Program::new(self.template, self.operations)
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
        self.operations.push(Operation::SolveC { row });
        c
    }

    /// `qb·b + qb5·b^5 + qc·c + qk`, on wire A. One row.
    ///
    /// The prover pays for each distinct variable in a wire's column, so it helps to keep a variable on one wire.
    pub fn compute_on_a(&mut self, gate: Gate<F>, b: Variable, c: Variable) -> Variable {
        assert!([gate.qa, gate.qa5, gate.qm] == [F::ZERO; 3], "wire A is taken by the result");
        let a = self.input();
        let row = self.push(gate.qa(-F::ONE), [a, b, c]);
        self.operations.push(Operation::SolveLinearA { row });
        a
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
        let gate = *self.palette.entry(gate).or_insert_with(|| {
            gates.push(gate);
            gates.len() as u32 - 1
        });
        rows.push(Row { gate, wires });
        row
    }
}

/// Everyday gadgets.
impl<F: PrimeField> Builder<F> {
    /// A variable that holds `value`. One row.
    pub fn constant(&mut self, value: impl Into<F>) -> Variable {
        self.compute(Gate::ZERO.qk(value), UNUSED, UNUSED)
    }

    /// `a + b`. One row.
    pub fn add(&mut self, a: Variable, b: Variable) -> Variable {
        self.add_scaled(a, F::ONE, b)
    }

    /// `a − b`. One row.
    pub fn sub(&mut self, a: Variable, b: Variable) -> Variable {
        self.add_scaled(a, -F::ONE, b)
    }

    /// `a + scale·b`. One row.
    pub fn add_scaled(&mut self, a: Variable, scale: impl Into<F>, b: Variable) -> Variable {
        self.compute(Gate::ZERO.qa(F::ONE).qb(scale), a, b)
    }

    /// `a·b`. One row.
    pub fn mul(&mut self, a: Variable, b: Variable) -> Variable {
        self.compute(Gate::ZERO.qm(F::ONE), a, b)
    }

    /// `if_one` or `if_zero`, as `bit` says. The caller must have constrained `bit` to be one. Three rows.
    pub fn select(&mut self, bit: Variable, if_zero: Variable, if_one: Variable) -> Variable {
        let difference = self.sub(if_one, if_zero);
        let shift = self.mul(bit, difference);
        self.add(if_zero, shift)
    }

    /// Requires `a = b`. One row.
    pub fn assert_equal(&mut self, a: Variable, b: Variable) {
        self.constrain(Gate::ZERO.qa(F::ONE).qb(-F::ONE), [a, b, UNUSED]);
    }

    /// Requires `a ≠ value`, by showing an inverse of their difference. One row.
    pub fn assert_differs(&mut self, a: Variable, value: impl Into<F>) {
        self.divide(Gate::ZERO.qm(F::ONE).qa(-value.into()).qk(-F::ONE), a, UNUSED);
    }

    /// Requires `a` to be 0 or 1. One row.
    pub fn assert_bit(&mut self, a: Variable) {
        self.constrain(Gate::ZERO.qm(F::ONE).qa(-F::ONE), [a, a, UNUSED]);
    }

    /// `count` inputs that must each be 0 or 1. `count` rows.
    pub fn input_bits(&mut self, count: usize) -> Vec<Variable> {
        let bits: Vec<_> = (0..count).map(|_| self.input()).collect();
        bits.iter().for_each(|&bit| self.assert_bit(bit));
        bits
    }

    /// The number with these bits, lowest first. One row fewer than there are bits.
    pub fn pack(&mut self, bits: &[Variable]) -> Variable {
        let double_and_add = |high, bit| self.add_scaled(bit, 2, high);
        bits.iter().copied().rev().reduce(double_and_add).expect("a number has at least one bit")
    }

    /// The bits of `a`, lowest first, which requires `a < 2^count`. `2·count` rows.
    pub fn to_bits(&mut self, a: Variable, count: usize) -> Vec<Variable> {
        assert!(count < F::MODULUS_BIT_SIZE as usize, "{count} bits could name one value in two ways");
        let bits = self.hint(&[a], count, |read, bits| {
            let number = read[0].into_bigint();
            bits.iter_mut().enumerate().for_each(|(index, bit)| *bit = F::from(number.get_bit(index)));
        });
        bits.iter().for_each(|&bit| self.assert_bit(bit));
        let packed = self.pack(&bits);
        self.assert_equal(packed, a);
        bits
    }

    /// Requires the number with these bits, lowest first, to be at most `bound`. One row more than there are bits.
    pub fn assert_at_most(&mut self, bits: &[Variable], bound: impl BigInteger) {
        assert!(bound.num_bits() as usize <= bits.len(), "the bound is out of these bits' reach");
        // `within` is 1 if the bits so far are at most the bound's. A higher bit that differs overrules it.
        let first = if bound.get_bit(0) { Gate::ZERO.qk(1) } else { Gate::ZERO.qk(1).qa(-1) };
        let mut within = self.compute(first, bits[0], UNUSED);
        for (index, &bit) in bits.iter().enumerate().skip(1) {
            let gate = if bound.get_bit(index) { Gate::ZERO.qm(1).qb(-1).qk(1) } else { Gate::ZERO.qm(-1).qa(1) };
            within = self.compute(gate, within, bit);
        }
        self.constrain(Gate::ZERO.qa(1).qk(-1), [within, UNUSED, UNUSED]);
    }
}
