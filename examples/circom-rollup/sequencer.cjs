// usage: node sequencer.cjs COUNT [SEED]
// Makes up COUNT signed transfers for transfer.circom, and prints them as `tutti circom pack` takes them:
// the first state, and then each step with the state after it.
const { createHash } = require("node:crypto");
const { derivePublicKey, signMessage } = require("@zk-kit/eddsa-poseidon");
const { poseidon2, poseidon3, poseidon4 } = require("poseidon-lite");

const LEVELS = 24;
// circomlib's tree needs its last sibling to be zero, so the leaves are one level higher.
const DEPTH = LEVELS - 1;
const ACTIVE_ACCOUNTS = 64;

const [count, seed = "0"] = process.argv.slice(2);
const random = (name) => BigInt(`0x${createHash("sha256").update(`${seed} ${name}`).digest("hex").slice(2)}`);

// A node is named by its depth, and by that many low bits of the indices below it.
// A made-up hash stands for each subtree that has no active account.
const nodes = new Map();
const nameOf = (depth, index) => `${depth}/${index % 2 ** depth}`;
const node = (depth, index) => nodes.get(nameOf(depth, index)) ?? random(nameOf(depth, index));

// Writes an account into the tree, and returns its siblings from the root down.
function store({ index, key, balance, nonce }) {
  const siblings = Array(LEVELS).fill(0n);
  nodes.set(nameOf(DEPTH, index), poseidon3([index, poseidon4([...key, balance, nonce]), 1]));
  for (let depth = DEPTH - 1; depth >= 0; depth--) {
    const bit = 1 << depth;
    siblings[depth] = node(depth + 1, index ^ bit);
    nodes.set(nameOf(depth, index), poseidon2([node(depth + 1, index & ~bit), node(depth + 1, index | bit)]));
  }
  return siblings;
}

const accounts = Array.from({ length: ACTIVE_ACCOUNTS }, (_, k) => {
  const secret = `${seed} account ${k}`;
  return { index: (k * 2654435761) % 2 ** DEPTH, secret, key: derivePublicKey(secret), balance: 10n ** 12n, nonce: 0n };
});
accounts.forEach(store);

// A few accounts are far busier than the rest.
const pick = (name) => accounts[Math.floor(ACTIVE_ACCOUNTS * (Number(random(name) % 1000n) / 1000) ** 3)];
const print = (object) => console.log(JSON.stringify(object, (_, v) => (typeof v === "bigint" ? `${v}` : v)));

let history = 0n;
print({ step_in: [node(0, 0), history] });
for (let k = 0; k < Number(count); k++) {
  const [from, to, amount] = [pick(`from ${k}`), pick(`to ${k}`), random(`amount ${k}`) % 1000000n];
  const message = poseidon4([from.index, to.index, amount, from.nonce]);
  const step = { from: from.index, to: to.index, amount, ...signMessage(from.secret, message) };

  Object.assign(step, { fromKey: from.key, fromBalance: from.balance, fromNonce: from.nonce });
  from.balance -= amount;
  from.nonce += 1n;
  step.fromSiblings = store(from);

  Object.assign(step, { toKey: to.key, toBalance: to.balance, toNonce: to.nonce });
  to.balance += amount;
  step.toSiblings = store(to);

  history = poseidon2([history, message]);
  print({ ...step, step_out: [node(0, 0), history] });
}
