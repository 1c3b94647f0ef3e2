//! Round 3: the five pieces of the quotient of SPEC.md (3), as values on the domain.
//!
//! The quotient is `⌊N / (X^T − 1)⌋`, which is linear in `N`. So each group of terms is taken only to as many cosets
//! as its own degree needs (see [`cosets`](super::cosets)):
//!
//! | Terms | Degree below | Cosets beside the domain | Reach |
//! |---|---|---|---|
//! | fifth powers | 6T | 5 | `H_0` to `H_4` |
//! | `Qm·A·B`, and the product rule | 4T | 3 | `H_0` to `H_2` |
//! | `Qa·A + Qb·B + Qc·C`, and `L_0·(Z − W)` | 2T | 1 | `H_0` |
//! | `Qk`, and the public inputs | T | 0 | nothing |

use std::array;
use std::borrow::Cow;
use std::sync::Arc;

use tutti_kernels::{Column, Expr, Scalar, batch_invert};

use super::Slice;
use super::cosets::{Extension, node, quotient_weights, shift};
use super::product::Product;
use super::stage::{Meter, NTT_COST, PASS_COST};
use crate::told::{Carrying, Mixing};

/// What the fifth powers give. It depends on no challenge.
pub(super) struct High<F: Scalar> {
    /// `H_3` and `H_4`.
    pub pieces: Arc<[Column<F>; 2]>,
    /// The fifth powers' values on cosets 1 to 3, until [`low`] takes them and adds the other terms.
    pub on_cosets: Option<[Column<F>; 3]>,
}

/// All that `H_0`, `H_1` and `H_2` are made from.
pub(super) struct Terms<F: Scalar> {
    pub slice: Arc<Slice<F>>,
    pub product: Arc<Product<F>>,
    /// `H_3` and `H_4`, unless the gates are plain.
    pub high: Option<Arc<[Column<F>; 2]>>,
    pub mixing: Mixing<F>,
    pub carrying: Carrying<F>,
}

/// `H_3` and `H_4`.
pub(super) async fn high<F: Scalar>(slice: Arc<Slice<F>>, meter: Meter) -> High<F> {
    let [mut a, mut b] = [0, 1].map(|column| Extension::wire(&slice, column));
    let [mut qa5, mut qb5] = [4, 5].map(|selector| Extension::selector(&slice, selector));
    let mut on_cosets = Vec::new();
    for coset in (1..=5).rev() {
        let wires = [a.on(coset, &meter).await, b.on(coset, &meter).await];
        let selectors = [qa5.on(coset, &meter).await, qb5.on(coset, &meter).await];
        on_cosets.insert(0, {
            let rows = slice.formula();
            let ([a, b], [qa5, qb5]) =
                (wires.each_ref().map(|w| rows.column(w)), selectors.each_ref().map(|q| rows.column(q)));
            (qa5 * a.pow5() + qb5 * b.pow5()).collect()
        });
        drop((wires, selectors));
        meter.spent(PASS_COST).await;
    }

    let mut residues = Vec::new();
    for coset in (1..=5).rev() {
        residues.insert(0, slice.domain.interpolate_coset(&on_cosets[coset - 1], shift(coset)));
        on_cosets.truncate(3.max(coset - 1));
        meter.spent(NTT_COST).await;
    }
    let weights = quotient_weights::<F, 6>(slice.shape.rows());
    let pieces = {
        let rows = slice.formula();
        let residues: Vec<_> = residues.iter().map(|residue| rows.column(residue)).collect();
        rows.collect([3, 4].map(|k| weighted(&residues, &weights[k][1..])))
    };
    drop(residues);
    let pieces = pieces.map(|coefficients| slice.domain.evaluate(&coefficients));
    meter.spent(PASS_COST + 2.0 * NTT_COST).await;

    let pieces = {
        let rows = slice.formula();
        let ([a, b, _], [.., qa5, qb5, _]) = (slice.wires(&rows), slice.tables().selectors(&rows));
        let on_domain = qa5 * a.pow5() + qb5 * b.pow5();
        Arc::new(rows.collect([3, 4].map(|k| rows.column(&pieces[k - 3]) + on_domain * weights[k][0])))
    };
    meter.spent(PASS_COST).await;
    High { pieces, on_cosets: on_cosets.try_into().ok() }
}

/// `H_0`, `H_1` and `H_2`, given the fifth powers on cosets 1 to 3 if there are any.
pub(super) async fn low<F: Scalar>(terms: Terms<F>, fifths: Option<[Column<F>; 3]>, meter: Meter) -> [Column<F>; 3] {
    let Slice { domain, shape, .. } = &*terms.slice;
    let mut on_cosets = fifths.unwrap_or_else(|| array::from_fn(|_| Column::zeros(shape.rows())));
    let linear = terms.add_wire_terms(&mut on_cosets, &meter).await;
    terms.add_successor_term(&mut on_cosets, &meter).await;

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
    pieces
}

