//! The contract that holds ether, with a verifier that takes anything. The wallet's tests settle real proofs on it.

use std::fs;
use std::path::{Path, PathBuf};

use alloy_consensus::Transaction;
use alloy_eips::eip4844::{BLS_MODULUS, kzg_to_versioned_hash};
use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_sol_types::{SolCall, SolValue, sol};
use serde_json::{Value, json};

use crate::abandoned::are_replaced;
use crate::anvil::{compile, operator};
use crate::nodes::NODES;
use crate::rollup::*;
use crate::stand_in::{Stage, word};
use crate::support::*;

sol! {
    function signUp(uint256 key);
    function setOperator(address operator, uint64 lastBatchId);
    function root() returns (uint256);
    function accounts(uint32 index) returns (address owner, uint64 owed, bool escaped);
    function queue(uint64 number) returns (uint128 record, uint64 time, bool refunded);
}

const KEY: u64 = 77;
const FEES: u64 = 30;
const WEEK_SECONDS: u64 = 7 * 24 * 3600;

/// contracts/Rollup.sol, with what it imports.
pub async fn contract(dir: &Path) -> Bytes {
    let read = |name| fs::read_to_string(repository().join(format!("contracts/{name}.sol"))).unwrap();
    let sources = ["Settlement", "BlobReader", "Poseidon2", "Rollup"].map(read).concat();
    let lines = sources.lines().filter(|line| !line.starts_with("import ") && !line.starts_with("// SPDX"));
    let source = Vec::from_iter(["// SPDX-License-Identifier: MIT"].into_iter().chain(lines)).join("\n");
    fs::write(dir.join("Rollup.sol"), source).unwrap();
    compile(&dir.join("Rollup.sol"), "Rollup").await
}

pub async fn the_longest_list_gets_its_gas(rollup: &Rollup) {
    let stage = with_a_sign_up(rollup).await;
    let mut list = vec![sign_up()];
    list.resize(512, withdrawal(5));
    let file = publish(&stage, &list).await;
    let whole = fs::read(&file).unwrap();

    // The flag's gas alone would not pay for the list's bytes.
    fs::remove_file(&file).unwrap();
    let settler = stage.settler("--gas-limit 300000");
    settler.says("cannot use the bridge list in").await;
    fs::write(&file, &whole[1..]).unwrap();
    settler.says("no bridge list has 32767").await;
    fs::write(&file, &whole[64..]).unwrap();
    settler.says("they or the bridge list beside them are damaged").await;
    let asked_at = stage.chain.view(queueCall { number: 0 }).await.time;
    reports(&settler, &[("failing", 1), ("oldest_request_time_seconds", asked_at)]).await;

    fs::write(&file, whole).unwrap();
    stage.chain.mine_until(1).await;
    reports(&settler, &[("failing", 0), ("included_batch", 1), ("oldest_request_time_seconds", 0)]).await;
    let block = stage.chain.ask("eth_getBlockByNumber", json!(["latest", true])).await;
    assert_eq!(block["transactions"][0]["gas"], json!(U256::from(300_000 + 10_000 + 511 * 18_000)));
    let owed = async |index| stage.chain.view(accountsCall { index }).await.owed;
    assert_eq!((owed(0).await, owed(1).await, stage.chain.paid_for().await), (FEES, 511 * 5, 1));
}

pub async fn nothing_is_paid_for_a_changed_request_or_after_a_freeze(rollup: &Rollup) {
    let stage = with_a_sign_up(rollup).await;
    let [record, key] = sign_up();
    publish(&stage, &[[record + (U256::ONE << 48), key]]).await;
    let settler = stage.settler("");
    settler.says("does not serve the contract's request 0").await;
    assert_eq!((stage.chain.pending().await, stage.chain.paid_for().await), (0, 0));

    let stage = with_a_sign_up(rollup).await;
    stage.chain.ask("evm_increaseTime", json!([WEEK_SECONDS + 1])).await;
    stage.chain.mine().await;
    publish(&stage, &[sign_up()]).await;
    let settler = stage.settler("");
    settler.says("cannot settle batch 1: the contract is frozen").await;
    assert_eq!((stage.chain.pending().await, stage.chain.paid_for().await), (0, 0));
}

/// The second batch serves a sign-up that a reorg has changed, or else one that the contract has.
pub async fn nothing_is_paid_for_a_changed_request_behind_a_sound_batch(rollup: &Rollup) {
    for (key, waiting) in [(KEY + 1, 1), (KEY, 2)] {
        let stage = with_a_sign_up(rollup).await;
        publish(&stage, &[withdrawal(5)]).await;
        publish_from(&stage, [101, 201].map(word), &[[sign_up()[0], U256::from(key)]]);
        let settler = stage.settler("");
        settler.says(&format!("sent: settle batch {waiting}")).await;
        stage.turn().await;
        assert_eq!(stage.gateway.record().sent.len(), waiting);
    }
}

/// The sequencer saw another account make the sign-up, or else the one that the contract has.
pub async fn no_batch_is_settled_for_a_strangers_copy_of_a_sign_up(rollup: &Rollup) {
    for is_copied in [true, false] {
        let stage = with_a_sign_up(rollup).await;
        let owner = stage.chain.view(accountsCall { index: 1 }).await.owner;
        let owners = json!({ "1": if is_copied { Address::repeat_byte(7) } else { owner } });
        fs::write(publish(&stage, &[sign_up()]).await.with_extension("owners"), owners.to_string()).unwrap();
        let settler = stage.settler("");
        settler.says(if is_copied { "when the batch was made" } else { "sent: settle batch 1" }).await;
        assert_eq!(stage.gateway.record().sent.len(), usize::from(!is_copied));
    }
}

