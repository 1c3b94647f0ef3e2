//! What can befall a settler. Each case has a chain of its own.

use std::fs;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{B256, U256, keccak256};
use axum::http::StatusCode;
use tokio::net::TcpListener;

use crate::anvil::{Anvil, OPERATOR_KEY};
use crate::gateway::{Gateway, SECRET};
use crate::rollup::*;
use crate::stand_in::{Stage, word};
use crate::support::*;

const GWEI: u128 = 1_000_000_000;

fn with_signer(url: &str) -> String {
    format!("--signer-url {url} --signer-token-file signer.token --blobs generator.state.blobs")
}

/// The settler dies after its first request, then after its second, and so on, each time before it gets the answer. A block
/// is mined once `sends` of its lives have sent a transaction.
async fn kill_at_every_request(chain: &Anvil, sends: usize, mut start: impl FnMut(&Gateway) -> Running) {
    let (paid_for, mut requests, mut sent) = (chain.paid_for().await, 0, 0);
    while sent < sends {
        requests += 1;
        assert!(requests < 100, "the settler sends nothing");
        let gateway = Gateway::start(&chain.url).await;
        gateway.record().silent_from = Some(requests);
        let mut settler = start(&gateway);
        eventually("the settler gets to its last request", async || gateway.record().methods.len() >= requests).await;
        settler.child.kill().await.unwrap();
        sent += gateway.record().methods.iter().filter(|method| *method == "eth_sendRawTransaction").count();
    }
    chain.mine().await;
    assert!(chain.paid_for().await > paid_for);
    println!("transaction {paid_for} took {requests} lives");
}

/// At the fork, each new life must suspect that the last has sent batch 5, and begins with a withdrawal. So the life that
/// gets past the fork is a whole one.
pub async fn killed_at_every_step(rollup: &Rollup) {
    let chain = rollup.chain().await;
    let start = |gateway: &Gateway| settler(&rollup.cluster, &chain, &gateway.url, &with_signer(&gateway.url));
    while chain.settled().await != TO_SETTLE[..3] {
        assert!(chain.paid_for().await < TRANSACTIONS);
        kill_at_every_request(&chain, 2, start).await;
    }
    let earlier = chain.withdrawals().await;
    assert!(earlier <= 1);
    kill_at_every_request(&chain, 1, start).await;
    let _settler = settler(&rollup.cluster, &chain, &chain.url, WITH_KEY);
    chain.mine_until(6).await;
    rollup.check_with_withdrawals(&chain, earlier + 2).await;
}

/// An expected failure. The cases are one test, so this one asserts that the bug still shows.
pub async fn a_settler_that_dies_in_every_block_passes_a_fork(rollup: &Rollup) {
    let chain = rollup.chain().await;
    let start = |gateway: &Gateway| settler(&rollup.cluster, &chain, &gateway.url, &with_signer(&gateway.url));
    while chain.settled().await != TO_SETTLE[..3] {
        assert!(chain.paid_for().await < TRANSACTIONS);
        kill_at_every_request(&chain, 2, start).await;
    }
    let earlier = chain.withdrawals().await;
    for _ in 0..2 {
        kill_at_every_request(&chain, 1, start).await;
    }
    let is_stuck = chain.settled().await == TO_SETTLE[..3] && chain.withdrawals().await == earlier + 2;
    assert!(is_stuck, "the bug is gone; delete its known issue, and have this case settle the batch");
}

/// With no fork, the settler needs no whole life, and pays for nothing but the change and the batch.
pub async fn killed_at_every_step_of_a_change_of_verifier(rollup: &Rollup) {
    let stage = Stage::new(rollup).await;
    stage.chain.allow(stage.chain.deploy(&rollup.stand_in, &word(7)[..]).await).await;
    stage.publish([0, 1], 1);
    stage.queue().outcomes[0]["key"] = serde_json::json!(word(7));
    for _ in 0..2 {
        kill_at_every_request(&stage.chain, 2, |gateway| {
            stage.settler_behind(gateway, &format!("--signer-url {} --signer-token-file signer.token", gateway.url))
        })
        .await;
    }
    stage.chain.mine().await;
    assert_eq!((stage.chain.settled().await, stage.chain.paid_for().await), (vec![1], 2));
}

