// The real contract on a chain of its own, beside a sequencer that says whatever a test tells it to. Nothing is settled.

import { join } from "node:path";
import type { TestContext } from "node:test";
import { getContract } from "viem";

import { compile, startChain } from "../devnet/chain.js";
import { SIGN_UP_FEE_GWEI } from "../devnet/operator.js";
import { REPOSITORY } from "../devnet/programs.js";
import { type Answer, serve } from "../devnet/serve.js";
import { ABI } from "../src/abi.js";
import { domainOf, type SignedOperation } from "../src/index.js";
import { programsOf, Relay, Shell, WEEK_SECONDS } from "./support.js";

export const ROLLUP = compile(join(REPOSITORY, "contracts/Rollup.sol"), "Rollup");

export async function stage(test: TestContext) {
  const programs = programsOf(test);
  const chain = await startChain(programs, 0);
  const { client } = chain;
  const alice = await chain.newAccount("alice");
  const bob = await chain.newAccount("bob");
  const treasury = await chain.newAccount("treasury");
  const address = await chain.deploy(ROLLUP, [treasury.address, treasury.address, treasury.address, SIGN_UP_FEE_GWEI]);
  const contract = getContract({ abi: ABI, address, client });
  const derivation = { chainId: client.chain.id, contract: address, number: 0 };
  const domain = domainOf(client.chain.id, address);

  const sequencer = {
    contract: address,
    hasKeys: true,
    balance: "1000000000",
    nonce: 0,
    fee: 10,
    /** Every operation that it has been sent. */
    seen: [] as SignedOperation[],
    answer: (): Answer => [200, { block: 1 }],
  };
  const sequencerUrl = await serve(async ({ pathname }, body) => {
    const { hasKeys, balance, nonce, fee } = sequencer;
    if (pathname === "/status") {
      const blocks = { open_block: 1, settled_block: 0 };
      const least_fees = { payment: fee, withdrawal: 100 * fee };
      return [200, { chain_id: client.chain.id, contract: sequencer.contract, least_fees, ...blocks }];
    }
    if (pathname === "/operations") {
      sequencer.seen.push(JSON.parse(body));
      return sequencer.answer();
    }
    const key = hasKeys ? await contract.read.keys([Number(pathname.split("/").pop())]) : 0n;
    return [200, { key: `${key}`, balance, nonce }];
  });

  const node = await Relay.start(chain.url);
  const variables = { TUTTI_RPC: node.url, TUTTI_CONTRACT: address, TUTTI_SEQUENCER: sequencerUrl };
  const as = (name: string) => new Shell(programs, { ...variables, TUTTI_KEY_FILE: `${name}.key` });

  /** Anvil would take a snapshot, or go back to one, in the middle of a block. */
  async function betweenBlocks<T>(work: () => Promise<T>): Promise<T> {
    await client.setIntervalMining({ interval: 0 });
    await client.mine({ blocks: 1 });
    return work().finally(() => client.setIntervalMining({ interval: 1 }));
  }

  /** Gives a function that undoes every block from now on. */
  async function prepareReorg(): Promise<() => Promise<void>> {
    const id = await betweenBlocks(() => client.snapshot());
    return () => betweenBlocks(() => client.revert({ id }));
  }

  async function freeze(): Promise<void> {
    await client.increaseTime({ seconds: WEEK_SECONDS + 1 });
    await programs.until(() => contract.read.frozen());
  }

  return {
    programs,
    chain,
    client,
    contract,
    derivation,
    domain,
    node,
    sequencer,
    alice,
    bob,
    treasury,
    as,
    prepareReorg,
    freeze,
  };
}
