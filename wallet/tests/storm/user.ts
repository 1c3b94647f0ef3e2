// A user who is killed at random, who knows only what the wallet has printed, and who does as it says.

import assert from "node:assert/strict";
import { type Address, formatUnits, parseUnits } from "viem";

import { SIGN_UP_FEE_GWEI } from "../../devnet/operator.js";
import type { Shell } from "../support.js";
import type { Dice } from "./dice.js";
import type { Referee } from "./referee.js";

const FEE_GWEI = 10_000n;
const STAKE_GWEI = 1_000_000_000n;
const KILL_PERCENT = 40;
const KILL_MS = [400, 2000] as const;
/** Errors that claim no outcome, or one of a block that they name. Any other is untrue here. */
const UNDECIDED = [
  /Try again later/,
  /an earlier transaction of .* still waits/,
  /the sequencer (does not answer|answers 50\d)/,
  /has no owner in the finalized block|has no account/,
  /did not take effect\. You may run/,
];
const EARLIER_RUN = /of an earlier run of this command, took effect/;

export class User {
  recipient = "";
  index = 0;
  /** What the user believes, in gwei: the amount of each request that paid, and of each claim that was reported. */
  readonly paidIn: bigint[] = [];
  readonly claimed: bigint[] = [];
  /** What others have paid the user, less what the user has paid others and in fees. */
  gained = 0n;
  isKilledAtRandom = false;
  kills = 0;
  private operations = 0;
  private wasKilled = false;
  /** The amounts of deposits whose last run was killed, perhaps between its result and its note of that. */
  private readonly unclosed = new Set<bigint>();

  constructor(
    readonly name: string,
    private readonly address: Address,
    private readonly shell: Shell,
    private readonly dice: Dice,
    private readonly referee: Referee,
  ) {}

  async signUp(): Promise<void> {
    const isMade = new RegExp(`^\\d+:0x|signed up already|${EARLIER_RUN.source}`, "m");
    const output = await this.insist(`sign-up ${ether(STAKE_GWEI)} --wait`, isMade);
    this.recipient = await this.referee.recipientOf(this.address);
    assert.equal(/\d+:0x\w+/.exec(output)?.[0] ?? this.recipient, this.recipient);
    await this.referee.awaitServed();
    this.index = Number.parseInt(this.recipient, 10);
    this.paidIn.push(STAKE_GWEI);
    this.referee.fees += SIGN_UP_FEE_GWEI;
  }

  /** Only a patient user waits for batches, which can take a whole storm. */
  async doAnything(others: User[], isPatient: boolean): Promise<void> {
    const { dice } = this;
    const small = BigInt(dice.between(1, 100_000));
    const steps = [
      () => this.deposit(small, false),
      () => this.deposit(small, isPatient),
      () => this.operate(small, dice.pick(others)),
      () => this.operate(small, dice.pick(others)),
      () => this.operate(small),
      () => this.claim(),
      () => this.balance(),
      () => (isPatient && dice.chance(50) ? this.leaveAndReturn() : this.fetch()),
    ];
    await dice.pick(steps)();
  }

  async exit(): Promise<void> {
    const before = await this.referee.requestCount();
    await this.insist("exit --wait", /^Asked for the whole balance/m);
    await this.referee.checkServed(this, before, "exit", 0n);
  }

  async claim(): Promise<void> {
    const output = await this.insist("claim", new RegExp(`^Paid|nothing is owed|${EARLIER_RUN.source}`, "m"));
    const paid = /^Paid (\S+) ether/m.exec(output)?.[1];
    const block = /nothing is owed to account \d+ in block (\d+)/.exec(output)?.[1];
    if (paid) this.claimed.push(parseUnits(paid, 9));
    if (block) await this.referee.checkOwed(this, BigInt(block), 0n);
  }

