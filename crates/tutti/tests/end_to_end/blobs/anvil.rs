//! An Ethereum node with Osaka's rules, on which `BlobSettlement` is deployed.

use std::fs::{self, File};
use std::process::Command;

use alloy_sol_types::{SolCall, SolError, SolValue, sol};
use revm::primitives::{Address, U256};
use serde_json::{Value, json};
use tutti_payments::BLOB_BYTES;

use crate::on_chain::{InvalidProof, Receipt, compile, unhex};
use crate::support::*;

const GAS_LIMIT: &str = "0x500000";

sol! {
    function settle(uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, bytes openings, bytes proof);
    function settleFrom(
        (uint256, uint256) start, uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, bytes openings, bytes proof
    );
    error AlreadySettled(uint64 lastBatchId);
    error NotTheNextState(uint64 lastBatchId, uint256 root, uint256 paymentsHash);
    error NotOperator();
    error UnknownKey();
    error TooManyPayments();
    error WrongBlobCount(uint256 needed);
    error InvalidOpening(uint256 blob);
}

/// Why a batch was not settled. All but the first are errors of the contracts, in a transaction that was mined.
#[derive(Debug, PartialEq)]
pub enum Refused {
    ByTheNode,
    AlreadySettled,
    NotTheNextState,
    NotOperator,
    TooManyPayments,
    WrongBlobCount,
    InvalidOpening,
    InvalidProof,
    UnknownKey,
}

/// A call of `settle`, and the blobs that go with it.
#[derive(Clone)]
pub struct Transaction {
    pub call: settleCall,
    /// Makes it a call of `settleFrom`.
    pub start: Option<(U256, U256)>,
    pub blobs: Vec<u8>,
    /// What `FILE.blobs.json` says of each blob.
    pub described: Vec<Value>,
    /// Which of the node's accounts sends it. The operator is 0.
    pub sender: usize,
}

impl Transaction {
    pub fn new(receipt: &Receipt, blobs: &[u8], openings: &Value) -> Self {
        let described = openings["blobs"].as_array().unwrap().clone();
        let opening = |blob: &Value| ["value", "commitment", "proof"].map(|name| unhex(blob[name].as_str().unwrap()));
        let inputs = receipt.inputs();
        let call = settleCall {
            batchId: receipt.batch_id,
            newRoot: inputs[2],
            newPaymentsHash: inputs[3],
            payments: inputs[6].to(),
            openings: described.iter().flat_map(opening).flatten().collect(),
            proof: unhex(&receipt.proof).into(),
        };
        Transaction { call, start: None, blobs: blobs.to_vec(), described, sender: 0 }
    }

    fn input(&self) -> Vec<u8> {
        let Some(start) = self.start else { return self.call.abi_encode() };
        let (id, root, hash, payments, openings, proof) = self.call.clone().into();
        settleFromCall::new((start, id, root, hash, payments, openings, proof)).abi_encode()
    }
}

pub struct Anvil {
    _running: Running,
    _folder: Folder,
    pub url: String,
    accounts: Vec<Address>,
    settlement: Address,
}

impl Anvil {
    /// Starts a node with no contracts.
    pub async fn empty() -> Self {
        #[expect(deprecated, reason = "reqwest wants a provider, though this speaks no TLS")]
        let _already_installed = rustls::crypto::ring::default_provider().install_default();
        let folder = Folder::new();
        let log = folder.path().join("anvil.log");
        let mut anvil = Command::new(repository().join("examples/sequencer/chain/node_modules/.bin/anvil"));
        anvil.args(["--hardfork", "osaka", "--port", "0"]).stdout(File::create(&log).unwrap());
        let running = Running(anvil.spawn().expect("anvil is installed: `cargo xtask test` does that"));
        let address =
            || Some(fs::read_to_string(&log).ok()?.split_once("Listening on ")?.1.split_once('\n')?.0.to_owned());
        eventually("anvil listens", async || address().is_some()).await;
        let url = format!("http://{}", address().unwrap());
        let mut node =
            Anvil { _running: running, _folder: folder, url, accounts: Vec::new(), settlement: Address::ZERO };

        let accounts = node.ask("eth_accounts", json!([])).await.unwrap();
        node.accounts = accounts.as_array().unwrap().iter().map(address_in).collect();
        node
    }

    /// Starts a node, and deploys these sources with a genesis that has this root.
    pub async fn start(verifier: &str, settlement: &str, root: U256) -> Self {
        let mut node = Anvil::empty().await;
        let verifier = node.deploy_verifier(verifier).await;
        let arguments = (verifier, node.accounts[0], root, U256::ZERO).abi_encode();
        node.settlement = node.deploy(&[compile(settlement, "BlobSettlement"), arguments].concat()).await;
        node
    }

