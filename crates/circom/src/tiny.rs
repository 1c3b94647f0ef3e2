//! For tests by exhaustion. In a field of 7 elements every assignment can be tried, so the statements that some rows
//! allow can be compared with those that the constraints allow. Coefficients cancel often there, too.

use std::collections::BTreeSet;

use ark_ff::{AdditiveGroup, Field, Fp64, MontBackend, MontConfig};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_circuit::{Gate, Variable};

use crate::run::Constraint;
use crate::sum::{Sum, Term, Wire};

#[derive(MontConfig)]
#[modulus = "7"]
#[generator = "3"]
pub(crate) struct TinyConfig;
pub(crate) type Tiny = Fp64<MontBackend<TinyConfig, 1>>;

/// The values of the public inputs that can be proven.
pub(crate) type Statements = BTreeSet<Vec<Tiny>>;

/// Wires 1 to `public` are public.
#[derive(Clone, Debug)]
pub(crate) struct TinyR1cs {
    pub constraints: Vec<Constraint<Tiny>>,
    pub wires: u32,
    pub public: u32,
}

impl TinyR1cs {
    /// Products, S-boxes and near misses of them, wired at random.
    pub fn tangled(seed: u64) -> Self {
        let mut maker = Maker::new(seed);
        for _ in 0..maker.rng.random_range(1..7) {
            let a = maker.sum();
            let b = maker.sum();
            let result = match maker.rng.random_range(0..10) {
                0..3 => maker.linear(&a),
                3..5 => maker.define(&a, &b),
                5 => maker.power(&a, &b),
                _ => maker.power(&a, &a),
            };
            maker.live.push(result);
        }
        let count = maker.rng.random_range(1..4);
        maker.finish(count)
    }

    /// A hash like Poseidon, with linear layers between S-boxes, which is what the pass `shorten` rewrites. Now and then
    /// a wire between the layers is multiplied or made public, and then must not be removed.
    pub fn hash(seed: u64) -> Self {
        let mut maker = Maker::new(seed);
        let mut state = maker.live.clone();
        for _ in 0..maker.rng.random_range(2..6) {
            let first = Sum::wire(state[0]);
            state[0] = maker.power(&first, &first);
            maker.live = state.clone();
            for wire in &mut state {
                let mixed = maker.mix();
                *wire = maker.linear(&mixed);
            }
        }
        maker.live = state;
        for _ in 0..maker.rng.random_range(0..3) {
            let [a, b] = [(); 2].map(|()| Sum::wire(maker.rng.random_range(1..maker.wires)));
            let product = maker.define(&a, &b);
            maker.live.push(product);
        }
        let count = maker.rng.random_range(1..3);
        maker.finish(count)
    }

    /// What no compiler writes: a few wires, in constraints that define a wire twice or by itself, or have empty sums.
    pub fn lawless(seed: u64, wires: u32, public: u32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut constraints = Vec::new();
        for _ in 0..rng.random_range(1..wires) {
            let mut sum = || -> Sum<Tiny> {
                let count = [0, 1, 1, 1, 1, 2, 2, 3, 5][rng.random_range(0..9)];
                let term = |_| {
                    let wire = rng.random_range(0..wires);
                    (if wire == 0 { Term::One } else { Term::Linear(wire) }, rng.random_range(1..7).into())
                };
                (0..count).map(term).collect()
            };
            let [a, b, c] = [sum(), sum(), sum()];
            let [square, fourth] = [(); 2].map(|()| Sum::wire(rng.random_range(public + 1..wires)));
            if rng.random_bool(0.3) {
                constraints.push(Constraint { a: a.clone(), b: a.times(3.into()), c: square.clone() });
                constraints.push(Constraint { a: square.clone(), b: square, c: fourth.clone() });
                constraints.push(Constraint { a: fourth, b: a, c });
            } else {
                constraints.push(Constraint { a, b, c });
            }
        }
        // A wire that is in no constraint would be left out of the search.
        let mention = |wire| Constraint { a: Sum::wire(wire), b: Sum::default(), c: Sum::default() };
        constraints.extend((1..=public).map(mention));
        TinyR1cs { constraints, wires, public }
    }

    /// Every assignment of the wires that satisfies the constraints.
    pub fn witnesses(&self) -> Vec<Vec<Tiny>> {
        let check = |Constraint { a, b, c }: &Constraint<Tiny>| -> Check {
            let [a, b, c] = [a.clone(), b.clone(), c.clone()];
            let reads = [&a, &b, &c].into_iter().flat_map(Sum::wires).collect();
            (reads, Box::new(move |wires| a.evaluate(wires) * b.evaluate(wires) == c.evaluate(wires)))
        };
        solutions(self.wires, Tiny::ONE, self.constraints.iter().map(check).collect())
    }

    pub fn statements(&self) -> Statements {
        self.witnesses().iter().map(|wires| wires[1..=self.public as usize].to_vec()).collect()
    }
}

