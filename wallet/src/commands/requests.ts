// `sign-up`, `deposit` and `exit`, which go through the contract's queue, and `claim`.

import type { Address } from "viem";

import { REFUSALS } from "../abi.js";
import { ether } from "../input.js";
import { readRecord } from "../operation.js";
import { Denied } from "../owner.js";
import { Problem, tell } from "../problem.js";
import type { State } from "../rollup.js";
import { type Call, type Steps, send } from "../sending.js";
import type { Found, Wallet } from "../wallet.js";

export async function signUp(wallet: Wallet, amount: bigint, wait: boolean): Promise<void> {
  const { rollup, folder, keyNumber } = wallet;
  const refuseIfFound = async (found: Found | undefined) => {
    if (!found) return;
    await wallet.remember(found);
    throw new Problem(
      `you have signed up already, as ${wallet.recipient(found.index)}. Add to that account with ` +
        `\`tutti-wallet deposit\`, or open another with --key-number ${keyNumber + 1}`,
    );
  };
  const note = await folder.note(keyNumber);
  if (note) await refuseIfFound(await wallet.findNoted(note));
  const { usual, all } = await wallet.lastingKeys();
  const { x } = usual;
  const xs = [...all, ...(note ? [note] : [])].map((key) => key.x);
  const find = await wallet.search(xs);
  const fee = await rollup.read((state) => state.get("signUpFee"));
  await request(wallet, { functionName: "signUp", args: [x], gwei: amount + fee }, wait, {
    check: async (state) => refuseIfFound(await find(state)),
    async prepare() {
      await folder.saveNote(keyNumber, { x });
      tell(`Signing up with ${ether(amount)}, and a fee of ${ether(fee)}.`);
    },
    async finish(index) {
      await wallet.remember({ x, index });
      console.log(wallet.recipient(index));
    },
  }).catch(async (error: unknown) => {
    // The note would make this key number the default.
    if (error instanceof Denied && !note) await folder.forgetNote(keyNumber);
    throw error;
  });
}

export async function deposit(wallet: Wallet, amount: bigint, wait: boolean): Promise<void> {
  if (amount === 0n) throw new Problem("a deposit of nothing would only cost gas");
  const index = await wallet.account();
  await request(wallet, { functionName: "deposit", args: [index], gwei: amount }, wait, {
    finish: () => console.log(`Deposited ${ether(amount)} to ${wallet.recipient(index)}.`),
  });
}

export async function exit(wallet: Wallet, wait: boolean): Promise<void> {
  const index = await wallet.account();
  await request(wallet, { functionName: "requestExit", args: [index] }, wait, {
    finish: () =>
      console.log(`Asked for the whole balance of ${wallet.recipient(index)}. Once that is served, claim it.`),
  });
}

export async function claim(wallet: Wallet, to: Address | undefined, wait: boolean): Promise<void> {
  const index = await wallet.account();
  const isOwed = async (state: State, mayWait: boolean) => {
    const isFrozen = await state.get("frozen");
    if ((await state.account(index)).owed > 0n) return true;
    const nothing = `nothing is owed to account ${index} ${state}`;
    if (isFrozen) throw new Problem(`${nothing}, and ${REFUSALS.Frozen}`);
    if (!mayWait) throw new Problem(`${nothing}; --wait waits for a withdrawal to be settled`);
    return undefined;
  };
  if (wait) await wallet.rollup.watch((state) => isOwed(state, true));
  const call: Call = { functionName: "claim", args: [index, to ?? wallet.owner.address] };
  await send(wallet, call, {
    event: "Claimed",
    check: async (state) => void (await isOwed(state, false)),
    report: ({ args }) => console.log(`Paid ${ether(args.amount)} to ${args.to}.`),
  });
}

/** `finish` is given the request's account. Until a batch has served the request, a reorg may change that. */
async function request(
  wallet: Wallet,
  call: Call,
  wait: boolean,
  own: Pick<Steps<"Requested">, "check" | "prepare"> & { finish(index: number): Promise<void> | void },
): Promise<void> {
  const isServed = async (state: State, { args }: { args: { number: bigint } }) => {
    if (args.number < (await state.get("head"))) return true;
    if (await state.get("frozen")) throw new Problem(`no batch served the request, and ${REFUSALS.Frozen}`);
    return false;
  };
  await send(wallet, call, {
    ...own,
    event: "Requested",
    report: () =>
      tell("The request is queued. The sequencer takes it once its block is final, in about a quarter of an hour."),
    until: wait ? isServed : undefined,
    finish({ args }) {
      if (wait) tell("A batch has served it.");
      return own.finish(readRecord(args.record).index);
    },
  });
}
