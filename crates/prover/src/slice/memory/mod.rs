//! A prover's memory: what its runs must hold, and the caches that fill the rest of the budget.
//!
//! Each run has a [`Lease`]. Whenever a lease begins or ends, or the expected slices change, a new [`Plan`] is made,
//! and what it no longer has room for is dropped. What it has room for is filled by the first task that reads it,
//! which would have had to work it out anyway. So no cache changes an answer, and losing one costs only NTTs.

mod budget;
mod cosets;
mod plan;
mod shifted;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub use budget::Sizes;
use tracing::debug_span;
use tutti_circuit::{Layout, SliceId, Template};
use tutti_kernels::{Column, Scalar};

use self::budget::{Demand, last_where};
use self::plan::{Entry, Owner, Plan};
use self::shifted::ShiftedCopies;
use super::rounds::basis::{Coset, OnCoset};
use super::rounds::opening::AtAlpha;
use super::rounds::quotient::FixedPolynomial;
use super::rounds::{Fixed, PreparedTemplate};

/// A polynomial on cosets 1, 2 and so on.
type OnCosets<F> = Vec<Arc<OnCoset<F>>>;

/// Shares one budget among a prover's runs and caches.
pub struct MemoryPool<F: Scalar> {
    budget_bytes: usize,
    runs_max: usize,
    state: Mutex<State<F>>,
}

/// One run's room in a [`MemoryPool`].
pub struct Lease<F: Scalar> {
    pool: Arc<MemoryPool<F>>,
    id: LeaseId,
}

type LeaseId = u64;

struct State<F: Scalar> {
    sizes: Sizes,
    expected: BTreeSet<SliceId>,
    runs: BTreeMap<LeaseId, Run>,
    next_lease: LeaseId,
    /// The loaded layouts of the slices that are expected or have a run.
    fixed: BTreeMap<SliceId, Arc<Fixed<F>>>,
    /// The last layout to be loaded, if slices share templates. Holding it keeps the template's caches warm while the
    /// worker has no slice.
    latest: Option<Arc<Fixed<F>>>,
    plan: Plan,
    /// The entries of the plan that are filled, or `None` while a task is filling one.
    cache: BTreeMap<Entry, Option<OnCosets<F>>>,
    /// A and B on their cosets, oldest first, or `None` while the run's task has them.
    wires: VecDeque<(LeaseId, Option<[OnCosets<F>; 2]>)>,
    /// Shifted copies of the keys of those expected slices for which there is room.
    copies: BTreeMap<SliceId, ShiftedCopies<F>>,
    /// The Lagrange polynomials at the latest `α`. They are kept only while some run is folded, in room that the
    /// folding freed.
    at_alpha: Option<Arc<AtAlpha<F>>>,
}

struct Run {
    slice: SliceId,
    is_folded: bool,
}

impl<F: Scalar> MemoryPool<F> {
    pub fn new(sizes: Sizes, budget_bytes: usize) -> Arc<Self> {
        let state = State {
            sizes,
            expected: BTreeSet::new(),
            runs: BTreeMap::new(),
            next_lease: 0,
            fixed: BTreeMap::new(),
            latest: None,
            plan: Plan::default(),
            cache: BTreeMap::new(),
            wires: VecDeque::new(),
            copies: BTreeMap::new(),
            at_alpha: None,
        };
        Arc::new(MemoryPool { budget_bytes, runs_max: sizes.runs_max(budget_bytes), state: Mutex::new(state) })
    }

    pub fn runs_max(&self) -> usize {
        self.runs_max
    }

    pub fn runs_max_with_caches(&self) -> usize {
        let state = self.state();
        let expected = state.expected.len().max(1);
        let loaded = state.fixed.values().filter(|fixed| state.expected.contains(&fixed.id));
        let readers = readers(loaded.chain(state.latest.iter().filter(|_| state.expected.is_empty())));
        let plan = |runs| Plan::new(&state.sizes, self.budget_bytes, &state.sizes.demand_of(runs), &readers);
        let usual = plan(expected);
        let keeps_caches = |runs| {
            let plan = plan(runs);
            let room = plan::bytes_for_copies(&state.sizes, self.budget_bytes, &state.sizes.demand_of(runs), &readers);
            plan.cached == usual.cached
                && plan.coefficients_max == usual.coefficients_max
                && room >= state.copies_bytes()
        };
        last_where(expected..=self.runs_max, keeps_caches)
    }

    /// Keeps room for a run of each of these slices, whether or not it has begun.
    pub fn set_expected_slices(&self, slices: &[SliceId]) {
        self.change(|state| state.expected = slices.iter().copied().collect());
    }

    /// Makes room for one more run.
    pub fn lease(self: &Arc<Self>, slice: SliceId) -> Lease<F> {
        let id = self.change(|state| {
            state.next_lease += 1;
            state.runs.insert(state.next_lease, Run { slice, is_folded: false });
            state.sizes.runs_peak = state.sizes.runs_peak.max(state.runs.len());
            state.next_lease
        });
        Lease { pool: self.clone(), id }
    }

