// usage: real-circuits.js NAME DIR
// Compiles a circuit that others published, as it is, and has snarkjs make two different witnesses for it.
// Writes DIR/NAME.r1cs, NAME.sym, NAME_js/, and for K of 1 and 2, NAME.K.wtns and NAME.K.public.json.
// It does nothing if DIR already has them from these sources.
import { execFileSync } from "node:child_process";
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { poseidon2, poseidon3 } from "poseidon-lite";
import { wtns } from "snarkjs";

const require = createRequire(import.meta.url);
const here = fileURLToPath(new URL(".", import.meta.url));

// Each is the source of a main component, and a function from a seed to its inputs.
const circuits = {
  "maci-small": maci(2, 1),
  maci: maci(3, 2),
  "email-small": email(192, 0),
  email: email(640, 768),
  "rollup-small": rollup(4),
  rollup: rollup(128),
};

// MACI's ProcessMessages, on a full batch of votes.
function maci(msgTreeDepth, msgBatchDepth) {
  const publics = require("maci-circuits/circom/circuits.json")["ProcessMessages_10-2-1-2_test"].pubs;
  const source = `include "maci-circuits/circom/core/qv/processMessages.circom";
    component main {public [${publics}]} = ProcessMessages(10, ${msgTreeDepth}, ${msgBatchDepth}, 2);`;

  function inputs(seed) {
    const { MaciState } = require("maci-core");
    const { Keypair, PCommand, PrivKey } = require("maci-domainobjs");
    const keypair = (name) => new Keypair(new PrivKey(element(seed, name)));
    const batchSize = 5 ** msgBatchDepth;
    const voters = Array.from({ length: batchSize }, (_, k) => keypair(`voter ${k}`));
    const coordinator = keypair("coordinator");
    const state = new MaciState(10);
    voters.forEach((voter) => state.signUp(voter.pubKey, 100n, 1n));
    const depths = {
      intStateTreeDepth: 1,
      messageTreeDepth: msgTreeDepth,
      messageTreeSubDepth: msgBatchDepth,
      voteOptionTreeDepth: 2,
    };
    const id = state.deployPoll(1000n, depths, batchSize, coordinator);
    const poll = state.polls.get(id);
    poll.updatePoll(BigInt(state.stateLeaves.length));
    voters.forEach((voter, k) => {
      const option = BigInt((k + seed) % 25);
      const vote = new PCommand(BigInt(k + 1), voter.pubKey, option, 3n, 1n, id, element(seed, `salt ${k}`));
      const once = keypair(`message ${k}`);
      const key = Keypair.genEcdhSharedKey(once.privKey, coordinator.pubKey);
      poll.publishMessage(vote.encrypt(vote.sign(voter.privKey), key), once.pubKey);
    });
    return poll.processMessages(id);
  }
  return { source, inputs };
}

// zk-email's EmailVerifier, on a signed email. With no room for a body, it checks only the header.
function email(headerBytes, bodyBytes) {
  const source = `include "@zk-email/circuits/email-verifier.circom";
    component main {public [pubkey]} =
      EmailVerifier(${headerBytes}, ${bodyBytes}, 121, 17, ${Number(bodyBytes === 0)}, 0, 0, 0);`;

  const limbs = (bytes) => {
    const number = BigInt(`0x${bytes.toString("hex")}`);
    return Array.from({ length: 17 }, (_, k) => BigInt.asUintN(121, number >> BigInt(121 * k)));
  };
  // The text with SHA-256's padding and then zeros, and its length without those zeros.
  const padded = (text, room) => {
    const bytes = Buffer.alloc(room);
    const length = 64 * Math.ceil((text.length + 9) / 64);
    bytes.write(`${text}\x80`, "latin1");
    bytes.writeUInt32BE(8 * text.length, length - 4);
    return [[...bytes], length];
  };
  // `count` characters or a few less, in lines of digits.
  const filler = (seed, count) =>
    Array.from({ length: Math.floor(count / 32) }, (_, k) => `${element(seed, k)}`.slice(0, 30) + "\r\n").join("");

  function inputs(seed) {
    const body = filler(seed, bodyBytes - 32);
    const bodyHash = createHash("sha256").update(body).digest("base64");
    const subject = `subject:${seed} ${filler(seed, headerBytes - 160).replaceAll("\r\n", ", ")}`;
    const header = `${subject}\r\ndkim-signature:v=1; d=example.org; bh=${bodyHash}; b=`;
    const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
    const [emailHeader, emailHeaderLength] = padded(header, headerBytes);
    const signed = {
      emailHeader,
      emailHeaderLength,
      pubkey: limbs(Buffer.from(publicKey.export({ format: "jwk" }).n, "base64url")),
      signature: limbs(sign("sha256", Buffer.from(header), privateKey)),
    };
    if (bodyBytes === 0) return signed;
    const [emailBody, emailBodyLength] = padded(body, bodyBytes);
    const initialState = "6a09e667bb67ae853c6ef372a54ff53a510e527f9b05688c1f83d9ab5be0cd19";
    const precomputedSHA = [...Buffer.from(initialState, "hex")];
    return { ...signed, emailBody, emailBodyLength, precomputedSHA, bodyHashIndex: header.indexOf(bodyHash) };
  }
  return { source, inputs };
}

