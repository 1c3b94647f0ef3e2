// Compiles the Solidity on standard input, and prints the creation code of the contract named by the argument.
// A warning is an error.
import { text } from "node:stream/consumers";
import solc from "solc";

const input = {
  language: "Solidity",
  sources: { "input.sol": { content: await text(process.stdin) } },
  settings: {
    evmVersion: "cancun",
    viaIR: true,
    optimizer: { enabled: true, runs: 200 },
    outputSelection: { "*": { [process.argv[2]]: ["evm.bytecode.object"] } },
  },
};
const output = JSON.parse(solc.compile(JSON.stringify(input)));
if (output.errors?.length) throw new Error(output.errors.map((error) => error.formattedMessage).join("\n"));
process.stdout.write(output.contracts["input.sol"][process.argv[2]].evm.bytecode.object);
