# One bad bit in the cache gave keys second ids

**Found by** an independent test of the ledger.

**How it showed.** A bit flipped in one of redb's pointers, which then led to an earlier version of its page. Keys on that page seemed new, or outcomes got 503 for good.

**Cause.** Each row had a checksum and named the next row. An earlier version of a row passes both checks.

**Fix.** The rows are a Merkle tree of three levels, whose root stays in memory. A look-up reads two nodes, and a start reads only the root. A stale root names an earlier entry, so the cache catches up from there.
A table of versions in memory would have had to be read from the whole file at each start.

**Test.** `no_earlier_version_of_any_node_hides_a_row`.

**Cost.** A look-up reads one more value, of 2 kB, and a pack rewrites up to 256 of those. Each coordinator builds its cache again once, at the upgrade.
