// The Ethereum account that owns a rollup account: a key from a file, or an account of another wallet.

import {
  type Address,
  createWalletClient,
  formatTransactionRequest,
  type Hash,
  type Hex,
  http,
  type LocalAccount,
  parseTransaction,
  RpcRequestError,
  recoverTransactionAddress,
  TimeoutError,
  toHex,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";

import { readSecret } from "./files.js";
import type { TypedDataSigner } from "./keys.js";
import { causeOf, failureIn } from "./node.js";
import { Problem } from "./problem.js";

/** A signer may be waiting for its user to press a button. */
const SIGNER_TIMEOUT_MS = 600_000;
/** EIP-1193's code. */
const USER_REJECTED = 4001;

/** The signer's user has said no, so nothing is signed. */
export class Denied extends Problem {}

export interface Unsigned {
  chainId: number;
  to: Address;
  data: Hex;
  value: bigint;
  nonce: number;
  gas: bigint;
  maxFeePerGas: bigint;
  maxPriorityFeePerGas: bigint;
}

export interface Owner extends TypedDataSigner {
  /** Gives nothing if the signer only signs what it sends itself. */
  sign(transaction: Unsigned): Promise<Hex | undefined>;
  /** For such a signer. */
  send?(transaction: Unsigned): Promise<Hash>;
}

export async function ownerOfKeyFile(path: string): Promise<Owner> {
  const key = await readSecret(path, "--key-file");
  let account: LocalAccount;
  try {
    account = privateKeyToAccount(key);
  } catch {
    throw new Problem("--key-file holds a number that is no Ethereum key");
  }
  return { address: account.address, signTypedData: account.signTypedData, sign: (it) => account.signTransaction(it) };
}

/** It takes the signer's first account. */
export async function ownerOfSigner(url: URL): Promise<Owner> {
  // A transaction that was asked for again could be sent twice.
  const client = createWalletClient({ transport: http(url.href, { timeout: SIGNER_TIMEOUT_MS, retryCount: 0 }) });
  const [address] = await client.getAddresses().catch(blameSigner);
  if (!address) throw new Problem("the signer at --signer-url offers no account");
  const ask = (method: string, transaction: Unsigned): Promise<unknown> => {
    const fields = { ...formatTransactionRequest(transaction), from: address, chainId: toHex(transaction.chainId) };
    return client.request({ method, params: [fields] } as never);
  };
  return {
    address,
    signTypedData: (request) => client.signTypedData({ ...request, account: address }).catch(blameSigner),
    send: (transaction) => ask("eth_sendTransaction", transaction).catch(blameSigner) as Promise<Hash>,
    async sign(transaction) {
      const answer = await ask("eth_signTransaction", transaction).catch((error: unknown) => {
        if (isDenial(error) || causeOf(error, TimeoutError)) blameSigner(error);
      });
      // Clef and geth put the bytes in a field.
      const raw = ((answer as { raw?: Hex } | undefined)?.raw ?? answer) as `0x02${string}`;
      if ((await recoverTransactionAddress({ serializedTransaction: raw }).catch(() => {})) !== address) return;
      const { chainId, to, data, value = 0n, nonce = 0 } = parseTransaction(raw);
      const { chainId: id, ...asked } = transaction;
      if (
        `${[chainId, to, data, value, nonce]}` !==
        `${[id, asked.to, asked.data, asked.value, asked.nonce]}`.toLowerCase()
      ) {
        throw new Problem("the signer has signed another transaction than it was asked for, so nothing is sent");
      }
      return raw;
    },
  };
}

function blameSigner(error: unknown): never {
  throw new (isDenial(error) ? Denied : Problem)(`the signer ${failureIn(error)}`);
}

/** Clef has no code for this. Other words, such as "rejected", may be those of a node that has seen the transaction. */
function isDenial(error: unknown): boolean {
  const { code, details = "" } = causeOf(error, RpcRequestError) ?? {};
  return code === USER_REJECTED || /request denied|user (denied|rejected)/i.test(details);
}
