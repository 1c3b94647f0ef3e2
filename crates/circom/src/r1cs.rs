//! circom's `.r1cs` file.

use ark_ff::{BigInteger, PrimeField};

use crate::LoadError;
use crate::batch::element;
use crate::sum::{Sum, Term, Wire};

const HEADER: u32 = 1;
const CONSTRAINTS: u32 = 2;
const WIRE_LABELS: u32 = 3;

/// The wires are 1, the outputs, the public inputs, and then all the others.
pub(crate) struct R1cs<F> {
    pub wires: u32,
    pub outputs: u32,
    pub public_inputs: u32,
    pub constraints: Vec<Constraint<F>>,
}

/// `a·b = c`, over linear sums.
#[derive(Clone, Debug)]
pub(crate) struct Constraint<F> {
    pub a: Sum<F>,
    pub b: Sum<F>,
    pub c: Sum<F>,
}

impl<F: PrimeField> Constraint<F> {
    pub fn holds(&self, wires: &[F]) -> bool {
        self.a.evaluate(wires) * self.b.evaluate(wires) == self.c.evaluate(wires)
    }
}

impl<F: PrimeField> R1cs<F> {
    /// Every count is checked against the bytes that follow it, so memory is bounded by the file's length.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LoadError> {
        let [mut header, mut body, labels] = sections(bytes)?;
        let element_bytes = header.u32()? as usize;
        if header.take(element_bytes)? != F::MODULUS.to_bytes_le() {
            return Err(LoadError::OtherField);
        }
        let (wires, outputs, public_inputs) = (header.u32()?, header.u32()?, header.u32()?);
        let (_private_inputs, _labels, count) = (header.u32()?, header.u64()?, header.u32()?);
        if labels.0.len() as u64 != 8 * u64::from(wires) || outputs.saturating_add(public_inputs) >= wires {
            return Err(LoadError::R1cs("its counts of wires disagree"));
        }
        let mut sum = || body.sum(wires, element_bytes);
        let constraints =
            (0..count).map(|_| Ok(Constraint { a: sum()?, b: sum()?, c: sum()? })).collect::<Result<_, LoadError>>()?;
        if !body.0.is_empty() {
            return Err(LoadError::R1cs("it has more constraints than it says"));
        }
        Ok(R1cs { wires, outputs, public_inputs, constraints })
    }
}

/// The header, the constraints and the wires' labels, which a file may hold in any order.
fn sections(bytes: &[u8]) -> Result<[Reader<'_>; 3], LoadError> {
    let mut file = Reader(bytes);
    if file.take(4)? != b"r1cs" || file.u32()? != 1 {
        return Err(LoadError::R1cs("it does not start as version 1 of the format does"));
    }
    let mut sections = [None, None, None];
    for _ in 0..file.u32()? {
        let (kind, length) = (file.u32()?, file.u64()?);
        let section = Reader(file.take(length as usize)?);
        // To skip any other section would be to prove less than the circuit's author wrote.
        if !matches!(kind, HEADER | CONSTRAINTS | WIRE_LABELS) {
            return Err(LoadError::CustomGates);
        }
        if sections[kind as usize - 1].replace(section).is_some() {
            return Err(LoadError::R1cs("a section comes twice"));
        }
    }
    match sections {
        [Some(header), Some(constraints), Some(labels)] if file.0.is_empty() => Ok([header, constraints, labels]),
        _ => Err(LoadError::R1cs("it has not exactly three sections")),
    }
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8], LoadError> {
        self.0.split_off(..length).ok_or(LoadError::R1cs("it is cut short"))
    }

    fn u32(&mut self) -> Result<u32, LoadError> {
        Ok(u32::from_le_bytes(self.take(4)?.try_into().expect("four bytes")))
    }

    fn u64(&mut self) -> Result<u64, LoadError> {
        Ok(u64::from_le_bytes(self.take(8)?.try_into().expect("eight bytes")))
    }

    fn sum<F: PrimeField>(&mut self, wires: Wire, element_bytes: usize) -> Result<Sum<F>, LoadError> {
        let count = self.u32()?;
        let term = |_| match (self.u32()?, element(self.take(element_bytes)?)) {
            (0, Some(coefficient)) => Ok((Term::One, coefficient)),
            (wire, Some(coefficient)) if wire < wires => Ok((Term::Linear(wire), coefficient)),
            _ => Err(LoadError::R1cs("a wire or a coefficient is out of range")),
        };
        (0..count).map(term).collect()
    }
}
