//! What could stop a settler. It goes on if it can, and otherwise says that it is failing.

use std::fs;

use alloy_consensus::Transaction;
use alloy_primitives::{Address, U256};
use serde_json::json;
use tokio::process::Command;

use crate::abandoned::pass_the_fork;
use crate::nodes::Node;
use crate::rollup::*;
use crate::stand_in::{Stage, word};
use crate::support::*;

async fn with_two_batches_settled(rollup: &Rollup) -> Stage<'_> {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 1], 0);
    stage.publish([1, 2], 0);
    let _settler = stage.settler("");
    stage.chain.mine_until(2).await;
    stage
}

/// The rollup goes on in a new cluster, whose ids start at 1 again.
pub async fn queue_behind_the_contract(rollup: &Rollup) {
    let stage = with_two_batches_settled(rollup).await;
    stage.queue().outcomes.clear();
    stage.publish([2, 3], 0);
    for flags in ["--confirmations 1", "--confirmations 12"] {
        let settler = stage.settler(flags);
        settler.says("the contract takes only ids above 2").await;
        reports(&settler, &[("failing", 1)]).await;
    }
}

pub async fn old_outcomes_out_of_reach(rollup: &Rollup) {
    let stage = with_two_batches_settled(rollup).await;
    stage.queue().readable_from = 2;
    let _settler = stage.settler("--confirmations 1");
    stage.chain.mine_until(stage.publish([2, 3], 0)).await;
}

/// The waiting transaction is the first settler's own, and for the second it is another's.
pub async fn too_little_ether_for_a_raise(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 1], 0);
    let first = stage.settler("--raise-after 1");
    first.says("sent: settle batch 1").await;
    let sent = stage.gateway.record().sent[0].clone();
    stage.chain.fund(U256::from(sent.max_fee_per_gas() * u128::from(sent.gas_limit()))).await;
    stage.gateway.record().complains = true;
    stage.chain.ask("evm_setBlockGasLimit", json!(["0x10000"])).await;
    stage.chain.mine().await;
    stage.chain.ask("evm_setBlockGasLimit", json!(["0x1000000"])).await;
    stage.gateway.record().complains = false;
    for settler in [first, stage.settler("--gas-limit 3000000")] {
        settler.says("nsufficient funds").await;
        stage.turn().await;
        reports(&settler, &[("failing", 1), ("at_fee_cap", 0), ("fee_raises_total", 0)]).await;
    }
}

/// The node suggests a tip of 1 gwei. For a while it refuses every tip, and that must not raise the one that is paid.
pub async fn a_tip_below_the_nodes_floor(rollup: &Rollup) {
    const GWEI: u128 = 1_000_000_000;
    for (flags, floor, paid) in [("", 5, 8), ("--tip-min 3", 0, 3)] {
        let stage = Stage::new(rollup).await;
        stage.gateway.record().tip_min = u128::MAX;
        stage.publish([0, 1], 0);
        let settler = stage.settler(&format!("--raise-after 1 {flags}"));
        settler.says("that will not do").await;
        stage.gateway.record().tip_min = floor * GWEI;
        stage.chain.mine().await;
        settler.says("sent: settle batch 1").await;
        assert_eq!(stage.gateway.record().sent[0].priority_fee_or_price(), paid * GWEI);
        stage.chain.mine_until(1).await;
    }
}

/// The waiting bid's tip has been raised, and the next settler's first bid is at its limits, with a lower tip.
pub async fn doubled_caps(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.crowd(Node::Geth);
    stage.publish([0, 1], 0);
    let is_outbid = async || {
        let old = stage.holds(1).await;
        eventually("the waiting bid is replaced", async || {
            stage.chain.ask("anvil_setNextBlockBaseFeePerGas", json!([U256::from(19_000_000_000u64)])).await;
            stage.chain.mine().await;
            stage.turn().await;
            stage.held() != old
        })
        .await;
    };
    let settler = stage.settler("--raise-after 1 --fee-max 20");
    is_outbid().await;
    reports(&settler, &[("at_fee_cap", 1)]).await;
    drop(settler);
    let _settler = stage.settler("--raise-after 1 --fee-max 40");
    is_outbid().await;
    stage.release().await;
    assert_eq!(stage.chain.settled().await, [1]);
}

