//! Everyday gadgets: arithmetic, assertions and bits.

use ark_ff::{BigInteger, PrimeField};

use crate::{Builder, Gate, UNUSED, Variable};

impl<F: PrimeField> Builder<F> {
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
