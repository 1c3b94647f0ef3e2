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

/// Providers limit the blocks whose events one request may ask for.
const PAGE_BLOCKS: u64 = 10_000;
/// Ten weeks of Ethereum.
const PAGES_MAX: usize = 50;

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
}

impl Verifiers {
    pub fn new(contract: Contract, named: &[Address]) -> Verifiers {
        Verifiers { contract, known: named.iter().copied().collect() }
    }

    /// Prefers `in_use`, which needs no change.
    pub async fn find(&mut self, key: B256, in_use: Address, at: &Position) -> Result<Verifier> {
        self.known.insert(in_use);
        for &address in [&in_use].into_iter().chain(self.known.iter().filter(|&&known| known != in_use)) {
            if let Some(verifier) = self.check(address, key, at).await? {
                return Ok(verifier);
            }
        }
        let advice = || {
            format!(
                "found no allowed verifier for the key {key}. Deploy one, and have the governor allow it. If one is allowed \
                 already, name it with --verifier"
            )
        };
        let verifier = self.search_events(key, at).await.with_context(advice)?.with_context(advice)?;
        self.known.insert(verifier.address);
        Ok(verifier)
    }

    async fn search_events(&self, key: B256, at: &Position) -> Result<Option<Verifier>> {
        let allowed = Filter::new().address(self.contract.address).event_signature(Base::Allowed::SIGNATURE_HASH);
        for last in (0..=at.block_number).rev().step_by(PAGE_BLOCKS as usize).take(PAGES_MAX) {
            let page = allowed.clone().from_block(last.saturating_sub(PAGE_BLOCKS - 1)).to_block(last);
            for log in self.contract.node.get_logs(&page).await.map_err(node_error)?.iter().rev() {
                if let Some(verifier) = self.check(Base::Allowed::decode_log(&log.inner)?.verifier, key, at).await? {
                    return Ok(Some(verifier));
                }
            }
        }
        Ok(None)
    }

    async fn check(&self, address: Address, key: B256, at: &Position) -> Result<Option<Verifier>> {
        let block = at.block_hash.into();
        let (is_allowed, digest, routed_to) = tokio::try_join!(
            self.contract.get(Base::isAllowedCall { verifier: address }, block),
            self.contract.view(address, keyDigestCall {}, block),
            self.contract.view(address, verifierOfCall { key }, block),
        )?;
        let is_router = routed_to.is_some_and(|verifier| !verifier.is_zero());
        Ok((is_allowed && (is_router || digest == Some(key))).then_some(Verifier { address, is_router }))
    }
}
