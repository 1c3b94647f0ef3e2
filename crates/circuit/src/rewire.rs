//! Reordering each row's wires, so that a variable stays in one column.
//!
//! A commitment to a wire takes one term of an MSM for each distinct variable in its column. The same equation can be
//! written with its wires in any order, as long as wire C takes no product and no fifth power. One greedy pass picks
//! the order that adds the fewest terms. journal/payment-circuit.md compares it with a search.

use ark_ff::PrimeField;
use rustc_hash::FxHashMap;

use crate::{Gate, Row, Template, UNUSED, Variable};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// An order of a row's wires: for each of A, B and C, the wire that moves there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Order([u8; 3]);

impl Order {
    const UNCHANGED: Order = Order([0, 1, 2]);
    const ALL: [Order; 6] =
        [Order::UNCHANGED, Order([1, 0, 2]), Order([0, 2, 1]), Order([2, 1, 0]), Order([1, 2, 0]), Order([2, 0, 1])];

    /// Reorders anything that a row has one of for each wire.
    fn apply<T: Copy>(self, by_wire: [T; 3]) -> [T; 3] {
        self.0.map(|from| by_wire[usize::from(from)])
    }

    /// The same equation, on the reordered wires. Wire C must be left with only a linear term.
    fn apply_to_gate<F: PrimeField>(self, gate: &Gate<F>) -> Gate<F> {
        let [qa, qb, qc] = self.apply([gate.qa, gate.qb, gate.qc]);
        let [qa5, qb5, _] = self.apply([gate.qa5, gate.qb5, F::ZERO]);
        Gate { qa, qb, qc, qa5, qb5, ..*gate }
    }
}

impl<F: PrimeField> Template<F> {
    /// Reorders each row's wires to make the slice cheaper to prove. Every row keeps its place and its equation.
    /// The first `public_rows` are left as they are.
    ///
    /// A [`Builder`](crate::Builder) does this by itself.
    pub fn rewire(&mut self, public_rows: usize) {
        let is_nonlinear: Vec<_> = self.gates.iter().map(nonlinear_wires).collect();
        let mut columns = Columns::new(self, &is_nonlinear);
        let mut gates = Vec::new();
        let mut gate_indices = FxHashMap::default();
        for (index, row) in self.rows.iter_mut().enumerate() {
            let Row { gate, wires } = *row;
            let choices = if index < public_rows { &[Order::UNCHANGED][..] } else { &Order::ALL };
            let allowed = choices.iter().copied().filter(|order| !order.apply(is_nonlinear[gate as usize])[C]);
            let best = allowed.min_by_key(|order| columns.terms_added(order.apply(wires)));
            let order = best.expect("a row can stay as it is");

            row.wires = order.apply(wires);
            row.gate = *gate_indices.entry((gate, order)).or_insert_with(|| {
                gates.push(order.apply_to_gate(&self.gates[gate as usize]));
                gates.len() as u32 - 1
            });
            columns.place(row.wires);
        }
        self.gates = gates;
    }
}

/// Which of a gate's wires are in a product or a fifth power.
fn nonlinear_wires<F: PrimeField>(gate: &Gate<F>) -> [bool; 3] {
    let has_product = !gate.qm.is_zero();
    [has_product || !gate.qa5.is_zero(), has_product || !gate.qb5.is_zero(), false]
}

/// For each variable, the columns that it is in so far.
struct Columns(Vec<Placement>);

#[derive(Clone, Copy, Default)]
struct Placement {
    is_in: [bool; 3],
    /// Whether some row, perhaps a later one, forces it onto A or B.
    needs_a_or_b: bool,
}

impl Columns {
    /// Notes what the gates force, so that an early row can leave a variable where a late one must have it.
    fn new<F>(template: &Template<F>, is_nonlinear: &[[bool; 3]]) -> Self {
        let mut placements = vec![Placement::default(); template.variables as usize];
        for &Row { gate, wires } in &template.rows {
            let is_nonlinear = is_nonlinear[gate as usize];
            for wire in [A, B] {
                placements[wires[wire] as usize].needs_a_or_b |= is_nonlinear[wire];
            }
            placements[wires[C] as usize].is_in[C] |= is_nonlinear[A] && is_nonlinear[B];
        }
        Columns(placements)
    }

    /// How many terms these wires would add, beyond those that the gates force.
    fn terms_added(&self, wires: [Variable; 3]) -> usize {
        let adds_term = |&column: &usize| {
            let Placement { is_in, needs_a_or_b } = self.0[wires[column] as usize];
            let is_forced = column != C && needs_a_or_b && !is_in[A] && !is_in[B];
            wires[column] != UNUSED && !is_in[column] && !is_forced
        };
        [A, B, C].into_iter().filter(adds_term).count()
    }

    fn place(&mut self, wires: [Variable; 3]) {
        for (column, variable) in wires.into_iter().enumerate() {
            self.0[variable as usize].is_in[column] = true;
        }
    }
}
