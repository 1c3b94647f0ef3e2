//! `tutti payments`: from signed payments to a batch, and back to a proven state when a batch comes to nothing.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::json;
use tutti_client::{Batch, State};
use tutti_payments::{
    CheckpointWords, KIND, PackFiles, Packed, Packing, Params, Target, UndoLog, pack_files, rewind_file,
};

use crate::connection::{BRIEFLY, Connection, PATIENTLY};
use crate::keys::{self, Keys};
use crate::receipt::{from_hex, to_hex};
use crate::{Circuits, progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn signed payments into a batch, and advance the state. docs/payments.md has the formats
    Pack(Pack),
    /// Take a state to where the cluster's last proof ended, after a batch was refused, failed or was cancelled
    Rewind(Rewind),
    /// Delete the undo records of batches that were proven long ago
    Prune(Prune),
}

impl Command {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        match self {
            Command::Pack(pack) => pack.run(circuits).await,
            Command::Rewind(rewind) => rewind.run().await,
            Command::Prune(prune) => prune.run().await,
        }
    }
}

#[derive(clap::Args)]
pub struct Pack {
    /// The accounts and their tree. What each batch changes is kept in STATE.undo
    #[arg(long)]
    state: PathBuf,
    /// The accounts to start a new state from
    #[arg(long, value_name = "ACCOUNTS.json")]
    genesis: Option<PathBuf>,
    /// Pack invalid payments as they are and leave the state alone, to test what a cluster does with them
    #[arg(long)]
    unchecked: bool,
    #[command(flatten)]
    keys: keys::Location,
    /// The cluster's payments for each slice. Any cluster takes the batch, but that one has the least to read
    /// [default: the key's]
    #[arg(long, value_name = "COUNT")]
    payments_per_slice: Option<u32>,
    /// The signed payments
    #[arg(value_name = "PAYMENTS.json")]
    payments: PathBuf,
    /// Where to write the batch
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Pack {
    /// Prints what was packed, with the public inputs that its receipt must have.
    async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let Pack { state, genesis, unchecked, keys, payments_per_slice, payments, out } = self;
        let keys = if unchecked { None } else { keys.open_if_given(circuits).await? };
        let key_per_slice = keys.as_ref().map(params).transpose()?.and_then(|params| params.per_slice);
        let packing = Packing { unchecked, per_slice: payments_per_slice.or(key_per_slice) };
        let files = PackFiles { state: &state, genesis: genesis.as_deref(), payments: &payments, out: &out };
        // The very check that a coordinator makes: the capacity, the curve and the chain id.
        let admit = |batch: &Bytes| match &keys {
            Some(keys) => keys.public_inputs(batch).map(drop).map_err(|error| error.to_string()),
            None => Ok(()),
        };
        let Packed { payments, bytes, public_inputs } = pack_files(files, packing, admit)?;
        if keys.is_none() && !unchecked {
            eprintln!("The batch was not checked against a key's capacity: give --dir or --keys for that.");
        }
        let public_inputs: Vec<_> = public_inputs.iter().map(|word| to_hex(word)).collect();
        println!("{}", json!({ "payments": payments, "bytes": bytes, "public_inputs": public_inputs }));
        Ok(())
    }
}

fn params(keys: &Keys) -> Result<Params> {
    ensure!(keys.recipe().kind == KIND, "the keys are for {keys}; give --dir or --keys of a payments cluster");
    Ok(Params::deserialize(&keys.recipe().params)?)
}

#[derive(clap::Args)]
pub struct Rewind {
    /// The state of `tutti payments pack`, or DIR/generator.state for `tutti generate`
    #[arg(long)]
    state: PathBuf,
    /// Go to where this batch's proof ended instead, as after a reorg
    #[arg(long, value_name = "ID", conflicts_with = "back")]
    to: Option<u64>,
    /// Ask no cluster, and undo this many batches. Empty ones do not count
    #[arg(long, value_name = "COUNT")]
    back: Option<usize>,
    #[command(flatten)]
    connection: Connection,
}

impl Rewind {
    /// Prints where the next batch will start.
    async fn run(self) -> Result<()> {
        let target = match (self.back, self.to) {
            (Some(count), _) => Target::Back(count),
            (None, Some(id)) => Target::Checkpoint(end_of(&self.connection.client(BRIEFLY)?.batch(id).await?)?),
            (None, None) => self.last_proof_once_idle().await?.map_or(Target::Oldest, Target::Checkpoint),
        };
        let [root, payments_hash] = rewind_file(&self.state, target)?.map(|word| to_hex(&word));
        println!("{}", json!({ "root": root, "payments_hash": payments_hash }));
        Ok(())
    }

    /// A batch that is still in the queue may yet become the last proof.
    async fn last_proof_once_idle(&self) -> Result<Option<CheckpointWords>> {
        let client = self.connection.client(PATIENTLY)?;
        let last = client.status().await?.last_accepted;
        if last > 0 {
            let _spinner = progress::spinner(&format!("Waiting for the outcome of batch {last}"));
            client.outcome(last).await?;
        }
        client.last_proof().await?.as_ref().map(end_of).transpose()
    }
}

#[derive(clap::Args)]
pub struct Prune {
    /// The state of `tutti payments pack`, or DIR/generator.state for `tutti generate`
    #[arg(long)]
    state: PathBuf,
    /// How many proven batches can still be undone afterwards. Batches with no proof yet always can
    #[arg(long, value_name = "COUNT", default_value_t = 1000)]
    keep: usize,
    #[command(flatten)]
    connection: Connection,
}

impl Prune {
    async fn run(self) -> Result<()> {
        ensure!(self.state.exists(), "there is no state at {}", self.state.display());
        let deleted = match self.connection.client(BRIEFLY)?.last_proof().await? {
            Some(proof) => UndoLog::of(&self.state).prune(end_of(&proof)?, self.keep)?,
            None => 0,
        };
        println!("{}", json!({ "deleted": deleted }));
        Ok(())
    }
}

/// Where a proof of payments ended.
fn end_of(batch: &Batch) -> Result<CheckpointWords> {
    let State::Published { public_inputs, .. } = &batch.state else {
        bail!("batch {} has no proof; name one that is published", batch.batch_id)
    };
    let [_, _, root, payments_hash] = &public_inputs[..] else { bail!("the cluster's circuit is not `{KIND}`") };
    let word = |text: &str| from_hex(text)?.try_into().ok().context("a public input is not 32 bytes");
    Ok([word(root)?, word(payments_hash)?])
}
