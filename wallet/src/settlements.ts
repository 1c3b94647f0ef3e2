// Finds the settled batches, the newest first. A node may leave events out, and the contract does not count them. But
// each batch starts in the state where the one before it ends, so the search always knows which event must come next.

import {
  decodeFunctionData,
  getAbiItem,
  type Hash,
  type Hex,
  hexToBytes,
  isAddressEqual,
  keccak256,
  type ParseEventLogsReturnType,
  parseEventLogs,
  toEventSelector,
  toFunctionSelector,
  toHex,
} from "viem";

import { ABI } from "./abi.js";
import { type Node, Unanswered } from "./node.js";
import type { Rollup } from "./rollup.js";

/** A block has fewer events than this. */
export const EVENTS_PER_BLOCK = 1_000_000n;
/** Nodes limit the blocks and the events in one answer, each in its own words. So a refusal halves the range. */
const EVENT_BLOCKS_MAX = 10_000n;
const SETTLED = toEventSelector(getAbiItem({ abi: ABI, name: "Settled" }));
const SETTLE_FROM = toFunctionSelector(getAbiItem({ abi: ABI, name: "settleFrom" }));
/** Stands for the state before the first batch. */
export const GENESIS = "genesis";

/** A batch that is not empty. Its states are written ROOT,PAYMENTS_HASH. */
export interface Batch {
  /** Its event's block, and the event's place in that block. */
  place: bigint;
  id: bigint;
  start: string;
  end: string;
  time: bigint;
  blobs: Hash[];
}

type Event = ParseEventLogsReturnType<typeof ABI, "Settled", true>[number];

export function checkpointOf({ root, paymentsHash }: { root: bigint; paymentsHash: bigint }): string {
  return paymentsHash === 0n ? GENESIS : `${toHex(root, { size: 32 })},${toHex(paymentsHash, { size: 32 })}`;
}

export class Settlements {
  private readonly node: Node;
  /** The events of the last page that are still to come, the oldest first, and that page's first block. */
  private page: { events: Event[]; first: bigint } | undefined;
  private called: { blockNumber: bigint; batches: Omit<Batch, "place">[] } | undefined;
  private blocksPerPage = EVENT_BLOCKS_MAX;

  /** Before the first request there are no accounts, so each batch is empty. */
  constructor(
    private readonly rollup: Rollup,
    private readonly firstRequestTime: bigint,
  ) {
    this.node = rollup.node;
  }

  /** The batch that ends in this state, and that has a place below `below`. */
  async endingIn(end: string, below: bigint): Promise<Batch> {
    for (;;) {
      const event = await this.next(end, below);
      const batch = await this.node.patiently(() => this.batchOf(event));
      if (batch) return batch;
      below = placeOf(event);
    }
  }

  /** The same from a block's transactions, which a node may keep for longer than its events. The call may have reverted. */
  async calledAt(place: bigint, end: string): Promise<Batch | undefined> {
    const blockNumber = place / EVENTS_PER_BLOCK;
    if (this.called?.blockNumber !== blockNumber) {
      const block = await this.node.client.getBlock({ blockNumber, includeTransactions: true }).catch(() => undefined);
      const batches = block?.transactions.flatMap((transaction) => {
        const [call, blobs = []] = [this.callOf(transaction), transaction.blobVersionedHashes];
        return call && blobs.length > 0 ? [{ ...call, time: block.timestamp, blobs: [...blobs] }] : [];
      });
      this.called = { blockNumber, batches: batches ?? [] };
    }
    const [batch, other] = this.called.batches.filter((batch) => batch.end === end);
    return batch && !other ? { ...batch, place } : undefined;
  }

  /** The first event below that place. If it does not end in that state, one is missing, and the node is asked again. */
  private next(end: string, below: bigint): Promise<Event> {
    return this.node.patiently(async () => {
      let last = (below - 1n) / EVENTS_PER_BLOCK;
      for (let isFirst = true; ; isFirst = false) {
        if (!isFirst || !this.page || this.page.first > last) this.page = await this.pageUpTo(last);
        const { events, first } = this.page;
        while (events.length > 0 && placeOf(events.at(-1) as Event) >= below) events.pop();
        const event = events.at(-1);
        if (event && checkpointOf(event.args) === end) return event;
        const isOldest = async () =>
          (await this.node.client.getBlock({ blockNumber: first })).timestamp < this.firstRequestTime;
        if (event || first === 0n || (await isOldest())) {
          this.page = undefined;
          throw new Unanswered("omits some of the contract's events");
        }
        last = first - 1n;
      }
    });
  }

