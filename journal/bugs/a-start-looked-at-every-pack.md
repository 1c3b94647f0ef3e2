# A restarted standby looked at every pack before it could lead

**Found by** an independent test of an old cluster.

**How it showed.** With 1 ms for each `stat`, restarting one coordinator at a time stopped a cluster of a million batches for 27 s.

**Cause.** A folder's first write synced the files that had changed lately, and found them by listing and examining all files. A second write began a search of its own.

**Fix.** [It looks at the log, the bodies and 256 of the packs' files.](../one-log/syncs.md#a-start-costs-the-same-at-any-age) Each file is synced once for all writers.

**Test.** `a_first_write_syncs_as_few_files_beside_many_packs_as_beside_few`.

**Cost.** Packs that an operator adds to an old copy may stay unsynced for the kernel's 30 s.
