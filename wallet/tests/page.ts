// The commands of README.md.

import { readFileSync } from "node:fs";
import { join } from "node:path";

import { REPOSITORY } from "../devnet/programs.js";

const PAGE = readFileSync(join(REPOSITORY, "wallet/README.md"), "utf8");

/** The `sh` blocks that have this comment on the line above, or none. */
export function blocks(comment?: string): string {
  const all = [...PAGE.matchAll(/^(?:<!-- (.*) -->\n)?```sh\n([^`]*)```$/gm)];
  return all.flatMap(([, above, code]) => (above === comment ? [code] : [])).join("");
}
