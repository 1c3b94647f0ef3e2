//! Runs a formula one row at a time.

use std::ops::Range;

use crate::{
    Scalar,
    formula::{Input, Node, Sink},
};

pub(crate) struct Program<'a, F> {
    nodes: Vec<Node<'a, F>>,
    outputs: Vec<usize>,
}

impl<'a, F: Scalar> Program<'a, F> {
    pub(crate) fn new(nodes: &[Node<'a, F>], outputs: &[usize]) -> Self {
        Self { nodes: nodes.to_vec(), outputs: outputs.to_vec() }
    }

    pub(crate) fn run(&self, rows: Range<usize>, mut sink: Sink<F>) {
        let mut values = vec![F::ZERO; self.nodes.len()];
        for (offset, row) in rows.enumerate() {
            for (index, node) in self.nodes.iter().enumerate() {
                values[index] = match *node {
                    Node::Constant(value) => value,
                    Node::Input(Input::Column { values, rotation }) => values[(row + rotation) % values.len()],
                    Node::Input(Input::Lookup { table, indices }) => table[indices[row] as usize],
                    Node::Input(Input::Geometric { first, ratio }) if offset == 0 => first * ratio.pow([row as u64]),
                    Node::Input(Input::Geometric { ratio, .. }) => values[index] * ratio,
                    Node::Add(a, b) => values[a] + values[b],
                    Node::Sub(a, b) => values[a] - values[b],
                    Node::Mul(a, b) => values[a] * values[b],
                };
            }
            for (output, &node) in self.outputs.iter().enumerate() {
                match &mut sink {
                    Sink::Store(cells) => cells[output][offset] = values[node],
                    Sink::Add(cells) => cells[output][offset] += values[node],
                    Sink::Sum(sums) => sums[output] += values[node],
                }
            }
        }
    }
}
