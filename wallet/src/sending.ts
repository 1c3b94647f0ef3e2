// Has the contract carry out one call, and only once, whatever the node does and wherever an earlier run was stopped.

import { randomInt } from "node:crypto";
import {
  type ContractEventName,
  type ContractFunctionParameters,
  encodeFunctionData,
  type Hex,
  isAddressEqual,
  type ParseEventLogsReturnType,
  parseEventLogs,
} from "viem";

import { ABI } from "./abi.js";
import type { Sent } from "./folder.js";
import { ether } from "./input.js";
import { refusalIn, Unanswered } from "./node.js";
import { Problem, tell } from "./problem.js";
import type { State } from "./rollup.js";
import { Failed, feesIn, Transaction } from "./transaction.js";
import type { Wallet } from "./wallet.js";

/** Up to this much gas is added at random, so that two runs of one command never share a hash. */
const GAS_SPREAD = 10_000;
/** An earlier run's transaction is sought block by block, and not further back than this. */
const SEARCH_BLOCKS_MAX = 1000n;
const GWEI = 10n ** 9n;
const NOTHING_SENT = "this run has sent nothing. See `tutti-wallet balance`, and run it again only if you want another";

export type Call = Omit<ContractFunctionParameters<typeof ABI, "payable" | "nonpayable">, "abi" | "address"> & {
  gwei?: bigint;
};
type EventName = ContractEventName<typeof ABI>;
type Event<Name extends EventName> = ParseEventLogsReturnType<typeof ABI, Name, true>[number];

export interface Steps<Name extends EventName> {
  /** The event that shows that the call took effect. */
  event: Name;
  /** It may refuse the call. It is given the state that the nonce comes from, so no transaction can come in between. */
  check?(state: State): Promise<void>;
  /** Runs once nothing more can refuse the call, and before it is signed. */
  prepare?(): Promise<void>;
  /** Tells the user that a block has the call. */
  report(event: Event<Name>): void;
  /** With this, the transaction is followed through reorgs until this holds. */
  until?: ((state: State, event: Event<Name>) => Promise<boolean>) | undefined;
  /** Prints the command's result, if `report` has not. A run that is stopped before this counts as unfinished. */
  finish?(event: Event<Name>): Promise<void> | void;
}

export async function send<Name extends EventName>(
  wallet: Wallet,
  call: Call,
  steps: Steps<Name>,
): Promise<Event<Name>> {
  const { rollup, owner, folder } = wallet;
  const data = encodeFunctionData({ ...call, abi: ABI } as never);
  const value = (call.gwei ?? 0n) * GWEI;
  const kept = await finishEarlier(wallet, data, value);
  await refuseIfSetAside(wallet, { data, value });
  const terms = await rehearse(wallet, call, value, steps.check);
  // A block has used that nonce between the two readings.
  if (kept && terms.nonce > kept.nonce) return send(wallet, call, steps);
  await steps.prepare?.();
  const { hashes, after } = kept?.nonce === terms.nonce ? kept : { hashes: [], after: terms.after };
  const transaction = new Transaction(rollup, owner, folder, { ...terms, data, value, hashes, after });
  await transaction.start();
  return follow(wallet, transaction, steps);
}

async function follow<Name extends EventName>(
  { rollup, folder }: Wallet,
  transaction: Transaction,
  steps: Steps<Name>,
): Promise<Event<Name>> {
  let [isMade, isReported] = [false, false];
  const close = async () => {
    await transaction.close(isMade);
    await folder.forgetSetAside(transaction.sent);
  };
  const event = await rollup
    .watch(async (state) => {
      isMade = false;
      const receipt = await transaction.look(state);
      if (!receipt) return undefined;
      isMade = true;
      const logs = receipt.logs.filter(({ address }) => isAddressEqual(address, rollup.address));
      const [event] = parseEventLogs({ abi: ABI, eventName: steps.event, logs }) as Event<Name>[];
      if (!event) throw new Unanswered("omits a receipt's events");
      if (!isReported) steps.report(event);
      isReported = true;
      return !steps.until || (await steps.until(state, event)) ? event : undefined;
    })
    .catch(async (error: unknown) => {
      if (error instanceof Problem) await close();
      throw error;
    });
  await steps.finish?.(event);
  await close();
  return event;
}

/** Refuses, once, a call whose stopped run other commands have followed. */
async function refuseIfSetAside({ folder }: Wallet, call: Pick<Sent, "data" | "value">): Promise<void> {
  const earlier = call.value > 0n && (await folder.setAsideFor(call));
  if (!earlier) return;
  tell(`The transaction ${nameOf(earlier)}, of an earlier run of this command, may have taken effect.`);
  await folder.forgetSetAside(call);
  throw new Problem(NOTHING_SENT);
}

