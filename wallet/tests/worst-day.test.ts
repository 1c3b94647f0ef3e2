// The operator censors an exit and then vanishes, on the real programs and with real proofs.

import assert from "node:assert/strict";
import { it } from "node:test";
import { type Address, getContract, parseEther, parseGwei } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";

import { serveBeacon } from "../devnet/beacon.js";
import { startChain } from "../devnet/chain.js";
import { startOperator } from "../devnet/operator.js";
import { type Answer, serve } from "../devnet/serve.js";
import { ABI } from "../src/abi.js";
import { tryArchives } from "./archive.js";
import { blocks } from "./page.js";
import { PATIENT, programsOf, Relay, Shell, WEEK_SECONDS } from "./support.js";

const FEE = "--fee 0.001";

it("gives everyone their ether after the worst day", PATIENT, async (test) => {
  const programs = programsOf(test);
  const chain = await startChain(programs, 0);
  const { client } = chain;
  const operatorsView = await Relay.start(chain.url);
  const { contract: address, sequencer } = await startOperator(programs, chain, {
    sequencer: operatorsView.url,
    settler: chain.url,
  });
  const { read } = getContract({ abi: ABI, address, client });
  const etherOf = (address: Address) => client.getBalance({ address });
  const owedTo = async (index: number) => parseGwei(`${(await read.accounts([index]))[1]}`);

  const stranger = new Shell(programs, { TUTTI_RPC: chain.url, TUTTI_CONTRACT: address });
  const as = (name: string) => stranger.with({ TUTTI_KEY_FILE: `${name}.key`, TUTTI_SEQUENCER: sequencer });
  async function signUp(name: string, flags: string) {
    await chain.newAccount(name);
    const recipient = await as(name).succeeds(`tutti-wallet sign-up ${flags}`);
    return { shell: as(name), recipient, index: Number.parseInt(recipient, 10) };
  }

  // An ordinary day. Carol leaves her withdrawal unclaimed, and the treasury has a balance beside its fees.
  const [alice, bob, carol] = await Promise.all([
    signUp("alice", "1 --wait"),
    signUp("bob", "2 --wait"),
    signUp("carol", "3 --wait"),
  ]);
  const [treasuryOwner] = await read.accounts([0]);
  await Promise.all([
    alice.shell.succeeds(`tutti-wallet pay ${bob.recipient} 0.1 ${FEE}`),
    bob.shell.succeeds(`tutti-wallet pay 0:${treasuryOwner} 0.02 ${FEE}`),
    carol.shell.succeeds(`tutti-wallet withdraw 0.5 ${FEE}`),
  ]);
  async function feesReach(ether: string) {
    await programs.until(async () => (await owedTo(0)) === parseEther(ether));
    // Anvil answers from a block that it is still making.
    const last = await client.getBlockNumber();
    await programs.until(async () => (await client.getBlockNumber()) > last);
  }
  await feesReach("0.006");
  const beacon = await serveBeacon(chain);
  const early = await stranger.succeeds(`tutti-wallet fetch --beacon ${beacon} early`);
  await stranger.succeeds(`tutti rollup rebuild --state early.state --ends-at ${early} early`);

  // The operator takes no more requests, but goes on settling payments.
  operatorsView.finalBlock = await client.getBlockNumber();
  await alice.shell.succeeds("tutti-wallet exit");
  const [dave] = await Promise.all([signUp("dave", "0.4"), bob.shell.succeeds("tutti-wallet deposit 0.3")]);
  await bob.shell.succeeds(`tutti-wallet pay ${carol.recipient} 0.7 ${FEE}`);
  await feesReach("0.008");
  assert.deepEqual([await read.head(), await read.tail()], [3n, 6n]);

  // It promises one more payment, and vanishes with all its files.
  await programs.stop("settler", "SIGKILL");
  await alice.shell.succeeds(`tutti-wallet pay ${bob.recipient} 0.2 ${FEE}`);
  await programs.stop("sequencer", "SIGKILL");
  await programs.stop("cluster");
  await stranger.succeeds("rm -r rollup cluster operator.key");
  assert.match(
    await alice.shell.fails("tutti-wallet balance", /sequencer does not answer/),
    /request 3: exit\nFreezes/,
  );

  // A stranger keeps only true blobs, and all of those, while a beacon node still has them.
  const lies: ((blob: string) => Answer)[] = [
    (blob) => [200, { data: [blob.replace(/.$/, (digit) => (digit === "0" ? "1" : "0"))] }],
    (blob) => [200, { data: [`0xff${blob.slice(4)}`] }],
  ];
  const liar = await serve(async ({ pathname, search }) => {
    const { data } = (await (await fetch(beacon + pathname + search)).json()) as { data: string[] };
    const lie = pathname.includes("/blobs/") ? lies.shift() : undefined;
    return lie ? lie(data[0] ?? "") : [200, { data }];
  });
  await stranger.fails(`tutti-wallet fetch --beacon ${liar} archive`, /(no blob with the hash.*){2}missing: 2\./s);
  const kept = Number(await stranger.succeeds("ls archive/*.blobs | wc -l"));
  const end = await stranger.succeeds(`tutti-wallet fetch --beacon ${beacon} archive`);
  assert.equal(Number(await stranger.succeeds("ls archive/*.blobs | wc -l")), kept + 2);
  await stranger.succeeds("cp -r archive whole");
  const archivesAreTried = tryArchives(stranger.with({ TUTTI_BEACON: beacon }), chain, end);
  archivesAreTried.catch(() => {});

  // An earlier state needs only the one batch that followed it.
  const fetchAfter = `tutti-wallet fetch --beacon ${beacon} --after`;
  await stranger.fails(`${fetchAfter} ${early} archive`, /give a new folder/);
  await stranger.fails(`${fetchAfter} ${early.split(",").reverse()} recent`, /no finalized batch ends at --after/);
  await stranger.succeeds(
    `tutti rollup rebuild --state early.state --ends-at "$(${fetchAfter} ${early} recent)" recent`,
  );
  assert.equal(await stranger.succeeds("ls recent/*.blobs | wc -l"), "1");

  // A week later the blobs are gone from the network, and the contract is frozen.
  await alice.shell.fails("tutti-wallet escape --refunds-only", /not frozen/);
  await client.increaseTime({ seconds: WEEK_SECONDS + 1 });
  await programs.until(() => read.frozen());
  const TUTTI_BEACON = await serve(() => [404, { code: 404, message: "pruned" }]);
  await stranger.with({ TUTTI_BEACON }).succeeds(`
    tutti rollup rebuild --state strangers.state --ends-at "$(tutti-wallet fetch archive)" archive`);

  const path = (index: number) => `tutti rollup path --state strangers.state ${index}`;
  const forged = `${path(bob.index)} | sed 's/"index":[0-9]*/"index":${dave.index}/' | tutti-wallet escape`;
  await dave.shell.fails(forged, /does not lead to the contract's root/);
  const users = [
    { ...bob, gets: "1.678" }, // 2 + 0.1 − 0.02 − 0.7 − two fees, and the deposit of 0.3
    { ...carol, gets: "3.699" }, // 3 + 0.7 − a fee, with the withdrawal
    { ...dave, gets: "0.4" },
    { shell: as("treasury"), index: 0, gets: "0.028" }, // four sign-ups, four fees and a payment
  ];
  for (const { index } of users) await stranger.succeeds(`${path(index)} > ${index}.path`);
  await Promise.all(users.map(({ shell, index }) => shell.succeeds(`tutti-wallet escape < ${index}.path`)));
  const pasted = await alice.shell.with({ TUTTI_BEACON, alice: alice.recipient }).succeeds(blocks("run once frozen"));
  assert.match(pasted, /^Paid 0.899 ether to /m);
  await alice.shell.succeeds(`${path(alice.index)} | tutti-wallet escape`);

  const owed = await Promise.all([0, 1, 2, 3, 4].map(owedTo));
  assert.equal(
    await etherOf(address),
    owed.reduce((sum, one) => sum + one),
  );
  await Promise.all(
    users.map(async ({ shell, index, gets }) => {
      const to = privateKeyToAddress(generatePrivateKey());
      await shell.succeeds(`tutti-wallet claim --account ${index} --to ${to}`);
      assert.equal(await etherOf(to), parseEther(gets));
    }),
  );
  assert.equal(await etherOf(address), 0n);
  await archivesAreTried;
});
