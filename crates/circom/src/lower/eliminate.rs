//! Solves an equation for a private wire and puts the solution in the wire's place, wherever that saves rows.

use std::cell::RefCell;
use std::collections::BTreeSet;

use ark_ff::PrimeField;
use rustc_hash::FxHashMap;

use super::System;
use super::emit::rows;
use crate::sum::{Sum, Term, Wire};

// A long solution, or one that goes into many equations, almost never saves a row, and takes long to try.
const TERMS_MAX: usize = 8;
const USERS_MAX: usize = 32;
/// Each try rewrites the wire's users, so a longer one would take time quadratic in its length.
const USER_TERMS_MAX: usize = 1024;

pub(super) fn eliminate<F: PrimeField>(system: &mut System<F>) {
    let users = vec![Vec::new(); system.is_public.len()];
    let mut eliminator = Eliminator { users, untried: BTreeSet::new(), inverses: RefCell::default(), system };
    (0..eliminator.system.equations.len()).for_each(|index| eliminator.note_change(index));
    // This ends, since equations change only when one is removed. Constants can travel far this way.
    while let Some(index) = eliminator.untried.pop_first() {
        eliminator.remove(index);
    }
}

struct Eliminator<'a, F> {
    system: &'a mut System<F>,
    /// For each wire, in rising order, every equation that holds it, and perhaps some that no longer do.
    users: Vec<Vec<usize>>,
    untried: BTreeSet<usize>,
    /// A run has few distinct coefficients, and inverting them again and again took a fifth of the lowering.
    inverses: RefCell<FxHashMap<F, F>>,
}

/// New equations by their index, and how many more rows they take than the old.
struct Change<F> {
    rewritten: Vec<(usize, Sum<F>)>,
    growth: isize,
}

impl<F: PrimeField> Eliminator<'_, F> {
    /// Removes an equation with one of its wires, if the others grow by fewer rows than it takes.
    fn remove(&mut self, index: usize) {
        let equation = &self.system.equations[index];
        if equation.len() > TERMS_MAX {
            return;
        }
        let choices = equation.wires().filter_map(|wire| self.without(wire, index));
        let best = choices.min_by_key(|change| change.growth);
        let Some(Change { rewritten, .. }) = best.filter(|change| change.growth < rows(equation) as isize) else {
            return;
        };
        self.system.equations[index] = Sum::default();
        for (user, equation) in rewritten {
            self.system.equations[user] = equation;
            self.note_change(user);
        }
    }

    /// The other users of `wire`, with the solution of equation `index` in its place.
    fn without(&self, wire: Wire, index: usize) -> Option<Change<F>> {
        let (equations, users) = (&self.system.equations, &self.users[wire as usize]);
        let mut terms = equations[index].terms().filter(|term| term.wires().any(|other| other == wire));
        let only_linear = terms.all(|term| term == Term::Linear(wire));
        if !only_linear || self.system.is_public[wire as usize] || users.len() > USERS_MAX {
            return None;
        }
        if users.iter().any(|&user| equations[user].len() > USER_TERMS_MAX) {
            return None;
        }
        let coefficient = equations[index].coefficient(Term::Linear(wire));
        let invert = || coefficient.inverse().expect("the wire is in the equation");
        let scale = -*self.inverses.borrow_mut().entry(coefficient).or_insert_with(invert);
        let others = equations[index].iter().filter(|&(term, _)| term != Term::Linear(wire));
        let solution: Sum<F> = others.map(|(term, coefficient)| (term, scale * coefficient)).collect();
        let (mut growth, mut rewritten) = (0, Vec::new());
        for &user in users.iter().filter(|&&user| user != index) {
            let equation = substitute(&equations[user], wire, &solution)?;
            growth += rows(&equation) as isize - rows(&equations[user]) as isize;
            rewritten.push((user, equation));
        }
        Some(Change { growth, rewritten })
    }

    fn note_change(&mut self, index: usize) {
        self.untried.insert(index);
        for wire in self.system.equations[index].wires() {
            let users = &mut self.users[wire as usize];
            if let Err(at) = users.binary_search(&index) {
                users.insert(at, index);
            }
        }
    }
}

/// `equation` with `solution` for `wire`, if gates can still hold it.
fn substitute<F: PrimeField>(equation: &Sum<F>, wire: Wire, solution: &Sum<F>) -> Option<Sum<F>> {
    let value = |x: Wire| if x == wire { solution.clone() } else { Sum::wire(x) };
    let mut terms = Vec::with_capacity(equation.len() + solution.len());
    for (term, coefficient) in equation.iter() {
        let mut add = |sum: &Sum<F>| terms.extend(sum.iter().map(|(term, k)| (term, coefficient * k)));
        match term {
            _ if term.wires().all(|x| x != wire) => terms.push((term, coefficient)),
            Term::Linear(_) => add(solution),
            Term::Product(x, y) if solution.is_affine() => add(&value(x).times_affine(&value(y))),
            Term::Fifth(_) if solution.varying().is_empty() => {
                add(&Sum::of(Term::One, tutti_circuit::fifth_power(solution.coefficient(Term::One))));
            }
            Term::Fifth(_) => {
                let (x, k) = solution.as_multiple()?;
                add(&Sum::of(Term::Fifth(x), tutti_circuit::fifth_power(k)));
            }
            _ => return None,
        }
    }
    let equation: Sum<F> = terms.into_iter().collect();
    let products = equation.terms().filter(|term| matches!(term, Term::Product(..))).count();
    (products <= 1).then_some(equation)
}
