//! From blocks to receipts.
//!
//! The sequencer packs a few blocks ahead of the last proof, so that the cluster always has work. It saves only those
//! batches' ids, and its [`Progress`]. It recovers from everything by packing again from there:
//!
//! - **After a crash** it sends the same bytes under the same ids. The cluster confirms them, and proves nothing twice.
//! - **After a failed batch or a reorg** it begins a new *attempt*, at the queue's next id. The first batch of an attempt
//!   rewinds, and names the state at which this rollup has left the chain. So it can undo no other rollup's proof.
//!   A reorg first cancels the old blocks' batches.
//! - **The loss of a coordinator** is the client library's business, and nothing here notices it.
//!
//! It stops if the cluster lacks an id that it gave out, has lost an outcome, or has a chain that ends at another state,
//! or at one that a restore has lost. Somebody must look then.

use std::collections::VecDeque;
use std::fs::File;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};
use tutti_client::api::spell_state;
use tutti_client::{Batch, Client, Error, Rewind, Status};
use tutti_payments::{CheckpointWords, Packable, Packing, State, UndoLog};

use crate::block_file;
use crate::cluster::Cluster;
use crate::filling::{Filling, Saved, Seals};
use crate::folder::{Folder, exists, read_checked, read_json, write_checked, write_json};
use crate::receipt::{PinnedKeys, Receipt};

/// How many batches may wait for their proofs. Keep it below the coordinators' `--backlog-max`.
const IN_FLIGHT_MAX: usize = 4;
/// When this many attempts in a row have proven nothing, the sequencer stops, so that somebody looks.
const FAILURES_MAX: u32 = 3;
/// How many proven blocks a rewind can undo.
const REWIND_BLOCKS_MAX: usize = 1000;

pub struct Sequencer<R> {
    folder: Folder,
    progress: Progress,
    /// The accounts after the last block in flight. While a block is filling, its packer has them.
    state: Option<State<R>>,
    in_flight: VecDeque<InFlight>,
    seals: Option<Seals<R>>,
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
    #[serde(default)]
    next: Next,
    /// The queue that the operator has said to take over, until a receipt is kept. `next` holds for no other queue.
    #[serde(default)]
    taking_over: Option<String>,
}

impl Progress {
    /// An earlier version wrote no checksum. With a wrong `proven`, a block would be skipped, or packed twice.
    fn fits_receipts(&self, folder: &Folder) -> Result<bool> {
        let receipt = |block| match exists(folder.receipt(block))? {
            true => Receipt::of(&read_json(&folder.receipt(block))?).map(Some),
            false => Ok(None),
        };
        Ok(match (receipt(self.proven)?, self.proven) {
            (Some(last), _) => last.end == self.checkpoint,
            (None, 0) => receipt(1)?.is_none_or(|first| first.start == self.checkpoint),
            // Somebody may have taken all the receipts away.
            (None, _) => self.last_batch_id > 0 && !folder.has_receipts()?,
        })
    }
}

/// How the block after [`Progress::proven`] is sent. The blocks after it take the ids that follow.
///
/// ```text
/// Undecided ── the queue is idle ──▶ Rewinds ── a receipt ──▶ Follows
///     ▲                                 │                        │
///     └────── a failure or a reorg ─────┴────────────────────────┘
/// ```
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Next {
    /// It begins an attempt, which has no id yet. This rollup left the chain at `chain_end`, before any batches that it
    /// has abandoned in flight. Those had ids from `abandoned_id` on.
    Undecided { chain_end: CheckpointWords, abandoned_id: Option<u64> },
    /// Under this id, and only if the chain ends at this state.
    Rewinds { batch_id: u64, chain_end: CheckpointWords },
    /// Under the id after the last receipt's.
    #[default]
    Follows,
}

/// A batch that the cluster has saved. The oldest is that of the block after [`Progress::proven`].
struct InFlight {
    batch_id: u64,
    end: CheckpointWords,
    point: Option<[u8; 32]>,
}

