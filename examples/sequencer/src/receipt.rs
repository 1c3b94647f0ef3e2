//! Checking a proof, so that the sequencer need not trust the cluster.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tutti_client::{Batch, State};
use tutti_payments::CheckpointWords;

/// A proof that the batch with this id took the accounts from `start` to `end`.
pub struct Receipt {
    pub batch_id: u64,
    pub start: CheckpointWords,
    pub end: CheckpointWords,
    /// With keys that have blobs, the point that the proof is bound to.
    pub point: Option<[u8; 32]>,
    pub proof: Vec<u8>,
    public_inputs: Vec<[u8; 32]>,
}

impl Receipt {
    pub fn of(batch: &Batch) -> Result<Self> {
        let batch_id = batch.batch_id;
        let State::Published { public_inputs, proof } = &batch.state else { bail!("batch {batch_id} has no proof") };
        let word = |text: &String| from_hex(text)?.try_into().ok().context("a public input is not 32 bytes");
        let public_inputs: Vec<[u8; 32]> = public_inputs.iter().map(word).collect::<Result<_>>()?;
        let [old_root, old_hash, new_root, new_hash, ..] = public_inputs[..] else {
            bail!("batch {batch_id} is not a batch of payments")
        };
        let (start, end, point) = ([old_root, old_hash], [new_root, new_hash], public_inputs.get(4).copied());
        Ok(Receipt { batch_id, start, end, point, public_inputs, proof: from_hex(proof)? })
    }
}

/// The verifying keys that the rollup trusts. They come from its own files, never from the cluster.
pub struct PinnedKeys(Vec<Vec<u8>>);

impl PinnedKeys {
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let read = |path: &PathBuf| {
            tutti_files::text::read(path)?.split_whitespace().map(from_hex).collect::<Result<Vec<_>>>()
        };
        let keys = paths.iter().map(|path| read(path).with_context(|| format!("cannot read {}", path.display())));
        Ok(PinnedKeys(keys.collect::<Result<Vec<_>>>()?.concat()))
    }

    pub fn verify(&self, Receipt { batch_id, public_inputs, proof, .. }: &Receipt) -> Result<()> {
        let accepts = |key: &Vec<u8>| tutti_verifier::verify_bytes(key, *batch_id, public_inputs, proof).is_ok();
        ensure!(
            self.0.iter().any(accepts),
            "no trusted key accepts the proof of batch {batch_id}; if the keys were changed on purpose, add a --key"
        );
        Ok(())
    }
}

fn from_hex(text: &str) -> Result<Vec<u8>> {
    Ok(hex::decode(text.strip_prefix("0x").context("hex must start with 0x")?)?)
}
