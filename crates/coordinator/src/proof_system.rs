//! The coordinator's share of the mathematics. The curve is chosen here, and the rest of the daemon sees only bytes.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tutti_circuit::{BatchError, Circuit, Split};
use tutti_keys::{Catalog, CurveName, KeySet, NamedCurve};
use tutti_ledger::{BatchId, StateTransition};
use tutti_protocol::{SliceReplies, TaskTable, Verdict};
use tutti_prover::{Bls12_381, Bn254, Combiner, CoordinatorKey, Round, Task};

use crate::outcome::PUBLIC_INPUTS_MAX;

/// Combining is a few MSMs of a few thousand points. More threads than this only spin.
const COMBINING_THREADS_MAX: usize = 4;

/// A circuit with its coordinator's key.
pub(crate) trait ProofSystem: Send + Sync {
    /// The work on each slice.
    fn tasks(&self) -> TaskTable;

    /// How long each active slice takes, where 1 is an ordinary one.
    fn slice_costs(&self) -> Arc<[f32]>;

    fn batch_bytes_max(&self) -> usize;

    /// How many values pass from one batch to the next.
    fn state_length(&self) -> usize;

    /// Blocks while it cuts a batch into its slices' inputs.
    fn split(self: Arc<Self>, body: &Bytes) -> Result<Arc<dyn SplitBatch>, BatchError>;
}

/// One batch, cut into an input for each slice, together with its combiner. Its methods block.
pub(crate) trait SplitBatch: Send + Sync {
    fn inputs(&self) -> Vec<Bytes>;

    fn public_inputs(&self) -> Vec<[u8; 32]>;

    /// The states that the batch goes between, if its circuit carries one.
    fn link(&self, rewinds: bool) -> Option<StateTransition>;

    /// Ends a round. A proof comes back only once the verifier has accepted it.
    fn combine(&self, id: BatchId, round: usize, replies: &[SliceReplies]) -> Verdict;
}

pub(crate) async fn open(keys: &KeySet, catalog: &dyn Catalog) -> anyhow::Result<Arc<dyn ProofSystem>> {
    anyhow::ensure!(
        keys.manifest.shape.public_inputs <= PUBLIC_INPUTS_MAX,
        "a receipt holds at most {PUBLIC_INPUTS_MAX} public inputs; have the circuit publish a hash of them"
    );
    Ok(match keys.manifest.curve {
        CurveName::Bn254 => Arc::new(System::<Bn254>::open(keys, catalog).await?),
        CurveName::Bls12_381 => Arc::new(System::<Bls12_381>::open(keys, catalog).await?),
    })
}

struct System<C: NamedCurve> {
    circuit: Arc<dyn Circuit<C::Scalar>>,
    key: Arc<CoordinatorKey<C>>,
    combining: rayon::ThreadPool,
}

impl<C: NamedCurve> System<C> {
    async fn open(keys: &KeySet, catalog: &dyn Catalog) -> anyhow::Result<Self> {
        let threads = std::thread::available_parallelism()?.get().min(COMBINING_THREADS_MAX);
        // Checked, so that a program with another circuit does not start, to find out only at its first check.
        let circuit = keys.checked_circuit::<C>(catalog)?;
        anyhow::ensure!(
            2 * circuit.state_length() <= circuit.shape().public_inputs as usize,
            "the circuit's public inputs have no room for two states; correct its `state_length`"
        );
        Ok(System {
            circuit,
            key: keys.coordinator_key().await?.into(),
            combining: rayon::ThreadPoolBuilder::new().num_threads(threads).build()?,
        })
    }
}

impl<C: NamedCurve> ProofSystem for System<C> {
    fn tasks(&self) -> TaskTable {
        Task::table::<C>(self.key.has_plain_gates())
    }

    fn slice_costs(&self) -> Arc<[f32]> {
        (0..self.circuit.shape().active).map(|slice| self.circuit.cost(slice)).collect()
    }

    fn batch_bytes_max(&self) -> usize {
        self.circuit.batch_bytes_max()
    }

    fn state_length(&self) -> usize {
        self.circuit.state_length()
    }

    fn split(self: Arc<Self>, body: &Bytes) -> Result<Arc<dyn SplitBatch>, BatchError> {
        let split = self.circuit.split(body)?;
        Ok(Arc::new(Batch { system: self, split, combiner: Mutex::new(None) }))
    }
}

struct Batch<C: NamedCurve> {
    system: Arc<System<C>>,
    split: Split<C::Scalar>,
    /// Made at the end of round 1, since a batch is split before it has an id.
    combiner: Mutex<Option<Combiner<C>>>,
}

impl<C: NamedCurve> SplitBatch for Batch<C> {
    fn inputs(&self) -> Vec<Bytes> {
        self.split.inputs.clone()
    }

    fn public_inputs(&self) -> Vec<[u8; 32]> {
        self.split.public_inputs.iter().copied().map(tutti_verifier::encoding::word).collect()
    }

    fn link(&self, rewinds: bool) -> Option<StateTransition> {
        let length = self.system.circuit.state_length();
        let public_inputs = self.public_inputs();
        let digest = |state: usize| tutti_ledger::digest(public_inputs[state * length..][..length].as_flattened());
        (length > 0).then(|| StateTransition { start: digest(0), end: digest(1), rewinds })
    }

    fn combine(&self, id: BatchId, round: usize, replies: &[SliceReplies]) -> Verdict {
        let mut combiner = self.combiner.lock().expect("a panic ends the term");
        let new = || Combiner::new(self.system.key.clone(), id, self.split.public_inputs.clone());
        let combiner = combiner.get_or_insert_with(new);
        self.system.combining.install(|| combiner.combine(Round::ALL[round], replies))
    }
}
