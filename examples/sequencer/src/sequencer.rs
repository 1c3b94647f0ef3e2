//! From blocks to receipts.
//!
//! The sequencer packs a few blocks ahead of the last proof, so that the cluster always has work. It saves nothing
//! about those batches. It saves only its [`Progress`], and recovers from everything by packing again from there:
//!
//! - **After a crash** it sends the same bytes under the same idempotency keys. The cluster answers with the ids that
//!   it gave before, and proves nothing twice.
//! - **After a failed batch or a reorg** it begins a new *attempt*, which has idempotency keys of its own. The first
//!   batch of an attempt asks the cluster to rewind, so it does not matter what the last attempt left there.
//! - **The loss of a coordinator** is the client library's business, and nothing here notices it.
//!
//! It stops if the cluster has lost its ledger: when ids fall, or when an outcome is lost. It also stops before it would
//! rewind another rollup's proof. Somebody must look then.

use std::collections::VecDeque;
use std::fs::File;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};
use tutti_client::{Batch, Client, Error};
use tutti_payments::{CheckpointWords, PaymentField, State, UndoLog};

use crate::filling::{Filling, Saved, Settings};
use crate::folder::{Folder, read_json, write_json};
use crate::receipt::{PinnedKeys, Receipt};

/// How many batches may wait for their proofs. Keep it below the coordinators' `--backlog-max`.
const IN_FLIGHT_MAX: usize = 4;
/// When this many attempts in a row have proven nothing, the sequencer stops, so that somebody looks.
const FAILURES_MAX: u32 = 3;
/// How many proven blocks a rewind can undo.
const REWIND_BLOCKS_MAX: usize = 1000;

pub struct Sequencer<F> {
    folder: Folder,
    progress: Progress,
    /// The accounts after the last block in flight. While a block is filling, its packer has them.
    state: Option<State<F>>,
    in_flight: VecDeque<InFlight>,
    _lock: File,
}

/// All that must survive a crash. The file is replaced in one step.
#[derive(Serialize, Deserialize)]
struct Progress {
    /// The last block that has a receipt. Blocks count from 1.
    proven: u64,
    /// The root and the payments hash after that block.
    checkpoint: CheckpointWords,
    /// The batch id of the latest receipt that was kept. A contract that has settled it takes only higher ones.
    #[serde(default)]
    last_batch_id: u64,
    /// How often the sequencer has gone back.
    attempt: u64,
    /// The block at which it last did so. That block's batch asks the cluster to rewind.
    rewinding_block: Option<u64>,
    /// That rewind may undo only this rollup's proofs, and batches after this id may be of blocks that were never
    /// recorded here. `None` stands for [`Self::last_batch_id`].
    #[serde(default)]
    unsure_after_id: Option<u64>,
    /// Another rollup's proof, in hex, if the last check found one and told the operator how to take over. A receipt or
    /// a new attempt clears it.
    #[serde(default)]
    refused_proof: Option<String>,
    /// The one such proof that an operator has let the rewind undo. Proofs are blinded, so no other queue or cluster
    /// has the same, even for the same batch. A receipt or a rewind to an earlier block clears it.
    #[serde(default)]
    proof_to_undo: Option<String>,
}

/// A batch that the cluster has saved. The oldest is that of the block after [`Progress::proven`].
struct InFlight {
    batch_id: u64,
    end: CheckpointWords,
    point: Option<[u8; 32]>,
}

impl<F: PaymentField> Sequencer<F> {
    /// Takes up the work in `folder` at its last proof, or at its genesis.
    pub fn open(folder: Folder) -> Result<Self> {
        let lock = folder.lock()?;
        if !folder.progress().exists() {
            let genesis = State::<F>::load_genesis(&folder.genesis())?;
            let checkpoint = genesis.checkpoint_words();
            let has_moved =
                folder.state().exists() && State::<F>::load(&folder.state())?.checkpoint_words() != checkpoint;
            ensure!(
                !has_moved && !folder.has_receipts()?,
                "progress.json is missing, but this folder has been used; put that file back, or start in a new folder"
            );
            genesis.save(&folder.state(), &genesis.snapshot())?;
            let progress = Progress {
                proven: 0,
                checkpoint,
                last_batch_id: 0,
                attempt: 0,
                rewinding_block: None,
                unsure_after_id: None,
                refused_proof: None,
                proof_to_undo: None,
            };
            write_json(&folder.progress(), &progress)?;
        }
        let progress: Progress = read_json(&folder.progress())?;
        let state = Some(folder.state_at(progress.checkpoint)?);
        folder.abandon_receipts_after(progress.proven)?;
        Ok(Sequencer { folder, progress, state, in_flight: VecDeque::new(), _lock: lock })
    }

