//! Soundness by exhaustion. In a field of 7 elements every assignment can be tried, so the statements that the rows
//! allow can be compared with those that the constraints allow. Coefficients cancel often there, too.

use std::collections::BTreeSet;

use ark_ff::{AdditiveGroup, Field, Fp64, MontBackend, MontConfig};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_circuit::{Row, Template};

use super::*;
use crate::sum::Term;

#[derive(MontConfig)]
#[modulus = "7"]
#[generator = "3"]
pub(crate) struct SmallConfig;
pub(crate) type Small = Fp64<MontBackend<SmallConfig, 1>>;

#[test]
fn rows_allow_exactly_the_statements_that_the_constraints_allow() {
    let (mut fifths, mut shortened, mut telling) = (0, 0, 0);
    for seed in 0..3000 {
        let (constraints, wires, public) = Maker::new(seed).circuit();
        let (program, wiring) = lower(&constraints, wires, &public);
        let mut expected = BTreeSet::new();
        let last_wire = |c: &Constraint<_>| [&c.a, &c.b, &c.c].into_iter().flat_map(Sum::wires).max().unwrap_or(0);
        let checks: Vec<Check> =
            constraints.iter().map(|c| (last_wire(c), Box::new(|w: &[_]| c.holds(w)) as _)).collect();
        search(&mut vec![Small::ONE], wires, &checks, &mut |witness| {
            let mut values = vec![Small::ZERO; program.template().variables as usize];
            wiring.assign(witness.to_vec(), &mut values);
            assert_eq!(program.solve(&mut values), Ok(()), "seed {seed}: a witness was lost");
            expected.insert(public.map(|wire| witness[wire as usize]).to_vec());
        });
        assert_eq!(statements(program.template(), public.len()), expected, "seed {seed}");

        fifths += usize::from(!program.template().is_plain());
        telling += usize::from((1..7usize.pow(3)).contains(&expected.len()));
        let mut system = import::import(&constraints, wires, &public);
        eliminate::eliminate(&mut system);
        let before = system.equations.clone();
        shorten::shorten(&mut system);
        shortened += usize::from(system.equations != before);
    }
    assert!(fifths > 500 && shortened > 100 && telling > 1500, "too easy: {fifths}, {shortened}, {telling}");
}

#[test]
fn the_count_of_rows_is_the_number_emitted() {
    for seed in 0..1000 {
        let (constraints, wires, public) = Maker::new(seed).circuit();
        let mut system = import::import(&constraints, wires, &public);
        eliminate::eliminate(&mut system);
        let expected: usize = system.equations.iter().map(emit::rows).sum();
        assert_eq!(emit::emit(system, &[]).0.template().rows.len(), expected, "seed {seed}");
    }
}

/// The values of the public variables for which the rows can be satisfied.
pub(crate) fn statements(template: &Template<Small>, public: usize) -> BTreeSet<Vec<Small>> {
    let check = |row: &Row| -> Check {
        let row = *row;
        (row.wires.into_iter().max().unwrap(), Box::new(move |values: &[_]| holds(template, &row, values)))
    };
    let checks: Vec<_> = template.rows.iter().map(check).collect();
    let mut found = BTreeSet::new();
    search(&mut vec![Small::ZERO], template.variables, &checks, &mut |values| {
        found.insert(values[1..=public].to_vec());
    });
    found
}

fn holds(template: &Template<Small>, row: &Row, values: &[Small]) -> bool {
    template.gates[row.gate as usize].evaluate(row.wires.map(|variable| values[variable as usize])) == Small::ZERO
}

/// A condition, with the last value that it reads.
type Check<'a> = (u32, Box<dyn Fn(&[Small]) -> bool + 'a>);

/// Visits every way to extend `values` to `length` that passes all checks.
fn search(values: &mut Vec<Small>, length: u32, checks: &[Check], visit: &mut dyn FnMut(&[Small])) {
    if checks.iter().any(|(last, holds)| *last as usize == values.len() - 1 && !holds(values)) {
        return;
    }
    if values.len() == length as usize {
        return visit(values);
    }
    for value in 0..7 {
        values.push(value.into());
        search(values, length, checks, visit);
        values.pop();
    }
}

/// Makes random circuits that are rich in what the passes look for, and in near misses.
struct Maker {
    rng: ChaCha8Rng,
    wires: u32,
    /// The wires that later constraints mostly draw from.
    live: Vec<Wire>,
    constraints: Vec<Constraint<Small>>,
}

impl Maker {
    fn new(seed: u64) -> Self {
        Maker { rng: ChaCha8Rng::seed_from_u64(seed), wires: 4, live: vec![1, 2, 3], constraints: Vec::new() }
    }

    /// The constraints, the count of wires, and the public ones.
    fn circuit(mut self) -> (Vec<Constraint<Small>>, u32, [Wire; 3]) {
        for _ in 0..self.rng.random_range(1..7) {
            let (a, b) = (self.sum(), self.sum());
            let result = match self.rng.random_range(0..10) {
                0..3 => self.define(&a, &Sum::of(Term::One, Small::ONE)),
                3..5 => self.define(&a, &b),
                kind => {
                    let square = Sum::wire(self.define(&a, &a));
                    let fourth = Sum::wire(self.define(&square, &square));
                    self.define(&fourth, if kind == 5 { &b } else { &a })
                }
            };
            self.live.push(result);
        }
        for _ in 0..self.rng.random_range(1..4) {
            let a = if self.rng.random_bool(0.3) { self.sum() } else { Sum::default() };
            let constraint = Constraint { a, b: self.sum(), c: self.sum() };
            self.constraints.push(constraint);
        }
        (self.constraints, self.wires, [1, 2, self.rng.random_range(3..self.wires)])
    }

    /// A new wire that is a multiple of `a·b`.
    fn define(&mut self, a: &Sum<Small>, b: &Sum<Small>) -> Wire {
        let [a, b, c] = [a, b, &Sum::wire(self.wires)].map(|sum| sum.times(self.rng.random_range(1..7).into()));
        let (a, b) = if self.rng.random() { (a, b) } else { (b, a) };
        self.constraints.push(Constraint { a, b, c });
        self.wires += 1;
        self.wires - 1
    }

    fn sum(&mut self) -> Sum<Small> {
        let count = self.rng.random_range(1..6);
        let term = |_| {
            let term = match self.rng.random_range(0..20) {
                0..3 => Term::One,
                3 => Term::Linear(self.rng.random_range(1..self.wires)),
                _ => Term::Linear(self.live[self.rng.random_range(0..self.live.len())]),
            };
            (term, self.rng.random_range(1..7).into())
        };
        (0..count).map(term).collect()
    }
}