// circomlib's templates: signed updates of a leaf in a sparse Merkle tree.
function rollup(count) {
  const source = `include "circomlib/circuits/eddsaposeidon.circom";
    include "circomlib/circuits/smt/smtprocessor.circom";
    template Rollup(n) {
      signal input oldRoot, key[n], siblings[n][32], oldValue[n], newValue[n], A[n][2], R8[n][2], S[n];
      signal output newRoot;
      signal roots[n + 1];
      roots[0] <== oldRoot;
      for (var i = 0; i < n; i++) {
        EdDSAPoseidonVerifier()(1, A[i][0], A[i][1], S[i], R8[i][0], R8[i][1], newValue[i]);
        roots[i + 1] <== SMTProcessor(32)(roots[i], siblings[i], key[i], oldValue[i], 0, key[i], newValue[i], [0, 1]);
      }
      newRoot <== roots[n];
    }
    component main {public [oldRoot]} = Rollup(${count});`;

  function inputs(seed) {
    // The package's ES module does not load in Node.
    const { derivePublicKey, signMessage } = require("@zk-kit/eddsa-poseidon");
    const key = element(seed, "key");
    const siblings = Array.from({ length: 32 }, (_, level) => (level < 24 ? element(seed, level) : 0n));
    const values = Array.from({ length: count + 1 }, (_, k) => element(seed, `value ${k}`));
    const parent = (node, sibling, level) => poseidon2((key >> BigInt(level)) & 1n ? [sibling, node] : [node, sibling]);
    const signatures = values.slice(1).map((value) => signMessage(`signer ${seed}`, value));
    return {
      oldRoot: siblings.slice(0, 24).reduceRight(parent, poseidon3([key, values[0], 1n])),
      key: Array(count).fill(key),
      siblings: Array(count).fill(siblings),
      oldValue: values.slice(0, -1),
      newValue: values.slice(1),
      A: Array(count).fill(derivePublicKey(`signer ${seed}`)),
      R8: signatures.map(({ R8 }) => R8),
      S: signatures.map(({ S }) => S),
    };
  }
  return { source, inputs };
}

// A number of 248 bits that depends only on the arguments.
function element(seed, name) {
  return BigInt(`0x${createHash("sha256").update(`${seed} ${name}`).digest("hex").slice(2)}`);
}

function compile(path, source) {
  writeFileSync(`${path}.circom`, `pragma circom 2.1.6;\n${source}\n`);
  const libraries = ["", "/circomlib/circuits", "/@zk-kit/circuits/circom"].flatMap((l) => ["-l", `${here}node_modules${l}`]);
  const options = ["--r1cs", "--wasm", "--sym", "--O1", "--prime", "bn128", "-o", resolve(path, ".."), ...libraries];
  // The compiler runs in a sandbox, which sees only what is below its working folder.
  const compiler = `${here}node_modules/circom2/cli.js`;
  execFileSync("node", [compiler, `${path}.circom`, ...options], { cwd: "/", stdio: ["ignore", 2, 2] });
}

// What `snarkjs plonk prove` would write to public.json.
async function publicSignals(path, witness) {
  const { nOutputs, nPubInputs } = await require("r1csfile").readR1cs(`${path}.r1cs`, { loadConstraints: false, singleThread: true });
  return (await wtns.exportJson(witness)).slice(1, 1 + nOutputs + nPubInputs).map(String);
}

const [name, dir] = process.argv.slice(2);
const { source, inputs } = circuits[name];
const path = resolve(dir, name);
const sources = [fileURLToPath(import.meta.url), `${here}package-lock.json`].map((file) => readFileSync(file));
const stamp = createHash("sha256").update(Buffer.concat(sources)).digest("hex");
if (!existsSync(`${path}.stamp`) || readFileSync(`${path}.stamp`, "utf8") !== stamp) {
  mkdirSync(dir, { recursive: true });
  compile(path, source);
  for (const seed of [1, 2]) {
    const witness = `${path}.${seed}.wtns`;
    await wtns.calculate(inputs(seed), `${path}_js/${name}.wasm`, witness);
    writeFileSync(`${path}.${seed}.public.json`, JSON.stringify(await publicSignals(path, witness)));
  }
  writeFileSync(`${path}.stamp`, stamp);
}
process.exit();
