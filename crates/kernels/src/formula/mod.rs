//! Pointwise arithmetic: a formula is written once, with operators, and runs on every row.
//!
//! The operators only record a graph. Running it takes the rows a tile at a time, so each input is read once, each
//! output is written once, and what lies between stays in the cache.

mod expr;

use std::{array, cell::RefCell, ops::Range};

pub use expr::Expr;
use rayon::prelude::*;

use crate::{Column, ROWS_PER_TASK, Scalar, portable};

/// A set of expressions over the same rows, of any number.
///
/// ```
/// use ark_bn254::Fr;
/// use tutti_kernels::Formula;
///
/// let values = [3, 5, 7].map(Fr::from);
/// let rows = Formula::new(3);
/// let (x, next) = (rows.column(&values), rows.rotated(&values, 1));
/// assert_eq!(*(x * next + Fr::from(1)).collect(), [16, 36, 22].map(Fr::from));
/// ```
pub struct Formula<'a, F: Scalar> {
    rows: usize,
    nodes: RefCell<Vec<Node<'a, F>>>,
}

/// A value on each row. Operands are the indices of earlier nodes.
#[derive(Clone, Copy)]
pub(crate) enum Node<'a, F> {
    Constant(F),
    Input(Input<'a, F>),
    Add(usize, usize),
    Sub(usize, usize),
    Mul(usize, usize),
}

/// Where a formula's values come from.
#[derive(Clone, Copy)]
pub(crate) enum Input<'a, F> {
    Column { values: &'a [F], rotation: usize },
    Lookup { table: &'a [F], indices: &'a [u32] },
    Geometric { first: F, ratio: F },
}

impl<'a, F: Scalar> Formula<'a, F> {
    /// An empty formula over `rows` rows.
    pub fn new(rows: usize) -> Self {
        Self { rows, nodes: RefCell::default() }
    }

    /// `value` on every row. The operators also take a bare scalar on their right.
    pub fn constant(&'a self, value: F) -> Expr<'a, F> {
        self.push(Node::Constant(value))
    }

    /// `values[row]`.
    pub fn column(&'a self, values: &'a [F]) -> Expr<'a, F> {
        self.rotated(values, 0)
    }

    /// `values[(row + rotation) % rows]`.
    pub fn rotated(&'a self, values: &'a [F], rotation: usize) -> Expr<'a, F> {
        assert_eq!(values.len(), self.rows, "a column has a value for each row");
        self.push(Node::Input(Input::Column { values, rotation }))
    }

    /// `table[indices[row]]`. Running it panics on an index outside the table.
    pub fn lookup(&'a self, table: &'a [F], indices: &'a [u32]) -> Expr<'a, F> {
        assert_eq!(indices.len(), self.rows, "a lookup has an index for each row");
        self.push(Node::Input(Input::Lookup { table, indices }))
    }

    /// `first * ratio^row`.
    pub fn geometric(&'a self, first: F, ratio: F) -> Expr<'a, F> {
        self.push(Node::Input(Input::Geometric { first, ratio }))
    }

    /// The columns of several expressions, in one pass that computes what they share once.
    pub fn collect<const N: usize>(&'a self, outputs: [Expr<'a, F>; N]) -> [Column<F>; N] {
        let mut columns = array::from_fn(|_| Column::stale(self.rows));
        self.store(outputs, columns.each_mut().map(|column| &mut **column), false);
        columns
    }

    /// The sums over all rows of several expressions, in one pass.
    pub fn sums<const N: usize>(&'a self, outputs: [Expr<'a, F>; N]) -> [F; N] {
        let program = self.compile(&outputs);
        let parts = self.tasks().map(|rows| {
            let mut sums = [F::ZERO; N];
            program.run(rows, Sink::Sum(&mut sums));
            sums
        });
        parts.reduce(|| [F::ZERO; N], |a, b| array::from_fn(|i| a[i] + b[i]))
    }

    fn store<const N: usize>(&'a self, outputs: [Expr<'a, F>; N], targets: [&mut [F]; N], add: bool) {
        assert!(targets.iter().all(|target| target.len() == self.rows), "an output has a cell for each row");
        let program = self.compile(&outputs);
        let mut chunks = targets.map(|target| target.chunks_mut(ROWS_PER_TASK));
        let parts = (0..self.tasks().len()).map(|_| chunks.each_mut().map(|chunks| chunks.next().unwrap_or_default()));
        self.tasks().zip(parts.collect::<Vec<_>>()).for_each(|(rows, mut cells)| {
            program.run(rows, if add { Sink::Add(&mut cells) } else { Sink::Store(&mut cells) });
        });
    }

    fn first_nonzero(&'a self, output: Expr<'a, F>) -> Option<usize> {
        let program = self.compile(&[output]);
        let scratch = || vec![F::ZERO; ROWS_PER_TASK];
        let found = self.tasks().map_init(scratch, |cells, rows| {
            let cells = &mut cells[..rows.len()];
            program.run(rows.clone(), Sink::Store(&mut [cells]));
            cells.iter().position(|cell| !cell.is_zero()).map(|offset| rows.start + offset)
        });
        found.flatten().min()
    }

    fn tasks(&self) -> impl IndexedParallelIterator<Item = Range<usize>> + use<F> {
        let rows = self.rows;
        (0..rows).into_par_iter().step_by(ROWS_PER_TASK).map(move |start| start..rows.min(start + ROWS_PER_TASK))
    }

    fn compile(&'a self, outputs: &[Expr<'a, F>]) -> portable::Program<'a, F> {
        let outputs: Vec<_> = outputs.iter().map(|output| output.node_in(self)).collect();
        portable::Program::new(&self.nodes.borrow(), &outputs)
    }

    fn push(&'a self, node: Node<'a, F>) -> Expr<'a, F> {
        let mut nodes = self.nodes.borrow_mut();
        nodes.push(node);
        Expr { formula: self, node: nodes.len() - 1 }
    }
}

/// What becomes of the outputs on a range of rows. There is an entry for each output.
pub(crate) enum Sink<'s, 'c, F> {
    Store(&'s mut [&'c mut [F]]),
    Add(&'s mut [&'c mut [F]]),
    Sum(&'s mut [F]),
}
