// A provider's URL in front of anvil, with every fault that real ones have. It never makes an answer up: each is an
// error, a part of the truth, or what was true in another block.

import { setTimeout as sleep } from "node:timers/promises";
import { type Hex, parseTransaction, toFunctionSelector, toHex } from "viem";

import { ANVIL, type Chain } from "../../devnet/chain.js";
import type { Programs } from "../../devnet/programs.js";
import { type Answer, serve } from "../../devnet/serve.js";
import type { Dice } from "./dice.js";

export const FAULTS = ["lags", "stalls", "limits", "prunes", "drops", "loses answers", "fails"] as const;
export type Fault = (typeof FAULTS)[number];

export const SLOTS_IN_AN_EPOCH = 2;
const BLOCK_MS = 500;
export const LAG_BLOCKS_MAX = 12;
const KEPT = { receipts: 6, states: 16 };
const CALLS_PER_SECOND = 25;
const EVENT_BLOCKS_MAX = 4;
/** The share of calls that meet any fault at all, beside the one whose turn it is. */
const STRAY_PERCENT = 4;
const REQUESTS: string[] = ["deposit(uint32)", "requestExit(uint32)"].map((name) => toFunctionSelector(name));
/** Where a method names its block. */
const BLOCK_PARAMETER: Record<string, number> = {
  eth_call: 1,
  eth_estimateGas: 1,
  eth_getBalance: 1,
  eth_getCode: 1,
  eth_getTransactionCount: 1,
  eth_getStorageAt: 2,
  eth_feeHistory: 1,
  eth_getBlockByHash: 0,
  eth_getBlockByNumber: 0,
  eth_getBlockReceipts: 0,
  eth_getTransactionByBlockHashAndIndex: 0,
};

type Call = { id?: unknown; method: string; params?: unknown[] };
type Reply = { result?: unknown; error?: { code: number; message: string } };
type Placed = { blockNumber?: Hex | null; blockHash?: Hex };
type Filter = { fromBlock?: string; toBlock?: string; blockHash?: Hex };
/** What one of the provider's machines has. With an orphan, that is its last block. */
type View = { last: number; orphan?: { url: string; hash: Hex } };

export class Provider {
  url = "";
  /** How many calls each fault has met. */
  readonly met = new Map<Fault, number>();
  private spell: { fault: Fault; percent: number; lagging: View } | undefined;
  private stalled: View | undefined;
  private forks = 0;
  private last = 0;
  /** The deposits and exits that the next block will have. */
  private pooled: Hex[] = [];
  private rate = { second: 0, calls: 0 };
  private turn: Promise<unknown> = Promise.resolve();

  private constructor(
    private readonly programs: Programs,
    private readonly chain: Chain,
    private readonly dice: Dice,
  ) {}

  static async start(programs: Programs, chain: Chain, dice: Dice): Promise<Provider> {
    const provider = new Provider(programs, chain, dice);
    await chain.client.setIntervalMining({ interval: 0 });
    await provider.mine();
    provider.url = await serve((_, body) => provider.answer(JSON.parse(body)));
    void (async () => {
      for (; !programs.signal.aborted; await sleep(BLOCK_MS)) await provider.mine();
    })().catch(() => {});
    return provider;
  }

  /** From now on, this share of the calls meets the fault. A machine that stalls does so on a block with `bait`. */
  async begin(fault: Fault, percent: number, bait: object): Promise<void> {
    if (fault === "stalls") await this.stall(bait);
    this.spell = { fault, percent, lagging: { last: this.last - this.dice.between(1, LAG_BLOCKS_MAX) } };
  }

  ease(): void {
    if (this.spell) this.spell.percent = 0;
  }

  heal(): void {
    this.spell = undefined;
  }

  /** No block is made meanwhile, since anvil would answer from one that is half made. */
  betweenBlocks<T>(work: () => Promise<T>): Promise<T> {
    const done = this.turn.then(work);
    this.turn = done.catch(() => {});
    return done;
  }

  mine(blocks = 1): Promise<void> {
    return this.betweenBlocks(async () => {
      await this.chain.client.mine({ blocks });
      this.last = Number(await this.chain.client.getBlockNumber());
      this.pooled = [];
    });
  }

  /** The orphan has the pool's requests too, in other places than the chain will give them. */
  private async stall(bait: object): Promise<void> {
    const [parent, pooled, name] = [this.last, [...this.pooled], `fork-${++this.forks}`];
    const flags = `--fork-url ${this.chain.url} --fork-block-number ${parent} --no-storage-caching --no-mining`;
    this.programs.start(name, [ANVIL, ...`--hardfork osaka --port 0 --auto-impersonate ${flags}`.split(" ")]);
    const url = `http://${await this.programs.says(name, "Listening on ")}`;
    const { error } = await ask(url, "eth_sendTransaction", [bait]);
    if (error) throw new Error(`the fork refuses its bait: ${error.message}`);
    for (const raw of pooled) await ask(url, "eth_sendRawTransaction", [raw]);
    await ask(url, "evm_mine", []);
    const { hash } = (await ask(url, "eth_getBlockByNumber", ["latest", false])).result as { hash: Hex };
    this.stalled = { last: parent + 1, orphan: { url, hash } };
    await this.programs.stop(`fork-${this.forks - 1}`);
  }

