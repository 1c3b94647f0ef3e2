// Damage to an archive, and nodes that leave its batches out. Each case has a folder and a node of its own.

import assert from "node:assert/strict";
import type { Hex } from "viem";

import type { Chain } from "../devnet/chain.js";
import { type Call, Relay, type Shell } from "./support.js";

type Log = { blockNumber: Hex };

/** The folder `whole` is an archive that has three batches or more, and that ends at `end`. `shell` has a beacon node with them all. */
export async function tryArchives(shell: Shell, { url, client }: Chain, end: string): Promise<void> {
  const files = (await shell.succeeds("ls whole | grep blobs | sort -n")).split("\n");
  const blockOf = (file = "") => Math.floor(Number.parseInt(file, 10) / 1_000_000);
  const [middle, last] = files.slice(-2);
  const passOn = <T>(call: Call) => client.request(call as never) as Promise<T>;
  const flip = (file = "") => `printf x | dd of=${file} bs=1 seek=20 conv=notrunc status=none`;

  /** Gives the command that fetches into a copy of the archive, which `change` has been run in. */
  async function prepare(name: string, change: string, answer: Relay["answer"] = () => undefined): Promise<string> {
    const node = await Relay.start(url);
    node.answer = answer;
    await shell.succeeds(`cp -r whole ${name} && cd ${name} && ${change}`);
    return `tutti-wallet fetch --rpc ${node.url} ${name}`;
  }
  async function becomesWhole(...[name, change, answer]: Parameters<typeof prepare>): Promise<void> {
    assert.equal(await shell.succeeds(await prepare(name, change, answer)), end, name);
    await shell.succeeds(`diff -r whole ${name}`);
  }

  const pruned: Relay["answer"] = ({ method, params }) =>
    method === "eth_getLogs" && Number((params as [{ fromBlock: Hex }])[0].fromBlock) <= blockOf(middle)
      ? { error: { code: 4444, message: "pruned history unavailable" } }
      : undefined;
  function omitting(times: number): Relay["answer"] {
    return async (call) => {
      if (call.method !== "eth_getLogs" || times-- <= 0) return undefined;
      return { result: (await passOn<Log[]>(call)).filter((log) => Number(log.blockNumber) !== blockOf(middle)) };
    };
  }
  // As if the operator settled through a contract of its own.
  const indirect: Relay["answer"] = async (call) =>
    call.method === "eth_getTransactionByBlockHashAndIndex"
      ? { result: { ...(await passOn<object>(call)), input: "0x" } }
      : undefined;
  const ranges: number[] = [];
  const limitedAtFirst: Relay["answer"] = ({ method, params }) => {
    if (method !== "eth_getLogs") return undefined;
    const [{ fromBlock, toBlock }] = params as [{ fromBlock: Hex; toBlock: Hex }];
    const isOver = ranges.push(Number(toBlock) - Number(fromBlock) + 1) > 1 && ranges.slice(0, -1).includes(1);
    return isOver ? undefined : { error: { code: -32005, message: "limit exceeded" } };
  };

  await Promise.all([
    becomesWhole("damaged", `${flip(middle)} && ${flip("keys.json")} && ${flip(last?.replace("blobs", "check"))}`),
    becomesWhole("pruned", `rm ${last?.replace("blobs", "*")}`, pruned),
    becomesWhole("omitted-once", "rm *", omitting(1)),
    becomesWhole("indirect", "rm *", indirect),
    becomesWhole("limited", "rm *", limitedAtFirst),
    // Version 0.2.0 first wrote no checks, and could leave a gap.
    becomesWhole("older", `rm *.check ${middle} && ${flip(last)}`),
    becomesWhole("older-and-pruned", `rm *.check ${last}`, pruned),
    prepare("omitted", "rm *", omitting(Infinity)).then(async (fetch) => {
      await shell.fails(fetch, /may lack earlier batches, since the Ethereum node omits/);
      await shell.succeeds(`cmp whole/${last} omitted/${last}`);
    }),
    prepare("foreign", `cp ${last} 7.blobs`).then((fetch) => shell.fails(fetch, /7.blobs is no batch of this rollup/)),
  ]);
  assert.ok(
    ranges.slice(ranges.indexOf(1)).some((blocks) => blocks > 1),
    `the ranges were ${ranges}`,
  );
}
