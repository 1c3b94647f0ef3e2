//! A task's source of values on cosets: the caches where they have them, and NTTs where they do not.

use std::collections::BTreeMap;
use std::sync::Arc;

use tutti_kernels::Scalar;

use super::at_alpha::AtAlpha;
use super::fixed_cache::FixedCache;
use super::loaded::LoadedSlice;
use super::{OnCosets, worth};
use crate::Reservation;
use crate::slice::rounds::basis::{Coefficients, Coset, OnCoset, OnDomain};
use crate::slice::rounds::quotient::{Cosets, FixedPolynomial, LOW_COSETS, Polynomial};
use crate::slice::rounds::{Slice, wires};

/// What one task holds while it reads polynomials on cosets.
pub struct TaskCosets<'a, F: Scalar> {
    slice: &'a Slice<F>,
    loaded: &'a LoadedSlice<F>,
    z: Option<&'a OnDomain<F>>,
    /// Set if the task reads the coset of `α`, and not those of round 3.
    at_alpha: Option<&'a AtAlpha<F>>,
    /// The cached fixed polynomials.
    fixed: BTreeMap<FixedPolynomial, Arc<OnCosets<F>>>,
    /// Those that their caches lacked. Another task may be filling them in.
    missing: Vec<FixedPolynomial>,
    /// The run's polynomials that an earlier task left on cosets 1 to 3. Each coset is freed once it has been read.
    pub received: BTreeMap<Polynomial, (OnCosets<F>, Reservation)>,
    /// Those that this task leaves there for a later one.
    pub to_leave: BTreeMap<Polynomial, (OnCosets<F>, Reservation)>,
    /// Room for the fifth powers there, if they are to be left too.
    pub fifth_powers_room: Option<Reservation>,
    /// Room for the coefficients of polynomials that the task will ask for again, and those that it has.
    coefficients: BTreeMap<Polynomial, (Option<Coefficients<F>>, Reservation)>,
}

/// Something that a task would keep if there were room.
pub enum Wish {
    /// A polynomial's coefficients, until the task has read its last coset.
    Coefficients(Polynomial),
    /// A fixed polynomial on its cosets, for later runs.
    Fixed(FixedPolynomial),
    /// A wire on cosets 1 to 3, for a later task of this run.
    Wire(usize),
    /// The same for the fifth powers.
    FifthPowers,
}

impl<'a, F: Scalar> TaskCosets<'a, F> {
    pub fn new(
        slice: &'a Slice<F>,
        loaded: &'a LoadedSlice<F>,
        z: Option<&'a OnDomain<F>>,
        at_alpha: Option<&'a AtAlpha<F>>,
    ) -> Self {
        let (fixed, missing, received, to_leave, fifth_powers_room, coefficients) = Default::default();
        TaskCosets { slice, loaded, z, at_alpha, fixed, missing, received, to_leave, fifth_powers_room, coefficients }
    }

    /// Takes what the caches have of the polynomials that the task will read on so many `cosets`, and says what would
    /// help with the others, and its worth.
    pub fn look_up(&mut self, polynomials: impl IntoIterator<Item = Polynomial>, cosets: usize) -> Vec<(Wish, f32)> {
        let mut wishes = Vec::new();
        for polynomial in polynomials.into_iter().filter(|polynomial| !self.received.contains_key(polynomial)) {
            let mut interpolations = cosets;
            if let Polynomial::Fixed(fixed) = polynomial {
                let cache = self.cache_of(fixed);
                if let Some(values) = cache.and_then(|cache| cache.get(fixed)) {
                    self.fixed.insert(fixed, values);
                    continue;
                }
                self.missing.push(fixed);
                wishes.extend(cache.map(|cache| (Wish::Fixed(fixed), cache.worth(fixed).now())));
                if fixed.is_linear() || fixed == FixedPolynomial::FirstRow {
                    interpolations = 1;
                }
            }
            if interpolations > 1 {
                let worth = worth::of_coefficients(interpolations) * self.loaded.runs_per_thread();
                wishes.push((Wish::Coefficients(polynomial), worth));
            }
        }
        wishes
    }

