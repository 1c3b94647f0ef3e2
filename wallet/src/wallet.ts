// An owner in a rollup: finds that owner's key and account.

import { randomBytes } from "node:crypto";

import type { Folder, Note } from "./folder.js";
import { deriveKey, GuessableSignature, type Key, keyOf, secretOf } from "./keys.js";
import type { Owner } from "./owner.js";
import { Problem, tell } from "./problem.js";
import type { Rollup } from "./rollup.js";

export class Wallet {
  constructor(
    readonly rollup: Rollup,
    readonly owner: Owner,
    readonly folder: Folder,
    readonly keyNumber: number,
    /** An account that the user has named. Using it needs no key. */
    private readonly named: number | undefined,
  ) {}

  /** How a payer names the account. */
  recipient(index: number): string {
    return `${index}:${this.owner.address}`;
  }

  async key(): Promise<Key> {
    const secret = await this.folder.secret(this.keyNumber);
    if (secret !== undefined) return keyOf(secret);
    const { chainId, address: contract } = this.rollup;
    return deriveKey(this.owner, { chainId, contract, number: this.keyNumber });
  }

  /** The key to sign up with, which `key` will give again. */
  async lastingKey(): Promise<Key> {
    try {
      const [first, second] = [await this.key(), await this.key()];
      if (first.x === second.x) return first;
    } catch (error) {
      if (!(error instanceof GuessableSignature)) throw error;
    }
    await this.folder.saveSecret(this.keyNumber, secretOf(randomBytes(64)));
    const file = this.folder.secretFile(this.keyNumber);
    tell(`No lasting key follows from this signer's signatures, so yours is random. Back up ${file}.`);
    return this.key();
  }

  /** The account's index, which the contract has just confirmed. */
  async account(): Promise<number> {
    if (this.named !== undefined) {
      if (await this.owns(this.named)) return this.named;
      throw new Problem(`${this.owner.address} does not own account ${this.named}`);
    }
    const index = await this.find((await this.folder.note(this.keyNumber)) ?? { x: (await this.key()).x });
    if (index !== undefined) return index;
    throw new Problem(
      `${this.owner.address} has no account with key number ${this.keyNumber}. ` +
        "Run `tutti-wallet sign-up`, or give --key-number or --account",
    );
  }

  /** A reorg can move a sign-up to another index, and anyone can sign up with a key that they have seen. */
  async find({ x, index: lastSeen }: Note): Promise<number | undefined> {
    const { rollup } = this;
    if (lastSeen !== undefined && (await this.owns(lastSeen)) && (await rollup.read.keys([lastSeen])) === x) {
      return lastSeen;
    }
    for await (const { index } of rollup.requests(0n, await rollup.node.getBlockNumber(), x)) {
      if (await this.owns(index)) {
        await this.folder.saveNote(this.keyNumber, { x, index });
        return index;
      }
    }
    return undefined;
  }

  private async owns(index: number): Promise<boolean> {
    return (await this.rollup.account(index)).owner === this.owner.address;
  }
}
