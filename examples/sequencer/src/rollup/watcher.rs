//! Follows the contract: it tells the mempool what is settled, gives it the [requests](super::requests) that are final, and
//! stops the sequencer once its blocks can never be settled. A node that lags, or does not answer, only delays requests.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::timeout;
use tracing::{info, warn};
use tutti_client::api::spell_state;
use tutti_payments::CheckpointWords;

use super::Shared;
use super::contract::{Contract, Position};
use super::mempool::unless_stopped;
use super::requests::{Anchor, Firm, Requests};
use super::taken_apart::{self, OldBlock};
use crate::folder::{Folder, exists, read_checked, read_json, write_checked};
use crate::receipt::Receipt;

const POLL_PERIOD_MAX: Duration = Duration::from_secs(1);
/// How long a silent node holds up a start that can do without it.
const FIRST_LOOK_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Watcher {
    contract: Contract,
    folder: Folder,
    mempool: Shared,
    requests: Requests,
    seen: Seen,
    /// At the last look. `None` until one has found that the contract can settle this folder's blocks.
    position: Option<Position>,
    /// What the last look could not read, or why it would have had the sequencer stop.
    trouble: Option<String>,
    pause: Duration,
}

/// What the sequencer knows of the chain. It is kept in the folder, so that a node which lags is known after a restart too.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Seen {
    pub chain_id: Option<u64>,
    /// A block number that the chain has reached.
    reached: u64,
    /// The last of this folder's blocks that the contract had then.
    pub settled_block: u64,
    anchor: Option<Anchor>,
    /// Whether a run has stopped for an alarm, and no whole look has passed since.
    #[serde(default)]
    has_alarm: bool,
}

impl Seen {
    pub fn read(folder: &Folder) -> Result<Seen> {
        let advice = "delete that file, and the sequencer compares its blocks with the chain again";
        Ok(read_checked(&folder.chain()).context(advice)?.unwrap_or_default())
    }
}

/// A reason to stop. Any other error of a look is the node's, and only a reason to wait.
#[derive(Debug)]
pub struct Alarm(pub Error);

/// The contract has settled these blocks, which a rewind had taken apart. The first follows one of the folder's.
#[derive(Debug)]
pub struct Overtaken(pub Vec<OldBlock>);

impl fmt::Display for Alarm {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:#}", self.0)
    }
}

impl fmt::Display for Overtaken {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "the contract has settled blocks that were taken apart. The next start puts them back")
    }
}

impl std::error::Error for Alarm {}
impl std::error::Error for Overtaken {}

impl Watcher {
    pub fn new(contract: Contract, folder: Folder, mempool: Shared, cadence: Duration) -> Result<Self> {
        let requests = Requests::new(contract.clone(), folder.clone(), mempool.clone());
        let (seen, pause) = (Seen::read(&folder)?, POLL_PERIOD_MAX.min(cadence));
        Ok(Watcher { contract, folder, mempool, requests, seen, position: None, trouble: None, pause })
    }

    /// Returns once the contract is known to be at one of this folder's blocks. Until then nothing is promised to a user.
    /// If the node does not say, an earlier run's knowledge will do, as it would if that run had gone on. An old copy has
    /// such knowledge too, so the cluster must have shown that the folder `is_current`.
    pub async fn start(&mut self, is_current: bool) -> Result<()> {
        let was_known = {
            let mut mempool = self.mempool.lock().await;
            mempool.settled = self.seen.settled_block;
            is_current
                && !self.seen.has_alarm
                && self.seen.chain_id.is_some()
                && mempool.settled < mempool.open_block().0
        };
        if was_known {
            let Ok(trouble) = timeout(FIRST_LOOK_TIME_MAX, self.look()).await else {
                warn!("the contract's requests wait: the Ethereum node is slow to answer");
                return Ok(());
            };
            if !trouble?.is_some_and(|error| error.is::<Alarm>()) {
                return Ok(());
            }
        }
        info!("no operations are taken until the Ethereum node has shown where the contract is");
        loop {
            match self.look().await? {
                Some(error) if error.is::<Alarm>() => {}
                _ if self.position.is_some() && !self.seen.has_alarm => return Ok(()),
                _ => tokio::time::sleep(self.pause).await,
            }
        }
    }

    pub async fn watch(mut self) -> Result<()> {
        loop {
            tokio::time::sleep(self.pause).await;
            if let Err(error) = self.look().await {
                self.mempool.lock().await.stop();
                return Err(error);
            }
        }
    }

