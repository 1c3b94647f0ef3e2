//! One slice as it is stored, and how a worker gets its whole witness from a few hints.

pub(crate) mod bits;
mod dummy;
pub(crate) mod plan;

use std::collections::BTreeMap;
use std::sync::Arc;

use ark_ff::{PrimeField, serial_batch_inversion_and_mul};
use serde::{Deserialize, Serialize};
use tutti_circuit::{Cell, Gate, Layout, Link, Refusal, Row, Template, Variable, Witness, scaled};

use self::bits::{BitReader, VALUE_BITS_MAX};
use self::plan::{Action, Plan};
use crate::encoding::{encode, gates};

/// A slice's links at each smaller size that changes them, by the size's count of active slices.
pub(crate) type LinksBySize = BTreeMap<u32, Vec<Link>>;

/// The links that [`Slice::to_asset`] has put at an asset's end.
pub(crate) fn links_by_size(asset: &[u8]) -> Option<LinksBySize> {
    let (rest, start) = asset.split_last_chunk()?;
    postcard::from_bytes(rest.get(u64::from_le_bytes(*start) as usize..)?).ok()
}

/// What [`Slice::to_asset`] would have made in place of `asset`, had its `hints` been shorter by so many bytes.
pub(crate) fn without_end_of_hints(asset: &[u8], bytes: usize, has_other_links: bool) -> Vec<u8> {
    let Some((rest, start)) = asset.split_last_chunk().filter(|_| has_other_links) else {
        return asset[..asset.len() - bytes].to_vec();
    };
    let (before, links) = rest.split_at(u64::from_le_bytes(*start) as usize);
    let start = before.len() - bytes;
    [&before[..start], links, &(start as u64).to_le_bytes()].concat()
}

/// The asset `slice-N`. In slice 0, variable `k + 1` is public input `k`.
#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct Slice<F> {
    layout: StoredLayout<F>,
    plan: Plan<F>,
}

/// The start of a [`Slice`], which can be decoded without the rest.
#[derive(Serialize, Deserialize)]
#[serde(bound = "F: PrimeField")]
pub(crate) struct StoredLayout<F> {
    #[serde(with = "gates")]
    gates: Vec<Gate<F>>,
    rows: Vec<Row>,
    variables: u32,
    labels: Vec<(u32, String)>,
    links: Vec<Link>,
}

impl<F> From<StoredLayout<F>> for Layout<F> {
    fn from(StoredLayout { gates, rows, variables, labels, links }: StoredLayout<F>) -> Self {
        Layout { template: Arc::new(Template { gates, rows, variables, labels }), links }
    }
}

/// Where a plan takes its hints from. `None` ends the plan.
trait HintSource<F> {
    fn bit(&mut self) -> Option<bool>;
    fn value(&mut self) -> Option<F>;

    /// The result of the next division, if the source has those of all divisions.
    fn quotient(&mut self) -> Option<F> {
        None
    }
}

impl<F: PrimeField> HintSource<F> for BitReader<'_> {
    fn bit(&mut self) -> Option<bool> {
        BitReader::bit(self)
    }

    fn value(&mut self) -> Option<F> {
        BitReader::value(self)
    }
}

/// What [`Hints::all`](crate::hints::Hints::all) gives.
impl<F: PrimeField> HintSource<F> for std::vec::IntoIter<F> {
    fn bit(&mut self) -> Option<bool> {
        self.next().map(|bit| !bit.is_zero())
    }

    fn value(&mut self) -> Option<F> {
        self.next()
    }

    fn quotient(&mut self) -> Option<F> {
        self.next()
    }
}

impl<F: PrimeField> Slice<F> {
    pub fn new(Template { gates, rows, variables, labels }: Template<F>, links: Vec<Link>, plan: Plan<F>) -> Self {
        Slice { layout: StoredLayout { gates, rows, variables, labels, links }, plan }
    }

    /// The slice, its encoded `hints` if workers need those, and then any `other_links` with their offset, so that they
    /// can be read without decoding the slice.
    pub fn to_asset(&self, hints: &[u8], other_links: &LinksBySize) -> Vec<u8> {
        let mut asset = encode(self);
        asset.extend(hints);
        if !other_links.is_empty() {
            let start = asset.len() as u64;
            asset.extend(encode(other_links));
            asset.extend(start.to_le_bytes());
        }
        asset
    }