    /// A slice's layout, if it is loaded.
    pub fn fixed(&self, slice: SliceId) -> Option<Arc<Fixed<F>>> {
        self.state().fixed.get(&slice).cloned()
    }

    /// A template's tables, if some loaded slice has that template.
    pub fn prepared(&self, template: &Arc<Template<F>>) -> Option<Arc<PreparedTemplate<F>>> {
        let state = self.state();
        let mut loaded = state.fixed.values().chain(&state.latest);
        loaded.find(|fixed| Arc::ptr_eq(&fixed.tables().template, template)).map(|fixed| fixed.prepared.clone())
    }

    /// Keeps a slice's layout while the slice is expected or has a run. If two threads loaded it, the first one wins.
    pub fn keep_fixed(&self, fixed: Fixed<F>, layout: &Layout<F>) -> Arc<Fixed<F>> {
        self.change(|state| {
            state.sizes.footprint = state.sizes.footprint.covering(layout);
            let fixed = state.fixed.entry(fixed.id).or_insert_with(|| Arc::new(fixed)).clone();
            state.latest = Some(fixed.clone()).filter(|_| !state.sizes.footprint.own_templates);
            fixed
        })
    }

    /// Fills each of a slice's entries that the plan has room for.
    pub fn fill_caches(&self, fixed: &Fixed<F>) {
        FixedPolynomial::all(fixed.tables().plain).for_each(|polynomial| drop(self.cached(fixed, polynomial)));
    }

    /// Takes the plan's columns from the system now. On some virtual machines the first touch of a page costs more
    /// than an NTT over it.
    pub fn touch_pages(&self) {
        let columns =
            |state: MutexGuard<State<F>>| (state.sizes.rows, state.plan.columns_used.min(state.plan.columns_max));
        // A column at a time, since runs that begin meanwhile may shrink the plan.
        for count in 1.. {
            let (rows, count_max) = columns(self.state());
            if count > count_max {
                break;
            }
            Column::<F>::reserve(rows, count);
        }
    }

    /// A fixed polynomial on all its cosets, if the plan has room for it. The first thread to ask works it out.
    /// Others are told `None` meanwhile, and do not wait.
    fn cached(&self, fixed: &Fixed<F>, polynomial: FixedPolynomial) -> Option<OnCosets<F>> {
        let entry = entry(fixed, polynomial);
        let mut state = self.state();
        if state.cache.contains_key(&entry) || !state.plan.cached.contains(&entry) {
            return state.cache.get(&entry)?.clone();
        }
        state.cache.insert(entry, None);
        drop(state);

        let _span = debug_span!("fill_cache", ?polynomial).entered();
        let mut coefficients = None;
        let on_coset = |coset| {
            polynomial.closed_form(&fixed.domain, coset).unwrap_or_else(|| {
                let interpolate = || polynomial.on_domain(fixed).interpolate(&fixed.domain);
                coefficients.get_or_insert_with(interpolate).on_coset(&fixed.domain, coset)
            })
        };
        let cosets: OnCosets<F> = Coset::first(polynomial.cosets()).map(on_coset).map(Arc::new).collect();
        // If the plan has dropped the entry meanwhile, it stays dropped.
        self.state().cache.entry(entry).and_modify(|place| *place = Some(cosets.clone()));
        Some(cosets)
    }

    /// Changes what must be held, and plans anew.
    fn change<T>(&self, change: impl FnOnce(&mut State<F>) -> T) -> T {
        let mut state = self.state();
        let result = change(&mut state);
        state.drop_unused_layouts(self.runs_max);
        state.drop_excess_copies(self.budget_bytes);
        let budget_bytes = self.budget_bytes - state.copies_bytes();
        state.plan = Plan::new(&state.sizes, budget_bytes, &state.demand(), &readers(state.loaded()));
        state.drop_unplanned();
        result
    }

    fn state(&self) -> MutexGuard<'_, State<F>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<F: Scalar> State<F> {
    fn running_slices(&self) -> BTreeSet<SliceId> {
        self.runs.values().map(|run| run.slice).collect()
    }

    /// Keeps the layouts of the slices that have runs, and of as many expected ones as fit beside them.
    fn drop_unused_layouts(&mut self, runs_max: usize) {
        let running = self.running_slices();
        let waiting = self.expected.difference(&running).take(runs_max.saturating_sub(running.len()));
        let kept: BTreeSet<_> = waiting.chain(&running).collect();
        self.fixed.retain(|slice, _| kept.contains(slice));
    }

    fn demand(&self) -> Demand {
        let running = self.running_slices();
        let waiting = self.expected.difference(&running).count();
        // A worker with no slice keeps room for the first that comes.
        let slices = (running.len() + waiting).max(1);
        let loaded: BTreeSet<_> = self.loaded().map(|fixed| Arc::as_ptr(&fixed.prepared)).collect();
        Demand {
            runs: (self.runs.len() + waiting).max(1),
            folded_runs: self.runs.values().filter(|run| run.is_folded).count(),
            slices,
            templates: loaded.len().max(self.sizes.demand_of(slices).templates),
        }
    }

