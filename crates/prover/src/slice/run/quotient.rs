//! What a run has cached of its quotient. Any of it may be gone by the next task, which then works it out again.
//!
//! ```text
//! WireCosets, ProductCosets ─▶ A, B, C and z on three cosets ─┐
//!                             ┌▶ A, B, fifth powers there ────┴─▶ QuotientLow ─▶ residues ─┐
//!               QuotientHigh ─┴▶ H_3, H_4 ─────────────────────────────────────────────────┴─▶ Values ─▶ their sum
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tracing::debug_span;
use tutti_kernels::Scalar;

use crate::budget::Cached;
use crate::challenges::AfterProduct;
use crate::slice::memory::at_alpha::AtAlpha;
use crate::slice::memory::cosets::{TaskCosets, Wish, coefficients};
use crate::slice::memory::loaded::LoadedSlice;
use crate::slice::memory::{OnCosets, worth};
use crate::slice::rounds::basis::{Coset, OnCoset, OnDomain};
use crate::slice::rounds::product::Product;
use crate::slice::rounds::quotient::{Cosets, FixedPolynomial, HIGH_COSETS, LOW_COSETS, Polynomial, high, low};
use crate::slice::rounds::{Slice, opening};

/// How many pieces [`high::high`] gives.
const HIGH_PARTS: usize = 2;

#[derive(Default)]
pub struct Quotient<F: Scalar> {
    /// The wires and `z` on cosets 1 to 3.
    on_cosets: BTreeMap<Polynomial, Cached<OnCosets<F>>>,
    fifth_powers: Option<Cached<Vec<OnCoset<F>>>>,
    high: Option<Parts<F>>,
    residues: Option<Parts<F>>,
    /// An `α`, and `N(α^T)`.
    folded: Option<(F, Cached<OnDomain<F>>)>,
    /// What the residues and their sum were made from, beside the run's product.
    made_from: AfterProduct<F>,
}

/// The parts of the quotient that one task makes.
struct Parts<F: Scalar> {
    columns: Cached<Vec<OnDomain<F>>>,
    /// Those that have yet to be committed to.
    uncommitted: BTreeSet<usize>,
}

/// What the quotient is worked out from.
#[derive(Clone, Copy)]
pub struct Of<'a, F: Scalar> {
    pub slice: &'a Slice<F>,
    pub loaded: &'a LoadedSlice<F>,
}

impl<F: Scalar> Quotient<F> {
    /// Drops all that depends on the run's product.
    pub fn forget_product(&mut self) {
        self.on_cosets.remove(&Polynomial::Product);
        self.residues = None;
        self.folded = None;
    }

    /// `H_3` and `H_4`. `is_due` says whether `QuotientLow` can follow at once.
    pub fn high(&mut self, Of { slice, loaded }: Of<F>, is_due: bool) -> Arc<Vec<OnDomain<F>>> {
        if let Some(columns) = Parts::get(&self.high) {
            return columns;
        }
        let _span = debug_span!("quotient_high").entered();
        let room = loaded.budget().require(loaded.sizes().columns(HIGH_PARTS));
        let mut source = TaskCosets::new(slice, loaded, None, None);
        let reads = [0, 1].map(|wire| [Polynomial::Wire(wire), Polynomial::Fixed(FixedPolynomial::Fifth(wire))]);
        let mut wishes = source.look_up(reads.concat(), HIGH_COSETS);
        let runs_served = if is_due { loaded.runs_per_thread() } else { 1.0 };
        let wires_worth = worth::of_cosets(LOW_COSETS) * runs_served;
        let fifth_powers_worth = worth::of_fifth_powers(source.is_cached(FixedPolynomial::Fifth(1))) * runs_served;
        if Parts::get(&self.residues).is_none() {
            let missing = (0..2).filter(|&wire| !self.has_on_cosets(Polynomial::Wire(wire)));
            wishes.extend(missing.map(|wire| (Wish::Wire(wire), wires_worth)));
            wishes.push((Wish::FifthPowers, fifth_powers_worth));
        }
        source.claim(wishes);

        let fifth_powers_room = source.fifth_powers_room.take();
        let high::High { pieces, fifth_powers } = high::high(slice, &mut source, fifth_powers_room.is_some());
        self.fifth_powers = fifth_powers_room.map(|room| room.keep(Arc::new(fifth_powers), fifth_powers_worth));
        for (wire, (values, room)) in source.to_leave {
            self.on_cosets.insert(wire, room.keep(Arc::new(values), wires_worth));
        }
        let columns = Arc::new(pieces);
        self.high = Some(Parts::new(columns.clone(), room, loaded));
        columns
    }