    /// Returns its trouble, if it had any. It fails only if two looks in a row raise the same alarm, since a node's answers
    /// may disagree while it makes a block, or if the mempool has failed.
    async fn look(&mut self) -> Result<Option<Error>> {
        let error = self.read().await.err();
        let last = std::mem::replace(&mut self.trouble, error.as_ref().map(|error| format!("{error:#}")));
        let error = match error.map(Error::downcast::<Alarm>) {
            Some(Ok(Alarm(error))) if last == self.trouble => {
                if let Err(failure) = self.remember(Seen { has_alarm: true, ..self.seen }, true) {
                    warn!("the alarm cannot be noted, so start again only once the node answers: {failure}");
                }
                return Err(error);
            }
            Some(Ok(alarm)) => return Ok(Some(alarm.into())),
            Some(Err(error)) => Some(error),
            None => None,
        };
        match &self.trouble {
            _ if last == self.trouble => {}
            Some(trouble) => warn!("the contract's requests wait: {trouble}"),
            None => info!("reading the contract again"),
        }
        if self.position.is_some() {
            let mut mempool = unless_stopped(&self.mempool).await;
            block_in_place(|| mempool.commit(&[]))?;
        }
        Ok(error)
    }

    async fn read(&mut self) -> Result<()> {
        let chain_id = self.contract.chain_id;
        if self.position.is_none() && self.contract.node.chain_id().await? != chain_id {
            bail!(Alarm(anyhow!("this folder is for chain {chain_id}, and the node is not; check --rpc")));
        }
        // When finality stalls, a node may know of no finalized block. Requests then wait for a day.
        let finalized = self.contract.node.block("finalized").await;
        let reached = finalized.as_ref().map_or(0, |block| block.number.to()).max(self.seen.reached);
        let head = self.contract.node.head(reached).await?;
        let position = match self.position.clone() {
            Some(last) if last.block.hash == head.hash => last,
            _ => self.contract.position(head).await?,
        };
        let settled_block = self.settled_block(&position).await.map_err(Alarm)?;
        let is_new = settled_block != self.seen.settled_block || self.position.is_none();
        self.remember(
            Seen { chain_id: Some(chain_id), reached: head.number.to(), settled_block, ..self.seen },
            is_new,
        )?;
        {
            let mut mempool = self.mempool.lock().await;
            (mempool.tail, mempool.settled) = (position.unsettled.end, settled_block);
        }
        self.position = Some(position.clone());

        if let Some(firm) = Firm::of(finalized.as_ref().ok().copied(), head)
            && let Some((requests, anchor, is_new)) = self.requests.read(self.seen.anchor, firm, &position).await?
        {
            self.remember(Seen { anchor: Some(anchor), ..self.seen }, is_new)?;
            self.requests.end_doubt();
            self.mempool.lock().await.waiting.extend(requests);
        }
        self.remember(Seen { has_alarm: false, ..self.seen }, self.seen.has_alarm)?;
        finalized.map(drop)
    }

    fn remember(&mut self, seen: Seen, must_last: bool) -> Result<(), Alarm> {
        if must_last {
            block_in_place(|| write_checked(&self.folder.chain(), &seen)).map_err(Alarm)?;
        }
        self.seen = seen;
        Ok(())
    }

    /// The last block that the contract has. It fails if the contract can take none of those that follow.
    async fn settled_block(&self, &Position { settled, is_frozen, .. }: &Position) -> Result<u64> {
        if is_frozen {
            bail!("the contract is frozen, since a request has waited seven days, so no more blocks can be settled");
        }
        if self.position.as_ref().is_some_and(|last| last.settled == settled) {
            return Ok(self.seen.settled_block);
        }
        if let Some(block) = self.block_ending_at(settled).await? {
            return Ok(block);
        }
        let (taken_apart, mut end, mut line) = (taken_apart::list(&self.folder)?, settled, Vec::<OldBlock>::new());
        while let Some(old) = taken_apart
            .iter()
            .rfind(|old| old.end == end && line.first().is_none_or(|later| later.block == old.block + 1))
        {
            line.insert(0, old.clone());
            end = old.start;
            if self.block_ending_at(end).await? == Some(old.block - 1) {
                bail!(Overtaken(line));
            }
        }
        bail!(
            "the contract is at {}, where none of this folder's blocks ends. Check that no other sequencer is running, and \
             that this folder is not an old copy. If a rewind went too far, move those blocks back from abandoned/",
            spell_state(&settled)
        )
    }

    async fn block_ending_at(&self, checkpoint: CheckpointWords) -> Result<Option<u64>> {
        let (known, open_block) = {
            let mut mempool = self.mempool.lock().await;
            (mempool.block_ending_at(checkpoint), mempool.open_block().0)
        };
        if known.is_some() {
            return Ok(known);
        }
        block_in_place(|| {
            for block in (1..open_block).rev() {
                if exists(self.folder.receipt(block))? {
                    match Receipt::of(&read_json(&self.folder.receipt(block))?)? {
                        Receipt { end, .. } if end == checkpoint => return Ok(Some(block)),
                        Receipt { start, .. } if start == checkpoint => return Ok(Some(block - 1)),
                        _ => {}
                    }
                }
            }
            Ok(None)
        })
    }
}
