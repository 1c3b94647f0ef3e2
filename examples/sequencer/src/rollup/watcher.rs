//! Follows the contract: it gives the mempool the requests that are final, and stops the sequencer once its blocks can
//! never be settled. A node that does not answer only delays requests.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::block_in_place;
use tracing::warn;
use tutti_client::api::spell_state;
use tutti_payments::{BRIDGE_RECORDS_MAX, CheckpointWords, Operation};

use super::contract::{Contract, Header};
use super::mempool::unless_stopped;
use super::{Shared, blocks};
use crate::folder::{Folder, read_json};
use crate::receipt::Receipt;

const POLL_PERIOD_MAX: Duration = Duration::from_secs(1);
/// A request this old is served even if finality has stalled. The contract freezes when one is seven days old.
const AGE_AS_GOOD_AS_FINAL_S: u64 = 24 * 60 * 60;
/// Enough that a block which opens finds all the requests that it has room for.
const WAITING_MAX: u64 = 2 * BRIDGE_RECORDS_MAX as u64;

pub struct Watcher {
    contract: Contract,
    folder: Folder,
    mempool: Shared,
    /// While the chain has this block, it has every request that the mempool was given. `None` before the first look.
    anchor: Option<Header>,
    /// The contract's state at the last look.
    settled: Option<CheckpointWords>,
    /// Why the last look would have had the sequencer stop.
    alarm: Option<String>,
}

/// What one look at the chain has found.
struct News {
    anchor: Header,
    settled: CheckpointWords,
    is_frozen: bool,
    /// How many requests the latest block has.
    tail: u64,
    requests: Vec<Operation>,
    /// The first request in a block that the chain does not have, and that block.
    changed: Option<(u64, u64)>,
}

impl Watcher {
    pub fn new(contract: Contract, folder: Folder, mempool: Shared) -> Self {
        Watcher { contract, folder, mempool, anchor: None, settled: None, alarm: None }
    }

    /// The first look, which must succeed before anything is promised to a user.
    pub async fn look(&mut self) -> Result<()> {
        while self.anchor.is_none() {
            let news = self.read().await?;
            self.act(news).await?;
        }
        Ok(())
    }

    pub async fn watch(mut self, cadence: Duration) -> Result<()> {
        loop {
            tokio::time::sleep(POLL_PERIOD_MAX.min(cadence)).await;
            match self.read().await {
                Ok(news) => {
                    if let Err(error) = self.act(news).await {
                        self.mempool.lock().await.stop();
                        return Err(error);
                    }
                }
                Err(error) => warn!("cannot read the contract, so its requests wait: {error:#}"),
            }
        }
    }

    async fn read(&self) -> Result<News> {
        // In this order, so that a reorg between any two steps shows at the next look.
        let finalized = self.finalized().await;
        let latest = self.contract.block("latest").await?;
        let is_anchored = if let Some(anchor) = &self.anchor { self.contract.has(anchor).await? } else { false };
        let unsettled = self.contract.unsettled(&latest).await?;
        let (settled, is_frozen) = (self.contract.settled(&latest).await?, self.contract.is_frozen(&latest).await?);
        let changed =
            if is_anchored { None } else { self.first_changed(unsettled.start, unsettled.end, &latest).await? };

        let (served, waiting) = {
            let mempool = self.mempool.lock().await;
            (mempool.accounts.tally().requests, mempool.waiting.len() as u64)
        };
        let (first, end) = (served + waiting, unsettled.end.min(served + WAITING_MAX));
        let final_end = finalized.map_or(0, |(_, tail)| tail);
        let is_old = |&(_, time): &(_, u64)| time + AGE_AS_GOOD_AS_FINAL_S <= latest.timestamp.to();
        let mut requests = Vec::new();
        // Requests that are not final are read one at a time, since the first is nearly always too young.
        let unfinal = stream::iter(first.max(final_end)..end).then(|number| self.contract.request(number, &latest));
        let mut read = pin!(self.contract.requests(first..end.min(final_end), &latest).chain(unfinal));
        while let Some(request) = read.next().await {
            match request {
                Ok(request) if first + (requests.len() as u64) < final_end || is_old(&request) => {
                    requests.push(request.0)
                }
                Ok(_) => break,
                // Those before it count all the same.
                Err(error) => {
                    warn!("cannot read request {}, so it waits: {error:#}", first + requests.len() as u64);
                    break;
                }
            }
        }
        Ok(News {
            anchor: finalized.filter(|_| first + requests.len() as u64 <= final_end).map_or(latest, |(block, _)| block),
            settled,
            is_frozen,
            tail: unsettled.end,
            requests,
            changed,
        })
    }

