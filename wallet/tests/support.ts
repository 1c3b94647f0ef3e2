// Runs the installed wallet, and stands between it and the servers that it calls.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Programs, WALLET_BIN } from "../devnet/programs.js";
import { serve } from "../devnet/serve.js";

/** Long enough for a loaded machine. No test asserts a speed. */
export const PATIENT = { timeout: 900_000 };
export const WEEK_SECONDS = 7 * 24 * 3600;

export type Variables = Record<string, string>;

export async function until(holds: () => Promise<boolean> | boolean): Promise<void> {
  while (!(await holds())) await sleep(100, undefined, { ref: false });
}

/** A new folder. It and its programs go when the test ends. */
export function programsOf(test: TestContext): Programs {
  const programs = new Programs(mkdtempSync(join(tmpdir(), "tutti-wallet-")));
  test.after(async () => {
    await programs.stopAll();
    rmSync(programs.folder, { recursive: true, force: true });
  });
  return programs;
}

/** A shell in that folder, with the wallet on its PATH and none of the caller's own settings for Tutti. */
export class Shell {
  constructor(
    private readonly programs: Programs,
    private readonly variables: Variables,
  ) {}

  with(variables: Variables): Shell {
    return new Shell(this.programs, { ...this.variables, ...variables });
  }

  /** Gives standard output. */
  async succeeds(script: string): Promise<string> {
    const { code, stdout, stderr } = await this.run(script);
    assert.equal(code, 0, `${script}\n${stdout}${stderr}`);
    return stdout.trim();
  }

  /** Gives all the output. */
  async fails(script: string, why: RegExp): Promise<string> {
    const { code, stdout, stderr } = await this.run(script);
    assert.equal(code, 1, `${script}\n${stdout}${stderr}`);
    assert.match(stderr, why);
    return stdout + stderr;
  }

  /** `stop` kills the script, and its code is then null. */
  async run(script: string, stop?: AbortSignal) {
    const { folder, signal } = this.programs;
    signal.throwIfAborted();
    const env = { PATH: `${WALLET_BIN}${delimiter}${process.env.PATH}`, HOME: folder, ...this.variables };
    const shell = spawn("bash", ["-e", "-o", "pipefail", "-c", script], {
      cwd: folder,
      env,
      detached: true,
      stdio: ["ignore", "pipe", "pipe"],
    });
    const kill = () => shell.pid && process.kill(-shell.pid, "SIGKILL");
    for (const cause of [signal, stop]) {
      cause?.addEventListener("abort", kill);
      shell.once("exit", () => cause?.removeEventListener("abort", kill));
    }
    const [stdout, stderr] = await Promise.all([text(shell.stdout), text(shell.stderr), once(shell, "exit")]);
    signal.throwIfAborted();
    return { code: shell.exitCode, stdout, stderr };
  }
}

export interface Call {
  method: string;
  params?: unknown[];
}

/** An Ethereum node in front of another. Whatever `answer` does not answer is passed on. */
export class Relay {
  url = "";
  /** While this is set, no later block is final. */
  finalBlock: bigint | undefined;
  answer: (call: Call) => Promise<object | undefined> | object | undefined = () => undefined;

  static async start(node: string): Promise<Relay> {
    const relay = new Relay();
    relay.url = await serve(async (_, asked) => {
      const { finalBlock } = relay;
      const body = finalBlock === undefined ? asked : asked.replaceAll('"finalized"', `"0x${finalBlock.toString(16)}"`);
      const call: Call & { id: unknown } = JSON.parse(body);
      const answer = await relay.answer(call);
      if (answer) return [200, { jsonrpc: "2.0", id: call.id, ...answer }];
      const passed = await fetch(node, { method: "POST", headers: { "content-type": "application/json" }, body });
      return [200, await passed.json()];
    });
    return relay;
  }
}
