//! The inputs of the slices that wait for the seal when the tree is cut, as a worker reads them.
//!
//! ```text
//! head        the public inputs   any tally's hash of the timings, or 0   what each branch shares
//!             the nodes above the branches, by number   for each level above those: the right child, and the parent
//!             for each size up to the batch's own, the payments hash and the clock after its last payment
//! collector   the values that enter   the time: u32   the slots that the batch's size feeds: u32
//!             for each slot that is filled: 0: u128 for padding | its record: u128   its two accesses
//!             and with a tally: 0: u8 | 1: u8   its second word in the bridge list
//! tree        the values that enter   for each branch: a count: u32   (number: u32   time: u32   old   new, if time > 0)*
//! access      entry: u32   gap: u32   old   new
//! ```

use bytes::BufMut;
use tutti_circuit::batch::{Reader, WORD_BYTES, malformed, open_input, to_word};
use tutti_circuit::{BatchError, Shape};

use super::{put_clock, read_clock};
use crate::clock::{Access, Clock};
use crate::cut::memory::Change;
use crate::slices::Map;
use crate::{Cut, DEPTH, PaymentField, Rules};

pub(super) const ACCESS_BYTES: usize = 8 + 2 * WORD_BYTES;

pub(crate) struct HeadInput<F> {
    pub public_inputs: Vec<F>,
    pub timings_hash: F,
    pub ends: Vec<(F, Clock<F>)>,
    pub branches: Vec<F>,
    pub nodes: Vec<F>,
    pub path: Vec<F>,
}

impl<F: PaymentField> HeadInput<F> {
    pub(super) fn to_bytes<R: Rules<Field = F>>(&self) -> Vec<u8> {
        let HeadInput { public_inputs, timings_hash, ends, branches, nodes, path } = self;
        let words = [public_inputs, &vec![*timings_hash], branches, nodes, path];
        let mut bytes = Vec::from_iter(words.into_iter().flatten().copied().flat_map(to_word));
        for &(payments_hash, clock) in ends {
            bytes.extend(to_word(payments_hash));
            put_clock::<R>(&mut bytes, clock);
        }
        bytes
    }

    pub fn read<R: Rules<Field = F>>(map: &Map, shape: Shape, input: &[u8]) -> Result<Self, BatchError> {
        let (public_inputs, mut reader) = open_input(shape, 0, input)?;
        let mut input = HeadInput {
            public_inputs,
            timings_hash: reader.scalar()?,
            branches: reader.scalars(map.cut.branches() * 4)?,
            nodes: reader.scalars(map.cut.branches() - 1)?,
            path: reader.scalars((DEPTH - map.cut.top_height()) * 2)?,
            ends: Vec::new(),
        };
        while input.ends.is_empty() || (input.ends.len() < map.sizes.len() && !reader.rest().is_empty()) {
            input.ends.push((reader.scalar()?, read_clock::<R>(&mut reader)?));
        }
        reader.finish().map(|()| input)
    }
}

/// What a collector takes from a payment.
#[derive(Clone, Copy)]
pub(crate) struct Collected<F> {
    pub record: u128,
    /// Its second word in the bridge list, if it is there.
    pub bridge_key: Option<F>,
    pub accesses: [Access<F>; 2],
}

pub(crate) struct CollectorInput<F> {
    pub entering: Vec<F>,
    pub time: u32,
    pub slots_fed: usize,
    /// `None` is padding, as are the slots after these that are fed.
    pub slots: Vec<Option<Collected<F>>>,
}

impl<F: PaymentField> CollectorInput<F> {
    pub fn read(map: &Map, carried: usize, slots_max: u64, input: &[u8]) -> Result<Self, BatchError> {
        let mut reader = Reader::new(input);
        let (entering, time, slots_fed) = (reader.scalars(carried)?, reader.u32()?, reader.u32()? as usize);
        let mut slots = Vec::new();
        while !reader.rest().is_empty() {
            slots.push(match u128::from_be_bytes(*reader.array()?) {
                0 => None,
                record => {
                    let accesses = read_accesses(&mut reader)?;
                    let is_listed = map.has_tally && reader.array()? != &[0];
                    Some(Collected { record, accesses, bridge_key: is_listed.then(|| reader.scalar()).transpose()? })
                }
            });
        }
        if slots.len() > slots_fed || slots_fed as u64 > slots_max {
            return Err(malformed("a slice was given accesses that are not its own"));
        }
        Ok(CollectorInput { entering, time, slots_fed, slots })
    }
}

/// By their numbers in a branch: the touched entries, and the highest nodes that are untouched.
pub(super) type Branch<F> = Vec<(usize, Change<F>)>;

pub(crate) struct TreeInput<F> {
    pub entering: Vec<F>,
    pub branches: Vec<Branch<F>>,
}

impl<F: PaymentField> TreeInput<F> {
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::from_iter(self.entering.iter().copied().flat_map(to_word));
        for nodes in &self.branches {
            bytes.put_u32(nodes.len() as u32);
            for &(number, Change { time, old, new }) in nodes {
                bytes.put_u32(number as u32);
                bytes.put_u32(time);
                bytes.extend(to_word(old));
                if time > 0 {
                    bytes.extend(to_word(new));
                }
            }
        }
        bytes
    }

    pub fn read(cut: Cut, carried: usize, branches: usize, input: &[u8]) -> Result<Self, BatchError> {
        let mut reader = Reader::new(input);
        let mut input = TreeInput { entering: reader.scalars(carried)?, branches: vec![Vec::new(); branches] };
        for nodes in &mut input.branches {
            for _ in 0..reader.u32()? {
                let (number, time, old) = (reader.u32()? as usize, reader.u32()?, reader.scalar()?);
                if !(1..2 * cut.entries_per_branch()).contains(&number) {
                    return Err(malformed("a slice was given a node that is not its own"));
                }
                nodes.push((number, Change { time, old, new: if time > 0 { reader.scalar()? } else { old } }));
            }
        }
        reader.finish().map(|()| input)
    }
}

pub(super) fn put_accesses<F: PaymentField>(bytes: &mut Vec<u8>, accesses: &[Access<F>]) {
    for &Access { entry, gap, old, new } in accesses {
        bytes.put_u32(entry);
        bytes.put_u32(gap);
        bytes.put_slice([old, new].map(to_word).as_flattened());
    }
}

/// Those of one payment.
pub(super) fn read_accesses<F: PaymentField>(reader: &mut Reader) -> Result<[Access<F>; 2], BatchError> {
    let mut read = || -> Result<_, BatchError> {
        Ok(Access { entry: reader.u32()?, gap: reader.u32()?, old: reader.scalar()?, new: reader.scalar()? })
    };
    Ok([read()?, read()?])
}
