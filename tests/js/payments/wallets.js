// Keys, signatures and Poseidon on each curve, from libraries that know nothing of Tutti.

import { createHash } from "node:crypto";
import { createRequire } from "node:module";
import { jubjub } from "@noble/curves/misc";
import poseidonBls from "poseidon-bls12381";
import poseidonBn from "poseidon-lite";

// Its ES module does not load in Node.
const eddsa = createRequire(import.meta.url)("@zk-kit/eddsa-poseidon");

const bn254 = {
  hash: (left, right) => poseidonBn.poseidon2([left, right]),
  publicKey: eddsa.derivePublicKey,
  sign: eddsa.signMessage,
};

// No wallet library has this scheme on Jubjub, so it is put together from the curve and the hash.
const { BASE } = jubjub.Point;
const ORDER = jubjub.CURVE.n;
const exponent = (text) => BigInt(`0x${createHash("sha512").update(text).digest("hex")}`) % ORDER;
const timesBase = (k) => Object.values(BASE.multiply(k).toAffine());

const bls12_381 = {
  hash: (left, right) => poseidonBls.poseidon2([left, right]),
  publicKey: (secret) => timesBase(exponent(secret)),
  sign(secret, message) {
    const r = exponent(`${secret} signs ${message}`);
    const R8 = timesBase(r);
    const h = poseidonBls.poseidon5([...R8, ...this.publicKey(secret), message]);
    return { R8, S: (r + 8n * h * exponent(secret)) % ORDER };
  },
};

export default { bn254, "bls12-381": bls12_381 };
