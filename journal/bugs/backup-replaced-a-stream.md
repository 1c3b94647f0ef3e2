# A backup to the standard output succeeded, and was not there

**How it showed.** As root, `ledger backup --out /dev/stdout > FILE` exited with 0. `FILE` had only the summary, and the backup had taken the place of the
link `/dev/stdout`. With `--out -`, it went to a file named `-`.

**Cause.** A backup is written beside its name, read back, and renamed. An empty file may be replaced, and the link led to one.

**Fix.** The command refuses a stream.

**Test.** `a_backup_is_not_put_in_the_place_of_a_stream`, in `end_to_end/files.rs`.

**Cost.** None.

**Found by** reading the code, and by trying the operator's tools.
