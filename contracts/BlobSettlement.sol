// SPDX-License-Identifier: MIT
pragma solidity ^0.8.25;

import {BlobReader} from "./BlobReader.sol";
import {Checkpoint, ITuttiVerifier, SettlementBase} from "./Settlement.sol";

/// For keys made with `--blobs`. It settles a batch only in a transaction whose blobs are exactly that batch's payments,
/// so anyone can rebuild the state. docs/building/blobs.md says why that is sound.
contract BlobSettlement is SettlementBase, BlobReader {
    constructor(ITuttiVerifier verifier_, address operator_, uint256 root_, uint256 paymentsHash_)
        SettlementBase(verifier_, operator_, root_, paymentsHash_)
    {}

    /// `settle`, with a clear error if the batch does not start from the contract's state.
    function settleFrom(
        Checkpoint calldata start,
        uint64 batchId,
        uint256 newRoot,
        uint256 newPaymentsHash,
        uint32 payments,
        bytes calldata openings,
        bytes calldata proof
    ) external {
        checkStart(batchId, start);
        settle(batchId, newRoot, newPaymentsHash, payments, openings, proof);
    }

    /// `payments` is how many the batch has, and `openings` has each blob's opening, one after another.
    /// An empty batch has no blobs, and is settled by an ordinary transaction.
    function settle(
        uint64 batchId,
        uint256 newRoot,
        uint256 newPaymentsHash,
        uint32 payments,
        bytes calldata openings,
        bytes calldata proof
    ) public {
        // First, since the openings of a batch that is settled already would look wrong.
        checkTurn(batchId);
        bytes32[] memory hashes = blobHashes(payments, openings);

        uint256[] memory publicInputs = new uint256[](7);
        // The payments hashes fix the payments that were proven, and the blobs' hashes fix those that were published.
        // So nobody can choose either once the point is known.
        publicInputs[4] = uint256(keccak256(abi.encodePacked(paymentsHash, newPaymentsHash, hashes))) % R;
        publicInputs[5] = evaluate(publicInputs[4], openings);
        publicInputs[6] = payments;
        advance(batchId, newRoot, newPaymentsHash, publicInputs, proof);
    }
}
