/// BN254, through the precompiles of EIP-196 and EIP-197. They refuse any point that is not valid and canonical.
library Curve {
    /// The order of G1, and the generator of its units.
    uint256 internal constant R = 0x30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001;
    uint256 internal constant U = 5;
    uint256 internal constant U_SQUARED = 25;
    uint256 internal constant POINT_BYTES = 64;
    bytes internal constant G1 =
        hex"0000000000000000000000000000000000000000000000000000000000000001"
        hex"0000000000000000000000000000000000000000000000000000000000000002";
    bytes internal constant G2 =
        hex"198e9393920d483a7260bfb731fb5d25f1aa493335a9e71297e485b7aef312c2"
        hex"1800deef121f1e76426a00665e5c4479674322d4f75edadd46debd5cd992f6ed"
        hex"090689d0585ff075ec9e99ad690c3395bc4b313370b38ef355acdadcd122975b"
        hex"12c85ea5db8c6deb4aab71808dcb408fe3d1e7690c43d37b4ce6cc0166fa7daa";

    uint256 private constant P = 0x30644e72e131a029b85045b68181585d97816a916871ca8d3c208c16d87cfd47;
    uint256 private constant ADD = 0x06;
    uint256 private constant MULTIPLY = 0x07;
    address internal constant PAIRING = address(0x08);

    /// Writes at `sum` the total of weights[i] * points[i], for `from` <= i < `to`. `points` is an address too.
    function combine(uint256 sum, uint256 points, uint256[POINTS] memory weights, uint256 from, uint256 to)
        internal
        view
    {
        bool ok = true;
        assembly ("memory-safe") {
            // Scratch space: the total so far, then a term's point, then its weight.
            let total := mload(0x40)
            let term := add(total, 64)
            points := add(points, shl(6, from))
            from := add(weights, shl(5, from))
            to := add(weights, shl(5, to))

            // A first weight of 1 or -1 needs no multiplication. The addition that follows checks the point.
            mcopy(total, points, 64)
            let y := mload(add(total, 32))
            mstore(term, mload(from))
            if and(eq(mload(term), sub(R, 1)), and(gt(y, 0), lt(y, P))) {
                mstore(add(total, 32), sub(P, y))
                mstore(term, 1)
            }
            if xor(mload(term), 1) { ok := staticcall(gas(), MULTIPLY, total, 96, total, 64) }

            for { from := add(from, 32) } lt(from, to) { from := add(from, 32) } {
                points := add(points, 64)
                mcopy(term, points, 64)
                mstore(add(term, 64), mload(from))
                ok := and(staticcall(gas(), MULTIPLY, term, 96, term, 64), ok)
                ok := and(staticcall(gas(), ADD, total, 128, total, 64), ok)
            }
            mcopy(sum, total, 64)
        }
        if (!ok) revert PrecompileFailed();
    }
}
