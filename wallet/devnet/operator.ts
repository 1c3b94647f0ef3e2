// What a rollup's operator runs: a cluster with insecure test keys, the contracts, the sequencer and the settler.

import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";

import { type Chain, compile } from "./chain.js";
import { isPresent, type Programs } from "./programs.js";

/** The smallest keys whose batches hold several operations. */
const CLUSTER = "--circuit rollup --payments 4 --rows-log2 15 --workers 1 --threads 2";
export const SIGN_UP_FEE_GWEI = 1_000_000n;

/** Gives the contract's address, the sequencer's URL, and the commands of the two programs that read the chain. */
export async function startOperator(
  programs: Programs,
  chain: Chain,
  rpc = { sequencer: chain.url, settler: chain.url },
) {
  const inFolder = (name: string) => join(programs.folder, name);
  programs.start("cluster", words(`tutti up --dir cluster ${CLUSTER}`));
  await programs.until(() => isPresent(inFolder("cluster/cluster.json")));
  const { urls }: { urls: string[] } = JSON.parse(readFileSync(inFolder("cluster/cluster.json"), "utf8"));
  const cluster = `--url ${urls.join(",")} --token-file cluster/credentials/token`;

  const exporting = words("export-verifier --dir cluster --force --out Verifier.sol --settlement Rollup.sol");
  await promisify(execFile)("tutti", exporting, { cwd: programs.folder });
  const [operator, treasury] = [await chain.newAccount("operator"), await chain.newAccount("treasury")];
  const verifier = await chain.deploy(compile(inFolder("Verifier.sol"), "TuttiVerifier"), []);
  const args = [verifier, operator.address, treasury.address, SIGN_UP_FEE_GWEI];
  const contract = await chain.deploy(compile(inFolder("Rollup.sol"), "Rollup"), args);

  const commands = {
    sequencer:
      words(`sequencer rollup run --rpc ${rpc.sequencer} --contract ${contract} --listen 127.0.0.1:0 --cadence 1
                      ${cluster} --key cluster/keys/verifying-keys.txt`),
    settler: words(`tutti-settler --rpc ${rpc.settler} --contract ${contract} --key-file operator.key ${cluster}
                    --blobs rollup/state.blobs --confirmations 1 --poll-ms 200 --metrics 127.0.0.1:0`),
  };
  programs.start("sequencer", commands.sequencer);
  const sequencer = await programs.says("sequencer", "Listening on ");
  programs.start("settler", commands.settler);
  await programs.says("settler", "serving ");
  return { contract, sequencer, commands };
}

function words(line: string): string[] {
  return line.split(/\s+/);
}
