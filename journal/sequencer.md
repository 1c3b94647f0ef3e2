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

