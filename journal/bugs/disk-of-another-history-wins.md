# One disk from another history won after a stop of all

**How it showed.** After a power cut, one member came back with a disk from before a `recover`, or of the ledger before a restore, or cloned from another
member. The guards took its log for the best. The ledger went back or stayed down, and the advised `recover` preferred that disk to two good ones.

**Cause.** The plan compared only the term and index at the end of each log. Those mean nothing across histories.

**Fix.** A disk now names its ledger (etcd's cluster id), its member, and the *recovery* that it follows: a number that only `recover` raises, with a random tag, in
`etcd/recovery`. Each member saves that before its etcd starts. The plan first settles the history (`History` in `plan/history.rs`), and counts every other disk as a bad one.

The highest recovery wins, and not the commonest: after a recovery two members store a write while the third still has its earlier disk, and if one of the two
comes back old, the good disk is the odd one. But the guards wait if most disks are from before it, since an operator may have put them back to undo it.
Ledgers have no order, so of several, one must be on a quorum of disks. Two recoveries with one number wait.

**Test.** The three tests of `histories`, in the guard's fault tests. `plan::tests::a_disk_of_another_history_or_member_is_a_bad_one_however_long_its_log`, and the walks of `plan::model`.

**Cost.** A new file in a recovered member's folder, and new fields in the guards' messages. Another ledger's disk, beside a member that is in the middle of joining, waits for an operator.
