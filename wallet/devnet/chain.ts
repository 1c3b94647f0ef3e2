// A test chain, on which ether is free.

import { readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import solc from "solc";
import {
  type Abi,
  type Address,
  createTestClient,
  getAddress,
  http,
  parseEther,
  publicActions,
  walletActions,
} from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { foundry } from "viem/chains";

import { type Programs, REPOSITORY } from "./programs.js";

export const ANVIL = join(REPOSITORY, "examples/sequencer/chain/node_modules/.bin/anvil");
const GIFT = parseEther("100");
/** A loaded machine can hold the node up for longer than viem's usual ten seconds. */
const TIMEOUT_MS = 300_000;

export interface Compiled {
  abi: Abi;
  evm: { bytecode: { object: string } };
}

export type Chain = Awaited<ReturnType<typeof startChain>>;

/** It makes a block each second. A block is final after two epochs. */
export async function startChain(programs: Programs, slotsInAnEpoch: number) {
  const flags = `--hardfork osaka --port 0 --accounts 1 --block-time 1 --slots-in-an-epoch ${slotsInAnEpoch}`;
  programs.start("anvil", [ANVIL, ...flags.split(" ")]);
  const url = `http://${await programs.says("anvil", "Listening on ")}`;
  const transport = http(url, { timeout: TIMEOUT_MS });
  const client = createTestClient({ mode: "anvil", chain: foundry, transport, cacheTime: 0, pollingInterval: 100 })
    .extend(publicActions)
    .extend(walletActions);

  /** Makes an account with ether, and writes its key to NAME.key. */
  async function newAccount(name: string) {
    const key = generatePrivateKey();
    writeFileSync(join(programs.folder, `${name}.key`), `${key}\n`, { mode: 0o600 });
    const account = privateKeyToAccount(key);
    await client.setBalance({ address: account.address, value: GIFT });
    return account;
  }

  const governor = await newAccount("governor");

  async function deploy({ abi, evm }: Compiled, args: unknown[]): Promise<Address> {
    const hash = await client.deployContract({ abi, bytecode: `0x${evm.bytecode.object}`, args, account: governor });
    const { status, contractAddress } = await client.waitForTransactionReceipt({ hash, timeout: TIMEOUT_MS });
    if (status !== "success" || !contractAddress) throw new Error("a contract's constructor has reverted");
    return getAddress(contractAddress);
  }

  return { url, client, newAccount, deploy };
}

export function compile(file: string, name: string): Compiled {
  const input = {
    language: "Solidity",
    sources: { main: { content: readFileSync(file, "utf8") } },
    settings: {
      viaIR: true,
      optimizer: { enabled: true },
      outputSelection: { main: { [name]: ["abi", "evm.bytecode.object"] } },
    },
  };
  const beside = (path: string) => ({ contents: readFileSync(join(dirname(file), path), "utf8") });
  const output: { errors?: { formattedMessage: string }[]; contracts?: { main?: Record<string, Compiled> } } =
    JSON.parse(solc.compile(JSON.stringify(input), { import: beside }));
  const compiled = output.contracts?.main?.[name];
  if (compiled) return compiled;
  throw new Error(output.errors?.map((error) => error.formattedMessage).join("\n") ?? `${file} has no ${name}`);
}
