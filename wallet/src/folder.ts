// What the wallet keeps for one owner in one rollup. All but a random secret can be found again.
//
//     key-N.secret        a random secret, if the signer gave none. It is never replaced, and the contract's x checks it
//     key-N.json          that key's x, from before its sign-up is sent, and the index and the block in which it was found
//     account-I.json      the nonce after the last operation that the sequencer took and the user was told of
//     transaction.json    the last transaction, from before it is sent
//     stopped-H.json      a paying transaction of a stopped command that others have followed, by its call's hash
//
// The files of JSON have a checksum, unless they are older than that rule.

import { readdir, rm, stat } from "node:fs/promises";
import { join, resolve } from "node:path";
import { type Address, concat, keccak256, toHex } from "viem";
import { z } from "zod";

import { createFile, ifAbsent, makeFolder, PRIVATE, readIfPresent, readSecret, replaceFile } from "./files.js";
import { bigNumber, hex, parseSealed, sealed } from "./json.js";
import { type Key, keyOf } from "./keys.js";
import { masked, Problem } from "./problem.js";

const NOTE = z.strictObject({ x: bigNumber, index: z.uint32().optional(), seen: bigNumber.optional() });
export type Note = z.infer<typeof NOTE>;
const COUNT = z.strictObject({ nonce: z.uint32() });
const SENT = z.strictObject({
  nonce: z.int(),
  data: hex,
  value: bigNumber,
  gas: bigNumber,
  tip: bigNumber,
  fee: bigNumber,
  /** A block that was final before the first signature. */
  after: bigNumber,
  /** One for each bid. */
  hashes: z.array(hex),
  /** The last bid, unless the signer has sent it. */
  raw: hex.optional(),
  /** The chain had reached this block, so a node that is behind it knows too little of this account. */
  seen: bigNumber.optional(),
  /** What the user has been told. */
  outcome: z.enum(["made", "not known to be made"]).optional(),
});
export type Sent = z.infer<typeof SENT>;
type Call = Pick<Sent, "data" | "value">;

function asideName({ data, value }: Call): string {
  return `stopped-${keccak256(concat([toHex(value, { size: 32 }), data])).slice(2, 18)}.json`;
}

export class Folder {
  private readonly path: string;

  constructor(base: string, chainId: number, contract: Address, owner: Address) {
    this.path = resolve(base, `${chainId}-${contract}-${owner}`);
  }

  /** The highest, so that a key which was replaced after a leak is not used by mistake. */
  async lastKeyNumber(): Promise<number> {
    const names = (await readdir(this.path).catch(ifAbsent)) ?? [];
    return Math.max(0, ...names.map((name) => Number(/^key-(\d+)\.(json|secret)$/.exec(name)?.[1] ?? 0)));
  }

  async randomKey(keyNumber: number): Promise<Key | undefined> {
    const file = this.secretFile(keyNumber);
    if (!(await stat(file).catch(ifAbsent))) return undefined;
    const secret = BigInt(await readSecret(file, masked(file)));
    try {
      return keyOf(secret);
    } catch {
      throw new Problem(`${masked(file)} is damaged; restore it from your backup`);
    }
  }

  /** Gives the file's name, as a message may have it. */
  async saveSecret(keyNumber: number, secret: bigint): Promise<string> {
    await makeFolder(this.path, 0o700);
    await createFile(this.secretFile(keyNumber), `${toHex(secret, { size: 32 })}\n`, PRIVATE);
    return masked(this.secretFile(keyNumber));
  }

  note(keyNumber: number): Promise<Note | undefined> {
    return this.read(`key-${keyNumber}.json`, NOTE, NOTE);
  }

  saveNote(keyNumber: number, note: Note): Promise<void> {
    return this.save(`key-${keyNumber}.json`, note);
  }

  forgetNote(keyNumber: number): Promise<void> {
    return rm(join(this.path, `key-${keyNumber}.json`), { force: true });
  }

  async nonce(index: number): Promise<number> {
    return (await this.read(`account-${index}.json`, COUNT, COUNT))?.nonce ?? 0;
  }

  saveNonce(index: number, nonce: number): Promise<void> {
    return this.save(`account-${index}.json`, { nonce });
  }

  sent(): Promise<Sent | undefined> {
    return this.read("transaction.json", SENT);
  }

  saveSent(sent: Sent): Promise<void> {
    return this.save("transaction.json", sent);
  }

  setAsideFor(call: Call): Promise<Sent | undefined> {
    return this.read(asideName(call), SENT);
  }

  setAside(sent: Sent): Promise<void> {
    return this.save(asideName(sent), sent);
  }

  /** A file that stays only has a later run refused. */
  forgetSetAside(call: Call): Promise<void> {
    return rm(join(this.path, asideName(call)), { force: true }).catch(() => {});
  }

  private secretFile(keyNumber: number): string {
    return join(this.path, `key-${keyNumber}.secret`);
  }

  private async read<T>(name: string, shape: z.ZodType<T>, older?: z.ZodType<T>): Promise<T | undefined> {
    const file = join(this.path, name);
    const text = (await readIfPresent(file))?.toString();
    // The name of a key's note is all that keeps the wallet from an earlier key, which may have leaked.
    const keyNumber = /^key-(\d+)/.exec(name)?.[1];
    const advice = `which you may delete${keyNumber ? ` if you then give --key-number ${keyNumber}` : ""}`;
    return text === undefined ? undefined : parseSealed(text, shape, `${masked(file)}, ${advice},`, older);
  }

  private async save(name: string, value: object): Promise<void> {
    await makeFolder(this.path, 0o700);
    await replaceFile(join(this.path, name), sealed(value), PRIVATE);
  }
}
