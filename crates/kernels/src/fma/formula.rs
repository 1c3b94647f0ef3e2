//! Runs a program on a vector of rows at once.
//!
//! Ranges must be known at compile time, and a program's sums have any number of terms. So each sum is cut into
//! *parts* of a few fixed shapes, and each part adds to what the one before left in the target. Every register holds
//! scalars in lane form, within [`REDUCED`].

use std::marker::PhantomData;
use std::ops::Range;
use std::{array, mem};

use super::field::REDUCED;
use super::limb::Limb;
use super::product::{Product, Scaled, Spread};
use super::scalars::{Kept, Scalar, Scalars, prefetch, spread_all, with_scratch};
use super::vector::{Vector, in_lanes, unroll};
use crate::interface::input::Input;
use crate::interface::program::{Machine, Program, Sink, Sum, TILE_ROWS, Value, tiles};

/// The scratch holds the registers, then the constants, then the next terms of each sequence, then each output's sum.
pub(super) struct Interpreter<'a, V, F> {
    /// Each with the register that it fills.
    steps: Vec<(usize, Step<'a, F>)>,
    registers: usize,
    constants: Vec<F>,
    /// The first term and the ratio of each geometric sequence.
    sequences: Vec<[F; 2]>,
    /// The factors of scaled terms, and the sequences' ratios from one vector to the next.
    factors: Vec<Spread<f64, 5>>,
    outputs: Vec<usize>,
    vector: PhantomData<V>,
}

enum Step<'a, F> {
    Input(Input<'a, F>),
    Sequence { index: usize, factor: usize },
    Part(Head, [Addend; 2]),
}

/// What a part has besides its two addends. The numbers are registers, but for a scaled term's factor.
#[derive(Clone, Copy)]
enum Head {
    Square(usize),
    Product([usize; 2]),
    TwoProducts([[usize; 2]; 2]),
    Scaled([usize; 2]),
    TwoScaled([[usize; 2]; 2]),
    Addends([Addend; 2]),
}

/// A register or a constant, times 1, -1 or 0. A tile's vector `at` is at `start + (at & mask)` in the scratch.
#[derive(Clone, Copy)]
struct Addend {
    start: usize,
    mask: usize,
    sign: f64,
}

impl<'a, V: Vector, F: Scalar> Interpreter<'a, V, F> {
    /// The vectors in a register.
    const TILE_LEN: usize = TILE_ROWS / V::LANES;

    pub(super) fn new(Program { steps, registers, outputs }: Program<'a, F>) -> Self {
        let mut interpreter = Self {
            steps: Vec::new(),
            registers,
            constants: vec![F::ZERO],
            sequences: Vec::new(),
            factors: Vec::new(),
            outputs,
            vector: PhantomData,
        };
        let mut factors = Vec::new();
        for step in steps {
            match step.value {
                Value::Input(input) => interpreter.steps.push((step.target, Step::Input(input))),
                Value::Geometric { first, ratio } => {
                    let sequence = Step::Sequence { index: interpreter.sequences.len(), factor: factors.len() };
                    interpreter.steps.push((step.target, sequence));
                    interpreter.sequences.push([first, ratio]);
                    factors.push(ratio.pow([V::LANES as u64]));
                }
                Value::Sum(sum) => interpreter.push_parts(step.target, sum, &mut factors),
            }
        }
        Self { factors: spread_all::<V, F>(&factors), ..interpreter }
    }

    fn push_parts(&mut self, target: usize, sum: Sum<F>, factors: &mut Vec<F>) {
        let register = |register: usize, sign| Addend { start: register * Self::TILE_LEN, mask: !0, sign };
        let constant = |index: usize, sign| Addend { start: self.registers * Self::TILE_LEN + index, mask: 0, sign };
        let mut addends = Vec::from_iter(sum.added.iter().map(|&added| register(added, 1.0)));
        addends.extend(sum.subtracted.iter().map(|&subtracted| register(subtracted, -1.0)));
        if !sum.constant.is_zero() {
            addends.push(constant(self.constants.len(), 1.0));
            self.constants.push(sum.constant);
        }

        let scaled = Vec::from_iter(sum.scaled.iter().zip(factors.len()..).map(|(term, factor)| [term.0, factor]));
        factors.extend(sum.scaled.iter().map(|term| term.1));
        let (product_pairs, last_product) = sum.products.as_chunks();
        let (scaled_pairs, last_scaled) = scaled.as_chunks();
        let mut heads = Vec::from_iter(product_pairs.iter().map(|&pair| Head::TwoProducts(pair)));
        heads.extend(last_product.iter().map(|&[a, b]| if a == b { Head::Square(a) } else { Head::Product([a, b]) }));
        heads.extend(scaled_pairs.iter().map(|&pair| Head::TwoScaled(pair)));
        heads.extend(last_scaled.iter().map(|&term| Head::Scaled(term)));

        loop {
            let mut take_two = || array::from_fn(|_| addends.pop().unwrap_or(constant(0, 0.0)));
            let head = heads.pop().unwrap_or_else(|| Head::Addends(take_two()));
            self.steps.push((target, Step::Part(head, take_two())));
            if heads.is_empty() && addends.is_empty() {
                break;
            }
            addends.push(register(target, 1.0));
        }
    }
}

