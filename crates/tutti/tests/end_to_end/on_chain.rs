//! A cluster's proofs, settled on the EVM.

#[path = "../../../solidity/tests/evm/mod.rs"]
mod evm;

use alloy_sol_types::{SolCall, SolError, SolValue, sol};
pub use evm::{Chain, InvalidProof, Receipt, compile, unhex};
use revm::primitives::Address;
pub use revm::primitives::hardfork::SpecId;

use crate::support::*;

sol! {
    function settle(uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, bytes proof);
    function settleFrom((uint256, uint256) start, uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, bytes proof);
    error NotOperator();
    error NotTheNextState(uint64 lastBatchId, uint256 root, uint256 paymentsHash);
    error AlreadySettled(uint64 lastBatchId);
}

#[tokio::test]
async fn batches_settle_only_in_order_and_from_the_last_root() {
    let cluster = Cluster::start("--circuit payments --slices 2 --rows-log2 15").await;
    cluster.prove(1).await;
    // The first batch again under a new id: a valid proof, from a root that will be stale.
    succeeds(&mut cluster.tutti("submit batch --rewind"));
    cluster.proof(2).await;
    cluster.prove(3).await;
    let [first, stale, next] = [1, 2, 3].map(|id| receipt(&cluster, id));

    let mut chain = Chain::new(SpecId::OSAKA);
    let verifier = deploy_verifier(&mut chain, &cluster);
    for receipt in [&first, &stale, &next] {
        assert!(chain.call(verifier, &receipt.to_call()).unwrap() <= 440_000);
    }
    let (operator, genesis) = (chain.sender, first.inputs());
    let code = compile(include_str!("../../../../contracts/Settlement.sol"), "Settlement");
    let code = [code, (verifier, operator, genesis[0], genesis[1]).abi_encode()].concat();
    let contract = chain.deploy(&code);
    let mut settle = |sender, receipt: &Receipt| {
        let (inputs, proof) = (receipt.inputs(), unhex(&receipt.proof).into());
        let call = settleCall { batchId: receipt.batch_id, newRoot: inputs[2], newPaymentsHash: inputs[3], proof };
        chain.sender = sender;
        chain.call(contract, &call).map_err(|reverted| reverted.data)
    };

    assert_eq!(settle(Address::repeat_byte(2), &first), Err(NotOperator.abi_encode()));
    assert_eq!(settle(operator, &next), Err(InvalidProof.abi_encode()), "it skips a batch's payments");
    assert_eq!(settle(operator, &Receipt { batch_id: 9, ..first.clone() }), Err(InvalidProof.abi_encode()));
    settle(operator, &first).unwrap();
    assert_eq!(settle(operator, &first), Err(AlreadySettled { lastBatchId: 1 }.abi_encode()));
    assert_eq!(settle(operator, &stale), Err(InvalidProof.abi_encode()));
    println!("settling: {} gas", settle(operator, &next).unwrap());
    assert_eq!(settle(operator, &stale), Err(AlreadySettled { lastBatchId: 3 }.abi_encode()));

    // With the start given, a batch that is out of order is told from a bad proof.
    let contract = chain.deploy(&code);
    let mut settle_from = |start: &Receipt, receipt: &Receipt| {
        let (start, inputs, proof) = (start.inputs(), receipt.inputs(), unhex(&receipt.proof).into());
        let call = settleFromCall::new(((start[0], start[1]), receipt.batch_id, inputs[2], inputs[3], proof));
        chain.call(contract, &call).map_err(|reverted| reverted.data)
    };
    let not_next = NotTheNextState { lastBatchId: 0, root: genesis[0], paymentsHash: genesis[1] };
    assert_eq!(settle_from(&next, &next), Err(not_next.abi_encode()));
    assert_eq!(settle_from(&first, &next), Err(InvalidProof.abi_encode()), "the start is a lie");
    settle_from(&first, &first).unwrap();
    assert_eq!(settle_from(&first, &first), Err(AlreadySettled { lastBatchId: 1 }.abi_encode()));
}

pub fn deploy_verifier(chain: &mut Chain, cluster: &Cluster) -> Address {
    deploy_verifier_for(chain, cluster, "keys")
}

pub fn deploy_verifier_for(chain: &mut Chain, cluster: &Cluster, keys: &str) -> Address {
    succeeds(&mut cluster.tutti(&format!("export-verifier --key {keys}/verifying-key.hex --force --out Verifier.sol")));
    let source = std::fs::read_to_string(cluster.dir().join("Verifier.sol")).unwrap();
    assert!(source.starts_with("// INSECURE"));
    chain.deploy(&compile(&source, "TuttiVerifier"))
}

/// What [`Cluster::proof`] wrote.
pub fn receipt(cluster: &Cluster, id: u64) -> Receipt {
    serde_json::from_slice(&std::fs::read(cluster.dir().join(format!("receipt-{id}"))).unwrap()).unwrap()
}
