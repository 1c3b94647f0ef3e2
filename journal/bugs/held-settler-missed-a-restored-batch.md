# A held settler left a transaction whose proof a restore had taken away

## Who found it
An independent test of the clients.

## How it showed
With `--hold-after 1`, batch 2's waiting transaction was settled in two cases:

1. A restore had taken batch 2 back to waiting. The settler withdrew nothing, and reported no failure.
2. A restore had lost batch 2, which had blobs. The settler offered only withdrawals with none, which a pool refuses.

## Cause
Both what is off the route and the count of blobs came only from the proofs that the queue still had.

## Fix
Every route begins as the one for an unknown queue, which has the held batches off it. If a batch is lost or held back, and `--blobs` is given, a withdrawal that is refused is tried again with the most blobs.

## Cost
Such a withdrawal pays for six empty blobs.

## Test
`held_back_after_a_restore` in `settler/tests/chain/unseen.rs`.