pub async fn empty_batch_with_barred_keys(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 0], 0);
    stage.queue().outcomes[0]["key"] = json!(word(7));
    let _settler = stage.settler("--in-flight-max 1");
    stage.chain.mine_until(stage.publish([0, 1], 0)).await;
}

/// The next verifier was allowed several pages ago.
pub async fn short_pages_of_events(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.chain.allow(stage.chain.deploy(&rollup.stand_in, &word(7)[..]).await).await;
    stage.chain.ask("anvil_mine", json!(["0x100"])).await;
    stage.gateway.record().page_blocks_max = Some(100);
    stage.publish([0, 1], 0);
    stage.queue().outcomes[0]["key"] = json!(word(7));
    let _settler = stage.settler("");
    stage.chain.mine_until(1).await;
}

/// A FIFO stands for a file whose server is down.
pub async fn hung_blobs(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 1], 1);
    let file = fs::read_dir(&stage.folder).unwrap().next().unwrap().unwrap().path();
    let away = stage.folder.path().join("away");
    fs::rename(&file, &away).unwrap();
    succeeds(Command::new("mkfifo").arg(&file)).await;
    let settler = stage.settler("");
    settler.says("its read hangs").await;
    reports(&settler, &[("failing", 1), ("lag_batches", 1)]).await;
    fs::rename(away, file).unwrap();
    stage.chain.mine_until(1).await;
}

pub async fn proof_of_another_circuit(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 0], 0);
    stage.queue().outcomes[0]["public_inputs"] = json!([word(1)]);
    let settler = stage.settler("");
    settler.says("check --queue").await;
    stage.chain.mine_until(stage.publish([0, 1], 0)).await;
    reports(&settler, &[("included_batch", 2), ("failing", 0)]).await;
}

/// The queue has moved on to another circuit, and the operator names the last batch of payments.
pub async fn held_back_before_another_circuit(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 1], 0);
    stage.publish([1, 2], 0);
    stage.queue().outcomes[1]["public_inputs"] = json!([word(1)]);
    let settler = stage.settler("--hold-after 1");
    settler.says("following").await;
    stage.turn().await;
    stage.chain.mine().await;
    assert_eq!(stage.chain.settled().await, [1]);
}

pub async fn replaced_token(rollup: &Rollup) {
    replace_the_token(rollup, "", b"new").await;
}

pub async fn a_token_that_is_replaced_while_a_coordinator_hangs(rollup: &Rollup) {
    let hung = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    replace_the_token(rollup, &format!("--url http://{}", hung.local_addr().unwrap()), b"new").await;
}

pub async fn a_token_in_utf_16(rollup: &Rollup) {
    replace_the_token(rollup, "", b"\xff\xfen\0e\0w\0\r\0\n\0").await;
}

