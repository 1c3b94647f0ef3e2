# Withdrawing a transaction

A settled batch cannot be undone. So when a rollup abandons a batch whose transaction waits in a pool, the settler must stop that transaction. The only way is to use its nonce for another.
The first settler did that only by sending the new route's step, and [often failed](bugs/abandoned-transaction-was-left-in-the-pool.md).

## What nodes demand of a replacement

These are the default rules. None of the four nodes was run: `settler/tests/chain/nodes.rs` models them, and names their source files.

| Node | Without blobs | With blobs |
|---|---|---|
| geth, reth | the tip and the ceiling each 10% higher | all three fees doubled. Some versions of reth want a wei more |
| nethermind | the same, or in some versions besu's rule | all three fees doubled, and no fewer blobs |
| besu | the price that would be paid 10% higher | the same, and the ceiling for blob gas doubled |

In all four, a transaction with blobs and one without cannot replace each other.

## The options

| Option | Verdict |
|---|---|
| Outbid with the new step, and keep one doubling in reserve | It cannot work if the new step has no blobs, or fewer, or does not exist. Once the reserve is spent on a step, a second rewind cannot stop that step. The account must also hold twice as much. |
| Let a replacement pass the caps | It breaks the promise that the settler never bids above them. |
| Give each transaction a deadline, or have the contract bar an id | It needs new contracts, and a bar would wait behind the same nonce. |
| **Replace with a call that changes nothing** | Chosen. It can take any form that a pool demands. It never needs stopping itself, so only it may use the upper half of the caps, and every step can be withdrawn. It costs a block, and about a thirtieth of a step's gas. |

A withdrawal calls the contract, and is no transfer to the operator, since a remote signer may allow only that address. Its blobs are zeros, whose commitments and proofs need no computing.

## What to bid

The settler stores nothing, so it may not know the bid that it must beat. One bid at the caps would always do, but caps may be set very high. So it tries the caps divided by powers of four, from the lowest that is above
today's prices, all in one turn. Each bid tips its whole ceiling, which meets besu's rule whatever the base fee.

## Transactions that the settler did not send

No standard request shows the transaction that has a nonce. The settler tries reth's request and then geth's, whose answer leaves out transactions with blobs. If neither shows it, and the queue has an abandoned batch,
the settler withdraws the transaction unseen: that wastes a little ether, where the other guess could end the rollup. Two settlers would then withdraw each other's transactions for ever.
So the doubt covers only the nonces that could have been in flight when the settler learned of the abandoned batch, or of a reorg.

## What is left

A block may take the old transaction before the withdrawal reaches its builder. A restarted settler cannot know of a transaction that its own node has dropped and another still has, so it [withdraws that nonce at the caps](bugs/settler-did-not-outbid-a-dropped-transaction.md).
The settler learns of a rewind from the new batch's proof, since a rewind that fails leaves the chain where it was. `--hold-after` covers the time until then.
