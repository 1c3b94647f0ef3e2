// The installed command, against mistakes, reorgs, odd signers and a sequencer that lies.

import assert from "node:assert/strict";
import { readFileSync, renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import {
  encodeFunctionData,
  type Hex,
  hashTypedData,
  hexToBytes,
  parseEther,
  parseGwei,
  toHex,
  zeroAddress,
} from "viem";

import { SIGN_UP_FEE_GWEI } from "../devnet/operator.js";
import { ABI } from "../src/abi.js";
import { deriveKey, sign } from "../src/index.js";
import { ROLLUP, stage } from "./stage.js";
import { PATIENT, Relay, until } from "./support.js";

const SIGN_UP_FEE = parseGwei(`${SIGN_UP_FEE_GWEI}`);

describe("the wallet", { concurrency: true }, () => {
  it("has the contract's ABI", () => {
    const fields = ["type", "inputs", "outputs", "indexed", "stateMutability"];
    const shape = (item: object) => JSON.stringify(item, fields).replaceAll(',"indexed":false', "");
    for (const item of ABI) {
      const real = ROLLUP.abi.find((other) => "name" in other && other.name === item.name);
      assert.equal(shape(item), real && shape(real), item.name);
    }
  });

  it("pays only an index that the finalized block gives to the named owner", PATIENT, async (test) => {
    const { client, contract, derivation, domain, node, sequencer, alice, bob, treasury, as, prepareReorg } =
      await stage(test);
    const payer = as("treasury");
    await payer.succeeds("tutti-wallet sign-up 1");
    node.finalBlock = await client.getBlockNumber();
    const reorg = await prepareReorg();
    assert.equal(await as("alice").succeeds("tutti-wallet sign-up 0.5"), `2:${alice.address}`);
    await payer.fails(`tutti-wallet pay 2:${alice.address} 0.1`, /account 2 has no owner in the finalized block/);

    // A reorg swaps two sign-ups, and is then final.
    await reorg();
    assert.equal(await as("bob").succeeds("tutti-wallet sign-up 0.5"), `2:${bob.address}`);
    const { x } = await deriveKey(alice, derivation);
    await contract.write.signUp([x], { account: alice, value: SIGN_UP_FEE });
    await until(async () => (await contract.read.tail()) === 3n);
    node.finalBlock = undefined;

    await payer.fails(`tutti-wallet pay 2:${alice.address} 0.1`, /does not own account 2/);
    await payer.fails(`tutti-wallet pay 9:${zeroAddress} 0.1`, /not all of them 0/);
    assert.equal(sequencer.seen.length, 0);
    assert.match(await as("alice").succeeds("tutti-wallet deposit 0.25"), new RegExp(` to 3:${alice.address}`));
    await payer.succeeds(`tutti-wallet pay 3:${alice.address} 0.1`);
    const payment = { kind: "payment", from: 1, to: 3, amount: 100_000_000n, fee: 10, nonce: 0 } as const;
    assert.deepEqual(sequencer.seen, [sign((await deriveKey(treasury, derivation)).secret, domain, payment)]);
  });

  it("lets no lie of the sequencer's get a second signature or a high fee", PATIENT, async (test) => {
    const { sequencer, treasury, as } = await stage(test);
    const alice = as("alice");
    await alice.succeeds("tutti-wallet sign-up 1");
    const pay = `tutti-wallet pay 0:${treasury.address} 0.1`;
    const refuses = async (lie: Partial<typeof sequencer>, why: RegExp) => {
      const [truth, count] = [{ ...sequencer }, sequencer.seen.length];
      Object.assign(sequencer, lie);
      await alice.fails(pay, why);
      assert.equal(sequencer.seen.length, count);
      Object.assign(sequencer, truth);
    };
    await refuses({ contract: treasury.address }, /another rollup's/);
    await refuses({ hasKeys: false }, /has not taken your sign-up yet/);
    await refuses({ fee: 10_001 }, /wants a fee of 0.00010001 ether/);
    await refuses({ balance: "100000099" }, /less than the amount and the fee/);
    await refuses({ balance: "-1" }, /no valid `balance`/);

    // It keeps a payment that it says it has refused, and invites the user to try again.
    sequencer.answer = () => [422, { detail: "try again\u001b[2J" }];
    await alice.fails(pay, /422: "try again\?\[2J"\. The payment may still take effect, until another uses nonce 0/);
    await refuses({ nonce: 1 }, /next nonce is 0, but the sequencer says 1.*count it as made/);

    // An honest retry sends the very same operation, also after an answer that says to wait.
    sequencer.answer = () => (sequencer.seen.length === 2 ? [503, {}] : [200, { block: 1 }]);
    await alice.succeeds(pay);
    assert.deepEqual(sequencer.seen, Array(3).fill(sequencer.seen[0]));
    await refuses({ nonce: 0 }, /dropped operations that it had promised/);

    await alice.succeeds("tutti-wallet withdraw 0.000000001 --nonce 7 --fee 0.002");
    const { signature: _, ...signed } = sequencer.seen[3] ?? assert.fail();
    assert.deepEqual(signed, { kind: "withdrawal", from: 1, amount: "1", fee: 200_000, nonce: 7 });
  });

  it("reports what has taken effect, even if it can then save nothing", PATIENT, async (test) => {
    const { programs, node, sequencer, alice, as } = await stage(test);
    const [folder, aside] = [join(programs.folder, ".tutti-wallet"), join(programs.folder, "aside")];
    const spoilFolder = () => {
      renameSync(folder, aside);
      writeFileSync(folder, "");
      return undefined;
    };
    const mendFolder = `rm ${folder}; mv ${aside} ${folder}`;
    node.answer = ({ method }) => (method === "eth_sendRawTransaction" ? spoilFolder() : undefined);
    assert.equal(await as("alice").succeeds(`tutti-wallet sign-up 1; ${mendFolder}`), `1:${alice.address}`);
    sequencer.answer = () => spoilFolder() ?? [200, { block: 1 }];
    const output = await as("alice").succeeds("tutti-wallet withdraw 0.1 2>&1");
    assert.match(output, /^Withdrew 0.1 ether.*\n.*Give the next operation --nonce 1\.$/);
  });

  it("finds its account on another computer, and never signs up twice", PATIENT, async (test) => {
    const { client, contract, derivation, node, alice, bob, as } = await stage(test);
    // Somebody who has seen the key signs up with it first.
    await contract.write.signUp([(await deriveKey(alice, derivation)).x], { account: bob, value: SIGN_UP_FEE });
    await until(async () => (await contract.read.tail()) === 1n);
    await as("alice").fails("tutti-wallet deposit 1", /has no account with key number 0/);
    await as("alice").fails("tutti-wallet deposit 1 --account 1", /does not own account 1/);
    await as("alice").succeeds("tutti-wallet sign-up 0.1");

    node.answer = ({ method, params }) => {
      const { fromBlock, toBlock } = (params?.[0] ?? {}) as { fromBlock?: Hex; toBlock?: Hex };
      const isLong = method === "eth_getLogs" && Number(toBlock) > Number(fromBlock) + 1;
      return isLong ? { error: { code: -32602, message: "at most 2 blocks" } } : undefined;
    };
    const elsewhere = as("alice").with({ TUTTI_WALLET_DIR: "elsewhere" });
    await elsewhere.fails("tutti-wallet sign-up 0.1", new RegExp(`signed up already, as 2:${alice.address}`));
    assert.match(await elsewhere.succeeds("tutti-wallet balance"), /Waiting +request 1: sign-up of 0.1 ether\nFreezes/);

    // After a leak, the new account is the one that is used.
    assert.equal(await elsewhere.succeeds("tutti-wallet sign-up 0.2 --key-number 1"), `3:${alice.address}`);
    assert.match(await elsewhere.succeeds("tutti-wallet deposit 0.3"), / to 3:/);
    await elsewhere.fails("tutti-wallet withdraw 0.1 --account 2", /key number 1 is not the key of account 2/);
    assert.equal(await client.getBalance({ address: contract.address }), parseEther("0.6") + 3n * SIGN_UP_FEE);
  });

  it("reads more accounts than a node answers for in one block, and each only once", PATIENT, async (test) => {
    const { client, contract, node, alice, as } = await stage(test);
    const [count, callsPerBlock] = [2000, 12];
    const countCall = encodeFunctionData({ abi: ABI, functionName: "accountCount" });
    const calls = new Map<string, number>();
    let [pages, singles] = [0, 0];
    node.answer = async ({ method, params }) => {
      if (method !== "eth_call") return undefined;
      const [{ to, data }, at] = params as [{ to?: Hex; data: Hex }, object];
      const block = JSON.stringify(at);
      if ((calls.get(block) ?? 0) >= callsPerBlock) return { error: { code: -32000, message: "missing trie node" } };
      if (data === countCall) return { result: toHex(count, { size: 32 }) };
      if (to) return void singles++;
      if (++pages % 7 === 0) return { error: { code: 429, message: "too many requests" } };
      calls.set(block, (calls.get(block) ?? 0) + 1);
      return undefined;
    };
    await until(async () => (await client.getCode({ address: contract.address, blockTag: "finalized" })) !== undefined);
    assert.equal(await as("alice").succeeds("tutti-wallet sign-up 1"), `1:${alice.address}`);
    assert.ok(pages < 60 && singles < 100, `${pages} pages and ${singles} other calls`);
    await until(async () => (await contract.read.tail({ blockTag: "finalized" })) === 1n);
    await as("alice").fails("tutti-wallet sign-up 1 --dir elsewhere", /signed up already, as 1:/);
  });

  it("has gas to spare, for a queue that others have made dearer since the estimate", PATIENT, async (test) => {
    const { client, as } = await stage(test);
    const hash = (await as("alice").succeeds(
      "tutti-wallet sign-up 1 2>&1 | grep -o '0x[0-9a-f]\\{64\\}' | uniq",
    )) as Hex;
    const [{ gas }, { gasUsed }] = [
      await client.getTransaction({ hash }),
      await client.getTransactionReceipt({ hash }),
    ];
    assert.ok(gas > gasUsed + 20_000n, `${gasUsed} of ${gas}`);
  });

  it("needs no event, and no block from before its own transaction", PATIENT, async (test) => {
    const { client, contract, node, alice, as, freeze } = await stage(test);
    const fetch = `tutti-wallet fetch --beacon ${node.url} archive`;
    await as("alice").succeeds(`tutti-wallet sign-up 1 && ${fetch} && grep '"index":1' archive/keys.json`);
    await as("alice").succeeds("tutti-wallet deposit 2");
    const before = await as("alice").succeeds("cat archive/keys.json");
    await client.mine({ blocks: 2, interval: 1 });
    const oldestKept = await client.getBlockNumber();
    node.answer = ({ method, params }) => {
      if (method === "eth_getLogs") return { result: [] };
      const isOld = method === "eth_getBlockByNumber" && Number(params?.[0]) < oldestKept;
      return isOld ? { error: { code: 4444, message: "pruned history unavailable" } } : undefined;
    };
    assert.equal(await as("alice").succeeds(`rm -r archive; ${fetch} >&2; cat archive/keys.json`), before);
    assert.match(await as("alice").succeeds("tutti-wallet balance --dir second"), /request 0: .*\n.*request 1: dep/);
    await as("alice").fails("tutti-wallet sign-up 1 --dir third", new RegExp(`already, as 1:${alice.address}`));
    await freeze();
    assert.match(await as("alice").succeeds("tutti-wallet escape --refunds-only --dir fourth"), /is owed 3 ether/);
    assert.equal((await contract.read.accounts([1]))[1], 3_000_000_000n);
  });

  it("reads a long queue in few calls, or one by one if the node demands that", PATIENT, async (test) => {
    const { contract, node, alice, as } = await stage(test);
    await as("alice").succeeds("tutti-wallet sign-up 1");
    for (let nonce = 1; nonce <= 120; nonce++) {
      await contract.write.deposit([1], { account: alice, nonce, gas: 200_000n, value: parseGwei(`${nonce}`) });
    }
    await until(async () => (await contract.read.tail()) === 121n);
    const waiting = "tutti-wallet balance | grep Waiting";
    let calls = 0;
    node.answer = ({ method }) => void (method === "eth_call" && calls++);
    const lines = await as("alice").succeeds(waiting);
    assert.deepEqual([lines.split("\n").length, calls < 30], [121, true]);
    assert.match(lines, /request 120: deposit of 0.00000012 ether$/);
    node.answer = ({ method, params }) =>
      method === "eth_call" && !Object.hasOwn(params?.[0] ?? {}, "to")
        ? { error: { code: -32602, message: "a call needs a recipient" } }
        : undefined;
    assert.equal(await as("alice").succeeds(waiting), lines);
  });

  for (const flaw of ["differs", "is guessable"]) {
    it(`keeps a random secret in a private file if a signer's answer ${flaw}`, PATIENT, async (test) => {
      const { chain, client, contract, domain, sequencer, alice, as } = await stage(test);
      const signer = await Relay.start(chain.url);
      const key = (await as("alice").succeeds("cat alice.key")) as Hex;
      signer.answer = async ({ method, params }) => {
        if (method === "eth_accounts") return { result: [alice.address] };
        if (method !== "eth_signTypedData_v4") return undefined;
        // Such a signer draws ECDSA's nonce at random.
        const digest = hexToBytes(hashTypedData(JSON.parse(params?.[1] as string)));
        const options = { prehash: false, extraEntropy: true, format: "recovered" } as const;
        const [parity = 0, ...rs] = secp256k1.sign(digest, hexToBytes(key), options);
        return { result: flaw === "differs" ? toHex(Uint8Array.of(...rs, 27 + parity)) : "0x" };
      };
      await client.impersonateAccount({ address: alice.address });
      const user = as("alice").with({ TUTTI_KEY_FILE: "", TUTTI_WALLET_SIGNER_URL: signer.url });
      await user.succeeds("umask 0; tutti-wallet sign-up 1");
      await user.succeeds("umask 0; tutti-wallet withdraw 0.1");
      assert.equal(await user.succeeds("find .tutti-wallet -printf '%y%m\\n' | sort -u"), "d700\nf600");
      const secret = BigInt(await user.succeeds("cat .tutti-wallet/*/key-0.secret"));
      const withdrawal = { kind: "withdrawal", from: 1, amount: 100_000_000n, fee: 1000, nonce: 0 } as const;
      assert.deepEqual(sequencer.seen, [sign(secret, domain, withdrawal)]);

      // With the secret lost, the owner can still leave.
      await user.succeeds("rm -r .tutti-wallet; tutti-wallet exit --account 1");
      assert.equal(await contract.read.tail(), 2n);
    });
  }

  it("sends nothing on bad input, and repeats no secret", PATIENT, async (test) => {
    const { programs, client, node, alice, bob, as } = await stage(test);
    const key = readFileSync(join(programs.folder, "alice.key"), "utf8").trim();
    const withFile = (make: string) => `umask 77; ${make} > odd.key; tutti-wallet sign-up 1 --key-file odd.key`;
    const cases: [string, RegExp][] = [
      [`tutti-wallet sign-up ${key}`, /must be a number of ether/],
      [`tutti-wallet ${key}`, /unknown command/],
      ["tutti-wallet sign-up 100", /too little ether on Ethereum/],
      [`tutti-wallet sign-up 1 --key-file ${key}`, /cannot read --key-file: ENOENT/],
      [withFile("cat alice.key alice.key"), /64 hex digits and nothing else/],
      [withFile("printf %064d 0"), /no Ethereum key/],
      ["install -m 644 alice.key open.key; tutti-wallet sign-up 1 --key-file open.key", /chmod 600/],
      [`tutti-wallet sign-up 1 --contract ${bob.address}`, /has no rollup at/],
      [`tutti-wallet sign-up 1 --dir /proc/${key}`, /ENOENT.*mkdir/],
      [`tutti-wallet fetch --beacon ${node.url} alice.key/${key}`, /ENOTDIR/],
      ["tutti-wallet withdraw 0", /would only cost the fee/],
      ["tutti-wallet escape --refunds-only", /not frozen/],
      ["tutti-wallet escape", /pipe in what/],
      [`echo '{"index": 1}' | tutti-wallet escape`, /no valid `balance`/],
    ];
    for (const [script, why] of cases) {
      assert.ok(!(await as("alice").fails(script, why)).includes(key.slice(2)), script);
    }
    node.answer = ({ params }) => (params?.[1] === "pending" ? { result: "0x1" } : undefined);
    await as("alice").fails("tutti-wallet sign-up 1", /an earlier transaction of .* still waits/);
    assert.equal(await client.getTransactionCount({ address: alice.address, blockTag: "pending" }), 0);
  });

  it("gets unserved requests refunded with no archive, and signs nothing once frozen", PATIENT, async (test) => {
    const { client, contract, sequencer, bob, as, freeze } = await stage(test);
    // As Notepad saves a file.
    await as("alice").succeeds(`umask 77; printf '\\xef\\xbb\\xbf%s\\r\\n' "$(cut -c3- alice.key)" > saved.key`);
    const alice = as("saved");
    await alice.succeeds("tutti-wallet sign-up 0.5");
    await alice.fails("tutti-wallet claim", /nothing is owed/);
    await Promise.all([
      alice.fails("tutti-wallet deposit 0.25 --wait", /no batch served the request, and .* frozen/),
      until(async () => (await contract.read.tail()) === 2n).then(freeze),
    ]);

    await alice.fails("tutti-wallet deposit 1", /frozen for good/);
    await alice.fails("tutti-wallet withdraw 0.1", /frozen for good/);
    await alice.fails("tutti-wallet claim --wait", /nothing is owed .* frozen/);
    assert.equal(sequencer.seen.length, 0);
    for (const _ of ["first", "again"]) {
      assert.match(await alice.succeeds("tutti-wallet escape --refunds-only"), /is owed 0.75 ether/);
    }
    await alice.fails(`tutti-wallet claim --to ${contract.address}`, /takes no ether/);
    await alice.succeeds(`tutti-wallet claim --to ${bob.address}`);
    assert.equal(await client.getBalance({ address: bob.address }), parseEther("100.75"));
    assert.equal(await client.getBalance({ address: contract.address }), SIGN_UP_FEE);
  });
});
