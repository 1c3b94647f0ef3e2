//! The leader's side of a cut tree: it follows the entries as sections arrive, and at the seal it draws the challenge
//! and makes the inputs of the head, the collectors and the tree slices.
//!
//! The nodes from the entries up are numbered as in a heap: the top is 1, and the children of `n` are `2n` and `2n + 1`.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tutti_circuit::batch::{Reader, Word};
use tutti_circuit::{BatchError, Split};

use super::collector::Collector;
use super::late::Branch;
use super::{Collected, HeadInput, Section, TreeInput, note, public_inputs};
use crate::batch::replay::entry_values;
use crate::clock::{Access, Clock};
use crate::cut::memory::{Change, Memory, Products, Tuples};
use crate::gadgets::{Evaluation, Gates, Tally};
use crate::slices::Map;
use crate::{Checkpoint, DEPTH, tree};

/// Sections with no note wait until they span this many slots. Fewer would leave vector lanes empty, and more would leave the cache.
const WAITING_SLOTS_MAX: u64 = 2048;
/// Fewer payments than this are not worth a thread, and would leave its vector lanes empty.
const PAYMENTS_PER_THREAD_MIN: usize = 128;
/// The digest is one chain of hashes, so more threads gain little: journal/cut-tree.md.
const THREADS_MAX: usize = 8;

/// A section's accesses, and the clock after it.
pub(super) type Played<F> = (Vec<[Access<F>; 2]>, Clock<F>);

pub(super) struct Top<R: Gates> {
    map: Arc<Map>,
    memory: Memory<R::Field>,
    /// The words of the note that the next part has, if it has one for this cut.
    note: Option<Vec<u8>>,
    /// By number, the nodes that some multiproof had, or zeros. Only those that stay untouched are of use.
    nodes: Vec<Word>,
    /// The siblings of the path from the top to the root.
    siblings: Vec<Word>,
    /// The sections with no note that wait to be hashed together, and the payments hash before each.
    waiting: (Vec<Section<R>>, Vec<R::Field>),
    /// Hashes those sections. A batch that has its notes starts no thread.
    pool: Option<ThreadPool>,
    played: Vec<Played<R::Field>>,
    collectors: Vec<Collector<R::Field>>,
    /// The payments hash and the clock after the last payment of each size that the batch has outgrown.
    ends: Vec<(R::Field, Clock<R::Field>)>,
}

impl<R: Gates> Top<R> {
    pub fn new(map: Arc<Map>) -> Self {
        Top {
            memory: Memory::new(map.cut, 0),
            note: None,
            nodes: vec![Word::default(); 2 * map.cut.entries()],
            siblings: vec![Word::default(); DEPTH - map.cut.top_height()],
            waiting: Default::default(),
            pool: None,
            played: Vec::new(),
            collectors: map.collectors().map(|_| Collector::new()).collect(),
            ends: Vec::new(),
            map,
        }
    }

    pub fn clock(&self) -> Clock<R::Field> {
        self.memory.clock
    }

    pub fn read_note(&mut self, note: &[u8]) {
        self.note = note.strip_prefix(&note::name(self.map.cut)).map(<[u8]>::to_vec);
    }

    /// Takes a section, which comes without its `multiproof`, and starts at `payments_hash`.
    pub fn read_section(
        &mut self,
        mut section: Section<R>,
        multiproof: Reader,
        payments_hash: R::Field,
    ) -> Result<(), BatchError> {
        self.keep_nodes(&section, multiproof.clone())?;
        if let Some(words) = self.note.take() {
            self.play_waiting();
            let before = self.clock();
            let accesses = note::play(&mut self.memory, &section, Reader::new(&words))?;
            self.collect(&section, payments_hash, accesses, [before, self.clock()]);
            return Ok(());
        }
        section.decode_multiproof(multiproof, self.map.cut.height.into())?;
        if self.waiting.0.first().is_some_and(|oldest| section.first - oldest.first >= WAITING_SLOTS_MAX) {
            self.play_waiting();
        }
        self.waiting.extend([(section, payments_hash)]);
        Ok(())
    }

