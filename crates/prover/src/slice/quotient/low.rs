//! `H_0`, `H_1` and `H_2`: every term but the fifth powers, and then the solving for the pieces.

use std::array;
use std::borrow::Cow;
use std::sync::Arc;

use tutti_kernels::{Column, Expr, Formula, Scalar, batch_invert};

use super::cosets::{Extension, node, quotient_weights, shift};
use super::high::Leftovers;
use super::weighted;
use crate::slice::Slice;
use crate::slice::product::Product;
use crate::slice::stage::{Meter, NTT_COST, PASS_COST};
use crate::told::{Carrying, Mixing};

/// Each link is one more term on every row, so past this many the cached `S` is no help.
const LINKS_MAX: usize = 24;

/// All that the three pieces are made from.
pub(super) struct Terms<F: Scalar> {
    pub slice: Arc<Slice<F>>,
    pub product: Arc<Product<F>>,
    /// `H_3` and `H_4`, unless the gates are plain.
    pub high: Option<Arc<[Column<F>; 2]>>,
    pub mixing: Mixing<F>,
    pub carrying: Carrying<F>,
}

/// `leftovers` is `None` if the gates are plain.
pub(super) async fn low<F: Scalar>(
    terms: Terms<F>,
    leftovers: Option<Leftovers<F>>,
    meter: Meter,
) -> Arc<[Column<F>; 3]> {
    let Slice { domain, shape, .. } = &*terms.slice;
    let zeros =
        || Leftovers { fifths: (0..3).map(|_| Column::zeros(shape.rows())).collect(), wires: Default::default() };
    let Leftovers { fifths: mut on_cosets, wires } = leftovers.unwrap_or_else(zeros);
    let linear = terms.add_wire_terms(&mut on_cosets, wires, &meter).await;
    if terms.cached_sigmas().is_none() {
        terms.add_successor_term(&mut on_cosets, &meter).await;
    }

    let mut residues = Vec::new();
    for (values, coset) in on_cosets.into_iter().zip(1..).chain([(linear, 1)]) {
        let coefficients = domain.interpolate_coset(&values, shift(coset));
        drop(values);
        residues.push(domain.evaluate(&coefficients));
        drop(coefficients);
        meter.spent(2.0 * NTT_COST).await;
    }
    let pieces = terms.solve(&residues);
    drop(residues);
    meter.spent(2.0 * PASS_COST).await;
    Arc::new(pieces)
}

/// A, B, C and `z` on one coset.
struct OnCoset<'a, F: Scalar> {
    coset: usize,
    wires: [Cow<'a, Column<F>>; 3],
    z: Cow<'a, Column<F>>,
    first_row: Option<FirstRow<F>>,
}

/// `L_0(x) = (x^T − 1) / (T·(x − 1))` on one coset. Every other `L_j` is a rotation of it.
struct FirstRow<F: Scalar> {
    inverses: Column<F>,
    scale: F,
}

impl<F: Scalar> FirstRow<F> {
    fn new(slice: &Slice<F>, coset: usize) -> Self {
        let mut inverses = (slice.formula().geometric(shift(coset), slice.domain.generator()) - F::ONE).collect();
        batch_invert(&mut inverses);
        FirstRow { scale: (node::<F>(inverses.len(), coset) - F::ONE) / F::from(inverses.len() as u64), inverses }
    }

    /// `weight·L_row`.
    fn lagrange<'a>(&'a self, rows: &'a Formula<'a, F>, row: usize, weight: F) -> Expr<'a, F> {
        rows.rotated(&self.inverses, self.inverses.len() - row) * (weight * self.scale)
    }
}

impl<F: Scalar> Terms<F> {
    fn cached_sigmas(&self) -> Option<&[Vec<Column<F>>; 3]> {
        self.slice.prepared.cache()?.sigmas.as_ref().filter(|_| self.slice.relabelling.links.len() <= LINKS_MAX)
    }

