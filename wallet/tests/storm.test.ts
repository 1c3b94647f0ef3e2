// Wallets, the sequencer and the settler share a provider that misbehaves at random, and all are killed at random.
// Afterwards everyone leaves, with just the ether that the printed results add up to.
//
// STORM_SECONDS and STORM_SEED choose another run, and STORM_LOGS names a folder that gets the logs.

import assert from "node:assert/strict";
import { cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, type Hex, parseEther, toHex } from "viem";
import { privateKeyToAddress } from "viem/accounts";

import { serveBeacon } from "../devnet/beacon.js";
import { startChain } from "../devnet/chain.js";
import { startOperator } from "../devnet/operator.js";
import type { Programs } from "../devnet/programs.js";
import { type Answer, serve } from "../devnet/serve.js";
import { ABI } from "../src/abi.js";
import { Dice } from "./storm/dice.js";
import { FAULTS, LAG_BLOCKS_MAX, Provider, SLOTS_IN_AN_EPOCH } from "./storm/provider.js";
import { Referee } from "./storm/referee.js";
import { User } from "./storm/user.js";
import { PATIENT, programsOf, Shell } from "./support.js";

const { STORM_SECONDS = "45", STORM_SEED = "1", STORM_LOGS } = process.env;
const STORM_MS = 1000 * Number(STORM_SECONDS);
const SPELL_MS = [3000, 6000] as const;
/** Between two spells, only stray calls meet a fault. */
const LULL_MS = 1500;
const LIFE_MS = [5000, 20_000] as const;
/** The orphans' deposit. All that the users ever deposit is less. */
const BAIT_ETHER = 50_000n;
const LOST_ANSWER_PERCENT = 15;

it(`is right behind a failing provider, with the seed ${STORM_SEED}`, {
  timeout: PATIENT.timeout + STORM_MS,
}, async (test) => {
  const programs = programsOf(test);
  try {
    test.diagnostic(await storm(programs, new Dice(STORM_SEED)));
  } catch (error) {
    for (const name of ["storm", "sequencer", "settler"]) test.diagnostic(`${name}:\n${programs.lastLines(name)}`);
    programs.signal.throwIfAborted();
    throw error;
  } finally {
    const filter = (path: string) => path === programs.folder || path.endsWith(".log");
    if (STORM_LOGS) cpSync(programs.folder, STORM_LOGS, { recursive: true, filter });
  }
});

