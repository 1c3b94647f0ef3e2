// Records, and the signatures of payments and withdrawals.
//
//     record    from + 2^24·to + 2^48·amount + 2^106·fee + 2^124·kind
//     message   record + 2^127·nonce + 2^159·domain
//     S·B8 = R8 + 8h·A,   where h = H(H(R8x, Ax), message)

import { jubjub } from "@noble/curves/misc.js";
import { asciiToBytes, concatBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { type Address, encodeAbiParameters, keccak256, parseAbiParameters } from "viem";

import { hash } from "./hash.js";
import { keyOf, secretOf } from "./keys.js";

export const INDEX_BITS = 24;
export const AMOUNT_BITS = 58;
export const FEE_BITS = 18;
export const NONCE_BITS = 32;
/** What a fee counts. */
export const FEE_UNIT_GWEI = 10n;
const KIND_BITS = 3;
const DOMAIN_BITS = 95;

/** In the order of their numbers, which start at 1. */
const KINDS = ["payment", "withdrawal", "exit", "deposit", "sign-up"] as const;
export type Kind = (typeof KINDS)[number];

/** Names the scheme. One R8 under two schemes' challenges would give the secret away. */
const R8_CONTEXT = asciiToBytes("tutti/v1/rollup/nonce");

/** `amount` is in gwei, and `fee` in tens of gwei. */
export type Operation = { from: number; amount: bigint; fee: number; nonce: number } & (
  | { kind: "payment"; to: number }
  | { kind: "withdrawal" }
);

/** As JSON, this is the body of the sequencer's `POST /operations`. */
export interface SignedOperation {
  kind: Operation["kind"];
  from: number;
  to?: number;
  amount: string;
  fee: number;
  nonce: number;
  signature: { R8: [string, string]; S: string };
}

/** Throws a `RangeError` if a number does not fit its field. The same arguments always give the same signature. */
export function sign(secret: bigint, domain: bigint, operation: Operation): SignedOperation {
  const { kind, from, amount, fee, nonce } = operation;
  const to = operation.kind === "payment" ? { to: operation.to } : {};
  const { r8, s } = signMessage(secret, messageOf(domain, operation));
  return { kind, from, ...to, amount: `${amount}`, fee, nonce, signature: { R8: [`${r8.x}`, `${r8.y}`], S: `${s}` } };
}

/** What signatures name, so that none counts on another contract or chain. */
export function domainOf(chainId: number, contract: Address): bigint {
  const encoded = encodeAbiParameters(parseAbiParameters("uint256, address"), [BigInt(chainId), contract]);
  return BigInt.asUintN(DOMAIN_BITS, BigInt(keccak256(encoded)));
}

export function messageOf(domain: bigint, operation: Operation): bigint {
  if (operation.kind !== "payment" && operation.kind !== "withdrawal") {
    throw new RangeError("only payments and withdrawals are signed");
  }
  const fields: [string, number | bigint, number][] = [
    ["from", operation.from, INDEX_BITS],
    ["to", operation.kind === "payment" ? operation.to : operation.from, INDEX_BITS],
    ["amount", operation.amount, AMOUNT_BITS],
    ["fee", operation.fee, FEE_BITS],
    ["kind", KINDS.indexOf(operation.kind) + 1, KIND_BITS],
    ["nonce", operation.nonce, NONCE_BITS],
    ["domain", domain, DOMAIN_BITS],
  ];
  return fields.reduceRight((above, [name, value, bits]) => {
    // The fields touch, so a number that is too large would sign another operation.
    if (BigInt.asUintN(bits, BigInt(value)) !== BigInt(value)) throw new RangeError(`${name} must fit ${bits} bits`);
    return (above << BigInt(bits)) | BigInt(value);
  }, 0n);
}

export function signMessage(secret: bigint, message: bigint): { r8: { x: bigint; y: bigint }; s: bigint } {
  const r = secretOf(concatBytes(R8_CONTEXT, numberToBytesBE(secret, 32), numberToBytesBE(message, 32)));
  const r8 = jubjub.Point.BASE.multiply(r).toAffine();
  const h = hash(hash(r8.x, keyOf(secret).x), message);
  return { r8, s: jubjub.Point.Fn.create(r + 8n * h * secret) };
}

/** What a record in the contract's queue asks for. */
export function readRecord(record: bigint): { kind: Kind | undefined; index: number; amount: bigint } {
  const field = (shift: number, bits: number) => BigInt.asUintN(bits, record >> BigInt(shift));
  return {
    kind: KINDS[Number(field(2 * INDEX_BITS + AMOUNT_BITS + FEE_BITS, KIND_BITS)) - 1],
    index: Number(field(0, INDEX_BITS)),
    amount: field(2 * INDEX_BITS, AMOUNT_BITS),
  };
}
