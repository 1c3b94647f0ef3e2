// The rollup's contract, as it is in one block. Accounts and requests come from its state, which no node leaves out.

import { setTimeout as sleep } from "node:timers/promises";
import {
  type Address,
  type ContractFunctionArgs,
  type ContractFunctionName,
  type ContractFunctionReturnType,
  ContractFunctionZeroDataError,
} from "viem";

import { ABI } from "./abi.js";
import { type Block, causeOf, Node, POLL_MS, refusalIn } from "./node.js";
import { domainOf, type Kind, readRecord } from "./operation.js";
import { Problem } from "./problem.js";

/** The answer of a call that deploys nothing may have 24 KiB, and an entry of the queue takes 224 bytes of that. */
export const ENTRIES_PER_CALL = 100;
const CALLS_AT_ONCE = 8;

type View = ContractFunctionName<typeof ABI, "view">;
type Value<Name extends View> = ContractFunctionReturnType<typeof ABI, "view", Name>;

export interface Request {
  number: bigint;
  kind: Kind | undefined;
  amount: bigint;
}

export class Rollup {
  private constructor(
    readonly node: Node,
    readonly chainId: number,
    readonly address: Address,
  ) {}

  static async connect(url: URL, address: Address): Promise<Rollup> {
    const node = new Node(url);
    const rollup = new Rollup(node, await node.patiently(() => node.client.getChainId()), address);
    await rollup.read(async (state) => {
      const domain = await state.get("domain").catch((error: unknown) => {
        if (!refusalIn(error) && !causeOf(error, ContractFunctionZeroDataError)) throw error;
      });
      if (domain === rollup.domain) return;
      throw new Problem(`chain ${rollup.chainId} has no rollup at ${address} ${state}; check --contract and --rpc`);
    });
    return rollup;
  }

  get domain(): bigint {
    return domainOf(this.chainId, this.address);
  }

  /** If the node fails, the reading starts over in a newer block, so it must print nothing. */
  read<T>(reading: (state: State) => Promise<T>, tag: "latest" | "finalized" = "latest"): Promise<T> {
    return this.node.patiently(async () => reading(await this.state(tag)));
  }

  /** Reads each second until that finds something, however long the node fails. */
  async watch<T>(reading: (state: State) => Promise<T | undefined>): Promise<T> {
    for (; ; await sleep(POLL_MS)) {
      const found = await this.node.patiently(async () => reading(await this.state("latest")), Infinity);
      if (found !== undefined) return found;
    }
  }

  async state(tag: "latest" | "finalized"): Promise<State> {
    return new State(this.node, this.address, await this.node.head(tag));
  }
}

export class State {
  private readonly at;

  constructor(
    private readonly node: Node,
    private readonly address: Address,
    readonly block: Block,
  ) {
    this.at = { blockHash: block.hash };
  }

  /** What follows a statement that a node which lags would make untrue. */
  toString(): string {
    return `in block ${this.block.number}`;
  }

  get<Name extends View>(
    functionName: Name,
    ...args: (ContractFunctionArgs<typeof ABI, "view", Name> & unknown[]) | []
  ) {
    const call = { abi: ABI, address: this.address, functionName, args, ...this.at };
    return this.node.client.readContract(call as never) as Promise<Value<Name>>;
  }

  async isDeployed(): Promise<boolean> {
    const { address } = this;
    return (await this.node.client.request({ method: "eth_getCode", params: [address, this.at] })).length > 2;
  }

  async account(index: number): Promise<{ owner: Address; owed: bigint; escaped: boolean }> {
    const [owner, owed, escaped] = await this.get("accounts", index);
    return { owner, owed, escaped };
  }

  /** How many transactions an Ethereum account has made. */
  nonceOf(address: Address): Promise<number> {
    return this.node.client.getTransactionCount({ address, ...this.at });
  }

  weiOf(address: Address): Promise<bigint> {
    return this.node.client.getBalance({ address, ...this.at });
  }

  /** An account's requests that are neither served nor refunded, the oldest first. */
  async waitingRequests(index: number): Promise<Request[]> {
    const waiting = [];
    const [head, tail] = [await this.get("head"), await this.get("tail")];
    for await (const [number, [record, , isRefunded]] of this.entries("queue", Number(head), Number(tail))) {
      const request = readRecord(record);
      if (request.index === index && !isRefunded) waiting.push({ ...request, number: BigInt(number) });
    }
    return waiting;
  }

  /** The entries of one of the contract's lists, from `first` to before `end`. */
  async *entries<Name extends "keys" | "queue">(
    functionName: Name,
    first: number,
    end: number,
  ): AsyncGenerator<[number, Value<Name>]> {
    for (let start = first; start < end;) {
      const pages = [];
      for (; start < end && pages.length < (this.node.joinsCalls ? CALLS_AT_ONCE : 1); start += ENTRIES_PER_CALL) {
        const places = Array.from({ length: Math.min(ENTRIES_PER_CALL, end - start) }, (_, offset) => start + offset);
        pages.push(this.together(functionName, places).then((values) => ({ places, values })));
      }
      for (const { places, values } of await Promise.all(pages)) {
        for (const [offset, place] of places.entries()) {
          yield [place, values[offset] ?? (await this.get(functionName, ...([place] as never as [])))];
        }
      }
    }
  }

  /** Reads these entries in one call. Gives none if the node keeps failing that. */
  private async together<Name extends "keys" | "queue">(functionName: Name, places: number[]): Promise<Value<Name>[]> {
    const { node } = this;
    const contracts = places.map((place) => ({ abi: ABI, address: this.address, functionName, args: [place] }));
    const call = { contracts, deployless: true, allowFailure: false, batchSize: 0, ...this.at };
    for (const client of node.joinsCalls ? [node.client] : [node.once, node.once]) {
      const values = await client.multicall(call as never).catch(() => undefined);
      if (!values) continue;
      node.joinsCalls = true;
      return values as Value<Name>[];
    }
    return [];
  }
}
