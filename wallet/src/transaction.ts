// A transaction on its way. It is judged only by its hash, and by the blocks that lead to the one that is being read.
//
//     nonce unused ── a block has the hash ──────────────► it took effect, unless a reorg leads back
//          │
//          └── it reverted, or another has the nonce ── that is final ──► it failed

import { type Hash, keccak256, TransactionNotFoundError, type TransactionReceipt } from "viem";

import type { Folder, Sent } from "./folder.js";
import { type Block, failureIn, type Node, Unanswered } from "./node.js";
import { Denied, type Owner, type Unsigned } from "./owner.js";
import { Problem, tell } from "./problem.js";
import type { Rollup, State } from "./rollup.js";

/** A transaction's fees are compared with the going ones once it has waited for this many blocks. */
const BLOCKS_PER_BID = 5n;

/** The transaction can never take effect. */
export class Failed extends Problem {}

export class Transaction {
  private readonly node: Node;
  private readonly blocks = new Map<Hash, Block>();
  private receipt: TransactionReceipt | undefined;
  /** The block in which the node was last seen to hold the transaction. */
  private heldIn: Hash | undefined;
  private bidIn: bigint | undefined;
  /** A finalized block in which the nonce is used. */
  private spentIn: Block | undefined;

  constructor(
    private readonly rollup: Rollup,
    private readonly owner: Owner,
    private readonly folder: Folder,
    public sent: Sent,
  ) {
    this.node = rollup.node;
  }

  /** The folder and the user have the hash before any node has the transaction. */
  async start(): Promise<void> {
    if (await this.signAndSend(this.sent)) return;
    const { owner, sent } = this;
    await this.save(sent);
    const hash = await owner.send?.(this.unsigned(sent)).catch(async (error: Error) => {
      if (error instanceof Denied && sent.hashes.length === 0) await this.close(false);
      if (error instanceof Denied) throw error;
      throw new Problem(
        `${error.message}. Its transaction may still take effect, until another uses nonce ${sent.nonce}`,
      );
    });
    if (!hash) throw new Problem("the signer names no transaction. If it has sent one, that may still take effect");
    tell(`Sent the transaction ${hash}.`);
    await this.save({ ...sent, hashes: [hash] });
  }

  /** Gives the receipt if the transaction has taken effect by this state. Otherwise it helps the transaction along. */
  async look(state: State): Promise<TransactionReceipt | undefined> {
    const { nonce, raw, hashes } = this.sent;
    if ((await state.nonceOf(this.owner.address)) <= nonce) {
      if (this.receipt) this.node.remind("A reorg has undone the transaction. Waiting for another block to take it.");
      await this.push(state);
      return undefined;
    }
    const { path, receipt } = await this.search(state.block);
    if (receipt?.status === "success") return receipt;

    // Anvil answers from a block that it is still making, so the search must have begun in a later block.
    const isPast = this.spentIn === undefined || state.block.number > this.spentIn.number;
    if (isPast && this.spentIn && path.has(this.spentIn.hash)) {
      if (receipt) throw new Failed(`the transaction ${receipt.transactionHash} reverted, and cost only gas`);
      const outcome = `another transaction has used nonce ${nonce}, and ${hashes.at(-1)} did not take effect`;
      if (raw) throw new Failed(`${outcome}. You may run the command again`);
      throw new Problem(`${outcome}. If your signer sped it up, the other may have; run \`tutti-wallet balance\``);
    }
    const fate = receipt ? "the transaction as reverted" : `nonce ${nonce} as used, and no block with the transaction`;
    this.node.remind(`The node shows ${fate}. Waiting for that to be final.`);
    if (isPast) {
      const final = await this.rollup.state("finalized");
      this.spentIn = (await final.nonceOf(this.owner.address)) > nonce ? final.block : undefined;
    }
    return undefined;
  }

  /** Call this once the user has been told the outcome, so that a kill before then is noticed. */
  async close(isMade: boolean): Promise<void> {
    const noted = await this.folder.sent().catch(() => undefined);
    // Another run has sent a later transaction meanwhile.
    if (noted && noted.nonce >= this.sent.nonce && noted.hashes[0] !== this.sent.hashes[0]) return;
    await this.save({ ...this.sent, outcome: isMade ? "made" : "not known to be made" });
  }

  /** Goes back by the parents' hashes, since a receipt may be of another fork, and a missing one shows nothing. */
  private async search(last: Block): Promise<{ path: Set<Hash>; receipt?: TransactionReceipt }> {
    const path = new Set<Hash>();
    for (let block = last; ; block = await this.parentOf(block)) {
      path.add(block.hash);
      const hash = this.sent.hashes.find((own) => block.transactions.includes(own));
      if (hash) return { path, receipt: await this.receiptOf(hash, block) };
      if (block.number <= this.sent.after) return { path };
    }
  }