    /// Has the transaction mined, and returns its gas.
    pub async fn settle(&self, transaction: &Transaction) -> Result<u64, Refused> {
        let mut request = json!({
            "from": self.accounts[transaction.sender].to_string(),
            "to": self.settlement.to_string(),
            "gas": GAS_LIMIT,
            "input": to_hex(&transaction.input()),
        });
        let each = |name: &str| Value::from_iter(transaction.described.iter().map(|blob| blob[name].clone()));
        if !transaction.blobs.is_empty() {
            let cell_proofs = transaction.described.iter().flat_map(|blob| blob["cell_proofs"].as_array().unwrap());
            request["blobVersionedHashes"] = each("versioned_hash");
            request["maxFeePerBlobGas"] = "0x10000000000".into();
            request["blobs"] = transaction.blobs.chunks(BLOB_BYTES).map(to_hex).collect();
            request["commitments"] = each("commitment");
            request["cellProofs"] = cell_proofs.cloned().collect();
        }
        // Only a call says why a transaction reverts.
        let trial = self.ask("eth_call", json!([request, "latest"])).await;
        let receipt = self.mine(request).await.ok_or(Refused::ByTheNode)?;
        assert_eq!(receipt["status"] == "0x1", trial.is_ok(), "{trial:?}");
        match trial {
            Ok(_) => Ok(u64::from_str_radix(&receipt["gasUsed"].as_str().unwrap()[2..], 16).unwrap()),
            Err(error) => Err(refusal(&error)),
        }
    }

    /// Deploys the only verifier, or else each size's and then their router.
    async fn deploy_verifier(&self, source: &str) -> Address {
        let sizes = tutti_solidity::keys_of(source).unwrap().len();
        if sizes == 1 {
            return self.deploy(&compile(source, "TuttiVerifier")).await;
        }
        let mut verifiers = Vec::new();
        for size in 0..sizes {
            verifiers.push(self.deploy(&compile(source, &format!("TuttiVerifier{size}"))).await);
        }
        self.deploy(&[compile(source, "TuttiRouter"), verifiers.abi_encode()].concat()).await
    }

    pub async fn deploy(&self, code: &[u8]) -> Address {
        let request = json!({ "from": self.accounts[0].to_string(), "gas": GAS_LIMIT, "input": to_hex(code) });
        address_in(&self.mine(request).await.unwrap()["contractAddress"])
    }

    /// The transaction's receipt, unless the node does not take it.
    async fn mine(&self, request: Value) -> Option<Value> {
        let sent = self.ask("eth_sendTransaction", json!([request])).await;
        let hash = sent.inspect_err(|error| println!("the node says {error}")).ok()?;
        let mut receipt = Value::Null;
        eventually("the transaction is mined", async || {
            receipt = self.ask("eth_getTransactionReceipt", json!([hash])).await.unwrap();
            !receipt.is_null()
        })
        .await;
        Some(receipt)
    }

    async fn ask(&self, method: &str, params: Value) -> Result<Value, Value> {
        let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap();
        let request = http.post(&self.url).header("content-type", "application/json").body(body.to_string());
        let mut answer: Value = serde_json::from_slice(&request.send().await.unwrap().bytes().await.unwrap()).unwrap();
        if answer["error"].is_null() { Ok(answer["result"].take()) } else { Err(answer["error"].take()) }
    }
}

fn refusal(error: &Value) -> Refused {
    match unhex(error["data"].as_str().unwrap_or_default()).first_chunk() {
        Some(&AlreadySettled::SELECTOR) => Refused::AlreadySettled,
        Some(&NotTheNextState::SELECTOR) => Refused::NotTheNextState,
        Some(&NotOperator::SELECTOR) => Refused::NotOperator,
        Some(&TooManyPayments::SELECTOR) => Refused::TooManyPayments,
        Some(&WrongBlobCount::SELECTOR) => Refused::WrongBlobCount,
        Some(&InvalidOpening::SELECTOR) => Refused::InvalidOpening,
        Some(&InvalidProof::SELECTOR) => Refused::InvalidProof,
        Some(&UnknownKey::SELECTOR) => Refused::UnknownKey,
        _ => panic!("an error that no test expects: {error}"),
    }
}

fn address_in(text: &Value) -> Address {
    text.as_str().unwrap().parse().unwrap()
}

pub fn to_hex(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}
