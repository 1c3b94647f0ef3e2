//! The order in which a step's constraints give its wires. It looks at no values.
//!
//! A division may meet a zero and send its step to the wasm, so one is planned only when nothing else is left.
//! A poor plan costs time, and never a wrong witness.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ark_ff::PrimeField;
use rustc_hash::FxHashMap;

use super::{Action, Constraints, IfZero, Scaled, Solver};
use crate::encoding::{Numbering, Stored};
use crate::run::Constraint;
use crate::sum::{Sum, Term, Wire};

impl<F: PrimeField> Solver<F> {
    /// The plan for a circuit whose outputs are the wires between 0 and its `inputs`. `None` if the constraints do not
    /// give all the outputs, and every wire that they read.
    pub fn new(constraints: &Constraints<F>, wires: u32, inputs: Range<Wire>) -> Option<Self> {
        let mut planner = Planner::new(constraints, wires, inputs.start);
        inputs.clone().for_each(|wire| planner.learn(wire));
        let mut actions = Vec::new();
        while let Some(action) = planner.next_action() {
            action.wires().for_each(|wire| planner.learn(wire));
            actions.push(action);
        }
        let is_needed = |&wire: &Wire| wire < inputs.start || !planner.users[wire as usize].is_empty();
        let is_complete = (1..wires).filter(is_needed).all(|wire| planner.is_known[wire as usize]);
        let inverse = |k: &F| Stored(k.inverse().expect("no coefficient is zero"));
        let scales = planner.coefficients.items.iter().map(inverse).collect();
        is_complete.then_some(Solver { wires, first_input: inputs.start, actions, scales, cones: Default::default() })
    }
}

/// How likely a division is to send its step to the wasm.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Risk {
    None,
    /// No product gives the wire, so the circuit's author most likely divided too.
    Low,
    /// The division would run a product backwards, or find a factor of zero. Such a divisor is often a switch.
    High,
}

struct Planner<'a, F> {
    constraints: &'a Constraints<F>,
    first_input: Wire,
    /// For each wire, the constraints that have it.
    users: Vec<Vec<u32>>,
    is_known: Vec<bool>,
    /// Whether a constraint confines the wire to 0 and 1.
    is_bit: Vec<bool>,
    /// For each constraint.
    unknowns: Vec<Unknowns>,
    /// Constraints that had one unknown wire when they were queued, and those that had only unknown bits.
    single: Vec<u32>,
    of_bits: VecDeque<u32>,
    /// By their risk and their constraint.
    divisions: BTreeMap<(Risk, u32), (Wire, IfZero)>,
    /// Those whose inverses are the solver's scales.
    coefficients: Numbering<F>,
    /// The exponent of each power of two that the coefficients of two bits can differ by.
    exponents: FxHashMap<F, i32>,
}

#[derive(Clone, Copy, Default)]
struct Unknowns {
    bits: u32,
    others: u32,
    is_queued_for_bits: bool,
}

impl<'a, F: PrimeField> Planner<'a, F> {
    fn new(constraints: &'a Constraints<F>, wires: u32, first_input: Wire) -> Self {
        let mut users = vec![Vec::new(); wires as usize];
        let mut is_bit = vec![false; wires as usize];
        for position in 0..constraints.len() {
            let wires = constraints.wires(position);
            wires.iter().for_each(|&wire| users[wire as usize].push(position));
            if let [wire] = wires[..] {
                is_bit[wire as usize] |= confines_to_a_bit(&constraints.get(position), wire);
            }
        }
        let mut unknowns = vec![Unknowns::default(); constraints.len() as usize];
        for (users, &is_bit) in users.iter().zip(&is_bit) {
            users.iter().for_each(|&user| *unknowns[user as usize].count(is_bit) += 1);
        }
        let mut planner = Planner {
            constraints,
            first_input,
            users,
            is_known: vec![false; wires as usize],
            is_bit,
            unknowns,
            single: Vec::new(),
            of_bits: VecDeque::new(),
            divisions: BTreeMap::new(),
            coefficients: Numbering::new(),
            exponents: exponents(),
        };
        (0..constraints.len()).for_each(|position| planner.consider(position));
        planner
    }

    fn learn(&mut self, wire: Wire) {
        self.is_known[wire as usize] = true;
        for index in 0..self.users[wire as usize].len() {
            let user = self.users[wire as usize][index];
            *self.unknowns[user as usize].count(self.is_bit[wire as usize]) -= 1;
            self.consider(user);
        }
    }

    fn consider(&mut self, position: u32) {
        let Unknowns { bits, others, is_queued_for_bits } = &mut self.unknowns[position as usize];
        if *bits + *others == 1 {
            self.single.push(position);
        } else if *bits > 1 && *others == 0 && !std::mem::replace(is_queued_for_bits, true) {
            self.of_bits.push_back(position);
        }
    }

    fn next_action(&mut self) -> Option<Action> {
        // The latest first, so that an action mostly reads what the one before it wrote.
        while let Some(position) = self.single.pop() {
            if let Some(action) = self.linear_or_queue_division(position) {
                return Some(action);
            }
        }
        while let Some(position) = self.of_bits.pop_front() {
            self.unknowns[position as usize].is_queued_for_bits = false;
            if let Some(action) = self.bits(position) {
                return Some(action);
            }
        }
        let mut divisions = std::iter::from_fn(|| self.divisions.pop_first());
        let ((_, constraint), (wire, if_zero)) = divisions.find(|(_, (wire, _))| !self.is_known[*wire as usize])?;
        Some(Action::Divide { wire, constraint, if_zero })
    }