    /// The finalized block, and how many requests it has. When finality stalls, a node may forget that block's state.
    async fn finalized(&self) -> Option<(Header, u64)> {
        let read = async {
            let block = self.contract.block("finalized").await?;
            anyhow::Ok((block, self.contract.tail(&block).await?))
        };
        read.await
            .inspect_err(|error| warn!("cannot read the finalized block, so a request waits a day: {error:#}"))
            .ok()
    }

    /// Compares the requests that are in blocks, and not settled, with the chain's. Those that wait will be read again.
    async fn first_changed(&self, head: u64, tail: u64, latest: &Header) -> Result<Option<(u64, u64)>> {
        let (served, mut block, mut operations) = {
            let mut mempool = self.mempool.lock().await;
            mempool.waiting.clear();
            let (block, operations) = mempool.open_block();
            (mempool.accounts.tally().requests, block, operations.to_vec())
        };
        let mut chains: Vec<_> = self.contract.requests(head..tail.min(served), latest).try_collect().await?;
        let (mut numbers, mut changed) = ((head..served).rev().peekable(), None);
        while numbers.peek().is_some() {
            let requests = operations.iter().rev().filter(|operation| !operation.kind.is_signed());
            for (ours, number) in requests.zip(&mut numbers) {
                if number >= tail || chains.pop().is_none_or(|(its, _)| its != *ours) {
                    changed = Some((number, block));
                }
            }
            if numbers.peek().is_some() {
                // Requests from before the first block are in the state that this folder began with.
                let Some(earlier) = block.checked_sub(1).filter(|&earlier| earlier > 0) else { break };
                (block, operations) = (earlier, block_in_place(|| blocks::read(&self.folder.block(earlier)))?);
            }
        }
        Ok(changed)
    }

    /// It fails only if two looks in a row give the same reason. While a node makes a block, its answers may disagree.
    async fn act(&mut self, news: News) -> Result<()> {
        let last_alarm = self.alarm.take();
        let block = match self.settled_block(&news).await {
            Ok(block) => block,
            Err(error) if last_alarm == Some(error.to_string()) => return Err(error),
            Err(error) => {
                self.alarm = Some(error.to_string());
                return Ok(());
            }
        };
        let mut mempool = unless_stopped(&self.mempool).await;
        mempool.waiting.extend(news.requests);
        (mempool.tail, mempool.settled) = (news.tail, block);
        block_in_place(|| mempool.commit(&[]))?;
        (self.anchor, self.settled) = (Some(news.anchor), Some(news.settled));
        Ok(())
    }

    /// The last block that the contract has. It fails if the contract can take none of those that follow.
    async fn settled_block(&self, &News { settled, is_frozen, changed, .. }: &News) -> Result<u64> {
        if is_frozen {
            bail!("the contract is frozen, since a request has waited seven days, so no more blocks can be settled");
        }
        let known = {
            let mut mempool = self.mempool.lock().await;
            if self.settled == Some(settled) { Some(mempool.settled) } else { mempool.block_ending_at(settled) }
        };
        let block = known.map_or_else(|| block_in_place(|| self.receipt_ending_at(settled)), Ok)?;
        if let Some((number, block)) = changed {
            bail!(
                "the chain does not have request {number} as block {block} does, so that block cannot be settled. Check that \
                 the node is in sync. If a reorg has changed that request, run `rewind {}`",
                block - 1
            );
        }
        Ok(block)
    }

    fn receipt_ending_at(&self, checkpoint: CheckpointWords) -> Result<u64> {
        let blocks = (1..=self.folder.last_block()?).rev().filter(|&block| self.folder.receipt(block).exists());
        for block in blocks {
            match Receipt::of(&read_json(&self.folder.receipt(block))?)? {
                Receipt { end, .. } if end == checkpoint => return Ok(block),
                Receipt { start, .. } if start == checkpoint => return Ok(block - 1),
                _ => {}
            }
        }
        bail!(
            "the contract is at {}, where none of this folder's blocks ends. Check that no other sequencer is running, and \
             that this folder is not an old copy. If a rewind went too far, move those blocks back from abandoned/",
            spell_state(&checkpoint)
        )
    }
}