    fn loaded(&self) -> impl Iterator<Item = &Arc<Fixed<F>>> {
        self.fixed.values().chain(self.latest.iter().filter(|_| self.fixed.is_empty()))
    }

    fn has_folded_run(&self) -> bool {
        self.runs.values().any(|run| run.is_folded)
    }

    fn drop_unplanned(&mut self) {
        self.at_alpha = self.at_alpha.take().filter(|_| self.has_folded_run());
        self.cache.retain(|entry, _| self.plan.cached.contains(entry));
        self.wires.retain(|(lease, _)| self.runs.contains_key(lease));
        self.drop_wires_beyond(self.plan.wire_sets_max);
        Column::<F>::trim(self.sizes.rows, self.plan.columns_max);
    }

    /// Drops the oldest sets of wires that no task is using, until at most `count` are left.
    fn drop_wires_beyond(&mut self, count: usize) {
        while self.wires.len() > count
            && let Some(oldest) = self.wires.iter().position(|(_, wires)| wires.is_some())
        {
            self.wires.remove(oldest);
        }
    }
}

impl<F: Scalar> Lease<F> {
    /// Says whether the run has folded its quotient, and so needs less room.
    pub fn set_folded(&self, is_folded: bool) {
        self.pool.change(|state| _ = state.runs.entry(self.id).and_modify(|run| run.is_folded = is_folded));
    }

    /// What a slice needs at `alpha`. A batch's slices all have the same one, so the last is kept.
    pub fn at_alpha(&self, fixed: &Fixed<F>, alpha: F) -> Arc<AtAlpha<F>> {
        let kept = self.pool.state().at_alpha.clone().filter(|kept| kept.serves(fixed, alpha));
        let at_alpha = kept.unwrap_or_else(|| Arc::new(AtAlpha::new(fixed, alpha)));
        let mut state = self.pool.state();
        state.at_alpha = state.has_folded_run().then(|| at_alpha.clone());
        at_alpha
    }

    /// Asks for room to keep A and B on their cosets. The run that has waited longest with its own may lose them.
    fn reserve_wires(&self) -> bool {
        let mut state = self.pool.state();
        let sets_max = state.plan.wire_sets_max;
        state.wires.retain(|&(lease, _)| lease != self.id);
        state.drop_wires_beyond(sets_max.saturating_sub(1));
        let has_room = state.wires.len() < sets_max;
        if has_room {
            state.wires.push_back((self.id, None));
        }
        has_room
    }

    /// Takes this run's A and B, if they were kept. Their room stays reserved until [`Lease::leave_wires`].
    fn take_wires(&self) -> Option<[OnCosets<F>; 2]> {
        self.pool.state().wires.iter_mut().find(|(lease, _)| *lease == self.id)?.1.take()
    }

    /// Ends a task's use of the reserved room, and leaves `wires` in it.
    fn leave_wires(&self, wires: Option<[OnCosets<F>; 2]>) {
        let mut state = self.pool.state();
        state.wires.retain(|&(lease, _)| lease != self.id);
        state.wires.extend(wires.map(|wires| (self.id, Some(wires))));
        state.drop_unplanned();
    }
}

impl<F: Scalar> Drop for Lease<F> {
    fn drop(&mut self) {
        self.pool.change(|state| state.runs.remove(&self.id));
    }
}

/// For each entry of the cache, how many of these slices read it.
fn readers<'a, F: Scalar>(slices: impl Iterator<Item = &'a Arc<Fixed<F>>>) -> BTreeMap<Entry, usize> {
    let mut readers = BTreeMap::new();
    for fixed in slices {
        for polynomial in FixedPolynomial::all(fixed.tables().plain) {
            *readers.entry(entry(fixed, polynomial)).or_default() += 1;
        }
    }
    readers
}

/// Where the cache keeps one of a slice's fixed polynomials.
fn entry<F: Scalar>(fixed: &Fixed<F>, polynomial: FixedPolynomial) -> Entry {
    let owner = match polynomial {
        FixedPolynomial::FirstRow => Owner::Circuit,
        FixedPolynomial::Sigma(_) if !fixed.links_in_sigma().is_empty() => Owner::Slice(fixed.id),
        _ => Owner::Template(Arc::as_ptr(&fixed.prepared).addr()),
    };
    Entry { polynomial, owner }
}

#[cfg(test)]
mod tests {
    use tutti_circuit::{Footprint, Shape};

    use super::*;
    use crate::Bn254;

    #[test]
    fn the_room_of_witnesses_is_not_given_to_caches_when_their_runs_end() {
        let shape = Shape { rows_log2: 16, slices: 8, active: 8, public_inputs: 0 };
        // A typical witness is as large as a column.
        let pool =
            MemoryPool::<ark_bn254::Fr>::new(Sizes::new::<Bn254>(&shape, Footprint::typical(&shape), 1), 160 << 20);
        let columns_max_after = |runs: u32| {
            drop(Vec::from_iter((0..runs).map(|slice| pool.lease(slice))));
            pool.state().plan.columns_max
        };
        let at_first = columns_max_after(1);
        assert_eq!(columns_max_after(7), at_first - 6);
        assert_eq!(columns_max_after(1), at_first - 6);
    }
}
