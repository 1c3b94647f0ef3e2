//! What the cluster asks of a circuit.

use std::sync::Arc;
use std::time::Duration;

use ark_ff::PrimeField;
use bytes::Bytes;

use crate::{
    BatchError, Footprint, Layout, Link, NoWitness, Shape, Size, Sizes, SliceId, Split, Splitter, Unavailable, Witness,
};

/// The exit code of a process that gives up through no fault of the batch: `EX_TEMPFAIL` of sysexits.h.
pub const MACHINE_TROUBLE_EXIT_CODE: i32 = 75;

/// How long a slice with no fifth power takes to prove, against one with some: its quotient has three pieces, not five.
pub const PLAIN_SLICE_COST: f32 = 0.75;

/// A circuit, and the way from its batches to its witnesses. Every method is deterministic.
pub trait Circuit<F: PrimeField>: Send + Sync {
    /// The circuit's dimensions, at its largest size.
    fn shape(&self) -> Shape;

    /// The gates and copies of an active slice. Alike slices should share one template.
    ///
    /// A circuit whose slices have [templates of their own](Footprint::own_templates) reads one from its assets at
    /// every call, so a node should ask only for those that it needs.
    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable>;

    /// The capacities at which the circuit can be proven. By default there is one, counted in slices.
    ///
    /// With more, [`Circuit::split`] picks a batch's size, and [`Circuit::links_at`] closes the circuit at each.
    fn sizes(&self) -> Sizes {
        let active = self.shape().active;
        Sizes::one(Size { active, capacity: active.into() })
    }

    /// All of a slice's links at the smaller size that has `active` slices. `None` if they are those of its
    /// [layout](Circuit::layout), as they should be for nearly all slices, and then the answer should be quick.
    ///
    /// At each size the cells must form a permutation, with no link to an idle slice. A verifier trusts every size's key,
    /// so each size must be sound by itself.
    fn links_at(&self, _active: u32, _slice: SliceId) -> Result<Option<Vec<Link>>, Unavailable> {
        Ok(None)
    }

    /// About how long an active slice takes to prove, where 1 is a full slice. It reads nothing.
    /// Leave out what a plain slice saves: the scheduler knows which tasks it skips.
    fn cost(&self, _slice: SliceId) -> f32 {
        1.0
    }

    /// How many of the active slices have no fifth power. It reads nothing, and serves only to forecast the wait.
    fn plain_slices(&self) -> u32 {
        0
    }

    /// About how much longer one core takes for a full batch's witnesses than to solve each row once. It reads nothing.
    /// It goes into forecasts of the wait, and into the time that a worker allows for a witness.
    fn extra_witness_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Bounds on what one slice takes in memory, known without loading any layout. A worker plans its memory by them.
    fn footprint(&self) -> Footprint {
        Footprint::typical(&self.shape())
    }

    /// How many values the state has that passes from one batch to the next; 0 if there is none.
    ///
    /// The public inputs begin with the state that a batch starts from, and then the one that it ends at. A cluster
    /// fails a batch that does not start where the last proof ended. Any further public inputs belong to one batch, and
    /// the cluster does not compare them.
    fn state_length(&self) -> usize {
        0
    }

    /// No batch for this circuit is longer, apart from its [checksum](crate::batch::Output).
    fn batch_bytes_max(&self) -> usize;

    /// Cuts a batch into one input for each slice of the smallest [size](Circuit::sizes) that holds it.
    ///
    /// The coordinator runs this while the client waits, so it
    /// should only check the batch's form, and leave the rest to [`Circuit::witness`]. It runs on one thread of a child
    /// process. If it crashes, loops or eats memory on a batch, that batch is refused.
    fn split(&self, batch: &Bytes) -> Result<Split<F>, BatchError>;

    /// A splitter for one batch that is still arriving. By default it gives every input at the end, from
    /// [`Circuit::split`].
    ///
    /// A circuit that has its own should define `split` as that splitter's [`finish`](Splitter::finish), so that the
    /// two cannot disagree, and say so in [`Circuit::splits_early`].
    fn splitter(self: Arc<Self>) -> Box<dyn Splitter<F>>
    where
        Self: 'static,
    {
        Box::new(AtTheEnd(self))
    }

    /// Whether [`Circuit::splitter`] gives most inputs before the batch ends.
    fn splits_early(&self) -> bool {
        false
    }

    /// Does the slow work that the first [`Circuit::witness`] would otherwise do, such as compiling. An executor calls
    /// this as it starts, so that no batch's time is spent on it.
    fn prepare(&self) -> Result<(), Unavailable> {
        Ok(())
    }

    /// Works out the values of an active slice from its input, which may be any bytes.
    ///
    /// If this crashes, loops or eats memory on an input, that batch fails. So if it cannot go on for a reason that has
    /// nothing to do with the input, it must return [`NoWitness::Unavailable`].
    fn witness(&self, slice: SliceId, input: &[u8]) -> Result<Witness<F>, NoWitness>;

    /// Something made up, which takes this slice through the same code as a real batch, and is as much work.
    ///
    /// A coordinator that has proven nothing checks it, to tell a batch that crashes on every slice from a program or a
    /// machine that crashes on every batch. So if it skips code that real batches run, a bug there can fail valid ones.
    fn example(&self, slice: SliceId) -> Result<Example, Unavailable>;
}

/// What [`Circuit::example`] makes up. It is never proven.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Example {
    /// Any valid batch.
    Batch(Bytes),
    /// For a circuit that knows no valid batch: one or more inputs for that slice, from which [`Circuit::witness`]
    /// works out every value. Their gates need not hold.
    DummyInputs(Vec<Bytes>),
}

/// The splitter of a circuit that needs its whole batch. It waits for the end, and calls [`Circuit::split`].
pub struct AtTheEnd<C: ?Sized>(pub Arc<C>);

impl<F: PrimeField, C: Circuit<F> + ?Sized> Splitter<F> for AtTheEnd<C> {
    fn advance(&mut self, _body: &[u8]) -> Result<Vec<(SliceId, Bytes)>, BatchError> {
        Ok(Vec::new())
    }

    fn finish(self: Box<Self>, body: &Bytes) -> Result<Split<F>, BatchError> {
        self.0.split(body)
    }
}
