# A settler withdrew a sound batch whose fees another had raised

## Who found it
An independent test of the clients.

## How it showed
With two settlers, a hidden pool and an abandoned batch in the queue, four or six transactions were paid for in place of two.

## Cause
[Withdrawals](reorg-got-the-old-blocks-settled.md) brought this in. A nonce stayed in doubt even after the pool had held the settler's own sound transaction there.

## Fix
That sight ends the doubt for its nonce, until another batch leaves the route.

## Cost
None.

## Test
`outbid_by_another_settler` in `settler/tests/chain/unseen.rs`.
