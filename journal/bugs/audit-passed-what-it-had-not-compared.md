# The audit passed what it had not compared

**Who found it.** An independent test of what proofs say, and an independent reading of the circuit and the contracts.

**How it showed.** Four ways, each with the status 0.

1. With only `--trust`, keys for the circuit `random` passed, with "Nobody can forge a proof". With no flags, so did another ceremony's.
2. A contract with one of two sizes' keys passed as both.
3. A key store could give its workers and packers any wasm.
4. A router could hold one more key than it listed. Any contract could answer `keyDigest()` rightly and verify nothing.

**Cause.** Where the audit had nothing of the auditor's to compare with, it took the word of the store or the contract, and printed a remark.
It also took the manifest's count of contributions, the test chain's id and the workers' limits on trust, and ignored `--chain-id` for a circuit that has none.

**Fix.** The circuit is always built from the flags, and `--trust` is needed. `--key` must have every size. The store's files must be those that the auditor's
source gives. The slices' own files are left out, since their bytes depend on the release that made them. The key vouches for their gates.

`--contract` needs `--compiled`, the auditor's own compilation. The node runs that constructor in a call, and the result must be the deployed code, but for solc's metadata.
That alone does not close the fourth way: a changed constructor writes one more key to storage, and deploys the honest code. So the root of the router's storage
must be that of its list. A router with no mapping would have needed no such check, but those that are deployed could then never pass. Running solc from the audit was
rejected, since the auditor must match the deployer's settings in any case.

**Cost.** A script that audits must give `--trust` and the circuit's flags, and `--compiled` with `--contract`. A router's audit needs a node with `eth_getProof`, and Ethereum's trie.

**Test.** End to end, `audit.rs`, with contracts on anvil.
