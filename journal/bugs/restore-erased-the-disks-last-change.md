# A restore erased the one change that only the disks had

**Who found it.** An independent test of the operator's tools.

**How it showed.** The archive went back by one entry, and the operator restored. An acknowledged batch, or a cancel, was erased from the disk.

**Cause.** The restore joined the store as a replay would leave it, and a replay takes back a last change that the archive lacks.

**Fix.** A restore joins the store as it is. It takes that change back only if another source contradicts it.

**Cost.** None.

**Test.** `a_restore_keeps_the_one_change_that_only_the_disks_have`.
