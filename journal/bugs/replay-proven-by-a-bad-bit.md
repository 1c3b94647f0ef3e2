# One bad bit in the leader had a replay proven and published

## How it showed

A bit flipped in the scheduler's copy of the digest that names a queue's chain. An old batch, sent again without
`rewind`, was proven and published. The chain's end moved back to it, so the true next batch failed.

## Cause

The scheduler takes a chain that it does not know to be free. A failure was confirmed against the ledger's tips before
it was published, but a proof was not.

## Fix

The ledger publishes a proof only if the batch's link follows the chain's tip, both from the term's checksummed copy.
Otherwise the term ends and the leader restarts. The scheduler and the ledger share one rule, `Tip::admits`.

## Test

`a_replay_is_not_published_on_the_leaders_word`, in `crates/ledger/tests/queues.rs`.

## Cost

None.