async function storm(programs: Programs, dice: Dice): Promise<string> {
  const chain = await startChain(programs, SLOTS_IN_AN_EPOCH);
  const provider = await Provider.start(programs, chain, dice.for("provider"));
  const { contract, commands } = await startOperator(programs, chain, {
    sequencer: provider.url,
    settler: provider.url,
  });
  // The settler doubles its fees whenever the provider drops a transaction.
  const operator = privateKeyToAddress(readFileSync(join(programs.folder, "operator.key"), "utf8").trim() as Hex);
  await chain.client.setBalance({ address: operator, value: parseEther("10000") });
  const referee = new Referee(programs, chain, provider, contract);
  // Even a machine that lags has the contract in its finalized block.
  await provider.mine(LAG_BLOCKS_MAX + 2 * SLOTS_IN_AN_EPOCH);

  let isStormy = true;
  const pause = (ms: number) => sleep(ms, undefined, { signal: programs.signal });
  let logAtKill = 0;
  const doorDice = dice.for("door");
  const askSequencer = async (path: string, body?: string): Promise<Answer> => {
    // A dead sequencer's port may be another program's by now.
    const url = /Listening on (.+)\n/.exec(programs.log("sequencer").slice(logAtKill))?.[1];
    if (!url) return [502, {}];
    const post = { method: "POST", headers: { "content-type": "application/json" }, body: body ?? "" };
    return fetch(url + path, body ? post : {})
      .then(async (response): Promise<Answer> => [response.status, await response.json()])
      .catch(() => [502, {}]);
  };
  const variables = {
    TUTTI_RPC: provider.url,
    TUTTI_CONTRACT: contract,
    TUTTI_BEACON: await serveBeacon(chain),
    TUTTI_SEQUENCER: await serve(async ({ pathname }, body) => {
      const answer = await askSequencer(pathname, body);
      return body && isStormy && doorDice.chance(LOST_ANSWER_PERCENT) ? [502, {}] : answer;
    }),
  };
  const users: User[] = [];
  for (const name of ["alice", "bob", "carol", "dave", "erin"]) {
    const { address } = await chain.newAccount(name);
    await chain.client.setBalance({ address, value: parseEther("10000") });
    const shell = new Shell(programs, { ...variables, TUTTI_KEY_FILE: `${name}.key` });
    users.push(new User(name, address, shell, dice.for(name), referee));
  }
  const baiter = await chain.newAccount("baiter");
  await chain.client.setBalance({ address: baiter.address, value: parseEther(`${2n * BAIT_ETHER}`) });
  const data = encodeFunctionData({ abi: ABI, functionName: "signUp", args: [1n] });
  const bait = { from: baiter.address, to: contract, data, value: toHex(parseEther(`${BAIT_ETHER}`)) };

  // The last one signs up in the storm.
  const [late, ...early] = users.toReversed() as [User, ...User[]];
  await Promise.all(early.map((user) => user.signUp()));

  /** Each fault has a spell before any has a second. */
  async function weather(dice: Dice) {
    const end = Date.now() + STORM_MS;
    for (let round = 0; round === 0 || Date.now() < end; round++) {
      for (const fault of dice.shuffled(FAULTS)) {
        if (round > 0 && Date.now() >= end) break;
        const percent = dice.pick([30, 60, 100]);
        referee.note(`the provider ${fault} at ${percent}% of the calls`);
        await provider.begin(fault, percent, bait);
        await pause(dice.between(...SPELL_MS));
        provider.ease();
        await pause(LULL_MS);
      }
    }
    provider.heal();
    isStormy = false;
    for (const user of users) user.isKilledAtRandom = false;
    referee.note("the storm is over");
  }
  let kills = 0;
  async function killer(name: "sequencer" | "settler", dice: Dice) {
    for (let death = Date.now() + dice.between(...LIFE_MS); isStormy; await pause(100)) {
      if (Date.now() < death) continue;
      referee.note(`the ${name} is killed`);
      await programs.stop(name, "SIGKILL");
      if (name === "sequencer") logAtKill = programs.log(name).length;
      programs.start(name, commands[name]);
      [death, kills] = [Date.now() + dice.between(...LIFE_MS), kills + 1];
    }
  }
  async function watchSequencer() {
    for (; isStormy; await pause(500)) {
      const { requests = 0 } = (await askSequencer("/status"))[1] as { requests?: number };
      assert.ok(requests <= (await referee.requestCount()), "the sequencer has taken a request that the chain lacks");
      for (let index = 1; index <= users.length + 1; index++) {
        const { balance = "0" } = (await askSequencer(`/accounts/${index}`))[1] as { balance?: string };
        assert.ok(BigInt(balance) < (BAIT_ETHER * 10n ** 9n) / 2n, "the sequencer has credited an orphan's ether");
      }
    }
  }
  let steps = 0;
  async function live(user: User) {
    user.isKilledAtRandom = true;
    if (user === late) await user.signUp();
    for (; isStormy; steps++)
      await user.doAnything(
        early.filter((other) => other !== user),
        users.indexOf(user) < 2,
      );
  }
  const killers = [killer("sequencer", dice.for("sequencer")), killer("settler", dice.for("settler"))];
  await Promise.all([weather(dice.for("weather")), ...killers, watchSequencer(), ...users.map(live)]);

  await Promise.all(users.map((user) => user.exit().then(() => user.claim())));
  await late.fetch();
  await provider.betweenBlocks(() => referee.checkEnd(users));
  assert.equal(provider.met.size, FAULTS.length);
  const walletKills = users.reduce((count, user) => count + user.kills, 0);
  const met = [...provider.met].map(([fault, calls]) => `${fault} ${calls}`).join(", ");
  return `${steps} steps, ${walletKills} kills of wallets, ${kills} of the others. Calls that met a fault: ${met}`;
}
