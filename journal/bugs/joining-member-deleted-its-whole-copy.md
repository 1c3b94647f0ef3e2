# A joining member deleted its whole old copy, and kept a database with no log

**Who found it.** An independent test of the guards. No release had it.

**How it showed.** A stopped member's folder was moved with `cp -rp`, which splits hard links. The member then deleted its old copy before its new etcd had started.
When the other two disks were lost in that moment, with no archive, three published proofs were gone.

**Cause.** A second name that is no longer the database's becomes a previous copy, with no log, ahead of the whole copy. Before a join, the guard spared only the first previous copy.
The other place that deletes copies, `settle_previous`, waits until the new copy has passed its checks.

**Fix.** The first copy that has a log is spared too (`Copies::surplus`).

**Cost.** In that case, one more copy stays on the disk until the join ends.

**Test.** `copies::a_database_with_no_log_is_not_kept_in_the_place_of_the_whole_old_copy`, in the guard's fault tests.
