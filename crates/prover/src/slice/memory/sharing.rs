//! Caches that several circuits can share, found by a digest of what they are made from.
//!
//! Rollups that run one circuit differ only in a constant, such as a chain id. That is in `Qk`, which no cache holds. So
//! a worker that serves several keeps one set of caches, and a batch of any of them finds it warm.

use ark_ff::BigInteger;
use tutti_kernels::Scalar;

use crate::fixed::Tables;
use crate::shared_caches::Origin;
use crate::slice::rounds::Fixed;

impl Origin {
    /// The field, the variable in each cell, and each row's selectors but `Qk`.
    pub fn of_template<F: Scalar>(tables: &Tables<F>) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("tutti/v1/caches/template");
        hasher.update(&F::MODULUS.to_bytes_le());
        hasher.update(&tables.rows_log2.to_le_bytes());
        for indices in tables.variables.iter().chain([&tables.gates]) {
            hasher.update(bytemuck::cast_slice(indices));
        }
        let [cached_selectors @ .., _qk] = &tables.selector_table;
        for &selector in cached_selectors.iter().flatten() {
            hasher.update(bytemuck::cast_slice(&selector.integer()));
        }
        Origin(hasher.finalize())
    }

    /// The origin of the slice's template, the slice's number, and its links.
    pub fn of_slice<F: Scalar>(template: Origin, fixed: &Fixed<F>) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("tutti/v1/caches/slice");
        hasher.update(template.0.as_bytes());
        hasher.update(&fixed.id.to_le_bytes());
        for &(cell, change) in &fixed.relabelling.links {
            hasher.update(&cell.index(fixed.shape.rows_log2).to_le_bytes());
            hasher.update(bytemuck::cast_slice(&change.integer()));
        }
        Origin(hasher.finalize())
    }
}

#[cfg(test)]
mod tests {
    use ark_bn254::Fr;
    use tutti_circuit::{Builder, Gate};

    use super::*;
    use crate::shared_caches::SharedCaches;

    fn origin(gate: Gate<Fr>, reuses_input: bool) -> Origin {
        let mut builder = Builder::new();
        let [a, b] = [builder.input(), builder.input()];
        let c = builder.compute(gate, a, b);
        builder.mul(c, if reuses_input { a } else { c });
        Origin::of_template(&Tables::new(builder.finish().template().clone(), 3))
    }

    #[test]
    fn templates_share_their_caches_only_if_they_differ_in_no_more_than_constants() {
        let gate = Gate::ZERO.qm(3);
        let caches = SharedCaches::default();
        let first = caches.get_or_insert_with(origin(gate, false), || "first");
        let get = |gate, reuses_input| *caches.get_or_insert_with(origin(gate, reuses_input), || "new");
        assert_eq!(get(gate.qk(7), false), "first");
        assert_eq!(get(gate, true), "new");
        for other in [gate.qa(1), gate.qb(1), gate.qm(2), gate.qa5(1), gate.qb5(1)] {
            assert_eq!(get(other, false), "new");
        }
        drop(first);
        assert_eq!(get(gate, false), "new");
    }
}