    /// Claims room for each wish, the best first.
    pub fn claim(&mut self, mut wishes: Vec<(Wish, f32)>) {
        wishes.sort_by(|a, b| b.1.total_cmp(&a.1));
        for (wish, worth) in wishes {
            let claim = |columns| self.loaded.budget().claim(self.loaded.sizes().columns(columns), worth);
            match wish {
                Wish::Coefficients(Polynomial::Fixed(fixed)) if self.is_cached(fixed) => {}
                Wish::Coefficients(polynomial) => {
                    self.coefficients.extend(claim(1).map(|room| (polynomial, (None, room))));
                }
                Wish::Fixed(fixed) => {
                    if let Some(values) = self.cache_of(fixed).and_then(|cache| self.loaded.fill(cache, fixed)) {
                        self.hold(fixed, values);
                    }
                }
                Wish::Wire(wire) => {
                    self.to_leave.extend(claim(LOW_COSETS).map(|room| (Polynomial::Wire(wire), (Vec::new(), room))));
                }
                Wish::FifthPowers => self.fifth_powers_room = claim(LOW_COSETS),
            }
        }
    }

    /// Takes the missing polynomials that other tasks have cached since. Tasks that start together each fill in some,
    /// and so share that work without waiting for each other.
    fn look_up_again(&mut self) {
        for polynomial in std::mem::take(&mut self.missing) {
            match self.cache_of(polynomial).and_then(|cache| cache.get(polynomial)) {
                Some(values) => self.hold(polynomial, values),
                None => self.missing.push(polynomial),
            }
        }
    }

    fn hold(&mut self, polynomial: FixedPolynomial, values: Arc<OnCosets<F>>) {
        self.fixed.insert(polynomial, values);
        self.coefficients.remove(&Polynomial::Fixed(polynomial));
    }

    /// There is none for a polynomial that only one task will ever read.
    fn cache_of(&self, polynomial: FixedPolynomial) -> Option<&'a FixedCache<F>> {
        match self.at_alpha {
            Some(_) if self.loaded.has_own(polynomial) => None,
            Some(at_alpha) => Some(&at_alpha.cache),
            None => Some(self.loaded.cache_of(polynomial)),
        }
    }

    fn extend(&mut self, polynomial: Polynomial, coset: Coset<F>) -> OnCoset<F> {
        let domain = &*self.slice.fixed.domain;
        if let Polynomial::Fixed(fixed) = polynomial
            && let Some(values) = fixed.closed_form(domain, coset)
        {
            return values;
        }
        let kept = self.coefficients.get_mut(&polynomial).and_then(|(kept, _)| kept.take());
        let coefficients = kept.unwrap_or_else(|| coefficients(self.slice, self.z, polynomial));
        let values = coefficients.on_coset(domain, coset);
        if let Some((kept, _)) = self.coefficients.get_mut(&polynomial).filter(|_| coset.index > 0) {
            *kept = Some(coefficients);
        }
        values
    }
}

impl<F: Scalar> Cosets<F> for TaskCosets<'_, F> {
    fn on(&mut self, polynomial: Polynomial, coset: Coset<F>) -> Arc<OnCoset<F>> {
        let kept = match polynomial {
            Polynomial::Fixed(fixed) => self.fixed.get(&fixed).map(|values| values[coset.index].clone()),
            _ => self.received.get_mut(&polynomial).and_then(|(values, _)| values.pop()),
        };
        let values = kept.unwrap_or_else(|| Arc::new(self.extend(polynomial, coset)));
        assert_eq!(values.coset, coset, "cosets are asked for from the last to the first");
        if let Some((to_leave, _)) = self.to_leave.get_mut(&polynomial).filter(|_| coset.index < LOW_COSETS) {
            to_leave.insert(0, values.clone());
        }
        self.look_up_again();
        values
    }

    fn is_cached(&self, polynomial: FixedPolynomial) -> bool {
        self.fixed.contains_key(&polynomial)
    }
}

/// `z` is needed only if the polynomial is the running product.
pub fn coefficients<F: Scalar>(slice: &Slice<F>, z: Option<&OnDomain<F>>, polynomial: Polynomial) -> Coefficients<F> {
    let domain = &*slice.fixed.domain;
    match polynomial {
        Polynomial::Wire(wire) => wires::on_domain(slice, wire).interpolate(domain),
        Polynomial::Fixed(fixed) => fixed.on_domain(&slice.fixed).interpolate(domain),
        Polynomial::Product => z.expect("a task that reads z has it").interpolate(domain),
    }
}
