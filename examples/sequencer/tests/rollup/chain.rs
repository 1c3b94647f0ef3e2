//! The real contract on a real node, with real proofs.

use std::fs::{self, File};

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::{SolCall, SolError, SolValue, sol};
use rustix::process::Signal;
use tutti_payments::domain_of;

use super::*;
use crate::{KEY, Rollup, read_json, succeeds, tutti};

const WEI_PER_GWEI: u64 = 1_000_000_000;
/// With two slots in an epoch, the finalized block is so far behind the latest.
const FINALITY_BLOCKS: u64 = 4;

sol! {
    function signUp(uint256 key);
    function deposit(uint32 index);
    function settle(
        uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, uint64 fees, uint256[] bridge,
        bytes openings, bytes proof
    );
    error NotTheNextRequest(uint256 pair, uint64 number);
}

/// One account is the governor, the operator and every owner. Each transaction makes a block.
struct Chain {
    _anvil: Running,
    api: Api,
    account: Address,
    contract: Address,
}

impl Chain {
    fn start(dir: &Path) -> Chain {
        let package = Path::new(env!("CARGO_MANIFEST_DIR"));
        let mut anvil = Command::new(package.join("chain/node_modules/.bin/anvil"));
        anvil.args("--hardfork osaka --port 0 --slots-in-an-epoch 2".split(' '));
        let anvil = Running(anvil.stdout(File::create(dir.join("anvil.log")).unwrap()).spawn().unwrap());
        let address = || {
            let log = fs::read_to_string(dir.join("anvil.log")).unwrap();
            Some(log.split_once("Listening on ")?.1.split_once('\n')?.0.to_owned())
        };
        eventually("anvil listens", || address().is_some());
        let api = Api { url: format!("http://{}", address().unwrap()), http: stand_ins::http() };
        let mut chain = Chain { _anvil: anvil, api, account: Address::ZERO, contract: Address::ZERO };
        chain.account = serde_json::from_value(chain.ask("eth_accounts", json!([]))[0].take()).unwrap();

        succeeds(tutti(dir, "export-verifier --dir . --out Verifier.sol --settlement Rollup.sol --force"));
        let compile = |file: &str, name: &str| {
            let mut solc = Command::new("node");
            solc.arg(package.join("../../tests/js/solc.js")).arg(name).stdin(File::open(dir.join(file)).unwrap());
            succeeds(solc).parse::<Bytes>().unwrap()
        };
        let deploy = |code: &[u8], arguments: &[u8]| -> Address {
            let mut receipt = chain.send(json!({ "input": Bytes::from([code, arguments].concat()) }));
            serde_json::from_value(receipt["contractAddress"].take()).unwrap()
        };
        let verifier = deploy(&compile("Verifier.sol", "TuttiVerifier"), &[]);
        let arguments = (verifier, chain.account, chain.account, 0u64).abi_encode();
        chain.contract = deploy(&compile("Rollup.sol", "Rollup"), &arguments);
        chain
    }

