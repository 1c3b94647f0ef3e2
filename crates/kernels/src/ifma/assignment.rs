//! Runs assignments on sixteen instances at once.
//!
//! A sum of five terms and a constant is below 27 p. So are the loaded values, and so is any product of two such. All
//! are therefore fit to be factors on both curves, and nothing is reduced but to be stored.

use std::array;

use super::field::{Columns, Spread};
use super::modulus::Scalar;
use super::scalars::{Scalars, with_scratch};
use super::vector::{each, ifma};
use crate::interface::assignment::{Assigner, Assignment, Quintic};

/// So many vectors are worked on at once. With one, the multipliers would wait for each product.
const LOCKSTEP: usize = 2;
/// How many of the latest variables stay in lanes, with their fifth powers.
const RECENT: usize = 32;

/// One variable of each instance, carried.
type Value<F> = [Scalars<F>; LOCKSTEP];

pub(crate) struct Polynomials<F>(Vec<Polynomial<F>>);

struct Polynomial<F> {
    /// Those whose coefficient is not zero.
    terms: Vec<(Monomial, Spread<F, 5>)>,
    constant: [u64; 5],
}

/// With the number of the operand, where it has just one.
#[derive(Clone, Copy)]
enum Monomial {
    Linear(usize),
    Fifth(usize),
    Product,
}

impl<F: Scalar> Polynomials<F> {
    pub(crate) fn new(polynomials: &[Quintic<F>]) -> Self {
        use Monomial::*;
        let prepare = |&Quintic { linear, fifth, product, constant }: &Quintic<F>| {
            let monomials = [Linear(0), Linear(1), Fifth(0), Fifth(1), Product];
            let terms = monomials.into_iter().zip([linear[0], linear[1], fifth[0], fifth[1], product]);
            let terms = terms.filter(|(_, coefficient)| !coefficient.is_zero());
            let terms = terms.map(|(monomial, coefficient)| (monomial, Spread::new(coefficient)));
            Polynomial { terms: terms.collect(), constant: constant.to_limbs() }
        };
        Self(polynomials.iter().map(prepare).collect())
    }
}

impl<F: Scalar> Assigner<F> for Polynomials<F> {
    fn run(&self, assignments: &[Assignment], values: &mut [F], variables: usize) {
        for values in values.chunks_mut(8 * LOCKSTEP * variables) {
            // Lanes that are left over repeat the last instance.
            let last_start = values.len() - variables;
            let starts = array::from_fn(|k| array::from_fn(|lane| last_start.min((8 * k + lane) * variables)));
            with_scratch(2 * RECENT * LOCKSTEP, |scratch| {
                let (recent, fifth_powers) = scratch.as_chunks_mut().0.split_at_mut(RECENT);
                let mut instances =
                    Instances { values, variables, starts, places: [Place::Empty; RECENT], recent, fifth_powers };
                for assignment in assignments {
                    // SAFETY: the vector backend is only chosen on a processor that has its features.
                    unsafe { instances.assign(&self.0[assignment.polynomial as usize], assignment) };
                }
            });
        }
    }
}

struct Instances<'a, F> {
    values: &'a mut [F],
    variables: usize,
    /// Where each lane's instance starts in `values`.
    starts: [[usize; 8]; LOCKSTEP],
    /// What `recent` and `fifth_powers` hold. Variable `v` can have only place `v % RECENT`.
    places: [Place; RECENT],
    recent: &'a mut [Value<F>],
    fifth_powers: &'a mut [Value<F>],
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Empty,
    Value(usize),
    ValueAndFifthPower(usize),
}

impl<F: Scalar> Instances<'_, F> {
    ifma! {
        fn assign(&mut self, polynomial: &Polynomial<F>, assignment: &Assignment) {
            let (operands, target) = (assignment.operands.map(|variable| variable as usize), assignment.target as usize);
            assert!(operands[0].max(operands[1]).max(target) < self.variables, "an instance has each variable");
            let mut columns = [Columns::before_clearing(1), Columns::before_clearing(1)];
            for (monomial, coefficient) in &polynomial.terms {
                let value = match *monomial {
                    Monomial::Linear(operand) => self.value(operands[operand]),
                    Monomial::Fifth(operand) => self.fifth_power(operands[operand]),
                    Monomial::Product => multiply(&self.value(operands[0]), &self.value(operands[1])),
                };
                each!(k in 0..LOCKSTEP => columns[k].add_scaled(0, &value[k], coefficient));
            }
            each!(k in 0..LOCKSTEP => columns[k].clear(0));
            let ([first, second], constant) = (columns, Scalars::splat(&polynomial.constant));
            self.store(target, [(first.finish() + constant).carry(), (second.finish() + constant).carry()]);
        }

        fn value(&mut self, variable: usize) -> Value<F> {
            let place = variable % RECENT;
            if self.places[place] != Place::Value(variable) && self.places[place] != Place::ValueAndFifthPower(variable) {
                for (lanes, starts) in self.recent[place].iter_mut().zip(&self.starts) {
                    let mut cells = [&self.values[0]; 8];
                    each!(lane in 0..8 => cells[lane] = &self.values[starts[lane] + variable]);
                    *lanes = Scalars::load_each(cells);
                }
                self.places[place] = Place::Value(variable);
            }
            self.recent[place]
        }

        fn fifth_power(&mut self, variable: usize) -> Value<F> {
            let place = variable % RECENT;
            if self.places[place] != Place::ValueAndFifthPower(variable) {
                let value = self.value(variable);
                let square = multiply(&value, &value);
                self.fifth_powers[place] = multiply(&multiply(&square, &square), &value);
                self.places[place] = Place::ValueAndFifthPower(variable);
            }
            self.fifth_powers[place]
        }

        fn store(&mut self, variable: usize, value: Value<F>) {
            self.places[variable % RECENT] = Place::Value(variable);
            self.recent[variable % RECENT] = value;
            for (lanes, starts) in value.iter().zip(&self.starts) {
                let cells = lanes.to_array();
                each!(lane in 0..8 => self.values[starts[lane] + variable] = cells[lane]);
            }
        }
    }
}

ifma! {
    #[inline(never)]
    fn multiply<F: Scalar>(a: &Value<F>, b: &Value<F>) -> Value<F> {
        [(a[0] * b[0]).carry(), (a[1] * b[1]).carry()]
    }
}
