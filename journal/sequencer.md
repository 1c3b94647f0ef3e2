# The mempool's open block is its write-ahead log, and the sequencer reads it as any other

*2027-01-10.* The example sequencer took blocks of `payments` as files. A `rollup` needs a door as well: one that takes 4,096 signed operations a second over 2^24 accounts,
loses none that it has acknowledged, and serves the contract's queue in time.

## The design

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does the mempool end? | At `blocks/N.open`, which the existing code already streamed to the cluster. All of its recovery serves both circuits | The packer as the door. An answer would wait for hashing, and a cluster's outage or a failed batch would close the door |
| What is synced? | One line for each group of posts, so only the last line can be torn | A line for each operation. A hole in a group's first page would look like damage to acknowledged lines. A database would hold each operation twice |
| What judges an operation? | The packer's own `Overlay`, over the state of the last seal, which the two share | A table of accounts: 0.8 GB, and a second copy of the rules |
| What happens to the open block at a start? | It is closed | Adding to it. If the power failed between its rename and the folder's sync, its batch may be sealed already |
| How does a request get its number? | In its `nonce`, which the circuit ignores. The state already counted requests, and undo records already restored that count | A field of its own, in every slot of the batch |
| How is a deep reorg noticed? | By one block's hash, which vouches for all the requests that were read. Only if that block has gone are they compared | Comparing at each look: up to 512 calls a second for each unsettled block |
| JSON-RPC | alloy's client and the settler's file that hides a URL's secrets. With the rate limiter, that is 12 more packages | alloy's provider, which is most of the settler's build |

Each signature is checked by its own equation, as the packer does. A random sum would be cheaper, and would pass an `R8` with a part of small order, which no batch can prove.

## What the first version got wrong

A model that had not written it tried to break it, and found six faults within an hour. Each now has a test.

| Fault | Fix |
|---|---|
| A look read up to 1,024 requests or none. Behind a node with a rate limit, 400 requests were never served, which would have frozen the contract | A read is tried again, and what was read counts |
| After a rewind, a request that was back in the chain but not final yet was passed over, and the payments that needed it were dropped | It is waited for. What is invalid in its old place has a second try at the end |
| A block with its 512 requests waited for the cadence, so a flood could outlast the seven days | Such a block closes when another request waits |
| anvil answers a call from the block that it is making, even if the call names a hash. A root and a payments hash of two blocks stopped the sequencer, once in six runs | Only two looks that agree stop it |
| Nothing tied blocks to their settlement. With small keys, one user's payments could put seven days of blocks before any request | Users are refused at 64 unsettled blocks |
| A new connection waited for room, so eight addresses that kept theirs alive shut everyone else out | The address that holds the most loses its oldest |


## Speed

[The figures](../bench/results/figures.md#the-sequencer) are from a quiet machine without IFMA, with a timer at each step of a pack. **The code before these changes was not timed there,**
so the gains below come from a machine with IFMA at a load of 90 to 300, in one to three runs. Only those in CPU time or in one step are clear of its noise.

| Change | Measured |
|---|---|
| The sequencer checks each signature once, gathers for 100 ms and not 20, and syncs the seal's files side by side. Not timed apart | 14.1 to 12.9 CPU-seconds a block |
| A large batch's save starts once its tree is hashed, and only the commit waits for the seal (`files/saving.rs`) | from the seal to the end: 2.3 to 2.4 s before, and 1.1 to 1.6 after |
| The notes' lookups run on all threads, and their chains beside the writer | those steps took 1.6 to 1.7 s, and take 1.1 to 1.6 while the save shares the cores |
| A save compares with the state in memory, and not with the file | 0.75 to 0.8 CPU-seconds before. It now overlaps other steps, and was not timed apart |
| The three together | 7.8 s, once, to 5.7 to 7.2 s, with the same bytes |
| Rejected: [syncing while the tiles are inserted](attempts/flush-while-inserting.patch), a cache of 1 GB, or other settings of glibc's heap | nothing beyond the noise |

A save that is taken back leaves the old state, but other bytes in the file's free pages. So a batch of under 1,024 payments, which would gain little, still saves after its seal.

**The roofline of a pack.** Without IFMA it takes 16 to 19 CPU-seconds, so four cores cannot do better than 4 to 4.9 s, and it takes 5.5 to 6.5. The tree's hashes take 1.4 to 2.0 s, signatures 0.7 to 0.9,
the notes and the writer 1.4 to 1.5, the commit 0.5 to 0.8, and reading tiles 0.5 to 0.6. With IFMA it takes 9 to 12 CPU-seconds on shared cores, so 3 s is near the limit. It has not been timed on quiet ones.

We guessed that the JSON mattered. It takes 0.2 s. What is left on one thread is redb's commit, which reads each new page again for its checksum, and the chains, which could run two at a time.