    /// Takes a polynomial to cosets 1 to 3 ahead of `QuotientLow`. That saves no work, so it is done only where it pushes
    /// nothing out, now or later in the batch.
    pub fn extend(&mut self, Of { slice, loaded }: Of<F>, polynomial: Polynomial, z: Option<&OnDomain<F>>) {
        if self.has_on_cosets(polynomial) || !loaded.has_ample_memory() {
            return;
        }
        let Some(room) = loaded.budget().claim(loaded.sizes().columns(LOW_COSETS), 0.0) else { return };
        let coefficients = coefficients(slice, z, polynomial);
        let on_coset = |coset| Arc::new(coefficients.on_coset(&slice.fixed.domain, coset));
        let values = Coset::first(LOW_COSETS).into_iter().map(on_coset).collect();
        self.on_cosets.insert(polynomial, room.keep(Arc::new(values), worth::of_cosets(LOW_COSETS)));
    }

    /// The residues on cosets 1 to 3.
    pub fn residues(&mut self, of: Of<F>, product: &Product<F>, made_from: AfterProduct<F>) -> Arc<Vec<OnDomain<F>>> {
        self.forget_unless(made_from);
        if let Some(columns) = Parts::get(&self.residues) {
            return columns;
        }
        let _span = debug_span!("quotient_low").entered();
        let mut source = TaskCosets::new(of.slice, of.loaded, Some(&product.z), None);
        for (polynomial, cached) in std::mem::take(&mut self.on_cosets) {
            source.received.extend(cached.take().map(|received| (polynomial, received)));
        }
        // The residues take the place of the fifth powers, coset by coset.
        let (fifth_powers, room) = match self.fifth_powers.take().and_then(Cached::take) {
            Some(kept) => kept,
            None => (Vec::new(), of.loaded.budget().require(of.loaded.sizes().columns(LOW_COSETS))),
        };
        let wishes = source.look_up(low_reads(of.slice.tables().plain || !fifth_powers.is_empty()), LOW_COSETS);
        source.claim(wishes);
        let cosets = Coset::first(LOW_COSETS);
        let columns = Arc::new(low::residues(of.slice, &mut source, &cosets, fifth_powers, product, made_from));
        self.residues = Some(Parts::new(columns.clone(), room, of.loaded));
        columns
    }

    /// Notes the commitment to one of [`crate::pieces::PARTS`]. Parts that all have theirs serve only the opening.
    pub fn on_committed(&mut self, Of { slice, loaded }: Of<F>, part: usize) {
        let (parts, index) =
            if part < LOW_COSETS { (&mut self.residues, part) } else { (&mut self.high, part - LOW_COSETS) };
        if let Some(parts) = parts {
            parts.uncommitted.remove(&index);
        }
        let runs = loaded.runs_of_template();
        let worth = match (self.all_parts(slice), Parts::get(&self.high)) {
            (Some(parts), _) => worth::for_opening(parts.iter().map(|columns| columns.len()).sum(), runs),
            (None, Some(_)) => worth::of_high_parts_alone(runs),
            // Only a repeated task would read them.
            (None, None) => 0.0,
        };
        for parts in [&mut self.high, &mut self.residues].into_iter().flatten() {
            if parts.uncommitted.is_empty() {
                parts.columns.set_worth(worth);
            }
        }
    }

    /// Now that `alpha` is known, shrinks the parts to their sum if the run has them all, and drops all else.
    pub fn fold(
        &mut self,
        Of { slice, loaded }: Of<F>,
        made_from: AfterProduct<F>,
        alpha: F,
    ) -> Option<Arc<OnDomain<F>>> {
        self.forget_unless(made_from);
        if let Some((_, folded)) = self.folded.as_ref().filter(|(at, _)| *at == alpha) {
            return folded.get();
        }
        let sum =
            |parts: Vec<Arc<Vec<_>>>| opening::fold(slice, parts.iter().flat_map(|columns| columns.iter()), alpha);
        let folded = self.all_parts(slice).map(sum).map(Arc::new);
        *self = Quotient { made_from, ..Quotient::default() };
        let folded = folded?;
        let worth = worth::for_opening(1, loaded.runs_of_template());
        let room = loaded.budget().claim(loaded.sizes().columns(1), worth);
        self.folded = room.map(|room| (alpha, room.keep(folded.clone(), worth)));
        Some(folded)
    }