impl<F: Scalar> Terms<F> {
    /// Adds `Qm·A·B + λ·Z·f` on cosets 1 to 3. While the wires are on coset 1, it also works out the linear terms.
    async fn add_wire_terms(&self, on_cosets: &mut [Column<F>; 3], meter: &Meter) -> Column<F> {
        let slice = &*self.slice;
        let [mut a, mut b, mut c] = [0, 1, 2].map(|column| Extension::wire(slice, column));
        let (mut z, mut qm) = (Extension::of(slice, &self.product.z), Extension::selector(slice, 3));
        let mut coset = 3;
        loop {
            let wires = [a.on(coset, meter).await, b.on(coset, meter).await, c.on(coset, meter).await];
            let (z, qm) = (z.on(coset, meter).await, qm.on(coset, meter).await);
            {
                let rows = slice.formula();
                let wires @ [a, b, _] = wires.each_ref().map(|wire| rows.column(wire));
                let [fa, fb, fc] = slice.own_factors(&rows, wires, shift(coset), self.mixing);
                let z = rows.column(&z) * (self.carrying.lambda * self.carrying.w);
                (rows.column(&qm) * (a * b) + (z * fa) * (fb * fc)).add_to(&mut on_cosets[coset - 1]);
            }
            drop(qm);
            meter.spent(PASS_COST).await;
            if coset == 1 {
                return self.linear_terms(wires, z, meter).await;
            }
            coset -= 1;
        }
    }

    /// `Qa·A + Qb·B + Qc·C + λ²·L_0·(Z − W)` on coset 1.
    async fn linear_terms(&self, wires: [Cow<'_, Column<F>>; 3], z: Cow<'_, Column<F>>, meter: &Meter) -> Column<F> {
        let (slice, Carrying { lambda, w, .. }) = (&*self.slice, self.carrying);
        let mut sum = {
            // L_0(x) = (x^T − 1) / (T·(x − 1)).
            let scale = lambda.square() * w * (node::<F>(z.len(), 1) - F::ONE) / F::from(z.len() as u64);
            let mut inverses = (slice.formula().geometric(shift(1), slice.domain.generator()) - F::ONE).collect();
            batch_invert(&mut inverses);
            let rows = slice.formula();
            (rows.column(&inverses) * scale * (rows.column(&z) - F::ONE)).collect()
        };
        drop(z);
        for (column, wire) in wires.into_iter().enumerate() {
            let selector = Extension::selector(slice, column).on(1, meter).await;
            let rows = slice.formula();
            (rows.column(&selector) * rows.column(&wire)).add_to(&mut sum);
        }
        meter.spent(2.0 * PASS_COST).await;
        sum
    }

    /// Adds `−λ·(Z(ωX) + L_(T−1)·(w' − w))·g` on cosets 1 to 3. Each factor is formed on the domain and extended as a
    /// whole. That takes no more NTTs than extending `S` would, and the slice's links and carry come along for free.
    async fn add_successor_term(&self, on_cosets: &mut [Column<F>; 3], meter: &Meter) {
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
        // On the domain the product rule and `L_0·(Z − W)` are zero, so only the gate's terms have a residue there.
        let ([a, b, c], [qa, qb, qc, qm, qa5, qb5, _]) = (slice.wires(&rows), slice.tables().selectors(&rows));
        let product = qm * (a * b);
        let mut columns = vec![if self.high.is_some() { product + qa5 * a.pow5() + qb5 * b.pow5() } else { product }];
        columns.extend(residues[..3].iter().chain(self.high.iter().flat_map(|high| &**high)).map(|r| rows.column(r)));

        let weights = quotient_weights::<F, 4>(len);
        let [h0, h1, h2] = array::from_fn(|k| {
            // Three cosets settle three pieces once (t − 1)·(t³·H_3 + t⁴·H_4) is taken out of each residue.
            let nodes = weights[k].iter().zip(0..).map(|(&weight, coset)| (weight, node::<F>(len, coset)));
            let of_high = [3, 4].map(|power| nodes.clone().map(|(w, t)| w * (F::ONE - t) * t.pow([power])).sum::<F>());
            weighted(&columns, &[weights[k].as_slice(), &of_high].concat())
        });
        let linear = (rows.column(&residues[3]) - (qa * a + qb * b + qc * c)) * quotient_weights::<F, 2>(len)[0][1];
        rows.collect([h0 + linear, h1, h2])
    }
}

/// `Σ columns[k]·weights[k]`, over at least one column.
pub(super) fn weighted<'a, F: Scalar>(columns: &[Expr<'a, F>], weights: &[F]) -> Expr<'a, F> {
    let terms = columns.iter().zip(weights).map(|(&column, &weight)| column * weight);
    terms.reduce(|sum, term| sum + term).expect("there is a column")
}
