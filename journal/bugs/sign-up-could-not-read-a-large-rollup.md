# `sign-up` could not read a large rollup

**Found by** an independent test of the bridge. [Reading state in place of events](../wallet-reads-the-chain.md) had brought it in.

**How it showed.** With 200,000 accounts and fast blocks, the node dropped a block's state before the wallet had read all keys in it, and `sign-up` gave up.

**Cause.** The search for the owner's account ran in one block, one page after another, and began again after any failure. One failed page was also read entry by entry.

**Fix.** The search reads finalized accounts first and keeps its place across blocks, since those never change. Only later accounts are read in the transaction's own block. Eight pages are read at once, and a failed page is asked for again.

**Test.** "reads more accounts than a node answers for in one block, and each only once", in `wallet/tests/guards.test.ts`.

**Cost.** The search still takes a call for each hundred accounts, or for each account if the node refuses calls that name no contract. Events would be faster, but a missing event does not show that there is no account.
