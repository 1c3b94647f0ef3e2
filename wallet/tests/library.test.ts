// Keys, signatures and what a user types, with no chain.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";
import { jubjub } from "@noble/curves/misc.js";
import { type Address, type Hex, hexToBytes } from "viem";
import { privateKeyToAccount } from "viem/accounts";

import { REPOSITORY } from "../devnet/programs.js";
import { hash } from "../src/hash.js";
import { deriveKey, domainOf, keyOf, type Operation, type SignedOperation, sign } from "../src/index.js";
import { parseAddress, parseAmount, parseFee, parseRecipient } from "../src/input.js";
import { GuessableSignature, secretOf } from "../src/keys.js";
import { messageOf, readRecord } from "../src/operation.js";
import { programsOf, Shell } from "./support.js";

const VECTORS: {
  hashes: Record<"left" | "right" | "hash", string>[];
  domains: { chain_id: number; contract: Address; domain: string }[];
  signed: (Record<"secret" | "key" | "domain" | "record" | "message", string> & { json: SignedOperation })[];
} = JSON.parse(readFileSync(join(REPOSITORY, "tests/vectors/rollup.json"), "utf8"));

const OWNER = privateKeyToAccount(`0x${"11".repeat(32)}`);
const DERIVATION = { chainId: 1, contract: `0x${"22".repeat(20)}`, number: 0 } as const;
const PAYMENT = { kind: "payment", from: 1, to: 2, amount: 3n, fee: 4, nonce: 5 } as const;

describe("signing", () => {
  it("gives the vectors of Rust and Solidity", () => {
    assert.ok(VECTORS.hashes.length > 0 && VECTORS.domains.length > 0 && VECTORS.signed.length > 0);
    for (const vector of VECTORS.hashes) {
      assert.equal(hash(BigInt(vector.left), BigInt(vector.right)), BigInt(vector.hash));
    }
    for (const { chain_id, contract, domain } of VECTORS.domains) {
      assert.equal(domainOf(chain_id, contract), BigInt(domain));
    }
    for (const { secret, key, domain, record, message, json } of VECTORS.signed) {
      const operation = { ...json, amount: BigInt(json.amount) } as Operation;
      assert.equal(keyOf(BigInt(secret)).x, BigInt(key));
      assert.equal(messageOf(BigInt(domain), operation), BigInt(message));
      assert.deepEqual(sign(BigInt(secret), BigInt(domain), operation), json);
      assert.deepEqual(readRecord(BigInt(record)), { kind: json.kind, index: json.from, amount: operation.amount });
    }
  });

  it("refuses whatever would spill into another field", () => {
    const changes = [{ from: 2 ** 24 }, { to: 2 ** 24 }, { amount: 2n ** 58n }, { amount: -1n }, { fee: 2 ** 18 }];
    for (const change of [...changes, { fee: 0.5 }, { nonce: 2 ** 32 }, { kind: "exit" }]) {
      assert.throws(() => sign(7n, 0n, { ...PAYMENT, ...change } as Operation), RangeError);
    }
    assert.throws(() => sign(7n, 2n ** 95n, PAYMENT), RangeError);
    for (const secret of [0n, jubjub.Point.Fn.ORDER]) assert.throws(() => sign(secret, 0n, PAYMENT));
  });

  it("works from the installed package, which has its types", async (test) => {
    const shell = new Shell(programsOf(test), {
      installed: join(REPOSITORY, "wallet/dist/installed/lib/node_modules"),
    });
    const printed = await shell.succeeds(`
      ln -s "$installed" node_modules && test -s node_modules/tutti-wallet/dist/src/index.d.ts
      node --input-type=module -e 'import { sign } from "tutti-wallet";
        console.log(JSON.stringify(sign(7n, 0n, { kind: "payment", from: 1, to: 2, amount: 3n, fee: 4, nonce: 5 })))'`);
    assert.deepEqual(JSON.parse(printed), sign(7n, 0n, PAYMENT));
  });
});