function nameOf({ hashes, nonce }: Sent): string {
  return hashes.at(-1) ?? `with nonce ${nonce}`;
}

/**
 * Deals with a transaction whose outcome no run has told. If that is of this very call and no node has it, this gives its
 * note, since it may yet be taken in the new one's place.
 */
async function finishEarlier(wallet: Wallet, data: Hex, value: bigint): Promise<Sent | undefined> {
  const { rollup, owner, folder } = wallet;
  const earlier = await folder.sent();
  if (!earlier) return undefined;
  const pending = await pendingNonce(wallet);
  const { nonce, block } = await rollup.read(async (state) => ({
    nonce: await state.nonceOf(owner.address),
    block: state.block.number,
  }));
  const name = nameOf(earlier);
  if (earlier.outcome) {
    if (earlier.outcome === "made" && nonce <= earlier.nonce)
      tell(`A reorg has undone the earlier transaction ${name}.`);
    return undefined;
  }

  const isSame = earlier.data === data && earlier.value === value;
  if (isSame) await folder.forgetSetAside(earlier);
  else if (earlier.value > 0n) {
    tell(`An unfinished command has left the transaction ${name}, which may have paid ${ether(earlier.value / GWEI)}.`);
    // A full disk must not stand in the way of an exit.
    await folder.setAside(earlier).catch(({ code }: NodeJS.ErrnoException) => {
      tell(`Cannot note that in --dir: ${code}.`);
    });
  }
  const transaction = new Transaction(rollup, owner, folder, earlier);
  const refuse = async (outcome: string, isMade: boolean) => {
    tell(`The transaction ${name}, of an earlier run of this command, ${outcome}.`);
    await transaction.close(isMade);
    throw new Problem(NOTHING_SENT);
  };
  if (nonce > earlier.nonce) {
    // Only a call that pays does harm if it is repeated.
    if (!isSame || value === 0n) return undefined;
    const isUntraceable = earlier.hashes.length === 0 || block > earlier.after + SEARCH_BLOCKS_MAX;
    if (isUntraceable) return refuse("may have taken effect", false);
  } else if (pending <= earlier.nonce || earlier.hashes.length === 0) {
    return isSame ? earlier : undefined;
  }

  tell(`An earlier run has left the transaction ${name}. Waiting for its outcome.`);
  const receipt = await rollup
    .watch((state) => transaction.look(state))
    .catch(async (error: Error) => {
      await transaction.close(false);
      if (!(error instanceof Failed)) throw error;
      await folder.forgetSetAside(earlier);
    });
  if (receipt && isSame) await refuse("took effect", true);
  tell(receipt ? "It took effect." : "It can no longer take effect.");
  if (receipt) await transaction.close(true);
  return undefined;
}

/** Fails as the transaction would, at no cost, and gives its terms. */
async function rehearse(
  wallet: Wallet,
  call: Call,
  value: bigint,
  check: ((state: State) => Promise<void>) | undefined,
) {
  const { rollup, owner } = wallet;
  const { node } = rollup;
  // In this order, a block that comes in between is not mistaken for a waiting transaction.
  const pending = await pendingNonce(wallet);
  const after = (await node.patiently(() => node.head("finalized"))).number;
  return rollup.read(async (state) => {
    const nonce = await state.nonceOf(owner.address);
    await check?.(state);
    if (pending > nonce) {
      throw new Problem(
        `an earlier transaction of ${owner.address} still waits ${state}, perhaps for this very command`,
      );
    }
    const wei = await state.weiOf(owner.address);
    const tooLittle = new Problem(`${owner.address} has too little ether on Ethereum for this and its gas, ${state}`);
    if (wei <= value) throw tooLittle;
    const request = { ...call, abi: ABI, address: rollup.address, value, account: owner.address };
    await node.client.simulateContract({ ...request, blockHash: state.block.hash } as never);
    // Few nodes take a block's hash for an estimate.
    const estimate = await node.client
      .estimateContractGas({ ...request, blockNumber: state.block.number, prepare: false } as never)
      .catch((error: unknown) => {
        throw refusalIn(error) ? new Unanswered("estimates gas on another fork") : error;
      });
    // Others' requests may come first, and a queue that is not empty costs more gas. What is not used is not paid for.
    const gas = estimate + estimate / 2n + BigInt(randomInt(GAS_SPREAD));
    const fees = await feesIn(node, state);
    if (wei < value + gas * fees.fee) throw tooLittle;
    return { nonce, after, gas, ...fees };
  });
}

function pendingNonce({ rollup: { node }, owner: { address } }: Wallet): Promise<number> {
  return node.patiently(() => node.client.getTransactionCount({ address, blockTag: "pending" }));
}
