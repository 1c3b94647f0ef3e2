# A restarted settler left the transaction of an abandoned batch that was pruned

## Who found it
An independent test of the clients.

## How it showed
With no archive and a tiny `--keep-outcomes`, the queue was rewound while the settler was down. The abandoned batch's transaction stayed in the pool, and was settled.

## Cause
The settler looks at the pool only if some batch is off the route, and [again](held-settler-missed-a-restored-batch.md) it counted only batches whose proofs it had read.

## Fix
A batch after the contract's last that was pruned unread counts as off the route.

## Cost
A new contract on a pruned queue has the pool checked until its first batch is settled.

## Test
`abandoned_and_pruned` in `settler/tests/chain/unseen.rs`.
