//! A step's constraints, over the step's own wires.

use ark_ff::PrimeField;
use serde::{Deserialize, Serialize};

use crate::encoding::{Numbering, Stored};
use crate::run::Constraint;
use crate::sum::{Term, Wire};

/// The numbers of the two commonest coefficients, which need no multiplication.
const ONE: u32 = 0;
const MINUS_ONE: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct Constraints<F> {
    /// Which of the `.r1cs`'s constraints each is.
    pub indices: Vec<u32>,
    /// Where the terms of `a`, `b` and `c` start, for each constraint in turn, and last where they end.
    starts: Vec<u32>,
    /// A wire, and an index into `coefficients`.
    terms: Vec<(Wire, u32)>,
    coefficients: Vec<Stored<F>>,
}

/// From constraints that each come after their index in the `.r1cs`.
impl<F: PrimeField> FromIterator<(u32, Constraint<F>)> for Constraints<F> {
    fn from_iter<I: IntoIterator<Item = (u32, Constraint<F>)>>(constraints: I) -> Self {
        let mut coefficients = Numbering::new();
        assert_eq!([F::ONE, -F::ONE].map(|k| coefficients.number(k)), [ONE, MINUS_ONE]);
        let (mut indices, mut starts, mut terms) = (Vec::new(), vec![0], Vec::new());
        for (index, Constraint { a, b, c }) in constraints {
            indices.push(index);
            for sum in [a, b, c] {
                terms.extend(sum.iter().map(|(term, k)| (term.wires().next().unwrap_or(0), coefficients.number(k))));
                starts.push(terms.len() as u32);
            }
        }
        Constraints { indices, starts, terms, coefficients: coefficients.items.into_iter().map(Stored).collect() }
    }
}

impl<F: PrimeField> Constraints<F> {
    pub fn len(&self) -> u32 {
        self.indices.len() as u32
    }

    pub fn get(&self, position: u32) -> Constraint<F> {
        let term = |&(wire, k): &(Wire, u32)| {
            (if wire == 0 { Term::One } else { Term::Linear(wire) }, self.coefficients[k as usize].0)
        };
        let [a, b, c] = self.sums(position).map(|terms| terms.iter().map(term).collect());
        Constraint { a, b, c }
    }

    /// The distinct wires of a constraint, but for wire 0.
    pub fn wires(&self, position: u32) -> Vec<Wire> {
        let terms = self.sums(position).into_iter().flatten();
        let mut wires: Vec<_> = terms.map(|&(wire, _)| wire).filter(|&wire| wire != 0).collect();
        wires.sort_unstable();
        wires.dedup();
        wires
    }

    pub fn first_broken(&self, wires: &[F]) -> Option<u32> {
        (0..self.len()).find(|&position| !self.residue(position, wires).is_zero())
    }

    /// `a·b − c`.
    #[inline]
    pub fn residue(&self, position: u32, wires: &[F]) -> F {
        let [a, b, c] = self.sums(position);
        let product = if a.is_empty() { F::ZERO } else { self.evaluate(a, wires) * self.evaluate(b, wires) };
        product - self.evaluate(c, wires)
    }

    #[inline]
    fn evaluate(&self, terms: &[(Wire, u32)], wires: &[F]) -> F {
        let mut sum = F::ZERO;
        for &(wire, coefficient) in terms {
            match coefficient {
                ONE => sum += &wires[wire as usize],
                MINUS_ONE => sum -= &wires[wire as usize],
                k if wire == 0 => sum += &self.coefficients[k as usize].0,
                k => sum += self.coefficients[k as usize].0 * wires[wire as usize],
            }
        }
        sum
    }

    #[inline]
    fn sums(&self, position: u32) -> [&[(Wire, u32)]; 3] {
        let starts = &self.starts[3 * position as usize..][..4];
        let sum = |k: usize| &self.terms[starts[k] as usize..starts[k + 1] as usize];
        [sum(0), sum(1), sum(2)]
    }
}
