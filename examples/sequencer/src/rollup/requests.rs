//! Reads the contract's requests for the mempool, and notices if the chain has changed one that is in a block.
//!
//! Both rest only on a *firm* block, and never on the latest, which may be an orphan that a node has stalled on. The last
//! firm block that was used is the *anchor*. While the chain has that, it has every request that the mempool was given. Only
//! a firm block that is no older can show otherwise, so a node that lags shows nothing.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;
use tracing::{error, warn};
use tutti_payments::{BRIDGE_RECORDS_MAX, Kind, RollupRules};

use super::Shared;
use super::chain::Header;
use super::contract::{Contract, Position, Request};
use super::watcher::Alarm;
use crate::block_file;
use crate::folder::{Folder, exists};

/// A request this old is served even if finality has stalled. The contract freezes when one is seven days old.
const AGE_AS_GOOD_AS_FINAL_S: u64 = 24 * 60 * 60;
/// Enough that a block which opens finds all the requests that it has room for.
const WAITING_MAX: u64 = 2 * BRIDGE_RECORDS_MAX as u64;
/// After a reorg, the sign-ups in so many settled blocks are compared too. A settler may have been quicker than finality.
const SETTLED_BLOCKS_COMPARED: u64 = 128;
/// Anyone can queue more requests than a node will serve at once. A look keeps what it has read by then.
const READING_TIME_MAX: Duration = Duration::from_secs(10);

/// A block whose requests up to a time are as good as final: the finalized block, or the latest up to a day ago.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Firm {
    block: Header,
    time: u64,
}

impl Firm {
    /// Whichever reaches further.
    pub fn of(finalized: Option<Header>, latest: Header) -> Option<Firm> {
        let day_old = latest.timestamp.to::<u64>().checked_sub(AGE_AS_GOOD_AS_FINAL_S);
        let finalized = finalized.map(|block| Firm { block, time: block.timestamp.to() });
        finalized.into_iter().chain(day_old.map(|time| Firm { block: latest, time })).max_by_key(Firm::reach)
    }

