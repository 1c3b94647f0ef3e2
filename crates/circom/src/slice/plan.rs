//! The order in which a slice's variables are found, and which of them must be sent as hints.
//!
//! A row with one unknown gives that unknown, if it is linear in it. Setup follows such rows as far as they go, and
//! when none is left it asks for one hint. Each action has only one solution, so a worker that follows the plan arrives
//! at the very witness that the hints were taken from. A poor plan costs bytes, and never soundness.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ark_ff::PrimeField;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tutti_circuit::{Cell, Gate, Row, Template, UNUSED, Variable};

use crate::encoding::{Numbering, Stored};

#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct Plan<F> {
    /// One for each variable but the public inputs.
    pub actions: Vec<Action>,
    /// The pairs of values that [`Action::Bit`] chooses between.
    pub roots: Vec<[Stored<F>; 2]>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Action {
    /// The cell's variable is its row's only unknown, and has a constant coefficient.
    Solve(Cell),
    /// The same, but the coefficient is a [`divisor`]. If that is zero, the value is a hint.
    Divide(Cell),
    /// A row confines the variable to two values, and a hint of one bit says which.
    Bit { variable: Variable, roots: u32 },
    /// The value is a hint.
    Value(Variable),
}

/// `[k, m]`, where the coefficient of wire A or B is `k + m·y`, and `y` is the other one of the two.
pub(crate) fn divisor<F: PrimeField>(gate: &Gate<F>, column: u32) -> [F; 2] {
    [[gate.qa, gate.qb][column as usize], gate.qm]
}

impl<F: PrimeField> Plan<F> {
    /// `by_preference` has every variable, starting with those that are the likeliest to need a hint anyway.
    pub fn new(template: &Template<F>, public_inputs: u32, by_preference: impl Iterator<Item = Variable>) -> Self {
        let mut planner = Planner::new(template);
        (1..=public_inputs).for_each(|variable| planner.learn(variable));
        let mut roots = Numbering::new();
        let bits = two_valued(template, &mut roots);
        let bits = bits.into_iter().map(|(variable, roots)| Action::Bit { variable, roots });
        let mut hints = bits.chain(by_preference.map(Action::Value));

        let mut actions = Vec::with_capacity(template.variables as usize);
        while let Some(action) = planner.next_row().or_else(|| hints.next()) {
            let variable = match action {
                Action::Solve(cell) | Action::Divide(cell) => template.variable(cell),
                Action::Bit { variable, .. } | Action::Value(variable) => variable,
            };
            if !planner.is_known[variable as usize] {
                actions.push(action);
                planner.learn(variable);
            }
        }
        Plan { actions, roots: roots.items.into_iter().map(|pair| pair.map(Stored)).collect() }
    }
}

struct Planner<'a, F> {
    template: &'a Template<F>,
    is_known: Vec<bool>,
    /// The rows of variable `v` are `rows[starts[v]..starts[v + 1]]`, once for each cell.
    starts: Vec<u32>,
    rows: Vec<u32>,
    /// How many of each row's cells are unknown.
    unknowns: Vec<u8>,
    /// Cells that their rows can be solved for.
    linear: Vec<Cell>,
    /// The same by division, which is slow and may need a hint. The first row comes first.
    dividing: BinaryHeap<Reverse<(u32, u32)>>,
}

impl<'a, F: PrimeField> Planner<'a, F> {
    fn new(template: &'a Template<F>) -> Self {
        // A counting sort of the cells by variable.
        let mut starts = vec![0; template.variables as usize + 1];
        let mut unknowns = vec![0; template.rows.len()];
        for (cell, variable) in template.cells() {
            starts[variable as usize] += 1;
            unknowns[cell.row as usize] += 1;
        }
        (1..starts.len()).for_each(|variable| starts[variable] += starts[variable - 1]);
        let mut rows = vec![0; starts[starts.len() - 1] as usize];
        for (cell, variable) in template.cells() {
            starts[variable as usize] -= 1;
            rows[starts[variable as usize] as usize] = cell.row;
        }

        let mut is_known = vec![false; template.variables as usize];
        is_known[UNUSED as usize] = true;
        let dividing = BinaryHeap::new();
        let mut planner = Planner { template, is_known, starts, rows, unknowns, linear: Vec::new(), dividing };
        (0..template.rows.len() as u32).rev().for_each(|row| planner.consider(row));
        planner
    }

    /// The next row to solve. Its unknown may have been found since it was queued.
    fn next_row(&mut self) -> Option<Action> {
        let mut divide = || self.dividing.pop().map(|Reverse((row, column))| Action::Divide(Cell { column, row }));
        self.linear.pop().map(Action::Solve).or_else(&mut divide)
    }

    fn learn(&mut self, variable: Variable) {
        self.is_known[variable as usize] = true;
        for index in self.starts[variable as usize]..self.starts[variable as usize + 1] {
            let row = self.rows[index as usize];
            self.unknowns[row as usize] -= 1;
            self.consider(row);
        }
    }

    /// Queues a row if it has one unknown cell, and is linear in that.
    fn consider(&mut self, row: u32) {
        if self.unknowns[row as usize] != 1 {
            return;
        }
        let Row { gate, wires } = self.template.rows[row as usize];
        let Some(column) = wires.iter().position(|&variable| !self.is_known[variable as usize]) else { return };
        let gate = &self.template.gates[gate as usize];
        let [linear, product, fifth] =
            [[gate.qa, gate.qm, gate.qa5], [gate.qb, gate.qm, gate.qb5], [gate.qc, F::ZERO, F::ZERO]][column];
        if !fifth.is_zero() {
            return;
        }
        if !product.is_zero() {
            self.dividing.push(Reverse((row, column as u32)));
        } else if !linear.is_zero() {
            self.linear.push(Cell { column: column as u32, row });
        }
    }
}

/// Each variable that a row of its own confines to two values, with the number of that pair among `roots`.
fn two_valued<F: PrimeField>(template: &Template<F>, roots: &mut Numbering<[F; 2]>) -> Vec<(Variable, u32)> {
    let mut of_gates = FxHashMap::default();
    let confined = |row: &Row| {
        let [a, b, c] = row.wires;
        (a == b && c == UNUSED).then_some(())?;
        let number = || quadratic_roots(&template.gates[row.gate as usize]).map(|pair| roots.number(pair));
        Some((a, (*of_gates.entry(row.gate).or_insert_with(number))?))
    };
    template.rows.iter().filter_map(confined).collect()
}

/// The solutions of a gate that has one variable on both A and B, and nothing on C.
fn quadratic_roots<F: PrimeField>(gate: &Gate<F>) -> Option<[F; 2]> {
    let scale = gate.qm.double().inverse().filter(|_| gate.is_plain())?;
    let linear = gate.qa + gate.qb;
    let root = (linear.square() - gate.qm * gate.qk * F::from(4u8)).sqrt()?;
    let mut roots = [root, -root].map(|root| (root - linear) * scale);
    roots.sort_unstable();
    Some(roots)
}