  async fetch(): Promise<void> {
    const output = await this.insist(`fetch ${this.name}.archive`, /^0x\w+,0x\w+$/m);
    const end = /^0x\w+,0x\w+$/m.exec(output)?.[0];
    // No batch is final yet.
    if (/,0x0+$/.test(end ?? "")) return;
    await this.shell.succeeds(`rm -rf ${this.name}.state*
      tutti rollup rebuild --state ${this.name}.state --ends-at ${end} ${this.name}.archive`);
  }

  private async leaveAndReturn(): Promise<void> {
    await this.exit();
    await this.deposit(STAKE_GWEI, true);
    // The deposit may have been killed while it waited.
    await this.referee.awaitServed();
  }

  private async deposit(least: bigint, wait: boolean): Promise<void> {
    // The wallet would rightly take such an amount for a repeat.
    let gwei = least;
    while (this.unclosed.has(gwei)) gwei++;
    const before = await this.referee.requestCount();
    const isMade = new RegExp(`^Deposited|${EARLIER_RUN.source}`, "m");
    const output = await this.insist(`deposit ${ether(gwei)}${wait ? " --wait" : ""}`, isMade);
    this.paidIn.push(gwei);
    if (this.wasKilled) this.unclosed.add(gwei);
    if (wait && /^Deposited/m.test(output)) await this.referee.checkServed(this, before, "deposit", gwei);
  }

  /** A payment, or with no recipient a withdrawal. */
  private async operate(gwei: bigint, to?: User): Promise<void> {
    const command = `${to ? `pay ${to.recipient}` : "withdraw"} ${ether(gwei)} --fee ${ether(FEE_GWEI)}`;
    const isOver = /^Paid|^Withdrew|the sequencer says \d+|answers 409/m;
    let output = await this.insist(command, isOver);
    const told = Number(/the sequencer says (\d+)/.exec(output)?.[1] ?? this.operations + 1);
    // The wallet's count lacks an earlier operation, which the user knows of.
    if (told === this.operations) output = await this.insist(`${command} --nonce ${told}`, isOver);
    else assert.equal(told, this.operations + 1, `${this.name} has made ${this.operations} operations:\n${output}`);
    this.operations++;
    this.gained -= FEE_GWEI + (to ? gwei : 0n);
    this.referee.fees += FEE_GWEI;
    if (to) to.gained += gwei;
  }

  private async balance(): Promise<void> {
    const output = await this.insist("balance", /^Blocks/m);
    const [, block = "", owed = ""] = /^As of .* block (\d+),.*\nOwed +(\S+)/m.exec(output) ?? assert.fail(output);
    await this.referee.checkOwed(this, BigInt(block), parseUnits(owed, 9));
  }

  /** Runs a command again and again, until it prints an outcome. */
  private async insist(command: string, outcome: RegExp): Promise<string> {
    for (;;) {
      const isDoomed = this.isKilledAtRandom && this.dice.chance(KILL_PERCENT);
      const stop = isDoomed ? AbortSignal.timeout(this.dice.between(...KILL_MS)) : undefined;
      const { code, stdout, stderr } = await this.shell.run(`exec tutti-wallet ${command}`, stop);
      const output = stderr + stdout;
      const account = `${this.name}'s \`${command}\` ended with ${code}:\n${output}`;
      this.referee.note(account);
      this.wasKilled = code === null;
      if (this.wasKilled) this.kills++;
      const failed = /(0x\w{64}) did not take effect/.exec(output)?.[1];
      if (failed) this.referee.failed.push(failed as `0x${string}`);
      const [, index = this.index, block] =
        /(?:account (\d+) has no owner in the finalized block,|has no account .* in block) (\d+)/.exec(output) ?? [];
      if (block) await this.referee.checkAbsent(Number(index), BigInt(block));
      if (outcome.test(output)) return output;
      const error = /^error: .*/m.exec(stderr)?.[0] ?? "";
      const isUndecided =
        UNDECIDED.some((words) => words.test(error)) || (command.startsWith("exit") && EARLIER_RUN.test(output));
      assert.ok(code === null || isUndecided, account);
    }
  }
}

function ether(gwei: bigint): string {
  return formatUnits(gwei, 9);
}