    /// About what the slice takes while it is decoded and solved.
    pub fn memory_bytes(&self) -> usize {
        let StoredLayout { gates, rows, links, .. } = &self.layout;
        let scales = 2 * gates.len() * size_of::<[F; 3]>();
        let lists = size_of_val(&gates[..]) + size_of_val(&rows[..]) + size_of_val(&links[..]);
        scales + lists + size_of_val(&self.plan.actions[..])
    }

    /// Follows the plan. Wrong hints give values that break a gate or a copy, which is for the caller to find.
    pub fn solve(&self, public_inputs: &[F], hints: &[u8]) -> Result<Witness<F>, Refusal> {
        let mut values = self.unsolved(public_inputs);
        let mut hints = BitReader::new(hints);
        self.follow_plan(&mut values, &mut hints)
            .and_then(|()| hints.finish())
            .ok_or_else(|| Refusal("its hints are too few, too many or too large; pack the batch again".into()))?;
        Ok(Witness { values })
    }

    /// [`Slice::solve`], from [all the hints](crate::hints::Hints::all).
    pub fn solve_from_all(&self, public_inputs: &[F], hints: Vec<F>) -> Witness<F> {
        let mut values = self.unsolved(public_inputs);
        self.follow_plan(&mut values, &mut hints.into_iter()).expect("setup listed the hints by this plan");
        Witness { values }
    }

    fn unsolved(&self, public_inputs: &[F]) -> Vec<F> {
        let mut values = vec![F::ZERO; self.layout.variables as usize];
        values[1..=public_inputs.len()].copy_from_slice(public_inputs);
        values
    }

    fn follow_plan(&self, values: &mut [F], hints: &mut impl HintSource<F>) -> Option<()> {
        // A row is `k·x + rest = 0` in its unknown `x`, which is still zero in `values`. So `x = rest · (−1/k)`.
        let mut scales: Vec<F> = self.layout.gates.iter().flat_map(|gate| [gate.qa, gate.qb, gate.qc]).collect();
        serial_batch_inversion_and_mul(&mut scales, &-F::ONE);
        for &action in &self.plan.actions {
            let (variable, value) = match action {
                Action::Solve(Cell { column, row }) => {
                    let row = self.layout.rows[row as usize];
                    let scale = scales[(3 * row.gate + column) as usize];
                    (row.wires[column as usize], scaled(scale, self.evaluate(row, values)))
                }
                Action::Divide(cell) => self.divide(cell, values, hints)?,
                Action::Bit { variable, roots } => {
                    (variable, self.plan.roots[roots as usize][usize::from(hints.bit()?)].0)
                }
                Action::Value(variable) => (variable, hints.value()?),
            };
            values[variable as usize] = value;
        }
        Some(())
    }

    fn divide(
        &self,
        Cell { column, row }: Cell,
        values: &[F],
        hints: &mut impl HintSource<F>,
    ) -> Option<(Variable, F)> {
        let row = self.layout.rows[row as usize];
        if let Some(quotient) = hints.quotient() {
            return Some((row.wires[column as usize], quotient));
        }
        let [constant, slope] = plan::divisor(&self.layout.gates[row.gate as usize], column);
        let divisor = constant + slope * values[row.wires[1 - column as usize] as usize];
        let value = match self.evaluate(row, values) {
            _ if divisor.is_zero() => hints.value()?,
            rest if rest.is_zero() => rest,
            rest => -rest / divisor,
        };
        Some((row.wires[column as usize], value))
    }

    fn evaluate(&self, Row { gate, wires }: Row, values: &[F]) -> F {
        self.layout.gates[gate as usize].evaluate(wires.map(|variable| values[variable as usize]))
    }
}

/// How many hints a batch has, of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HintCounts {
    /// Values that a row confines to two. Each takes a bit.
    pub bits: u64,
    /// Other values. Each takes from a bit, if it is zero, to 33 bytes.
    pub values: u64,
    /// Values that are sent only if their divisor is zero, which makes them mostly 0 or 1.
    pub divisions: u64,
}

impl HintCounts {
    /// The least that the hints can take.
    pub fn bytes_min(&self) -> u64 {
        (self.bits + self.values) / 8
    }

    /// What they take if every value is of full size, and every divisor is zero with a small value beside it.
    pub fn bytes_usual_max(&self) -> u64 {
        (self.bits + self.values * VALUE_BITS_MAX + 2 * self.divisions) / 8
    }

    /// The most that they can take.
    pub fn bytes_max(&self) -> u64 {
        (self.bits + (self.values + self.divisions) * VALUE_BITS_MAX) / 8
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        HintCounts {
            bits: self.bits + other.bits,
            values: self.values + other.values,
            divisions: self.divisions + other.divisions,
        }
    }
}