impl<V: Vector, F: Scalar> Machine<F> for Interpreter<'_, V, F> {
    fn run(&self, rows: Range<usize>, mut sink: Sink<F>) {
        let operands = self.registers * Self::TILE_LEN + self.constants.len();
        with_scratch(operands + self.sequences.len() + self.outputs.len(), |scratch: &mut [Kept<V>]| {
            let (operands, rest) = scratch.split_at_mut(operands);
            let (terms, sums) = rest.split_at_mut(self.sequences.len());
            for (slot, &constant) in operands[self.registers * Self::TILE_LEN..].iter_mut().zip(&self.constants) {
                Self::load(&[constant; 8], std::slice::from_mut(slot));
            }
            for (slot, &[first, ratio]) in terms.iter_mut().zip(&self.sequences) {
                let mut term = first * ratio.pow([rows.start as u64]);
                let firsts: [F; 8] = array::from_fn(|_| {
                    let next = term * ratio;
                    mem::replace(&mut term, next)
                });
                Self::load(&firsts, std::slice::from_mut(slot));
            }
            bytemuck::fill_zeroes(sums);

            let mut staging = [F::ZERO; TILE_ROWS];
            for tile in tiles(rows.clone()) {
                let len = tile.len().div_ceil(V::LANES);
                let register = |register: usize| register * Self::TILE_LEN..register * Self::TILE_LEN + len;
                for &(target, ref step) in &self.steps {
                    match *step {
                        Step::Input(ref input) => {
                            Self::read(input, tile.clone(), &mut staging, &mut operands[register(target)])
                        }
                        Step::Sequence { index, factor } => {
                            Self::fill(&mut terms[index], &self.factors[factor], &mut operands[register(target)]);
                        }
                        Step::Part(head, addends) => self.run_part(head, addends, operands, register(target)),
                    }
                }
                for (output, sum) in sums.iter_mut().enumerate() {
                    let offsets = tile.start - rows.start..tile.end - rows.start;
                    Self::write(&operands[register(self.outputs[output])], &mut sink, output, offsets, sum);
                }
            }
            if let Sink::Sum(_) = sink {
                for (output, sum) in sums.iter().enumerate() {
                    sink.put(output, 0, &Self::to_array(sum)[..V::LANES]);
                }
            }
        });
    }
}

/// Fills the vectors `$targets` of `$operands` with a part whose head is `$head` at each `$at` in the tile.
macro_rules! part {
    ($operands:ident, $targets:ident, $addends:ident, $at:ident => $head:expr) => {
        in_lanes!(V, {
            for ($at, target) in $targets.enumerate() {
                let total = Self::plus($head, $addends, $operands, $at);
                $operands[target] = total.reduce().keep(REDUCED);
            }
        })
    };
}

