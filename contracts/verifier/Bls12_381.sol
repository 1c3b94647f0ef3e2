/// BLS12-381, through the precompiles of EIP-2537. They refuse any point that is not canonical and in the subgroup.
library Curve {
    /// The order of G1, and the generator of its units.
    uint256 internal constant R = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;
    uint256 internal constant U = 7;
    uint256 internal constant U_SQUARED = 49;
    uint256 internal constant POINT_BYTES = 128;
    bytes internal constant G1 =
        hex"0000000000000000000000000000000017f1d3a73197d7942695638c4fa9ac0f"
        hex"c3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
        hex"0000000000000000000000000000000008b3f481e3aaa0f1a09e30ed741d8ae4"
        hex"fcf5e095d5d00af600db18cb2c04b3edd03cc744a2888ae40caa232946c5e7e1";
    bytes internal constant G2 =
        hex"00000000000000000000000000000000024aa2b2f08f0a91260805272dc51051"
        hex"c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"0000000000000000000000000000000013e02b6052719f607dacd3a088274f65"
        hex"596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"000000000000000000000000000000000ce5d527727d6e118cc9cdc6da2e351a"
        hex"adfd9baa8cbdd3a76d429a695160d12c923ac9cc3baca289e193548608b82801"
        hex"000000000000000000000000000000000606c4a02ea734cc32acd2b02bc28b99"
        hex"cb3e287e85a763af267492ab572e99ab3f370d275cec1da1aaa9075ff05f79be";

    uint256 private constant MSM = 0x0c;
    address internal constant PAIRING = address(0x0f);

    /// Writes at `sum` the total of weights[i] * points[i], for `from` <= i < `to`. `points` is an address too.
    function combine(uint256 sum, uint256 points, uint256[POINTS] memory weights, uint256 from, uint256 to)
        internal
        view
    {
        bool ok;
        assembly ("memory-safe") {
            let terms := mload(0x40)
            let end := terms
            for { let i := from } lt(i, to) { i := add(i, 1) } {
                mcopy(end, add(points, shl(7, i)), 128)
                mstore(add(end, 128), mload(add(weights, shl(5, i))))
                end := add(end, 160)
            }
            ok := staticcall(gas(), MSM, terms, sub(end, terms), sum, 128)
            // On a chain without the precompile the call succeeds, and returns nothing.
            ok := and(ok, eq(returndatasize(), 128))
        }
        if (!ok) revert PrecompileFailed();
    }
}