/// Their caps differ, so their transactions do too. The first block waits until both have offered one.
pub async fn two_at_once(rollup: &Rollup) {
    let chain = rollup.chain().await;
    let start = |cap| settler(&rollup.cluster, &chain, &chain.url, &format!("{WITH_KEY} --fee-max {cap}"));
    let settlers = ["200", "3"].map(start);
    for settler in &settlers {
        eventually("the settler offers batch 1", async || {
            ["sent: settle batch 1", "has the nonce to settle batch 1"]
                .iter()
                .any(|words| settler.log().contains(words))
        })
        .await;
    }
    chain.mine_until(6).await;
    for settler in &settlers {
        reports(settler, &[("included_batch", 6), ("failing", 0)]).await;
    }
    // Each makes sure of one withdrawal at the fork, which may be the other's.
    rollup.check_with_withdrawals(&chain, chain.withdrawals().await.clamp(1, 2)).await;
}

pub async fn reorgs(rollup: &Rollup) {
    let chain = rollup.chain().await;
    let before = chain.head().await;
    let settler = settler(&rollup.cluster, &chain, &chain.url, &format!("{WITH_KEY} --confirmations 2"));
    reports(&settler, &[("proven_batch", 6), ("included_batch", 0), ("lag_batches", 5)]).await;
    let unconfirmed = [("included_batch", 6), ("confirmed_batch", 4), ("lag_batches", 2)];
    chain.mine_until(6).await;
    reports(&settler, &unconfirmed).await;

    chain.reorg(1).await;
    reports(&settler, &[("included_batch", 4)]).await;
    chain.mine_until(6).await;
    reports(&settler, &unconfirmed).await;
    chain.mine().await;
    reports(&settler, &[("confirmed_batch", 6), ("lag_batches", 0), ("lag_seconds", 0)]).await;

    // This one is deeper than the confirmations, and undoes the change of verifier too.
    chain.reorg(chain.head().await - before).await;
    reports(&settler, &[("included_batch", 0), ("confirmed_batch", 0), ("lag_batches", 5)]).await;
    chain.mine_until(6).await;
    rollup.check(&chain).await;
}

pub async fn stuck_and_dropped(rollup: &Rollup) {
    let chain = rollup.chain().await;
    let gateway = Gateway::start(&chain.url).await;
    gateway.record().is_crowded = true;
    let flags = format!("{WITH_KEY} --in-flight-max 1 --raise-after 2 --fee-max 40 --blob-fee-max 6");
    let settler = settler(&rollup.cluster, &chain, &gateway.url, &flags);
    let fees = |sent: &TxEnvelope| {
        [sent.max_priority_fee_per_gas().unwrap(), sent.max_fee_per_gas(), sent.max_fee_per_blob_gas().unwrap()]
    };
    let bid = async |number: usize| {
        eventually("the settler bids", async || gateway.record().sent.len() > number).await;
        fees(&gateway.record().sent[number])
    };
    let (mut last, mut raises) = (bid(0).await, 0);
    while last[1..] != [20 * GWEI - 1, 3 * GWEI - 1] {
        chain.mine().await;
        chain.mine().await;
        raises += 1;
        let raised = bid(raises).await;
        assert!(raised.iter().zip(last).all(|(&new, old)| new >= 2 * old), "{last:?} became {raised:?}");
        last = raised;
    }
    assert!(raises >= 2);
    let settle_from = keccak256("settleFrom((uint256,uint256),uint64,uint256,uint256,uint32,bytes,bytes)");
    assert_eq!(gateway.record().sent[0].input()[..4], settle_from[..4]);

    // At half of the caps the settler only looks whether the node still has the transaction, and sends the same if not.
    for _ in 0..3 {
        gateway.record().methods.clear();
        chain.mine().await;
        let has_looked = || gateway.record().methods.iter().any(|method| method == "eth_getTransactionByHash");
        eventually("the settler looks for its transaction", async || has_looked()).await;
    }
    reports(&settler, &[("fee_raises_total", raises as u64), ("at_fee_cap", 1), ("failing", 0)]).await;
    assert_eq!(gateway.record().sent.len(), raises + 1);
    gateway.record().is_crowded = false;
    chain.mine().await;
    assert_eq!(bid(raises + 1).await, last);
    chain.mine_until(6).await;
    rollup.check(&chain).await;
}

