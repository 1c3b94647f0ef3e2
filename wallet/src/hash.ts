// The circuit's hash: H(left, right) = Poseidon2(left, right)[0] + left, of width 2.

import { grainGenConstants } from "@noble/curves/abstract/poseidon.js";
import { jubjub } from "@noble/curves/misc.js";

/** The circuit's field, in which Jubjub's points have their coordinates. */
const { Fp } = jubjub.Point;
const FULL_ROUNDS = 8;
const PARTIAL_ROUNDS = 56;

/** The generator is Poseidon's, but a partial round draws only one constant. */
const CONSTANTS = grainGenConstants({
  Fp,
  t: 2,
  roundsFull: FULL_ROUNDS,
  roundsPartial: PARTIAL_ROUNDS,
}).roundConstants.flat();

export function hash(left: bigint, right: bigint): bigint {
  const constants = CONSTANTS.values();
  const sbox = (lane: bigint) => Fp.create((lane + (constants.next().value as bigint)) ** 5n);
  let [a, b] = mix(left, right, 2n);
  for (let round = 0; round < FULL_ROUNDS + PARTIAL_ROUNDS; round++) {
    const isFull = round < FULL_ROUNDS / 2 || round >= FULL_ROUNDS / 2 + PARTIAL_ROUNDS;
    [a, b] = isFull ? mix(sbox(a), sbox(b), 2n) : mix(sbox(a), b, 3n);
  }
  return Fp.add(a, left);
}

/** Multiplies by the matrix [[2, 1], [1, corner]]. */
function mix(a: bigint, b: bigint, corner: bigint): [bigint, bigint] {
  return [Fp.create(2n * a + b), Fp.create(a + corner * b)];
}
