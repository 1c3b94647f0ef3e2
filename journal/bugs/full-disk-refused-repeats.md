# Repeats of saved batches got 503 on a lone coordinator's full disk

**Who found it.** An independent test of the core.

**How it showed.** While writes or syncs of the ledger's file got "no space", every repeat got 503, "the ledger is full". So did every other read.

**Cause.** After a failed write the file is opened again, and redb writes as it opens a file.

**Fix.** If the disk has no room for that, reads go to a view of the file whose writes stay in memory. A write that has failed may show in the kernel's cache and yet not be on the disk.
So the view serves only if it lacks that write. Otherwise reads still fail, until the file can be synced.

**Cost.** A view is made at most once a second, and checks the whole file.

**Test.** `a_disk_with_no_room_for_a_recovery_is_read_unless_it_shows_a_failed_write`.
