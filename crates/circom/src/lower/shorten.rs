//! Rewrites the linear layers between S-boxes so that each equation spans only a few of them.
//!
//! A partial round of Poseidon carries lanes that no S-box touches, and pays rows to update each. But one row holds
//! both `x` and `x⁵`, and each S-box input is affine in `x` and `x⁵` of the few before it, so those lanes need not
//! exist. Nothing here knows Poseidon: it is Gaussian elimination to a basis of minimal span, kept if it is cheaper.

use std::collections::{BTreeMap, HashMap};
use std::sync::RwLock;

use ark_ff::PrimeField;
use rustc_hash::FxHashMap;

use super::System;
use super::emit::rows;
use crate::sum::{Sum, Term, Wire};

/// The elimination is cubic. Poseidon of 16 inputs has about 1,200 equations in its partial rounds.
const GROUP_EQUATIONS_MAX: usize = 1536;
/// Bounds the memory of the groups that are remembered, to about 200 MB.
const TERMS_REMEMBERED_MAX: usize = 1 << 21;

/// Remembers its answers, since a circuit has few distinct hashes and many copies of each.
#[derive(Default)]
pub(super) struct Shortener<F> {
    memory: RwLock<Memory<F>>,
}

#[derive(Default)]
struct Memory<F> {
    answers: FxHashMap<Group<F>, Option<Vec<Sum<F>>>>,
    terms: usize,
}

/// Equations over wires that are numbered from zero, so that two copies of one hash are equal.
#[derive(PartialEq, Eq, Hash)]
struct Group<F> {
    equations: Vec<Sum<F>>,
    is_lane: Vec<bool>,
}

impl<F: PrimeField> Shortener<F> {
    pub fn shorten(&self, system: &mut System<F>) {
        let is_lane = lanes(system);
        for indices in groups(&system.equations, |term| is_lane_term(&is_lane, term)) {
            let old = || indices.iter().map(|&index| &system.equations[index]);
            if indices.len() > GROUP_EQUATIONS_MAX || !old().flat_map(Sum::terms).any(|t| matches!(t, Term::Fifth(_))) {
                continue;
            }
            let mut wires: Vec<_> = old().flat_map(Sum::wires).collect();
            wires.sort_unstable();
            wires.dedup();
            let rank = |wire| wires.partition_point(|&other| other < wire) as Wire;
            let group = Group {
                equations: old().map(|equation| equation.renamed(rank)).collect(),
                is_lane: wires.iter().map(|&wire| is_lane[wire as usize]).collect(),
            };
            let Some(mut new) = self.shorter(group) else { continue };
            new.resize(indices.len(), Sum::default());
            for (index, equation) in indices.into_iter().zip(new) {
                system.equations[index] = equation.renamed(|rank| wires[rank as usize]);
            }
        }
    }

    /// Equations that say the same of all but the lanes, if they take fewer rows.
    fn shorter(&self, group: Group<F>) -> Option<Vec<Sum<F>>> {
        if let Some(answer) = self.memory.read().expect("no holder panics").answers.get(&group) {
            return answer.clone();
        }
        let new = minimal_span(without_lanes(group.equations.clone(), |term| is_lane_term(&group.is_lane, term)));
        let total_rows = |equations: &[Sum<F>]| equations.iter().map(rows).sum::<usize>();
        let answer = (total_rows(&new) < total_rows(&group.equations)).then_some(new);

        let mut memory = self.memory.write().expect("no holder panics");
        memory.terms += group.equations.iter().map(Sum::len).sum::<usize>();
        memory.answers.insert(group, answer.clone());
        if memory.terms > TERMS_REMEMBERED_MAX {
            *memory = Memory::default();
        }
        answer
    }
}

fn is_lane_term(is_lane: &[bool], term: Term) -> bool {
    matches!(term, Term::Linear(wire) if is_lane[wire as usize])
}

/// Flags the private wires that are only ever added, and only in equations with no product.
fn lanes<F: PrimeField>(system: &System<F>) -> Vec<bool> {
    let mut is_lane: Vec<_> = system.is_public.iter().map(|public| !public).collect();
    for equation in &system.equations {
        let has_product = has_product(equation);
        let pinned = equation.terms().filter(|term| has_product || matches!(term, Term::Fifth(_)));
        pinned.flat_map(Term::wires).for_each(|wire| is_lane[wire as usize] = false);
    }
    is_lane
}

