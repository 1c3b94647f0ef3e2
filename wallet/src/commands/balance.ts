// `balance`: what the contract says of an account, and then what the sequencer says.

import { REFUSALS } from "../abi.js";
import { ether } from "../input.js";
import { Sequencer } from "../sequencer.js";
import type { Wallet } from "../wallet.js";

export async function balance(wallet: Wallet, sequencerUrl: () => URL): Promise<void> {
  const { rollup } = wallet;
  const line = (name: string, value: string) => console.log(`${name.padEnd(9)}${value}`);
  const index = await wallet.account();
  const { owed, escaped } = await rollup.account(index);
  line("Account", wallet.recipient(index));
  line("Owed", `${ether(owed)}, which you can claim`);
  for (const { number, kind, amount } of await rollup.waitingRequests(index)) {
    const [, , isRefunded] = await rollup.read.queue([number]);
    if (!isRefunded) line("Waiting", `request ${number}: ${kind === "exit" ? kind : `${kind} of ${ether(amount)}`}`);
  }
  if (await rollup.read.frozen()) {
    line("Balance", escaped ? "0 ether: it has escaped" : REFUSALS.Frozen);
    return;
  }
  const [oldest, time] = await rollup.read.queue([await rollup.read.head()]);
  if (oldest !== 0n) {
    const deadline = new Date(1000 * Number(time + (await rollup.read.FREEZE_DELAY())));
    line("Freezes", `after ${deadline.toISOString()}, unless a batch serves the oldest request`);
  }
  const sequencer = await Sequencer.connect(sequencerUrl(), rollup);
  const told = await sequencer.account(index);
  line("Balance", `${ether(told.balance)}, says the sequencer`);
  line("Blocks", `${sequencer.status.open_block} is open and ${sequencer.status.settled_block} is settled, it says`);
}
