//! What the collectors of `rollup` work out beside the products and the blobs' value.
//!
//! Its digest takes only an access's new value, so collectors hash each slot's *timing*: its two gaps, and the bit `real`.
//! They also evaluate the *bridge list* at the batch's point. That has two words for each operation that is no payment:
//! its record, and a sign-up's key or zero.

use ark_ff::PrimeField;
use tutti_circuit::{Builder, Gate, Variable};

use super::Gates;
use crate::PaymentField;
use crate::clock::{packed, times_per_word};
use crate::payment::shifted;

/// A slot shares these for the tally: its timing, whether it is in the bridge list, and a sign-up's key or zero.
pub(crate) const TALLY_VALUES: usize = 3;

/// Field elements, or the variables that have them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally<T> {
    /// A running hash of each step's hash of its slots' timings.
    pub timings_hash: T,
    /// Each word of the bridge list makes this `value·point + word`.
    pub bridge_value: T,
}

impl<T: Copy> Tally<T> {
    /// In the order in which a step carries them.
    pub fn carried(&self) -> [T; 2] {
        [self.timings_hash, self.bridge_value]
    }
}

/// `real + 2·gaps[0] + 2^(time_bits + 1)·gaps[1]`, for a slot that is real. That of padding is zero.
pub(crate) fn timing(gaps: [u32; 2], time_bits: u32) -> u64 {
    1 | u64::from(gaps[0]) << 1 | u64::from(gaps[1]) << (time_bits + 1)
}

fn timing_bits(time_bits: u32) -> u32 {
    2 * time_bits + 1
}

/// How many timings make a word.
pub(super) fn timings_per_word<F: PaymentField>(time_bits: u32) -> usize {
    times_per_word::<F>(timing_bits(time_bits))
}

impl<F: PaymentField> Tally<F> {
    /// What so many steps of `per_step` slots do. The slots after `timings` are padding, or are not fed.
    pub fn add<R: Gates<Field = F>>(&mut self, [steps, per_step]: [usize; 2], time_bits: u32, timings: &[u64]) {
        let words = |timings: &[u64]| {
            let mut timings = timings.to_vec();
            timings.resize(per_step, 0);
            let word = |timings: &[u64]| packed(timings.iter().copied(), timing_bits(time_bits));
            timings.chunks(timings_per_word::<F>(time_bits)).map(word).collect()
        };
        let hashes = R::absorb(&Vec::from_iter(timings.chunks(per_step).chain([&[][..]]).map(words)));
        let of_steps = (0..steps).map(|step| hashes[step.min(hashes.len() - 1)]);
        self.timings_hash = of_steps.fold(self.timings_hash, R::hash);
    }

    /// Takes in some words of the bridge list.
    pub fn extend(&mut self, point: F, words: &[F]) {
        self.bridge_value = words.iter().fold(self.bridge_value, |value, word| value * point + word);
    }
}

impl Tally<Variable> {
    pub(super) fn given<F: PrimeField>(builder: &mut Builder<F>) -> Self {
        Tally { timings_hash: builder.input(), bridge_value: builder.input() }
    }

    /// The tally after one step's slots. Each is its record, and its [`TALLY_VALUES`].
    pub(super) fn after<R: Gates>(
        self,
        builder: &mut Builder<R::Field>,
        point: Variable,
        time_bits: u32,
        slots: &[(Variable, [Variable; TALLY_VALUES])],
    ) -> Self {
        let timings_hash = builder.labelled("hash of the timings", |builder| {
            let words = slots.chunks(timings_per_word::<R::Field>(time_bits)).map(|slots| {
                let radix = shifted::<R::Field>(1, timing_bits(time_bits));
                let append = |word, timing| builder.add_scaled(timing, radix, word);
                slots.iter().map(|&(_, [timing, ..])| timing).reduce(append).expect("a chunk is not empty")
            });
            let words = Vec::from_iter(words);
            let of_step = R::absorb_rows(builder, &words);
            R::hash_rows(builder, self.timings_hash, of_step)
        });
        let bridge_value = builder.labelled("bridge list", |builder| {
            let square_less_one = builder.compute(Gate::ZERO.qm(1).qk(-1), point, point);
            slots.iter().fold(self.bridge_value, |value, &(record, [_, is_listed, key])| {
                let [of_value, of_record] = [(value, square_less_one), (record, point)].map(|(a, b)| builder.mul(a, b));
                let of_words = builder.add(of_record, key);
                let change = builder.add(of_value, of_words);
                let change = builder.mul(is_listed, change);
                builder.add(value, change)
            })
        });
        Tally { timings_hash, bridge_value }
    }
}
