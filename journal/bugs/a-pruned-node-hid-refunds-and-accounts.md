# A pruned node hid refunds and accounts

**Found by** independent tests of the bridge, and of the programs that Tutti relies on.

**How it showed.** Behind a node that had dropped old receipts, `escape` refunded nothing and succeeded, or failed. On a new computer the wallet found no account, and `sign-up` opened a second.

**Cause.** Waiting requests and accounts came from `Requested` events, and an empty list was believed.

**Fix.** Both come from the contract's `queue` and `keys`, in one block, a hundred entries to a call. A sign-up's nonce is read in the block that was searched, so two sign-ups exclude each other however far a node lags.

**Test.** "needs no event, and no block from before its own transaction" and "reads a long queue in few calls", in `wallet/tests/guards.test.ts`.

**Cost.** A sign-up, and the first command on a new computer, take one call for each hundred accounts of the rollup.
