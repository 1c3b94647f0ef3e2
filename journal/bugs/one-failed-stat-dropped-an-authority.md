# One failed `stat` made a rotation drop the authority in use

**Who found it.** An independent search for errors that are taken for absence.

**How it showed.** `credentials rotate begin` wrote a `ca.pem` with only the new authority, and exited with 0.

**Cause.** It took the file for missing. Other steps took a failed read for a damaged file.

**Fix.** [As everywhere](../absent-files.md), and `read_if_sound`, which tells damage from a disk's error.

**Cost.** None.

**Test.** The cases `credentials rotate *` of `harness/file_faults.py`.
