// `fetch`: keeps an archive from which `tutti rollup rebuild` gets the state. It needs nothing of the operator's.
//
//     NUMBER.blobs    a batch's blobs. The number is its place in the chain, since ids may repeat after a change of operator
//     keys.json       a line for each sign-up
//
// It takes only finalized blocks, so no file ever has to be taken back.

import { existsSync } from "node:fs";
import { mkdir } from "node:fs/promises";
import { join } from "node:path";
import { toHex } from "viem";

import { Beacon } from "../beacon.js";
import { ORDINARY, replaceFile } from "../files.js";
import { Problem, tell } from "../problem.js";
import type { Rollup } from "../rollup.js";

/** A block has fewer events than this. */
const EVENTS_PER_BLOCK = 1_000_000n;
const EVENTS_OMITTED = "the node omits some of the contract's events; give another --rpc";

/** With `after`, the archive has only the batches that follow that state. */
export async function fetchArchive(rollup: Rollup, beaconUrl: URL, archive: string, after?: string): Promise<void> {
  const { node, read } = rollup;
  const blockNumber = await rollup.finalBlock();
  if (!(await node.getCode({ address: rollup.address, blockNumber }))) {
    throw new Problem("the contract is not in a finalized block yet");
  }
  // Now, since a node drops a block's state within minutes.
  const end = [await read.root({ blockNumber }), await read.paymentsHash({ blockNumber })];
  const requestCount = await read.tail({ blockNumber });
  await mkdir(archive, { recursive: true });

  let beacon: Beacon | undefined;
  let [lastHash, fetched, missing] = [0n, 0, 0];
  let isSkipping = after !== undefined && !after.endsWith(word(0n));
  for await (const settled of rollup.settlements(blockNumber)) {
    const isEmpty = settled.args.paymentsHash === lastHash;
    lastHash = settled.args.paymentsHash;
    const file = join(archive, `${settled.blockNumber * EVENTS_PER_BLOCK + BigInt(settled.logIndex)}.blobs`);
    if (isSkipping) {
      if (existsSync(file)) throw new Problem("the archive has batches from before --after; give a new folder");
      isSkipping = after !== `${word(settled.args.root)},${word(lastHash)}`;
      continue;
    }
    if (isEmpty || existsSync(file)) continue;
    // The contract has checked that the batch's blobs are all those of the transaction.
    const { blobVersionedHashes } = await node.getTransaction({
      blockHash: settled.blockHash,
      index: settled.transactionIndex,
    });
    if (!blobVersionedHashes?.length) throw new Problem(`the node omits the blobs of ${settled.transactionHash}`);
    const { timestamp } = await node.getBlock({ blockNumber: settled.blockNumber });
    beacon ??= await Beacon.connect(beaconUrl);
    try {
      await replaceFile(file, Buffer.concat(await beacon.blobs(timestamp, blobVersionedHashes)), ORDINARY);
      fetched++;
    } catch (error) {
      // The later batches' blobs will be dropped too, so they are fetched all the same.
      if (!(error instanceof Problem)) throw error;
      tell(`Cannot fetch batch ${settled.args.batchId}: ${error.message}.`);
      missing++;
    }
  }
  if (lastHash !== end[1]) throw new Problem(EVENTS_OMITTED);
  if (isSkipping) throw new Problem("no finalized batch ends at --after");
  await replaceFile(join(archive, "keys.json"), keys(rollup, blockNumber, requestCount), ORDINARY);

  tell(`Batches fetched: ${fetched}.`);
  if (missing > 0) {
    throw new Problem(
      `batches missing: ${missing}. Nodes drop blobs after about 18 days, so give an archive's --beacon. ` +
        "If you have a later state, name it with --after",
    );
  }
  if ((await read.paymentsHash()) !== end[1]) tell("Later batches are settled, but not final yet.");
  console.log(end.map(word).join(","));
}

function word(value: bigint): string {
  return toHex(value, { size: 32 });
}

/** It fails if a node has pruned events, so that the earlier file stays. */
async function* keys(rollup: Rollup, lastBlock: bigint, requestCount: bigint): AsyncGenerator<string> {
  let count = 0n;
  for await (const { kind, index, key } of rollup.requests(0n, lastBlock)) {
    count++;
    if (kind === "sign-up") yield `${JSON.stringify({ index, key: word(key) })}\n`;
  }
  if (count !== requestCount) throw new Problem(EVENTS_OMITTED);
}
