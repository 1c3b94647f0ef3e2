//! Pointwise arithmetic: a formula is written once, with operators, and runs on every row.
//!
//! The operators only record a graph. Running it takes the rows a tile at a time, so each input is read once, each
//! output is written once, and what lies between stays in the cache.

mod compile;
mod expr;

use std::array;
use std::cell::RefCell;
use std::ops::Range;

pub use expr::Expr;
use rayon::prelude::*;

use crate::interface::ROWS_PER_TASK;
use crate::interface::input::Input;
use crate::interface::program::{Machine, Program, Sink, TILE_ROWS};
use crate::{Column, Scalar, backend};

/// A task has at least this many rows times steps, which take some ten microseconds.
const TASK_WORK_MIN: usize = 1 << 12;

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
enum Node<'a, F> {
    Constant(F),
    Input(Input<'a, F>),
    Geometric { first: F, ratio: F },
    Add(usize, usize),
    Sub(usize, usize),
    Mul(usize, usize),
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
        self.push(Node::Input(Input::Column { values, rotation: rotation % self.rows.max(1) }))
    }

    /// `table[indices[row]]`. Running it panics on an index outside the table.
    pub fn lookup(&'a self, table: &'a [F], indices: &'a [u32]) -> Expr<'a, F> {
        self.lookup_bits(table, indices, 0..u32::BITS)
    }

    /// [`Formula::lookup`] by only these bits of each index, of which there is at least one.
    pub fn lookup_bits(&'a self, table: &'a [F], indices: &'a [u32], bits: Range<u32>) -> Expr<'a, F> {
        assert_eq!(indices.len(), self.rows, "a lookup has an index for each row");
        assert!(bits.start < bits.end && bits.end <= u32::BITS, "an index has no bits {bits:?}");
        let (shift, mask) = (bits.start, u32::MAX >> (u32::BITS - (bits.end - bits.start)));
        self.push(Node::Input(Input::Lookup { table, indices, shift, mask }))
    }

    /// `first * ratio^row`.
    pub fn geometric(&'a self, first: F, ratio: F) -> Expr<'a, F> {
        self.push(Node::Geometric { first, ratio })
    }

    /// The columns of several expressions, in one pass that computes what they share once.
    pub fn collect<const N: usize>(&'a self, outputs: [Expr<'a, F>; N]) -> [Column<F>; N] {
        let mut columns = array::from_fn(|_| Column::stale(self.rows));
        self.store(outputs, columns.each_mut().map(|column| &mut **column), false);
        columns
    }

    /// Adds each of several expressions to its target, in one pass.
    pub fn add_to<const N: usize>(&'a self, outputs: [Expr<'a, F>; N], targets: [&mut [F]; N]) {
        self.store(outputs, targets, true);
    }

    /// The sums over all rows of several expressions, in one pass.
    pub fn sums<const N: usize>(&'a self, outputs: [Expr<'a, F>; N]) -> [F; N] {
        let job = self.compile(&outputs);
        let parts = job.tasks().map(|rows| {
            let mut sums = [F::ZERO; N];
            job.machine.run(rows, Sink::Sum(&mut sums));
            sums
        });
        parts.reduce(|| [F::ZERO; N], |a, b| array::from_fn(|i| a[i] + b[i]))
    }

    fn store<const N: usize>(&'a self, outputs: [Expr<'a, F>; N], targets: [&mut [F]; N], add: bool) {
        assert!(targets.iter().all(|target| target.len() == self.rows), "an output has a cell for each row");
        let job = self.compile(&outputs);
        let mut chunks = targets.map(|target| target.chunks_mut(job.task_rows));
        let parts = (0..job.tasks().len()).map(|_| chunks.each_mut().map(|chunks| chunks.next().unwrap_or_default()));
        job.tasks().zip(parts.collect::<Vec<_>>()).for_each(|(rows, mut cells)| {
            job.machine.run(rows, if add { Sink::Add(&mut cells) } else { Sink::Store(&mut cells) });
        });
    }

    fn first_nonzero(&'a self, output: Expr<'a, F>) -> Option<usize> {
        let job = self.compile(&[output]);
        let scratch = || vec![F::ZERO; job.task_rows];
        let found = job.tasks().map_init(scratch, |cells, rows| {
            let cells = &mut cells[..rows.len()];
            job.machine.run(rows.clone(), Sink::Store(&mut [cells]));
            cells.iter().position(|cell| !cell.is_zero()).map(|offset| rows.start + offset)
        });
        found.flatten().min()
    }

    fn compile(&'a self, outputs: &[Expr<'a, F>]) -> Job<'a, F> {
        let outputs: Vec<_> = outputs.iter().map(|output| output.node_in(self)).collect();
        let program = Program::new(&self.nodes.borrow(), &outputs);
        // A long formula over few rows, such as a batch of hashes, still gives each thread several tasks.
        let share = (self.rows / (4 * rayon::current_num_threads())).max(TASK_WORK_MIN / program.steps.len().max(1));
        let task_rows = share.next_multiple_of(TILE_ROWS).clamp(TILE_ROWS, ROWS_PER_TASK);
        Job { machine: backend::kernels::<F::Group>().machine(program), rows: self.rows, task_rows }
    }

    /// Records a node. Constants are folded, so a term with a factor of zero costs nothing and one of one no product.
    fn push(&'a self, node: Node<'a, F>) -> Expr<'a, F> {
        let mut nodes = self.nodes.borrow_mut();
        let constant = |index: usize| if let Node::Constant(value) = nodes[index] { Some(value) } else { None };
        let node = match node {
            Node::Add(a, b) if let (Some(a), Some(b)) = (constant(a), constant(b)) => Node::Constant(a + b),
            Node::Sub(a, b) if let (Some(a), Some(b)) = (constant(a), constant(b)) => Node::Constant(a - b),
            Node::Mul(a, b) if let (Some(a), Some(b)) = (constant(a), constant(b)) => Node::Constant(a * b),
            Node::Mul(a, b) if constant(a) == Some(F::ZERO) || constant(b) == Some(F::ONE) => return self.expr(a),
            Node::Mul(a, b) if constant(b) == Some(F::ZERO) || constant(a) == Some(F::ONE) => return self.expr(b),
            node => node,
        };
        nodes.push(node);
        self.expr(nodes.len() - 1)
    }

    fn expr(&'a self, node: usize) -> Expr<'a, F> {
        Expr { formula: self, node }
    }
}

/// A compiled formula, and how its rows are shared among threads.
struct Job<'a, F> {
    machine: Box<dyn Machine<F> + 'a>,
    rows: usize,
    task_rows: usize,
}

impl<F> Job<'_, F> {
    fn tasks(&self) -> impl IndexedParallelIterator<Item = Range<usize>> + use<F> {
        let Self { rows, task_rows, .. } = *self;
        (0..rows).into_par_iter().step_by(task_rows).map(move |start| start..rows.min(start + task_rows))
    }
}
