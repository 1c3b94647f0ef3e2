//! `random` and `random-plain`: seeded circuits that give a prover no short cut, for tests and for benchmarks.
//!
//! Every row is in use, and has full-size selectors and wire values. A row finds its wire C from two earlier values,
//! picked at random. A slice starts from just two values, one copied from the slice before and one from the slice
//! after, and a batch picks those afresh. So a batch is tiny, and making one solves no slice.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ark_ff::{PrimeField, serial_batch_inversion_and_mul};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::batch::{self, Header, WORD_BYTES};
use crate::layout::chain_copies;
use crate::{
    BatchError, Circuit, Example, Footprint, Gate, Layout, NoWitness, Row, Shape, ShapeError, SliceId, Split, Template,
    UNUSED, Unavailable, Variable, Witness, connect,
};

/// How many distinct gates the rows draw from.
const GATES: u32 = 1024;
/// How many rows a thread solves at a time.
const ROWS_AT_ONCE: usize = 256;
const PUBLIC: [Variable; 2] = [1, 2];
/// The value that enters a slice, and the one that leaves it.
const PORTS: [Variable; 2] = [3, 4];
/// The variable that the first row after the public ones finds. Each later row finds the next.
const FIRST_FOUND: Variable = 5;

/// The size and kind of a random circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    /// A slice has `2^rows_log2` rows.
    pub rows_log2: u32,
    /// How many slices there are. All are active.
    pub slices: u32,
    /// Whether to leave out the fifth powers.
    pub plain: bool,
}

impl Params {
    /// `random` or `random-plain`.
    pub fn kind(&self) -> &'static str {
        if self.plain { "random-plain" } else { "random" }
    }
}

/// A random circuit. Its public inputs are the value that enters slice 0 and the one that leaves the last slice.
pub struct Random<F> {
    shape: Shape,
    plain: bool,
    header: Header,
    layouts: OnceLock<Vec<Layout<F>>>,
}

impl<F: PrimeField> Random<F> {
    /// The circuit. Its rows are laid out on first use.
    pub fn new(params: Params) -> Result<Self, ShapeError> {
        let Params { rows_log2, slices, plain } = params;
        let shape = Shape { rows_log2, slices, active: slices, public_inputs: PUBLIC.len() as u32 }.checked()?;
        let header = Header::new::<F>(params.kind(), [rows_log2, slices].map(u32::to_be_bytes).as_flattened());
        Ok(Random { shape, plain, header, layouts: OnceLock::new() })
    }

    /// A valid batch.
    pub fn generate(&self, seed: u64) -> Bytes {
        self.pack(&self.ports(seed))
    }

    /// A batch whose slices are each valid, but in which `slice` does not start from where the one before it ends.
    ///
    /// # Panics
    /// Unless `slice` is active and has a slice before it.
    pub fn generate_with_broken_copy(&self, seed: u64, slice: SliceId) -> Bytes {
        assert!(slice > 0, "no slice comes before slice 0");
        let mut ports = self.ports(seed);
        ports[slice as usize][0] += F::ONE;
        self.pack(&ports)
    }

