# Three plain things stopped the settler for good

**Who found it.** An independent test of the settler and the clients.

**How it showed.** An old empty batch under a barred key held up the later batches, and no rewind got past it. After a restart with doubled caps, nothing was settled in 100 blocks. With besu's or nethermind's limit on `eth_getLogs`, no new verifier was found.

**Cause.** An empty batch starts and ends at the same state, so it is on every route from there. A first bid that was at the new caps counted as the last, though the pool had refused it for its lower tip.
Each request for events asked for 10,000 blocks. Anvil, which the tests used, has neither the rule for tips nor the limit.

**Fix.** An empty batch with no allowed verifier is passed over, once a later proof exists. The tip of a refused bid goes on rising. A page of events is halved after an error, down to 50 blocks, and blocks that have been searched are not searched again.

**Cost.** An empty batch may be left out of the contract's events.

**Test.** `empty_batch_with_barred_keys`, `doubled_caps` and `short_pages_of_events`, in `settler/tests/chain/stalls.rs`.
