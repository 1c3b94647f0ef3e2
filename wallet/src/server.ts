// Calls to the sequencer and to a beacon node. Each may be repeated. No error has the URL, which may hold a token.

import { setTimeout as sleep } from "node:timers/promises";
import { z } from "zod";

import { parseJson } from "./json.js";
import { Problem } from "./problem.js";

const TRIES_MAX = 4;
const PAUSE_MS = 1000;
const TIMEOUT_MS = 30_000;
const REASON_CHARACTERS_MAX = 200;
/** Too many requests, and a server that is busy or behind a proxy that cannot reach it. */
const PASSING_STATUSES = [429, 502, 503, 504];

/** The sequencer's problems have a `detail`, and a beacon node's a `message`. */
const REASON = z.object({ detail: z.string() }).or(z.object({ message: z.string() }));

export class Server {
  constructor(
    private readonly name: string,
    private readonly base: URL,
  ) {}

  get<T>(path: string, shape: z.ZodType<T>, query: [string, string][] = []): Promise<T> {
    const url = this.url(path);
    for (const [name, value] of query) url.searchParams.append(name, value);
    return this.call(url, { headers: { accept: "application/json" } }, shape);
  }

  post<T>(path: string, body: object, shape: z.ZodType<T>): Promise<T> {
    const request = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
    return this.call(this.url(path), request, shape);
  }

  private url(path: string): URL {
    const url = new URL(this.base);
    url.pathname = url.pathname.replace(/\/$/, "") + path;
    return url;
  }

  private async call<T>(url: URL, request: RequestInit, shape: z.ZodType<T>): Promise<T> {
    for (let tries = 1; ; tries++) {
      const answer = await exchange(url, request);
      if (answer?.status === 200) return parseJson(answer.body, shape, `the answer of ${this.name}`);
      if (tries === TRIES_MAX || (answer && !PASSING_STATUSES.includes(answer.status))) {
        const outcome = answer ? `answers ${answer.status}${reasonIn(answer.body)}` : "does not answer";
        throw new Problem(`${this.name} ${outcome}`);
      }
      await sleep(PAUSE_MS * tries);
    }
  }
}

async function exchange(url: URL, request: RequestInit): Promise<{ status: number; body: string } | undefined> {
  try {
    const response = await fetch(url, { ...request, redirect: "manual", signal: AbortSignal.timeout(TIMEOUT_MS) });
    return { status: response.status, body: await response.text() };
  } catch {
    return undefined;
  }
}

/** The words are a stranger's, so they are quoted, and cannot steer the terminal. */
function reasonIn(body: string): string {
  try {
    const reason = REASON.parse(JSON.parse(body));
    const words = "detail" in reason ? reason.detail : reason.message;
    return `: "${words.slice(0, REASON_CHARACTERS_MAX).replace(/[^ -~]/g, "?")}"`;
  } catch {
    return "";
  }
}
