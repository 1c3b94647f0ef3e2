//! Turns each constraint into an equation, and each `x², x⁴, x⁵` into one fifth power.

use std::collections::HashMap;

use ark_ff::PrimeField;

use super::System;
use crate::run::Constraint;
use crate::sum::{Sum, Term, Wire};

pub(super) fn import<F: PrimeField>(constraints: &[Constraint<F>], is_public: Vec<bool>) -> System<F> {
    let powers = Powers::new(constraints, &is_public);
    let fifths: Vec<_> = constraints.iter().map(|constraint| powers.fifth(constraint)).collect();
    let mut absorbed = vec![false; constraints.len()];
    fifths.iter().flatten().flat_map(|fifth| fifth.squarings).for_each(|index| absorbed[index] = true);

    let system = System { equations: Vec::new(), is_public, factors: Vec::new() };
    let mut importer = Importer { system, names: HashMap::new() };
    for ((constraint, fifth), absorbed) in constraints.iter().zip(fifths).zip(absorbed) {
        let equation = match fifth {
            _ if absorbed => continue,
            Some(fifth) => importer.fifth_power(fifth).plus(-F::ONE, &constraint.c),
            None => importer.product(constraint),
        };
        importer.system.equations.push(equation);
    }
    importer.system
}

struct Importer<F> {
    system: System<F>,
    /// The wire of each factor, so that equal factors share their rows.
    names: HashMap<Sum<F>, Wire>,
}

impl<F: PrimeField> Importer<F> {
    /// `a·b - c`.
    fn product(&mut self, Constraint { a, b, c }: &Constraint<F>) -> Sum<F> {
        let mut rest = c.times(-F::ONE);
        for (constant, other) in [(a, b), (b, a)] {
            if constant.varying().is_empty() {
                return rest.plus(constant.coefficient(Term::One), other);
            }
        }
        let (a, b) = (self.affine(a, &mut rest), self.affine(b, &mut rest));
        a.times_affine(&b).plus(F::ONE, &rest)
    }

    /// A factor as `k·x + c`. The rest of its equation often repeats it, as in a three-way XOR, and then uses `x` too.
    fn affine(&mut self, factor: &Sum<F>, rest: &mut Sum<F>) -> Sum<F> {
        if factor.is_affine() {
            return factor.clone();
        }
        let (k, monic) = factor.varying().iter().copied().collect::<Sum<F>>().factored();
        let x = Sum::wire(self.name(&monic));
        let shorter = rest.cancel(monic.varying()[0].0, &monic.plus(-F::ONE, &x));
        if shorter.len() < rest.len() {
            *rest = shorter;
        }
        Sum::of(Term::One, factor.coefficient(Term::One)).plus(k, &x)
    }

    fn fifth_power(&mut self, fifth: Fifth<F>) -> Sum<F> {
        Sum::of(Term::Fifth(self.name(&fifth.base)), fifth.coefficient)
    }

    /// A wire that equals a monic sum.
    fn name(&mut self, monic: &Sum<F>) -> Wire {
        if let Some((wire, _)) = monic.as_multiple() {
            return wire;
        }
        *self.names.entry(monic.clone()).or_insert_with(|| {
            let wire = self.system.is_public.len() as Wire;
            self.system.is_public.push(false);
            self.system.factors.push(monic.clone());
            self.system.equations.push(monic.plus(-F::ONE, &Sum::wire(wire)));
            wire
        })
    }
}

/// A constraint's `a·b` is `coefficient·base⁵`, by two other constraints that do nothing else.
struct Fifth<F> {
    coefficient: F,
    base: Sum<F>,
    squarings: [usize; 2],
}

/// A wire is `coefficient·base²`, by the constraint at `index`.
struct Square<F> {
    coefficient: F,
    base: Sum<F>,
    index: usize,
}

struct Powers<'a, F> {
    constraints: &'a [Constraint<F>],
    is_public: &'a [bool],
    /// How many sums hold each wire.
    mentions: Vec<u32>,
    /// For each wire, a constraint whose right side is a multiple of it.
    definitions: Vec<Option<usize>>,
}

impl<'a, F: PrimeField> Powers<'a, F> {
    fn new(constraints: &'a [Constraint<F>], is_public: &'a [bool]) -> Self {
        let (mut mentions, mut definitions) = (vec![0; is_public.len()], vec![None; is_public.len()]);
        for (index, Constraint { a, b, c }) in constraints.iter().enumerate() {
            [a, b, c].into_iter().flat_map(Sum::wires).for_each(|wire| mentions[wire as usize] += 1);
            if let Some((wire, _)) = c.as_multiple() {
                definitions[wire as usize] = Some(index);
            }
        }
        Powers { constraints, is_public, mentions, definitions }
    }

    /// The counts of mentions leave `x²` and `x⁴` no other use, so they can go. They also keep a constraint from being
    /// in two such triples.
    fn fifth(&self, Constraint { a, b, .. }: &Constraint<F>) -> Option<Fifth<F>> {
        [(a, b), (b, a)].into_iter().find_map(|(fourth, first)| {
            let (fourth, k) = fourth.as_multiple()?;
            let outer = self.square(fourth, 2)?;
            let inner = self.square(outer.base.as_multiple()?.0, 3)?;
            let (j, base) = (!first.is_zero()).then(|| first.factored())?;
            let coefficient = j * k * outer.coefficient * inner.coefficient.square();
            (base == inner.base).then_some(Fifth { coefficient, base, squarings: [inner.index, outer.index] })
        })
    }

    fn square(&self, wire: Wire, mentions: u32) -> Option<Square<F>> {
        if self.is_public[wire as usize] || self.mentions[wire as usize] != mentions {
            return None;
        }
        let index = self.definitions[wire as usize]?;
        let Constraint { a, b, c } = &self.constraints[index];
        if a.varying().is_empty() || !a.terms().eq(b.terms()) {
            return None;
        }
        let ((j, base), (k, other)) = (a.factored(), b.factored());
        (base == other).then(|| Square { coefficient: j * k / c.coefficient(Term::Linear(wire)), base, index })
    }
}