fn has_product<F: PrimeField>(equation: &Sum<F>) -> bool {
    equation.terms().any(|term| matches!(term, Term::Product(..)))
}

/// The equations with no product, grouped by the lanes and fifth powers that they share. So a group holds every
/// mention of its lanes.
fn groups<F: PrimeField>(equations: &[Sum<F>], is_lane: impl Fn(Term) -> bool) -> Vec<Vec<usize>> {
    let mut waiting: Vec<_> = equations.iter().map(|equation| !equation.is_zero() && !has_product(equation)).collect();
    let mut users = HashMap::<Term, Vec<usize>>::new();
    for (index, equation) in equations.iter().enumerate().filter(|&(index, _)| waiting[index]) {
        let shared = equation.terms().filter(|&term| is_lane(term) || matches!(term, Term::Fifth(_)));
        shared.for_each(|term| users.entry(term).or_default().push(index));
    }
    let mut groups = Vec::new();
    for first in 0..equations.len() {
        let (mut group, mut frontier) = (Vec::new(), vec![first]);
        while let Some(index) = frontier.pop() {
            if std::mem::take(&mut waiting[index]) {
                group.push(index);
                frontier.extend(equations[index].terms().filter_map(|term| users.remove(&term)).flatten());
            }
        }
        group.sort_unstable();
        groups.extend((group.len() > 1).then_some(group));
    }
    groups
}

/// What the equations say about all but the lanes. Each is solved for a term, a linear one if it has any, which no
/// other holds.
fn without_lanes<F: PrimeField>(equations: Vec<Sum<F>>, is_lane: impl Fn(Term) -> bool) -> BTreeMap<Term, Sum<F>> {
    let urgency = |term: Term| (is_lane(term), matches!(term, Term::Linear(_)), term != Term::One, term);
    // The equations that are dropped are triangular in the lanes, so they can always be solved.
    let mut solved: Vec<_> = echelon(equations, urgency).into_iter().filter(|&(pivot, _)| !is_lane(pivot)).collect();
    solved.sort_by_key(|&(pivot, _)| urgency(pivot));
    let mut reduced = BTreeMap::<Term, Sum<F>>::new();
    for (pivot, equation) in solved {
        let others = equation.terms().filter_map(|term| reduced.get_key_value(&term));
        let equation = others.fold(equation.clone(), |equation, (&term, other)| equation.cancel(term, other));
        reduced.insert(pivot, equation);
    }
    reduced
}

/// Cancels each equation's oldest terms with the equations before it.
fn minimal_span<F: PrimeField>(solved: BTreeMap<Term, Sum<F>>) -> Vec<Sum<F>> {
    // An S-box input depends on all the S-boxes before it, so the length of its equation tells when it comes.
    let time = |term: Term| term.wires().next().and_then(|wire| solved.get(&Term::Linear(wire))).map_or(0, Sum::len);
    let times: HashMap<_, _> = solved.values().flat_map(Sum::terms).map(|term| (term, time(term))).collect();
    let mut equations: Vec<_> = solved.into_values().collect();
    equations.sort_by_key(Sum::len);
    echelon(equations, |term| (term != Term::One, std::cmp::Reverse((times[&term], term)))).into_values().collect()
}

/// Equations that say the same, no two of which have the same most urgent term. Each is monic in that term.
fn echelon<F: PrimeField, K: Ord>(equations: Vec<Sum<F>>, urgency: impl Fn(Term) -> K) -> BTreeMap<Term, Sum<F>> {
    let most_urgent = |equation: &Sum<F>| equation.terms().max_by_key(|&term| urgency(term));
    let mut basis = BTreeMap::<Term, Sum<F>>::new();
    for mut equation in equations {
        while let Some(pivot) = most_urgent(&equation) {
            let Some(other) = basis.get(&pivot) else {
                basis.insert(pivot, equation.monic_in(pivot));
                break;
            };
            equation = equation.cancel(pivot, other);
        }
    }
    basis
}
