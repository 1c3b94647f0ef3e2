# A settler that stores nothing

*2027-01-08.* The pipeline stopped at a receipt. `chain.js settle` sent one transaction, and died with `InvalidOpening` both after a repeat and after a reorg,
though the first means "go on" and the second "go back". Each operator had to write a settler. Now there is [one](../docs/building/settler.md).

## The limit

A rollup with a batch in every slot needs one settlement in every block, and more than one to catch up. A settler that waits for each transaction's block
can never catch up, and one that waits for twelve confirmations is twelve times too slow. So four transactions wait at once, and confirmations only decide what is reported.
The tests see two batches with blobs in one block. Throughput on a public chain was not measured.

## Decisions

The options that lost were judged by reasoning, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is the position kept? | On the chain. Step `k` after the contract's state gets the operator's nonce plus `k`. Any two settlers agree on that, so a crash, a rival and a reorg are all the same case. | A file of sent transactions, which can be lost or be older than the chain. A lease between settlers, which needs a clock and a third service. |
| Which proofs are settled? | Those found by walking back from the queue's last proof. | The first that starts from the contract's state. After a rewind that is the abandoned one, and the contract could never follow the rollup again. |
| Who opens the blobs? | The settler, with c-kzg, from `STATE.blobs/POINT.blobs`. That costs seconds of CPU at its first blob, to load the setup. | Reading the packer's openings. They are written after the seal, so a crash loses them, and mostly under a name that the next batch replaces. Using our own faster KZG, which would bring the kernels into this build. |
| How does the contract say "not the next state"? | A new function, `settleFrom`, that is told the start. The settler asks once whether a contract has it. | Changing `settle`, which breaks every caller. Renaming the verifier's `InvalidProof`, which would call a bad proof a wrong order. |
| What is the last bid? | Once either ceiling passes half its limit, both go to their limits. A limit is half of a cap, which leaves room for [a withdrawal](withdrawals.md). | Clamping each fee. A node replaces a blob transaction only if every fee doubles, so a bid of 60 under a limit of 100 would be stuck at a price of 80. |
| How is a refusal understood? | By asking the pool for the transaction, and for the next free nonce. | Matching each node's words for "already known" and "underpriced". |

## What went wrong

**A block's hash did not pin a read.** The first version read the nonce and the contract's state side by side, all at one block's hash. One test then paid for six transactions
in place of five. Anvil answers from a block that it is still making: 319 of 1,200 reads of a nonce, sent together with `evm_mine`, were from the block after the one that they named.
A new nonce with an old state sends a step twice. The settler now reads the nonce before and after the state, and starts again if the two differ.

**Trying only the first transaction is a compromise.** A later one starts from a state that no block has. Overriding storage in `eth_call` would tie the settler to
the contract's layout, which users change. So the gas limit is a setting, and a later transaction can revert. With `settleFrom` it does so before the proof is checked.

## Tests, and what they cost

One queue has two sizes, a failed batch, an empty one, a rewind and a change of keys. Each case settles it on a chain of its own. It then checks that the operator paid for exactly five
transactions, and that a stranger rebuilds the last root from the node's blobs. The kill test stops the settler after its first request to the node or the signer, then after its second, and so on, for each
transaction: 147 lives in all. Stuck transactions are tested against a mock pool, and the six-blob batch with a stand-in verifier. The rules of geth's and reth's pools were not tested against those nodes.

The settler is a workspace of its own, so the default build compiles nothing more. CI builds it with no optimisation and no debug information, beside the other builds.
On a host with two to three times as many busy threads as cores, once each:

| Step | CPU seconds |
|---|---|
| building its dependencies | 241 |
| clippy, after that build | 100 |
| the tests, with ten runs of solc and about twenty loads of the setup | 225 |

## Clients in other languages

`docs/openapi.yaml` already gave each upload a schema, and both generators take it with no warning. With named ids, a client's only rule is to ask the next coordinator, so
[the two programs](../docs/building/clients.md) are in the docs and not in packages. The test takes them from that page.
