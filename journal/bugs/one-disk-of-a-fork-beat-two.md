# One disk of a forked catalogue beat two

**Found by** an independent test of the ledger.

**How it showed.** All members had once run from older copies of their catalogue, and then got their own disks back. At a later cold start one member had the abandoned copy again. Its term was higher, so the others overwrote their ledger. Two ledgers from before there were identities did the same.

**Cause.** An identity does not tell two branches of one catalogue apart, and terms cannot order them.

**Fix.** A cold start waits if the best log lacks an entry that most members took in its own term, since Raft allows no such log. It also waits if most members have another label. The status names the odd member.
The members do not choose the majority's log by themselves: the first to pass its check raises its term, which destroys the evidence that the others need.

That first fix could not see into a snapshot. It missed a fork if the odd disk's snapshot reached beyond the others' logs, if the others had voted since their last entry, or if both branches ended in one term.
So a catalogue now remembers its last 1,024 terms, each with the random call of its first write, and each entry says how far the log was committed. A cold start waits if most logs show a committed entry that the best one lacks.

**Test.** `one_disk_of_a_later_branch_overwrites_no_others`, `one_disk_with_a_snapshot_of_a_longer_branch_overwrites_no_others` and `without_identities_one_later_label_does_not_beat_two`.

**Cost.** An operator must mount the disk, or move a folder aside. The terms take up to 30 kB of a snapshot, in the journal's format 2.

**What it cannot see.** A fork from before format 2, or from over 1,024 terms ago, is judged as by the first fix. A member that joins a running leader of another branch follows it: most disks are then of that branch, which is an archive that forgets.