    /// A batch that names an account beyond the entries may be valid under a queue's other keys, so it does not fit these.
    /// One that names an account which does not exist is invalid under any, and it is for a worker to say so.
    pub fn check_room(&self, section: &Section<R>) -> Result<(), BatchError> {
        let accounts_max = self.map.cut.accounts_max();
        let is_beyond = |account: &u32| *account >= accounts_max && section.leaves.contains_key(&R::leaf_of(*account));
        for (slot, payment) in section.range().zip(&section.payments) {
            if let Some(account) = R::accounts(payment).into_iter().find(is_beyond) {
                return Err(BatchError::OtherCircuit(format!(
                    "{} {} names account {account}, and the keys were made with --accounts-max {accounts_max}",
                    R::NOUN,
                    section.index(slot)
                )));
            }
        }
        Ok(())
    }

    /// What came of each section since the last call.
    pub fn take_played(&mut self) -> Vec<Played<R::Field>> {
        self.play_waiting();
        std::mem::take(&mut self.played)
    }

    fn play_waiting(&mut self) {
        let ((sections, payments_hashes), mut before) = (std::mem::take(&mut self.waiting), self.clock());
        if sections.is_empty() {
            return;
        }
        let payments: usize = sections.iter().map(|section| section.payments.len()).sum();
        let parts = (payments / PAYMENTS_PER_THREAD_MIN).max(1);
        if parts > 1 && self.pool.is_none() {
            self.pool = new_pool();
        }
        let (memory, cut) = (&mut self.memory, self.map.cut);
        let mut hash = || {
            let each = sections.len().div_ceil(parts.min(rayon::current_num_threads()));
            let values = |some| entry_values(some, cut, |account| memory.has_touched(account));
            let values: Vec<_> = sections.par_chunks(each).flat_map_iter(values).collect();
            let moves: Vec<_> = sections.par_iter().flat_map_iter(Section::moves).collect();
            memory.play(&moves, values.into_iter())
        };
        let (accesses, clocks) = match &self.pool {
            Some(pool) if parts > 1 => pool.install(hash),
            _ => hash(),
        };
        let mut start = 0;
        for (section, payments_hash) in sections.iter().zip(payments_hashes) {
            let end = start + section.payments.len();
            self.collect(section, payments_hash, accesses[start..end].to_vec(), [before, clocks[end - 1]]);
            (start, before) = (end, clocks[end - 1]);
        }
    }

    /// Hands a section's accesses to the collectors, given the clock on either side of it.
    fn collect(
        &mut self,
        section: &Section<R>,
        payments_hash: R::Field,
        accesses: Vec<[Access<R::Field>; 2]>,
        [before, after]: [Clock<R::Field>; 2],
    ) {
        // A size ends inside a section only if the packer did not know the slices.
        while let Some(size) = self.map.sizes.get(self.ends.len()).filter(|size| size.slots < section.range().end) {
            let inside = &section.payments[..size.slots.saturating_sub(section.first) as usize];
            let payments_hash = inside.iter().fold(payments_hash, |so_far, payment| R::hash(so_far, R::data(payment)));
            let clocks = R::clocks(before, &section.moves()[..inside.len()], &accesses[..inside.len()]);
            self.ends.push((payments_hash, clocks.last().copied().unwrap_or(before)));
        }
        for (k, ((slot, payment), &accesses)) in (0..).zip(section.range().zip(&section.payments).zip(&accesses)) {
            let slice = self.map.collector_of(slot);
            let collector = &mut self.collectors[(slice - self.map.collectors().start) as usize];
            let place = (slot - self.map.slots(slice).start) as usize;
            let bridge_key = R::bridge_words(payment).map(|[_, key]| key);
            collector.fill(
                &self.map,
                place,
                Collected { record: R::record(payment), bridge_key, accesses },
                before.time + 2 * k,
            );
        }
        self.played.push((accesses, after));
    }

    fn keep_nodes(&mut self, section: &Section<R>, mut multiproof: Reader) -> Result<(), BatchError> {
        let (cut_height, top_height) = (usize::from(self.map.cut.height), self.map.cut.top_height());
        for (height, index) in tree::multiproof::<R>(section.leaves.keys().copied()) {
            let word = multiproof.array()?;
            if height >= top_height && index == 1 {
                self.siblings[height - top_height] = *word;
            } else if (cut_height..top_height).contains(&height) && index >> (top_height - height) == 0 {
                self.nodes[(1 << (top_height - height)) + index as usize] = *word;
            }
        }
        multiproof.finish()
    }

