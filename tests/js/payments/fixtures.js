// Writes crates/payments/tests/fixtures, so that the Rust tests can meet these libraries without Node.

import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { Rollup, toJson } from "./rollup.js";

for (const curve of ["bn254", "bls12-381"]) {
  const folder = fileURLToPath(new URL(`../../../crates/payments/tests/fixtures/${curve}`, import.meta.url));
  const write = (name, value) => writeFileSync(join(folder, name), toJson(value));
  const rollup = new Rollup(curve, [
    { balance: 100n, nonce: 0n },
    { balance: 2n ** 64n - 11n, nonce: 2n ** 32n - 2n },
    { balance: 0n, nonce: 5n },
  ]);
  mkdirSync(folder, { recursive: true });
  write("accounts.json", rollup.genesis());
  const before = rollup.checkpoint();
  write("payments.json", [rollup.pay(0, 1, 10n), rollup.pay(1, 2, 2n ** 64n - 1n), rollup.pay(0, 0, 90n)]);
  write("public-inputs.json", [...before, ...rollup.checkpoint()]);
}