impl<R: Packable> Sequencer<R> {
    /// Takes up the work in `folder` at its last proof, or else at the state that `genesis` gives.
    pub fn open(folder: Folder, genesis: impl FnOnce(&Folder) -> Result<State<R>>) -> Result<Self> {
        let lock = folder.lock()?;
        if !exists(folder.progress())? {
            let genesis = genesis(&folder)?;
            let checkpoint = genesis.checkpoint_words();
            let has_moved =
                exists(folder.state())? && State::<R>::load(&folder.state())?.checkpoint_words() != checkpoint;
            ensure!(
                !has_moved && !folder.has_receipts()?,
                "progress.json is missing, but this folder has been used; put that file back, or start in a new folder"
            );
            genesis.save(folder.hold_state()?.path(), &genesis.snapshot())?;
            let next = Next::Undecided { chain_end: checkpoint, abandoned_id: None };
            let progress = Progress { proven: 0, checkpoint, last_batch_id: 0, next, taking_over: None };
            write_checked(&folder.progress(), &progress)?;
        }
        let progress: Progress = read_checked(&folder.progress())?.context("progress.json is missing")?;
        ensure!(progress.fits_receipts(&folder)?, "progress.json does not fit receipts/, so one of them is damaged");
        let state = Some(folder.state_at(progress.checkpoint)?);
        folder.abandon_receipts_after(progress.proven)?;
        Ok(Sequencer { folder, progress, state, in_flight: VecDeque::new(), seals: None, _lock: lock })
    }

    /// The last block that has a receipt, and the accounts after it. Ask before [`Sequencer::run`].
    pub fn proven(&mut self) -> (u64, State<R>) {
        (self.progress.proven, self.idle_state().clone())
    }

    /// The same sequencer, which tells a mempool of its seals.
    pub fn telling(self, seals: Seals<R>) -> Self {
        Sequencer { seals: Some(seals), ..self }
    }

    /// A block may be deleted once its settlement is final, and that can happen while the sequencer is down. Such a block
    /// cannot be packed again, but the cluster has its proof, and the undo log has its end.
    pub async fn keep_receipts_of_deleted_blocks(&mut self, cluster: &Cluster, keys: &PinnedKeys) -> Result<()> {
        loop {
            let (block, start) = (self.progress.proven + 1, self.progress.checkpoint);
            let batch_id = match self.progress.next {
                Next::Follows => self.progress.last_batch_id + 1,
                Next::Rewinds { batch_id, .. } => batch_id,
                Next::Undecided { .. } => return Ok(()),
            };
            if exists(self.folder.block(block))?
                || exists(self.folder.open_block(block))?
                || !self.folder.sealed().has(cluster, batch_id)?
            {
                return Ok(());
            }
            let missing = || format!("block {block} was sent, and its file is missing; restore that from a copy");
            let batch = cluster.client()?.batch(batch_id).await.with_context(missing)?;
            let Receipt { end, point, .. } = Receipt::of(&batch).with_context(missing)?;
            ensure!(UndoLog::of_rules::<R>(&self.folder.state()).leads(start, end)?, missing());
            self.in_flight.push_back(InFlight { batch_id, end, point });
            self.keep_receipt(&batch, keys)?;
            self.folder.sealed().remove(cluster, |id| id <= batch_id)?;
            self.state = Some(self.folder.state_at(end)?);
        }
    }

    /// Whether the queue's last batch is one that this folder has sent and stands by. An old copy knows nothing of the
    /// batches that came after it, and the contract may have settled those.
    pub async fn has_sent_the_last_batch(&self, cluster: &Cluster) -> Result<bool> {
        let Status { last_accepted, .. } = cluster.client()?.status().await?;
        Ok(match self.progress.next {
            Next::Undecided { .. } => last_accepted == 0 && self.progress.last_batch_id == 0,
            _ => last_accepted == self.progress.last_batch_id || self.folder.sealed().has(cluster, last_accepted)?,
        })
    }

