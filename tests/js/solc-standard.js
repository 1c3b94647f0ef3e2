#!/usr/bin/env node
// The part of the program `solc` that Slither calls, on the pinned package: `--version`, or else `--standard-json`.
import { text } from "node:stream/consumers";
import solc from "solc";

const asksVersion = process.argv.includes("--version");
process.stdout.write(asksVersion ? `Version: ${solc.version()}\n` : solc.compile(await text(process.stdin)));
