// JSON from a file, a pipe or a server, checked against the shape that the wallet expects.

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
