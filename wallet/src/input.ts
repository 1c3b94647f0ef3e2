// What a user types. No error repeats it, since a slip can paste a secret anywhere.

import { type Address, formatUnits, getAddress, isAddress, parseUnits, zeroAddress } from "viem";

import { AMOUNT_BITS, FEE_BITS, FEE_UNIT_GWEI, INDEX_BITS } from "./operation.js";
import { Problem } from "./problem.js";

/** A gwei is the ninth decimal of an ether. */
const DECIMALS = 9;

export interface Recipient {
  index: number;
  owner: Address;
}

/** Gives gwei, and never rounds. */
export function parseAmount(text: string, name = "the amount"): bigint {
  const decimals = /^(?:\d+|\d*\.(\d+))$/.exec(text.trim());
  if (!decimals) throw new Problem(`${name} must be a number of ether such as 0.1, with no comma, sign or unit`);
  if (/[1-9]/.test(decimals[1]?.slice(DECIMALS) ?? "")) {
    throw new Problem(`${name} may have at most ${DECIMALS} decimals, since the rollup counts whole gwei`);
  }
  const gwei = parseUnits(text.trim(), DECIMALS);
  if (gwei >> BigInt(AMOUNT_BITS)) throw new Problem(`${name} is more than a rollup can hold; give it in ether`);
  return gwei;
}

/** Gives tens of gwei. */
export function parseFee(text: string): number {
  const gwei = parseAmount(text, "--fee");
  const most = (2n ** BigInt(FEE_BITS) - 1n) * FEE_UNIT_GWEI;
  if (gwei > most || gwei % FEE_UNIT_GWEI !== 0n) {
    throw new Problem(`--fee must be a multiple of ${ether(FEE_UNIT_GWEI)}, and at most ${ether(most)}`);
  }
  return Number(gwei / FEE_UNIT_GWEI);
}

export function ether(gwei: bigint): string {
  return `${formatUnits(gwei, DECIMALS)} ether`;
}

export function parseRecipient(text: string): Recipient {
  const [index, owner, ...rest] = text.split(":");
  if (index === undefined || owner === undefined || rest.length > 0) {
    throw new Problem("write the recipient as INDEX:OWNER, as their `tutti-wallet balance` shows it");
  }
  return {
    index: parseWhole(index, "the recipient's index", INDEX_BITS),
    owner: parseAddress(owner, "the recipient's owner"),
  };
}

/** The zero address is refused. The contract gives it as the owner of every index that has none. */
export function parseAddress(text: string, name: string): Address {
  const address = text.trim();
  if (!isAddress(address, { strict: false }) || address === zeroAddress) {
    throw new Problem(`${name} must be an address: 0x and 40 hex digits, not all of them 0`);
  }
  if (!isAddress(address)) throw new Problem(`${name} has a wrong checksum; copy the address again`);
  return getAddress(address);
}

export function parseWhole(text: string, name: string, bits: number): number {
  if (!/^\d+$/.test(text.trim()) || Number(text) >= 2 ** bits) {
    throw new Problem(`${name} must be a whole number below 2^${bits}`);
  }
  return Number(text);
}

/** A state of the rollup, as `fetch` prints it. */
export function parseCheckpoint(text: string): string {
  if (!/^0x[0-9a-f]{64},0x[0-9a-f]{64}$/i.test(text.trim())) {
    throw new Problem("--after must be ROOT,PAYMENTS_HASH, each as 0x and 64 hex digits");
  }
  return text.trim().toLowerCase();
}

export function parseUrl(text: string, name: string): URL {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (url?.protocol !== "http:" && url?.protocol !== "https:") {
    throw new Problem(`${name} must be a URL that starts with https:// or http://`);
  }
  return url;
}
