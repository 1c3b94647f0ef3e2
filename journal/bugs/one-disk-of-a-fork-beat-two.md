# One disk of a forked catalogue beat two

**Found by** an independent test of the ledger.

**How it showed.** All members had once run from older copies of their catalogue, and then got their own disks back. At a later cold start one member had the abandoned copy again. Its term was higher, so the others overwrote their ledger. Two ledgers from before there were identities did the same.

**Cause.** An identity does not tell two branches of one catalogue apart, and terms cannot order them.

**Fix.** A cold start waits if the best log lacks an entry that most members took in its own term, since Raft allows no such log. It also waits if most members have another label. The status names the odd member.
The members do not choose the majority's log by themselves: the first to pass its check raises its term, which destroys the evidence that the others need.

**Test.** `one_disk_of_a_later_branch_overwrites_no_others` and `without_identities_one_later_label_does_not_beat_two`.

**Cost.** An operator must mount the disk, or move a folder aside. No format changes.

## Still open

The fork goes unseen if the odd disk's snapshot reaches beyond the others' logs, if the others have voted since their last entry, or if both branches ended in one term. A member that joins a running leader of another branch does not see it either.
A cure needs each cold start to commit a name for its branch, with its parents' names.