    fn ports(&self, seed: u64) -> Vec<[F; 2]> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let values: Vec<F> = (0..=self.shape.active).map(|_| scalar(&mut rng)).collect();
        values.array_windows().copied().collect()
    }

    fn pack(&self, ports: &[[F; 2]]) -> Bytes {
        let inputs: Vec<_> = ports.iter().map(|ports| ports.map(batch::to_word).concat()).collect();
        self.header.pack(&[ports[0][0], ports[ports.len() - 1][1]], &inputs)
    }

    fn template(&self) -> Template<F> {
        let mut rng = ChaCha8Rng::from_seed(blake3::derive_key("tutti/v1/random", &[]));
        let random_gate = |_| {
            let gate = Gate::from([(); 7].map(|()| scalar::<F>(&mut rng)));
            if self.plain { gate.qa5(0).qb5(0) } else { gate }
        };
        let gates = (0..GATES).map(random_gate).chain([Gate::ZERO.qa(1)]).collect();

        let mut rows = Vec::with_capacity(self.shape.rows());
        rows.extend([0, 1].map(|index| Row { gate: GATES, wires: [PUBLIC[index], PORTS[index], UNUSED] }));
        for layer in self.layers() {
            rows.extend(layer.clone().map(|c| {
                let [a, b] = [(); 2].map(|()| rng.random_range(PORTS[0]..layer.start));
                Row { gate: rng.random_range(0..GATES), wires: [a, b, c] }
            }));
        }
        let labels = vec![(0, "public inputs".into()), (PUBLIC.len() as u32, "random gates".into())];
        Template { gates, rows, variables: self.variables(), labels }
    }

    fn variables(&self) -> u32 {
        FIRST_FOUND + (self.shape.rows() - PUBLIC.len()) as u32
    }

    /// Runs of variables that depend only on those of earlier runs, so that threads can share a run.
    fn layers(&self) -> impl Iterator<Item = Range<Variable>> {
        let end = self.variables();
        let layer = move |start: Variable| (start < end).then(|| start..end.min(start + start.div_ceil(8)));
        std::iter::successors(layer(FIRST_FOUND), move |before| layer(before.end))
    }
}

impl<F: PrimeField> Circuit<F> for Random<F> {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn plain_slices(&self) -> u32 {
        if self.plain { self.shape.active } else { 0 }
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let lay_out = || {
            let copies: Vec<_> = chain_copies(self.shape.active, PUBLIC[0], Some(PUBLIC[1]), PORTS).collect();
            let template = Arc::new(self.template());
            connect(&vec![template; self.shape.active as usize], &copies)
        };
        Ok(self.layouts.get_or_init(lay_out)[slice as usize].clone())
    }

    fn footprint(&self) -> Footprint {
        Footprint { gates: GATES + 1, ..Footprint::typical(&self.shape) }
    }

    fn batch_bytes_max(&self) -> usize {
        batch::container_bytes_max(self.shape, PORTS.len() * WORD_BYTES)
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        self.header.split(batch, self.shape)
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (public_inputs, mut reader) = batch::open_input::<F>(self.shape, slice, input)?;
        let ports = reader.scalars(PORTS.len())?;
        reader.finish()?;
        let mut values = vec![F::ZERO; self.variables() as usize];
        for (variable, value) in PUBLIC.into_iter().zip(public_inputs).chain(PORTS.into_iter().zip(ports)) {
            values[variable as usize] = value;
        }

        let template = self.layout(0)?.template;
        let solved = solved_for_c(&template.gates[..GATES as usize]);
        for layer in self.layers() {
            let (known, unknown) = values.split_at_mut(layer.start as usize);
            let rows = &template.rows[PUBLIC.len() + (layer.start - FIRST_FOUND) as usize..][..layer.len()];
            unknown.par_chunks_mut(ROWS_AT_ONCE).zip(rows.par_chunks(ROWS_AT_ONCE)).for_each(|(found, rows)| {
                // The operands are all over memory. Fetched in a loop of their own, many are on their way at once.
                let operands: Vec<_> =
                    rows.iter().map(|row| [0, 1].map(|wire| known[row.wires[wire] as usize])).collect();
                for ((c, row), [a, b]) in found.iter_mut().zip(rows).zip(operands) {
                    *c = solved[row.gate as usize].evaluate([a, b, F::ZERO]);
                }
            });
        }
        Ok(Witness { values })
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        Ok(Example::Batch(self.generate(0)))
    }
}

/// The same gates, scaled so that their other terms add up to wire C.
fn solved_for_c<F: PrimeField>(gates: &[Gate<F>]) -> Vec<Gate<F>> {
    let mut scales: Vec<F> = gates.iter().map(|gate| gate.qc).collect();
    serial_batch_inversion_and_mul(&mut scales, &F::NEG_ONE);
    gates.iter().zip(scales).map(|(gate, scale)| gate.selectors().map(|selector| selector * scale).into()).collect()
}

fn scalar<F: PrimeField>(rng: &mut impl Rng) -> F {
    F::from_le_bytes_mod_order(&rng.random::<[u8; 48]>())
}
