// The sequencer's routes. Whatever it answers is only the operator's word.

import { z } from "zod";

import { bigNumber } from "./json.js";
import type { SignedOperation } from "./operation.js";
import { Problem } from "./problem.js";
import type { Rollup } from "./rollup.js";
import { Server } from "./server.js";

const STATUS = z.object({
  chain_id: z.int(),
  contract: z.string(),
  least_fees: z.object({ payment: z.uint32(), withdrawal: z.uint32() }),
  open_block: z.int(),
  settled_block: z.int(),
});
const ACCOUNT = z.object({ key: bigNumber, balance: bigNumber, nonce: z.uint32() });

export class Sequencer {
  private constructor(
    private readonly server: Server,
    readonly status: z.infer<typeof STATUS>,
  ) {}

  static async connect(url: URL, rollup: Rollup): Promise<Sequencer> {
    const server = new Server("the sequencer", url);
    const status = await server.get("/status", STATUS);
    if (status.chain_id !== rollup.chainId || status.contract.toLowerCase() !== rollup.address.toLowerCase()) {
      throw new Problem("the sequencer is another rollup's; check --sequencer");
    }
    return new Sequencer(server, status);
  }

  account(index: number): Promise<z.infer<typeof ACCOUNT>> {
    return this.server.get(`/accounts/${index}`, ACCOUNT);
  }

  /** Gives the block that it is promised a place in. */
  async submit(operation: SignedOperation): Promise<number> {
    return (await this.server.post("/operations", operation, z.object({ block: z.int() }))).block;
  }
}
