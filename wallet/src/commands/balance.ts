// `balance`: what the contract says of an account in one block, and then what the sequencer says.

import { REFUSALS } from "../abi.js";
import { ether } from "../input.js";
import { dateOf } from "../node.js";
import { Sequencer } from "../sequencer.js";
import type { Wallet } from "../wallet.js";

export async function balance(wallet: Wallet, sequencerUrl: () => URL): Promise<void> {
  const { rollup } = wallet;
  const line = (name: string, value: string) => console.log(`${name.padEnd(9)}${value}`);
  const index = await wallet.account();
  const { block, owed, escaped, waiting, isFrozen, deadline } = await rollup.read(async (state) => {
    const [oldest, time] = await state.get("queue", await state.get("head"));
    return {
      block: state.block,
      ...(await state.account(index)),
      waiting: await state.waitingRequests(index),
      isFrozen: await state.get("frozen"),
      deadline: oldest === 0n ? undefined : time + (await state.get("FREEZE_DELAY")),
    };
  });
  line("Account", wallet.recipient(index));
  line("As of", `Ethereum's block ${block.number}, from ${dateOf(block.timestamp)}`);
  line("Owed", `${ether(owed)}, which you can claim`);
  for (const { number, kind, amount } of waiting) {
    line("Waiting", `request ${number}: ${kind === "exit" ? kind : `${kind} of ${ether(amount)}`}`);
  }
  if (isFrozen) {
    line("Balance", escaped ? "0 ether: it has escaped" : REFUSALS.Frozen);
    return;
  }
  if (deadline) line("Freezes", `after ${dateOf(deadline)}, unless a batch serves the oldest request`);
  const sequencer = await Sequencer.connect(sequencerUrl(), rollup);
  const told = await sequencer.account(index);
  line("Balance", `${ether(told.balance)}, says the sequencer`);
  line("Blocks", `${sequencer.status.open_block} is open and ${sequencer.status.settled_block} is settled, it says`);
}