    fn reach(&self) -> (u64, u64) {
        (self.time, self.block.number.to())
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Anchor {
    firm: Firm,
    /// How many requests it vouches for.
    requests: u64,
}

/// Requests that are in blocks, in order, each after its number and its block.
type InBlocks = VecDeque<(u64, u64, Request)>;

pub struct Requests {
    contract: Contract,
    folder: Folder,
    mempool: Shared,
    /// The requests in blocks that no anchor vouches for. The others that were in doubt have been found in this block
    /// of Ethereum's.
    doubted: Option<(Header, InBlocks)>,
}

impl Requests {
    pub fn new(contract: Contract, folder: Folder, mempool: Shared) -> Self {
        Requests { contract, folder, mempool, doubted: None }
    }

    /// The mempool's next requests, and the anchor for them. That must be on disk before the mempool gets them.
    /// The flag says whether it vouches for anything that `anchor` did not.
    pub async fn read(
        &mut self,
        anchor: Option<Anchor>,
        firm: Firm,
        latest: &Position,
    ) -> Result<Option<(Vec<Request>, Anchor, bool)>> {
        let is_current = anchor.is_none_or(|anchor| firm.reach() >= anchor.firm.reach());
        ensure!(is_current, "the Ethereum node's finalized block is older than one that was seen before");
        let Some(tail) = self.contract.tail(&firm.block).await? else { return Ok(None) };
        let vouched = anchor.map_or(0, |anchor| anchor.requests);
        let served = self.mempool.lock().await.accounts.tally().requests;
        let witness = self.doubted.as_ref().map(|&(block, _)| block);
        let stands = match witness.or(anchor.filter(|_| served <= vouched).map(|anchor| anchor.firm.block)) {
            Some(block) if block.hash == firm.block.hash => true,
            Some(block) => self.contract.node.block(&format!("{:#x}", block.number)).await?.hash == block.hash,
            None => false,
        };
        if !stands {
            let settled_blocks = if anchor.is_some() { SETTLED_BLOCKS_COMPARED } else { 0 };
            let in_blocks = self.in_blocks(latest.unsettled.start, settled_blocks).await;
            self.doubted = Some((firm.block, in_blocks.map_err(Alarm)?));
        }
        let had_doubt = self.doubted.is_some();
        self.compare(firm.block, latest.unsettled.start, tail, vouched).await?;

        let (served, waiting) = {
            let mempool = self.mempool.lock().await;
            (mempool.accounts.tally().requests, mempool.waiting.len() as u64)
        };
        let (first, mut requests) = (served + waiting, Vec::new());
        let read = self.contract.requests(first..tail.min(served + WAITING_MAX), &firm.block);
        let mut read = pin!(read.take_until(sleep(READING_TIME_MAX)));
        while let Some(request) = read.next().await {
            match request {
                Ok((request, time)) if time <= firm.time => requests.push(request),
                Ok(_) => break,
                Err(error) => {
                    warn!("cannot read request {}, so it waits: {error:#}", first + requests.len() as u64);
                    break;
                }
            }
        }
        let (anchor, is_new) = (Anchor { firm, requests: first + requests.len() as u64 }, !requests.is_empty());
        Ok(Some((requests, anchor, is_new || had_doubt)))
    }

    /// The anchor is on disk, so nothing is in doubt.
    pub fn end_doubt(&mut self) {
        self.doubted = None;
    }

    /// Goes on comparing the doubted requests with those of a firm block that has `tail` of them, and fails unless all agree.
    async fn compare(&mut self, at: Header, first_unsettled: u64, tail: u64, vouched: u64) -> Result<()> {
        let Some((witness, doubted)) = &mut self.doubted else { return Ok(()) };
        *witness = at;
        // The contract has checked all of a settled request but its owner.
        while doubted.front().is_some_and(|&(number, _, ours)| number < first_unsettled && ours.owner.is_none()) {
            doubted.pop_front();
        }
        let first = doubted.front().map_or(0, |&(number, ..)| number);
        let read = self.contract.requests(first..tail.min(first + doubted.len() as u64), &at);
        let mut read = pin!(read.take_until(sleep(READING_TIME_MAX)));
        while let Some(&(number, block, ours)) = doubted.front() {
            let is_same = if number < tail {
                let (its, _) =
                    read.next().await.ok_or_else(|| anyhow!("requests are being compared with the chain's"))??;
                (number < first_unsettled || its.operation == ours.operation)
                    && ours.owner.is_none_or(|owner| its.owner == Some(owner))
            } else {
                // With no anchor for it, nothing shows that the node has come as far as this request.
                ensure!(
                    (first_unsettled..vouched).contains(&number),
                    "the Ethereum node does not have request {number} as final yet"
                );
                false
            };
            if !is_same && number < first_unsettled {
                let index = ours.operation.from;
                let mut mempool = self.mempool.lock().await;
                block_in_place(|| mempool.returned.bar_stranger(index)).map_err(Alarm)?;
                error!(
                    "a reorg has given account {index} to a stranger, and block {block} is settled all the same. That account is \
                     paid nothing more. To drop the payments to it that are not settled, stop the settler, and rewind"
                );
            } else if !is_same {
                let words = anyhow!(
                    "the chain does not have request {number} as block {block} does, since a reorg has passed finality. Start the \
                     sequencer again when the chain has the lost requests. If it says this again, run `rewind {}`",
                    block - 1
                );
                return Err(Alarm(words).into());
            }
            doubted.pop_front();
        }
        Ok(())
    }

    /// The requests from `first` on that are in blocks, and those in the last `settled_blocks`. Those that wait are forgotten, and
    /// will be read again.
    async fn in_blocks(&self, first: u64, settled_blocks: u64) -> Result<InBlocks> {
        let passed_over = self.mempool.lock().await.settled.saturating_sub(settled_blocks);
        let (mut end, (mut block, mut operations, mut owners)) = {
            let mut mempool = self.mempool.lock().await;
            mempool.waiting.clear();
            let (block, operations, owners) = mempool.open_block();
            (mempool.accounts.tally().requests, (block, operations.to_vec(), owners.clone()))
        };
        let mut found = VecDeque::new();
        loop {
            let requests = operations.iter().rev().filter(|operation| !operation.kind.is_signed());
            for (&operation, number) in requests.zip((if settled_blocks > 0 { 0 } else { first }..end).rev()) {
                let owner = owners.get(&operation.from).copied().filter(|_| operation.kind == Kind::SignUp);
                found.push_front((number, block, Request { operation, owner }));
                end = number;
            }
            block -= 1;
            // Earlier requests are in the state that this folder began with, or in blocks that were deleted as final.
            let is_enough = end <= first && (settled_blocks == 0 || block <= passed_over);
            if is_enough || !exists(self.folder.block(block))? {
                return Ok(found);
            }
            let contents = block_in_place(|| block_file::read::<RollupRules>(&self.folder.block(block)))?;
            (operations, owners) = (contents.operations, contents.owners);
        }
    }
}
