# How the wallet reads the chain

*2027-01-10.* [The first wallet](wallet.md) believed whatever its node answered. Independent tests put a node in front of it that lagged, limited, pruned or failed, as providers' nodes do,
and got a dozen false reports. Now the wallet trusts its node only not to make things up. The contract is deployed, so nothing here changes it.

## Decisions

Options were judged by reasoning, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where do accounts and waiting requests come from? | The contract's state, in one block that is named by its hash. One call that deploys nothing reads a hundred entries. | Events, counted against `tail`. The count notices a pruned node, but then there is still no refund, and a frozen rollup's oldest request is a week old. |
| What shows that a transaction took effect? | Its hash, in a block that the parents' hashes lead to from the block being read. | Its receipt. A stalled node gives one from an orphan, and a node that is indexing gives none. |
| When has it failed? | When the nonce is used in a finalized block, and no block has the hash. | When the node refuses it, since a gateway may have passed it on. When another has the nonce in the latest block, since a reorg may still let it in. |
| When is a success reported? | In the first block, or with `--wait` once it is served. The next command tells of a reorg that undid it. | At finality, which would make every command take a quarter of an hour. |
| What stops a repeat after a kill? | The folder has the last transaction, and whether its outcome was told. | The printed hash alone. A script that repeats a command reads none, and a stuck fee could not be raised by a later run. |
| How is a missing `Settled` event noticed? | The search goes back from the contract's state. The calldata of `settleFrom` names the state before each batch. For any other call, headers' Bloom filters and whole blocks' receipts lead to the event before. | Consecutive ids, which skip after a failed batch. The state at old blocks, which needs an archive node. The payments hash, which needs every account's nonce. |
| Where does a weekly `fetch` begin? | Nowhere: it ends at the first batch that the archive knows. | A saved block to go on from. That is one more thing to get wrong, and an idle rollup's would grow old. |
| How long does the wallet wait for its node? | For ever while a transaction is on its way, and otherwise for a minute. | Always for ever. A wrong URL would hang a script, and giving up loses nothing before a signature. |

## What went wrong

- **A repeat could still deposit twice.** It saw the killed run's nonce unused, and took the next nonce from a later block. It now starts over if the two readings differ.
- **Anvil answers from a block that it is still making,** so a nonce can look used one block early. A failure therefore needs a search that began after the finalized block.

## The wide test

`wallet/tests/storm.test.ts` puts five wallets, the sequencer and the settler behind one provider, and kills them all at random. The provider lags, stalls on an orphan with a huge sign-up, limits, prunes, drops transactions, loses answers and fails.
Each user knows only what the wallet has printed. In the end all leave, and a referee compares their beliefs with the contract's events and ether. The seed fixes the choices, but not the timing.
CI gives each fault one spell. For a longer run:

    STORM_SECONDS=3600 STORM_SEED=7 STORM_LOGS=/tmp/storm cargo xtask wallet-test

A run of 20 minutes held, with 832 steps of users, 493 kills of wallets and 194 of the two other programs. It showed that the test chain's beacon node walked back from the last block for each batch, so that now bisects.
The earlier programs each failed it: the wallet's `fetch` ended on a pruned node, the settler exited at a restart, and the sequencer exited and advised a rewind.

## What is not known

No real node has been tried. The provider in `wallet/tests/storm/` is a model of their faults, in front of anvil.
A node that lags from a command's start to its end cannot be told from the chain, unless the folder has seen a later block. So the wallet names the block, and says if that is over five minutes old.
