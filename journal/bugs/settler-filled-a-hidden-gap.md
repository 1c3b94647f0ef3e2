# A restarted settler released an abandoned batch from behind a hidden gap

## Who found it
A reading of [the fix for a gap that the node shows](settler-judged-by-a-partial-view.md).

## How it showed
The node had dropped the first of two transactions, and showed nothing of its pool. A restarted settler sent the first again. The next block could then take the second, whose batch was abandoned.

## Cause
Such a node's count of waiting transactions ends at the gap, so the settler took the later nonces for free.

## Fix
If the pool is hidden, and a batch is off the route that this process never sent, the settler uses up each nonce in doubt with a withdrawal before it sends a step. It begins with the last, so no gap is filled while anything else is behind it.

## Cost
Up to `--in-flight-max` withdrawals of about 21,300 gas, and one block, in that case only.

## Test
`held_back_behind_a_gap_that_the_node_hides` in `settler/tests/chain/unseen.rs`.
