//! A run: some tens of thousands of constraints, with wires numbered from zero, to be lowered or checked on one core.

use ark_ff::{BigInteger, PrimeField};
use serde::{Deserialize, Serialize};

use crate::SetupError;
use crate::encoding::{Numbering, Stored, element};
use crate::sum::{Sum, Term, Wire};

/// The index of a constraint that setup has added.
const IN_NO_FILE: u32 = u32::MAX;

/// `a·b = c`, over linear sums.
#[derive(Clone, Debug)]
pub(crate) struct Constraint<F> {
    pub a: Sum<F>,
    pub b: Sum<F>,
    pub c: Sum<F>,
}

/// Constraints, in a sixth of the bytes that the `.r1cs` takes.
#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct Run<F> {
    /// Which of the circuit's wires each of the run's is. They rise, and start with wire 0.
    pub wires: Vec<Wire>,
    /// Which of the circuit's constraints each of the run's is.
    pub indices: Vec<u32>,
    /// How many terms `a`, `b` and `c` have, for each constraint in turn.
    lengths: Vec<u32>,
    /// A wire of the run, and an index into `coefficients`.
    terms: Vec<(Wire, u32)>,
    coefficients: Vec<Stored<F>>,
}

/// The name of a run's asset.
pub(crate) fn asset(run: usize) -> String {
    format!("constraints-{run}")
}

impl<F: PrimeField> Run<F> {
    /// The constraints, over the run's own wires.
    pub fn constraints(&self) -> impl Iterator<Item = Constraint<F>> {
        let term = |&(wire, coefficient): &(Wire, u32)| {
            (if wire == 0 { Term::One } else { Term::Linear(wire) }, self.coefficients[coefficient as usize].0)
        };
        self.sums().map(move |sums| {
            let [a, b, c] = sums.map(|terms| terms.iter().map(term).collect());
            Constraint { a, b, c }
        })
    }

    /// The constraints that are the `.r1cs`'s, over its wires, each after its index there.
    pub fn constraints_of_file(&self) -> impl Iterator<Item = (u32, Constraint<F>)> {
        let of_file = self.indices.iter().zip(self.constraints()).filter(|&(&index, _)| index != IN_NO_FILE);
        of_file.map(|(&index, constraint)| (index, self.over_circuits_wires(constraint)))
    }

    pub fn over_circuits_wires(&self, Constraint { a, b, c }: Constraint<F>) -> Constraint<F> {
        let [a, b, c] = [a, b, c].map(|sum| sum.renamed(|wire| self.wires[wire as usize]));
        Constraint { a, b, c }
    }

    /// The distinct coefficients.
    pub fn coefficients(&self) -> impl Iterator<Item = F> {
        self.coefficients.iter().map(|stored| stored.0)
    }

    /// The first constraint that `values`, of the run's wires, breaks. One that reads past their end is broken too.
    pub fn first_broken(&self, values: &[F]) -> Option<usize> {
        let evaluate = |terms: &[(Wire, u32)]| -> Option<F> {
            let term = |&(wire, k): &(Wire, u32)| Some(self.coefficients[k as usize].0 * values.get(wire as usize)?);
            terms.iter().map(term).sum()
        };
        let holds = |[a, b, c]: [_; 3]| Some(evaluate(a)? * evaluate(b)? == evaluate(c)?);
        self.sums().position(|sums| holds(sums) != Some(true))
    }

    fn sums(&self) -> impl Iterator<Item = [&[(Wire, u32)]; 3]> {
        let mut rest = &self.terms[..];
        let lengths = self.lengths.as_chunks().0.iter();
        lengths.map(move |lengths| lengths.map(|length| rest.split_off(..length as usize).expect("the counts agree")))
    }
}

/// Makes a run, term by term.
pub(crate) struct RunBuilder {
    wires: Numbering<Wire>,
    /// Little-endian. Few are distinct, so each is turned into a field element only once.
    coefficients: Numbering<[u8; 32]>,
    indices: Vec<u32>,
    lengths: Vec<u32>,
    terms: Vec<(u32, u32)>,
    terms_in_ended_sums: usize,
}

impl RunBuilder {
    pub fn new() -> Self {
        let mut wires = Numbering::new();
        wires.number(0);
        let coefficients = Numbering::new();
        RunBuilder { wires, coefficients, indices: vec![], lengths: vec![], terms: vec![], terms_in_ended_sums: 0 }
    }

    pub fn term(&mut self, wire: Wire, coefficient: &[u8]) {
        let mut padded = [0; 32];
        padded[..coefficient.len()].copy_from_slice(coefficient);
        self.terms.push((self.wires.number(wire), self.coefficients.number(padded)));
    }

    pub fn end_sum(&mut self) {
        self.lengths.push((self.terms.len() - self.terms_in_ended_sums) as u32);
        self.terms_in_ended_sums = self.terms.len();
    }

    pub fn end_constraint(&mut self, index: u32) {
        self.indices.push(index);
    }

    /// Adds constraints that are in no file.
    pub fn extend<F: PrimeField>(&mut self, constraints: Vec<Constraint<F>>) {
        for Constraint { a, b, c } in constraints {
            for sum in [a, b, c] {
                for (term, coefficient) in sum.iter() {
                    self.term(term.wires().next().unwrap_or(0), &coefficient.into_bigint().to_bytes_le());
                }
                self.end_sum();
            }
            self.end_constraint(IN_NO_FILE);
        }
    }

    pub fn finish<F: PrimeField>(self) -> Result<Run<F>, SetupError> {
        let RunBuilder { wires, coefficients, indices, lengths, mut terms, .. } = self;
        let mut sorted: Vec<(Wire, usize)> = wires.items.into_iter().zip(0..).collect();
        sorted.sort_unstable();
        let mut ranks = vec![0; sorted.len()];
        (0..).zip(&sorted).for_each(|(rank, &(_, number))| ranks[number] = rank);
        terms.iter_mut().for_each(|(wire, _)| *wire = ranks[*wire as usize]);

        let coefficients =
            coefficients.items.iter().map(|bytes| element(&bytes[..8 * F::BigInt::NUM_LIMBS]).map(Stored));
        let coefficients = coefficients.collect::<Option<_>>().ok_or(SetupError::R1cs("a coefficient is too large"))?;
        Ok(Run { wires: sorted.into_iter().map(|(wire, _)| wire).collect(), indices, lengths, terms, coefficients })
    }
}
