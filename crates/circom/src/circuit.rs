//! A circuit that setup has stored, as the nodes see it.

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::sync::Arc;

use ark_ff::PrimeField;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_circuit::batch::{Header, StreamSplitter, container_bytes_max, open_input};
use tutti_circuit::{
    Assets, AtTheEnd, BatchError, Circuit, Example, Footprint, Layout, Link, NoWitness, Recipe, Shape, Size, Sizes,
    SliceId, Split, Splitter, Unavailable, Witness, slice_asset,
};

use crate::encoding::load;
use crate::slice::{Slice, StoredLayout, links_by_size};
use crate::{HintCounts, SetupError, Steps};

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
    field: PhantomData<F>,
}

impl<F: PrimeField> Circom<F> {
    /// The circuit that [`Lowered::cut`](crate::Lowered::cut) made. This reads nothing.
    pub fn new(recipe: &Recipe) -> Result<Self, SetupError> {
        let params = Params::of(recipe)?;
        // A batch follows the slices' plans, so it fits no other cut of the same circuit.
        let hashes = (0..params.shape.active).map(|slice| recipe.assets.hashes().get(&slice_asset(slice)).copied());
        let hashes: Vec<_> = hashes.collect::<Option<_>>().ok_or(SetupError::Format)?;
        let header = Header::new::<F>(KIND, hashes.as_flattened());
        Ok(Circom { params, assets: recipe.assets.clone(), header, field: PhantomData })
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
        self.params.footprint
    }

    fn plain_slices(&self) -> u32 {
        self.params.plain_slices.len() as u32
    }

    fn state_length(&self) -> usize {
        self.params.steps.map_or(0, |steps| steps.state_length as usize)
    }

    fn batch_bytes_max(&self) -> usize {
        // Each slice's hints are rounded up to a whole byte.
        container_bytes_max(self.shape(), 1) + self.params.hints.bytes_max() as usize
    }

    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError> {
        if self.splits_early() { self.step_splitter().finish(batch) } else { self.header.split(batch, self.shape()) }
    }

    fn splitter(self: Arc<Self>) -> Box<dyn Splitter<F>> {
        if self.splits_early() { self.step_splitter() } else { Box::new(AtTheEnd(self)) }
    }

    /// A `.wtns` file is whole before any of it is packed, so only steps are worth sending as they come.
    fn splits_early(&self) -> bool {
        self.params.steps.is_some()
    }

    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness> {
        let (public_inputs, hints) = open_input(self.shape(), slice, input)?;
        Ok(load::<Slice<F>>(&self.assets, &slice_asset(slice))?.solve(&public_inputs, hints.rest())?)
    }

    fn example(&self, slice: SliceId) -> Result<Example, Unavailable> {
        let public_inputs = if slice == 0 { self.shape().public_inputs as usize } else { 0 };
        Ok(Example::DummyInputs(load::<Slice<F>>(&self.assets, &slice_asset(slice))?.dummy_inputs(public_inputs)))
    }
}
