// A new user follows README.md, on the rollup that `cargo xtask rollup` starts.

import assert from "node:assert/strict";
import { readdirSync, readlinkSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";

import { REPOSITORY } from "../devnet/programs.js";
import { blocks } from "./page.js";
import { PATIENT, programsOf, Shell } from "./support.js";

it("works when the page is pasted, and leaves no process behind", PATIENT, async (test) => {
  const programs = programsOf(test);
  programs.start("up", ["node", join(REPOSITORY, "wallet/dist/devnet/up.js"), "demo"]);
  await programs.says("up", "The rollup is up");

  const last = "tutti-wallet balance; tutti-wallet claim --key-file treasury.key --account 0";
  const output = await new Shell(programs, {}).succeeds(blocks() + last);
  const expected = [
    /^Deposited 0.25 ether to 1:/,
    /^Paid 0.1 ether to 2:0x\w+, with a fee of 0.000001 ether and nonce 0/,
    /^Balance +0.2 ether/,
    /^Withdrew 0.2 ether, with a fee of 0.00001 ether and nonce 1/,
    /^Paid 0.2 ether to 0x/,
    /^Asked for the whole balance of 2:/,
    /^Paid 0.2 ether to 0x/,
    /^0x[0-9a-f]{64},0x[0-9a-f]{64}$/,
    /^Balance +0.449989 ether/,
    /^Paid 0.002011 ether to 0x/,
  ];
  const lines = output.split("\n");
  for (const pattern of expected) {
    const found = lines.findIndex((line) => pattern.test(line));
    assert.ok(found >= 0, `${pattern} is not next in:\n${output}`);
    lines.splice(0, found + 1);
  }

  assert.ok(processesIn(programs.folder).length > 4);
  await programs.stop("up", "SIGINT");
  assert.match(programs.log("up"), /\. \.\/env\nEverything has stopped\.\n$/);
  await programs.until(() => processesIn(programs.folder).length === 0);
});

function processesIn(folder: string): string[] {
  return readdirSync("/proc").filter((id) => {
    try {
      return readlinkSync(`/proc/${id}/cwd`).startsWith(folder);
    } catch {
      return false;
    }
  });
}
