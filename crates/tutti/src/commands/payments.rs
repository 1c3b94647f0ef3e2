//! `tutti payments`: from signed payments to a batch, back to a proven state when a batch comes to nothing, and from
//! published blobs to the state.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde_json::json;
use tutti_client::{Batch, Client, State, Status};
use tutti_files::{Ending, Output};
use tutti_payments::{
    Blobs, CheckpointWords, KIND, PackFiles, Packed, Packing, Rewound, Source, StateFile, Target, UndoLog, pack_files,
    rebuild_files,
};

use crate::blocking::blocking;
use crate::connection::{BRIEFLY, Connection, PATIENTLY};
use crate::keys::{self, Keys};
use crate::receipt::{Receipt, from_hex, to_hex};
use crate::{Circuits, files, outputs, pipes, progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn signed payments into a batch, and advance the state. docs/payments.md has the formats
    Pack(Pack),
    /// Take a state to where the cluster's last proof ended, after a batch was refused, failed or was cancelled
    Rewind(Rewind),
    /// Delete the undo records of batches that were proven long ago
    Prune(Prune),
    /// Apply settled batches' blobs to a state, and print its new root and payments hash. It needs no cluster and no keys
    Rebuild(Rebuild),
    /// Write the commitments and openings of a proven batch's blobs again, to FILE.blobs.json
    Open(Open),
}

