// What the installed command reports of a transaction, behind a node that loses it, lags or fails, and across kills.

import assert from "node:assert/strict";
import { describe, it, type TestContext } from "node:test";
import { type Hash, type Hex, keccak256, parseEther, parseGwei, parseTransaction } from "viem";

import { stage } from "./stage.js";
import { type Call, PATIENT, Relay, until } from "./support.js";

const INTERNAL_ERROR = { error: { code: -32603, message: "the upstream node timed out" } };

/** Alice has an account. The node's answer to a transaction is `onSending`'s, if that gives one. */
async function signedUp(test: TestContext) {
  const set = await stage(test);
  const { contract, node, chain } = set;
  const shell = set.as("alice");
  await shell.succeeds("tutti-wallet sign-up 1");
  const sent: Hex[] = [];
  const onSending = (answer: (raw: Hex) => Promise<object | undefined> | object | undefined) => {
    node.answer = ({ method, params }: Call) => {
      if (method !== "eth_sendRawTransaction") return undefined;
      sent.push(params?.[0] as Hex);
      return answer(params?.[0] as Hex);
    };
  };
  const passOn = (raw: Hex) => chain.client.sendRawTransaction({ serializedTransaction: raw });
  const deposits = async () => {
    const events = await contract.getEvents.Requested({}, { fromBlock: 0n });
    return events.slice(1).map(({ args }) => Number(BigInt.asUintN(58, (args.record ?? 0n) >> 48n)) / 1e9);
  };
  return { ...set, shell, sent, onSending, passOn, deposits };
}

function swallow(raw: Hex): { result: Hash } {
  return { result: keccak256(raw) };
}

