// JSON from a file, a pipe or a server, checked against the shape that the wallet expects.

import { createHash } from "node:crypto";
import type { Hex } from "viem";
import { z } from "zod";

import { Problem } from "./problem.js";

/** A number in decimal or in hex, as a string. */
export const bigNumber = z
  .string()
  .regex(/^(\d{1,78}|0x[0-9a-fA-F]{1,64})$/)
  .transform(BigInt);

export function parseJson<T>(text: string, shape: z.ZodType<T>, name: string): T {
  let value: unknown;
  try {
    value = JSON.parse(text);
  } catch {
    throw new Problem(`${name} is not one JSON value in UTF-8`);
  }
  const { data, error } = shape.safeParse(value);
  if (error) throw new Problem(`${name} has no valid \`${error.issues[0]?.path.join(".") || "value"}\``);
  return data;
}

export const hex = z.custom<Hex>((value) => typeof value === "string" && /^0x[0-9a-f]*$/i.test(value));

/** A line of JSON whose last field is a checksum of the others. */
export function sealed(value: object): string {
  const json = JSON.stringify(value, (_, field) => (typeof field === "bigint" ? `0x${field.toString(16)}` : field));
  return `${json.slice(0, -1)},"checksum":"${sha256(json)}"}\n`;
}

/** Reads such a line. `older` is the strict shape of files that were written with no checksum. */
export function parseSealed<T>(text: string, shape: z.ZodType<T>, name: string, older?: z.ZodType<T>): T {
  const [, fields, checksum] = /^(.*),"checksum":"(\w+)"}\n$/.exec(text) ?? [];
  if (fields === undefined && older) return parseJson(text, older, name);
  if (sha256(`${fields}}`) !== checksum) throw new Problem(`${name} is damaged`);
  return parseJson(`${fields}}`, shape, name);
}

export function sha256(data: string | Uint8Array): string {
  return createHash("sha256").update(data).digest("hex");
}