    /// Gets every block up to `last_block` proven. After an error, or a kill, open the folder and run again.
    pub async fn run(mut self, client: &Client, keys: &PinnedKeys, settings: Settings, last_block: u64) -> Result<()> {
        // The rewind may have been decided on for another queue, or long ago.
        if let Some(id) = self.pending_unsure_after_id() {
            self.check_chain_is_ours(client, id).await?;
        }
        let mut failures = 0;
        let mut filling = None;
        while self.progress.proven < last_block {
            let next_block = self.progress.proven + self.in_flight.len() as u64 + 1;
            let may_submit = self.in_flight.len() < IN_FLIGHT_MAX && next_block <= last_block;
            if may_submit && let Some(state) = self.state.take() {
                filling = Some(Box::pin(self.filling(client, settings, next_block).submit(state)));
            }
            let mut lost = None;
            // One block fills at a time, so ids come in the order of the blocks. Receipts are kept meanwhile.
            let (failed_id, reason) = tokio::select! {
                saved = async { filling.as_mut().expect("the branch is enabled").await }, if filling.is_some() => {
                    let Saved { batch_id, state, point } = saved.with_context(|| format!("block {next_block}"))?;
                    filling = None;
                    if self.is_in_order(client, batch_id).await? {
                        self.in_flight.push_back(InFlight { batch_id, end: state.checkpoint_words(), point });
                        self.state = Some(state);
                        continue;
                    }
                    (batch_id, "a restore lost the batch before it, which now has a later id".into())
                }
                outcome = self.oldest_outcome(client), if !self.in_flight.is_empty() => match outcome {
                    Ok(Batch { batch_id, state: tutti_client::State::Failed { reason }, .. }) => (batch_id, reason),
                    // If the batch waited in the backup, its idempotency key would give this id at every start.
                    Err(error) if matches!(error.downcast_ref(), Some(Error::OutcomeLost { .. })) => {
                        lost = Some(error);
                        (self.in_flight[0].batch_id, "a restore has lost its outcome".into())
                    }
                    published => {
                        self.keep_receipt(&published?, keys)?;
                        failures = 0;
                        continue;
                    }
                },
            };
            filling = None;
            let unsure_after_id = self.pending_unsure_after_id().unwrap_or(failed_id);
            if let Some(error) = lost {
                // The next start checks whose chain it is, before it rewinds.
                self.begin_attempt(self.progress.proven, self.progress.checkpoint, unsure_after_id)?;
                return Err(error.context("somebody should look; the next start sends the block again"));
            }
            self.check_chain_is_ours(client, unsure_after_id)
                .await
                .with_context(|| format!("batch {failed_id} has failed"))?;
            warn!(block = self.progress.proven + 1, batch_id = failed_id, reason, "failed, and will be sent again");
            self.begin_attempt(self.progress.proven, self.progress.checkpoint, unsure_after_id)?;
            failures += 1;
            ensure!(failures < FAILURES_MAX, "{failures} attempts have failed, the last because {reason}");
        }
        Ok(())
    }

    /// Abandons the blocks after `block`, proven or in flight, so that others can take their places. If that is the last
    /// proven block, and a run has just been refused for another rollup's proof, the next may undo that proof.
    pub fn rewind(&mut self, block: u64) -> Result<()> {
        let proven = self.progress.proven;
        ensure!(block <= proven, "only the blocks up to {proven} are proven; rewind to that, and keep those you want");
        if block == proven {
            if let Some(proof) = self.progress.refused_proof.take() {
                self.progress.proof_to_undo = Some(proof);
            }
            let unsure_after_id = self.pending_unsure_after_id().unwrap_or(self.progress.last_batch_id);
            return self.begin_attempt(block, self.progress.checkpoint, unsure_after_id);
        }
        let checkpoint = Receipt::of(&read_json(&self.folder.receipt(block + 1))?)?.start;
        self.begin_attempt(block, checkpoint, self.progress.last_batch_id)
    }

    /// [`Progress::unsure_after_id`], if a rewind is pending.
    fn pending_unsure_after_id(&self) -> Option<u64> {
        let Progress { proven, last_batch_id, rewinding_block, unsure_after_id, .. } = self.progress;
        (rewinding_block == Some(proven + 1)).then_some(unsure_after_id.unwrap_or(last_batch_id))
    }

