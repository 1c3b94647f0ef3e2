// Reads secrets, and writes files so that a crash leaves the old contents or the new.

import { randomUUID } from "node:crypto";
import { link, mkdir, open, readFile, rename, rm, writeFile } from "node:fs/promises";
import { dirname } from "node:path";

import { Problem } from "./problem.js";

export const PRIVATE = 0o600;
export const ORDINARY = 0o666;

type Contents = string | Uint8Array | AsyncIterable<string>;

/** For `catch`. Only ENOENT shows that a file is absent, so any other failure stays one. */
export function ifAbsent(error: NodeJS.ErrnoException): undefined {
  if (error.code !== "ENOENT") throw error;
  return undefined;
}

export function readIfPresent(path: string): Promise<Buffer | undefined> {
  return readFile(path).catch(ifAbsent);
}

/** Makes the parents too. Node's own way never returns where a parent exists and refuses with ENOENT, as /proc does. */
export async function makeFolder(path: string, mode: number): Promise<void> {
  const make = () =>
    mkdir(path, { mode }).then(
      () => syncFolder(dirname(path)),
      (error: NodeJS.ErrnoException) => {
        if (error.code !== "EEXIST") throw error;
      },
    );
  await make().catch(async (error: NodeJS.ErrnoException) => {
    if (error.code !== "ENOENT" || dirname(path) === path) throw error;
    await makeFolder(dirname(path), mode);
    await make();
  });
}

/** Reads 32 bytes in hex. An error calls the file `name`, and quotes neither its path nor its contents. */
export async function readSecret(path: string, name: string): Promise<`0x${string}`> {
  const unreadable = ({ code }: NodeJS.ErrnoException) => {
    throw new Problem(`cannot read ${name}: ${code}`);
  };
  const file = await open(path).catch(unreadable);
  try {
    const [{ mode }, bytes] = await Promise.all([file.stat(), file.readFile()]).catch(unreadable);
    // The group may read it, since that is how a service is handed a secret.
    if (mode & 0o007) throw new Problem(`every user has access to ${name}; run \`chmod 600\` on it`);
    const digits = /^(?:0x)?([0-9a-f]{64})$/i.exec(new TextDecoder().decode(bytes).trim())?.[1];
    if (!digits) throw new Problem(`${name} must hold 64 hex digits and nothing else, as UTF-8 text`);
    return `0x${digits}`;
  } finally {
    await file.close();
  }
}

export function replaceFile(path: string, data: Contents, mode: number): Promise<void> {
  return write(path, data, mode, rename);
}

/** Fails if the file exists. */
export function createFile(path: string, data: string, mode: number): Promise<void> {
  return write(path, data, mode, link);
}

async function write(path: string, data: Contents, mode: number, publish: typeof rename): Promise<void> {
  const draft = `${path}.${randomUUID()}.draft`;
  try {
    await writeFile(draft, data, { mode, flag: "wx", flush: true });
    await publish(draft, path);
  } finally {
    await rm(draft, { force: true });
  }
  await syncFolder(dirname(path));
}

async function syncFolder(path: string): Promise<void> {
  const folder = await open(path);
  await folder.sync().finally(() => folder.close());
}
