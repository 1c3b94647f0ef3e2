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
    proof: Vec<u8>,
}

impl Receipt {
    pub fn of(batch: &Batch) -> Result<Self> {
        let batch_id = batch.batch_id;
        let State::Published { public_inputs, proof } = &batch.state else { bail!("batch {batch_id} has no proof") };
        let [old_root, old_hash, new_root, new_hash] = &public_inputs[..] else {
            bail!("batch {batch_id} is not a batch of payments")
        };
        let word = |text: &str| from_hex(text)?.try_into().ok().context("a public input is not 32 bytes");
        let start = [word(old_root)?, word(old_hash)?];
        let end = [word(new_root)?, word(new_hash)?];
        Ok(Receipt { batch_id, start, end, proof: from_hex(proof)? })
    }
}

/// The verifying keys that the rollup trusts. They come from its own files, never from the cluster.
pub struct PinnedKeys(Vec<Vec<u8>>);

impl PinnedKeys {
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let read = |path: &PathBuf| from_hex(std::fs::read_to_string(path)?.trim());
        let keys = paths.iter().map(|path| read(path).with_context(|| format!("cannot read {}", path.display())));
        keys.collect::<Result<_>>().map(PinnedKeys)
    }

    pub fn verify(&self, &Receipt { batch_id, start, end, ref proof }: &Receipt) -> Result<()> {
        let public_inputs = [start, end].concat();
        let accepts = |key: &Vec<u8>| tutti_verifier::verify_bytes(key, batch_id, &public_inputs, proof).is_ok();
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
