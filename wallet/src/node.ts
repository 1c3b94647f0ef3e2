// An Ethereum node. The wallet trusts it not to make things up, but it may lag, limit, prune or fail, and each call may
// reach another machine. So a reading names one block by its hash, and a failure is never taken for an answer.

import { setTimeout as sleep } from "node:timers/promises";
import {
  BaseError,
  ContractFunctionRevertedError,
  createPublicClient,
  custom,
  type Hash,
  HttpRequestError,
  http,
  type PublicClient,
  RpcRequestError,
} from "viem";

import { Problem, quoted, tell } from "./problem.js";

export const POLL_MS = 1000;
const TIMEOUT_MS = 20_000;
/** A failed call is repeated after these pauses, so that a long reading gets through a rate limit. */
const CALL_PAUSES_MS = [100, 200, 400, 800, 1600, 3200];
/** A command that has nothing on its way gives up once a reading has failed for this long. */
const PATIENCE_MS = 60_000;
const REMINDER_MS = 30_000;
/** Ethereum makes a block every 12 s. */
const BLOCK_AGE_MAX_S = 300;

export interface Block {
  hash: Hash;
  parentHash: Hash;
  number: bigint;
  timestamp: bigint;
  baseFeePerGas: bigint | null;
  transactions: Hash[];
}

/** The node has not told what was asked. The message goes on from "the Ethereum node". */
export class Unanswered extends Error {}

export class Node {
  readonly client: PublicClient;
  /** For a caller that has a better answer to a failure than to repeat the call. */
  readonly once: PublicClient;
  /** The chain is known to have reached these blocks. */
  readonly reached = { latest: 0n, finalized: 0n };
  /** The node has answered a call that names no contract, which some nodes refuse. */
  joinsCalls = false;
  private readonly toldAt = new Map<string, number>();

  constructor(url: URL) {
    const { request } = http(url.href, { retryCount: 0, timeout: TIMEOUT_MS })({});
    const clientOf = (pauses: number[]) => {
      const repeating = async (call: Parameters<typeof request>[0], tries = 0): Promise<unknown> => {
        try {
          return await request(call);
        } catch (error) {
          if (isRevert(error)) throw error;
          // viem would take some codes and words of the original error for a contract's.
          const failure = new Unanswered(failureIn(error));
          if (tries === pauses.length) throw failure;
          if (tries > 0) this.tellOf(failure);
          await sleep(pauses[tries]);
          return repeating(call, tries + 1);
        }
      };
      const transport = custom({ request: (call) => repeating(call) }, { retryCount: 0 });
      return createPublicClient({ transport, cacheTime: 0, ccipRead: false });
    };
    [this.client, this.once] = [clientOf(CALL_PAUSES_MS), clientOf([])];
  }

  /** From now on, a node that is behind this block has not answered. */
  demand(tag: "latest" | "finalized", number: bigint): void {
    if (number > this.reached[tag]) this.reached[tag] = number;
  }

  async head(tag: "latest" | "finalized"): Promise<Block> {
    const block = (await this.client.getBlock({ blockTag: tag })) as Block;
    if (block.number < this.reached[tag]) throw new Unanswered(`is behind the ${tag} block that the wallet has seen`);
    this.demand(tag, block.number);
    if (tag === "latest" && Date.now() / 1000 - Number(block.timestamp) > BLOCK_AGE_MAX_S) {
      this.remind(`The Ethereum node may be behind: its last block is from ${dateOf(block.timestamp)}.`);
    }
    return block;
  }

  /** Starts a reading over until it is answered. A `Problem` and a contract's refusal are answers. */
  async patiently<T>(reading: () => Promise<T>, patienceMs = PATIENCE_MS): Promise<T> {
    for (let waitedFrom: number | undefined; ; await sleep(POLL_MS)) {
      try {
        return await reading();
      } catch (error) {
        if (error instanceof Problem || refusalIn(error)) throw error;
        waitedFrom ??= Date.now();
        if (Date.now() - waitedFrom >= patienceMs) {
          throw new GaveUp(`the Ethereum node ${failureIn(error)}. Try again later, or give another --rpc`);
        }
        this.tellOf(error);
      }
    }
  }

  /** Tells the user, unless the same words were told a moment ago. */
  remind(news: string): void {
    if (Date.now() - (this.toldAt.get(news) ?? 0) < REMINDER_MS) return;
    this.toldAt.set(news, Date.now());
    tell(news);
  }

  private tellOf(error: unknown): void {
    this.remind(`The Ethereum node ${failureIn(error)}. Waiting.`);
  }
}

export class GaveUp extends Problem {}

export function dateOf(seconds: bigint): string {
  return new Date(1000 * Number(seconds)).toISOString();
}

export function refusalIn(error: unknown): ContractFunctionRevertedError | undefined {
  return causeOf(error, ContractFunctionRevertedError);
}

/** What a node or a signer did in place of answering. viem's whole message has the URL, which may hold a token. */
export function failureIn(error: unknown): string {
  const own = causeOf(error, Unanswered);
  if (own) return own.message;
  const answer = causeOf(error, RpcRequestError);
  if (answer) return `answers ${quoted(answer.details ?? "")}`;
  const status = causeOf(error, HttpRequestError)?.status;
  if (status) return `does not answer, but for the status ${status}`;
  if (!(error instanceof BaseError)) return "gives an answer that makes no sense";
  return /Request|Timeout/.test(error.name) ? "does not answer" : `fails: ${quoted(error.shortMessage)}`;
}

export function causeOf<T>(error: unknown, kind: abstract new (...args: never[]) => T): T | undefined {
  if (error instanceof kind) return error;
  return error instanceof Error ? causeOf(error.cause, kind) : undefined;
}

/** Nodes give a revert under various codes, among them that of an internal error, but always with its name. */
function isRevert(error: unknown): boolean {
  const answer = causeOf(error, RpcRequestError);
  return answer !== undefined && (answer.code === 3 || /revert/i.test(`${answer.details} ${answer.data}`));
}
