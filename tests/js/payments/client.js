// A real client of a running cluster: it signs payments, has them packed, submits them over HTTP, and believes nothing
// that it has not worked out itself or had from the frozen verifier.
//
// Usage: node client.js TUTTI DIR CURVE [PYTHON], where `tutti up --dir DIR --curve CURVE` has room for 4 payments or
// more and has had no batch yet, and PYTHON can run docs/protocol/verify.py.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { Rollup, toJson } from "./rollup.js";

const [tutti, dir, curve, python = "python3"] = process.argv.slice(2);
const { urls, token } = JSON.parse(readFileSync(join(dir, "cluster.json")));
const folder = mkdtempSync(join(dir, "client-"));

async function main() {
  const rollup = new Rollup(curve, [1000n, 0n, 2n ** 63n, 5n].map((balance) => ({ balance, nonce: 0n })));
  const genesis = ["--genesis", save("accounts.json", toJson(rollup.genesis()))];
  const receipts = [];
  const settle = async (transfers, ...flags) => {
    const before = rollup.checkpoint();
    const receipt = await submit(pack(transfers.map((transfer) => rollup.pay(...transfer)), flags));
    assert.equal(receipt.state, "published", receipt.reason);
    assert.deepEqual(receipt.public_inputs, [...before, ...rollup.checkpoint()]);
    receipts.push(receipt);
  };
  const refuse = async (payments, reason) => {
    assert.throws(() => pack(payments, []), reason);
    const outcome = await submit(pack(payments, ["--unchecked"]));
    assert.equal(outcome.state, "failed");
    assert.match(outcome.reason, reason);
  };

  await settle([[0, 1, 600n], [1, 3, 600n], [2, 2, 2n ** 63n], [3, 0, 0n]], ...genesis);
  await refuse([rollup.sign(0, 1, 1n), rollup.sign(2, 0, 1n, 0)], /payment 1 is invalid: its signature/);
  const overdraft = rollup.sign(3, 0, 606n);
  await refuse([rollup.sign(0, 1, 1n), rollup.sign(2, 0, 1n), overdraft], /payment 2 is invalid: it sends/);
  await settle([]);
  await settle([[2, 1, 2n ** 63n], [0, 3, 400n], [1, 0, 1n]]);

  const key = save("key.hex", await (await request("/v1/key")).text());
  assert.equal(verify(key, receipts), 0);
  const [first, , last] = receipts;
  assert.equal(verify(key, [{ ...first, public_inputs: last.public_inputs }]), 1);
}

function pack(payments, flags) {
  const [state, out] = [join(folder, "state"), join(folder, "batch")];
  const json = save("payments.json", toJson(payments));
  execFileSync(tutti, ["payments", "pack", "--state", state, ...flags, json, "--out", out], { stdio: "pipe" });
  return readFileSync(out);
}

// Waits for the batch's outcome.
async function submit(body) {
  const { batch_id } = await (await request("/v1/batches", { method: "POST", body })).json();
  for (;;) {
    const batch = await (await request(`/v1/batches/${batch_id}?wait=10`)).json();
    if (batch.state === "published" || batch.state === "failed") return batch;
  }
}

async function request(path, options = {}) {
  // The synchronous steps between requests can outlast the server's patience with an idle connection.
  const headers = { Authorization: `Bearer ${token}`, Connection: "close" };
  const response = await fetch(urls[0] + path, { ...options, headers });
  if (!response.ok) throw new Error(`${path}: ${response.status} ${await response.text()}`);
  return response;
}

// The frozen verifier's exit code.
function verify(key, receipts) {
  const files = receipts.map((receipt, index) => save(`receipt-${index}.json`, toJson(receipt)));
  const verifier = fileURLToPath(new URL("../../../docs/protocol/verify.py", import.meta.url));
  return spawnSync(python, [verifier, key, ...files], { stdio: "inherit" }).status;
}

function save(name, text) {
  writeFileSync(join(folder, name), text);
  return join(folder, name);
}

await main();
