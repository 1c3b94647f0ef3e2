//! The arithmetic of a slice's five rounds, as functions of a [`Slice`] and the challenges.
//!
//! Nothing here knows of budgets or caches. Where a round reads a polynomial on a coset, it asks a
//! [`quotient::Cosets`], which may have kept the values or work them out.

pub mod basis;
pub mod opening;
pub mod product;
pub mod quotient;
pub mod wires;

use std::array;
use std::sync::Arc;

use tutti_circuit::{Broken, Refusal, Shape, SliceId, Template, UNUSED, Witness};
use tutti_kernels::{Domain, Expr, Formula, Scalar};

use self::wires::RowSets;
use crate::fixed::{Relabelling, Tables};

/// A template, laid out for proving. All slices with that template share it.
pub struct PreparedTemplate<F> {
    pub tables: Tables<F>,
    /// For each wire: its rows grouped by variable, if that makes its commitment cheaper.
    pub sets: [Option<RowSets>; 3],
}

/// All that is the same for one slice in every batch.
pub struct Fixed<F: Scalar> {
    pub id: SliceId,
    pub shape: Shape,
    pub domain: Arc<Domain<F>>,
    pub prepared: Arc<PreparedTemplate<F>>,
    pub relabelling: Relabelling<F>,
}

/// One slice of one batch: all that its replies depend on, but the key and the challenges.
pub struct Slice<F: Scalar> {
    pub fixed: Arc<Fixed<F>>,
    /// The witness, by variable. Each pass looks the wires up in it, which takes a third of the memory that three
    /// columns of wires would.
    witness: Vec<F>,
}

impl<F: Scalar> PreparedTemplate<F> {
    pub fn new(template: Arc<Template<F>>, rows_log2: u32) -> Self {
        let tables = Tables::new(template, rows_log2);
        let sets = tables.variables.each_ref().map(|column| RowSets::new(column, tables.template.variables));
        PreparedTemplate { tables, sets }
    }
}

impl<F: Scalar> Fixed<F> {
    pub fn tables(&self) -> &Tables<F> {
        &self.prepared.tables
    }
}

impl<F: Scalar> Slice<F> {
    /// Takes a witness if it satisfies every gate.
    pub fn new(fixed: Arc<Fixed<F>>, Witness { values: mut witness }: Witness<F>) -> Result<Self, Refusal> {
        let expected = fixed.tables().template.variables;
        if witness.len() != expected as usize {
            let broken = Broken::WitnessLength { slice: fixed.id, expected, actual: witness.len() };
            return Err(Refusal(broken.to_string()));
        }
        if let Some(unused) = witness.get_mut(UNUSED as usize) {
            // The unused variable is zero by contract, and the commitments to the wires count on that.
            *unused = F::ZERO;
        }
        let slice = Slice { fixed, witness };
        match slice.first_broken_row() {
            Some(row) => Err(Refusal(slice.tables().template.broken_gate(slice.fixed.id, row as u32).to_string())),
            None => Ok(slice),
        }
    }

    /// SPEC.md (1), on the rows after the public inputs': `Qa·A + Qb·B + Qc·C + Qm·A·B + Qa5·A^5 + Qb5·B^5 + Qk = 0`.
    fn first_broken_row(&self) -> Option<usize> {
        let Tables { template, selector_table, gates, variables, plain, .. } = self.tables();
        let first = self.public_inputs().len();
        let checked = first..template.rows.len().max(first);
        let rows = Formula::new(checked.len());
        let [a, b, c] = variables.each_ref().map(|variables| rows.lookup(&self.witness, &variables[checked.clone()]));
        let [qa, qb, qc, qm, qa5, qb5, qk] =
            selector_table.each_ref().map(|values| rows.lookup(values, &gates[checked.clone()]));
        let mut gate = qa * a + qb * b + qc * c + qm * (a * b) + qk;
        if !plain {
            gate += qa5 * a.pow5() + qb5 * b.pow5();
        }
        gate.first_nonzero().map(|offset| first + offset)
    }

    pub fn tables(&self) -> &Tables<F> {
        self.fixed.tables()
    }

    fn domain(&self) -> &Domain<F> {
        &self.fixed.domain
    }

    /// An empty formula over the slice's rows.
    fn formula(&self) -> Formula<'_, F> {
        Formula::new(self.fixed.shape.rows())
    }

    /// A, B and C on the domain.
    fn wires<'a>(&'a self, rows: &'a Formula<'a, F>) -> [Expr<'a, F>; 3] {
        array::from_fn(|column| rows.lookup(&self.witness, &self.tables().variables[column]))
    }

    /// The public inputs, as this slice's own wires hold them. The coordinator compares them with the batch's.
    fn public_inputs(&self) -> impl ExactSizeIterator<Item = F> {
        let count = if self.fixed.id == 0 { self.fixed.shape.public_inputs as usize } else { 0 };
        self.tables().variables[0][..count].iter().map(|&variable| self.witness[variable as usize])
    }
}

/// `Σ weight·column`, over at least one term.
fn weighted_sum<'a, F: Scalar>(terms: impl IntoIterator<Item = (Expr<'a, F>, F)>) -> Expr<'a, F> {
    let terms = terms.into_iter().map(|(column, weight)| column * weight);
    terms.reduce(|sum, term| sum + term).expect("there is a term")
}