describe("a derived key", () => {
  it("never changes", async () => {
    assert.equal(
      (await deriveKey(OWNER, DERIVATION)).x,
      806230032069888123458704938082116476987436216535859262628220203066336264993n,
    );
  });

  it("depends on every bit of the signature", async () => {
    let signature: Hex = "0x";
    const signTypedData = async (request: Parameters<typeof OWNER.signTypedData>[0]) => {
      signature = await OWNER.signTypedData(request);
      return signature;
    };
    const { secret } = await deriveKey({ address: OWNER.address, signTypedData }, DERIVATION);
    const bytes = hexToBytes(signature);
    assert.equal(secret, BigInt(`0x${createHash("sha512").update(bytes).digest("hex")}`) % jubjub.Point.Fn.ORDER);
    const flipped = (bit: number) => bytes.map((byte, at) => (at === bit >> 3 ? byte ^ (1 << (bit % 8)) : byte));
    const others = Array.from({ length: 65 * 8 }, (_, bit) => secretOf(flipped(bit)));
    assert.equal(new Set([secret, ...others]).size, 65 * 8 + 1);
  });

  it("is another for each chain, contract and number", async () => {
    const changes = [{}, { chainId: 2 }, { contract: OWNER.address }, { number: 1 }];
    const keys = await Promise.all(changes.map((change) => deriveKey(OWNER, { ...DERIVATION, ...change })));
    assert.equal(new Set(keys.map(({ x }) => x)).size, changes.length);
  });

  it("follows from no answer but the owner's own signature", async () => {
    const { signTypedData: anothers } = privateKeyToAccount(`0x${"33".repeat(32)}`);
    const constant = (answer: Hex) => async () => answer;
    for (const signTypedData of [anothers, constant("0x"), constant(`0x${"00".repeat(65)}`)]) {
      await assert.rejects(deriveKey({ address: OWNER.address, signTypedData }, DERIVATION), GuessableSignature);
    }
  });
});

describe("what a user types", () => {
  it("is an exact amount, or is refused", () => {
    const exact: [string, bigint][] = [
      ["0.1", 100_000_000n],
      [".5", 500_000_000n],
      [" 007\r", 7_000_000_000n],
      ["0.000000001", 1n],
      ["1.100000000000000000", 1_100_000_000n],
      ["288230376.151711743", 2n ** 58n - 1n],
    ];
    for (const [text, gwei] of exact) assert.equal(parseAmount(text), gwei);
    for (const text of ["", ".", "1.", "0,1", "1,000.5", "1 000", "-1", "+1", "1e3", "0x10", "1ETH", "1.2.3", "１"]) {
      assert.throws(() => parseAmount(text), /must be a number of ether/, text);
    }
    assert.throws(() => parseAmount("0.0000000019"), /at most 9 decimals/);
    assert.throws(() => parseAmount("288230376.151711744"), /more than a rollup can hold/);
  });

  it("is a fee that a record can hold, or is refused", () => {
    assert.deepEqual(["0", "0.00000001", "0.00262143"].map(parseFee), [0, 1, 2 ** 18 - 1]);
    for (const text of ["0.000000011", "0.00262144"]) assert.throws(() => parseFee(text), /must be a multiple/);
  });

  it("is a recipient with both its parts, or is refused", () => {
    const owner = OWNER.address;
    assert.deepEqual(parseRecipient(`7:${owner.toLowerCase()}\n`), { index: 7, owner });
    for (const text of ["7", owner, `7:${owner}:`]) assert.throws(() => parseRecipient(text), /INDEX:OWNER/);
    for (const index of ["", "-1", "0x7", "7.0", `${2 ** 24 + 7}`]) {
      assert.throws(() => parseRecipient(`${index}:${owner}`), /whole number/);
    }
    assert.throws(() => parseAddress(owner.replace("E", "e"), "it"), /wrong checksum/);
    assert.throws(() => parseAddress(owner.slice(0, -1), "it"), /40 hex digits/);
  });
});
