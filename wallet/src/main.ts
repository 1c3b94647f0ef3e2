#!/usr/bin/env node
// The command `tutti-wallet`. README.md is its manual.

import { createRequire } from "node:module";
import { text } from "node:stream/consumers";
import { Command, Option } from "commander";
import { BaseError } from "viem";

import { REFUSALS } from "./abi.js";
import { balance } from "./commands/balance.js";
import { escapeAndRefund, parsePath } from "./commands/escape.js";
import { fetchArchive } from "./commands/fetch.js";
import { claim, deposit, exit, signUp } from "./commands/requests.js";
import { pay, type Terms, withdraw } from "./commands/signed.js";
import { parseAddress, parseAmount, parseCheckpoint, parseFee, parseRecipient, parseUrl, parseWhole } from "./input.js";
import { refusalIn } from "./node.js";
import { NONCE_BITS } from "./operation.js";
import { masked, Problem } from "./problem.js";
import { OPTIONS, openRollup, openWallet, type Settings, sequencerUrl } from "./settings.js";

const { version } = createRequire(import.meta.url)("../../package.json") as { version: string };

const program = new Command("tutti-wallet")
  .description("Holds ether in a Tutti rollup. Amounts are in ether, such as 0.1")
  .version(version)
  .configureHelp({ showGlobalOptions: true })
  .configureOutput({ outputError: (message, write) => write(masked(message)) });
for (const option of OPTIONS) program.addOption(option);
const settings = () => program.opts<Settings>();
const wallet = () => openWallet(settings());

const WAIT = new Option("--wait", "return only once a batch has served the request").default(false);
const FEE = new Option("--fee <ether>", "the operator's fee (default: the least that the sequencer takes)");
const NONCE = new Option("--nonce <n>", "sign with this nonce, and not with the one that the wallet has counted");

function termsOf({ fee, nonce }: { fee?: string; nonce?: string }): Terms {
  return {
    fee: fee === undefined ? undefined : parseFee(fee),
    nonce: nonce === undefined ? undefined : parseWhole(nonce, "--nonce", NONCE_BITS),
  };
}

program
  .command("sign-up <ether>")
  .description("open an account with this balance, pay the contract's fee on top, and print your INDEX:OWNER")
  .addOption(WAIT)
  .action(async (amount: string, { wait }: { wait: boolean }) => {
    const gwei = parseAmount(amount);
    await signUp(await wallet(), gwei, wait);
  });
program
  .command("deposit <ether>")
  .description("move ether from Ethereum into your account")
  .addOption(WAIT)
  .action(async (amount: string, { wait }: { wait: boolean }) => {
    const gwei = parseAmount(amount);
    await deposit(await wallet(), gwei, wait);
  });
program
  .command("pay <index:owner> <ether>")
  .description("pay another account")
  .addOption(FEE)
  .addOption(NONCE)
  .action(async (recipient: string, amount: string, options: object) => {
    const [to, gwei, terms] = [parseRecipient(recipient), parseAmount(amount), termsOf(options)];
    await pay(await wallet(), sequencerUrl(settings()), to, gwei, terms);
  });
program
  .command("withdraw <ether>")
  .description("take ether out of your account, to claim it on Ethereum")
  .addOption(FEE)
  .addOption(NONCE)
  .action(async (amount: string, options: object) => {
    const [gwei, terms] = [parseAmount(amount), termsOf(options)];
    await withdraw(await wallet(), sequencerUrl(settings()), gwei, terms);
  });
program
  .command("exit")
  .description("ask the contract for your whole balance, which the operator cannot pass over")
  .addOption(WAIT)
  .action(async ({ wait }: { wait: boolean }) => exit(await wallet(), wait));
program
  .command("claim")
  .description("have the contract pay all that it owes you")
  .option("--to <address>", "where to pay (default: your Ethereum account)")
  .option("--wait", "wait until something is owed", false)
  .action(async ({ to, wait }: { to?: string; wait: boolean }) => {
    const address = to === undefined ? undefined : parseAddress(to, "--to");
    await claim(await wallet(), address, wait);
  });
program
  .command("balance")
  .description("show your account, what you are owed, your waiting requests and your balance")
  .action(async () => balance(await wallet(), () => sequencerUrl(settings())));
program
  .command("fetch <archive>")
  .description("add the finalized batches' blobs to a folder, and print the --ends-at of `tutti rollup rebuild`")
  .addOption(new Option("--beacon <url>", "a beacon node, or an archive").env("TUTTI_BEACON").makeOptionMandatory())
  .option("--after <root,hash>", "only the batches that follow a state which you have")
  .action(async (archive: string, { beacon, after }: { beacon: string; after?: string }) => {
    const start = after === undefined ? undefined : parseCheckpoint(after);
    const url = parseUrl(beacon, "--beacon");
    await fetchArchive(await openRollup(settings()), url, archive, start);
  });
program
  .command("escape")
  .description("once the rollup is frozen, free the balance whose path is piped in, and refund unserved requests")
  .option("--refunds-only", "read no path, and only refund", false)
  .action(async ({ refundsOnly }: { refundsOnly: boolean }) => {
    const path = refundsOnly ? undefined : parsePath(process.stdin.isTTY ? "" : await text(process.stdin));
    await escapeAndRefund(await wallet(), path);
  });

await program.parseAsync().catch((error: unknown) => {
  console.error(`error: ${describe(error)}`);
  process.exitCode = 1;
});

/** viem's whole message has the URL, which may hold a provider's token, and the system's has a path. */
function describe(error: unknown): string {
  if (error instanceof Problem) return error.message;
  const name = refusalIn(error)?.data?.errorName;
  if (name && name in REFUSALS) return REFUSALS[name as keyof typeof REFUSALS];
  return masked(error instanceof BaseError ? error.shortMessage : error instanceof Error ? error.message : `${error}`);
}
