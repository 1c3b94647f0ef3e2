# Restarts under a halted ledger filled a member's disk

**How it showed.** By reading, and then in a test: while the ledger was halted, each restart of a guard left one more copy, of up to 10 GiB. A crash loop would fill the disk.

**Cause.** Only the ledger could show that a previous copy was not needed, and a halted one vouches for nothing.

**Fix.** A copy is also deleted if an earlier one that is kept has all its changes (`disk::is_superseded`). That one's database must pass the checks made before a start, and must have passed the
milestone of the copy's database. It must also have passed each milestone in the copy's log, or have it at the same index of its own log, as it has a write that failed. A
learner's copy never stands for a voter's, since `recover` cannot go on from it. Still no guard deletes a copy once it is in `set-aside/`.

A cap on the number of copies would have had to delete one in doubt, or keep the member out. A copy whose database is damaged is kept [if the damage may hide a change](damaged-copies-filled-the-disk.md).

**Test.** `copies::restarts_under_a_halted_ledger_do_not_fill_the_disk` and `copies::a_kept_copy_that_etcd_could_not_go_on_from_stands_for_no_other`, in the guard's fault tests.

**Cost.** Before a copy is set aside, each one that is already kept may be read once.
