# A bad bit in etcd's applied index could skip an acknowledged write

**How it showed.** In a test, a database that lacked a batch was given the index of a later entry in its log. Its guard found nothing wrong. etcd skips every
entry up to that index. A comparison finds such a member once it runs. But after a stop of all, etcd may first send its database to the one other member that starts.

**Cause.** [The check](bad-bit-in-etcds-own-records.md) asked only that the index lie between the log's snapshot and 1,000 entries past its end.

**Fix.** The database must now hold what the log's transactions up to that index have written (`disk/writes.rs`). The log does not say which of them succeeded,
but one has if its conditions still hold, and no later one can have made them so. The index may no longer be past the log's end. Only etcd 3.4.20 needed that,
since it applies entries while it saves them, so the guard refuses that release.

A skipped deletion, or a write that is applied twice, can still pass. Neither loses anything, and the comparison of running members finds both. The writes are not
checked while etcd has an alarm, or has one in its log, since it then refuses some whose conditions hold.

**Test.** `bits::an_applied_index_that_skips_a_write_in_the_log_is_found_before_etcd_starts`, in the guard's fault tests, and
`a_sound_database_always_fits_and_one_that_has_skipped_the_last_put_never_does`, in `disk/writes.rs`.

**Cost.** etcd 3.4 must be 3.4.21 or later. A disk whose log is shorter than its database, as a copy of a running member's files may be, now counts as damaged, not as old.

**Found by** reading the code.
