// What ties a blob to the chain: the versioned hash of its commitment.

import { commitmentToVersionedHash, type Hash } from "viem";

export const BLOB_BYTES = 131_072;

/** The native library and Ethereum's trusted setup take seconds to load, so that waits until a blob is checked. */
let loading: ReturnType<typeof load> | undefined;

/** Bytes that are not a blob have none. */
export async function hashOf(blob: Uint8Array): Promise<Hash | undefined> {
  loading ??= load();
  const commitment = await (await loading).asyncBlobToKzgCommitment(blob).catch(() => undefined);
  return commitment && commitmentToVersionedHash({ commitment, to: "hex" });
}

/** Whether the bytes are just these blobs, one after another. */
export async function areBlobs(bytes: Uint8Array, hashes: readonly Hash[]): Promise<boolean> {
  if (bytes.length !== hashes.length * BLOB_BYTES) return false;
  const found = await Promise.all(
    hashes.map((_, at) => hashOf(bytes.subarray(at * BLOB_BYTES, (at + 1) * BLOB_BYTES))),
  );
  return hashes.every((hash, at) => hash === found[at]);
}

async function load() {
  const { DasContextJs } = await import("@crate-crypto/node-eth-kzg");
  return DasContextJs.create({ usePrecomp: false });
}
