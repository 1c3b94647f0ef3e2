// `sign-up`, `deposit` and `exit`, which go through the contract's queue, and `claim`.

import type { Address, Hash } from "viem";
import { parseEventLogs, TransactionReceiptNotFoundError } from "viem";

import { ABI, REFUSALS } from "../abi.js";
import type { Note } from "../folder.js";
import { ether } from "../input.js";
import { readRecord } from "../operation.js";
import type { Call } from "../owner.js";
import { Problem, tell } from "../problem.js";
import { type Rollup, until } from "../rollup.js";
import type { Wallet } from "../wallet.js";

export async function signUp(wallet: Wallet, amount: bigint, wait: boolean): Promise<void> {
  const { rollup, owner, folder, keyNumber } = wallet;
  const refuseIfFound = async (note: Note | undefined) => {
    const index = note && (await wallet.find(note));
    if (index === undefined) return;
    throw new Problem(
      `you have signed up already, as ${wallet.recipient(index)}. Add to that account with ` +
        `\`tutti-wallet deposit\`, or open another with --key-number ${keyNumber + 1}`,
    );
  };
  await refuseIfFound(await folder.note(keyNumber));
  const { x } = await wallet.lastingKey();
  const fee = await rollup.read.signUpFee();
  const call: Call = { functionName: "signUp", args: [x], gwei: amount + fee };
  // In this order, an earlier sign-up is either in the pool for the rehearsal, or in a block for the search.
  await owner.rehearse(call);
  await refuseIfFound({ x });
  await folder.saveNote(keyNumber, { x });
  tell(`Signing up with ${ether(amount)}, and a fee of ${ether(fee)}.`);
  const { index } = await request(wallet, call, wait);
  // The account is open, and the earlier note is enough to find it.
  await folder.saveNote(keyNumber, { x, index }).catch(({ code }: NodeJS.ErrnoException) => {
    tell(`Cannot save the account's index in --dir: ${code}.`);
  });
  console.log(wallet.recipient(index));
}

export async function deposit(wallet: Wallet, amount: bigint, wait: boolean): Promise<void> {
  if (amount === 0n) throw new Problem("a deposit of nothing would only cost gas");
  const index = await wallet.account();
  await request(wallet, { functionName: "deposit", args: [index], gwei: amount }, wait);
  console.log(`Deposited ${ether(amount)} to ${wallet.recipient(index)}.`);
}

export async function exit(wallet: Wallet, wait: boolean): Promise<void> {
  const index = await wallet.account();
  await request(wallet, { functionName: "requestExit", args: [index] }, wait);
  console.log(`Asked for the whole balance of ${wallet.recipient(index)}. Once that is served, claim it.`);
}

export async function claim(wallet: Wallet, to: Address | undefined, wait: boolean): Promise<void> {
  const { rollup, owner } = wallet;
  const index = await wallet.account();
  await until(async () => {
    const isFrozen = await rollup.read.frozen();
    if ((await rollup.account(index)).owed > 0n) return true;
    if (isFrozen) throw new Problem(`nothing is owed to account ${index}, and ${REFUSALS.Frozen}`);
    if (!wait) throw new Problem(`nothing is owed to account ${index}; --wait waits for a withdrawal to be settled`);
    return false;
  });
  const { args } = await owner.send({ functionName: "claim", args: [index, to ?? owner.address] }, "Claimed");
  console.log(`Paid ${ether(args.amount)} to ${args.to}.`);
}

async function request({ rollup, owner }: Wallet, call: Call, wait: boolean): Promise<{ index: number }> {
  const { args, transactionHash } = await owner.send(call, "Requested");
  tell("The request is queued. The sequencer takes it once its block is final, in about a quarter of an hour.");
  return readRecord(wait ? await served(rollup, transactionHash) : args.record);
}

/** Waits until a batch has served a transaction's request, and gives its record. Until then, a reorg may change that. */
async function served(rollup: Rollup, hash: Hash): Promise<bigint> {
  let record = 0n;
  await until(async () => {
    const [isFrozen, head] = [await rollup.read.frozen(), await rollup.read.head()];
    const receipt = await rollup.node.getTransactionReceipt({ hash }).catch((error: unknown) => {
      if (!(error instanceof TransactionReceiptNotFoundError)) throw error;
    });
    if (receipt?.status === "reverted") throw new Problem("after a reorg the transaction reverted, and cost only gas");
    const [event] = parseEventLogs({ abi: ABI, eventName: "Requested", logs: receipt?.logs ?? [] });
    record = event?.args.record ?? 0n;
    if (event && event.args.number < head) return true;
    if (isFrozen) throw new Problem(`no batch served the request, and ${REFUSALS.Frozen}`);
    return false;
  });
  tell("A batch has served it.");
  return record;
}
