# One bad bit in a change's last copy lost that change

**Who found it.** An independent review of the limits.

**How it showed.** A lone coordinator lost its disk, and one bit flipped in the archive's last entry, a revocation. The coordinator stopped, and a restore went on without that change. Of the entry's 3,096 single flips, just one matched its checksum.
With that one written back, the unchanged program replayed the archive.

**Cause.** A checksum is used only to find damage. The known issues called this a limit, but [that argument](../limits.md#every-copy-is-gone) holds only for bytes that are destroyed.
The same goes for a pack of keys with a bad bit in every copy, and for a last entry that the ledger has no record of.

**Fix.** A restore that finds damage reads the log again, and tries each bit of each damaged entry against the checksum. It then has just what it would have had if the bit had flipped a moment later, which recovery already handles.
The search does not go in `verify_checksum`: the audit would then never write a damaged object again, and a second bit would destroy it. So a coordinator still stops at such an entry, and asks for the restore.

The simulator's `--restores` damaged a file by one bit, so its restores would have met no destroyed entry. It now flips two.

**Cost.** The search takes time by the square of the size, so it is made only up to 32 KiB. A usual change has under 5 kB. A restore tries 2^18 bits at most against 64 bits of checksum.

**Test.** `one_bad_bit_in_a_changes_only_copy_does_not_lose_that_change`.

## What is left

States, checkpoints, bodies, files of outcomes and packs of keys are mostly too large for that search. BLAKE3's tree would make it linear, since a flip changes one leaf and the nodes above it. By a count of the hashes, that is still about 10 s for each megabyte. It was not tried.
The expected failure is `one_bad_bit_in_the_only_state_does_not_lose_what_that_holds`.
