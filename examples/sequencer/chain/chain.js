// The rollup's side of Ethereum. ../loop.sh shows it in use.
//
//   chain.js deploy VERIFIER.sol SETTLEMENT.sol GENESIS_ROOT    prints the settlement contract's address
//   chain.js settle ADDRESS RECEIPT.json FILE.blobs             sends the proof and the blobs in one transaction
//   chain.js fetch ADDRESS FOLDER                               saves each settled batch's blobs, and prints the files' names
//   chain.js checkpoint ADDRESS                                 prints the root and the payments hash that the chain has
//
// `settle` sends one transaction, by hand. To keep a queue settled, run tutti-settler: docs/building/settler.md.
// RPC_URL names the node. The first two commands sign with PRIVATE_KEY.
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { Contract, ContractFactory, JsonRpcProvider, Wallet, concat, getBytes, isError, toBeHex } from "ethers";

const BLOB_BYTES = 131072;
/** The form of a blob transaction that has cell proofs (EIP-7594), which nodes demand since Osaka. */
const WITH_CELL_PROOFS = 1;
const SETTLEMENT_ABI = [
  "function settle(uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, bytes openings, bytes proof)",
  "function verifier() view returns (address)",
  "function root() view returns (uint256)",
  "function paymentsHash() view returns (uint256)",
  "event Settled(uint64 indexed batchId, uint256 root, uint256 paymentsHash)",
  "error NotOperator()",
  "error NotAllowed()",
  "error AlreadySettled(uint64 lastBatchId)",
  "error IdMustRise(uint64 lastBatchId)", // The same, in a contract that has no `settleFrom`.
  "error TooManyPayments()",
  "error WrongBlobCount(uint256 needed)",
  "error InvalidOpening(uint256 blob)",
  "error InvalidProof()",
  "error UnknownKey()",
];

// With a cache, a second transaction would get the first one's nonce.
const node = new JsonRpcProvider(process.env.RPC_URL, undefined, { cacheTimeout: -1, pollingInterval: 200 });
const signer = () => new Wallet(process.env.PRIVATE_KEY, node);
const readJson = (path) => JSON.parse(readFileSync(path, "utf8"));

/** The signer becomes both the governor and the operator, which will do only for a test chain. */
async function deploy(verifierFile, settlementFile, genesisRoot) {
  const verifier = await deployVerifier(await compile(verifierFile));
  const { BlobSettlement } = await compile(settlementFile);
  console.log(await deployContract(BlobSettlement, verifier, signer().address, genesisRoot, 0));
}

/** Keys with several sizes have a verifier for each, and a router that stands for them all. */
async function deployVerifier(contracts) {
  if (!contracts.TuttiRouter) return deployContract(contracts.TuttiVerifier);
  const verifiers = [];
  for (let size = 0; contracts[`TuttiVerifier${size}`]; size++) {
    verifiers.push(await deployContract(contracts[`TuttiVerifier${size}`]));
  }
  return deployContract(contracts.TuttiRouter, verifiers);
}

/** The file's contracts, by name. */
async function compile(file) {
  const { default: solc } = await import("solc");
  const input = {
    language: "Solidity",
    sources: { [file]: { content: readFileSync(file, "utf8") } },
    settings: { viaIR: true, optimizer: { enabled: true }, outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } } },
  };
  const output = JSON.parse(solc.compile(JSON.stringify(input)));
  if (output.errors?.length) throw new Error(output.errors.map((error) => error.formattedMessage).join("\n"));
  return output.contracts[file];
}

async function deployContract({ abi, evm }, ...args) {
  const contract = await new ContractFactory(abi, evm.bytecode.object, signer()).deploy(...args);
  await contract.waitForDeployment();
  return contract.target;
}

async function settle(address, receiptFile, blobsFile) {
  const { batch_id, public_inputs, proof, key } = readJson(receiptFile);
  const [, , newRoot, newPaymentsHash, , , payments] = public_inputs;
  const bytes = readFileSync(blobsFile);
  const { blobs } = readJson(`${blobsFile}.json`);
  const openings = concat(blobs.flatMap((blob) => [blob.value, blob.commitment, blob.proof]));

  // An empty batch has no blobs, and goes in an ordinary transaction.
  const transaction = {};
  if (blobs.length > 0) {
    transaction.type = 3;
    transaction.blobWrapperVersion = WITH_CELL_PROOFS;
    transaction.maxFeePerBlobGas = 2n * BigInt(await node.send("eth_blobBaseFee", []));
    transaction.blobVersionedHashes = blobs.map((blob) => blob.versioned_hash);
    transaction.blobs = blobs.map((blob, index) => ({
      data: bytes.subarray(index * BLOB_BYTES, (index + 1) * BLOB_BYTES),
      commitment: blob.commitment,
      proof: concat(blob.cell_proofs),
    }));
  }
  const settlement = new Contract(address, SETTLEMENT_ABI, signer());
  const routed = (await isRouter(await settlement.verifier())) ? concat([key, proof]) : proof;
  const args = [batch_id, newRoot, newPaymentsHash, payments, openings, routed, transaction];
  // A trial call costs nothing, and names the contract's error if there is one.
  await settlement.settle.staticCall(...args);
  const sent = await settlement.settle(...args);
  const { gasUsed } = await sent.wait();
  console.log(`Settled batch ${batch_id}: payments ${BigInt(payments)}, blobs ${blobs.length}, gas ${gasUsed}`);
}

/** A verifier of one size has no `verifiers()`, so the call reverts. */
async function isRouter(address) {
  try {
    await new Contract(address, ["function verifiers() view returns (address[])"], node).verifiers();
    return true;
  } catch (error) {
    if (isError(error, "CALL_EXCEPTION") || isError(error, "BAD_DATA")) return false;
    throw error;
  }
}

/** A batch's blobs are all those of its transaction. This needs no key, and nothing from the sequencer or the cluster. */
async function fetchBlobs(address, folder) {
  mkdirSync(folder, { recursive: true });
  for (const event of await new Contract(address, SETTLEMENT_ABI, node).queryFilter("Settled")) {
    const { blobVersionedHashes } = await event.getTransaction();
    const blobs = await Promise.all((blobVersionedHashes ?? []).map(fetchBlob));
    const file = `${folder}/${event.args.batchId}.blobs`;
    writeFileSync(file, getBytes(concat(blobs)));
    console.log(file);
  }
}

/** This is how anvil serves a blob. On Ethereum, ask a beacon node or an archive: `GET /eth/v1/beacon/blobs/SLOT`. */
function fetchBlob(versionedHash) {
  return node.send("anvil_getBlobByHash", [versionedHash]);
}

/** As `tutti payments rebuild` prints it. */
async function checkpoint(address) {
  const settlement = new Contract(address, SETTLEMENT_ABI, node);
  const payments_hash = toBeHex(await settlement.paymentsHash(), 32);
  const root = toBeHex(await settlement.root(), 32);
  console.log(JSON.stringify({ payments_hash, root }));
}

const [name, ...args] = process.argv.slice(2);
const command = { deploy, settle, fetch: fetchBlobs, checkpoint }[name];
if (!command) throw new Error("the commands are deploy, settle, fetch and checkpoint");
await command(...args);
node.destroy();
