// `pay` and `withdraw`, which are signed and go to the sequencer.

import { zeroAddress } from "viem";

import { REFUSALS } from "../abi.js";
import { ether, type Recipient } from "../input.js";
import { FEE_UNIT_GWEI, sign } from "../operation.js";
import { Problem, tell } from "../problem.js";
import { Sequencer } from "../sequencer.js";
import type { Wallet } from "../wallet.js";

/** A higher fee than this is paid only if the user names it. */
const UNASKED_FEE_MAX_GWEI = 100_000n;

/** What the user may set in place of the wallet. */
export interface Terms {
  fee: number | undefined;
  nonce: number | undefined;
}

type Intent = { kind: "payment"; to: number; amount: bigint } | { kind: "withdrawal"; amount: bigint };

export async function pay(wallet: Wallet, url: URL, to: Recipient, amount: bigint, terms: Terms): Promise<void> {
  // No reorg changes the owner in the finalized block.
  await wallet.rollup.read(async (state) => {
    const owner = (await state.isDeployed()) ? (await state.account(to.index)).owner : zeroAddress;
    if (owner === zeroAddress) {
      throw new Problem(
        `account ${to.index} has no owner in the finalized block, ${state.block.number}; after a sign-up, wait for finality`,
      );
    }
    if (owner !== to.owner) {
      throw new Problem(`${to.owner} does not own account ${to.index}; ask for the recipient's INDEX:OWNER again`);
    }
  }, "finalized");
  const result = (promise: string) => `Paid ${ether(amount)} to ${to.index}:${to.owner}, ${promise}.`;
  await submit(wallet, url, { kind: "payment", to: to.index, amount }, terms, result);
}

export async function withdraw(wallet: Wallet, url: URL, amount: bigint, terms: Terms): Promise<void> {
  if (amount === 0n && terms.nonce === undefined) throw new Problem("a withdrawal of nothing would only cost the fee");
  const result = (promise: string) => `Withdrew ${ether(amount)}, ${promise}. Once that is settled, claim it.`;
  await submit(wallet, url, { kind: "withdrawal", amount }, terms, result);
}

/** A signature stays valid whatever the sequencer answers, so all that can be checked is checked before it is made. */
async function submit(
  wallet: Wallet,
  url: URL,
  intent: Intent,
  terms: Terms,
  result: (promise: string) => string,
): Promise<void> {
  const { rollup, folder } = wallet;
  if (await rollup.read((state) => state.get("frozen"))) throw new Problem(REFUSALS.Frozen);
  const from = await wallet.account();
  const x = await rollup.read((state) => state.get("keys", from));
  const key = (await wallet.keys()).all.find((key) => key.x === x);
  if (!key) {
    throw new Problem(
      `key number ${wallet.keyNumber} is not the key of account ${from}; check --key-number and --dir. ` +
        "If the key is lost, or its file is damaged, `tutti-wallet exit` needs none",
    );
  }
  const sequencer = await Sequencer.connect(url, rollup);
  const told = await sequencer.account(from);
  if (told.key !== key.x) throw new Problem("the sequencer has not taken your sign-up yet; it waits for finality");

  const fee = terms.fee ?? sequencer.status.least_fees[intent.kind];
  const feeGwei = BigInt(fee) * FEE_UNIT_GWEI;
  if (terms.fee === undefined && feeGwei > UNASKED_FEE_MAX_GWEI) {
    throw new Problem(`the sequencer wants a fee of ${ether(feeGwei)}. If you agree, give that as --fee`);
  }
  // A sequencer could report a failure, keep the operation, and have it signed again under the next nonce.
  const nonce = terms.nonce ?? (await folder.nonce(from));
  if (terms.nonce === undefined && nonce !== told.nonce) throw new Problem(disagreement(nonce, told.nonce));
  if (intent.amount + feeGwei > told.balance) {
    throw new Problem(`your balance is ${ether(told.balance)}, less than the amount and the fee of ${ether(feeGwei)}`);
  }

  const operation = sign(key.secret, rollup.domain, { ...intent, from, fee, nonce });
  const block = await sequencer.submit(operation).catch((error: Error) => {
    throw new Problem(`${error.message}. The ${intent.kind} may still take effect, until another uses nonce ${nonce}`);
  });
  // Until the count is saved, a repeat meets the disagreement above. So it is saved only once the result is out.
  const line = result(`with a fee of ${ether(feeGwei)} and nonce ${nonce}, in the sequencer's block ${block}`);
  const isPrinted = await new Promise((done) => {
    process.stdout.once("error", () => {}).write(`${line}\n`, (error) => done(!error));
  });
  if (!isPrinted) return tell(`${line} Give the next operation --nonce ${nonce + 1}.`);
  // The operation is made, and a failure now would invite a second.
  await folder.saveNonce(from, nonce + 1).catch(({ code }: NodeJS.ErrnoException) => {
    tell(`Cannot save the wallet's count in --dir: ${code}. Give the next operation --nonce ${nonce + 1}.`);
  });
}

/** A later nonce can be settled only after this one is, so the advice needs no balance, which the sequencer could make up. */
function disagreement(counted: number, told: number): string {
  const advice =
    told > counted
      ? "If an operation seemed to fail, count it as made, whatever balance the sequencer shows, and do not repeat it"
      : "It has dropped operations that it had promised, and they stay valid until others use their nonces";
  return `this wallet's next nonce is ${counted}, but the sequencer says ${told}. ${advice}. For a new operation, give --nonce ${told}`;
}