    /// The batch's public inputs, and the inputs of the slices that wait for the seal.
    pub fn split(
        mut self,
        [first, last]: [Checkpoint<R::Field>; 2],
        point: Option<R::Field>,
        slots_filled: u32,
    ) -> Result<Split<R::Field>, BatchError> {
        let (map, times) = (self.map.clone(), self.sums_of_times());
        let (clock, times_hashes) = (self.clock(), self.memory.times_hashes::<R>(map.time_bits()));
        let tallies = point.filter(|_| R::HAS_TALLY).map_or(Vec::new(), |point| self.tallies(point));
        let mut hashed = vec![clock.digest, first.root, last.root];
        hashed.extend(
            tallies.last().into_iter().flat_map(|end| [last.payments_hash, first.payments_hash, end.timings_hash]),
        );
        hashed.extend(&times_hashes);
        let mut products = Products::start::<R>(hashed);
        let mut evaluation = point.map(Evaluation::start);
        let size = map.size_for(slots_filled.into());
        let collectors = self.finish_collectors(&mut products, &mut evaluation, &tallies, map.sizes[size].slots);
        let tree_slices = self.tree_slices(&mut products, &times)?;

        let mut public_inputs = public_inputs(first, last);
        public_inputs.extend(evaluation.iter().flat_map(|end| [end.point, end.sum, end.count]));
        public_inputs.extend(
            tallies.last().into_iter().flat_map(|end| [clock.domain.into(), clock.fees.into(), end.bridge_value]),
        );
        let mut ends = self.ends.clone();
        ends.resize(size + 1, (last.payments_hash, clock));
        let of_branches =
            self.roots_of_branches(&times)?.into_iter().zip(&times[map.cut.branches()..]).zip(times_hashes);
        let branches = of_branches.flat_map(|(([old, new], &times), hash)| [old, new, times.into(), hash]).collect();
        let nodes = (1..map.cut.branches()).map(|number| self.node(number)).collect::<Result<_, _>>()?;
        let siblings: Vec<R::Field> = Reader::new(self.siblings.as_flattened()).scalars(self.siblings.len())?;
        // The parents on the path are untouched only in an empty batch. Then all that matters is the last, the root.
        let path = siblings.into_iter().flat_map(|sibling| [sibling, first.root]).collect();
        let timings_hash = tallies.last().copied().unwrap_or_default().timings_hash;
        let head = HeadInput { public_inputs, timings_hash, ends, branches, nodes, path };

        let inputs = [head.to_bytes::<R>().into()].into_iter().chain(collectors).chain(tree_slices).collect();
        Ok(Split { public_inputs: head.public_inputs, inputs })
    }

    /// No multiproof has the top. It is untouched only in an empty batch, and matters only if it is the root.
    pub fn start_at(&mut self, root: Word, domain: u128) {
        self.nodes[1] = root;
        self.memory.clock.domain = domain;
    }

    /// The tally before each collector, and after the last.
    fn tallies(&self, point: R::Field) -> Vec<Tally<R::Field>> {
        let mut tallies = vec![Tally::default()];
        for (k, collector) in self.collectors.iter().enumerate() {
            tallies.push(collector.tally::<R>(&self.map, point, tallies[k]));
        }
        tallies
    }

    fn finish_collectors(
        &mut self,
        products: &mut Products<R::Field>,
        evaluation: &mut Option<Evaluation<R::Field>>,
        tallies: &[Tally<R::Field>],
        fed: u64,
    ) -> Vec<Bytes> {
        let (mut time, mut tallies) = (0, tallies.iter());
        let input = |(slice, collector): (_, Collector<R::Field>)| {
            let (slots, before) = (self.map.slots(slice), time);
            time += 2 * collector.payments();
            collector.finish(
                products,
                evaluation,
                tallies.next(),
                before,
                (fed.clamp(slots.start, slots.end) - slots.start) as u32,
            )
        };
        self.map.collectors().zip(self.collectors.drain(..)).map(input).collect()
    }

