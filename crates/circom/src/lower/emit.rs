//! Cuts each equation into rows. Wires A and B hold `x`, `x⁵` and their product; wire C holds only `x`.

use std::collections::{BTreeMap, VecDeque};

use ark_ff::PrimeField;
use serde::{Deserialize, Serialize};
use tutti_circuit::{Gate, Row, UNUSED, Variable};

use super::System;
use crate::encoding::{Numbering, gates};
use crate::sum::{Sum, Term, Wire};

/// A lowered run.
#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct Rows<F> {
    #[serde(with = "gates")]
    pub gates: Vec<Gate<F>>,
    pub rows: Vec<Row>,
    /// One for each variable. That of [`UNUSED`] means nothing.
    pub origins: Vec<Origin>,
    /// Linear sums of the R1CS's wires.
    pub factors: Vec<Sum<F>>,
    pub highest_wire: Wire,
}

/// What a variable's value is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// A wire of the R1CS that no other run has.
    OwnWire(Wire),
    /// A wire of the R1CS that another run has, or a public input.
    SharedWire(Wire),
    /// One of [`Rows::factors`].
    Factor(u32),
    /// Some of a long equation's terms: wire C of this row, where `qc` is −1.
    PartialSum { row: u32 },
}

impl<F: PrimeField> Rows<F> {
    /// The rows that make wires 1 to `count` public.
    pub fn public_inputs(count: u32) -> Self {
        Rows {
            gates: vec![Gate::ZERO.qa(1)],
            rows: (1..=count).map(|variable| Row { gate: 0, wires: [variable, UNUSED, UNUSED] }).collect(),
            origins: (0..=count).map(Origin::SharedWire).collect(),
            factors: Vec::new(),
            highest_wire: count,
        }
    }

    /// A variable, in terms of those that are no partial sums.
    pub fn expand(&self, variable: Variable) -> Sum<F> {
        let mut terms = Vec::new();
        let mut waiting = vec![(variable, F::ONE)];
        while let Some((variable, weight)) = waiting.pop() {
            let Origin::PartialSum { row } = self.origins[variable as usize] else {
                terms.push((Term::Linear(variable), weight));
                continue;
            };
            // A partial sum is only ever added as it is, so its weight is 1, and it is in no power or product.
            let Row { gate, wires: [a, b, _] } = self.rows[row as usize];
            let gate = self.gates[gate as usize];
            waiting.extend([(a, gate.qa), (b, gate.qb)]);
            terms.extend([(Term::Fifth(a), gate.qa5), (Term::Fifth(b), gate.qb5), (Term::product(a, b), gate.qm)]);
        }
        terms.into_iter().collect()
    }
}

/// `names` has the R1CS's wire for each of the run's.
pub(super) fn emit<F: PrimeField>(system: System<F>, names: &[Wire]) -> Rows<F> {
    let System { mut equations, is_public, factors } = system;
    // Sorted as the runs were, so that few wires cross a cut through this run.
    let highest = |wire: Wire| match (wire as usize).checked_sub(names.len()) {
        Some(factor) => factors[factor].wires().max(),
        None => Some(wire),
    };
    equations.retain(|equation| !equation.is_zero());
    equations.sort_by_cached_key(|equation| equation.wires().map(highest).max());

    let mut emitter = Emitter {
        gates: Numbering::new(),
        rows: Vec::new(),
        origins: vec![Origin::OwnWire(0)],
        variables: vec![UNUSED; is_public.len()],
        is_public: &is_public,
        names,
    };
    equations.iter().for_each(|equation| emitter.equation(equation));
    Rows {
        gates: emitter.gates.items,
        rows: emitter.rows,
        origins: emitter.origins,
        factors: factors.iter().map(|factor| factor.renamed(|wire| names[wire as usize])).collect(),
        highest_wire: names[names.len() - 1],
    }
}

/// How many rows [`emit`] makes of an equation.
pub(super) fn rows<F: PrimeField>(equation: &Sum<F>) -> usize {
    let product = product(equation);
    let apart = |x: Wire| product.is_none_or(|(a, b, _)| x != a && x != b);
    let (mut fifths, mut plain) = (0, 0);
    // The linear terms come first. One shares its cell with the fifth power of its wire, if there is one.
    for term in equation.terms() {
        match term {
            Term::Linear(x) if apart(x) => plain += 1,
            Term::Fifth(x) if apart(x) => {
                fifths += 1;
                plain -= usize::from(!equation.coefficient(Term::Linear(x)).is_zero());
            }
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

struct Emitter<'a, F> {
    gates: Numbering<Gate<F>>,
    rows: Vec<Row>,
    origins: Vec<Origin>,
    /// Each wire's variable, once it has one.
    variables: Vec<Variable>,
    is_public: &'a [bool],
    names: &'a [Wire],
}

impl<F: PrimeField> Emitter<'_, F> {
    /// Each row but the last adds two operands into a new one.
    fn equation(&mut self, equation: &Sum<F>) {
        let (mut operands, mut qm) = self.operands(equation);
        loop {
            let [a, b] = [(); 2].map(|()| operands.pop_front().unwrap_or_default());
            let gate = Gate::ZERO.qa(a.linear).qa5(a.fifth).qb(b.linear).qb5(b.fifth).qm(std::mem::take(&mut qm));
            let c = operands.front().copied().unwrap_or_default();
            if operands.len() <= 1 && c.fifth.is_zero() {
                return self.push(gate.qc(c.linear).qk(equation.coefficient(Term::One)), [a.x, b.x, c.x]);
            }
            let sum = Operand { x: self.origins.len() as Variable, linear: F::ONE, fifth: F::ZERO };
            self.origins.push(Origin::PartialSum { row: self.rows.len() as u32 });
            self.push(gate.qc(-F::ONE), [a.x, b.x, sum.x]);
            // Fifth powers go first, since the last row has room for only two. After them comes a running sum, so that
            // a cut through the equation crosses just one of its variables.
            if c.fifth.is_zero() {
                operands.push_front(sum);
            } else {
                operands.push_back(sum);
            }
        }
    }

    fn push(&mut self, gate: Gate<F>, wires: [Variable; 3]) {
        self.rows.push(Row { gate: self.gates.number(gate), wires });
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
            self.variables[wire as usize] = self.origins.len() as Variable;
            self.origins.push(match self.names.get(wire as usize) {
                Some(&name) if self.is_public[wire as usize] => Origin::SharedWire(name),
                Some(&name) => Origin::OwnWire(name),
                None => Origin::Factor(wire - self.names.len() as u32),
            });
        }
        self.variables[wire as usize]
    }
}