    /// Adds the terms that read the wires on cosets 1 to 3, and returns the linear terms on coset 1.
    async fn add_wire_terms(&self, sums: &mut [Column<F>], [a, b]: [Vec<Column<F>>; 2], meter: &Meter) -> Column<F> {
        let slice = &*self.slice;
        let [mut a, mut b, mut c] =
            [(0, a), (1, b), (2, Vec::new())].map(|(s, known)| Extension::wire(slice, s, known));
        let (mut z, mut qm) = (Extension::of(slice, &self.product.z), Extension::selector(slice, 3));
        let mut add_on = async |coset: usize| {
            let wires = [a.on(coset, meter).await, b.on(coset, meter).await, c.on(coset, meter).await];
            let z = z.on(coset, meter).await;
            let on = OnCoset { coset, wires, z, first_row: self.cached_sigmas().map(|_| FirstRow::new(slice, coset)) };
            self.add_products(&on, &qm.on(coset, meter).await, &mut sums[coset - 1]);
            meter.spent(2.0 * PASS_COST).await;
            on
        };
        drop(add_on(3).await);
        drop(add_on(2).await);
        self.linear_terms(add_on(1).await, meter).await
    }

    /// Adds `Qm·A·B + λ·Z·f`, and if `S` is cached, the rest of the product rule too.
    fn add_products(&self, on: &OnCoset<F>, qm: &[F], sum: &mut [F]) {
        let (slice, rows, len) = (&*self.slice, self.slice.formula(), sum.len());
        let (Mixing { eta, gamma }, Carrying { lambda, w, w_next }) = (self.mixing, self.carrying);
        let wires @ [a, b, _] = on.wires.each_ref().map(|wire| rows.column(wire));
        let [fa, fb, fc] = slice.own_factors(&rows, wires, shift(on.coset), self.mixing);
        let mut terms = rows.column(qm) * (a * b) + (rows.column(&on.z) * (lambda * w) * fa) * (fb * fc);
        if let (Some(sigmas), Some(first_row)) = (self.cached_sigmas(), &on.first_row) {
            let constant = eta * slice.relabelling.offset + gamma;
            let mut g = [0, 1, 2].map(|s| wires[s] + rows.column(&sigmas[s][on.coset - 1]) * eta + constant);
            for &(cell, change) in &slice.relabelling.links {
                g[cell.column as usize] += first_row.lagrange(&rows, cell.row as usize, eta * change);
            }
            let next =
                rows.rotated(&on.z, 1) * (-lambda * w) + first_row.lagrange(&rows, len - 1, lambda * (w - w_next));
            terms += (next * g[0]) * (g[1] * g[2]);
        }
        terms.add_to(sum);
    }

    /// `Qa·A + Qb·B + Qc·C + λ²·L_0·(Z − W)` on coset 1.
    async fn linear_terms(&self, OnCoset { wires, z, first_row, .. }: OnCoset<'_, F>, meter: &Meter) -> Column<F> {
        let (slice, Carrying { lambda, w, .. }) = (&*self.slice, self.carrying);
        let cached = |selector: usize| slice.prepared.cache()?.selectors[selector].first();
        let mut sum = {
            let (first_row, rows) = (first_row.unwrap_or_else(|| FirstRow::new(slice, 1)), slice.formula());
            let boundary = first_row.lagrange(&rows, 0, lambda.square() * w) * (rows.column(&z) - F::ONE);
            let terms = (0..3).filter_map(|column| Some(rows.column(cached(column)?) * rows.column(&wires[column])));
            terms.fold(boundary, |sum, term| sum + term).collect()
        };
        drop(z);
        // The others come one at a time, since memory is short.
        for (column, wire) in wires.into_iter().enumerate().filter(|&(column, _)| cached(column).is_none()) {
            let selector = Extension::selector(slice, column).on(1, meter).await;
            let rows = slice.formula();
            (rows.column(&selector) * rows.column(&wire)).add_to(&mut sum);
        }
        meter.spent(PASS_COST).await;
        sum
    }

