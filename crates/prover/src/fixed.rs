//! A slice's ten fixed columns. They are never stored: each pass looks them up from a few words a row.

use std::array;
use std::collections::BTreeMap;
use std::sync::Arc;

use rayon::prelude::*;
use tutti_circuit::{Cell, Layout, Shape, SliceId, Template, UNUSED};
use tutti_kernels::{Column, Expr, Formula, Scalar, dot};
use tutti_verifier::domain::{column_shifts, delta, powers, root_of_unity};
use zeroize::Zeroizing;

/// A template, laid out by column for the kernels. All slices with that template share it.
pub(crate) struct Tables<F> {
    pub template: Arc<Template<F>>,
    pub rows_log2: u32,
    /// Whether no gate has a fifth power.
    pub plain: bool,
    /// Each selector's value in each gate, and last in the gate of the empty rows.
    pub selector_table: [Vec<F>; 7],
    /// Each row's gate.
    pub gates: Vec<u32>,
    /// Each cell's variable, by column.
    pub variables: [Vec<u32>; 3],
    /// Each cell's successor in the template, by [`Cell::index`].
    successors: Vec<u32>,
    /// `u^s·ω^j` is one of these times one of `low_labels`, picked by the high and low bits of the cell's index.
    /// Both tables stay in the cache, where one table of `3·T` labels would be three more columns of memory.
    high_labels: Vec<F>,
    low_labels: Vec<F>,
}

/// A template's labels, times some factor.
pub(crate) struct ScaledLabels<F: Scalar>(Column<F>);

/// How one slice's permutation columns differ from its template's.
pub(crate) struct Relabelling<F> {
    /// `δ·μ^i`, which is added to every label.
    pub offset: F,
    /// What is added to `S` beyond that, in the cells whose successor is in another slice.
    pub links: Vec<(Cell, F)>,
}

impl<F: Scalar> Tables<F> {
    pub fn new(template: Arc<Template<F>>, rows_log2: u32) -> Self {
        let rows = 1 << rows_log2;
        assert!(template.rows.len() <= rows, "a template has no more rows than its slice");
        let padded = |mut column: Vec<u32>, filler| {
            column.reserve_exact(rows - column.len());
            column.resize(rows, filler);
            column
        };
        let omega = root_of_unity::<F>(rows_log2);
        let low_len = 1usize << (rows_log2 / 2);
        let coarse = |shift| powers(omega.pow([low_len as u64])).take(rows / low_len).map(move |power| power * shift);
        Tables {
            rows_log2,
            plain: template.is_plain(),
            selector_table: array::from_fn(|k| {
                template.gates.iter().map(|g| g.selectors()[k]).chain([F::ZERO]).collect()
            }),
            gates: padded(template.rows.iter().map(|row| row.gate).collect(), template.gates.len() as u32),
            variables: array::from_fn(|s| padded(template.rows.iter().map(|row| row.wires[s]).collect(), UNUSED)),
            successors: template.successors(rows_log2),
            high_labels: column_shifts::<F>().into_iter().flat_map(coarse).collect(),
            low_labels: powers(omega).take(low_len).collect(),
            template,
        }
    }

    pub fn rows(&self) -> usize {
        1 << self.rows_log2
    }

    /// The seven selectors.
    pub fn selectors<'a>(&'a self, rows: &'a Formula<'a, F>) -> [Expr<'a, F>; 7] {
        self.selector_table.each_ref().map(|values| rows.lookup(values, &self.gates))
    }

    /// The template's own permutation column, before any [`Relabelling`].
    pub fn sigma<'a>(&'a self, rows: &'a Formula<'a, F>, column: usize) -> Expr<'a, F> {
        self.sigma_from(rows, &self.high_labels, column)
    }

    /// The labels times `factor`, for [`Tables::scaled_sigma`].
    pub fn scale_labels(&self, factor: F) -> ScaledLabels<F> {
        ScaledLabels((Formula::new(self.high_labels.len()).column(&self.high_labels) * factor).collect())
    }

    /// [`Tables::sigma`] times a factor. The factor is in a short table, so it costs the rows no product.
    pub fn scaled_sigma<'a>(&'a self, rows: &'a Formula<'a, F>, by: &'a ScaledLabels<F>, column: usize) -> Expr<'a, F> {
        self.sigma_from(rows, &by.0, column)
    }

    fn sigma_from<'a>(&'a self, rows: &'a Formula<'a, F>, high_labels: &'a [F], column: usize) -> Expr<'a, F> {
        let (cells, split) = (&self.successors[column * self.rows()..][..self.rows()], self.low_labels.len().ilog2());
        rows.lookup_bits(high_labels, cells, split..u32::BITS) * rows.lookup_bits(&self.low_labels, cells, 0..split)
    }

    /// [`Tables::sigma`] in one cell.
    pub fn sigma_in(&self, cell: Cell) -> F {
        self.label(self.successors[cell.index(self.rows_log2) as usize])
    }

    /// `u^s·ω^j`, for the cell with this [`Cell::index`].
    pub fn label(&self, index: u32) -> F {
        let low_len = self.low_labels.len();
        self.high_labels[index as usize / low_len] * self.low_labels[index as usize % low_len]
    }

    /// The template's selectors and permutation columns at the point whose Lagrange polynomials are `lagranges`.
    pub fn evaluate(&self, lagranges: &[F]) -> ([F; 7], [F; 3]) {
        // A selector is the same on all the rows of a gate, so one addition a row serves all seven.
        let gates = self.selector_table[0].len();
        let task_rows = (self.rows() / rayon::current_num_threads()).max(16 * gates);
        let tasks = self.gates.par_chunks(task_rows).zip(lagranges.par_chunks(task_rows));
        let selectors = tasks.map(|(of_rows, lagranges)| {
            let mut of_gates = Zeroizing::new(vec![F::ZERO; gates]);
            of_rows.iter().zip(lagranges).for_each(|(&gate, weight)| of_gates[gate as usize] += weight);
            self.selector_table.each_ref().map(|values| dot(values, &of_gates))
        });
        let selectors = selectors.reduce(|| [F::ZERO; 7], |a, b| array::from_fn(|k| a[k] + b[k]));
        let rows = Formula::new(self.rows());
        let weight = rows.column(lagranges);
        let sigmas = rows.sums([0, 1, 2].map(|column| self.sigma(&rows, column) * weight));
        (selectors, sigmas)
    }
}

impl<F: Scalar> Relabelling<F> {
    pub fn new(shape: &Shape, slice: SliceId, layout: &Layout<F>, tables: &Tables<F>) -> Self {
        let (delta, mu) = (delta::<F>(), root_of_unity::<F>(shape.slices.ilog2()));
        // A slice may have a hundred thousand links, to a few hundred slices.
        let mut offsets = BTreeMap::new();
        let mut offset_of = |slice: SliceId| *offsets.entry(slice).or_insert_with(|| delta * mu.pow([slice as u64]));
        let offset = offset_of(slice);
        let links = layout.links.iter().map(|link| {
            let (slice, successor) = link.successor;
            let label = tables.label(successor.index(shape.rows_log2)) + offset_of(slice);
            (link.cell, label - tables.sigma_in(link.cell) - offset)
        });
        Relabelling { offset, links: links.collect() }
    }

    /// Turns the template's permutation columns at a point into the slice's.
    pub fn evaluate(&self, of_template: [F; 3], lagranges: &[F]) -> [F; 3] {
        let mut sigmas = of_template.map(|sigma| sigma + self.offset);
        for &(cell, change) in &self.links {
            sigmas[cell.column as usize] += change * lagranges[cell.row as usize];
        }
        sigmas
    }
}
