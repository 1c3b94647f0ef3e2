//! `level`: a circuit in which all the rows of a slice are alike.
//!
//! Each row says `a^5 + b^5 = c`, and no cell is a copy of another. Slice `i` has `a = s·a_i` and `b = s·b_i`, where
//! `a_i` and `b_i` are fixed and a batch picks the *scale* `s`. So every column is constant in X, and a slice needs no
//! MSM. In Y the wires are random, so the leader's own quotient and openings are of full size.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, PrimeField};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use tutti::{Builtin, Catalog, CurveName, Request, Traffic};
use tutti_circuit::batch::{self, Header, Output, Reader, StreamSplitter, WORD_BYTES};
use tutti_circuit::{
    BatchError, Circuit, Example, Gate, Layout, NoWitness, Recipe, Row, Shape, SliceId, Split, Splitter, Template,
    Unavailable, Witness, connect, fifth_power,
};

const KIND: &str = "level";
const ROWS_LOG2: u32 = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Params {
    pub slices: u32,
    /// An input is the scale, and then filler up to this length.
    pub input_bytes: usize,
    /// How long a split sleeps for each MB.
    pub split_ms: u32,
}

impl Params {
    pub fn recipe(&self) -> Recipe {
        Recipe::new(KIND, self)
    }
}

pub struct Level {
    shape: Shape,
    input_bytes: usize,
    split_ms: u32,
    header: Header,
    layout: Layout<Fr>,
}

impl Level {
    pub fn new(Params { slices, input_bytes, split_ms }: Params) -> Result<Self> {
        ensure!(slices.is_multiple_of(2), "hollow workers' replies cancel in pairs, so give an even number of slices");
        let shape =
            Shape { rows_log2: ROWS_LOG2, slices: slices.next_power_of_two(), active: slices, public_inputs: 0 };
        let rows =
            Vec::from_iter((0..1 << ROWS_LOG2).map(|row| Row { gate: 0, wires: [1, 2, 3].map(|k| 3 * row + k) }));
        let template = Template { gates: vec![gate()], rows, variables: 1 + (3 << ROWS_LOG2), labels: Vec::new() };
        Ok(Level {
            shape: shape.checked()?,
            input_bytes: input_bytes.max(WORD_BYTES),
            split_ms,
            header: Header::new::<Fr>(KIND, &slices.to_be_bytes()),
            layout: connect(&[Arc::new(template)], &[]).remove(0),
        })
    }

    /// A valid batch.
    pub fn generate(&self, seed: u64) -> Bytes {
        let mut rng = StdRng::seed_from_u64(seed);
        let scale = batch::to_word(scalar(&mut rng));
        let mut output = Output::new(&self.header);
        for _ in 0..self.shape.active {
            let mut input = vec![0; self.input_bytes];
            rng.fill_bytes(&mut input);
            input[..WORD_BYTES].copy_from_slice(&scale);
            batch::put_streamed_input::<Fr>(&mut output.unsent, &[], &input);
        }
        output.finish()
    }

    fn slow_splitter(&self) -> Box<SlowSplitter> {
        let splitter = StreamSplitter::new(self.header, self.shape, self.batch_bytes_max());
        Box::new(SlowSplitter { splitter, split_ms: self.split_ms, bytes: 0 })
    }
}

struct SlowSplitter {
    splitter: StreamSplitter,
    split_ms: u32,
    /// How many it has slept for.
    bytes: usize,
}

impl SlowSplitter {
    fn sleep_for(&mut self, body: &[u8]) {
        let more = body.len() - std::mem::replace(&mut self.bytes, body.len());
        std::thread::sleep(Duration::from_nanos(more as u64) * self.split_ms);
    }
}

impl Splitter<Fr> for SlowSplitter {
    fn advance(&mut self, body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError> {
        self.sleep_for(body);
        Splitter::<Fr>::advance(&mut self.splitter, body)
    }

    fn finish(mut self: Box<Self>, body: &Bytes) -> Result<Split<Fr>, BatchError> {
        self.sleep_for(body);
        Box::new(self.splitter).finish(body)
    }
}

pub fn gate() -> Gate<Fr> {
    Gate::ZERO.qa5(1).qb5(1).qc(-1)
}

pub fn scale_of(input: &[u8]) -> Result<Fr, BatchError> {
    Reader::new(input).scalar()
}

/// What a scale multiplies each of the three wires by.
pub fn wire_scales(scale: Fr) -> [Fr; 3] {
    [scale, scale, fifth_power(scale)]
}

/// The wires of each of a slice's rows.
pub fn wires(slice: SliceId, scale: Fr) -> [Fr; 3] {
    let mut rng = StdRng::seed_from_u64(slice.into());
    let [a, b] = [(); 2].map(|()| scalar(&mut rng) * scale);
    [a, b, fifth_power(a) + fifth_power(b)]
}

pub fn scalar(rng: &mut impl Rng) -> Fr {
    Fr::from_le_bytes_mod_order(&rng.random::<[u8; 31]>())
}

impl Circuit<Fr> for Level {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn layout(&self, _: SliceId) -> Result<Layout<Fr>, Unavailable> {
        Ok(self.layout.clone())
    }

    fn batch_bytes_max(&self) -> usize {
        batch::container_bytes_max(self.shape, self.input_bytes)
    }

    fn split(&self, batch: &Bytes) -> Result<Split<Fr>, BatchError> {
        self.slow_splitter().finish(batch)
    }

    fn splitter(self: Arc<Self>) -> Box<dyn Splitter<Fr>> {
        self.slow_splitter()
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<Fr>, NoWitness> {
        let cells = wires(slice, scale_of(input)?).repeat(self.shape.rows());
        Ok(Witness { values: [vec![Fr::ZERO], cells].concat() })
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        Ok(Example::Batch(self.generate(0)))
    }
}

/// The built-in circuits, and [`Level`].
pub struct Circuits;

impl Catalog for Circuits {
    fn bn254(&self, recipe: &Recipe) -> Result<Arc<dyn Circuit<Fr>>> {
        if recipe.kind != KIND {
            return Builtin.bn254(recipe);
        }
        Ok(Arc::new(Level::new(serde_json::from_value(recipe.params.clone())?)?))
    }

    fn bls12_381(&self, recipe: &Recipe) -> Result<Arc<dyn Circuit<ark_bls12_381::Fr>>> {
        Builtin.bls12_381(recipe)
    }
}

impl tutti::Circuits for Circuits {
    /// `--circuit level-20` has batches of 20 MB, for bench/takeover.py.
    fn recipe(&self, request: &Request) -> Result<Recipe> {
        let Some(body_mb) = request.circuit.as_deref().and_then(|name| name.strip_prefix("level-")) else {
            return Builtin.recipe(request);
        };
        let slices = request.slices.unwrap_or(4).max(1);
        let input_bytes = body_mb.parse::<usize>()? * 1_000_000 / slices as usize;
        Ok(Params { slices, input_bytes, split_ms: 0 }.recipe())
    }

    fn generate(&self, curve: CurveName, recipe: &Recipe, state: &std::path::Path, traffic: Traffic) -> Result<Bytes> {
        if recipe.kind != KIND {
            return Builtin.generate(curve, recipe, state, traffic);
        }
        Ok(Level::new(serde_json::from_value(recipe.params.clone())?)?.generate(traffic.seed))
    }
}