impl Command {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        match self {
            Command::Pack(pack) => pack.run(circuits).await,
            Command::Rewind(rewind) => rewind.run().await,
            Command::Prune(prune) => prune.run().await,
            Command::Rebuild(rebuild) => blocking(move || rebuild.run()).await,
            Command::Open(open) => blocking(move || open.run()).await,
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
    // Makes invalid batches. Off, since a cluster fails them. Turn it on only to test a cluster. There is no gain to
    // measure. Only journal/bugs/pack-destroyed-its-state.md speaks of it.
    #[arg(long)]
    unchecked: bool,
    #[command(flatten)]
    keys: keys::Location,
    /// The cluster's payments for each slice. Any cluster takes the batch, but that one has the least to read
    /// [default: the key's]
    #[arg(long, value_name = "COUNT")]
    payments_per_slice: Option<u32>,
    /// Pack for keys that were made with --blobs, and write STATE.blobs/POINT.blobs too, and for a file also FILE.blobs
    /// [default: as the keys were made]
    // Writes the blobs that such keys bind a batch to. Off, since other keys refuse that batch. Turn it on for keys
    // with blobs, when no keys are at hand to say so. A blob takes 13 ms of CPU at the seal: journal/packer.md.
    #[arg(long)]
    blobs: bool,
    /// The signed payments. With - they are packed as they come on the standard input, and are kept in STATE.undo.
    /// A pipe must hold one list, or end with the line "end", in its quotes
    #[arg(value_name = "PAYMENTS.json")]
    payments: PathBuf,
    /// Where to write the batch. With - each slice goes to the standard output as it fills
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Pack {
    /// Prints what was packed, with the public inputs that its receipt must have.
    async fn run(mut self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let mut keys = self.keys.open_if_given(circuits).await?;
        let params = keys.as_ref().map(Keys::payments_params).transpose();
        // An unchecked batch need not suit the keys at all. It takes only its format from them.
        let params = if self.unchecked { params.unwrap_or(None) } else { params? };
        self.blobs |= params.is_some_and(|params| params.blobs);
        if self.unchecked {
            keys = None;
        }
        let out = Output::new(&self.out);
        let mut kept = StateFile::paths(&self.state);
        kept.extend(self.genesis.clone());
        kept.push(self.payments.clone());
        outputs::check(&outputs::of_batch(&out, outputs::USUAL_BATCH, self.blobs), &kept)?;
        blocking(move || self.pack(keys, &out)).await
    }

    fn pack(self, keys: Option<Keys>, out: &Output) -> Result<()> {
        let params = keys.as_ref().map(Keys::payments_params).transpose()?;
        let packing = Packing {
            unchecked: self.unchecked,
            per_slice: self.payments_per_slice.or(params.and_then(|params| params.per_slice)),
            capacity: params.and_then(|params| params.capacity),
            blobs: self.blobs,
            cut: params.and_then(|params| params.cut),
        };
        let files = PackFiles {
            state: &self.state,
            genesis: self.genesis.as_deref(),
            payments: match (pipes::reader(&self.payments)?, pipes::ending(&self.payments)) {
                (None, _) => Source::File(&self.payments),
                (Some(pipe), Ending::Closed) => Source::Pipe(pipe),
                (Some(pipe), Ending::Marked) => Source::MarkedPipe(pipe),
            },
            out: out.open_for_batch()?,
        };
        // The very check that a coordinator makes of the curve and the chain id.
        let admit = |batch: &Bytes| match &keys {
            Some(keys) => keys.public_inputs(batch).map(drop).map_err(|error| error.to_string()),
            None => Ok(()),
        };
        let Packed { payments, bytes, public_inputs, blobs, kept } = pack_files(files, packing, admit)?;
        if keys.is_none() && !self.unchecked {
            eprintln!("The batch was not checked against a key's capacity: give --dir or --keys for that.");
        }
        let public_inputs: Vec<_> = public_inputs.iter().map(|word| to_hex(word)).collect();
        let mut packed = json!({ "payments": payments, "bytes": bytes, "public_inputs": public_inputs });
        for (name, path) in [("blobs", blobs), ("kept", kept)] {
            if let Some(path) = path {
                packed[name] = path.display().to_string().into();
            }
        }
        println!("{packed}");
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Rewind {
    /// The state of `tutti payments pack`, or DIR/generator.state for `tutti generate`
    #[arg(long)]
    state: PathBuf,
    /// Go to where this batch's proof ended instead, as after a reorg
    #[arg(long, value_name = "ID", conflicts_with = "back")]
    to: Option<u64>,
    /// Ask no cluster, and go to where the proof in this receipt ended, as after a restore has lost that proof
    #[arg(long, value_name = "RECEIPT_FILE", conflicts_with_all = ["to", "back"])]
    receipt: Option<PathBuf>,
    /// Ask no cluster, and undo this many batches. Empty ones do not count
    #[arg(long, value_name = "COUNT")]
    back: Option<usize>,
    #[command(flatten)]
    connection: Connection,
}

impl Rewind {
    /// Prints where the next batch will start.
    async fn run(self) -> Result<()> {
        let has_state = self.state.exists() || UndoLog::of(&self.state).genesis().is_some();
        ensure!(has_state, "there is no state at {}", self.state.display());
        // A batch that is being packed would change what "the last batch" means, so this does not wait for it.
        let state = StateFile::try_lock(&self.state)?;
        let target = match (self.back, self.to, &self.receipt) {
            (Some(count), ..) => Target::Back(count),
            (_, Some(id), _) => Target::Checkpoint(end_of(&self.connection.client(BRIEFLY)?.batch(id).await?)?),
            (.., Some(path)) => {
                let receipt = Receipt::read(path).with_context(|| format!("cannot use {}", path.display()))?;
                Target::Checkpoint(end_in(&receipt.public_inputs)?)
            }
            (None, None, None) => self.last_proof_once_idle(&state).await?,
        };
        let Rewound { checkpoint, kept, abandoned } = state.rewind(target)?;
        if !kept.is_empty() {
            eprintln!("To send the undone payments that came from a pipe, pack these files again, in this order:");
            kept.iter().for_each(|path| eprintln!("  {}", path.display()));
        }
        if !abandoned.is_empty() {
            eprintln!(
                "These have the payments of batches that were cut short, or undone earlier. Pack any that you still need, in this order:"
            );
            abandoned.iter().for_each(|path| eprintln!("  {}", path.display()));
        }
        print_checkpoint(checkpoint);
        Ok(())
    }

    /// A batch that is still in the queue may yet become the last proof.
    async fn last_proof_once_idle(&self, state: &StateFile) -> Result<Target> {
        let client = self.connection.client(PATIENTLY)?;
        let last = client.status().await?.last_accepted;
        if last > 0 {
            let _spinner = progress::spinner(&format!("Waiting for the outcome of batch {last}"));
            client.at_least(last).follow(last - 1).wait().await?;
        }
        let proof = client.last_proof().await?;
        ensure_nothing_lost_after(&client, proof.as_ref().map_or(0, |proof| proof.batch_id)).await?;
        match proof {
            Some(proof) => Ok(Target::Checkpoint(end_of(&proof)?)),
            None => ensure_queue_is_for(state, &client).await.map(|()| Target::Oldest),
        }
    }
}

/// A proof shows by its end whether it is this state's. A queue with none can show that only by its keys, and by the
/// other queues' proofs.
async fn ensure_queue_is_for(state: &StateFile, client: &Client) -> Result<()> {
    let (curve, chain_id) = state.chain()?;
    let Status { circuit, queues, .. } = client.status().await?;
    ensure!(
        circuit.is_some_and(|it| it.kind == KIND && it.curve == curve && it.params["chain_id"] == chain_id),
        "this queue has no proof, and is not for this state's payments, which are on {curve} with the chain id {chain_id}. \
         So the state was not changed. Check --queue and --url, or give --back"
    );
    for name in queues.into_iter().map(|queue| queue.name) {
        let proof = client.clone().for_queue(&name).last_proof().await?;
        if let Some(end) = proof.and_then(|proof| end_of(&proof).ok()) {
            ensure!(
                UndoLog::of(state.path()).batches_up_to(end)? == 0,
                "this queue has no proof, but the queue `{name}` has proven a batch of this state. So the state was not \
                 changed. Give --queue {name}, or --back"
            );
        }
    }
    eprintln!("The queue has no proof, so the state goes back to its genesis.");
    Ok(())
}

/// Fails unless the cluster knows every outcome after its last proof. One that it has lost may have been a proof.
async fn ensure_nothing_lost_after(client: &Client, mut batch_id: u64) -> Result<()> {
    const ADVICE: &str = "so the state was not changed. Give the last receipt that you have, with --receipt. If you are \
                          sure that no later batch was proven, give --to or --back";
    let last_pruned = client.status().await?.last_pruned;
    ensure!(last_pruned <= batch_id, "batches up to {last_pruned} are pruned, and may have been proven, {ADVICE}");
    loop {
        let outcomes = client.outcomes_after(batch_id).await?;
        if let Some(lost) = outcomes.iter().find(|outcome| outcome.lost) {
            bail!("a restore has lost batch {}, which may have been proven, {ADVICE}", lost.batch_id);
        }
        let Some(last) = outcomes.last() else { return Ok(()) };
        batch_id = last.batch_id;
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
            Some(proof) => StateFile::lock(&self.state)?.prune(end_of(&proof)?, self.keep)?,
            None => 0,
        };
        println!("{}", json!({ "deleted": deleted }));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Rebuild {
    /// The accounts and their tree. What each batch changes is kept in STATE.undo
    #[arg(long)]
    state: PathBuf,
    /// The accounts to start a new state from
    #[arg(long, value_name = "ACCOUNTS.json")]
    genesis: Option<PathBuf>,
    /// Where the batches must end, as the contract or the last receipt has it. It is needed unless the last file is named
    /// by its point, or has its openings beside it
    #[arg(long, value_name = "ROOT,PAYMENTS_HASH", value_parser = checkpoint)]
    ends_at: Option<CheckpointWords>,
    /// A file for each batch, in the order of settlement, with that batch's blobs one after another. With
    /// none, the state stays as it is
    #[arg(value_name = "FILE.blobs")]
    batches: Vec<PathBuf>,
}

impl Rebuild {
    fn run(self) -> Result<()> {
        print_checkpoint(rebuild_files(&self.state, self.genesis.as_deref(), &self.batches, self.ends_at)?);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Open {
    /// The batch's blobs
    #[arg(value_name = "FILE.blobs")]
    blobs: PathBuf,
    /// The batch's receipt
    #[arg(value_name = "RECEIPT_FILE")]
    receipt: PathBuf,
}

impl Open {
    fn run(self) -> Result<()> {
        let openings = (Output::new(&self.blobs.with_added_extension("json")), outputs::Kind::Openings);
        outputs::check(&[openings], &[self.blobs.clone(), self.receipt.clone()])?;
        let [_, old_hash, _, new_hash, point, _, _] = Receipt::read(&self.receipt)?.input_words()?[..] else {
            bail!("{} is not the receipt of a batch with blobs", self.receipt.display())
        };
        let name = self.blobs.display();
        let blobs = Blobs::commit(files::read(&self.blobs)?, [old_hash, new_hash]);
        let blobs = blobs.with_context(|| format!("{name} is not one batch's blobs"))?;
        ensure!(blobs.point() == point, "{name} is not the blobs of the batch in {}", self.receipt.display());
        Ok(blobs.save_openings(&self.blobs)?)
    }
}

fn checkpoint(text: &str) -> Result<CheckpointWords, &'static str> {
    let word = |text: &str| {
        let bytes = tutti_files::json::integer(text.trim())?.to_biguint()?.to_bytes_be();
        [vec![0; 32usize.checked_sub(bytes.len())?], bytes].concat().try_into().ok()
    };
    let words = text.split_once(',').and_then(|(root, payments_hash)| Some([word(root)?, word(payments_hash)?]));
    words.ok_or("give the root, a comma and the payments hash, each in decimal or as 0x and hex")
}

fn print_checkpoint([root, payments_hash]: CheckpointWords) {
    println!("{}", json!({ "payments_hash": to_hex(&payments_hash), "root": to_hex(&root) }));
}

/// Where a proof of payments ended.
fn end_of(batch: &Batch) -> Result<CheckpointWords> {
    let State::Published { public_inputs, .. } = &batch.state else {
        bail!("batch {} has no proof; name one that is published", batch.batch_id)
    };
    end_in(public_inputs)
}

fn end_in(public_inputs: &[String]) -> Result<CheckpointWords> {
    let [_, _, root, payments_hash, ..] = public_inputs else { bail!("the proof's circuit is not `{KIND}`") };
    let word = |text: &str| from_hex(text)?.try_into().ok().context("a public input is not 32 bytes");
    Ok([word(root)?, word(payments_hash)?])
}
