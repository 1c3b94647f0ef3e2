// SPDX-License-Identifier: MIT
pragma solidity ^0.8.25;

/// What `tutti export-verifier` writes. `verify` reverts unless the proof is valid.
interface ITuttiVerifier {
    function verify(uint64 batchId, uint256[] calldata publicInputs, bytes calldata proof) external view;
}

/// Settles batches of the payments circuit: ids only rise, and each batch starts where the last one ended.
/// It shows how to use the verifier. A rollup also needs deposits, withdrawals, and the payments published.
contract Settlement {
    ITuttiVerifier public immutable verifier;
    /// Only the operator settles. Anyone with the proving keys can prove an empty batch under the highest id, and
    /// no batch could follow that one.
    address public immutable operator;

    uint64 public lastBatchId;
    uint256 public root;
    uint256 public paymentsHash;

    event Settled(uint64 indexed batchId, uint256 root, uint256 paymentsHash);

    error NotOperator();
    error IdMustRise(uint64 lastBatchId);

    constructor(ITuttiVerifier verifier_, address operator_, uint256 root_, uint256 paymentsHash_) {
        verifier = verifier_;
        operator = operator_;
        root = root_;
        paymentsHash = paymentsHash_;
    }

    /// Ids may skip, since a failed batch uses one up.
    function settle(uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, bytes calldata proof) external {
        if (msg.sender != operator) revert NotOperator();
        if (batchId <= lastBatchId) revert IdMustRise(lastBatchId);

        // The old state comes from storage, so a batch that starts anywhere else does not verify.
        uint256[] memory publicInputs = new uint256[](4);
        publicInputs[0] = root;
        publicInputs[1] = paymentsHash;
        publicInputs[2] = newRoot;
        publicInputs[3] = newPaymentsHash;
        verifier.verify(batchId, publicInputs, proof);

        lastBatchId = batchId;
        root = newRoot;
        paymentsHash = newPaymentsHash;
        emit Settled(batchId, newRoot, newPaymentsHash);
    }
}
