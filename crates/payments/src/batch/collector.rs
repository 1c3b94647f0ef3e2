//! The leader's side of a collector. Its slots are written as they come, so the seal adds only the values that enter.

use bytes::{BufMut, Bytes};
use tutti_circuit::batch::{WORD_BYTES, to_word};

use super::Collected;
use super::late::put_accesses;
use crate::PaymentField;
use crate::cut::memory::{Products, Tuples};
use crate::gadgets::{Evaluation, Gates, Tally, timing};
use crate::slices::Map;

/// The products, the evaluation, the tally, the time, and how many slots are fed.
const START_BYTES_MAX: usize = (4 + 5 + 2) * WORD_BYTES + 4 + 4;

/// Makes a [`CollectorInput`](super::CollectorInput).
#[derive(Default)]
pub(super) struct Collector<F> {
    /// Room for the input's start, and then its slots.
    bytes: Vec<u8>,
    slots: usize,
    tuples: Tuples<F>,
    /// The payments' records, in each list by turns.
    records: [Vec<F>; 2],
    /// With a tally: that of each slot, and the words of the bridge list.
    timings: Vec<u64>,
    bridge_list: Vec<F>,
}

impl<F: PaymentField> Collector<F> {
    pub fn new() -> Self {
        Collector { bytes: vec![0; START_BYTES_MAX], ..Collector::default() }
    }

    /// Fills a slot, counted from its own first, with the payment that comes after `time`. Those that it skips are padding.
    pub fn fill(&mut self, map: &Map, slot: usize, collected: Collected<F>, time: u32) {
        let Collected { record, bridge_key, accesses } = collected;
        self.bytes.put_bytes(0, (slot - self.slots) * size_of_val(&record));
        self.bytes.put_u128(record);
        put_accesses(&mut self.bytes, &accesses);
        if map.has_tally {
            self.bytes.put_u8(bridge_key.is_some().into());
            self.bytes.extend(bridge_key.into_iter().flat_map(to_word));
            self.bridge_list.extend(bridge_key.into_iter().flat_map(|key| [record.into(), key]));
            self.timings.resize(slot, 0);
            self.timings.push(timing(accesses.map(|access| access.gap), map.time_bits()));
        }
        self.slots = slot + 1;
        (time + 1..).zip(accesses).for_each(|(now, access)| self.tuples.push_access(access, now));
        self.records[self.payments() as usize % 2].push(record.into());
    }

    pub fn payments(&self) -> u32 {
        (self.records[0].len() + self.records[1].len()) as u32
    }

    /// The tally after all of the collector's rows.
    pub fn tally<R: Gates<Field = F>>(&self, map: &Map, point: F, mut tally: Tally<F>) -> Tally<F> {
        let steps = [map.counts.steps_per_collector(), map.counts.per_slice].map(|count| count as usize);
        tally.add::<R>(steps, map.time_bits(), &self.timings);
        tally.extend(point, &self.bridge_list);
        tally
    }

    /// Gives the input, and takes `products` and `evaluation` past these slots, which start after `time`.
    pub fn finish(
        mut self,
        products: &mut Products<F>,
        evaluation: &mut Option<Evaluation<F>>,
        tally: Option<&Tally<F>>,
        time: u32,
        slots_fed: u32,
    ) -> Bytes {
        let entering = products.carried().into_iter().chain(evaluation.iter().flat_map(Evaluation::carried));
        let mut start = Vec::from_iter(entering.chain(tally.into_iter().flat_map(Tally::carried)).flat_map(to_word));
        start.put_u32(time);
        start.put_u32(slots_fed);
        products.multiply(&self.tuples);
        evaluation.iter_mut().for_each(|evaluation| evaluation.add(&self.records));

        let unused = START_BYTES_MAX - start.len();
        self.bytes[unused..START_BYTES_MAX].copy_from_slice(&start);
        Bytes::from(self.bytes).slice(unused..)
    }
}
