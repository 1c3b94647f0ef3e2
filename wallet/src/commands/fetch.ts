// `fetch`: brings an archive up to the finalized block, and checks all of it. It needs nothing of the operator's.

import { toHex } from "viem";

import { Archive } from "../archive.js";
import { Beacon } from "../beacon.js";
import { GaveUp } from "../node.js";
import { Problem, tell } from "../problem.js";
import { ENTRIES_PER_CALL, type Rollup } from "../rollup.js";
import { type Batch, checkpointOf, EVENTS_PER_BLOCK, GENESIS, Settlements } from "../settlements.js";

/** With `after`, the archive has only the batches that follow that state. */
export async function fetchArchive(rollup: Rollup, beaconUrl: URL, path: string, after?: string): Promise<void> {
  const archive = await Archive.open(path, rollup.domain);
  const keys = await archive.keys();
  rollup.node.demand("finalized", (archive.places.at(-1) ?? 0n) / EVENTS_PER_BLOCK);
  const { block, end, accountCount, firstRequestTime } = await rollup.read(async (state) => {
    if (!(await state.isDeployed())) throw new Problem("the contract is not in a finalized block yet");
    return {
      block: state.block.number,
      end: { root: await state.get("root"), paymentsHash: await state.get("paymentsHash") },
      accountCount: await state.get("accountCount"),
      firstRequestTime: (await state.get("queue", 0n))[1],
    };
  }, "finalized");

  const start = after === undefined || after.endsWith(word(0n)) ? GENESIS : after;
  const settlements = new Settlements(rollup, firstRequestTime);
  const { lacking, gap } = await survey(archive, settlements, start, checkpointOf(end), block);
  const missing = await download(archive, beaconUrl, lacking);
  await addKeys(rollup, archive, keys, accountCount);

  tell(`Batches fetched: ${lacking.length - missing}.`);
  if (gap) throw new Problem(`the archive may lack earlier batches, since ${gap.message}`);
  if (missing > 0) {
    throw new Problem(
      `batches missing: ${missing}. Nodes drop blobs after about 18 days, so give an archive's --beacon. ` +
        "If you have a later state, name it with --after",
    );
  }
  if ((await rollup.read((state) => state.get("paymentsHash"))) !== end.paymentsHash) {
    tell("Later batches are settled, but not final yet.");
  }
  console.log(`${word(end.root)},${word(end.paymentsHash)}`);
}

/**
 * Follows the batches back from the last state to the first, and asks the node only for those that the archive does not
 * know. Gives those whose blobs are absent or damaged, the oldest first, and why the node could not lead all the way.
 */
async function survey(archive: Archive, settlements: Settlements, first: string, last: string, block: bigint) {
  const [places, lacking] = [[...archive.places], [] as Batch[]];
  const stranger = () =>
    new Problem(`the archive's ${places.at(-1)}.blobs is no batch of this rollup; give a new folder`);
  let gap: GaveUp | undefined;
  for (let [state, below] = [last, (block + 1n) * EVENTS_PER_BLOCK]; state !== first;) {
    if (state === GENESIS) throw new Problem("no finalized batch ends at --after");
    const place = places.at(-1);
    let batch: Batch | undefined = place === undefined ? undefined : await archive.batchAt(place);
    if (!batch && place !== undefined) {
      const called = await settlements.calledAt(place, state);
      if (called && (await archive.has(called))) batch = await archive.batchAt(place);
    }
    try {
      if (batch?.end !== state) batch = await settlements.endingIn(state, below);
    } catch (error) {
      if (!(error instanceof GaveUp)) throw error;
      // The later batches' blobs will be dropped too, so they are fetched all the same.
      gap = error;
      break;
    }
    if (place !== undefined && place > batch.place) throw stranger();
    if (place === batch.place) places.pop();
    if (!(await archive.has(batch))) {
      if (place === batch.place) tell(`The archive's ${place}.blobs is missing or damaged.`);
      lacking.push(batch);
    }
    [state, below] = [batch.start, batch.place];
  }
  if (!gap && places.length > 0) {
    throw first === GENESIS
      ? stranger()
      : new Problem("the archive has batches from before --after; give a new folder");
  }
  return { lacking: lacking.reverse(), gap };
}

/** Gives how many batches could not be had. */
async function download(archive: Archive, beaconUrl: URL, batches: Batch[]): Promise<number> {
  if (batches.length === 0) return 0;
  for (const batch of batches) await archive.save(batch);
  const beacon = await Beacon.connect(beaconUrl);
  let missing = 0;
  for (const batch of batches) {
    try {
      await archive.save(batch, Buffer.concat(await beacon.blobs(batch.time, batch.blobs)));
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      tell(`Cannot fetch batch ${batch.id}: ${error.message}.`);
      missing++;
    }
  }
  return missing;
}

/** A key never changes, so each reading may be in a later finalized block, as a node drops a block's state within minutes. */
async function addKeys(
  rollup: Rollup,
  archive: Archive,
  known: { count: number; lines: Buffer },
  accountCount: number,
) {
  const lines = [known.lines];
  for (let first = known.count + 1; first < accountCount; first += ENTRIES_PER_CALL) {
    const read = await rollup.read(async (state) => {
      let text = "";
      for await (const [index, key] of state.entries("keys", first, Math.min(first + ENTRIES_PER_CALL, accountCount))) {
        text += `${JSON.stringify({ index, key: word(key) })}\n`;
      }
      return text;
    }, "finalized");
    lines.push(Buffer.from(read));
  }
  await archive.saveKeys(Math.max(known.count, accountCount - 1), Buffer.concat(lines));
}

function word(value: bigint): string {
  return toHex(value, { size: 32 });
}
