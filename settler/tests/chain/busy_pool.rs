//! The pool of a real kind of node, on a chain that has no room for the operator's transactions.

use std::collections::BTreeMap;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::U64;
use serde_json::{Value, json};

use crate::gateway::{decode, show};
use crate::nodes::{Fees, Node};

/// Anvil's is never higher in these tests.
const BASE_FEE: u128 = 1_000_000_000;

pub struct BusyPool {
    pub node: Node,
    /// The nonces before this one are in blocks.
    pub first_nonce: u64,
    /// By nonce, each with its raw form.
    pub held: BTreeMap<u64, (TxEnvelope, Value)>,
}

impl BusyPool {
    /// `None` leaves the request to anvil. Besu and nethermind stand for a provider too, which shows nothing of its pool.
    pub fn answer(&mut self, method: &str, params: &Value) -> Option<Result<Value, String>> {
        let mut held = self.held.values().map(|(held, _)| held);
        Some(Ok(match (method, self.node) {
            ("eth_sendRawTransaction", _) => return Some(self.take(&params[0])),
            ("eth_getTransactionByHash", _) => show(held.find(|held| json!(held.tx_hash()) == params[0])?),
            ("eth_getTransactionCount", _) if params[1] == "pending" => json!(U64::from(held.next_back()?.nonce() + 1)),
            ("eth_getTransactionBySenderAndNonce", Node::Reth) => {
                json!(held.find(|&held| json!(U64::from(held.nonce())) == params[1]).map(show))
            }
            ("txpool_contentFrom", Node::Geth) => {
                let plain = held.filter(|&held| !held.is_eip4844()).map(|held| (held.nonce(), show(held)));
                json!({ "pending": BTreeMap::from_iter(plain), "queued": {} })
            }
            ("eth_getTransactionBySenderAndNonce" | "txpool_contentFrom", _) => {
                return Some(Err("no such method".into()));
            }
            _ => return None,
        }))
    }

    fn take(&mut self, raw: &Value) -> Result<Value, String> {
        let new = decode(raw);
        if new.nonce() < self.first_nonce {
            return Err("nonce too low".into());
        }
        if self.held.get(&new.nonce()).is_some_and(|(old, _)| !self.node.replaces(fees(old), fees(&new), BASE_FEE)) {
            return Err("that replaces nothing".into());
        }
        let hash = json!(new.tx_hash());
        self.held.insert(new.nonce(), (new, raw.clone()));
        Ok(hash)
    }
}

fn fees(transaction: &TxEnvelope) -> Fees {
    Fees {
        tip: transaction.max_priority_fee_per_gas().unwrap(),
        gas: transaction.max_fee_per_gas(),
        blob: transaction.max_fee_per_blob_gas().unwrap_or(0),
        blobs: transaction.blob_versioned_hashes().map_or(0, <[_]>::len),
    }
}
