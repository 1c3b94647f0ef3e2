# The wallet took another transaction for its own

**Found by** an independent test of the bridge.

**How it showed.** A node that lagged gave a deposit a used nonce, or a pool dropped an exit and a later deposit took its nonce. The wallet then said that a batch had served the request, which the chain never had.

**Cause.** The library's wait for a receipt also ends with that of any transaction under the same nonce, and the wallet accepted any `Requested` event in it.

**Fix.** The wallet signs first, and looks for that hash in the blocks that lead to the one whose state it reads. A little random gas keeps two runs of one command from sharing a hash.
It also notes the highest block that it has seen, and waits for a node that is behind it. [The decision](../wallet-reads-the-chain.md) has the options.

**Test.** "is not mistaken for the same call under the same nonce" and "is not signed behind a node that lacks the last one", in `wallet/tests/transactions.test.ts`.

**Cost.** A failure is reported only once it is final, which takes a quarter of an hour on Ethereum. The wallet says at once what it is waiting for.
