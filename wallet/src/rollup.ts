// Reads the rollup's contract through an Ethereum node, which the wallet trusts.

import { setTimeout as sleep } from "node:timers/promises";
import {
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  ContractFunctionZeroDataError,
  createPublicClient,
  type GetContractReturnType,
  getContract,
  http,
  type PublicClient,
  zeroAddress,
} from "viem";

import { ABI } from "./abi.js";
import { domainOf, type Kind, readRecord } from "./operation.js";
import { Problem } from "./problem.js";

const POLL_MS = 1000;
/** Nodes limit the blocks and the events in one answer, each in its own words. So any refusal halves the range. */
const EVENT_BLOCKS_MAX = 10_000n;

export interface Request {
  number: bigint;
  kind: Kind | undefined;
  index: number;
  amount: bigint;
  key: bigint;
}

export class Rollup {
  readonly read: GetContractReturnType<typeof ABI, PublicClient>["read"];

  private constructor(
    readonly node: PublicClient,
    readonly chainId: number,
    readonly address: Address,
  ) {
    this.read = getContract({ abi: ABI, address, client: node }).read;
  }

  static async connect(url: URL, address: Address): Promise<Rollup> {
    const node = createPublicClient({
      transport: http(url.href),
      cacheTime: 0,
      ccipRead: false,
      pollingInterval: POLL_MS,
    });
    const rollup = new Rollup(node, await node.getChainId(), address);
    if ((await rollup.read.domain().catch(ifNoSuchFunction(undefined))) !== rollup.domain) {
      throw new Problem(`chain ${rollup.chainId} has no rollup at ${address}; check --contract and --rpc`);
    }
    return rollup;
  }

  get domain(): bigint {
    return domainOf(this.chainId, this.address);
  }

  async account(index: number): Promise<{ owner: Address; owed: bigint; escaped: boolean }> {
    const [owner, owed, escaped] = await this.read.accounts([index]);
    return { owner, owed, escaped };
  }

  /** No reorg changes this owner. It is the zero address while the index has none. */
  async finalOwner(index: number): Promise<Address> {
    const account = this.read.accounts([index], { blockTag: "finalized" });
    return account.then(([owner]) => owner, ifNoSuchFunction(zeroAddress));
  }

  async finalBlock(): Promise<bigint> {
    return (await this.node.getBlock({ blockTag: "finalized" })).number;
  }

  /** The requests that no batch has served, the oldest first. */
  async waitingRequests(index: number): Promise<Request[]> {
    const waiting = [];
    for await (const request of this.requests(await this.read.head(), await this.node.getBlockNumber())) {
      if (request.index === index) waiting.push(request);
    }
    return waiting;
  }

  /** The requests from a number on, up to a block. With a key, only that key's sign-ups. */
  async *requests(first: bigint, lastBlock: bigint, key?: bigint): AsyncGenerator<Request> {
    const filter = { abi: ABI, address: this.address, eventName: "Requested", strict: true } as const;
    const page = (range: Range) => this.node.getContractEvents({ ...filter, ...range, args: { key: key ?? null } });
    for await (const { args } of this.eventsSince(first, lastBlock, page)) {
      if (args.number >= first) yield { number: args.number, key: args.key, ...readRecord(args.record) };
    }
  }

  /** The settlements up to a block. Those before the first request are left out: with no accounts, a batch is empty. */
  settlements(lastBlock: bigint) {
    const filter = { abi: ABI, address: this.address, eventName: "Settled", strict: true } as const;
    return this.eventsSince(0n, lastBlock, (range) => this.node.getContractEvents({ ...filter, ...range }));
  }

  private async *eventsSince<T>(request: bigint, lastBlock: bigint, page: (range: Range) => Promise<T[]>) {
    const [record, time] = await this.read.queue([request]);
    if (record === 0n) return;
    let fromBlock = await this.firstBlockSince(time, lastBlock);
    let blocks = EVENT_BLOCKS_MAX;
    while (fromBlock <= lastBlock) {
      const toBlock = fromBlock + blocks > lastBlock ? lastBlock : fromBlock + blocks - 1n;
      try {
        yield* await page({ fromBlock, toBlock });
        fromBlock = toBlock + 1n;
      } catch (refusal) {
        if (toBlock === fromBlock) throw refusal;
        blocks = (toBlock - fromBlock + 1n) / 2n;
      }
    }
  }

  /** It is the one after `lastBlock` if all are earlier. */
  private async firstBlockSince(time: bigint, lastBlock: bigint): Promise<bigint> {
    const isEarlier = async (blockNumber: bigint) => (await this.node.getBlock({ blockNumber })).timestamp < time;
    let [low, high] = [0n, lastBlock + 1n];
    while (low < high) {
      const middle = (low + high) / 2n;
      // Nodes may drop old blocks (EIP-4444).
      [low, high] = (await isEarlier(middle).catch(() => true)) ? [middle + 1n, high] : [low, middle];
    }
    // This one block shows that no refusal has misled the search.
    if (low > 0n && !(await isEarlier(low - 1n).catch(() => false))) {
      throw new Problem(
        "the node does not give blocks as old as the rollup's requests; try again, or give another --rpc",
      );
    }
    return low;
  }
}

interface Range {
  fromBlock: bigint;
  toBlock: bigint;
}

export async function until(holds: () => Promise<boolean>): Promise<void> {
  while (!(await holds())) await sleep(POLL_MS);
}

/** Handles the failure of a call to an address that has no contract, or another one. */
function ifNoSuchFunction<T>(value: T): (error: unknown) => T {
  const isThat = (cause: unknown) =>
    cause instanceof ContractFunctionZeroDataError || cause instanceof ContractFunctionRevertedError;
  return (error) => {
    if (error instanceof BaseError && error.walk(isThat)) return value;
    throw error;
  };
}
