# The cache's look-ups grew with the ledger, and its build with the square

**Who found it.** An independent test named the build as a lead. The look-ups showed in the code.

**How it showed.** Only by arithmetic. After ten years of sixteen queues, each save would have read and hashed a leaf of 290 kB, each pack would have rewritten 35 MB, and a build would have written terabytes.

**Cause.** The tree had 65,536 leaves at any size, and a build rewrote nearly all of them for each 32 MiB that it added.

**Fix.** A leaf of over 8 kB becomes a branch. A build sorts its rows through a scratch file, and writes each once, in one transaction.

**Cost.** An upgraded coordinator builds its cache once more. A build needs 45 bytes of scratch space for each batch.

**Test.** `one_more_row_rewrites_a_few_small_nodes_at_any_size`, and `spilled_records_come_back_or_else_their_damage_shows`.
