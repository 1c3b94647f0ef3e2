# A backup replaced its link, and not the file that the link led to

**How it showed.** `--out` named a link to a file on another volume. The backup succeeded, but that file stayed as it was. Once the machine was lost,
a restore from it showed the later batches as lost.

**Cause.** The new backup was compared with the file behind the link, and then renamed over the link itself.

**Fix.** Links are followed first, even to a file that is not there yet. If its folder is missing, the backup fails.

**Test.** `a_backup_goes_where_a_link_leads`, in `crates/ledger/tests/backups.rs`.

**Cost.** The folder that the link leads to must be writable.