    fn linear_or_queue_division(&mut self, position: u32) -> Option<Action> {
        let Constraint { a, b, c } = self.constraints.get(position);
        let wire = [&a, &b, &c].into_iter().flat_map(|sum| self.unknown_in(sum)).next()?.0;
        let factor = match [&a, &b].map(|sum| has(sum, wire)) {
            [false, false] => {
                return Some(Action::Linear { wire, value: self.scaled(position, coefficient(&c, wire)) });
            }
            [true, true] => return None,
            [true, false] => b,
            [false, true] => a,
        };
        let users = &self.users[wire as usize];
        let is_unread = users.len() == 1 && wire >= self.first_input;
        let is_a_product = users.iter().any(|&user| {
            let Constraint { a, b, .. } = self.constraints.get(user);
            !a.is_zero() && !has(&a, wire) && !has(&b, wire)
        });
        let (risk, if_zero) = match (!has(&c, wire)).then(|| self.linear_without(&factor, wire)).flatten() {
            Some(value) => (Risk::None, IfZero::Linear(value)),
            None if is_unread => (Risk::None, IfZero::Unread),
            None if is_a_product || c.is_zero() => (Risk::High, IfZero::Unknown),
            None => (Risk::Low, IfZero::Unknown),
        };
        self.divisions.insert((risk, position), (wire, if_zero));
        None
    }

    /// The wire's value by a constraint that has no other unknown once `factor` is zero.
    fn linear_without(&mut self, factor: &Sum<F>, wire: Wire) -> Option<Scaled> {
        let is_multiple =
            |sum: &Sum<F>| !sum.is_zero() && sum.terms().eq(factor.terms()) && sum.factored().1 == factor.factored().1;
        let (position, k) = self.users[wire as usize].iter().find_map(|&user| {
            let Constraint { a, b, c } = self.constraints.get(user);
            let is_only_unknown = self.unknown_in(&c).map(|(unknown, _)| unknown).eq([wire]);
            (is_only_unknown && (is_multiple(&a) || is_multiple(&b))).then(|| (user, coefficient(&c, wire)))
        })?;
        Some(self.scaled(position, k))
    }

    /// Splits a sum into bits, if their coefficients are distinct powers of two, times one number.
    fn bits(&mut self, position: u32) -> Option<Action> {
        let Constraint { a, b, c } = self.constraints.get(position);
        if self.unknown_in(&a).chain(self.unknown_in(&b)).next().is_some() {
            return None;
        }
        let scale = self.unknown_in(&c).next()?.1.inverse()?;
        let by_exponent = self.unknown_in(&c).map(|(wire, k)| Some((*self.exponents.get(&(k * scale))?, (wire, k))));
        let by_exponent: BTreeMap<_, _> = by_exponent.collect::<Option<_>>()?;
        let (&lowest, &(_, unit)) = by_exponent.first_key_value()?;
        let places = by_exponent.last_key_value()?.0.abs_diff(lowest) + 1;
        if by_exponent.len() < self.unknown_in(&c).count() || places > F::MODULUS_BIT_SIZE {
            return None;
        }
        let places = by_exponent.iter().map(|(exponent, &(wire, _))| (wire, (exponent - lowest) as u8)).collect();
        Some(Action::Bits { sum: self.scaled(position, unit), places })
    }

    /// The value of an unknown that has this coefficient in the constraint's `c`.
    fn scaled(&mut self, constraint: u32, coefficient: F) -> Scaled {
        Scaled { constraint, scale: self.coefficients.number(coefficient) }
    }

    fn unknown_in(&self, sum: &Sum<F>) -> impl Iterator<Item = (Wire, F)> {
        let with_wires = sum.iter().filter_map(|(term, k)| Some((term.wires().next()?, k)));
        with_wires.filter(|&(wire, _)| !self.is_known[wire as usize])
    }
}

impl Unknowns {
    fn count(&mut self, is_bit: bool) -> &mut u32 {
        if is_bit { &mut self.bits } else { &mut self.others }
    }
}

fn coefficient<F: PrimeField>(sum: &Sum<F>, wire: Wire) -> F {
    sum.coefficient(Term::Linear(wire))
}

fn has<F: PrimeField>(sum: &Sum<F>, wire: Wire) -> bool {
    !coefficient(sum, wire).is_zero()
}

/// Whether a constraint with only this wire is quadratic, with the roots 0 and 1.
fn confines_to_a_bit<F: PrimeField>(Constraint { a, b, c }: &Constraint<F>, wire: Wire) -> bool {
    let holds_at = |x: F| {
        let [a, b, c] = [a, b, c].map(|sum| sum.coefficient(Term::One) + coefficient(sum, wire) * x);
        a * b == c
    };
    has(a, wire) && has(b, wire) && holds_at(F::ZERO) && holds_at(F::ONE)
}

fn exponents<F: PrimeField>() -> FxHashMap<F, i32> {
    let powers = |base: F| std::iter::successors(Some(F::ONE), move |&power| Some(power * base));
    let two = F::from(2u8);
    let rising = powers(two).zip(0..F::MODULUS_BIT_SIZE as i32);
    let falling = powers(two.inverse().expect("the order is odd")).zip(0..F::MODULUS_BIT_SIZE as i32);
    falling.map(|(power, exponent)| (power, -exponent)).chain(rising).collect()
}
