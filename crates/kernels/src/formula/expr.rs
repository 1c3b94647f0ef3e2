//! Expressions and their operators.

use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};
use std::ptr;

use super::{Formula, Node};
use crate::{Column, Scalar};

/// A value on each row of a [`Formula`]. It is `Copy`, and however often it is used it is computed once.
#[derive(Clone, Copy)]
pub struct Expr<'a, F: Scalar> {
    pub(super) formula: &'a Formula<'a, F>,
    pub(super) node: usize,
}

impl<'a, F: Scalar> Expr<'a, F> {
    /// The expression times itself.
    pub fn square(self) -> Self {
        self * self
    }

    /// The expression to the fifth power.
    pub fn pow5(self) -> Self {
        self.square().square() * self
    }

    /// The values on all rows.
    pub fn collect(self) -> Column<F> {
        let [column] = self.formula.collect([self]);
        column
    }

    /// Overwrites `target` with the values on all rows.
    pub fn store(self, target: &mut [F]) {
        self.formula.store([self], [target], false);
    }

    /// Adds the value on each row to that row of `target`.
    pub fn add_to(self, target: &mut [F]) {
        self.formula.store([self], [target], true);
    }

    /// The sum over all rows.
    pub fn sum(self) -> F {
        self.formula.sums([self])[0]
    }

    /// The first row on which the expression is not zero.
    pub fn first_nonzero(self) -> Option<usize> {
        self.formula.first_nonzero(self)
    }

    pub(super) fn node_in(self, formula: &Formula<'a, F>) -> usize {
        assert!(ptr::eq(self.formula, formula), "expressions of two formulas cannot be mixed");
        self.node
    }
}

macro_rules! operator {
    ($Op:ident, $op:ident, $OpAssign:ident, $op_assign:ident) => {
        impl<F: Scalar> $Op for Expr<'_, F> {
            type Output = Self;

            fn $op(self, other: Self) -> Self {
                self.formula.push(Node::$Op(self.node, other.node_in(self.formula)))
            }
        }

        impl<F: Scalar> $Op<F> for Expr<'_, F> {
            type Output = Self;

            fn $op(self, other: F) -> Self {
                self.$op(self.formula.constant(other))
            }
        }

        impl<F: Scalar, T> $OpAssign<T> for Expr<'_, F>
        where
            Self: $Op<T, Output = Self>,
        {
            fn $op_assign(&mut self, other: T) {
                *self = self.$op(other);
            }
        }
    };
}

operator!(Add, add, AddAssign, add_assign);
operator!(Sub, sub, SubAssign, sub_assign);
operator!(Mul, mul, MulAssign, mul_assign);

impl<F: Scalar> Neg for Expr<'_, F> {
    type Output = Self;

    fn neg(self) -> Self {
        self.formula.constant(F::ZERO) - self
    }
}
