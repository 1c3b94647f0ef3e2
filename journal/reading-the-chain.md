# The sequencer concludes only from a firm block, and both programs wait for a node that is behind

*2027-01-10.* The sequencer and the settler each believed a node's `latest`. A provider's URL leads to nodes that lag, stall on an orphan, limit their clients and fail.
From outside, a node that lags looks like a reorg that has dropped blocks, and the sequencer must wait for the one and stop for the other.

`settler/src/chain.rs` is compiled into both programs. It names each block by its hash, tries a failed read again for 3.4 s, and takes a head below one already seen for no answer.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where are requests read? | In the *firm* block: the finalized one, or the latest up to a day ago if that reaches further | In `latest`, if its number is at least the finalized block's. An orphan can have that very number |
| What shows a deep reorg? | A firm block that is no older than the last one used, and lacks a request | A request that `latest` lacks, twice in a row. A node that catches up gives the same answer for minutes |
| What does a start compare? | Nothing, if the chain has the block in `chain.json` | Every unsettled request. Behind a rate limit that never ended |
| What if the node is down at a start? | A folder that has seen the contract serves at once | Waiting. An old copy of the folder would then never take a payment, but each kill during an outage would close the door |
| What keeps a rewind from a settled block? | The next start puts the blocks back | Only asking the contract first. An old proof can be settled after the answer |
| Where does a checksum go? | In a field of the line's last object | In a file beside the block, which needs a second sync for each group. In trailing blanks, which every parser takes, but one bit turns a blank into the zero that marks a tear |

The settler still asks for the block that is `--confirmations` deep by its number, since only a node can say which hash that has. It checks that answer against the head and the queue's proofs.
