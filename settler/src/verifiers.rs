//! Finds the allowed verifier, or router, for a proof's key.

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256};
use alloy_provider::Provider;
use alloy_rpc_types_eth::Filter;
use alloy_sol_types::SolEvent;
use anyhow::{Context, Result};

use crate::abi::{Base, keyDigestCall, verifierOfCall};
use crate::contract::{Contract, Position};
use crate::rpc::node_error;

/// Nodes limit the blocks whose events one request may ask for, each to its own number. So a page is halved after an error.
const PAGE_BLOCKS_MAX: u64 = 10_000;
const PAGE_BLOCKS_MIN: u64 = 50;
/// Ten weeks of Ethereum.
const SEARCH_BLOCKS_MAX: u64 = 500_000;
/// So many blocks are searched again, since a reorg may have replaced them.
const REORG_BLOCKS_MAX: u64 = 128;
/// How far the governor's first transactions are searched for the contract's deployment, and how many before that for a verifier's.
const NONCES_MAX: u64 = 10_000;
const NEIGHBOURS_MAX: u64 = 16;

#[derive(Clone, Copy)]
pub struct Verifier {
    pub address: Address,
    /// A router wants the key's digest in front of the proof.
    pub is_router: bool,
}

pub struct Verifiers {
    contract: Contract,
    /// Those that were named, have been in use, or were found in an event.
    known: BTreeSet<Address>,
    /// Every verifier in the events before this block is known.
    unsearched_from: u64,
    has_tried_neighbours: bool,
}

impl Verifiers {
    pub fn new(contract: Contract, named: &[Address]) -> Verifiers {
        Verifiers { contract, known: named.iter().copied().collect(), unsearched_from: 0, has_tried_neighbours: false }
    }

    /// Prefers `in_use`, which needs no change.
    pub async fn find(&mut self, key: B256, in_use: Address, at: &Position) -> Result<Option<Verifier>> {
        self.known.insert(in_use);
        if let Some(verifier) = self.check(in_use, key, at).await? {
            return Ok(Some(verifier));
        }
        self.find_the_first(at).await?;
        for &address in self.known.iter().filter(|&&known| known != in_use) {
            if let Some(verifier) = self.check(address, key, at).await? {
                return Ok(Some(verifier));
            }
        }
        let found = self.search_events(key, at).await;
        found.context("cannot search the contract's events for a verifier; name it with --verifier")
    }

    /// A constructor allows its verifier with no event. The governor has deployed the contract, and usually that verifier
    /// just before, so its address follows from the governor's.
    async fn find_the_first(&mut self, at: &Position) -> Result<()> {
        let Contract { address, .. } = self.contract;
        if !self.has_tried_neighbours
            && let Some(governor) = self.contract.view(address, Base::governorCall {}, at.block_hash).await?
        {
            let nonce = (0..NONCES_MAX).find(|&nonce| governor.create(nonce) == address).unwrap_or(0);
            for verifier in (nonce.saturating_sub(NEIGHBOURS_MAX)..nonce).map(|nonce| governor.create(nonce)) {
                if self.contract.get(Base::isAllowedCall { verifier }, at.block_hash).await? {
                    self.known.insert(verifier);
                }
            }
            self.has_tried_neighbours = true;
        }
        Ok(())
    }

    async fn search_events(&mut self, key: B256, at: &Position) -> Result<Option<Verifier>> {
        let allowed = Filter::new().address(self.contract.address).event_signature(Base::Allowed::SIGNATURE_HASH);
        let first = at.block_number.saturating_sub(SEARCH_BLOCKS_MAX - 1).max(self.unsearched_from);
        let (mut end, mut page_blocks) = (at.block_number + 1, PAGE_BLOCKS_MAX);
        while end > first {
            let start = end.saturating_sub(page_blocks).max(first);
            let logs = match self.contract.node.get_logs(&allowed.clone().from_block(start).to_block(end - 1)).await {
                Ok(logs) => logs,
                Err(_) if (end - start) / 2 >= PAGE_BLOCKS_MIN => {
                    page_blocks = (end - start) / 2;
                    continue;
                }
                Err(error) => return Err(node_error(error)),
            };
            for log in logs.iter().rev() {
                let address = Base::Allowed::decode_log(&log.inner)?.verifier;
                self.known.insert(address);
                if let Some(verifier) = self.check(address, key, at).await? {
                    return Ok(Some(verifier));
                }
            }
            end = start;
        }
        self.unsearched_from = at.block_number.saturating_sub(REORG_BLOCKS_MAX);
        Ok(None)
    }

    async fn check(&self, address: Address, key: B256, at: &Position) -> Result<Option<Verifier>> {
        let block = at.block_hash;
        let (is_allowed, digest, routed_to) = tokio::try_join!(
            self.contract.get(Base::isAllowedCall { verifier: address }, block),
            self.contract.view(address, keyDigestCall {}, block),
            self.contract.view(address, verifierOfCall { key }, block),
        )?;
        let is_router = routed_to.is_some_and(|verifier| !verifier.is_zero());
        Ok((is_allowed && (is_router || digest == Some(key))).then_some(Verifier { address, is_router }))
    }
}
