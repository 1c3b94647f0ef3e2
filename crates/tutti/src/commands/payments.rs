//! `tutti payments`: from signed payments to a batch, back to a proven state when a batch comes to nothing, and from
//! published blobs to the state.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde_json::json;
use tutti_client::{Batch, Client, State, Status};
use tutti_files::{Ending, Output, exists};
use tutti_payments::{
    Blobs, Bridge, CheckpointWords, FileError, KIND, PackFiles, Packed, Packing, Rewound, Sink, Source, StateFile,
    Target, UndoLog, check_file, pack_files, rebuild_files,
};

use crate::blocking::blocking;
use crate::connection::{BRIEFLY, Connection, PATIENTLY};
use crate::keys::{self, Keys};
use crate::receipt::{Receipt, from_hex, to_hex};
use crate::{Circuits, files, outputs, pipes, progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn signed payments into a batch, and advance the state. docs/building/payments.md has the formats
    Pack(Pack),
    /// Apply settled batches' blobs to a state, and print its new root and payments hash. It needs no cluster and no keys
    Rebuild(Rebuild),
    #[command(flatten)]
    Common(Common),
}

impl Command {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        match self {
            Command::Pack(pack) => pack.run(circuits).await,
            Command::Rebuild(rebuild) => blocking(move || rebuild.run()).await,
            Command::Common(command) => command.run().await,
        }
    }
}

// The commands that are the same for either circuit.
#[derive(clap::Subcommand)]
pub enum Common {
    /// Take a state to where the cluster's last proof ended, after a batch was refused, failed or was cancelled
    Rewind(Rewind),
    /// Delete the undo records of batches that were proven long ago
    Prune(Prune),
    /// Write the commitments and openings of a proven batch's blobs again, to FILE.blobs.json
    Open(Open),
    /// Read all of a state, such as a backup, and fail if any of it is damaged
    Check(Check),
}

impl Common {
    pub async fn run(self) -> Result<()> {
        match self {
            Common::Rewind(rewind) => rewind.run().await,
            Common::Prune(prune) => prune.run().await,
            Common::Open(open) => blocking(move || open.run()).await,
            Common::Check(check) => blocking(move || check.run()).await,
        }
    }
}

#[derive(clap::Args)]
pub struct Pack {
    #[command(flatten)]
    common: Packer,
    /// The accounts to start a new state from
    #[arg(long, value_name = "ACCOUNTS.json")]
    genesis: Option<PathBuf>,
    /// Pack for keys that were made with --blobs, and write STATE.blobs/POINT.blobs too, and for a file also FILE.blobs
    /// [default: as the keys were made]
    // Writes the blobs that such keys bind a batch to. Off, since other keys refuse that batch. Turn it on for keys
    // with blobs, when no keys are at hand to say so. A blob takes 13 ms of CPU at the seal: journal/packer.md.
    #[arg(long)]
    blobs: bool,
}

impl Pack {
    async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let Pack { common, genesis, blobs } = self;
        let (state, inputs) = (common.state.clone(), Vec::from_iter(genesis.clone()));
        let pack = move |payments: Source, out: Sink, packing, admit: &Admit| {
            pack_files(PackFiles { state: &state, genesis: genesis.as_deref(), payments, out }, packing, admit)
        };
        common.run(circuits, KIND, blobs, inputs, pack).await
    }
}

/// Says why the cluster would refuse a batch.
pub type Admit<'a> = dyn Fn(&Bytes) -> Result<(), String> + 'a;

