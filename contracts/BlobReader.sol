// SPDX-License-Identifier: MIT
pragma solidity ^0.8.25;

/// Reads the transaction's blobs as one polynomial, whose value at a point a proof can be compared with.
abstract contract BlobReader {
    /// The modulus of BLS12-381's scalar field, which is both the circuit's and the blobs'.
    uint256 internal constant R = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;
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

    /// The versioned hashes of the transaction's blobs, which must be just as many as the payments need.
    function blobHashes(uint32 payments, bytes calldata openings) internal view returns (bytes32[] memory hashes) {
        uint256 blobs = (payments + PAYMENTS_PER_BLOB - 1) / PAYMENTS_PER_BLOB;
        if (blobs > BLOBS_MAX) revert TooManyPayments();
        bool hasJustThose = blobhash(blobs) == 0 && (blobs == 0 || blobhash(blobs - 1) != 0);
        if (!hasJustThose || openings.length != blobs * OPENING_BYTES) revert WrongBlobCount(blobs);
        hashes = new bytes32[](blobs);
        for (uint256 blob = 0; blob < blobs; blob++) {
            hashes[blob] = blobhash(blob);
        }
    }

    /// The value at `point` of the polynomial whose coefficients are the first blob's, then the second's, and so on.
    function evaluate(uint256 point, bytes calldata openings) internal view returns (uint256 sum) {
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