  private async pageUpTo(toBlock: bigint): Promise<{ events: Event[]; first: bigint }> {
    const filter = { abi: ABI, address: this.rollup.address, eventName: "Settled", strict: true, toBlock } as const;
    for (let isRefused = false; ; isRefused = true) {
      const first = toBlock < this.blocksPerPage ? 0n : toBlock - this.blocksPerPage + 1n;
      try {
        const client = first === toBlock ? this.node.client : this.node.once;
        const events = await client.getContractEvents({ ...filter, fromBlock: first });
        // The refusal may have had another cause than the range.
        if (!isRefused && this.blocksPerPage < EVENT_BLOCKS_MAX) this.blocksPerPage *= 2n;
        return { first, events: (events as Event[]).sort((one, other) => Number(placeOf(one) - placeOf(other))) };
      } catch (refusal) {
        if (first === toBlock) throw refusal;
        this.blocksPerPage = (toBlock - first + 1n) / 2n;
      }
    }
  }

  /** Gives nothing for an empty batch. */
  private async batchOf(event: Event): Promise<Batch | undefined> {
    const { client } = this.node;
    const { hash, timestamp: time } = await client.getBlock({ blockNumber: event.blockNumber });
    if (hash !== event.blockHash) {
      this.page = undefined;
      throw new Unanswered("gives an event from another fork");
    }
    const transaction = await client.getTransaction({ blockHash: hash, index: event.transactionIndex });
    const end = checkpointOf(event.args);
    const start = this.callOf(transaction)?.start ?? (await this.stateBefore(event));
    if (start === end) return undefined;
    // The contract has checked that the batch's blobs are all those of the transaction.
    const blobs = transaction.blobVersionedHashes;
    if (!blobs?.length) throw new Unanswered(`omits the blobs of ${event.transactionHash}`);
    return { place: placeOf(event), id: event.args.batchId, start, end, time, blobs: [...blobs] };
  }

  /** The settler calls `settleFrom`, which names the state that the batch starts in, and the contract checks that. */
  private callOf({ to, input }: { to: Hex | null; input: Hex }) {
    if (!to || !isAddressEqual(to, this.rollup.address) || !input.startsWith(SETTLE_FROM)) return undefined;
    try {
      const { functionName, args } = decodeFunctionData({ abi: ABI, data: input });
      if (functionName !== "settleFrom") return undefined;
      const [start, id, root, paymentsHash] = args;
      return { id, start: checkpointOf(start), end: checkpointOf({ root, paymentsHash }) };
    } catch {
      return undefined;
    }
  }

  /** For any other way to settle. It reads each block back to the event before, and counts the receipts. */
  private async stateBefore(event: Event): Promise<string> {
    const { client } = this.node;
    for (let blockHash = event.blockHash; ;) {
      const { parentHash, number, timestamp, logsBloom, transactions } = await client.getBlock({ blockHash });
      if (timestamp < this.firstRequestTime || number === 0n) return GENESIS;
      if (mayHave(logsBloom, this.rollup.address) && mayHave(logsBloom, SETTLED)) {
        const receipts = await client.getBlockReceipts({ blockHash });
        if (receipts.length !== transactions.length) throw new Unanswered("omits some of a block's receipts");
        const logs = receipts.flatMap((it) => it.logs).filter((it) => isAddressEqual(it.address, this.rollup.address));
        const before = parseEventLogs({ abi: ABI, eventName: "Settled", logs }).findLast(
          (other) => placeOf(other) < placeOf(event),
        );
        if (before) return checkpointOf(before.args);
      }
      blockHash = parentHash;
    }
  }
}

function placeOf({ blockNumber, logIndex }: Event): bigint {
  return blockNumber * EVENTS_PER_BLOCK + BigInt(logIndex);
}

/** A header's Bloom filter has three bits for each address and topic of its block's events. */
function mayHave(bloom: Hex, item: Hex): boolean {
  const hash = new DataView(hexToBytes(keccak256(item)).buffer);
  return [0, 2, 4].every((at) => (BigInt(bloom) >> BigInt(hash.getUint16(at) % 2048)) & 1n);
}