    fn answer(&self, method: &str, params: Value) -> Value {
        let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params }).to_string();
        self.api.ask(self.api.http.post(&self.api.url).header("content-type", "application/json").body(body)).unwrap().1
    }

    fn ask(&self, method: &str, params: Value) -> Value {
        let mut answer = self.answer(method, params);
        assert!(answer["error"].is_null(), "{method}: {answer}");
        answer["result"].take()
    }

    /// Returns its receipt.
    fn send(&self, mut transaction: Value) -> Value {
        (transaction["from"], transaction["gas"]) = (json!(self.account), json!("0xa00000"));
        let hash = self.ask("eth_sendTransaction", json!([transaction]));
        let receipt = || self.ask("eth_getTransactionReceipt", json!([hash]));
        eventually("the transaction is mined", || !receipt().is_null());
        assert_eq!(receipt()["status"], "0x1");
        receipt()
    }

    fn pay(&self, call: impl SolCall, gwei: u64) {
        let value = U256::from(gwei) * U256::from(WEI_PER_GWEI);
        self.send(json!({ "to": self.contract, "input": Bytes::from(call.abi_encode()), "value": value }));
    }

    fn finalize(&self) {
        self.ask("anvil_mine", json!([FINALITY_BLOCKS]));
    }

    /// The blocks after `snapshot` go.
    fn reorg(&self, snapshot: Value) {
        assert_eq!(self.ask("evm_revert", json!([snapshot])), true);
    }

    /// The error's data, if the contract refuses the block.
    fn settle(&self, folder: &Path, block: u64) -> Result<(), Bytes> {
        let path = |name: &str| folder.join(name.replace('N', &block.to_string()));
        eventually("the block is proven", || path("receipts/N.json").try_exists().unwrap());
        let (receipt, openings) = (read_json(&path("receipts/N.json")), read_json(&path("blobs/N.blobs.json")));
        let input = |index: usize| receipt["public_inputs"][index].as_str().unwrap().parse::<U256>().unwrap();
        let (blob, bytes) = (&openings["blobs"][0], |hex: &Value| hex.as_str().unwrap().parse::<Bytes>().unwrap());
        let call = settleCall {
            batchId: receipt["batch_id"].as_u64().unwrap(),
            newRoot: input(2),
            newPaymentsHash: input(3),
            payments: input(6).to(),
            fees: input(8).to(),
            bridge: fs::read(path("blobs/N.bridge"))
                .unwrap()
                .chunks(size_of::<B256>())
                .map(U256::from_be_slice)
                .collect(),
            openings: ["value", "commitment", "proof"].map(|name| bytes(&blob[name])).concat().into(),
            proof: bytes(&receipt["proof"]),
        };
        let mut transaction = json!({
            "from": self.account, "to": self.contract, "input": Bytes::from(call.abi_encode()),
            "blobVersionedHashes": [blob["versioned_hash"]], "maxFeePerBlobGas": "0x100",
        });
        let trial = self.answer("eth_call", json!([transaction, "latest"]));
        if !trial["error"].is_null() {
            return Err(bytes(trial["error"].get("data").unwrap_or_else(|| panic!("{trial}"))));
        }
        transaction["blobs"] = json!([Bytes::from(fs::read(path("blobs/N.blobs")).unwrap())]);
        (transaction["commitments"], transaction["cellProofs"]) =
            (json!([blob["commitment"]]), blob["cell_proofs"].clone());
        self.send(transaction);
        Ok(())
    }
}

