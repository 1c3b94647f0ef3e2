// What the wallet keeps for one owner in one rollup. All but a random secret can be found again.
//
//     key-N.secret        a random secret, if the signer gave none. It is never replaced
//     key-N.json          that key's x, from before its sign-up is sent, and the index at which it was last seen
//     account-I.json      the nonce after the last operation that the sequencer took

import { existsSync } from "node:fs";
import { mkdir, readdir, readFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { type Address, toHex } from "viem";
import { z } from "zod";

import { createFile, PRIVATE, readSecret, replaceFile, syncFolder } from "./files.js";
import { bigNumber, parseJson } from "./json.js";

const NOTE = z.object({ x: bigNumber, index: z.uint32().optional() });
export type Note = z.infer<typeof NOTE>;

export class Folder {
  private readonly path: string;

  constructor(base: string, chainId: number, contract: Address, owner: Address) {
    this.path = resolve(base, `${chainId}-${contract}-${owner}`);
  }

  /** The highest, so that a key which was replaced after a leak is not used by mistake. */
  async lastKeyNumber(): Promise<number> {
    const names = existsSync(this.path) ? await readdir(this.path) : [];
    return Math.max(0, ...names.map((name) => Number(/^key-(\d+)\.(json|secret)$/.exec(name)?.[1] ?? 0)));
  }

  secretFile(keyNumber: number): string {
    return join(this.path, `key-${keyNumber}.secret`);
  }

  async secret(keyNumber: number): Promise<bigint | undefined> {
    const file = this.secretFile(keyNumber);
    return existsSync(file) ? BigInt(await readSecret(file, file)) : undefined;
  }

  async saveSecret(keyNumber: number, secret: bigint): Promise<void> {
    await this.create();
    await createFile(this.secretFile(keyNumber), `${toHex(secret, { size: 32 })}\n`, PRIVATE);
  }

  note(keyNumber: number): Promise<Note | undefined> {
    return this.read(`key-${keyNumber}.json`, NOTE);
  }

  saveNote(keyNumber: number, { x, index }: Note): Promise<void> {
    return this.save(`key-${keyNumber}.json`, { x: toHex(x), index });
  }

  async nonce(index: number): Promise<number> {
    return (await this.read(`account-${index}.json`, z.object({ nonce: z.uint32() })))?.nonce ?? 0;
  }

  saveNonce(index: number, nonce: number): Promise<void> {
    return this.save(`account-${index}.json`, { nonce });
  }

  private async read<T>(name: string, shape: z.ZodType<T>): Promise<T | undefined> {
    const file = join(this.path, name);
    if (!existsSync(file)) return undefined;
    return parseJson(await readFile(file, "utf8"), shape, `${file}, which you may delete,`);
  }

  private async save(name: string, value: object): Promise<void> {
    await this.create();
    await replaceFile(join(this.path, name), `${JSON.stringify(value)}\n`, PRIVATE);
  }

  private async create(): Promise<void> {
    const first = await mkdir(this.path, { recursive: true, mode: 0o700 });
    for (let made = this.path; first && made.startsWith(first); made = dirname(made)) await syncFolder(dirname(made));
  }
}
