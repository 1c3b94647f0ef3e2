//! Runs a program on eight rows at once.
//!
//! Every register holds carried factors. Their bounds are worked out before the program runs, and a sum is reduced
//! only if it might grow too large to be a factor.

use std::array;
use std::ops::Range;

use super::field::{Columns, Spread};
use super::modulus::{Scalar, times};
use super::scalars::{LOADED_BOUND, SCALED_BOUND, SHRUNK_BOUND, Scalars, prefetch, with_scratch};
use super::vector::{each, ifma};
use crate::buffer::align_stack;
use crate::interface::input::Input;
use crate::interface::program::{self, Machine, Program, Sink, TILE_ROWS, Value, tiles};

const TILE_LEN: usize = TILE_ROWS / 8;

/// A sum works on this many vectors at once. With one, the multipliers would wait for the chain of its reduction.
const LOCKSTEP: usize = 2;

/// A lookup in a table with more entries than this is prefetched, a tile ahead.
const CACHED_TABLE_LEN_MAX: usize = 1 << 13;

type Register<F> = [Scalars<F>; TILE_LEN];

pub(crate) struct Interpreter<'a, F> {
    /// Each with the register that it fills.
    steps: Vec<(usize, Step<'a, F>)>,
    registers: usize,
    sequences: Vec<Sequence<F>>,
    outputs: Vec<usize>,
    /// The inputs that are read in order.
    columns: Vec<Input<'a, F>>,
}

enum Step<'a, F> {
    Input(Input<'a, F>),
    Sequence(usize),
    Sum(Sum<F>),
}

/// A geometric sequence, a few vectors at a time.
struct Sequence<F> {
    firsts: [[F; 8]; LOCKSTEP],
    ratio: F,
    stride: Spread<F, 5>,
}

struct Sum<F> {
    products: Vec<[usize; 2]>,
    scaled: Vec<(usize, Spread<F, 5>)>,
    added: Vec<usize>,
    subtracted: Vec<usize>,
    /// With enough p in it to keep the sum from going below zero.
    constant: [u64; 5],
    /// The bound of the result, before it is shrunk.
    bound: u64,
    shrink: bool,
    /// The columns and outputs whose next tile this step asks memory for.
    prefetches: Range<usize>,
}

impl<'a, F: Scalar> Interpreter<'a, F> {
    pub(crate) fn new(Program { steps, registers, outputs }: Program<'a, F>) -> Self {
        let (mut bounds, mut sequences, mut columns) = (vec![0; registers], Vec::new(), Vec::new());
        let lower = |program::Step { target, value }| {
            let (step, bound) = match value {
                Value::Input(input) => {
                    columns.extend(matches!(input, Input::Column { .. }).then_some(input));
                    (Step::Input(input), LOADED_BOUND)
                }
                Value::Geometric { first, ratio } => {
                    sequences.push(Sequence::new(first, ratio));
                    (Step::Sequence(sequences.len() - 1), SCALED_BOUND)
                }
                Value::Sum(sum) => {
                    let (sum, bound) = Sum::new(sum, &bounds);
                    (Step::Sum(sum), bound)
                }
            };
            bounds[target] = bound;
            (target, step)
        };
        let mut steps: Vec<_> = steps.into_iter().map(lower).collect();
        share_prefetches(&mut steps, columns.len() + outputs.len());
        Self { steps, registers, sequences, outputs, columns }
    }
}

/// Shares the prefetching among the sums by their cost. In one burst it would leave the multipliers idle.
fn share_prefetches<F>(steps: &mut [(usize, Step<F>)], streams: usize) {
    let sums = steps.iter_mut().filter_map(|(_, step)| if let Step::Sum(sum) = step { Some(sum) } else { None });
    let sums: Vec<_> = sums.map(|sum| (1 + sum.products.len() + sum.scaled.len(), sum)).collect();
    let (total, mut done) = (sums.iter().map(|(cost, _)| cost).sum::<usize>(), 0);
    for (cost, sum) in sums {
        sum.prefetches = done * streams / total..(done + cost) * streams / total;
        done += cost;
    }
}

impl<F: Scalar> Machine<F> for Interpreter<'_, F> {
    fn run(&self, rows: Range<usize>, sink: Sink<F>) {
        let len = self.registers * TILE_LEN + self.sequences.len() * LOCKSTEP + self.outputs.len();
        // SAFETY: the vector backend is only chosen on a processor that has its features.
        with_scratch(len, |scratch| unsafe { self.run_in(scratch, rows, sink) });
    }
}

