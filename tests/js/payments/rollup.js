// The rollup as docs/building/payments.md describes it: it signs payments, and works out the public inputs for itself.

import { IMT } from "@zk-kit/imt";
import wallets from "./wallets.js";

const DEPTH = 24;
const CHAIN_ID = 7n;

export class Rollup {
  // Each of `funds` is { balance, nonce }, as bigints.
  constructor(curve, funds) {
    this.curve = curve;
    this.wallet = wallets[curve];
    this.accounts = funds.map((own, index) => ({ public_key: this.wallet.publicKey(secret(index)), ...own }));
    const leaves = this.accounts.map((account) => this.leaf(account));
    this.tree = new IMT(([left, right]) => this.wallet.hash(left, right), DEPTH, 0n, 2, leaves);
    this.paymentsHash = 0n;
  }

  // ACCOUNTS.json, if no payment has been made yet.
  genesis() {
    return structuredClone({ curve: this.curve, chain_id: CHAIN_ID, accounts: this.accounts });
  }

  // The root and the payments hash, as a receipt writes them.
  checkpoint() {
    return [this.tree.root, this.paymentsHash].map((value) => `0x${value.toString(16).padStart(64, "0")}`);
  }

  // An entry of PAYMENTS.json. It changes nothing.
  sign(from, to, amount, signer = from) {
    const payment = { from, to, amount, nonce: this.accounts[from].nonce };
    const message = data(payment) + (CHAIN_ID << 160n) + (1n << 224n);
    return { ...payment, signature: this.wallet.sign(secret(signer), message) };
  }

  // Signs a payment and applies it.
  pay(from, to, amount) {
    const payment = this.sign(from, to, amount);
    this.accounts[from].nonce += 1n;
    this.accounts[from].balance -= amount;
    this.accounts[to].balance += amount;
    for (const index of [from, to]) this.tree.update(index, this.leaf(this.accounts[index]));
    this.paymentsHash = this.wallet.hash(this.paymentsHash, data(payment));
    return payment;
  }

  leaf({ public_key, nonce, balance }) {
    return this.wallet.hash(this.wallet.hash(...public_key), nonce + (balance << 32n));
  }
}

const secret = (index) => `the secret of account ${index}`;
const data = ({ from, to, amount, nonce }) => BigInt(from) + (BigInt(to) << 32n) + (amount << 64n) + (nonce << 128n);

// JSON, with each bigint as a string in decimal.
export const toJson = (value) => `${JSON.stringify(value, (_, x) => (typeof x === "bigint" ? `${x}` : x), 2)}\n`;
