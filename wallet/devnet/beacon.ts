// The part of a beacon node's API that serves blobs. Anvil has that route, but takes a block's number where a node takes
// a slot, and does not say how long a slot is. Here a slot is a second.

import type { Chain } from "./chain.js";
import { serve } from "./serve.js";

export async function serveBeacon({ client, url: anvil }: Chain): Promise<string> {
  const genesis = (await client.getBlock({ blockNumber: 0n })).timestamp;

  /** Anvil can make several blocks in one second. */
  async function blobsAt(time: bigint, query: string): Promise<string[]> {
    const timeOf = async (blockNumber: bigint) => (await client.getBlock({ blockNumber })).timestamp;
    const end = (await client.getBlockNumber()) + 1n;
    let [first, high] = [1n, end];
    while (first < high) {
      const middle = (first + high) / 2n;
      [first, high] = (await timeOf(middle)) < time ? [middle + 1n, high] : [first, middle];
    }
    const blobs = [];
    for (let number = first; number < end && (await timeOf(number)) === time; number++) {
      const response = await fetch(`${anvil}/eth/v1/beacon/blobs/${number}${query}`);
      blobs.push(...((await response.json()) as { data: string[] }).data);
    }
    return blobs;
  }

  return serve(async ({ pathname, searchParams }) => {
    if (pathname === "/eth/v1/beacon/genesis") return [200, { data: { genesis_time: `${genesis}` } }];
    if (pathname === "/eth/v1/config/spec") return [200, { data: { SECONDS_PER_SLOT: "1" } }];
    const slot = /^\/eth\/v1\/beacon\/blobs\/(\d+)$/.exec(pathname)?.[1];
    if (!slot) return [404, { code: 404, message: "no such route" }];
    const hashes = searchParams.getAll("versioned_hashes").join(",");
    const data = await blobsAt(genesis + BigInt(slot), hashes && `?versioned_hashes=${hashes}`);
    return [200, { execution_optimistic: false, finalized: true, data }];
  });
}
