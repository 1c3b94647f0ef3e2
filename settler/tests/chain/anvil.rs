//! An Ethereum node with Osaka's rules, which makes a block only when it is told to.

use std::fs::File;
use std::path::Path;

use alloy_primitives::{Address, Bytes, U64, U256, keccak256};
use alloy_provider::{Provider, RootProvider};
use alloy_rpc_client::RpcClient;
use alloy_rpc_types_eth::Filter;
use alloy_signer_local::PrivateKeySigner;
use alloy_sol_types::{SolCall, SolValue, sol};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::support::*;

pub const OPERATOR_KEY: &str = "5ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e71234";

sol! {
    function allow(address verifier, bool isAllowed);
}

pub fn operator() -> PrivateKeySigner {
    OPERATOR_KEY.parse().unwrap()
}

/// A contract's creation code.
pub async fn compile(file: &Path, name: &str) -> Bytes {
    let mut solc = Command::new("node");
    solc.arg(repository().join("tests/js/solc.js")).arg(name).stdin(File::open(file).unwrap());
    succeeds(&mut solc).await.parse().unwrap()
}

pub struct Anvil {
    _process: Running,
    node: RootProvider,
    pub url: String,
    pub settlement: Address,
}

impl Anvil {
    pub async fn start() -> Anvil {
        let mut command = Command::new(repository().join("examples/sequencer/chain/node_modules/.bin/anvil"));
        let process = Running::start(command.args(["--hardfork", "osaka", "--port", "0", "--no-mining"]));
        let url = format!("http://{}", process.says("Listening on ").await);
        let node = RootProvider::new(RpcClient::new_http_with_client(http(), url.parse().unwrap()));
        let anvil = Anvil { _process: process, node, url, settlement: Address::ZERO };
        anvil.fund(U256::from(u128::MAX)).await;
        anvil
    }

    pub async fn ask(&self, method: &'static str, params: Value) -> Value {
        self.node.raw_request(method.into(), params).await.unwrap_or_else(|error| panic!("{method}: {error}"))
    }

    pub async fn fund(&self, wei: U256) {
        self.ask("anvil_setBalance", json!([operator().address(), wei])).await;
    }

    pub async fn deploy(&self, code: &[u8], arguments: &[u8]) -> Address {
        self.as_governor(None, [code, arguments].concat()).await.unwrap()
    }

    /// `first` is the public inputs of the first batch.
    pub async fn deploy_settlement(&mut self, code: &[u8], verifier: Address, first: &[U256]) {
        self.settlement = self.deploy(code, &(verifier, operator().address(), first[0], first[1]).abi_encode()).await;
    }

    pub async fn allow(&self, verifier: Address) {
        self.as_governor(Some(self.settlement), allowCall { verifier, isAllowed: true }.abi_encode()).await;
    }

    pub async fn view<C: SolCall>(&self, call: C) -> C::Return {
        let request = json!({ "to": self.settlement, "input": Bytes::from(call.abi_encode()) });
        let answer: Bytes = serde_json::from_value(self.ask("eth_call", json!([request, "latest"])).await).unwrap();
        C::abi_decode_returns(&answer).unwrap()
    }

    pub async fn as_governor(&self, to: Option<Address>, input: Vec<u8>) -> Option<Address> {
        let from = self.node.get_accounts().await.unwrap()[0];
        let request = json!({ "from": from, "to": to, "gas": "0x500000", "input": Bytes::from(input) });
        let hash = serde_json::from_value(self.ask("eth_sendTransaction", json!([request])).await).unwrap();
        self.mine().await;
        let receipt = self.node.get_transaction_receipt(hash).await.unwrap().unwrap();
        assert!(receipt.status());
        receipt.contract_address
    }

    pub async fn mine(&self) {
        self.ask("evm_mine", json!([])).await;
    }

    /// Replaces the last blocks with as many empty ones.
    pub async fn reorg(&self, depth: u64) {
        self.ask("anvil_reorg", json!([depth, []])).await;
    }

    pub async fn head(&self) -> u64 {
        self.node.get_block_number().await.unwrap()
    }

    /// How many transactions wait for a block.
    pub async fn pending(&self) -> u64 {
        let mut status = self.ask("txpool_status", json!([])).await;
        ["pending", "queued"]
            .map(|kind| serde_json::from_value::<U64>(status[kind].take()).unwrap().to::<u64>())
            .iter()
            .sum()
    }

    /// Makes a block whenever a transaction waits, until this batch is settled.
    pub async fn mine_until(&self, batch_id: u64) {
        eventually(&format!("batch {batch_id} is settled"), async || {
            if self.pending().await > 0 {
                self.mine().await;
            }
            self.settled().await.contains(&batch_id)
        })
        .await;
    }

    /// The ids in the contract's events.
    pub async fn settled(&self) -> Vec<u64> {
        let event = keccak256("Settled(uint64,uint256,uint256)");
        let filter = Filter::new().address(self.settlement).event_signature(event).from_block(0);
        let logs = self.node.get_logs(&filter).await.unwrap();
        logs.iter().map(|log| U256::from_be_bytes(log.topics()[1].0).to()).collect()
    }

    /// How many withdrawals are in blocks. No other call is only a selector.
    pub async fn withdrawals(&self) -> u64 {
        let mut count = 0;
        for number in 0..=self.head().await {
            let block = self.ask("eth_getBlockByNumber", json!([U64::from(number), true])).await;
            let inputs = block["transactions"].as_array().unwrap().iter().map(|it| it["input"].as_str().unwrap());
            count += inputs.filter(|input| input.len() == "0x12345678".len()).count() as u64;
        }
        count
    }

    /// How many transactions the operator has paid for, those that reverted too.
    pub async fn paid_for(&self) -> u64 {
        self.node.get_transaction_count(operator().address()).await.unwrap()
    }
}
