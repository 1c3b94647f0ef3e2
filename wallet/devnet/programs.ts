// Long-running programs, each with a log in one folder.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync, readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const REPOSITORY = fileURLToPath(new URL("../../..", import.meta.url));
/** Where `npm run install-here` puts the command `tutti-wallet`, from the package. */
export const WALLET_BIN = join(REPOSITORY, "wallet/dist/installed/bin");

const POLL_MS = 50;
const LAST_LINES = 15;

export function isPresent(path: string): boolean {
  return statSync(path, { throwIfNoEntry: false }) !== undefined;
}

export class Programs {
  private readonly running = new Map<string, ChildProcess>();
  private readonly failure = new AbortController();
  /** It is aborted once a program has ended that was not told to, or once all are being stopped. */
  readonly signal = this.failure.signal;

  constructor(readonly folder: string) {}

  /** The program has a process group of its own, so that Ctrl-C stops the programs in order, and it ends if this one is killed. */
  start(name: string, command: string[]): void {
    this.signal.throwIfAborted();
    const log = openSync(join(this.folder, `${name}.log`), "a", 0o600);
    const child = spawn("setpriv", ["--pdeathsig", "TERM", ...command], {
      cwd: this.folder,
      detached: true,
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    this.running.set(name, child);
    child.once("close", () => {
      if (this.running.delete(name)) this.failure.abort(new Error(`${name} has ended:\n${this.lastLines(name)}`));
    });
  }

  /** Waits until `look` finds something. */
  async until<T>(look: () => T | undefined | false | Promise<T | undefined | false>): Promise<T> {
    for (;;) {
      this.signal.throwIfAborted();
      const found = await look();
      if (found) return found;
      await sleep(POLL_MS);
    }
  }

  /** Waits for a line with these words, and gives the rest of it. */
  says(name: string, words: string): Promise<string> {
    return this.until(() => new RegExp(`${words}(.+)\n`).exec(this.log(name))?.[1]);
  }

  log(name: string): string {
    return readFileSync(join(this.folder, `${name}.log`), "utf8");
  }

  async stop(name: string, signal: NodeJS.Signals = "SIGTERM"): Promise<void> {
    const child = this.running.get(name);
    if (!child) return;
    this.running.delete(name);
    child.kill(signal);
    await once(child, "close");
  }

  /** The newest first, since each needs those before it. */
  async stopAll(): Promise<void> {
    this.failure.abort();
    for (const name of [...this.running.keys()].reverse()) await this.stop(name);
  }

  lastLines(name: string): string {
    return this.log(name).split("\n").slice(-LAST_LINES).join("\n");
  }
}
