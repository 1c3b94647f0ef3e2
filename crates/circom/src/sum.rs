//! Sparse sums of the terms that a gate can hold.

use ark_ff::PrimeField;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::Stored;

/// A value of the R1CS, or one that lowering adds after those. Wire 0 is the constant 1.
pub(crate) type Wire = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Term {
    Linear(Wire),
    Fifth(Wire),
    /// The lower wire comes first.
    Product(Wire, Wire),
    One,
}

impl Term {
    pub fn product(x: Wire, y: Wire) -> Self {
        Term::Product(x.min(y), x.max(y))
    }

    pub fn wires(self) -> impl Iterator<Item = Wire> {
        let wires = match self {
            Term::Linear(x) | Term::Fifth(x) => [Some(x), None],
            Term::Product(x, y) => [Some(x), Some(y)],
            Term::One => [None, None],
        };
        wires.into_iter().flatten()
    }

    fn renamed(self, mut name: impl FnMut(Wire) -> Wire) -> Self {
        match self {
            Term::Linear(x) => Term::Linear(name(x)),
            Term::Fifth(x) => Term::Fifth(name(x)),
            Term::Product(x, y) => Term::product(name(x), name(y)),
            Term::One => Term::One,
        }
    }

    fn evaluate<F: PrimeField>(self, wires: &[F]) -> F {
        match self {
            Term::Linear(x) => wires[x as usize],
            Term::Fifth(x) => tutti_circuit::fifth_power(wires[x as usize]),
            Term::Product(x, y) => wires[x as usize] * wires[y as usize],
            Term::One => F::ONE,
        }
    }
}

/// Terms in rising order, each once, with coefficients that are not zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Sum<F>(Vec<(Term, F)>);

impl<F: PrimeField> FromIterator<(Term, F)> for Sum<F> {
    fn from_iter<I: IntoIterator<Item = (Term, F)>>(terms: I) -> Self {
        let mut terms: Vec<_> = terms.into_iter().collect();
        // The stable sort merges sorted runs in linear time, and most callers chain two sums.
        terms.sort_by_key(|&(term, _)| term);
        terms.dedup_by(|next, kept| {
            if next.0 == kept.0 {
                kept.1 += next.1;
            }
            next.0 == kept.0
        });
        terms.retain(|(_, coefficient)| !coefficient.is_zero());
        Sum(terms)
    }
}

impl<F: PrimeField> Serialize for Sum<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|&(term, coefficient)| (term, Stored(coefficient))))
    }
}

impl<'de, F: PrimeField> Deserialize<'de> for Sum<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let terms = Vec::<(Term, Stored<F>)>::deserialize(deserializer)?;
        Ok(Sum(terms.into_iter().map(|(term, Stored(coefficient))| (term, coefficient)).collect()))
    }
}

impl<F: PrimeField> Sum<F> {
    pub fn of(term: Term, coefficient: F) -> Self {
        Sum::from_iter([(term, coefficient)])
    }

    pub fn wire(wire: Wire) -> Self {
        Sum::of(Term::Linear(wire), F::ONE)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_zero(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Term, F)> {
        self.0.iter().copied()
    }

    pub fn terms(&self) -> impl Iterator<Item = Term> {
        self.0.iter().map(|&(term, _)| term)
    }

    /// Every mention of a wire.
    pub fn wires(&self) -> impl Iterator<Item = Wire> {
        self.terms().flat_map(Term::wires)
    }

    pub fn coefficient(&self, term: Term) -> F {
        self.0.binary_search_by_key(&term, |&(term, _)| term).map_or(F::ZERO, |at| self.0[at].1)
    }

    /// The terms but the constant.
    pub fn varying(&self) -> &[(Term, F)] {
        match self.0.split_last() {
            Some(((Term::One, _), varying)) => varying,
            _ => &self.0,
        }
    }

    /// `(x, k)`, if the sum is `k·x`.
    pub fn as_multiple(&self) -> Option<(Wire, F)> {
        match self.0[..] {
            [(Term::Linear(x), k)] => Some((x, k)),
            _ => None,
        }
    }

    /// Whether the sum is `k·x + c`, where `k` may be 0.
    pub fn is_affine(&self) -> bool {
        matches!(self.varying(), [] | [(Term::Linear(_), _)])
    }

    /// The same sum over other wires.
    pub fn renamed(&self, mut name: impl FnMut(Wire) -> Wire) -> Self {
        self.iter().map(|(term, coefficient)| (term.renamed(&mut name), coefficient)).collect()
    }

    /// `self + k·other`.
    pub fn plus(&self, k: F, other: &Self) -> Self {
        self.iter().chain(other.iter().map(|(term, coefficient)| (term, k * coefficient))).collect()
    }

    pub fn times(&self, k: F) -> Self {
        self.iter().map(|(term, coefficient)| (term, k * coefficient)).collect()
    }

    /// The product of two affine sums.
    pub fn times_affine(&self, other: &Self) -> Self {
        let product = |(s, j): (Term, F), (t, k): (Term, F)| match (s, t) {
            (Term::Linear(x), Term::Linear(y)) => (Term::product(x, y), j * k),
            (term, Term::One) | (Term::One, term) => (term, j * k),
            _ => unreachable!("both sums are affine"),
        };
        self.iter().flat_map(|s| other.iter().map(move |t| product(s, t))).collect()
    }

    /// The multiple of the sum in which `term`, one of its own, has the coefficient 1.
    pub fn monic_in(&self, term: Term) -> Self {
        match self.coefficient(term) {
            k if k == F::ONE || k == -F::ONE => self.times(k),
            k => self.times(k.inverse().expect("the term is in the sum")),
        }
    }

    /// `(k, s)` with `self = k·s`, where `s` is the same for all multiples of a sum that is not zero.
    pub fn factored(&self) -> (F, Self) {
        let (first, k) = self.0[0];
        (k, self.monic_in(first))
    }

    /// Cancels `term` with a multiple of `other`, which is monic in it.
    pub fn cancel(&self, term: Term, other: &Self) -> Self {
        self.plus(-self.coefficient(term), other)
    }

    pub fn evaluate(&self, wires: &[F]) -> F {
        self.iter().map(|(term, coefficient)| coefficient * term.evaluate(wires)).sum()
    }
}
