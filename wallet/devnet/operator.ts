// What a rollup's operator runs: a cluster with insecure test keys, the contracts, the sequencer and the settler.

import { execFile } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Address } from "viem";

import { type Chain, compile } from "./chain.js";
import type { Programs } from "./programs.js";

/** The smallest keys whose batches hold several operations. */
const CLUSTER = "--circuit rollup --payments 4 --rows-log2 15 --workers 1 --threads 2";
export const SIGN_UP_FEE_GWEI = 1_000_000n;

/** Gives the contract's address and the sequencer's URL. The sequencer reads the chain through `sequencerRpc`. */
export async function startOperator(
  programs: Programs,
  chain: Chain,
  sequencerRpc = chain.url,
): Promise<{ contract: Address; sequencer: string }> {
  const inFolder = (name: string) => join(programs.folder, name);
  programs.start("cluster", words(`tutti up --dir cluster ${CLUSTER}`));
  await programs.until(() => existsSync(inFolder("cluster/cluster.json")));
  const { urls }: { urls: string[] } = JSON.parse(readFileSync(inFolder("cluster/cluster.json"), "utf8"));
  const cluster = `--url ${urls.join(",")} --token-file cluster/credentials/token`;

  const exporting = words("export-verifier --dir cluster --force --out Verifier.sol --settlement Rollup.sol");
  await promisify(execFile)("tutti", exporting, { cwd: programs.folder });
  const [operator, treasury] = [await chain.newAccount("operator"), await chain.newAccount("treasury")];
  const verifier = await chain.deploy(compile(inFolder("Verifier.sol"), "TuttiVerifier"), []);
  const args = [verifier, operator.address, treasury.address, SIGN_UP_FEE_GWEI];
  const contract = await chain.deploy(compile(inFolder("Rollup.sol"), "Rollup"), args);

  programs.start(
    "sequencer",
    words(`sequencer rollup run --rpc ${sequencerRpc} --contract ${contract} --listen 127.0.0.1:0 --cadence 1
           ${cluster} --key cluster/keys/verifying-keys.txt`),
  );
  const sequencer = await programs.says("sequencer", "Listening on ");
  programs.start(
    "settler",
    words(`tutti-settler --rpc ${chain.url} --contract ${contract} --key-file operator.key --blobs rollup/state.blobs
           ${cluster} --confirmations 1 --poll-ms 200 --metrics 127.0.0.1:0`),
  );
  await programs.says("settler", "serving ");
  return { contract, sequencer };
}

function words(line: string): string[] {
  return line.split(/\s+/);
}