impl<F: Scalar> Interpreter<'_, F> {
    /// Where each column and output has `row`. Outputs that are summed are left out.
    fn streams(&self, row: usize, sink: &Sink<F>) -> Vec<*const F> {
        let mut streams: Vec<_> = self.columns.iter().map(|input| input.run_from(row).as_ptr()).collect();
        if let Sink::Store(outputs) | Sink::Add(outputs) = sink {
            streams.extend(outputs.iter().map(|cells| cells.as_ptr()));
        }
        streams
    }

    ifma! {
        fn run_in(&self, scratch: &mut [Scalars<F>], rows: Range<usize>, mut sink: Sink<F>) {
            align_stack();
            let (registers, rest) = scratch.split_at_mut(self.registers * TILE_LEN);
            let (terms, sums) = rest.split_at_mut(self.sequences.len() * LOCKSTEP);
            let (registers, terms) = (registers.as_chunks_mut().0, terms.as_chunks_mut().0);
            for (terms, sequence) in terms.iter_mut().zip(&self.sequences) {
                *terms = sequence.terms_from(rows.start);
            }
            sums.fill(Scalars::ZERO);
            let (mut staging, mut streams) = ([F::ZERO; TILE_ROWS], self.streams(rows.start, &sink));
            for tile in tiles(rows.clone()) {
                let len = tile.len().div_ceil(8).next_multiple_of(LOCKSTEP);
                streams.iter_mut().for_each(|next| *next = next.wrapping_add(TILE_ROWS));
                for &(target, ref step) in &self.steps {
                    match *step {
                        Step::Input(ref input) => read(input, tile.clone(), &mut staging, &mut registers[target]),
                        Step::Sequence(i) => self.sequences[i].fill(&mut terms[i], &mut registers[target][..len]),
                        Step::Sum(ref sum) => sum.run(registers, target, len, &streams),
                    }
                }
                for (output, (&register, sum)) in self.outputs.iter().zip(sums.iter_mut()).enumerate() {
                    let offsets = tile.start - rows.start..tile.end - rows.start;
                    write(&registers[register], &mut sink, output, offsets, sum);
                }
            }
            if let Sink::Sum(_) = sink {
                for (output, sum) in sums.iter().enumerate() {
                    sink.put(output, 0, &sum.to_array());
                }
            }
        }
    }
}

ifma! {
    #[inline(never)]
    fn read<F: Scalar>(input: &Input<F>, rows: Range<usize>, staging: &mut [F; TILE_ROWS], target: &mut Register<F>) {
        if let Input::Lookup { table, indices, shift, mask } = *input
            && let Some((indices, later)) = indices[rows.start..].split_first_chunk::<TILE_ROWS>()
        {
            let entry = |index: u32| (index >> shift & mask) as usize;
            let mut later = if table.len() > CACHED_TABLE_LEN_MAX { later } else { &[] }.as_chunks::<8>().0.iter();
            for (slot, indices) in target.iter_mut().zip(indices.as_chunks::<8>().0) {
                let mut cells = [&table[0]; 8];
                each!(lane in 0..8 => cells[lane] = &table[entry(indices[lane])]);
                *slot = Scalars::load_each(cells);
                if let Some(later) = later.next() {
                    each!(lane in 0..8 => prefetch::<F, 2>(table.as_ptr().wrapping_add(entry(later[lane]))));
                }
            }
            return;
        }
        let cells = input.run_from(rows.start).first_chunk().unwrap_or_else(|| {
            input.gather(rows, staging);
            staging
        });
        for (slot, cells) in target.iter_mut().zip(cells.as_chunks().0) {
            *slot = Scalars::load(cells);
        }
    }

    /// Hands a tile to the sink, except that whole vectors are summed in `sum`, for the sink to have at the end.
    #[inline(never)]
    fn write<F: Scalar>(
        tile: &Register<F>,
        sink: &mut Sink<F>,
        output: usize,
        offsets: Range<usize>,
        sum: &mut Scalars<F>,
    ) {
        let (whole, rest) = (offsets.len() / 8, offsets.len() % 8);
        let add = matches!(sink, Sink::Add(_));
        match sink {
            Sink::Store(cells) | Sink::Add(cells) => {
                for (cells, &values) in cells[output][offsets.clone()].as_chunks_mut().0.iter_mut().zip(tile) {
                    if add { values + Scalars::load(cells) } else { values }.store(cells);
                }
            }
            Sink::Sum(_) => {
                let mut total = *sum;
                for &values in &tile[..whole] {
                    total = total + values;
                }
                *sum = total.shrink();
            }
        }
        if rest > 0 {
            sink.put(output, offsets.end - rest, &tile[whole].to_array()[..rest]);
        }
    }
}

impl<F: Scalar> Sequence<F> {
    fn new(first: F, ratio: F) -> Self {
        let mut term = first;
        let mut next = |_| {
            let this = term;
            term *= ratio;
            this
        };
        let firsts = array::from_fn(|_| array::from_fn(&mut next));
        Self { firsts, ratio, stride: Spread::new(ratio.pow([8 * LOCKSTEP as u64])) }
    }

