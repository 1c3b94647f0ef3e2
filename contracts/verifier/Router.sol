/// The addresses are not those of this file's verifiers, in their order.
error WrongVerifiers();
/// The proof does not start with the digest of one of the sizes' keys.
error UnknownKey();

/// Stands for all the sizes of one set of keys, wherever one verifier would. Every size proves the same statement, so a
/// proof under any of them will do. Nobody can change the list.
contract TuttiRouter {
    TuttiSizeVerifier[] private list;
    mapping(bytes32 keyDigest => TuttiSizeVerifier) public verifierOf;

    /// Takes TuttiVerifier0, TuttiVerifier1 and so on. A contract can claim any digest, so deploy those yourself.
    constructor(TuttiSizeVerifier[] memory verifiers_) {
        bytes memory digests;
        for (uint256 size = 0; size < verifiers_.length; size++) {
            bytes32 digest = verifiers_[size].keyDigest();
            verifierOf[digest] = verifiers_[size];
            digests = bytes.concat(digests, digest);
        }
        if (keccak256(digests) != keccak256(KEY_DIGESTS)) revert WrongVerifiers();
        list = verifiers_;
    }

    /// Each size's verifier, the smallest first.
    function verifiers() external view returns (TuttiSizeVerifier[] memory) {
        return list;
    }

    /// As a verifier's `verify`. `keyAndProof` is the 32 bytes of the outcome's `key`, and then its proof.
    function verify(uint64 batchId, uint256[] calldata publicInputs, bytes calldata keyAndProof) external view {
        TuttiSizeVerifier verifier = verifierOf[bytes32(keyAndProof)];
        if (address(verifier) == address(0)) revert UnknownKey();
        verifier.verify(batchId, publicInputs, keyAndProof[32:]);
    }
}