/// The node refuses a transaction that could cost more than an ether, as a full list would at half of the caps.
pub async fn the_longest_list_stays_within_the_nodes_cap_on_fees(rollup: &Rollup) {
    let stage = with_a_sign_up(rollup).await;
    stage.gateway.record().caps_fees = true;
    stage.chain.ask("anvil_setNextBlockBaseFeePerGas", json!([U256::from(60_000_000_000u64)])).await;
    stage.chain.mine().await;
    publish(&stage, &[withdrawal(5); 512]).await;
    let settler = stage.settler("--fee-max 400 --blob-fee-max 400");
    settler.says("sent: settle batch 1").await;
    stage.chain.mine_until(1).await;
}

/// The block that is deep enough has the id that a thief had settled.
pub async fn nothing_is_confirmed_early_after_the_last_id_is_set_back(rollup: &Rollup) {
    let stage = with_a_sign_up(rollup).await;
    for id in [1000, 1000, 1000, 0] {
        let call = setOperatorCall { operator: operator().address(), lastBatchId: id };
        stage.chain.as_governor(Some(stage.chain.settlement), call.abi_encode()).await;
    }
    publish(&stage, &[sign_up()]).await;
    let settler = stage.settler("--confirmations 3");
    stage.chain.mine_until(1).await;
    reports(&settler, &[("included_batch", 1), ("confirmed_batch", 0)]).await;
    stage.chain.mine().await;
    stage.chain.mine().await;
    reports(&settler, &[("confirmed_batch", 1)]).await;
}

pub async fn an_abandoned_batch_is_withdrawn_after_a_restart(rollup: &Rollup) {
    let stage = with_a_sign_up(rollup).await;
    stage.crowd(NODES[0]);
    publish(&stage, &[sign_up(), withdrawal(5)]).await;
    let mut settler = stage.settler("");
    let abandoned = stage.holds(1).await;
    assert_eq!(abandoned[0].gas_limit(), 1_528_000);
    settler.child.kill().await.unwrap();

    publish(&stage, &[sign_up()]).await;
    let _settler = stage.settler("");
    are_replaced(&stage, &abandoned).await;
    stage.release().await;
    stage.chain.mine_until(2).await;
    assert_eq!((stage.chain.settled().await, stage.chain.view(accountsCall { index: 1 }).await.owed), (vec![2], 0));
}

/// Account 1 has asked to sign up.
async fn with_a_sign_up(rollup: &Rollup) -> Stage<'_> {
    let mut stage = Stage::new(rollup).await;
    let verifier = stage.chain.deploy(&rollup.stand_in, &word(0)[..]).await;
    let arguments = (verifier, operator().address(), Address::repeat_byte(1), 0u64).abi_encode();
    stage.chain.settlement = stage.chain.deploy(&rollup.with_bridge, &arguments).await;
    stage.chain.as_governor(Some(stage.chain.settlement), signUpCall { key: U256::from(KEY) }.abi_encode()).await;
    stage
}

fn sign_up() -> [U256; 2] {
    [record(5, 0), U256::from(KEY)]
}

fn withdrawal(amount: u128) -> [U256; 2] {
    [record(2, amount), U256::ZERO]
}

/// It is from account 1 to itself.
fn record(kind: u128, amount: u128) -> U256 {
    U256::from(1 | 1 << 24 | amount << 48 | kind << 124)
}

/// Publishes a batch of one blob that starts from the empty tree, and returns the file of its bridge list.
async fn publish(stage: &Stage<'_>, list: &[[U256; 2]]) -> PathBuf {
    publish_from(stage, [stage.chain.view(rootCall {}).await.into(), word(0)], list)
}

fn publish_from(stage: &Stage<'_>, [root, hash]: [B256; 2], list: &[[U256; 2]]) -> PathBuf {
    let list = list.concat();
    let batch_id = stage.queue().outcomes.len() as u64 + 1;
    let [new_root, new_hash] = [100 + batch_id, 200 + batch_id].map(word);
    let blob = word(batch_id).repeat(4096);
    let commitment = c_kzg::ethereum_kzg_settings(0).blob_to_kzg_commitment(&c_kzg::Blob::from_bytes(&blob).unwrap());
    let hashes = vec![kzg_to_versioned_hash(&commitment.unwrap()[..])];
    let hashed = keccak256((hash, new_hash, new_root, hashes, &list[..]).abi_encode_params());
    let point = B256::from(U256::from_be_bytes(hashed.0) % BLS_MODULUS);

    let file = |extension| stage.folder.path().join(format!("{point}.{extension}"));
    fs::write(file("blobs"), blob).unwrap();
    fs::write(file("bridge"), list.abi_encode_packed()).unwrap();
    let inputs = [root, hash, new_root, new_hash, point, word(0), word(512), word(0), word(FEES), word(0)];
    let outcome: Value =
        json!({ "batch_id": batch_id, "state": "published", "public_inputs": inputs, "proof": "0x", "key": word(0) });
    stage.queue().outcomes.push(outcome);
    file("bridge")
}
