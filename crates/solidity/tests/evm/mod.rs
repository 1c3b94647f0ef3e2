//! A chain in memory, and a Solidity compiler, for tests.

use std::io::Write;
use std::process::{Command, Stdio};

use alloy_sol_types::{SolCall, sol};
use revm::context::result::ExecutionResult;
use revm::context::{BlockEnv, CfgEnv, TxEnv};
use revm::database::{AccountState, DbAccount, InMemoryDB};
use revm::primitives::hardfork::SpecId;
use revm::primitives::{Address, TxKind, U256};
use revm::{Context, ExecuteCommitEvm, MainBuilder, MainContext};
use serde::Deserialize;

sol! {
    function verify(uint64 batchId, uint256[] publicInputs, bytes proof);
    error InvalidProof();
}

/// The creation code of `contract`.
pub fn compile(source: &str, contract: &str) -> Vec<u8> {
    let mut solc = Command::new("node")
        .args([concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/js/solc.js"), contract])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .expect("node is installed: `cargo xtask test` does that");
    solc.stdin.take().unwrap().write_all(source.as_bytes()).unwrap();
    let output = solc.wait_with_output().unwrap();
    assert!(output.status.success(), "solc failed; if it is missing, run `npm ci` in tests/js");
    hex::decode(output.stdout).unwrap()
}

pub fn unhex(text: &str) -> Vec<u8> {
    hex::decode(text.trim().trim_start_matches("0x")).unwrap()
}

#[derive(Clone, Deserialize)]
pub struct Receipt {
    pub batch_id: u64,
    pub public_inputs: Vec<String>,
    pub proof: String,
}

impl Receipt {
    pub fn inputs(&self) -> Vec<U256> {
        self.public_inputs.iter().map(|word| word.parse().unwrap()).collect()
    }

    pub fn to_call(&self) -> verifyCall {
        verifyCall { batchId: self.batch_id, publicInputs: self.inputs(), proof: unhex(&self.proof).into() }
    }
}

#[derive(Debug)]
pub struct Reverted {
    #[allow(dead_code, reason = "not every test that shares this file reads it")]
    pub gas: u64,
    pub data: Vec<u8>,
}

#[derive(Clone)]
pub struct Chain {
    pub fork: SpecId,
    state: InMemoryDB,
    /// Who sends the next transaction.
    pub sender: Address,
    pub id: u64,
    /// These two stay as they are until a test sets them.
    pub block_number: u64,
    pub time: u64,
}

impl Chain {
    pub fn new(fork: SpecId) -> Self {
        Chain { fork, state: InMemoryDB::default(), sender: Address::repeat_byte(1), id: 1, block_number: 0, time: 1 }
    }

    pub fn deploy(&mut self, code: &[u8]) -> Address {
        self.transact(TxKind::Create, code).created_address().expect("the contract deploys")
    }

    /// Sends a transaction, and returns all the gas that it cost.
    pub fn call(&mut self, contract: Address, call: &impl SolCall) -> Result<u64, Reverted> {
        self.send(contract, &call.abi_encode())
    }

    /// [`Chain::call`], for any bytes.
    pub fn send(&mut self, contract: Address, data: &[u8]) -> Result<u64, Reverted> {
        match self.transact(TxKind::Call(contract), data) {
            result if result.is_success() => Ok(result.tx_gas_used()),
            result => {
                Err(Reverted { gas: result.tx_gas_used(), data: result.into_output().unwrap_or_default().to_vec() })
            }
        }
    }

    /// What a call returns.
    #[allow(dead_code, reason = "not every test that shares this file uses it")]
    pub fn read(&mut self, contract: Address, data: &[u8]) -> Vec<u8> {
        self.transact(TxKind::Call(contract), data).into_output().unwrap_or_default().to_vec()
    }

    /// An account, to read or to change by other means than a transaction.
    #[allow(dead_code, reason = "not every test that shares this file uses it")]
    pub fn account(&mut self, address: Address) -> &mut DbAccount {
        let account = self.state.load_account(address).unwrap();
        account.account_state = AccountState::Touched;
        account
    }

    /// Runs any transaction. Gas is free, unless it is for blobs.
    pub fn run(&mut self, transaction: TxEnv) -> ExecutionResult {
        let mut config = CfgEnv::new_with_spec(self.fork).with_chain_id(self.id);
        config.disable_nonce_check = true;
        let block =
            BlockEnv { number: U256::from(self.block_number), timestamp: U256::from(self.time), ..BlockEnv::default() };
        let mut evm = Context::mainnet().with_cfg(config).with_block(block).with_db(&mut self.state).build_mainnet();
        evm.transact_commit(TxEnv { chain_id: Some(self.id), ..transaction }).unwrap()
    }

    fn transact(&mut self, kind: TxKind, data: &[u8]) -> ExecutionResult {
        let transaction = TxEnv::builder().caller(self.sender).kind(kind).data(data.to_vec().into());
        self.run(transaction.gas_limit(5_000_000).build().unwrap())
    }
}
