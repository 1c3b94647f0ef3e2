// SPDX-License-Identifier: MIT
pragma solidity ^0.8.25;

/// What `tutti export-verifier` writes. `verify` reverts unless the proof is valid.
interface ITuttiVerifier {
    function verify(uint64 batchId, uint256[] calldata publicInputs, bytes calldata proof) external view;
}

/// A state of the rollup. A receipt's first two public inputs are the one that its batch starts from.
struct Checkpoint {
    uint256 root;
    uint256 paymentsHash;
}

/// What every settlement contract does: ids only rise, and each batch starts where the last one ended. A subclass says
/// who the operator is, and which verifiers are allowed.
abstract contract SettlementCore {
    /// The verifier for the key that the next batch was proven under.
    ITuttiVerifier public verifier;
    /// A verifier decides what is true, so only the governor, who deploys this contract, may allow one. For real funds
    /// that should be a multisig behind a timelock, and never the operator.
    address public immutable governor;

    uint64 public lastBatchId;
    uint256 public root;
    uint256 public paymentsHash;

    event Settled(uint64 indexed batchId, uint256 root, uint256 paymentsHash);
    event Allowed(ITuttiVerifier indexed verifier, bool isAllowed);
    event VerifierChanged(ITuttiVerifier indexed verifier, uint64 afterBatchId);

    error NotGovernor();
    error NotOperator();
    error NotAllowed();
    /// This batch, or a later one, is settled already.
    error AlreadySettled(uint64 lastBatchId);
    /// The batch does not start from the contract's state, which this gives. Go back to the batch after `lastBatchId`.
    error NotTheNextState(uint64 lastBatchId, uint256 root, uint256 paymentsHash);

    constructor(ITuttiVerifier verifier_, uint256 root_, uint256 paymentsHash_) {
        verifier = verifier_;
        governor = msg.sender;
        root = root_;
        paymentsHash = paymentsHash_;
    }

    /// Allow the next key's verifier before the cluster switches to it, and bar the old one once its batches are settled.
    /// Barring the verifier in use stops settlement until the operator chooses another.
    function allow(ITuttiVerifier verifier_, bool isAllowed_) external {
        if (msg.sender != governor) revert NotGovernor();
        setAllowed(verifier_, isAllowed_);
        if (!isAllowed_ && address(verifier) == address(verifier_)) delete verifier;
        emit Allowed(verifier_, isAllowed_);
    }

    /// The operator calls this when an outcome's `key` is not that of the one before. It is the verifier's `keyDigest()`.
    /// One router serves the keys of all the sizes of a set.
    function changeVerifier(ITuttiVerifier verifier_) external {
        if (!isOperator(msg.sender)) revert NotOperator();
        if (!mayUse(verifier_)) revert NotAllowed();
        verifier = verifier_;
        emit VerifierChanged(verifier_, lastBatchId);
    }

    /// Only the operator settles. Anyone with the proving keys can prove an empty batch under the highest id, and
    /// no batch could follow that one.
    function isOperator(address caller) internal view virtual returns (bool);

    function setAllowed(ITuttiVerifier verifier_, bool isAllowed_) internal virtual;

    function mayUse(ITuttiVerifier verifier_) internal view virtual returns (bool);

    function checkTurn(uint64 batchId) internal view {
        if (!isOperator(msg.sender)) revert NotOperator();
        if (address(verifier) == address(0)) revert NotAllowed();
        if (batchId <= lastBatchId) revert AlreadySettled(lastBatchId);
    }

    /// Soundness does not rest on this check. It tells a batch that is out of order from a bad proof, and for little gas.
    function checkStart(uint64 batchId, Checkpoint calldata start) internal view {
        checkTurn(batchId);
        if (start.root != root || start.paymentsHash != paymentsHash) {
            revert NotTheNextState(lastBatchId, root, paymentsHash);
        }
    }

    /// Verifies a batch's proof, and moves the state to its end. Ids may skip, since a failed batch uses one up.
    /// This sets the first four public inputs. The caller has set any others.
    function advance(
        uint64 batchId,
        uint256 newRoot,
        uint256 newPaymentsHash,
        uint256[] memory publicInputs,
        bytes calldata proof
    ) internal {
        checkTurn(batchId);

        // The old state comes from storage, so a batch that starts anywhere else does not verify.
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

/// The rules for settling batches of the payments circuit. They show how to use the verifier. There are no deposits,
/// withdrawals, fees or bridge. The operator is fixed, and a verifier is allowed at once.
abstract contract SettlementBase is SettlementCore {
    mapping(ITuttiVerifier => bool) public isAllowed;
    address public immutable operator;

    constructor(ITuttiVerifier verifier_, address operator_, uint256 root_, uint256 paymentsHash_)
        SettlementCore(verifier_, root_, paymentsHash_)
    {
        isAllowed[verifier_] = true;
        operator = operator_;
    }

    function isOperator(address caller) internal view override returns (bool) {
        return caller == operator;
    }

    function setAllowed(ITuttiVerifier verifier_, bool isAllowed_) internal override {
        isAllowed[verifier_] = isAllowed_;
    }

    function mayUse(ITuttiVerifier verifier_) internal view override returns (bool) {
        return isAllowed[verifier_];
    }
}

/// For keys without blobs. The chain learns that valid payments led to the new root, but not which.
contract Settlement is SettlementBase {
    constructor(ITuttiVerifier verifier_, address operator_, uint256 root_, uint256 paymentsHash_)
        SettlementBase(verifier_, operator_, root_, paymentsHash_)
    {}

    /// `settle`, with a clear error if the batch does not start from the contract's state.
    function settleFrom(
        Checkpoint calldata start,
        uint64 batchId,
        uint256 newRoot,
        uint256 newPaymentsHash,
        bytes calldata proof
    ) external {
        checkStart(batchId, start);
        settle(batchId, newRoot, newPaymentsHash, proof);
    }

    function settle(uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, bytes calldata proof) public {
        advance(batchId, newRoot, newPaymentsHash, new uint256[](4), proof);
    }
}
