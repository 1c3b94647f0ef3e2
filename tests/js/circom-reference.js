// usage: circom-reference.js NAME PRIME WASM
// Makes a few steps for a circuit in crates/circom/tests/circuits, and runs them with snarkjs.
// Prints {inputs: {step_in, steps}, witnesses}.
import { createRequire } from "node:module";
import { wtns } from "snarkjs";

// The package's ES module does not load in Node.
const { derivePublicKey, signMessage } = createRequire(import.meta.url)("@zk-kit/eddsa-poseidon");
const [name, prime, wasm] = process.argv.slice(2);
const [steps, witnesses] = [[], []];
let first, state;

function start(values) {
  first = state = values;
}

async function step(signals) {
  const file = { type: "mem" };
  await wtns.calculate({ step_in: state, ...signals }, wasm, file);
  const witness = await wtns.exportJson(file);
  steps.push(signals);
  witnesses.push(witness);
  state = witness.slice(1, 1 + state.length);
}

const circuits = {
  async poseidon() {
    start([0, 0]);
    for (let k = 0n; k < 40n; k++) await step({ value: 3n ** (3n * k) - 2n });
  },

  async quintic() {
    await circuits.poseidon();
  },

  async sha256() {
    start([1, 2]);
    for (let k = 0; k < 3; k++) await step({ data: [...Buffer.from(`step ${k}..`)] });
  },

  async smt() {
    start([0]);
    const [insert, update, remove] = [[1, 0], [0, 1], [1, 1]];
    const change = (fnc, [oldKey, oldValue], [newKey, newValue], { sibling = 0, isOld0 = 0 } = {}) =>
      step({ fnc, oldKey, oldValue, newKey, newValue, isOld0, siblings: [sibling, ...Array(9).fill(0)] });
    await change(insert, [0, 0], [1, 10], { isOld0: 1 });
    await change(update, [1, 10], [1, 11]);
    const [leaf] = state;
    await change(insert, [1, 11], [2, 20]);
    await change(update, [2, 20], [2, 21], { sibling: leaf });
    await change(remove, [1, 11], [2, 21]);
  },

  // circomlib's curve is over BN254's field. Over another no signature is valid, so the final comparison is switched
  // off, and only amounts whose hash fits the template's 254 bits go through.
  async eddsa() {
    start([...derivePublicKey("a test key"), 0]);
    const enabled = Number(prime === "bn128");
    console.error = () => {};
    for (let amount = 1; steps.length < 5 && amount < 100; amount++) {
      const { R8, S } = signMessage("a test key", amount);
      await step({ enabled, amount, R8, S }).catch((error) => {
        if (enabled) throw error;
      });
    }
  },
};

await circuits[name]();
const asText = (_, value) => (typeof value === "bigint" ? value.toString() : value);
process.stdout.write(JSON.stringify({ inputs: { step_in: first, steps }, witnesses }, asText));