    /// Gets every block up to `last_block` proven. After an error, or a kill, open the folder and run again.
    pub async fn run(mut self, cluster: &Cluster, keys: &PinnedKeys, packing: Packing, last_block: u64) -> Result<()> {
        let (client, queue) = (&cluster.client()?, &cluster.queue);
        self.folder.sealed().cancel_in(cluster, &self.knowing_ids(client), self.idle_state()).await?;
        let mut failures = 0;
        let mut filling = None;
        // Set for one batch, if the operator has said to take over a queue whose end the cluster cannot check.
        let mut rewinds_unchecked = false;
        // To go back to, if this turns out to be another rollup's queue.
        let mut resumed = self.progress.next;
        if self.progress.taking_over.as_ref().is_some_and(|other| other != queue) {
            self.progress.next = Next::Undecided { chain_end: self.progress.checkpoint, abandoned_id: None };
        }
        while self.progress.proven < last_block {
            let next_block = self.progress.proven + self.in_flight.len() as u64 + 1;
            let may_submit = self.in_flight.len() < IN_FLIGHT_MAX && next_block <= last_block;
            if may_submit && let Some(state) = self.state.take() {
                let (batch_id, rewind) = self.next_batch(client).await?;
                let rewind = if std::mem::take(&mut rewinds_unchecked) { Rewind::Yes } else { rewind };
                let (client, folder) = (self.knowing_ids(client), self.folder.clone());
                let (cluster, seals) = (cluster.clone(), self.seals.clone());
                let block = Filling { cluster, client, folder, packing, block: next_block, batch_id, rewind, seals };
                filling = Some(Box::pin(block.submit(state)));
            }
            // One block fills at a time, since each needs the accounts after the last. Receipts are kept meanwhile.
            let reason = tokio::select! {
                saved = async { filling.as_mut().expect("the branch is enabled").await }, if filling.is_some() => match saved {
                    Ok(Saved { batch_id, state, point }) => {
                        filling = None;
                        self.in_flight.push_back(InFlight { batch_id, end: state.checkpoint_words(), point });
                        self.state = Some(state);
                        continue;
                    }
                    Err(error) => match error.downcast_ref() {
                        Some(Error::IdIsTaken { .. } | Error::IdIsAhead { .. } | Error::Rejected { status: 410, .. }) => {
                            error.to_string()
                        }
                        Some(&Error::ChainEndsElsewhere { last_proof }) => {
                            self.save_next(resumed)?;
                            let chain_end = Receipt::of(&client.batch(last_proof).await?)?.end;
                            if !self.has_blocks_up_to(chain_end)? {
                                let advice = self.advice(queue, &chain_end);
                                bail!("the queue's last proof, that of batch {last_proof}, is not this rollup's last. {advice}");
                            }
                            self.save_next(Next::Undecided { chain_end, abandoned_id: None })?;
                            "the queue has later proofs of this folder's blocks, as it does for an old copy".into()
                        }
                        // The one other conflict: a restore has lost the chain's end.
                        Some(Error::Rejected { status: 409, .. }) if self.in_flight.is_empty() => {
                            if self.progress.taking_over.as_ref() != Some(queue) {
                                self.save_next(resumed)?;
                                let advice = self.advice(queue, &self.progress.checkpoint);
                                return Err(error.context(format!("the end of the queue's chain is not known. {advice}")));
                            }
                            (filling, rewinds_unchecked) = (None, true);
                            self.state = Some(self.folder.state_at(self.progress.checkpoint)?);
                            continue;
                        }
                        _ => return Err(error.context(format!("block {next_block}"))),
                    },
                },
                outcome = self.oldest_outcome(cluster, client), if !self.in_flight.is_empty() => match outcome {
                    Ok(Batch { state: tutti_client::State::Failed { reason }, .. }) => reason,
                    Err(error) if matches!(error.downcast_ref(), Some(Error::OutcomeLost { .. })) => {
                        self.begin_attempt(self.progress.proven, self.progress.checkpoint, self.abandoned())?;
                        return Err(error.context("somebody should look; the next start sends the block again"));
                    }
                    published => {
                        self.keep_receipt(&published?, keys)?;
                        // Only now, or a reorg would hear of that proof from neither the list nor a receipt.
                        self.folder.sealed().remove(cluster, |id| id <= self.progress.last_batch_id)?;
                        (failures, resumed) = (0, self.progress.next);
                        continue;
                    }
                },
            };
            filling = None;
            warn!(block = self.progress.proven + 1, reason, "it will be sent again, with the blocks after it");
            self.begin_attempt(self.progress.proven, self.progress.checkpoint, self.abandoned())?;
            failures += 1;
            ensure!(failures < FAILURES_MAX, "{failures} attempts have failed, the last because {reason}");
        }
        Ok(())
    }

