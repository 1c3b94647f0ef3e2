# An upgrade could give an id out twice

**Who found it.** A review of the import, and an independent test.

**How it showed.** The earlier program started on the old data after the new ledger had given out id 2, and gave it out again. So did an earlier cluster that still ran.

**Cause.** The import left nothing that the earlier program refuses, and the new coordinators only polled for its writes.

**Fix.** Before its first id, a term creates the earlier log's next slot, in a format that the earlier program refuses. One create decides between the two. Each coordinator then also raises its earlier mark, at which that program halts. Doing either in `init` was rejected, since it would close the way back before anything had changed.

An earlier cluster whose archive is elsewhere, or which had none, meets only the marks. If it had `--mark-file`, or still runs on other folders, the new ledger reaches nothing that it reads. That stays open, and `an_earlier_archive_in_another_place_is_closed_by_the_first_new_id` is expected to fail.
Two cures were weighed. `init` could fence a `--from` archive, but that ends the manual's way back for every such upgrade, to catch a slip. The leader could be told the place, but it may have neither the mount nor the keys, and would then save nothing.

An independent test of the fence found three flaws. One bad bit in it halted the ledger, so the fence is now known by its length. A coordinator that had missed the first new id never raised its mark, so it now compares with the mark's own ids. And a coordinator of the build before takes the fence for the earlier program's entry, so all coordinators are updated in one stop.

**Cost.** Up to five calls to the archive before a term's first batch, and only in an imported ledger.

**Test.** `only_one_of_an_imported_ledger_and_the_old_one_gives_out_the_next_id`, `the_first_new_id_closes_the_way_back_and_nothing_earlier_does`.
