// What the wallet keeps in its folder, and the keys that it finds again without that.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, readdirSync, readFileSync, renameSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { describe, it } from "node:test";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { type Hex, hexToBytes, parseGwei, toHex } from "viem";
import { z } from "zod";

import { SIGN_UP_FEE_GWEI } from "../devnet/operator.js";
import { Folder } from "../src/folder.js";
import { deriveKey, keyOf, sign } from "../src/index.js";
import { secretOf } from "../src/keys.js";
import { Server } from "../src/server.js";
import { stage } from "./stage.js";
import { PATIENT, programsOf, Relay } from "./support.js";

const SIGN_UP_FEE = parseGwei(`${SIGN_UP_FEE_GWEI}`);
const SOMEONE = `0x${"22".repeat(20)}` as const;

/** The usual form, and the three others that recover the same account. */
function formsOf(signature: Hex): Hex[] {
  const [r, s, parity] = [
    signature.slice(2, 66),
    BigInt(`0x${signature.slice(66, 130)}`),
    Number(`0x${signature.slice(130)}`) - 27,
  ];
  const write = (s: bigint, v: number): Hex =>
    `0x${r}${toHex(s, { size: 32 }).slice(2)}${toHex(v, { size: 1 }).slice(2)}`;
  const high = secp256k1.Point.Fn.ORDER - s;
  return [signature, write(s, parity), write(high, 28 - parity), write(high, 1 - parity)];
}

