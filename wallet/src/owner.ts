// The Ethereum account that owns a rollup account: a key from a file, or an account of another wallet.

import {
  type Account,
  type Address,
  type Chain,
  type ContractEventName,
  type ContractFunctionParameters,
  createWalletClient,
  custom,
  defineChain,
  http,
  parseEventLogs,
  type Transport,
  type WalletClient,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";

import { ABI } from "./abi.js";
import { readSecret } from "./files.js";
import type { TypedDataSigner } from "./keys.js";
import { Problem, tell } from "./problem.js";
import type { Rollup } from "./rollup.js";

/** A signer may be waiting for its user to press a button. */
const SIGNER_TIMEOUT_MS = 600_000;

export type Call = Omit<ContractFunctionParameters<typeof ABI, "payable" | "nonpayable">, "abi" | "address"> & {
  gwei?: bigint;
};

export class Owner implements TypedDataSigner {
  readonly address: Address;
  private readonly client: WalletClient<Transport, Chain, Account>;

  private constructor(
    private readonly rollup: Rollup,
    account: Account | Address,
    transport: Transport,
  ) {
    const chain = defineChain({
      id: rollup.chainId,
      name: "the rollup's chain",
      nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 },
      rpcUrls: { default: { http: [] } },
      // The wallet cannot raise a fee later, so it leaves room for six full blocks.
      fees: { baseFeeMultiplier: 2 },
    });
    this.client = createWalletClient({ account, chain, transport });
    this.address = this.client.account.address;
  }

  static async ofKeyFile(rollup: Rollup, path: string): Promise<Owner> {
    const key = await readSecret(path, "--key-file");
    let account: Account;
    try {
      account = privateKeyToAccount(key);
    } catch {
      throw new Problem("--key-file holds a number that is no Ethereum key");
    }
    return new Owner(rollup, account, custom(rollup.node, { retryCount: 0 }));
  }

  /** It takes the signer's first account. */
  static async ofSigner(rollup: Rollup, url: URL): Promise<Owner> {
    // A transaction that was asked for again could be sent twice.
    const transport = http(url.href, { timeout: SIGNER_TIMEOUT_MS, retryCount: 0 });
    const [address] = await createWalletClient({ transport }).getAddresses();
    if (!address) throw new Problem("the signer at --signer-url offers no account");
    return new Owner(rollup, address, transport);
  }

  signTypedData: TypedDataSigner["signTypedData"] = (request) => this.client.signTypedData(request);

  /** Fails as `send` would, at no cost. */
  async rehearse({ gwei, ...call }: Call) {
    const { node, address } = this.rollup;
    const count = (blockTag: "latest" | "pending") => node.getTransactionCount({ address: this.address, blockTag });
    // In this order, a block that comes in between is not mistaken for a waiting transaction.
    if ((await count("pending")) > (await count("latest"))) {
      throw new Problem(`an earlier transaction of ${this.address} still waits, perhaps for this very command`);
    }
    const value = (gwei ?? 0n) * 10n ** 9n;
    if ((await node.getBalance({ address: this.address })) <= value) {
      throw new Problem(`${this.address} has too little ether on Ethereum for this and its gas`);
    }
    const request = { ...call, abi: ABI, address, value, account: this.client.account };
    const gas = await node.estimateContractGas({ ...request, account: this.address } as never);
    // Others' requests may come first, and a queue that is not empty costs more gas. What is not used is not paid for.
    return { ...request, gas: gas + gas / 2n };
  }

  /** Waits for a block to take the call, and gives the event that shows that it took effect. */
  async send<Name extends ContractEventName<typeof ABI>>(call: Call, eventName: Name) {
    const hash = await this.client.writeContract((await this.rehearse(call)) as never);
    tell(`Sent the transaction ${hash}.`);
    const { logs } = await this.rollup.node.waitForTransactionReceipt({ hash, timeout: 0 });
    const own = logs.filter((log) => log.address.toLowerCase() === this.rollup.address.toLowerCase());
    const [event] = parseEventLogs({ abi: ABI, eventName, logs: own });
    if (!event) throw new Problem("the transaction reverted or was cancelled, and cost only gas");
    return event;
  }
}
