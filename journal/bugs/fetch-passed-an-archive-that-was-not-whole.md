# `fetch` passed an archive that was not whole

**Found by** independent tests of the bridge, and of the programs that Tutti relies on. A review of the design found the shrinking range.

**How it showed.** `fetch` succeeded though the node had left one batch's event out, or though a file had a flipped bit. Behind a node with no old receipts it failed, and saved no new blob. One rate limit narrowed its search of events for the rest of the run.

**Cause.** It read all events from the first request on, compared only the last with the contract, and passed over any file that existed.

**Fix.** It goes back from the contract's state, and each batch must end where the next one starts. A file beside each batch keeps that link and a checksum, so the node is asked only for what the archive lacks.
A damaged file is fetched again. The keys come from the contract's state. The range doubles after each answer that needed no second try.

**Test.** `wallet/tests/archive.ts`, which also opens archives that have no checks.

**Cost.** Each run reads the whole archive. The first run on an older archive computes each blob's commitment, at about 60 ms a blob.
