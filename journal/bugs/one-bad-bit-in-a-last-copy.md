# One bad bit in a change's last copy loses that change

**Who found it.** An independent review of the limits.

**How it showed.** A lone coordinator lost its disk, and one bit flipped in the archive's last entry, a revocation. The coordinator stopped, and a restore goes on without that change. Of the entry's 3,096 single flips, just one matched its checksum.
With that one written back, the unchanged program replayed the archive.

**Cause.** A checksum is used only to find damage. The known issues called this a limit, but [that argument](../limits.md#every-copy-is-gone) holds only for bytes that are destroyed.
The same goes for a pack of keys with a bad bit in every copy, and for a last entry that the ledger has no record of.

**Still open.** No fix was tried, for lack of time. The search takes time by the square of the size, so it suits entries and not states. It cannot simply go in `verify_checksum`: the audit would then never write a damaged object again, and a second bit would destroy it.
So recovery needs a fourth verdict, beside sound, absent and damaged.

**Test.** `one_bad_bit_in_a_changes_only_copy_does_not_lose_that_change` is expected to fail.
