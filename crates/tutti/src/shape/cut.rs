//! A circuit in slices of one size, as far as a forecast needs to know it.

use std::ops::RangeInclusive;
use std::time::Duration;

use ark_ff::PrimeField;
use tutti_circuit::{Circuit, Footprint, Shape};
use tutti_prover::{Bls12_381, Bn254, Prover};

use crate::CurveName;

/// One way to cut a circuit.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub curve: CurveName,
    pub shape: Shape,
    pub footprint: Footprint,
    /// How many of the active slices have no fifth power.
    pub plain_slices: u32,
    /// What a batch's witnesses take on one core, beyond what a row's time includes.
    pub extra_witness_time: Duration,
}

impl Cut {
    pub fn of<F: PrimeField>(curve: CurveName, circuit: &dyn Circuit<F>) -> Cut {
        Cut {
            curve,
            shape: circuit.shape(),
            footprint: circuit.footprint(),
            plain_slices: circuit.plain_slices(),
            extra_witness_time: circuit.extra_witness_time(),
        }
    }

    /// The least memory in which a worker holds `runs` slices at once, and the most that makes it any faster.
    pub fn worker_mib(&self, runs: usize, threads: usize) -> RangeInclusive<usize> {
        match self.curve {
            CurveName::Bn254 => tutti_worker::useful_mib::<Bn254>(&self.shape, self.footprint, runs, threads),
            CurveName::Bls12_381 => tutti_worker::useful_mib::<Bls12_381>(&self.shape, self.footprint, runs, threads),
        }
    }

    /// The memory from which a worker with `runs` slices begins to keep shifted copies of their keys, to that for all.
    pub fn shifted_keys_mib(&self, runs: usize, threads: usize) -> RangeInclusive<usize> {
        let bytes_for = match self.curve {
            CurveName::Bn254 => Prover::<Bn254>::memory_bytes_to_precompute,
            CurveName::Bls12_381 => Prover::<Bls12_381>::memory_bytes_to_precompute,
        };
        let bytes = bytes_for(&self.shape, self.footprint, runs, threads);
        tutti_worker::mib_with_slack(*bytes.start(), threads)..=tutti_worker::mib_with_slack(*bytes.end(), threads)
    }
}

/// A circuit whose slices are all alike, as far as the choice of its shape goes.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// How many items it is made of, each of which must lie within one slice: steps, say, or single rows.
    pub items: u64,
    /// The rows of one item.
    pub item_rows: u64,
    /// Whether each slice has gates of its own, which take memory.
    pub own_templates: bool,
}

impl Size {
    /// A circuit that can be cut between any two rows, into slices that are all alike.
    pub fn rows(rows: u64) -> Size {
        Size { items: rows, item_rows: 1, own_templates: false }
    }

    /// The circuit in slices of `2^rows_log2` rows, if an item fits in one and they are not too many.
    pub fn shape(&self, rows_log2: u32) -> Option<Shape> {
        let items_each = 1u64.checked_shl(rows_log2)?.checked_div(self.item_rows).filter(|&items| items > 0)?;
        let active = u32::try_from(self.items.div_ceil(items_each).max(1)).ok()?;
        Shape { rows_log2, slices: active.checked_next_power_of_two()?, active, public_inputs: 0 }.checked().ok()
    }

    /// The circuit in slices of each size that it allows.
    pub(crate) fn cuts(&self, curve: CurveName) -> Vec<Cut> {
        let cut = |shape| {
            let footprint = Footprint { own_templates: self.own_templates, ..Footprint::typical(&shape) };
            Cut { curve, shape, footprint, plain_slices: 0, extra_witness_time: Duration::ZERO }
        };
        (0..u32::BITS).filter_map(|rows_log2| self.shape(rows_log2)).map(cut).collect()
    }
}
