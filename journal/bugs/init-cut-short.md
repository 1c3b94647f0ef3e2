# An `init` that was cut short could not be finished

**How it showed.** The guards died after one member had made its log, and before the others had. `init` then did nothing, and the advised `recover` did not work either.

**Cause.** A ledger was founded only on disks that were all empty. A log with no members in it yet was neither empty nor a voter's.

**Fix.** A log that ends in term 1 or before holds nothing that a leader wrote, since etcd's first election makes term 2. While every disk is empty or has such a log, the
guards wait for `init`, which founds the ledger afresh (`Report::is_unused`).

**Test.** `disks::an_init_that_was_cut_short_can_be_run_again`, in the guard's fault tests.

**Cost.** None.