    /// Abandons the blocks after `block`, proven or in flight, so that others can take their places. With `chain_end`, the
    /// next run on `queue` undoes a proof that ends at that state, whoever's it is.
    pub async fn rewind(&mut self, block: u64, chain_end: Option<CheckpointWords>, queue: &str) -> Result<()> {
        let proven = self.progress.proven;
        ensure!(block <= proven, "only the blocks up to {proven} are proven; rewind to that, and keep those you want");
        let checkpoint = match block == proven {
            true => self.progress.checkpoint,
            false => Receipt::of(&read_json(&self.folder.receipt(block + 1))?)?.start,
        };
        let next = chain_end.map_or(self.abandoned(), |chain_end| Next::Undecided { chain_end, abandoned_id: None });
        if chain_end.is_some() {
            self.progress.taking_over = Some(queue.into());
        }
        self.folder.sealed().abandon_all()?;
        if let Err(error) = self.folder.sealed().cancel_where_sent(self.idle_state()).await {
            warn!("{error:#}. It may still be proven, so a settler must be held back with --hold-after");
        }
        self.begin_attempt(block, checkpoint, next)
    }

    /// The id of the next batch to be sent, and whether it rewinds.
    async fn next_batch(&mut self, client: &Client) -> Result<(u64, Rewind)> {
        if let Some(last) = self.in_flight.back() {
            return Ok((last.batch_id + 1, Rewind::No));
        }
        let (batch_id, chain_end) = match self.progress.next {
            Next::Follows => return Ok((self.progress.last_batch_id + 1, Rewind::No)),
            Next::Rewinds { batch_id, chain_end } => (batch_id, chain_end),
            Next::Undecided { chain_end, abandoned_id } => {
                let client = self.knowing_ids(client);
                let Status { last_accepted, .. } = client.status().await?;
                let moved_to = self.end_of_abandoned(&client, abandoned_id, last_accepted).await?;
                let (batch_id, chain_end) = (last_accepted + 1, moved_to.unwrap_or(chain_end));
                self.save_next(Next::Rewinds { batch_id, chain_end })?;
                (batch_id, chain_end)
            }
        };
        Ok((batch_id, Rewind::From(chain_end.into())))
    }

