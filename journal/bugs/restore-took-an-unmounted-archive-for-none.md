# A restore took an unmounted archive for none

**Who found it.** Independent tests of the operator's tools and of the archive, and a review of the design.

**How it showed.** `restore --from --archive` passed over an empty mount point. The coordinator began a second archive there, and later refused the real one for good.

**Cause.** The command read an empty archive as no archive. A backup did not say that its ledger had one, and a restore also erased that memory from a halted ledger.

**Fix.** A restore refuses an empty `--archive` without `--new-archive`. A backup's head has one more byte if the ledger has had an archive, and the restored ledger then waits for that archive.
A new kind of item was rejected, since earlier builds could not read the file. A ledger that has already gone on without its archive is joined with it by a restore with `--last-id`.

**Cost.** A restore that is meant to begin an archive needs the flag. Earlier backups lack the byte, so for them only the command's check holds.

**Test.** `a_restored_backup_waits_for_the_archive_that_its_ledger_had` and `a_restore_takes_an_empty_archive_for_a_new_one_only_when_told`.