describe("the wallet's records", { concurrency: true }, () => {
  it("keep an account whose key came from any form of the signature", PATIENT, async (test) => {
    const { chain, client, contract, derivation, domain, sequencer, alice, as } = await stage(test);
    const signer = await Relay.start(chain.url);
    let form = 0;
    signer.answer = async ({ method, params }) => {
      if (method === "eth_accounts") return { result: [alice.address] };
      return { result: formsOf(await alice.signTypedData(JSON.parse(params?.[1] as string)))[form] };
    };
    const user = as("alice").with({ TUTTI_KEY_FILE: "", TUTTI_WALLET_SIGNER_URL: signer.url });
    for (const number of [0, 1, 2, 3]) {
      // This key number's account was opened with the hash of that form's very bytes.
      let signature: Hex = "0x";
      const signTypedData = async (request: Parameters<typeof alice.signTypedData>[0]) => {
        signature = formsOf(await alice.signTypedData(request))[number] as Hex;
        return signature;
      };
      const usual = await deriveKey({ address: alice.address, signTypedData }, { ...derivation, number });
      assert.deepEqual(usual, await deriveKey(alice, { ...derivation, number }));
      const { secret, x } = keyOf(secretOf(hexToBytes(signature)));
      const hash = await contract.write.signUp([x], { account: alice, value: SIGN_UP_FEE, gas: 500_000n });
      await client.waitForTransactionReceipt({ hash });

      form = (number + 1) % 4;
      const flags = `--key-number ${number} --dir new-${number}`;
      await user.fails(`tutti-wallet sign-up 1 ${flags}-too`, new RegExp(`signed up already, as ${number + 1}:`));
      await user.succeeds(`tutti-wallet withdraw 0.1 ${flags}`);
      const withdrawal = { kind: "withdrawal", from: number + 1, amount: 100_000_000n, fee: 1000, nonce: 0 } as const;
      assert.deepEqual(sequencer.seen.at(-1), sign(secret, domain, withdrawal));
    }
  });

  it("keep their key number if the signer's user refuses a sign-up", PATIENT, async (test) => {
    const { chain, alice, as } = await stage(test);
    await as("alice").succeeds("tutti-wallet sign-up 1");
    const signer = await Relay.start(chain.url);
    for (const refused of ["eth_signTransaction", "eth_sendTransaction"]) {
      signer.answer = async ({ method, params }) => {
        if (method === "eth_accounts") return { result: [alice.address] };
        if (method === "eth_signTypedData_v4")
          return { result: await alice.signTypedData(JSON.parse(`${params?.[1]}`)) };
        return {
          error: method === refused ? { code: 4001, message: "no" } : { code: -32601, message: "no such method" },
        };
      };
      const user = as("alice").with({ TUTTI_KEY_FILE: "", TUTTI_WALLET_SIGNER_URL: signer.url });
      await user.fails("tutti-wallet sign-up 1 --key-number 1", /the signer answers "no"\n$/);
      assert.match(await as("alice").succeeds("tutti-wallet balance"), /^Account +1:/);
    }
  });

  it("count an operation only once its result is out", PATIENT, async (test) => {
    const { treasury, sequencer, as } = await stage(test);
    await as("alice").succeeds("tutti-wallet sign-up 1");
    sequencer.answer = () => [200, { block: ++sequencer.nonce }];
    for (const [nonce, command] of [`pay 0:${treasury.address} 0.1`, "withdraw 0.1"].entries()) {
      await as("alice").run(`tutti-wallet ${command} --nonce ${nonce} > /dev/full`);
      await as("alice").fails(`tutti-wallet ${command}`, /count it as made/);
      assert.equal(sequencer.seen.length, nonce + 1);
    }
  });

  it("open whole as version 0.2.0 first wrote them", PATIENT, async (test) => {
    const { programs, client, contract, domain, sequencer, alice, as } = await stage(test);
    const { secret, x } = keyOf(12345n);
    const hash = await contract.write.signUp([x], { account: alice, value: SIGN_UP_FEE });
    await client.waitForTransactionReceipt({ hash });
    const folder = join(programs.folder, ".tutti-wallet", `31337-${contract.address}-${alice.address}`);
    const files = {
      "key-0.json": '{"x":"0x1"}\n',
      "key-1.secret": `${toHex(secret, { size: 32 })}\n`,
      "key-1.json": `{"x":"${toHex(x)}","index":1}\n`,
      "account-1.json": '{"nonce":7}\n',
    };
    mkdirSync(folder, { recursive: true });
    for (const [name, text] of Object.entries(files)) writeFileSync(join(folder, name), text, { mode: 0o600 });
    sequencer.nonce = 7;
    await as("alice").succeeds("tutti-wallet withdraw 0.1 && tutti-wallet deposit 1");
    const withdrawal = { kind: "withdrawal", from: 1, amount: 100_000_000n, fee: 1000, nonce: 7 } as const;
    assert.deepEqual(sequencer.seen, [sign(secret, domain, withdrawal)]);
  });

  it("are refused with any bit flipped, and are absent only if they are not there", async (test) => {
    const base = programsOf(test).folder;
    const folder = new Folder(base, 1, SOMEONE, SOMEONE);
    await folder.saveNote(1, { x: 5n, index: 6 });
    await folder.saveNonce(6, 7);
    await folder.saveSent({ nonce: 1, data: "0x", value: 2n, gas: 3n, tip: 4n, fee: 5n, after: 6n, hashes: [] });
    await folder.saveSecret(1, 8n);
    await folder.saveNote(2, { x: 9n });
    const path = join(base, readdirSync(base)[0] as string);
    const readers: Record<string, () => Promise<unknown>> = {
      "key-1.json": () => folder.note(1),
      "account-6.json": () => folder.nonce(6),
      "transaction.json": () => folder.sent(),
      "key-1.secret": () => folder.randomKey(1),
      "": () => folder.lastKeyNumber(),
    };
    for (const [name, read] of Object.entries(readers)) {
      const file = join(path, name);
      assert.ok(await read());
      const bytes = name.endsWith(".json") ? readFileSync(file) : Buffer.of();
      for (let bit = 0; bit < 8 * bytes.length; bit++) {
        writeFileSync(
          file,
          bytes.map((byte, at) => (at === bit >> 3 ? byte ^ (1 << (bit % 8)) : byte)),
        );
        await assert.rejects(read(), /which you may delete/, `bit ${bit} of ${name}`);
      }
      // A link to itself makes every look at it fail.
      renameSync(file, join(base, `${name}.aside`));
      symlinkSync(file, file);
      await assert.rejects(read(), /ELOOP/, name);
      rmSync(file);
      assert.ok(!(await read()));
    }
  });
});

it("gives a server the password in its URL, and says why one does not answer", async () => {
  const server = createServer((request, response) => response.end(JSON.stringify(request.headers.authorization)));
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const url = new URL(`http://reader:p%40ss@127.0.0.1:${(server.address() as AddressInfo).port}`);
  assert.equal(await new Server("it", url).get("/", z.string()), `Basic ${btoa("reader:p@ss")}`);
  server.removeAllListeners("request").on("request", ({ socket }) => socket.resetAndDestroy());
  await assert.rejects(new Server("it", url).get("/", z.string()), /^Error: it does not answer \(\w+\)$/);
});