/// The values of `public` for which the rows can be satisfied.
pub(crate) fn statements(rows: &[(Gate<Tiny>, [Variable; 3])], public: &[Variable]) -> Statements {
    let check = |&(gate, wires): &(Gate<Tiny>, [Variable; 3])| -> Check {
        (wires.to_vec(), Box::new(move |values| gate.evaluate(wires.map(|v| values[v as usize])) == Tiny::ZERO))
    };
    // A public variable may be in no row, and is then free.
    let checks = rows.iter().map(check).chain(public.iter().map(|&v| (vec![v], Box::new(|_: &[_]| true) as _)));
    let count = 1 + rows.iter().flat_map(|row| row.1).chain(public.iter().copied()).max().unwrap_or(0);
    let project = |values: &Vec<Tiny>| public.iter().map(|&variable| values[variable as usize]).collect();
    solutions(count, Tiny::ZERO, checks.collect()).iter().map(project).collect()
}

/// The values that a condition reads, and the condition.
type Check = (Vec<u32>, Box<dyn Fn(&[Tiny]) -> bool>);

/// All the ways to pass every check, with value 0 fixed. Values that no check reads stay as it is.
fn solutions(count: u32, value_0: Tiny, mut checks: Vec<Check>) -> Vec<Vec<Tiny>> {
    let mut is_chosen = vec![false; count as usize];
    is_chosen[0] = true;
    let open = |check: &Check, is_chosen: &[bool]| -> BTreeSet<u32> {
        check.0.iter().copied().filter(|&index| !is_chosen[index as usize]).collect()
    };
    // Taking the check with the fewest open values first keeps the search narrow.
    let mut moves = Vec::new();
    while let Some(next) = (0..checks.len()).min_by_key(|&index| open(&checks[index], &is_chosen).len()) {
        let check = checks.remove(next);
        for index in open(&check, &is_chosen) {
            is_chosen[index as usize] = true;
            moves.push(Move::Choose(index));
        }
        moves.push(Move::Require(check));
    }
    let mut found = Vec::new();
    search(&moves, &mut vec![value_0; count as usize], &mut found);
    found
}

enum Move {
    Choose(u32),
    Require(Check),
}

fn search(moves: &[Move], values: &mut Vec<Tiny>, found: &mut Vec<Vec<Tiny>>) {
    match moves.split_first() {
        None => found.push(values.clone()),
        Some((Move::Require((_, holds)), rest)) if holds(values) => search(rest, values, found),
        Some((Move::Require(_), _)) => {}
        Some((&Move::Choose(index), rest)) => {
            for value in 0..7u8 {
                values[index as usize] = value.into();
                search(rest, values, found);
            }
        }
    }
}

struct Maker {
    rng: ChaCha8Rng,
    wires: u32,
    /// The wires that later constraints mostly draw from.
    live: Vec<Wire>,
    constraints: Vec<Constraint<Tiny>>,
}

impl Maker {
    fn new(seed: u64) -> Self {
        Maker { rng: ChaCha8Rng::seed_from_u64(seed), wires: 4, live: vec![1, 2, 3], constraints: Vec::new() }
    }

    /// Adds constraints that define nothing, and makes any one wire public beside the first two.
    fn finish(mut self, more_constraints: usize) -> TinyR1cs {
        for _ in 0..more_constraints {
            let a = if self.rng.random_bool(0.3) { self.sum() } else { Sum::default() };
            let constraint = Constraint { a, b: self.sum(), c: self.sum() };
            self.constraints.push(constraint);
        }
        if self.rng.random_bool(0.3) {
            let wire = Sum::wire(self.rng.random_range(1..self.wires));
            let [a, b] =
                [(); 2].map(|()| wire.plus(self.rng.random_range(0..7).into(), &Sum::of(Term::One, Tiny::ONE)));
            self.constraints.push(Constraint { a, b, c: Sum::default() });
        }
        // A wire that is in no constraint would be left out of the search.
        for wire in 1..4 {
            self.define(&Sum::wire(wire), &Sum::wire(wire));
        }
        let third = self.rng.random_range(3..self.wires);
        let swap = |sum: &Sum<Tiny>| sum.renamed(|w| if w == third || w == 3 { third + 3 - w } else { w });
        let swapped = |Constraint { a, b, c }: &_| Constraint { a: swap(a), b: swap(b), c: swap(c) };
        TinyR1cs { constraints: self.constraints.iter().map(swapped).collect(), wires: self.wires, public: 3 }
    }

    /// A new wire that is a multiple of `a⁴·b`.
    fn power(&mut self, a: &Sum<Tiny>, b: &Sum<Tiny>) -> Wire {
        let square = Sum::wire(self.define(a, a));
        let fourth = Sum::wire(self.define(&square, &square));
        self.define(&fourth, b)
    }

    fn linear(&mut self, sum: &Sum<Tiny>) -> Wire {
        self.define(sum, &Sum::of(Term::One, Tiny::ONE))
    }

    /// A new wire that is a multiple of `a·b`.
    fn define(&mut self, a: &Sum<Tiny>, b: &Sum<Tiny>) -> Wire {
        let mut sums = [a, b, &Sum::wire(self.wires)].map(|sum| sum.times(self.rng.random_range(1..7).into()));
        sums.swap(0, self.rng.random_range(0..2));
        let [a, b, c] = sums;
        self.constraints.push(Constraint { a, b, c });
        self.wires += 1;
        self.wires - 1
    }

    /// All the live wires and a constant, with weights that are not zero.
    fn mix(&mut self) -> Sum<Tiny> {
        let terms = self.live.iter().map(|&wire| Term::Linear(wire)).chain([Term::One]);
        terms.map(|term| (term, self.rng.random_range(1..7).into())).collect()
    }

    fn sum(&mut self) -> Sum<Tiny> {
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
