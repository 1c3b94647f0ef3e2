// A folder from which `tutti rollup rebuild` gets the state. It takes only finalized blocks, so no file is taken back.
//
//     NUMBER.blobs    a batch's blobs. The number is its place in the chain, since ids may repeat after a change of operator
//     NUMBER.check    what the chain says of that batch, and the SHA-256 of the blobs once they have matched it
//     keys.json       a line for each sign-up
//     keys.check      how many those are, and their SHA-256
//
// A file whose check is missing or damaged is compared with the chain again.

import { readdir } from "node:fs/promises";
import { join } from "node:path";
import { z } from "zod";

import { areBlobs } from "./blobs.js";
import { makeFolder, ORDINARY, readIfPresent, replaceFile } from "./files.js";
import { bigNumber, hex, parseSealed, sealed, sha256 } from "./json.js";
import { Problem, tell } from "./problem.js";
import type { Batch } from "./settlements.js";

const BATCH_CHECK = z.object({
  domain: bigNumber,
  place: bigNumber,
  id: bigNumber,
  start: z.string(),
  end: z.string(),
  time: bigNumber,
  blobs: z.array(hex),
  sha256: z.string().optional(),
});
const KEYS_CHECK = z.object({ domain: bigNumber, count: z.uint32(), sha256: z.string() });

export class Archive {
  private constructor(
    private readonly path: string,
    private readonly domain: bigint,
    /** Those of the batches that had a file when the archive was opened, the oldest first. */
    readonly places: bigint[],
  ) {}

  static async open(path: string, domain: bigint): Promise<Archive> {
    await makeFolder(path, 0o777);
    const numbers = (await readdir(path)).flatMap((name) => /^(\d+)\.(?:blobs|check)$/.exec(name)?.[1] ?? []);
    const places = [...new Set(numbers)].map(BigInt).sort((one, other) => Number(one - other));
    return new Archive(path, domain, places);
  }

  async batchAt(place: bigint): Promise<(Batch & { sha256?: string | undefined }) | undefined> {
    const check = await this.readCheck(`${place}.check`, BATCH_CHECK);
    return check?.place === place ? check : undefined;
  }

  /** Reads the batch's file, and tells whether it has the blobs that the chain names. */
  async has(batch: Batch & { sha256?: string | undefined }): Promise<boolean> {
    const bytes = await readIfPresent(join(this.path, `${batch.place}.blobs`));
    if (!bytes) return false;
    if (batch.sha256 === sha256(bytes)) return true;
    if (!(await areBlobs(bytes, batch.blobs))) return false;
    await this.saveBatchCheck(batch, bytes);
    return true;
  }

  /** With no blobs, it keeps what a later run needs to ask for them, since the node may by then have dropped the event. */
  async save(batch: Batch, blobs?: Uint8Array): Promise<void> {
    if (blobs) await replaceFile(join(this.path, `${batch.place}.blobs`), blobs, ORDINARY);
    await this.saveBatchCheck(batch, blobs);
  }

  /** The lines of keys.json, or none if those cannot be vouched for. */
  async keys(): Promise<{ count: number; lines: Buffer }> {
    const check = await this.readCheck("keys.check", KEYS_CHECK);
    const lines = await readIfPresent(join(this.path, "keys.json"));
    return lines && check?.sha256 === sha256(lines) ? { count: check.count, lines } : { count: 0, lines: Buffer.of() };
  }

  async saveKeys(count: number, lines: Buffer): Promise<void> {
    await replaceFile(join(this.path, "keys.json"), lines, ORDINARY);
    await this.saveCheck("keys.check", { count, sha256: sha256(lines) });
  }

  private async readCheck<T extends { domain: bigint }>(name: string, shape: z.ZodType<T>): Promise<T | undefined> {
    const text = (await readIfPresent(join(this.path, name)))?.toString();
    let check: T | undefined;
    try {
      check = text === undefined ? undefined : parseSealed(text, shape, name);
    } catch {
      tell(`The archive's ${name} is damaged, so the chain is asked again.`);
    }
    if (check && check.domain !== this.domain) throw new Problem("the archive is another rollup's; give a new folder");
    return check;
  }

  private saveBatchCheck({ place, id, start, end, time, blobs }: Batch, bytes: Uint8Array | undefined): Promise<void> {
    return this.saveCheck(`${place}.check`, { place, id, start, end, time, blobs, sha256: bytes && sha256(bytes) });
  }

  private saveCheck(name: string, check: object): Promise<void> {
    return replaceFile(join(this.path, name), sealed({ ...check, domain: this.domain }), ORDINARY);
  }
}
