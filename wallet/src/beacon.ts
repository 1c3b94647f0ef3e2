// Blobs from a beacon node, or from an archive with the same API. Neither is trusted.

import { type Hash, type Hex, hexToBytes } from "viem";
import { z } from "zod";

import { BLOB_BYTES, hashOf } from "./blobs.js";
import { bigNumber } from "./json.js";
import { Problem } from "./problem.js";
import { Server } from "./server.js";

const GENESIS = z.object({ data: z.object({ genesis_time: bigNumber }) });
/** Newer nodes give a slot's length in milliseconds. */
const SLOT_MS = z
  .object({ SLOT_DURATION_MS: bigNumber })
  .transform((spec) => spec.SLOT_DURATION_MS)
  .or(z.object({ SECONDS_PER_SLOT: bigNumber }).transform((spec) => spec.SECONDS_PER_SLOT * 1000n));
const SPEC = z.object({ data: SLOT_MS.pipe(z.bigint().positive()) });
const BLOB = z
  .string()
  .length(2 + 2 * BLOB_BYTES)
  .regex(/^0x[0-9a-fA-F]*$/);
const BLOBS = z.object({ data: z.array(BLOB) });

export class Beacon {
  private constructor(
    private readonly server: Server,
    private readonly genesisTime: bigint,
    private readonly slotMs: bigint,
  ) {}

  static async connect(url: URL): Promise<Beacon> {
    const server = new Server("the beacon node", url);
    const genesis = await server.get("/eth/v1/beacon/genesis", GENESIS);
    const spec = await server.get("/eth/v1/config/spec", SPEC);
    return new Beacon(server, genesis.data.genesis_time, spec.data);
  }

  /** The blobs that have these hashes, in this order, from the block with this time. */
  async blobs(time: bigint, hashes: readonly Hash[]): Promise<Uint8Array[]> {
    const slot = ((time - this.genesisTime) * 1000n) / this.slotMs;
    const query = [...new Set(hashes)].map((hash): [string, string] => ["versioned_hashes", hash]);
    const { data } = await this.server.get(`/eth/v1/beacon/blobs/${slot}`, BLOBS, query);
    const blobs = data.map((blob) => hexToBytes(blob as Hex));
    const found = await Promise.all(blobs.map(hashOf));
    return hashes.map((hash) => {
      const blob = blobs[found.indexOf(hash)];
      if (!blob) throw new Problem(`the beacon node gives no blob with the hash ${hash} for slot ${slot}`);
      return blob;
    });
  }
}
