// Compares what the programs have printed, and what the users believe, with the chain itself.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { stripVTControlCharacters } from "node:util";
import { type Address, getContract, type Hash, TransactionReceiptNotFoundError } from "viem";

import type { Chain } from "../../devnet/chain.js";
import type { Programs } from "../../devnet/programs.js";
import { ABI } from "../../src/abi.js";
import { type Kind, readRecord } from "../../src/operation.js";
import type { Provider } from "./provider.js";
import type { User } from "./user.js";

const ALL = { fromBlock: 0n, strict: true } as const;

export class Referee {
  /** What the users have paid the treasury, in gwei. */
  fees = 0n;
  /** The transactions that a wallet has called failed. */
  readonly failed: Hash[] = [];
  private readonly contract;

  constructor(
    private readonly programs: Programs,
    private readonly chain: Chain,
    private readonly provider: Provider,
    address: Address,
  ) {
    this.contract = getContract({ abi: ABI, address, client: chain.client });
  }

  note(news: string): void {
    appendFileSync(join(this.programs.folder, "storm.log"), `${new Date().toISOString()} ${news}\n`);
  }

  requestCount(): Promise<bigint> {
    return this.provider.betweenBlocks(() => this.contract.read.tail());
  }

  async awaitServed(): Promise<void> {
    const count = await this.requestCount();
    await this.programs.until(() =>
      this.provider.betweenBlocks(async () => (await this.contract.read.head()) >= count),
    );
  }

  async recipientOf(owner: Address): Promise<string> {
    for (let index = 1; index < (await this.contract.read.accountCount()); index++) {
      if ((await this.contract.read.accounts([index]))[0] === owner) return `${index}:${owner}`;
    }
    assert.fail(`${owner} was told of an account`);
  }

  /** An orphan at that height has none of the users' sign-ups. */
  checkAbsent(index: number, block: bigint): Promise<void> {
    return this.provider.betweenBlocks(async () => {
      const count = await this.contract.read.accountCount({ blockNumber: block - 1n });
      assert.ok(count <= index, `account ${index} was called absent in block ${block}`);
    });
  }

  /** One of the requests from the number `first` on must be this one, and be served. */
  checkServed(user: User, first: bigint, kind: Kind, amount: bigint): Promise<void> {
    return this.provider.betweenBlocks(async () => {
      for (let number = first; number < (await this.contract.read.head()); number++) {
        const served = readRecord((await this.contract.read.queue([number]))[0]);
        if (served.index === user.index && served.kind === kind && served.amount === amount) return;
      }
      assert.fail(`${user.name} was told that a batch has served the ${kind} of ${amount} gwei`);
    });
  }

  /** An orphan at that height has no settlement, so it owes what its parent does. */
  checkOwed(user: User, block: bigint, told: bigint): Promise<void> {
    return this.provider.betweenBlocks(async () => {
      const owedIn = async (blockNumber: bigint) =>
        (await this.contract.read.accounts([user.index], { blockNumber }))[1];
      const owed = [await owedIn(block - 1n), await owedIn(block).catch(() => undefined)];
      assert.ok(owed.includes(told), `${user.name} was told of ${told} gwei in block ${block}, and is owed ${owed}`);
    });
  }

  /** Call this once all have left with their ether, but for the treasury. */
  async checkEnd(users: User[]): Promise<void> {
    const { read, getEvents, address } = this.contract;
    const requests = (await getEvents.Requested({}, ALL)).map(({ args }) => readRecord(args.record ?? 0n));
    const claims = (await getEvents.Claimed({}, ALL)).map(({ args }) => args);
    assert.deepEqual([await read.frozen(), await read.head()], [false, await read.tail()]);
    assert.equal(await read.accountCount(), users.length + 1);
    for (const { name, index, paidIn, claimed, gained } of users) {
      const paid = requests.filter((it) => it.index === index && it.kind !== "exit").map(({ amount }) => amount);
      assert.deepEqual(paid, paidIn, `what ${name} has paid in`);
      const got = claims.filter((it) => it.index === index).map(({ amount = 0n }) => amount);
      assert.equal(sum(got), sum(paidIn) + gained, `what ${name} has taken out`);
      for (const amount of claimed) {
        assert.ok(got.includes(amount), `${name} was told of a claim of ${amount} gwei`);
        got.splice(got.indexOf(amount), 1);
      }
    }
    assert.equal((await read.accounts([0]))[1], this.fees);
    assert.equal(await this.chain.client.getBalance({ address }), this.fees * 10n ** 9n);
    for (const hash of this.failed) {
      await assert.rejects(this.chain.client.getTransactionReceipt({ hash }), TransactionReceiptNotFoundError);
    }

    const settled = (await getEvents.Settled({}, ALL)).map(({ args }) => args.batchId);
    const reports = [...this.logOf("settler").matchAll(/(?:included|confirmed) batch=(\d+)/g)];
    assert.ok(reports.length > 0, "the settler has reported nothing");
    for (const [line, id = ""] of reports) assert.ok(id === "0" || settled.includes(BigInt(id)), line);
    for (const name of ["sequencer", "settler"]) assert.doesNotMatch(this.logOf(name), /rewind/);
  }

  private logOf(name: string): string {
    return stripVTControlCharacters(this.programs.log(name));
  }
}

function sum(amounts: bigint[]): bigint {
  return amounts.reduce((total, amount) => total + amount, 0n);
}
