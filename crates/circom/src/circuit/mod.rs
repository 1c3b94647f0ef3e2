//! A circuit that setup has stored, as the nodes see it. The modules inside add its other methods.

mod pack;
mod pack_input;
mod pack_steps;
mod run_steps;
mod steps_json;
pub(crate) mod vetting;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_circuit::batch::{Header, StreamSplitter, container_bytes_max, open_input};
use tutti_circuit::{
    Assets, AtTheEnd, BatchError, Circuit, Example, Footprint, Layout, Link, NoWitness, Recipe, Refusal, Shape, Size,
    Sizes, SliceId, Split, Splitter, Unavailable, Witness, slice_asset,
};

pub use self::pack_steps::{BatchStart, RunBy, StepPacker};
use self::vetting::{HintsOnly, UNNAMED_WASM};
use crate::encoding::load;
use crate::slice::{Slice, StoredLayout, links_by_size};
use crate::steps::cluster::{HINTS_FOLLOW, Runner, STEPS_FOLLOW, STEPS_TO_SOLVE_FOLLOW};
use crate::{HintCounts, InCluster, SetupError, Steps};

/// The [`Recipe::kind`] of circom circuits.
pub const KIND: &str = "circom";
/// The version of [`Params`] and of the assets' bytes.
pub(crate) const FORMAT: u32 = 1;

/// What a node knows of a circuit without reading any asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Params {
    pub(crate) format: u32,
    /// [`Files::digest`](crate::Files::digest) of what it was made from.
    pub source: String,
    /// The slices.
    pub shape: Shape,
    /// How many rows are in use.
    pub rows: u64,
    /// How many wires the `.r1cs` has.
    pub wires: u32,
    /// How many runs its constraints make.
    pub(crate) runs: usize,
    /// How the `.r1cs` is repeated, if it is a step.
    pub steps: Option<Steps>,
    /// What a batch carries.
    pub hints: HintCounts,
    pub(crate) footprint: Footprint,
    /// The slices that have no fifth power, in order.
    pub(crate) plain_slices: Vec<SliceId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) several_sizes: Option<SeveralSizes>,
    /// How the cluster runs the steps, if it can.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_cluster: Option<InCluster>,
}

/// The sizes of a circuit of steps that has more than one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SeveralSizes {
    pub sizes: Sizes,
    /// Each smaller size's count of active slices, with each slice whose links it changes.
    pub relinked: BTreeSet<(u32, SliceId)>,
}

impl Params {
    /// The capacities at which the circuit can be proven.
    pub fn sizes(&self) -> Sizes {
        let whole = Size { active: self.shape.active, capacity: self.steps.map_or(1, |steps| steps.capacity.into()) };
        self.several_sizes.as_ref().map_or(Sizes::one(whole), |several| several.sizes.clone())
    }

    /// Bounds on what one slice takes in memory.
    pub(crate) fn footprint(&self) -> Footprint {
        let of_steps = self.in_cluster.map_or(0, |in_cluster| in_cluster.other_bytes);
        Footprint { other_bytes: self.footprint.other_bytes + of_steps, ..self.footprint }
    }

    /// About how long one of the cluster's cores takes to run the steps of a full batch.
    pub(crate) fn steps_time(&self) -> Duration {
        self.in_cluster.zip(self.steps).map_or(Duration::ZERO, |(cluster, steps)| cluster.time(&steps, self.shape))
    }

    /// The most that a batch's hints, or its steps, can take.
    pub fn inputs_bytes_max(&self) -> u64 {
        let of_steps = self.in_cluster.zip(self.steps).map(|(cluster, steps)| cluster.bytes_max(&steps, self.shape));
        self.hints.bytes_max().max(of_steps.unwrap_or(0))
    }

    /// The parameters in a recipe of this [`KIND`].
    pub fn of(recipe: &Recipe) -> Result<Self, SetupError> {
        let params = Params::deserialize(&recipe.params).ok();
        let is_valid = |params: &Params| params.format == FORMAT && params.shape.checked().is_ok();
        params.filter(|params| recipe.kind == KIND && is_valid(params)).ok_or(SetupError::Format)
    }
}

/// A circom circuit. It holds no slice in memory: each call reads the one that it needs.
///
/// The public inputs are snarkjs's: the outputs, and then the public inputs. For steps, see [`Steps`].
pub struct Circom<F> {
    pub(crate) params: Params,
    pub(crate) assets: Assets,
    pub(crate) header: Header,
    /// Made when it is first needed.
    pub(crate) runner: Mutex<Option<Arc<Runner<F>>>>,
    /// Whether the keys have passed [`Circom::vet`], or need not.
    pub(crate) may_pack: AtomicBool,
}