    fn filling<'a>(&self, client: &'a Client, settings: Settings, block: u64) -> Filling<'a> {
        let rewind = self.progress.rewinding_block == Some(block);
        Filling { client, folder: self.folder.clone(), settings, block, attempt: self.progress.attempt, rewind }
    }

    /// A block keeps its old id when the one before it is sent again, after a restore. It is an error if ids have fallen.
    async fn is_in_order(&self, client: &Client, batch_id: u64) -> Result<bool> {
        let last = self.in_flight.back().map_or(self.progress.last_batch_id, |batch| batch.batch_id);
        if batch_id < last && client.status().await?.last_accepted >= last {
            return Ok(false);
        }
        ensure!(
            batch_id > last,
            "the cluster's ids have fallen: it gave out {batch_id} after {last}, and such a proof can never settle. Check \
             --url and --queue. If its ledger was lost, restore that with a --last-id of at least {last}"
        );
        Ok(true)
    }

    /// A rewind undoes the queue's last proof, which must not be another rollup's, unless an operator has allowed that one.
    async fn check_chain_is_ours(&mut self, client: &Client, unsure_after_id: u64) -> Result<()> {
        let foreign_proof = self.foreign_last_proof(client, unsure_after_id).await?;
        let refused = foreign_proof.filter(|(_, proof)| self.progress.proof_to_undo.as_ref() != Some(proof));
        self.progress.refused_proof = refused.as_ref().map(|(_, proof)| proof.clone());
        write_json(&self.folder.progress(), &self.progress)?;
        let Some((batch_id, _)) = refused else { return Ok(()) };
        bail!(
            "the queue's last proof, that of batch {batch_id}, is not this rollup's. Check --url and --queue. To take \
             this queue over all the same, run `rewind {}`",
            self.progress.proven
        )
    }

    /// The queue's last proof, in hex and after its batch id, if it is another rollup's.
    async fn foreign_last_proof(&self, client: &Client, unsure_after_id: u64) -> Result<Option<(u64, String)>> {
        let Progress { checkpoint, last_batch_id, .. } = self.progress;
        // After a restore, the last proof is behind until the batches that waited in the backup are proven again.
        let is_lost = last_batch_id > 0 && turns_out_lost(client, last_batch_id).await?;
        // Pruning spares the last proof, so a queue that shows none has no chain to lose.
        let Some(last_proof) = client.last_proof().await? else { return Ok(None) };
        let Receipt { batch_id, start, end, proof, .. } = Receipt::of(&last_proof)?;
        let log = UndoLog::of(&self.folder.state());
        // A block is recorded only once it has its id, so the end of the last one that was sent may be unknown.
        let is_ours = log.leads(checkpoint, end)? || (batch_id > unsure_after_id && log.leads(checkpoint, start)?);
        // Every id that a restore has skipped shows as lost, on any queue. So this rollup must also have been at `end`.
        // The log has the blocks that were abandoned in flight, and the receipts have those that are too old for the log.
        let is_behind = batch_id < last_batch_id
            && is_lost
            && (log.batches_up_to(end)? > 0 || self.folder.has_receipt_ending_at(end)?);
        Ok((!is_ours && !is_behind).then(|| (batch_id, hex::encode(proof))))
    }

    async fn oldest_outcome(&self, client: &Client) -> Result<Batch> {
        match client.outcome(self.in_flight[0].batch_id).await {
            Err(error @ Error::Rejected { status: 410, .. }) => Err(error).context(format!(
                "an outcome was pruned before it was read; raise --keep-outcomes. To send its block again, run `rewind {}`",
                self.progress.proven
            )),
            outcome => Ok(outcome?),
        }
    }

    /// Saves the oldest batch's receipt, if it proves just what was packed.
    fn keep_receipt(&mut self, published: &Batch, keys: &PinnedKeys) -> Result<()> {
        let InFlight { batch_id, end, point } = self.in_flight.pop_front().expect("the outcome is the oldest batch's");
        let block = self.progress.proven + 1;
        let receipt = Receipt::of(published)?;
        let is_ours = (receipt.batch_id, receipt.start, receipt.end, receipt.point)
            == (batch_id, self.progress.checkpoint, end, point);
        ensure!(is_ours, "batch {batch_id} is proven, but not for block {block}; check that --url is your cluster");
        keys.verify(&receipt)?;

        write_json(&self.folder.receipt(block), published)?;
        self.progress.proven = block;
        self.progress.checkpoint = end;
        self.progress.last_batch_id = batch_id;
        self.progress.refused_proof = None;
        self.progress.proof_to_undo = None;
        write_json(&self.folder.progress(), &self.progress)?;
        self.folder.delete_padding(block)?;
        UndoLog::of(&self.folder.state()).prune(end, REWIND_BLOCKS_MAX)?;
        info!(block, batch_id, "proven");
        Ok(())
    }

    /// Forgets the batches in flight, and goes on from the end of `block`, which is at `checkpoint`.
    fn begin_attempt(&mut self, block: u64, checkpoint: CheckpointWords, unsure_after_id: u64) -> Result<()> {
        // The state goes first: if it cannot be taken back so far, the progress must stay as it is.
        self.state = Some(self.folder.state_at(checkpoint)?);
        self.in_flight.clear();
        let attempt = self.progress.attempt + 1;
        self.progress = Progress {
            proven: block,
            checkpoint,
            attempt,
            rewinding_block: Some(block + 1),
            unsure_after_id: Some(unsure_after_id),
            refused_proof: None,
            proof_to_undo: self.progress.proof_to_undo.take().filter(|_| block == self.progress.proven),
            ..self.progress
        };
        write_json(&self.folder.progress(), &self.progress)?;
        self.folder.abandon_receipts_after(block)
    }
}

/// Waits for this batch's outcome, and says whether a restore has lost it. If it had a proof, the cluster's chain is behind.
async fn turns_out_lost(client: &Client, batch_id: u64) -> Result<bool> {
    match client.outcome(batch_id).await {
        Err(Error::OutcomeLost { .. }) => Ok(true),
        Ok(_) | Err(Error::Rejected { status: 404 | 410, .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