    ifma! {
        fn terms_from(&self, row: usize) -> [Scalars<F>; LOCKSTEP] {
            let scale = Scalars::splat(&self.ratio.pow([row as u64]).to_limbs());
            let mut terms = [Scalars::ZERO; LOCKSTEP];
            each!(k in 0..LOCKSTEP => terms[k] = (Scalars::load(&self.firsts[k]) * scale).carry());
            terms
        }

        #[inline(never)]
        fn fill(&self, next: &mut [Scalars<F>; LOCKSTEP], target: &mut [Scalars<F>]) {
            let mut terms = *next;
            for slots in target.as_chunks_mut::<LOCKSTEP>().0 {
                each!(k in 0..LOCKSTEP => slots[k] = terms[k]);
                each!(k in 0..LOCKSTEP => terms[k] = self.stride.times(&terms[k]).carry());
            }
            *next = terms;
        }
    }
}

impl<F: Scalar> Sum<F> {
    /// The step, and the bound of its result.
    fn new(
        program::Sum { products, scaled, added, subtracted, constant }: program::Sum<F>,
        bounds: &[u64],
    ) -> (Self, u64) {
        let factor_bound = Scalars::<F>::FACTOR_BOUND;
        let total = |registers: &[usize]| registers.iter().map(|&register| bounds[register]).sum::<u64>();
        let multiplied = products.iter().map(|&[a, b]| bounds[a] * bounds[b]).sum::<u64>();
        // The reduction adds slightly more than p. Rounding the products up to the next whole p covers the excess.
        let reduced = if products.is_empty() { scaled.len().min(1) as u64 } else { multiplied / factor_bound + 2 };
        let bound = reduced
            + scaled.len() as u64 * (SCALED_BOUND - 1)
            + total(&added)
            + total(&subtracted)
            + u64::from(!constant.is_zero());
        let (offset, constant) = (times(F::P, total(&subtracted)), constant.to_limbs());
        let scaled = scaled.into_iter().map(|(register, factor)| (register, Spread::new(factor))).collect();
        let (constant, shrink) = (array::from_fn(|i| constant[i] + offset[i]), bound > factor_bound);
        (
            Self { products, scaled, added, subtracted, constant, bound, shrink, prefetches: 0..0 },
            if shrink { SHRUNK_BOUND } else { bound },
        )
    }

    ifma! {
        #[inline(never)]
        fn run(&self, registers: &mut [Register<F>], target: usize, len: usize, streams: &[*const F]) {
            align_stack();
            let streams = &streams[self.prefetches.start.min(streams.len())..self.prefetches.end.min(streams.len())];
            let has_constant = self.constant != [0; 5];
            for at in (0..len.min(TILE_LEN)).step_by(LOCKSTEP) {
                let mut totals = self.multiply(registers, at, streams);
                if has_constant {
                    each!(k in 0..LOCKSTEP => totals[k] = totals[k] + Scalars::splat(&self.constant));
                }
                for &register in &self.added {
                    each!(k in 0..LOCKSTEP => totals[k] = totals[k] + registers[register][at + k]);
                }
                for &register in &self.subtracted {
                    each!(k in 0..LOCKSTEP => totals[k] = totals[k] - registers[register][at + k]);
                }
                debug_assert!(totals.iter().all(|total| total.is_below(self.bound + 1)));
                streams.iter().for_each(|next| prefetch::<F, 8>(next.wrapping_add(8 * (at + 1))));
                if self.shrink {
                    each!(k in 0..LOCKSTEP => registers[target][at + k] = totals[k].shrink());
                } else {
                    each!(k in 0..LOCKSTEP => registers[target][at + k] = totals[k].carry());
                }
            }
        }
    }

    /// The sums of the products and the scaled terms: 50 IFMA each, and 50 to reduce, or 10 without products.
    #[inline(always)]
    fn multiply(&self, registers: &[Register<F>], at: usize, streams: &[*const F]) -> [Scalars<F>; LOCKSTEP] {
        streams.iter().for_each(|next| prefetch::<F, 8>(next.wrapping_add(8 * at)));
        let mut columns = [Columns::before_clearing(5), Columns::before_clearing(5)];
        let mut products = &self.products[..];
        if let [[a, b], ref rest @ ..] = *products
            && a == b
        {
            each!(k in 0..LOCKSTEP => columns[k].start_with_square(&registers[a][at + k]));
            products = rest;
        }
        for &[a, b] in products {
            let (a, b) = (&registers[a], &registers[b]);
            each!(k in 0..LOCKSTEP => each!(i in 0..5 => columns[k].add_row(i, a[at + k].0[i], &b[at + k])));
        }
        if !self.products.is_empty() {
            each!(i in 0..4 => each!(k in 0..LOCKSTEP => columns[k].clear(i)));
        } else if self.scaled.is_empty() {
            return [Scalars::ZERO, Scalars::ZERO];
        }
        for (register, factor) in &self.scaled {
            each!(k in 0..LOCKSTEP => columns[k].add_scaled(4, &registers[*register][at + k], factor));
        }
        each!(k in 0..LOCKSTEP => columns[k].clear(4));
        let [first, second] = columns;
        [first.finish(), second.finish()]
    }
}