pub fn a_reorg_costs_nothing_before_finality_and_only_the_changed_request_after() {
    let rollup = Rollup::start("--circuit rollup --curve bls12-381 --payments 2 --coordinator-flag=--workers-needed=0");
    let (chain, folder) = (Chain::start(rollup.dir.path()), rollup.dir.path().join("rollup"));
    let run = || {
        let flags = format!("{KEY} --rpc {} --contract {} --listen 127.0.0.1:0", chain.api.url, chain.contract);
        let mut command = rollup.run_until(u64::MAX, &format!("{flags} --cadence 3600 --rate 100000"));
        command.stderr(File::create(rollup.dir.path().join("sequencer.log")).unwrap());
        Serving::start(command)
    };
    let payment = |amount, nonce| signed_for(domain_of(31337, chain.contract.into()), draft(1, 0, amount, nonce));
    let deposit = |gwei| chain.pay(depositCall { index: 1 }, gwei);
    let snapshot = || chain.ask("evm_snapshot", json!([]));

    // Three proofs are in flight, each of a request and a payment, when a reorg replaces a deposit that is not final.
    rollup.signal_workers(Signal::STOP);
    let Serving { mut process, api } = run();
    for block in 1..=3 {
        match block {
            1 => chain.pay(signUpCall { key: request(Kind::SignUp, 1, 0).key.to_string().parse().unwrap() }, 1000),
            _ => deposit(1000),
        }
        chain.finalize();
        eventually("the request is served", || api.get("status")["requests"] == block);
        assert_eq!(api.takes(&payment(1, block as u32 - 1)), block);
    }
    // A sequencer looks at the chain before it serves.
    drop(process);
    let before_the_deposit = snapshot();
    deposit(50_000);
    let mut api;
    Serving { process, api } = run();
    eventually("three batches are saved", || rollup.status()["last_accepted"] == 3);
    assert_eq!(api.get("status")["requests"], 3);
    let in_flight = ["progress.json", "sealed.json"].map(|name| (name, fs::read(folder.join(name)).unwrap()));
    chain.reorg(before_the_deposit);
    rollup.signal_workers(Signal::CONT);
    (1..=3).for_each(|block| chain.settle(&folder, block).unwrap());
    eventually("the sequencer has seen that", || api.get("status")["settled_block"] == 3);

    // As if the sequencer had died before those proofs, and the operator had deleted the settled blocks.
    drop(process);
    in_flight.iter().for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
    (1..=3).for_each(|block| fs::remove_file(folder.join(format!("blocks/{block}.json"))).unwrap());
    Serving { process, api } = run();
    assert_eq!(api.get("status")["settled_block"], 3);

    // Now a deposit that is final, and that a proven block has, is replaced by a smaller one.
    let before_the_deposit = snapshot();
    deposit(9000);
    chain.finalize();
    eventually("the request is served", || api.get("status")["requests"] == 4);
    assert_eq!([payment(2, 3), payment(9000, 4)].map(|operation| api.takes(&operation)), [4, 5]);
    eventually("block 4 is proven", || rollup.receipt(4).try_exists().unwrap());
    chain.reorg(before_the_deposit);
    deposit(7);
    chain.finalize();
    assert!(NotTheNextRequest::abi_decode(&chain.settle(&folder, 4).unwrap_err()).is_ok_and(|error| error.number == 3));
    eventually("finality has passed the old chain's", || {
        chain.finalize();
        process.0.try_wait().unwrap().is_some()
    });
    assert_eq!(process.0.wait().unwrap().code(), Some(1));
    let said = fs::read_to_string(rollup.dir.path().join("sequencer.log")).unwrap();
    assert!(said.contains("run `rewind 3`"), "{said}");

    succeeds(rollup.sequencer("rewind 3"));
    let Serving { process: _process, api } = run();
    assert_eq!(api.takes(&payment(2, 3)), 4);
    assert_eq!(api.balance(1), 3000 + 7 - 3 * 101 - 102);
    chain.settle(&folder, 4).unwrap();
    eventually("the sequencer has seen that", || api.get("status")["settled_block"] == 4);
}

/// The contract does not take the second keys yet. The sequencer is not restarted.
pub fn a_block_is_proven_again_when_a_change_of_keys_within_the_notice_is_called_off() {
    const CIRCUIT: &str = "--circuit rollup --curve bls12-381";
    let rollup = Rollup::start(&format!("{CIRCUIT} --payments 2 --coordinator-flag=--workers-needed=0"));
    let (chain, folder) = (Chain::start(rollup.dir.path()), rollup.dir.path().join("rollup"));
    let operate = |args: &str| succeeds(tutti(rollup.dir.path(), args));
    operate(&format!("setup --keys keys/v2 {CIRCUIT} --payments 3 --rows-log2 15 --insecure-test-keys"));
    operate("keys add v2 --force");
    operate("keys switch v2");
    let flags = format!("--rpc {} --contract {} --listen 127.0.0.1:0 --cadence 3600", chain.api.url, chain.contract);
    let keys = format!("{KEY} --key keys/v2/verifying-key.hex --capacity 2");
    let Serving { process: _process, api } = Serving::start(rollup.run_until(u64::MAX, &format!("{keys} {flags}")));
    let prove = |block: u64| {
        chain.finalize();
        eventually("the request is served", || api.get("status")["requests"] == block);
        let payment = signed_for(domain_of(31337, chain.contract.into()), draft(1, 0, 1, block as u32 - 1));
        assert_eq!(api.takes(&payment), block);
        eventually("the block is proven", || rollup.receipt(block).try_exists().unwrap());
    };
    chain.pay(signUpCall { key: request(Kind::SignUp, 1, 0).key.to_string().parse().unwrap() }, 1000);
    prove(1);
    chain.settle(&folder, 1).unwrap_err();
    operate("keys switch first");
    chain.pay(depositCall { index: 1 }, 1000);
    eventually("the block is proven again", || {
        let is_first_abandoned = folder.join("abandoned/1.1.json").try_exists().unwrap();
        is_first_abandoned && rollup.receipt(1).try_exists().unwrap()
    });
    prove(2);
    (1..=2).for_each(|block| chain.settle(&folder, block).unwrap());
}
