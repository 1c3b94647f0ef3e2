//! Cuts each equation into rows. Wires A and B hold `x`, `x⁵` and their product; wire C holds only `x`.

use std::collections::{BTreeMap, VecDeque};

use ark_ff::PrimeField;
use tutti_circuit::{Builder, Gate, Program, UNUSED, Variable};

use super::{System, Wiring};
use crate::sum::{Sum, Term, Wire};

pub(super) fn emit<F: PrimeField>(system: System<F>, public: &[Wire]) -> (Program<F>, Wiring<F>) {
    let mut emitter = Emitter { builder: Builder::new(), variables: vec![UNUSED; system.is_public.len()] };
    for &wire in public {
        emitter.variable(wire);
    }
    for equation in system.equations.iter().filter(|equation| !equation.is_zero()) {
        emitter.equation(equation);
    }
    let inputs = emitter.variables.into_iter().zip(0..).filter(|&(variable, _)| variable != UNUSED).collect();
    (emitter.builder.finish(), Wiring { factors: system.factors, inputs })
}

/// How many rows [`emit`] makes of an equation.
pub(super) fn rows<F: PrimeField>(equation: &Sum<F>) -> usize {
    let product = product(equation);
    let apart = |x: Wire| product.is_none_or(|(a, b, _)| x != a && x != b);
    let (mut fifths, mut plain) = (0, 0);
    for term in equation.terms() {
        match term {
            Term::Fifth(x) if apart(x) => fifths += 1,
            Term::Linear(x) if apart(x) && equation.coefficient(Term::Fifth(x)).is_zero() => plain += 1,
            _ => {}
        }
    }
    match (product, fifths, plain) {
        _ if equation.is_zero() => 0,
        (Some(_), 1, 0) | (None, 3, 0) => 2,
        (Some(_), ..) => usize::max(fifths + plain, 1),
        (None, ..) => usize::max(fifths + plain, 3) - 2,
    }
}

fn product<F: PrimeField>(equation: &Sum<F>) -> Option<(Wire, Wire, F)> {
    equation.iter().find_map(|(term, k)| if let Term::Product(x, y) = term { Some((x, y, k)) } else { None })
}

/// `linear·x + fifth·x⁵`. The default is an unused cell, with no weight.
#[derive(Clone, Copy, Default)]
struct Operand<F> {
    x: Variable,
    linear: F,
    fifth: F,
}

struct Emitter<F> {
    builder: Builder<F>,
    /// Each wire's variable, once it has one.
    variables: Vec<Variable>,
}

impl<F: PrimeField> Emitter<F> {
    /// Each row but the last adds two operands into a new one.
    fn equation(&mut self, equation: &Sum<F>) {
        let (mut operands, mut qm) = self.operands(equation);
        loop {
            let [a, b] = [(); 2].map(|()| operands.pop_front().unwrap_or_default());
            let gate = Gate::ZERO.qa(a.linear).qa5(a.fifth).qb(b.linear).qb5(b.fifth).qm(std::mem::take(&mut qm));
            let c = operands.front().copied().unwrap_or_default();
            if operands.len() <= 1 && c.fifth.is_zero() {
                return self.builder.constrain(gate.qc(c.linear).qk(equation.coefficient(Term::One)), [a.x, b.x, c.x]);
            }
            let sum = self.builder.compute(gate, a.x, b.x);
            operands.push_back(Operand { x: sum, linear: F::ONE, fifth: F::ZERO });
        }
    }

    /// The product's two operands first, then those with a fifth power, then the others; and the product's weight.
    fn operands(&mut self, equation: &Sum<F>) -> (VecDeque<Operand<F>>, F) {
        let mut apart = BTreeMap::new();
        for wire in equation.wires() {
            let [linear, fifth] = [Term::Linear(wire), Term::Fifth(wire)].map(|term| equation.coefficient(term));
            apart.insert(wire, Operand { x: self.variable(wire), linear, fifth });
        }
        let (mut operands, mut qm) = (Vec::new(), F::ZERO);
        if let Some((x, y, weight)) = product(equation) {
            let a = apart.remove(&x).expect("a product's wires are the equation's");
            operands = vec![a, apart.remove(&y).unwrap_or(Operand { x: a.x, ..Operand::default() })];
            qm = weight;
        }
        let factors = operands.len();
        operands.extend(apart.into_values());
        operands[factors..].sort_by_key(|operand| operand.fifth.is_zero());
        (operands.into(), qm)
    }

    fn variable(&mut self, wire: Wire) -> Variable {
        if self.variables[wire as usize] == UNUSED {
            self.variables[wire as usize] = self.builder.input();
        }
        self.variables[wire as usize]
    }
}