/// The settler names each trouble, and goes on by itself once that is mended. The contract is one with no `settleFrom`.
pub async fn troubles(rollup: &Rollup) {
    let (chain, next_verifier) = rollup.chain_with(&rollup.first_settlement).await;
    let (node, signer) = (Gateway::start(&chain.url).await, Gateway::start(&chain.url).await);
    let [blobs, copies] = ["generator.state.blobs", "copies"].map(|name| rollup.cluster.dir().join(name));
    signer.record().error_page = Some(StatusCode::BAD_GATEWAY);
    signer.record().tampers = true;
    node.record().later_nonce = Some("0x1");
    let flags = with_signer(&signer.url).replace("generator.state.blobs", "copies --confirmations 1 --until 6");
    let mut settler = settler(&rollup.cluster, &chain, &node.url, &flags);

    settler.says("cannot settle batch 1: cannot use the blobs in copies/0x").await;
    reports(&settler, &[("failing", 1)]).await;
    fs::create_dir(&copies).unwrap();
    fs::write(copies.join(format!("{}.blobs", B256::from(rollup.first[4]))), vec![0; 131_072]).unwrap();
    settler.says("they are damaged, or another batch's").await;
    for file in fs::read_dir(blobs).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copies.join(file.file_name())).unwrap();
    }
    settler.says("the remote signer did not sign: HTTP status 502").await;
    signer.record().error_page = Some(StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(settler.says("HTTP status 503").await, "");
    signer.record().complains = true;
    signer.record().error_page = None;
    settler.says("is over its quota").await;
    signer.record().complains = false;
    settler.says("the signer signed another transaction").await;
    chain.fund(U256::ZERO).await;
    signer.record().tampers = false;
    settler.says("nsufficient funds").await;
    node.record().error_page = Some(StatusCode::OK);
    settler.says("the answer is not the JSON-RPC").await;
    chain.fund(U256::from(u128::MAX)).await;
    node.record().error_page = None;
    chain.mine_until(4).await;
    settler.says("cannot settle batch 6: found no allowed verifier").await;
    // An earlier settler may have signed the batch that it replaces.
    settler.says("sent a withdrawal").await;
    chain.allow(next_verifier).await;
    chain.mine_until(6).await;

    assert_eq!(settler.exit_code().await, Some(0));
    assert!(!settler.log().contains(SECRET));
    assert_eq!(node.record().sent[0].nonce(), 0);
    rollup.check(&chain).await;
}

pub async fn wrong_settings(rollup: &Rollup) {
    let chain = rollup.chain().await;
    let hangs_up = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let broken = format!("http://user:{SECRET}@{}/{SECRET}", hangs_up.local_addr().unwrap());
    tokio::spawn(async move { while hangs_up.accept().await.is_ok() {} });
    for (rpc, key, words) in [
        (&*chain.url, "public.key", "chmod 600"),
        (&chain.url, "malformed.key", "64 hex digits"),
        (&chain.url, "stranger.key", "but the contract's operator is"),
        (&chain.url, OPERATOR_KEY, "No such file"),
        (SECRET, "operator.key", "the URL is malformed"),
    ] {
        let mut settler = settler(&rollup.cluster, &chain, rpc, &format!("--key-file {key}"));
        assert_eq!(settler.exit_code().await, Some(1));
        let log = settler.log();
        assert!(log.contains(words) && !log.contains(OPERATOR_KEY) && !log.contains(SECRET), "{words}");
    }

    let waiting = settler(&rollup.cluster, &chain, &broken, WITH_KEY);
    waiting.says("a request to the Ethereum node failed").await;
    assert!(!waiting.log().contains(SECRET));
    drop(waiting);

    // A transaction that would revert is never sent.
    let starved = settler(&rollup.cluster, &chain, &chain.url, &format!("{WITH_KEY} --gas-limit 300000"));
    starved.says("cannot settle batch 1").await;
    assert_eq!(chain.pending().await, 0);
    drop(starved);

    let stingy = settler(&rollup.cluster, &chain, &chain.url, &format!("{WITH_KEY} --fee-max 0.001"));
    stingy.says("--fee-max is 0.001 gwei, below twice the base fee").await;
    drop(stingy);

    let settler = settler(&rollup.cluster, &chain, &chain.url, WITH_KEY);
    eventually("two batches wait for one block", async || chain.pending().await == 2).await;
    chain.mine_until(6).await;
    assert!(!settler.log().contains(OPERATOR_KEY));
    rollup.check(&chain).await;
}
