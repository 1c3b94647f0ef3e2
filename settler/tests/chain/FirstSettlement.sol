// SPDX-License-Identifier: MIT
// The contracts as they were before `settleFrom`. Some are deployed, so never change this file.
pragma solidity ^0.8.25;

/// What `tutti export-verifier` writes. `verify` reverts unless the proof is valid.
interface ITuttiVerifier {
    function verify(uint64 batchId, uint256[] calldata publicInputs, bytes calldata proof) external view;
}

/// The rules for settling batches of the payments circuit: ids only rise, and each batch starts where the last one
/// ended. They show how to use the verifier. There are no deposits, withdrawals, fees or bridge.
abstract contract SettlementBase {
    /// The verifier for the key that the next batch was proven under.
    ITuttiVerifier public verifier;
    /// A verifier decides what is true, so only the governor, who deploys this contract, may allow one. For real funds
    /// that should be a multisig behind a timelock, and never the operator.
    address public immutable governor;
    mapping(ITuttiVerifier => bool) public isAllowed;
    /// Only the operator settles. Anyone with the proving keys can prove an empty batch under the highest id, and
    /// no batch could follow that one.
    address public immutable operator;

    uint64 public lastBatchId;
    uint256 public root;
    uint256 public paymentsHash;

    event Settled(uint64 indexed batchId, uint256 root, uint256 paymentsHash);
    event Allowed(ITuttiVerifier indexed verifier, bool isAllowed);
    event VerifierChanged(ITuttiVerifier indexed verifier, uint64 afterBatchId);

    error NotGovernor();
    error NotOperator();
    error NotAllowed();
    error IdMustRise(uint64 lastBatchId);

    constructor(ITuttiVerifier verifier_, address operator_, uint256 root_, uint256 paymentsHash_) {
        verifier = verifier_;
        governor = msg.sender;
        isAllowed[verifier_] = true;
        operator = operator_;
        root = root_;
        paymentsHash = paymentsHash_;
    }

    /// Allow the next key's verifier before the cluster switches to it, and bar the old one once its batches are settled.
    /// Barring the verifier in use stops settlement until the operator chooses another.
    function allow(ITuttiVerifier verifier_, bool isAllowed_) external {
        if (msg.sender != governor) revert NotGovernor();
        isAllowed[verifier_] = isAllowed_;
        if (!isAllowed_ && address(verifier) == address(verifier_)) delete verifier;
        emit Allowed(verifier_, isAllowed_);
    }

    /// The operator calls this when an outcome's `key` is not that of the one before. It is the verifier's `keyDigest()`.
    function changeVerifier(ITuttiVerifier verifier_) external {
        if (msg.sender != operator) revert NotOperator();
        if (!isAllowed[verifier_]) revert NotAllowed();
        verifier = verifier_;
        emit VerifierChanged(verifier_, lastBatchId);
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
        if (msg.sender != operator) revert NotOperator();
        if (address(verifier) == address(0)) revert NotAllowed();
        if (batchId <= lastBatchId) revert IdMustRise(lastBatchId);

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

/// For keys without blobs. The chain learns that valid payments led to the new root, but not which.
contract Settlement is SettlementBase {
    constructor(ITuttiVerifier verifier_, address operator_, uint256 root_, uint256 paymentsHash_)
        SettlementBase(verifier_, operator_, root_, paymentsHash_)
    {}

    function settle(uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, bytes calldata proof) external {
        advance(batchId, newRoot, newPaymentsHash, new uint256[](4), proof);
    }
}

/// For keys made with `--blobs`. It settles a batch only in a transaction whose blobs are exactly that batch's payments,
/// so anyone can rebuild the state. docs/building/blobs.md says why that is sound.
contract BlobSettlement is SettlementBase {
    /// The modulus of BLS12-381's scalar field, which is both the circuit's and the blobs'.
    uint256 private constant R = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;
    uint256 private constant WORDS_PER_BLOB_LOG2 = 12;
    uint256 private constant PAYMENTS_PER_BLOB = 2 << WORDS_PER_BLOB_LOG2;
    /// `tutti payments rebuild` reads no more. Before Osaka a transaction can carry more, and the circuit may have slots
    /// for a few more payments, since it rounds its capacity up to whole slices.
    uint256 private constant BLOBS_MAX = 6;
    /// A blob's value at the point (32 bytes), its commitment (48), and the proof of that value (48).
    uint256 private constant OPENING_BYTES = 128;
    address private constant POINT_EVALUATION = address(0x0a);

    /// The payments need more blobs than a batch may have.
    error TooManyPayments();
    /// The transaction must have just the blobs that the payments need, and an opening for each.
    error WrongBlobCount(uint256 needed);
    /// The opening is not one of that blob, at the point that these blobs and payments hashes give.
    error InvalidOpening(uint256 blob);

    constructor(ITuttiVerifier verifier_, address operator_, uint256 root_, uint256 paymentsHash_)
        SettlementBase(verifier_, operator_, root_, paymentsHash_)
    {}

    /// `payments` is how many the batch has, and `openings` has each blob's opening, one after another.
    /// An empty batch has no blobs, and is settled by an ordinary transaction.
    function settle(
        uint64 batchId,
        uint256 newRoot,
        uint256 newPaymentsHash,
        uint32 payments,
        bytes calldata openings,
        bytes calldata proof
    ) external {
        uint256 blobs = (payments + PAYMENTS_PER_BLOB - 1) / PAYMENTS_PER_BLOB;
        if (blobs > BLOBS_MAX) revert TooManyPayments();
        bool hasJustThose = blobhash(blobs) == 0 && (blobs == 0 || blobhash(blobs - 1) != 0);
        if (!hasJustThose || openings.length != blobs * OPENING_BYTES) revert WrongBlobCount(blobs);

        uint256[] memory publicInputs = new uint256[](7);
        publicInputs[4] = drawPoint(newPaymentsHash, blobs);
        publicInputs[5] = evaluate(publicInputs[4], openings);
        publicInputs[6] = payments;
        advance(batchId, newRoot, newPaymentsHash, publicInputs, proof);
    }

    /// The payments hashes fix the payments that were proven, and the blobs' hashes fix those that were published.
    /// So nobody can choose either once the point is known.
    function drawPoint(uint256 newPaymentsHash, uint256 blobs) private view returns (uint256) {
        bytes32[] memory blobHashes = new bytes32[](blobs);
        for (uint256 blob = 0; blob < blobs; blob++) {
            blobHashes[blob] = blobhash(blob);
        }
        return uint256(keccak256(abi.encodePacked(paymentsHash, newPaymentsHash, blobHashes))) % R;
    }

    /// The value at `point` of the polynomial whose coefficients are the first blob's, then the second's, and so on.
    function evaluate(uint256 point, bytes calldata openings) private view returns (uint256 sum) {
        uint256 shift = point;
        for (uint256 k = 0; k < WORDS_PER_BLOB_LOG2; k++) {
            shift = mulmod(shift, shift, R);
        }
        uint256 weight = 1;
        for (uint256 blob = 0; blob < openings.length / OPENING_BYTES; blob++) {
            bytes calldata opening = openings[blob * OPENING_BYTES:][:OPENING_BYTES];
            sum = addmod(sum, mulmod(weight, open(blob, point, opening), R), R);
            weight = mulmod(weight, shift, R);
        }
    }

    /// One blob's value at `point`. The precompile refuses a value that is not reduced.
    function open(uint256 blob, uint256 point, bytes calldata opening) private view returns (uint256) {
        (bool ok, bytes memory output) = POINT_EVALUATION.staticcall(abi.encodePacked(blobhash(blob), point, opening));
        // On a chain with no such precompile, the call succeeds and returns nothing.
        if (!ok || keccak256(output) != keccak256(abi.encode(1 << WORDS_PER_BLOB_LOG2, R))) revert InvalidOpening(blob);
        return uint256(bytes32(opening));
    }
}