  private async answer(asked: Call | Call[]): Promise<Answer> {
    const { dice, spell } = this;
    const stray = spell && dice.chance(STRAY_PERCENT) ? dice.pick(FAULTS) : undefined;
    const fault = spell && dice.chance(spell.percent) ? spell.fault : stray;
    if (fault) this.met.set(fault, (this.met.get(fault) ?? 0) + 1);
    const each = async (reply: (call: Call) => Promise<Reply> | Reply): Promise<Answer> => {
      const one = async (call: Call) => ({ ...(await reply(call)), jsonrpc: "2.0", id: call.id });
      return [200, await (Array.isArray(asked) ? Promise.all(asked.map(one)) : one(asked))];
    };
    const refuse = (code: number, message: string) => each(() => ({ error: { code, message } }));

    if (fault === "limits" && this.isOverRate()) return dice.chance(50) ? [429, {}] : refuse(-32005, "limit exceeded");
    if (fault === "fails") {
      if (dice.chance(40)) return [dice.pick([200, 500, 503]), "<html>Something went wrong</html>"];
      return dice.chance(50) ? refuse(-32603, "internal error") : refuse(-32000, "transaction indexing is in progress");
    }
    const view = fault === "lags" ? spell?.lagging : fault === "stalls" ? this.stalled : undefined;
    const answer = await each((call) => this.betweenBlocks(() => this.reply(call, fault, view)));
    if (fault !== "loses answers") return answer;
    const isSending = !Array.isArray(asked) && asked.method === "eth_sendRawTransaction";
    return isSending && dice.chance(50) ? refuse(-32000, "already known") : [502, {}];
  }

  private isOverRate(): boolean {
    const second = Math.floor(Date.now() / 1000);
    if (this.rate.second !== second) this.rate = { second, calls: 0 };
    return ++this.rate.calls > CALLS_PER_SECOND;
  }

  private async reply({ method, params = [] }: Call, fault?: Fault, old?: View): Promise<Reply> {
    const view = old ?? { last: this.last };
    const main = this.chain.url;
    const pruned = { error: { code: 4444, message: "pruned history unavailable" } };
    const isPruned = (number: number, kept: number) => fault === "prunes" && number < view.last - kept;

    if (method === "eth_blockNumber") return { result: toHex(view.last) };
    if (method === "eth_sendRawTransaction") {
      const [reply, raw] = [await ask(main, method, params), params[0] as Hex];
      if (reply.error) return reply;
      if (fault === "drops" || view.orphan) await ask(main, "anvil_dropTransaction", [reply.result]);
      else if (raw.startsWith("0x02") && REQUESTS.includes(parseTransaction(raw).data?.slice(0, 10) ?? ""))
        this.pooled.push(raw);
      return reply;
    }
    if (method === "eth_getTransactionReceipt" || method === "eth_getTransactionByHash") {
      const reply = await ask(view.orphan?.url ?? main, method, params);
      const { blockNumber, blockHash } = (reply.result ?? {}) as Placed;
      const isKnown = blockNumber ? this.has(view, Number(blockNumber), blockHash) : !old;
      return isKnown && !isPruned(Number(blockNumber ?? view.last), KEPT.receipts) ? reply : { result: null };
    }
    if (method === "eth_getLogs") {
      const { fromBlock, toBlock, blockHash, ...filter } = params[0] as Filter;
      const [from, to] = [
        await this.locate(view, blockHash ?? fromBlock),
        await this.locate(view, blockHash ?? toBlock),
      ];
      if (from === undefined) return blockHash ? { error: { code: -32000, message: "unknown block" } } : { result: [] };
      const last = to ?? view.last;
      if (fault === "limits" && last - from >= EVENT_BLOCKS_MAX)
        return { error: { code: -32602, message: "too wide" } };
      if (isPruned(from, KEPT.receipts) && this.dice.chance(50)) return pruned;
      const range = { ...filter, fromBlock: toHex(from), toBlock: toHex(last) };
      const reply = await ask(view.orphan?.url ?? main, method, [range]);
      const logs = (reply.result as Placed[] | undefined)?.filter(
        (log) => !isPruned(Number(log.blockNumber), KEPT.receipts),
      );
      return logs ? { result: logs } : reply;
    }

    const at = BLOCK_PARAMETER[method];
    if (at === undefined || (params[at] === "pending" && !old)) return ask(main, method, params);
    const number = await this.locate(view, params[at]);
    if (number === undefined)
      return at === 0 ? { result: null } : { error: { code: -32000, message: "header not found" } };
    if (at > 0 && isPruned(number, KEPT.states)) return { error: { code: -32000, message: "missing trie node" } };
    if (method === "eth_getBlockReceipts" && isPruned(number, KEPT.receipts)) return pruned;
    const named = Object.assign([...params], method.includes("Hash") ? {} : { [at]: toHex(number) });
    return ask(view.orphan && number === view.last ? view.orphan.url : main, method, named);
  }

  /** The number of a block that is named by a tag, a number or a hash, if the machine has that block. */
  private async locate(view: View, name: unknown): Promise<number | undefined> {
    const { blockHash, blockNumber } = (typeof name === "object" ? (name ?? {}) : {}) as Placed;
    const word = blockHash ?? blockNumber ?? (name as string | undefined) ?? "latest";
    if (word === "latest" || word === "pending") return view.last;
    if (word === "finalized" || word === "safe") return view.last - 2 * SLOTS_IN_AN_EPOCH;
    if (word === "earliest") return 0;
    if (word.length < 66) return Number(word) <= view.last ? Number(word) : undefined;
    if (word === view.orphan?.hash) return view.last;
    const block = (await ask(this.chain.url, "eth_getBlockByHash", [word, false])).result as { number: Hex } | null;
    return block && this.has(view, Number(block.number), word as Hex) ? Number(block.number) : undefined;
  }

  private has({ last, orphan }: View, number: number, hash: Hex | undefined): boolean {
    return number < last || (number === last && (!orphan || hash === orphan.hash));
  }
}

async function ask(url: string, method: string, params: unknown[]): Promise<Reply> {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const response = await fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body });
  return (await response.json()) as Reply;
}