pub async fn an_authority_in_utf_16(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let pem = fs::read_to_string(rollup.cluster.dir().join("credentials/api-ca.pem")).unwrap();
    let file = stage.folder.path().join("ca.pem");
    fs::write(&file, Vec::from_iter(format!("\u{feff}{pem}").encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    let _settler = stage.settler(&format!("--ca {}", file.display()));
    stage.chain.mine_until(stage.publish([0, 1], 0)).await;
}

async fn replace_the_token(rollup: &Rollup, flags: &str, new_file: &[u8]) {
    let stage = Stage::new(rollup).await;
    let file = stage.folder.path().join("token");
    fs::write(&file, "old").unwrap();
    let settler = stage.settler(&format!("--token-file {} {flags}", file.display()));
    stage.chain.mine_until(stage.publish([0, 1], 0)).await;
    stage.queue().token = Some("new");
    settler.says("cannot read the queue").await;
    fs::write(file, new_file).unwrap();
    stage.chain.mine_until(stage.publish([1, 2], 0)).await;
    reports(&settler, &[("included_batch", 2), ("failing", 0)]).await;
}

pub async fn a_signers_token_that_is_replaced(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let (token, url) = (stage.folder.path().join("signer.token"), &stage.gateway.url);
    fs::write(&token, "expired").unwrap();
    stage.publish([0, 1], 0);
    let settler = stage.settler(&format!("--signer-url {url} --signer-token-file {}", token.display()));
    settler.says("the remote signer did not sign").await;
    fs::write(&token, crate::gateway::SECRET).unwrap();
    stage.turn().await;
    assert!(settler.log().contains("sent: settle batch 1"));
}

/// The queue's keys change, and begin a new chain of states. Only a proof on another curve shows that.
pub async fn old_contract_after_a_new_chain(rollup: &Rollup) {
    for (proof, flags) in [("0x00", ""), ("0x", "--hold-after 1")] {
        let stage = Stage::new(rollup).await;
        stage.publish([0, 1], 0);
        stage.publish([8, 9], 0);
        stage.queue().outcomes[1]["proof"] = json!(proof);
        let settler = stage.settler(flags);
        settler.says("following").await;
        stage.turn().await;
        stage.chain.mine().await;
        assert_eq!(stage.chain.settled().await, [1]);
    }
}

/// The cluster refuses the lists that span a lost batch, as while its archive is down.
pub async fn a_lost_batch_that_cannot_be_read_again(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.publish([0, 9], 0);
    stage.lose(1);
    stage.publish([0, 1], 0);
    let settler = stage.settler("");
    pass_the_fork(&stage, &settler).await;
    settler.says("sent: settle batch 2").await;
    stage.queue().readable_from = 1;
    stage.publish([1, 2], 0);
    settler.says("sent: settle batch 3").await;
}

/// A second restore gives batch 2 its proof back.
pub async fn a_lost_batch_that_returns(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    for states in [[0, 1], [1, 2], [2, 3]] {
        stage.publish(states, 0);
    }
    let outcome = stage.lose(2);
    let settler = stage.settler("");
    settler.says("has lost batch 2").await;
    stage.queue().outcomes[1] = outcome;
    stage.chain.mine_until(3).await;
    assert_eq!(stage.chain.settled().await, [1, 2, 3]);
}

pub async fn a_signers_token_from_a_pipe(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    let (pipe, url) = (stage.folder.path().join("signer.token"), &stage.gateway.url);
    succeeds(Command::new("mkfifo").arg(&pipe)).await;
    let _settler = stage.settler(&format!("--signer-url {url} --signer-token-file {}", pipe.display()));
    succeeds(Command::new("sh").arg("-c").arg(format!("echo {} > $0", crate::gateway::SECRET)).arg(&pipe)).await;
    stage.chain.mine_until(stage.publish([0, 1], 0)).await;
}

/// No event names the verifier that the contract began with.
pub async fn back_to_the_first_keys_after_a_restart(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.chain.allow(stage.chain.deploy(&rollup.stand_in, &word(7)[..]).await).await;
    stage.publish([0, 1], 0);
    stage.queue().outcomes[0]["key"] = json!(word(7));
    let mut settler = stage.settler("");
    stage.chain.mine_until(1).await;
    settler.child.kill().await.unwrap();
    let _settler = stage.settler("");
    stage.chain.mine_until(stage.publish([1, 2], 0)).await;
}

/// An expected failure. The cases are one test, so this one asserts that the bug still shows.
pub async fn a_first_verifier_that_was_deployed_long_before_its_contract_is_found(rollup: &Rollup) {
    let mut stage = Stage::new(rollup).await;
    let first = stage.chain.deploy(&rollup.stand_in, &word(0)[..]).await;
    for _ in 0..16 {
        stage.chain.as_governor(Some(Address::ZERO), Vec::new()).await;
    }
    stage.chain.deploy_settlement(&rollup.settlement, first, &[U256::ZERO; 2]).await;
    stage.chain.allow(stage.chain.deploy(&rollup.stand_in, &word(7)[..]).await).await;
    stage.publish([0, 1], 0);
    stage.queue().outcomes[0]["key"] = json!(word(7));
    let mut settler = stage.settler("");
    stage.chain.mine_until(1).await;
    settler.child.kill().await.unwrap();
    stage.publish([1, 2], 0);
    let settler = stage.settler("");
    let is_stuck = || settler.log().contains("cannot settle batch 2: found no allowed verifier");
    eventually("it has looked for the verifier", async || is_stuck() || stage.chain.pending().await > 0).await;
    assert!(is_stuck(), "the bug is gone; delete its known issue, and have this case settle the batch");
}