impl<F: PrimeField> Circom<F> {
    /// The circuit that [`Lowered::cut`](crate::Lowered::cut) made. This reads nothing.
    pub fn new(recipe: &Recipe) -> Result<Self, SetupError> {
        let params = Params::of(recipe)?;
        // A batch follows the slices' plans, so it fits no other cut of the same circuit.
        let hashes = (0..params.shape.active).map(|slice| recipe.assets.hashes().get(&slice_asset(slice)).copied());
        let hashes: Vec<_> = hashes.collect::<Option<_>>().ok_or(SetupError::Format)?;
        // An older program would write inputs that do not name their form, so its batches must not fit.
        let forms: &[u8] = if params.in_cluster.is_some() { &[HINTS_FOLLOW, STEPS_FOLLOW] } else { &[] };
        let header = Header::new::<F>(KIND, &[hashes.as_flattened(), forms].concat());
        Ok(Circom { params, assets: recipe.assets.clone(), header, runner: Mutex::default(), may_pack: false.into() })
    }

    /// Its size, and what it was made from.
    pub fn params(&self) -> &Params {
        &self.params
    }

    fn step_splitter(&self) -> Box<dyn Splitter<F>> {
        Box::new(StreamSplitter::new(self.header, self.shape(), self.batch_bytes_max()).with_sizes(&self.sizes()))
    }
}

impl<F: PrimeField> Circuit<F> for Circom<F> {
    fn shape(&self) -> Shape {
        self.params.shape
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        load::<StoredLayout<F>>(&self.assets, &slice_asset(slice)).map(Layout::from)
    }

    fn sizes(&self) -> Sizes {
        self.params.sizes()
    }

    fn links_at(&self, active: u32, slice: SliceId) -> Result<Option<Vec<Link>>, Unavailable> {
        if self.params.several_sizes.as_ref().is_none_or(|several| !several.relinked.contains(&(active, slice))) {
            return Ok(None);
        }
        let name = slice_asset(slice);
        let links = links_by_size(&self.assets.read(&name)?).and_then(|mut by_size| by_size.remove(&active));
        links.map(Some).ok_or_else(|| Unavailable(format!("the circuit's file `{name}` lacks the links of a size")))
    }

    fn footprint(&self) -> Footprint {
        self.params.footprint()
    }

    fn extra_witness_time(&self) -> Duration {
        self.params.steps_time()
    }

    fn plain_slices(&self) -> u32 {
        self.params.plain_slices.len() as u32
    }

    fn state_length(&self) -> usize {
        self.params.steps.map_or(0, |steps| steps.state_length as usize)
    }

    fn batch_bytes_max(&self) -> usize {
        // Each slice's input may name its form, and is rounded up to a whole byte.
        container_bytes_max(self.shape(), 2) + self.params.inputs_bytes_max() as usize
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        if self.splits_early() { self.step_splitter().finish(batch) } else { self.header.split(batch, self.shape()) }
    }

    fn splitter(self: Arc<Self>) -> Box<dyn Splitter<F>> {
        match self.splits_early() {
            true if self.has_unnamed_wasm() => {
                Box::new(HintsOnly { splitter: self.step_splitter(), shape: self.shape(), is_saved: false })
            }
            true => self.step_splitter(),
            false => Box::new(AtTheEnd(self)),
        }
    }

    /// A `.wtns` file is whole before any of it is packed, so only steps are worth sending as they come.
    fn splits_early(&self) -> bool {
        self.params.steps.is_some()
    }

    fn prepare(&self) -> Result<(), Unavailable> {
        self.params.in_cluster.map_or(Ok(()), |_| self.runner().map(drop))
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (public_inputs, input) = open_input(self.shape(), slice, input)?;
        let hints = match (self.params.in_cluster, input.rest()) {
            (None, hints) | (Some(_), [HINTS_FOLLOW, hints @ ..]) => hints,
            (Some(_), [STEPS_FOLLOW | STEPS_TO_SOLVE_FOLLOW, ..]) if self.has_unnamed_wasm() => {
                return Err(Refusal(UNNAMED_WASM.into()).into());
            }
            (Some(_), [form @ (STEPS_FOLLOW | STEPS_TO_SOLVE_FOLLOW), steps @ ..]) => {
                return self.witness_from_steps(slice, &public_inputs, steps, *form == STEPS_TO_SOLVE_FOLLOW);
            }
            _ => return Err(Refusal("its input is neither hints nor steps; pack the batch again".into()).into()),
        };
        Ok(load::<Slice<F>>(&self.assets, &slice_asset(slice))?.solve(&public_inputs, hints)?)
    }

    fn example(&self, slice: SliceId) -> Result<Example, Unavailable> {
        let public_inputs = if slice == 0 { self.shape().public_inputs as usize } else { 0 };
        Ok(Example::DummyInputs(
            load::<Slice<F>>(&self.assets, &slice_asset(slice))?.dummy_inputs(public_inputs, &self.before_hints()),
        ))
    }
}
