/// A point is invalid, the call ran out of gas, or this chain lacks the curve's precompiles.
error PrecompileFailed();
/// The proof has the wrong length, or a scalar in it is not reduced.
error MalformedProof();
/// The public inputs are too many or too few, or one is not reduced.
error MalformedInputs();
/// The proof is not one of this batch id and these public inputs.
error InvalidProof();

// Every point that the check combines, by its place. AT_X is the first sum, which the second takes as a term. The order
// makes each of the three sums a range, with any weight of 1 or -1 first.
uint256 constant QK = 0;
uint256 constant QA = 1;
uint256 constant QB = 2;
uint256 constant QC = 3;
uint256 constant QM = 4;
uint256 constant QA5 = 5;
uint256 constant QB5 = 6;
uint256 constant SA = 7;
uint256 constant SB = 8;
uint256 constant SC = 9;
uint256 constant A = 10;
uint256 constant B = 11;
uint256 constant C = 12;
uint256 constant H0 = 13;
uint256 constant HY = 18;
uint256 constant Z = 19;
uint256 constant W = 20;
uint256 constant PI_X = 21;
uint256 constant GENERATOR = 22;
uint256 constant AT_X = 23;
uint256 constant PI_Y = 24;
uint256 constant PI_W = 25;
uint256 constant POINTS = 26;

