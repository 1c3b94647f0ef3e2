// A rollup key, and how it follows from its owner's Ethereum signature.

import { jubjub } from "@noble/curves/misc.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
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
 * Asks for a signature, and hashes all of it. Whoever sees that signature has the key.
 *
 * Some signers answer differently each time. So call this twice before a sign-up, and use a random secret if the keys differ.
 */
export async function deriveKey(signer: TypedDataSigner, derivation: Derivation): Promise<Key> {
  const request = requestOf(derivation);
  const signature = await signer.signTypedData(request);
  if (!(await verifyTypedData({ ...request, address: signer.address, signature }).catch(() => false))) {
    throw new GuessableSignature(`the signer's answer is no signature by ${signer.address}, so no key follows from it`);
  }
  return keyOf(secretOf(hexToBytes(signature)));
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
