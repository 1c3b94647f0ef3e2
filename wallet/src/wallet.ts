// An owner in a rollup: finds that owner's key and account.

import { randomBytes } from "node:crypto";

import type { Folder, Note } from "./folder.js";
import { deriveKeys, GuessableSignature, type Key, secretOf } from "./keys.js";
import type { Owner } from "./owner.js";
import { Problem, tell } from "./problem.js";
import type { Rollup, State } from "./rollup.js";

/** The key to sign up with, and all that an account of this key number may have. */
type Keys = { usual: Key; all: Key[] };

export class Wallet {
  private known: Keys | undefined;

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

  async keys(): Promise<Keys> {
    this.known ??= await this.readKeys();
    return this.known;
  }

  /** The keys to sign up with, which `keys` will give again. */
  async lastingKeys(): Promise<Keys> {
    try {
      const [first, second] = [await this.readKeys(), await this.readKeys()];
      if (first.usual.x === second.usual.x) return first;
    } catch (error) {
      if (!(error instanceof GuessableSignature)) throw error;
    }
    const file = await this.folder.saveSecret(this.keyNumber, secretOf(randomBytes(64)));
    tell(`No lasting key follows from this signer's signatures, so yours is random. Back up ${file}.`);
    return this.readKeys();
  }

  /** The account's index, which the contract has just confirmed. */
  async account(): Promise<number> {
    const { rollup, owner, named, keyNumber } = this;
    if (named !== undefined) {
      return rollup.read(async (state) => {
        if (await this.owns(state, named)) return named;
        throw new Problem(`${owner.address} does not own account ${named} ${state}`);
      });
    }
    const note = await this.folder.note(keyNumber);
    rollup.node.demand("latest", note?.seen ?? 0n);
    let found = note && (await rollup.read((state) => this.find(state, [note.x], note.index)));
    if (!found) {
      const xs = (await this.keys()).all.map(({ x }) => x);
      found = await rollup.read(async (state) => {
        const found = await this.find(state, xs);
        if (found) return found;
        throw new Problem(
          `${owner.address} has no account with key number ${keyNumber} ${state}. ` +
            "Run `tutti-wallet sign-up`, or give --key-number or --account",
        );
      });
    }
    if (found.index !== note?.index || found.x !== note.x) await this.remember(found);
    return found.index;
  }

  /**
   * The owner's account with the first of these keys that has one. A reorg can move a sign-up to another index, and anyone
   * can sign up with a key that they have seen.
   */
  async find(state: State, xs: bigint[], lastSeen?: number): Promise<{ x: bigint; index: number } | undefined> {
    if (lastSeen !== undefined && (await this.owns(state, lastSeen))) {
      const x = await state.get("keys", lastSeen);
      if (xs.includes(x)) return { x, index: lastSeen };
    }
    const owned = [];
    for await (const [index, x] of state.entries("keys", 1, await state.get("accountCount"))) {
      if (xs.includes(x) && (await this.owns(state, index))) owned.push({ x, index });
      if (owned.at(-1)?.x === xs[0]) break;
    }
    return owned.sort((one, other) => xs.indexOf(one.x) - xs.indexOf(other.x))[0];
  }

  /** The account can be found again without this. */
  async remember(note: Note): Promise<void> {
    await this.folder
      .saveNote(this.keyNumber, { ...note, seen: this.rollup.node.reached.latest })
      .catch(({ code }: NodeJS.ErrnoException) => {
        tell(`Cannot save the account's index in --dir: ${code}.`);
      });
  }

  private async readKeys(): Promise<Keys> {
    const random = await this.folder.randomKey(this.keyNumber);
    if (random) return { usual: random, all: [random] };
    const { chainId, address: contract } = this.rollup;
    return deriveKeys(this.owner, { chainId, contract, number: this.keyNumber });
  }

  private async owns(state: State, index: number): Promise<boolean> {
    return (await state.account(index)).owner === this.owner.address;
  }
}
