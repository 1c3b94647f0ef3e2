// A rollup key, and how it follows from its owner's Ethereum signature.

import { jubjub } from "@noble/curves/misc.js";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { bytesToNumberBE, concatBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { type Address, type Hex, hexToBytes, verifyTypedData } from "viem";

import { Problem } from "./problem.js";

/** `x` is public: it is what the contract and the state know as the account's key. */
export interface Key {
  readonly secret: bigint;
  readonly x: bigint;
}

export interface Derivation {
  readonly chainId: number;
  readonly contract: Address;
  /** It is 0 at first. A user raises it after a leak. */
  readonly number: number;
}

/** An Ethereum account that signs EIP-712 messages, such as one of viem's. */
export interface TypedDataSigner {
  readonly address: Address;
  signTypedData(request: ReturnType<typeof requestOf>): Promise<Hex>;
}

/** The signer's answer is not the account's own ECDSA signature, so others may know it or guess it. */
export class GuessableSignature extends Problem {}

/**
 * Asks for a signature, and hashes it in its usual form. Whoever sees that signature has the key.
 *
 * Some signers answer differently each time. So call this twice before a sign-up, and use a random secret if the keys differ.
 */
export async function deriveKey(signer: TypedDataSigner, derivation: Derivation): Promise<Key> {
  return (await deriveKeys(signer, derivation)).usual;
}

/**
 * A signature has four forms: v is 27 or 28, or else 0 or 1, and s is low or high. `usual` is the key from the first of each.
 * An account may have been opened with any form's, so `all` has the four keys, and first the one of the signer's own form.
 */
export async function deriveKeys(signer: TypedDataSigner, derivation: Derivation): Promise<{ usual: Key; all: Key[] }> {
  const request = requestOf(derivation);
  const signature = await signer.signTypedData(request);
  if (!(await verifyTypedData({ ...request, address: signer.address, signature }).catch(() => false))) {
    throw new GuessableSignature(`the signer's answer is no signature by ${signer.address}, so no key follows from it`);
  }
  const bytes = hexToBytes(signature);
  const [r, s, v] = [bytes.subarray(0, 32), bytesToNumberBE(bytes.subarray(32, 64)), bytes[64] as number];
  const { ORDER } = secp256k1.Point.Fn;
  const [lowS, parity] = s > ORDER / 2n ? [ORDER - s, 1 - (v % 27)] : [s, v % 27];
  const keyFrom = (s: bigint, v: number) => keyOf(secretOf(concatBytes(r, numberToBytesBE(s, 32), Uint8Array.of(v))));
  const [own, usual] = [keyFrom(s, v), keyFrom(lowS, 27 + parity)];
  const forms = [usual, keyFrom(lowS, parity), keyFrom(ORDER - lowS, 28 - parity), keyFrom(ORDER - lowS, 1 - parity)];
  return { usual, all: [own, ...forms.filter(({ x }) => x !== own.x)] };
}

/** The secret must be from 1 to the subgroup's order less 1. */
export function keyOf(secret: bigint): Key {
  return { secret, x: jubjub.Point.BASE.multiply(secret).x };
}

/** The SHA-512 of the bytes, modulo the subgroup's order. */
export function secretOf(bytes: Uint8Array): bigint {
  return jubjub.Point.Fn.create(bytesToNumberBE(sha512(bytes)));
}

/** Any change to this changes every user's key. */
function requestOf({ chainId, contract, number }: Derivation) {
  return {
    domain: { name: "Tutti", version: "1", chainId, verifyingContract: contract },
    types: {
      RollupKey: [
        { name: "warning", type: "string" },
        { name: "number", type: "uint32" },
      ],
    },
    primaryType: "RollupKey",
    message: { warning: "Whoever gets this signature can spend your balance in this rollup.", number },
  } as const;
}