/// Verifies Tutti proofs, version 1, for the one circuit that KEY describes. Equation numbers are those of SPEC.md.
/// The weights are those of F negated, which lets the pairing take the openings as they are.
contract TuttiVerifier {
    // Not a constant, which the compiler would copy from the code at each use, for more gas.
    uint256 private immutable R = Curve.R;
    uint256 private constant POINT = Curve.POINT_BYTES;
    uint256 private constant KEY_G1_AT = 96;
    uint256 private constant KEY_G2_AT = KEY_G1_AT + 10 * POINT;
    uint256 private constant EVALUATIONS_AT = 11 * POINT;
    uint256 private constant OPENINGS_AT = EVALUATIONS_AT + 8 * 32;
    uint256 private constant PROOF_BYTES = OPENINGS_AT + 3 * POINT;

    /// keccak256("tutti/v1/key" || KEY): compare it with the key that you trust.
    bytes32 public immutable keyDigest;
    uint256 public immutable publicInputCount;
    uint256 private immutable rowsLog2;
    uint256 private immutable slicesLog2;
    uint256 private immutable omega;
    uint256 private immutable omegaInverse;
    uint256 private immutable mu;
    uint256 private immutable delta;

    struct Challenges {
        uint256 eta;
        uint256 gamma;
        uint256 lambda;
        uint256 alpha;
        uint256 beta;
        uint256 nu;
        uint256 t;
    }

    /// (4), in the proof's order.
    struct Evaluations {
        uint256 a;
        uint256 b;
        uint256 c;
        uint256 sa;
        uint256 sb;
        uint256 zNext;
        uint256 w;
        uint256 wNext;
    }

    /// What the verifier evaluates by itself at (beta, alpha).
    struct Domain {
        uint256 alphaT; // alpha^T
        uint256 betaM; // beta^M
        uint256 firstRow; // L_0(alpha)
        uint256 lastRow; // L_(T-1)(alpha)
        uint256 firstSlice; // R_0(beta)
        uint256 inputs; // the sum of x_k * L_k(alpha)
    }

    constructor() {
        (rowsLog2, slicesLog2, publicInputCount) = abi.decode(KEY, (uint256, uint256, uint256));
        keyDigest = keccak256(bytes.concat("tutti/v1/key", KEY));
        omega = power(Curve.U, (R - 1) >> rowsLog2);
        omegaInverse = power(omega, R - 2);
        mu = power(Curve.U, (R - 1) >> slicesLog2);
        delta = uint256(keccak256("tutti/v1/delta")) % R;
    }

    /// Returns if the proof is valid for exactly this batch id and these inputs, and reverts otherwise.
    function verify(uint64 batchId, uint256[] calldata publicInputs, bytes calldata proof) external view {
        unchecked {
            if (proof.length != PROOF_BYTES) revert MalformedProof();
        }
        if (publicInputs.length != publicInputCount) revert MalformedInputs();
        Evaluations memory e = evaluations(proof);
        Challenges memory ch = challenges(batchId, publicInputs, proof);
        Domain memory d = domain(ch, publicInputs);
        checkOpenings(proof, linearise(e, ch, d), e, ch);
    }

    function evaluations(bytes calldata proof) private view returns (Evaluations memory e) {
        unchecked {
            uint256 start = EVALUATIONS_AT;
            assembly ("memory-safe") {
                calldatacopy(e, add(proof.offset, start), 256)
            }
        }
        bool reduced = e.a < R && e.b < R && e.c < R && e.sa < R && e.sb < R && e.zNext < R && e.w < R && e.wNext < R;
        if (!reduced) revert MalformedProof();
    }

    function challenges(uint64 batchId, uint256[] calldata publicInputs, bytes calldata proof)
        private
        view
        returns (Challenges memory ch)
    {
        unchecked {
            bytes32 state = keccak256(abi.encodePacked(keyDigest, uint256(batchId), publicInputs));
            ch.eta = uint256(state = absorb(state, proof, 0, 3 * POINT)) % R;
            ch.gamma = uint256(state = absorb(state, proof, 0, 0)) % R;
            ch.lambda = uint256(state = absorb(state, proof, 3 * POINT, 2 * POINT)) % R;
            ch.alpha = uint256(state = absorb(state, proof, 5 * POINT, 5 * POINT)) % R;
            ch.beta = uint256(state = absorb(state, proof, 10 * POINT, POINT)) % R;
            ch.nu = uint256(state = absorb(state, proof, EVALUATIONS_AT, 8 * 32)) % R;
            ch.t = uint256(absorb(state, proof, OPENINGS_AT, 3 * POINT)) % R;
        }
    }

    /// keccak256(state || proof[start:start + length]).
    function absorb(bytes32 state, bytes calldata proof, uint256 start, uint256 length)
        private
        pure
        returns (bytes32 next)
    {
        assembly ("memory-safe") {
            let scratch := mload(0x40)
            mstore(scratch, state)
            calldatacopy(add(scratch, 32), add(proof.offset, start), length)
            next := keccak256(scratch, add(length, 32))
        }
    }

    /// L_k(alpha) = omega^k * (alpha^T - 1) / (T * (alpha - omega^k)), and R_0(beta) likewise, with one inversion.
    function domain(Challenges memory ch, uint256[] calldata publicInputs) private view returns (Domain memory d) {
        d.alphaT = squareRepeatedly(ch.alpha, rowsLog2);
        d.betaM = squareRepeatedly(ch.beta, slicesLog2);
        if (d.alphaT == 1 || d.betaM == 1) revert InvalidProof();

        (uint256 sum, uint256 belowSum) = inputsFraction(ch.alpha, publicInputs);
        uint256 belowFirst = minus(ch.alpha, 1);
        uint256 belowLast = minus(ch.alpha, omegaInverse);
        uint256 belowSlice = mulmod(minus(ch.beta, 1), 1 << slicesLog2, R);
        uint256 belowRows = mulmod(mulmod(belowFirst, belowLast, R), mulmod(belowSum, 1 << rowsLog2, R), R);
        uint256 inverse = power(mulmod(belowRows, belowSlice, R), R - 2);

        d.firstSlice = mulmod(minus(d.betaM, 1), mulmod(inverse, belowRows, R), R);
        uint256 scale = mulmod(minus(d.alphaT, 1), mulmod(inverse, belowSlice, R), R);
        d.inputs = mulmod(mulmod(scale, sum, R), mulmod(belowFirst, belowLast, R), R);
        scale = mulmod(scale, belowSum, R);
        d.firstRow = mulmod(scale, belowLast, R);
        d.lastRow = mulmod(mulmod(scale, belowFirst, R), omegaInverse, R);
    }

    /// The sum of x_k * omega^k / (alpha - omega^k), as a fraction.
    function inputsFraction(uint256 alpha, uint256[] calldata publicInputs)
        private
        view
        returns (uint256 above, uint256 below)
    {
        below = 1;
        uint256 root = 1;
        for (uint256 k = 0; k < publicInputs.length; k++) {
            uint256 x = publicInputs[k];
            if (x >= R) revert MalformedInputs();
            uint256 gap = minus(alpha, root);
            above = addmod(mulmod(above, gap, R), mulmod(mulmod(x, root, R), below, R), R);
            below = mulmod(below, gap, R);
            root = mulmod(root, omega, R);
        }
    }

    /// The weights of v - F, by (5) and (6). R - x is R when x is 0, which the precompiles read as 0.
    function linearise(Evaluations memory e, Challenges memory ch, Domain memory d)
        private
        view
        returns (uint256[POINTS] memory weights)
    {
        unchecked {
            weights[QA] = R - e.a;
            weights[QB] = R - e.b;
            weights[QC] = R - e.c;
            weights[QM] = R - mulmod(e.a, e.b, R);
            weights[QA5] = R - fifthPower(e.a);
            weights[QB5] = R - fifthPower(e.b);
            weights[QK] = R - 1;

            uint256 weight = minus(d.alphaT, 1);
            for (uint256 k = H0; k < HY; k++) {
                weights[k] = weight;
                weight = mulmod(weight, d.alphaT, R);
            }
            weights[HY] = minus(d.betaM, 1);

            uint256 v = mulmod(d.firstSlice, d.inputs, R);
            v = addmod(v, weighCopies(weights, e, ch, d), R);
            weights[GENERATOR] = addmod(v, weighEvaluations(weights, e, ch.nu), R);
        }
    }

    /// Sets the weights of the terms in lambda, and returns their part of v.
    function weighCopies(uint256[POINTS] memory weights, Evaluations memory e, Challenges memory ch, Domain memory d)
        private
        view
        returns (uint256 v)
    {
        uint256 shift = mulmod(delta, ch.beta, R);
        uint256 f = mulmod(ch.lambda, factor(e.a, addmod(ch.alpha, shift, R), ch), R);
        f = mulmod(f, factor(e.b, addmod(mulmod(Curve.U, ch.alpha, R), shift, R), ch), R);
        f = mulmod(f, factor(e.c, addmod(mulmod(Curve.U_SQUARED, ch.alpha, R), shift, R), ch), R);

        uint256 g = mulmod(ch.lambda, addmod(e.zNext, mulmod(d.lastRow, minus(e.wNext, e.w), R), R), R);
        g = mulmod(g, mulmod(factor(e.a, e.sa, ch), factor(e.b, e.sb, ch), R), R);

        uint256 lambda2 = mulmod(ch.lambda, ch.lambda, R);
        uint256 start = mulmod(lambda2, d.firstRow, R);
        weights[Z] = minus(0, addmod(f, start, R));
        weights[SC] = mulmod(g, ch.eta, R);

        v = addmod(mulmod(g, addmod(e.c, ch.gamma, R), R), mulmod(start, e.w, R), R);
        v = minus(v, mulmod(mulmod(lambda2, ch.lambda, R), mulmod(d.firstSlice, minus(e.w, 1), R), R));
    }

    /// One factor of f or g in (2).
    function factor(uint256 wire, uint256 label, Challenges memory ch) private view returns (uint256) {
        return addmod(addmod(wire, mulmod(ch.eta, label, R), R), ch.gamma, R);
    }

    /// Sets the weights of the terms in nu, and returns their part of v.
    function weighEvaluations(uint256[POINTS] memory weights, Evaluations memory e, uint256 nu)
        private
        view
        returns (uint256 v)
    {
        weights[A] = minus(0, nu);
        weights[B] = mulmod(weights[A], nu, R);
        weights[C] = mulmod(weights[B], nu, R);
        weights[SA] = mulmod(weights[C], nu, R);
        weights[SB] = mulmod(weights[SA], nu, R);
        weights[W] = mulmod(weights[SB], nu, R);
        v = mulmod(e.w, nu, R);
        v = mulmod(addmod(v, e.sb, R), nu, R);
        v = mulmod(addmod(v, e.sa, R), nu, R);
        v = mulmod(addmod(v, e.c, R), nu, R);
        v = mulmod(addmod(v, e.b, R), nu, R);
        v = mulmod(addmod(v, e.a, R), nu, R);
    }

    /// Checks (7) + t * (8), right side minus left, with the terms gathered by their power of X and Y.
    function checkOpenings(
        bytes calldata proof,
        uint256[POINTS] memory weights,
        Evaluations memory e,
        Challenges memory ch
    ) private view {
        unchecked {
            uint256 key = addressOf(KEY);
            uint256 points = gather(key, proof);
            // Four pairs of a G1 point and a G2 point, which is twice as long: for 1, X, X^2 and Y.
            bytes memory input = new bytes(12 * POINT);
            uint256 pairs = addressOf(input);
            copy(pairs + POINT, addressOf(Curve.G2), 2 * POINT);
            copy(pairs + 4 * POINT, key + KEY_G2_AT, 2 * POINT);
            copy(pairs + 7 * POINT, key + KEY_G2_AT + 2 * POINT, 2 * POINT);
            copy(pairs + 10 * POINT, key + KEY_G2_AT + 4 * POINT, 2 * POINT);

            // At X: (v - F) + (z' - Z) - (alpha + omega * alpha) * PiX.
            weights[Z] = minus(weights[Z], 1);
            weights[GENERATOR] = addmod(weights[GENERATOR], e.zNext, R);
            weights[PI_X] = R - mulmod(ch.alpha, omega + 1, R);
            Curve.combine(points + AT_X * POINT, points, weights, QK, AT_X);
            copy(pairs + 3 * POINT, points + AT_X * POINT, POINT);

            weighConstantTerm(weights, e, ch);
            Curve.combine(pairs, points, weights, Z, POINTS);

            // At X^2: PiX. At Y: PiY + t * PiW.
            copy(pairs + 6 * POINT, points + PI_X * POINT, POINT);
            weights[PI_Y] = 1;
            weights[PI_W] = ch.t;
            Curve.combine(pairs + 9 * POINT, points, weights, PI_Y, POINTS);

            if (callForWord(Curve.PAIRING, input) != 1) revert InvalidProof();
        }
    }

    /// With n = omega * alpha, F enters the term at 1 only through the sum at X, so it is combined just once:
    /// -n * atX + (alpha - n) * (Z - z') - n^2 * PiX - beta * PiY - t * (W - w') - t * mu * beta * PiW.
    function weighConstantTerm(uint256[POINTS] memory weights, Evaluations memory e, Challenges memory ch)
        private
        view
    {
        unchecked {
            uint256 minusN = R - mulmod(omega, ch.alpha, R);
            weights[AT_X] = minusN;
            weights[Z] = addmod(ch.alpha, minusN, R);
            weights[PI_X] = R - mulmod(minusN, minusN, R);
            weights[PI_Y] = R - ch.beta;
            weights[W] = R - ch.t;
            weights[PI_W] = R - mulmod(ch.t, mulmod(mu, ch.beta, R), R);
            weights[GENERATOR] = minus(mulmod(ch.t, e.wNext, R), mulmod(weights[Z], e.zNext, R));
        }
    }

    /// Puts the points in their places, and returns the address of the first. Each goes through a precompile, which
    /// checks it.
    function gather(uint256 key, bytes calldata proof) private pure returns (uint256 points) {
        unchecked {
            uint256 sent = addressOf(proof);
            points = addressOf(new bytes(POINTS * POINT));
            copy(points + QA * POINT, key + KEY_G1_AT, 6 * POINT);
            copy(points + QK * POINT, key + KEY_G1_AT + 6 * POINT, POINT);
            copy(points + SA * POINT, key + KEY_G1_AT + 7 * POINT, 3 * POINT);
            copy(points + A * POINT, sent, 3 * POINT);
            copy(points + Z * POINT, sent + 3 * POINT, 2 * POINT);
            copy(points + H0 * POINT, sent + 5 * POINT, 6 * POINT);
            copy(points + PI_X * POINT, sent + OPENINGS_AT, POINT);
            copy(points + PI_Y * POINT, sent + OPENINGS_AT + POINT, 2 * POINT);
            copy(points + GENERATOR * POINT, addressOf(Curve.G1), POINT);
        }
    }

    function addressOf(bytes memory data) private pure returns (uint256 first) {
        assembly ("memory-safe") {
            first := add(data, 32)
        }
    }

    function copy(uint256 to, uint256 from, uint256 length) private pure {
        assembly ("memory-safe") {
            mcopy(to, from, length)
        }
    }

    /// x - y, for y <= R.
    function minus(uint256 x, uint256 y) private view returns (uint256) {
        unchecked {
            return addmod(x, R - y, R);
        }
    }

    function fifthPower(uint256 x) private view returns (uint256) {
        uint256 square = mulmod(x, x, R);
        return mulmod(mulmod(square, square, R), x, R);
    }

    function squareRepeatedly(uint256 x, uint256 times) private view returns (uint256) {
        uint256 r = R;
        assembly ("memory-safe") {
            for {} times { times := sub(times, 1) } { x := mulmod(x, x, r) }
        }
        return x;
    }

    function power(uint256 base, uint256 exponent) private view returns (uint256) {
        return callForWord(address(0x05), abi.encode(32, 32, 32, base, exponent, R));
    }

    function callForWord(address precompile, bytes memory input) private view returns (uint256 word) {
        bool ok;
        assembly ("memory-safe") {
            ok := staticcall(gas(), precompile, add(input, 32), mload(input), 0, 32)
            ok := and(ok, eq(returndatasize(), 32))
            word := mload(0)
        }
        if (!ok) revert PrecompileFailed();
    }
}