// What packing takes, for either circuit.
#[derive(clap::Args)]
pub struct Packer {
    /// The accounts and their tree. What each batch changes is kept in STATE.undo
    #[arg(long)]
    pub state: PathBuf,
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
    /// The signed payments. With - they are packed as they come on the standard input, and are kept in STATE.undo.
    /// A pipe must hold one list, or end with the line "end", in its quotes
    #[arg(value_name = "PAYMENTS.json")]
    payments: PathBuf,
    /// Where to write the batch. With - each slice goes to the standard output as it fills
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Packer {
    /// Prints what was packed, with the public inputs that its receipt must have. No output may replace one of `inputs`.
    pub async fn run(
        self,
        circuits: &Arc<dyn Circuits>,
        kind: &str,
        blobs: bool,
        inputs: Vec<PathBuf>,
        pack: impl FnOnce(Source, Sink, Packing, &Admit) -> Result<Packed, FileError> + Send + 'static,
    ) -> Result<()> {
        let keys = self.keys.open_if_given(circuits).await?;
        let of_keys = keys.as_ref().map(|keys| packing_of(keys, kind)).transpose();
        // An unchecked batch need not suit the keys at all. It takes only its format from them.
        let of_keys = if self.unchecked { of_keys.unwrap_or(None) } else { of_keys? }.unwrap_or_default();
        let (keys, limits) = if self.unchecked { (None, Packing::default()) } else { (keys, of_keys) };
        let (per_slice, blobs) = (self.payments_per_slice.or(limits.per_slice), blobs || of_keys.blobs);
        let packing = Packing { unchecked: self.unchecked, per_slice, blobs, ..limits };
        let out = Output::new(&self.out);
        let kept = [StateFile::paths(&self.state), inputs, vec![self.payments.clone()]].concat();
        outputs::check(&outputs::of_batch(&out, outputs::USUAL_BATCH, blobs, kind != KIND), &kept)?;
        blocking(move || self.pack(keys, &out, |payments, out, admit| pack(payments, out, packing, admit))).await
    }

    fn pack(
        self,
        keys: Option<Keys>,
        out: &Output,
        pack: impl FnOnce(Source, Sink, &Admit) -> Result<Packed, FileError>,
    ) -> Result<()> {
        let payments = match (pipes::reader(&self.payments)?, pipes::ending(&self.payments)) {
            (None, _) => Source::File(&self.payments),
            (Some(pipe), Ending::Closed) => Source::Pipe(pipe),
            (Some(pipe), Ending::Marked) => Source::MarkedPipe(pipe),
        };
        // The very check that a coordinator makes of the curve and the chain id.
        let admit = |batch: &Bytes| match &keys {
            Some(keys) => keys.public_inputs(batch).map(drop).map_err(|error| error.to_string()),
            None => Ok(()),
        };
        let Packed { payments, bytes, public_inputs, blobs, kept } = pack(payments, out.open_for_batch()?, &admit)?;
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

/// How to pack for some keys, which must be for the circuit `kind`.
pub fn packing_of(keys: &Keys, kind: &str) -> Result<Packing> {
    ensure!(keys.recipe().kind == kind, "the keys are for {keys}; give --dir or --keys of a {kind} cluster");
    let packing = Packing::of_params(&keys.recipe().params)?;
    Ok(Packing { blobs: packing.blobs || kind != KIND, ..packing })
}

#[derive(clap::Args)]
pub struct Rewind {
    /// The state of `pack`, or DIR/generator.state for `tutti generate`
    #[arg(long)]
    state: PathBuf,
    /// Go to where this batch's proof ended instead, as after a reorg
    #[arg(long, value_name = "ID", conflicts_with = "back")]
    to: Option<u64>,
    /// Ask no cluster, and go to where the proof in this receipt ended, as after a restore has lost that proof
    #[arg(long, value_name = "RECEIPT_FILE", conflicts_with_all = ["to", "back"])]
    receipt: Option<PathBuf>,
    /// Ask no cluster, and go to this checkpoint, such as the contract's
    #[arg(long, value_name = "ROOT,PAYMENTS_HASH", value_parser = checkpoint, conflicts_with_all = ["to", "back", "receipt"])]
    ends_at: Option<CheckpointWords>,
    /// Ask no cluster, and undo this many batches. Empty ones do not count
    #[arg(long, value_name = "COUNT")]
    back: Option<usize>,
    #[command(flatten)]
    connection: Connection,
}

impl Rewind {
    /// Prints where the next batch will start.
    pub async fn run(self) -> Result<()> {
        let has_state = exists(&self.state)? || UndoLog::of(&self.state).genesis()?.is_some();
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
            (None, None, None) => match self.ends_at {
                Some(end) => Target::Checkpoint(end),
                None => self.last_proof_once_idle(&state).await?,
            },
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
        let mut awaited = 0;
        while let last = client.status().await?.last_accepted
            && last > awaited
        {
            let _spinner = progress::spinner(&format!("Waiting for the outcome of batch {last}"));
            let client = client.at_least(last);
            while client.outcomes_after(last - 1).await?.is_empty() {
                client.follow(last - 1).wait().await?;
            }
            awaited = last;
        }
        let proof = client.last_proof().await?;
        ensure_nothing_lost_after(&client, proof.as_ref().map_or(0, |proof| proof.batch_id)).await?;
        match proof {
            Some(proof) => Ok(Target::Proven(end_of(&proof)?)),
            None => ensure_queue_is_for(state, &client).await.map(|()| Target::Oldest),
        }
    }
}

/// A proof shows by its end whether it is this state's. A queue with none can show that only by its keys, and by the
/// other queues' proofs.
async fn ensure_queue_is_for(state: &StateFile, client: &Client) -> Result<()> {
    let (kind, curve, domain, log) = state.describe()?;
    let Status { circuit, queues, removed_queues, .. } = client.status().await?;
    // The keys of `rollup` suit every domain.
    let chain_id = (kind == KIND).then_some(domain as u64);
    ensure!(
        circuit.is_some_and(|it| it.kind == kind
            && it.curve == curve
            && chain_id.is_none_or(|id| it.params["chain_id"] == id)),
        "this queue has no proof, and is not for this state's payments, which are on {curve} {}. \
         So the state was not changed. Check --queue and --url, or give --back",
        chain_id.map_or(format!("in the circuit `{kind}`"), |id| format!("with the chain id {id}"))
    );
    for name in queues.into_iter().map(|queue| queue.name).chain(removed_queues) {
        let proof = client.clone().for_queue(&name).last_proof().await?;
        if let Some(end) = proof.and_then(|proof| end_of(&proof).ok()) {
            ensure!(
                log.batches_up_to(end)? == 0,
                "this queue has no proof, but the queue `{name}` has proven a batch of this state. So the state was not \
                 changed. Give --queue {name}, or --back"
            );
        }
    }
    eprintln!(
        "The queue has no proof, so the state goes back to its genesis, or to where `rebuild` ended. If later batches are \
         settled, give --ends-at."
    );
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
    /// The state of `pack`, or DIR/generator.state for `tutti generate`
    #[arg(long)]
    state: PathBuf,
    /// How many proven batches can still be undone afterwards. Batches with no proof yet always can
    #[arg(long, value_name = "COUNT", default_value_t = 1000)]
    keep: usize,
    #[command(flatten)]
    connection: Connection,
}

impl Prune {
    pub async fn run(self) -> Result<()> {
        ensure!(exists(&self.state)?, "there is no state at {}", self.state.display());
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
    pub fn run(self) -> Result<()> {
        let openings = (Output::new(&self.blobs.with_added_extension("json")), outputs::Kind::Openings);
        outputs::check(&[openings], &[self.blobs.clone(), self.receipt.clone()])?;
        let inputs = Receipt::read(&self.receipt)?.input_words()?;
        let (hashes, point, bridge) = match inputs[..] {
            [_, old_hash, _, new_hash, point, _, _] => ([old_hash, new_hash], point, None),
            [_, old_hash, root, new_hash, point, _, _, _, _, _] => {
                ([old_hash, new_hash], point, Some(Bridge { root, list: Bridge::read_list(&self.blobs)? }))
            }
            _ => bail!("{} is not the receipt of a batch with blobs", self.receipt.display()),
        };
        let name = self.blobs.display();
        let blobs = Blobs::commit_with(files::read(&self.blobs)?, hashes, bridge);
        let blobs = blobs.with_context(|| format!("{name} is not one batch's blobs"))?;
        ensure!(blobs.point() == point, "{name} is not the blobs of the batch in {}", self.receipt.display());
        Ok(blobs.save_openings(&self.blobs)?)
    }
}

#[derive(clap::Args)]
pub struct Check {
    /// The state's file
    #[arg(long)]
    state: PathBuf,
}

impl Check {
    /// Prints where the next batch will start, and what the state counts.
    pub fn run(self) -> Result<()> {
        let ([root, payments_hash], tally) = check_file(&self.state)?;
        let (root, payments_hash) = (to_hex(&root), to_hex(&payments_hash));
        println!(
            "{}",
            json!({ "accounts": tally.accounts, "payments_hash": payments_hash, "requests": tally.requests, "root": root })
        );
        Ok(())
    }
}

pub fn checkpoint(text: &str) -> Result<CheckpointWords, &'static str> {
    let word = |text: &str| {
        let bytes = tutti_files::json::integer(text.trim())?.to_biguint()?.to_bytes_be();
        [vec![0; 32usize.checked_sub(bytes.len())?], bytes].concat().try_into().ok()
    };
    let words = text.split_once(',').and_then(|(root, payments_hash)| Some([word(root)?, word(payments_hash)?]));
    words.ok_or("give the root, a comma and the payments hash, each in decimal or as 0x and hex")
}

pub fn print_checkpoint([root, payments_hash]: CheckpointWords) {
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
    let [_, _, root, payments_hash, ..] = public_inputs else {
        bail!("the proof has no state of accounts; check --queue")
    };
    let word = |text: &str| from_hex(text)?.try_into().ok().context("a public input is not 32 bytes");
    Ok([word(root)?, word(payments_hash)?])
}
