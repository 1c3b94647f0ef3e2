// The flags that all commands share, and what they name.

import { homedir } from "node:os";
import { join } from "node:path";
import { Option } from "commander";

import { Folder } from "./folder.js";
import { parseAddress, parseUrl, parseWhole } from "./input.js";
import { INDEX_BITS } from "./operation.js";
import { ownerOfKeyFile, ownerOfSigner } from "./owner.js";
import { Problem } from "./problem.js";
import { Rollup } from "./rollup.js";
import { Wallet } from "./wallet.js";

export const OPTIONS = [
  new Option("--rpc <url>", "an Ethereum node that you trust").env("TUTTI_RPC"),
  new Option("--contract <address>", "the rollup's contract").env("TUTTI_CONTRACT"),
  new Option("--sequencer <url>", "the operator's sequencer").env("TUTTI_SEQUENCER"),
  new Option("--key-file <file>", "a file with your Ethereum account's private key, in hex").env("TUTTI_KEY_FILE"),
  new Option("--signer-url <url>", "in its place, a wallet that signs over JSON-RPC").env("TUTTI_WALLET_SIGNER_URL"),
  new Option("--dir <folder>", "the wallet's files (default: ~/.tutti-wallet)").env("TUTTI_WALLET_DIR"),
  new Option("--key-number <n>", "which of your rollup keys to use (default: the highest used here, or 0)"),
  new Option("--account <index>", "an account of yours whose key is lost, or that has none"),
];

type Name = "rpc" | "contract" | "sequencer" | "keyFile" | "signerUrl" | "dir" | "keyNumber" | "account";
export type Settings = Partial<Record<Name, string>>;

export function openRollup({ rpc, contract }: Settings): Promise<Rollup> {
  return Rollup.connect(
    parseUrl(demand(rpc, "--rpc, or set TUTTI_RPC"), "--rpc"),
    parseAddress(demand(contract, "--contract, or set TUTTI_CONTRACT"), "--contract"),
  );
}

export async function openWallet(settings: Settings): Promise<Wallet> {
  const { keyFile, signerUrl, dir, keyNumber, account } = settings;
  if (keyFile && signerUrl) throw new Problem("give --key-file or --signer-url, but not both");
  const named = account === undefined ? undefined : parseWhole(account, "--account", INDEX_BITS);
  const number = keyNumber === undefined ? undefined : parseWhole(keyNumber, "--key-number", 32);
  const rollup = await openRollup(settings);
  const owner = signerUrl
    ? await ownerOfSigner(parseUrl(signerUrl, "--signer-url"))
    : await ownerOfKeyFile(demand(keyFile, "--key-file or --signer-url, or set TUTTI_KEY_FILE"));
  const folder = new Folder(dir || join(homedir(), ".tutti-wallet"), rollup.chainId, rollup.address, owner.address);
  rollup.node.demand("latest", (await folder.sent())?.seen ?? 0n);
  return new Wallet(rollup, owner, folder, number ?? (await folder.lastKeyNumber()), named);
}

export function sequencerUrl({ sequencer }: Settings): URL {
  return parseUrl(demand(sequencer, "--sequencer, or set TUTTI_SEQUENCER"), "--sequencer");
}

function demand(value: string | undefined, what: string): string {
  if (!value) throw new Problem(`give ${what}`);
  return value;
}