    fn all_parts(&self, slice: &Slice<F>) -> Option<Vec<Arc<Vec<OnDomain<F>>>>> {
        let residues = Parts::get(&self.residues)?;
        Some(if slice.tables().plain { vec![residues] } else { vec![residues, Parts::get(&self.high)?] })
    }

    fn has_on_cosets(&self, polynomial: Polynomial) -> bool {
        self.on_cosets.get(&polynomial).and_then(Cached::get).is_some()
    }

    fn forget_unless(&mut self, made_from: AfterProduct<F>) {
        if self.made_from != made_from {
            self.made_from = made_from;
            self.residues = None;
            self.folded = None;
        }
    }
}

/// `N(α^T)`, for a run that has not kept all the parts of its quotient.
pub fn residue_at_alpha<F: Scalar>(
    Of { slice, loaded }: Of<F>,
    product: &Product<F>,
    after_product: AfterProduct<F>,
    at_alpha: &AtAlpha<F>,
) -> OnDomain<F> {
    let _span = debug_span!("residue_at_alpha").entered();
    let mut source = TaskCosets::new(slice, loaded, Some(&product.z), Some(at_alpha));
    let wishes = source.look_up(low_reads(slice.tables().plain), 1);
    source.claim(wishes);
    low::residues(slice, &mut source, &Coset::through(at_alpha.alpha), Vec::new(), product, after_product).remove(0)
}

/// The polynomials that a residue is made from.
fn low_reads(without_fifth_powers: bool) -> impl Iterator<Item = Polynomial> {
    let fixed = FixedPolynomial::all(without_fifth_powers).map(Polynomial::Fixed);
    (0..3).map(Polynomial::Wire).chain([Polynomial::Product]).chain(fixed)
}

impl<F: Scalar> Parts<F> {
    fn new(columns: Arc<Vec<OnDomain<F>>>, room: crate::Reservation, loaded: &LoadedSlice<F>) -> Self {
        let worth = worth::of_uncommitted_parts(columns.len()) * loaded.runs_per_thread();
        Parts { uncommitted: (0..columns.len()).collect(), columns: room.keep(columns, worth) }
    }

    fn get(parts: &Option<Self>) -> Option<Arc<Vec<OnDomain<F>>>> {
        parts.as_ref()?.columns.get()
    }
}

#[cfg(test)]
mod tests {
    use tutti_circuit::Circuit;
    use tutti_circuit::random::{Params, Random};

    use super::*;
    use crate::{Bn254, Budget, Prover, SliceRun, Task};

    fn cold_run() -> SliceRun<Bn254> {
        let circuit = Arc::new(Random::new(Params { rows_log2: 6, slices: 1, plain: false }).unwrap());
        let input = circuit.split(&circuit.generate(0)).unwrap().inputs.remove(0);
        Prover::new(circuit, &Budget::new(1 << 30, 1)).start(0, &input).unwrap()
    }

    #[test]
    fn a_cold_slice_caches_its_fixed_polynomials_before_any_challenge() {
        let mut run = cold_run();
        run.run(Task::WireCosets, None, &[]).unwrap();
        let mut source = TaskCosets::new(&run.slice, &run.lease.slice, None, None);
        source.look_up(low_reads(false), LOW_COSETS);
        assert!(FixedPolynomial::all(false).all(|polynomial| source.is_cached(polynomial)));
    }

    #[test]
    fn a_task_reads_what_another_has_cached_since_it_began() {
        let run = cold_run();
        let (loaded, coset) = (&run.lease.slice, Coset::first(1)[0]);
        let mut source = TaskCosets::new(&run.slice, loaded, None, None);
        source.look_up(low_reads(false), LOW_COSETS);
        assert!(!source.is_cached(FixedPolynomial::Qm));

        loaded.fill_caches();
        source.on(Polynomial::Wire(0), coset);
        assert!(FixedPolynomial::all(false).all(|polynomial| source.is_cached(polynomial)));
    }
}
