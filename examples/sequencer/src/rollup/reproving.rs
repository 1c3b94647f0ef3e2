//! A block that is proven with new keys within their notice holds up all settlement. Once the operator has switched back, the
//! sequencer has the unsettled blocks proven again. The blocks stay as they are, so either proof may be settled.

use std::time::Duration;

use alloy_primitives::B256;
use anyhow::{Context, Result};
use tutti_client::Batch;
use tutti_client::api::KeyRole;

use super::Shared;
use super::contract::Contract;
use crate::cluster::Cluster;
use crate::folder::{Folder, read_json};

const POLL_PERIOD: Duration = Duration::from_secs(2);

pub struct Reproving {
    pub contract: Contract,
    pub folder: Folder,
    pub mempool: Shared,
    /// A block that fits only the new keys gets the same proof again, so each has one try.
    pub tried: Option<(u64, B256)>,
}

impl Reproving {
    /// Waits until the next block to settle needs another proof, and can get one. Returns that block.
    pub async fn until_stuck(&mut self, cluster: &Cluster) -> u64 {
        loop {
            tokio::time::sleep(POLL_PERIOD).await;
            let block = self.mempool.lock().await.settled + 1;
            // The block may have no receipt yet, and the others report a node or a cluster that fails.
            if let Ok(Some(key)) = self.refused_key(cluster, block).await {
                self.tried = Some((block, key));
                return block;
            }
        }
    }

    /// The key of the block's proof, if the queue has left that key for one which the contract uses in its place.
    async fn refused_key(&self, cluster: &Cluster, block: u64) -> Result<Option<B256>> {
        let key = read_json::<Batch>(&self.folder.receipt(block))?.key.context("it names no key")?.parse()?;
        if self.tried == Some((block, key)) {
            return Ok(None);
        }
        let sets = cluster.client()?.key_sets().await?.sets;
        let current = sets.into_iter().find(|set| set.role == KeyRole::Current).context("no keys are current")?;
        let keys = current.smaller_keys.iter().chain([&current.key]).map(|key| key.parse());
        if keys.collect::<Result<Vec<B256>, _>>()?.contains(&key) {
            return Ok(None);
        }
        let head = self.contract.node.head(0).await?;
        let is_stuck =
            !self.contract.uses(key, &head).await? && self.contract.uses(current.key.parse()?, &head).await?;
        Ok(is_stuck.then_some(key))
    }
}
