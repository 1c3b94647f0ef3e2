// Calls to the sequencer and to a beacon node. Each may be repeated. No error has the URL, which may hold a token.

import { unescape as unescapeUrl } from "node:querystring";
import { setTimeout as sleep } from "node:timers/promises";
import { z } from "zod";

import { parseJson } from "./json.js";
import { Problem, quoted } from "./problem.js";

const TRIES_MAX = 4;
const PAUSE_MS = 1000;
const TIMEOUT_MS = 30_000;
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

  private async call<T>(url: URL, request: Request, shape: z.ZodType<T>): Promise<T> {
    for (let tries = 1; ; tries++) {
      const answer = await exchange(url, request);
      if (answer.status === 200) return parseJson(answer.body, shape, `the answer of ${this.name}`);
      if (tries === TRIES_MAX || (answer.status && !PASSING_STATUSES.includes(answer.status))) {
        const outcome = answer.status
          ? `answers ${answer.status}${reasonIn(answer.body)}`
          : `does not answer (${answer.body})`;
        throw new Problem(`${this.name} ${outcome}`);
      }
      await sleep(PAUSE_MS * tries);
    }
  }
}

type Request = RequestInit & { headers: Record<string, string> };

/** With no answer, the status is 0, and the body names the cause. */
async function exchange(address: URL, request: Request): Promise<{ status: number; body: string }> {
  // `fetch` refuses a URL that has a user or a password.
  const url = Object.assign(new URL(address), { username: "", password: "" });
  const user = Buffer.from(unescapeUrl(`${address.username}:${address.password}`)).toString("base64");
  const headers = url.href === address.href ? request.headers : { ...request.headers, authorization: `Basic ${user}` };
  try {
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    const response = await fetch(url, { ...request, headers, redirect: "manual", signal });
    return { status: response.status, body: await response.text() };
  } catch (error) {
    const { name, cause } = error as Error & { cause?: NodeJS.ErrnoException };
    return { status: 0, body: cause?.code ?? name };
  }
}

function reasonIn(body: string): string {
  try {
    const reason = REASON.parse(JSON.parse(body));
    return `: ${quoted("detail" in reason ? reason.detail : reason.message)}`;
  } catch {
    return "";
  }
}
