# A check that could not run counted as passed

**Who found it.** A review of the design.

**How it showed.** A guard called a copy sound though its database could not be opened, whether etcd ran or not. And a guard ignored its own note that a member's writes differ, if that note could not be read.

**Cause.** A check gave a flaw or nothing, and an error or a panic gave nothing. The note was not synced either, and was dropped if the disk was full. A database that had just come from etcd's leader was not checked before a start.
And a member said that it lacked a chunk which it merely could not read.

**Fix.** A check has three results: sound, flawed and unknown (`guard/src/disk/mod.rs`). A stopped disk with an unknown result counts as lost, and is read again every 2 s. A running member's scrub does not end on one, so nobody copies
that member, and after 10 s it counts as a flaw. The note is synced, or else kept in memory, and a note that cannot be read counts. A chunk that cannot be read gives an error.

**Cost.** Two of three disks that cannot be read keep the ledger down until one can be read.

**Test.** `a_database_that_cannot_be_read_does_not_pass_for_a_sound_one`, `a_note_of_a_flaw_counts_though_it_cannot_be_read` and `a_chunk_that_cannot_be_read_is_not_called_absent`. No test covers the sync or the note in memory.
