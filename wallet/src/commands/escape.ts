// `escape`: has a frozen contract owe an account its balance, and the amounts of its unserved requests.

import { z } from "zod";

import { ether } from "../input.js";
import { bigNumber, parseJson } from "../json.js";
import { Problem, tell } from "../problem.js";
import { type Call, send } from "../sending.js";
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
  const { rollup } = wallet;
  await rollup.read(async (state) => {
    if (!(await state.get("frozen"))) {
      throw new Problem(
        `the rollup is not frozen ${state}. Run \`tutti-wallet exit\`: it freezes if that waits for 7 days`,
      );
    }
    if (path && path.root !== (await state.get("root"))) {
      throw new Problem("the path is from another state than the contract's last; fetch and rebuild again");
    }
  });
  const index = path?.index ?? (await wallet.account());
  const account = () => rollup.read((state) => state.account(index));
  if (path && path.balance > 0n && !(await account()).escaped) {
    const call = { functionName: "escape", args: [index, path.keys_hash, path.words, path.path] } as unknown as Call;
    await send(wallet, call, {
      event: "Escaped",
      report: ({ args }) => tell(`The balance of ${ether(args.amount)} has escaped.`),
    });
  }
  for (const { number, kind, amount } of await rollup.read((state) => state.waitingRequests(index))) {
    if (amount === 0n) continue;
    const report = () => tell(`The ${kind} of ${ether(amount)} is refunded.`);
    await send(wallet, { functionName: "refund", args: [number] }, { event: "Refunded", report });
  }
  console.log(`Account ${index} is owed ${ether((await account()).owed)}, which its owner can claim.`);
}
