// An owner in a rollup: finds that owner's key and account.

import { randomBytes } from "node:crypto";

import type { Folder, Note } from "./folder.js";
import { deriveKeys, GuessableSignature, type Key, secretOf } from "./keys.js";
import type { Owner } from "./owner.js";
import { Problem, tell } from "./problem.js";
import { ENTRIES_PER_CALL, type Rollup, type State } from "./rollup.js";

/** The key to sign up with, and all that an account of this key number may have. */
type Keys = { usual: Key; all: Key[] };
export type Found = { x: bigint; index: number };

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
    let found = note && (await this.findNoted(note));
    if (!found) {
      const find = await this.search((await this.keys()).all.map(({ x }) => x));
      found = await rollup.read(async (state) => {
        const found = await find(state);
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

  /** A reorg can move a sign-up to another index than the note's. */
  async findNoted({ x, index }: Note): Promise<Found | undefined> {
    const { rollup } = this;
    if (index !== undefined) {
      const isThere = async (state: State) => (await this.owns(state, index)) && (await state.get("keys", index)) === x;
      if (await rollup.read(isThere)) return { x, index };
    }
    return rollup.read(await this.search([x]));
  }

  /**
   * Gives a reading of the owner's account with the first of these keys that has one. Anyone can sign up with a key that
   * they have seen. Finalized accounts never change, so they are read here, once, over as many blocks as that takes.
   */
  async search(xs: bigint[]): Promise<(state: State) => Promise<Found | undefined>> {
    const { rollup } = this;
    const scan = async (state: State, place: { next: number; owned: Found[] }) => {
      const isOver = () => place.owned.at(-1)?.x === xs[0];
      if (isOver()) return;
      for await (const [index, x] of state.entries("keys", place.next, await state.get("accountCount"))) {
        if (xs.includes(x) && (await this.owns(state, index))) place.owned.push({ x, index });
        place.next = index + 1;
        if (isOver()) return;
      }
    };
    const final = { next: 1, owned: [] as Found[] };
    const advance = async (state: State) => {
      const from = final.next;
      rollup.node.demand("latest", state.block.number);
      try {
        if (await state.isDeployed()) await scan(state, final);
        return true;
      } catch (error) {
        // Only a reading that gets nowhere uses up the wallet's patience.
        if (final.next === from) throw error;
        return false;
      }
    };
    let isRead = (await rollup.read((state) => state.get("accountCount"))) <= ENTRIES_PER_CALL;
    while (!isRead) isRead = await rollup.read(advance, "finalized");
    return async (state) => {
      const place = structuredClone(final);
      await scan(state, place);
      return place.owned.sort((one, other) => xs.indexOf(one.x) - xs.indexOf(other.x))[0];
    };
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