    /// Adds `−λ·(Z(ωX) + L_(T−1)·(w' − w))·g` on cosets 1 to 3, when `S` is not cached. Each factor is formed on
    /// the domain and extended whole: no more NTTs than `S` alone would take, and links and the carry come for free.
    async fn add_successor_term(&self, on_cosets: &mut [Column<F>], meter: &Meter) {
        let slice = &*self.slice;
        let [mut a, mut b, mut c] = [0, 1, 2].map(|column| Extension::new(slice, move || self.factor_of_g(column)));
        let mut next = Extension::new(slice, || self.next_product());
        for coset in (1..=3).rev() {
            let (a, b) = (a.on(coset, meter).await, b.on(coset, meter).await);
            let factors = [a, b, c.on(coset, meter).await, next.on(coset, meter).await];
            {
                let rows = slice.formula();
                let [a, b, c, next] = factors.each_ref().map(|factor| rows.column(factor));
                ((a * b) * (c * next)).add_to(&mut on_cosets[coset - 1]);
            }
            drop(factors);
            meter.spent(PASS_COST).await;
        }
    }

    fn factor_of_g(&self, column: usize) -> Column<F> {
        let (slice, rows) = (&*self.slice, self.slice.formula());
        let mut factor = slice.successor_factor(&rows, slice.wires(&rows)[column], column, self.mixing).collect();
        for (cell, change) in slice.relabelling.links.iter().filter(|(cell, _)| cell.column as usize == column) {
            factor[cell.row as usize] += self.mixing.eta * change;
        }
        factor
    }

    /// `−λ` times each row's next `Z`. After the last row comes the next slice's first.
    fn next_product(&self) -> Column<F> {
        let Carrying { lambda, w, w_next } = self.carrying;
        let mut next = (self.slice.formula().rotated(&self.product.z, 1) * (-lambda * w)).collect();
        next[self.product.z.len() - 1] = -lambda * w_next;
        next
    }

    /// The three pieces, from the residues on cosets 1 to 3 and the linear terms' residue on coset 1.
    fn solve(&self, residues: &[Column<F>]) -> [Column<F>; 3] {
        let (slice, rows, len) = (&*self.slice, self.slice.formula(), self.slice.shape.rows());
        // On the domain the product rule is zero and the gates hold, so the linear terms tell the others' residue.
        let ([a, b, c], [qa, qb, qc, .., qk]) = (slice.wires(&rows), slice.tables().selectors(&rows));
        let linear = qa * a + qb * b + qc * c;
        let mut columns = vec![-linear - qk];
        columns.extend(residues[..3].iter().chain(self.high.iter().flat_map(|high| &**high)).map(|r| rows.column(r)));

        let weights = quotient_weights::<F, 4>(len);
        let [h0, h1, h2] = array::from_fn(|k| {
            // Three cosets settle three pieces once (t − 1)·(t³·H_3 + t⁴·H_4) is taken out of each residue.
            let nodes = weights[k].iter().zip(0..).map(|(&weight, coset)| (weight, node::<F>(len, coset)));
            let of_high = [3, 4].map(|power| nodes.clone().map(|(w, t)| w * (F::ONE - t) * t.pow([power])).sum::<F>());
            weighted(&columns, &[weights[k].as_slice(), &of_high].concat())
        });
        let of_linear = (rows.column(&residues[3]) - linear) * quotient_weights::<F, 2>(len)[0][1];
        let mut pieces = rows.collect([h0 + of_linear, h1, h2]);
        for (piece, weights) in pieces.iter_mut().zip(weights) {
            piece.iter_mut().zip(slice.public_inputs()).for_each(|(value, input)| *value += weights[0] * input);
        }
        pieces
    }
}
