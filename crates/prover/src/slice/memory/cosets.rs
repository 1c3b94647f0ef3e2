//! A task's source of values on cosets: the caches where they have them, and NTTs where they do not.

use std::collections::BTreeMap;
use std::sync::Arc;

use tutti_kernels::Scalar;

use super::{Lease, OnCosets};
use crate::slice::rounds::basis::{Coefficients, Coset, OnCoset, OnDomain};
use crate::slice::rounds::quotient::{Cosets, FixedPolynomial, LOW_COSETS, Polynomial};
use crate::slice::rounds::{Slice, wires};

/// What one task holds while it reads polynomials on cosets.
pub struct TaskCosets<'a, F: Scalar> {
    lease: &'a Lease<F>,
    slice: &'a Slice<F>,
    role: Role<'a, F>,
    /// A and B on the lowest cosets, on their way from `QuotientHigh` to `QuotientLow`, if there is room for them.
    wires: Option<[OnCosets<F>; 2]>,
    /// The coefficients of polynomials that the task will ask for again, on a lower coset.
    coefficients: BTreeMap<Polynomial, Coefficients<F>>,
    coefficients_max: usize,
}

/// Which of the quotient's two tasks is reading.
enum Role<'a, F: Scalar> {
    High,
    Low { z: &'a OnDomain<F> },
}

impl<F: Scalar> Lease<F> {
    /// For `QuotientHigh`, which leaves A and B in the pool if there is room.
    pub fn cosets_for_high<'a>(&'a self, slice: &'a Slice<F>) -> TaskCosets<'a, F> {
        self.cosets(slice, Role::High, self.reserve_wires().then(Default::default))
    }

    /// For `QuotientLow`, which takes A and B from the pool if they are still there.
    pub fn cosets_for_low<'a>(&'a self, slice: &'a Slice<F>, z: &'a OnDomain<F>) -> TaskCosets<'a, F> {
        self.cosets(slice, Role::Low { z }, self.take_wires())
    }

    fn cosets<'a>(
        &'a self,
        slice: &'a Slice<F>,
        role: Role<'a, F>,
        wires: Option<[OnCosets<F>; 2]>,
    ) -> TaskCosets<'a, F> {
        let coefficients_max = self.pool.state().plan.coefficients_max;
        TaskCosets { lease: self, slice, role, wires, coefficients: BTreeMap::new(), coefficients_max }
    }
}

impl<F: Scalar> Cosets<F> for TaskCosets<'_, F> {
    fn on(&mut self, polynomial: Polynomial, coset: Coset) -> Arc<OnCoset<F>> {
        let values = self.kept(polynomial, coset).unwrap_or_else(|| Arc::new(self.extend(polynomial, coset)));
        assert_eq!(values.coset, coset, "cosets are asked for from the highest down");
        if let (Role::High, Some(wires), Polynomial::Wire(wire)) = (&self.role, &mut self.wires, polynomial)
            && coset.0 <= LOW_COSETS
        {
            wires[wire].insert(0, values.clone());
        }
        values
    }

    fn cached(&self, polynomial: FixedPolynomial, coset: Coset) -> Option<Arc<OnCoset<F>>> {
        Some(self.lease.pool.cached(&self.slice.fixed, polynomial)?[coset.0 - 1].clone())
    }
}

impl<F: Scalar> TaskCosets<'_, F> {
    fn kept(&mut self, polynomial: Polynomial, coset: Coset) -> Option<Arc<OnCoset<F>>> {
        match (polynomial, &self.role) {
            (Polynomial::Wire(wire), Role::Low { .. }) => self.wires.as_mut()?.get_mut(wire)?.pop(),
            (Polynomial::Fixed(polynomial), _) => self.cached(polynomial, coset),
            _ => None,
        }
    }

    fn extend(&mut self, polynomial: Polynomial, coset: Coset) -> OnCoset<F> {
        let domain = &*self.slice.fixed.domain;
        if let Polynomial::Fixed(fixed) = polynomial
            && let Some(values) = fixed.closed_form(domain, coset)
        {
            return values;
        }
        let coefficients = self.coefficients.remove(&polynomial).unwrap_or_else(|| match (polynomial, &self.role) {
            (Polynomial::Wire(wire), _) => wires::on_domain(self.slice, wire).interpolate(domain),
            (Polynomial::Fixed(fixed), _) => fixed.on_domain(&self.slice.fixed).interpolate(domain),
            (Polynomial::Product, Role::Low { z }) => z.interpolate(domain),
            (Polynomial::Product, Role::High) => unreachable!("the high part depends on no challenge"),
        });
        let values = coefficients.on_coset(domain, coset);
        if coset.0 > 1 && self.coefficients.len() < self.coefficients_max {
            self.coefficients.insert(polynomial, coefficients);
        }
        values
    }
}

impl<F: Scalar> Drop for TaskCosets<'_, F> {
    fn drop(&mut self) {
        let is_whole = |wires: &[OnCosets<F>; 2]| wires.iter().all(|cosets| cosets.len() == LOW_COSETS);
        self.lease.leave_wires(self.wires.take().filter(is_whole));
    }
}
