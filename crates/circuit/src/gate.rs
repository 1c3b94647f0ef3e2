//! The one kind of gate: equation (1) of SPEC.md.

use ark_ff::PrimeField;

/// A row's selectors. The row holds if `qa·a + qb·b + qc·c + qm·a·b + qa5·a^5 + qb5·b^5 + qk = 0`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "the selectors are named as in SPEC.md")]
pub struct Gate<F> {
    pub qa: F,
    pub qb: F,
    pub qc: F,
    pub qm: F,
    pub qa5: F,
    pub qb5: F,
    pub qk: F,
}

impl<F: PrimeField> Gate<F> {
    /// The gate that any values satisfy. Write others from it: `Gate::ZERO.qm(1).qc(-1)` says `a·b = c`.
    pub const ZERO: Self =
        Gate { qa: F::ZERO, qb: F::ZERO, qc: F::ZERO, qm: F::ZERO, qa5: F::ZERO, qb5: F::ZERO, qk: F::ZERO };

    /// The selectors, in the spec's order.
    pub fn selectors(&self) -> [F; 7] {
        [self.qa, self.qb, self.qc, self.qm, self.qa5, self.qb5, self.qk]
    }

    /// Whether the gate has no fifth power.
    pub fn is_plain(&self) -> bool {
        self.qa5.is_zero() && self.qb5.is_zero()
    }

    /// The left side of the gate's equation.
    pub fn evaluate(&self, [a, b, c]: [F; 3]) -> F {
        let factor_of_a = self.qa + scaled(self.qm, b);
        let plain = scaled(factor_of_a, a) + scaled(self.qb, b) + scaled(self.qc, c) + self.qk;
        let term = |q: F, x| if q.is_zero() { q } else { q * fifth_power(x) };
        plain + term(self.qa5, a) + term(self.qb5, b)
    }
}

/// `selector·value`. Most selectors are 0, 1 or −1, which need no multiplication.
#[inline]
pub fn scaled<F: PrimeField>(selector: F, value: F) -> F {
    if selector.is_zero() {
        F::ZERO
    } else if selector == F::ONE {
        value
    } else if selector == F::NEG_ONE {
        -value
    } else {
        selector * value
    }
}

macro_rules! setters {
    ($($selector:ident),*) => {
        impl<F> Gate<F> {$(
            #[doc = concat!("The same gate with another `", stringify!($selector), "`.")]
            #[must_use]
            pub fn $selector(self, $selector: impl Into<F>) -> Self {
                Gate { $selector: $selector.into(), ..self }
            }
        )*}
    };
}
setters!(qa, qb, qc, qm, qa5, qb5, qk);

impl<F> From<[F; 7]> for Gate<F> {
    fn from([qa, qb, qc, qm, qa5, qb5, qk]: [F; 7]) -> Self {
        Gate { qa, qb, qc, qm, qa5, qb5, qk }
    }
}

/// `x^5`, in three multiplications.
#[inline]
pub fn fifth_power<F: PrimeField>(x: F) -> F {
    x.square().square() * x
}