    /// Waits for the outcomes of the batches that were abandoned in flight, and gives the end of the last proof among them.
    async fn end_of_abandoned(
        &self,
        client: &Client,
        first_id: Option<u64>,
        last_accepted: u64,
    ) -> Result<Option<CheckpointWords>> {
        let Some(first_id) = first_id else { return Ok(None) };
        for batch_id in (first_id..=last_accepted.min(first_id + IN_FLIGHT_MAX as u64 - 1)).rev() {
            let Receipt { end, .. } = match client.outcome(batch_id).await {
                Ok(batch @ Batch { state: tutti_client::State::Published { .. }, .. }) => Receipt::of(&batch)?,
                Ok(_) | Err(Error::OutcomeLost { .. } | Error::Rejected { status: 410, .. }) => continue,
                Err(error) => return Err(error.into()),
            };
            // Another client may have taken the id, or this sequencer, before its folder went back to an old copy.
            if UndoLog::of_rules::<R>(&self.folder.state()).leads(self.progress.checkpoint, end)? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    /// What comes next once the batches in flight are abandoned.
    fn abandoned(&self) -> Next {
        let (batch_id, chain_end) = match self.progress.next {
            undecided @ Next::Undecided { .. } => return undecided,
            Next::Rewinds { batch_id, chain_end } => (batch_id, chain_end),
            Next::Follows => (self.progress.last_batch_id + 1, self.progress.checkpoint),
        };
        Next::Undecided { chain_end, abandoned_id: Some(batch_id) }
    }

    fn idle_state(&mut self) -> &mut State<R> {
        self.state.as_mut().expect("no block is filling")
    }

    fn save_next(&mut self, next: Next) -> Result<()> {
        self.progress.next = next;
        write_checked(&self.folder.progress(), &self.progress)
    }

    /// A client that stops at a ledger which lacks an id that this sequencer was given.
    fn knowing_ids(&self, client: &Client) -> Client {
        client.at_least(self.in_flight.back().map_or(self.progress.last_batch_id, |last| last.batch_id))
    }

    /// Whether one of the blocks that have no receipt ends there. To prove those again undoes nothing.
    fn has_blocks_up_to(&self, end: CheckpointWords) -> Result<bool> {
        let (mut state, mut block) = (self.folder.state_at::<R>(self.progress.checkpoint)?, self.progress.proven + 1);
        while exists(self.folder.block(block))?
            && state.apply(&block_file::read::<R>(&self.folder.block(block))?.operations).is_ok()
        {
            if state.checkpoint_words() == end {
                return Ok(true);
            }
            block += 1;
        }
        Ok(false)
    }

    fn advice(&self, queue: &str, chain_end: &CheckpointWords) -> String {
        format!(
            "Check --url and --queue, whether this folder is an old copy, and whether a restore has lost proofs. A proof that \
             is settled must not be undone. To go on in this queue all the same, run `rewind {} --chain-end {} --queue {queue}`",
            self.progress.proven,
            spell_state(chain_end)
        )
    }

    async fn oldest_outcome(&self, cluster: &Cluster, client: &Client) -> Result<Batch> {
        let batch_id = self.in_flight[0].batch_id;
        let outcome = self.knowing_ids(client).outcome(batch_id).await;
        if matches!(
            outcome,
            Ok(Batch { state: tutti_client::State::Failed { .. }, .. }) | Err(Error::OutcomeLost { .. })
        ) {
            self.folder.sealed().remove(cluster, |id| id <= batch_id)?;
        }
        match outcome {
            Err(error @ Error::Rejected { status: 410, .. }) => Err(error).context(format!(
                "the cluster no longer has an outcome that was not read yet. To send its block again, run `rewind {}`",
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
        self.progress = Progress {
            proven: block,
            checkpoint: end,
            last_batch_id: batch_id,
            next: Next::Follows,
            taking_over: None,
        };
        write_checked(&self.folder.progress(), &self.progress)?;
        UndoLog::of_rules::<R>(self.folder.hold_state()?.path()).prune(end, REWIND_BLOCKS_MAX)?;
        info!(block, batch_id, "proven");
        Ok(())
    }

    /// Forgets the batches in flight, and goes on from the end of `block`, which is at `checkpoint`.
    fn begin_attempt(&mut self, block: u64, checkpoint: CheckpointWords, next: Next) -> Result<()> {
        // The state goes first: if it cannot be taken back so far, the progress must stay as it is.
        self.state = Some(self.folder.state_at(checkpoint)?);
        self.in_flight.clear();
        (self.progress.proven, self.progress.checkpoint, self.progress.next) = (block, checkpoint, next);
        write_checked(&self.folder.progress(), &self.progress)?;
        self.folder.abandon_receipts_after(block)
    }
}