impl<V: Vector, F: Scalar> Interpreter<'_, V, F> {
    fn run_part(&self, head: Head, addends: [Addend; 2], operands: &mut [Kept<V>], targets: Range<usize>) {
        match head {
            Head::Square(a) => part!(operands, targets, addends, at => Self::get(operands, a, at).square()),
            Head::Product([a, b]) => {
                part!(operands, targets, addends, at => Self::get(operands, a, at) * Self::get(operands, b, at));
            }
            Head::TwoProducts([[a, b], [c, d]]) => part!(operands, targets, addends, at => {
                let first = Product(&Self::get(operands, a, at), &Self::get(operands, b, at));
                let second = Product(&Self::get(operands, c, at), &Self::get(operands, d, at));
                Scalars::montgomery([first, second])
            }),
            Head::Scaled([a, factor]) => {
                part!(operands, targets, addends, at => Self::get(operands, a, at).times(&self.factors[factor]));
            }
            Head::TwoScaled([[a, a_factor], [b, b_factor]]) => part!(operands, targets, addends, at => {
                let first = Scaled(&Self::get(operands, a, at), &self.factors[a_factor]);
                let second = Scaled(&Self::get(operands, b, at), &self.factors[b_factor]);
                Scalars::montgomery([first, second])
            }),
            Head::Addends(more) => {
                part!(operands, targets, addends, at => Self::plus(Scalars::zero(), more, operands, at))
            }
        }
    }

    #[inline(always)]
    fn get(operands: &[Kept<V>], register: usize, at: usize) -> Scalars<V, F> {
        Scalars::recall(&operands[register * Self::TILE_LEN + at], REDUCED)
    }

    #[inline(always)]
    fn plus(mut total: Scalars<V, F>, addends: [Addend; 2], operands: &[Kept<V>], at: usize) -> Scalars<V, F> {
        unroll!(i in 0..2 => {
            let Addend { start, mask, sign } = addends[i];
            let addend = Scalars::<V, F>::recall(&operands[start + (at & mask)], REDUCED);
            total = addend.scale_add(Limb::within(V::splat(sign), 1), total);
        });
        total
    }

    fn read(input: &Input<F>, rows: Range<usize>, staging: &mut [F; TILE_ROWS], target: &mut [Kept<V>]) {
        let cells = input.run_from(rows.start).first_chunk().unwrap_or_else(|| {
            input.gather(rows, staging);
            staging
        });
        Self::load(cells, target);
    }

    fn load(cells: &[F], target: &mut [Kept<V>]) {
        in_lanes!(V, {
            for (slot, cells) in target.iter_mut().zip(cells.chunks_exact(V::LANES)) {
                prefetch::<V, F>(cells.as_ptr().wrapping_add(TILE_ROWS));
                *slot = Scalars::<V, F>::load_halved(cells, 1).keep(REDUCED);
            }
        });
    }

    /// Fills a register with a geometric sequence from `next` on.
    fn fill(next: &mut Kept<V>, ratio: &Spread<f64, 5>, target: &mut [Kept<V>]) {
        in_lanes!(V, {
            for slot in target {
                *slot = *next;
                *next = Scalars::<V, F>::recall(slot, REDUCED).times(ratio).reduce().keep(REDUCED);
            }
        });
    }

    /// Hands a tile to the sink, except that whole vectors are summed in `sum`, for the sink to have at the end.
    fn write(tile: &[Kept<V>], sink: &mut Sink<F>, output: usize, offsets: Range<usize>, sum: &mut Kept<V>) {
        let (whole, last) = tile.split_at(offsets.len() / V::LANES);
        let add = matches!(sink, Sink::Add(_));
        in_lanes!(V, {
            match sink {
                Sink::Store(cells) | Sink::Add(cells) => {
                    for (cells, kept) in cells[output][offsets.clone()].chunks_exact_mut(V::LANES).zip(whole) {
                        prefetch::<V, F>(cells.as_ptr().wrapping_add(TILE_ROWS));
                        let values = Scalars::<V, F>::recall(kept, REDUCED);
                        if add {
                            (values + values + Scalars::load(cells, 1)).store(cells, 1);
                        } else {
                            (values + values).store(cells, 1);
                        }
                    }
                }
                Sink::Sum(_) => {
                    for kept in whole {
                        *sum = (Scalars::<V, F>::recall(sum, REDUCED) + Scalars::recall(kept, REDUCED))
                            .reduce()
                            .keep(REDUCED);
                    }
                }
            }
        });
        if let [last] = last {
            let rest = offsets.len() % V::LANES;
            sink.put(output, offsets.end - rest, &Self::to_array(last)[..rest]);
        }
    }

    /// The scalar in each lane, and then zeros.
    fn to_array(kept: &Kept<V>) -> [F; 8] {
        let mut cells = [F::ZERO; 8];
        in_lanes!(V, {
            let values = Scalars::<V, F>::recall(kept, REDUCED);
            (values + values).store(&mut cells, 1);
        });
        cells
    }
}
