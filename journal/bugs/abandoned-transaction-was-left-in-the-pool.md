# An abandoned batch's transaction was left in the pool

**Who found it.** An independent test of the settler and the clients.

**How it showed.** Batch 2's transaction waited, and batch 3 rewound behind it. For twelve blocks or more the settler reported no trouble, and then batch 2 was settled. That took a restart of the settler,
or a base fee above 25 gwei, or a node with besu's rule for replacements.

**Cause.** The settler stopped an old transaction only as a side effect of sending the route's next step. After a restart it bid from the bottom. At the caps it could not bid higher. Besu wants the price that would be paid
to rise by a tenth, which a doubled small tip does not do. Every refusal was taken for another settler's transaction. The same mistake left a transaction waiting if the new route was empty, if only one of the two had blobs,
or, on nethermind, if the new one had fewer. And a settler that was cut off from the cluster went on sending, and raising, a route that might have been abandoned.

**Fix.** The settler [withdraws](../withdrawals.md) each such transaction, and fails loudly if it cannot. A step bids at most half of each cap, and each raise adds an eighth to the price. No step is sent while the queue cannot be read.

**Cost.** A rewind costs a withdrawal for each waiting transaction, and a block. Caps that an operator has set now allow a batch half as much. The defaults are doubled, so there only a withdrawal bids more than before.
An outage of the cluster also pauses the settling of proofs that were read before it.

**Test.** `every_node_takes_each_raise_and_some_withdrawal_of_each_bid` checks the fees against the four nodes' rules. In `settler/tests/chain/abandoned.rs`, `is_withdrawn` runs the settler behind a model of each node's pool:
at its last bid, across restarts, and with more blobs, fewer and none. The cases beside it cover a failed withdrawal, two settlers, an empty route and a cut from the cluster.
