// Runs a whole rollup on this machine, in a new folder, until SIGINT or SIGTERM. `cargo xtask rollup FOLDER` starts this,
// with the programs on the PATH.

import { once } from "node:events";
import { mkdirSync, realpathSync, writeFileSync } from "node:fs";
import { delimiter, dirname, join, resolve } from "node:path";

import { serveBeacon } from "./beacon.js";
import { startChain } from "./chain.js";
import { startOperator } from "./operator.js";
import { isPresent, Programs, WALLET_BIN } from "./programs.js";

async function run(programs: Programs): Promise<void> {
  const { folder, signal } = programs;
  console.log("Starting a chain, a cluster, the contracts, the sequencer and the settler…");
  const chain = await startChain(programs, 1);
  const { contract, sequencer } = await startOperator(programs, chain);
  await Promise.all(["alice", "bob"].map(chain.newAccount));
  const variables = {
    TUTTI_RPC: chain.url,
    TUTTI_CONTRACT: contract,
    TUTTI_SEQUENCER: sequencer,
    TUTTI_BEACON: await serveBeacon(chain),
    TUTTI_WALLET_DIR: join(folder, "wallets"),
  };
  const lines = Object.entries(variables).map(([name, value]) => `export ${name}=${quoted(value)}\n`);
  const path = `export PATH=${[WALLET_BIN, folderOf("tutti")].map(quoted).join(":")}:"$PATH"\n`;
  writeFileSync(join(folder, "env"), [...lines, path].join(""));
  console.log(`The rollup is up, with logs in ${folder}. Ctrl-C stops it. In another shell, run:`);
  console.log(`  cd ${quoted(folder)} && . ./env`);
  if (!signal.aborted) await once(signal, "abort");
  throw signal.reason;
}

function quoted(word: string): string {
  return `'${word.replaceAll("'", "'\\''")}'`;
}

function folderOf(program: string): string {
  const files = (process.env.PATH ?? "").split(delimiter).map((folder) => join(folder, program));
  return dirname(realpathSync(files.find(isPresent) ?? program));
}

const [name, ...others] = process.argv.slice(2);
if (!name || others.length > 0 || isPresent(name)) {
  console.error("error: name one folder that does not exist yet. A rollup is not resumed, since its chain is not kept");
  process.exit(2);
}
mkdirSync(name, { recursive: true, mode: 0o700 });
const programs = new Programs(resolve(name));
const interrupted = new Promise((done) => process.on("SIGINT", done).on("SIGTERM", done).on("SIGHUP", done));
await Promise.race([run(programs), interrupted]).catch((error: Error) => {
  console.error(`error: ${error.message}`);
  process.exitCode = 1;
});
await programs.stopAll();
console.log("Everything has stopped.");
process.exit();
