// `escape`: has a frozen contract owe an account its balance, and the amounts of its unserved requests.

import { z } from "zod";

import { ether } from "../input.js";
import { bigNumber, parseJson } from "../json.js";
import type { Call } from "../owner.js";
import { Problem, tell } from "../problem.js";
import type { Wallet } from "../wallet.js";

const PATH_LENGTH = 23;

const PATH = z.object({
  index: z.uint32(),
  balance: bigNumber,
  root: bigNumber,
  keys_hash: bigNumber,
  words: bigNumber,
  path: z.array(bigNumber).length(PATH_LENGTH),
});
export type Path = z.infer<typeof PATH>;

/** Reads what `tutti rollup path` prints. */
export function parsePath(text: string): Path {
  if (!text.trim()) throw new Problem("pipe in what `tutti rollup path` prints, or give --refunds-only");
  return parseJson(text, PATH, "the path on standard input");
}

/** It skips what is done already, so it can be run again. Anyone may do this for any account. */
export async function escapeAndRefund(wallet: Wallet, path: Path | undefined): Promise<void> {
  const { rollup, owner } = wallet;
  if (!(await rollup.read.frozen())) {
    throw new Problem("the rollup is not frozen. Run `tutti-wallet exit`: it freezes if that waits for 7 days");
  }
  const index = path?.index ?? (await wallet.account());
  if (path && path.root !== (await rollup.read.root())) {
    throw new Problem("the path is from another state than the contract's last; fetch and rebuild again");
  }
  if (path && path.balance > 0n && !(await rollup.account(index)).escaped) {
    const call = { functionName: "escape", args: [index, path.keys_hash, path.words, path.path] };
    const { args } = await owner.send(call as unknown as Call, "Escaped");
    tell(`The balance of ${ether(args.amount)} has escaped.`);
  }
  for (const { number, kind, amount } of await rollup.waitingRequests(index)) {
    const [, , isRefunded] = await rollup.read.queue([number]);
    if (amount === 0n || isRefunded) continue;
    await owner.send({ functionName: "refund", args: [number] }, "Refunded");
    tell(`The ${kind} of ${ether(amount)} is refunded.`);
  }
  console.log(`Account ${index} is owed ${ether((await rollup.account(index)).owed)}, which its owner can claim.`);
}