describe("a transaction", { concurrency: true }, () => {
  it("is reported as made, though the node's answers to it are errors", PATIENT, async (test) => {
    const { node, shell, onSending, passOn, deposits } = await signedUp(test);
    for (const message of ["already known", "nonce too low"]) {
      onSending(async (raw) => {
        await passOn(raw).catch(() => {});
        return { error: { code: -32000, message } };
      });
      assert.match(await shell.succeeds("tutti-wallet deposit 2"), /^Deposited 2 ether/);
    }
    let refusals = 0;
    const indexing = { error: { code: -32000, message: "transaction indexing is in progress" } };
    node.answer = ({ method }) => (method === "eth_getTransactionReceipt" && refusals++ < 9 ? indexing : undefined);
    assert.match(
      await shell.succeeds("tutti-wallet deposit 3 2>&1"),
      /indexing is in progress"\. Waiting.*Deposited 3/s,
    );
    assert.deepEqual(await deposits(), [2, 2, 3]);
  });

  it("is sent again if the pool drops it", PATIENT, async (test) => {
    const { contract, shell, sent, onSending } = await signedUp(test);
    onSending((raw) => (sent.length === 1 ? swallow(raw) : undefined));
    assert.match(await shell.succeeds("tutti-wallet exit 2>&1"), /Sending it again.*Asked for the whole/s);
    assert.deepEqual([sent[1], await contract.read.tail()], [sent[0], 2n]);
  });

  it("is not mistaken for the same call under the same nonce", PATIENT, async (test) => {
    const { as, shell, chain, sent, onSending, deposits } = await signedUp(test);
    onSending(swallow);
    const elsewhere = as("alice").with({ TUTTI_RPC: chain.url, TUTTI_WALLET_DIR: "elsewhere" });
    const [output] = await Promise.all([
      shell.fails("tutti-wallet deposit 2", /another transaction has used nonce 1, and 0x\w+ did not take effect/),
      until(() => sent.length > 0).then(() => elsewhere.succeeds("tutti-wallet deposit 2")),
    ]);
    assert.doesNotMatch(output, /queued|Deposited/);
    assert.deepEqual(await deposits(), [2]);
  });

  it("is reported as failed if a reorg gives its nonce to another", PATIENT, async (test) => {
    const { programs, client, alice, shell, onSending, prepareReorg } = await signedUp(test);
    const reorg = await prepareReorg();
    const waiting = shell.run("tutti-wallet deposit 2 --wait 2> wallet.log");
    await until(async () => /is queued/.test(await shell.succeeds("cat wallet.log || true")));
    onSending(swallow);
    await reorg();
    await client.sendTransaction({ account: alice, to: alice.address, nonce: 1 });
    assert.equal((await waiting).code, 1);
    assert.match(programs.log("wallet"), /did not take effect/);
  });

  it("is made once, wherever its command is killed", PATIENT, async (test) => {
    const { client, shell, sent, onSending, passOn, deposits } = await signedUp(test);
    const killed = async (command: string, fate: (raw: Hex) => Promise<unknown>) => {
      const stop = new AbortController();
      onSending(() => {
        stop.abort();
        return INTERNAL_ERROR;
      });
      const { stderr } = await shell.run(command, stop.signal);
      assert.ok(stderr.includes(keccak256(sent.at(-1) as Hex)), stderr);
      await fate(sent.at(-1) as Hex);
      onSending(() => undefined);
    };
    await killed("tutti-wallet deposit 2", async (raw) =>
      client.waitForTransactionReceipt({ hash: await passOn(raw) }),
    );
    await shell.fails("tutti-wallet deposit 2", /of an earlier run of this command, took effect/);
    await shell.succeeds("tutti-wallet deposit 2");

    // The first run's transaction turns up only once the second has been signed.
    await killed("tutti-wallet deposit 3", async () => {});
    const first = sent.at(-1) as Hex;
    onSending((raw) =>
      passOn(first).then(
        () => swallow(raw),
        () => swallow(raw),
      ),
    );
    await shell.succeeds("tutti-wallet deposit 3");
    assert.deepEqual(await deposits(), [2, 2, 3]);
  });

  it("is made once if its wait is stopped, whatever is run next", PATIENT, async (test) => {
    const { programs, client, shell, deposits } = await signedUp(test);
    const stopWaiting = async (amount: number, log: string) => {
      const stop = new AbortController();
      const waiting = shell.run(`tutti-wallet deposit ${amount} --wait 2> ${log}.log`, stop.signal);
      await until(async () => /is queued|error/.test(await shell.succeeds(`cat ${log}.log || true`)));
      // The run has then gone on to its next block.
      const block = await client.getBlockNumber({ cacheTime: 0 });
      await until(async () => (await client.getBlockNumber({ cacheTime: 0 })) > block + 1n);
      stop.abort();
      await waiting;
      return programs.log(log);
    };
    await stopWaiting(5, "first");
    assert.match(await stopWaiting(5, "second"), /took effect.*this run has sent nothing/s);
    await stopWaiting(7, "third");
    assert.match(await shell.succeeds("tutti-wallet deposit 1 2>&1"), /may have paid 7 ether/);
    await shell.fails("tutti-wallet deposit 7", /of an earlier run of this command, may have taken effect/);
    assert.deepEqual(await deposits(), [5, 7, 1]);
    await shell.succeeds("tutti-wallet deposit 7");
    assert.deepEqual(await deposits(), [5, 7, 1, 7]);
  });

  it("follows fees that have left it behind", PATIENT, async (test) => {
    const { node, shell, sent, deposits } = await signedUp(test);
    const goingTip = parseGwei("30");
    node.answer = ({ method, params }) => {
      if (method === "eth_maxPriorityFeePerGas" && sent.length > 0) return { result: `0x${goingTip.toString(16)}` };
      if (method !== "eth_sendRawTransaction") return undefined;
      const raw = params?.[0] as Hex;
      sent.push(raw);
      return (parseTransaction(raw).maxPriorityFeePerGas ?? 0n) < goingTip ? swallow(raw) : undefined;
    };
    assert.match(await shell.succeeds("tutti-wallet deposit 2 2>&1"), /Fees have risen.*Deposited 2/s);
    assert.deepEqual(await deposits(), [2]);
  });

  it("is not signed behind a node that lacks the last one", PATIENT, async (test) => {
    const { chain, client, shell, deposits } = await signedUp(test);
    const old = await client.request({ method: "eth_getBlockByNumber", params: ["latest", false] } as never);
    await shell.succeeds("tutti-wallet deposit 2");
    const lagging = await Relay.start(chain.url);
    let looks = 0;
    lagging.answer = ({ method, params }) =>
      method === "eth_getBlockByNumber" && params?.[0] === "latest" && looks++ < 5 ? { result: old } : undefined;
    assert.match(await shell.succeeds(`tutti-wallet deposit 3 --rpc ${lagging.url} 2>&1`), /is behind.*Deposited 3/s);
    assert.deepEqual(await deposits(), [2, 3]);

    // Nor does a computer that has only found the account go back behind that.
    await shell.succeeds("tutti-wallet balance --dir other");
    looks = 0;
    assert.match(await shell.succeeds(`tutti-wallet balance --dir other --rpc ${lagging.url}`), /deposit of 3 ether/);
  });

  it("is signed first by a signer that can do that", PATIENT, async (test) => {
    const { chain, client, contract, alice, shell } = await signedUp(test);
    const signer = await Relay.start(chain.url);
    let isHonest = true;
    signer.answer = async ({ method, params }) => {
      if (method === "eth_accounts") return { result: [alice.address] };
      assert.equal(method, "eth_signTransaction");
      const asked = params?.[0] as Record<string, Hex>;
      const { to, data, value, gas, nonce, chainId, maxFeePerGas } = asked as Record<string, Hex> & {
        to: Hex;
        data: Hex;
      };
      const terms = { gas: BigInt(gas ?? 0), maxFeePerGas: BigInt(maxFeePerGas ?? 0), chainId: Number(chainId) };
      const signed = { ...terms, to, data, value: BigInt(value ?? 0), nonce: Number(nonce) + (isHonest ? 0 : 1) };
      return { result: { raw: await alice.signTransaction(signed) } };
    };
    const user = shell.with({ TUTTI_KEY_FILE: "", TUTTI_WALLET_SIGNER_URL: signer.url });
    assert.match(await user.succeeds("tutti-wallet deposit 2 2>&1"), /^Signed the transaction/);
    isHonest = false;
    await user.fails("tutti-wallet deposit 3", /signed another transaction/);
    assert.equal(await client.getBalance({ address: contract.address }), parseEther("3.001"));
  });

  it("is not preceded by a node's failure that is told as a fact", PATIENT, async (test) => {
    const { chain, node, treasury, shell, sequencer } = await signedUp(test);
    const [broken, dead] = [await Relay.start(chain.url), await Relay.start(chain.url)];
    broken.answer = ({ method }) => (method === "eth_call" ? INTERNAL_ERROR : undefined);
    dead.answer = () => Promise.reject(new Error());
    // Each call fails at first, whichever fact it asks for.
    const asked = new Set<string>();
    node.answer = ({ method, params }) => {
      const call = JSON.stringify([method, params?.[0]]);
      return asked.has(call) ? undefined : asked.add(call) && INTERNAL_ERROR;
    };
    const [, output] = await Promise.all([
      shell.fails(
        `tutti-wallet balance --rpc ${broken.url}`,
        /Waiting.*error: the Ethereum node answers "the upstream/s,
      ),
      shell.fails(`tutti-wallet balance --rpc ${dead.url}/secret-token`, /error: the Ethereum node does not answer/),
      shell.succeeds(`tutti-wallet pay 0:${treasury.address} 0.1`),
    ]);
    assert.doesNotMatch(output, /secret-token/);
    assert.equal(sequencer.seen.length, 1);
  });
});
