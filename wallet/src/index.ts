// What a program needs to sign for a rollup. It knows no files and no network.

export { type Derivation, deriveKey, deriveKeys, type Key, keyOf, type TypedDataSigner } from "./keys.js";
export { domainOf, type Operation, type SignedOperation, sign } from "./operation.js";
