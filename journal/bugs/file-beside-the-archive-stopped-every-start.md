# A file beside the archive stopped every start

**Who found it.** An independent test of the archive.

**How it showed.** A backup named `ledger-backup` lay in the archive's folder. After a restart, every answer was 503, "Not a directory".

**Cause.** Every name that began with `ledger-` counted as a ledger's folder. A bucket lists only prefixes, so it had no such fault.

**Fix.** A name that is known not to be a folder is left out. A first fix left out only regular files, so a link to a device still stopped the start. A name that cannot be looked at still counts.

**Cost.** None.

**Test.** `a_file_beside_an_archive_stops_no_start`.