    fn tree_slices(&self, products: &mut Products<R::Field>, times: &[u64]) -> Result<Vec<Bytes>, BatchError> {
        let per_branch = self.map.cut.entries_per_branch();
        let input = |slice| {
            let branches = self.map.branches(slice);
            let entries = branches.start * per_branch..branches.end * per_branch;
            let entering = [&products.carried()[..], &[R::Field::from(entries.start as u64)]].concat();
            let mut tuples = Tuples::default();
            for entry in entries.filter(|&entry| times[self.map.cut.entries() + entry] > 0) {
                tuples.push_change(entry as u32, self.memory.entries[entry]);
            }
            products.multiply(&tuples);
            let branches = branches.map(|branch| self.branch(branch, times)).collect::<Result<_, _>>()?;
            Ok(TreeInput { entering, branches }.to_bytes().into())
        };
        self.map.tree_slices().map(input).collect()
    }

    fn branch(&self, branch: usize, times: &[u64]) -> Result<Branch<R::Field>, BatchError> {
        let cut = self.map.cut;
        let mut nodes = Vec::new();
        for in_branch in 1..2 * cut.entries_per_branch() {
            let number = ((cut.branches() + branch - 1) << in_branch.ilog2()) + in_branch;
            if times[number] == 0 && (in_branch == 1 || times[number / 2] > 0) {
                let value = self.node(number)?;
                nodes.push((in_branch, Change { time: 0, old: value, new: value }));
            } else if times[number] > 0 && number >= cut.entries() {
                nodes.push((in_branch, self.memory.entries[number - cut.entries()]));
            }
        }
        Ok(nodes)
    }

    /// The old root and the new of each branch.
    fn roots_of_branches(&self, times: &[u64]) -> Result<Vec<[R::Field; 2]>, BatchError> {
        let cut = self.map.cut;
        // The level of `width` nodes, given those that are touched.
        let level = |width: usize, touched: &[R::Field]| -> Result<Vec<[R::Field; 2]>, BatchError> {
            let mut touched = touched.as_chunks().0.iter();
            let node = |number: usize| match times[number] {
                0 => self.node(number).map(|value| [value; 2]),
                _ => Ok(*touched.next().expect("each touched node has its values")),
            };
            (width..2 * width).map(node).collect()
        };
        if let Some(words) = &self.note {
            let mut words = Reader::new(words);
            let touched = words.scalars(2 * self.memory.touched_branches().count())?;
            words.finish()?;
            return level(cut.branches(), &touched);
        }
        let touched =
            self.memory.entries.iter().filter(|entry| entry.time > 0).flat_map(|entry| [entry.old, entry.new]);
        let mut nodes = level(cut.entries(), &Vec::from_iter(touched))?;
        while nodes.len() > cut.branches() {
            let width = nodes.len() / 2;
            let touched = nodes.as_chunks().0.iter().zip(&times[width..]).filter(|&(_, &times)| times > 0);
            let (left, right): (Vec<_>, Vec<_>) =
                touched.flat_map(|([left, right], _)| [0, 1].map(|k| (left[k], right[k]))).unzip();
            nodes = level(width, &R::hash_columns(&left, &right))?;
        }
        Ok(nodes)
    }

    /// By number, the sum of the last times of the entries below each node.
    fn sums_of_times(&self) -> Vec<u64> {
        let mut times = vec![0; self.memory.entries.len()];
        times.extend(self.memory.entries.iter().map(|entry| u64::from(entry.time)));
        for number in (1..self.memory.entries.len()).rev() {
            times[number] = times[2 * number] + times[2 * number + 1];
        }
        times
    }

    fn node(&self, number: usize) -> Result<R::Field, BatchError> {
        Reader::new(&self.nodes[number]).scalar()
    }
}

/// Half of the cores stay free for the coordinator itself. `None` if no more threads are to be had.
fn new_pool() -> Option<ThreadPool> {
    let threads =
        Some(THREADS_MAX.min(std::thread::available_parallelism().ok()?.get() / 2)).filter(|&count| count > 1)?;
    ThreadPoolBuilder::new().num_threads(threads).build().ok()
}
