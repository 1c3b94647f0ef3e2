// Follows contracts/Poseidon2.sol in one source.

/// Stands in for a sound verifier. A proof is just what it proves, and `ideal.rs` makes only those of true statements.
abstract contract IdealVerifier {
    error InvalidProof();

    function verify(uint64 batchId, uint256[] calldata publicInputs, bytes calldata proof) external pure {
        if (keccak256(proof) != keccak256(abi.encodePacked(publicInputs, uint256(batchId)))) revert InvalidProof();
    }
}

/// A user that is a contract. When it is paid, it makes its last call once more, or else reverts.
abstract contract Puppet {
    bool private reenters;
    bytes private lastCall;

    function reenter() external {
        reenters = true;
    }

    function act(address target, uint256 value, bytes calldata data) external {
        lastCall = data;
        (bool ok, bytes memory output) = target.call{value: value}(data);
        delete lastCall;
        if (ok) return;
        assembly ("memory-safe") {
            revert(add(output, 32), mload(output))
        }
    }

    receive() external payable {
        require(reenters);
        bytes memory data = lastCall;
        delete lastCall;
        if (data.length == 0) return;
        (bool ok,) = msg.sender.call(data);
        ok;
    }
}

/// All that the tests deploy beside the rollup, in one contract so that solc runs once.
contract Helper is IdealVerifier, Puppet {
    function compress(uint256 left, uint256 right) external pure returns (uint256) {
        return Poseidon2.compress(Poseidon2.TABLE, left, right);
    }
}