  private async parentOf({ parentHash }: Block): Promise<Block> {
    const parent = this.blocks.get(parentHash) ?? (await this.node.client.getBlock({ blockHash: parentHash }));
    this.blocks.set(parentHash, parent);
    return parent;
  }

  private async receiptOf(hash: Hash, block: Block): Promise<TransactionReceipt> {
    if (this.receipt?.blockHash === block.hash) return this.receipt;
    const receipt = await this.node.client.getTransactionReceipt({ hash });
    if (receipt.blockHash !== block.hash) throw new Unanswered("gives a receipt from another fork");
    if (receipt.status === "success" && receipt.logs.length === 0) throw new Unanswered("omits a receipt's events");
    this.receipt = receipt;
    return receipt;
  }

  /** Once in each block, sends the transaction again if the node has lost it, and raises fees that have become too low. */
  private async push(state: State): Promise<void> {
    const { hash: blockHash, number } = state.block;
    const { raw, hashes } = this.sent;
    if (this.heldIn === blockHash) return;
    this.bidIn ??= number;
    if (number >= this.bidIn + BLOCKS_PER_BID) {
      this.node.remind("No block has taken the transaction yet.");
      const isRaised = raw && (await this.raise(state));
      this.bidIn = number;
      if (isRaised) return;
    }
    const isHeld = await this.node.client.getTransaction({ hash: hashes.at(-1) as Hash }).catch((error: unknown) => {
      if (!(error instanceof TransactionNotFoundError)) throw error;
    });
    if (!isHeld) {
      const cure = raw ? "Sending it again." : "Have your signer send it again, with the same nonce.";
      this.node.remind(`The node does not have the transaction, which has not taken effect yet. ${cure}`);
    }
    if (isHeld || !raw || (await this.send())) this.heldIn = blockHash;
  }

  private async raise(state: State): Promise<boolean> {
    const { sent } = this;
    const going = await feesIn(this.node, state);
    if (going.tip <= sent.tip && (state.block.baseFeePerGas ?? 0n) + going.tip <= sent.fee) return false;
    // A node takes a replacement only if both fees are a tenth higher.
    const above = (old: bigint, least: bigint) => (least > old + old / 8n ? least : old + old / 8n + 1n);
    const raised = { ...sent, tip: above(sent.tip, going.tip), fee: above(sent.fee, going.fee) };
    if ((await state.weiOf(this.owner.address)) < sent.value + sent.gas * raised.fee) {
      this.node.remind(`Fees have risen, and ${this.owner.address} has too little ether to follow them. Waiting.`);
      return false;
    }
    tell("Fees have risen, so a dearer transaction takes this one's place. Only one of them can take effect.");
    return this.signAndSend(raised).catch(({ message }: Error) => {
      tell(`Cannot raise the fees: ${message}.`);
      return false;
    });
  }

  private async signAndSend(sent: Sent): Promise<boolean> {
    const raw = await this.owner.sign(this.unsigned(sent));
    if (!raw) return false;
    const hash = keccak256(raw);
    await this.save({ ...sent, raw, hashes: [...sent.hashes, hash] });
    tell(`Signed the transaction ${hash}. It may still take effect if you stop this command.`);
    await this.send();
    return true;
  }

  /** A refusal settles nothing, since a gateway may have passed the transaction to another node first. */
  private async send(): Promise<boolean> {
    const { raw = "0x", hashes } = this.sent;
    try {
      await this.node.once.sendRawTransaction({ serializedTransaction: raw });
      this.node.remind(`Sent the transaction ${hashes.at(-1)}.`);
      return true;
    } catch (error) {
      this.node.remind(`Given the transaction, the node ${failureIn(error)}. Waiting for what the chain shows.`);
      return false;
    }
  }

  private unsigned({ data, value, nonce, gas, fee, tip }: Sent): Unsigned {
    const { chainId, address: to } = this.rollup;
    return { chainId, to, data, value, nonce, gas, maxFeePerGas: fee, maxPriorityFeePerGas: tip };
  }

  /** A full disk must not stand in the way of an exit. */
  private async save(sent: Sent): Promise<void> {
    this.sent = sent;
    await this.folder.saveSent({ ...sent, seen: this.node.reached.latest }).catch(({ code }: NodeJS.ErrnoException) => {
      this.node.remind(`Cannot note the transaction in --dir: ${code}.`);
    });
  }
}

/** The highest fee leaves room for six full blocks. Both are in wei for each gas. */
export async function feesIn(node: Node, { block }: State): Promise<{ tip: bigint; fee: bigint }> {
  const tip = BigInt(await node.client.request({ method: "eth_maxPriorityFeePerGas" }));
  return { tip, fee: 2n * (block.baseFeePerGas ?? 0n) + tip };
}
