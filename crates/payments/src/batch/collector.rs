//! The leader's side of a collector. Its slots are written as they come, so the seal adds only the values that enter.

use bytes::{BufMut, Bytes};
use tutti_circuit::batch::{WORD_BYTES, to_word};

use super::Collected;
use super::late::put_accesses;
use crate::PaymentField;
use crate::cut::memory::{Products, Tuples};
use crate::gadgets::Evaluation;

/// The products, the evaluation, the time, and how many slots are fed.
const START_BYTES_MAX: usize = (4 + 5) * WORD_BYTES + 4 + 4;

/// Makes a [`CollectorInput`](super::CollectorInput).
pub(super) struct Collector<F> {
    /// Room for the input's start, and then its slots.
    bytes: Vec<u8>,
    slots: usize,
    tuples: Tuples<F>,
    /// The payments' records, in each list by turns.
    records: [Vec<F>; 2],
}

impl<F: PaymentField> Collector<F> {
    pub fn new() -> Self {
        Collector { bytes: vec![0; START_BYTES_MAX], slots: 0, tuples: Tuples::default(), records: [vec![], vec![]] }
    }

    /// Fills a slot, counted from its own first, with the payment that comes after `time`. Those that it skips are padding.
    pub fn fill(&mut self, slot: usize, Collected { record, accesses }: Collected<F>, time: u32) {
        self.bytes.put_bytes(0, (slot - self.slots) * size_of_val(&record));
        self.bytes.put_u128(record);
        put_accesses(&mut self.bytes, &accesses);
        self.slots = slot + 1;
        (time + 1..).zip(accesses).for_each(|(now, access)| self.tuples.push_access(access, now));
        self.records[self.payments() as usize % 2].push(record.into());
    }

    pub fn payments(&self) -> u32 {
        (self.records[0].len() + self.records[1].len()) as u32
    }

    /// Gives the input, and takes `products` and `evaluation` past these slots, which start after `time`.
    pub fn finish(
        mut self,
        products: &mut Products<F>,
        evaluation: &mut Option<Evaluation<F>>,
        time: u32,
        slots_fed: u32,
    ) -> Bytes {
        let entering = products.carried().into_iter().chain(evaluation.iter().flat_map(Evaluation::carried));
        let mut start = Vec::from_iter(entering.flat_map(to_word));
        start.put_u32(time);
        start.put_u32(slots_fed);
        products.multiply(&self.tuples);
        evaluation.iter_mut().for_each(|evaluation| evaluation.add(&self.records));

        let unused = START_BYTES_MAX - start.len();
        self.bytes[unused..START_BYTES_MAX].copy_from_slice(&start);
        Bytes::from(self.bytes).slice(unused..)
    }
}
